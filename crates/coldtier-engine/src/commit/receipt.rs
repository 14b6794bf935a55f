//! Recognizes a repeated write by its `Idempotency-Key` or commit id, and an attempt that may repeat
//! another one of its call by its fingerprint.
//!
//! A fingerprint stems from a key, a body or an operation's id. It never acknowledges a write, since
//! two calls may have the same. It only makes an attempt *ambiguous*, and such an attempt commits only
//! if it changes nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;

use super::receipt_clock::{IDEMPOTENCY_WINDOW_MS, ReceiptTime};
use super::{CommitScope, Committer, Mutation};
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, Log, Receipt, RequestHistory, SUPERSESSION_STEP};
use crate::{
    EngineError, Fingerprints, Idempotency, RequestAttempt, RestorePointReason, Result, RowCounts,
    WriteOptions, WriteOutcome,
};

/// A commit id recurs within its write's deadline. A later attempt has only its fingerprint.
const COMMIT_ID_WINDOW_MS: i64 = 10 * 1000;

/// That of an operation also recurs while a node holds its body. Its receipt lasts that long in a
/// head with fewer than this many receipts, which bounds the cost at 10 KB, and after a deletion.
const OPERATION_RECEIPT_COUNT_MAX: usize = 256;

/// An owner keeps the result of an operation in memory. So only the receipts of an earlier owner, which
/// may have failed before it told anyone, must last while a node holds their bodies.
const INHERITED_WINDOW_MS: i64 = 120 * 1000;

/// The time for which the token of an asynchronous copy is valid.
pub(crate) const COPY_WINDOW_MS: i64 = 3_600_000;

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
    options.idempotency.unwrap_or(Idempotency {
        key_hash: options.commit_id,
        request_hash: 0,
        route_hash: 0,
    })
}

fn identify_call(options: &WriteOptions, attempt: RequestAttempt) -> u64 {
    options.idempotency.map_or(attempt.request_hash, |key| key.key_hash as u64)
}

fn select_fingerprints(options: &WriteOptions, attempt: RequestAttempt) -> Fingerprints {
    match (options.idempotency, attempt.operation_started_at) {
        (None, Some(_)) => attempt.fingerprints,
        _ => Fingerprints::Body,
    }
}

impl ReceiptTime {
    /// Returns the time until `receipt` expires, which is negative afterwards. The wall clock of an
    /// earlier owner cannot shorten the window of a commit id.
    fn get_remaining_ms(self, receipt: &Receipt) -> i64 {
        let remaining_ms = receipt.expires_at_ms - self.expiry_ms;
        let term_ms = self.logical_ms - self.activated_ms;
        let is_inherited = receipt.expires_at_ms - COMMIT_ID_WINDOW_MS < self.expiry_ms - term_ms;
        match receipt.request_hash {
            0 if is_inherited => remaining_ms.max(INHERITED_WINDOW_MS - term_ms),
            0 => remaining_ms.max(COMMIT_ID_WINDOW_MS - term_ms),
            _ => remaining_ms,
        }
    }

    /// Returns the time until all receipts of writes in `log` have expired, if it has any.
    pub(crate) fn get_receipt_expiry_delay(self, log: &Log) -> Option<Duration> {
        let receipts = log.list_receipts().filter(|r| r.request_hash != Idempotency::COPY_HASH);
        receipts.map(|receipt| self.get_remaining_ms(receipt)).max().map(compute_delay)
    }

    /// Returns the time until all fingerprints of `history` have expired, if it has any.
    pub(crate) fn get_history_expiry_delay(self, history: &RequestHistory) -> Option<Duration> {
        let latest_ms = self.adopt_date(history.get_latest_time_ms()?);
        Some(compute_delay(latest_ms + IDEMPOTENCY_WINDOW_MS - self.logical_ms))
    }
}

fn compute_delay(remaining_ms: i64) -> Duration {
    Duration::from_millis((remaining_ms + 1).max(0) as u64)
}

pub(super) fn find_receipt(
    log: &Log,
    options: &WriteOptions,
    time: ReceiptTime,
) -> Option<Receipt> {
    let key = identify_write(options).key_hash;
    log.list_receipts().find(|r| r.key == key && time.get_remaining_ms(r) >= 0).copied()
}

/// Converts the fingerprints of `head` to this node's logical time, and removes what has expired.
pub(super) fn remove_expired_writes(head: &mut Head, time: ReceiptTime) {
    let log = &mut head.log;
    log.retain_receipts(|receipt| time.get_remaining_ms(receipt) >= 0);
    // A head from before format version 3 has no history, and a tombstone has no time.
    let may_be_recent = (head.contents.as_ref())
        .is_none_or(|contents| contents.updated_at_ms >= time.expiry_ms - IDEMPOTENCY_WINDOW_MS);
    if log.request_history.is_none() && log.snapshot_version > 0 && may_be_recent {
        log.request_history.insert(RequestHistory::default()).mark_incomplete(time.activated_ms);
    }
    let (requests, calls) = (log.request_history.as_mut(), &mut log.extension.calls);
    let latest_ms = requests.as_deref().and_then(RequestHistory::get_latest_time_ms);
    let shift_ms = latest_ms.map_or(0, |latest_ms| time.adopt_date(latest_ms) - latest_ms);
    let window_start_ms = time.logical_ms - IDEMPOTENCY_WINDOW_MS;
    for history in requests.into_iter().chain([&mut calls.retries]) {
        history.shift_times(shift_ms);
        history.remove_requests_before(window_start_ms);
    }
    let latest_ms = latest_ms.map_or(window_start_ms, |latest_ms| latest_ms + shift_ms);
    let unconfirmed_ms = calls.unconfirmed_until_ms.map_or(latest_ms, |ms| ms + shift_ms);
    calls.unconfirmed_until_ms = Some(unconfirmed_ms.min(latest_ms));
}

/// Reports whether another attempt of the write's call may have applied. The write has no receipt,
/// and `log` has been through [`remove_expired_writes`].
pub(super) fn is_ambiguous_attempt(log: &Log, options: &WriteOptions, time: ReceiptTime) -> bool {
    let (Some(attempt), Some(requests)) = (options.attempt, &log.request_history) else {
        return false;
    };
    let (call_hash, calls) = (identify_call(options, attempt), &log.extension.calls);
    // The entry node of an operation does not know that its backup node has taken it over.
    if attempt.operation_started_at.is_some()
        && calls.retries.contains_request(options.commit_id as u64)
    {
        return true;
    }
    let window_start_ms = time.logical_ms - IDEMPOTENCY_WINDOW_MS;
    let has_unconfirmed_call = calls.unconfirmed_until_ms > Some(window_start_ms);
    let (history, since_ms) = match (attempt.retry_count, attempt.operation_started_at) {
        (None, _) | (Some(0), Some(_)) => return false,
        // A proxy may deliver a first attempt after its retry, unless the client confirms it.
        (Some(0), None) => (&calls.retries, window_start_ms),
        // The client has confirmed no attempt before this operation.
        (_, Some(started_at)) if !has_unconfirmed_call => {
            (requests, time.convert_instant(started_at))
        }
        _ => (requests, window_start_ms),
    };
    let has_id = select_fingerprints(options, attempt) != Fingerprints::Body;
    // Before an upgrade, an earlier request of the call may have applied without a confirmation.
    let has_fingerprint = (has_id && history.contains_request(options.commit_id as u64))
        || ((!has_id || has_unconfirmed_call) && history.contains_request(call_hash));
    has_fingerprint || (options.idempotency.is_none() && !history.is_complete_since(since_ms))
}

/// Reports whether the write is a confirmed operation whose own id is in the history of `log`. Its client
/// has sent only one request, so it would not take a refusal for that of a repeat.
pub(super) fn has_operation_fingerprint(log: &Log, options: &WriteOptions) -> bool {
    options.attempt.is_some_and(|attempt| attempt.operation_started_at.is_some())
        && (log.request_history.as_ref())
            .is_some_and(|requests| requests.contains_request(options.commit_id as u64))
}

impl Committer {
    pub(crate) fn read_receipt_time(&self, slot: u16) -> ReceiptTime {
        let period = self.ownership.get_confirmed_period(slot);
        self.receipt_clock.read_time(&self.storage, period.map(|period| period.start))
    }

    /// Reports whether a commit to `head` would find the write ambiguous.
    pub(crate) fn predict_ambiguity(&self, slot: u16, head: &Head, options: &WriteOptions) -> bool {
        let (mut head, time) = (head.clone(), self.read_receipt_time(slot));
        remove_expired_writes(&mut head, time);
        is_ambiguous_attempt(&head.log, options, time)
    }

    /// Makes `log` of a namespace in `slot` recognize the repeats of the writes in `copy`, whose commits
    /// it has lost.
    pub(crate) fn inherit_writes(&self, slot: u16, log: &mut Log, copy: &Log) {
        let time = self.read_receipt_time(slot);
        let own_keys = BTreeSet::from_iter(log.list_receipts().map(|receipt| receipt.key));
        for receipt in copy.list_receipts().filter(|receipt| !own_keys.contains(&receipt.key)) {
            log.add_receipt(*receipt, self.config.receipt_count_max);
        }
        if let Some(requests) = copy.request_history.as_ref().filter(|r| r.count_bytes() > 0) {
            log.request_history.get_or_insert_default().add_history(requests, time.logical_ms);
            let calls = &mut log.extension.calls;
            calls.retries.add_history(&copy.extension.calls.retries, time.logical_ms);
            calls.unconfirmed_until_ms = Some(time.logical_ms);
        }
    }

    /// Adds a receipt of the purge with `idempotency` to `log`, of a namespace in `slot`, unless it has
    /// one. Returns the namespace's version at the first of those purges.
    pub(crate) fn record_purge(&self, slot: u16, log: &mut Log, idempotency: Idempotency) -> u64 {
        // A deletion may have the same key.
        let (key, version) = (!idempotency.key_hash, log.snapshot_version);
        // A purge from before the import of lost commits has not removed their restore points.
        log.retain_receipts(|r| r.key != key || version < r.snapshot_version + SUPERSESSION_STEP);
        if let Some(receipt) = log.list_receipts().find(|receipt| receipt.key == key) {
            return receipt.snapshot_version;
        }
        let receipt = Receipt {
            key,
            request_hash: Idempotency::PURGE_HASH,
            expires_at_ms: self.read_receipt_time(slot).wall_ms + IDEMPOTENCY_WINDOW_MS,
            snapshot_version: version,
            row_counts: RowCounts::default(),
        };
        log.add_receipt(receipt, self.config.receipt_count_max);
        version
    }

    /// Adds the receipt and the fingerprint of an applied write to `log`.
    pub(crate) fn record_write(
        &self,
        log: &mut Log,
        options: &WriteOptions,
        outcome: &WriteOutcome,
        time: ReceiptTime,
    ) {
        if let Some(attempt) = options.attempt {
            let (call_hash, calls) = (identify_call(options, attempt), &mut log.extension.calls);
            let requests = log.request_history.get_or_insert_default();
            let fingerprints = select_fingerprints(options, attempt);
            if fingerprints != Fingerprints::CommitId {
                requests.add_request(call_hash, time.logical_ms);
            }
            if fingerprints != Fingerprints::Body {
                requests.add_request(options.commit_id as u64, time.logical_ms);
            }
            if attempt.retry_count > Some(0) {
                calls.retries.add_request(call_hash, time.logical_ms);
                if attempt.operation_started_at.is_some() {
                    calls.retries.add_request(options.commit_id as u64, time.logical_ms);
                }
            }
            if attempt.retry_count.is_some() && attempt.operation_started_at.is_none() {
                calls.unconfirmed_until_ms = Some(time.logical_ms);
            }
        }
        let Idempotency { key_hash, mut request_hash, route_hash } = identify_write(options);
        if self.format.get_write_version() >= FormatVersion::V5 {
            request_hash ^= route_hash;
        }
        let operation = options.attempt.filter(|attempt| attempt.operation_started_at.is_some());
        let has_room = log.count_receipts() < OPERATION_RECEIPT_COUNT_MAX
            || outcome.destruction == Some(RestorePointReason::NamespaceDeletion);
        let window_ms = match (request_hash, operation) {
            (0, Some(attempt)) if has_room => {
                COMMIT_ID_WINDOW_MS.max(attempt.poll_window.as_millis() as i64)
            }
            (0, _) => COMMIT_ID_WINDOW_MS,
            (Idempotency::COPY_HASH, _) => COPY_WINDOW_MS + IDEMPOTENCY_WINDOW_MS,
            _ => IDEMPOTENCY_WINDOW_MS,
        };
        // The unkeyed receipts of one commit stay in the order of their writes.
        let predecessors = log.list_receipts().filter(|other| {
            (other.request_hash | request_hash) == 0
                && other.snapshot_version == outcome.snapshot_version
        });
        let expiry_times_ms = predecessors.map(|other| other.expires_at_ms);
        let receipt = Receipt {
            key: key_hash,
            request_hash,
            expires_at_ms: expiry_times_ms.fold(time.wall_ms + window_ms, i64::max),
            snapshot_version: outcome.snapshot_version,
            row_counts: outcome.row_counts,
        };
        log.add_receipt(receipt, self.config.receipt_count_max);
    }
}

pub(super) fn replay_receipt(receipt: Receipt, options: &WriteOptions) -> Result<WriteOutcome> {
    let is_same_request =
        |key: Idempotency| [0, key.route_hash].contains(&(key.request_hash ^ receipt.request_hash));
    if !options.idempotency.is_none_or(is_same_request) {
        return Err(EngineError::InvalidRequest(format!(
            "the Idempotency-Key was used for a different request, at snapshot_version {}",
            receipt.snapshot_version
        )));
    }
    let Receipt { snapshot_version, row_counts, .. } = receipt;
    Ok(WriteOutcome { snapshot_version, row_counts, ..WriteOutcome::default() })
}
