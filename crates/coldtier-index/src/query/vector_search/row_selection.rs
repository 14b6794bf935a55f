//! Chooses the candidates whose rows are worth their requests.

use serde::{Deserialize, Serialize};

use super::candidates::Candidate;
use super::column::MatchingRows;
use super::probe::Probe;
use super::selection::Goal;
use crate::model::SearchDepth;
use crate::vector::VectorIndex;
use crate::vector::calibration::compute_typical_value;
use crate::vector::chance::{EXPONENT_MAX, NORMAL_SLOPE, compute_logistic, find_distance};
use crate::vector::extents::{Prices, REQUEST_COST, WeightedRange, select_ranges};

/// A row is worth a request of its own at this probability of being a neighbor.
const REQUEST_CHANCE: f32 = 0.15;

/// Whatever they cost, the dropped candidates are expected to hold at most this share of the neighbors.
const DROPPED_SHARE_MAX: f32 = 0.03;

/// Both rise by this factor behind a filter, whose neighbors are farther apart, and whose probe misses fewer.
const FILTERED_TOLERANCE: f32 = 4.0 / 3.0;

/// Above this many candidates for each neighbor, the predicted distance rises by this many standard errors.
const DENSE_CANDIDATE_RATIO: f32 = 8.0;
const DENSE_ERROR_COUNT: f32 = 1.3;

/// Returns the probability that the row of `candidate` is within the squared `distance`.
#[inline(always)]
pub(super) fn compute_chance(candidate: &Candidate, distance: f32, error_factor: f32) -> f32 {
    compute_logistic(
        NORMAL_SLOPE * (candidate.estimate - distance) / (error_factor * candidate.error),
    )
}

/// Says which rows are worth a request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RowPrice {
    /// The predicted squared distance of the last neighbor, and the standard errors that are added to it.
    distance: f32,
    margin: f32,
    /// The least probability of a row that is worth a request of its own.
    chance: f32,
}

impl RowPrice {
    /// Returns the highest price, and the neighbors that the dropped `candidates` may be expected to hold.
    fn new(candidates: &[Candidate], goal: Goal, is_filtered: bool) -> Option<(Self, f32)> {
        let count = goal.neighbor_count;
        let distance =
            (candidates.len() > count).then(|| predict_last_distance(candidates, count))?;
        // Among dense estimates, the least are partly the largest errors. The distance that the verification
        // finds is then greater, and it would ask for the dropped candidates.
        let is_dense = candidates.len() as f32 > DENSE_CANDIDATE_RATIO * count as f32;
        let margin = if is_dense { DENSE_ERROR_COUNT } else { 0.0 };
        let tolerance = if is_filtered { FILTERED_TOLERANCE } else { 1.0 };
        let price = Self { distance, margin, chance: tolerance * REQUEST_CHANCE / goal.depth.0 };
        Some((price, tolerance * DROPPED_SHARE_MAX * count as f32 / goal.depth.0))
    }

    fn weigh_candidate(self, candidate: &Candidate) -> f32 {
        compute_chance(candidate, self.distance + self.margin * candidate.error, 1.0)
    }

    /// Returns whether each of the sorted `candidates` is read.
    fn select_rows(self, candidates: &[Candidate], rows: &[MatchingRows<'_>]) -> Vec<bool> {
        let mut selection = Vec::with_capacity(candidates.len());
        for group in candidates.chunk_by(|a, b| a.column_index == b.column_index) {
            let column = rows[group[0].column_index as usize].column;
            let create_range = |candidate: &Candidate| WeightedRange {
                bytes: column.estimate_row_range(candidate.position),
                weight: self.weigh_candidate(candidate),
            };
            let request_cost = column.get_request_cost();
            let prices = Prices { request_cost, bytes_per_weight: request_cost / self.chance };
            selection.extend(match column.are_rows_free {
                true => vec![true; group.len()],
                false => select_ranges(&Vec::from_iter(group.iter().map(create_range)), prices),
            });
        }
        selection
    }

    /// Removes and returns those of the sorted `candidates` that are not worth their cost.
    pub(super) fn drop_candidates(
        self,
        candidates: &mut Vec<Candidate>,
        rows: &[MatchingRows<'_>],
    ) -> Vec<Candidate> {
        let selection = self.select_rows(candidates, rows);
        extract_unselected(candidates, &selection)
    }
}

/// Returns the price for the `candidates` of all units, as if each took a request.
pub(super) fn price_separate_rows(
    candidates: &[Candidate],
    goal: Goal,
    is_filtered: bool,
) -> Option<RowPrice> {
    let (price, mut remaining_weight) = RowPrice::new(candidates, goal, is_filtered)?;
    let mut weights = Vec::from_iter(candidates.iter().map(|c| price.weigh_candidate(c)));
    weights.sort_unstable_by(f32::total_cmp);
    let first_read = weights.into_iter().find(|weight| {
        remaining_weight -= weight;
        remaining_weight < 0.0
    });
    let chance = first_read.map_or(price.chance, |weight| weight.min(price.chance));
    (chance > 0.0).then_some(RowPrice { chance, ..price })
}

/// Removes and returns the unlikely ones among the sorted `candidates` that would cost a request.
pub(super) fn drop_costly_candidates(
    candidates: &mut Vec<Candidate>,
    rows: &[MatchingRows<'_>],
    probes: &[Option<Probe<'_>>],
    goal: Goal,
) -> Vec<Candidate> {
    let is_filtered = rows.iter().any(|rows| rows.column.is_filtered);
    let modeled =
        probes.iter().zip(rows).filter(|(p, _)| p.as_ref().is_some_and(Probe::is_modeled));
    let ratios = modeled.map(|(_, rows)| compute_relative_value(rows.column.index));
    let goal = Goal { depth: SearchDepth(goal.depth.0 * ratios.fold(1.0, f32::max)), ..goal };
    let Some((mut price, dropped_weight_max)) = RowPrice::new(candidates, goal, is_filtered) else {
        return Vec::new();
    };
    for _ in 0..4 {
        let selection = price.select_rows(candidates, rows);
        let dropped = candidates.iter().zip(&selection).filter(|(_, is_read)| !**is_read);
        if dropped.map(|(c, _)| price.weigh_candidate(c)).sum::<f32>() <= dropped_weight_max {
            return extract_unselected(candidates, &selection);
        }
        price.chance /= 2.0;
    }
    Vec::new()
}

/// Returns the requests that a neighbor is worth in `index`, relative to a small column. A probe of a large
/// one pays more for its last neighbors, so an unlikely row is the cheaper way to the same recall.
fn compute_relative_value(index: &VectorIndex) -> f32 {
    let value = compute_typical_value(index.get_clusters_length()) / index.get_request_cost();
    value / (compute_typical_value(0) / REQUEST_COST)
}

fn extract_unselected(candidates: &mut Vec<Candidate>, selection: &[bool]) -> Vec<Candidate> {
    // Equal vectors of a cluster have equal estimates, and only their ids order them.
    let kept = candidates.iter().zip(selection).filter(|(_, is_read)| **is_read);
    let mut estimates = Vec::from_iter(kept.map(|(c, _)| c.estimate.to_bits()));
    estimates.sort_unstable();
    let is_dropped = |c: &mut Candidate| estimates.binary_search(&c.estimate.to_bits()).is_err();
    candidates.extract_if(.., is_dropped).collect()
}

/// Returns the squared distance within which `count` of the more numerous `candidates` are expected.
fn predict_last_distance(candidates: &[Candidate], count: usize) -> f32 {
    let mut estimates = Vec::from_iter(candidates.iter().map(|candidate| candidate.estimate));
    let first = *estimates.select_nth_unstable_by(count - 1, f32::total_cmp).1;
    let extend = |[low, high]: [f32; 2], &Candidate { estimate, error, .. }: &Candidate| {
        [low.min(estimate - EXPONENT_MAX * error), high.max(estimate + EXPONENT_MAX * error)]
    };
    let sum_chances = |distance| {
        candidates.iter().fold([0.0; 2], |[sum, derivative], candidate| {
            let chance = compute_chance(candidate, distance, 1.0);
            [sum + chance, derivative + chance * (1.0 - chance) * NORMAL_SLOPE / candidate.error]
        })
    };
    find_distance(count as f32, candidates.iter().fold([first; 2], extend), first, sum_chances)
}
