//! The number types in which scores are evaluated.

use std::cmp::Ordering;

use crate::model::Value;
use crate::query::value_column::{LARGE_INTEGER_MIN, Number, Remainder};

/// A score, or NaN for a missing one.
pub(super) trait ScoreValue: Copy + PartialOrd + From<f64> {
    /// Whether [`Self::from_parts`] needs its `remainder`.
    const HAS_REMAINDER: bool;

    fn from_parts(rounded: f64, remainder: f64) -> Self;
    fn round_score(self) -> f64;
    fn add_score(self, other: Self) -> Self;
    fn multiply_score(self, weight: f64) -> Self;
    fn compute_distance(self, origin: ExtendedScore) -> Self;
}

impl ScoreValue for f64 {
    const HAS_REMAINDER: bool = false;

    fn from_parts(rounded: f64, _: f64) -> Self {
        rounded
    }

    #[inline(always)]
    fn round_score(self) -> f64 {
        self
    }

    #[inline(always)]
    fn add_score(self, other: Self) -> Self {
        self + other
    }

    #[inline(always)]
    fn multiply_score(self, weight: f64) -> Self {
        weight * self
    }

    #[inline(always)]
    fn compute_distance(self, origin: ExtendedScore) -> Self {
        (self - origin.rounded).abs()
    }
}

/// A double-double number, whose 106 bits hold the sums and differences of 64-bit integers exactly.
///
/// A score that derives from no large integer is rounded like an `f64`. So the score of a row does not
/// depend on the [`ScoreValue`] that other rows or operands need.
#[derive(Clone, Copy)]
pub(in crate::query) struct ExtendedScore {
    rounded: f64,
    /// `None` unless the score derives from an integer that reaches [`LARGE_INTEGER_MIN`].
    remainder: Option<f64>,
}

impl ExtendedScore {
    /// Returns the exact sum of any two floats, by Knuth's TwoSum.
    fn add_exactly(left: f64, right: f64) -> Self {
        let rounded = left + right;
        let right_share = rounded - left;
        let remainder = (left - (rounded - right_share)) + (right - right_share);
        Self { rounded, remainder: Some(if remainder.is_finite() { remainder } else { 0.0 }) }
    }

    pub(in crate::query) fn get_remainder(self) -> f64 {
        self.remainder.unwrap_or(0.0)
    }
}

impl PartialEq for ExtendedScore {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl PartialOrd for ExtendedScore {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self.rounded, self.get_remainder()).partial_cmp(&(other.rounded, other.get_remainder()))
    }
}

impl From<f64> for ExtendedScore {
    fn from(rounded: f64) -> Self {
        Self { rounded, remainder: None }
    }
}

impl Number for ExtendedScore {
    fn from_value(value: &Value) -> Self {
        Self::from_parts(f64::from_value(value), Remainder::from_value(value).0.into())
    }
}

impl ScoreValue for ExtendedScore {
    const HAS_REMAINDER: bool = true;

    fn from_parts(rounded: f64, remainder: f64) -> Self {
        Self { rounded, remainder: (rounded.abs() >= LARGE_INTEGER_MIN).then_some(remainder) }
    }

    fn round_score(self) -> f64 {
        self.rounded
    }

    fn add_score(self, other: Self) -> Self {
        if self.remainder.is_none() && other.remainder.is_none() {
            return (self.rounded + other.rounded).into();
        }
        let sum = Self::add_exactly(self.rounded, other.rounded);
        let remainder = sum.get_remainder() + (self.get_remainder() + other.get_remainder());
        Self::add_exactly(sum.rounded, remainder)
    }

    fn multiply_score(self, weight: f64) -> Self {
        let product = weight * self.rounded;
        let Some(remainder) = self.remainder.filter(|_| product.is_finite()) else {
            return product.into();
        };
        Self::add_exactly(product, weight.mul_add(self.rounded, -product) + weight * remainder)
    }

    fn compute_distance(self, origin: Self) -> Self {
        let difference = self.add_score(origin.multiply_score(-1.0));
        difference.multiply_score(difference.rounded.signum())
    }
}
