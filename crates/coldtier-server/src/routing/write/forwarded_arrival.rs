//! Keeps the position of a forwarded write while its body arrives.

use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_engine::{NamespaceName, OrderRegistration, WriteArrival};
use parking_lot::Mutex;

use super::pipeline::PipelineGuard;
use crate::routing::Routing;
use crate::routing::forward::ForwardedWrite;

/// A forwarded body counts as stalled after this time, plus one second per `TRANSFER_BYTES_PER_SECOND`.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(200);
const TRANSFER_BYTES_PER_SECOND: f64 = 50e6;

/// The interval at which the forwarder of a stalled body must confirm its write.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);

/// Makes later writes wait for a write, and for those that follow it in its pipeline.
pub(super) struct ForwardedRegistration {
    pub(super) order: OrderRegistration,
    _pipeline: Option<PipelineGuard>,
}

/// Is `None` once the body has arrived, or the forwarder has failed to confirm the write.
type RegistrationCell = Mutex<Option<ForwardedRegistration>>;

/// A request extension with the position that a forwarded write has had since its headers arrived.
#[derive(Clone)]
pub(super) struct ForwardedArrival {
    write: ForwardedWrite,
    arrival: WriteArrival,
    registration: Arc<RegistrationCell>,
}

impl ForwardedArrival {
    pub(super) fn register_write(
        routing: &Routing,
        name: &NamespaceName,
        write: ForwardedWrite,
        arrival: WriteArrival,
        body_size: u64,
    ) -> Self {
        let forwarded = Self { write, arrival, registration: Arc::default() };
        *forwarded.registration.lock() = Some(forwarded.create_registration(routing, name));
        start_body_monitor(routing, write, body_size, Arc::downgrade(&forwarded.registration));
        forwarded
    }

    /// Call it when the body has arrived. A write that has lost its registration gets another, and is
    /// then checked like one whose headers were delayed.
    pub(super) fn take_registration(
        &self,
        routing: &Routing,
        name: &NamespaceName,
    ) -> ForwardedRegistration {
        let registration = self.registration.lock().take();
        registration.unwrap_or_else(|| self.create_registration(routing, name))
    }

    fn create_registration(
        &self,
        routing: &Routing,
        name: &NamespaceName,
    ) -> ForwardedRegistration {
        let Self { write, arrival, .. } = *self;
        let order = routing.engine.register_write(name, arrival);
        if write.requires_confirmation {
            order.require_confirmation();
        }
        if let Some(age) = write.age {
            let transit_time = routing.runtime.now() - (arrival.arrived_at + age.since_arrival);
            order.record_arrival_error(age.error_max, transit_time);
            order.record_uncertainty(age.uncertainty);
        }
        let _pipeline = routing.register_pipeline(name, write.forwarder, write.pipeline, arrival);
        ForwardedRegistration { order, _pipeline }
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
