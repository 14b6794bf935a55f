//! The first phase: the counts from which the weights of a score derive.
//!
//! They are integers, so their sums, and with them the bits of each score, do not depend on how the
//! segments are split into units. They come from the postings that the ranking reads anyway.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::task::create_mismatch_error;
use crate::model::Result;

/// The counts of live rows for each BM25 operand and filter of some scores, in depth-first order.
/// The tasks of all units share them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics(pub(super) Arc<[OperandStatistics]>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct OperandStatistics {
    /// The rows that have the attribute of a BM25 operand, and their tokens.
    pub(super) document_count: u64,
    pub(super) token_count: u64,
    /// The rows of each distinct token in ascending order, and then those of a prefix or a filter.
    pub(super) match_counts: Vec<u64>,
    /// Only from a unit, and only if the operand is a whole ranking of all live rows.
    pub(super) samples: Option<RowSamples>,
    /// No row of the result has a lower score. The coordinator derives it from the samples.
    pub(super) min_score: f64,
}

/// Live rows that probably have high BM25 scores, with what their scores derive from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RowSamples {
    /// `k1`, `b` and `k3`.
    pub(super) parameters: [f64; 3],
    /// For each distinct token, its count in the query.
    pub(super) query_frequencies: Vec<u32>,
    /// For each row, its length and then the frequency of each token.
    pub(super) rows: Vec<u32>,
}

impl Statistics {
    pub(super) fn get_operands_mut(&mut self) -> &mut [OperandStatistics] {
        if self.0.is_empty() { &mut [] } else { Arc::make_mut(&mut self.0) }
    }

    pub(super) fn take_operands(&mut self) -> impl Iterator<Item = OperandStatistics> {
        self.get_operands_mut().iter_mut().map(std::mem::take)
    }

    /// Adds the counts of another unit.
    pub(super) fn merge_counts(mut self, mut other: Self) -> Result<Self> {
        self.check_operands(other.0.iter())?;
        for (total, operand) in self.get_operands_mut().iter_mut().zip(other.take_operands()) {
            total.document_count += operand.document_count;
            total.token_count += operand.token_count;
            total.match_counts.iter_mut().zip(operand.match_counts).for_each(|(a, b)| *a += b);
            // Namespaces may differ in their parameters, and any subset of the samples is valid.
            match (&mut total.samples, operand.samples) {
                (None, samples) => total.samples = samples,
                (Some(total), Some(other))
                    if total.parameters == other.parameters
                        && total.query_frequencies == other.query_frequencies =>
                {
                    total.rows.extend(other.rows);
                }
                _ => {}
            }
        }
        Ok(self)
    }

    /// Fails unless `operands` have the same number of counts each.
    pub(super) fn check_operands<'a>(
        &'a self,
        operands: impl Iterator<Item = &'a OperandStatistics>,
    ) -> Result<()> {
        let get_length = |operand: &OperandStatistics| operand.match_counts.len();
        match self.0.iter().map(get_length).eq(operands.map(get_length)) {
            true => Ok(()),
            false => Err(create_mismatch_error("the operands and tokens of a score")),
        }
    }
}
