//! This node's view of the cluster, which its components share.

mod proven_peers;
mod state;

use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::map::{Incarnation, Member, RoutingMap};

pub use state::WriteRefusal;
pub(crate) use state::{Phase, ProcessStart, ViewState};

/// A [`ViewState`] whose changes can be awaited. Its lock precedes every other lock of this crate.
pub(crate) struct View {
    runtime: Runtime,
    state: RwLock<ViewState>,
    /// Signaled after each change of `state`, which includes each lease renewal.
    state_changed: Notify,
}

impl View {
    pub(crate) fn new(runtime: Runtime, identity: Member, map: RoutingMap) -> Self {
        let state = RwLock::new(ViewState::new(identity, map, runtime.now()));
        Self { runtime, state, state_changed: Notify::new() }
    }

    pub(crate) fn read_state(&self) -> RwLockReadGuard<'_, ViewState> {
        self.state.read()
    }

    /// Unlike [`Self::update_state`], wakes no task.
    pub(crate) fn write_state(&self) -> RwLockWriteGuard<'_, ViewState> {
        self.state.write()
    }

    /// Makes every waiting task evaluate its condition again.
    pub(crate) fn notify_change(&self) {
        self.state_changed.notify_waiters();
    }

    /// Completes at the first change after this call, even if it precedes the first poll.
    pub(crate) fn wait_for_change(&self) -> Notified<'_> {
        self.state_changed.notified()
    }

    pub(crate) fn get_map(&self) -> Arc<RoutingMap> {
        self.state.read().map.clone()
    }

    pub(crate) fn get_incarnation(&self) -> Incarnation {
        self.state.read().identity.incarnation
    }

    pub(crate) fn update_state(&self, update: impl FnOnce(&mut ViewState, Instant)) {
        update(&mut self.state.write(), self.runtime.now());
        self.state_changed.notify_waiters();
    }

    /// Evaluates `select` now and after each state change until it returns a value.
    pub(crate) async fn wait_for<T>(&self, select: impl Fn(&ViewState, Instant) -> Option<T>) -> T {
        loop {
            let changed = self.state_changed.notified();
            if let Some(value) = select(&self.state.read(), self.runtime.now()) {
                return value;
            }
            changed.await;
        }
    }

    pub(crate) async fn wait_until(&self, condition: impl Fn(&ViewState, Instant) -> bool) {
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
