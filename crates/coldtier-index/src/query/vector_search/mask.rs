//! A dense bit set, for constant-time access to the bits of a block of rows.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use crate::simd::{Simd, iterate_set_bits};

/// The words of a longer range are counted in parallel.
const SHORT_RANGE_LENGTH_MAX: usize = 512;

pub(super) struct BitMask {
    words: Vec<u64>,
}

impl BitMask {
    pub(super) fn from_bit_set(bits: &FixedBitSet) -> Self {
        const { assert!(usize::BITS == u64::BITS) };
        Self { words: bits.as_slice().iter().map(|&word| word as u64).collect() }
    }

    /// Returns the mask whose bit `i` is this mask's bit `indexes[i]`, a little-endian integer.
    pub(super) fn gather_bits(&self, indexes: &[[u8; 4]]) -> Self {
        let get_bit = |index: [u8; 4]| {
            let index = u32::from_le_bytes(index);
            self.get_word(index / 64) >> (index % 64) & 1
        };
        let gather_word = |indexes: &[[u8; 4]]| {
            indexes.iter().zip(0..).map(|(&index, bit)| get_bit(index) << bit).sum()
        };
        Self { words: indexes.chunks(64).map(gather_word).collect() }
    }

    fn get_word(&self, word_index: u32) -> u64 {
        self.words.get(word_index as usize).copied().unwrap_or(0)
    }

    /// Returns the 16 bits from `start` on.
    pub(super) fn get_block_bits(&self, start: u32) -> u16 {
        let [low, high] = [0, 1].map(|offset| u128::from(self.get_word(start / 64 + offset)));
        ((high << 64 | low) >> (start % 64)) as u16
    }

    #[inline(always)]
    pub(super) fn count_bits(&self, range: Range<u32>) -> usize {
        if range.len() > SHORT_RANGE_LENGTH_MAX {
            return self.count_many_bits(range);
        }
        let mut count = 0;
        for (index, mask) in iterate_word_masks(range) {
            count += (self.get_word(index) & mask).count_ones() as usize;
        }
        count
    }

    fn count_many_bits(&self, range: Range<u32>) -> usize {
        let count_word =
            |(index, mask): (u32, u64)| (self.get_word(index) & mask).count_ones() as usize;
        let mut masks = iterate_word_masks(range.clone());
        let edges = [masks.next(), masks.next_back()];
        let inner_words = self.words.get(range.start as usize / 64 + 1..).unwrap_or_default();
        let inner_words = &inner_words[..masks.len().min(inner_words.len())];
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                let mut count = edges[0].map_or(0, count_word) + edges[1].map_or(0, count_word);
                for word in inner_words {
                    count += word.count_ones() as usize;
                }
                count
            },
        )
    }

    /// Writes the number of set bits between each two consecutive `boundaries`, or 0 if they descend.
    #[inline(always)]
    pub(super) fn count_intervals(
        &self,
        boundaries: impl Iterator<Item = u32>,
        counts: &mut [f32],
    ) {
        let (mut totals, mut total) = (vec![0_u32; self.words.len() + 1], 0);
        for (word_total, word) in totals[1..].iter_mut().zip(&self.words) {
            total += word.count_ones();
            *word_total = total;
        }
        let mut ranks = boundaries.map(|end| {
            let low_bits = self.get_word(end / 64) & !(u64::MAX << (end % 64));
            totals.get(end as usize / 64).map_or(total, |rank| rank + low_bits.count_ones())
        });
        let mut previous = ranks.next().unwrap_or(0);
        for count in counts {
            let rank = ranks.next().unwrap_or(previous);
            *count = rank.saturating_sub(std::mem::replace(&mut previous, rank)) as f32;
        }
    }

    /// Returns the indexes of the set bits in `range`.
    pub(super) fn list_bits(&self, range: Range<u32>) -> Vec<u32> {
        let list_word = |(index, mask)| {
            iterate_set_bits(self.get_word(index) & mask).map(move |bit| index * 64 + bit)
        };
        iterate_word_masks(range).flat_map(list_word).collect()
    }
}

/// Iterates over the words that `range` touches, with the mask of its bits in each.
#[inline(always)]
fn iterate_word_masks(
    range: Range<u32>,
) -> impl DoubleEndedIterator<Item = (u32, u64)> + ExactSizeIterator {
    (range.start / 64..range.end.div_ceil(64)).map(move |index| {
        let from_start = u64::MAX << range.start.saturating_sub(index * 64);
        let before_end = u64::MAX >> (64 - (range.end - index * 64).min(64));
        (index, from_start & before_end)
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use roaring::RoaringBitmap;

    use super::*;

    const BIT_COUNT: u32 = 400_000;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn mask_equals_its_bitmap(
            progressions in vec((0..BIT_COUNT, 0..100_000u32, prop_oneof![Just(1), 2..40usize]), 0..6),
            start in 0..BIT_COUNT,
        ) {
            let values = progressions.iter().flat_map(|&(first, length, step)| {
                (first..first + length).step_by(step)
            });
            let bitmap = RoaringBitmap::from_iter(values);
            let mask = BitMask::from_bit_set(&bitmap.iter().map(|value| value as usize).collect());
            let expected: Vec<u32> = bitmap.range(start..BIT_COUNT).collect();
            prop_assert_eq!(mask.count_bits(start..BIT_COUNT), expected.len());
            let mut counts = [-1.0; 4];
            mask.count_intervals([start, BIT_COUNT, 0, start].into_iter(), &mut counts);
            let leading_count = bitmap.range_cardinality(..start) as f32;
            prop_assert_eq!(counts, [expected.len() as f32, 0.0, leading_count, 0.0]);
            prop_assert_eq!(mask.list_bits(start..BIT_COUNT), expected);
            let expected_bits: u16 = bitmap.range(start..start + 16).map(|v| 1 << (v - start)).sum();
            prop_assert_eq!(mask.get_block_bits(start), expected_bits);
        }
    }
}
