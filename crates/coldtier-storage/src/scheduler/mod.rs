//! Turns a request into attempts: admission, timeouts, retries and hedging.
//! The measurements behind the constants are in `journal/scheduler.md`.

mod admission;
mod bandwidth;
mod congestion;
mod fair_queue;
mod gate;
mod health;
mod outage;
mod policy;
mod read_status;
mod scheduling_delay;
mod transfer;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use futures::future::{Either, select};
use parking_lot::Mutex;

use self::admission::{Admission, Partition, Permits};
use self::bandwidth::BandwidthEstimate;
pub(crate) use self::bandwidth::WaitingQuery;
use self::gate::{Claim, Class, Permit};
use self::health::{Health, Throttling};
use self::outage::OutageDetector;
pub(crate) use self::read_status::{ReadStage, ReadStatus};
use self::transfer::Transfer;
use crate::backend::{Operation, Request, Response};
use crate::{Backend, BackendError, RequestClass, RequestContext, StorageMetrics};

/// A read is hedged if it receives nothing in the time after which one of this length would be.
const HEDGED_PART_BYTES: u64 = 256 << 10;
/// The earliest hedge of a read that no client waits for.
const BACKGROUND_HEDGE_DELAY: Duration = Duration::from_secs(1);

type Outcome = Result<Response, BackendError>;

/// The limits of a [`Storage`](crate::Storage).
#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// The bound on requests in flight, each of which holds a connection. At 85 ms a request, 512
    /// allow 6,000 requests a second.
    pub max_in_flight_requests: u64,
    /// The bound on the body bytes of requests in flight. It fits one round of a query on 10M rows.
    pub max_in_flight_bytes: u64,
    /// The queue length of one priority at which a caller's first request is refused. At the
    /// default limits, 2,048 requests drain in four round trips.
    pub max_queued_requests: usize,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            max_in_flight_requests: 512,
            max_in_flight_bytes: 256 << 20,
            max_queued_requests: 2048,
        }
    }
}

/// The state of the resources that the reads of one key need.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pressure {
    /// The partition, or several others of its bucket, answered with 503 recently.
    pub(crate) is_throttled: bool,
    /// Any partition of the bucket did.
    pub(crate) is_bucket_throttled: bool,
    pub(crate) bandwidth: BandwidthEstimate,
}

pub(crate) struct Scheduler {
    backend: Arc<dyn Backend>,
    runtime: Runtime,
    admission: Admission,
    health: Mutex<Health>,
    outage_detector: Arc<OutageDetector>,
    metrics: Mutex<StorageMetrics>,
}

/// One request and the values derived from it.
struct Call<'a> {
    key: &'a str,
    operation: Operation,
    context: &'a RequestContext,
    status: &'a ReadStatus,
    partition: Partition,
    expected_bytes: u64,
}

impl Call<'_> {
    /// Completes when a client waits for the request.
    async fn wait_for_client(&self) {
        if self.context.class == RequestClass::Bulk {
            self.status.promotion.wait().await;
        }
    }

    fn create_claim(&self) -> Claim {
        let RequestContext { class, tenant, deadline, ref counters, .. } = *self.context;
        let class = match class {
            _ if self.status.promotion.initialized() => Class::Promoted,
            RequestClass::Foreground if self.context.is_deferred => Class::LaterQuery,
            RequestClass::Foreground if !policy::is_read(&self.operation) => Class::Commit,
            RequestClass::Lease | RequestClass::Foreground => Class::Query,
            RequestClass::Bulk if self.context.is_deferred => Class::Prefetch,
            RequestClass::Bulk => Class::Compaction,
        };
        let is_admitted = counters.count_storage_waits() > 0;
        Claim { class, tenant, deadline, bytes: self.expected_bytes, is_admitted }
    }
}

impl Scheduler {
    pub(crate) fn new(backend: Arc<dyn Backend>, runtime: Runtime, config: StorageConfig) -> Self {
        let health = Mutex::new(Health::new(runtime.now()));
        Self {
            outage_detector: OutageDetector::new(backend.clone(), runtime.clone()),
            admission: Admission::new(config, backend.count_buckets(), runtime.clone()),
            backend,
            runtime,
            health,
            metrics: Mutex::default(),
        }
    }

    /// Returns the final outcome of a request. Overload of this node is reported as
    /// [`BackendError::Throttled`]. A read that a client waits for fails early in an outage.
    pub(crate) async fn execute(
        self: &Arc<Self>,
        key: &str,
        operation: Operation,
        context: &RequestContext,
        status: &ReadStatus,
    ) -> Outcome {
        let partition = self.select_partition(key, policy::is_read(&operation));
        let expected_bytes = policy::estimate_bytes(&operation);
        let call = Call { key, operation, context, status, partition, expected_bytes };
        let wait_for_outage = async {
            call.wait_for_client().await;
            self.outage_detector.wait_for_outage(key).await
        };
        let is_data_read = policy::is_read(&call.operation) && context.class != RequestClass::Lease;
        let outcome = tokio::select! {
            biased;
            outcome = self.send_with_retries(&call) => outcome,
            error = wait_for_outage, if is_data_read => Err(error),
        };
        status.dispatch.set(()).ok();
        *status.stage.lock() = ReadStage::Finished;
        outcome
    }

    async fn send_with_retries(self: &Arc<Self>, call: &Call<'_>) -> Outcome {
        let mut kept_permit = None;
        let mut failure_count = 0;
        loop {
            let permits = self.wait_for_admission(call, kept_permit).await?;
            call.status.dispatch.set(()).ok();
            let error = match self.send_hedged(call, failure_count).await {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            // A throttled request occupies its partition's window during the backoff, which paces
            // the partition and keeps the request ahead of newer ones.
            let is_paced =
                error == BackendError::Throttled && call.create_claim().class.has_waiting_client();
            kept_permit = permits.filter(|_| is_paced).and_then(Permits::keep_partition_permit);
            failure_count += 1;
            let delay = self.plan_retry(call, &error, failure_count).ok_or(error)?;
            self.runtime.sleep(delay).await;
        }
    }

    pub(crate) fn get_pressure(&self, key: &str) -> Pressure {
        let partition = self.select_partition(key, true);
        let throttling = self.health.lock().get_throttling(partition, self.runtime.now());
        Pressure {
            is_throttled: throttling == Throttling::Active,
            is_bucket_throttled: throttling != Throttling::None,
            bandwidth: self.admission.bandwidth.estimate_bandwidth(partition.bucket_index),
        }
    }

    pub(crate) fn register_waiting_query(&self, key: &str) -> WaitingQuery<'_> {
        self.admission.bandwidth.register_waiting_query(self.backend.select_bucket(key))
    }

    pub(crate) fn get_metrics(&self) -> StorageMetrics {
        let (in_flight_request_count, queued_request_count) = self.admission.count_requests();
        StorageMetrics { in_flight_request_count, queued_request_count, ..*self.metrics.lock() }
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    fn select_partition(&self, key: &str, is_read: bool) -> Partition {
        Partition::new(self.backend.select_bucket(key), key, is_read)
    }

    /// Waits for the permits of an attempt. A lease needs none.
    async fn wait_for_admission<'a>(
        &'a self,
        call: &Call<'_>,
        kept_permit: Option<Permit<'a>>,
    ) -> Result<Option<Permits<'a>>, BackendError> {
        if call.context.class == RequestClass::Lease {
            return Ok(None);
        }
        let acquire = async {
            if !call.create_claim().class.has_waiting_client() {
                tokio::select! {
                    biased;
                    permits = self.wait_in_background(call) => return permits,
                    _ = call.status.promotion.wait() => {}
                }
            }
            self.admission.acquire(call.partition, call.create_claim(), kept_permit).await
        };
        let permits = self.runtime.run_until(call.context.deadline, acquire).await.ok().flatten();
        if permits.is_none() {
            self.metrics.lock().overload_count += 1;
            return Err(BackendError::Throttled);
        }
        Ok(permits)
    }

    /// Leaves a throttled partition to queries and commits for a while, and then waits for permits.
    async fn wait_in_background(&self, call: &Call<'_>) -> Option<Permits<'_>> {
        let claim = call.create_claim();
        let pause = self.health.lock().get_pause(call.partition, self.runtime.now());
        if let Some(pause) = pause {
            self.runtime.sleep(self.runtime.add_jitter(pause)).await;
        }
        self.admission.acquire(call.partition, claim, None).await
    }

    /// Returns the delay before the next attempt, or `None` if `error` is final.
    fn plan_retry(
        &self,
        call: &Call,
        error: &BackendError,
        failure_count: u32,
    ) -> Option<Duration> {
        let backoff = policy::compute_backoff(&call.operation, error, failure_count)?;
        let delay = self.runtime.add_jitter(backoff);
        let now = self.runtime.now();
        // The budget protects a failing store. A throttling store protects itself.
        let is_exempt =
            *error == BackendError::Throttled || call.context.class == RequestClass::Lease;
        let is_allowed = now + delay < call.context.deadline
            && (is_exempt || self.health.lock().try_spend_retry(now));
        self.metrics.lock().retry_count += u64::from(is_allowed);
        is_allowed.then_some(delay)
    }

    /// Sends an attempt, and a second one if the first is a read that has stalled.
    async fn send_hedged(self: &Arc<Self>, call: &Call<'_>, failure_count: u32) -> Outcome {
        let transfer = self.start_transfer(call);
        let timeout = policy::compute_timeout(&call.operation, failure_count);
        let mut first = pin!(self.send_attempt(call, transfer.clone(), timeout));
        if !matches!(call.operation, Operation::Get { .. }) {
            return first.await;
        }
        tokio::select! {
            biased;
            outcome = &mut first => return outcome,
            () = self.wait_for_hedge_time(call, &transfer) => {}
        }
        let _permits = match call.context.class {
            RequestClass::Lease => None,
            _ => match self.admit_hedge(call) {
                None => return first.await,
                permits => permits,
            },
        };
        self.metrics.lock().hedge_count += 1;
        let second = pin!(self.send_attempt(call, self.start_transfer(call), timeout));
        let (Either::Left((outcome, other)) | Either::Right((outcome, other))) =
            select(first, second).await;
        match outcome {
            Ok(_) | Err(BackendError::NotFound) => outcome,
            Err(_) => other.await,
        }
    }

    /// Completes when `transfer`, or its next part, takes much longer than those of other reads.
    async fn wait_for_hedge_time(&self, call: &Call<'_>, transfer: &Transfer) {
        let start = transfer.started_at;
        self.runtime.run_until(start + BACKGROUND_HEDGE_DELAY, call.wait_for_client()).await.ok();
        // The second pass accounts for congestion that began during the first.
        for _ in 0..2 {
            let estimate = self.admission.bandwidth.estimate_bandwidth(call.partition.bucket_index);
            let [part_delay, delay] = [HEDGED_PART_BYTES, call.expected_bytes].map(|bytes| {
                self.health.lock().compute_hedge_delay(bytes, estimate.connection_rate)
            });
            transfer.wait_for_timeout(part_delay, start + delay).await;
        }
    }

    fn admit_hedge(&self, call: &Call) -> Option<Permits<'_>> {
        let permits = self.admission.try_acquire(call.partition, call.create_claim())?;
        self.health.lock().try_spend_hedge(call.partition, self.runtime.now()).then_some(permits)
    }

    fn start_transfer(self: &Arc<Self>, call: &Call) -> Arc<Transfer> {
        Transfer::new(self.clone(), call)
    }

    async fn send_attempt(
        &self,
        call: &Call<'_>,
        transfer: Arc<Transfer>,
        idle_timeout: Duration,
    ) -> Outcome {
        let (start, deadline) = (transfer.started_at, call.context.deadline);
        if start >= deadline {
            return Err(BackendError::NotSent("the deadline has passed".into()));
        }
        call.context.counters.record_request();
        self.outage_detector.record_request(call.key);
        self.metrics.lock().select_operation(&call.operation).request_count += 1;
        let request = Request {
            key: call.key.to_owned(),
            operation: call.operation.clone(),
            class: call.context.class,
            observer: Some(transfer.clone()),
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.backend.execute(request) => outcome,
            () = transfer.wait_for_timeout(idle_timeout, deadline) => {
                let duration = self.runtime.now() - start;
                Err(BackendError::Unknown(format!("no response within {duration:.0?}")))
            }
        };
        self.outage_detector.record_outcome(call.key, &outcome);
        self.record_outcome(call, &outcome, start);
        outcome
    }

    fn record_outcome(&self, call: &Call, outcome: &Outcome, start: Instant) {
        match outcome {
            Err(BackendError::Throttled) => self.admission.narrow_window(call.partition),
            _ => self.admission.widen_window(call.partition),
        }
        let now = self.runtime.now();
        let mut metrics = self.metrics.lock();
        let totals = metrics.select_operation(&call.operation);
        match outcome {
            Ok(response) => {
                let byte_count = policy::count_bytes(&call.operation, response);
                totals.byte_count += byte_count;
                call.context.counters.record_storage_bytes(byte_count);
                let mut health = self.health.lock();
                health.record_success();
                if matches!(call.operation, Operation::Get { .. }) {
                    health.record_read_latency(now - start, byte_count);
                }
            }
            Err(BackendError::Throttled) => {
                totals.throttle_count += 1;
                self.health.lock().record_throttle(call.partition, now);
            }
            Err(BackendError::Refused(_) | BackendError::NotSent(_) | BackendError::Unknown(_)) => {
                totals.failure_count += 1;
            }
            Err(
                BackendError::NotFound
                | BackendError::PreconditionFailed
                | BackendError::Conflict
                | BackendError::RangeNotSatisfiable,
            ) => {}
        }
    }
}
