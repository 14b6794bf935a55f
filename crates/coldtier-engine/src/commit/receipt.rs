//! Recognizes a repeated write by its `Idempotency-Key` or commit id.

use async_trait::async_trait;

use super::{CommitError, CommitResult, CommitScope, Mutation};
use crate::head::{Head, Log, Receipt};
use crate::{EngineError, Idempotency, Result, WriteOptions, WriteOutcome};

/// Covers the SDKs' five attempts of 60 s each, and their backoff.
const IDEMPOTENCY_WINDOW_MS: i64 = 10 * 60 * 1000;

/// A commit id cannot recur after its write's deadline.
const COMMIT_ID_WINDOW_MS: i64 = 10 * 1000;

/// Stands in for a write that already has a receipt, and so needs no preparation.
pub(super) struct Repeat;

#[async_trait]
impl Mutation for Repeat {
    /// Reached only if the receipt has expired since it was seen.
    async fn apply(&self, _: &CommitScope<'_>, _: &mut Head) -> CommitResult<WriteOutcome> {
        Err(CommitError::Stale)
    }
}

fn identify_write(options: &WriteOptions) -> Idempotency {
    options.idempotency.unwrap_or(Idempotency { key_hash: options.commit_id, request_hash: 0 })
}

pub(super) fn find_receipt(log: &Log, options: &WriteOptions, now_ms: i64) -> Option<Receipt> {
    log.find_receipt(identify_write(options).key_hash, now_ms)
}

pub(super) fn create_receipt(
    options: &WriteOptions,
    outcome: &WriteOutcome,
    now_ms: i64,
) -> Receipt {
    let Idempotency { key_hash, request_hash } = identify_write(options);
    let window_ms = options.idempotency.map_or(COMMIT_ID_WINDOW_MS, |_| IDEMPOTENCY_WINDOW_MS);
    Receipt {
        key: key_hash,
        request_hash,
        expires_at_ms: now_ms + window_ms,
        snapshot_version: outcome.snapshot_version,
        row_counts: outcome.row_counts,
    }
}

pub(super) fn replay_receipt(receipt: Receipt, options: &WriteOptions) -> Result<WriteOutcome> {
    if receipt.request_hash != identify_write(options).request_hash {
        return Err(EngineError::InvalidRequest(format!(
            "the Idempotency-Key was used for a different request, at snapshot_version {}",
            receipt.snapshot_version
        )));
    }
    let Receipt { snapshot_version, row_counts, .. } = receipt;
    Ok(WriteOutcome { snapshot_version, row_counts, ..WriteOutcome::default() })
}
