//! Embeddings: weighted sums of pseudo-random directions, with a power-law spectrum.

use std::sync::LazyLock;

use super::{Factors, Subject};
use crate::corpus::QueryKind;
use crate::random::Random;

pub(super) const DIMENSION_COUNT: usize = 768;
/// The offsets of a direction in each table. Both tables fit in a core's L2 cache.
const OFFSET_COUNT: usize = 1 << 14;
/// The direction that all vectors share, as those of an embedding model do.
const MEAN_SEED: u64 = 0x5eed_0001_5eed_0002;

/// The deviation along principal axis `i` is proportional to `(i + offset)^-exponent`.
const SPECTRUM_OFFSET: f32 = 16.0;
const SPECTRUM_EXPONENT: f32 = 0.81;

type Vector = [f32; DIMENSION_COUNT];

/// The weights of the directions that make up a vector.
struct Weights {
    mean: f32,
    area: f32,
    topic: f32,
    subtopic: f32,
    file: f32,
    /// The maximum weight of the secondary subject, relative to the primary one.
    secondary: f32,
    /// Noise with the spectrum of the subjects.
    shaped_noise: f32,
    /// Noise with equal variance in all dimensions.
    isotropic_noise: f32,
}

// Fitted to real embeddings; check a change with `scripts/measure_corpus.py`.
const CODE_WEIGHTS: Weights = Weights {
    mean: 1.45,
    area: 1.1,
    topic: 1.0,
    subtopic: 1.65,
    file: 0.62,
    secondary: 0.65,
    shaped_noise: 1.28,
    isotropic_noise: 0.43,
};
const PROSE_WEIGHTS: Weights = Weights {
    mean: 0.55,
    file: 0.3,
    secondary: 1.0,
    shaped_noise: 2.82,
    isotropic_noise: 0.95,
    ..CODE_WEIGHTS
};

struct Tables {
    normals: Vec<f32>,
    signs: Vec<f32>,
    /// The standard deviation along each principal axis; the mean square is 1.
    spectrum: Vector,
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let mut random = Random::new(0, 0);
    let length = OFFSET_COUNT + DIMENSION_COUNT;
    let normals = (0..length).map(|_| random.sample_normal() as f32).collect();
    let signs = (0..length).map(|_| if random.sample_bool(0.5) { 1.0 } else { -1.0 }).collect();
    let mut spectrum: Vector =
        std::array::from_fn(|axis| (axis as f32 + SPECTRUM_OFFSET).powf(-SPECTRUM_EXPONENT));
    scale_to_norm(&mut spectrum, (DIMENSION_COUNT as f32).sqrt());
    Tables { normals, signs, spectrum }
});

/// Returns a unit vector. Stored chunks have the distribution of [`QueryKind::Code`].
pub(super) fn generate_vector(factors: &Factors, kind: QueryKind, random: &mut Random) -> Vector {
    let weights = match kind {
        QueryKind::Code => CODE_WEIGHTS,
        QueryKind::Prose => PROSE_WEIGHTS,
    };
    let mut vector = [0.0; DIMENSION_COUNT];
    add_direction(&mut vector, MEAN_SEED, weights.mean);
    add_subject(&mut vector, &factors.primary, &weights, 1.0);
    let secondary_scale = weights.secondary * random.sample_fraction() as f32;
    add_subject(&mut vector, &factors.secondary, &weights, secondary_scale);
    add_direction(&mut vector, factors.file_seed, weights.file);
    add_direction(&mut vector, random.sample_u64(), weights.shaped_noise);
    for (value, deviation) in vector.iter_mut().zip(&TABLES.spectrum) {
        *value *= deviation;
    }
    add_direction(&mut vector, random.sample_u64(), weights.isotropic_noise);
    rotate_axes(&mut vector);
    scale_to_norm(&mut vector, 1.0);
    vector
}

fn add_subject(vector: &mut Vector, subject: &Subject, weights: &Weights, scale: f32) {
    add_direction(vector, subject.area_seed, scale * weights.area);
    add_direction(vector, subject.topic_seed, scale * weights.topic);
    add_direction(vector, subject.subtopic_seed, scale * weights.subtopic);
}

/// Adds one of 2^28 standard normal vectors: the product of a window of each table. This costs
/// two multiplications per dimension, instead of a random number.
fn add_direction(vector: &mut Vector, seed: u64, weight: f32) {
    let normals = &TABLES.normals[seed as usize % OFFSET_COUNT..];
    let signs = &TABLES.signs[(seed >> 32) as usize % OFFSET_COUNT..];
    for ((value, normal), sign) in vector.iter_mut().zip(normals).zip(signs) {
        *value += weight * normal * sign;
    }
}

/// Applies 12 interleaved Hadamard transforms of 64 points, so that the principal axes are not
/// the coordinate axes.
fn rotate_axes(vector: &mut Vector) {
    for stride in [12, 24, 48, 96, 192, 384] {
        for block in vector.chunks_exact_mut(2 * stride) {
            let (left, right) = block.split_at_mut(stride);
            for (left, right) in left.iter_mut().zip(right) {
                (*left, *right) = (*left + *right, *left - *right);
            }
        }
    }
}

fn scale_to_norm(vector: &mut Vector, norm: f32) {
    let factor = norm / vector.iter().map(|value| value * value).sum::<f32>().sqrt();
    vector.iter_mut().for_each(|value| *value *= factor);
}
