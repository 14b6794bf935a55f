//! Fits the temperature of a [`NeighborModel`](crate::vector::neighbor_model::NeighborModel).

use std::ops::Range;

use crate::simd::Simd;
use crate::vector::neighbor_model::compute_decay;

/// The fit makes this predicted share of the neighbors, in the last clusters, equal the true one.
const FITTED_TAIL_SHARE: f32 = 0.05;

const TEMPERATURE_RANGE: Range<f32> = 1e-30..1e30;
const BISECTION_COUNT: usize = 16;

/// A bucket ends once it holds this fraction of the rows that rank ahead of it.
const BUCKET_ROW_SHARE: f32 = 0.03;

/// The rows and the true neighbors of one sample query, by ascending score of their clusters. A
/// bucket holds clusters of consecutive ranks.
#[derive(Clone, Default)]
pub(super) struct ScoreHistogram {
    /// The mean score of the rows of each bucket, and their number.
    buckets: Vec<(f32, f32)>,
    row_count: f32,
    neighbor_buckets: Vec<u32>,
}

impl ScoreHistogram {
    /// Records the next cluster of the ranking, and returns its bucket.
    pub(super) fn add_cluster(&mut self, score: f32, row_count: f32) -> u32 {
        match self.buckets.last_mut() {
            Some((mean_score, count)) if *count < BUCKET_ROW_SHARE * self.row_count => {
                *count += row_count;
                *mean_score += (score - *mean_score) * (row_count / *count);
            }
            _ => self.buckets.push((score, row_count)),
        }
        self.row_count += row_count;
        self.buckets.len() as u32 - 1
    }

    pub(super) fn add_neighbor(&mut self, bucket: u32) {
        self.neighbor_buckets.push(bucket);
    }

    /// Returns the true share of the neighbors in the tail that `temperature` predicts.
    fn measure_tail_share(&self, temperature: f32) -> f32 {
        let (mut weights, first_score) = (vec![0.0; self.buckets.len()], self.buckets[0].0);
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (weight, (score, row_count)) in weights.iter_mut().zip(&self.buckets) {
                    *weight = row_count * compute_decay((score - first_score) / temperature);
                }
            },
        );
        let mut leading_weight = (1.0 - FITTED_TAIL_SHARE) * weights.iter().sum::<f32>();
        let last_leading = weights.iter().position(|weight| {
            leading_weight -= weight;
            leading_weight < 0.0
        });
        let is_in_tail = |&&bucket: &&u32| last_leading.is_some_and(|last| bucket as usize > last);
        let tail_count = self.neighbor_buckets.iter().filter(is_in_tail).count();
        tail_count as f32 / self.neighbor_buckets.len().max(1) as f32
    }
}

/// Returns the least temperature that does not underestimate the tails of `histograms`.
pub(super) fn fit_temperature(histograms: &[ScoreHistogram]) -> f32 {
    let Range { start: mut low, end: mut high } = TEMPERATURE_RANGE;
    for _ in 0..BISECTION_COUNT {
        let middle = low.sqrt() * high.sqrt();
        let shares = histograms.iter().map(|histogram| histogram.measure_tail_share(middle));
        if shares.sum::<f32>() <= FITTED_TAIL_SHARE * histograms.len() as f32 {
            high = middle;
        } else {
            low = middle;
        }
    }
    high
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fit_recovers_the_temperature_at_any_scale() {
        for expected in [1e-12, 0.04, 1e20] {
            let mut histogram = ScoreHistogram::default();
            for exponent in (1..2000).map(|rank| (rank as f32).sqrt() / 4.0) {
                let bucket = histogram.add_cluster(expected * exponent, 100.0);
                (0..(1e4 * (-exponent).exp()).round() as usize)
                    .for_each(|_| histogram.add_neighbor(bucket));
            }
            let ratio = fit_temperature(&[histogram]) / expected;
            assert!((0.95..1.05).contains(&ratio), "temperature {expected}: ratio {ratio}");
        }
    }
}
