//! The lifetimes of the receipts of a head.

/// Covers the SDKs' five attempts of 60 s each, and their backoff.
pub(crate) const IDEMPOTENCY_WINDOW_MS: i64 = 10 * 60 * 1000;

/// A commit id cannot recur after its write's deadline.
pub(crate) const COMMIT_ID_WINDOW_MS: i64 = 10 * 1000;

pub(crate) fn get_window_ms(request_hash: u64) -> i64 {
    if request_hash == 0 { COMMIT_ID_WINDOW_MS } else { IDEMPOTENCY_WINDOW_MS }
}
