//! The first phase: the counts from which the weights of a score derive.
//!
//! They are integers, so their sums, and with them the bits of each score, do not depend on how the
//! segments are split into units. They come from the postings that the ranking reads anyway.

use serde::{Deserialize, Serialize};

use super::task::create_mismatch_error;
use crate::model::Result;

/// The counts of live rows for each BM25 operand and filter of some scores, in depth-first order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics(pub(super) Vec<OperandStatistics>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OperandStatistics {
    /// The rows that have the attribute of a BM25 operand, and their tokens.
    pub(super) document_count: u64,
    pub(super) token_count: u64,
    /// The rows of each distinct token in ascending order, and then those of a prefix or a filter.
    pub(super) match_counts: Vec<u64>,
}

impl Statistics {
    /// Adds the counts of another unit.
    pub(super) fn merge_counts(mut self, other: Self) -> Result<Self> {
        self.check_operands(other.0.iter())?;
        for (total, operand) in self.0.iter_mut().zip(other.0) {
            total.document_count += operand.document_count;
            total.token_count += operand.token_count;
            total.match_counts.iter_mut().zip(operand.match_counts).for_each(|(a, b)| *a += b);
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
