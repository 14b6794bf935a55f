//! Estimates the node's bandwidth from the bytes that it receives.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::Mutex;

use super::contention::is_body_delayed;

/// A read can also be late on an idle link, so an estimate expires this long after the last one.
const ESTIMATE_DURATION: Duration = Duration::from_secs(1);
/// The peak rate is a mean over this time, which exceeds the pauses of a busy process.
const SAMPLE_DURATION: Duration = Duration::from_millis(250);
/// A peak, and a slow body as evidence that the link has a limit, count for this long.
const PEAK_DURATION: Duration = Duration::from_secs(60);
/// A long body is slow below about half of what one connection delivers.
const SLOW_BODY_BYTES_PER_SECOND: f64 = 50e6;
const SLOW_BODY_BYTES_MIN: u64 = 2 << 20;
/// The link's rate is the upper quartile of the last samples. A pause of the process raises a few of
/// them and lowers many, and a rate that is too low delays reads for nothing.
const LINK_SAMPLE_COUNT: usize = 16;
const LINK_SAMPLE_COUNT_MIN: usize = 4;
/// A sample below this share of the peak rate shows a slow store or connection, not a full link.
const LINK_SAMPLE_SHARE_MIN: f64 = 0.8;
/// On a slower link, a body is slow without others.
const LINK_RATE_MIN: f64 = 40e6;
/// A body has filled the link only together with at least this many times its bytes.
const LINK_SAMPLE_FACTOR_MIN: u64 = 6;
/// Paced reads rarely fill the link, so any body of this duration tests its rate. The node's rate during
/// it confirms that one between these factors, and this many faster ones refute it.
const TEST_DURATION_MIN: Duration = Duration::from_millis(8);
const CONFIRMING_FACTORS: Range<f64> = 0.6..1.1;
const FASTER_TEST_COUNT_MAX: u32 = 3;
/// The bytes of this time may have been in buffers at the start of a test.
const BUFFERED_SECONDS: f64 = 0.0025;

#[derive(Default)]
pub(super) struct BandwidthEstimator {
    received_bytes: AtomicU64,
    /// The highest rate in bytes per second while a read was late, and its expiry.
    estimate: Mutex<(f64, Instant)>,
    peak: Mutex<Peak>,
}

#[derive(Default)]
struct Peak {
    /// The start of the current sample, and the bytes received until then.
    sample: (Instant, u64),
    rate: f64,
    expiry: Instant,
    limited_until: Instant,
    /// The node's rates during bodies that waited for its others, the latest first.
    link_samples: VecDeque<f64>,
    link_sampled_at: Instant,
    link_rate: f64,
    link_confirmed_at: Instant,
    /// The tests since `link_sampled_at` that exceed `link_rate`, and the end of the last.
    faster_test_count: u32,
    faster_tested_at: Instant,
}

impl BandwidthEstimator {
    pub(super) fn record_received_bytes(&self, byte_count: u64, now: Instant) {
        let mut peak = self.peak.lock();
        let total_bytes = self.received_bytes.fetch_add(byte_count, Ordering::Relaxed);
        let (start, earlier_bytes) = peak.sample;
        if now - start >= SAMPLE_DURATION {
            let rate = (total_bytes - earlier_bytes) as f64 / (now - start).as_secs_f64();
            if rate >= peak.rate || now >= peak.expiry {
                (peak.rate, peak.expiry) = (rate, now + PEAK_DURATION);
            }
            peak.sample = (now, total_bytes);
        }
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

    /// Records a body of `byte_count` bytes that has ended. It began at `start`, when the node had
    /// received `earlier_bytes`.
    pub(super) fn record_body(
        &self,
        byte_count: u64,
        earlier_bytes: u64,
        start: Instant,
        now: Instant,
    ) {
        let total_bytes = self.count_received_bytes() - earlier_bytes;
        if is_body_delayed(byte_count, now - start)
            && total_bytes >= LINK_SAMPLE_FACTOR_MIN * byte_count
        {
            self.peak.lock().record_link_sample(total_bytes, start, now);
        } else if now - start >= TEST_DURATION_MIN {
            self.peak.lock().test_link_rate(total_bytes, start, now);
        }
        if byte_count >= SLOW_BODY_BYTES_MIN
            && (byte_count as f64) < SLOW_BODY_BYTES_PER_SECOND * (now - start).as_secs_f64()
        {
            self.peak.lock().limited_until = now + PEAK_DURATION;
        }
    }

    /// Returns the highest recent rate in bytes per second, or `None` if no body was slow meanwhile.
    pub(super) fn get_peak_rate(&self, now: Instant) -> Option<f64> {
        let peak = self.peak.lock();
        (now < peak.limited_until).then_some(peak.rate)
    }

    /// Returns the bytes per second of the node's link, if reads have filled it or confirmed that rate
    /// within `duration`.
    pub(super) fn get_link_rate(&self, duration: Duration, now: Instant) -> Option<f64> {
        let peak = self.peak.lock();
        let is_measured = now - peak.link_sampled_at < duration
            && peak.link_samples.len() >= LINK_SAMPLE_COUNT_MIN;
        let is_confirmed = now - peak.link_confirmed_at < duration
            && peak.faster_test_count < FASTER_TEST_COUNT_MAX
            && !peak.link_samples.is_empty();
        let is_valid =
            (is_measured || is_confirmed) && peak.link_rate >= LINK_SAMPLE_SHARE_MIN * peak.rate;
        is_valid.then_some(peak.link_rate)
    }
}

impl Peak {
    /// Records that `byte_count` bytes have arrived since `start`. Samples do not overlap.
    fn record_link_sample(&mut self, byte_count: u64, start: Instant, now: Instant) {
        let rate = byte_count as f64 / (now - start).as_secs_f64();
        if start < self.link_sampled_at
            || rate < (LINK_SAMPLE_SHARE_MIN * self.rate).max(LINK_RATE_MIN)
        {
            return;
        }
        self.link_samples.truncate(LINK_SAMPLE_COUNT - 1);
        self.link_samples.push_front(rate);
        let mut rates = Vec::from(self.link_samples.clone());
        rates.sort_by(f64::total_cmp);
        (self.link_rate, self.link_sampled_at) = (rates[rates.len() * 3 / 4], now);
        (self.link_confirmed_at, self.faster_test_count) = (now, 0);
    }

    /// Like [`Self::record_link_sample`], while the link may not have been full.
    fn test_link_rate(&mut self, byte_count: u64, start: Instant, now: Instant) {
        let link_bytes = self.link_rate * ((now - start).as_secs_f64() + BUFFERED_SECONDS);
        let factor = byte_count as f64 / link_bytes.max(1.0);
        if CONFIRMING_FACTORS.contains(&factor) {
            self.link_confirmed_at = now;
        } else if factor >= CONFIRMING_FACTORS.end && start >= self.faster_tested_at {
            self.faster_test_count = self.faster_test_count.saturating_add(1);
            self.faster_tested_at = now;
        }
    }
}
