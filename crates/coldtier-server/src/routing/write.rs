//! Routes writes. A write is attempted again only after a definite refusal, so it applies at most
//! once.

mod arrival;
mod forwarded_arrival;
mod operations;
mod owner_requests;
mod pipeline;
mod request_polling;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_cluster::{LEASE_DURATION, Member, RoutingMap};
use coldtier_engine::{EngineError, OrderRegistration, OwnershipError, WriteOptions};
use coldtier_runtime::Instant;

use self::arrival::RoutedWrite;
use self::forwarded_arrival::ForwardedArrival;
pub(crate) use self::operations::OperationTable;
pub(crate) use self::owner_requests::RoutedWrites;
use self::owner_requests::{ChallengeSender, EntryNode};
pub(crate) use self::pipeline::Pipelines;
use super::forward::{
    CheckedOrder, ForwardHeader, ForwardOutcome, ForwardedWrite, WriteAge, create_refusal,
};
use super::guard::{ReplayGuard, check_admission};
use super::{NamespaceRequest, Routing};
use crate::api::{
    ApiError, BodyBudget, ErrorKind, NamespaceOperation, Route, WriteAttempt,
    get_decompressed_size, is_clone_request,
};
use crate::net::socket::ClientProbe;

/// The time in which a write gets its response, plus one second per `BODY_BYTES_PER_SECOND` up
/// to `STAGING_TIME_MAX`. A bulk write may queue behind other builds and wait for a merge.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const BODY_BYTES_PER_SECOND: f64 = 1e6;
const STAGING_TIME_MAX: Duration = Duration::from_secs(30);

/// The end of that time is for the result of a swap in flight, to which the owner gives 400 ms.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(500);

/// A former owner that returns a write of this age delays the next ownership term by [`REROUTING_TIME`], so
/// that the write arrives there before newer ones commit. A younger one may follow them.
const REROUTED_AGE_MIN: Duration = Duration::from_millis(200);
const REROUTING_TIME: Duration = Duration::from_millis(400);

/// The interval between attempts while the map does not change.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Routing {
    /// Attempts a client's write until an owner accepts it or its deadline passes.
    async fn route_write(
        self: &Arc<Self>,
        request: NamespaceRequest,
        commit_id: u128,
    ) -> Result<Response, ApiError> {
        let guard = ReplayGuard::new(&self.cluster, &request.parts, None).map_err(convert_error)?;
        let timeout = WRITE_TIMEOUT + compute_staging_time(&request.body) - RESPONSE_GRACE_PERIOD;
        let options = WriteOptions {
            commit_id,
            idempotency: None,
            attempt: None,
            position: None,
            deadline: self.runtime.now() + timeout,
            guard: Arc::new(guard),
        };
        let has_probe = !request.is_polled();
        let probe = request.parts.extensions.get::<ClientProbe>().filter(|_| has_probe);
        let write =
            &Arc::new(RoutedWrite::new(commit_id, probe, self.runtime.now(), options.deadline));
        tokio::select! {
            biased;
            never = self.serve_owner_requests(&request, write) => match never {},
            result = self.repeat_attempts(&request, options, write) => result,
            never = self.read_arrival_version(&request, write), if has_probe => match never {},
        }
    }

    async fn repeat_attempts(
        self: &Arc<Self>,
        request: &NamespaceRequest,
        mut options: WriteOptions,
        write: &Arc<RoutedWrite>,
    ) -> Result<Response, ApiError> {
        while self.runtime.now() < options.deadline {
            self.check_write(&options).map_err(convert_error)?;
            let map = self.cluster.get_map();
            if let Some(response) = self.attempt_write(request, &options, write, &map).await? {
                let is_forwarded =
                    map.get_slot(request.key_slot).owner != Some(self.cluster.get_incarnation());
                if request.is_operation(NamespaceOperation::Purge)
                    && is_forwarded
                    && response.status().is_success()
                {
                    self.finish_forwarded_purge(&request.name).await?;
                }
                return Ok(response);
            }
            options.deadline = write.get_deadline();
            let map_changed = self.cluster.wait_for_newer_map(map.get_epoch());
            let _ = self.runtime.run_until(self.runtime.now() + RETRY_INTERVAL, map_changed).await;
        }
        let message = "no owner accepted the write before its deadline";
        Err(ApiError::new(ErrorKind::Unavailable, message))
    }

    /// The next owner starts again, so an attempt on the owner in `earlier_map` does not count if that
    /// has given the namespace away without a failure, or if the write has no fixed deadline.
    fn discount_attempt(
        &self,
        request: &NamespaceRequest,
        earlier_map: &RoutingMap,
        started_at: Instant,
        write: &RoutedWrite,
    ) {
        let map = self.cluster.get_map();
        let [earlier, current] = [earlier_map, &map].map(|map| map.get_slot(request.key_slot));
        let is_owner_alive = earlier.owner.is_some_and(|owner| map.has_member(owner));
        if (current.epoch != earlier.epoch && is_owner_alive) || request.has_extended_deadline() {
            write.extend_deadline(self.runtime.now() - started_at);
        }
    }

    fn check_write(&self, options: &WriteOptions) -> Result<(), OwnershipError> {
        check_admission(self.cluster.admit_write())?;
        options.guard.check_write()
    }

    /// Returns `None` if the write was not applied and may be attempted again.
    async fn attempt_write(
        self: &Arc<Self>,
        request: &NamespaceRequest,
        options: &WriteOptions,
        write: &Arc<RoutedWrite>,
        map: &RoutingMap,
    ) -> Result<Option<Response>, ApiError> {
        let (incarnation, slot) = (self.cluster.get_incarnation(), map.get_slot(request.key_slot));
        let started_at = self.runtime.now();
        let owner = slot.owner.and_then(|owner| map.find_member(owner));
        let Some(owner) = owner.filter(|_| map.has_member(incarnation)) else { return Ok(None) };
        *write.remote_owner.lock() = Some(owner.incarnation).filter(|&owner| owner != incarnation);
        if owner.incarnation == incarnation {
            let registration = request.is_confirmed_write().then(|| {
                self.register_write(&request.name, incarnation, write.pipeline, write.get_arrival())
            });
            let order = registration.as_ref().map(|registration| &registration.order);
            let response = self.write_locally(request, options.clone(), order, None).await;
            if response.is_none() {
                if let Some(order) = order.filter(|_| !request.is_polled()) {
                    write.record_checked_order(self.check_handover(order)?, self.runtime.now());
                }
                self.discount_attempt(request, map, started_at, write);
            }
            return Ok(response);
        }
        // A write that is sent to a failed owner has an unknown outcome; one that waits does not.
        if !self.cluster.is_available(owner).await {
            return Ok(None);
        }
        self.check_write(options).map_err(convert_error)?;
        let forwarded = ForwardedWrite {
            commit_id: options.commit_id,
            forwarder: incarnation,
            map_epoch: map.get_epoch(),
            timeout: options.deadline - self.runtime.now(),
            age: WriteAge::new(self.runtime.now() - write.arrived_at),
            checked_version: write.get_arrival().checked_version,
            pipeline: write.pipeline,
            is_polled: request.is_polled(),
            requires_confirmation: true,
        };
        let header =
            ForwardHeader { term_epoch: slot.epoch, write: Some(forwarded), ..Default::default() };
        let (guard, runtime) = (options.guard.clone(), self.runtime.clone());
        let has_extended_deadline = request.has_extended_deadline();
        // The owner's deadline is later by the time that the request has spent in transit.
        let registration = self.cluster.register_write(options.commit_id, {
            let write = write.clone();
            move || {
                (has_extended_deadline || runtime.now() < write.get_deadline())
                    && guard.check_write().is_ok()
            }
        });
        let outcome = tokio::select! {
            biased;
            outcome = self.forward_request(request, owner, header) => outcome,
            never = registration.announce_write(owner) => match never {},
            never = self.poll_owner_requests(owner, options.commit_id) => match never {},
            () = self.wait_until_fenced(owner) => {
                ForwardOutcome::Unknown("the owner left the cluster before it answered".into())
            }
            () = self.wait_until_overdue(write), if !has_extended_deadline => {
                ForwardOutcome::Unknown("the owner did not answer before the deadline".into())
            }
        };
        match outcome {
            ForwardOutcome::Answered(response) => Ok(Some(response)),
            ForwardOutcome::Refused { map_epoch, checked_order } => {
                checked_order
                    .inspect(|&order| write.record_checked_order(order, self.runtime.now()));
                self.cluster.refresh_map(map_epoch, write.get_deadline()).await;
                if map_epoch > 0 {
                    self.discount_attempt(request, map, started_at, write);
                }
                Ok(None)
            }
            ForwardOutcome::Unknown(cause) => {
                self.metrics.unknown_outcome_count.fetch_add(1, Ordering::Relaxed);
                Err(EngineError::UnknownOutcome(cause).into())
            }
        }
    }

    async fn wait_until_overdue(&self, write: &RoutedWrite) {
        let get_response_deadline = || write.get_deadline() + RESPONSE_GRACE_PERIOD;
        while self.runtime.now() < get_response_deadline() {
            self.runtime.sleep_until(get_response_deadline()).await;
        }
    }

    /// Completes when `owner` has left the map and its last lease has expired, so that it can no
    /// longer acknowledge.
    async fn wait_until_fenced(&self, owner: &Member) {
        let mut map = self.cluster.get_map();
        while map.has_member(owner.incarnation) {
            self.cluster.wait_for_newer_map(map.get_epoch()).await;
            map = self.cluster.get_map();
        }
        self.runtime.sleep(LEASE_DURATION).await;
    }

    /// Fails if the next owner must not commit the write that this one returns.
    fn check_handover(
        &self,
        registration: &OrderRegistration,
    ) -> Result<CheckedOrder, EngineError> {
        let age = self.runtime.now() - registration.get_arrival_time();
        Ok(CheckedOrder { snapshot_version: registration.check_handover()?, age })
    }

    /// Returns `None` if this node turns out not to own the namespace.
    async fn write_locally(
        self: &Arc<Self>,
        request: &NamespaceRequest,
        mut options: WriteOptions,
        registration: Option<&OrderRegistration>,
        forwarded: Option<ForwardedWrite>,
    ) -> Option<Response> {
        if let Some(registration) = registration {
            let (routing, commit_id) = (self.clone(), options.commit_id);
            let operation = forwarded.is_some_and(|write| write.is_polled).then(|| request.clone());
            let extensions = &request.parts.extensions;
            let route = extensions.get().filter(|_| operation.is_some() || request.is_polled());
            let decompressed = route
                .and_then(|route| self.api_state.find_decompressed_budget(&request.body, route));
            let received = extensions.get::<BodyBudget>().filter(|_| operation.is_some());
            let received = received.map(|budget| budget.0.clone());
            registration.set_origin(Arc::new(EntryNode {
                routing,
                commit_id,
                forwarded,
                operation,
                held_budgets: decompressed.into_iter().chain(received).collect(),
            }));
            options.position = Some(registration.get_position());
        }
        let (mut parts, deadline, mut permit) = (request.parts.clone(), options.deadline, None);
        parts.extensions.insert(options);
        let handler = self.serve_locally(&parts, &request.body, None);
        let handler = async {
            request.get_ticket().run_handler(handler).await.map_err(ApiError::from).into_response()
        };
        let response = if request.is_operation(NamespaceOperation::Purge) {
            Box::pin(self.run_purge(request, forwarded.map(|write| write.forwarder), handler)).await
        } else {
            let hold_term = async {
                permit = self.cluster.acquire_permit(request.key_slot, deadline).await.ok();
                std::future::pending().await
            };
            tokio::select! {
                biased;
                response = handler => response,
                response = hold_term, if !request.has_extended_deadline() => response,
            }
        };
        if response.extensions().get().map(ApiError::get_kind) != Some(ErrorKind::NotOwner) {
            return Some(response);
        }
        if let Some(registration) = registration {
            self.engine.wait_for_pending_swap(registration, deadline).await;
        }
        let now = self.runtime.now();
        if registration.is_some_and(|write| now - write.get_arrival_time() >= REROUTED_AGE_MIN) {
            let runtime = self.runtime.clone();
            self.runtime.spawn(async move {
                runtime.sleep(REROUTING_TIME).await;
                drop(permit);
            });
        }
        None
    }

    async fn serve_forwarded_write(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: ForwardHeader,
    ) -> Response {
        let attempt = WriteAttempt::from_headers(&request.parts.headers);
        let arrival = request.parts.extensions.get::<ForwardedArrival>();
        let registration = arrival.map(|arrival| arrival.take_registration(self, &request.name));
        let registration = registration.as_ref().map(|registration| &registration.order);
        let get_result = |write: ForwardedWrite| self.find_success(write.commit_id, &request.name);
        if let Some(response) = header.write.and_then(get_result) {
            return response;
        }
        let error = match self.accept_forwarded_write(&request, header).await {
            Ok(options) => {
                let response = self.write_locally(&request, options, registration, header.write);
                match (
                    response.await.map(|response| attempt.qualify_refusal(response)),
                    header.write,
                ) {
                    (Some(response), Some(write)) if write.is_polled => {
                        let id = write.commit_id;
                        return self.record_operation_response(id, &request.name, response).await;
                    }
                    (Some(response), _) => return response,
                    (None, _) => OwnershipError::NotOwner,
                }
            }
            Err(error) => {
                if let Some((registration, write)) = registration.zip(header.write) {
                    let deadline = self.runtime.now() + write.timeout;
                    self.engine.wait_for_pending_swap(registration, deadline).await;
                }
                error
            }
        };
        let mut refusal = create_refusal(self.cluster.get_map().get_epoch(), convert_error(error));
        if let Some((registration, write)) = registration.zip(header.write)
            && !write.is_polled
        {
            match self.check_handover(registration) {
                Ok(checked) => refusal.headers_mut().extend([checked.encode()]),
                Err(error) => return ApiError::from(error).into_response(),
            }
        }
        refusal
    }

    async fn accept_forwarded_write(
        &self,
        request: &NamespaceRequest,
        header: ForwardHeader,
    ) -> Result<WriteOptions, OwnershipError> {
        let write = header.write.ok_or(OwnershipError::NotOwner)?;
        let guard = ReplayGuard::new(&self.cluster, &request.parts, Some(write))?;
        let deadline = self.runtime.now() + write.timeout;
        self.cluster.refresh_map(write.map_epoch, deadline).await;
        let slot = self.cluster.get_map().get_slot(request.key_slot);
        if slot.epoch != header.term_epoch || slot.owner != Some(self.cluster.get_incarnation()) {
            return Err(OwnershipError::NotOwner);
        }
        let (commit_id, guard) = (write.commit_id, Arc::new(guard));
        let options = WriteOptions {
            commit_id,
            idempotency: None,
            attempt: None,
            position: None,
            deadline,
            guard,
        };
        self.check_write(&options)?;
        Ok(options)
    }
}

impl NamespaceRequest {
    /// Reports whether the owner extends the deadline by the size of a namespace.
    fn has_extended_deadline(&self) -> bool {
        self.is_operation(NamespaceOperation::Purge)
            || self.is_operation(NamespaceOperation::RestoreFromBackup)
            || (self.is_operation(NamespaceOperation::Write) && is_clone_request(&self.body))
    }

    /// Reports whether the client confirms this write by a poll, and not by a TCP probe.
    fn is_polled(&self) -> bool {
        self.parts.extensions.get::<ChallengeSender>().is_some()
    }

    fn is_confirmed_write(&self) -> bool {
        self.parts.extensions.get().is_some_and(Route::is_confirmed_write)
    }

    fn is_operation(&self, expected: NamespaceOperation) -> bool {
        matches!(self.parts.extensions.get(), Some(&Route::Namespace(_, actual)) if actual == expected)
    }
}

fn compute_staging_time(body: &[u8]) -> Duration {
    let body_size = get_decompressed_size(body);
    Duration::from_secs_f64(body_size as f64 / BODY_BYTES_PER_SECOND).min(STAGING_TIME_MAX)
}

fn convert_error(error: OwnershipError) -> ApiError {
    EngineError::from(error).into()
}
