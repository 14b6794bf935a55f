//! The size, timeout and retry rule of each operation.

use std::time::Duration;

use crate::backend::{Operation, PutCondition};
use crate::{BackendError, RequestClass};

/// The assumed size of an object that is read whole: a head or the routing map.
const WHOLE_OBJECT_BYTES: u64 = 384 << 10;
/// An attempt times out if it transfers at less than a twentieth of the nominal rate.
const BYTES_PER_SECOND_MIN: f64 = 4.5e6;
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// Leaves a commit time to resolve an unknown outcome before its own deadline.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// The duration of a copy grows with the size of an object that the request does not carry.
const COPY_TIMEOUT: Duration = Duration::from_secs(120);
/// Gives the store two minutes to complete an upload of 20 GB. A lost request to complete a smaller
/// one is repeated before writes, which may wait for its merge, reach their deadline.
const COMPLETION_TIME_PER_PART: Duration = Duration::from_millis(100);

const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// A store that refuses connections fails a request after 310 ms of backoff.
const ATTEMPTS_MAX: u32 = 6;
/// The partition's window paces these retries, so a longer backoff would only leave it idle.
const THROTTLED_BACKOFF_MAX: Duration = Duration::from_millis(80);
/// A partition that throttles every attempt fails a request after 3 s of backoff.
const THROTTLED_ATTEMPTS_MAX: u32 = 40;

pub(super) fn is_read(operation: &Operation) -> bool {
    matches!(operation, Operation::Get { .. } | Operation::List { .. })
}

pub(super) fn is_swap(operation: &Operation) -> bool {
    matches!(operation, Operation::Put { condition, .. } if *condition != PutCondition::Always)
}

/// Returns the expected body size of the request and its response.
pub(super) fn estimate_bytes(operation: &Operation) -> u64 {
    match operation {
        Operation::Get { range: Some(range), .. } => range.end - range.start,
        Operation::Get { range: None, .. } => WHOLE_OBJECT_BYTES,
        _ => count_sent_bytes(operation),
    }
}

pub(super) fn count_sent_bytes(operation: &Operation) -> u64 {
    match operation {
        Operation::Put { body, .. } | Operation::UploadPart { body, .. } => body.len() as u64,
        _ => 0,
    }
}

/// Returns whether `error` shows that the store is working.
pub(super) fn is_response(error: &BackendError) -> bool {
    !matches!(error, BackendError::NotSent(_) | BackendError::Unknown(_))
}

/// Returns how long an attempt may transfer nothing. It grows with `unanswered_count`, so a slow store
/// still answers.
pub(super) fn compute_timeout(operation: &Operation, unanswered_count: u32) -> Duration {
    let base = match operation {
        Operation::Get { .. } => READ_TIMEOUT,
        Operation::Copy { .. } => COPY_TIMEOUT,
        Operation::CompleteUpload { parts, .. } => {
            WRITE_TIMEOUT + COMPLETION_TIME_PER_PART * parts.len() as u32
        }
        _ => WRITE_TIMEOUT,
    };
    let transfer = Duration::from_secs_f64(estimate_bytes(operation) as f64 / BYTES_PER_SECOND_MIN);
    (base + transfer) * (1 << unanswered_count.min(3))
}

/// Returns the mean delay after `failure_count` failures, or `None` if `error` is final.
pub(super) fn compute_backoff(
    operation: &Operation,
    class: RequestClass,
    error: &BackendError,
    failure_count: u32,
) -> Option<Duration> {
    let max_attempts = match error {
        BackendError::NotFound
        | BackendError::PreconditionFailed
        | BackendError::RangeNotSatisfiable
        | BackendError::Refused(_) => 1,
        // A second attempt could be rejected because the first one applied.
        BackendError::Unknown(_) if is_swap(operation) => 1,
        BackendError::Unknown(_) | BackendError::NotSent(_) | BackendError::Conflict => {
            ATTEMPTS_MAX
        }
        BackendError::Throttled => THROTTLED_ATTEMPTS_MAX,
    };
    let max_backoff = match error {
        BackendError::Throttled if class == RequestClass::Lease => INITIAL_BACKOFF,
        BackendError::Throttled => THROTTLED_BACKOFF_MAX,
        _ => BACKOFF_MAX,
    };
    (failure_count < max_attempts)
        .then(|| max_backoff.min(INITIAL_BACKOFF * 2u32.saturating_pow(failure_count - 1)))
}
