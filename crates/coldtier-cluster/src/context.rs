//! The state and the dependencies that a node's tasks share.

use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::Storage;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::forwarded_writes::ForwardedWrites;
use crate::map::{Incarnation, RoutingMap};
use crate::peer::Peers;
use crate::state::State;
use crate::successor::SuccessorCache;
use crate::tasks::coordinator::Inbox;

pub(crate) struct Context {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) format_version_max: u8,
    pub(crate) peers: Peers,
    pub(crate) forwarded_writes: ForwardedWrites,
    pub(crate) state: RwLock<State>,
    /// Signaled after each change of `state`, which includes each lease renewal.
    pub(crate) state_changed: Notify,
    /// Held during a download: a read of more of the map than a poll covers.
    pub(crate) download_lock: tokio::sync::Mutex<()>,
    pub(crate) successors: Mutex<SuccessorCache>,
    pub(crate) inbox: Mutex<Inbox>,
    pub(crate) inbox_changed: Notify,
}

impl Context {
    pub(crate) fn get_map(&self) -> Arc<RoutingMap> {
        self.state.read().map.clone()
    }

    pub(crate) fn get_incarnation(&self) -> Incarnation {
        self.state.read().identity.incarnation
    }

    pub(crate) fn update_state(&self, update: impl FnOnce(&mut State, Instant)) {
        update(&mut self.state.write(), self.runtime.now());
        self.state_changed.notify_waiters();
    }

    /// Evaluates `select` now and after each state change until it returns a value.
    pub(crate) async fn wait_for<T>(&self, select: impl Fn(&State, Instant) -> Option<T>) -> T {
        loop {
            let changed = self.state_changed.notified();
            if let Some(value) = select(&self.state.read(), self.runtime.now()) {
                return value;
            }
            changed.await;
        }
    }

    pub(crate) async fn wait_until(&self, condition: impl Fn(&State, Instant) -> bool) {
        self.wait_for(|state, now| condition(state, now).then_some(())).await;
    }

    /// Starts a map read if this node has not seen `epoch`.
    pub(crate) fn request_epoch(&self, epoch: u64) {
        if self.state.read().map.epoch < epoch {
            self.update_state(|state, _| state.requested_epoch = state.requested_epoch.max(epoch));
        }
    }

    /// Returns whether this node has seen `epoch` by `deadline`.
    pub(crate) async fn refresh_map(&self, epoch: u64, deadline: Instant) -> bool {
        self.request_epoch(epoch);
        let refreshed = self.wait_until(|state, _| state.map.epoch >= epoch);
        self.runtime.run_until(deadline, refreshed).await.is_ok()
    }
}
