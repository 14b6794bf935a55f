//! Measures where the neighbors of sample queries rank, during the encoding pass.
//!
//! A row needs too little depth: its neighbors are its near duplicates, and real prose needed 1.3 to
//! 3.2 times its depth. A sum of unrelated rows is, like prose, far from every row, and prose needed
//! 0.7 to 1.5 times its depth. See `journal/vector-index.md`.

use std::iter::repeat_n;

use super::loader::{Parallelism, VectorLoader, select_sample};
use super::matrix::PointMatrix;
use super::points::Points;
use super::temperature::{ScoreHistogram, fit_temperature};
use crate::model::Result;
use crate::simd::{Simd, iterate_set_bits};
use crate::vector::depth::{DEPTH_MIN, NEIGHBOR_COUNTS, ProbeDepths};
use crate::vector::directory::{ClusterRanking, Directory, pack_key};
use crate::vector::neighbor_model::{FITTED_NEIGHBOR_COUNT, NeighborModel};
use crate::vector::space::add_scaled;

/// A multiple of 64.
const QUERY_COUNT: usize = 256;
const TERMS_PER_QUERY: usize = 4;
const NEIGHBOR_COUNT_MAX: usize = NEIGHBOR_COUNTS[NEIGHBOR_COUNTS.len() - 1];

/// The fraction of the sample queries' neighbors that the measured depth covers.
const COVERED_FRACTION: f32 = 0.98;

/// The margin for queries that are harder than the sample.
const DEPTH_FACTOR: f32 = 1.4;

/// The least growth of the depth when the neighbor count doubles. This is the growth that prose
/// needs; that of the sample queries is slower.
const DEPTH_GROWTH_MIN: f32 = 1.19;

/// The temperature of real queries, relative to that of sums and to that of rows. The first is the
/// least that was measured, and applies where duplicates make the rows too easy.
const SUM_TEMPERATURE_FACTOR: f32 = 1.1;
const ROW_TEMPERATURE_FACTOR: f32 = 1.05;

/// A sample query's index, and the key of a vector's distance and position.
pub(super) type Match = (usize, u64);

struct SampleQuery {
    /// The positions of the vectors that sum to the query, which do not count as its neighbors.
    term_positions: Vec<u32>,
    vector: Vec<f32>,
    /// The number of nearest neighbors that the calibration uses.
    neighbor_count: usize,
    /// Keys that include those of the nearest neighbors so far.
    neighbor_keys: Vec<u64>,
}

impl SampleQuery {
    /// Keeps the nearest neighbors, and returns the smallest removed key.
    fn trim_neighbors(&mut self) -> Option<u64> {
        self.neighbor_keys.get(self.neighbor_count)?;
        let key = *self.neighbor_keys.select_nth_unstable(self.neighbor_count).1;
        self.neighbor_keys.truncate(self.neighbor_count);
        Some(key)
    }
}

/// The result of a [`Calibrator`].
pub(super) struct Calibration {
    pub(super) depths: ProbeDepths,
    pub(super) model: Option<NeighborModel>,
}

/// Finds the true neighbors of sample queries, and how deep a search must probe to reach them.
pub(super) struct Calibrator {
    /// [`QUERY_COUNT`] sums of rows and then, for the model, as many single rows.
    queries: Vec<SampleQuery>,
    bit_count: usize,
    matrix: PointMatrix,
    /// For each query, a key that exceeds those of its nearest neighbors.
    key_bounds: Vec<u64>,
}

impl Calibrator {
    /// Draws sample queries from `clustered`, unless the segment is always scanned whole.
    pub(super) fn new(
        loader: &VectorLoader<'_>,
        clustered: &[u32],
        center: &[f32],
    ) -> Result<Self> {
        let sum_count = if clustered.len() > DEPTH_MIN as usize { QUERY_COUNT } else { 0 };
        let query_count = 2 * sum_count;
        let all_positions = Vec::from_iter(0..clustered.len() as u32);
        let positions = select_sample(&all_positions, sum_count * TERMS_PER_QUERY);
        let (size, mut queries) = (loader.bit_count, Vec::with_capacity(query_count));
        let create_query = |&query_index: &usize| -> Result<_> {
            let (term_count, neighbor_count) = match query_index < sum_count {
                true => (TERMS_PER_QUERY, NEIGHBOR_COUNT_MAX),
                false => (1, FITTED_NEIGHBOR_COUNT),
            };
            let get_position = |term| match query_index.checked_sub(sum_count) {
                None => positions[term * sum_count + query_index],
                Some(row_index) => positions[row_index * TERMS_PER_QUERY],
            };
            let term_positions: Vec<u32> = (0..term_count).map(get_position).collect();
            let indexes: Vec<_> = term_positions.iter().map(|&p| clustered[p as usize]).collect();
            let (terms, mut vector) = (loader.load_rotated(&indexes, center)?, vec![0.0; size]);
            for term in terms.chunks(size) {
                // This weight keeps the expected distance from the center.
                add_scaled(&mut vector, (term_count as f32).sqrt().recip(), term);
            }
            let query =
                SampleQuery { term_positions, vector, neighbor_count, neighbor_keys: Vec::new() };
            Ok((query, Points::from_vectors(&terms, size)))
        };
        let mut points = Points::with_capacity(size, query_count);
        let mut sample = Points::with_capacity(size, positions.len());
        for result in loader.parallelism.map_items(&Vec::from_iter(0..query_count), create_query) {
            let (query, terms) = result?;
            points.add_vector(&query.vector);
            if queries.len() < sum_count {
                sample.append_points(&terms);
            }
            queries.push(query);
        }
        let key_bounds = estimate_key_bounds(&queries, &points, &sample, clustered.len());
        Ok(Self {
            queries,
            bit_count: size,
            matrix: PointMatrix::new(&points, &points.list_indexes()),
            key_bounds,
        })
    }

    /// Returns the possible neighbors among the rotated `vectors`, which start at `first_position`.
    pub(super) fn find_matches(&self, vectors: &[f32], first_position: u32) -> Vec<Match> {
        let (mut matches, mut position) = (Vec::new(), first_position);
        if self.queries.is_empty() {
            return matches;
        }
        let points = Points::from_vectors(vectors, self.bit_count);
        self.matrix.visit_distances(
            &points,
            &points.list_indexes(),
            #[inline(always)]
            |distances| {
                let chunks =
                    distances.as_chunks::<64>().0.iter().zip(self.key_bounds.as_chunks::<64>().0);
                for (chunk_index, (distances, bounds)) in chunks.enumerate() {
                    let mut mask = 0;
                    for lane in 0..64 {
                        mask |=
                            u64::from(pack_key(distances[lane], position) < bounds[lane]) << lane;
                    }
                    for lane in iterate_set_bits(mask).map(|lane| lane as usize) {
                        matches
                            .push((chunk_index * 64 + lane, pack_key(distances[lane], position)));
                    }
                }
                position += 1;
            },
        );
        matches
    }

    pub(super) fn add_matches(&mut self, matches: Vec<Match>) {
        for (query_index, key) in matches {
            let (query, bound) =
                (&mut self.queries[query_index], &mut self.key_bounds[query_index]);
            if key < *bound && !query.term_positions.contains(&(key as u32)) {
                query.neighbor_keys.push(key);
            }
            if query.neighbor_keys.len() == 2 * query.neighbor_count {
                *bound = query.trim_neighbors().unwrap_or(*bound);
            }
        }
    }

    /// Fits the model once every vector was added.
    pub(super) fn fit_model(
        &self,
        directory: &Directory<'_>,
        cluster_sizes: &[u32],
        parallelism: Parallelism,
    ) -> Calibration {
        let create_unfitted = |depths| Calibration { depths, model: None };
        if self.queries.is_empty() {
            return create_unfitted(ProbeDepths::UNLIMITED);
        }
        let clusters = cluster_sizes.iter().zip(0..);
        let position_clusters =
            Vec::from_iter(clusters.flat_map(|(&size, index)| repeat_n(index, size as usize)));
        let measure_query =
            |query: &_| locate_neighbors(query, directory, cluster_sizes, &position_clusters);
        let (depths_by_query, histograms): (Vec<_>, Vec<_>) =
            parallelism.map_items(&self.queries, measure_query).into_iter().collect();
        let depths = compute_depths(&depths_by_query[..QUERY_COUNT]);
        if !depths.has_structure(cluster_sizes.iter().sum()) {
            return create_unfitted(depths);
        }
        let (sums, rows) = histograms.split_at(QUERY_COUNT);
        let temperature = (SUM_TEMPERATURE_FACTOR * fit_temperature(sums))
            .max(ROW_TEMPERATURE_FACTOR * fit_temperature(rows));
        let vectors = self.queries.iter().map(|query| &query.vector);
        let mut norms: Vec<_> = vectors.map(|x| Simd::detect().compute_dot_product(x, x)).collect();
        let query_norm = norms.select_nth_unstable_by(QUERY_COUNT, f32::total_cmp).1.sqrt();
        Calibration { depths, model: Some(NeighborModel { temperature, query_norm }) }
    }
}

fn compute_depths(depths_by_query: &[Vec<u32>]) -> ProbeDepths {
    let mut depth_min = DEPTH_MIN as f32;
    ProbeDepths(NEIGHBOR_COUNTS.map(|neighbor_count| {
        let nearest = depths_by_query.iter().flat_map(|all| all.iter().take(neighbor_count));
        let mut depths: Vec<u32> = nearest.copied().collect();
        let rank = (depths.len() as f32 * COVERED_FRACTION) as usize;
        let measured = *depths.select_nth_unstable(rank).1;
        let depth = depth_min.max(measured as f32 * DEPTH_FACTOR);
        depth_min = depth * DEPTH_GROWTH_MIN;
        depth as u32
    }))
}

/// Returns, for each neighbor of `query` from the nearest on, the number of rows in the clusters
/// that rank no lower than its own; and the histogram of the first [`FITTED_NEIGHBOR_COUNT`].
fn locate_neighbors(
    query: &SampleQuery,
    directory: &Directory<'_>,
    cluster_sizes: &[u32],
    position_clusters: &[u32],
) -> (Vec<u32>, ScoreHistogram) {
    let mut keys = query.neighbor_keys.clone();
    // Only these prefixes are used, so the order within them does not matter.
    const { assert!(FITTED_NEIGHBOR_COUNT == NEIGHBOR_COUNTS[0]) };
    let mut prefix = &mut keys[..];
    for count in NEIGHBOR_COUNTS.into_iter().rev() {
        if count < prefix.len() {
            prefix = prefix.select_nth_unstable(count).0;
        }
    }
    keys.truncate(query.neighbor_count);
    let scores = directory.score_clusters(&directory.create_tables(&query.vector));
    let mut locations = vec![(0, 0); cluster_sizes.len()];
    let (mut depth, mut histogram) = (0, ScoreHistogram::default());
    for (index, score) in ClusterRanking::new(&scores) {
        let size = cluster_sizes[index as usize];
        depth += size;
        let bucket = histogram.add_cluster(score, size as f32);
        locations[index as usize] = (depth, bucket);
    }
    let locate_key = |key: u64| locations[position_clusters[key as u32 as usize] as usize];
    for &key in keys.iter().take(FITTED_NEIGHBOR_COUNT) {
        histogram.add_neighbor(locate_key(key).1);
    }
    (keys.into_iter().map(|key| locate_key(key).0).collect(), histogram)
}

/// Bounds each query's neighbors among `row_count` rows by a quantile of its distances to `sample`,
/// with a margin of four standard deviations. Otherwise the first rows would all be matches.
fn estimate_key_bounds(
    queries: &[SampleQuery],
    points: &Points,
    sample: &Points,
    row_count: usize,
) -> Vec<u64> {
    let mut bounds = Vec::with_capacity(queries.len());
    PointMatrix::new(sample, &sample.list_indexes()).visit_distances(
        points,
        &points.list_indexes(),
        |distances| {
            let neighbor_count = queries[bounds.len()].neighbor_count;
            let expected_rank = (distances.len() * neighbor_count).div_ceil(row_count);
            let rank = expected_rank + 4 * (expected_rank.isqrt() + 1) + TERMS_PER_QUERY;
            let mut keys =
                Vec::from_iter(distances.iter().map(|&distance| pack_key(distance, u32::MAX)));
            bounds.push(*keys.select_nth_unstable(rank).1);
        },
    );
    bounds
}
