//! The time to the first byte that a bucket has without this node's bulk reads.

use std::collections::VecDeque;
use std::time::Duration;

/// Estimates the spread below within about a tenth.
const SAMPLE_COUNT: usize = 128;
/// The assumed median before the first sample, and the earliest hedge. On a faster store, a shorter
/// stall is more likely this node's own than the store's.
const NOMINAL_LATENCY: Duration = Duration::from_millis(100);
/// The queueing delay that a read may have: the slack of one round in a cold query's 350 ms.
const TOLERATED_DELAY: Duration = Duration::from_millis(25);
/// The lowest rate that S3 is reported to give one request without congestion.
const BYTES_PER_SECOND_MIN: f64 = 25e6;
/// The latest hedge, as a multiple of the median. With a p99 of 2.5 medians, 13% of reads are hedged.
const HEDGE_DELAY_FACTOR: f64 = 1.55;

pub(super) struct LatencyBaseline {
    /// The latest first, and the same in ascending order.
    samples: VecDeque<Duration>,
    sorted_samples: Vec<Duration>,
    median: Duration,
    /// The latency that about one read in 10,000 exceeds without congestion.
    tail: Duration,
    /// The mean time between the parts of a body, which congestion stretches on every connection.
    part_interval: Duration,
}

impl Default for LatencyBaseline {
    fn default() -> Self {
        Self {
            samples: VecDeque::new(),
            sorted_samples: Vec::new(),
            median: NOMINAL_LATENCY,
            tail: 2 * NOMINAL_LATENCY,
            part_interval: Duration::ZERO,
        }
    }
}

impl LatencyBaseline {
    /// The tail rises only with samples that are `is_unloaded`, so that it does not follow the delay
    /// that bulk reads cause.
    pub(super) fn record_sample(&mut self, latency: Duration, is_unloaded: bool) {
        let sorted = &mut self.sorted_samples;
        for oldest in self.samples.drain(self.samples.len().min(SAMPLE_COUNT - 1)..) {
            sorted.remove(sorted.partition_point(|&sample| sample < oldest));
        }
        self.samples.push_front(latency);
        sorted.insert(sorted.partition_point(|&sample| sample < latency), latency);
        let (count, first_decile) = (sorted.len(), sorted[sorted.len() / 10]);
        self.median = sorted[count / 2];
        // Congestion inflates the upper quantiles, so the spread is that of the lower half. In a
        // log-normal distribution it is 1.28 standard deviations, and its cube 3.8.
        let spread = self.median.div_duration_f64(first_decile).min(2.0);
        let tail = self.median.mul_f64(spread.powi(3));
        if count < SAMPLE_COUNT / 8 {
            self.tail = tail;
        } else if tail < self.tail {
            self.tail -= (self.tail - tail) / (SAMPLE_COUNT as u32 / 4);
        } else if is_unloaded {
            self.tail += (tail - self.tail).min(self.tail) / (SAMPLE_COUNT as u32 * 4);
        }
    }

    pub(super) fn record_part_interval(&mut self, interval: Duration) {
        self.part_interval = (7 * self.part_interval + interval.min(self.get_hedge_delay())) / 8;
    }

    /// Returns the duration beyond which a read of `byte_count` bytes is evidence of congestion.
    pub(super) fn compute_duration_limit(&self, byte_count: u64) -> Duration {
        let transfer = Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND_MIN);
        self.tail + TOLERATED_DELAY + transfer
    }

    /// Returns how long a read may receive nothing before it is hedged.
    pub(super) fn get_hedge_delay(&self) -> Duration {
        let latest_delay = self.median.mul_f64(HEDGE_DELAY_FACTOR);
        (self.tail + TOLERATED_DELAY).min(latest_delay).max(NOMINAL_LATENCY)
            + 2 * self.part_interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loaded_samples_lower_a_congested_baseline_but_do_not_raise_it() {
        let mut baseline = LatencyBaseline::default();
        for (latency_ms, expected_ms) in [(1000, 1000), (80, 80), (1000, 80)] {
            for _ in 0..4 * SAMPLE_COUNT {
                baseline.record_sample(Duration::from_millis(latency_ms), false);
            }
            let tail = baseline.compute_duration_limit(0) - TOLERATED_DELAY;
            assert_eq!(tail.as_millis(), expected_ms, "after samples of {latency_ms} ms");
        }
    }
}
