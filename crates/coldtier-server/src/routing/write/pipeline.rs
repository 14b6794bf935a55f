//! Keeps the position of pipelined writes, which the HTTP server yields only after the previous
//! response. Without that, later writes would overtake them, and they would be refused.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_cluster::Incarnation;
use coldtier_engine::{NamespaceName, OrderRegistration, WriteArrival, WriteFraming};
use coldtier_runtime::Runtime;
use parking_lot::Mutex;

use crate::routing::Routing;
use crate::routing::forward::PipelineState;

/// The time after a pipelined write within which the next one of its connection is expected.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(1);

/// The node of a client's connection, and its number there.
type ConnectionId = (Incarnation, u64);

/// For each namespace and connection, the position of the writes that may follow the latest one.
#[derive(Default)]
pub(crate) struct Pipelines(Mutex<BTreeMap<(NamespaceName, ConnectionId), Arc<OrderRegistration>>>);

/// Gives up a position [`SUCCESSOR_TIMEOUT`] after it is dropped, unless the next write has taken it.
struct PipelineGuard {
    runtime: Runtime,
    pipelines: Arc<Pipelines>,
    key: (NamespaceName, ConnectionId),
    registration: Weak<OrderRegistration>,
}

/// Makes later writes wait for a write, and for those that follow it in its pipeline.
pub(super) struct WriteRegistration {
    pub(super) order: OrderRegistration,
    _pipeline: Option<PipelineGuard>,
}

impl Routing {
    /// Gives a write from `entry_node` its position. Keep the result until its response.
    pub(super) fn register_write(
        &self,
        name: &NamespaceName,
        entry_node: Incarnation,
        state: Option<PipelineState>,
        arrival: WriteArrival,
    ) -> WriteRegistration {
        let is_pipelined = state.is_some_and(|state| state.is_pipelined);
        let framing = if is_pipelined { WriteFraming::Pipelined } else { WriteFraming::Single };
        let order = self.engine.register_write(name, arrival, framing);
        WriteRegistration {
            order,
            _pipeline: self.register_pipeline(name, entry_node, state, arrival),
        }
    }

    fn register_pipeline(
        &self,
        name: &NamespaceName,
        entry_node: Incarnation,
        state: Option<PipelineState>,
        arrival: WriteArrival,
    ) -> Option<PipelineGuard> {
        let PipelineState { connection_number, is_pipelined } = state?;
        let key = (name.clone(), (entry_node, connection_number));
        if !is_pipelined {
            self.pipelines.0.lock().remove(&key);
            return None;
        }
        let successors =
            Arc::new(self.engine.register_write(name, arrival, WriteFraming::Placeholder));
        let registration = Arc::downgrade(&successors);
        self.pipelines.0.lock().insert(key.clone(), successors);
        let (runtime, pipelines) = (self.runtime.clone(), self.pipelines.clone());
        Some(PipelineGuard { runtime, pipelines, key, registration })
    }
}

impl Drop for PipelineGuard {
    fn drop(&mut self) {
        let (runtime, pipelines) = (self.runtime.clone(), self.pipelines.clone());
        let (key, registration) = (self.key.clone(), self.registration.clone());
        self.runtime.spawn(async move {
            runtime.sleep(SUCCESSOR_TIMEOUT).await;
            let mut table = pipelines.0.lock();
            if registration.strong_count() > 0 {
                table.remove(&key);
            }
        });
    }
}
