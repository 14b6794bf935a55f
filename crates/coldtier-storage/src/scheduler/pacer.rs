//! Sends the reads of a busy node at the rate of its link, the oldest query first.
//!
//! A full link gives each connection the same rate, so a burst of other reads delays every round that
//! it overlaps. A store answers each read after about the same time, so reads that are sent at the
//! link's rate also arrive one after another. The queue then forms here, where it has an order:
//!
//! 1. Heads and short reads never wait.
//! 2. Other foreground reads wait by the age of their query. The backlog of a tenant yields to others.
//! 3. A load starts a short chunk only when those leave the link idle, and uses under half of it.
//!
//! The measurements are in `journal/link-pacing.md`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

use super::fair_queue::{Caller, TENANT_INTERVAL};
use super::semaphore::FairSemaphore;
use crate::RequestContext;
use crate::backend::Operation;

/// The link's estimated rate is about 5% too high, and the tail is shortest 5% below the real one.
const UTILIZATION: f64 = 0.9;
/// Reads are sent this far ahead, so that several connections share the link, and reveal a faster one.
const LEAD_SECONDS_MIN: f64 = 0.004;
const LEAD_BYTES_MIN: f64 = 1e6;
/// Shorter reads, like the rows of a last round, take too little of the link to delay others.
const QUEUED_BYTES_MIN: u64 = 128 << 10;
/// The age of a cold query in its last round. A long scan gains no more by its age.
const AGE_MAX: Duration = Duration::from_millis(170);
/// Bounds the cost of a rate that is too low. A read behind others of its tenant may wait longer.
const DELAY_MAX: Duration = Duration::from_millis(250);
/// Reads that did not wait defer the others by at most this much: one of 8 MiB at 200 MB/s.
const BACKLOG_MAX: Duration = Duration::from_millis(50);
/// Faster loads fill the disk with segments that the next minute's displace.
const LOAD_SHARE: f64 = 0.38;
/// A chunk delays the reads that follow it by at most 10 ms at 200 MB/s.
pub(super) const LOAD_LENGTH: u64 = 2 << 20;
/// The loader looks for capacity at this interval.
const LOAD_CREDIT_MAX: Duration = Duration::from_millis(10);

pub(super) struct Pacer {
    runtime: Runtime,
    /// Its only permit is held while the link has a backlog, so that the next read is chosen last.
    queue: FairSemaphore,
    queued_bytes: AtomicU64,
    /// When the link will have carried the foreground reads so far, less the store's latency.
    idle_at: Mutex<Instant>,
    next_load_at: Mutex<Instant>,
    /// The moving average of the bodies of reads without a range, which are mostly heads.
    whole_object_bytes: Mutex<u64>,
}

impl Pacer {
    pub(super) fn new(runtime: Runtime) -> Self {
        let (queued_bytes, idle_at, next_load_at, whole_object_bytes) = Default::default();
        let queue = FairSemaphore::new(1);
        Self { runtime, queue, queued_bytes, idle_at, next_load_at, whole_object_bytes }
    }

    /// Completes when the foreground GET `operation` may be sent over a link of `bytes_per_second`.
    pub(super) async fn wait_for_link(
        &self,
        operation: &Operation,
        context: &RequestContext,
        bytes_per_second: f64,
    ) {
        let mut permit = None;
        let byte_count = match operation {
            Operation::Get { range: Some(range), .. } => range.end - range.start,
            _ => self.get_whole_object_bytes(),
        };
        if matches!(operation, Operation::Get { range: Some(_), .. })
            && byte_count >= QUEUED_BYTES_MIN
        {
            let (caller, deadline) = self.plan_wait(context);
            self.queued_bytes.fetch_add(byte_count, Ordering::Relaxed);
            scopeguard::defer! { self.queued_bytes.fetch_sub(byte_count, Ordering::Relaxed); }
            permit = self.runtime.run_until(deadline, self.queue.acquire(1, caller)).await.ok();
        }
        let seconds = byte_count as f64 / (UTILIZATION * bytes_per_second);
        let (mut idle_at, now) = (self.idle_at.lock(), self.runtime.now());
        *idle_at = (*idle_at).clamp(now, now + BACKLOG_MAX) + Duration::from_secs_f64(seconds);
        let lead_seconds = LEAD_SECONDS_MIN.max(LEAD_BYTES_MIN / bytes_per_second);
        let release_at = *idle_at - Duration::from_secs_f64(lead_seconds);
        if let Some(permit) = permit.filter(|_| release_at > now) {
            let backlog = self.runtime.sleep_until(release_at);
            self.runtime.spawn(async move {
                backlog.await;
                drop(permit);
            });
        }
    }

    /// Returns the foreground bytes that precede a new read on a link of `bytes_per_second`.
    pub(super) fn count_backlog_bytes(&self, bytes_per_second: f64) -> u64 {
        let backlog = *self.idle_at.lock() - self.runtime.now();
        self.queued_bytes.load(Ordering::Relaxed)
            + (backlog.as_secs_f64() * bytes_per_second) as u64
    }

    /// Returns the expected length of a read without a range.
    pub(super) fn get_whole_object_bytes(&self) -> u64 {
        *self.whole_object_bytes.lock()
    }

    /// Records that a foreground read without a range has received `byte_count` bytes.
    pub(super) fn record_whole_object(&self, byte_count: u64) {
        let mut mean = self.whole_object_bytes.lock();
        *mean = (15 * *mean + byte_count) / 16;
    }

    /// Returns the position of a read in the queue, and when it leaves the queue at the latest.
    fn plan_wait(&self, context: &RequestContext) -> (Caller, Instant) {
        let (now, (own_count, _)) = (self.runtime.now(), self.queue.count_waiters(context.tenant));
        let delay_max = DELAY_MAX + TENANT_INTERVAL * own_count as u32;
        let deadline = now + delay_max.min((context.deadline - now) / 2);
        (Caller::new(context, now).defer_start(now - AGE_MAX), deadline)
    }

    /// Returns whether a load may start a chunk. One does in each [`DELAY_MAX`] at any foreground
    /// load, or a node whose link stays full would never become warm.
    pub(super) fn is_load_due(&self, now: Instant) -> bool {
        let (idle_at, next_load_at) = (*self.idle_at.lock(), *self.next_load_at.lock());
        now >= idle_at.clamp(next_load_at, next_load_at + DELAY_MAX)
    }

    /// Records a bulk read of `byte_count` bytes over a link of `bytes_per_second`.
    pub(super) fn record_bulk_read(&self, byte_count: u64, bytes_per_second: f64, now: Instant) {
        let rate = LOAD_SHARE * bytes_per_second;
        let mut next_load_at = self.next_load_at.lock();
        let start = (*next_load_at).clamp(now - LOAD_CREDIT_MAX, now + DELAY_MAX);
        *next_load_at = start + Duration::from_secs_f64(byte_count as f64 / rate);
    }
}
