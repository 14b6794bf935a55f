//! The times by which receipts and fingerprints expire. No other node's clock is read.
//!
//! Fingerprints use a *logical time*, which only advances while an owner measures it. Each process
//! dates them on its monotonic clock. A new ownership term shifts all of them equally, so that the newest is
//! no older than its activation. Every earlier owner had stopped by then, so no fingerprint looks
//! older than it is, whatever the wall clocks. Time between two owners' writes can count as zero,
//! which only keeps a fingerprint longer.
//!
//! An `Idempotency-Key` must also expire while no node runs, so its receipt uses the wall clock,
//! which every node corrects by that of the store. `key_expiry` bounds the effect of its errors.

use std::collections::VecDeque;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::Storage;
use parking_lot::Mutex;

/// Covers the SDKs' seven attempts of 60 s each, and their backoff.
pub(super) const IDEMPOTENCY_WINDOW_MS: i64 = 10 * 60 * 1000;

pub(super) struct ReceiptClock {
    runtime: Runtime,
    /// Equal times on the monotonic clock and in logical time.
    origin: (Instant, i64),
    /// The least leads of the wall clock over logical time within the window of a key, in
    /// ascending order, each with the logical time of its last reading.
    leads_ms: Mutex<VecDeque<(i64, i64)>>,
}

/// A reading of a [`ReceiptClock`] for one slot.
#[derive(Clone, Copy)]
pub(crate) struct ReceiptTime {
    pub(super) instant: Instant,
    pub(super) logical_ms: i64,
    /// The logical time at which this node's ownership term was activated.
    pub(super) activated_ms: i64,
    /// Dates a receipt.
    pub(super) wall_ms: i64,
    /// Expires a receipt: `wall_ms` without the forward steps within the window of a key.
    pub(super) expiry_ms: i64,
}

impl ReceiptClock {
    pub(super) fn new(runtime: Runtime) -> Self {
        // Release 0.3 reads the dates of a version 3 head as wall-clock times.
        let origin = (runtime.now(), runtime.get_unix_time_ms());
        Self { runtime, origin, leads_ms: Mutex::default() }
    }

    /// `activated_at` is `None` if this node has no ownership term.
    pub(super) fn read_time(
        &self,
        storage: &Storage,
        activated_at: Option<Instant>,
    ) -> ReceiptTime {
        let instant = self.runtime.now();
        let wall_ms = storage.correct_time(self.runtime.get_unix_time_ms());
        let logical_ms = self.origin.1 + (instant - self.origin.0).as_millis() as i64;
        let lead_ms = wall_ms - logical_ms;
        let mut leads_ms = self.leads_ms.lock();
        leads_ms.retain(|&(other_ms, read_at_ms)| {
            other_ms < lead_ms && read_at_ms >= logical_ms - IDEMPOTENCY_WINDOW_MS
        });
        leads_ms.push_back((lead_ms, logical_ms));
        let expiry_ms = logical_ms + leads_ms[0].0;
        let time =
            ReceiptTime { instant, logical_ms, activated_ms: logical_ms, wall_ms, expiry_ms };
        ReceiptTime { activated_ms: time.convert_instant(activated_at.unwrap_or(instant)), ..time }
    }
}

impl ReceiptTime {
    /// Returns the logical time of `instant`, or the present one if that is earlier.
    pub(super) fn convert_instant(self, instant: Instant) -> i64 {
        self.logical_ms - (self.instant - instant).as_millis() as i64
    }

    /// Converts the date of a head's newest fingerprint, which any owner may have set.
    pub(super) fn adopt_date(self, latest_ms: i64) -> i64 {
        latest_ms.clamp(self.activated_ms, self.logical_ms)
    }
}
