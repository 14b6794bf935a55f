//! The filter grammar.

use std::collections::HashSet;

use coldtier_index::model::limits::{FUZZY_DISTANCE_MAX, LIST_LENGTH_MAX};
use coldtier_index::model::{
    Comparison, Filter, FuzzyQuery, Predicate, TextInput, TextQuery, Value, quote_text,
};
use serde_json::value::RawValue;

use super::json::{Json, List, parse_json};
use crate::api::error::{ApiError, Result};

/// A longer string takes enough of the body.
const SHORT_STRING_LENGTH_MAX: usize = 2;

/// Parses the optional filter in `field`.
pub(super) fn parse_filter_field(field: &str, items: Option<List<Json>>) -> Result<Option<Filter>> {
    items.map(|items| parse_filter(&items.0)).transpose().map_err(|error| error.add_context(field))
}

/// Parses the `filters` of a token.
pub(in crate::api) fn parse_token_filter(json: &RawValue) -> Result<Filter> {
    #[derive(serde::Deserialize)]
    struct Claims {
        filters: List<Json>,
    }
    let Claims { filters } = parse_json(format!(r#"{{"filters":{json}}}"#).as_bytes())?;
    parse_filter(&filters.0).map_err(|error| error.add_context("filters"))
}

pub(super) fn parse_filter(items: &[Json]) -> Result<Filter> {
    parse_nested_filter(items, false)
}

/// `is_negated` is true inside an odd number of `Not` operators.
fn parse_nested_filter(items: &[Json], is_negated: bool) -> Result<Filter> {
    let parse_operands = |operands: &Json| -> Result<Vec<Filter>> {
        let operands = operands.read_array()?.iter();
        operands.map(|operand| parse_nested_filter(operand.read_array()?, is_negated)).collect()
    };
    match (items.first().and_then(Json::as_str), items) {
        (Some("And"), [_, operands]) => parse_operands(operands).map(Filter::And),
        (Some("Or"), [_, operands]) => parse_operands(operands).map(Filter::Or),
        (Some("Not"), [_, operand]) => {
            Ok(Filter::Not(Box::new(parse_nested_filter(operand.read_array()?, !is_negated)?)))
        }
        (Some(attribute), [_, operator, operand, options @ ..]) if options.len() <= 1 => {
            let operator = operator.as_str().ok_or_else(|| operator.reject_type("an operator"))?;
            parse_attribute_filter(attribute, operator, operand, options.first(), is_negated)
        }
        _ => Err(ApiError::reject_shape(
            "expected [attribute, operator, value], [\"And\" or \"Or\", [filters]] or \
             [\"Not\", filter]",
        )),
    }
}

fn parse_attribute_filter(
    attribute: &str,
    operator: &str,
    operand: &Json,
    options: Option<&Json>,
    is_negated: bool,
) -> Result<Filter> {
    let negated_operator = operator.strip_prefix("Not").filter(|positive| {
        ["Eq", "In", "Contains", "ContainsAny", "Glob", "IGlob"].contains(positive)
    });
    let is_negated = is_negated != negated_operator.is_some();
    let predicate =
        parse_predicate(negated_operator.unwrap_or(operator), operand, options, is_negated)
            .map_err(|error| {
                error.add_context(format_args!("filter on {}", quote_text(attribute)))
            })?;
    let filter = Filter::Attribute(attribute.to_owned(), predicate);
    Ok(if negated_operator.is_some() { Filter::Not(Box::new(filter)) } else { filter })
}

fn parse_predicate(
    operator: &str,
    operand: &Json,
    options: Option<&Json>,
    is_negated: bool,
) -> Result<Predicate> {
    let predicate = match operator {
        "ContainsAllTokens" => {
            return parse_text_query(operand, options).map(Predicate::ContainsAllTokens);
        }
        "ContainsAnyToken" => {
            return parse_text_query(operand, options).map(Predicate::ContainsAnyToken);
        }
        "ContainsTokenSequence" => {
            Predicate::ContainsTokenSequence(parse_text_query(operand, None)?)
        }
        "In" | "ContainsAny" => match operand.read_value()? {
            Value::Array(values) if operator == "ContainsAny" && values.contains(&Value::Null) => {
                return Err(ApiError::reject_value(
                    "the list has null, which no array has; use Eq null for a missing value",
                ));
            }
            Value::Array(values) => Predicate::In(remove_repetitions(values)),
            // Taking `null` or a negated `"a,b"` for one element would match unintended rows.
            value if is_negated || value == Value::Null => {
                return Err(ApiError::reject_value(format_args!(
                    "value is {value}, expected a list"
                )));
            }
            value => Predicate::In(vec![value]),
        },
        "Contains" => Predicate::AnyCompare(Comparison::Eq, operand.read_value()?),
        "Glob" | "IGlob" => Predicate::Glob {
            pattern: operand.read_string()?,
            case_insensitive: operator == "IGlob",
        },
        "Regex" => Predicate::Regex(operand.read_string()?),
        "Fuzzy" => return parse_fuzzy_query(operand, options).map(Predicate::Fuzzy),
        _ => parse_comparison(operator, operand)?,
    };
    options.map(|options| options.read_options([])).transpose()?;
    Ok(predicate)
}

fn parse_fuzzy_query(operand: &Json, options: Option<&Json>) -> Result<FuzzyQuery> {
    let text = operand.read_string()?;
    let names = ["max_edit_distance", "case_sensitive"];
    let [thresholds, case_sensitive] = options.map_or(Ok([None; 2]), |o| o.read_options(names))?;
    let thresholds = thresholds.map_or(Ok(&[][..]), Json::read_array)?.iter().map(parse_threshold);
    let mut thresholds: Vec<_> = thresholds.collect::<Result<_>>()?;
    thresholds.sort_unstable();
    if thresholds.is_empty() || thresholds.array_windows().any(|[a, b]| a.0 == b.0) {
        return Err(ApiError::reject_value(
            "Fuzzy requires max_edit_distance: a list of {min_query_chars, distance}, with distinct \
             min_query_chars",
        ));
    }
    let length = text.chars().count();
    let threshold = thresholds.into_iter().rfind(|&(length_min, _)| length_min <= length);
    let case_sensitive = match case_sensitive {
        None => true,
        Some(Json::Scalar(Value::Bool(is_enabled))) => *is_enabled,
        Some(other) => return Err(other.reject_type("a boolean for case_sensitive")),
    };
    Ok(FuzzyQuery { text, distance: threshold.map(|(_, distance)| distance), case_sensitive })
}

/// Returns `min_query_chars` and `distance`. Some part of three characters then survives the edits.
fn parse_threshold(threshold: &Json) -> Result<(usize, u8)> {
    let [Some(length), Some(distance)] = threshold.read_options(["min_query_chars", "distance"])?
    else {
        return Err(threshold.reject_type("{min_query_chars, distance}"));
    };
    let (length, distance) = (length.read_count()?, distance.read_count()?);
    if distance > FUZZY_DISTANCE_MAX.into() || length < 3 * (distance + 1) {
        return Err(ApiError::reject_value(format_args!(
            "max_edit_distance has distance {distance} from min_query_chars {length}, expected a \
             distance up to {FUZZY_DISTANCE_MAX} and at least 3 * (distance + 1) characters"
        )));
    }
    Ok((length, distance as u8))
}

/// A query holds a list as parsed, as bound and as keys. Only repeated values are short enough in
/// JSON that those copies exceed its memory.
fn remove_repetitions(mut values: Vec<Value>) -> Vec<Value> {
    if values.len() <= LIST_LENGTH_MAX {
        let (mut integers, mut strings) = (HashSet::new(), HashSet::new());
        values.retain(|value| match value {
            Value::Int(integer) => integers.insert(*integer),
            Value::String(text) if text.len() <= SHORT_STRING_LENGTH_MAX => {
                strings.insert(text.clone())
            }
            _ => true,
        });
        values.shrink_to_fit();
    }
    values
}

fn parse_comparison(operator: &str, operand: &Json) -> Result<Predicate> {
    let comparison = match operator {
        "Eq" => Comparison::Eq,
        "Lt" | "AnyLt" => Comparison::Lt,
        "Lte" | "AnyLte" => Comparison::Lte,
        "Gt" | "AnyGt" => Comparison::Gt,
        "Gte" | "AnyGte" => Comparison::Gte,
        _ => {
            let message = format_args!("unknown operator {}", quote_text(operator));
            return Err(ApiError::reject_shape(message));
        }
    };
    match operand {
        _ if operator.starts_with("Any") => {
            Ok(Predicate::AnyCompare(comparison, operand.read_value()?))
        }
        Json::Object(_) => match operand.read_options(["$ref_new"])? {
            [Some(name)] => Ok(Predicate::CompareWithNew(comparison, name.read_string()?)),
            [None] => Err(operand.reject_type("a value or {\"$ref_new\": attribute}")),
        },
        _ => Ok(Predicate::Compare(comparison, operand.read_value()?)),
    }
}

pub(super) fn parse_text_query(operand: &Json, options: Option<&Json>) -> Result<TextQuery> {
    let input = match operand {
        Json::Array(tokens) => {
            TextInput::Tokens(tokens.iter().map(Json::read_string).collect::<Result<_>>()?)
        }
        _ => TextInput::Text(operand.read_string()?),
    };
    let options = options.map(|options| options.read_options(["last_as_prefix"])).transpose()?;
    let last_as_prefix = match options {
        None | Some([None]) => false,
        Some([Some(Json::Scalar(Value::Bool(is_enabled)))]) => *is_enabled,
        Some([Some(other)]) => return Err(other.reject_type("a boolean for last_as_prefix")),
    };
    Ok(TextQuery { input, last_as_prefix })
}
