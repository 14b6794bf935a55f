//! Turns a request into attempts: admission, timeouts, retries and hedging.
//! The measurements behind the constants are in `journal/scheduler.md`.

mod admission;
mod fair_queue;
mod gate;
mod health;
mod outage;
mod policy;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

pub(crate) use self::admission::Pressure;
use self::admission::{Admission, Partition, Permits};
use self::gate::{Claim, Class, Permit};
use self::health::Health;
use self::outage::OutageDetector;
use crate::backend::{Operation, Request, Response};
use crate::{Backend, BackendError, Priority, RequestContext, StorageMetrics};

type Outcome = Result<Response, BackendError>;

/// The limits of a [`Storage`](crate::Storage).
#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// The bound on requests in flight, each of which holds a connection. At 85 ms a request, 512
    /// allow 6,000 requests a second.
    pub max_in_flight_requests: u64,
    /// The bound on the body bytes of requests in flight.
    pub max_in_flight_bytes: u64,
    /// The queue length of one priority at which a caller's first request is refused. At the
    /// default limits, 2,048 requests drain in four round trips.
    pub max_queued_requests: usize,
    /// The rate at which this node can receive from the store. It must be positive.
    pub bytes_per_second: u64,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            max_in_flight_requests: 512,
            max_in_flight_bytes: 192 << 20,
            max_queued_requests: 2048,
            bytes_per_second: 1_250_000_000,
        }
    }
}

/// Is set when a query starts to wait for a large read, which then precedes prefetch and is hedged.
pub(crate) type Promotion = SetOnce<()>;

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
    promotion: &'a Promotion,
    partition: Partition,
    expected_bytes: u64,
}

impl Call<'_> {
    /// Completes when a client waits for the request.
    async fn wait_for_client(&self) {
        if self.context.priority.is_background() {
            self.promotion.wait().await;
        }
    }

    fn create_claim(&self) -> Claim {
        let RequestContext { priority, tenant, deadline, ref counters, .. } = *self.context;
        let class = match priority {
            _ if self.promotion.initialized() => Class::Promoted,
            Priority::Lease | Priority::Query => Class::Query,
            Priority::Commit => Class::Commit,
            Priority::Prefetch => Class::Prefetch,
            Priority::Compaction => Class::Compaction,
        };
        let is_admitted = counters.count_storage_waits() > 0;
        Claim { class, tenant, deadline, bytes: self.expected_bytes, is_admitted }
    }
}

impl Scheduler {
    pub(crate) fn new(backend: Arc<dyn Backend>, runtime: Runtime, config: StorageConfig) -> Self {
        let health = Mutex::new(Health::new(runtime.now(), config.bytes_per_second));
        Self {
            outage_detector: OutageDetector::new(backend.clone(), runtime.clone()),
            backend,
            runtime,
            admission: Admission::new(config),
            health,
            metrics: Mutex::default(),
        }
    }

    /// Returns the final outcome of a request. Overload of this node is reported as
    /// [`BackendError::Throttled`]. A read that a client waits for fails early in an outage.
    pub(crate) async fn execute(
        &self,
        key: &str,
        operation: Operation,
        context: &RequestContext,
        promotion: &Promotion,
    ) -> Outcome {
        let partition = Partition::new(key, policy::is_read(&operation));
        let expected_bytes = policy::estimate_bytes(&operation);
        let call = Call { key, operation, context, promotion, partition, expected_bytes };
        let wait_for_outage = async {
            call.wait_for_client().await;
            self.outage_detector.wait_for_outage(key).await
        };
        let is_data_read = policy::is_read(&call.operation) && context.priority != Priority::Lease;
        tokio::select! {
            biased;
            outcome = self.send_with_retries(&call) => outcome,
            error = wait_for_outage, if is_data_read => Err(error),
        }
    }

    async fn send_with_retries(&self, call: &Call<'_>) -> Outcome {
        let mut kept_permit = None;
        let mut failure_count = 0;
        loop {
            let permits = self.wait_for_admission(call, kept_permit).await?;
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
        if self.health.lock().was_throttled(Partition::new(key, true), self.runtime.now()) {
            Pressure::Throttling
        } else if self.admission.is_request_limited() {
            Pressure::Connections
        } else {
            Pressure::None
        }
    }

    pub(crate) fn sum_promoted_bytes(&self) -> u64 {
        self.admission.sum_promoted_bytes()
    }

    pub(crate) fn get_config(&self) -> &StorageConfig {
        self.admission.get_config()
    }

    pub(crate) fn get_metrics(&self) -> StorageMetrics {
        let (in_flight_request_count, queued_request_count) = self.admission.count_requests();
        StorageMetrics { in_flight_request_count, queued_request_count, ..*self.metrics.lock() }
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// Waits for the permits of an attempt. A lease needs none.
    async fn wait_for_admission<'a>(
        &'a self,
        call: &Call<'_>,
        kept_permit: Option<Permit<'a>>,
    ) -> Result<Option<Permits<'a>>, BackendError> {
        if call.context.priority == Priority::Lease {
            return Ok(None);
        }
        let acquire = async {
            if !call.create_claim().class.has_waiting_client() {
                tokio::select! {
                    biased;
                    permits = self.wait_in_background(call) => return permits,
                    _ = call.promotion.wait() => {}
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
            *error == BackendError::Throttled || call.context.priority == Priority::Lease;
        let is_allowed = now + delay < call.context.deadline
            && (is_exempt || self.health.lock().try_spend_retry(now));
        self.metrics.lock().retry_count += u64::from(is_allowed);
        is_allowed.then_some(delay)
    }

    /// Sends an attempt, and a second one if the first is a slow read that a client waits for.
    async fn send_hedged(&self, call: &Call<'_>, failure_count: u32) -> Outcome {
        let start = self.runtime.now();
        let timeout = policy::compute_timeout(&call.operation, failure_count);
        let deadline = call.context.deadline.min(start + timeout);
        let mut first = pin!(self.send_attempt(call, deadline));
        if !matches!(call.operation, Operation::Get { .. }) {
            return first.await;
        }
        tokio::select! {
            biased;
            outcome = &mut first => return outcome,
            () = self.wait_for_hedge_time(call, start) => {}
        }
        let _permits = match call.context.priority {
            Priority::Lease => None,
            _ => match self.admit_hedge(call) {
                None => return first.await,
                permits => permits,
            },
        };
        self.metrics.lock().hedge_count += 1;
        let second = pin!(self.send_attempt(call, deadline));
        let (Either::Left((outcome, other)) | Either::Right((outcome, other))) =
            select(first, second).await;
        match outcome {
            Ok(_) | Err(BackendError::NotFound) => outcome,
            Err(_) => other.await,
        }
    }

    async fn wait_for_hedge_time(&self, call: &Call<'_>, start: Instant) {
        call.wait_for_client().await;
        let delay = self.health.lock().compute_hedge_delay(call.expected_bytes);
        self.runtime.sleep_until(start + delay).await;
    }

    fn admit_hedge(&self, call: &Call) -> Option<Permits<'_>> {
        let permits = self.admission.try_acquire(call.partition, call.create_claim())?;
        self.health.lock().try_spend_hedge(call.partition, self.runtime.now()).then_some(permits)
    }

    async fn send_attempt(&self, call: &Call<'_>, deadline: Instant) -> Outcome {
        let start = self.runtime.now();
        if start >= deadline {
            return Err(BackendError::NotSent("the deadline has passed".into()));
        }
        call.context.counters.record_request();
        self.outage_detector.record_request(call.key);
        self.metrics.lock().select_operation(&call.operation).request_count += 1;
        let request = Request {
            key: call.key.to_owned(),
            operation: call.operation.clone(),
            priority: call.context.priority,
        };
        let outcome = self.runtime.run_until(deadline, self.backend.execute(request)).await;
        let outcome = outcome.unwrap_or_else(|_| {
            Err(BackendError::Unknown(format!("no response within {:.0?}", deadline - start)))
        });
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
