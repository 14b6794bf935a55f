//! What the indexes of a segment prove about a filter, and the checks that remain for stored rows.

use std::sync::Arc;

use super::pattern::Expression;
use super::prefix::PrefixCondition;
use super::revised::RevisedCondition;
use super::tokens::TokenCondition;
use crate::model::{AttributeId, Result, Value};
use crate::plan::Reader;
use crate::query::row_set::RowSet;
use crate::segment::Row;

/// The number of rows by which prefetching precedes their verification.
const PREFETCH_DISTANCE: usize = 4;

/// A filter's result on the indexes.
pub(super) enum IndexResult {
    Exact(RowSet),
    Bounded(Bounds),
}

/// A row matches if it is in `subset`, or if it is in `superset` and passes `check`.
pub(super) struct Bounds {
    pub(super) subset: RowSet,
    pub(super) superset: RowSet,
    pub(super) check: Check,
}

/// The inexact part of a filter. The exact operands of `And` are true for a row between its bounds,
/// and those of `Or` are false, so they are left out.
pub(super) enum Check {
    And(Vec<Bounds>),
    Or(Vec<Bounds>),
    Not(Box<Self>),
    Pattern(AttributeId, Arc<Expression>),
    Prefix(AttributeId, Arc<PrefixCondition>),
    Revised(AttributeId, Arc<RevisedCondition>),
    Sequence(AttributeId, Arc<TokenCondition>),
}

/// Stored rows and their ordinals.
#[derive(Clone, Copy)]
pub(super) struct RowBatch<'a> {
    pub(super) reader: &'a Reader,
    pub(super) ordinals: &'a [u32],
    pub(super) rows: &'a [Row<'a>],
}

impl IndexResult {
    pub(super) fn from_candidates(superset: RowSet, check: Check) -> Self {
        let subset = RowSet::create_empty(superset.get_capacity());
        Self::Bounded(Bounds { subset, superset, check })
    }

    /// Applies `combine` to the combined `exact` operands and the `bounded` ones.
    pub(super) fn from_operands(
        exact: RowSet,
        bounded: Vec<Bounds>,
        combine: fn(RowSet, &RowSet) -> RowSet,
        create_check: fn(Vec<Bounds>) -> Check,
    ) -> Self {
        if bounded.is_empty() {
            return Self::Exact(exact);
        }
        Self::Bounded(Bounds {
            subset: bounded.iter().map(|bounds| &bounds.subset).fold(exact.clone(), combine),
            superset: bounded.iter().map(|bounds| &bounds.superset).fold(exact, combine),
            check: create_check(bounded),
        })
    }

    pub(super) fn into_complement(self) -> Self {
        match self {
            Self::Exact(rows) => Self::Exact(rows.into_complement()),
            Self::Bounded(Bounds { subset, superset, check }) => Self::Bounded(Bounds {
                subset: superset.into_complement(),
                superset: subset.into_complement(),
                check: Check::Not(Box::new(check)),
            }),
        }
    }
}

impl Bounds {
    fn find_matches(&self, batch: RowBatch<'_>, candidates: RowSet) -> Result<RowSet> {
        batch.reader.check_cancellation()?;
        let proven = candidates.clone().into_intersection(&self.subset);
        let undecided = candidates.into_intersection(&self.superset).into_difference(&proven);
        Ok(self.check.find_matches(batch, undecided)?.into_union(&proven))
    }
}

impl Check {
    /// Returns those of `candidates` that pass. All of them must be in `batch`.
    pub(super) fn find_matches(&self, batch: RowBatch<'_>, candidates: RowSet) -> Result<RowSet> {
        let mut matches = RowSet::create_empty(candidates.get_capacity());
        match self {
            Self::And(operands) => {
                return operands.iter().try_fold(candidates, |rows, o| o.find_matches(batch, rows));
            }
            Self::Or(operands) => {
                for operand in operands {
                    let remaining = candidates.clone().into_difference(&matches);
                    matches = matches.into_union(&operand.find_matches(batch, remaining)?);
                }
            }
            Self::Not(check) => {
                let excluded = check.find_matches(batch, candidates.clone())?;
                return Ok(candidates.into_difference(&excluded));
            }
            Self::Pattern(attribute_id, expression) => {
                let rows = batch.select_rows(&candidates);
                matches.insert_rows(&expression.find_matches(
                    batch.reader,
                    *attribute_id,
                    &rows,
                )?);
            }
            Self::Prefix(attribute_id, condition) => {
                let is_match = |value: &Value| Ok(condition.matches_candidate(value));
                return batch.match_values(&candidates, *attribute_id, is_match);
            }
            Self::Revised(attribute_id, condition) => {
                let is_match = |value: &Value| condition.matches_candidate(batch.reader, value);
                return batch.match_values(&candidates, *attribute_id, is_match);
            }
            Self::Sequence(attribute_id, condition) => {
                let is_match = |value: &Value| condition.matches_candidate(batch.reader, value);
                return batch.match_values(&candidates, *attribute_id, is_match);
            }
        }
        Ok(matches)
    }

    /// Returns how many times the check may pass over the text of a row.
    pub(super) fn count_passes(&self) -> usize {
        match self {
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().map(|operand| operand.check.count_passes()).sum()
            }
            Self::Not(check) => check.count_passes(),
            Self::Pattern(..) | Self::Prefix(..) | Self::Revised(..) => 1,
            Self::Sequence(_, condition) => condition.count_sequences(),
        }
    }

    /// Returns the attribute that the check reads, unless there are several.
    pub(super) fn get_only_attribute(&self) -> Option<AttributeId> {
        match self {
            Self::And(operands) | Self::Or(operands) => {
                let ids = operands.iter().map(|operand| operand.check.get_only_attribute());
                ids.reduce(|left, right| left.filter(|_| left == right))?
            }
            Self::Not(check) => check.get_only_attribute(),
            Self::Pattern(attribute_id, _)
            | Self::Prefix(attribute_id, _)
            | Self::Revised(attribute_id, _)
            | Self::Sequence(attribute_id, _) => Some(*attribute_id),
        }
    }

    /// Reports whether most rows between the bounds usually pass, as with the trigrams of a literal.
    pub(super) fn is_likely_to_pass(&self) -> bool {
        match self {
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().all(|operand| operand.check.is_likely_to_pass())
            }
            Self::Pattern(_, expression) => expression.has_trigrams(),
            Self::Not(_) | Self::Prefix(..) | Self::Revised(..) | Self::Sequence(..) => false,
        }
    }
}

impl<'a> RowBatch<'a> {
    /// Returns those of `candidates` whose attribute has a value that satisfies `is_match`.
    fn match_values(
        self,
        candidates: &RowSet,
        attribute_id: AttributeId,
        is_match: impl Fn(&Value) -> Result<bool>,
    ) -> Result<RowSet> {
        let mut matches = RowSet::create_empty(candidates.get_capacity());
        let rows = self.select_rows(candidates);
        let mut upcoming_rows = rows.iter().skip(PREFETCH_DISTANCE);
        for &(ordinal, row) in &rows {
            upcoming_rows.next().into_iter().for_each(|(_, row)| row.prefetch_attributes());
            self.reader.check_cancellation()?;
            if let Some(value) = row.get_value(attribute_id)?
                && is_match(&value)?
            {
                matches.insert_rows(&[ordinal]);
            }
        }
        Ok(matches)
    }

    fn select_rows(self, selected: &RowSet) -> Vec<(u32, &'a Row<'a>)> {
        let rows = self.ordinals.iter().copied().zip(self.rows);
        rows.filter(|&(ordinal, _)| selected.contains(ordinal)).collect()
    }
}
