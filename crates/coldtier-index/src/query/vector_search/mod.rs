//! Nearest-neighbor search over all segments of a snapshot, as a read plan.
//!
//! | Round | Reads |
//! |---|---|
//! | first | the filter's bytes, and directories that are not in the root |
//! | next, or first if the root suffices to choose them | the codes |
//! | next | the rows whose estimates, within their error, may be among the nearest |
//! | further, if the [verification](approximate) fails | more codes and rows |
//! | further, if the search has missed a [copy](equal_vectors) of a neighbor | its row |

mod approximate;
mod candidates;
mod cluster_scan;
mod column;
mod compat;
mod copy_plan;
mod copy_scan;
mod equal_vectors;
mod mask;
mod match_counts;
mod outlier_queries;
mod probe;
mod row_selection;
mod scan_depth;
mod selection;
mod sharing;
#[cfg(test)]
mod tests;
mod ties;

use std::task::Poll;

use fixedbitset::FixedBitSet;
use futures::future::BoxFuture;

use self::approximate::{ApproximateSearch, probe_by_bounds};
use self::column::{Column, MatchingRows};
use self::probe::get_batch_length_max;
pub(super) use self::sharing::{Peers, Reduction, UnitProgress};
pub use self::sharing::{SearchBounds, SearchReport, SearchStep};
use crate::model::{AttributeId, DistanceMetric, Result, SearchDepth};
use crate::plan::{Reader, Retention, try_join_all};
use crate::segment::Snapshot;
use crate::vector::distance::ZERO_VECTOR_DISTANCE;
use crate::vector::key_filter::FilterSummary;
use crate::vector::space::{VectorClass, normalize_vector};

/// A nearest-neighbor query on one column.
#[derive(Clone, Copy, Debug)]
pub struct VectorSearch<'a> {
    /// The vector column.
    pub attribute_id: AttributeId,
    /// The query, with the dimension count of the column.
    pub vector: &'a [f32],
    /// The distance. Any but the column's own makes the search exact.
    pub metric: DistanceMetric,
    /// The number of neighbors.
    pub top_k: usize,
    /// Scores every matching row instead of the candidates from the index.
    pub is_exact: bool,
    /// The depth of an approximate search.
    pub depth: SearchDepth,
}

/// A result of [`search_vectors`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    /// The index in [`Snapshot::segments`].
    pub segment_index: usize,
    /// The row.
    pub ordinal: u32,
    /// The exact distance.
    pub distance: f64,
    /// The digest of the vector in an approximate search, if its row was read.
    pub(crate) digest: Option<u32>,
}

impl Neighbor {
    const FOREIGN_SEGMENT_INDEX: usize = usize::MAX;

    /// Returns a neighbor that another unit has found. It only bounds the search.
    fn create_foreign((ordinal, (distance, digest)): (u32, (f64, Option<u32>))) -> Self {
        Self { segment_index: Self::FOREIGN_SEGMENT_INDEX, ordinal, distance, digest }
    }

    fn is_foreign(&self) -> bool {
        self.segment_index == Self::FOREIGN_SEGMENT_INDEX
    }
}

/// A filter's summary, and the future of its live matches in each segment.
type PendingFilter<'a> = (&'a FilterSummary, BoxFuture<'a, Result<Vec<FixedBitSet>>>);

/// Returns the `top_k` nearest live rows, nearest first, and the further rows that tie with the
/// last. Of very many ties, it returns at least the `top_k` lowest ids.
pub async fn search_vectors(
    snapshot: &Snapshot,
    reader: &Reader,
    search: &VectorSearch<'_>,
) -> Result<Vec<Neighbor>> {
    search_filtered_vectors(snapshot, reader, search, None, None).await
}

/// Like [`search_vectors`], among the matches of `filter`, whose reads share a round with its own.
/// With `peers`, it may omit the rows that are beyond the `top_k` nearest of all units.
pub(super) async fn search_filtered_vectors(
    snapshot: &Snapshot,
    reader: &Reader,
    search: &VectorSearch<'_>,
    filter: Option<PendingFilter<'_>>,
    peers: Option<&Peers>,
) -> Result<Vec<Neighbor>> {
    let (summary, matches) = filter.unzip();
    let retention = peers.is_none().then(|| Retention::new(reader, get_batch_length_max() / 2));
    let columns = Column::open_all(snapshot, reader, search, summary, retention.as_ref())?;
    let mut query = search.vector.to_vec();
    let query_class = normalize_vector(search.metric, &mut query);
    let is_approximate = !search.is_exact
        && query_class == VectorClass::Quantizable
        && columns.iter().all(|column| column.index.header.vector_type.metric == search.metric);

    let read_matches = async {
        let Some(mut matches) = matches else { return Ok(None) };
        if let Poll::Ready(matches) = futures::poll!(&mut matches) {
            return matches.map(Some);
        }
        columns.iter().for_each(|column| column.request_index(is_approximate));
        matches.await.map(Some)
    };
    let probed_columns = if is_approximate && summary.is_some() { &columns[..] } else { &[] };
    let probes = probe_by_bounds(probed_columns, search, &query);
    let (matches, probes) = futures::try_join!(read_matches, probes)?;
    let rows = try_join_all(columns.iter().map(|column| {
        let matches = matches.as_ref().map(|matches| &matches[column.segment_index]);
        column.select_rows(matches, is_approximate)
    }))
    .await?;

    let is_zero = query_class == VectorClass::Zero;
    let mut neighbors = if is_approximate {
        ApproximateSearch { rows: &rows, search, query: &query, peers }
            .find_neighbors(probes)
            .await?
    } else if is_zero {
        Vec::new()
    } else {
        let positions = rows.iter().map(|rows| rows.list_scored_positions(0));
        score_positions(&rows, positions.collect(), search).await?
    };
    if neighbors.iter().filter(|n| n.distance < ZERO_VECTOR_DISTANCE).count() < search.top_k {
        for rows in &rows {
            let first_position = if is_zero { 0 } else { rows.get_zero_start() };
            add_zero_vectors(&mut neighbors, rows, first_position, search.top_k).await?;
        }
    }
    retain_nearest(&mut neighbors, search.top_k);
    neighbors.retain(|neighbor| !neighbor.is_foreign());
    Ok(neighbors)
}

/// Returns the nearest of the `positions` of each segment, by exact distance.
async fn score_positions(
    rows: &[MatchingRows<'_>],
    positions: Vec<Vec<u32>>,
    search: &VectorSearch<'_>,
) -> Result<Vec<Neighbor>> {
    let scored = rows.iter().zip(positions).map(|(rows, some)| rows.score_rows(some, search));
    let mut neighbors = try_join_all(scored).await?.concat();
    retain_nearest(&mut neighbors, search.top_k);
    Ok(neighbors)
}

/// Adds the matching rows from `first_position` on, whose distance is known without reading them.
async fn add_zero_vectors(
    neighbors: &mut Vec<Neighbor>,
    rows: &MatchingRows<'_>,
    first_position: u32,
    top_k: usize,
) -> Result<()> {
    let Column { segment_index, index, .. } = *rows.column;
    let positions = rows.list_positions(first_position..index.get_vector_count());
    let mut ordinals = rows.read_ordinals(positions).await?;
    rows.retain_lowest_ids(&mut ordinals, top_k, |&ordinal| ordinal).await?;
    let distance = ZERO_VECTOR_DISTANCE;
    neighbors.extend(ordinals.into_iter().map(|ordinal| Neighbor {
        segment_index,
        ordinal,
        distance,
        digest: None,
    }));
    Ok(())
}

/// Sorts `neighbors`, and keeps the first `top_k` and those that tie with the last of them.
fn retain_nearest(neighbors: &mut Vec<Neighbor>, top_k: usize) {
    if top_k == 0 {
        neighbors.clear();
    } else if top_k < neighbors.len() {
        let compare = |a: &Neighbor, b: &Neighbor| a.distance.total_cmp(&b.distance);
        let distance_max = neighbors.select_nth_unstable_by(top_k - 1, compare).1.distance;
        neighbors.retain(|neighbor| neighbor.distance <= distance_max);
    }
    // Distances are not negative, so they order like their bits.
    neighbors.sort_unstable_by_key(|n| (n.distance.to_bits(), n.segment_index, n.ordinal));
}
