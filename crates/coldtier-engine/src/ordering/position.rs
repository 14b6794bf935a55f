//! The handles through which a write drives the [`OrderState`] of its namespace.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::model::Id;
use coldtier_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::WriteSet;
use super::state::{ClientProof, OrderKey, OrderState, Verdict, WriteStage};
use crate::error::{CommitError, CommitResult};
use crate::{NamespaceName, OwnershipError};

pub(super) type OrderTable = Mutex<BTreeMap<NamespaceName, Weak<NamespaceOrder>>>;

/// The node that received a write from its client, which may be this one.
#[async_trait]
pub trait WriteOrigin: Send + Sync {
    /// Returns a proof that the client has waited at some time after this call, or `None` if there
    /// will be none.
    async fn confirm_client(&self) -> Result<Option<ClientProof>, OwnershipError>;

    /// Returns whether that node now waits for the response for another `extension`.
    async fn extend_deadline(&self, extension: Duration) -> bool;
}

/// Exists while a [`WritePosition`] of the namespace does.
pub(super) struct NamespaceOrder {
    pub(super) name: NamespaceName,
    pub(super) table: Arc<OrderTable>,
    /// Every write of this node that an earlier order of the namespace has applied arrived by then.
    pub(super) inherited_arrival: Instant,
    pub(super) locked: Mutex<LockedOrder>,
}

#[derive(Default)]
pub(super) struct LockedOrder {
    pub(super) state: OrderState,
    /// One for each pending write of `state`.
    pub(super) contexts: BTreeMap<OrderKey, WriteContext>,
}

/// What the tasks of a pending write share, besides its state.
#[derive(Default)]
pub(super) struct WriteContext {
    pub(super) origin: Option<Arc<dyn WriteOrigin>>,
    /// The deadline to which an earlier attempt was extended.
    pub(super) extended_deadline: Instant,
    /// The time before its deadline that it keeps for its own commit. Its first wait sets that.
    pub(super) commit_reserve: Option<Duration>,
    pub(super) changed: Arc<Notify>,
    /// Notified when a later write waits because its write set is unknown.
    pub(super) write_set_requested: Arc<Notify>,
    /// Another node is computing its write set.
    pub(super) is_delegated: bool,
}

/// The position of a write among those of its namespace.
#[derive(Clone)]
pub struct WritePosition {
    pub(super) order: Arc<NamespaceOrder>,
    pub(super) key: OrderKey,
}

/// Makes later overlapping writes wait for a write, until it is dropped.
pub struct OrderRegistration(pub(super) WritePosition);

impl OrderRegistration {
    /// Returns the value for [`crate::WriteOptions::position`].
    pub fn get_position(&self) -> WritePosition {
        self.0.clone()
    }

    /// Returns the best estimate of [`crate::WriteArrival::arrived_at`].
    pub fn get_arrival_time(&self) -> Instant {
        self.0.order.locked.lock().state.get_arrival_time(self.0.key)
    }

    /// Records that the body of the write is late. Call it only before [`Self::set_origin`].
    pub fn mark_stalled(&self) {
        self.0.set_stage(WriteStage::Stalled);
    }

    /// Records that the body of the write has arrived from `origin`.
    pub fn set_origin(&self, origin: Arc<dyn WriteOrigin>) {
        self.0.access_context(|context| context.origin = Some(origin));
        self.0.set_stage(WriteStage::Preparing);
    }
}

impl Drop for OrderRegistration {
    fn drop(&mut self) {
        let mut locked = self.0.order.locked.lock();
        locked.state.remove_write(self.0.key);
        let context = locked.contexts.remove(&self.0.key);
        // The origin may hold the last reference to the engine, so it is dropped outside the lock.
        drop(locked);
        context.inspect(|context| context.changed.notify_waiters());
    }
}

impl Drop for NamespaceOrder {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        if table.get(&self.name).is_some_and(|order| order.strong_count() == 0) {
            table.remove(&self.name);
        }
    }
}

impl WritePosition {
    /// Runs `transition`, and wakes the writes that wait for this one.
    pub(super) fn update_state<T>(
        &self,
        transition: impl FnOnce(&mut OrderState, OrderKey) -> T,
    ) -> T {
        let locked = &mut *self.order.locked.lock();
        let output = transition(&mut locked.state, self.key);
        locked.contexts.get(&self.key).inspect(|context| context.changed.notify_waiters());
        output
    }

    pub(super) fn access_context<T>(
        &self,
        access: impl FnOnce(&mut WriteContext) -> T,
    ) -> Option<T> {
        self.order.locked.lock().contexts.get_mut(&self.key).map(access)
    }

    pub(crate) fn get_key(&self) -> OrderKey {
        self.key
    }

    pub(crate) fn set_stage(&self, stage: WriteStage) {
        self.update_state(|state, key| state.set_stage(key, stage));
    }

    pub(crate) fn set_write_set(&self, write_set: WriteSet) {
        self.update_state(|state, key| state.set_write_set(key, write_set));
    }

    /// Sets the write set unless the preparation of the write has set it.
    pub(crate) fn initialize_write_set(&self, write_set: WriteSet) {
        self.update_state(|state, key| {
            if state.get_write_set(key).is_none() {
                state.set_write_set(key, write_set);
            }
        });
    }

    /// While it is set, later bulk writes wait for the write set instead of requesting it.
    pub(crate) fn set_delegated(&self, is_delegated: bool) {
        self.access_context(|context| {
            context.is_delegated = is_delegated;
            context.changed.notify_waiters();
        });
    }

    pub(crate) fn is_write_set_unknown(&self) -> bool {
        let locked = self.order.locked.lock();
        locked.contexts.contains_key(&self.key) && locked.state.get_write_set(self.key).is_none()
    }

    pub(crate) async fn wait_for_write_set_request(&self) {
        if let Some(requested) = self.access_context(|context| context.write_set_requested.clone())
        {
            requested.notified().await;
        }
    }

    /// Makes later overlapping writes fail at the end of their wait, instead of passing this one.
    pub(crate) fn mark_protected(&self) {
        self.update_state(OrderState::protect_write);
    }

    pub(crate) fn set_extended_deadline(&self, deadline: Instant) {
        self.access_context(|context| context.extended_deadline = deadline);
    }

    pub(crate) fn get_origin(&self) -> Option<Arc<dyn WriteOrigin>> {
        self.access_context(|context| context.origin.clone())?
    }

    /// Lets later writes pass a request that changes no row, and that no group applies.
    pub(crate) fn mark_unordered(&self) {
        self.set_write_set(WriteSet::default());
        self.set_stage(WriteStage::Resolved);
    }

    /// Reports whether an earlier write to the namespace is unresolved.
    pub(crate) fn has_earlier_write(&self) -> bool {
        self.order.locked.lock().state.has_earlier_write(self.key)
    }

    /// Reports whether an earlier write may address the rows that the filters of this one match.
    pub(crate) fn needs_matches(&self) -> bool {
        self.has_filter() && self.has_earlier_write()
    }

    pub(crate) fn has_filter(&self) -> bool {
        let state = &self.order.locked.lock().state;
        state.get_write_set(self.key).is_some_and(|write_set| write_set.has_filter())
    }

    /// Fails if the write must wait because its filters match `ids`. `None` stands for any ids.
    pub(crate) fn check_matches(&self, ids: Option<&[Id]>) -> CommitResult<()> {
        let state = &mut self.order.locked.lock().state;
        let write_set = state.get_write_set(self.key).filter(|write_set| write_set.has_filter());
        let Some(write_set) = write_set else { return Ok(()) };
        write_set.set_matches(ids);
        match state.admit_write(self.key) {
            Some(Verdict::Admitted) => Ok(()),
            _ => Err(CommitError::Blocked),
        }
    }

    /// Forgets that a group has applied the write, since no swap commits that group.
    pub(crate) fn revoke_application(&self) {
        self.order.locked.lock().state.revoke_application(self.key);
    }

    /// Records that the swap of the write may be lost, so that another owner may commit its version.
    pub(crate) fn revoke_version(&self) {
        self.order.locked.lock().state.revoke_version();
    }
}
