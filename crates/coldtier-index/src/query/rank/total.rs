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

    fn get_value(self) -> f64 {
        self.sum + self.compensation
    }
}

/// A sum of floats without rounding, as ascending parts whose bits do not overlap (Shewchuk).
#[derive(Default)]
struct ExactSum(Vec<f64>);

impl ExactSum {
    fn add_float(&mut self, mut value: f64) {
        if value == 0.0 {
            return;
        }
        self.0.retain_mut(|part| {
            let mut sum = FloatSum { sum: *part, compensation: 0.0 };
            sum.add_float(value);
            (value, *part) = (sum.sum, sum.compensation);
            *part != 0.0 && part.is_finite()
        });
        self.0.push(value);
    }

    /// Rounds to the nearest float, as Python's `math.fsum` does.
    fn round_sum(&self) -> FloatSum {
        let (mut parts, mut total) = (self.0.iter().rev(), FloatSum::default());
        while total.compensation == 0.0
            && let Some(&part) = parts.next()
        {
            total.add_float(part);
        }
        // If the remainder is half of a unit, the next part decides the tie.
        let (mut sum, step) = (total.sum, 2.0 * total.compensation);
        if parts.next().is_some_and(|part| part.signum() == step.signum())
            && (sum + step) - sum == step
        {
            sum += step;
        }
        FloatSum { sum, compensation: 0.0 }
    }
}

/// The sum of any number of [`Total`]s, which does not depend on their order.
#[derive(Default)]
pub(super) struct MergedTotal {
    summand_count: u64,
    integer: i128,
    float: ExactSum,
    large_float: ExactSum,
}

impl MergedTotal {
    pub(super) fn add_total(&mut self, total: Total) {
        self.summand_count += total.summand_count;
        self.integer += total.integer;
        for (sum, part) in
            [(&mut self.float, total.float), (&mut self.large_float, total.large_float)]
        {
            sum.add_float(part.sum);
            sum.add_float(part.compensation);
        }
    }

    pub(super) fn round_total(&self) -> Total {
        let (float, large_float) = (self.float.round_sum(), self.large_float.round_sum());
        Total { summand_count: self.summand_count, integer: self.integer, float, large_float }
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn exact_sum_is_the_nearest_float_in_any_order() {
        let mut random = StdRng::seed_from_u64(0);
        for _ in 0..20_000 {
            let generate =
                |_| i128::from(random.random_range(-3..4)) << random.random_range(0..120);
            let values = Vec::from_iter((0..6).map(generate));
            let mut sum = ExactSum::default();
            values.iter().for_each(|&value| sum.add_float(value as f64));
            assert_eq!(sum.round_sum().sum, values.iter().sum::<i128>() as f64, "{values:?}");
        }
    }
}
