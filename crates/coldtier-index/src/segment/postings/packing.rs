//! Bit packing of [`BLOCK_LENGTH`] integers, with patches for the few large ones (Zukowski et al.,
//! "Super-scalar RAM-CPU cache compression", 2006).
//!
//! The low bits of all values are followed by the patches. A patch is the index of a value and its
//! next 8 bits. Rows are in cluster order, so most gaps of a term are far below its largest.

use bitpacking::{BitPacker, BitPacker4x};

#[cfg(target_arch = "x86_64")]
use super::avx512::Avx512;
use super::{BLOCK_LENGTH, BlockValues};

/// The lowest code with patches. From it, a code has the bit width in its low 4 bits, and each
/// step of its high 4 bits adds two patches.
const PATCHED_CODE_MIN: u8 = 48;
const PATCHED_BIT_WIDTH_MAX: u8 = 15;
const PATCH_COUNT_MAX: u8 = 26;
const PATCH_BIT_WIDTH: u8 = 8;

/// Gaps are positive, and up to this width a block's sum to at most 2^31. Its ordinals then ascend
/// unless they wrap, which leaves the last below the first.
const SMALL_GAP_BIT_WIDTH_MAX: u8 = 24;

/// The size in bytes by code, for seeks through a skip table.
const SIZES: [u16; 256] = {
    let (mut sizes, mut code) = ([0; 256], 0);
    while code < sizes.len() {
        let packing = Packing(code as u8);
        sizes[code] = packing.get_packed_size() as u16 + 2 * packing.get_patch_count() as u16;
        code += 1;
    }
    sizes
};

/// The stored code of a bit width and a patch count.
#[derive(Clone, Copy)]
pub(super) struct Packing(pub(super) u8);

impl Packing {
    /// Appends `values` in their smallest packing.
    pub(super) fn write_values(output: &mut Vec<u8>, values: &BlockValues) -> Self {
        let (packer, start) = (BitPacker4x::new(), output.len());
        let packing = Self(packer.num_bits(values)).add_patches(values);
        output.resize(start + packing.get_size(), 0);
        let (packed, patches) = output[start..].split_at_mut(packing.get_packed_size());
        let bit_width = packing.get_bit_width();
        let mask = ((1_u64 << bit_width) - 1) as u32;
        packer.compress(&values.map(|value| value & mask), packed, bit_width);
        let large_values = (0..).zip(values).filter(|(_, value)| **value > mask);
        for (patch, (index, value)) in patches.as_chunks_mut().0.iter_mut().zip(large_values) {
            *patch = [index, (value >> bit_width) as u8];
        }
        packing
    }

    /// Returns the smallest packing of `values`, given the one without patches.
    fn add_patches(self, values: &BlockValues) -> Self {
        let bit_widths = (self.0.saturating_sub(PATCH_BIT_WIDTH)..self.0).rev();
        let create_packing = |bit_width: u8| {
            let count: u32 = values.iter().map(|value| u32::from(value >> bit_width > 0)).sum();
            (count <= PATCH_COUNT_MAX.into())
                .then(|| Self(PATCHED_CODE_MIN + (count as u8 - 1) / 2 * 16 + bit_width))
        };
        let patched =
            bit_widths.filter(|&width| width <= PATCHED_BIT_WIDTH_MAX).map_while(create_packing);
        patched.fold(self, |best, other| std::cmp::min_by_key(best, other, |p| p.get_size()))
    }

    const fn get_bit_width(self) -> u8 {
        if self.0 < PATCHED_CODE_MIN { self.0 } else { self.0 % 16 }
    }

    const fn get_patch_count(self) -> u8 {
        if self.0 < PATCHED_CODE_MIN { 0 } else { (self.0 - PATCHED_CODE_MIN) / 16 * 2 + 2 }
    }

    const fn get_packed_size(self) -> usize {
        self.get_bit_width() as usize * (BLOCK_LENGTH / 8)
    }

    /// Returns the size in bytes, which the `bytes` of the other methods must have.
    #[inline]
    pub(super) fn get_size(self) -> usize {
        SIZES[usize::from(self.0)].into()
    }

    /// Reports whether the other methods may decode with this packing.
    pub(super) fn is_valid(self) -> bool {
        u32::from(self.get_bit_width()) <= u32::BITS
    }

    /// Reports whether no value exceeds [`SMALL_GAP_BIT_WIDTH_MAX`] bits, as no patched one does.
    pub(super) fn has_small_gaps(self) -> bool {
        self.get_bit_width() <= SMALL_GAP_BIT_WIDTH_MAX
    }

    #[inline]
    pub(super) fn unpack_values(self, bytes: &[u8], values: &mut BlockValues) {
        let (packed, patches) = bytes.split_at(self.get_packed_size());
        let bit_width = self.get_bit_width();
        unpack_bits(packed, bit_width, values);
        for &[index, high_bits] in patches.as_chunks().0 {
            values[usize::from(index) % BLOCK_LENGTH] |= u32::from(high_bits) << bit_width;
        }
    }

    /// Unpacks the ordinals after `previous_ordinal`, whose gaps minus 1 are the values.
    #[inline]
    pub(super) fn unpack_ordinals(
        self,
        bytes: &[u8],
        previous_ordinal: Option<u32>,
        ordinals: &mut BlockValues,
    ) {
        #[cfg(target_arch = "x86_64")]
        if let Some(simd) = Avx512::detect() {
            self.unpack_values(bytes, ordinals);
            return simd.accumulate_gaps(ordinals, previous_ordinal.unwrap_or(u32::MAX));
        }
        if self.get_patch_count() == 0 {
            let packer = BitPacker4x::new();
            packer.decompress_strictly_sorted(previous_ordinal, bytes, ordinals, self.0);
        } else {
            self.unpack_values(bytes, ordinals);
            accumulate_gaps(ordinals, previous_ordinal.unwrap_or(u32::MAX));
        }
    }

    /// Returns value `index`. [`BitPacker4x`] interleaves the 32-bit words of four bit streams, and
    /// has value `i` in stream `i % 4`.
    #[inline]
    pub(super) fn extract_value(self, bytes: &[u8], index: usize) -> u32 {
        let (packed, patches) = bytes.split_at(self.get_packed_size());
        let bit_width = self.get_bit_width();
        let bit_offset = index / 4 * usize::from(bit_width);
        let get_word = |word_index: usize| {
            let word = packed.as_chunks().0.get(4 * word_index + index % 4);
            word.map_or(0, |&word| u64::from(u32::from_le_bytes(word)))
        };
        let bits = get_word(bit_offset / 32 + 1) << 32 | get_word(bit_offset / 32);
        let patch =
            patches.as_chunks().0.iter().find(|[patched, _]| usize::from(*patched) == index);
        let high_bits = patch.map_or(0, |&[_, high_bits]| u64::from(high_bits));
        (high_bits << bit_width | bits >> (bit_offset % 32) & ((1 << bit_width) - 1)) as u32
    }
}

#[inline]
fn unpack_bits(bytes: &[u8], bit_width: u8, values: &mut BlockValues) {
    #[cfg(target_arch = "x86_64")]
    if Avx512::detect().is_some_and(|simd| simd.unpack_values(bytes, bit_width, values)) {
        return;
    }
    BitPacker4x::new().decompress(bytes, values, bit_width);
}

/// Replaces gaps minus 1 with the ordinals that follow `previous_ordinal`.
#[cfg(target_arch = "x86_64")]
#[inline]
pub(super) fn accumulate_gaps(values: &mut BlockValues, previous_ordinal: u32) {
    use std::arch::x86_64::*;
    // SAFETY: x86-64 includes SSE2, and each group has 16 bytes.
    unsafe {
        let mut base = _mm_set1_epi32(previous_ordinal.cast_signed());
        for group in values.as_chunks_mut::<4>().0 {
            let sums = _mm_add_epi32(_mm_loadu_si128(group.as_ptr().cast()), _mm_set1_epi32(1));
            let sums = _mm_add_epi32(sums, _mm_slli_si128::<4>(sums));
            let sums = _mm_add_epi32(sums, _mm_slli_si128::<8>(sums));
            _mm_storeu_si128(group.as_mut_ptr().cast(), _mm_add_epi32(base, sums));
            base = _mm_add_epi32(base, _mm_shuffle_epi32::<0xff>(sums));
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn accumulate_gaps(values: &mut BlockValues, mut previous_ordinal: u32) {
    for value in values {
        previous_ordinal = previous_ordinal.wrapping_add(value.wrapping_add(1));
        *value = previous_ordinal;
    }
}
