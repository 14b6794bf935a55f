//! Detects a standing queue between a bucket and this node, which no 503 announces.
//!
//! Connections share a bottleneck equally, so the rate of any body shows the load of all nodes. The
//! time to the first byte does not count, because less load does not speed up a store that is merely
//! slow. As in CoDel (Nichols and Jacobson, 2012), one fast body shows that no queue stands.
//!
//! | Bodies since the last fast one | State | Effect on a busy node |
//! |---|---|---|
//! | Two below 20 MB/s | *Contended* | A load pauses once it has read as many bytes as its object's queries |
//! | Four below 2.5 MB/s, over a second | *Congested* | A new query or write gets a 429 while another one reads from the bucket. No read is hedged |
//!
//! So each node has one query in a congested bucket, whose queue therefore stays bounded and full.
//! The measurements are in `journal/store-congestion.md`.

use std::time::Duration;

use coldtier_runtime::Instant;

/// A body may take as long as this many further bytes, since it waits for the parts of other bodies.
const TOLERATED_BYTES: u64 = 256 << 10;
/// A shorter body can arrive with its headers at any load.
const FAST_BODY_BYTES_MIN: u64 = 64 << 10;
/// Slow bodies are forgotten this long after the last one.
const EVIDENCE_DURATION: Duration = Duration::from_secs(10);
/// A state lapses this long after the last slow body, since all later ones may be too short to end it.
const STATE_DURATION: Duration = Duration::from_secs(2);
/// A state that returns this soon needs no duration, in which the excess would queue again.
const RELAPSE_INTERVAL: Duration = Duration::from_secs(2);
/// Just below the lowest rate that S3 is reported to give one request.
pub(super) const CONTENTION: Threshold =
    Threshold { bytes_per_second: 20e6, body_count: 2, duration: Duration::ZERO };
/// A cold query takes about a second. A shorter queue is absorbed, like the burst after a cache loss.
pub(super) const CONGESTION: Threshold =
    Threshold { bytes_per_second: 2.5e6, body_count: 4, duration: Duration::from_secs(1) };

/// The evidence that a state needs: `body_count` bodies below `bytes_per_second`, over `duration`.
pub(super) struct Threshold {
    bytes_per_second: f64,
    body_count: u32,
    duration: Duration,
}

#[derive(Default)]
pub(super) struct CongestionDetector {
    contention: SlowBodies,
    congestion: SlowBodies,
}

/// The bodies below a threshold since the last one above it.
#[derive(Default)]
struct SlowBodies {
    count: u32,
    first_recorded_at: Instant,
    last_recorded_at: Instant,
    /// When a fast body last ended the state.
    recovered_at: Instant,
}

impl Threshold {
    pub(super) fn is_slow(&self, byte_count: u64, duration: Duration) -> bool {
        self.bytes_per_second * duration.as_secs_f64() > (byte_count + TOLERATED_BYTES) as f64
    }
}

impl CongestionDetector {
    /// Records that a body has received `byte_count` bytes since `start`.
    pub(super) fn record_body(&mut self, byte_count: u64, start: Instant, now: Instant) {
        self.contention.record_body(&CONTENTION, byte_count, start, now);
        self.congestion.record_body(&CONGESTION, byte_count, start, now);
    }

    pub(super) fn is_contended(&self, now: Instant) -> bool {
        self.contention.is_sufficient(&CONTENTION, now)
    }

    pub(super) fn is_congested(&self, now: Instant) -> bool {
        self.congestion.is_sufficient(&CONGESTION, now)
    }
}

impl SlowBodies {
    fn record_body(
        &mut self,
        threshold: &Threshold,
        byte_count: u64,
        start: Instant,
        now: Instant,
    ) {
        if threshold.is_slow(byte_count, now - start) {
            if self.count == 0 || now - self.last_recorded_at > EVIDENCE_DURATION {
                (self.count, self.first_recorded_at) = (0, now);
            }
            (self.count, self.last_recorded_at) = (self.count.saturating_add(1), now);
        } else if byte_count >= FAST_BODY_BYTES_MIN {
            if self.is_sufficient(threshold, now) {
                self.recovered_at = now;
            }
            self.count = 0;
        }
    }

    fn is_sufficient(&self, threshold: &Threshold, now: Instant) -> bool {
        let is_relapse = self.first_recorded_at - self.recovered_at < RELAPSE_INTERVAL;
        self.count >= threshold.body_count
            && (is_relapse || self.last_recorded_at - self.first_recorded_at >= threshold.duration)
            && now - self.last_recorded_at <= STATE_DURATION
    }
}
