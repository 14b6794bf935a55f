//! Measures the probe depth of a segment with sample queries, during the encoding pass.
//!
//! A row is too easy a query: its neighbors are its near duplicates, and real prose needed 1.3 to
//! 3.2 times its depth. A sum of unrelated rows is, like prose, far from every row, and prose needed
//! 0.7 to 1.5 times its depth. See `journal/vector-index.md`.

use super::loader::{Parallelism, VectorLoader, select_sample};
use super::matrix::PointMatrix;
use super::points::Points;
use crate::model::Result;
use crate::vector::codes::LookupTables;
use crate::vector::depth::{DEPTH_MIN, NEIGHBOR_COUNTS, ProbeDepths};
use crate::vector::directory::{Directory, pack_key};
use crate::vector::simd::iterate_set_bits;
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

/// A sample query's index, and the key of a vector's distance and position.
pub(super) type Match = (usize, u64);

struct SampleQuery {
    /// The positions of the vectors that sum to the query, which do not count as its neighbors.
    term_positions: [u32; TERMS_PER_QUERY],
    tables: LookupTables,
    /// Keys that include those of the nearest neighbors so far.
    neighbor_keys: Vec<u64>,
}

impl SampleQuery {
    /// Keeps the nearest neighbors, and returns the smallest removed key.
    fn trim_neighbors(&mut self) -> Option<u64> {
        self.neighbor_keys.get(NEIGHBOR_COUNT_MAX)?;
        let key = *self.neighbor_keys.select_nth_unstable(NEIGHBOR_COUNT_MAX).1;
        self.neighbor_keys.truncate(NEIGHBOR_COUNT_MAX);
        Some(key)
    }
}

/// Finds the true neighbors of sample queries, and how deep a search must probe to reach them.
pub(super) struct Calibrator {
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
        let query_count = if clustered.len() > DEPTH_MIN as usize { QUERY_COUNT } else { 0 };
        let all_positions = Vec::from_iter(0..clustered.len() as u32);
        let positions = select_sample(&all_positions, query_count * TERMS_PER_QUERY);
        let (size, mut queries) = (loader.bit_count, Vec::with_capacity(query_count));
        let create_query = |&query_index: &usize| -> Result<_> {
            let term_positions =
                std::array::from_fn(|term| positions[term * query_count + query_index]);
            let indexes = term_positions.map(|position| clustered[position as usize]);
            let (terms, mut vector) = (loader.load_rotated(&indexes, center)?, vec![0.0; size]);
            for term in terms.chunks(size) {
                // This weight keeps the expected distance from the center.
                add_scaled(&mut vector, (TERMS_PER_QUERY as f32).sqrt().recip(), term);
            }
            let tables = LookupTables::new(&vector);
            let query = SampleQuery { term_positions, tables, neighbor_keys: Vec::new() };
            Ok((query, vector, Points::from_vectors(&terms, size)))
        };
        let mut points = Points::with_capacity(size, query_count);
        let mut sample = Points::with_capacity(size, positions.len());
        for result in loader.parallelism.map_items(&Vec::from_iter(0..query_count), create_query) {
            let (query, vector, terms) = result?;
            queries.push(query);
            points.add_vector(&vector);
            sample.append(&terms);
        }
        let key_bounds = estimate_key_bounds(&points, &sample, clustered.len());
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
            if query.neighbor_keys.len() == 2 * NEIGHBOR_COUNT_MAX {
                *bound = query.trim_neighbors().unwrap_or(*bound);
            }
        }
    }

    /// Returns the depths, once every vector was added, or `None` without sample queries.
    pub(super) fn compute_depths(
        self,
        directory: &Directory<'_>,
        cluster_sizes: &[u32],
        parallelism: Parallelism,
    ) -> Option<ProbeDepths> {
        if self.queries.is_empty() {
            return None;
        }
        let measure_query = |query: &_| measure_neighbor_depths(query, directory, cluster_sizes);
        let depths_by_query = parallelism.map_items(&self.queries, measure_query);
        let mut depth_min = DEPTH_MIN as f32;
        Some(ProbeDepths(NEIGHBOR_COUNTS.map(|neighbor_count| {
            let nearest = depths_by_query.iter().flat_map(|all| all.iter().take(neighbor_count));
            let mut depths: Vec<u32> = nearest.copied().collect();
            let rank = (depths.len() as f32 * COVERED_FRACTION) as usize;
            let measured = *depths.select_nth_unstable(rank).1;
            let depth = depth_min.max(measured as f32 * DEPTH_FACTOR);
            depth_min = depth * DEPTH_GROWTH_MIN;
            depth as u32
        })))
    }
}

/// Returns, for each neighbor of `query` from the nearest on, the number of rows in the clusters
/// that rank no lower than its own.
fn measure_neighbor_depths(
    query: &SampleQuery,
    directory: &Directory<'_>,
    cluster_sizes: &[u32],
) -> Vec<u32> {
    let mut cluster_depths = vec![0; cluster_sizes.len()];
    let mut depth = 0;
    for cluster_index in directory.rank_clusters(&query.tables) {
        depth += cluster_sizes[cluster_index as usize];
        cluster_depths[cluster_index as usize] = depth;
    }
    let mut keys = query.neighbor_keys.clone();
    keys.sort_unstable();
    let get_depth = |&key: &u64| cluster_depths[directory.find_cluster(key as u32)];
    keys.iter().take(NEIGHBOR_COUNT_MAX).map(get_depth).collect()
}

/// Bounds each query's neighbors among `row_count` rows by a quantile of its distances to `sample`,
/// with a margin of four standard deviations. Otherwise the first rows would all be matches.
fn estimate_key_bounds(queries: &Points, sample: &Points, row_count: usize) -> Vec<u64> {
    let (indexes, mut bounds) = (sample.list_indexes(), Vec::new());
    let expected_rank = (indexes.len() * NEIGHBOR_COUNT_MAX).div_ceil(row_count.max(1));
    let rank = expected_rank + 4 * (expected_rank.isqrt() + 1) + TERMS_PER_QUERY;
    PointMatrix::new(sample, &indexes).visit_distances(
        queries,
        &queries.list_indexes(),
        |distances| {
            let mut keys =
                Vec::from_iter(distances.iter().map(|&distance| pack_key(distance, u32::MAX)));
            bounds.push(*keys.select_nth_unstable(rank).1);
        },
    );
    bounds
}
