//! Detects the queries for which the model of the distances in a cluster does not suffice.

use super::candidates::Candidate;
use super::column::MatchingRows;
use super::probe::Probe;
use crate::compat::projection::RETAINED_VARIANCE_SHARE_MIN;
use crate::vector::prepared::PreparedQuery;

/// A query is an outlier at twice or half the distance from the center that any cluster has, or at
/// three times the distance from its neighbors that those have from their centroids.
const CENTER_SQUARED_DISTANCE_RATIO: f32 = 4.0;
const NEIGHBOR_SQUARED_DISTANCE_RATIO: f32 = 9.0;

/// A projection does not fit a query of which it omits twice the share that it may omit of the rows.
const OMITTED_SHARE_MAX: f32 = 2.0 * (1.0 - RETAINED_VARIANCE_SHARE_MIN);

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

/// Returns the most standard errors by which the directions that projected codes omit can bring a row
/// nearer to `query`, unless the projection fits it.
///
/// The errors are calibrated for rows that are independent of the query in those directions. One that
/// shares a rare topic with it is not, so only the Cauchy-Schwarz inequality bounds their product.
pub(super) fn bound_omitted_error(query: &PreparedQuery<'_>) -> Option<f32> {
    let share = query.get_directory().compute_omitted_share(&query.rotated, OMITTED_SHARE_MAX);
    let product = (share * query.squared_norm).sqrt() * query.estimate_squared_residual(1.0).sqrt();
    (share >= OMITTED_SHARE_MAX).then(|| 2.0 * product / query.compute_unit_score_error())
}
