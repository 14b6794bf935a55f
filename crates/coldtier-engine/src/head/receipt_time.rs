//! The times that the receipts of a head imply.

use super::{Log, ObjectName, Receipt, RequestHistory};

/// Covers the SDKs' five attempts of 60 s each, and their backoff.
pub(crate) const IDEMPOTENCY_WINDOW_MS: i64 = 10 * 60 * 1000;

/// A commit id cannot recur after its write's deadline.
pub(crate) const COMMIT_ID_WINDOW_MS: i64 = 10 * 1000;

/// Returns the owner's wall-clock time of the latest deletion whose marker is not collected yet.
pub(crate) fn find_deletion_time_ms(log: &Log) -> Option<i64> {
    let markers = log.garbage.iter().filter(|g| matches!(g.object, ObjectName::Marker(_)));
    markers.map(|garbage| garbage.replaced_at_ms).max()
}

/// Returns an upper bound on the time of the latest write of a tombstone with `log`.
pub(crate) fn get_latest_write_time_ms(log: &Log, now_ms: i64) -> i64 {
    let time_ms = find_latest_receipt_time_ms(log);
    // Those times trail the wall clock of an owner that has corrected it.
    let time_ms = time_ms.and(time_ms.max(find_deletion_time_ms(log)));
    time_ms.unwrap_or(now_ms - COMMIT_ID_WINDOW_MS)
}

/// Returns the latest time of a receipt or a fingerprint in `log`.
pub(crate) fn find_latest_receipt_time_ms(log: &Log) -> Option<i64> {
    let history_time_ms = log.request_history.as_ref().and_then(RequestHistory::get_latest_time_ms);
    log.list_receipts().map(get_time_ms).max().max(history_time_ms)
}

pub(crate) fn get_time_ms(receipt: &Receipt) -> i64 {
    receipt.expires_at_ms - get_window_ms(receipt.request_hash)
}

pub(crate) fn get_window_ms(request_hash: u64) -> i64 {
    if request_hash == 0 { COMMIT_ID_WINDOW_MS } else { IDEMPOTENCY_WINDOW_MS }
}
