//! The coordinator's side of a shared search: it turns the reports of all units into bounds.

use rustc_hash::FxHashSet;

use super::{
    Estimate, ForeignRows, ReportContents, ScoredRow, SearchBounds, SearchReport, SearchStep,
    Thresholds, UnitDistances, UnitEstimates, create_foreign_candidates,
};
use crate::model::SearchDepth;
use crate::query::rank::RankedRow;
use crate::query::vector_search::approximate::unordered_groups::{
    SHARED_EXTRA_ROW_COUNT, are_neighbors_unordered, compute_nearest_error,
};
use crate::query::vector_search::approximate::{
    CHANCE_ERROR_FACTOR_MAX, INFORMATIVE_CANDIDATE_SHARE_MAX, UnscoredTest,
    compute_dense_error_count, has_many_ties,
};
use crate::query::vector_search::candidates::CollectorLimits;
use crate::query::vector_search::row_selection::price_separate_rows;
use crate::query::vector_search::selection::Goal;

/// [`Thresholds::distance_max`] assumes that each estimate is too low by this many standard errors.
const DISTANCE_MAX_ERROR_COUNT: f32 = 2.0;

/// The rows are a small part of the requests of several units, so this many times fewer neighbors may be
/// dropped for their cost. At 5M rows that gains half a point of recall for 3% of the requests.
const ROW_DEPTH_FACTOR: f32 = 3.0;

/// The latest output of a unit.
pub(in crate::query) enum UnitProgress {
    Reported(SearchReport),
    /// Its nearest rows, with ties in ascending order of id.
    Finished(Vec<RankedRow>),
}

impl UnitProgress {
    /// Returns the rows of a unit that needs no further task.
    pub(in crate::query) fn into_rows(self) -> Vec<RankedRow> {
        let convert_row = |&ScoredRow { address, distance, .. }: &ScoredRow| RankedRow {
            address,
            score: distance,
            score_remainder: 0.0,
        };
        match self {
            Self::Finished(rows) => rows,
            unit => unit.get_distances().iter().flat_map(|r| &r.rows).map(convert_row).collect(),
        }
    }

    /// Returns the memory of the report, and of the copies that [`Reduction::answer_step`] makes.
    pub(in crate::query) fn estimate_memory(&self) -> usize {
        match self.get_report().map(|report| &report.contents) {
            Some(ReportContents::Estimates(report)) => 3 * size_of_val(report.estimates.as_slice()),
            Some(ReportContents::Distances(UnitDistances { rows, unscored, .. })) => {
                2 * (size_of_val(rows.as_slice()) + size_of_val(unscored.as_slice()))
            }
            None => 0,
        }
    }

    fn get_report(&self) -> Option<&SearchReport> {
        let Self::Reported(report) = self else { return None };
        Some(report)
    }

    fn get_distances(&self) -> Option<&UnitDistances> {
        let ReportContents::Distances(report) = &self.get_report()?.contents else { return None };
        Some(report)
    }
}

/// The state of one search at its coordinator.
pub(in crate::query) struct Reduction {
    goal: Goal,
    bounds: SearchBounds,
    /// The mean standard error of the nearest estimates of all units.
    nearest_error: f32,
}

impl Reduction {
    pub(in crate::query) fn new(top_k: usize, depth: SearchDepth) -> Self {
        Self { goal: Goal::new(top_k, depth), bounds: SearchBounds::default(), nearest_error: 0.0 }
    }

    /// Answers the earliest step at which one of `units` waits. Returns the index and the bounds of each
    /// unit that continues, or none if the search has ended.
    pub(in crate::query) fn answer_step(
        &mut self,
        units: &[UnitProgress],
    ) -> Vec<(usize, SearchBounds)> {
        let reports = (0..).zip(units).filter_map(|(index, u)| Some((index, u.get_report()?)));
        let steps = reports.clone().map(|(_, report)| report.step);
        let Some(step) = steps.filter(|&step| Some(step) > self.bounds.step).min() else {
            return Vec::new();
        };
        let (reports, mut estimates) = (reports.filter(|(_, r)| r.step == step), Vec::new());
        for (_, report) in reports.clone() {
            if let ReportContents::Estimates(report) = &report.contents {
                estimates.push(report);
            }
        }
        self.bounds.step = Some(step);
        match step {
            SearchStep::Estimates => {
                self.bounds.thresholds = self.derive_thresholds(&estimates);
                let estimates =
                    estimates.iter().flat_map(|r| r.estimates.iter().copied()).collect();
                self.nearest_error = compute_nearest_error(estimates, self.goal.neighbor_count);
            }
            SearchStep::Distances => return self.verify_result(units),
        }
        reports.map(|(index, _)| (index, self.bounds.clone())).collect()
    }

    fn derive_thresholds(&self, reports: &[&UnitEstimates]) -> Thresholds {
        let estimates = Vec::from_iter(reports.iter().flat_map(|r| r.estimates.iter().copied()));
        let (count, limits) = (self.goal.neighbor_count, CollectorLimits::FIRST);
        let row_goal =
            Goal { depth: SearchDepth(self.goal.depth.0 * ROW_DEPTH_FACTOR), ..self.goal };
        let find_upper_bound = |error_count: f32| {
            let mut bounds = Vec::from_iter(estimates.iter().map(|e| e[0] + error_count * e[1]));
            match bounds.len() >= count {
                true => bounds
                    .select_nth_unstable_by(count - 1, f32::total_cmp)
                    .1
                    .max(f32::MIN_POSITIVE),
                false => f32::INFINITY,
            }
        };
        let select_candidates = |threshold: f32| {
            let is_near = |e: &Estimate| e[0] - limits.lower_error_count * e[1] <= threshold;
            Vec::from_iter(estimates.iter().copied().filter(is_near))
        };
        let candidate_count = select_candidates(find_upper_bound(limits.upper_error_count)).len();
        let error_count =
            limits.upper_error_count + compute_dense_error_count(candidate_count, count);
        let candidate_distance = find_upper_bound(error_count);
        let candidates = create_foreign_candidates(&select_candidates(candidate_distance));
        let match_count: u64 = reports.iter().map(|report| report.match_count).sum();
        let is_filtered = reports.iter().any(|report| report.is_filtered);
        Thresholds {
            candidate_distance,
            distance_max: find_upper_bound(error_count.max(DISTANCE_MAX_ERROR_COUNT)),
            row_price: price_separate_rows(&candidates, row_goal, is_filtered),
            are_estimates_uninformative: candidates.len() as f32
                > INFORMATIVE_CANDIDATE_SHARE_MAX * match_count as f32,
        }
    }

    /// Returns the units that may have an unscored row within the last neighbor of all units.
    fn verify_result(&self, units: &[UnitProgress]) -> Vec<(usize, SearchBounds)> {
        let count = self.goal.neighbor_count;
        let reports = (0..).zip(units).filter_map(|(index, u)| Some((index, u.get_distances()?)));
        let mut rows = Vec::from_iter(
            reports.clone().flat_map(|(index, r)| r.rows.iter().map(move |row| (index, row))),
        );
        rows.sort_by(|a, b| a.1.distance.total_cmp(&b.1.distance));
        rows.truncate(count + SHARED_EXTRA_ROW_COUNT);
        let scored_distances = Vec::from_iter(rows.iter().map(|(_, row)| row.squared_distance));
        let farther_rows = rows.split_off(count.min(rows.len()));
        let distances = &scored_distances[..rows.len()];

        // The copies of a vector have one error.
        let mut digests = FxHashSet::default();
        let (distinct_rows, copies): (Vec<&ScoredRow>, Vec<_>) =
            rows.iter().map(|(_, row)| *row).partition(|row| digests.insert(row.digest));
        let error_sum: f32 = distinct_rows.iter().map(|row| row.squared_error).sum();
        let error_factor = Some((error_sum / count as f32).sqrt())
            .filter(|&factor| factor > CHANCE_ERROR_FACTOR_MAX);
        let is_unreliable = error_factor.is_some() || has_many_ties(distances.to_vec(), count);
        let repeated_digests = FxHashSet::from_iter(copies.iter().filter_map(|row| row.digest));

        let test = UnscoredTest {
            goal: self.goal,
            last_distance: distances.get(count - 1).copied().unwrap_or(f32::INFINITY),
            median_distance: distances.get(count / 2 - 1).copied(),
            error_factor: 1.0,
            extra_error_count: 0.0,
            trusts_estimates: reports.clone().all(|(_, report)| report.trusts_estimates),
            has_equal_norms: false,
        };
        let list_unscored = |skipped_index| {
            let others = reports.clone().filter(|(index, _)| Some(*index) != skipped_index);
            Vec::from_iter(others.flat_map(|(_, report)| report.unscored.iter().copied()))
        };
        let are_negligible = test.are_negligible(&create_foreign_candidates(&list_unscored(None)));
        let is_unordered =
            are_neighbors_unordered(distances, &scored_distances, count, self.nearest_error);
        let must_continue = |(_, report): &(usize, &UnitDistances)| {
            is_unreliable
                || is_unordered
                || test.last_distance >= report.verified_distance
                || !(are_negligible
                    || test.are_excluded(&create_foreign_candidates(&report.unscored)))
        };
        let create_bounds = |(index, report): (usize, &UnitDistances)| {
            let neighbors = rows.iter().filter(|row| row.0 != index).map(|(_, row)| {
                let digest = row.digest.filter(|d| is_unreliable && repeated_digests.contains(d));
                (row.distance, digest)
            });
            let farther_rows = farther_rows.iter().filter(|row| row.0 != index);
            let foreign_rows = ForeignRows {
                neighbors: neighbors
                    .chain(farther_rows.map(|(_, row)| (row.distance, None)))
                    .collect(),
                unscored: list_unscored(Some(index)),
                error_factor: error_factor.unwrap_or(1.0),
            };
            let starts_whole_scan = report.has_remaining_clusters;
            let foreign_rows = foreign_rows.into();
            (index, SearchBounds { foreign_rows, starts_whole_scan, ..self.bounds.clone() })
        };
        reports.clone().filter(must_continue).map(create_bounds).collect()
    }
}
