//! Keeps writes from waiting for the memory of bodies whose polls wait for those writes.
//!
//! A client with a FIFO pool of connections sends a poll only after its earlier writes have been
//! answered. So a write is refused if late polls of its API key hold the memory that it needs, which
//! frees its connection. The retries are spread, so that they form no such queue again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{FairQueue, Instant, Runtime};
use parking_lot::Mutex;

use super::SMALL_BODY_BYTES;
use super::gzip::{GZIP_MAGIC, get_declared_size};
use crate::api::error::{ApiError, ErrorKind};

/// A poll is late after this time, which exceeds the round trip of a distant client.
const POLL_DELAY_MAX: Duration = Duration::from_secs(2);
/// The same for a small write, whose wait ends with a 429 before that time anyway.
const SMALL_WRITE_POLL_DELAY_MAX: Duration = Duration::from_millis(500);

/// While other requests wait for its memory or the node shuts down, a body without a request of its
/// client is held only for this time, plus any `Retry-After`.
pub(crate) const CONTENDED_TIMEOUT: Duration = Duration::from_secs(10);

/// The poll of an older body may still follow a series of refused writes at shorter intervals than
/// this. That of a body from before the series precedes their retries, so those wait, which drops it.
const REFUSAL_INTERVAL_MAX: Duration = Duration::from_secs(5);
/// From this age on, every write does.
const QUEUED_POLL_DELAY_MAX: Duration = Duration::from_secs(30);

/// Late polls block a budget if they hold what it has granted, divided by this.
const BLOCKING_DIVISOR: u64 = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The least delay of each retry. The first three outlast [`CONTENDED_TIMEOUT`].
const RETRY_DELAYS_SECONDS: [u16; 5] = [1, 3, 7, 10, 10];
/// The same for a higher retry count, which the repeated attempt of an operation has.
const POLL_RETRY_DELAY_SECONDS: u16 = 4;

/// Retries are spread at a rate that a node of one core sustains, over at most this period.
const RETRIED_BYTES_PER_SECOND: f64 = 12e6;
const RETRY_PERIOD: Duration = Duration::from_secs(30);

/// Waits until other requests wait for one of `budgets`, or `is_expired`.
pub(crate) async fn wait_for_contention(
    runtime: &Runtime,
    budgets: &[Arc<FairQueue>],
    is_expired: impl Fn() -> bool,
) {
    let mut had_waiters = false;
    while !is_expired() {
        // A write that is refused at once also waits for a moment.
        let has_waiters = budgets.iter().any(|budget| budget.has_waiters());
        if std::mem::replace(&mut had_waiters, has_waiters) && has_waiters {
            return;
        }
        runtime.sleep(CHECK_INTERVAL).await;
    }
}

/// The bodies that await a poll, by API key.
#[derive(Clone)]
pub(in crate::api) struct UnpolledBodies {
    runtime: Runtime,
    keys: Arc<Mutex<BTreeMap<u64, KeyBodies>>>,
}

#[derive(Default)]
struct KeyBodies {
    /// The bytes whose polls are expected from each time on.
    sizes: BTreeMap<Instant, u64>,
    refusals: Option<RefusalSeries>,
    /// The end of the period over which the earlier retries are spread.
    retries_end_at: Instant,
}

#[derive(Clone, Copy)]
struct RefusalSeries {
    /// The lowest retry count, and its first refusal.
    first: (u32, Instant),
    latest_at: Instant,
}

/// Counts a body as unpolled until it is dropped.
pub(crate) struct UnpolledBody {
    bodies: UnpolledBodies,
    api_key: u64,
    expected_at: Instant,
    size: u64,
}

impl UnpolledBodies {
    pub(super) fn new(runtime: Runtime) -> Self {
        Self { runtime, keys: Arc::default() }
    }

    /// Adds `body`, whose poll is expected from `expected_at` on.
    pub(in crate::api) fn add_body(
        &self,
        api_key: u64,
        body: &[u8],
        expected_at: Instant,
    ) -> UnpolledBody {
        let declared_size = if body.starts_with(&GZIP_MAGIC) { get_declared_size(body) } else { 0 };
        let size = declared_size.max(body.len()).max(1) as u64;
        *self.keys.lock().entry(api_key).or_default().sizes.entry(expected_at).or_default() += size;
        UnpolledBody { bodies: self.clone(), api_key, expected_at, size }
    }

    /// Waits until late polls of `api_key` block `budget`, and returns the refusal of a write of
    /// `size` bytes after `retry_count` earlier attempts.
    pub(super) async fn wait_for_refusal(
        &self,
        api_key: u64,
        budget: &FairQueue,
        size: usize,
        retry_count: u32,
    ) -> ApiError {
        let offset = loop {
            let (held_bytes, now) = (budget.get_held_amount(), self.runtime.now());
            if let Some(key) = self.keys.lock().get_mut(&api_key)
                && key.sum_late_bytes(size, retry_count, now) > held_bytes / BLOCKING_DIVISOR
            {
                break key.schedule_retry(size, retry_count, now);
            }
            self.runtime.sleep(CHECK_INTERVAL).await;
        };
        let delay = RETRY_DELAYS_SECONDS.get(retry_count as usize);
        let message = "earlier writes of the API key hold the node's memory until they are polled";
        ApiError::new(ErrorKind::Overloaded, message)
            .with_retry_delay(delay.unwrap_or(&POLL_RETRY_DELAY_SECONDS) + offset.as_secs() as u16)
    }
}

impl KeyBodies {
    fn get_current_series(&self, now: Instant) -> Option<RefusalSeries> {
        self.refusals.filter(|series| now - series.latest_at < REFUSAL_INTERVAL_MAX)
    }

    /// Returns the bytes whose late polls may follow a write of `size` bytes with `retry_count`.
    fn sum_late_bytes(&self, size: usize, retry_count: u32, now: Instant) -> u64 {
        let delay_max =
            if size > SMALL_BODY_BYTES { POLL_DELAY_MAX } else { SMALL_WRITE_POLL_DELAY_MAX };
        let first = self.get_current_series(now).map(|series| series.first);
        let get_age_max = |expected_at| match first {
            Some((count, time)) if retry_count <= count || expected_at > time => {
                QUEUED_POLL_DELAY_MAX
            }
            _ => CONTENDED_TIMEOUT,
        };
        let late = self.sizes.iter().take_while(|&(&time, _)| now - time >= delay_max);
        late.filter(|&(&time, _)| now - time < get_age_max(time)).map(|(_, size)| size).sum()
    }

    /// Returns the offset of the retry of `size` bytes.
    fn schedule_retry(&mut self, size: usize, retry_count: u32, now: Instant) -> Duration {
        let offset = Some(self.retries_end_at - now).filter(|&offset| offset < RETRY_PERIOD);
        let offset = offset.unwrap_or_default();
        let duration = Duration::from_secs_f64(size as f64 / RETRIED_BYTES_PER_SECOND);
        let refusal = (retry_count, now);
        let first =
            self.get_current_series(now).map_or(refusal, |series| series.first.min(refusal));
        self.refusals = Some(RefusalSeries { first, latest_at: now });
        self.retries_end_at = now + offset + duration;
        offset
    }
}

impl Drop for UnpolledBody {
    fn drop(&mut self) {
        let mut keys = self.bodies.keys.lock();
        let Some(KeyBodies { sizes, .. }) = keys.get_mut(&self.api_key) else { return };
        match sizes.remove(&self.expected_at) {
            Some(size) if size > self.size => {
                sizes.insert(self.expected_at, size - self.size);
            }
            _ if sizes.is_empty() => drop(keys.remove(&self.api_key)),
            _ => {}
        }
    }
}
