//! Ends an `Idempotency-Key` that a wrong clock of the store would prolong.
//!
//! A receipt's date is a time of the store's clock, which can step or stand still. So its key also
//! ends on any of these proofs that its 10 minutes are over:
//!
//! 1. Owners have measured them on their monotonic clocks, as the age of the key's fingerprint.
//! 2. This node's clock and the store's have both passed the expiry, and the store's has not shown
//!    the receipt's date in the last 10 minutes. A backward step then changes nothing.
//! 3. The date is in the future of both clocks, which agree, and was not shown either. So it was wrong,
//!    and the nodes' wall clocks measure the time since the last write, which no owner has measured.

use std::ops::RangeInclusive;

use super::Committer;
use super::receipt_clock::{IDEMPOTENCY_WINDOW_MS, ReceiptTime};
use crate::Idempotency;
use crate::head::{Head, Receipt};

/// The greatest difference between two clocks that agree.
const CLOCK_TOLERANCE_MS: u64 = 5000;

/// A reading of all clocks for the receipts of one head.
pub(super) struct KeyExpiry<'a> {
    head: &'a Head,
    time: ReceiptTime,
    /// The node's wall clock, without a correction.
    node_ms: i64,
    shown_times_ms: Vec<RangeInclusive<i64>>,
    /// The stored date of the newest fingerprint.
    latest_ms: i64,
}

impl Committer {
    pub(super) fn read_key_expiry<'a>(&self, head: &'a Head, time: ReceiptTime) -> KeyExpiry<'a> {
        let history = head.log.request_history.as_ref();
        KeyExpiry {
            head,
            time,
            node_ms: self.runtime.get_unix_time_ms(),
            shown_times_ms: self.storage.list_shown_times(),
            latest_ms: history.and_then(|history| history.get_latest_time_ms()).unwrap_or(0),
        }
    }

    /// Returns a copy of `base` without the receipts whose keys have ended.
    pub(super) fn remove_ended_keys(&self, base: &Head, time: ReceiptTime) -> Head {
        let (mut head, expiry) = (base.clone(), self.read_key_expiry(base, time));
        head.log.retain_receipts(|receipt| !expiry.has_key_ended(receipt));
        head
    }
}

impl KeyExpiry<'_> {
    pub(super) fn has_key_ended(&self, receipt: &Receipt) -> bool {
        let Self { head, time, node_ms, ref shown_times_ms, latest_ms } = *self;
        if matches!(receipt.request_hash, 0 | Idempotency::COPY_HASH) {
            return false;
        }
        let date_ms = receipt.expires_at_ms - IDEMPOTENCY_WINDOW_MS;
        let is_unshown =
            || !shown_times_ms.is_empty() && !shown_times_ms.iter().any(|r| r.contains(&date_ms));
        if receipt.expires_at_ms < node_ms
            && shown_times_ms.iter().any(|range| receipt.expires_at_ms < *range.end())
            && is_unshown()
        {
            return true;
        }
        let mut idle_ms = time.logical_ms - time.adopt_date(latest_ms);
        if let Some(contents) = &head.contents
            && date_ms > time.wall_ms
            && node_ms.abs_diff(time.wall_ms) <= CLOCK_TOLERANCE_MS
            && is_unshown()
        {
            idle_ms = idle_ms.max(node_ms - contents.updated_at_ms);
        }
        let window_start_ms = latest_ms + idle_ms - IDEMPOTENCY_WINDOW_MS;
        (head.log.request_history.as_ref())
            .is_some_and(|history| history.is_request_before(receipt.key as u64, window_start_ms))
    }
}
