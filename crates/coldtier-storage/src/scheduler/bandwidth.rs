//! Applies a congestion window to the reads of each bucket, and one to the node's link.

use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

use super::congestion::{Capacity, Measurement, READ_WEIGHT_MAX, RateMeter, Sample, Window};
use super::gate::{Claim, Class, Gate, Limits, Permit};
use super::scheduling_delay::SchedulingDelay;

/// The work of a request, as the bytes that the store could send instead.
pub(crate) const REQUEST_OVERHEAD_BYTES: u64 = 16 << 10;
/// The duration of a read of [`READ_WEIGHT_MAX`] at the target rate, and so of one window.
const WINDOW_DURATION: Duration = Duration::from_millis(170);
/// No other node competes for the link, so it always carries a few long reads.
const LINK_WINDOW_MIN: u64 = 2 * READ_WEIGHT_MAX;
/// A link of this capacity does not slow the seven long reads of a cold query's round.
const AMPLE_BYTES_PER_SECOND: f64 = 630e6;
/// The request cost factor of a link with half of that capacity.
const SCARCE_COST_FACTOR: f64 = 0.25;
/// The task of a connection and the task that reads its body each wait for a CPU.
const WAKE_UPS_PER_SAMPLE: u32 = 2;

/// What the congestion windows say about the reads of one bucket.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BandwidthEstimate {
    /// The transfer rate was below its target recently.
    pub(crate) is_congested: bool,
    /// Scales the unneeded bytes that are worth reading to save a request, from 0 to 1.
    pub(crate) request_cost_factor: f64,
    /// The lowest recent ratio of the transfer rate to its target, up to 1.
    pub(crate) rate_ratio: f64,
    /// The transfer rate of one connection.
    pub(super) connection_rate: f64,
    /// The rate that the windows allow this node.
    pub(crate) bytes_per_second: f64,
    /// The weight of the chunks that queries already wait for.
    pub(crate) backlog_bytes: u64,
}

impl BandwidthEstimate {
    /// Returns whether there is congestion, or a few long reads would cause it.
    pub(crate) fn is_scarce(&self) -> bool {
        self.is_congested || self.request_cost_factor < SCARCE_COST_FACTOR
    }
}

/// A bucket or the link.
struct Bottleneck {
    gate: Gate,
    min_bytes: u64,
    meter: Mutex<RateMeter>,
    window: Mutex<Window>,
}

impl Bottleneck {
    fn record_sample(&self, sample: Sample, now: Instant) -> Option<Measurement> {
        let mut meter = self.meter.lock();
        meter.record_sample(sample, self.gate.sum_in_flight_bytes(), now);
        meter.get_measurement()
    }

    /// Copies the window to the gate, and returns it.
    fn update_gate(&self, now: Instant) -> u64 {
        let bytes = self.window.lock().get_bytes(now).max(self.min_bytes);
        self.gate.update_limits(|limits, _| limits.background_bytes = bytes);
        bytes
    }
}

pub(super) struct BandwidthLimiter {
    runtime: Runtime,
    buckets: Vec<Bottleneck>,
    link: Bottleneck,
    capacity: Mutex<Capacity>,
    scheduling_delay: SchedulingDelay,
}

/// Counts a query as waiting for promoted reads until it is dropped.
pub(crate) struct WaitingQuery<'a>([&'a Gate; 2]);

impl Drop for WaitingQuery<'_> {
    fn drop(&mut self) {
        for gate in self.0 {
            gate.update_limits(|limits, _| limits.waiting_query_count -= 1);
        }
    }
}

impl BandwidthLimiter {
    pub(super) fn new(runtime: Runtime, bucket_count: usize) -> Self {
        let create_bottleneck = |min_bytes| {
            let window = Window::new();
            let background_bytes = window.get_bytes(runtime.now());
            // The permits of the partitions bound the queues.
            let queue_length = usize::MAX;
            let limits = Limits {
                requests: u64::MAX,
                bytes: u64::MAX,
                background_bytes,
                queue_length,
                waiting_query_count: 0,
            };
            Bottleneck {
                gate: Gate::new(limits),
                min_bytes,
                meter: Mutex::default(),
                window: window.into(),
            }
        };
        let buckets = (0..bucket_count).map(|_| create_bottleneck(0)).collect();
        Self {
            buckets,
            link: create_bottleneck(LINK_WINDOW_MIN),
            capacity: Mutex::default(),
            scheduling_delay: SchedulingDelay::default(),
            runtime,
        }
    }

    /// Waits for the permits of a read, or returns `None` if a queue is full.
    pub(super) async fn acquire(
        &self,
        bucket_index: usize,
        claim: Claim,
    ) -> Option<[Permit<'_>; 2]> {
        let (bucket, claim) = (&self.buckets[bucket_index], weigh_claim(claim));
        let bucket_permit = bucket.gate.acquire(claim).await?;
        // One read from each of many nodes can exceed a bucket's bandwidth, so a window below one
        // read becomes a delay between reads.
        let window_count = claim.bytes as f64 / bucket.update_gate(self.runtime.now()) as f64;
        if window_count > 1.0 && !claim.class.has_waiting_client() {
            let delay = WINDOW_DURATION.mul_f64(window_count - 1.0);
            self.runtime.sleep(self.runtime.add_jitter(delay)).await;
        }
        self.link.update_gate(self.runtime.now());
        Some([bucket_permit, self.link.gate.acquire(claim).await?])
    }

    pub(super) fn register_waiting_query(&self, bucket_index: usize) -> WaitingQuery<'_> {
        let gates = [&self.buckets[bucket_index].gate, &self.link.gate];
        for gate in gates {
            gate.update_limits(|limits, _| limits.waiting_query_count += 1);
        }
        WaitingQuery(gates)
    }

    /// Records that one connection received `byte_count` bytes of a body in `duration`.
    pub(super) fn record_part(&self, bucket_index: usize, byte_count: u64, duration: Duration) {
        let (bucket, now) = (&self.buckets[bucket_index], self.runtime.now());
        let local_delay = self.scheduling_delay.measure_delay(&self.runtime) * WAKE_UPS_PER_SAMPLE;
        let sample = Sample { byte_count, duration, local_delay };
        let [Some(bucket_measurement), Some(link_measurement)] =
            [bucket, &self.link].map(|bottleneck| bottleneck.record_sample(sample, now))
        else {
            return;
        };
        if !bucket.window.lock().is_update_due(now) {
            return;
        }
        bucket.window.lock().apply_measurement(bucket_measurement, now);
        // A congested link slows every bucket, so its rate is that of the fastest one.
        let bytes_per_second = (self.buckets.iter())
            .filter_map(|bucket| bucket.window.lock().get_rate(WINDOW_DURATION, now))
            .fold(link_measurement.bytes_per_second, f64::max);
        let link_measurement = Measurement { bytes_per_second, ..link_measurement };
        self.link.window.lock().apply_measurement(link_measurement, now);
        self.capacity.lock().apply_measurement(link_measurement, now);
        bucket.update_gate(now);
        self.link.update_gate(now);
    }

    pub(super) fn estimate_bandwidth(&self, bucket_index: usize) -> BandwidthEstimate {
        let (bucket, now) = (&self.buckets[bucket_index], self.runtime.now());
        let (bucket_window, link_window) = (*bucket.window.lock(), *self.link.window.lock());
        let window_bytes = bucket_window.get_bytes(now).min(link_window.get_bytes(now));
        let bytes_per_second = window_bytes as f64 / WINDOW_DURATION.as_secs_f64();
        let rate_ratio = bucket_window.get_rate_ratio(now).min(link_window.get_rate_ratio(now));
        let capacity_ratio = self.capacity.lock().get_bytes_per_second() / AMPLE_BYTES_PER_SECOND;
        BandwidthEstimate {
            connection_rate: bucket_window
                .get_expected_rate(now)
                .min(link_window.get_expected_rate(now)),
            rate_ratio,
            is_congested: bucket_window.was_congested(now) || link_window.was_congested(now),
            request_cost_factor: rate_ratio.powi(4).min(capacity_ratio.powi(2)),
            bytes_per_second,
            backlog_bytes: bucket.gate.sum_pending_bytes(Class::Promoted),
        }
    }

    pub(super) fn count_queued(&self) -> u64 {
        self.buckets
            .iter()
            .chain([&self.link])
            .map(|bottleneck| bottleneck.gate.count_queued())
            .sum()
    }
}

fn weigh_claim(claim: Claim) -> Claim {
    Claim { bytes: claim.bytes.clamp(REQUEST_OVERHEAD_BYTES, READ_WEIGHT_MAX), ..claim }
}
