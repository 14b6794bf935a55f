//! Keeps the position of a forwarded write while its body arrives.

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::Request;
use coldtier_engine::{NamespaceName, WriteArrival};
use parking_lot::Mutex;

use super::pipeline::WriteRegistration;
use crate::api::{Route, SMALL_BODY_BYTES};
use crate::routing::Routing;
use crate::routing::forward::{ForwardHeader, ForwardedWrite};

/// A forwarded body counts as stalled after this time, plus one second per `TRANSFER_BYTES_PER_SECOND`.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(200);
const TRANSFER_BYTES_PER_SECOND: f64 = 50e6;

/// The interval at which the forwarder of a stalled body must confirm its write.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);

/// Is `None` once the body has arrived, or the forwarder has failed to confirm the write.
type RegistrationCell = Mutex<Option<WriteRegistration>>;

/// A request extension with the position that a forwarded write has had since its headers arrived.
#[derive(Clone)]
pub(super) struct ForwardedArrival {
    write: ForwardedWrite,
    arrival: WriteArrival,
    registration: Arc<RegistrationCell>,
}

impl Routing {
    /// Gives a forwarded write its position before its body is read, so that later ones wait for it.
    pub(in crate::routing) fn register_forwarded_write(
        &self,
        request: &mut Request,
        header: ForwardHeader,
    ) {
        let Some(write) = header.write else { return };
        let route = Route::parse(request.method(), request.uri().path()).ok();
        let Some(Route::Namespace(name, _)) = route.filter(Route::is_confirmed_write) else {
            return;
        };
        // The confirmation adds the time in transit.
        let arrived_at = self.runtime.now() - write.age.since_arrival;
        let arrival = WriteArrival { arrived_at, checked_version: write.checked_version };
        let forwarded = ForwardedArrival { write, arrival, registration: Arc::default() };
        *forwarded.registration.lock() = Some(forwarded.create_registration(self, &name));
        let body_size = request.body().size_hint().lower();
        start_body_monitor(self, write, body_size, Arc::downgrade(&forwarded.registration));
        request.extensions_mut().insert(forwarded);
        // The held body of an earlier attempt may occupy the memory that this one needs.
        if write.is_polled && body_size > SMALL_BODY_BYTES as u64 {
            self.finish_operation(write.commit_id, name, None, None);
        }
    }
}

impl ForwardedArrival {
    /// Call it when the body has arrived. A write that has lost its registration gets another, and is
    /// then checked like one whose headers were delayed.
    pub(super) fn take_registration(
        &self,
        routing: &Routing,
        name: &NamespaceName,
    ) -> WriteRegistration {
        let registration = self.registration.lock().take();
        registration.unwrap_or_else(|| self.create_registration(routing, name))
    }

    fn create_registration(&self, routing: &Routing, name: &NamespaceName) -> WriteRegistration {
        routing.register_write(name, self.write.forwarder, self.write.pipeline, self.arrival)
    }
}

/// Marks a late body as stalled, and drops its registration unless the forwarder still waits for the
/// write. A partition can lose the body together with the close of its connection.
fn start_body_monitor(
    routing: &Routing,
    write: ForwardedWrite,
    body_size: u64,
    cell: Weak<RegistrationCell>,
) {
    let (runtime, cluster) = (routing.runtime.clone(), routing.cluster.clone());
    let transfer_time = Duration::from_secs_f64(body_size as f64 / TRANSFER_BYTES_PER_SECOND);
    let stalls_at = runtime.now() + TRANSFER_TIMEOUT + transfer_time;
    routing.runtime.spawn(async move {
        runtime.sleep_until(stalls_at).await;
        let mark_stalled = || cell.upgrade()?.lock().as_ref().map(|r| r.order.mark_stalled());
        while mark_stalled().is_some()
            && Box::pin(cluster.confirm_write(write.forwarder, write.commit_id)).await
        {
            runtime.sleep(CONFIRMATION_INTERVAL).await;
        }
        drop(cell.upgrade().and_then(|cell| cell.lock().take()));
    });
}
