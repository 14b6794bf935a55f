//! A score that the result of a BM25 ranking is known to reach, shared by all its units.
//!
//! By itself, each unit would search for its own best rows, most of which are not in the result. So
//! its statistics include [`RowSamples`] of its seeds. The coordinator scores them with the
//! statistics of all units, and the k-th score bounds the search of each unit without a further task.
//! It only excludes rows that are not in the result, so that does not depend on the units.

use super::bm25::Parameters;
use super::max_score::ROUNDING_MARGIN;
use crate::query::statistics::{OperandStatistics, RowSamples, Statistics};

/// Replaces the samples of the merged `statistics` with a lower bound of the score at `count`.
pub(in crate::query) fn derive_min_score(statistics: &mut Statistics, count: usize) {
    for operand in statistics.get_operands_mut() {
        let Some(samples) = operand.samples.take() else { continue };
        let mut scores = score_samples(&samples, operand);
        if (1..=scores.len()).contains(&count) {
            let score = *scores.select_nth_unstable_by(count - 1, |a, b| b.total_cmp(a)).1;
            operand.min_score = score / ROUNDING_MARGIN;
        }
    }
}

fn score_samples(samples: &RowSamples, statistics: &OperandStatistics) -> Vec<f64> {
    let parameters = Parameters::new(samples.parameters, statistics);
    let counts = samples.query_frequencies.iter().zip(&statistics.match_counts);
    let weights = Vec::from_iter(counts.map(|(&qf, &df)| parameters.compute_weight(qf.into(), df)));
    let score_row = |row: &[u32]| {
        let norm = parameters.intercept + parameters.slope * f64::from(row[0]);
        let terms = weights.iter().zip(&row[1..]).filter(|(_, frequency)| **frequency > 0);
        terms.map(|(weight, &tf)| weight * (f64::from(tf) / (f64::from(tf) + norm))).sum()
    };
    samples.rows.chunks_exact(1 + samples.query_frequencies.len()).map(score_row).collect()
}
