//! Numbers that a numeric type cannot hold.

use crate::model::{Comparison, ScalarType, Value};

/// Returns the first integer in `value` that the wider `scalar_type` cannot hold exactly.
pub fn find_inexact_integer(value: &Value, scalar_type: ScalarType) -> Option<&Value> {
    value.get_elements().iter().find(|&integer| {
        let mut widened = integer.clone();
        widened.widen_integers(scalar_type);
        compute_floor(integer) != compute_floor(&widened)
    })
}

/// Returns the float that equals `integer`, or whose shortest decimal form does: JavaScript writes
/// floats below 1e21 without an exponent.
pub(super) fn convert_to_float(integer: i128) -> Option<f64> {
    let float = integer as f64;
    (float as i128 == integer || float.to_string() == integer.to_string()).then_some(float)
}

/// If `operand` is a number that needs rounding to `scalar_type`, returns a comparison with an
/// operand of that type that selects the same values. The comparison is `None` if no value matches.
pub(super) fn round_comparison(
    comparison: Comparison,
    operand: &Value,
    scalar_type: ScalarType,
) -> Option<(Option<Comparison>, Value)> {
    let (minimum, maximum): (i128, i128) = match scalar_type {
        ScalarType::Int => (i64::MIN.into(), i64::MAX.into()),
        ScalarType::Uint => (0, u64::MAX.into()),
        ScalarType::Float => return round_float_comparison(comparison, operand),
        _ => return None,
    };
    let floor = compute_floor(operand)?;
    let has_fraction = matches!(operand, Value::Float(number) if number.fract() != 0.0);
    let comparison = match (comparison, floor < minimum) {
        _ if !has_fraction && (minimum..=maximum).contains(&floor) => Some(comparison),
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

fn round_float_comparison(
    comparison: Comparison,
    operand: &Value,
) -> Option<(Option<Comparison>, Value)> {
    let integer = compute_floor(operand).filter(|_| !matches!(operand, Value::Float(_)))?;
    if convert_to_float(integer).is_some() {
        return None;
    }
    let nearest = integer as f64;
    let floor = if nearest as i128 > integer { nearest.next_down() } else { nearest };
    let comparison = match comparison {
        Comparison::Eq => None,
        Comparison::Lt | Comparison::Lte => Some(Comparison::Lte),
        Comparison::Gt | Comparison::Gte => Some(Comparison::Gt),
    };
    Some((comparison, Value::Float(floor)))
}

fn compute_floor(value: &Value) -> Option<i128> {
    match *value {
        Value::Int(number) => Some(number.into()),
        Value::Uint(number) => Some(number.into()),
        Value::Float(number) => Some(number.floor() as i128),
        _ => None,
    }
}
