//! Dense sets of ordinals. Scoring tests membership once per posting, which takes one load here
//! and a binary search in a compressed bitmap.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use roaring::RoaringBitmap;

use crate::model::Result;
use crate::segment::{BLOCK_LENGTH, ColumnValues, LiveSegment, Postings};
use crate::simd::{Simd, compute_mask, iterate_set_bits};

/// The number of rows in a word of a set.
pub(super) const WORD_ROW_COUNT: usize = 64;

/// The number of elements of a column that are unpacked at once.
const BATCH_ROW_COUNT: usize = 16 * WORD_ROW_COUNT;

/// A block of postings that lies in this many rows has several in each word.
const DENSE_SPAN_MAX: usize = 16 * WORD_ROW_COUNT;

/// A set of rows of one segment.
#[derive(Clone)]
pub(super) struct RowSet(FixedBitSet);

impl RowSet {
    pub(super) fn create_empty(row_count: u32) -> Self {
        Self(FixedBitSet::with_capacity(row_count as usize))
    }

    pub(super) fn create_full(row_count: u32) -> Self {
        Self::create_empty(row_count).into_complement()
    }

    /// Returns the rows whose element of `column` satisfies `is_member`. An element is 0 for a
    /// missing value, and otherwise the value plus 1.
    pub(super) fn from_column(
        column: &ColumnValues,
        row_count: u32,
        is_member: impl Fn(u32) -> bool,
    ) -> Self {
        let mut rows = Self::create_empty(row_count);
        let words = rows.0.as_mut_slice();
        let mut buffer = [[0; WORD_ROW_COUNT]; BATCH_ROW_COUNT / WORD_ROW_COUNT];
        for (words, start) in words.chunks_mut(buffer.len()).zip((0..).step_by(BATCH_ROW_COUNT)) {
            column.unpack_elements(start, buffer[..words.len()].as_flattened_mut());
            Simd::detect().vectorize(
                #[inline(always)]
                || {
                    for (word, elements) in words.iter_mut().zip(&buffer) {
                        *word = compute_mask(elements, &is_member) as usize;
                    }
                },
            );
        }
        let last_word_row_count = row_count as usize % WORD_ROW_COUNT;
        if let Some(word) = words.last_mut().filter(|_| last_word_row_count > 0) {
            *word &= (1 << last_word_row_count) - 1;
        }
        rows
    }

    pub(super) fn from_live_rows(live: &LiveSegment) -> Self {
        Self::create_full(live.segment.get_row_count()).without_deleted_rows(live)
    }

    pub(super) fn without_deleted_rows(mut self, live: &LiveSegment) -> Self {
        if let Some(live_rows) = live.get_live_rows() {
            self.0.intersect_with(live_rows);
        }
        self
    }

    pub(super) fn into_complement(mut self) -> Self {
        self.0.toggle_range(..);
        self
    }

    pub(super) fn into_union(mut self, other: &Self) -> Self {
        self.0.union_with(&other.0);
        self
    }

    pub(super) fn into_intersection(mut self, other: &Self) -> Self {
        self.0.intersect_with(&other.0);
        self
    }

    pub(super) fn into_difference(mut self, other: &Self) -> Self {
        self.0.difference_with(&other.0);
        self
    }

    pub(super) fn insert_postings(&mut self, postings: &Postings) -> Result<()> {
        postings.for_each_block(|ordinals| match *ordinals {
            [first, .., last] if (last - first) as usize == ordinals.len() - 1 => {
                self.0.insert_range(first as usize..last as usize + 1);
            }
            [first, .., last]
                if ordinals.len() == BLOCK_LENGTH
                    && ((last - first) as usize) < DENSE_SPAN_MAX - WORD_ROW_COUNT =>
            {
                self.insert_dense_rows(ordinals);
            }
            _ => self.insert_rows(ordinals),
        })
    }

    /// Marks each row in a byte of its own, so that no store waits for another, and packs the bytes.
    fn insert_dense_rows(&mut self, ordinals: &[u32]) {
        let first_word = ordinals[0] as usize / WORD_ROW_COUNT;
        let last_word = ordinals[ordinals.len() - 1] as usize / WORD_ROW_COUNT;
        let (words, simd) = (&mut self.0.as_mut_slice()[first_word..=last_word], Simd::detect());
        simd.vectorize(
            #[inline(always)]
            move || {
                let mut flags = [0; DENSE_SPAN_MAX];
                ordinals.iter().for_each(|&ordinal| flags[ordinal as usize % DENSE_SPAN_MAX] = -1);
                let groups = flags.as_chunks().0;
                for (word, index) in words.iter_mut().zip(first_word..) {
                    *word |= simd.pack_sign_bits(groups[index % groups.len()]) as usize;
                }
            },
        );
    }

    #[inline]
    pub(super) fn insert_rows(&mut self, ordinals: &[u32]) {
        let words = self.0.as_mut_slice();
        let mut insert = |ordinal: u32| {
            words[ordinal as usize / WORD_ROW_COUNT] |= 1 << (ordinal as usize % WORD_ROW_COUNT);
        };
        // Adjacent ordinals update one word, so each would wait for the previous store.
        const STREAM_COUNT: usize = 4;
        let stream_length = ordinals.len() / STREAM_COUNT;
        for offset in 0..stream_length {
            (0..STREAM_COUNT).for_each(|stream| insert(ordinals[stream * stream_length + offset]));
        }
        ordinals[STREAM_COUNT * stream_length..].iter().copied().for_each(insert);
    }

    pub(super) fn remove(&mut self, ordinal: u32) {
        self.0.remove(ordinal as usize);
    }

    #[inline]
    pub(super) fn contains(&self, ordinal: u32) -> bool {
        self.0.contains(ordinal as usize)
    }

    /// Returns the row count of the segment.
    pub(super) fn get_capacity(&self) -> u32 {
        self.0.len() as u32
    }

    /// Returns the smallest range that has all members.
    pub(super) fn get_span(&self) -> Range<u32> {
        let bounds = self.0.minimum().zip(self.0.maximum());
        bounds.map_or(0..0, |(first, last)| first as u32..last as u32 + 1)
    }

    pub(super) fn count_rows(&self) -> usize {
        Simd::detect().vectorize(
            #[inline(always)]
            || self.get_words().iter().map(|word| word.count_ones() as usize).sum(),
        )
    }

    /// Returns a bit for each row, in words of [`WORD_ROW_COUNT`] rows.
    #[inline]
    pub(super) fn get_words(&self) -> &[usize] {
        self.0.as_slice()
    }

    /// Returns the ordinals in ascending order.
    pub(super) fn list_rows(&self) -> Vec<u32> {
        let mut rows = Vec::with_capacity(self.count_rows());
        for (&word, start) in self.get_words().iter().zip((0..).step_by(WORD_ROW_COUNT)) {
            match word {
                usize::MAX => rows.extend(start..start + WORD_ROW_COUNT as u32),
                _ => iterate_set_bits(word as u64).for_each(|bit| rows.push(start + bit)),
            }
        }
        rows
    }

    /// Returns the members of `ordinals`, which start at a multiple of [`WORD_ROW_COUNT`].
    pub(super) fn iter_range(&self, ordinals: Range<u32>) -> impl Iterator<Item = u32> {
        let words = &self.get_words()[ordinals.start as usize / WORD_ROW_COUNT..];
        let words = ordinals.clone().step_by(WORD_ROW_COUNT).zip(words);
        let list_word = |(start, &word)| iterate_set_bits(word as u64).map(move |bit| start + bit);
        words.flat_map(list_word).take_while(move |&ordinal| ordinal < ordinals.end)
    }

    pub(super) fn into_bits(self) -> FixedBitSet {
        self.0
    }

    pub(super) fn to_bitmap(&self) -> RoaringBitmap {
        let bytes: Vec<_> = self.0.as_slice().iter().flat_map(|word| word.to_le_bytes()).collect();
        RoaringBitmap::from_lsb0_bytes(0, &bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn postings_of_any_density_insert_their_rows(
            gaps in (1..20u32).prop_flat_map(|gap_max| vec(1..=gap_max, 1..600)),
            start in 0..2000u32,
        ) {
            let advance = |ordinal: &mut u32, gap: &u32| Some(std::mem::replace(ordinal, *ordinal + gap));
            let expected = Vec::from_iter(gaps.iter().scan(start, advance));
            let row_count = expected[expected.len() - 1] + 1;
            let frequencies = BTreeMap::from_iter(expected.iter().map(|&ordinal| (ordinal, 1)));
            let mut rows = RowSet::create_empty(row_count);
            rows.insert_postings(&Postings::merge_frequencies(None, frequencies, row_count).unwrap()).unwrap();
            prop_assert_eq!(rows.list_rows(), expected);
        }
    }
}
