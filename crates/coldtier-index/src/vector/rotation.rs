//! A fixed pseudorandom rotation in O(n log n) time, which spreads every vector evenly over its
//! coordinates. It is part of the stored format.

use std::f32::consts::FRAC_1_SQRT_2;
use std::sync::LazyLock;

use crate::simd::Simd;

const FACTOR_COUNT: usize = 4096;

/// The number of pairs that use consecutive factors; a divisor of every half length.
const CHUNK_LENGTH: usize = 32;

/// `1 / sqrt(2)` with pseudorandom signs.
static FACTORS: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let get_sign = |index| if hash_integer(index) & 1 == 0 { 1.0 } else { -1.0 };
    (0..FACTOR_COUNT as u64).map(|index| get_sign(index) * FRAC_1_SQRT_2).collect()
});

/// Returns output `index` of the SplitMix64 generator with seed 0.
pub(crate) fn hash_integer(index: u64) -> u64 {
    let state = index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

/// Rotates `vector` in place. `scratch` has the same length, a multiple of 64.
///
/// Each stage is a butterfly with random signs followed by a perfect shuffle. After log2(n) stages
/// every input has reached every output, whether or not n is a power of two; twice as many are run.
pub(crate) fn rotate_vector(vector: &mut [f32], scratch: &mut [f32]) {
    let factors = FACTORS.as_chunks::<CHUNK_LENGTH>().0;
    Simd::detect().vectorize(
        #[inline(always)]
        || {
            let mut chunk_index = 0;
            for _ in 0..vector.len().next_power_of_two().ilog2() {
                apply_stage(vector, scratch, factors, &mut chunk_index);
                apply_stage(scratch, vector, factors, &mut chunk_index);
            }
        },
    );
}

#[inline(always)]
fn apply_stage(
    input: &[f32],
    output: &mut [f32],
    factors: &[[f32; CHUNK_LENGTH]],
    chunk_index: &mut usize,
) {
    let (first_half, second_half) = input.split_at(input.len() / 2);
    let inputs = first_half.as_chunks().0.iter().zip(second_half.as_chunks().0);
    for ((first, second), output) in inputs.zip(output.as_chunks_mut::<{ 2 * CHUNK_LENGTH }>().0) {
        let [first, second]: [[f32; CHUNK_LENGTH]; 2] = [*first, *second];
        let factors = factors[*chunk_index % (FACTOR_COUNT / CHUNK_LENGTH)];
        for index in 0..CHUNK_LENGTH {
            let (x, y) = (first[index] * factors[index], second[index] * FRAC_1_SQRT_2);
            output[2 * index] = x + y;
            output[2 * index + 1] = x - y;
        }
        *chunk_index += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rotation_is_orthogonal_and_spreads_basis_vectors() {
        for length in [64, 192, 768, 1024, 10_752] {
            let [first, second] = [0, length - 3].map(|axis| {
                let mut vector = vec![0.0; length];
                vector[axis] = 1.0;
                rotate_vector(&mut vector, &mut vec![0.0; length]);
                vector
            });
            let simd = Simd::detect();
            assert!((simd.compute_dot_product(&first, &first) - 1.0).abs() < 1e-5);
            assert!(simd.compute_dot_product(&first, &second).abs() < 1e-5);
            // The cosine between a Gaussian vector and its signs is sqrt(2 / pi), about 0.8.
            let cosine = first.iter().map(|x| x.abs()).sum::<f32>() / (length as f32).sqrt();
            assert!(cosine > 0.72, "length {length}: cosine {cosine}");
        }
    }
}
