//! The grammars of `rank_by` and `compute_attributes`.

use std::fmt;
use std::time::Duration;

use coldtier_index::model::bind::read_vector_elements;
use coldtier_index::model::{ComputedAttribute, Curve, Ranking, Score, SortKey, VectorQuery};
use serde::de::{Deserialize, Deserializer, SeqAccess, Visitor};

use super::filter::{parse_filter, parse_text_query};
use super::highlight::parse_highlight;
use super::json::{Json, push_counted};
use super::vector::VectorField;
use crate::api::error::{ApiError, Result};

const VECTOR_OPERATORS: [&str; 3] = ["ANN", "kNN", "VectorDist"];

/// A JSON array in which the operand of a vector operator is already decoded.
pub(super) struct Expression(Vec<Json>);

impl<'de> Deserialize<'de> for Expression {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(ExpressionVisitor)
    }
}

struct ExpressionVisitor;

impl<'de> Visitor<'de> for ExpressionVisitor {
    type Value = Expression;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Expression, A::Error> {
        let mut items: Vec<Json> = Vec::new();
        loop {
            let item = match items.as_slice() {
                [_, operator]
                    if operator.as_str().is_some_and(|x| VECTOR_OPERATORS.contains(&x)) =>
                {
                    sequence.next_element()?.map(|VectorField(vector)| vector)
                }
                _ => sequence.next_element()?,
            };
            let Some(item) = item else { return Ok(Expression(items)) };
            push_counted(&mut items, item)?;
        }
    }
}

pub(super) fn parse_ranking(Expression(items): &Expression) -> Result<Ranking> {
    let get_string = |index: usize| items.get(index).and_then(Json::as_str);
    match (get_string(1), items.as_slice()) {
        (Some("ANN"), [attribute, _, vector]) => {
            parse_vector_query(attribute, vector).map(Ranking::ApproximateNearest)
        }
        (Some("kNN"), [attribute, _, vector]) => {
            parse_vector_query(attribute, vector).map(Ranking::ExactNearest)
        }
        (Some(direction), [_, _])
            if get_string(0) != Some("Attribute")
                && (get_string(0) != Some("Highlight") || matches!(direction, "asc" | "desc")) =>
        {
            Ok(Ranking::Attributes(vec![parse_sort_key(items)?]))
        }
        (_, [Json::Array(_), ..]) => {
            let keys = items.iter().map(|key| parse_sort_key(key.read_array()?));
            keys.collect::<Result<_>>().map(Ranking::Attributes)
        }
        _ => parse_score(items).map(Ranking::Score),
    }
}

pub(super) fn parse_computed_attribute(
    Expression(items): &Expression,
) -> Result<ComputedAttribute> {
    match items.as_slice() {
        [operator, attribute, options @ ..]
            if operator.as_str() == Some("Highlight")
                && matches!(options, [] | [Json::Object(_)]) =>
        {
            let highlight = parse_highlight(&attribute.read_string()?, options.first());
            highlight.map(ComputedAttribute::Highlight)
        }
        [attribute, operator, vector] if operator.as_str() == Some("VectorDist") => {
            parse_vector_query(attribute, vector).map(ComputedAttribute::VectorDistance)
        }
        _ => parse_score(items).map(ComputedAttribute::Score),
    }
}

fn parse_vector_query(attribute: &Json, vector: &Json) -> Result<VectorQuery> {
    if let Json::Array(items) = vector {
        match items.first() {
            Some(Json::Array(_)) => {
                return Err(ApiError::reject_unsupported("a multi-vector query"));
            }
            Some(item) if item.as_str() == Some("Embed") => {
                return Err(ApiError::reject_unsupported("Embed"));
            }
            _ => {}
        }
    }
    let value = vector.read_value()?;
    let vector = read_vector_elements(&value).map_err(ApiError::reject_value)?.into_owned();
    Ok(VectorQuery::new(attribute.read_string()?, vector))
}

fn parse_sort_key(items: &[Json]) -> Result<SortKey> {
    let [attribute, direction] = items else {
        return Err(ApiError::reject_shape("expected [attribute, \"asc\" or \"desc\"]"));
    };
    let descending = match direction.as_str() {
        Some("asc") => false,
        Some("desc") => true,
        _ => return Err(direction.reject_type("\"asc\" or \"desc\"")),
    };
    Ok(SortKey { attribute: attribute.read_string()?, descending })
}

pub(super) fn parse_score(items: &[Json]) -> Result<Score> {
    let parse_operand = |operand: &Json| parse_score(operand.read_array()?);
    let parse_boxed = |operand: &Json| parse_operand(operand).map(Box::new);
    let parse_operands = |operands: &Json| -> Result<Vec<Score>> {
        operands.read_array()?.iter().map(parse_operand).collect()
    };
    let get_string = |index: usize| items.get(index).and_then(Json::as_str);
    Ok(match (get_string(0), get_string(1), items) {
        (Some(attribute), Some("BM25"), [_, _, text, options @ ..]) if options.len() <= 1 => {
            Score::Bm25(attribute.to_owned(), parse_text_query(text, options.first())?)
        }
        (Some("Sum"), None, [_, operands]) => Score::Sum(parse_operands(operands)?),
        (Some("Max"), None, [_, operands]) => Score::Max(parse_operands(operands)?),
        (Some("Product"), None, [_, score @ Json::Array(_), weight] | [_, weight, score]) => {
            Score::Product(weight.read_number()?, parse_boxed(score)?)
        }
        (Some("Attribute"), Some(name), [_, _]) => Score::Attribute(name.to_owned()),
        (Some("Dist"), None, [_, score, origin]) => {
            Score::Distance(parse_boxed(score)?, origin.read_value()?)
        }
        (Some("Saturate"), None, [_, score, curve]) => {
            Score::Saturate(parse_boxed(score)?, parse_curve(curve)?)
        }
        (Some("Decay"), None, [_, score, curve]) => {
            Score::Decay(parse_boxed(score)?, parse_curve(curve)?)
        }
        (Some("Highlight"), Some(_), [_, _] | [_, _, Json::Object(_)]) => {
            return Err(ApiError::reject_unsupported("Highlight outside compute_attributes"));
        }
        (_, Some(feature @ "SparseKNN"), _) => return Err(ApiError::reject_unsupported(feature)),
        (_, Some(operator), _) if VECTOR_OPERATORS.contains(&operator) => {
            return Err(ApiError::reject_unsupported(format_args!("{operator} in this position")));
        }
        _ => Score::Filter(parse_filter(items)?),
    })
}

fn parse_curve(options: &Json) -> Result<Curve> {
    let [midpoint, exponent] = options.read_options(["midpoint", "exponent"])?;
    let midpoint = midpoint.ok_or_else(|| ApiError::reject_shape("missing field `midpoint`"))?;
    let midpoint = match midpoint.as_str().map(parse_duration) {
        None => midpoint.read_number()?,
        Some(Some(duration)) => duration.as_secs_f64() * 1000.0,
        Some(None) => return Err(midpoint.reject_type("a number or a duration such as \"6h\"")),
    };
    Ok(Curve { midpoint, exponent: exponent.map_or(Ok(1.0), Json::read_number)? })
}

/// Adds the terms of a duration such as `1h 30m` itself, since `humantime` can panic in their sum.
fn parse_duration(text: &str) -> Option<Duration> {
    let continues_term = |a: &u8, b: &u8| !a.is_ascii_alphabetic() || b.is_ascii_alphabetic();
    text.trim().as_bytes().chunk_by(continues_term).try_fold(Duration::ZERO, |sum, term| {
        sum.checked_add(humantime::parse_duration(str::from_utf8(term).ok()?).ok()?)
    })
}
