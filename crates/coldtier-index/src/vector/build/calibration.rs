//! Measures the probe depth of a segment with sample queries, during the encoding pass.

use super::loader::{VectorLoader, select_sample};
use super::points::Points;
use crate::model::Result;
use crate::vector::codes::LookupTables;
use crate::vector::depth::{DEPTH_MIN, NEIGHBOR_COUNTS, ProbeDepths};
use crate::vector::directory::{Directory, pack_key};
use crate::vector::simd::Simd;

const QUERY_COUNT: usize = 256;
const NEIGHBOR_COUNT_MAX: usize = NEIGHBOR_COUNTS[NEIGHBOR_COUNTS.len() - 1];

/// The fraction of the sample queries' neighbors that the measured depth covers.
const COVERED_FRACTION: f32 = 0.98;

/// Queries that differ in kind from the rows need more depth. For prose against code, recall@10 is
/// 0.96 with a factor of 2 and 0.98 with this one; see `journal/vector-index.md`.
const DEPTH_FACTOR: f32 = 3.5;

/// A sample query's index, and the key of a vector's distance and position.
pub(super) type Match = (usize, u64);

struct SampleQuery {
    /// The position of the vector that serves as the query, which is not its own neighbor.
    position: u32,
    tables: LookupTables,
    /// Keys that include those of the nearest neighbors so far.
    neighbor_keys: Vec<u64>,
    /// No greater key is among the nearest neighbors.
    key_max: u64,
}

impl SampleQuery {
    fn trim_neighbors(&mut self) {
        if self.neighbor_keys.len() > NEIGHBOR_COUNT_MAX {
            self.key_max = *self.neighbor_keys.select_nth_unstable(NEIGHBOR_COUNT_MAX).1;
            self.neighbor_keys.truncate(NEIGHBOR_COUNT_MAX);
        }
    }
}

/// Finds the true neighbors of sample queries, and how deep a search must probe to reach them.
pub(super) struct Calibrator {
    queries: Vec<SampleQuery>,
    points: Points,
}

impl Calibrator {
    /// Draws sample queries from `clustered`, unless the segment is always scanned whole.
    pub(super) fn new(
        loader: &VectorLoader<'_>,
        clustered: &[u32],
        center: &[f32],
    ) -> Result<Self> {
        let query_count = if clustered.len() > DEPTH_MIN as usize { QUERY_COUNT } else { 0 };
        let positions = select_sample(&Vec::from_iter(0..clustered.len() as u32), query_count);
        let indexes: Vec<u32> = positions.iter().map(|&p| clustered[p as usize]).collect();
        let vectors = loader.load_rotated(&indexes, center)?;
        let create_query = |(vector, position)| SampleQuery {
            position,
            tables: LookupTables::new(vector),
            neighbor_keys: Vec::new(),
            key_max: u64::MAX,
        };
        let queries = vectors.chunks(loader.bit_count).zip(positions).map(create_query).collect();
        Ok(Self { queries, points: Points::from_vectors(&vectors, loader.bit_count) })
    }

    /// Returns the possible neighbors among the rotated `vectors`, which start at `first_position`.
    pub(super) fn find_matches(&self, vectors: &[f32], first_position: u32) -> Vec<Match> {
        let mut matches = Vec::new();
        if self.queries.is_empty() {
            return matches;
        }
        let simd = Simd::detect();
        let points = Points::from_vectors(vectors, self.points.get_dimension_count());
        for (query_index, query) in self.queries.iter().enumerate() {
            let query_point = self.points.get_point(query_index as u32);
            for (point, position) in points.iterate_points().zip(first_position..) {
                let key = pack_key(point.compute_distance(query_point, simd), position);
                if key < query.key_max && position != query.position {
                    matches.push((query_index, key));
                }
            }
        }
        matches
    }

    pub(super) fn add_matches(&mut self, matches: Vec<Match>) {
        for (query_index, key) in matches {
            let query = &mut self.queries[query_index];
            if key < query.key_max {
                query.neighbor_keys.push(key);
            }
            if query.neighbor_keys.len() == 2 * NEIGHBOR_COUNT_MAX {
                query.trim_neighbors();
            }
        }
    }

    /// Returns the depths, once every vector was added, or `None` without sample queries.
    pub(super) fn compute_depths(
        self,
        directory: &Directory<'_>,
        cluster_sizes: &[u32],
    ) -> Option<ProbeDepths> {
        if self.queries.is_empty() {
            return None;
        }
        let measure_query = |query| measure_neighbor_depths(query, directory, cluster_sizes);
        let depths_by_query: Vec<Vec<u32>> = self.queries.into_iter().map(measure_query).collect();
        let mut depth = DEPTH_MIN;
        Some(ProbeDepths(NEIGHBOR_COUNTS.map(|neighbor_count| {
            let nearest = depths_by_query.iter().flat_map(|all| all.iter().take(neighbor_count));
            let mut depths: Vec<u32> = nearest.copied().collect();
            let rank = (depths.len() as f32 * COVERED_FRACTION) as usize;
            let measured = *depths.select_nth_unstable(rank).1;
            depth = depth.max((measured as f32 * DEPTH_FACTOR) as u32);
            depth
        })))
    }
}

/// Returns, for each neighbor of `query` from the nearest on, the number of rows in the clusters
/// that rank no lower than its own.
fn measure_neighbor_depths(
    mut query: SampleQuery,
    directory: &Directory<'_>,
    cluster_sizes: &[u32],
) -> Vec<u32> {
    let mut cluster_depths = vec![0; cluster_sizes.len()];
    let mut depth = 0;
    for cluster_index in directory.rank_clusters(&query.tables) {
        depth += cluster_sizes[cluster_index as usize];
        cluster_depths[cluster_index as usize] = depth;
    }
    query.trim_neighbors();
    query.neighbor_keys.sort_unstable();
    let get_depth = |&key: &u64| cluster_depths[directory.find_cluster(key as u32)];
    query.neighbor_keys.iter().map(get_depth).collect()
}
