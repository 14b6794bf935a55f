//! Selects the large elements of an array of sums, without a branch for each where AVX-512 is available.

use crate::query::row_set::WORD_ROW_COUNT;
use crate::simd::{Simd, iterate_set_bits};

/// The sums of the rows of one word of a row set.
pub(super) type SumGroup = [u16; WORD_ROW_COUNT];

/// Writes the index of each sum of at least `min_sum` whose bit in `words` is set, and returns
/// their number. `indexes` must have an element for each sum, of which there are at most 2^16.
pub(super) fn select_sums(
    groups: &[SumGroup],
    words: &[usize],
    min_sum: u16,
    indexes: &mut [u16],
) -> usize {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("popcnt") {
        // SAFETY: the processor has the target features.
        return unsafe { compress_indexes(groups, words, min_sum, indexes) };
    }
    iterate_indexes(groups, words, min_sum, indexes)
}

fn iterate_indexes(
    groups: &[SumGroup],
    words: &[usize],
    min_sum: u16,
    indexes: &mut [u16],
) -> usize {
    let simd = Simd::detect();
    simd.vectorize(
        #[inline(always)]
        || {
            let mut count = 0;
            for (group_index, (group, &word)) in groups.iter().zip(words).enumerate() {
                // Most groups have no such sum, and a mask is slow on processors without one instruction for it.
                if group.iter().fold(0, |max, &sum| sum.max(max)) < min_sum {
                    continue;
                }
                let mut flags = [0; WORD_ROW_COUNT];
                for (flag, &sum) in flags.iter_mut().zip(group) {
                    *flag = -i8::from(sum >= min_sum);
                }
                for bit in iterate_set_bits(simd.pack_sign_bits(flags) & word as u64) {
                    indexes[count] = (group_index * WORD_ROW_COUNT) as u16 + bit as u16;
                    count += 1;
                }
            }
            count
        },
    )
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vbmi2,popcnt")]
fn compress_indexes(
    groups: &[SumGroup],
    words: &[usize],
    min_sum: u16,
    indexes: &mut [u16],
) -> usize {
    use std::arch::x86_64::*;
    const LANE_COUNT: usize = 32;
    // SAFETY: `lanes` has 64 bytes, and the load needs no alignment.
    let load = |lanes: &[u16; LANE_COUNT]| unsafe { _mm512_loadu_si512(lanes.as_ptr().cast()) };
    let mut lane_indexes = load(&std::array::from_fn(|lane| lane as u16));
    let (min_sums, mut count) = (_mm512_set1_epi16(min_sum.cast_signed()), 0);
    for (group, &word) in groups.iter().zip(words) {
        for (sums, shift) in group.as_chunks().0.iter().zip([0, LANE_COUNT]) {
            let mask = _mm512_cmpge_epu16_mask(load(sums), min_sums) & (word >> shift) as u32;
            let output = indexes[count..count + LANE_COUNT].as_mut_ptr();
            let selected = _mm512_mask_compress_epi16(lane_indexes, mask, lane_indexes);
            // SAFETY: `output` has 64 bytes, and the store needs no alignment.
            unsafe { _mm512_storeu_si512(output.cast(), selected) };
            count += mask.count_ones() as usize;
            lane_indexes = _mm512_add_epi16(lane_indexes, _mm512_set1_epi16(LANE_COUNT as i16));
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn both_kernels_select_the_matching_sums(
            sums in vec(any::<u16>(), 4 * WORD_ROW_COUNT),
            words in vec(prop_oneof![Just(usize::MAX), any::<usize>()], 0..=4),
            min_sum in prop_oneof![Just(0), any::<u16>()],
        ) {
            let is_match = |i: usize| words[i / WORD_ROW_COUNT] >> (i % WORD_ROW_COUNT) & 1 == 1;
            let selected = (0..words.len() * WORD_ROW_COUNT).filter(|&i| is_match(i) && sums[i] >= min_sum);
            let expected = Vec::from_iter(selected.map(|index| index as u16));
            for select in [select_sums, iterate_indexes] {
                let mut indexes = vec![0; sums.len()];
                let count = select(sums.as_chunks().0, &words, min_sum, &mut indexes);
                prop_assert_eq!(&indexes[..count], &expected[..]);
            }
        }
    }
}
