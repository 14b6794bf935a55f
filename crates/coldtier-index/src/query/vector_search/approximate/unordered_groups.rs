//! Completes the neighbors within a group of rows whose distances differ by far less than their estimates.
//!
//! The usual bounds expect ever more rows behind the last neighbor, so that a far estimate is seldom one.
//! In such a group every row is as likely a neighbor, whatever its estimate.

use super::{ApproximateSearch, LEADING_CANDIDATE_COUNT, Probes, Progress};
use crate::query::vector_search::candidates::{Candidate, CandidateCollector, CollectorLimits};

/// Estimates order the neighbors if the distances of the farther two thirds span this many standard errors.
const ORDERED_SPAN_MIN: f32 = 0.35;

/// Behind some nearer rows, a group shows in the scored rows: most are within this many standard errors of the
/// last neighbor, and they outnumber the neighbors.
const GROUP_RADIUS: f32 = 0.5;

/// The rows of a group share a feature with the query, and then have up to 1.6 times the standard error.
const GROUP_ERROR_COUNT: f32 = 4.0;

/// The units of a search exchange the distances of this many scored rows beyond the neighbors.
pub(in crate::query::vector_search) const SHARED_EXTRA_ROW_COUNT: usize = 256;

/// Reports whether estimates with the standard `error` cannot order the `neighbor_count` first of the ascending
/// squared `distances`. `scored_distances` are those of all scored rows.
pub(in crate::query::vector_search) fn are_neighbors_unordered(
    distances: &[f32],
    scored_distances: &[f32],
    neighbor_count: usize,
    error: f32,
) -> bool {
    let Some(last) = distances.get(neighbor_count - 1) else { return false };
    let offsets = scored_distances.iter().map(|distance| distance - last);
    let group_size = offsets.clone().filter(|offset| offset.abs() < GROUP_RADIUS * error).count();
    // A column with few matches is scored without estimates, however far its rows are.
    let near_count = offsets.filter(|&offset| offset < GROUP_ERROR_COUNT * error).count();
    group_size > neighbor_count.max(near_count / 2)
        || last - distances[neighbor_count / 3 - 1] < ORDERED_SPAN_MIN * error
}

/// Returns the mean standard error of the `neighbor_count` least `estimates`, which each have theirs.
pub(in crate::query::vector_search) fn compute_nearest_error(
    mut estimates: Vec<[f32; 2]>,
    neighbor_count: usize,
) -> f32 {
    if estimates.len() > neighbor_count {
        estimates.select_nth_unstable_by(neighbor_count, |a, b| a[0].total_cmp(&b[0]));
        estimates.truncate(neighbor_count);
    }
    estimates.iter().map(|[_, error]| error).sum::<f32>() / estimates.len().max(1) as f32
}

impl<'a> ApproximateSearch<'a> {
    /// Returns the sorted, unscored rows that may belong to the group of the neighbors, if those form one.
    pub(super) fn select_group_candidates(
        &self,
        probes: &Probes<'a>,
        progress: &Progress,
    ) -> Vec<Candidate> {
        let (count, error) = (progress.neighbor_count, progress.nearest_error);
        let distances = Vec::from_iter(self.iterate_squared_distances(progress).take(count));
        let has_group =
            are_neighbors_unordered(&distances, &progress.scored_distances, count, error);
        // A strict search has wide bounds already.
        if progress.is_strict() || !has_group {
            return Vec::new();
        }
        let bound = self.compute_distance_bound(progress);
        let limits = CollectorLimits::create_one_sided(GROUP_ERROR_COUNT);
        let mut collector = CandidateCollector::new(count, limits, bound, &progress.scored);
        for ((rows, probe), column_index) in self.rows.iter().zip(probes).zip(0..) {
            probe.iter().for_each(|probe| probe.scan_codes(rows, column_index, &mut collector));
        }
        // Most of the group has been scored, so further candidates than that are other rows.
        let scored_count: usize = progress.scored.iter().map(|rows| rows.len() as usize).sum();
        let mut candidates = collector.into_candidates().0;
        let count_errors = |candidate: &Candidate| (candidate.estimate - bound) / candidate.error;
        candidates.sort_by(|a, b| count_errors(a).total_cmp(&count_errors(b)));
        candidates.truncate(scored_count.max(count).min(LEADING_CANDIDATE_COUNT));
        candidates.sort_unstable_by_key(|candidate| (candidate.column_index, candidate.position));
        candidates
    }
}
