//! A dense bit set, for constant-time access to the bits of a block of rows.

use std::ops::Range;

use bytes::Buf;
use roaring::RoaringBitmap;

use crate::vector::simd::Simd;

/// Constants of the portable format: <https://github.com/RoaringBitmap/RoaringFormatSpec>.
const RUN_COOKIE: u16 = 12347;
const OFFSET_HEADER_CONTAINER_COUNT_MIN: usize = 4;
const ARRAY_CARDINALITY_MAX: usize = 4096;
const CONTAINER_WORD_COUNT: usize = 1024;

pub(super) struct BitMask {
    words: Vec<u64>,
}

impl BitMask {
    /// Copies the first `bit_count` bits of `bitmap`.
    ///
    /// The serialized form is the only access to whole words. Iterating instead takes about 100
    /// microseconds for 50,000 values, which is longer than the search.
    pub(super) fn from_bitmap(bitmap: &RoaringBitmap, bit_count: u32) -> Self {
        let mut serialized = Vec::with_capacity(bitmap.serialized_size());
        bitmap.serialize_into(&mut serialized).expect("writing to a vector does not fail");
        let mut input = &serialized[..];
        let has_runs = input.get_u16_le() == RUN_COOKIE;
        let cookie_count = usize::from(input.get_u16_le()) + 1;
        let container_count = if has_runs { cookie_count } else { input.get_u32_le() as usize };
        let (run_flags, input) =
            input.split_at(usize::from(has_runs) * container_count.div_ceil(8));
        let (mut descriptors, mut input) = input.split_at(4 * container_count);
        if !has_runs || container_count >= OFFSET_HEADER_CONTAINER_COUNT_MIN {
            input.advance(4 * container_count);
        }

        let mut words =
            vec![0; (bit_count as usize >> 16).saturating_add(1) * CONTAINER_WORD_COUNT];
        for container_index in 0..container_count {
            let key = usize::from(descriptors.get_u16_le());
            let cardinality = usize::from(descriptors.get_u16_le()) + 1;
            let is_run =
                has_runs && run_flags[container_index / 8] >> (container_index % 8) & 1 == 1;
            let Some(words) = words.as_chunks_mut().0.get_mut(key) else { break };
            decode_container(&mut input, is_run, cardinality, words);
        }
        Self { words }
    }

    pub(super) fn invert(mut self) -> Self {
        self.words.iter_mut().for_each(|word| *word = !*word);
        self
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

    pub(super) fn count_bits(&self, range: Range<u32>) -> usize {
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                let words = iterate_word_masks(range);
                words.map(|(index, mask)| (self.get_word(index) & mask).count_ones() as usize).sum()
            },
        )
    }

    /// Returns the indexes of the set bits in `range`.
    pub(super) fn list_bits(&self, range: Range<u32>) -> Vec<u32> {
        let list_word = |(index, mask)| {
            iterate_set_bits(self.get_word(index) & mask).map(move |bit| index * 64 + bit)
        };
        iterate_word_masks(range).flat_map(list_word).collect()
    }
}

/// Iterates over the indexes of the set bits of `word`, in ascending order.
pub(super) fn iterate_set_bits(mut word: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros());
        word &= word.wrapping_sub(1);
        bit
    })
}

/// Iterates over the words that `range` touches, with the mask of its bits in each.
#[inline(always)]
fn iterate_word_masks(range: Range<u32>) -> impl Iterator<Item = (u32, u64)> {
    (range.start / 64..range.end.div_ceil(64)).map(move |index| {
        let from_start = u64::MAX << range.start.saturating_sub(index * 64);
        let before_end = u64::MAX >> (64 - (range.end - index * 64).min(64));
        (index, from_start & before_end)
    })
}

fn decode_container(
    input: &mut &[u8],
    is_run: bool,
    cardinality: usize,
    words: &mut [u64; CONTAINER_WORD_COUNT],
) {
    if is_run {
        for _ in 0..input.get_u16_le() {
            let start = u32::from(input.get_u16_le());
            let end = start + u32::from(input.get_u16_le()) + 1;
            iterate_word_masks(start..end).for_each(|(index, mask)| words[index as usize] |= mask);
        }
    } else if cardinality <= ARRAY_CARDINALITY_MAX {
        for _ in 0..cardinality {
            let value = input.get_u16_le();
            words[usize::from(value / 64)] |= 1 << (value % 64);
        }
    } else {
        words.fill_with(|| input.get_u64_le());
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const BIT_COUNT: u32 = 400_000;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn mask_equals_its_bitmap(
            progressions in vec((0..BIT_COUNT, 0..100_000u32, prop_oneof![Just(1), 2..40usize]), 0..6),
            has_runs: bool,
            start in 0..BIT_COUNT,
        ) {
            let values = progressions.iter().flat_map(|&(first, length, step)| {
                (first..first + length).step_by(step)
            });
            let mut bitmap = RoaringBitmap::from_iter(values);
            if has_runs {
                bitmap.optimize();
            }
            let mask = BitMask::from_bitmap(&bitmap, BIT_COUNT);
            let expected: Vec<u32> = bitmap.range(start..BIT_COUNT).collect();
            prop_assert_eq!(mask.count_bits(start..BIT_COUNT), expected.len());
            prop_assert_eq!(mask.list_bits(start..BIT_COUNT), expected);
            let expected_bits: u16 = bitmap.range(start..start + 16).map(|v| 1 << (v - start)).sum();
            prop_assert_eq!(mask.get_block_bits(start), expected_bits);
        }
    }
}
