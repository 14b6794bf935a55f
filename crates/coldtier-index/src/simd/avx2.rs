//! Kernels for AVX2 with F16C, BMI and POPCNT.

use std::arch::x86_64::*;

use super::{
    BLOCK_ROW_COUNT, Block, LANE_COUNT, NibbleGroup, NibbleSums, PANEL_WIDTH, PRODUCT_BATCH_LENGTH,
    PRODUCT_ELEMENT_MAX, PanelGroup, ScoreCoefficients, TableGroup, UpcomingBlocks, compute_terms,
    portable,
};

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("f16c")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn load_register<T: Copy>(value: &T) -> __m256i {
    const { assert!(size_of::<T>() == 32) };
    // SAFETY: `value` is an array of 32 bytes, and the load needs no alignment.
    unsafe { _mm256_loadu_si256(std::ptr::from_ref(value).cast()) }
}

/// Returns the 16-bit table sums of rows 0 to 7 and of rows 8 to 15.
///
/// Each element of `pair_sums` is `even_row_sum + 256 * odd_row_sum`, modulo 2^16.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn separate_row_sums(pair_sums: __m256i, odd_sums: __m256i) -> [__m128i; 2] {
    let [pair_sums, odd_sums] = [pair_sums, odd_sums].map(|sums| {
        _mm_add_epi16(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums))
    });
    let even_sums = _mm_sub_epi16(pair_sums, _mm_slli_epi16::<8>(odd_sums));
    [_mm_unpacklo_epi16(even_sums, odd_sums), _mm_unpackhi_epi16(even_sums, odd_sums)]
}

#[target_feature(enable = "avx2")]
#[inline]
pub(super) fn score_block(
    block: Block<'_>,
    upcoming: UpcomingBlocks<'_>,
    tables: &[TableGroup],
    coefficients: &ScoreCoefficients,
    threshold: f32,
    scores: &mut [f32; BLOCK_ROW_COUNT],
) -> u16 {
    let nibble_mask = _mm256_set1_epi8(15);
    let (mut pair_sums, mut odd_sums) = (_mm256_setzero_si256(), _mm256_setzero_si256());
    upcoming.prefetch_factors();
    for (group_index, (codes, group)) in block.codes.iter().zip(tables).enumerate() {
        upcoming.prefetch_group(group_index);
        for half in 0..2 {
            let codes = load_register(&codes.as_chunks::<32>().0[half]);
            let low_nibbles = _mm256_and_si256(codes, nibble_mask);
            let high_nibbles = _mm256_and_si256(_mm256_srli_epi16::<4>(codes), nibble_mask);
            let low_tables = load_register(&group.low.as_chunks::<2>().0[half]);
            let high_tables = load_register(&group.high.as_chunks::<2>().0[half]);
            let entries = _mm256_add_epi8(
                _mm256_shuffle_epi8(low_tables, low_nibbles),
                _mm256_shuffle_epi8(high_tables, high_nibbles),
            );
            pair_sums = _mm256_add_epi16(pair_sums, entries);
            odd_sums = _mm256_add_epi16(odd_sums, _mm256_srli_epi16::<8>(entries));
        }
    }

    let mut mask = 0;
    for (half, sums) in separate_row_sums(pair_sums, odd_sums).into_iter().enumerate() {
        let sums = _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(sums));
        let offsets = _mm256_castsi256_ps(load_register(&block.offsets.as_chunks::<32>().0[half]));
        let scales = _mm256_castsi256_ps(load_register(&block.scales.as_chunks::<32>().0[half]));
        let products = _mm256_add_ps(
            _mm256_set1_ps(coefficients.intercept),
            _mm256_mul_ps(_mm256_set1_ps(coefficients.slope), sums),
        );
        let results = _mm256_add_ps(
            _mm256_add_ps(_mm256_set1_ps(coefficients.constant), offsets),
            _mm256_mul_ps(scales, products),
        );
        // SAFETY: each half of `scores` has 8 elements.
        unsafe { _mm256_storeu_ps(scores[half * 8..].as_mut_ptr(), results) };
        let is_within = _mm256_cmp_ps::<_CMP_LE_OQ>(results, _mm256_set1_ps(threshold));
        mask |= (_mm256_movemask_ps(is_within) as u16) << (half * 8);
    }
    mask
}

#[target_feature(enable = "avx2")]
pub(super) fn compute_byte_dot_product(left: &[[i8; 64]], right: &[[i8; 64]]) -> i32 {
    let left_chunks = left.as_flattened().as_chunks::<32>().0;
    let right_chunks = right.as_flattened().as_chunks::<32>().0;
    let mut sums = _mm256_setzero_si256();
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        // The instruction multiplies unsigned by signed bytes: x * y = |x| * (sign(x) * y).
        let (left, right) = (load_register(left), load_register(right));
        let products = _mm256_maddubs_epi16(_mm256_abs_epi8(left), _mm256_sign_epi8(right, left));
        sums = _mm256_add_epi32(sums, _mm256_madd_epi16(products, _mm256_set1_epi16(1)));
    }
    let sums = _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums));
    let sums = _mm_add_epi32(sums, _mm_unpackhi_epi64(sums, sums));
    _mm_cvtsi128_si32(sums) + _mm_extract_epi32::<1>(sums)
}

#[target_feature(enable = "avx2")]
pub(super) fn pack_panel(columns: [&[[i8; 64]]; PANEL_WIDTH], panel: &mut [PanelGroup]) {
    for (tile_index, groups) in panel.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        for (quarter, columns) in columns.as_chunks::<4>().0.iter().enumerate() {
            let mut words = [_mm256_setzero_si256(); 4];
            for (words, column) in words.iter_mut().zip(columns) {
                *words = load_register(&column.as_flattened().as_chunks::<32>().0[tile_index]);
            }
            // Two perfect shuffles transpose the 4 by 4 words in each half of the registers.
            for _ in 0..2 {
                let [a, b, c, d] = words;
                words = [
                    _mm256_unpacklo_epi32(a, c),
                    _mm256_unpackhi_epi32(a, c),
                    _mm256_unpacklo_epi32(b, d),
                    _mm256_unpackhi_epi32(b, d),
                ];
            }
            let (low_groups, high_groups) = groups.split_at_mut(4);
            for ((low, high), words) in low_groups.iter_mut().zip(high_groups).zip(words) {
                let (low, high) = (&mut low.0[4 * quarter..][..4], &mut high.0[4 * quarter..][..4]);
                // SAFETY: `low` and `high` have 16 bytes each, and the stores need no alignment.
                unsafe {
                    _mm256_storeu2_m128i(high.as_mut_ptr().cast(), low.as_mut_ptr().cast(), words)
                };
            }
        }
    }
}

#[target_feature(enable = "avx2")]
pub(super) fn multiply_panels(
    rows: [&[[i8; 64]]; PRODUCT_BATCH_LENGTH],
    panels: &[PanelGroup],
    products: &mut [[i32; PANEL_WIDTH]],
) {
    // The instruction multiplies unsigned by signed bytes: x * y = (x + bias) * y - bias * y.
    const { assert!(8 * 2 * (PRODUCT_ELEMENT_MAX as i32).pow(2) <= i16::MAX as i32) };
    let (bias, ones) = (_mm256_set1_epi8(PRODUCT_ELEMENT_MAX), _mm256_set1_epi16(1));
    let mut initial_sums = [_mm256_setzero_si256(); PRODUCT_BATCH_LENGTH];
    for (sums, row) in initial_sums.iter_mut().zip(rows) {
        for chunk in row.as_flattened().as_chunks::<32>().0 {
            let pairs = _mm256_maddubs_epi16(bias, load_register(chunk));
            *sums = _mm256_sub_epi32(*sums, _mm256_madd_epi16(pairs, ones));
        }
        *sums = _mm256_add_epi32(*sums, _mm256_permute2x128_si256::<1>(*sums, *sums));
        *sums = _mm256_add_epi32(*sums, _mm256_shuffle_epi32::<0b01_00_11_10>(*sums));
        *sums = _mm256_add_epi32(*sums, _mm256_shuffle_epi32::<0b10_11_00_01>(*sums));
    }
    let rows = rows.map(|row| row.as_flattened().as_chunks::<4>().0);
    let (group_count, panel_count) = (rows[0].len(), products.len() / PRODUCT_BATCH_LENGTH);
    assert!(rows.iter().all(|row| row.len() == group_count));
    for (panel_index, panel) in panels.chunks_exact(group_count).enumerate() {
        for half in 0..2 {
            let mut sums = initial_sums;
            for (index, groups) in panel.as_chunks::<4>().0.iter().enumerate() {
                let mut columns = [bias; 4];
                for (columns, group) in columns.iter_mut().zip(groups) {
                    *columns =
                        _mm256_add_epi8(load_register(&group.0.as_chunks::<8>().0[half]), bias);
                }
                for (sums, row) in sums.iter_mut().zip(&rows) {
                    let mut pairs = _mm256_setzero_si256();
                    for (offset, columns) in columns.into_iter().enumerate() {
                        let address = row.as_ptr().wrapping_add(4 * index + offset);
                        // SAFETY: the index is less than `group_count`, the length of every row.
                        let word =
                            _mm256_set1_epi32(unsafe { address.cast::<i32>().read_unaligned() });
                        pairs = _mm256_add_epi16(pairs, _mm256_maddubs_epi16(columns, word));
                    }
                    *sums = _mm256_add_epi32(*sums, _mm256_madd_epi16(pairs, ones));
                }
            }
            for (row_index, sums) in sums.into_iter().enumerate() {
                let output = &mut products[row_index * panel_count + panel_index][half * 8..];
                // SAFETY: `output` has at least 8 elements, and the store needs no alignment.
                unsafe { _mm256_storeu_si256(output.as_mut_ptr().cast(), sums) };
            }
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn pack_sign_bits(bytes: [i8; 64]) -> u64 {
    let halves = bytes.as_chunks::<32>().0;
    let pack_half = |half| u64::from(_mm256_movemask_epi8(load_register(half)).cast_unsigned());
    pack_half(&halves[0]) | pack_half(&halves[1]) << 32
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn compare_lanes(values: [f32; BLOCK_ROW_COUNT], threshold: f32) -> u16 {
    let compare_half = |half| {
        let values = _mm256_castsi256_ps(load_register(&values.as_chunks::<8>().0[half]));
        _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LE_OQ>(values, _mm256_set1_ps(threshold))) as u16
    };
    compare_half(0) | compare_half(1) << 8
}

#[target_feature(enable = "avx2")]
pub(super) fn add_nibble_entries(
    table: [u8; 16],
    factor: u16,
    groups: &[NibbleGroup],
    sums: &mut [NibbleSums],
) {
    let (table, factor) = (load_register(&[table; 2]), _mm256_set1_epi16(factor.cast_signed()));
    for (index, (group, sums)) in groups.iter().zip(sums).enumerate() {
        super::prefetch_nibbles(groups, index);
        for (half, words) in group.as_chunks::<32>().0.iter().enumerate() {
            let mut words = load_register(words);
            for sums in sums.iter_mut().map(|sums| &mut sums.as_chunks_mut::<16>().0[half]) {
                let entries =
                    _mm256_shuffle_epi8(table, _mm256_and_si256(words, _mm256_set1_epi16(15)));
                let totals =
                    _mm256_add_epi16(load_register(sums), _mm256_mullo_epi16(entries, factor));
                // SAFETY: `sums` has 32 bytes, and the store needs no alignment.
                unsafe { _mm256_storeu_si256(sums.as_mut_ptr().cast(), totals) };
                words = _mm256_srli_epi16::<4>(words);
            }
        }
    }
}

#[target_feature(enable = "avx2,f16c")]
pub(super) fn decode_f16(bytes: &[u8], output: &mut [f32]) {
    let (byte_chunks, byte_rest) = bytes.as_chunks::<16>();
    let (output_chunks, output_rest) = output.as_chunks_mut::<8>();
    for (bytes, output) in byte_chunks.iter().zip(output_chunks) {
        // SAFETY: `bytes` has 16 bytes and `output` has 8 elements.
        unsafe {
            let values = _mm256_cvtph_ps(_mm_loadu_si128(bytes.as_ptr().cast()));
            _mm256_storeu_ps(output.as_mut_ptr(), values);
        }
    }
    portable::decode_f16(byte_rest, output_rest);
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn sum_terms<T: Copy>(
    left: &[[f32; LANE_COUNT]],
    right: &[[T; LANE_COUNT]],
    compute_term: impl Fn(f32, T) -> f32 + Copy,
) -> f32 {
    let mut sums = [_mm256_setzero_ps(); 8];
    for chunks in left.iter().zip(right) {
        for (index, sum) in sums.iter_mut().enumerate() {
            let terms: [f32; 8] = compute_terms(chunks, 8 * index, compute_term);
            *sum = _mm256_add_ps(*sum, _mm256_castsi256_ps(load_register(&terms)));
        }
    }
    sum_registers(sums)
}

#[target_feature(enable = "avx2,f16c")]
pub(super) fn multiply_f16(
    query: &[[f32; LANE_COUNT]],
    bytes: &[[u8; 2 * LANE_COUNT]],
) -> [f32; 2] {
    let [mut products, mut squares] = [[_mm256_setzero_ps(); 8]; 2];
    // All 16 sums would leave no register for the operands.
    for indexes in [0..4, 4..8] {
        for (query, bytes) in query.iter().zip(bytes) {
            for index in indexes.clone() {
                let halves = &bytes.as_chunks::<16>().0[index];
                // SAFETY: `halves` has 16 bytes, and the load needs no alignment.
                let values = _mm256_cvtph_ps(unsafe { _mm_loadu_si128(halves.as_ptr().cast()) });
                let query = _mm256_castsi256_ps(load_register(&query.as_chunks::<8>().0[index]));
                products[index] = _mm256_add_ps(products[index], _mm256_mul_ps(query, values));
                squares[index] = _mm256_add_ps(squares[index], _mm256_mul_ps(values, values));
            }
        }
    }
    [sum_registers(products), sum_registers(squares)]
}

#[inline]
#[target_feature(enable = "avx2")]
fn sum_registers(mut sums: [__m256; 8]) -> f32 {
    for length in [4, 2, 1] {
        for index in 0..length {
            sums[index] = _mm256_add_ps(sums[index], sums[index + length]);
        }
    }
    sum_lanes(sums[0])
}

/// Adds the two halves of `sums` until one lane remains.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn sum_lanes(sums: __m256) -> f32 {
    let sums = _mm_add_ps(_mm256_castps256_ps128(sums), _mm256_extractf128_ps::<1>(sums));
    let sums = _mm_add_ps(sums, _mm_movehl_ps(sums, sums));
    _mm_cvtss_f32(_mm_add_ss(sums, _mm_movehdup_ps(sums)))
}
