//! Numbers that an integer type cannot hold.

use crate::model::{Comparison, ScalarType, Value};

/// Returns the first integer in `value` that the wider `scalar_type` cannot hold exactly.
pub fn find_inexact_integer(value: &Value, scalar_type: ScalarType) -> Option<&Value> {
    value.get_elements().iter().find(|&integer| {
        let mut widened = integer.clone();
        widened.widen_integers(scalar_type);
        compute_floor(integer) != compute_floor(&widened)
    })
}

/// If `operand` is a number outside the integer type `scalar_type`, returns a comparison with an
/// operand of that type that selects the same values. For `Eq` it is `None`: no value matches.
pub(super) fn round_comparison(
    comparison: Comparison,
    operand: &Value,
    scalar_type: ScalarType,
) -> Option<(Option<Comparison>, Value)> {
    let (minimum, maximum): (i128, i128) = match scalar_type {
        ScalarType::Int => (i64::MIN.into(), i64::MAX.into()),
        ScalarType::Uint => (0, u64::MAX.into()),
        _ => return None,
    };
    let floor = compute_floor(operand)?;
    let has_fraction = matches!(operand, Value::Float(number) if number.fract() != 0.0);
    if !has_fraction && (minimum..=maximum).contains(&floor) {
        return None;
    }
    let comparison = match (comparison, floor < minimum) {
        (Comparison::Eq, _) => None,
        (Comparison::Lt | Comparison::Lte, true) => Some(Comparison::Lt),
        (Comparison::Lt | Comparison::Lte, false) => Some(Comparison::Lte),
        (Comparison::Gt | Comparison::Gte, true) => Some(Comparison::Gte),
        (Comparison::Gt | Comparison::Gte, false) => Some(Comparison::Gt),
    };
    let bound = floor.clamp(minimum, maximum);
    Some((
        comparison,
        if minimum < 0 { Value::Int(bound as i64) } else { Value::Uint(bound as u64) },
    ))
}

fn compute_floor(value: &Value) -> Option<i128> {
    match *value {
        Value::Int(number) => Some(number.into()),
        Value::Uint(number) => Some(number.into()),
        Value::Float(number) => Some(number.floor() as i128),
        _ => None,
    }
}
