//! Kernels for the instruction set that is detected at run time.
//!
//! Every instruction set performs the same operations in the same order, without fused
//! multiply-add, so segments and distances do not depend on the processor.

mod amx;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

pub(crate) use self::amx::{TILE_BATCH_LENGTH, TileUnit};

/// The number of rows whose codes are interleaved and scanned together.
pub(crate) const BLOCK_ROW_COUNT: usize = 16;

/// A matrix product is computed in tiles of this many rows and columns.
pub(crate) const PRODUCT_BATCH_LENGTH: usize = 8;
pub(crate) const PANEL_WIDTH: usize = 16;

/// The largest magnitude of an element in a matrix product. AVX2 then sums eight products in 16
/// bits, with 5 multiplications instead of 8. See `journal/build-cost.md`.
pub(crate) const PRODUCT_ELEMENT_MAX: i8 = 45;

/// Four consecutive elements of each column of a panel.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(crate) struct PanelGroup(pub(crate) [[i8; 4]; PANEL_WIDTH]);

const CACHE_LINE_LENGTH: usize = 64;

/// The number of partial sums of a floating-point reduction: four AVX-512 registers.
const LANE_COUNT: usize = 64;

/// The largest table entry for which the sum of two entries fits in a byte.
pub(crate) const TABLE_ENTRY_MAX: usize = 127;

/// The 16-entry lookup tables of the low and high nibbles of four consecutive code bytes.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(crate) struct TableGroup {
    pub(crate) low: [[u8; 16]; 4],
    pub(crate) high: [[u8; 16]; 4],
}

/// Bits `4 * j..4 * j + 4` of its little-endian word `i` are the nibble of `sums[j][i]`.
pub(crate) type NibbleGroup = [u8; 64];
pub(crate) type NibbleSums = [[u16; 32]; 4];

/// The codes and correction factors of [`BLOCK_ROW_COUNT`] rows.
#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    /// A little-endian `f32` per row.
    pub(crate) offsets: &'a [u8; 64],
    /// A little-endian `f32` per row.
    pub(crate) scales: &'a [u8; 64],
    /// One element per [`TableGroup`]: four code bytes, each for all rows in turn.
    pub(crate) codes: &'a [[u8; 64]],
}

/// The stored bytes of two later blocks of a scan.
#[derive(Clone, Copy)]
pub(crate) struct UpcomingBlocks<'a> {
    /// It is loaded into the first cache.
    near: &'a [u8],
    /// It is loaded into the second cache, which has three times as many misses in flight.
    far: &'a [u8],
}

impl<'a> UpcomingBlocks<'a> {
    /// The number of blocks by which the prefetches precede a scan.
    const NEAR_DISTANCE: usize = 2;
    pub(crate) const FAR_DISTANCE: usize = 8;

    /// The lines of a block without its codes, if it does not start at a line.
    const FACTOR_LINE_COUNT: usize = 3;

    /// Returns those of block `index`. `get_block` returns `None` beyond the last.
    #[inline(always)]
    pub(crate) fn find(index: usize, get_block: impl Fn(usize) -> Option<&'a [u8]>) -> Self {
        let current = get_block(index).unwrap_or_default();
        let near = get_block(index + Self::NEAR_DISTANCE).unwrap_or(current);
        Self { near, far: get_block(index + Self::FAR_DISTANCE).unwrap_or(near) }
    }

    #[inline(always)]
    fn prefetch_factors(self) {
        (0..Self::FACTOR_LINE_COUNT).for_each(|index| self.prefetch_line(index));
    }

    #[inline(always)]
    fn prefetch_group(self, group_index: usize) {
        self.prefetch_line(Self::FACTOR_LINE_COUNT + group_index);
    }

    #[inline(always)]
    fn prefetch_line(self, index: usize) {
        prefetch_address::<false>(self.far.as_ptr().wrapping_add(CACHE_LINE_LENGTH * index));
        prefetch_address::<true>(self.near.as_ptr().wrapping_add(CACHE_LINE_LENGTH * index));
    }
}

/// Defines a row's score: `(constant + offset) + scale * (intercept + slope * table_sum)`.
#[derive(Clone, Copy)]
pub(crate) struct ScoreCoefficients {
    pub(crate) constant: f32,
    pub(crate) intercept: f32,
    pub(crate) slope: f32,
}

#[derive(Clone, Copy, Debug)]
enum InstructionSet {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "aarch64")]
    Neon,
}

/// The kernels of an instruction set that this processor supports.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Simd(InstructionSet);

/// Calls the function of the given name in the module of the instruction set.
macro_rules! dispatch {
    ($simd:expr, $function:ident($($argument:expr),*)) => {
        match $simd.0 {
            InstructionSet::Portable => portable::$function($($argument),*),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `Simd::list_supported` detected the module's target features.
            InstructionSet::Avx2 => unsafe { avx2::$function($($argument),*) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `Simd::list_supported` detected the module's target features.
            InstructionSet::Avx512 => unsafe { avx512::$function($($argument),*) },
            #[cfg(target_arch = "aarch64")]
            // SAFETY: `Simd::list_supported` detected the module's target features.
            InstructionSet::Neon => unsafe { neon::$function($($argument),*) },
        }
    };
}

impl Simd {
    /// Returns the fastest supported instruction set.
    pub(crate) fn detect() -> Self {
        static FASTEST: LazyLock<Simd> = LazyLock::new(|| Simd::list_supported()[0]);
        *FASTEST
    }

    /// Lists the supported instruction sets, fastest first.
    fn list_supported() -> Vec<Self> {
        let instruction_sets = [
            #[cfg(target_arch = "x86_64")]
            avx512::is_supported().then_some(InstructionSet::Avx512),
            #[cfg(target_arch = "x86_64")]
            avx2::is_supported().then_some(InstructionSet::Avx2),
            #[cfg(target_arch = "aarch64")]
            neon::is_supported().then_some(InstructionSet::Neon),
            Some(InstructionSet::Portable),
        ];
        instruction_sets.into_iter().flatten().map(Self).collect()
    }

    /// Runs `function`, which must be `#[inline(always)]`, compiled for this instruction set.
    #[inline]
    pub(crate) fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        dispatch!(self, vectorize(function))
    }

    /// Writes the score of each row of `block`, and returns a mask of those at most `threshold`.
    /// A row's table sum must fit in 16 bits. It prefetches `upcoming` one line at a time, since a
    /// burst of prefetches would stall the computation.
    #[inline(always)]
    pub(crate) fn score_block(
        self,
        block: Block<'_>,
        upcoming: UpcomingBlocks<'_>,
        tables: &[TableGroup],
        coefficients: &ScoreCoefficients,
        threshold: f32,
        scores: &mut [f32; BLOCK_ROW_COUNT],
    ) -> u16 {
        dispatch!(self, score_block(block, upcoming, tables, coefficients, threshold, scores))
    }

    /// Computes the dot product of two byte vectors whose elements are in `-127..=127`.
    #[inline]
    pub(crate) fn compute_byte_dot_product(self, left: &[[i8; 64]], right: &[[i8; 64]]) -> i32 {
        dispatch!(self, compute_byte_dot_product(left, right))
    }

    /// Transposes `columns` into `panel`, which has 16 groups for each of their chunks.
    pub(crate) fn pack_panel(self, columns: [&[[i8; 64]]; PANEL_WIDTH], panel: &mut [PanelGroup]) {
        dispatch!(self, pack_panel(columns, panel));
    }

    /// Computes [`Self::compute_byte_dot_product`] of each of `rows` and each column of the
    /// consecutive `panels`, into the row-major `products`. A column is a lane, so there is no
    /// horizontal sum. No element may exceed [`PRODUCT_ELEMENT_MAX`].
    #[inline]
    pub(crate) fn multiply_panels(
        self,
        rows: [&[[i8; 64]]; PRODUCT_BATCH_LENGTH],
        panels: &[PanelGroup],
        products: &mut [[i32; PANEL_WIDTH]],
    ) {
        dispatch!(self, multiply_panels(rows, panels, products));
    }

    /// Returns the word whose bit `i` is set if `bytes[i]` is negative.
    #[inline(always)]
    pub(crate) fn pack_sign_bits(self, bytes: [i8; 64]) -> u64 {
        dispatch!(self, pack_sign_bits(bytes))
    }

    /// Returns the word whose bit `i` is set if `values[i]` is at most `threshold`.
    #[inline(always)]
    pub(crate) fn compare_lanes(self, values: [f32; BLOCK_ROW_COUNT], threshold: f32) -> u16 {
        dispatch!(self, compare_lanes(values, threshold))
    }

    /// Adds `factor * table[nibble]` to the sum of each nibble of `groups`. `table[0]` must be 0.
    pub(crate) fn add_nibble_entries(
        self,
        (table, factor): ([u8; 16], u16),
        groups: &[NibbleGroup],
        sums: &mut [NibbleSums],
    ) {
        dispatch!(self, add_nibble_entries(table, factor, groups, sums));
    }

    /// Converts little-endian half-precision elements.
    pub(crate) fn decode_f16(self, bytes: &[u8], output: &mut [f32]) {
        dispatch!(self, decode_f16(bytes, output));
    }

    /// Returns the dot product of `query` and the half-precision elements `bytes`, and their squared norm.
    /// Both have the bits of [`Self::compute_dot_product`]. It is `None` without a kernel for them.
    #[inline]
    pub(crate) fn multiply_f16(self, query: &[f32], bytes: &[u8]) -> Option<[f32; 2]> {
        let ((query, []), (bytes, [])) = (query.as_chunks(), bytes.as_chunks()) else {
            return None;
        };
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `Simd::list_supported` detected the module's target features.
            InstructionSet::Avx2 => Some(unsafe { avx2::multiply_f16(query, bytes) }),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `Simd::list_supported` detected the module's target features.
            InstructionSet::Avx512 => Some(unsafe { avx512::multiply_f16(query, bytes) }),
            _ => {
                let _: (&[[f32; LANE_COUNT]], &[[u8; 2 * LANE_COUNT]]) = (query, bytes);
                None
            }
        }
    }

    /// Computes the sum of `compute_term` over the pairs of elements of two slices of equal length.
    #[inline]
    pub(crate) fn sum_terms<T: Copy>(
        self,
        left: &[f32],
        right: &[T],
        compute_term: impl Fn(f32, T) -> f32 + Copy,
    ) -> f32 {
        let (left_chunks, left_rest) = left.as_chunks();
        let (right_chunks, right_rest) = right.as_chunks();
        let rest = left_rest.iter().zip(right_rest).map(|(&x, &y)| compute_term(x, y));
        dispatch!(self, sum_terms(left_chunks, right_chunks, compute_term)) + rest.sum::<f32>()
    }

    /// Computes the dot product of two vectors.
    pub(crate) fn compute_dot_product(self, left: &[f32], right: &[f32]) -> f32 {
        self.sum_terms(left, right, |x, y| x * y)
    }
}

/// Returns `compute_term` of the `LENGTH` lanes from `start` on. The compiler vectorizes this, but
/// keeps an array of partial sums in memory, so the kernels accumulate with intrinsics.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
#[inline(always)]
fn compute_terms<const LENGTH: usize, T: Copy>(
    (left, right): (&[f32; LANE_COUNT], &[T; LANE_COUNT]),
    start: usize,
    compute_term: impl Fn(f32, T) -> f32,
) -> [f32; LENGTH] {
    let mut terms = [0.0; LENGTH];
    for (lane, term) in terms.iter_mut().enumerate() {
        *term = compute_term(left[start + lane], right[start + lane]);
    }
    terms
}

/// Returns the word whose bit `i` is `predicate(values[i])`, for at most 64 `values`. It is
/// vectorized inside [`Simd::vectorize`].
#[inline(always)]
pub(crate) fn compute_mask<T: Copy>(values: &[T], predicate: impl Fn(T) -> bool) -> u64 {
    let mut mask = 0;
    for (index, &value) in values.iter().enumerate() {
        mask |= u64::from(predicate(value)) << index;
    }
    mask
}

/// Iterates over the indexes of the set bits of `word`, in ascending order.
#[inline]
pub(crate) fn iterate_set_bits(mut word: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros());
        word &= word.wrapping_sub(1);
        bit
    })
}

/// Starts loading `bytes` into the processor's first cache.
#[inline]
pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    bytes.chunks(CACHE_LINE_LENGTH).for_each(|line| prefetch_address::<true>(line.as_ptr()));
}

/// Likewise into the second cache, for bytes that are needed later.
#[inline]
pub(crate) fn prefetch_far_bytes(bytes: &[u8]) {
    bytes.chunks(CACHE_LINE_LENGTH).for_each(|line| prefetch_address::<false>(line.as_ptr()));
}

#[inline(always)]
fn prefetch_address<const IS_NEAR: bool>(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch of any address has no observable effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        match IS_NEAR {
            true => _mm_prefetch::<_MM_HINT_T0>(address.cast()),
            false => _mm_prefetch::<_MM_HINT_T1>(address.cast()),
        }
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch of any address has no observable effect.
    unsafe {
        use std::arch::asm;
        match IS_NEAR {
            true => {
                asm!("prfm pldl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags))
            }
            false => {
                asm!("prfm pldl2keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags))
            }
        }
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}

/// Starts loading the group that a scan of `groups` reaches some time after `index`.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
#[inline(always)]
fn prefetch_nibbles(groups: &[NibbleGroup], index: usize) {
    const PREFETCH_DISTANCE: usize = 32;
    groups.get(index + PREFETCH_DISTANCE).inspect(|&group| prefetch_bytes(group));
}

/// Rounds `value`, in `-128.0..256.0`, to the nearest integer and returns its low byte.
#[inline(always)]
pub(crate) fn round_to_byte(value: f32) -> u8 {
    round_to_i16(value) as u8
}

/// Rounds `value`, which is in the range of the result, to the nearest integer. Unlike a saturating
/// cast, this is vectorized.
#[inline(always)]
pub(crate) fn round_to_i16(value: f32) -> i16 {
    // Between 2^23 and 2^24 the unit in the last place is 1.
    (value + 12_582_912.0).to_bits() as i16
}
