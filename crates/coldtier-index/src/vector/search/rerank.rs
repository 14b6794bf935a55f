//! Chooses the candidates whose probability of being a neighbor justifies reading their row.

use super::candidates::Candidate;
use super::column::MatchingRows;
use super::extents::{Prices, WeightedRange, select_ranges};
use crate::vector::neighbor_model::compute_decay;
use crate::vector::simd::Simd;

/// An isolated row is read if its chance exceeds the reciprocal of this.
const REQUESTS_PER_NEIGHBOR: f32 = 18.0;

/// Whatever they cost, the dropped candidates hold at most this expected share of the neighbors.
const MISSED_SHARE_MAX: f32 = 0.025;

/// The same share where a copy supplied the code of every match.
const COMPLETE_PROBE_MISSED_SHARE_MAX: f32 = 0.07;

/// The fall of the logarithm of the odds with each standard error.
const LOGISTIC_SLOPE: f32 = 1.7;

const BISECTION_COUNT: usize = 5;

/// Returns those of `candidates` whose benefit exceeds their read cost, by column and position.
pub(super) fn select_rerank_rows(
    rows: &[MatchingRows<'_>],
    mut candidates: Vec<Candidate>,
    neighbor_count: usize,
    is_probe_complete: bool,
) -> Vec<Candidate> {
    if candidates.len() <= neighbor_count {
        return candidates;
    }
    let compare = |a: &Candidate, b: &Candidate| a.estimate.total_cmp(&b.estimate);
    let last_estimate = candidates.select_nth_unstable_by(neighbor_count - 1, compare).1.estimate;
    candidates.sort_unstable_by_key(|candidate| (candidate.column_index, candidate.position));
    let threshold = estimate_last_distance(&candidates, last_estimate, neighbor_count);

    let create_range = |candidate: &Candidate| {
        let column = rows[candidate.column_index as usize].column;
        let is_required = candidate.estimate <= last_estimate || column.are_rows_free;
        let bytes = column.estimate_row_range(candidate.position);
        let segment_start = u64::from(candidate.column_index) << 48;
        WeightedRange {
            bytes: segment_start + bytes.start..segment_start + bytes.end,
            weight: if is_required { f32::INFINITY } else { compute_chance(candidate, threshold) },
        }
    };
    let request_cost = rows.iter().map(|rows| rows.column.get_request_cost()).fold(0.0, f32::max);
    let missed_share_max =
        if is_probe_complete { COMPLETE_PROBE_MISSED_SHARE_MAX } else { MISSED_SHARE_MAX };
    let prices = Prices {
        request_cost,
        bytes_per_weight: REQUESTS_PER_NEIGHBOR * request_cost,
        dropped_weight_max: missed_share_max * neighbor_count as f32,
        cost_max: f32::INFINITY,
    };
    let ranges: Vec<_> = candidates.iter().map(create_range).collect();
    let selection = select_ranges(&ranges, prices);
    // Equal vectors have equal estimates, and only their ids can order them.
    let selected = candidates.iter().zip(selection).filter(|(_, is_selected)| *is_selected);
    let mut estimates: Vec<_> =
        selected.map(|(candidate, _)| candidate.estimate.to_bits()).collect();
    estimates.sort_unstable();
    candidates.retain(|candidate| estimates.binary_search(&candidate.estimate.to_bits()).is_ok());
    candidates
}

/// Returns the distance within which `neighbor_count` of `candidates` are expected.
fn estimate_last_distance(candidates: &[Candidate], guess: f32, neighbor_count: usize) -> f32 {
    let mut step = 2.0 * candidates.iter().map(|candidate| candidate.error).fold(0.0, f32::max);
    Simd::detect().vectorize(
        #[inline(always)]
        || {
            (0..BISECTION_COUNT).fold(guess, |distance, _| {
                let count: f32 = candidates.iter().map(|c| compute_chance(c, distance)).sum();
                step *= 0.5;
                if count < neighbor_count as f32 { distance + step } else { distance - step }
            })
        },
    )
}

/// Returns the probability that `candidate` is within `distance`. The logistic distribution has longer
/// tails than the error, which allows for an inexact standard error.
#[inline(always)]
fn compute_chance(candidate: &Candidate, distance: f32) -> f32 {
    let deviation = (distance - candidate.estimate) / candidate.error.max(f32::MIN_POSITIVE);
    let odds = compute_decay(LOGISTIC_SLOPE * deviation.abs());
    (if deviation < 0.0 { odds } else { 1.0 }) / (1.0 + odds)
}
