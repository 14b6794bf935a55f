//! The row counts of the namespaces of each corpus shape, largest groups first.

use crate::random::Random;
use crate::statistics::compute_mean;

/// The standard deviation of the logarithm of namespace sizes.
const SIZE_SIGMA: f64 = 1.0;
const SKEWED_SIZE_SIGMA: f64 = 2.4;
const SKEWED_ROWS_MIN: f64 = 10.0;
const SAMPLES_PER_STRATUM: usize = 10_000;

fn scale_count(count: f64, scale: f64) -> usize {
    (count * scale).round() as usize
}

/// At scale 1: 200M rows in 2M namespaces, of which 10 have 1M rows and 800 about 50,000.
pub(super) fn generate_scaled_sizes(scale: f64, random: &mut Random) -> Vec<u32> {
    let mut sizes = vec![1_000_000; scale_count(10.0, scale)];
    let medium_count = scale_count(800.0, scale);
    sizes.extend(generate_log_normal_sizes(medium_count, 50_000.0, 0.1, random));
    // The other 150M rows. Rounding the counts above changes the total, not this distribution.
    let small_count = scale_count(2e6, scale).saturating_sub(sizes.len()).max(1);
    sizes.extend(generate_log_normal_sizes(small_count, 150e6 / (2e6 - 810.0), SIZE_SIGMA, random));
    sizes
}

/// At scale 1: 10M rows in 200 namespaces.
pub(super) fn generate_production_sizes(scale: f64, random: &mut Random) -> Vec<u32> {
    generate_log_normal_sizes(scale_count(200.0, scale).max(1), 50_000.0, SIZE_SIGMA, random)
}

/// Divides the log-normal distribution into `count` strata of equal probability, and returns the mean
/// of each, in descending order.
pub(super) fn generate_stratified_sizes(count: usize, mean: u32, random: &mut Random) -> Vec<u32> {
    let sample_count = count * SAMPLES_PER_STRATUM;
    let mut sizes = generate_log_normal_sizes(sample_count, mean.into(), SIZE_SIGMA, random);
    sizes.sort_unstable();
    let strata = sizes.rchunks(SAMPLES_PER_STRATUM);
    strata.map(|sizes| compute_mean(sizes.iter().copied().map(f64::from)).round() as u32).collect()
}

/// Returns the sizes of the skewed fleet's sources: two for each power of ten, from `max_rows` down.
pub(super) fn list_skewed_sizes(max_rows: u32) -> Vec<u32> {
    let sizes = (0..).map(|step| (f64::from(max_rows) / 10f64.powf(f64::from(step) / 2.0)).round());
    sizes.take_while(|&size| size >= SKEWED_ROWS_MIN).map(|size| size as u32).collect()
}

/// Draws a log-normal size with `mean`, and returns the index of the nearest of `sizes` by ratio.
pub(super) fn sample_skewed_size(sizes: &[u32], mean: u32, random: &mut Random) -> usize {
    let logarithm = f64::from(mean).ln()
        + SKEWED_SIZE_SIGMA * (random.sample_normal() - SKEWED_SIZE_SIGMA / 2.0);
    let get_distance = |index: usize| (f64::from(sizes[index]).ln() - logarithm).abs();
    (0..sizes.len()).min_by(|&a, &b| get_distance(a).total_cmp(&get_distance(b))).unwrap_or(0)
}

/// Returns `count` positive sizes whose sum is `count * mean`, rounded.
fn generate_log_normal_sizes(count: usize, mean: f64, sigma: f64, random: &mut Random) -> Vec<u32> {
    let weights: Vec<_> = (0..count).map(|_| (sigma * random.sample_normal()).exp()).collect();
    let factor = count as f64 * (mean - 1.0) / weights.iter().sum::<f64>();
    let mut rounding_error = 0.0;
    let round_size = |weight: &f64| {
        let exact_size = 1.0 + weight * factor + rounding_error;
        let size = exact_size.round().max(1.0);
        rounding_error = exact_size - size;
        size as u32
    };
    weights.iter().map(round_size).collect()
}
