//! The values of `aggregate_by`, the keys of `group_by`, and their expressions.

use coldtier_index::model::{
    Aggregate, GroupKey, ID_ATTRIBUTE, RowExpression, ScalarType, Value, quote_text,
};

use super::json::Json;
use crate::api::error::{ApiError, Result};

const AGGREGATE_FORMS: &str = "[\"Count\"], [\"ApproxPercentile\", expression, quantile], or Sum, \
    Avg, Min, Max, Distinct or CountDistinct with one expression";

pub(super) fn parse_aggregate(items: &[Json]) -> Result<Aggregate> {
    let Some((function, operands)) = items.split_first() else {
        return Err(ApiError::reject_shape(format_args!("expected {AGGREGATE_FORMS}")));
    };
    match (function.read_string()?.as_str(), operands) {
        ("Count", []) => Ok(Aggregate::Count),
        ("Count", [name]) if name.as_str() == Some(ID_ATTRIBUTE) => Ok(Aggregate::Count),
        ("Sum", [operand]) => parse_expression(operand).map(Aggregate::Sum),
        ("Avg", [operand]) => parse_expression(operand).map(Aggregate::Average),
        ("Min", [operand]) => parse_expression(operand).map(Aggregate::Min),
        ("Max", [operand]) => parse_expression(operand).map(Aggregate::Max),
        ("Distinct", [operand]) => parse_expression(operand).map(Aggregate::Distinct),
        ("CountDistinct", [operand]) => parse_expression(operand).map(Aggregate::CountDistinct),
        ("ApproxPercentile", [operand, quantile]) => {
            Ok(Aggregate::Percentile(parse_expression(operand)?, quantile.read_number()?))
        }
        (function, _) => Err(reject_operands(function, AGGREGATE_FORMS)),
    }
}

pub(super) fn parse_group_key(key: &Json) -> Result<GroupKey> {
    let Json::Object(members) = key else {
        let label = key.read_string()?;
        return Ok(GroupKey { expression: label.as_str().into(), label, for_each_unique: false });
    };
    let [(label, value)] = members.as_slice() else {
        return Err(key.reject_type("one {label: expression}"));
    };
    let (expression, for_each_unique) = match value.read_array() {
        Ok([function, attribute]) if function.as_str() == Some("ForEachUnique") => {
            (RowExpression::Attribute(attribute.read_string()?), true)
        }
        _ => (parse_expression(value)?, false),
    };
    Ok(GroupKey { label: label.clone(), expression, for_each_unique })
}

fn parse_expression(expression: &Json) -> Result<RowExpression> {
    let (function, operands) = match expression {
        Json::Scalar(Value::String(name)) => return Ok(RowExpression::Attribute(name.clone())),
        Json::Array(items) if !items.is_empty() => (&items[0], &items[1..]),
        _ => return Err(expression.reject_type("an attribute name or [function, operands]")),
    };
    let parse_boxed = |operand| parse_expression(operand).map(Box::new);
    let parse_operand = |operand: &Json| match operand {
        Json::Scalar(number @ (Value::Int(_) | Value::Uint(_) | Value::Float(_))) => {
            Ok(RowExpression::Literal(number.clone()))
        }
        _ => parse_expression(operand),
    };
    match (function.read_string()?.as_str(), operands, function.read_variant()) {
        ("DateTrunc", [unit, operand], _) => {
            Ok(RowExpression::DateTrunc(unit.read_variant()?, parse_boxed(operand)?))
        }
        ("DatePart", [unit, operand], _) => {
            Ok(RowExpression::DatePart(unit.read_variant()?, parse_boxed(operand)?))
        }
        ("Cast", [target, operand], _) => {
            let target = match target.as_str() {
                Some("int") => ScalarType::Int,
                Some("uint") => ScalarType::Uint,
                Some("float") => ScalarType::Float,
                _ => return Err(target.reject_type("\"int\", \"uint\" or \"float\"")),
            };
            Ok(RowExpression::Cast(target, parse_boxed(operand)?))
        }
        (_, [left, right], Ok(operator)) => {
            let operands = [parse_operand(left)?, parse_operand(right)?];
            Ok(RowExpression::Binary(operator, Box::new(operands)))
        }
        (function, ..) => Err(reject_operands(
            function,
            "DateTrunc, DatePart, Cast, Add, Sub, Mul, Div, Least or Greatest with two operands",
        )),
    }
}

fn reject_operands(function: &str, expected: &str) -> ApiError {
    let function = quote_text(function);
    ApiError::reject_value(format_args!(
        "{function} with these operands is not supported, expected {expected}"
    ))
}
