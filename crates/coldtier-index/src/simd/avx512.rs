//! Kernels for AVX-512 with the BW and VNNI extensions.

use std::arch::x86_64::*;

use super::{
    BLOCK_ROW_COUNT, Block, LANE_COUNT, NibbleGroup, NibbleSums, PANEL_WIDTH, PRODUCT_BATCH_LENGTH,
    PanelGroup, ScoreCoefficients, TableGroup, UpcomingBlocks, avx2, compute_terms, portable,
};

pub(super) fn is_supported() -> bool {
    avx2::is_supported()
        && is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vnni")
}

#[target_feature(enable = "avx512bw,bmi1,bmi2,popcnt")]
pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn load_register<T: Copy>(value: &T) -> __m512i {
    const { assert!(size_of::<T>() == 64) };
    // SAFETY: `value` is an array of 64 bytes, and the load needs no alignment.
    unsafe { _mm512_loadu_si512(std::ptr::from_ref(value).cast()) }
}

#[target_feature(enable = "avx512bw")]
#[inline]
pub(super) fn score_block(
    block: Block<'_>,
    upcoming: UpcomingBlocks<'_>,
    tables: &[TableGroup],
    coefficients: &ScoreCoefficients,
    threshold: f32,
    scores: &mut [f32; BLOCK_ROW_COUNT],
) -> u16 {
    let nibble_mask = _mm512_set1_epi8(15);
    let (mut pair_sums, mut odd_sums) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    upcoming.prefetch_factors();
    for (group_index, (codes, group)) in block.codes.iter().zip(tables).enumerate() {
        upcoming.prefetch_group(group_index);
        let codes = load_register(codes);
        let low_nibbles = _mm512_and_si512(codes, nibble_mask);
        let high_nibbles = _mm512_and_si512(_mm512_srli_epi16::<4>(codes), nibble_mask);
        let entries = _mm512_add_epi8(
            _mm512_shuffle_epi8(load_register(&group.low), low_nibbles),
            _mm512_shuffle_epi8(load_register(&group.high), high_nibbles),
        );
        pair_sums = _mm512_add_epi16(pair_sums, entries);
        odd_sums = _mm512_add_epi16(odd_sums, _mm512_srli_epi16::<8>(entries));
    }
    let [pair_sums, odd_sums] = [pair_sums, odd_sums].map(|sums| {
        _mm256_add_epi16(_mm512_castsi512_si256(sums), _mm512_extracti64x4_epi64::<1>(sums))
    });
    let [first_sums, last_sums] = avx2::separate_row_sums(pair_sums, odd_sums);
    let sums = _mm512_cvtepi32_ps(_mm512_cvtepu16_epi32(_mm256_set_m128i(last_sums, first_sums)));

    let offsets = _mm512_castsi512_ps(load_register(block.offsets));
    let scales = _mm512_castsi512_ps(load_register(block.scales));
    let products = _mm512_add_ps(
        _mm512_set1_ps(coefficients.intercept),
        _mm512_mul_ps(_mm512_set1_ps(coefficients.slope), sums),
    );
    let results = _mm512_add_ps(
        _mm512_add_ps(_mm512_set1_ps(coefficients.constant), offsets),
        _mm512_mul_ps(scales, products),
    );
    // SAFETY: `scores` has 16 elements.
    unsafe { _mm512_storeu_ps(scores.as_mut_ptr(), results) };
    _mm512_cmp_ps_mask::<_CMP_LE_OQ>(results, _mm512_set1_ps(threshold))
}

#[target_feature(enable = "avx512bw,avx512vnni")]
pub(super) fn compute_byte_dot_product(left: &[[i8; 64]], right: &[[i8; 64]]) -> i32 {
    // The instruction multiplies unsigned by signed bytes: x * y = (x + 128) * y - 128 * y.
    let bias = _mm512_set1_epi8(i8::MIN);
    let (mut sums, mut bias_sums) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    for (left, right) in left.iter().zip(right) {
        let right = load_register(right);
        sums = _mm512_dpbusd_epi32(sums, _mm512_xor_si512(load_register(left), bias), right);
        bias_sums = _mm512_dpbusd_epi32(bias_sums, bias, right);
    }
    _mm512_reduce_add_epi32(_mm512_sub_epi32(sums, bias_sums))
}

#[target_feature(enable = "avx512bw")]
pub(super) fn pack_panel(columns: [&[[i8; 64]]; PANEL_WIDTH], panel: &mut [PanelGroup]) {
    let low_lanes = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let lanes = [low_lanes, _mm512_add_epi32(low_lanes, _mm512_set1_epi32(8))];
    for (chunk_index, groups) in panel.as_chunks_mut::<PANEL_WIDTH>().0.iter_mut().enumerate() {
        let mut words = [_mm512_setzero_si512(); PANEL_WIDTH];
        for (words, column) in words.iter_mut().zip(&columns) {
            *words = load_register(&column[chunk_index]);
        }
        // Four perfect shuffles transpose a matrix of 16 by 16 words.
        for _ in 0..4 {
            let input = words;
            for (index, words) in words.iter_mut().enumerate() {
                let (first, second) = (input[index / 2], input[index / 2 + PANEL_WIDTH / 2]);
                *words = _mm512_permutex2var_epi32(first, lanes[index % 2], second);
            }
        }
        for (group, words) in groups.iter_mut().zip(words) {
            // SAFETY: `group` has 64 bytes.
            unsafe { _mm512_storeu_si512(std::ptr::from_mut(group).cast(), words) };
        }
    }
}

#[target_feature(enable = "avx512bw,avx512vnni")]
pub(super) fn multiply_panels(
    rows: [&[[i8; 64]]; PRODUCT_BATCH_LENGTH],
    panels: &[PanelGroup],
    products: &mut [[i32; PANEL_WIDTH]],
) {
    let bias = _mm512_set1_epi8(i8::MIN);
    let mut bias_products = [0; PRODUCT_BATCH_LENGTH];
    for (product, row) in bias_products.iter_mut().zip(rows) {
        let mut sums = _mm512_setzero_si512();
        for chunk in row {
            sums = _mm512_dpbusd_epi32(sums, bias, load_register(chunk));
        }
        *product = _mm512_reduce_add_epi32(sums);
    }
    let rows = rows.map(|row| row.as_flattened().as_chunks::<4>().0);
    let (group_count, panel_count) = (rows[0].len(), products.len() / PRODUCT_BATCH_LENGTH);
    // Two panels share each broadcast. With one, the loads limit the rate.
    for (pair_index, pair) in panels.chunks(2 * group_count).enumerate() {
        let mut store_sums = |row_index: usize, panel_offset: usize, sums| {
            let output = &mut products[row_index * panel_count + 2 * pair_index + panel_offset];
            let sums = _mm512_sub_epi32(sums, _mm512_set1_epi32(bias_products[row_index]));
            // SAFETY: `output` has 64 bytes, and the store needs no alignment.
            unsafe { _mm512_storeu_si512(output.as_mut_ptr().cast(), sums) };
        };
        match pair.split_at(group_count) {
            (first, []) => multiply_tile(&rows, [first], &mut store_sums),
            (first, second) => multiply_tile(&rows, [first, second], &mut store_sums),
        }
    }
}

/// Calls `store_sums` with the indexes of each row and panel, and the products of that row and the
/// panel's columns plus 128.
#[inline]
#[target_feature(enable = "avx512bw,avx512vnni")]
fn multiply_tile<const PANEL_COUNT: usize>(
    rows: &[&[[i8; 4]]; PRODUCT_BATCH_LENGTH],
    panels: [&[PanelGroup]; PANEL_COUNT],
    mut store_sums: impl FnMut(usize, usize, __m512i),
) {
    let (group_count, bias) = (panels[0].len(), _mm512_set1_epi8(i8::MIN));
    assert!(rows.iter().all(|row| row.len() == group_count));
    assert!(panels.iter().all(|panel| panel.len() == group_count));
    let mut sums = [[_mm512_setzero_si512(); PANEL_COUNT]; PRODUCT_BATCH_LENGTH];
    for index in 0..group_count {
        let mut columns = [bias; PANEL_COUNT];
        for (columns, panel) in columns.iter_mut().zip(panels) {
            *columns = _mm512_xor_si512(load_register(&panel[index]), bias);
        }
        for (sums, row) in sums.iter_mut().zip(rows) {
            // SAFETY: `index` is less than `group_count`, the length of every row.
            let word = unsafe { row.as_ptr().add(index).cast::<i32>().read_unaligned() };
            for (sums, columns) in sums.iter_mut().zip(columns) {
                *sums = _mm512_dpbusd_epi32(*sums, columns, _mm512_set1_epi32(word));
            }
        }
    }
    for (row_index, sums) in sums.into_iter().enumerate() {
        for (panel_index, sums) in sums.into_iter().enumerate() {
            store_sums(row_index, panel_index, sums);
        }
    }
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn pack_sign_bits(bytes: [i8; 64]) -> u64 {
    _mm512_movepi8_mask(load_register(&bytes))
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn compare_lanes(values: [f32; BLOCK_ROW_COUNT], threshold: f32) -> u16 {
    let values = _mm512_castsi512_ps(load_register(&values));
    _mm512_cmp_ps_mask::<_CMP_LE_OQ>(values, _mm512_set1_ps(threshold))
}

#[target_feature(enable = "avx512bw")]
pub(super) fn add_nibble_entries(
    table: [u8; 16],
    factor: u16,
    groups: &[NibbleGroup],
    sums: &mut [NibbleSums],
) {
    // The permutation uses 5 bits of each index, so the table repeats.
    let entries = _mm512_cvtepu8_epi16(avx2::load_register(&[table; 2]));
    let entries = _mm512_mullo_epi16(entries, _mm512_set1_epi16(factor.cast_signed()));
    for (index, (group, sums)) in groups.iter().zip(sums).enumerate() {
        super::prefetch_nibbles(groups, index);
        let mut words = load_register(group);
        for sums in sums {
            let totals =
                _mm512_add_epi16(load_register(sums), _mm512_permutexvar_epi16(words, entries));
            // SAFETY: `sums` has 64 bytes, and the store needs no alignment.
            unsafe { _mm512_storeu_si512(sums.as_mut_ptr().cast(), totals) };
            words = _mm512_srli_epi16::<4>(words);
        }
    }
}

#[target_feature(enable = "avx512bw")]
pub(super) fn decode_f16(bytes: &[u8], output: &mut [f32]) {
    let (byte_chunks, byte_rest) = bytes.as_chunks::<32>();
    let (output_chunks, output_rest) = output.as_chunks_mut::<16>();
    for (bytes, output) in byte_chunks.iter().zip(output_chunks) {
        let values = _mm512_cvtph_ps(avx2::load_register(bytes));
        // SAFETY: `output` has 16 elements.
        unsafe { _mm512_storeu_ps(output.as_mut_ptr(), values) };
    }
    portable::decode_f16(byte_rest, output_rest);
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn sum_terms<T: Copy>(
    left: &[[f32; LANE_COUNT]],
    right: &[[T; LANE_COUNT]],
    compute_term: impl Fn(f32, T) -> f32 + Copy,
) -> f32 {
    let mut sums = [_mm512_setzero_ps(); 4];
    for chunks in left.iter().zip(right) {
        for (index, sum) in sums.iter_mut().enumerate() {
            let terms: [f32; 16] = compute_terms(chunks, 16 * index, compute_term);
            *sum = _mm512_add_ps(*sum, _mm512_castsi512_ps(load_register(&terms)));
        }
    }
    sum_registers(sums)
}

#[target_feature(enable = "avx512bw")]
pub(super) fn multiply_f16(
    query: &[[f32; LANE_COUNT]],
    bytes: &[[u8; 2 * LANE_COUNT]],
) -> [f32; 2] {
    let [mut products, mut squares] = [[_mm512_setzero_ps(); 4]; 2];
    for (query, bytes) in query.iter().zip(bytes) {
        for index in 0..4 {
            let values = _mm512_cvtph_ps(avx2::load_register(&bytes.as_chunks::<32>().0[index]));
            let query = _mm512_castsi512_ps(load_register(&query.as_chunks::<16>().0[index]));
            products[index] = _mm512_add_ps(products[index], _mm512_mul_ps(query, values));
            squares[index] = _mm512_add_ps(squares[index], _mm512_mul_ps(values, values));
        }
    }
    [sum_registers(products), sum_registers(squares)]
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn sum_registers(sums: [__m512; 4]) -> f32 {
    let sums = _mm512_add_ps(_mm512_add_ps(sums[0], sums[2]), _mm512_add_ps(sums[1], sums[3]));
    let sums = _mm512_add_ps(sums, _mm512_shuffle_f32x4::<0b11_10>(sums, sums));
    avx2::sum_lanes(_mm512_castps512_ps256(sums))
}
