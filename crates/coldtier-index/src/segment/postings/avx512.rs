//! Decodes 16 postings at a time with AVX-512 VBMI2, without branching on their lengths.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use super::BlockValues;

const LANE_COUNT: usize = 16;

/// Four consecutive values of this width lie within four words of their bit stream.
const BIT_WIDTH_MAX: u8 = 24;

/// Proof that the processor supports the kernels.
#[derive(Clone, Copy)]
pub(super) struct Avx512(());

impl Avx512 {
    #[inline]
    pub(super) fn detect() -> Option<Self> {
        static IS_SUPPORTED: LazyLock<bool> = LazyLock::new(|| {
            is_x86_feature_detected!("avx512vbmi")
                && is_x86_feature_detected!("avx512vbmi2")
                && is_x86_feature_detected!("bmi1")
                && is_x86_feature_detected!("bmi2")
        });
        IS_SUPPORTED.then_some(Self(()))
    }

    /// Unpacks the output of `BitPacker4x`, or returns `false` if `bit_width` is too large.
    #[inline]
    pub(super) fn unpack_values(
        self,
        bytes: &[u8],
        bit_width: u8,
        values: &mut BlockValues,
    ) -> bool {
        // SAFETY: `detect` found the target features.
        (bit_width <= BIT_WIDTH_MAX)
            .then(|| unsafe { unpack_values(bytes, bit_width, values) })
            .is_some()
    }

    /// Replaces gaps minus 1 with the ordinals that follow `previous_ordinal`.
    #[inline]
    pub(super) fn accumulate_gaps(self, values: &mut BlockValues, previous_ordinal: u32) {
        // SAFETY: `detect` found the target features.
        unsafe { accumulate_gaps(values, previous_ordinal) }
    }

    /// Decodes `count` varint postings. Returns `false` if one of them has more than 4 bytes, is
    /// truncated, or has a gap of 0 without being the first.
    #[inline]
    pub(super) fn decode_varints(
        self,
        bytes: &[u8],
        count: usize,
        previous_ordinal: u32,
        outputs: [&mut BlockValues; 2],
    ) -> bool {
        // SAFETY: `detect` found the target features.
        unsafe { decode_varints(bytes, count, previous_ordinal, outputs) }
    }
}

/// Loads the first 64 of `bytes`, padded with zeros.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn load_padded(bytes: &[u8]) -> __m512i {
    let mask = _bzhi_u64(u64::MAX, bytes.len().min(64) as u32);
    // SAFETY: the mask excludes everything beyond `bytes`.
    unsafe { _mm512_maskz_loadu_epi8(mask, bytes.as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn store_lanes(output: &mut [u32; LANE_COUNT], values: __m512i) {
    // SAFETY: `output` has 64 bytes, and the store needs no alignment.
    unsafe { _mm512_storeu_si512(output.as_mut_ptr().cast(), values) }
}

/// Returns `base` plus the prefix sums of `gaps`, and advances `base` to the last of them.
#[inline]
#[target_feature(enable = "avx512f")]
fn add_prefix_sums(base: &mut __m512i, gaps: __m512i) -> __m512i {
    let zero = _mm512_setzero_si512();
    let sums = _mm512_add_epi32(gaps, _mm512_alignr_epi32::<15>(gaps, zero));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
    let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
    let ordinals = _mm512_add_epi32(*base, sums);
    *base = _mm512_add_epi32(*base, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
    ordinals
}

#[target_feature(enable = "avx512vbmi2,bmi2")]
fn unpack_values(bytes: &[u8], bit_width: u8, values: &mut BlockValues) {
    let streams = _mm512_setr4_epi32(0, 1, 2, 3);
    let positions = _mm512_setr_epi32(0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3);
    let lane_offsets = _mm512_mullo_epi16(positions, _mm512_set1_epi32(bit_width.into()));
    let mask = _mm512_set1_epi32((1 << bit_width) - 1);
    for (index, output) in values.as_chunks_mut().0.iter_mut().enumerate() {
        let bit_offset = 4 * index * usize::from(bit_width);
        let words = load_padded(&bytes[bit_offset / 32 * 16..]);
        let offsets = _mm512_add_epi32(lane_offsets, _mm512_set1_epi32(bit_offset as i32 % 32));
        let indexes =
            _mm512_or_si512(_mm512_slli_epi32::<2>(_mm512_srli_epi32::<5>(offsets)), streams);
        let low = _mm512_permutexvar_epi32(indexes, words);
        let high = _mm512_permutexvar_epi32(_mm512_add_epi32(indexes, _mm512_set1_epi32(4)), words);
        store_lanes(output, _mm512_and_si512(_mm512_shrdv_epi32(low, high, offsets), mask));
    }
}

#[target_feature(enable = "avx512f")]
fn accumulate_gaps(values: &mut BlockValues, previous_ordinal: u32) {
    let mut base = _mm512_set1_epi32(previous_ordinal.cast_signed());
    for group in values.as_chunks_mut().0 {
        // SAFETY: `group` has 64 bytes, and the load needs no alignment.
        let gaps = unsafe { _mm512_loadu_si512(group.as_ptr().cast()) };
        store_lanes(
            group,
            add_prefix_sums(&mut base, _mm512_add_epi32(gaps, _mm512_set1_epi32(1))),
        );
    }
}

/// Returns a mask of the first byte of each posting in `bytes`, which start with one.
///
/// An odd code is followed by a frequency, as a backslash is by an escaped character. So the carry
/// trick of simdjson (Langdale and Lemire, 2019) separates the two kinds of varint.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn find_posting_starts(bytes: __m512i) -> u64 {
    const ODD_BITS: u64 = 0xaaaa_aaaa_aaaa_aaaa;
    let varint_starts = !(_mm512_movepi8_mask(bytes) << 1);
    let odd_varints = _pext_u64(_mm512_test_epi8_mask(bytes, _mm512_set1_epi8(1)), varint_starts);
    let frequencies =
        (odd_varints << 1 | ODD_BITS).wrapping_sub(odd_varints) ^ ODD_BITS ^ odd_varints;
    _pdep_u64(!frequencies, varint_starts)
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,bmi1,bmi2")]
fn decode_varints(
    mut bytes: &[u8],
    count: usize,
    previous_ordinal: u32,
    [ordinals, frequencies]: [&mut BlockValues; 2],
) -> bool {
    const BYTE_INDEXES: [u8; 64] = {
        let (mut indexes, mut index) = ([0; 64], 0);
        while index < indexes.len() {
            indexes[index] = index as u8;
            index += 1;
        }
        indexes
    };
    let splat = |value: i32| _mm512_set1_epi32(value);
    let mut base = splat(previous_ordinal.cast_signed());
    let groups = ordinals.as_chunks_mut().0.iter_mut().zip(frequencies.as_chunks_mut().0);
    for ((ordinals, frequencies), start) in groups.zip((0..count).step_by(LANE_COUNT)) {
        let (input, end_bit) = (load_padded(bytes), 1 << LANE_COUNT.min(count - start));
        let starts = find_posting_starts(input);

        // Each lane gets the 4 bytes from the start of its posting.
        let offsets = _mm512_maskz_compress_epi8(starts, load_padded(&BYTE_INDEXES));
        let offsets = _mm512_cvtepu8_epi32(_mm512_castsi512_si128(offsets));
        let indexes =
            _mm512_add_epi32(_mm512_mullo_epi32(offsets, splat(0x0101_0101)), splat(0x0302_0100));
        let words = _mm512_permutexvar_epi8(indexes, input);

        let has_second_byte = _mm512_test_epi32_mask(words, splat(0x80));
        let has_third_byte = _mm512_mask_test_epi32_mask(has_second_byte, words, splat(0x8000));
        let gaps = _mm512_or_si512(
            _mm512_and_si512(_mm512_srli_epi32::<1>(words), splat(0x3f)),
            _mm512_or_si512(
                _mm512_maskz_and_epi32(
                    has_second_byte,
                    _mm512_srli_epi32::<2>(words),
                    splat(0x7f << 6),
                ),
                _mm512_maskz_and_epi32(
                    has_third_byte,
                    _mm512_srli_epi32::<3>(words),
                    splat(0x7f << 13),
                ),
            ),
        );
        let rest =
            _mm512_mask_srli_epi32::<16>(_mm512_srli_epi32::<8>(words), has_second_byte, words);
        let rest = _mm512_mask_srli_epi32::<24>(rest, has_third_byte, words);
        let has_frequency = _mm512_test_epi32_mask(words, splat(1));
        let counts = _mm512_mask_and_epi32(splat(1), has_frequency, rest, splat(0xff));
        store_lanes(ordinals, add_prefix_sums(&mut base, gaps));
        store_lanes(frequencies, counts);

        let rejected_lanes = _mm512_mask_test_epi32_mask(has_third_byte, words, splat(0x80_0000))
            | _mm512_test_epi32_mask(counts, splat(0x80))
            | _mm512_testn_epi32_mask(gaps, gaps) & !u16::from(start == 0);
        match bytes.get(_pdep_u64(end_bit, starts).trailing_zeros() as usize..) {
            Some(remaining) if u64::from(rejected_lanes) & (end_bit - 1) == 0 => bytes = remaining,
            _ => return false,
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use bitpacking::{BitPacker, BitPacker4x};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::segment::encoding::Decoder;
    use crate::segment::postings::{BLOCK_LENGTH, Posting, packing, read_varint_posting};

    /// Returns the postings that the scalar decoder reads, if the kernel must accept them.
    fn decode_short_postings(bytes: &[u8], count: usize, mut ordinal: u32) -> Option<Vec<Posting>> {
        let mut decoder = Decoder::new(bytes);
        let read_posting = |index| {
            let input = decoder.remaining;
            let posting = read_varint_posting(&mut decoder, ordinal).ok()?;
            let code_length = input.iter().position(|&byte| byte < 0x80)? + 1;
            let is_short =
                code_length <= 3 && input.len() - decoder.remaining.len() <= code_length + 1;
            let has_gap = std::mem::replace(&mut ordinal, posting.ordinal) != posting.ordinal;
            (is_short && (has_gap || index == 0)).then_some(posting)
        };
        (0..count).map(read_posting).collect()
    }

    proptest! {
        #[test]
        fn packed_blocks_equal_those_of_sse(
            bytes in vec(any::<u8>(), 4 * BLOCK_LENGTH),
            bit_width in 0..=BIT_WIDTH_MAX,
            previous_ordinal: u32,
        ) {
            let Some(simd) = Avx512::detect() else { return Ok(()) };
            let bytes = &bytes[..usize::from(bit_width) * BLOCK_LENGTH / 8];
            let [mut actual, mut expected] = [[u32::MAX; BLOCK_LENGTH]; 2];
            prop_assert!(simd.unpack_values(bytes, bit_width, &mut actual));
            BitPacker4x::new().decompress(bytes, &mut expected, bit_width);
            prop_assert_eq!(actual, expected);
            simd.accumulate_gaps(&mut actual, previous_ordinal);
            packing::accumulate_gaps(&mut expected, previous_ordinal);
            prop_assert_eq!(actual, expected);
        }

        #[test]
        fn varints_equal_the_scalar_ones_for_any_bytes(
            bytes in (0..9).prop_flat_map(|exponent| {
                vec(prop_oneof![1u32 << exponent => 2..0x80u8, 1 => any::<u8>()], 0..300)
            }),
            count in prop_oneof![1..20usize, 1..BLOCK_LENGTH],
            previous_ordinal: u32,
        ) {
            let Some(simd) = Avx512::detect() else { return Ok(()) };
            let mut outputs = [[0; BLOCK_LENGTH]; 2];
            let is_decoded = simd.decode_varints(&bytes, count, previous_ordinal, outputs.each_mut());
            let get_posting = |i| Posting { ordinal: outputs[0][i], frequency: outputs[1][i] };
            let actual = is_decoded.then(|| (0..count).map(get_posting).collect());
            prop_assert_eq!(actual, decode_short_postings(&bytes, count, previous_ordinal));
        }
    }
}
