//! Detects the pauses of this process and the stalls of its request threads.

use coldtier_runtime::Instant;

use crate::timing::{PAUSE_QUARANTINE, PAUSE_THRESHOLD, STALL_THRESHOLD};

pub(crate) struct PauseDetector {
    last_tick_at: Instant,
    last_request_tick_at: Instant,
    quarantine_ends_at: Instant,
}

impl PauseDetector {
    pub(crate) fn new(now: Instant) -> Self {
        Self { last_tick_at: now, last_request_tick_at: now, quarantine_ends_at: now }
    }

    /// Records a tick of the control thread. Returns whether the process was paused before it.
    pub(crate) fn record_tick(&mut self, now: Instant) -> bool {
        let was_paused = now - self.last_tick_at >= PAUSE_THRESHOLD;
        self.last_tick_at = now;
        if was_paused {
            self.quarantine_ends_at = now + PAUSE_QUARANTINE;
        }
        was_paused
    }

    /// Detects a stall of the request threads.
    pub(crate) fn record_request_tick(&mut self, now: Instant) {
        if now - self.last_request_tick_at >= STALL_THRESHOLD {
            self.quarantine_ends_at = now + PAUSE_QUARANTINE;
        }
        self.last_request_tick_at = now;
    }

    /// Returns whether a request that arrives now may have waited in a socket buffer.
    pub(crate) fn is_recently_paused(&self, now: Instant) -> bool {
        now - self.last_tick_at >= PAUSE_THRESHOLD
            || now - self.last_request_tick_at >= STALL_THRESHOLD
            || now < self.quarantine_ends_at
    }
}
