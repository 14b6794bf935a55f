//! Determines when a write arrived, and converts that time to the owner's clock.

use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::Request;
use coldtier_cluster::Member;
use coldtier_engine::WriteArrival;
use coldtier_index::segment::FormatVersion;
use coldtier_runtime::Instant;

use super::forwarded_arrival::ForwardedArrival;
use crate::api::{ApiError, ErrorKind, NamespaceOperation, Route};
use crate::net::socket::{ClientConfirmation, ClientProbe};
use crate::routing::forward::{ForwardHeader, PipelineState, WriteAge};
use crate::routing::{NamespaceRequest, Routing};

/// After this time without the client's acknowledgement, a write is routed and its owner probes the
/// client. Otherwise newer writes, which wait only for a routed one, would always overtake it.
const ENTRY_PROBE_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) fn create_connection_error() -> ApiError {
    let message = "the write was refused: the client's connection is closed or cut";
    ApiError::new(ErrorKind::Unavailable, message)
}

impl Routing {
    /// Returns the arrival of a client's write, and the confirmation of that client if it is still
    /// pending. Fails if the client may have left before the arrival.
    pub(super) async fn confirm_arrival(
        &self,
        request: &mut NamespaceRequest,
        deadline: Instant,
    ) -> Result<(WriteArrival, Option<ClientConfirmation>), ApiError> {
        // The wait for the probe counts: the client may leave while its acknowledgement is lost.
        let (read_at, mut buffered_time) = (self.runtime.now(), Duration::ZERO);
        let mut pending_confirmation = None;
        if let Some(probe) = request.parts.extensions.get::<ClientProbe>().cloned() {
            request.parts.extensions.insert(PipelineState {
                connection_number: probe.get_connection_number(),
                is_pipelined: probe.is_pipelined(),
            });
            let (time, mut confirmation) =
                probe.start_confirmation().map_err(|_| create_connection_error())?;
            // Neither an owner of release 0.2 nor a purge probes the client.
            let version = FormatVersion::from_number(self.cluster.get_map().get_format_version());
            let may_defer = version.is_some_and(|version| version >= FormatVersion::V3)
                && !request.is_operation(NamespaceOperation::Purge);
            let timeout_at = if may_defer { read_at + ENTRY_PROBE_TIMEOUT } else { deadline };
            match self.runtime.run_until(timeout_at, &mut confirmation).await {
                Ok(Ok(())) => {}
                Err(_) if may_defer => pending_confirmation = Some(confirmation),
                _ => return Err(create_connection_error()),
            }
            buffered_time = time;
        }
        let arrived_at = read_at - buffered_time;
        Ok((WriteArrival { arrived_at, routed_at: arrived_at }, pending_confirmation))
    }

    pub(super) fn measure_write_age(&self, arrival: WriteArrival, owner: &Member) -> WriteAge {
        let now = self.runtime.now();
        let (sent_at_ms, uncertainty) = self.cluster.estimate_steady_time_ms(owner);
        WriteAge {
            since_arrival: now - arrival.arrived_at,
            since_routing: now - arrival.routed_at,
            sent_at_ms,
            uncertainty,
            error_max: self.cluster.compute_clock_error_max(owner),
        }
    }

    /// Gives a forwarded write its position before its body is read, so that later ones wait for it.
    pub(in crate::routing) fn register_forwarded_write(
        &self,
        request: &mut Request,
        header: ForwardHeader,
    ) {
        let Some(write) = header.write else { return };
        let name = match Route::parse(request.method(), request.uri().path()) {
            Ok(Route::Namespace(name, operation)) if operation != NamespaceOperation::Purge => name,
            _ => return,
        };
        let now = self.runtime.now();
        let arrival = write.age.map_or(WriteArrival { arrived_at: now, routed_at: now }, |age| {
            let transit_ms = self.cluster.get_steady_time_ms().saturating_sub(age.sent_at_ms);
            let sent_at = now - Duration::from_millis(transit_ms.max(0) as u64);
            WriteArrival {
                arrived_at: sent_at - age.since_arrival,
                routed_at: sent_at - age.since_routing,
            }
        });
        let body_size = request.body().size_hint().lower();
        let arrival = ForwardedArrival::register_write(self, &name, write, arrival, body_size);
        request.extensions_mut().insert(arrival);
    }
}
