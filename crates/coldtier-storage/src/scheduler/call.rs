//! The attempts of one request.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use futures::future::{FutureExt, select_all};

use super::budget::AttemptBudgets;
use super::congestion::INTERVAL;
use super::fair_queue::Caller;
use super::limiter::{Permits, RequestLimiter};
use super::transfer::{Progress, Transfer, wait_for_expiry};
use super::window::{Lane, Window};
use super::{BucketClient, Outcome, PACING_DURATION, Permit, Scheduler, policy};
use crate::backend::{BodySink, Operation, Request};
use crate::{BackendError, OperationMetrics, RequestClass, RequestContext, StorageMetrics};

/// A second hedge covers a stall of the first, at twice the delay.
const HEDGE_COUNT_MAX: u32 = 2;
/// A later timer shows that the node's own executor delays the read. A hedge would only add to its work.
const HEDGE_LATENESS_MAX: Duration = Duration::from_millis(10);
/// A throttled lease read makes about 70 attempts in the 1.5 s before the lease expires.
const LEASE_CONCURRENCY_MAX: u32 = 8;
const LEASE_ESCALATION_INTERVAL: Duration = Duration::from_millis(170);
/// Leaves time to deliver a refusal within a second.
const REFUSAL_DURATION_MAX: Duration = Duration::from_millis(900);

pub(super) struct Call<'a> {
    scheduler: &'a Scheduler,
    runtime: &'a Runtime,
    bucket_index: usize,
    bucket: &'a BucketClient,
    limiter: &'a RequestLimiter,
    key: &'a str,
    operation: Operation,
    context: &'a RequestContext,
    progress: Arc<Progress>,
    created_at: Instant,
    /// Whether the store throttled an attempt. A store that loses its quorum does so after applying it.
    may_have_applied: AtomicBool,
    /// Whether an attempt got a 409.
    has_conflicted: AtomicBool,
}

/// Counts an attempt as in flight until it ends or is cancelled.
struct InFlightGuard<'a>(&'a Scheduler);

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        self.0.metrics.lock().in_flight_request_count -= 1;
    }
}

impl<'a> Call<'a> {
    pub(super) fn new(
        scheduler: &'a Scheduler,
        key: &'a str,
        operation: Operation,
        context: &'a RequestContext,
        sink: Option<Arc<dyn BodySink>>,
    ) -> Self {
        let runtime = &scheduler.runtime;
        let bucket_index = scheduler.backend.select_bucket(operation.get_routing_key(key));
        let bucket = &scheduler.buckets[bucket_index];
        let limiter = if policy::is_read(&operation) { &bucket.reads } else { &bucket.writes };
        let progress = Progress::new(runtime, bucket, &operation, sink);
        Self {
            scheduler,
            runtime,
            bucket_index,
            bucket,
            limiter,
            key,
            operation,
            context,
            progress,
            created_at: runtime.now(),
            may_have_applied: AtomicBool::new(false),
            has_conflicted: AtomicBool::new(false),
        }
    }

    /// Returns the final outcome. A foreground read, or a listing, fails early in an outage.
    pub(super) async fn execute(self) -> Outcome {
        let RequestContext { class, tenant, .. } = *self.context;
        match (class, policy::is_read(&self.operation)) {
            (RequestClass::Lease, true) => self.read_lease().await,
            (RequestClass::Foreground, true) => {
                self.scheduler
                    .bulk_controller
                    .lock()
                    .record_foreground_read(tenant, self.created_at);
                let byte_count = policy::estimate_bytes(&self.operation);
                let _pending_bytes = self.scheduler.pending_bytes.try_acquire(byte_count);
                let (lane, permits) = self.acquire_window_permits().await?;
                // A scan's first reads are as slow as its others, and must not block their lane.
                let release_permits = async {
                    while Lane::select_lane(self.context) == lane {
                        self.runtime.sleep(INTERVAL).await;
                    }
                    drop(permits);
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    outcome = self.send_until_outage() => outcome,
                    never = release_permits => never,
                }
            }
            _ if matches!(self.operation, Operation::List { .. }) => self.send_until_outage().await,
            _ if policy::is_swap(&self.operation) => self.send_swap().await,
            (RequestClass::Bulk, true) => {
                let _permits = self.acquire_window_permits().await?;
                self.send_with_retries().await
            }
            _ => self.send_with_retries().await,
        }
    }

    /// Waits for the windows of a read, or refuses a new query. A conditional read usually has no body.
    async fn acquire_window_permits(&self) -> Result<(Lane, Vec<Permit>), BackendError> {
        let Self { scheduler, runtime, context, created_at, .. } = *self;
        let byte_count = match &self.operation {
            Operation::Get { range: Some(range), .. } => range.end - range.start,
            Operation::Get { if_none_match: None, .. } => scheduler.pacer.get_whole_object_bytes(),
            _ => return Ok((Lane::select_lane(context), Vec::new())),
        };
        let iter_windows = || scheduler.congestion.iter_windows(self.bucket_index);
        let refuse_read = || {
            scheduler.metrics.lock().overload_count += 1;
            BackendError::Throttled
        };
        // The reads of a first round may start on several threads, and share one decision.
        let (lane, mut is_new) = (Lane::assign_read(context, byte_count), false);
        let is_admitted = *context.counters.has_passed_windows[lane as usize].get_or_init(|| {
            is_new = context.class == RequestClass::Foreground;
            let has_backlog = |window: &Window| {
                window.is_limited()
                    && window.check_backlog(lane, context, scheduler.is_busy(), created_at)
            };
            !(is_new && context.is_sheddable && iter_windows().any(has_backlog))
        });
        if !is_admitted {
            return Err(refuse_read());
        }
        let caller = Caller::new(context, created_at);
        let mut acquire = pin!(async {
            let mut permits = Vec::new();
            for window in iter_windows() {
                permits.push(
                    window.acquire_permit(lane, byte_count, caller, is_new, runtime.now()).await,
                );
                if is_new {
                    window.record_query_start(lane, runtime.now());
                }
            }
            permits
        });
        loop {
            // While no bytes arrive, the waiters keep the windows growing.
            scheduler.congestion.update_windows(runtime.now());
            let deadline = context.deadline.min(runtime.now() + INTERVAL);
            match runtime.run_until(deadline, &mut acquire).await {
                Ok(permits) => return Ok((lane, permits)),
                Err(_) if deadline == context.deadline => return Err(refuse_read()),
                Err(_) => {}
            }
        }
    }

    async fn send_until_outage(&self) -> Outcome {
        tokio::select! {
            biased;
            outcome = self.send_with_retries() => outcome,
            error = self.bucket.outage_detector.wait_for_outage(self.key) => {
                // Its attempts may not have timed out yet, and the health checks follow this count.
                self.update_totals(&mut self.scheduler.metrics.lock(), |totals| totals.failure_count += 1);
                Err(error)
            }
        }
    }

    /// The error of a later attempt, even a 412, says nothing about an earlier one.
    async fn send_swap(&self) -> Outcome {
        self.send_with_retries().await.map_err(|error| match error {
            BackendError::Unknown(_) => error,
            _ if self.may_have_applied.load(Ordering::Relaxed) => {
                BackendError::Unknown(format!("an attempt may have applied, and then {error}"))
            }
            BackendError::NotFound | BackendError::PreconditionFailed => error,
            _ if self.has_conflicted.load(Ordering::Relaxed) => BackendError::Conflict,
            _ => error,
        })
    }

    /// A lease may share its partition's requests with the data reads of every node. So the longer it
    /// is throttled, the more attempts it has in flight.
    async fn read_lease(&self) -> Outcome {
        let send_after_delay = |index| async move {
            if index > 0 {
                self.runtime.sleep(LEASE_ESCALATION_INTERVAL * index).await;
                if !self.limiter.is_throttled(self.key) {
                    return std::future::pending().await;
                }
            }
            self.send_with_retries().await
        };
        select_all((0..LEASE_CONCURRENCY_MAX).map(send_after_delay).map(Box::pin)).await.0
    }

    async fn send_with_retries(&self) -> Outcome {
        // A slow store would answer neither a lease read nor its retry within their deadline. Hedges
        // and the next poll cover a lost one.
        let is_lease_read =
            self.context.class == RequestClass::Lease && policy::is_read(&self.operation);
        let mut unanswered_count = u32::from(is_lease_read);
        let (mut failure_count, mut kept_permit, mut is_paid) = (0, None, false);
        loop {
            let permits = self.acquire_permits(kept_permit).await?;
            let idle_timeout = policy::compute_timeout(&self.operation, unanswered_count);
            let outcome = match self.operation {
                Operation::Get { .. } => self.send_read(idle_timeout).await,
                _ => self.send_attempt(idle_timeout).await,
            };
            if is_paid && matches!(outcome, Ok(_) | Err(BackendError::NotFound)) {
                self.get_budgets().retries.refund(self.bucket_index);
            }
            let Err(error) = outcome else { return outcome };
            is_paid = error != BackendError::Throttled;
            failure_count += 1;
            unanswered_count += u32::from(!policy::is_response(&error));
            // A throttled request occupies its partition's window during the backoff, which paces
            // the partition and keeps the request ahead of newer ones.
            kept_permit =
                permits.keep_partition_permit().filter(|_| error == BackendError::Throttled);
            let delay = self.plan_retry(&error, failure_count).ok_or(error)?;
            self.runtime.sleep(delay).await;
        }
    }

    /// Refuses a caller behind a backlog, unless that would waste a response. Once admitted, a caller
    /// is refused only while the store throttles, since the backlog may be its own round.
    async fn acquire_permits(&self, kept_permit: Option<Permit>) -> Result<Permits, BackendError> {
        let Self { key, context, limiter, runtime, .. } = *self;
        let is_refused = || {
            context.class == RequestClass::Foreground
                && !context.counters.is_exempt_from_refusal()
                && (!context.counters.is_admitted() || limiter.is_throttled(key))
                && limiter.has_backlog(key, context.tenant)
        };
        let (caller, byte_count) =
            (Caller::new(context, self.created_at), policy::estimate_bytes(&self.operation));
        let mut acquire =
            pin!(limiter.acquire_permits(key, byte_count, context.class, caller, kept_permit));
        // A caller that is still queued at `refusal_deadline` is served, so every refusal is prompt.
        let refusal_deadline = self.created_at + REFUSAL_DURATION_MAX;
        while runtime.now() > refusal_deadline || !is_refused() {
            context.counters.record_admission();
            let deadline = context.deadline.min(runtime.now() + REFUSAL_DURATION_MAX / 4);
            match runtime.run_until(deadline, &mut acquire).await {
                Ok(permits) => return Ok(permits),
                Err(_) if deadline == context.deadline => break,
                Err(_) => {}
            }
        }
        self.scheduler.metrics.lock().overload_count += 1;
        Err(BackendError::Throttled)
    }

    fn get_budgets(&self) -> &AttemptBudgets {
        &self.scheduler.budgets[self.context.class as usize]
    }

    /// Returns the delay before the next attempt, or `None` if `error` is final.
    fn plan_retry(&self, error: &BackendError, failure_count: u32) -> Option<Duration> {
        let backoff =
            policy::compute_backoff(&self.operation, self.context.class, error, failure_count)?;
        let (delay, now) = (self.runtime.add_jitter(backoff), self.runtime.now());
        let class = self.context.class;
        // The budget protects a failing store. The limiter paces the retries of a throttling one.
        let is_allowed = now + delay < self.context.deadline
            && (*error == BackendError::Throttled
                || self.get_budgets().try_spend_retry(self.bucket_index, now));
        self.scheduler.metrics.lock().classes[class as usize].retry_count += u64::from(is_allowed);
        is_allowed.then_some(delay)
    }

    async fn send_read(&self, idle_timeout: Duration) -> Outcome {
        let is_foreground = self.context.class == RequestClass::Foreground;
        let iter_windows = || self.scheduler.congestion.iter_windows(self.bucket_index);
        if is_foreground
            && !iter_windows().any(Window::is_limited)
            && let Some(rate) = self.scheduler.get_link_rate(PACING_DURATION)
            && !iter_windows().any(Window::has_slow_connections)
        {
            self.scheduler.pacer.wait_for_link(&self.operation, self.context, rate).await;
        }
        let (start, mut is_late) = (self.runtime.now(), false);
        let report_delays = async {
            loop {
                let earlier_bytes = self.bucket.bandwidth.count_received_bytes();
                let (interval_start, now) = (self.wait_until_late().await, self.runtime.now());
                self.bucket.bandwidth.record_late_read(earlier_bytes, interval_start, now);
                // The loads keep their share, since only they end an overload.
                if self.scheduler.congestion.has_bulk_share(now)
                    && !iter_windows().any(|window| window.has_queue(now))
                {
                    let mut controller = self.scheduler.bulk_controller.lock();
                    controller.record_late_read(self.bucket_index, interval_start, now);
                }
                is_late = true;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.send_hedged(idle_timeout) => outcome,
            never = report_delays => never,
        };
        if is_foreground && matches!(self.operation, Operation::Get { range: None, .. }) {
            self.scheduler.pacer.record_whole_object(self.progress.count_received_bytes());
        }
        let totals = &mut self.scheduler.metrics.lock().classes[self.context.class as usize];
        totals.read_count += 1;
        totals.late_read_count += u64::from(is_late);
        totals.read_duration += self.runtime.now() - start;
        outcome
    }

    /// Completes when the bytes since the first poll took longer than the bucket's baseline allows.
    /// Returns the time of that poll.
    async fn wait_until_late(&self) -> Instant {
        let (start, earlier_bytes) = (self.runtime.now(), self.progress.count_received_bytes());
        let compute_expiry = || {
            let byte_count = self.progress.count_received_bytes() - earlier_bytes;
            start + self.bucket.latency.lock().compute_duration_limit(byte_count)
        };
        wait_for_expiry(self.runtime, compute_expiry).await;
        start
    }

    /// Sends a GET, and another one whenever no attempt has received anything for the hedge delay.
    async fn send_hedged(&self, idle_timeout: Duration) -> Outcome {
        let mut attempts = vec![Box::pin(self.send_attempt(idle_timeout))];
        let mut hedge_count = 0;
        loop {
            let get_delay =
                move || self.bucket.latency.lock().get_hedge_delay() * (1 << hedge_count);
            let next_outcome =
                select_all(&mut attempts).map(|(outcome, index, _)| (outcome, index));
            tokio::select! {
                biased;
                (outcome, index) = next_outcome => {
                    drop(attempts.remove(index));
                    if attempts.is_empty() || matches!(outcome, Ok(_) | Err(BackendError::NotFound)) {
                        return outcome;
                    }
                }
                lateness = self.progress.wait_for_stall(get_delay), if hedge_count < HEDGE_COUNT_MAX => {
                    if lateness <= HEDGE_LATENESS_MAX && self.try_spend_hedge() {
                        hedge_count += 1;
                        attempts.push(Box::pin(self.send_attempt(idle_timeout)));
                    }
                }
            }
        }
    }

    fn try_spend_hedge(&self) -> bool {
        let class = self.context.class;
        let (lane, now) = (Lane::select_lane(self.context), self.runtime.now());
        let congestion = &self.scheduler.congestion;
        congestion.update_windows(now);
        let is_overloaded = self.limiter.is_saturated(self.key)
            || congestion
                .iter_windows(self.bucket_index)
                .any(|window| window.is_hedge_harmful(lane, now));
        let is_allowed = self.context.is_hedged
            && (class == RequestClass::Lease || !is_overloaded)
            && self.get_budgets().hedges.try_spend(self.bucket_index);
        self.scheduler.metrics.lock().classes[class as usize].hedge_count += u64::from(is_allowed);
        is_allowed
    }

    async fn send_attempt(&self, idle_timeout: Duration) -> Outcome {
        let (start, RequestContext { class, deadline, .. }) = (self.runtime.now(), self.context);
        if start >= *deadline {
            return Err(BackendError::NotSent("the deadline has passed".into()));
        }
        let _in_flight = self.record_attempt();
        let (transfer, operation) = Transfer::start(&self.progress, &self.operation);
        let sink = Some(transfer.clone() as Arc<dyn BodySink>);
        let request = Request { key: self.key.to_owned(), operation, class: *class, sink };
        let outcome = tokio::select! {
            biased;
            outcome = self.scheduler.backend.execute(request) => {
                outcome.map(|response| transfer.finish_body(response))
            }
            _ = self.runtime.run_until(*deadline, transfer.wait_for_stall(idle_timeout)) => {
                let duration = self.runtime.now() - start;
                Err(BackendError::Unknown(format!("no response within {duration:.0?}")))
            }
        };
        self.record_outcome(&outcome, &transfer);
        outcome
    }

    fn record_attempt(&self) -> InFlightGuard<'_> {
        self.context.counters.record_request();
        self.bucket.outage_detector.record_request();
        let mut metrics = self.scheduler.metrics.lock();
        self.update_totals(&mut metrics, |totals| totals.request_count += 1);
        metrics.classes[self.context.class as usize].request_count += 1;
        metrics.in_flight_request_count += 1;
        InFlightGuard(self.scheduler)
    }

    fn record_outcome(&self, outcome: &Outcome, transfer: &Transfer) {
        let (class, error) = (self.context.class as usize, outcome.as_ref().err());
        let is_response = error.is_none_or(policy::is_response);
        let is_throttled = error == Some(&BackendError::Throttled);
        let is_failure = !is_response || matches!(error, Some(BackendError::Refused(_)));
        if is_throttled {
            self.may_have_applied.store(true, Ordering::Relaxed);
        }
        if error == Some(&BackendError::Conflict) {
            self.has_conflicted.store(true, Ordering::Relaxed);
        }
        if is_response {
            self.bucket.outage_detector.record_response();
        }
        if is_throttled {
            self.limiter.narrow_windows(self.key);
        } else if !is_failure {
            self.context.counters.exempt_from_refusal();
            self.limiter.widen_windows(self.key);
            self.get_budgets().record_success(self.bucket_index);
            if matches!(self.operation, Operation::Get { .. }) {
                let is_unloaded = self.scheduler.bulk_controller.lock().is_usage_minimal();
                self.bucket.latency.lock().record_sample(transfer.get_latency(), is_unloaded);
                let (congestion, now) = (&self.scheduler.congestion, self.runtime.now());
                congestion.record_latency(self.bucket_index, transfer.get_latency(), now);
            }
        }
        let sent_bytes =
            if outcome.is_ok() { policy::count_sent_bytes(&self.operation) } else { 0 };
        let byte_count = sent_bytes + transfer.count_received_bytes();
        self.context.counters.record_storage_bytes(byte_count);
        let (read_bytes, now) = (transfer.count_received_bytes(), self.runtime.now());
        self.scheduler.congestion.record_read_bytes(self.context.class, read_bytes, now);
        let mut metrics = self.scheduler.metrics.lock();
        metrics.classes[class].byte_count += byte_count;
        self.update_totals(&mut metrics, |totals| {
            totals.byte_count += byte_count;
            totals.throttle_count += u64::from(is_throttled);
            totals.failure_count += u64::from(is_failure);
        });
    }

    /// Applies `update` to the operation's totals in `metrics`, and for a write to those of its bucket.
    fn update_totals(&self, metrics: &mut StorageMetrics, update: impl Fn(&mut OperationMetrics)) {
        update(metrics.select_operation(&self.operation));
        use Operation::{CompleteUpload, CreateUpload, Put, UploadPart};
        if matches!(
            self.operation,
            Put { .. } | CreateUpload | UploadPart { .. } | CompleteUpload { .. }
        ) {
            update(&mut self.bucket.put_metrics.lock());
        }
    }
}
