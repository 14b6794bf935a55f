//! Detects the queries for which the model of the distances in a cluster does not suffice.

use super::candidates::Candidate;
use super::column::MatchingRows;
use super::probe::Probe;

/// A query is an outlier at twice or half the distance from the center that any cluster has, or at
/// three times the distance from its neighbors that those have from their centroids.
const CENTER_SQUARED_DISTANCE_RATIO: f32 = 4.0;
const NEIGHBOR_SQUARED_DISTANCE_RATIO: f32 = 9.0;

/// Neighbors are scattered if more than this share of the clusters could hold one.
const SCATTERED_CLUSTER_SHARE_MIN: f32 = 1.0 / 3.0;

/// A neighbor is weak at this multiple of the query's squared distance from the center. For equal
/// norms, that is a cosine of 0.45, which a row can reach by its second subject alone.
const WEAK_SQUARED_DISTANCE_RATIO: f32 = 1.1;

/// One in this many neighbors suffices to show that they are scattered.
const NEIGHBORS_PER_SCATTERED_ROW: usize = 10;

/// Reports whether the query is an outlier for most matches, or for most of the nearest `candidates`.
///
/// The usual bounds hold for the mean of independent queries. But outliers of one kind have the same
/// neighbors, and miss the same ones.
pub(super) fn is_query_outlier(
    rows: &[MatchingRows<'_>],
    probes: &[Option<Probe<'_>>],
    candidates: &[Candidate],
    neighbor_count: usize,
) -> bool {
    let mut match_counts = [0; 2];
    for (rows, probe) in rows.iter().zip(probes) {
        let Some(Probe { query, .. }) = probe else { continue };
        let [offset_min, offset_max] = query.find_offset_range();
        let is_outlier = query.squared_norm > CENTER_SQUARED_DISTANCE_RATIO * offset_max
            || CENTER_SQUARED_DISTANCE_RATIO * query.squared_norm < offset_min;
        match_counts[usize::from(is_outlier)] += rows.count_clustered_matches();
    }
    let mut nearest = candidates.to_vec();
    nearest.sort_unstable_by(|a, b| a.estimate.total_cmp(&b.estimate));
    nearest.truncate(neighbor_count);
    let is_distant = |candidate: &&Candidate| {
        probes[candidate.column_index as usize].as_ref().is_some_and(|Probe { query, .. }| {
            let residual = query.estimate_squared_residual(candidate.scale);
            candidate.estimate > NEIGHBOR_SQUARED_DISTANCE_RATIO * residual
        })
    };
    match_counts[1] > match_counts[0]
        || 2 * nearest.iter().filter(is_distant).count() > nearest.len()
}

/// Reports whether the neighbors within the squared `distance` may be in any cluster of `probe`.
/// `found` has the position and the squared distance of those that are known.
///
/// A row whose second subject is that of the query is much nearer than the rest of its cluster, so no
/// score predicts it. Such rows are likely if one was found, and may win if the last neighbor is weak.
pub(super) fn are_neighbors_scattered(
    Probe { query, .. }: &Probe<'_>,
    found: impl Iterator<Item = (u32, f32)>,
    distance: f32,
    neighbor_count: usize,
) -> bool {
    if distance > WEAK_SQUARED_DISTANCE_RATIO * query.squared_norm {
        return true;
    }
    let (directory, scores) = (query.get_directory(), &query.cluster_scores);
    let compute_score_max = |(position, row_distance)| {
        scores[directory.find_cluster(position)] + distance - row_distance
    };
    let mut bounds = Vec::from_iter(found.filter(|row| row.1 <= distance).map(compute_score_max));
    bounds.sort_unstable_by(|a, b| b.total_cmp(a));
    bounds.get(neighbor_count / NEIGHBORS_PER_SCATTERED_ROW - 1).is_some_and(|score_max| {
        let cluster_count = scores.iter().filter(|&score| score <= score_max).count();
        cluster_count as f32 > SCATTERED_CLUSTER_SHARE_MIN * scores.len() as f32
    })
}
