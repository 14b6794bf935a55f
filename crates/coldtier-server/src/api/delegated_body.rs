//! The body of a bulk write that one node builds for another. On both it counts against
//! [`Budget::DelegatedBodies`], so that the budgets which pace one node's builds do not limit a cluster's.

use std::sync::{Arc, Weak};

use axum::body::Body;
use bytes::Bytes;
use coldtier_engine::NamespaceName;
use coldtier_index::model::WriteRequest;
use coldtier_runtime::{BodyClass, BodyStage, Budget, Holder, Permit, RequestKind, Ticket};
use futures::FutureExt;
use parking_lot::Mutex;

use super::body::{BufferedBody, measure_write, run_body_work};
use super::request_layer::READ_TIMEOUT;
use super::wire::{DECODED_BYTES_MAX, ParsedWrite, parse_sized_write};
use super::{Api, ApiState, NamespaceOperation, Route};

/// A node accepts no further body while it holds this much: what it parses and builds at once.
const HELD_BYTES_MAX: u64 = 48 << 20;

/// The request extension with the reservation of a write's body.
#[derive(Clone)]
pub(crate) struct BodyReservation(Weak<Mutex<Permit>>);

/// A body with a reservation that [`BodyReservation`] can replace.
struct ReservedBody {
    bytes: Bytes,
    _reservation: Option<Arc<Mutex<Permit>>>,
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl BodyReservation {
    /// Returns the bytes of `body`, which keep their reservation until they are dropped.
    pub(super) fn from_body(BufferedBody { bytes, _reservation }: BufferedBody) -> (Self, Bytes) {
        let permit = _reservation.map(|permit| Arc::new(Mutex::new(permit)));
        let reservation = Self(permit.as_ref().map(Arc::downgrade).unwrap_or_default());
        (reservation, Bytes::from_owner(ReservedBody { bytes, _reservation: permit }))
    }

    /// Moves the reservation of at most `size` bytes to the delegated bodies, if they have room.
    pub(super) fn move_to_delegated_bodies(&self, api: &Api, ticket: &Ticket, size: usize) {
        if let Some((held, permit)) = self.0.upgrade().zip(try_reserve_body(api, ticket, size)) {
            *held.lock() = permit;
        }
    }
}

fn try_reserve_body(api: &Api, ticket: &Ticket, size: usize) -> Option<Permit> {
    let budget = &api.admission.get_memory_budgets()[Budget::DelegatedBodies];
    ticket.acquire_in_order(budget, size as u64).now_or_never()
}

/// A body that this node has agreed to receive.
pub(crate) struct AcceptedBody {
    api: Arc<Api>,
    size: usize,
    reservation: Permit,
}

/// Parses an accepted body.
pub(crate) struct UpsertParser {
    api: Arc<Api>,
    route: Route,
    /// The job's computations run under it.
    pub(crate) ticket: Arc<Ticket>,
}

impl ApiState {
    /// Returns `None` unless this node could soon parse a write of `size` bytes to namespace `name`.
    pub(crate) fn accept_body(
        &self,
        name: &NamespaceName,
        size: usize,
    ) -> Option<(AcceptedBody, UpsertParser)> {
        let (api, route) =
            (self.0.clone(), Route::Namespace(name.clone(), NamespaceOperation::Write));
        let budgets = api.admission.get_memory_budgets();
        if budgets[Budget::DelegatedBodies].get_held_amount() >= HELD_BYTES_MAX
            || budgets[Budget::Bodies(BodyStage::Parsed, BodyClass::LargeWrite)].has_waiters()
        {
            return None;
        }
        let holder = Holder::from(name.compute_tenant());
        let ticket = api.admission.issue_ticket(holder, RequestKind::Write, READ_TIMEOUT);
        ticket.admit_write(true).ok()?;
        let reservation = try_reserve_body(&api, &ticket, size)?;
        Some((
            AcceptedBody { api: api.clone(), size, reservation },
            UpsertParser { api, route, ticket },
        ))
    }
}

impl AcceptedBody {
    /// Returns `None` unless `body` arrives in time, and has the accepted size.
    pub(crate) async fn receive_body(self, body: Body) -> Option<Bytes> {
        let bytes = self.api.bodies.receive_reserved_body(body, self.size).await?;
        Some(Bytes::from_owner(BufferedBody { bytes, _reservation: Some(self.reservation) }))
    }
}

impl UpsertParser {
    /// Returns the request in `body` with its reservation, and the logical size of its upserts.
    pub(crate) async fn parse_body(
        &self,
        body: Bytes,
    ) -> Result<((WriteRequest, Permit), u64), String> {
        let (Self { api, route, ticket }, size) = (self, body.len());
        let decoded_size = measure_write(&api.runtime, &body).await;
        if decoded_size > DECODED_BYTES_MAX {
            return Err("the decoded write is too large for a job".into());
        }
        let reserve = api.bodies.budgets.reserve_parsed_write(size, decoded_size, route, ticket);
        let reservation = reserve.await.map_err(|error| error.to_string())?;
        let parse = move || parse_sized_write(&body, decoded_size);
        // The message of a parsing error may quote a tenant's data.
        match run_body_work(&api.runtime, route, size, parse).await {
            Ok(ParsedWrite::Rows(request, summary)) if summary.has_only_upserts() => {
                Ok(((*request, reservation), summary.logical_bytes))
            }
            _ => Err("the write is invalid, or has operations other than upserts".into()),
        }
    }
}
