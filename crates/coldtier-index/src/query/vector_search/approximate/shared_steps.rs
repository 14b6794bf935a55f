//! A unit's side of the [steps of a shared search](crate::query::vector_search::sharing).

use super::unordered_groups::SHARED_EXTRA_ROW_COUNT;
use super::{ApproximateSearch, Probes, Progress, create_goal};
use crate::model::Result;
use crate::query::vector_search::candidates::{Candidate, CollectorLimits};
use crate::query::vector_search::outlier_queries::bound_omitted_error;
use crate::query::vector_search::probe::select_modeled_clusters;
use crate::query::vector_search::sharing::{
    Peers, ScoredRow, Thresholds, UnitDistances, UnitEstimates, create_foreign_candidates,
    list_estimates,
};
use crate::query::vector_search::{Neighbor, retain_nearest};
use crate::vector::distance::ZERO_VECTOR_DISTANCE;
use crate::vector::space::convert_to_squared_distance;

impl<'a> ApproximateSearch<'a> {
    pub(super) async fn share_estimates(
        &self,
        peers: &Peers,
        candidates: &[Candidate],
        match_count: usize,
    ) -> Thresholds {
        let create_report = || UnitEstimates {
            estimates: list_estimates(candidates),
            match_count: match_count as u64,
            is_filtered: self.rows.iter().any(|rows| rows.column.is_filtered),
        };
        peers.exchange_estimates(create_report).await
    }

    /// Reports the first scored rows and the `unscored` candidates. It completes only if the search must
    /// continue, and `progress` then has the neighbors of the other units.
    ///
    /// Unless the unit has read more clusters or had no threshold, `thresholds` has the squared distances up
    /// to which it has checked its unread clusters and listed its candidates.
    pub(super) async fn share_distances(
        &self,
        (peers, Thresholds { distance_max, .. }): (&Peers, Thresholds),
        probes: &mut Probes<'a>,
        progress: &mut Progress,
        unscored: &[Candidate],
        thresholds: Option<[f32; 2]>,
    ) -> Result<()> {
        let mut verified_distance = f32::NEG_INFINITY;
        if let Some([probed_distance, listed_distance]) =
            thresholds.filter(|_| !progress.is_strict() && !self.needs_final_steps(probes))
        {
            self.add_equal_vectors(probes, progress, None).await?;
            let goal = create_goal(self.search);
            let is_probe_sufficient = distance_max.is_finite()
                && select_modeled_clusters(probes, self.rows, goal, distance_max, false).is_none();
            let probed_distance = if is_probe_sufficient { distance_max } else { probed_distance };
            verified_distance =
                probed_distance.min(listed_distance).min(self.find_unordered_distance(progress));
        }
        let farther_rows = progress.take_farther_rows();
        let convert_neighbor = |neighbor: &Neighbor| {
            let estimate = progress.estimates.iter().find(|pair| pair.0 == *neighbor);
            ScoredRow {
                address: peers.locate_row(neighbor.segment_index, neighbor.ordinal),
                distance: neighbor.distance,
                squared_distance: convert_to_squared_distance(
                    self.search.metric,
                    neighbor.distance,
                ),
                digest: neighbor.digest,
                squared_error: estimate.map_or(0.0, |pair| self.square_error(pair)),
            }
        };
        let error_count = CollectorLimits::FURTHER.lower_error_count;
        let mut unscored = list_estimates(unscored);
        unscored.retain(|[estimate, error]| estimate - error_count * error <= distance_max);
        let neighbors = progress.neighbors.iter().take(progress.neighbor_count);
        let report = UnitDistances {
            rows: neighbors.chain(&farther_rows).map(convert_neighbor).collect(),
            verified_distance,
            unscored,
            trusts_estimates: progress.trusts_estimates(),
            is_settled: verified_distance >= distance_max,
            has_remaining_clusters: probes.iter().flatten().any(|p| p.has_remaining_clusters()),
        };
        let foreign = peers.exchange_distances(report).await;
        let convert_distance =
            |row: &(f64, _)| convert_to_squared_distance(self.search.metric, row.0);
        progress.scored_distances.extend(foreign.neighbors.iter().map(convert_distance));
        progress.neighbors.extend((0..).zip(foreign.neighbors).map(Neighbor::create_foreign));
        retain_nearest(&mut progress.neighbors, progress.neighbor_count);
        progress.foreign_candidates = create_foreign_candidates(&foreign.unscored);
        progress.error_factor = progress.error_factor.max(foreign.error_factor);
        Ok(())
    }

    /// Reports whether a verified search has further work, which needs the distance of the last neighbor.
    fn needs_final_steps(&self, probes: &Probes<'a>) -> bool {
        self.iterate_probes_without_digests(probes).next().is_some()
            || (probes.iter().flatten())
                .any(|p| p.has_remaining_clusters() || bound_omitted_error(&p.query).is_some())
    }

    /// Returns the least squared distance of rows that a report cannot list in order: ties, which need
    /// their ids, and zero vectors.
    fn find_unordered_distance(&self, progress: &Progress) -> f32 {
        let ties =
            progress.neighbors.windows(2).filter(|pair| pair[0].distance == pair[1].distance);
        let has_zeros = (self.rows.iter())
            .any(|rows| rows.get_zero_start() < rows.column.index.get_vector_count());
        let distances =
            ties.map(|pair| pair[0].distance).chain(has_zeros.then_some(ZERO_VECTOR_DISTANCE));
        convert_to_squared_distance(self.search.metric, distances.fold(f64::INFINITY, f64::min))
    }
}

impl Progress {
    /// Returns the nearest unreported rows beyond the neighbors, in ascending order.
    fn take_farther_rows(&mut self) -> Vec<Neighbor> {
        let mut rows = self.unreported_rows.take().unwrap_or_default();
        rows.retain(|row| self.neighbors.last().is_some_and(|last| row.distance > last.distance));
        retain_nearest(&mut rows, SHARED_EXTRA_ROW_COUNT);
        rows.truncate(SHARED_EXTRA_ROW_COUNT);
        rows
    }
}
