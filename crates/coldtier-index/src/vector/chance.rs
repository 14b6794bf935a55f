//! Approximate probabilities that are vectorized, and have the same bits on every platform.

/// The logistic function of this multiple of a standard normal variable approximates its distribution.
pub(crate) const NORMAL_SLOPE: f32 = 1.75;

/// An exponent beyond this is treated as infinite.
pub(crate) const EXPONENT_MAX: f32 = 30.0;

/// Approximates `1 / (1 + exp(exponent))`.
#[inline(always)]
pub(crate) fn compute_logistic(exponent: f32) -> f32 {
    1.0 / (1.0 + compute_exponential(exponent))
}

/// Approximates `exp(exponent)` within 4%, up to [`EXPONENT_MAX`] either way. The result for NaN is the least.
#[inline(always)]
pub(crate) fn compute_exponential(exponent: f32) -> f32 {
    let exponent = if exponent > -EXPONENT_MAX { exponent } else { -EXPONENT_MAX };
    let exponent = if exponent < EXPONENT_MAX { exponent } else { EXPONENT_MAX };
    // The low bits of the sum are a rounded integer, which becomes an exponent and 13 bits of mantissa.
    let sum = exponent * (8192.0 * std::f32::consts::LOG2_E) + (12_582_912.0 + 8192.0 * 126.96);
    f32::from_bits(sum.to_bits() << 10)
}

/// Approximates the natural logarithm of a positive `value` within 0.04.
pub(crate) fn compute_logarithm(value: f32) -> f32 {
    (value.to_bits() as f32 / 8_388_608.0 - 126.96) * std::f32::consts::LN_2
}

/// Returns a distance in `low..=high` at which an ascending expected count is about `count`, or at
/// least that. `evaluate` returns the count at a distance, and its derivative.
pub(crate) fn find_distance(
    count: f32,
    [mut low, mut high]: [f32; 2],
    mut distance: f32,
    evaluate: impl Fn(f32) -> [f32; 2],
) -> f32 {
    const ITERATION_COUNT_MAX: usize = 32;
    const TOLERANCE: f32 = 0.06;
    for _ in 0..ITERATION_COUNT_MAX {
        let [actual, derivative] = evaluate(distance);
        if (actual - count).abs() <= TOLERANCE * count {
            return distance;
        }
        *(if actual < count { &mut low } else { &mut high }) = distance;
        // The logarithm of the count is nearly linear.
        let next = distance + compute_logarithm(count / actual) * actual / derivative;
        distance = if low < next && next < high { next } else { 0.5 * (low + high) };
    }
    high
}

/// Returns the standard error of the sum of two independent errors. It is positive, and no square
/// overflows or underflows.
#[inline(always)]
pub(crate) fn combine_errors(first: f32, second: f32) -> f32 {
    let (lesser, greater) = if first < second { (first, second) } else { (second, first) };
    let greater = if greater > f32::MIN_POSITIVE { greater } else { f32::MIN_POSITIVE };
    let ratio = lesser / greater;
    greater * (1.0 + ratio * ratio).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logistic_is_accurate_and_can_be_inverted() {
        for exponent in (-100..100).map(|step| step as f32 * 0.21) {
            let ratio = compute_logistic(exponent) * (1.0 + exponent.exp());
            assert!((0.96..1.04).contains(&ratio), "ratio {ratio} at {exponent}");
        }
        let evaluate = |distance: f32| {
            let chance = compute_logistic(100.0 * (7.0 - distance));
            [1e4 * chance, 1e6 * chance * (1.0 - chance)]
        };
        let distance = find_distance(10.0, [0.0, 1000.0], 1000.0, evaluate);
        assert!((6.929..6.933).contains(&distance), "{distance}");
    }
}
