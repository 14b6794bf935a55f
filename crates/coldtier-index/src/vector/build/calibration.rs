//! Measures the [`Calibration`] of a routed column: sampled rows are queries, and their exact neighbors
//! show how well the [model](crate::vector::cluster_model) predicts them. See `journal/recall-calibration.md`.
//!
//! The queries are rows, and combinations of rows that resemble none. Each ignores the rows that it is
//! made from. They still attract their clusters and lists, which only hides the misses within those.

use std::collections::BinaryHeap;

use bytes::Bytes;

use super::loader::{TASK_VECTOR_COUNT, VectorLoader};
use super::matrix::PointMatrix;
use super::points::Points;
use crate::model::{DistanceMetric, Result};
use crate::simd::{BLOCK_ROW_COUNT, Simd, compute_mask, iterate_set_bits};
use crate::vector::calibration::{
    CALIBRATED_NEIGHBOR_COUNT, CALIBRATED_STRIDES, Calibration, MEAN_MISSED_SHARE,
    MISSED_SHARE_MAX, MassFactors, compute_typical_value,
};
use crate::vector::chance::{compute_logarithm, find_distance};
use crate::vector::cluster_model::{ClusterModel, Lanes, MASS_PER_NEIGHBOR};
use crate::vector::cluster_selection::{Selection, select_at_price};
use crate::vector::directory::{ClusterRanking, pack_key, unpack_key};
use crate::vector::index::VectorIndex;
use crate::vector::prepared::PreparedQuery;
use crate::vector::rotation::hash_integer;
use crate::vector::routing::{Routing, RoutingHeader};
use crate::vector::space::{add_scaled, normalize_vector};

/// How a sample query is made.
#[derive(Clone, Copy, PartialEq)]
enum QueryClass {
    /// A sum of random rows with these weights. Only these classes set the value.
    Sum(&'static [f32]),
    /// A row with random signs. It needs most clusters, and has a miss ratio of its own.
    Isotropic,
    /// A row minus the mean of this share of the rows, from its nearest clusters. It lacks the subject
    /// by which the row was clustered, so its neighbors are in the clusters of other subjects.
    Residual(f32),
}

/// The sums are a row, two subjects, a random vector with the rows' covariance, and a short row, which is
/// near the short rows of every cluster. Only the Euclidean distance has the last.
const MAIN_CLASSES: [QueryClass; 5] = [
    QueryClass::Sum(&[1.0]),
    QueryClass::Sum(&[0.5, 0.5]),
    QueryClass::Sum(&[0.5, -0.35, 0.5, -0.35, 0.7]),
    QueryClass::Isotropic,
    QueryClass::Sum(&[0.1]),
];

/// A share must be below that of the removed subject, and above that of the remaining ones within it.
const RESIDUAL_CLASSES: [QueryClass; 3] = [
    QueryClass::Residual(1.0 / 25.0),
    QueryClass::Residual(1.0 / 80.0),
    QueryClass::Residual(1.0 / 250.0),
];

/// The rows from which the mean of a residual query is estimated.
const MEAN_ROW_COUNT: usize = 16;

/// The miss ratios of residual queries on embeddings are below these, for each stride. Above them, many
/// neighbors are missed together at a share that varies between queries. The ratio is then multiplied by
/// the square of its excess, as a margin.
const RESIDUAL_MISS_RATIOS_MAX: [f32; CALIBRATED_STRIDES.len()] = [0.4, 0.6, 0.8];

/// The queries of each class. A main class gets one for each this many rows, since a large column
/// pays many bytes for an estimate that is too high.
const QUERY_COUNT_MIN: usize = 80;
const QUERY_COUNT_MAX: usize = 320;
const ROWS_PER_QUERY: usize = 800;

/// The candidate temperatures are this times a power of the step. A lower one would miss the rows that
/// share a feature too weak for a [cosine bound](super::cosine_bounds).
const TEMPERATURE_MIN: f32 = 0.0325 * TEMPERATURE_STEP;
const TEMPERATURE_STEP: f32 = 1.19;
const TEMPERATURE_COUNT: usize = 9;

/// The queries and the index of the stride to which the temperature is fitted.
const FITTED_QUERY_COUNT: usize = 128;
const FITTED_STRIDE_INDEX: usize = 1;

/// The likelihood of a neighbor is at least this, relative to that of a random row.
const LIKELIHOOD_MIN: f32 = 1e-3;

/// A model that is wider than the most likely one by this factor has the same recall for fewer bytes.
const TEMPERATURE_FACTOR: f32 = 1.19;

/// The candidate values of ten neighbors are these bytes times a power of the step. The least buys little
/// recall for the sample, but covers other queries where the whole column costs less.
const VALUE_MIN: f32 = 12e6;
const VALUE_STEP: f32 = 1.6;
const VALUE_COUNT: usize = 24;

const UNREAD_SHARE_RANGE: [f32; 2] = [1e-6, 0.5];

/// The rows are searched in up to this many parallel parts.
const PART_COUNT_MAX: usize = 16;

/// A column whose routing lacks only its calibration.
pub(super) struct Calibrator<'a> {
    pub(super) loader: &'a VectorLoader<'a>,
    pub(super) index: &'a VectorIndex,
    pub(super) directory: &'a Bytes,
    /// The source index of each clustered position.
    pub(super) clustered: &'a [u32],
    /// The row of each clustered position among those of the residual lists, or `u32::MAX`.
    pub(super) residual_rows: &'a [u32],
}

struct SampleQuery {
    class: QueryClass,
    vector: Vec<f32>,
    /// The rows that it is made from.
    positions: Vec<u32>,
}

/// A query's neighbors for each stride, nearest first: the results of [`pack_key`] for squared distances
/// and positions.
type Neighbors = [Vec<u64>; CALIBRATED_STRIDES.len()];

/// What it takes to find a neighbor.
#[derive(Clone, Copy)]
struct Requirement {
    /// The greatest share of the mass that a probe can leave unread.
    unread_share: f32,
    /// The index of the least value.
    value_index: usize,
}

impl QueryClass {
    /// Returns what the column's factors must at least be, given the measured `factors` of this class.
    fn adapt_factors(self, factors: MassFactors, stride_index: usize) -> MassFactors {
        let miss_ratio = factors.miss_ratio;
        match self {
            Self::Sum(_) => factors,
            Self::Isotropic => {
                MassFactors { isotropic_miss_ratio: miss_ratio, ..MassFactors::default() }
            }
            Self::Residual(_) => {
                let margin = (miss_ratio / RESIDUAL_MISS_RATIOS_MAX[stride_index]).max(1.0);
                MassFactors { miss_ratio: margin * margin * miss_ratio, ..MassFactors::default() }
            }
        }
    }
}

impl Calibrator<'_> {
    /// Returns the header of the routing with its calibration.
    pub(super) fn calibrate_routing(&self) -> Result<Option<RoutingHeader>> {
        let Some(routing) = self.index.open_routing(self.directory) else { return Ok(None) };
        Ok(Some(RoutingHeader {
            calibration: self.measure_calibration(&routing)?,
            ..routing.header
        }))
    }

    fn measure_calibration(&self, routing: &Routing<'_>) -> Result<Calibration> {
        let groups = self.list_groups(routing);
        let is_cosine = self.index.header.vector_type.metric == DistanceMetric::CosineDistance;
        let main_classes = &MAIN_CLASSES[..MAIN_CLASSES.len() - usize::from(is_cosine)];
        let count = (self.clustered.len() / ROWS_PER_QUERY).clamp(QUERY_COUNT_MIN, QUERY_COUNT_MAX);
        let classes = [main_classes.repeat(count), RESIDUAL_CLASSES.repeat(QUERY_COUNT_MIN)];
        let queries = self.sample_queries(classes.concat())?;
        let mut neighbors = vec![Neighbors::default(); queries.len()];
        for (index, stride) in CALIBRATED_STRIDES.into_iter().enumerate() {
            let keys = self.find_neighbors(&queries, stride)?;
            neighbors.iter_mut().zip(keys).for_each(|(neighbors, keys)| neighbors[index] = keys);
        }
        let samples = Vec::from_iter(queries.iter().zip(&neighbors));
        let parallelism = self.loader.parallelism;

        let mut fitted = samples[..FITTED_QUERY_COUNT].to_vec();
        fitted.retain(|(query, _)| query.class != QueryClass::Isotropic);
        let likelihoods = parallelism.map_items(&fitted, |(query, neighbors)| {
            self.compute_likelihoods(routing, &groups, query, &neighbors[FITTED_STRIDE_INDEX])
        });
        let sum_likelihoods = |index: usize| likelihoods.iter().map(|l| l[index]).sum::<f32>();
        let best = (0..TEMPERATURE_COUNT)
            .max_by(|&a, &b| sum_likelihoods(a).total_cmp(&sum_likelihoods(b)));
        let temperature = TEMPERATURE_FACTOR * get_temperature(best.unwrap_or(0));

        let requirements = parallelism.map_items(&samples, |(query, neighbors)| {
            self.measure_requirements(routing, &groups, temperature, query, neighbors)
        });
        let typical_value = compute_typical_value(self.index.get_clusters_length());
        let factors = std::array::from_fn(|stride_index| {
            let compute_class_factors = |&class: &QueryClass| {
                let samples = queries.iter().zip(&requirements).filter(|(q, _)| q.class == class);
                let requirements = samples.flat_map(|(_, strides)| &strides[stride_index]).copied();
                class.adapt_factors(
                    compute_factors(requirements.collect(), typical_value),
                    stride_index,
                )
            };
            let classes = main_classes.iter().chain(&RESIDUAL_CLASSES);
            classes.map(compute_class_factors).fold(MassFactors::default(), |a, b| MassFactors {
                value: a.value.max(b.value),
                miss_ratio: a.miss_ratio.max(b.miss_ratio),
                isotropic_miss_ratio: a.isotropic_miss_ratio.max(b.isotropic_miss_ratio),
            })
        });
        Ok(Calibration { temperature, factors })
    }

    /// Returns the cluster and the residual list, or `u32::MAX`, of each position.
    fn list_groups(&self, routing: &Routing<'_>) -> Vec<[u32; 2]> {
        let directory = self.index.open_directory(self.directory);
        let mut lists = Vec::new();
        for index in 0..routing.header.residual_list_count {
            lists.extend(routing.get_residual_rows(index as usize).map(|_| index));
        }
        let clusters = (0..self.index.header.cluster_count)
            .flat_map(|index| directory.get_unchecked_positions(index).map(move |_| index));
        let get_list = |row: u32| lists.get(row as usize).copied().unwrap_or(u32::MAX);
        clusters.zip(self.residual_rows).map(|(cluster, &row)| [cluster, get_list(row)]).collect()
    }

    /// Returns a query of each of `classes`.
    fn sample_queries(&self, classes: Vec<QueryClass>) -> Result<Vec<SampleQuery>> {
        let header = &self.index.header;
        let mut all_positions =
            (0..).map(|index| (hash_integer(index) % self.clustered.len() as u64) as u32);
        let create_query = |class: QueryClass| {
            let weights = if let QueryClass::Sum(weights) = class { weights } else { &[1.0] };
            let positions = Vec::from_iter(all_positions.by_ref().take(weights.len()));
            let mut vector = vec![0.0; self.loader.bit_count];
            for (&position, &weight) in positions.iter().zip(weights) {
                self.add_row(&mut vector, weight, position)?;
            }
            if let QueryClass::Residual(share) = class {
                for position in self.sample_near_positions(&vector, share) {
                    self.add_row(&mut vector, -1.0 / MEAN_ROW_COUNT as f32, position)?;
                }
                add_scaled(&mut vector, 1.0, &header.center);
            }
            if class == QueryClass::Isotropic {
                let seed = u64::from(positions[0]) << 32;
                let inverted = (vector.iter_mut().zip(seed..))
                    .filter(|(_, key)| hash_integer(*key) >> 63 == 1);
                inverted.for_each(|(element, _)| *element = -*element);
            }
            normalize_vector(header.vector_type.metric, &mut vector);
            Ok(SampleQuery { class, vector, positions })
        };
        classes.into_iter().map(create_query).collect()
    }

    /// Adds `weight` times the row at `position` to `vector`.
    fn add_row(&self, vector: &mut [f32], weight: f32, position: u32) -> Result<()> {
        let index = self.clustered[position as usize];
        self.loader.visit_vectors(&[index], &[], |row| add_scaled(vector, weight, row))
    }

    /// Returns [`MEAN_ROW_COUNT`] evenly spaced ones among the `share` of the positions whose clusters are
    /// nearest to `vector`.
    fn sample_near_positions(&self, vector: &[f32], share: f32) -> Vec<u32> {
        let query = PreparedQuery::new(self.index, self.directory.clone(), vector);
        let (directory, ranking) =
            (query.get_directory(), ClusterRanking::new(&query.cluster_scores));
        let step = (share * self.clustered.len() as f32) as usize / MEAN_ROW_COUNT;
        let positions = ranking.flat_map(|(index, _)| directory.get_unchecked_positions(index));
        positions.step_by(step.max(1)).take(MEAN_ROW_COUNT).collect()
    }

    /// Returns the neighbors of each of `queries` among the positions that are multiples of `stride`.
    fn find_neighbors(&self, queries: &[SampleQuery], stride: usize) -> Result<Vec<Vec<u64>>> {
        let (size, center) = (self.loader.bit_count, &self.index.header.center);
        let mut points = Points::with_capacity(size, queries.len());
        for query in queries {
            let mut vector = query.vector.clone();
            add_scaled(&mut vector, -1.0, center);
            points.add_vector(&vector);
        }
        let matrix = PointMatrix::new(&points, &points.list_indexes());
        let search_part = |positions: &&[u32]| {
            let mut heaps = vec![BinaryHeap::new(); queries.len()];
            let mut bounds = vec![f32::INFINITY; queries.len()];
            for positions in positions.chunks(TASK_VECTOR_COUNT) {
                let indexes = Vec::from_iter(positions.iter().map(|&p| self.clustered[p as usize]));
                let (rows, mut positions) =
                    (self.loader.load_points(&indexes, center)?, positions.iter());
                matrix.visit_distances(
                    &rows,
                    &rows.list_indexes(),
                    #[inline(always)]
                    |distances| {
                        let Some(&position) = positions.next() else { return };
                        for (distances, start) in distances.chunks(64).zip((0..).step_by(64)) {
                            let mut margins = [0.0; 64];
                            for ((margin, distance), bound) in
                                margins.iter_mut().zip(distances).zip(&bounds[start..])
                            {
                                *margin = distance - bound;
                            }
                            for lane in iterate_set_bits(compute_mask(&margins, |x| x < 0.0)) {
                                let index = start + lane as usize;
                                if !queries[index].positions.contains(&position) {
                                    let key = pack_key(distances[lane as usize], position);
                                    bounds[index] = add_neighbor(&mut heaps[index], key);
                                }
                            }
                        }
                    },
                );
            }
            Ok(heaps)
        };
        let positions = Vec::from_iter((0..self.clustered.len() as u32).step_by(stride));
        let part_length = positions.len().div_ceil(PART_COUNT_MAX).max(32 * TASK_VECTOR_COUNT);
        let parts = Vec::from_iter(positions.chunks(part_length));
        let parts = self.loader.parallelism.map_items(&parts, search_part);
        let parts = parts.into_iter().collect::<Result<Vec<_>>>()?;
        let merge_parts = |index: usize| {
            let mut keys = Vec::from_iter(parts.iter().flat_map(|heaps| &heaps[index]).copied());
            keys.sort_unstable();
            keys.truncate(CALIBRATED_NEIGHBOR_COUNT);
            keys
        };
        Ok((0..queries.len()).map(merge_parts).collect())
    }

    /// Returns `query` as a search prepares it, and the rows of each cluster.
    fn prepare_query(&self, query: &SampleQuery) -> (PreparedQuery<'_>, Vec<Lanes>) {
        let prepared = PreparedQuery::new(self.index, self.directory.clone(), &query.vector);
        let block_count = prepared.cluster_scores.len().div_ceil(BLOCK_ROW_COUNT);
        let mut counts = vec![[0.0; BLOCK_ROW_COUNT]; block_count];
        prepared.get_directory().count_cluster_rows(counts.as_flattened_mut());
        (prepared, counts)
    }

    /// Returns the logarithmic likelihood of the clusters of `neighbors` at each temperature.
    fn compute_likelihoods(
        &self,
        routing: &Routing<'_>,
        groups: &[[u32; 2]],
        query: &SampleQuery,
        neighbors: &[u64],
    ) -> [f32; TEMPERATURE_COUNT] {
        let Some(&last) = neighbors.last() else { return [0.0; TEMPERATURE_COUNT] };
        let (prepared, counts) = self.prepare_query(query);
        std::array::from_fn(|index| {
            let model = ClusterModel::new(&prepared, routing, get_temperature(index));
            let masses = model.compute_masses(&counts, unpack_key(last).1);
            let mean_chance = sum_masses(&masses) / self.clustered.len() as f32;
            let compute_likelihood = |&key: &u64| {
                let cluster = groups[unpack_key(key).0 as usize][0] as usize;
                let chance = masses[cluster] / counts.as_flattened()[cluster];
                compute_logarithm((chance / mean_chance).max(LIKELIHOOD_MIN))
            };
            neighbors.iter().map(compute_likelihood).sum()
        })
    }

    /// Returns the requirement of each stride's `neighbors`.
    fn measure_requirements(
        &self,
        routing: &Routing<'_>,
        groups: &[[u32; 2]],
        temperature: f32,
        query: &SampleQuery,
        neighbors: &Neighbors,
    ) -> [Vec<Requirement>; CALIBRATED_STRIDES.len()] {
        let (prepared, counts) = self.prepare_query(query);
        let model = ClusterModel::new(&prepared, routing, temperature);
        let [low, first, high] = model.bound_distances(&counts);
        let mut lists = routing.list_promising_lists(&prepared.tables);
        lists.retain(|&(_, request_count)| request_count > 1.0);
        std::array::from_fn(|index| {
            let rank = CALIBRATED_NEIGHBOR_COUNT * CALIBRATED_STRIDES[index];
            let evaluate = |distance| model.sum_masses(&counts, distance);
            let mass = MASS_PER_NEIGHBOR * rank as f32;
            let masses =
                model.compute_masses(&counts, find_distance(mass, [low, high], first, evaluate));
            let rows = masses.iter().zip(counts.as_flattened());
            let chances = Vec::from_iter(rows.map(|(mass, count)| mass / count.max(1.0)));
            let total_mass = sum_masses(&masses);
            let (mut requirements, mut unread) = (Vec::new(), Vec::new());
            for &key in &neighbors[index] {
                let [cluster, list] = groups[unpack_key(key).0 as usize];
                if lists.iter().any(|&(index, _)| index == list as usize) {
                    requirements.push(Requirement { unread_share: 1.0, value_index: 0 });
                    continue;
                }
                let own_chance = chances[cluster as usize];
                let select_mass = |mass, chance| if chance <= own_chance { mass } else { 0.0 };
                unread.push((
                    cluster,
                    Simd::detect().sum_terms(&masses, &chances, select_mass) / total_mass,
                ));
            }
            if !matches!(query.class, QueryClass::Sum(_)) {
                let omit_value = |(_, unread_share)| Requirement { unread_share, value_index: 0 };
                requirements.extend(unread.drain(..).map(omit_value));
            }
            let mut price = VALUE_MIN / mass;
            for value_index in 0..VALUE_COUNT {
                if unread.is_empty() {
                    break;
                }
                let selection = select_at_price(&prepared, &masses, price).0;
                let is_read = |(cluster, _): &mut (u32, f32)| match &selection {
                    Selection::Clusters(indexes, _) if value_index + 1 < VALUE_COUNT => {
                        indexes.binary_search(cluster).is_ok()
                    }
                    _ => true,
                };
                let read = unread.extract_if(.., is_read);
                requirements.extend(
                    read.map(|(_, unread_share)| Requirement { unread_share, value_index }),
                );
                price *= VALUE_STEP;
            }
            requirements
        })
    }
}

/// Returns the factors at which a probe misses the intended shares of the neighbors with `requirements`.
fn compute_factors(mut requirements: Vec<Requirement>, typical_value: f32) -> MassFactors {
    let count = requirements.len() as f32;
    requirements.sort_unstable_by(|a, b| a.unread_share.total_cmp(&b.unread_share));
    let share =
        requirements.get((MISSED_SHARE_MAX * count) as usize).map_or(1.0, |r| r.unread_share);
    let count_misses = |index| requirements.iter().filter(|r| r.value_index > index).count() as f32;
    let mut value = VALUE_MIN / typical_value;
    for index in 0..VALUE_COUNT {
        let [before, after] = [index, index + 1].map(count_misses);
        // A part of the step may suffice.
        let part = (before - MEAN_MISSED_SHARE * count) / (before - after).max(f32::MIN_POSITIVE);
        value *= 1.0 + (VALUE_STEP - 1.0) * part.clamp(0.0, 1.0);
    }
    let [share_min, share_max] = UNREAD_SHARE_RANGE;
    let miss_ratio = MISSED_SHARE_MAX / share.max(share_min).min(share_max);
    MassFactors { value, miss_ratio, isotropic_miss_ratio: 0.0 }
}

fn get_temperature(index: usize) -> f32 {
    (0..index).fold(TEMPERATURE_MIN, |temperature, _| temperature * TEMPERATURE_STEP)
}

fn sum_masses(masses: &[f32]) -> f32 {
    Simd::detect().sum_terms(masses, masses, |mass, _| mass)
}

/// Adds `key` to the `nearest`, and returns the squared distance below which a further one is added.
#[inline(never)]
fn add_neighbor(nearest: &mut BinaryHeap<u64>, key: u64) -> f32 {
    nearest.push(key);
    if nearest.len() > CALIBRATED_NEIGHBOR_COUNT {
        nearest.pop();
    }
    let last = nearest.peek().filter(|_| nearest.len() == CALIBRATED_NEIGHBOR_COUNT);
    last.map_or(f32::INFINITY, |&key| unpack_key(key).1)
}
