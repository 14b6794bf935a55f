//! Filters, evaluated on one document or on the indexes of a segment.

mod candidates;
mod key_filter;
mod pattern;
mod tokens;
mod values;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};

pub(super) use self::candidates::Candidates;
use self::pattern::Pattern;
pub(super) use self::tokens::read_prefix_rows;
use self::tokens::{TokenCondition, TokenMode};
use self::values::ValueCondition;
use super::context::{AttributeRef, Context};
use super::row_set::RowSet;
use crate::model::{
    AttributeId, Comparison, Document, Filter, IndexError, Predicate, Result, Schema, Value,
};
use crate::plan::Reader;
use crate::segment::Segment;

/// Returns, for each segment, the live rows that match `filter`. It takes at most one round, or
/// two with a token sequence.
pub(super) async fn read_matches(
    context: Context<'_>,
    filter: Option<&Filter>,
) -> Result<Vec<RowSet>> {
    Candidates::read(context, filter).await?.into_matches().await
}

/// A [`Filter`] with resolved attributes, compiled patterns and tokenized operands.
pub(super) enum CompiledFilter<'a> {
    And(Vec<Self>),
    Or(Vec<Self>),
    Not(Box<Self>),
    Value(AttributeRef<'a>, ValueCondition),
    Tokens(AttributeRef<'a>, TokenCondition),
    /// Compares with an attribute of the incoming document, in a write condition.
    CompareWithNew(AttributeRef<'a>, Comparison, AttributeRef<'a>),
}

/// The index has no token positions, so it only bounds the rows that match a token sequence.
#[derive(Clone, Copy, PartialEq)]
enum Approximation {
    Subset,
    Superset,
}

impl<'a> CompiledFilter<'a> {
    pub(super) fn compile(schema: &'a Schema, filter: &'a Filter) -> Result<Self> {
        let compile = |filter| Self::compile(schema, filter);
        Ok(match filter {
            Filter::And(filters) => Self::And(filters.iter().map(compile).collect::<Result<_>>()?),
            Filter::Or(filters) => Self::Or(filters.iter().map(compile).collect::<Result<_>>()?),
            Filter::Not(filter) => Self::Not(Box::new(compile(filter)?)),
            Filter::Attribute(name, predicate) => {
                Self::compile_predicate(schema, AttributeRef::find(schema, name)?, predicate)?
            }
        })
    }

    fn compile_predicate(
        schema: &'a Schema,
        attribute: AttributeRef<'a>,
        predicate: &'a Predicate,
    ) -> Result<Self> {
        let compile_tokens = |query, mode| {
            let condition = TokenCondition::new(attribute.get_text_options()?, query, mode);
            Ok(Self::Tokens(attribute, condition))
        };
        let condition = match predicate {
            Predicate::Compare(comparison, operand) => {
                ValueCondition::from_comparison(*comparison, operand)
            }
            Predicate::CompareWithNew(comparison, name) => {
                let source = AttributeRef::find(schema, name)?;
                return Ok(Self::CompareWithNew(attribute, *comparison, source));
            }
            Predicate::AnyCompare(comparison, operand) => {
                ValueCondition::from_comparison(*comparison, operand).without_missing_values()
            }
            Predicate::In(operands) => ValueCondition::from_list(operands),
            Predicate::Glob { pattern, case_insensitive } => {
                Pattern::from_glob(attribute.name, pattern, *case_insensitive)?.into()
            }
            Predicate::Regex(pattern) => Pattern::from_regex(attribute.name, pattern)?.into(),
            Predicate::ContainsAllTokens(query) => return compile_tokens(query, TokenMode::All),
            Predicate::ContainsAnyToken(query) => return compile_tokens(query, TokenMode::Any),
            Predicate::ContainsTokenSequence(query) => {
                return compile_tokens(query, TokenMode::Sequence);
            }
        };
        Ok(Self::Value(attribute, condition))
    }

    /// `new` supplies the values of `$ref_new`, which are null without it.
    pub(super) fn matches_document(&self, document: &Document, new: Option<&Document>) -> bool {
        match self {
            Self::And(filters) => {
                filters.iter().all(|filter| filter.matches_document(document, new))
            }
            Self::Or(filters) => {
                filters.iter().any(|filter| filter.matches_document(document, new))
            }
            Self::Not(filter) => !filter.matches_document(document, new),
            Self::CompareWithNew(attribute, comparison, source) => {
                let compare =
                    |operand: &Value| ValueCondition::from_comparison(*comparison, operand);
                let condition = new
                    .map_or_else(|| compare(&Value::Null), |new| source.visit_value(new, compare));
                attribute.visit_value(document, |value| condition.matches_value(value))
            }
            Self::Value(attribute, condition) => {
                attribute.visit_value(document, |value| condition.matches_value(value))
            }
            Self::Tokens(attribute, condition) => {
                attribute.visit_value(document, |value| condition.matches_value(value))
            }
        }
    }

    fn uses_attribute(&self, id: AttributeId) -> bool {
        match self {
            Self::And(filters) | Self::Or(filters) => filters.iter().any(|f| f.uses_attribute(id)),
            Self::Not(filter) => filter.uses_attribute(id),
            Self::Value(attribute, _)
            | Self::Tokens(attribute, _)
            | Self::CompareWithNew(attribute, ..) => attribute.has_id(id),
        }
    }

    fn has_token_sequence(&self) -> bool {
        match self {
            Self::And(filters) | Self::Or(filters) => filters.iter().any(Self::has_token_sequence),
            Self::Not(filter) => filter.has_token_sequence(),
            Self::Value(..) | Self::CompareWithNew(..) => false,
            Self::Tokens(_, condition) => condition.needs_positions(),
        }
    }

    /// Evaluates the filter in one round. The result includes deleted rows.
    fn read_index<'b>(
        &'b self,
        reader: &'b Reader,
        segment: &'b Segment,
        approximation: Approximation,
    ) -> BoxFuture<'b, Result<RowSet>> {
        let row_count = segment.get_row_count();
        // Folding operands as they complete keeps one set in memory instead of one per operand.
        let fold = move |filters: &'b [Self], initial, combine: fn(RowSet, &RowSet) -> RowSet| {
            let operands = filters.iter().map(|f| f.read_index(reader, segment, approximation));
            let operands: FuturesUnordered<_> = operands.collect();
            operands.try_fold(initial, move |rows, other| async move { Ok(combine(rows, &other)) })
        };
        async move {
            match self {
                Self::And(filters) => {
                    fold(filters, RowSet::create_full(row_count), RowSet::into_intersection).await
                }
                Self::Or(filters) => {
                    fold(filters, RowSet::create_empty(row_count), RowSet::into_union).await
                }
                Self::Not(filter) => {
                    let opposite = match approximation {
                        Approximation::Subset => Approximation::Superset,
                        Approximation::Superset => Approximation::Subset,
                    };
                    Ok(filter.read_index(reader, segment, opposite).await?.into_complement())
                }
                Self::Value(attribute, condition) => {
                    let field = attribute.open_value_field(segment, reader)?;
                    condition.read_rows(field, attribute.value_type, row_count).await
                }
                Self::CompareWithNew(..) => Err(IndexError::InvalidRequest(
                    "$ref_new is valid only in a write condition".into(),
                )),
                Self::Tokens(_, condition)
                    if condition.needs_positions() && approximation == Approximation::Subset =>
                {
                    Ok(RowSet::create_empty(row_count))
                }
                Self::Tokens(attribute, condition) => {
                    condition
                        .read_rows(attribute.open_text_field(segment, reader)?, row_count)
                        .await
                }
            }
        }
        .boxed()
    }
}
