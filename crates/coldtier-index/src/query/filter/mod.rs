//! Filters, evaluated on one document or on the indexes of a segment.

mod bounds;
mod candidates;
mod early_ranges;
mod key_filter;
mod omitted_words;
mod pattern;
mod prefix;
mod revised;
mod scan_size;
mod tokens;
mod values;

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};

use self::bounds::{Check, IndexResult};
pub(super) use self::candidates::Candidates;
pub use self::early_ranges::list_early_ranges;
use self::pattern::Pattern;
use self::prefix::PrefixCondition;
pub(super) use self::prefix::read_prefix_rows;
use self::revised::RevisedCondition;
pub(super) use self::revised::read_variant_rows;
pub use self::scan_size::estimate_scan_size;
use self::tokens::{TokenCondition, TokenMode, compile_token_filter};
use self::values::ValueCondition;
use super::context::{AttributeRef, Context};
use super::memory::{check_working_size, split_operands};
use super::row_set::RowSet;
use super::vector_presence::read_rows_with_vectors;
use crate::model::bind::bind_comparison;
use crate::model::limits::WORKING_BYTES_MAX;
use crate::model::pattern::{PatternBudget, PatternPermit};
use crate::model::{
    AttributeId, Comparison, Document, Filter, IndexError, Predicate, Result, Schema, Value,
    ValueType,
};
use crate::plan::Reader;
use crate::segment::Segment;

/// This many keys of a token filter count as one operator of a batch.
const KEYS_PER_OPERATOR: usize = 200;

/// Returns, for each segment, the live rows that match `filter`. It takes one round, and
/// further ones to verify a token sequence or a pattern on long strings.
pub(super) async fn read_matches(
    context: Context<'_>,
    filter: Option<&Filter>,
) -> Result<Vec<RowSet>> {
    Candidates::read(context, filter).await?.without_whole_rows().into_matches().await
}

/// Like [`Iterator::any`], for a `predicate` that can fail.
fn try_any<T>(
    items: impl IntoIterator<Item = T>,
    predicate: impl FnMut(T) -> Result<bool>,
) -> Result<bool> {
    items.into_iter().map(predicate).find(|result| *result != Ok(false)).unwrap_or(Ok(false))
}

/// A [`Filter`] with resolved attributes, compiled patterns and tokenized operands.
pub(super) enum CompiledFilter<'a> {
    And(Vec<Self>),
    Or(Vec<Self>),
    Not(Box<Self>),
    Value(AttributeRef<'a>, ValueCondition),
    /// The row has no vector in this column.
    MissingVector(AttributeId),
    Pattern(AttributeRef<'a>, Pattern),
    Prefix(AttributeRef<'a>, Arc<PrefixCondition>),
    Revised(AttributeRef<'a>, Arc<RevisedCondition>),
    Tokens(AttributeRef<'a>, Arc<TokenCondition>),
    /// Compares with an attribute of the incoming document, in a write condition. `None` is an
    /// attribute without a type, which is missing in every row.
    CompareWithNew(Option<AttributeRef<'a>>, Comparison, AttributeRef<'a>),
}

impl<'a> CompiledFilter<'a> {
    /// Compiles `filter` once the node has granted the memory of its tokens.
    pub(super) async fn compile_reserved(context: Context<'a>, filter: &'a Filter) -> Result<Self> {
        let (schema, reader) = (&context.snapshot.schema, context.reader);
        context.reserve_memory(Self::measure_tokens(schema, filter, Some(reader))?).await?;
        reader.run_parser(|permit| Self::compile(schema, filter, &PatternBudget::new(permit))).await
    }

    /// Compiles `filter`, unless its tokens exceed the working memory.
    pub(super) fn compile_bounded(
        schema: &'a Schema,
        filter: &'a Filter,
        permit: &PatternPermit,
    ) -> Result<Self> {
        check_working_size(Self::measure_tokens(schema, filter, None)?, WORKING_BYTES_MAX)?;
        Self::compile(schema, filter, &PatternBudget::new(permit))
    }

    /// Returns the memory of the token conditions of `filter`. It holds one of them at a time.
    fn measure_tokens(schema: &Schema, filter: &Filter, reader: Option<&Reader>) -> Result<usize> {
        let measure = |filter| Self::measure_tokens(schema, filter, reader);
        match filter {
            Filter::And(filters) | Filter::Or(filters) => filters.iter().map(measure).sum(),
            Filter::Not(filter) => measure(filter),
            Filter::Attribute(_, predicate) if predicate.get_text_query().is_some() => {
                reader.map(Reader::check_cancellation).transpose()?;
                let compile = |permit: &_| {
                    CompiledFilter::compile(schema, filter, &PatternBudget::new(permit))
                };
                let compiled = PatternPermit::try_inline(compile).expect("tokens are no pattern");
                Ok(compiled?.estimate_token_memory())
            }
            Filter::Attribute(..) => Ok(0),
        }
    }

    fn estimate_token_memory(&self) -> usize {
        match self {
            Self::And(filters) | Self::Or(filters) => {
                filters.iter().map(Self::estimate_token_memory).sum()
            }
            Self::Revised(_, condition) => condition.memory_size,
            Self::Tokens(_, condition) => condition.estimate_memory(),
            _ => 0,
        }
    }

    fn compile(schema: &'a Schema, filter: &'a Filter, budget: &PatternBudget<'_>) -> Result<Self> {
        let compile = |filter| Self::compile(schema, filter, budget);
        Ok(match filter {
            Filter::And(filters) => Self::And(filters.iter().map(compile).collect::<Result<_>>()?),
            Filter::Or(filters) => Self::Or(filters.iter().map(compile).collect::<Result<_>>()?),
            Filter::Not(filter) => Self::Not(Box::new(compile(filter)?)),
            Filter::Attribute(name, Predicate::CompareWithNew(comparison, source))
                if schema.is_untyped(name) =>
            {
                Self::CompareWithNew(None, *comparison, AttributeRef::find(schema, source)?)
            }
            Filter::Attribute(name, predicate) => Self::compile_predicate(
                schema,
                AttributeRef::find(schema, name)?,
                predicate,
                budget,
            )?,
        })
    }

    fn compile_predicate(
        schema: &'a Schema,
        attribute: AttributeRef<'a>,
        predicate: &'a Predicate,
        budget: &PatternBudget<'_>,
    ) -> Result<Self> {
        let compile_tokens = |query, mode| compile_token_filter(attribute, query, mode);
        let condition = match predicate {
            Predicate::Compare(Comparison::Eq, Value::Null)
                if matches!(attribute.value_type, ValueType::Vector(_)) =>
            {
                return Ok(Self::MissingVector(attribute.get_definition()?.id));
            }
            Predicate::Compare(comparison, operand) => {
                ValueCondition::from_comparison(*comparison, operand)
            }
            Predicate::CompareWithNew(comparison, name) => {
                let source = AttributeRef::find(schema, name)?;
                return Ok(Self::CompareWithNew(Some(attribute), *comparison, source));
            }
            Predicate::AnyCompare(comparison, operand) => {
                ValueCondition::from_comparison(*comparison, operand).without_missing_values()
            }
            Predicate::In(operands) => ValueCondition::from_list(operands),
            Predicate::Glob { pattern, case_insensitive } => {
                let pattern = Pattern::from_glob(pattern, *case_insensitive, budget)?;
                return Ok(Self::Pattern(attribute, pattern));
            }
            Predicate::Regex(pattern) => {
                return Ok(Self::Pattern(attribute, Pattern::from_regex(pattern, budget)?));
            }
            Predicate::Fuzzy(query) => {
                let create_filter = |d| Self::Pattern(attribute, Pattern::from_fuzzy(query, d));
                return Ok(query.distance.map_or(Self::Or(Vec::new()), create_filter));
            }
            Predicate::ContainsAllTokens(query) => return compile_tokens(query, TokenMode::All),
            Predicate::ContainsAnyToken(query) => return compile_tokens(query, TokenMode::Any),
            Predicate::ContainsTokenSequence(query) => {
                return compile_tokens(query, TokenMode::Sequence);
            }
        };
        Ok(Self::Value(attribute, condition))
    }

    /// `new` supplies the values of `$ref_new`, which are null without it.
    pub(super) fn matches_document(
        &self,
        reader: &Reader,
        document: &Document,
        new: Option<&Document>,
    ) -> Result<bool> {
        reader.check_cancellation()?;
        let is_match = |filter: &Self| filter.matches_document(reader, document, new);
        match self {
            Self::And(filters) => Ok(!try_any(filters, |filter| Ok(!is_match(filter)?))?),
            Self::Or(filters) => try_any(filters, is_match),
            Self::Not(filter) => Ok(!is_match(filter)?),
            Self::CompareWithNew(attribute, comparison, source) => {
                let scalar_type = attribute.unwrap_or(*source).get_scalar_type()?;
                let compare = |operand: &Value| {
                    Result::<_>::Ok(
                        match bind_comparison(
                            Predicate::Compare,
                            *comparison,
                            operand,
                            scalar_type,
                        )? {
                            Predicate::Compare(comparison, bound) => {
                                ValueCondition::from_comparison(comparison, &bound)
                            }
                            _ => ValueCondition::from_list(&[]),
                        },
                    )
                };
                let condition = new.map_or_else(
                    || compare(&Value::Null),
                    |new| source.visit_value(new, compare),
                )?;
                let is_match = |value: &Value| condition.matches_value(reader, value);
                attribute
                    .map_or_else(|| is_match(&Value::Null), |a| a.visit_value(document, is_match))
            }
            Self::Value(attribute, condition)
            | Self::Pattern(attribute, Pattern { condition, .. }) => {
                attribute.visit_value(document, |value| condition.matches_value(reader, value))
            }
            Self::MissingVector(column_id) => Ok(document.get_value(*column_id).is_none()),
            Self::Prefix(attribute, condition) => {
                Ok(attribute.visit_value(document, |value| condition.matches_value(value)))
            }
            Self::Revised(attribute, condition) => {
                attribute.visit_value(document, |value| condition.matches_value(reader, value))
            }
            Self::Tokens(attribute, condition) => {
                attribute.visit_value(document, |value| condition.matches_value(reader, value))
            }
        }
    }

    fn count_operators(&self) -> usize {
        1 + match self {
            Self::And(filters) | Self::Or(filters) => {
                filters.iter().map(Self::count_operators).sum()
            }
            Self::Not(filter) => filter.count_operators(),
            Self::Tokens(_, condition) => condition.count_keys() / KEYS_PER_OPERATOR,
            _ => 0,
        }
    }

    /// Evaluates each batch of operands in one round. The result includes deleted rows.
    fn read_index<'b>(
        &'b self,
        context: Context<'b>,
        segment: &'b Segment,
    ) -> BoxFuture<'b, Result<IndexResult>> {
        let (row_count, reader) = (segment.get_row_count(), context.reader);
        // Folding exact operands as they complete keeps one set in memory instead of one for each.
        let fold = move |filters: &'b [Self], mut exact, combine: fn(_, &_) -> _, create_check| async move {
            reader.check_cancellation()?;
            let mut bounded = Vec::new();
            for batch in split_operands(filters, Self::count_operators) {
                let mut operands = FuturesUnordered::from_iter(
                    batch.iter().map(|f| f.read_index(context, segment)),
                );
                while let Some(operand) = operands.try_next().await? {
                    match operand {
                        IndexResult::Exact(rows) => exact = combine(exact, &rows),
                        IndexResult::Bounded(bounds) => {
                            context
                                .reserve_layout_memory(2 * size_of_val(bounds.subset.get_words()))
                                .await?;
                            bounded.push(bounds);
                        }
                    }
                }
            }
            Ok(IndexResult::from_operands(exact, bounded, combine, create_check))
        };
        async move {
            match self {
                Self::And(filters) => {
                    let initial = RowSet::create_full(row_count);
                    fold(filters, initial, RowSet::into_intersection, Check::And).await
                }
                Self::Or(filters) => {
                    let initial = RowSet::create_empty(row_count);
                    fold(filters, initial, RowSet::into_union, Check::Or).await
                }
                Self::Not(filter) => {
                    Ok(filter.read_index(context, segment).await?.into_complement())
                }
                Self::Value(attribute, condition) => {
                    let field = attribute.open_value_field(segment, reader)?;
                    let conversion = attribute.get_key_conversion(segment);
                    let narrowed = conversion.map(|c| condition.narrow_keys(c)).transpose()?;
                    let condition = narrowed.as_ref().unwrap_or(condition);
                    let rows = condition.read_rows(field, attribute.value_type, row_count);
                    rows.await.map(IndexResult::Exact)
                }
                Self::MissingVector(column_id) => {
                    let rows = read_rows_with_vectors(segment, reader, *column_id).await?;
                    Ok(IndexResult::Exact(rows.into_complement()))
                }
                Self::Pattern(attribute, pattern) => {
                    pattern.read_index(*attribute, reader, segment).await
                }
                Self::CompareWithNew(..) => Err(IndexError::InvalidRequest(
                    "$ref_new is valid only in a write condition".into(),
                )),
                Self::Prefix(attribute, condition) => {
                    condition.read_index(*attribute, reader, segment).await
                }
                Self::Revised(attribute, condition) => {
                    condition.read_index(*attribute, reader, segment, context.hides_rows()).await
                }
                Self::Tokens(attribute, condition) => {
                    condition.read_index(*attribute, reader, segment).await
                }
            }
        }
        .boxed()
    }
}
