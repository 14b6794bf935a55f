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

/// Classifies the JSON number `literal`. One with a fraction or an exponent is a float if a writer
/// could have printed it for one, with any number of digits, unless it `is_decimal`.
pub(super) fn classify_number(literal: &str, is_decimal: bool) -> NumberKind {
    if let Ok(value) = literal.parse()
        && (i64::MIN.into()..=u64::MAX.into()).contains(&value)
    {
        return NumberKind::Integer { value, fits_float: fits_float(value) };
    }
    let Some(value) = literal.parse::<f64>().ok().filter(|value| value.is_finite()) else {
        return NumberKind::Overflow;
    };
    let has_fraction = literal.contains('.');
    let digits =
        if has_fraction { literal.trim_end_matches('0').trim_end_matches('.') } else { literal };
    let is_exact = || value.to_string() == digits || format!("{value:.0}") == digits;
    let is_float = match !is_decimal && literal.contains(['.', 'e', 'E']) {
        true => has_digits_of_float(literal, value),
        false => is_exact(),
    };
    if is_float { NumberKind::Float } else { NumberKind::Rounded }
}

/// Reports whether `literal` differs from `value`, its nearest float, by less than one unit of its
/// last significant digit. Not every writer rounds that digit to nearest.
fn has_digits_of_float(literal: &str, value: f64) -> bool {
    /// The exact decimal form of a float has at most this many.
    const DIGIT_COUNT_MAX: usize = 767;
    let mut digits = read_significant_digits(literal);
    if digits.is_empty() || value.is_normal() && digits.len() <= f64::DIGITS as usize {
        return true;
    }
    let format_digits = |count: usize| read_significant_digits(&format!("{value:.*e}", count - 1));
    if format_digits(digits.len().min(DIGIT_COUNT_MAX)) == digits {
        return true;
    }
    let exact = format_digits(DIGIT_COUNT_MAX);
    let is_truncated = exact.starts_with(&digits);
    *digits.last_mut().expect("it is not empty") -= 1;
    is_truncated || exact.len() > digits.len() && exact.starts_with(&digits)
}

/// Returns the ASCII digits of the mantissa of `literal`, without leading and trailing zeros.
fn read_significant_digits(literal: &str) -> Vec<u8> {
    let mantissa = literal.split(['e', 'E']).next().unwrap_or_default();
    mantissa.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit).collect()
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
    fn float_is_accepted_with_any_number_of_digits() {
        let bit_patterns = (1..5000_u64).map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let powers_of_two = (0..2047).map(|exponent| exponent << 52);
        for value in bit_patterns.chain(powers_of_two).map(f64::from_bits).filter(|x| x.is_finite())
        {
            let literals = [16, 17, 20, 60].map(|precision| format!("{value:.precision$e}"));
            for literal in
                literals.into_iter().chain([format!("{value:?}"), format!("{value:.20}")])
            {
                assert_eq!(classify_number(&literal, false), NumberKind::Float, "{literal}");
            }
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
            ("0.10000000000000001", false, NumberKind::Float),
            ("0.10000000000000000556", false, NumberKind::Float),
            ("0.10000000000000000554", false, NumberKind::Rounded),
            ("0.29999999999999998", false, NumberKind::Float),
            ("-0.0e0", false, NumberKind::Float),
            ("4.9e-324", false, NumberKind::Float),
            ("1e-400", false, NumberKind::Rounded),
            ("12345678901234567.01", false, NumberKind::Rounded),
            ("1.234567890123456701E+16", false, NumberKind::Rounded),
            ("999999999999999.01", false, NumberKind::Rounded),
            ("9007199254740993.0", false, NumberKind::Rounded),
            ("1e400", false, NumberKind::Overflow),
            ("-1", true, NumberKind::Integer { value: -1, fits_float: true }),
        ] {
            assert_eq!(classify_number(literal, is_decimal), expected, "{literal}");
        }
    }
}
