//! Applies a congestion window to the reads of each bucket, and one to the node's link.

use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

use super::congestion::{Measurement, READ_WEIGHT_MAX, RateMeter, Window};
use super::gate::{Claim, Class, Gate, Limits, Permit};

/// The work of a request, as the bytes that the store could send instead.
pub(crate) const REQUEST_OVERHEAD_BYTES: u64 = 16 << 10;
/// The duration of a read of [`READ_WEIGHT_MAX`] at the target rate, and so of one window.
const WINDOW_DURATION: Duration = Duration::from_millis(170);

/// What the congestion windows say about the reads of one bucket.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BandwidthEstimate {
    /// The transfer rate of a connection divided by its target, up to 1.
    pub(crate) rate_ratio: f64,
    /// The rate that the windows allow this node.
    pub(crate) bytes_per_second: f64,
    /// The time until the chunks that queries already wait for have been read.
    pub(crate) backlog_seconds: f64,
}

impl BandwidthEstimate {
    pub(crate) fn is_congested(self) -> bool {
        self.rate_ratio < 1.0
    }
}

/// A bucket or the link.
struct Bottleneck {
    gate: Gate,
    meter: Mutex<RateMeter>,
    window: Mutex<Window>,
}

impl Bottleneck {
    fn record_part(
        &self,
        byte_count: u64,
        duration: Duration,
        now: Instant,
    ) -> Option<Measurement> {
        let mut meter = self.meter.lock();
        meter.record_part(byte_count, duration, self.gate.sum_in_flight_bytes(), now);
        meter.get_measurement()
    }

    /// Copies the window to the gate, and returns it.
    fn update_gate(&self, now: Instant) -> u64 {
        let bytes = self.window.lock().get_bytes(now);
        self.gate.update_limits(|limits, _| limits.background_bytes = bytes);
        bytes
    }
}

pub(super) struct BandwidthLimiter {
    runtime: Runtime,
    buckets: Vec<Bottleneck>,
    link: Bottleneck,
}

impl BandwidthLimiter {
    pub(super) fn new(runtime: Runtime, bucket_count: usize, queue_length: usize) -> Self {
        let create_bottleneck = || {
            let window = Window::new();
            let background_bytes = window.get_bytes(runtime.now());
            let limits =
                Limits { requests: u64::MAX, bytes: u64::MAX, background_bytes, queue_length };
            Bottleneck { gate: Gate::new(limits), meter: Mutex::default(), window: window.into() }
        };
        let buckets = (0..bucket_count).map(|_| create_bottleneck()).collect();
        Self { buckets, link: create_bottleneck(), runtime }
    }

    /// Returns the permits of a read if they are available without waiting.
    pub(super) fn try_acquire(&self, bucket_index: usize, claim: Claim) -> Option<[Permit<'_>; 2]> {
        let claim = weigh_claim(claim);
        let bucket_permit = self.buckets[bucket_index].gate.try_acquire(claim)?;
        Some([bucket_permit, self.link.gate.try_acquire(claim)?])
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

    /// Records that one connection received `byte_count` bytes of a body in `duration`.
    pub(super) fn record_part(&self, bucket_index: usize, byte_count: u64, duration: Duration) {
        let (bucket, now) = (&self.buckets[bucket_index], self.runtime.now());
        let [Some(bucket_measurement), Some(link_measurement)] = [bucket, &self.link]
            .map(|bottleneck| bottleneck.record_part(byte_count, duration, now))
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
        bucket.update_gate(now);
        self.link.update_gate(now);
    }

    pub(super) fn estimate_bandwidth(&self, bucket_index: usize) -> BandwidthEstimate {
        let (bucket, now) = (&self.buckets[bucket_index], self.runtime.now());
        let [(bucket_ratio, bucket_bytes), (link_ratio, link_bytes)] =
            [bucket, &self.link].map(|bottleneck| {
                let window = bottleneck.window.lock();
                (window.get_rate_ratio(now), window.get_bytes(now))
            });
        let bytes_per_second = bucket_bytes.min(link_bytes) as f64 / WINDOW_DURATION.as_secs_f64();
        BandwidthEstimate {
            rate_ratio: bucket_ratio.min(link_ratio),
            bytes_per_second,
            backlog_seconds: bucket.gate.sum_pending_bytes(Class::Promoted) as f64
                / bytes_per_second,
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
