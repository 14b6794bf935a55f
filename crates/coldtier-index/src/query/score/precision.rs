//! The number types in which scores are evaluated.

use crate::model::Value;
use crate::query::value_column::{Number, Remainder};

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
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(in crate::query) struct ExtendedScore {
    rounded: f64,
    remainder: f64,
}

impl From<f64> for ExtendedScore {
    fn from(rounded: f64) -> Self {
        Self { rounded, remainder: 0.0 }
    }
}

impl Number for ExtendedScore {
    fn from_value(value: &Value) -> Self {
        Self::from_parts(f64::from_value(value), Remainder::from_value(value).0.into())
    }
}

impl ScoreValue for ExtendedScore {
    const HAS_REMAINDER: bool = true;

    /// Returns the exact sum of any two floats, by Knuth's TwoSum.
    fn from_parts(left: f64, right: f64) -> Self {
        let rounded = left + right;
        let right_share = rounded - left;
        let remainder = (left - (rounded - right_share)) + (right - right_share);
        Self { rounded, remainder: if remainder.is_finite() { remainder } else { 0.0 } }
    }

    fn round_score(self) -> f64 {
        self.rounded
    }

    fn add_score(self, other: Self) -> Self {
        let sum = Self::from_parts(self.rounded, other.rounded);
        Self::from_parts(sum.rounded, sum.remainder + (self.remainder + other.remainder))
    }

    fn multiply_score(self, weight: f64) -> Self {
        let product = weight * self.rounded;
        if !product.is_finite() {
            return product.into();
        }
        Self::from_parts(product, weight.mul_add(self.rounded, -product) + weight * self.remainder)
    }

    fn compute_distance(self, origin: Self) -> Self {
        let difference = self.add_score(origin.multiply_score(-1.0));
        difference.multiply_score(difference.rounded.signum())
    }
}
