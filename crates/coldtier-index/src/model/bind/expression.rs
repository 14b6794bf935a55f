//! Binds filters and score expressions.

use super::number::round_comparison;
use super::tokens::{check_token_lengths, check_token_presence};
use super::value::coerce_scalar;
use super::{add_context, check_limit, check_positive, check_range};
use crate::model::limits::{
    EXPRESSION_DEPTH_MAX, FRAGMENT_COUNT_MAX, HIGHLIGHT_QUERY_COUNT_MAX, LIST_LENGTH_MAX,
    OPERATOR_COUNT_MAX, SCORE_PARAMETER_MAX, TEXT_QUERY_LENGTH_MAX,
};
use crate::model::pattern::{PatternBudget, PatternPermit};
use crate::model::{
    Attribute, Comparison, Curve, Filter, FragmentBoundary, FullTextOptions, Highlight,
    ID_ATTRIBUTE, Predicate, Result, RowQuery, ScalarType, Schema, Score, TextInput, TextQuery,
    TokenizerKind, Value, ValueType, quote_text,
};
use crate::text::revise_operand;

pub(super) fn find_attribute<'a>(schema: &'a Schema, name: &str) -> Result<&'a Attribute> {
    match schema.attributes.get(name) {
        Some(attribute) => Ok(attribute),
        None => reject!("attribute {} is not in the schema", quote_text(name)),
    }
}

/// The type of the id or of a filterable attribute.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ColumnType {
    pub(super) scalar_type: ScalarType,
    pub(super) is_array: bool,
}

/// Returns the type of the id or of a filterable attribute.
pub(super) fn find_column_type(schema: &Schema, name: &str) -> Result<ColumnType> {
    if name == ID_ATTRIBUTE {
        let scalar_type = schema.id_type.unwrap_or(ScalarType::Uint);
        return Ok(ColumnType { scalar_type, is_array: false });
    }
    let attribute = find_attribute(schema, name)?;
    let is_array = matches!(attribute.value_type, ValueType::Array(_));
    match attribute.value_type.get_scalar_type() {
        Some(scalar_type) if attribute.filterable => Ok(ColumnType { scalar_type, is_array }),
        _ => reject!("attribute {name:?} is not filterable"),
    }
}

/// Like [`find_column_type`], for uses that exclude arrays.
pub(super) fn find_scalar_type(schema: &Schema, name: &str) -> Result<ScalarType> {
    let ColumnType { scalar_type, is_array } = find_column_type(schema, name)?;
    if is_array {
        reject!("attribute {name:?} has type []{scalar_type}, expected a scalar type");
    }
    Ok(scalar_type)
}

/// The size of the expressions of one subquery.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct ExpressionSize {
    /// The filter and score operators.
    pub operator_count: usize,
    /// The compiled glob patterns and regular expressions.
    pub pattern_bytes: usize,
}

/// The part of a request that holds a filter.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum FilterUsage {
    Query,
    WriteFilter,
    WriteCondition,
}

/// Binds the expressions of one subquery or write filter, and bounds their total size.
pub(super) struct ExpressionBinder<'a> {
    schema: &'a Schema,
    usage: FilterUsage,
    /// Whether an odd number of `Not` operators encloses the current filter.
    is_negated: bool,
    depth: usize,
    operator_count: usize,
    patterns: PatternBudget<'a>,
}

impl<'a> ExpressionBinder<'a> {
    pub(super) fn new(schema: &'a Schema, permit: &'a PatternPermit) -> Self {
        Self::with_usage(schema, FilterUsage::Query, permit)
    }

    pub(super) fn with_usage(
        schema: &'a Schema,
        usage: FilterUsage,
        permit: &'a PatternPermit,
    ) -> Self {
        Self {
            schema,
            usage,
            is_negated: false,
            depth: 0,
            operator_count: 0,
            patterns: PatternBudget::new(permit),
        }
    }

    pub(super) fn get_size(&self) -> ExpressionSize {
        ExpressionSize {
            operator_count: self.operator_count,
            pattern_bytes: self.patterns.get_used_bytes(),
        }
    }

    pub(super) fn bind_filter(&mut self, filter: &Filter) -> Result<Filter> {
        self.bind_operator(|binder| {
            Ok(match filter {
                Filter::And(filters) => Filter::And(binder.bind_filters(filters)?),
                Filter::Or(filters) => Filter::Or(binder.bind_filters(filters)?),
                Filter::Not(filter) => {
                    // A request writes this pair as one operator, such as `NotEq`.
                    binder.operator_count -= usize::from(matches!(**filter, Filter::Attribute(..)));
                    binder.is_negated ^= true;
                    let operand = binder.bind_filter(filter);
                    binder.is_negated ^= true;
                    Filter::Not(Box::new(operand?))
                }
                Filter::Attribute(name, predicate) => {
                    binder.bind_attribute_filter(name, predicate).map_err(|error| {
                        add_context(error, format_args!("filter on {}", quote_text(name)))
                    })?
                }
            })
        })
    }

    pub(super) fn bind_score(&mut self, score: &Score) -> Result<Score> {
        self.bind_operator(|binder| {
            Ok(match score {
                Score::Bm25(name, query) => {
                    let options = binder.check_text_query("rank_by", name, query)?;
                    Score::Bm25(name.clone(), revise_operand(options, query, true))
                }
                Score::Sum(scores) => Score::Sum(binder.bind_scores(scores)?),
                Score::Max(scores) => Score::Max(binder.bind_scores(scores)?),
                Score::Product(weight, score) => {
                    check_range("the weight of Product", *weight, 0.0, SCORE_PARAMETER_MAX)?;
                    Score::Product(*weight, Box::new(binder.bind_score(score)?))
                }
                Score::Filter(filter) => Score::Filter(binder.bind_filter(filter)?),
                Score::Attribute(name) => {
                    binder.find_score_type(name)?;
                    score.clone()
                }
                Score::Distance(score, origin) => {
                    let origin = binder.bind_origin(score, origin)?;
                    Score::Distance(Box::new(binder.bind_score(score)?), origin)
                }
                Score::Saturate(score, curve) => {
                    Score::Saturate(Box::new(binder.bind_score(score)?), check_curve(*curve)?)
                }
                Score::Decay(score, curve) => {
                    Score::Decay(Box::new(binder.bind_score(score)?), check_curve(*curve)?)
                }
            })
        })
    }

    /// A bound highlight has the patterns that it takes from `query`.
    pub(super) fn bind_highlight(
        &self,
        highlight: &Highlight,
        query: &RowQuery,
    ) -> Result<Highlight> {
        let highlight = Highlight { patterns: highlight.list_patterns(query), ..highlight.clone() };
        let Highlight { attribute, fragment_limit, patterns, .. } = &highlight;
        let queries = highlight.list_queries(&query.ranking);
        check_limit("fragment_limit", *fragment_limit, FRAGMENT_COUNT_MAX)?;
        check_limit("the BM25 count of Highlight", queries.len(), HIGHLIGHT_QUERY_COUNT_MAX)?;
        check_limit("the pattern count of Highlight", patterns.len(), HIGHLIGHT_QUERY_COUNT_MAX)?;
        if queries.is_empty()
            && (patterns.is_empty() || highlight.boundary != FragmentBoundary::Line)
        {
            reject!(
                "Highlight requires BM25 of its attribute in rank_by, or rank_fragments_by; with \
                 fragment_by \"line\", also a Regex or Glob filter of it suffices"
            );
        }
        for query in queries {
            self.check_text_query("Highlight", attribute, query)?;
        }
        for pattern in patterns {
            let value_type = find_attribute(self.schema, attribute)?.value_type;
            if value_type.get_scalar_type() != Some(ScalarType::String) {
                reject!("Highlight requires type string or []string, not {value_type}");
            }
            self.check_operand(pattern)?;
        }
        Ok(highlight)
    }

    /// Counts one operator and runs `bind_operands` one level deeper.
    fn bind_operator<T>(
        &mut self,
        bind_operands: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.depth += 1;
        self.operator_count += 1;
        check_limit("the expression depth", self.depth, EXPRESSION_DEPTH_MAX)?;
        check_limit("the operator count", self.operator_count, OPERATOR_COUNT_MAX)?;
        let bound = bind_operands(self);
        self.depth -= 1;
        bound
    }

    fn bind_filters(&mut self, filters: &[Filter]) -> Result<Vec<Filter>> {
        filters.iter().map(|filter| self.bind_filter(filter)).collect()
    }

    fn bind_scores(&mut self, scores: &[Score]) -> Result<Vec<Score>> {
        scores.iter().map(|score| self.bind_score(score)).collect()
    }

    /// Reports whether `name` has had only null or `[]`. A write requires a recorded name, since a
    /// negated filter on a misspelled or dropped one would match every row.
    fn is_untyped(&self, name: &str) -> bool {
        match self.usage {
            FilterUsage::Query => self.schema.is_untyped(name),
            _ => {
                self.schema.inference.has_untyped_name(name)
                    && !self.schema.attributes.contains_key(name)
            }
        }
    }

    fn bind_attribute_filter(&self, name: &str, predicate: &Predicate) -> Result<Filter> {
        self.check_operand(predicate)?;
        let predicate = match predicate {
            Predicate::CompareWithNew(comparison, new_name) if self.is_untyped(new_name) => {
                &Predicate::Compare(*comparison, Value::Null)
            }
            _ => predicate,
        };
        if !self.is_untyped(name) {
            return Ok(Filter::Attribute(name.into(), self.bind_predicate(name, predicate)?));
        }
        Ok(match predicate {
            Predicate::CompareWithNew(_, new_name) => {
                find_scalar_type(self.schema, new_name)?;
                Filter::Attribute(name.into(), predicate.clone())
            }
            _ if evaluate_untyped(predicate) => Filter::And(Vec::new()),
            _ => Filter::Or(Vec::new()),
        })
    }

    /// Applies the checks that do not depend on the attribute.
    fn check_operand(&self, predicate: &Predicate) -> Result<()> {
        match predicate {
            Predicate::AnyCompare(_, Value::Null) => {
                reject!("value is null, which no array has; use Eq null for a missing value")
            }
            Predicate::Compare(_, operand) | Predicate::AnyCompare(_, operand) => {
                check_scalar(operand)
            }
            Predicate::In(operands) => {
                check_limit("the list length", operands.len(), LIST_LENGTH_MAX)?;
                operands.iter().try_for_each(check_scalar)
            }
            Predicate::CompareWithNew(..) if self.usage != FilterUsage::WriteCondition => {
                reject!("$ref_new is valid only in a write condition")
            }
            _ => self.patterns.charge_predicate(predicate),
        }
    }

    fn bind_predicate(&self, name: &str, predicate: &Predicate) -> Result<Predicate> {
        match predicate {
            Predicate::Compare(Comparison::Eq, Value::Null) => {
                if !self.schema.iter_vector_columns().any(|(column, ..)| column == name) {
                    find_column_type(self.schema, name)?;
                }
            }
            Predicate::Compare(comparison, operand) => {
                let scalar_type = find_scalar_type(self.schema, name)?;
                return bind_comparison(Predicate::Compare, *comparison, operand, scalar_type);
            }
            Predicate::In(operands) => {
                let scalar_type = find_column_type(self.schema, name)?.scalar_type;
                let operands = operands.iter().filter_map(|operand| {
                    match round_comparison(Comparison::Eq, operand, scalar_type) {
                        None => Some(coerce_operand(operand, scalar_type)),
                        Some((comparison, bound)) => comparison.map(|_| Ok(bound)),
                    }
                });
                let mut operands: Vec<_> = operands.collect::<Result<_>>()?;
                operands.shrink_to_fit();
                return Ok(Predicate::In(operands));
            }
            Predicate::AnyCompare(comparison, operand) => {
                let ColumnType { scalar_type, is_array } = find_column_type(self.schema, name)?;
                if !is_array && *comparison == Comparison::Eq {
                    reject!(
                        "Contains requires an array attribute, not {scalar_type}; use Eq, or Glob \
                         for a substring"
                    );
                }
                if !is_array {
                    reject!("Any{comparison:?} requires an array attribute, not {scalar_type}");
                }
                return bind_comparison(Predicate::AnyCompare, *comparison, operand, scalar_type);
            }
            Predicate::CompareWithNew(_, new_name) => self.check_reference(name, new_name)?,
            Predicate::Glob { .. } => self.check_glob(name)?,
            Predicate::Regex(_) => {
                if !find_attribute(self.schema, name)?.regex {
                    reject!("Regex requires \"regex\": true in the attribute's schema");
                }
            }
            Predicate::Fuzzy(_) => {
                if !find_attribute(self.schema, name)?.fuzzy {
                    reject!("Fuzzy requires \"fuzzy\": true in the attribute's schema");
                }
            }
            Predicate::ContainsAllTokens(query) => {
                return self.bind_tokens(name, predicate, query).map(Predicate::ContainsAllTokens);
            }
            Predicate::ContainsAnyToken(query) => {
                return self.bind_tokens(name, predicate, query).map(Predicate::ContainsAnyToken);
            }
            Predicate::ContainsTokenSequence(query) => {
                return self
                    .bind_tokens(name, predicate, query)
                    .map(Predicate::ContainsTokenSequence);
            }
        }
        Ok(predicate.clone())
    }

    /// Binds `query`, which is the operand of `predicate`.
    fn bind_tokens(
        &self,
        name: &str,
        predicate: &Predicate,
        query: &TextQuery,
    ) -> Result<TextQuery> {
        let options = self.check_text_query("filters", name, query)?;
        let is_disjunction = matches!(predicate, Predicate::ContainsAnyToken(_));
        let query = revise_operand(options, query, is_disjunction);
        let is_write = self.usage != FilterUsage::Query;
        // Without a token, `ContainsAnyToken` matches fewer rows, and the others match more.
        if is_write || self.is_negated || !is_disjunction {
            let is_sequence = matches!(predicate, Predicate::ContainsTokenSequence(_));
            check_token_lengths(options, &query, is_sequence)?;
        }
        if is_write {
            check_token_presence(options, &query)?;
        }
        Ok(query)
    }

    fn check_reference(&self, name: &str, new_name: &str) -> Result<()> {
        let expected = find_scalar_type(self.schema, name)?;
        let actual = find_scalar_type(self.schema, new_name)?;
        let is_numeric = |t| matches!(t, ScalarType::Int | ScalarType::Uint | ScalarType::Float);
        if actual != expected && !(is_numeric(actual) && is_numeric(expected)) {
            reject!("$ref_new {new_name:?} has type {actual}, expected {expected}");
        }
        Ok(())
    }

    fn check_glob(&self, name: &str) -> Result<()> {
        if self.schema.attributes.get(name).is_some_and(|attribute| attribute.glob) {
            return Ok(());
        }
        match find_column_type(self.schema, name)?.scalar_type {
            ScalarType::String => Ok(()),
            other => reject!("Glob requires type string or []string, not {other}"),
        }
    }

    fn check_text_query(
        &self,
        field: &str,
        name: &str,
        query: &TextQuery,
    ) -> Result<&FullTextOptions> {
        let Some(options) = &find_attribute(self.schema, name)?.full_text else {
            reject!("attribute {name:?} does not have full_text_search enabled");
        };
        let length = match &query.input {
            TextInput::Text(text) => text.chars().count(),
            TextInput::Tokens(tokens) => tokens.iter().map(|t| t.chars().count().max(1)).sum(),
        };
        check_limit("the full-text query length", length, TEXT_QUERY_LENGTH_MAX)?;
        if let (TokenizerKind::PreTokenizedArray, TextInput::Text(text)) =
            (options.tokenizer, &query.input)
        {
            reject!("invalid input '{text}' for {field} field {name:?}, expecting []string");
        }
        Ok(options)
    }

    fn find_score_type(&self, name: &str) -> Result<ScalarType> {
        match find_scalar_type(self.schema, name)? {
            scalar_type @ (ScalarType::Bool | ScalarType::String | ScalarType::Uuid) => {
                reject!("attribute {name:?} has type {scalar_type}, expected a number or datetime")
            }
            scalar_type => Ok(scalar_type),
        }
    }

    fn has_integer_attribute(&self, score: &Score) -> bool {
        match score {
            Score::Attribute(name) => {
                matches!(self.find_score_type(name), Ok(ScalarType::Int | ScalarType::Uint))
            }
            _ => score.get_operands().iter().any(|operand| self.has_integer_attribute(operand)),
        }
    }

    /// The origin is a datetime for a datetime attribute. An integer stays exact for a score of an
    /// integer attribute, and any other origin is a float.
    fn bind_origin(&self, score: &Score, origin: &Value) -> Result<Value> {
        if matches!(origin, Value::Int(_) | Value::Uint(_)) && self.has_integer_attribute(score) {
            return Ok(origin.clone());
        }
        let origin_type = match score {
            Score::Attribute(name) if self.find_score_type(name)? == ScalarType::Datetime => {
                ScalarType::Datetime
            }
            _ => ScalarType::Float,
        };
        let mut origin = origin.clone();
        origin.widen_integers(origin_type);
        coerce_scalar(&origin, origin_type).map_err(|error| add_context(error, "origin of Dist"))
    }
}

/// Returns the result of `predicate` for a missing value.
fn evaluate_untyped(predicate: &Predicate) -> bool {
    use Comparison::{Eq, Gte, Lt, Lte};
    match predicate {
        Predicate::Compare(comparison, Value::Null) => matches!(comparison, Eq | Lte | Gte),
        Predicate::Compare(comparison, _) => matches!(comparison, Lt | Lte),
        Predicate::In(operands) => operands.contains(&Value::Null),
        _ => false,
    }
}

fn check_scalar(operand: &Value) -> Result<()> {
    if matches!(operand, Value::Array(_)) {
        reject!("value is {operand}, expected a scalar type");
    }
    Ok(())
}

/// Returns the comparison with an operand of `scalar_type`, or an empty `In` if no value matches.
pub(crate) fn bind_comparison(
    create_predicate: fn(Comparison, Value) -> Predicate,
    comparison: Comparison,
    operand: &Value,
    scalar_type: ScalarType,
) -> Result<Predicate> {
    Ok(match round_comparison(comparison, operand, scalar_type) {
        None => create_predicate(comparison, coerce_operand(operand, scalar_type)?),
        Some((Some(comparison), bound)) => create_predicate(comparison, bound),
        Some((None, _)) => Predicate::In(Vec::new()),
    })
}

fn coerce_operand(operand: &Value, scalar_type: ScalarType) -> Result<Value> {
    match operand {
        Value::Null => Ok(Value::Null),
        _ => coerce_scalar(operand, scalar_type),
    }
}

fn check_curve(curve: Curve) -> Result<Curve> {
    check_positive("midpoint", curve.midpoint, f64::MAX)?;
    check_positive("exponent", curve.exponent, SCORE_PARAMETER_MAX)?;
    Ok(curve)
}
