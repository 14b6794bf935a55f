//! Seeded distributions of vectors, and of queries on them.

use coldtier_index::model::DistanceMetric::{self, CosineDistance, EuclideanSquared};
use coldtier_index::model::{ElementType, ScalarType, Schema, ValueType, VectorType};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::fixture::create_schema;

/// The rows whose id is a multiple of this are the minority of a mixture.
const MINORITY_PERIOD: usize = 40;

#[derive(Clone, Copy, Debug)]
pub(super) enum Distribution {
    /// Topics of unequal sizes and spreads.
    Topics,
    /// 300 topics of one size and spread.
    EqualTopics,
    LogNormalNorms,
    /// The minority has 100 times the norm.
    UnnormalizedMinority,
    CauchyElements,
    /// The majority is near one point, and varies in other directions than the minority.
    SimilarMajority,
    /// The tenth of the rows whose id ends in 1 is near one point.
    SimilarCategory,
    /// Each vector occurs 50 times, with 1% of noise.
    NearDuplicates,
    /// Vectors occur once to thousands of times. A third of the copies have 10% of noise.
    ZipfDuplicates,
    /// Five groups, whose spread is a thousandth of their distance.
    DenseGroups,
    /// The mean and the main directions change with the id.
    Drift,
    /// At most three elements are not zero.
    Sparse,
    /// Squared distances underflow an `f32`.
    TinyElements,
    /// Topics whose mean is 30 times as long as an embedding.
    DistantTopics,
    /// Integers around 100, as in an image descriptor.
    SmallIntegers,
    /// Beside the rows, every embedding is at their center.
    HugeElements,
    /// Each element is from 0 to 1.
    Uniform,
}

pub(super) const DISTRIBUTIONS: [Distribution; 12] = [
    Distribution::Topics,
    Distribution::LogNormalNorms,
    Distribution::UnnormalizedMinority,
    Distribution::CauchyElements,
    Distribution::SimilarMajority,
    Distribution::SimilarCategory,
    Distribution::NearDuplicates,
    Distribution::ZipfDuplicates,
    Distribution::DenseGroups,
    Distribution::Drift,
    Distribution::Sparse,
    Distribution::TinyElements,
];

/// The queries that are independent of these rows are nearly equal in the rows' scale.
pub(super) const RESCALED_DISTRIBUTIONS: [Distribution; 4] = [
    Distribution::DistantTopics,
    Distribution::SmallIntegers,
    Distribution::HugeElements,
    Distribution::Uniform,
];

impl Distribution {
    /// Omits the cosine distance where only the norms are special.
    pub(super) fn list_metrics(self) -> &'static [DistanceMetric] {
        match self {
            Self::UnnormalizedMinority | Self::TinyElements | Self::HugeElements => {
                &[EuclideanSquared]
            }
            _ => &[CosineDistance, EuclideanSquared],
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum QueryKind {
    /// A further row.
    Typical,
    /// A further row of the minority.
    Minority,
    /// The mean of two rows.
    Midpoint,
    /// An embedding that is independent of the rows.
    Unrelated,
    /// A vector without main directions.
    Isotropic,
    /// A vector in the quarter of the directions in which embeddings vary least.
    MinorDirections,
}

pub(super) const QUERY_KINDS: [QueryKind; 5] = [
    QueryKind::Typical,
    QueryKind::Minority,
    QueryKind::Midpoint,
    QueryKind::Unrelated,
    QueryKind::Isotropic,
];

pub(super) struct VectorGenerator {
    distribution: Distribution,
    row_count: usize,
    /// The standard deviation of each element of an embedding. Their squares sum to 1.
    deviations: Vec<f32>,
}

impl VectorGenerator {
    pub(super) fn new(
        distribution: Distribution,
        row_count: usize,
        dimension_count: usize,
    ) -> Self {
        let variances = (0..dimension_count).map(|index| (index as f32 + 5.0).recip());
        let sum: f32 = variances.clone().sum();
        let deviations = variances.map(|variance| (variance / sum).sqrt()).collect();
        Self { distribution, row_count, deviations }
    }

    fn generate_embedding(&self, random: &mut SmallRng) -> Vec<f32> {
        self.deviations.iter().map(|deviation| deviation * generate_normal(random)).collect()
    }

    fn generate_center(&self, index: usize) -> Vec<f32> {
        self.generate_embedding(&mut create_random(1, index))
    }

    pub(super) fn generate_row(&self, id: usize) -> Vec<f32> {
        let random = &mut create_random(2, id);
        let mut noise = self.generate_embedding(random);
        let (length, is_minority) = (noise.len(), id.is_multiple_of(MINORITY_PERIOD));
        let zero = vec![0.0; length];
        let (center, noise_scale) = match self.distribution {
            Distribution::Topics => {
                let topic = (200.0 * random.random::<f32>().powi(3)) as usize;
                noise.rotate_left(topic % 4 * length / 4);
                (self.generate_center(topic), [0.5, 0.1, 1.0][topic % 3])
            }
            Distribution::EqualTopics => (self.generate_center(random.random_range(0..300)), 0.7),
            Distribution::LogNormalNorms => (zero, generate_normal(random).exp()),
            Distribution::UnnormalizedMinority => (zero, if is_minority { 100.0 } else { 1.0 }),
            Distribution::CauchyElements => {
                let generate_element = |_| random.random_range(0.0..std::f32::consts::PI).tan();
                ((0..length).map(generate_element).collect(), 0.0)
            }
            Distribution::SimilarMajority if is_minority => (zero, 1.0),
            Distribution::SimilarMajority => {
                noise.reverse();
                (self.generate_center(0), 0.3)
            }
            Distribution::SimilarCategory if id % 10 != 1 => (zero, 1.0),
            Distribution::SimilarCategory => (self.generate_center(0), 0.1),
            Distribution::NearDuplicates => {
                (self.generate_center(random.random_range(0..self.row_count / 50)), 0.01)
            }
            Distribution::ZipfDuplicates => {
                let rank = (self.row_count as f32).powf(random.random()) as usize;
                (self.generate_center(rank), if id.is_multiple_of(3) { 0.1 } else { 0.0 })
            }
            Distribution::DenseGroups => (self.generate_center(random.random_range(0..5)), 1e-3),
            Distribution::Drift => {
                let progress = (id % self.row_count) as f32 / self.row_count as f32;
                noise.rotate_right((progress * length.min(40) as f32) as usize);
                (
                    add_vectors(&self.generate_center(0), 3.0 * progress, &self.generate_center(1)),
                    1.0,
                )
            }
            Distribution::Sparse => {
                let mut vector = zero;
                (0..3).for_each(|_| vector[random.random_range(0..length)] = random.random());
                (vector, 0.0)
            }
            Distribution::TinyElements => (zero, 1e-30),
            Distribution::DistantTopics => {
                let topic = self.generate_center(random.random_range(1..200));
                (add_vectors(&topic, 30.0, &self.generate_center(0)), 0.5)
            }
            Distribution::SmallIntegers => {
                (noise.iter().map(|element| (element * 100.0 + 100.0).round()).collect(), 0.0)
            }
            Distribution::HugeElements => (zero, 1e9),
            Distribution::Uniform => ((0..length).map(|_| random.random()).collect(), 0.0),
        };
        add_vectors(&center, noise_scale, &noise)
    }

    pub(super) fn generate_query(&self, kind: QueryKind, index: usize) -> Vec<f32> {
        let random = &mut create_random(3, index);
        let mut generate_unstored = |id_factor: usize| {
            self.generate_row(id_factor * random.random_range(self.row_count..2 * self.row_count))
        };
        match kind {
            QueryKind::Typical => generate_unstored(1),
            QueryKind::Minority => generate_unstored(MINORITY_PERIOD),
            QueryKind::Midpoint => {
                let sum = add_vectors(&generate_unstored(1), 1.0, &generate_unstored(1));
                sum.iter().map(|element| element / 2.0).collect()
            }
            QueryKind::Unrelated => self.generate_embedding(random),
            QueryKind::Isotropic => {
                let deviation = (self.deviations.len() as f32).sqrt().recip();
                self.deviations.iter().map(|_| deviation * generate_normal(random)).collect()
            }
            QueryKind::MinorDirections => {
                let mut vector = self.generate_query(QueryKind::Isotropic, index);
                vector[..self.deviations.len() * 3 / 4].fill(0.0);
                vector
            }
        }
    }
}

pub(super) fn create_vector_schema(dimension_count: usize, metric: DistanceMetric) -> Schema {
    let mut schema = create_schema(ScalarType::Uint);
    let (dimension_count, element_type) = (dimension_count as u32, ElementType::F32);
    schema.attributes.get_mut("vector").unwrap().value_type =
        ValueType::Vector(VectorType { dimension_count, element_type, metric });
    schema
}

fn create_random(stream: u64, index: usize) -> SmallRng {
    SmallRng::seed_from_u64(stream << 32 | index as u64)
}

/// Returns a standard normal variable, by the Box-Muller transform.
fn generate_normal(random: &mut SmallRng) -> f32 {
    let radius = (-2.0 * (1.0 - random.random::<f32>()).ln()).sqrt();
    radius * (std::f32::consts::TAU * random.random::<f32>()).cos()
}

pub(super) fn add_vectors(vector: &[f32], factor: f32, addend: &[f32]) -> Vec<f32> {
    vector.iter().zip(addend).map(|(x, y)| x + factor * y).collect()
}

/// Sums `compute_term` over the pairs of elements, in lanes that the compiler vectorizes.
pub(super) fn sum_terms(
    left: &[f32],
    right: &[f32],
    compute_term: impl Fn(f64, f64) -> f64,
) -> f64 {
    let ((left, left_rest), (right, right_rest)) = (left.as_chunks::<8>(), right.as_chunks::<8>());
    let mut sums = [0.0; 8];
    for (left, right) in left.iter().zip(right) {
        (0..8).for_each(|lane| sums[lane] += compute_term(left[lane].into(), right[lane].into()));
    }
    let rest = left_rest.iter().zip(right_rest).map(|(&x, &y)| compute_term(x.into(), y.into()));
    sums.into_iter().chain(rest).sum()
}
