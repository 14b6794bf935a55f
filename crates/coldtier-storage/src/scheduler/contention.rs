//! Detects that the bodies from a bucket wait for others, long before they are slow enough for a
//! [window](super::window).
//!
//! A bucket is *contended* after two bodies below 20 MB/s. As in CoDel (Nichols and Jacobson, 2012),
//! one fast body ends that. The measurements are in `journal/store-congestion.md`.

use std::time::Duration;

use coldtier_runtime::Instant;

/// Just below the lowest rate that S3 is reported to give one request.
const BYTES_PER_SECOND_MIN: f64 = 20e6;
/// A body may take as long as this many further bytes, since it waits for the parts of other bodies.
const TOLERATED_BYTES: u64 = 256 << 10;
/// A shorter body can arrive with its headers at any load.
const FAST_BODY_BYTES_MIN: u64 = 64 << 10;
const BODY_COUNT_MIN: u32 = 2;
/// Delayed bodies are forgotten this long after the last one.
const EVIDENCE_DURATION: Duration = Duration::from_secs(10);
/// The state lapses this long after the last delayed body, since all later ones may be too short to
/// end it.
const STATE_DURATION: Duration = Duration::from_secs(2);

/// The delayed bodies since the last fast one.
#[derive(Default)]
pub(super) struct ContentionDetector {
    count: u32,
    last_recorded_at: Instant,
}

pub(super) fn is_body_delayed(byte_count: u64, duration: Duration) -> bool {
    BYTES_PER_SECOND_MIN * duration.as_secs_f64() > (byte_count + TOLERATED_BYTES) as f64
}

impl ContentionDetector {
    /// Records that a body has received `byte_count` bytes since `start`.
    pub(super) fn record_body(&mut self, byte_count: u64, start: Instant, now: Instant) {
        if is_body_delayed(byte_count, now - start) {
            if now - self.last_recorded_at > EVIDENCE_DURATION {
                self.count = 0;
            }
            (self.count, self.last_recorded_at) = (self.count.saturating_add(1), now);
        } else if byte_count >= FAST_BODY_BYTES_MIN {
            self.count = 0;
        }
    }

    pub(super) fn is_contended(&self, now: Instant) -> bool {
        self.count >= BODY_COUNT_MIN && now - self.last_recorded_at <= STATE_DURATION
    }
}
