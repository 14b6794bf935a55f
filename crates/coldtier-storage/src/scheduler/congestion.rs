//! Congestion control: how many bytes of deferrable reads may be in flight.
//!
//! A bottleneck divides its bandwidth equally between connections, so the transfer rate of this
//! node's responses is also the rate that any node's query gets there. As in TCP Vegas (Brakmo and
//! Peterson, 1995), a window follows the ratio of that rate to a target below the uncongested rate.
//! The time to the first byte is ignored, because it varies widely on an idle store. The
//! measurements are in `journal/congestion-control.md`.

use std::time::Duration;

use coldtier_runtime::Instant;

/// The nominal transfer rate of one connection.
pub(super) const CONNECTION_BYTES_PER_SECOND: f64 = 90e6;
/// About the bandwidth-delay product of one connection. A longer read takes no larger share of a
/// bottleneck, so it counts as this many bytes.
pub(super) const READ_WEIGHT_MAX: u64 = 4 << 20;
const INITIAL_WINDOW_BYTES: f64 = 4.0 * READ_WEIGHT_MAX as f64;
/// One long read in about 1.4 s.
const WINDOW_BYTES_MIN: f64 = READ_WEIGHT_MAX as f64 / 8.0;
const WINDOW_INCREASE_PER_SECOND: f64 = 4.0 * READ_WEIGHT_MAX as f64;
/// The target rate of a connection, as a share of its uncongested rate.
const TARGET_RATE_SHARE: f64 = 0.5;
/// The mean age of the transfers in a measurement.
const RATE_DECAY_SECONDS: f64 = 0.1;
/// The rate ratio falls at once, and rises from 0 to 1 in this time.
const RATIO_RECOVERY_SECONDS: f64 = 2.0;
/// The uncongested rate halves in about a minute of slower transfers, so that a store with slow
/// connections does not count as congested forever.
const BASE_RATE_DECAY_SECONDS: f64 = 90.0;
/// A measurement is valid for this long.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(2);
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(5);
/// The least transfer time, summed over connections, that gives a measurement.
const MEASURED_SECONDS_MIN: f64 = 0.02;
/// The highest total rate is the node's capacity once long reads have been below this share of the
/// nominal rate for [`SATURATED_SECONDS_MIN`].
const SATURATED_RATE_SHARE: f64 = 0.7;
const SATURATED_SECONDS_MIN: f64 = 1.0;
/// The network counts as the bottleneck once this many more bytes were slow than fast.
const SLOW_BYTES_MIN: u64 = 4 << 20;

/// The mean transfer rate of one connection, and the mean weight of the reads in flight.
#[derive(Clone, Copy)]
pub(super) struct Measurement {
    pub(super) bytes_per_second: f64,
    pub(super) in_flight_weight: f64,
    /// The rate of all connections together.
    pub(super) total_bytes_per_second: f64,
    /// Transfers are persistently slow, and not because this node is short of CPU. Less prefetch
    /// helps in either case, but only this one is worth additional requests.
    pub(super) is_network_limited: bool,
}

/// A part of one response body.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub(super) byte_count: u64,
    pub(super) duration: Duration,
    /// The part of `duration` that this node may have spent waiting for a CPU.
    pub(super) local_delay: Duration,
}

/// Exponentially decaying sums over the parts of response bodies.
#[derive(Default)]
pub(super) struct RateMeter {
    bytes: f64,
    seconds: f64,
    /// Rates are weighted by bytes and not by time, so a connection that stalls hardly counts.
    weighted_rate: f64,
    /// The weight in flight, weighted by bytes and rate. A window is the product of the two means,
    /// which must not combine an earlier high weight with a later high rate.
    weighted_bytes: f64,
    /// A cumulative sum (Page, 1954). A bottleneck slows every sample, whereas the bytes that a
    /// pause delays arrive at once.
    slow_bytes: u64,
    updated_at: Option<Instant>,
}

impl RateMeter {
    pub(super) fn record_sample(&mut self, sample: Sample, in_flight_weight: u64, now: Instant) {
        let Sample { byte_count, duration, local_delay } = sample;
        let network_rate = byte_count as f64 / duration.saturating_sub(local_delay).as_secs_f64();
        self.slow_bytes = match network_rate < CONNECTION_BYTES_PER_SECOND * SATURATED_RATE_SHARE {
            true => (self.slow_bytes + byte_count).min(2 * SLOW_BYTES_MIN),
            false => self.slow_bytes.saturating_sub(byte_count),
        };
        let age = self.updated_at.replace(now).map_or(Duration::ZERO, |time| now - time);
        let decay = (-age.as_secs_f64() / RATE_DECAY_SECONDS).exp();
        self.bytes = self.bytes * decay + byte_count as f64;
        self.seconds = self.seconds * decay + duration.as_secs_f64();
        let rate = (byte_count as f64 / duration.as_secs_f64()).min(CONNECTION_BYTES_PER_SECOND);
        self.weighted_rate = self.weighted_rate * decay + byte_count as f64 * rate;
        self.weighted_bytes =
            self.weighted_bytes * decay + byte_count as f64 * rate * in_flight_weight as f64;
    }

    pub(super) fn get_measurement(&self) -> Option<Measurement> {
        let seconds = self.seconds.max(self.bytes / CONNECTION_BYTES_PER_SECOND);
        (seconds >= MEASURED_SECONDS_MIN).then(|| Measurement {
            bytes_per_second: self.weighted_rate / self.bytes,
            in_flight_weight: self.weighted_bytes / self.weighted_rate,
            total_bytes_per_second: self.bytes / RATE_DECAY_SECONDS,
            is_network_limited: self.slow_bytes >= SLOW_BYTES_MIN,
        })
    }
}

/// The congestion window of one bucket, or of the node's link.
#[derive(Clone, Copy)]
pub(super) struct Window {
    bytes: f64,
    base_rate: f64,
    rate_ratio: f64,
    /// When the measured rate was last below its target.
    congested_at: Option<Instant>,
    /// The time and the rate of the last measurement.
    last_rate: Option<(Instant, f64)>,
}

impl Window {
    pub(super) fn new() -> Self {
        Self {
            bytes: INITIAL_WINDOW_BYTES,
            base_rate: CONNECTION_BYTES_PER_SECOND,
            rate_ratio: 1.0,
            congested_at: None,
            last_rate: None,
        }
    }

    pub(super) fn get_bytes(&self, now: Instant) -> u64 {
        let is_current = self.get_rate(MEASUREMENT_LIFETIME, now).is_some();
        (if is_current { self.bytes } else { self.bytes.max(INITIAL_WINDOW_BYTES) }) as u64
    }

    /// Returns the measured rate of one connection, unless it is older than `max_age`.
    pub(super) fn get_rate(&self, max_age: Duration, now: Instant) -> Option<f64> {
        self.last_rate.filter(|&(time, _)| now - time < max_age).map(|(_, rate)| rate)
    }

    /// Returns the lowest recent ratio of the measured rate to the target rate, up to 1.
    pub(super) fn get_rate_ratio(&self, now: Instant) -> f64 {
        let age = self.last_rate.map_or(Duration::ZERO, |(time, _)| now - time);
        (self.rate_ratio + age.as_secs_f64() / RATIO_RECOVERY_SECONDS).min(1.0)
    }

    /// Returns the rate that a new read can expect.
    pub(super) fn get_expected_rate(&self, now: Instant) -> f64 {
        self.get_rate(MEASUREMENT_LIFETIME, now).unwrap_or(self.base_rate)
    }

    pub(super) fn was_congested(&self, now: Instant) -> bool {
        self.congested_at.is_some_and(|time| now - time < MEASUREMENT_LIFETIME)
    }

    pub(super) fn is_update_due(&self, now: Instant) -> bool {
        self.get_rate(MEASUREMENT_INTERVAL, now).is_none()
    }

    pub(super) fn apply_measurement(&mut self, measurement: Measurement, now: Instant) {
        let Measurement { bytes_per_second, in_flight_weight, is_network_limited, .. } =
            measurement;
        let previous_bytes = self.get_bytes(now) as f64;
        let previous_ratio = self.get_rate_ratio(now);
        let previous = self.last_rate.replace((now, bytes_per_second));
        let age = previous.map_or(Duration::ZERO, |(time, _)| MEASUREMENT_LIFETIME.min(now - time));
        let decay = (-age.as_secs_f64() / BASE_RATE_DECAY_SECONDS).exp();
        self.base_rate = bytes_per_second.max(self.base_rate * decay);
        let ratio = bytes_per_second / self.get_target_rate();
        self.rate_ratio =
            if is_network_limited { ratio.min(previous_ratio) } else { previous_ratio };
        // This weight would bring the rate to its target, if every node scaled its own alike.
        self.bytes = (in_flight_weight * ratio).max(WINDOW_BYTES_MIN);
        if ratio >= 1.0 {
            // Reads are indivisible, so spare bandwidth accumulates until it allows one more.
            let increase = (ratio - 1.0) * age.as_secs_f64() * WINDOW_INCREASE_PER_SECOND;
            let probe_bytes = (previous_bytes + increase).min(self.bytes + READ_WEIGHT_MAX as f64);
            self.bytes = self.bytes.max(previous_bytes).max(probe_bytes);
        } else if is_network_limited {
            self.congested_at = Some(now);
        }
    }

    fn get_target_rate(&self) -> f64 {
        self.base_rate * TARGET_RATE_SHARE
    }
}

/// The total rate that this node can receive. Unlike a window, it does not expire, so that the
/// first reads after a cache loss already suit the link.
#[derive(Default)]
pub(super) struct Capacity {
    peak_rate: f64,
    saturated_seconds: f64,
    updated_at: Option<Instant>,
}

impl Capacity {
    pub(super) fn apply_measurement(&mut self, measurement: Measurement, now: Instant) {
        let age = self.updated_at.replace(now).map_or(Duration::ZERO, |time| now - time);
        if measurement.is_network_limited
            && measurement.in_flight_weight >= READ_WEIGHT_MAX as f64
            && measurement.bytes_per_second < CONNECTION_BYTES_PER_SECOND * SATURATED_RATE_SHARE
        {
            let seconds = age.as_secs_f64().min(RATE_DECAY_SECONDS);
            self.saturated_seconds += seconds;
            self.peak_rate *= (-seconds / BASE_RATE_DECAY_SECONDS).exp();
        }
        self.peak_rate = self.peak_rate.max(measurement.total_bytes_per_second);
    }

    pub(super) fn get_bytes_per_second(&self) -> f64 {
        if self.saturated_seconds >= SATURATED_SECONDS_MIN { self.peak_rate } else { f64::INFINITY }
    }
}
