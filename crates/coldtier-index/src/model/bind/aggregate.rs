//! Binds aggregates, group keys and their expressions.

use super::expression::{find_column_type, find_scalar_type};
use super::value::coerce_scalar;
use super::{check_limit, check_range};
use crate::model::limits::ROW_EXPRESSION_OPERATOR_COUNT_MAX;
use crate::model::{
    Aggregate, BinaryOperator, GroupKey, Result, RowExpression, ScalarType, Schema, Value,
};

pub(super) fn bind_aggregate(schema: &Schema, aggregate: &Aggregate) -> Result<Aggregate> {
    let bind = |expression: &RowExpression| {
        let (bound, scalar_type) = bind_row_expression(schema, expression)?;
        if aggregate.is_numeric() && !is_number(scalar_type) {
            let subject = match expression {
                RowExpression::Attribute(name) => format!("attribute {name:?}"),
                _ => "the expression".to_owned(),
            };
            reject!(
                "{subject} has type {scalar_type}, expected a number for Sum, Avg or \
                 ApproxPercentile"
            );
        }
        Ok(bound)
    };
    Ok(match aggregate {
        Aggregate::Count => Aggregate::Count,
        Aggregate::Sum(expression) => Aggregate::Sum(bind(expression)?),
        Aggregate::Average(expression) => Aggregate::Average(bind(expression)?),
        Aggregate::Min(expression) => Aggregate::Min(bind(expression)?),
        Aggregate::Max(expression) => Aggregate::Max(bind(expression)?),
        Aggregate::Percentile(expression, quantile) => {
            check_range("the quantile of ApproxPercentile", *quantile, 0.0, 1.0)?;
            Aggregate::Percentile(bind(expression)?, *quantile)
        }
        Aggregate::Distinct(expression) => Aggregate::Distinct(bind(expression)?),
        Aggregate::CountDistinct(expression) => Aggregate::CountDistinct(bind(expression)?),
    })
}

pub(super) fn bind_group_key(schema: &Schema, key: &GroupKey) -> Result<GroupKey> {
    let RowExpression::Attribute(name) = &key.expression else {
        let (expression, _) = bind_row_expression(schema, &key.expression)?;
        return Ok(GroupKey { expression, ..key.clone() });
    };
    match (find_column_type(schema, name)?.is_array, key.for_each_unique) {
        (true, false) => reject!("attribute {name:?} is an array, which requires ForEachUnique"),
        (false, true) => reject!("ForEachUnique requires an array, but {name:?} is a scalar"),
        _ => Ok(key.clone()),
    }
}

/// Returns the type of the values of `expression`, or of the elements of an array attribute.
pub(crate) fn find_expression_type(
    schema: &Schema,
    expression: &RowExpression,
) -> Result<ScalarType> {
    match expression {
        RowExpression::Attribute(name) => Ok(find_column_type(schema, name)?.scalar_type),
        RowExpression::Literal(Value::Int(_)) => Ok(ScalarType::Int),
        RowExpression::Literal(Value::Uint(_)) => Ok(ScalarType::Uint),
        RowExpression::Literal(_) => Ok(ScalarType::Float),
        _ => Ok(bind_row_expression(schema, expression)?.1),
    }
}

fn is_number(scalar_type: ScalarType) -> bool {
    matches!(scalar_type, ScalarType::Int | ScalarType::Uint | ScalarType::Float)
}

/// Returns `expression` with typed literals, and the type of its values.
fn bind_row_expression(
    schema: &Schema,
    expression: &RowExpression,
) -> Result<(RowExpression, ScalarType)> {
    let operator_count = expression.count_operators();
    check_limit("the size of an expression", operator_count, ROW_EXPRESSION_OPERATOR_COUNT_MAX)?;
    let bind_datetime = |function, operand| match bind_row_expression(schema, operand)? {
        (operand, ScalarType::Datetime) => Ok(Box::new(operand)),
        (_, other) => reject!("the operand of {function} has type {other}, expected datetime"),
    };
    Ok(match expression {
        RowExpression::Attribute(name) => (expression.clone(), find_scalar_type(schema, name)?),
        RowExpression::Literal(value) => {
            reject!("the literal {value} requires an operator whose other operand has an attribute")
        }
        RowExpression::DateTrunc(unit, operand) => {
            let operand = bind_datetime("DateTrunc", operand)?;
            (RowExpression::DateTrunc(*unit, operand), ScalarType::Datetime)
        }
        RowExpression::DatePart(unit, operand) => {
            (RowExpression::DatePart(*unit, bind_datetime("DatePart", operand)?), ScalarType::Uint)
        }
        RowExpression::Binary(operator, operands) => bind_binary(schema, *operator, operands)?,
        RowExpression::Cast(target, operand) => {
            let (operand, source) = bind_row_expression(schema, operand)?;
            if !is_number(source) || !is_number(*target) {
                reject!(
                    "Cast from {source} to {target} is not possible, expected two number types"
                );
            }
            (RowExpression::Cast(*target, Box::new(operand)), *target)
        }
    })
}

fn bind_binary(
    schema: &Schema,
    operator: BinaryOperator,
    [left, right]: &[RowExpression; 2],
) -> Result<(RowExpression, ScalarType)> {
    use BinaryOperator::{Greatest, Least, Sub};
    let bind = |operand| bind_row_expression(schema, operand);
    let (operands, operand_type) = match (left, right) {
        (RowExpression::Literal(literal), other) | (other, RowExpression::Literal(literal)) => {
            let (bound, scalar_type) = bind(other)?;
            if !is_number(scalar_type) {
                reject!("{operator:?} has a literal and a {scalar_type}, expected a number");
            }
            let mut operands = [bound, RowExpression::Literal(bind_literal(literal, scalar_type)?)];
            operands.rotate_left(usize::from(matches!(left, RowExpression::Literal(_))));
            (operands, scalar_type)
        }
        _ => {
            let ((left, left_type), (right, right_type)) = (bind(left)?, bind(right)?);
            if left_type != right_type {
                reject!(
                    "the operands of {operator:?} have types {left_type} and {right_type}; Cast one"
                );
            }
            ([left, right], left_type)
        }
    };
    let result_type = match (operator, operand_type) {
        (Sub, ScalarType::Datetime) => ScalarType::Int,
        (Least | Greatest, ScalarType::Datetime) => operand_type,
        _ if is_number(operand_type) => operand_type,
        _ => reject!("{operator:?} is not defined for type {operand_type}"),
    };
    Ok((RowExpression::Binary(operator, Box::new(operands)), result_type))
}

/// The SDKs type every literal as a float, so an integer may arrive as `2.0`.
fn bind_literal(literal: &Value, scalar_type: ScalarType) -> Result<Value> {
    match *literal {
        Value::Float(value) if scalar_type != ScalarType::Float && value as i64 as f64 == value => {
            coerce_scalar(&Value::Int(value as i64), scalar_type)
        }
        _ => coerce_scalar(literal, scalar_type),
    }
}
