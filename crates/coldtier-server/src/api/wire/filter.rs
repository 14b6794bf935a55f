//! The filter grammar.

use coldtier_index::model::{
    Comparison, Filter, Predicate, TextInput, TextQuery, Value, quote_text,
};

use super::json::{Json, List};
use crate::api::error::{ApiError, Result};

/// Parses the optional filter in `field`.
pub(super) fn parse_filter_field(field: &str, items: Option<List<Json>>) -> Result<Option<Filter>> {
    items.map(|items| parse_filter(&items.0)).transpose().map_err(|error| error.add_context(field))
}

pub(super) fn parse_filter(items: &[Json]) -> Result<Filter> {
    let parse_operands = |operands: &Json| -> Result<Vec<Filter>> {
        operands.read_array()?.iter().map(|operand| parse_filter(operand.read_array()?)).collect()
    };
    match (items.first().and_then(Json::as_str), items) {
        (Some("And"), [_, operands]) => parse_operands(operands).map(Filter::And),
        (Some("Or"), [_, operands]) => parse_operands(operands).map(Filter::Or),
        (Some("Not"), [_, operand]) => {
            Ok(Filter::Not(Box::new(parse_filter(operand.read_array()?)?)))
        }
        (Some(attribute), [_, operator, operand, options @ ..]) if options.len() <= 1 => {
            let operator = operator.as_str().ok_or_else(|| operator.reject_type("an operator"))?;
            parse_attribute_filter(attribute, operator, operand, options.first())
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
) -> Result<Filter> {
    let negated_operator = operator.strip_prefix("Not").filter(|positive| {
        ["Eq", "In", "Contains", "ContainsAny", "Glob", "IGlob"].contains(positive)
    });
    let predicate = parse_predicate(negated_operator.unwrap_or(operator), operand, options)
        .map_err(|error| error.add_context(format_args!("filter on {}", quote_text(attribute))))?;
    let filter = Filter::Attribute(attribute.to_owned(), predicate);
    Ok(if negated_operator.is_some() { Filter::Not(Box::new(filter)) } else { filter })
}

fn parse_predicate(operator: &str, operand: &Json, options: Option<&Json>) -> Result<Predicate> {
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
            Value::Array(values) => Predicate::In(values),
            value => Predicate::In(vec![value]),
        },
        "Contains" => Predicate::In(vec![operand.read_value()?]),
        "Glob" | "IGlob" => Predicate::Glob {
            pattern: operand.read_string()?,
            case_insensitive: operator == "IGlob",
        },
        "Regex" => Predicate::Regex(operand.read_string()?),
        "Fuzzy" => return Err(ApiError::reject_unsupported("the operator Fuzzy")),
        _ => parse_comparison(operator, operand)?,
    };
    options.map(|options| options.read_options([])).transpose()?;
    Ok(predicate)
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
