//! Estimates the node's bandwidth from the bytes that it receives while a read is late.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::Mutex;

/// A read can also be late on an idle link, so an estimate expires this long after the last one.
const ESTIMATE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct BandwidthEstimator {
    received_bytes: AtomicU64,
    /// The highest rate in bytes per second, and its expiry.
    estimate: Mutex<(f64, Instant)>,
}

impl BandwidthEstimator {
    pub(super) fn record_received_bytes(&self, byte_count: u64) {
        self.received_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub(super) fn count_received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }

    /// Records a read that is late since `start`, when the node had received `earlier_bytes`.
    pub(super) fn record_late_read(&self, earlier_bytes: u64, start: Instant, now: Instant) {
        let byte_count = self.count_received_bytes() - earlier_bytes;
        let rate = byte_count as f64 / (now - start).as_secs_f64();
        let rate = rate.max(self.get_bandwidth(now).unwrap_or_default());
        *self.estimate.lock() = (rate, now + ESTIMATE_DURATION);
    }

    /// Returns bytes per second, or `None` if no recent read shows a limit.
    pub(super) fn get_bandwidth(&self, now: Instant) -> Option<f64> {
        let (rate, expiry) = *self.estimate.lock();
        (now < expiry).then_some(rate)
    }
}
