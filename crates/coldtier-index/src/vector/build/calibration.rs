//! Measures the probe depth of a segment with sample queries, during the encoding pass.
//!
//! A row is too easy a query: its neighbors are its near duplicates, and real prose needed 1.3 to
//! 3.2 times its depth. A sum of unrelated rows is, like prose, far from every row, and prose needed
//! 0.7 to 1.5 times its depth. See `journal/vector-index.md`.

use super::loader::{VectorLoader, select_sample};
use super::points::Points;
use crate::model::Result;
use crate::vector::codes::LookupTables;
use crate::vector::depth::{DEPTH_MIN, NEIGHBOR_COUNTS, ProbeDepths};
use crate::vector::directory::{Directory, pack_key};
use crate::vector::space::add_scaled;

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
        let all_positions = Vec::from_iter(0..clustered.len() as u32);
        let positions = select_sample(&all_positions, query_count * TERMS_PER_QUERY);
        let mut queries = Vec::with_capacity(query_count);
        let mut points = Points::with_capacity(loader.bit_count, query_count);
        for query_index in 0..query_count {
            let term_positions =
                std::array::from_fn(|term| positions[term * query_count + query_index]);
            let indexes = term_positions.map(|position| clustered[position as usize]);
            let mut vector = vec![0.0; loader.bit_count];
            for term in loader.load_rotated(&indexes, center)?.chunks(loader.bit_count) {
                // This weight keeps the expected distance from the center.
                add_scaled(&mut vector, (TERMS_PER_QUERY as f32).sqrt().recip(), term);
            }
            points.add_vector(&vector);
            let tables = LookupTables::new(&vector);
            queries.push(SampleQuery {
                term_positions,
                tables,
                neighbor_keys: Vec::new(),
                key_max: u64::MAX,
            });
        }
        Ok(Self { queries, points })
    }

    /// Returns the possible neighbors among the rotated `vectors`, which start at `first_position`.
    pub(super) fn find_matches(&self, vectors: &[f32], first_position: u32) -> Vec<Match> {
        let mut matches = Vec::new();
        if self.queries.is_empty() {
            return matches;
        }
        let points = Points::from_vectors(vectors, self.points.get_dimension_count());
        let indexes = points.list_indexes();
        for (query_index, query) in self.queries.iter().enumerate() {
            let query_point = self.points.get_point(query_index as u32);
            points.visit_distances(query_point, &indexes, |index, distance| {
                let position = first_position + index;
                let key = pack_key(distance, position);
                if key < query.key_max && !query.term_positions.contains(&position) {
                    matches.push((query_index, key));
                }
            });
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
