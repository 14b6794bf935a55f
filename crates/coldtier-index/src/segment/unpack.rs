//! Decodes many elements of a [`PackedArray`] at once, with AVX2 where it is available.

use super::encoding::PackedArray;

#[cfg_attr(not(target_arch = "x86_64"), expect(unused_mut))]
impl PackedArray {
    /// Writes the low 32 bits of the element at each of `indexes`.
    pub(crate) fn gather_elements(&self, indexes: &[u32], output: &mut [u32]) {
        let mut decoded_count = 0;
        #[cfg(target_arch = "x86_64")]
        if avx2::is_applicable(self) {
            // SAFETY: `is_applicable` returned true.
            decoded_count = unsafe { avx2::gather_elements(self, indexes, output) };
        }
        for (element, &index) in output.iter_mut().zip(indexes).skip(decoded_count) {
            *element = self.get(index) as u32;
        }
    }

    /// Fills `output` with the low 32 bits of the elements from index `8 * first_group` on.
    pub(crate) fn unpack_elements(&self, first_group: u32, output: &mut [u32]) {
        let mut decoded_count = 0;
        #[cfg(target_arch = "x86_64")]
        if avx2::is_applicable(self) {
            // SAFETY: `is_applicable` returned true.
            decoded_count = unsafe { avx2::unpack_elements(self, first_group, output) };
        }
        for (offset, element) in output.iter_mut().enumerate().skip(decoded_count) {
            *element = self.get((8 * first_group).saturating_add(offset as u32)) as u32;
        }
    }
}

/// Each kernel decodes groups of 8 elements until a load would exceed the array, and returns the
/// number of elements that it has written.
#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::PackedArray;

    /// The widest element that a 32-bit load covers at every bit offset.
    const BIT_WIDTH_MAX: u8 = 25;

    /// Bit offsets in an array of this length fit in an `i32`.
    const BYTE_COUNT_MAX: usize = 1 << 27;

    pub(crate) fn is_applicable(array: &PackedArray) -> bool {
        (1..=BIT_WIDTH_MAX).contains(&array.bit_width)
            && (4..=BYTE_COUNT_MAX).contains(&array.bytes.len())
            && is_x86_feature_detected!("avx2")
    }

    /// # Safety
    ///
    /// [`is_applicable`] must be true for `array`.
    #[target_feature(enable = "avx2")]
    pub(crate) unsafe fn gather_elements(
        array: &PackedArray,
        indexes: &[u32],
        output: &mut [u32],
    ) -> usize {
        let bytes: &[u8] = &array.bytes;
        let max_index = (bytes.len() - 4) as u32 * 8 / u32::from(array.bit_width);
        let bit_width = _mm256_set1_epi32(array.bit_width.into());
        let mut decoded_count = 0;
        for (indexes, output) in indexes.as_chunks::<8>().0.iter().zip(output.as_chunks_mut().0) {
            // SAFETY: `indexes` has 32 bytes.
            let indexes = unsafe { _mm256_loadu_si256(indexes.as_ptr().cast()) };
            let clamped = _mm256_min_epu32(indexes, _mm256_set1_epi32(max_index.cast_signed()));
            if _mm256_movemask_epi8(_mm256_cmpeq_epi32(clamped, indexes)) != -1 {
                break;
            }
            let bit_offsets = _mm256_mullo_epi32(indexes, bit_width);
            let byte_offsets = _mm256_srli_epi32::<3>(bit_offsets);
            // SAFETY: no index exceeds `max_index`, whose 4 bytes are inside `bytes`.
            let words = unsafe { _mm256_i32gather_epi32::<1>(bytes.as_ptr().cast(), byte_offsets) };
            store_elements(words, bit_offsets, array.bit_width, output);
            decoded_count += 8;
        }
        decoded_count
    }

    /// # Safety
    ///
    /// [`is_applicable`] must be true for `array`.
    #[target_feature(enable = "avx2")]
    pub(crate) unsafe fn unpack_elements(
        array: &PackedArray,
        first_group: u32,
        output: &mut [u32],
    ) -> usize {
        // A group has `bit_width` bytes. Each half of a register holds 16 bytes and 4 elements.
        let group_size = usize::from(array.bit_width);
        let half_size = group_size / 2;
        let bit_offsets = _mm256_sub_epi32(
            _mm256_mullo_epi32(
                _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7),
                _mm256_set1_epi32(array.bit_width.into()),
            ),
            _mm256_set_m128i(_mm_set1_epi32(8 * half_size as i32), _mm_setzero_si128()),
        );
        let byte_indexes = _mm256_add_epi32(
            _mm256_mullo_epi32(_mm256_srli_epi32::<3>(bit_offsets), _mm256_set1_epi32(0x0101_0101)),
            _mm256_set1_epi32(0x0302_0100),
        );
        let (bytes, mut start) = (&array.bytes[..], first_group as usize * group_size);
        let mut decoded_count = 0;
        for output in output.as_chunks_mut().0 {
            let Some(group) = bytes.get(start..start + half_size + 16) else { break };
            // SAFETY: `group` has 16 bytes from its start and from `half_size`.
            let halves = unsafe {
                _mm256_loadu2_m128i(group[half_size..].as_ptr().cast(), group.as_ptr().cast())
            };
            let words = _mm256_shuffle_epi8(halves, byte_indexes);
            store_elements(words, bit_offsets, array.bit_width, output);
            start += group_size;
            decoded_count += 8;
        }
        decoded_count
    }

    /// Each of `words` starts at the byte that holds the corresponding one of `bit_offsets`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn store_elements(words: __m256i, bit_offsets: __m256i, bit_width: u8, output: &mut [u32; 8]) {
        let shifted = _mm256_srlv_epi32(words, _mm256_and_si256(bit_offsets, _mm256_set1_epi32(7)));
        let elements = _mm256_and_si256(shifted, _mm256_set1_epi32((1 << bit_width) - 1));
        // SAFETY: `output` has 32 bytes.
        unsafe { _mm256_storeu_si256(output.as_mut_ptr().cast(), elements) };
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn batches_equal_single_elements(
            values in (0..=32u32).prop_flat_map(|bit_width| vec(0..1u64 << bit_width, 0..300)),
            mut indexes in vec(prop_oneof![30 => 0..300u32, 1 => any::<u32>()], 0..100),
            first_group in 0..40u32,
        ) {
            let array = PackedArray::pack(&values);
            let get_expected = |index: u32| values.get(index as usize).map_or(0, |&v| v as u32);
            let mut output = vec![u32::MAX; indexes.len()];
            indexes.sort_unstable();
            array.gather_elements(&indexes, &mut output);
            prop_assert!(output.iter().copied().eq(indexes.iter().copied().map(get_expected)));
            array.unpack_elements(first_group, &mut output);
            let expected = (8 * first_group..).map(get_expected).take(output.len());
            prop_assert!(output.iter().copied().eq(expected));
        }
    }
}
