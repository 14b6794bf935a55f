//! Routes writes. A write is attempted again only after a definite refusal, so it applies at most
//! once.

mod arrival;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_cluster::{LEASE_DURATION, Member, RoutingMap};
use coldtier_engine::{EngineError, OrderRegistration, OwnershipError, WriteArrival, WriteOptions};

use super::forward::{ForwardHeader, ForwardOutcome, ForwardedWrite, create_refusal};
use super::guard::{ReplayGuard, check_admission};
use super::{NamespaceRequest, Routing};
use crate::api::{ApiError, ErrorKind, NamespaceOperation, Route, WriteAttempt, is_clone_request};

/// The time in which a write must start its swap, plus one second per `BODY_BYTES_PER_SECOND` up
/// to `STAGING_TIME_MAX`. A bulk write may queue behind other builds and wait for a merge.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const BODY_BYTES_PER_SECOND: f64 = 1e6;
const STAGING_TIME_MAX: Duration = Duration::from_secs(30);

/// How long after a write's deadline the forwarder waits for the result of a swap in flight, to
/// which the owner gives 3 s.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_secs(4);

/// The interval between attempts while the map does not change.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Routing {
    /// Attempts a client's write until an owner accepts it or its deadline passes.
    pub(super) async fn route_write(
        &self,
        request: NamespaceRequest,
    ) -> Result<Response, ApiError> {
        let guard = ReplayGuard::new(&self.cluster, &request.parts, None).map_err(convert_error)?;
        let mut options = WriteOptions {
            commit_id: self.runtime.generate_u128(),
            idempotency: None,
            attempt: None,
            position: None,
            deadline: self.runtime.now() + WRITE_TIMEOUT + compute_staging_time(&request.body),
            guard: Arc::new(guard),
        };
        let mut arrival = self.confirm_arrival(&request, options.deadline).await?;
        while self.runtime.now() < options.deadline {
            self.check_write(&options).map_err(convert_error)?;
            let (map, started_at) = (self.cluster.get_map(), self.runtime.now());
            if let Some(response) =
                self.attempt_write(&request, &options, &mut arrival, &map).await?
            {
                if request.is_operation(NamespaceOperation::Purge) && response.status().is_success()
                {
                    self.erase_member_caches(&request.name).await?;
                }
                return Ok(response);
            }
            if request.has_extended_deadline() {
                // The next owner starts again, so the time up to a refusal does not count.
                options.deadline = options.deadline + (arrival.routed_at - started_at);
            }
            let map_changed = self.cluster.wait_for_newer_map(map.get_epoch());
            let _ = self.runtime.run_until(self.runtime.now() + RETRY_INTERVAL, map_changed).await;
        }
        let message = "no owner accepted the write before its deadline";
        Err(ApiError::new(ErrorKind::Unavailable, message))
    }

    fn check_write(&self, options: &WriteOptions) -> Result<(), OwnershipError> {
        check_admission(self.cluster.admit_write())?;
        options.guard.check_write()
    }

    /// Returns `None` if the write was not applied and may be attempted again.
    async fn attempt_write(
        &self,
        request: &NamespaceRequest,
        options: &WriteOptions,
        arrival: &mut WriteArrival,
        map: &RoutingMap,
    ) -> Result<Option<Response>, ApiError> {
        let (incarnation, slot) = (self.cluster.get_incarnation(), map.get_slot(request.key_slot));
        let owner = slot.owner.and_then(|owner| map.find_member(owner));
        let Some(owner) = owner.filter(|_| map.has_member(incarnation)) else { return Ok(None) };
        if owner.incarnation == incarnation {
            let response = self.write_locally(request, options.clone(), *arrival).await;
            arrival.routed_at = self.runtime.now();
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
            age: Some(self.measure_write_age(*arrival)),
        };
        let header =
            ForwardHeader { tenure_epoch: slot.epoch, write: Some(write), ..Default::default() };
        let (guard, runtime) = (options.guard.clone(), self.runtime.clone());
        let (deadline, has_extended_deadline) = (options.deadline, request.has_extended_deadline());
        // The owner's deadline is later by the time that the request has spent in transit.
        let registration = self.cluster.register_write(options.commit_id, move || {
            (has_extended_deadline || runtime.now() < deadline) && guard.check_write().is_ok()
        });
        let outcome = tokio::select! {
            biased;
            outcome = self.forward_request(request, owner, header) => outcome,
            never = registration.announce_write(owner) => match never {},
            () = self.wait_until_fenced(owner) => {
                ForwardOutcome::Unknown("the owner left the cluster before it answered".into())
            }
            () = self.runtime.sleep_until(deadline + RESPONSE_GRACE_PERIOD), if !has_extended_deadline => {
                ForwardOutcome::Unknown("the owner did not answer before the deadline".into())
            }
        };
        match outcome {
            ForwardOutcome::Answered(response) => Ok(Some(response)),
            ForwardOutcome::Refused { map_epoch } => {
                if map_epoch > 0 {
                    arrival.routed_at = self.runtime.now();
                }
                self.cluster.refresh_map(map_epoch, options.deadline).await;
                Ok(None)
            }
            ForwardOutcome::Unknown(cause) => {
                self.metrics.unknown_outcome_count.fetch_add(1, Ordering::Relaxed);
                Err(EngineError::UnknownOutcome(cause).into())
            }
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
        &self,
        request: &NamespaceRequest,
        mut options: WriteOptions,
        arrival: WriteArrival,
    ) -> Option<Response> {
        let registration = self.register_write(request, arrival);
        options.position = registration.as_ref().map(|registration| registration.get_position());
        let mut parts = request.parts.clone();
        parts.extensions.insert(options);
        let handler = self.serve_locally(&parts, &request.body, None);
        let response =
            request.get_ticket().run_handler(handler).await.map_err(ApiError::from).into_response();
        (response.extensions().get().map(ApiError::get_kind) != Some(ErrorKind::NotOwner))
            .then_some(response)
            .or_else(|| refuse_overtaken_write(registration))
    }

    pub(super) async fn serve_forwarded_write(
        &self,
        request: NamespaceRequest,
        header: ForwardHeader,
    ) -> Response {
        let attempt = WriteAttempt::from_headers(&request.parts.headers);
        let error = match self.accept_forwarded_write(&request, header).await {
            Ok((options, arrival)) => match self.write_locally(&request, options, arrival).await {
                Some(response) => return attempt.qualify_refusal(response),
                None => OwnershipError::NotOwner,
            },
            Err(error) => {
                if let Some(write) = header.write
                    && let arrival =
                        self.estimate_arrival(&request, write, self.runtime.now()).await
                    && let Some(response) =
                        refuse_overtaken_write(self.register_write(&request, arrival))
                {
                    return response;
                }
                error
            }
        };
        create_refusal(self.cluster.get_map().get_epoch(), convert_error(error))
    }

    async fn accept_forwarded_write(
        &self,
        request: &NamespaceRequest,
        header: ForwardHeader,
    ) -> Result<(WriteOptions, WriteArrival), OwnershipError> {
        let write = header.write.ok_or(OwnershipError::NotOwner)?;
        let guard = ReplayGuard::new(&self.cluster, &request.parts, Some(write))?;
        let received_at = self.runtime.now();
        let deadline = received_at + write.timeout;
        self.cluster.refresh_map(write.map_epoch, deadline).await;
        let slot = self.cluster.get_map().get_slot(request.key_slot);
        if slot.epoch != header.tenure_epoch || slot.owner != Some(self.cluster.get_incarnation()) {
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
        Ok((options, self.estimate_arrival(request, write, received_at).await))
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

/// Returns the response to a write that its next owner must not apply.
fn refuse_overtaken_write(registration: Option<OrderRegistration>) -> Option<Response> {
    Some(ApiError::from(registration?.check_handover().err()?).into_response())
}

fn compute_staging_time(body: &[u8]) -> Duration {
    Duration::from_secs_f64(body.len() as f64 / BODY_BYTES_PER_SECOND).min(STAGING_TIME_MAX)
}

fn convert_error(error: OwnershipError) -> ApiError {
    EngineError::from(error).into()
}
