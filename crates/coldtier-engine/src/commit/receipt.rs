//! Recognizes a repeated write by its `Idempotency-Key` or commit id, and a retry that may repeat
//! one by its request hash.

use std::borrow::Cow;

use async_trait::async_trait;
use coldtier_index::segment::FormatVersion;

use super::{CommitScope, Committer, Mutation};
use crate::error::{CommitError, CommitResult};
use crate::head::receipt_time::{
    COMMIT_ID_WINDOW_MS, IDEMPOTENCY_WINDOW_MS, find_deletion_time_ms, get_time_ms, get_window_ms,
};
use crate::head::{Head, Log, Receipt, RequestHistory};
use crate::{EngineError, Idempotency, RequestAttempt, Result, WriteOptions, WriteOutcome};

/// Separates the commits of consecutive attempts: the SDKs' timeouts of 5 s and 60 s, their backoff
/// of up to 8 s, and a write's deadline.
const ATTEMPT_INTERVAL_MAX_MS: i64 = 120 * 1000;
/// A longer timeout of the client extends that interval.
const SDK_TIMEOUT_MS: i64 = 60 * 1000;

/// Before format version 3, the request hash of a write without a key has this tag, then the seconds
/// for which the history had been complete, and then the 32 bits of the fingerprint.
const HISTORY_TAG: u64 = 0x2d_6b39;
const COMPLETE_SECONDS_BITS: u32 = 10;
const COMPLETE_SECONDS_MAX: u64 = (1 << COMPLETE_SECONDS_BITS) - 1;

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

fn identify_call(options: &WriteOptions, attempt: RequestAttempt) -> u64 {
    options.idempotency.map_or(attempt.request_hash, |key| key.key_hash as u64)
}

pub(super) fn find_receipt(log: &Log, options: &WriteOptions, now_ms: i64) -> Option<Receipt> {
    log.find_receipt(identify_write(options).key_hash, now_ms)
}

/// Returns the expiry of the last request of `history`.
pub(crate) fn get_history_expiry_ms(history: &RequestHistory) -> Option<i64> {
    history.get_latest_time_ms().map(|time_ms| time_ms + IDEMPOTENCY_WINDOW_MS)
}

fn encode_request_hash(request_hash: u64, history: &RequestHistory, now_ms: i64) -> u64 {
    let seconds = history.get_incomplete_until_ms().map(|ms| (now_ms - ms).max(0) as u64 / 1000);
    let seconds = seconds.unwrap_or(u64::MAX).min(COMPLETE_SECONDS_MAX);
    (HISTORY_TAG << COMPLETE_SECONDS_BITS | seconds) << u32::BITS | u64::from(request_hash as u32)
}

/// Returns `None` unless the request hash of `receipt` has [`HISTORY_TAG`].
fn decode_complete_seconds(receipt: &Receipt) -> Option<u64> {
    let high_bits = receipt.request_hash >> u32::BITS;
    (high_bits >> COMPLETE_SECONDS_BITS == HISTORY_TAG).then_some(high_bits & COMPLETE_SECONDS_MAX)
}

/// Returns the time of the last write of `head`, if a release without request hashes may have made it.
fn find_untracked_write_time_ms(head: &Head) -> Option<i64> {
    let log = &head.log;
    let time_ms = match &head.contents {
        Some(contents) => contents.updated_at_ms,
        None => log.list_receipts().map(get_time_ms).max().max(find_deletion_time_ms(log))?,
    };
    // A merge raises the version, but not the time.
    let is_last =
        |r: &Receipt| r.snapshot_version == log.snapshot_version || get_time_ms(r) == time_ms;
    let is_tracked =
        log.list_receipts().any(|r| is_last(r) && decode_complete_seconds(r).is_some());
    (log.snapshot_version > 0 && !is_tracked).then_some(time_ms)
}

impl Committer {
    /// Returns the time by which receipts and fingerprints are dated.
    pub(crate) fn get_receipt_time_ms(&self) -> i64 {
        self.ownership.correct_unix_time_ms(self.runtime.get_unix_time_ms())
    }

    /// Returns the time by which they expire. It is earlier after a forward step of the clock.
    pub(crate) fn get_expiry_time_ms(&self) -> i64 {
        self.ownership.compute_expiry_time_ms(self.runtime.get_unix_time_ms())
    }

    /// Returns an upper bound on the time of the deletion, if `head` is a tombstone that has neither a
    /// request history nor any time.
    pub(super) async fn fetch_untracked_deletion_time_ms(
        &self,
        scope: &CommitScope<'_>,
        head: &Head,
    ) -> Option<i64> {
        let log = &head.log;
        if head.contents.is_some()
            || log.snapshot_version == 0
            || log.request_history.is_some()
            || log.count_receipts() > 0
            || find_deletion_time_ms(log).is_some()
        {
            return None;
        }
        let key = scope.namespace.get_head_key();
        let entries = self.storage.list(&key, None, 1, scope.context).await.unwrap_or_default();
        let entry = entries.into_iter().find(|entry| entry.key == key);
        // The receipt of the deletion has expired.
        let latest_ms = self.get_receipt_time_ms() - COMMIT_ID_WINDOW_MS;
        Some(entry.and_then(|entry| entry.modified_at_ms).map_or(latest_ms, |ms| ms.min(latest_ms)))
    }

    pub(super) fn remove_expired_writes(&self, head: &mut Head, receipt_time_ms: i64) {
        let now_ms = self.get_expiry_time_ms();
        if head.log.request_history.is_none()
            && let Some(time_ms) = find_untracked_write_time_ms(head)
            && time_ms >= now_ms - IDEMPOTENCY_WINDOW_MS
        {
            let history = self.derive_history(&head.log);
            head.log.request_history.insert(history).mark_incomplete(time_ms.min(receipt_time_ms));
        }
        head.log.remove_expired_receipts(now_ms);
        if let Some(history) = &mut head.log.request_history {
            history.remove_requests_before(now_ms - IDEMPOTENCY_WINDOW_MS);
        }
    }

    /// Adds the receipt and the request hash of an applied write to `log`.
    pub(crate) fn record_write(
        &self,
        log: &mut Log,
        options: &WriteOptions,
        outcome: &WriteOutcome,
        now_ms: i64,
    ) {
        let Idempotency { key_hash, mut request_hash } = identify_write(options);
        if let Some(attempt) = options.attempt {
            let mut history =
                log.request_history.take().unwrap_or_else(|| self.derive_history(log));
            history.add_request(identify_call(options, attempt), now_ms);
            if options.idempotency.is_none()
                && self.ownership.get_write_version() < FormatVersion::V3
            {
                request_hash = encode_request_hash(attempt.request_hash, &history, now_ms);
            }
            log.request_history = Some(history);
        }
        let receipt = Receipt {
            key: key_hash,
            request_hash,
            expires_at_ms: now_ms + get_window_ms(request_hash),
            snapshot_version: outcome.snapshot_version,
            row_counts: outcome.row_counts,
        };
        log.add_receipt(receipt, self.config.receipt_count_max);
    }

    /// Reports whether the write, which has no receipt, is a retry of one that `log` may include.
    pub(crate) fn is_ambiguous_retry(&self, log: &Log, options: &WriteOptions) -> bool {
        let Some(attempt) = options.attempt.filter(|attempt| attempt.retry_count > 0) else {
            return false;
        };
        let history = log.request_history.as_ref();
        let history = history.map_or_else(|| Cow::Owned(self.derive_history(log)), Cow::Borrowed);
        let now_ms = self.get_expiry_time_ms();
        let timeout_ms =
            attempt.client_timeout.as_millis().min(IDEMPOTENCY_WINDOW_MS as u128) as i64;
        let interval_ms = ATTEMPT_INTERVAL_MAX_MS + (timeout_ms - SDK_TIMEOUT_MS).max(0);
        let call_duration_ms = i64::from(attempt.retry_count) * interval_ms;
        let called_at_ms = now_ms - call_duration_ms.min(IDEMPOTENCY_WINDOW_MS);
        history.contains_request(identify_call(options, attempt), now_ms - IDEMPOTENCY_WINDOW_MS)
            || (options.idempotency.is_none() && !history.is_complete_since(called_at_ms))
    }

    /// Returns the history that the receipts of a head of version 1 or 2 prove.
    fn derive_history(&self, log: &Log) -> RequestHistory {
        let mut history = RequestHistory::default();
        for receipt in log.list_receipts() {
            match receipt.request_hash {
                0 => history.mark_incomplete(get_time_ms(receipt)),
                request_hash => history.add_request(request_hash, get_time_ms(receipt)),
            }
            if let Some(seconds @ ..COMPLETE_SECONDS_MAX) = decode_complete_seconds(receipt) {
                history.mark_incomplete(get_time_ms(receipt) - seconds as i64 * 1000);
            }
        }
        if log.count_receipts() >= self.config.receipt_count_max
            && let Some(oldest) = log.list_receipts().min_by_key(|r| r.snapshot_version)
        {
            history.mark_incomplete(get_time_ms(oldest));
        }
        history
    }
}

pub(super) fn replay_receipt(receipt: Receipt, options: &WriteOptions) -> Result<WriteOutcome> {
    if options.idempotency.is_some_and(|key| key.request_hash != receipt.request_hash) {
        return Err(EngineError::InvalidRequest(format!(
            "the Idempotency-Key was used for a different request, at snapshot_version {}",
            receipt.snapshot_version
        )));
    }
    let Receipt { snapshot_version, row_counts, .. } = receipt;
    Ok(WriteOutcome { snapshot_version, row_counts, ..WriteOutcome::default() })
}
