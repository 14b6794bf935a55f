//! Kernels without intrinsics.

use half::f16;

use super::{
    BLOCK_ROW_COUNT, Block, LANE_COUNT, NibbleGroup, NibbleSums, PANEL_WIDTH, PRODUCT_BATCH_LENGTH,
    PanelGroup, ScoreCoefficients, TableGroup, UpcomingBlocks,
};

pub(super) fn vectorize<T>(function: impl FnOnce() -> T) -> T {
    function()
}

pub(super) fn score_block(
    block: Block<'_>,
    upcoming: UpcomingBlocks<'_>,
    tables: &[TableGroup],
    coefficients: &ScoreCoefficients,
    threshold: f32,
    scores: &mut [f32; BLOCK_ROW_COUNT],
) -> u16 {
    let mut sums = [0u32; BLOCK_ROW_COUNT];
    upcoming.prefetch_factors();
    for (group_index, (codes, group)) in block.codes.iter().zip(tables).enumerate() {
        upcoming.prefetch_group(group_index);
        for (index, bytes) in codes.as_chunks::<BLOCK_ROW_COUNT>().0.iter().enumerate() {
            for (sum, &byte) in sums.iter_mut().zip(bytes) {
                *sum += u32::from(group.low[index][usize::from(byte & 15)])
                    + u32::from(group.high[index][usize::from(byte >> 4)]);
            }
        }
    }
    let mut mask = 0;
    for row in 0..BLOCK_ROW_COUNT {
        let offset = f32::from_le_bytes(block.offsets.as_chunks().0[row]);
        let scale = f32::from_le_bytes(block.scales.as_chunks().0[row]);
        let product = coefficients.intercept + coefficients.slope * sums[row] as f32;
        scores[row] = (coefficients.constant + offset) + scale * product;
        mask |= u16::from(scores[row] <= threshold) << row;
    }
    mask
}

pub(super) fn compute_byte_dot_product(left: &[[i8; 64]], right: &[[i8; 64]]) -> i32 {
    let pairs = left.as_flattened().iter().zip(right.as_flattened());
    pairs.map(|(&x, &y)| i32::from(x) * i32::from(y)).sum()
}

pub(super) fn pack_panel(columns: [&[[i8; 64]]; PANEL_WIDTH], panel: &mut [PanelGroup]) {
    for (lane, column) in columns.into_iter().enumerate() {
        for (group, &word) in panel.iter_mut().zip(column.as_flattened().as_chunks().0) {
            group.0[lane] = word;
        }
    }
}

pub(super) fn multiply_panels(
    rows: [&[[i8; 64]]; PRODUCT_BATCH_LENGTH],
    panels: &[PanelGroup],
    products: &mut [[i32; PANEL_WIDTH]],
) {
    let mut products = products.iter_mut();
    for row in rows.map(|row| row.as_flattened().as_chunks::<4>().0) {
        for (panel, sums) in panels.chunks_exact(row.len()).zip(&mut products) {
            *sums = [0; PANEL_WIDTH];
            for (group, left) in panel.iter().zip(row) {
                for (sum, right) in sums.iter_mut().zip(group.0) {
                    *sum += (0..4).map(|i| i32::from(left[i]) * i32::from(right[i])).sum::<i32>();
                }
            }
        }
    }
}

#[inline]
pub(super) fn pack_sign_bits(bytes: [i8; 64]) -> u64 {
    let bytes = bytes.map(i8::cast_unsigned);
    u64::from_le_bytes(std::array::from_fn(|index| {
        let signs = u64::from_le_bytes(bytes.as_chunks().0[index]) & 0x8080_8080_8080_8080;
        // The product has the sign of byte `i` in bit `56 + i`.
        (signs.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u8
    }))
}

#[inline]
pub(super) fn compare_lanes(values: [f32; BLOCK_ROW_COUNT], threshold: f32) -> u16 {
    super::compute_mask(&values, |value| value <= threshold) as u16
}

pub(super) fn add_nibble_entries(
    table: [u8; 16],
    factor: u16,
    groups: &[NibbleGroup],
    sums: &mut [NibbleSums],
) {
    for (group, sums) in groups.iter().zip(sums) {
        for (sums, shift) in sums.iter_mut().zip([0, 4, 8, 12]) {
            for (sum, &word) in sums.iter_mut().zip(group.as_chunks().0) {
                let entry = table[usize::from(u16::from_le_bytes(word) >> shift & 15)];
                *sum = sum.wrapping_add(factor.wrapping_mul(entry.into()));
            }
        }
    }
}

pub(super) fn decode_f16(bytes: &[u8], output: &mut [f32]) {
    for (value, &element) in output.iter_mut().zip(bytes.as_chunks().0) {
        *value = f16::from_le_bytes(element).to_f32();
    }
}

pub(super) fn sum_terms<T: Copy>(
    left: &[[f32; LANE_COUNT]],
    right: &[[T; LANE_COUNT]],
    compute_term: impl Fn(f32, T) -> f32 + Copy,
) -> f32 {
    let mut sums = [0.0; LANE_COUNT];
    for (left, right) in left.iter().zip(right) {
        for lane in 0..LANE_COUNT {
            sums[lane] += compute_term(left[lane], right[lane]);
        }
    }
    let sums = add_halves::<16>(&add_halves::<32>(&sums));
    let [a, b, c, d] = add_halves::<4>(&add_halves::<8>(&sums));
    (a + c) + (b + d)
}

/// Adds the two halves of `values`, which has `2 * LENGTH` elements.
#[inline(always)]
fn add_halves<const LENGTH: usize>(values: &[f32]) -> [f32; LENGTH] {
    std::array::from_fn(|lane| values[lane] + values[lane + LENGTH])
}
