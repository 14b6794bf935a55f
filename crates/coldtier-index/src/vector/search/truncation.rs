//! Detects a filter that removes the rows below some distance from the query.
//!
//! Without such a cutoff, the number of matches grows by a factor of e whenever the squared distance
//! grows by the temperature. The gap after the match of rank `i`, times `i / temperature`, is then a
//! standard exponential variable (Rényi, 1953). Behind a cutoff the gaps are far shorter, whatever
//! the number of matches ahead of it. See `journal/filters.md`.

use std::ops::RangeInclusive;

/// The lengths of the tested runs of gaps. Shorter runs occur too often by chance.
const GAP_COUNTS: RangeInclusive<usize> = 7..=12;

/// The number of distances beyond the last neighbor that the test uses, with a margin for duplicates.
pub(super) const EXTRA_DISTANCE_COUNT: usize = 2 * *GAP_COUNTS.end();

/// A run that is less probable than this indicates a cutoff. A false positive costs two rounds.
const RUN_PROBABILITY_MIN: f32 = 1e-3;

/// Reports whether a cutoff lies among the first `neighbor_count` of the sorted `squared_distances`.
pub(super) fn are_distances_truncated(
    squared_distances: &[f32],
    neighbor_count: usize,
    temperature: f32,
) -> bool {
    let gaps = squared_distances.windows(2).map(|pair| pair[1] - pair[0]).filter(|&gap| gap > 0.0);
    let gaps: Vec<_> = gaps.zip(1..).map(|(gap, rank)| gap * rank as f32 / temperature).collect();
    GAP_COUNTS.flat_map(|gap_count| gaps.windows(gap_count).take(neighbor_count)).any(|run| {
        // The probability that `n` gaps have at most this sum is below `sum^n / n!`.
        let sum: f32 = run.iter().sum();
        (1..=run.len()).map(|factor| sum / factor as f32).product::<f32>() < RUN_PROBABILITY_MIN
    })
}
