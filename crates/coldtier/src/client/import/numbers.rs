//! Conversions between the numbers of files and the 64-bit numbers of attributes.

use std::borrow::Cow;

use half::f16;
use serde::de::IgnoredAny;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum FloatWidth {
    Half,
    Single,
    Double,
}

impl FloatWidth {
    /// Returns the shortest decimal that rounds to `value` at this width, which is the number that
    /// its writer had and that a filter names: 4.2 for the `f32` 4.199999809265137. An integer stays
    /// exact if that decimal has more digits than the width preserves.
    pub(super) fn widen_float(self, value: f64) -> f64 {
        let (decimal, preserved_digit_count) = match self {
            Self::Double => return value,
            Self::Single => (format!("{:e}", value as f32), f32::DIGITS),
            Self::Half => (format_half(value), f16::DIGITS),
        };
        let digit_count = decimal.chars().take_while(|c| *c != 'e').filter(char::is_ascii_digit);
        if value.fract() == 0.0 && digit_count.count() > preserved_digit_count as usize {
            return value;
        }
        decimal.parse().unwrap_or(value)
    }
}

/// Returns a shortest decimal that rounds to `value` in half precision. Five digits always do.
fn format_half(value: f64) -> String {
    let is_equal = |text: &String| text.parse().is_ok_and(|x| f16::from_f64(x).to_f64() == value);
    let mut decimals = (0..4).map(|precision| format!("{value:.precision$e}"));
    decimals.find(is_equal).unwrap_or_else(|| format!("{value:.4e}"))
}

/// Returns the JSON number for the `text` of a Parquet decimal. One with a scale is a float, unless
/// that would round an integer.
pub(super) fn normalize_decimal(text: &str) -> String {
    let integer = text.trim_end_matches('0').strip_suffix('.');
    let is_rounded = |integer: &&str| integer.parse().is_ok_and(|x| !fits_float(x));
    integer.filter(is_rounded).unwrap_or(text.trim_end_matches('.')).to_owned()
}

/// Returns the number in the JSON value `json`, if that is a string such as `"12"`.
pub(super) fn unquote_number(json: &str) -> Option<&str> {
    let text = json.strip_prefix('"')?.strip_suffix('"')?;
    let is_number = starts_like_number(text) && serde_json::from_str::<IgnoredAny>(text).is_ok();
    is_number.then_some(text)
}

fn starts_like_number(json: &str) -> bool {
    json.starts_with(|start: char| start == '-' || start.is_ascii_digit())
}

/// The form that the type in `--schema` gives to the numbers of a column.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum NumberForm {
    /// A number becomes the string of its digits.
    Quoted,
    /// A string that holds a number becomes that number.
    Unquoted,
}

impl NumberForm {
    pub(super) fn select_for_type(type_name: &str) -> Option<Self> {
        match type_name.trim_start_matches("[]") {
            "string" => Some(Self::Quoted),
            "int" | "uint" | "float" => Some(Self::Unquoted),
            _ => None,
        }
    }

    /// Returns the JSON scalar `json`, in this form if it is a number.
    pub(super) fn convert_scalar(self, json: &str) -> Cow<'_, str> {
        match self {
            Self::Quoted if starts_like_number(json) => format!("\"{json}\"").into(),
            Self::Quoted => json.into(),
            Self::Unquoted => unquote_number(json).unwrap_or(json).into(),
        }
    }
}

fn fits_float(integer: i128) -> bool {
    integer as f64 as i128 == integer
}

/// What a JSON number requires of the type of its attribute.
#[derive(Debug, PartialEq)]
pub(super) enum NumberKind {
    /// An `int` or a `uint` holds it.
    Integer {
        value: i128,
        fits_float: bool,
    },
    Float,
    /// Only a string keeps its digits.
    Rounded,
    /// It exceeds the range of a `float`.
    Overflow,
}

/// Classifies the JSON number `literal`. One with a fraction or an exponent is taken for a float,
/// however many digits its writer printed, unless it `is_decimal`.
pub(super) fn classify_number(literal: &str, is_decimal: bool) -> NumberKind {
    let has_exponent = literal.bytes().any(|byte| matches!(byte, b'e' | b'E'));
    let has_fraction = literal.contains('.');
    if has_fraction && !has_exponent && !is_decimal && literal.len() <= f64::MAX_10_EXP as usize {
        return NumberKind::Float;
    }
    if let Ok(value) = literal.parse()
        && (i64::MIN.into()..=u64::MAX.into()).contains(&value)
    {
        return NumberKind::Integer { value, fits_float: fits_float(value) };
    }
    let Some(value) = literal.parse::<f64>().ok().filter(|value| value.is_finite()) else {
        return NumberKind::Overflow;
    };
    let digits =
        if has_fraction { literal.trim_end_matches('0').trim_end_matches('.') } else { literal };
    let is_exact = || value.to_string() == digits || format!("{value:.0}") == digits;
    match (has_exponent || has_fraction) && !is_decimal || is_exact() {
        true => NumberKind::Float,
        false => NumberKind::Rounded,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrow_float_becomes_the_decimal_of_its_writer() {
        for decimal in [4.2, -0.1, 19.99, 3e10, 1e-30, 0.0, 1_073_741_824.0, 123_456_792.0] {
            assert_eq!(FloatWidth::Single.widen_float((decimal as f32).into()), decimal);
        }
        for decimal in [4.2, -0.1, 0.999, 12_300.0, 32_768.0, 65_500.0] {
            assert_eq!(FloatWidth::Half.widen_float(f16::from_f64(decimal).to_f64()), decimal);
        }
    }

    #[test]
    fn every_half_float_keeps_its_identity() {
        for value in (0..=u16::MAX).map(f16::from_bits).filter(|value| value.is_finite()) {
            assert_eq!(f16::from_f64(FloatWidth::Half.widen_float(value.to_f64())), value);
        }
    }

    #[test]
    fn number_is_rounded_only_if_its_digits_are_significant() {
        for (literal, is_decimal, expected) in [
            ("0.10000000000000000555", false, NumberKind::Float),
            ("0.10000000000000000555", true, NumberKind::Rounded),
            ("0.10000000000000000000", true, NumberKind::Float),
            ("123450000000000000000", false, NumberKind::Float),
            ("18446744073709551616", false, NumberKind::Float),
            ("18446744073709551617", false, NumberKind::Rounded),
            ("-9223372036854775809", false, NumberKind::Rounded),
            ("1e400", false, NumberKind::Overflow),
            ("-1", true, NumberKind::Integer { value: -1, fits_float: true }),
        ] {
            assert_eq!(classify_number(literal, is_decimal), expected, "{literal}");
        }
    }
}
