//! Turns a request into attempts: queues, timeouts, retries and hedges.
//!
//! Each bucket has its own limits, budgets and latency baseline, so a slow or failing bucket takes
//! nothing from the others. The measurements are in `journal/read-path.md`.
//!
//! | Class | Requests | Limit for each bucket |
//! |---|---|---|
//! | Lease | The routing map | None |
//! | Foreground | Whatever a query or a write waits for | 512 reads and 256 MiB in flight, and as much for writes |
//! | Bulk | Cache loads, compaction, garbage collection | 32 reads and 32 writes, and the bulk window |
//!
//! Each class has its own [budgets](budget) for retries and hedges, which only successes
//! refill. Queues serve the oldest query first, but the backlog of one namespace
//! yields to the others. A busy node also [paces](pacer) its reads to a limited link. While its link or a
//! bucket is [congested](congestion), a [window] bounds the reads and refuses the excess queries.
//!
//! The lease, large uploads and all other requests have separate connection pools. A request that
//! ends without a response after 0.9 s or more closes the idle connections of its pool, at most
//! every 5 s. An upload times out only while it sends nothing. A node keeps 20
//! `--spare-connections` open to each bucket. It opens them one at a time, and backs off for up to
//! 16 s after failures. A TCP connect that a data request waits for is repeated after 20 ms, and at
//! most three are pending for a bucket. After a slow connect, the next is not repeated.
//!
//! A read that receives nothing for longer than its bucket's usual latency allows, at least 100 ms,
//! is *hedged*: a second request asks for the remaining bytes. About 15% of reads can be. A read
//! that keeps receiving bytes never times out before its deadline. If a bucket answers nothing for
//! 1.4 s, its foreground reads fail.

mod bandwidth;
mod budget;
mod bulk_window;
mod call;
mod congestion;
mod contention;
mod fair_queue;
mod latency;
mod limiter;
mod outage;
mod pacer;
mod policy;
mod queue_delay;
mod request_limit;
mod semaphore;
mod transfer;
mod window;
mod window_limit;

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Runtime;
use parking_lot::Mutex;

use self::bandwidth::BandwidthEstimator;
use self::budget::AttemptBudgets;
use self::bulk_window::{BulkController, WINDOW_BYTES_MIN};
use self::call::Call;
use self::congestion::CongestionController;
use self::contention::ContentionDetector;
use self::fair_queue::Caller;
use self::latency::LatencyBaseline;
use self::limiter::RequestLimiter;
use self::outage::OutageDetector;
use self::pacer::Pacer;
pub(crate) use self::request_limit::LimitRecord;
use self::semaphore::FairSemaphore;
pub(crate) use self::semaphore::Permit;
use self::window::Window;
use crate::backend::{BodySink, Operation, Response};
use crate::{
    Backend, BackendError, OperationMetrics, RequestClass, RequestContext, StorageMetrics,
};

/// The GETs that a queued query has left: half of those of a cold query under throttling.
const READS_PER_QUERY: u64 = 4;
/// Reads stay paced for this long after the last evidence of the link's rate.
const PACING_DURATION: Duration = Duration::from_secs(10);
/// Loads stay paced meanwhile.
const LOAD_PACING_DURATION: Duration = Duration::from_secs(60);
/// The loads' reads in flight while foreground reads wait. Their share of a window has fewer.
const BULK_READ_COUNT_MAX: u64 = 12;
/// One of 300 nodes' share of the reads of 16 partitions.
const NODE_READS_PER_SECOND: f64 = 300.0;
/// The mean wait of a throttled request for the store's next second.
const THROTTLED_WAIT_SECONDS: f64 = 0.5;

type Outcome = Result<Response, BackendError>;

/// The limits on the foreground reads, and on the foreground writes, of each bucket.
#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// The bound on requests in flight, each of which holds a connection. At 85 ms a request, 512
    /// allow 6,000 requests a second.
    pub max_in_flight_requests: u64,
    /// The bound on the body bytes of requests in flight. It fits one round of a query on 10M rows.
    pub max_in_flight_bytes: u64,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self { max_in_flight_requests: 512, max_in_flight_bytes: 256 << 20 }
    }
}

pub(crate) struct Scheduler {
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) runtime: Runtime,
    buckets: Vec<Arc<BucketClient>>,
    /// Indexed by [`RequestClass`].
    budgets: [AttemptBudgets; RequestClass::ALL.len()],
    bulk_controller: Mutex<BulkController>,
    /// Counts the bytes of the foreground reads that are queued or in flight. It has no limit.
    pending_bytes: FairSemaphore,
    bandwidth: Arc<BandwidthEstimator>,
    congestion: Arc<CongestionController>,
    pacer: Pacer,
    metrics: Mutex<StorageMetrics>,
}

/// The scheduling state of one bucket.
struct BucketClient {
    index: usize,
    reads: RequestLimiter,
    writes: RequestLimiter,
    latency: Mutex<LatencyBaseline>,
    contention: Mutex<ContentionDetector>,
    outage_detector: Arc<OutageDetector>,
    /// The bucket's part of [`StorageMetrics::put`].
    put_metrics: Mutex<OperationMetrics>,
    /// These two are shared by all buckets.
    bandwidth: Arc<BandwidthEstimator>,
    congestion: Arc<CongestionController>,
}

impl Scheduler {
    pub(crate) fn new(backend: Arc<dyn Backend>, runtime: Runtime, config: StorageConfig) -> Self {
        let bandwidth = Arc::<BandwidthEstimator>::default();
        let congestion =
            Arc::new(CongestionController::new(backend.count_buckets(), runtime.now()));
        let create_client = |index| BucketClient {
            index,
            reads: RequestLimiter::new(&config, READS_PER_QUERY, runtime.clone()),
            writes: RequestLimiter::new(&config, 1, runtime.clone()),
            latency: Mutex::default(),
            contention: Mutex::default(),
            put_metrics: Mutex::default(),
            congestion: congestion.clone(),
            outage_detector: OutageDetector::new(backend.clone(), runtime.clone()),
            bandwidth: bandwidth.clone(),
        };
        Self {
            buckets: (0..backend.count_buckets()).map(create_client).map(Arc::new).collect(),
            // The lease must be renewed through any one bucket.
            budgets: RequestClass::ALL.map(|class| {
                let bucket_count = backend.count_buckets();
                let node_factor = if class == RequestClass::Lease { bucket_count } else { 2 };
                AttemptBudgets::new(bucket_count, node_factor)
            }),
            bulk_controller: BulkController::new(backend.count_buckets(), bandwidth.clone()).into(),
            pending_bytes: FairSemaphore::new(u64::MAX),
            pacer: Pacer::new(runtime.clone()),
            metrics: Mutex::default(),
            bandwidth,
            congestion,
            backend,
            runtime,
        }
    }

    /// Returns the final outcome of a request. A refusal by this node is [`BackendError::Throttled`].
    ///
    /// `sink` is only for a range of an immutable object. It receives each byte once and in order,
    /// from whichever attempt delivers it first.
    pub(crate) async fn execute(
        &self,
        key: &str,
        operation: Operation,
        context: &RequestContext,
        sink: Option<Arc<dyn BodySink>>,
    ) -> Outcome {
        Call::new(self, key, operation, context, sink).execute().await
    }

    /// Completes when the bucket of `key` answers no request.
    pub(crate) async fn wait_for_outage(&self, key: &str) -> BackendError {
        self.buckets[self.backend.select_bucket(key)].outage_detector.wait_for_outage(key).await
    }

    /// Probes the bucket of `key` while it is idle, and completes when it is unresponsive.
    pub(crate) async fn probe_until_outage(&self, key: &str) {
        self.buckets[self.backend.select_bucket(key)].outage_detector.probe_until_outage(key).await;
    }

    /// Returns whether the partition of any of `keys` throttled a read recently.
    pub(crate) fn is_throttled(&self, keys: &[String]) -> bool {
        keys.iter().any(|key| self.select_read_limiter(key).is_throttled(key))
    }

    /// Returns whether the partition of any of `keys` is far over its request limit.
    pub(crate) fn is_saturated(&self, keys: &[String]) -> bool {
        keys.iter().any(|key| self.select_read_limiter(key).is_saturated(key))
    }

    /// Returns whether the bodies from the bucket of `key` wait for others.
    pub(crate) fn has_slow_bodies(&self, key: &str) -> bool {
        let bucket = &self.buckets[self.backend.select_bucket(key)];
        bucket.contention.lock().is_contended(self.runtime.now()) || self.is_congested(key)
    }

    /// Returns whether this node is busy, and the bucket of `key` has slow bodies.
    pub(crate) fn is_contended(&self, key: &str) -> bool {
        self.is_busy() && self.has_slow_bodies(key)
    }

    /// Returns whether a window limits the reads of `key`.
    pub(crate) fn is_congested(&self, key: &str) -> bool {
        self.congestion.update_windows(self.runtime.now());
        self.congestion.iter_windows(self.backend.select_bucket(key)).any(Window::is_limited)
    }

    /// Returns the bytes that a request is worth if the partition of any of `keys` is saturated. The
    /// bandwidth counts as unlimited unless reads are late.
    pub(crate) fn compute_request_cost(&self, keys: &[String]) -> Option<u64> {
        let bandwidth = || self.bandwidth.get_bandwidth(self.runtime.now());
        self.is_saturated(keys)
            .then(|| bandwidth().map_or(u64::MAX, |rate| (rate / NODE_READS_PER_SECOND) as u64))
    }

    /// Returns whether the node would receive `byte_count` more bytes before the partitions of `keys`
    /// admit more requests. The bandwidth counts as unlimited unless reads are late.
    pub(crate) fn is_transfer_faster(&self, keys: &[String], byte_count: u64) -> bool {
        let Some(bandwidth) = self.bandwidth.get_bandwidth(self.runtime.now()) else { return true };
        let transfer_seconds = (self.count_pending_bytes() + byte_count) as f64 / bandwidth;
        keys.iter().any(|key| {
            transfer_seconds
                < THROTTLED_WAIT_SECONDS + self.select_read_limiter(key).estimate_queue_seconds(key)
        })
    }

    /// Returns each bucket's remembered limit of reads, if one has changed since the last call.
    pub(crate) fn take_changed_limits(&self) -> Option<Vec<Option<LimitRecord>>> {
        let records =
            self.buckets.iter().map(|b| b.reads.limit.lock().take_record(self.runtime.now()));
        let (records, changes): (Vec<_>, Vec<_>) = records.unzip();
        changes.contains(&true).then_some(records)
    }

    /// Adopts a result of [`Self::take_changed_limits`] that has the given `age`.
    pub(crate) fn adopt_limits(&self, records: Vec<Option<LimitRecord>>, age: Duration) {
        for (bucket, record) in self.buckets.iter().zip(records) {
            if let Some(record) = record {
                bucket.reads.limit.lock().adopt_record(record, age, self.runtime.now());
            }
        }
    }

    fn select_read_limiter(&self, key: &str) -> &RequestLimiter {
        &self.buckets[self.backend.select_bucket(key)].reads
    }

    /// Returns the bytes of the foreground reads that are queued or in flight, in all buckets.
    pub(crate) fn count_pending_bytes(&self) -> u64 {
        self.pending_bytes.get_usage().used
    }

    /// Returns whether the node is busy, and its link limits the loads.
    pub(crate) fn is_paced(&self) -> bool {
        self.get_link_rate(LOAD_PACING_DURATION).is_some()
    }

    /// Returns the bytes of the paced reads that a new one would wait for.
    pub(crate) fn count_backlog_bytes(&self) -> u64 {
        self.get_link_rate(PACING_DURATION).map_or(0, |rate| self.pacer.count_backlog_bytes(rate))
    }

    /// Returns whether many tenants wait for reads, as after a cache loss.
    pub(crate) fn is_busy(&self) -> bool {
        self.bulk_controller.lock().is_busy(self.runtime.now())
    }

    /// Returns the bytes per second of the node's link, if the node is busy and has filled it within
    /// `duration`.
    fn get_link_rate(&self, duration: Duration) -> Option<f64> {
        self.bandwidth.get_link_rate(duration, self.runtime.now()).filter(|_| self.is_busy())
    }

    fn record_bulk_read(&self, length: u64) {
        if let Some(rate) = self.get_link_rate(LOAD_PACING_DURATION) {
            self.pacer.record_bulk_read(length, rate, self.runtime.now());
        }
    }

    /// Waits for `length` bytes of the bulk windows, for a read of `key`.
    pub(crate) async fn reserve_bulk_read(
        &self,
        key: &str,
        length: u64,
        context: &RequestContext,
    ) -> [Permit; 2] {
        let (bucket_index, now) = (self.backend.select_bucket(key), self.runtime.now());
        let [bucket, node] = self.bulk_controller.lock().update_semaphores(bucket_index, now);
        let caller = Caller::new(context, now);
        let permits = [bucket.acquire(length, caller).await, node.acquire(length, caller).await];
        self.record_bulk_read(length);
        permits
    }

    /// Returns how many of `max_length` bytes a load may read of `key` now, if any.
    pub(crate) fn select_load_length(&self, key: &str, max_length: u64) -> Option<u64> {
        let (bucket_index, now) = (self.backend.select_bucket(key), self.runtime.now());
        let iter_windows = || self.congestion.iter_windows(bucket_index);
        if iter_windows().any(Window::has_bulk_queue) {
            return None;
        }
        let queued_length = iter_windows()
            .filter(|window| window.has_queue(now))
            .map(Window::get_bulk_read_length)
            .min();
        let is_link_shared = queued_length.is_none() && self.is_paced();
        if is_link_shared && !self.pacer.is_load_due(now) {
            return None;
        }
        let semaphores = self.bulk_controller.lock().update_semaphores(bucket_index, now);
        let [bucket, node] = semaphores.map(|semaphore| semaphore.get_usage());
        let window = bucket.limit.min(node.limit);
        // A store that has narrowed the window, or throttles, is short of connections or requests.
        let length = match self.buckets[bucket_index].reads.is_throttled(key) {
            false if let Some(length) = queued_length => length,
            false if is_link_shared && window >= 2 * WINDOW_BYTES_MIN => pacer::LOAD_LENGTH,
            _ => window,
        };
        let length = max_length.min(length);
        // One pass of the loader starts its reads before any of them reaches a queue.
        if queued_length.is_some() && node.used >= BULK_READ_COUNT_MAX * length {
            return None;
        }
        (bucket.has_capacity(length) && node.has_capacity(length)).then_some(length)
    }

    /// Reserves up to `max_length` bytes of the bulk windows without waiting, and returns how many.
    pub(crate) fn try_reserve_bulk_read(
        &self,
        key: &str,
        max_length: u64,
    ) -> Option<(u64, [Permit; 2])> {
        let max_length = self.select_load_length(key, max_length)?;
        let (bucket_index, now) = (self.backend.select_bucket(key), self.runtime.now());
        let reservation =
            self.bulk_controller.lock().try_reserve_bytes(bucket_index, max_length, now);
        reservation.inspect(|&(length, _)| self.record_bulk_read(length))
    }

    pub(crate) fn get_put_metrics(&self, bucket_index: usize) -> OperationMetrics {
        *self.buckets[bucket_index].put_metrics.lock()
    }

    pub(crate) fn get_metrics(&self) -> StorageMetrics {
        let limiters = self.buckets.iter().flat_map(|bucket| [&bucket.reads, &bucket.writes]);
        let mut metrics = self.metrics.lock().clone();
        metrics.queued_request_count = limiters.map(RequestLimiter::count_queued).sum::<u64>()
            + self.congestion.count_queued();
        metrics.bulk_window_bytes =
            self.bulk_controller.lock().update_widest_limit(self.runtime.now());
        metrics
    }
}
