//! Adds the candidates of the [short codes](crate::query::vector_search::short_scan) to those of a round.

use super::{ApproximateSearch, Probes, Progress};
use crate::model::Result;
use crate::plan::try_join_all;
use crate::query::vector_search::candidates::{Candidate, CandidateCollector, CollectorLimits};

/// With more candidates for each neighbor, a further round for the full codes costs less than their rows.
const CANDIDATE_RATIO_MAX: usize = 100;

/// A later pass omits the rows within this many standard errors of its bound. They are too unlikely to be
/// neighbors for a further round.
const TOLERATED_ERROR_COUNT: f32 = 0.7;

impl<'a> ApproximateSearch<'a> {
    /// Returns the unscored rows whose short codes may be within the squared `distance`. If they are too many,
    /// it returns `None`, and `probes` have the full codes instead.
    pub(super) async fn select_short_candidates(
        &self,
        probes: &mut Probes<'a>,
        progress: &mut Progress,
        distance: f32,
    ) -> Result<Option<Vec<Candidate>>> {
        // The estimates need no margin, unless the search has widened that of the full codes.
        let usual_count = CollectorLimits::FIRST.lower_error_count;
        let mut error_count = progress.widen_bound(usual_count) - usual_count;
        if let Some([scored_distance, scored_error_count]) = progress.short_bounds {
            if distance <= scored_distance && error_count <= scored_error_count {
                return Ok(Some(Vec::new()));
            }
            progress.short_bounds = Some([distance, error_count]);
            error_count -= TOLERATED_ERROR_COUNT;
        }
        progress.short_bounds.get_or_insert([distance, error_count]);
        let (count, limits) =
            (progress.neighbor_count, CollectorLimits::create_one_sided(error_count));
        let mut collector = CandidateCollector::new(count, limits, distance, &progress.scored);
        for ((rows, probe), column_index) in self.rows.iter().zip(&*probes).zip(0..) {
            probe
                .iter()
                .for_each(|probe| probe.scan_short_codes(rows, column_index, &mut collector));
        }
        let (candidates, threshold) = collector.into_candidates();
        let is_excessive = threshold < distance || candidates.len() > CANDIDATE_RATIO_MAX * count;
        if !is_excessive {
            return Ok(Some(candidates));
        }
        let probes = probes.iter_mut().zip(self.rows);
        let reads =
            probes.filter_map(|(probe, rows)| Some(probe.as_mut()?.replace_short_codes(rows)));
        try_join_all(Vec::from_iter(reads)).await?;
        Ok(None)
    }
}

/// Adds `others` to the sorted `candidates`. A row of the residual lists keeps the estimate of its full code.
pub(super) fn merge_candidates(candidates: &mut Vec<Candidate>, others: Vec<Candidate>) {
    if !others.is_empty() {
        candidates.extend(others);
        candidates.sort_by_key(|candidate| (candidate.column_index, candidate.position));
        candidates.dedup_by_key(|candidate| (candidate.column_index, candidate.position));
    }
}
