//! Routes writes. A write is attempted again only after a definite refusal, so it applies at most
//! once.

mod arrival;
mod forwarded_arrival;
mod owner_requests;
mod pipeline;
mod request_polling;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_cluster::{LEASE_DURATION, Member, RoutingMap};
use coldtier_engine::{EngineError, OrderRegistration, OwnershipError, WriteArrival, WriteOptions};
use coldtier_runtime::Instant;
use parking_lot::Mutex;

use self::arrival::create_connection_error;
use self::forwarded_arrival::ForwardedArrival;
use self::owner_requests::EntryNode;
pub(crate) use self::owner_requests::RoutedWrites;
pub(crate) use self::pipeline::Pipelines;
use super::forward::{
    CHECKED_TIME_HEADER, ForwardHeader, ForwardOutcome, ForwardedWrite, create_refusal,
};
use super::guard::{ReplayGuard, check_admission};
use super::{NamespaceRequest, Routing};
use crate::api::{ApiError, ErrorKind, NamespaceOperation, Route, WriteAttempt, is_clone_request};
use crate::net::socket::ClientConfirmation;

/// The time in which a write gets its response, plus one second per `BODY_BYTES_PER_SECOND` up
/// to `STAGING_TIME_MAX`. A bulk write may queue behind other builds and wait for a merge.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const BODY_BYTES_PER_SECOND: f64 = 1e6;
const STAGING_TIME_MAX: Duration = Duration::from_secs(30);

/// The end of that time is for the result of a swap in flight, to which the owner gives 400 ms.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(500);

/// The [`WriteOptions::deadline`] of a client's write, which its owner may extend.
type SharedDeadline = Arc<Mutex<Instant>>;

/// A former owner that returns a write of this age delays the next tenure by [`REROUTING_TIME`], so
/// that the write arrives there before newer ones commit. A younger one may follow them.
const REROUTED_AGE_MIN: Duration = Duration::from_millis(200);
const REROUTING_TIME: Duration = Duration::from_millis(400);

/// The interval between attempts while the map does not change.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Routing {
    /// Attempts a client's write until an owner accepts it or its deadline passes.
    pub(super) async fn route_write(
        self: &Arc<Self>,
        mut request: NamespaceRequest,
    ) -> Result<Response, ApiError> {
        let guard = ReplayGuard::new(&self.cluster, &request.parts, None).map_err(convert_error)?;
        let timeout = WRITE_TIMEOUT + compute_staging_time(&request.body) - RESPONSE_GRACE_PERIOD;
        let options = WriteOptions {
            commit_id: self.runtime.generate_u128(),
            idempotency: None,
            attempt: None,
            position: None,
            deadline: self.runtime.now() + timeout,
            guard: Arc::new(guard),
        };
        let (arrival, confirmation) = self.confirm_arrival(&mut request, options.deadline).await?;
        let deadline = Arc::new(Mutex::new(options.deadline));
        let serve_owner = self.serve_owner_requests(&request, options.commit_id, &deadline);
        tokio::select! {
            biased;
            never = serve_owner => match never {},
            result = self.repeat_attempts(&request, options, arrival, confirmation, &deadline) => result,
        }
    }

    async fn repeat_attempts(
        self: &Arc<Self>,
        request: &NamespaceRequest,
        mut options: WriteOptions,
        mut arrival: WriteArrival,
        mut confirmation: Option<ClientConfirmation>,
        deadline: &SharedDeadline,
    ) -> Result<Response, ApiError> {
        while self.runtime.now() < options.deadline {
            self.check_write(&options).map_err(convert_error)?;
            let map = self.cluster.get_map();
            let is_deferred = confirmation.is_some();
            let attempt =
                self.attempt_write(request, &options, &mut arrival, is_deferred, deadline, &map);
            if let Some(response) = attempt.await? {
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
            options.deadline = *deadline.lock();
            if let Some(confirmation) = confirmation.take()
                && !matches!(
                    self.runtime.run_until(options.deadline, confirmation).await,
                    Ok(Ok(()))
                )
            {
                return Err(create_connection_error());
            }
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
        deadline: &SharedDeadline,
    ) {
        let map = self.cluster.get_map();
        let [earlier, current] = [earlier_map, &map].map(|map| map.get_slot(request.key_slot));
        let is_owner_alive = earlier.owner.is_some_and(|owner| map.has_member(owner));
        if (current.epoch != earlier.epoch && is_owner_alive) || request.has_extended_deadline() {
            let mut deadline = deadline.lock();
            *deadline = *deadline + (self.runtime.now() - started_at);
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
        arrival: &mut WriteArrival,
        requires_confirmation: bool,
        deadline: &SharedDeadline,
        map: &RoutingMap,
    ) -> Result<Option<Response>, ApiError> {
        let (incarnation, slot) = (self.cluster.get_incarnation(), map.get_slot(request.key_slot));
        let started_at = self.runtime.now();
        let owner = slot.owner.and_then(|owner| map.find_member(owner));
        let Some(owner) = owner.filter(|_| map.has_member(incarnation)) else { return Ok(None) };
        let pipeline = request.parts.extensions.get().copied();
        if owner.incarnation == incarnation {
            let registration = self.register_write(request, *arrival);
            if requires_confirmation {
                registration.iter().for_each(OrderRegistration::require_confirmation);
            }
            let _pipeline = self.register_pipeline(&request.name, incarnation, pipeline, *arrival);
            let response =
                self.write_locally(request, options.clone(), registration.as_ref(), None).await;
            if response.is_none() {
                if let Some(registration) = registration {
                    arrival.routed_at = self.engine.check_handover(&registration)?;
                }
                self.discount_attempt(request, map, started_at, deadline);
            }
            return Ok(response);
        }
        // A write that is sent to a failed owner has an unknown outcome; one that waits does not.
        if !self.cluster.is_available(owner).await {
            return Ok(None);
        }
        self.check_write(options).map_err(convert_error)?;
        let write = ForwardedWrite {
            commit_id: options.commit_id,
            forwarder: incarnation,
            map_epoch: map.get_epoch(),
            timeout: options.deadline - self.runtime.now(),
            age: Some(self.measure_write_age(*arrival, owner)),
            pipeline,
            requires_confirmation,
            former_owner_clock: self.cluster.report_former_owner_clock(request.key_slot, owner),
            former_tenures: self.cluster.report_tenures(request.key_slot, arrival.routed_at, owner),
        };
        let header =
            ForwardHeader { tenure_epoch: slot.epoch, write: Some(write), ..Default::default() };
        let (guard, runtime) = (options.guard.clone(), self.runtime.clone());
        let has_extended_deadline = request.has_extended_deadline();
        // The owner's deadline is later by the time that the request has spent in transit.
        let registration = self.cluster.register_write(options.commit_id, {
            let deadline = deadline.clone();
            move || {
                (has_extended_deadline || runtime.now() < *deadline.lock())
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
            () = self.wait_until_overdue(deadline), if !has_extended_deadline => {
                ForwardOutcome::Unknown("the owner did not answer before the deadline".into())
            }
        };
        match outcome {
            ForwardOutcome::Answered(response) => Ok(Some(response)),
            ForwardOutcome::Refused { map_epoch, checked_time } => {
                match checked_time {
                    Some(time) => arrival.routed_at = arrival.arrived_at + time,
                    // A release before 0.3 checks no order.
                    None if map_epoch > 0 => arrival.routed_at = self.runtime.now(),
                    None => {}
                }
                let refresh_deadline = *deadline.lock();
                self.cluster.refresh_map(map_epoch, refresh_deadline).await;
                if map_epoch > 0 {
                    self.discount_attempt(request, map, started_at, deadline);
                }
                Ok(None)
            }
            ForwardOutcome::Unknown(cause) => {
                self.metrics.unknown_outcome_count.fetch_add(1, Ordering::Relaxed);
                Err(EngineError::UnknownOutcome(cause).into())
            }
        }
    }

    async fn wait_until_overdue(&self, deadline: &SharedDeadline) {
        let get_response_deadline = || *deadline.lock() + RESPONSE_GRACE_PERIOD;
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

    fn register_write(
        &self,
        request: &NamespaceRequest,
        arrival: WriteArrival,
    ) -> Option<OrderRegistration> {
        (!request.is_operation(NamespaceOperation::Purge))
            .then(|| self.engine.register_write(&request.name, arrival))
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
            registration.set_origin(Arc::new(EntryNode { routing, commit_id, forwarded }));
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
            let hold_tenure = async {
                permit = self.cluster.acquire_permit(request.key_slot, deadline).await.ok();
                std::future::pending().await
            };
            tokio::select! {
                biased;
                response = handler => response,
                response = hold_tenure, if !request.has_extended_deadline() => response,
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

    pub(super) async fn serve_forwarded_write(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: ForwardHeader,
    ) -> Response {
        let attempt = WriteAttempt::from_headers(&request.parts.headers);
        let arrival = request.parts.extensions.get::<ForwardedArrival>();
        let registration = arrival.map(|arrival| arrival.take_registration(self, &request.name));
        let registration = registration.as_ref().map(|registration| &registration.order);
        let error = match self.accept_forwarded_write(&request, header).await {
            Ok(options) => {
                match self.write_locally(&request, options, registration, header.write).await {
                    Some(response) => return attempt.qualify_refusal(response),
                    None => OwnershipError::NotOwner,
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
        if let Some(registration) = registration {
            let checked_time = match self.engine.check_handover(registration) {
                Ok(routed_at) => routed_at - registration.get_arrival_time(),
                Err(error) => return ApiError::from(error).into_response(),
            };
            (refusal.headers_mut())
                .insert(CHECKED_TIME_HEADER, (checked_time.as_micros() as u64).into());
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
        write.former_owner_clock.inspect(|&report| self.cluster.record_clock_offset(report));
        self.cluster.refresh_map(write.map_epoch, deadline).await;
        let slot = self.cluster.get_map().get_slot(request.key_slot);
        if slot.epoch != header.tenure_epoch || slot.owner != Some(self.cluster.get_incarnation()) {
            return Err(OwnershipError::NotOwner);
        }
        write
            .former_tenures
            .inspect(|&report| self.cluster.record_tenures(request.key_slot, report));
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
            || (self.is_operation(NamespaceOperation::Write) && is_clone_request(&self.body))
    }

    fn is_operation(&self, expected: NamespaceOperation) -> bool {
        matches!(self.parts.extensions.get(), Some(&Route::Namespace(_, actual)) if actual == expected)
    }
}

fn compute_staging_time(body: &[u8]) -> Duration {
    Duration::from_secs_f64(body.len() as f64 / BODY_BYTES_PER_SECOND).min(STAGING_TIME_MAX)
}

fn convert_error(error: OwnershipError) -> ApiError {
    EngineError::from(error).into()
}
