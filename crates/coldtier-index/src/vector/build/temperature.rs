//! Fits the temperature of a [`NeighborModel`](crate::vector::neighbor_model::NeighborModel).

use std::ops::Range;

use crate::vector::neighbor_model::compute_decay;

/// The fit makes this predicted share of the neighbors, in the last clusters, equal the true one.
const FITTED_TAIL_SHARE: f32 = 0.05;

const TEMPERATURE_RANGE: Range<f32> = 1e-30..1e30;
const BISECTION_COUNT: usize = 16;

/// A bucket ends once it holds this fraction of the rows that rank ahead of it.
const BUCKET_ROW_SHARE: f32 = 0.03;

/// Clusters of consecutive ranks.
struct Bucket {
    /// The mean score of the rows.
    score: f32,
    row_count: f32,
    neighbor_count: usize,
}

/// The rows and the true neighbors of one sample query, by ascending score of their clusters.
#[derive(Default)]
pub(super) struct ScoreHistogram {
    buckets: Vec<Bucket>,
    row_count: f32,
}

impl ScoreHistogram {
    /// Records the next cluster of the ranking.
    pub(super) fn add_cluster(&mut self, score: f32, row_count: f32, neighbor_count: usize) {
        match self.buckets.last_mut() {
            Some(bucket) if bucket.row_count < BUCKET_ROW_SHARE * self.row_count => {
                bucket.row_count += row_count;
                bucket.score += (score - bucket.score) * (row_count / bucket.row_count);
                bucket.neighbor_count += neighbor_count;
            }
            _ => self.buckets.push(Bucket { score, row_count, neighbor_count }),
        }
        self.row_count += row_count;
    }

    /// Returns the true share of the neighbors in the tail that `temperature` predicts.
    fn measure_tail_share(&self, temperature: f32) -> f32 {
        let weigh_bucket = |bucket: &Bucket| {
            bucket.row_count * compute_decay((bucket.score - self.buckets[0].score) / temperature)
        };
        let mut leading_weight =
            (1.0 - FITTED_TAIL_SHARE) * self.buckets.iter().map(weigh_bucket).sum::<f32>();
        let (mut tail_count, mut total_count) = (0, 0);
        for bucket in &self.buckets {
            tail_count += if leading_weight < 0.0 { bucket.neighbor_count } else { 0 };
            total_count += bucket.neighbor_count;
            leading_weight -= weigh_bucket(bucket);
        }
        tail_count as f32 / total_count.max(1) as f32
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
                histogram.add_cluster(
                    expected * exponent,
                    100.0,
                    (1e6 * (-exponent).exp()) as usize,
                );
            }
            let ratio = fit_temperature(&[histogram]) / expected;
            assert!((0.95..1.05).contains(&ratio), "temperature {expected}: ratio {ratio}");
        }
    }
}
