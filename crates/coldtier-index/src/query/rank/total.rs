//! Counts and sums that do not overflow, and whose rounding does not depend on the segments' order.

use serde::{Deserialize, Serialize};

use crate::model::{ScalarType, Value};

/// Floats above `f64::MAX` divided by this are summed in this unit, so no partial sum overflows.
const LARGE_FLOAT_UNIT: f64 = (1_u128 << 64) as f64;

/// A sum of floats, by Neumaier's compensated summation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct FloatSum {
    sum: f64,
    compensation: f64,
}

impl FloatSum {
    fn add_float(&mut self, value: f64) {
        let sum = self.sum + value;
        let (larger, smaller) =
            if self.sum.abs() >= value.abs() { (self.sum, value) } else { (value, self.sum) };
        self.compensation += (larger - sum) + smaller;
        self.sum = sum;
    }

    fn merge_sum(&mut self, other: Self) {
        self.compensation += other.compensation;
        self.add_float(other.sum);
    }

    fn get_value(self) -> f64 {
        self.sum + self.compensation
    }
}

/// A count or a sum. Integers are exact.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(in crate::query) struct Total {
    summand_count: u64,
    integer: i128,
    float: FloatSum,
    /// In units of [`LARGE_FLOAT_UNIT`].
    large_float: FloatSum,
}

impl Total {
    pub(super) fn from_count(count: usize) -> Self {
        Self { integer: count as i128, ..Self::default() }
    }

    pub(super) fn add_integer(&mut self, value: i128) {
        self.summand_count += 1;
        self.integer += value;
    }

    /// Returns `None` without summands.
    pub(super) fn compute_mean(self) -> Option<f64> {
        let count = self.summand_count as f64;
        let mean = self.large_float.get_value() / count * LARGE_FLOAT_UNIT
            + (self.float.get_value() + self.integer as f64) / count;
        (self.summand_count > 0).then_some(mean.clamp(f64::MIN, f64::MAX))
    }

    pub(super) fn add_float(&mut self, value: f64) {
        self.summand_count += 1;
        if value.abs() > f64::MAX / LARGE_FLOAT_UNIT {
            self.large_float.add_float(value / LARGE_FLOAT_UNIT);
        } else {
            self.float.add_float(value);
        }
    }

    /// The rounding of a float sum depends on its order, which therefore depends only on the summands.
    pub(super) fn sum_totals(summands: &mut [Self]) -> Self {
        summands.sort_unstable_by_key(|total| {
            [total.float, total.large_float].map(|s| [s.sum.to_bits(), s.compensation.to_bits()])
        });
        let mut sum = Self::default();
        summands.iter().for_each(|&total| sum.merge_total(total));
        sum
    }

    fn merge_total(&mut self, other: Self) {
        self.summand_count += other.summand_count;
        self.integer += other.integer;
        self.float.merge_sum(other.float);
        self.large_float.merge_sum(other.large_float);
    }

    /// Returns `None` if the sum is outside the range of `scalar_type`.
    pub(super) fn to_value(self, scalar_type: ScalarType) -> Option<Value> {
        match scalar_type {
            ScalarType::Int => self.integer.try_into().ok().map(Value::Int),
            ScalarType::Uint => self.integer.try_into().ok().map(Value::Uint),
            _ => {
                let sum = self.large_float.get_value() * LARGE_FLOAT_UNIT + self.float.get_value();
                sum.is_finite().then_some(Value::Float(sum))
            }
        }
    }
}
