//! Kernels for NEON with the dot product and FP16 extensions, as on Graviton 2 and later.

use std::arch::aarch64::*;
use std::arch::{asm, is_aarch64_feature_detected};

use super::{
    BLOCK_ROW_COUNT, Block, LANE_COUNT, NibbleGroup, NibbleSums, PANEL_WIDTH, PRODUCT_BATCH_LENGTH,
    PanelGroup, ScoreCoefficients, TableGroup, UpcomingBlocks, compute_terms, portable,
};

/// The rows of a matrix product whose sums, in 16 of the 32 registers, are computed together.
const TILE_ROW_COUNT: usize = 4;

pub(super) fn is_supported() -> bool {
    is_aarch64_feature_detected!("dotprod") && is_aarch64_feature_detected!("fp16")
}

#[target_feature(enable = "dotprod")]
pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

#[target_feature(enable = "dotprod")]
pub(super) fn pack_panel(columns: [&[[i8; 64]]; PANEL_WIDTH], panel: &mut [PanelGroup]) {
    portable::pack_panel(columns, panel);
}

#[inline]
#[target_feature(enable = "dotprod")]
pub(super) fn pack_sign_bits(bytes: [i8; 64]) -> u64 {
    portable::pack_sign_bits(bytes)
}

#[inline(always)]
fn load_register<T: Copy>(value: &T) -> uint8x16_t {
    const { assert!(size_of::<T>() == 16) };
    // SAFETY: `value` is an array of 16 bytes, and the load needs no alignment.
    unsafe { vld1q_u8(std::ptr::from_ref(value).cast()) }
}

/// Adds to each lane of `sums` the dot product of its four signed bytes in `left` and `right`.
/// The intrinsic for this instruction is not stable.
#[inline]
#[target_feature(enable = "dotprod")]
fn add_dot_products(mut sums: int32x4_t, left: uint8x16_t, right: uint8x16_t) -> int32x4_t {
    // SAFETY: the instruction belongs to the enabled feature, and uses only its operands.
    unsafe {
        asm!(
            "sdot {0:v}.4s, {1:v}.16b, {2:v}.16b",
            inout(vreg) sums,
            in(vreg) left,
            in(vreg) right,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

#[inline]
#[target_feature(enable = "neon")]
pub(super) fn score_block(
    block: Block<'_>,
    upcoming: UpcomingBlocks<'_>,
    tables: &[TableGroup],
    coefficients: &ScoreCoefficients,
    threshold: f32,
    scores: &mut [f32; BLOCK_ROW_COUNT],
) -> u16 {
    let (mut first_sums, mut last_sums) = (vdupq_n_u16(0), vdupq_n_u16(0));
    upcoming.prefetch_factors();
    for (group_index, (codes, group)) in block.codes.iter().zip(tables).enumerate() {
        upcoming.prefetch_group(group_index);
        for (index, codes) in codes.as_chunks::<16>().0.iter().map(load_register).enumerate() {
            let entries = vaddq_u8(
                vqtbl1q_u8(load_register(&group.low[index]), vandq_u8(codes, vdupq_n_u8(15))),
                vqtbl1q_u8(load_register(&group.high[index]), vshrq_n_u8::<4>(codes)),
            );
            first_sums = vaddw_u8(first_sums, vget_low_u8(entries));
            last_sums = vaddw_high_u8(last_sums, entries);
        }
    }

    let sums = [first_sums, last_sums].map(|sums| [vget_low_u16(sums), vget_high_u16(sums)]);
    let lane_bits = vreinterpretq_u32_u8(load_register(&[1u32, 2, 4, 8]));
    let mut mask = 0;
    for (quarter, output) in scores.as_chunks_mut::<4>().0.iter_mut().enumerate() {
        let sums = vcvtq_f32_u32(vmovl_u16(sums.as_flattened()[quarter]));
        let [offsets, scales] = [block.offsets, block.scales]
            .map(|bytes| vreinterpretq_f32_u8(load_register(&bytes.as_chunks::<16>().0[quarter])));
        let products =
            vaddq_f32(vdupq_n_f32(coefficients.intercept), vmulq_n_f32(sums, coefficients.slope));
        let results = vaddq_f32(
            vaddq_f32(vdupq_n_f32(coefficients.constant), offsets),
            vmulq_f32(scales, products),
        );
        // SAFETY: `output` has 4 elements.
        unsafe { vst1q_f32(output.as_mut_ptr(), results) };
        let is_within = vcleq_f32(results, vdupq_n_f32(threshold));
        mask |= (vaddvq_u32(vandq_u32(is_within, lane_bits)) as u16) << (4 * quarter);
    }
    mask
}

#[target_feature(enable = "dotprod")]
pub(super) fn compute_byte_dot_product(left: &[[i8; 64]], right: &[[i8; 64]]) -> i32 {
    let mut sums = [vdupq_n_s32(0); 4];
    for (left, right) in left.iter().zip(right) {
        for (index, sums) in sums.iter_mut().enumerate() {
            let [left, right] = [left, right].map(|c| load_register(&c.as_chunks::<16>().0[index]));
            *sums = add_dot_products(*sums, left, right);
        }
    }
    vaddvq_s32(vaddq_s32(vaddq_s32(sums[0], sums[1]), vaddq_s32(sums[2], sums[3])))
}

#[target_feature(enable = "dotprod")]
pub(super) fn multiply_panels(
    rows: [&[[i8; 64]]; PRODUCT_BATCH_LENGTH],
    panels: &[PanelGroup],
    products: &mut [[i32; PANEL_WIDTH]],
) {
    let rows = rows.map(|row| row.as_flattened().as_chunks::<4>().0);
    let (group_count, panel_count) = (rows[0].len(), products.len() / PRODUCT_BATCH_LENGTH);
    for (panel_index, panel) in panels.chunks_exact(group_count).enumerate() {
        for (tile_index, tile) in rows.as_chunks::<TILE_ROW_COUNT>().0.iter().enumerate() {
            let tile = tile.map(|row| &row[..panel.len()]);
            let mut sums = [[vdupq_n_s32(0); 4]; TILE_ROW_COUNT];
            for (index, group) in panel.iter().enumerate() {
                for (sums, row) in sums.iter_mut().zip(&tile) {
                    let word = u32::from_le_bytes(row[index].map(i8::cast_unsigned));
                    let factors = vreinterpretq_u8_u32(vdupq_n_u32(word));
                    for (sums, columns) in sums.iter_mut().zip(group.0.as_chunks::<4>().0) {
                        *sums = add_dot_products(*sums, load_register(columns), factors);
                    }
                }
            }
            for (row_index, sums) in (tile_index * TILE_ROW_COUNT..).zip(sums) {
                let output = &mut products[row_index * panel_count + panel_index];
                for (output, sums) in output.as_chunks_mut::<4>().0.iter_mut().zip(sums) {
                    // SAFETY: `output` has 4 elements.
                    unsafe { vst1q_s32(output.as_mut_ptr(), sums) };
                }
            }
        }
    }
}

#[inline]
#[target_feature(enable = "neon")]
pub(super) fn compare_lanes(values: [f32; BLOCK_ROW_COUNT], threshold: f32) -> u16 {
    portable::compare_lanes(values, threshold)
}

#[target_feature(enable = "neon")]
pub(super) fn add_nibble_entries(
    table: [u8; 16],
    factor: u16,
    groups: &[NibbleGroup],
    sums: &mut [NibbleSums],
) {
    let table = load_register(&table);
    for (index, (group, sums)) in groups.iter().zip(sums).enumerate() {
        super::prefetch_nibbles(groups, index);
        for (quarter, words) in group.as_chunks::<16>().0.iter().enumerate() {
            let mut words = vreinterpretq_u16_u8(load_register(words));
            for sums in sums.iter_mut().map(|sums| &mut sums.as_chunks_mut::<8>().0[quarter]) {
                let nibbles = vreinterpretq_u8_u16(vandq_u16(words, vdupq_n_u16(15)));
                let entries = vreinterpretq_u16_u8(vqtbl1q_u8(table, nibbles));
                let totals =
                    vmlaq_n_u16(vreinterpretq_u16_u8(load_register(sums)), entries, factor);
                // SAFETY: `sums` has 8 elements.
                unsafe { vst1q_u16(sums.as_mut_ptr(), totals) };
                words = vshrq_n_u16::<4>(words);
            }
        }
    }
}

#[target_feature(enable = "fp16")]
pub(super) fn decode_f16(bytes: &[u8], output: &mut [f32]) {
    let (byte_chunks, byte_rest) = bytes.as_chunks::<16>();
    let (output_chunks, output_rest) = output.as_chunks_mut::<8>();
    for (bytes, output) in byte_chunks.iter().zip(output_chunks) {
        let halves = vreinterpretq_f16_u8(load_register(bytes));
        let values = float32x4x2_t(vcvt_f32_f16(vget_low_f16(halves)), vcvt_high_f32_f16(halves));
        // SAFETY: `output` has 8 elements.
        unsafe { vst1q_f32_x2(output.as_mut_ptr(), values) };
    }
    portable::decode_f16(byte_rest, output_rest);
}

#[inline]
#[target_feature(enable = "neon")]
pub(super) fn sum_terms<T: Copy>(
    left: &[[f32; LANE_COUNT]],
    right: &[[T; LANE_COUNT]],
    compute_term: impl Fn(f32, T) -> f32 + Copy,
) -> f32 {
    let mut sums = [vdupq_n_f32(0.0); LANE_COUNT / 4];
    for chunks in left.iter().zip(right) {
        for (index, sum) in sums.iter_mut().enumerate() {
            let terms: [f32; 4] = compute_terms(chunks, 4 * index, compute_term);
            *sum = vaddq_f32(*sum, vreinterpretq_f32_u8(load_register(&terms)));
        }
    }
    for length in [8, 4, 2, 1] {
        for index in 0..length {
            sums[index] = vaddq_f32(sums[index], sums[index + length]);
        }
    }
    vaddv_f32(vadd_f32(vget_low_f32(sums[0]), vget_high_f32(sums[0])))
}
