//! Keeps a write whose client has given up from overwriting a newer one. `state` has the rules and
//! their proof, and this module supplies their times, waits and messages. See
//! `journal/write-ordering.md`.

mod binding;
mod options;
mod position;
mod retained;
mod state;
mod wait;
mod write_set;

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

pub(crate) use self::binding::bind_rows;
pub use self::options::WriteOptions;
use self::position::{NamespaceOrder, OrderTable, WriteContext};
pub use self::position::{OrderRegistration, WriteOrigin, WritePosition};
use self::retained::{RETAINED_BYTES_MAX, RefusedWriteSets, UncomparedBudget, count_entry_bytes};
use self::state::Verdict;
pub use self::state::{ClientProof, REORDERING_TOLERANCE, WriteArrival, WriteFraming};
pub(crate) use self::state::{OrderKey, WriteStage};
pub(crate) use self::write_set::WriteSet;
use crate::environment::Environment;
use crate::error::{CommitError, CommitResult};
use crate::head::Head;
use crate::namespace::registry::Registry;
use crate::{EngineError, NamespaceName, Ownership, Result};

/// An applied write is remembered for longer than the deadline of any earlier one.
const RETENTION_PERIOD: Duration = Duration::from_secs(45);

/// Later writes wait this long for the answer to a challenge.
const CONFIRMATION_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest wait of a returned write for a swap. The next ownership term waits longer for that swap.
const SWAP_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest wait for the history of a former owner.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct AppliedWrites {
    /// Each with its memory, oldest first.
    writes: VecDeque<(WritePosition, usize)>,
    byte_count: usize,
    /// The latest arrival of one that was removed.
    forgotten_arrival: Instant,
}

/// The pending and recently applied writes of a node.
pub(crate) struct WriteOrder {
    runtime: Runtime,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    namespaces: Arc<OrderTable>,
    applied: Mutex<AppliedWrites>,
    refused: Mutex<RefusedWriteSets>,
    uncompared_budget: UncomparedBudget,
    /// Limits the memory of write sets that are computed on demand to that of one request.
    pub(crate) early_parse_lock: Arc<tokio::sync::Mutex<()>>,
}

impl WriteOrder {
    pub(crate) fn new(environment: &Environment) -> Arc<Self> {
        Arc::new(Self {
            runtime: environment.runtime.clone(),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            namespaces: Arc::default(),
            applied: Mutex::default(),
            refused: Mutex::default(),
            uncompared_budget: UncomparedBudget::default(),
            early_parse_lock: Arc::default(),
        })
    }

    /// Implements [`crate::Engine::register_write`].
    pub(crate) fn register_write(
        &self,
        name: &NamespaceName,
        arrival: WriteArrival,
        framing: WriteFraming,
    ) -> OrderRegistration {
        let inherited_arrival = self.applied.lock().forgotten_arrival;
        let order = {
            let mut table = self.namespaces.lock();
            table.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
                let order = Arc::new(NamespaceOrder {
                    name: name.clone(),
                    table: self.namespaces.clone(),
                    inherited_arrival,
                    locked: Mutex::default(),
                });
                table.insert(name.clone(), Arc::downgrade(&order));
                order
            })
        };
        let mut locked = order.locked.lock();
        let key = locked.state.register_write(arrival, framing);
        locked.contexts.insert(key, WriteContext::default());
        drop(locked);
        OrderRegistration(WritePosition { order, key })
    }

    /// Records the head that the preparation of the write with `options` has loaded.
    pub(crate) fn observe_head(&self, options: &WriteOptions, head: &Head) {
        let version = head.log.snapshot_version;
        options.position.iter().for_each(|position| self.observe_version(&position.order, version));
    }

    /// Implements [`crate::Engine::get_leased_version`].
    pub(crate) fn get_leased_version(&self, name: &NamespaceName) -> Option<u64> {
        self.ownership.get_activation_time(name.compute_slot())?;
        Some(self.registry.open_namespace(name).get_cached_head().stored.head.log.snapshot_version)
    }

    fn observe_version(&self, order: &NamespaceOrder, snapshot_version: u64) {
        // The writes of other owners precede this ownership term.
        let succeeded_at = self.ownership.get_succession_time(order.name.compute_slot());
        let arrival =
            succeeded_at.unwrap_or_else(|| self.runtime.now()).max(order.inherited_arrival);
        order.locked.lock().state.observe_version(snapshot_version, arrival);
    }

    /// Challenges the client of the write with `options`, unless its confirmation is still valid.
    /// `cached_version` may be stale, which only invalidates the answer.
    pub(crate) async fn confirm_client(
        &self,
        options: &WriteOptions,
        cached_version: u64,
    ) -> Result<()> {
        let Some(position) = &options.position else { return Ok(()) };
        self.observe_version(&position.order, cached_version);
        if !position.update_state(|state, key| state.issue_challenge(key)) {
            return Ok(());
        }
        let proof = match position.get_origin() {
            Some(origin) => {
                let mut answer = origin.confirm_client();
                let overdue_at =
                    options.deadline.min(self.runtime.now() + CONFIRMATION_WAIT_TIMEOUT);
                match self.runtime.run_until(overdue_at, &mut answer).await {
                    Ok(answer) => answer?,
                    Err(_) => {
                        position.update_state(|state, key| state.mark_overdue(key));
                        self.runtime.run_until(options.deadline, answer).await??
                    }
                }
            }
            // The caller of the engine is the client.
            None => Some(ClientProof::Acknowledgement(WriteArrival::new(position.key.time))),
        };
        let proof =
            proof.ok_or_else(|| EngineError::WriteSuperseded(position.order.name.clone()))?;
        position.update_state(|state, key| state.record_proof(key, proof));
        if position.order.locked.lock().state.needs_history(position.key) {
            Box::pin(self.load_history(position, options.deadline)).await;
        }
        Ok(())
    }

    /// Compares the write at `position` with the commits of the namespace's former owner.
    async fn load_history(&self, WritePosition { order, key }: &WritePosition, deadline: Instant) {
        let now = self.runtime.now();
        let age = now - order.locked.lock().state.get_arrival_time(*key);
        let deadline = deadline.min(now + HISTORY_TIMEOUT);
        if let Some(bytes) = self.ownership.request_order_history(&order.name, age, deadline).await
            && let Ok(history) = postcard::from_bytes(&bytes)
        {
            order.locked.lock().state.apply_history(*key, &history, self.runtime.now());
        }
    }

    /// Implements [`crate::Engine::export_order_history`].
    pub(crate) fn export_history(&self, name: &NamespaceName, age: Duration) -> Option<Bytes> {
        let order = self.namespaces.lock().get(name).and_then(Weak::upgrade)?;
        let history = order.locked.lock().state.export_history(age, self.runtime.now());
        postcard::to_stdvec(&history).ok().map(Bytes::from)
    }

    /// Fails unless the write at `position` may be the next one that a group applies to `base`.
    pub(crate) fn check_order(&self, position: &WritePosition, base: &Head) -> CommitResult<()> {
        self.observe_version(&position.order, base.log.snapshot_version);
        self.check_write_set(position)
    }

    /// Repeats [`Self::check_order`] for a write that its group has bound to a newer schema.
    pub(crate) fn check_write_set(&self, position: &WritePosition) -> CommitResult<()> {
        let WritePosition { order, key } = position;
        let state = &mut order.locked.lock().state;
        match state.admit_write(*key).ok_or(EngineError::DeadlineExceeded)? {
            Verdict::Admitted => Ok(()),
            Verdict::Blocked | Verdict::Unconfirmed => Err(CommitError::Blocked),
            Verdict::Superseded => {
                let retain = |write_set| self.refused.lock().retain_write_set(write_set);
                let write_set = state.get_write_set(*key).map(retain).unwrap_or_default();
                state.expect_retry(write_set, self.runtime.now());
                Err(EngineError::WriteSuperseded(order.name.clone()).into())
            }
        }
    }

    /// Remembers that a group has applied the write at `position`, as part of `snapshot_version`.
    pub(crate) fn record_applied_write(&self, position: &WritePosition, snapshot_version: u64) {
        let write_set =
            position.order.locked.lock().state.record_application(position.key, snapshot_version);
        let (now, byte_count) = (self.runtime.now(), count_entry_bytes(&write_set));
        let mut applied = self.applied.lock();
        applied.writes.push_back((position.clone(), byte_count));
        applied.byte_count += byte_count;
        while let Some((oldest, _)) = applied.writes.front()
            && (applied.byte_count > RETAINED_BYTES_MAX || now - oldest.key.time > RETENTION_PERIOD)
            && let Some((WritePosition { order, key }, byte_count)) = applied.writes.pop_front()
        {
            applied.byte_count -= byte_count;
            applied.forgotten_arrival = applied.forgotten_arrival.max(key.time);
            order.locked.lock().state.forget_application(key, |write_set, reference_count| {
                self.uncompared_budget.retain_write_set(write_set, reference_count)
            });
        }
    }

    /// Remembers that this node has replaced `base` with `head`.
    pub(crate) fn record_committed_version(&self, name: &NamespaceName, base: &Head, head: &Head) {
        let Some(order) = self.namespaces.lock().get(name).and_then(Weak::upgrade) else { return };
        order
            .locked
            .lock()
            .state
            .record_commit(base.log.snapshot_version, head.log.snapshot_version);
    }

    /// Implements [`crate::Engine::wait_for_pending_swap`].
    pub(crate) async fn wait_for_pending_swap(
        &self,
        registration: &OrderRegistration,
        deadline: Instant,
    ) {
        let position = &registration.0;
        if position.order.locked.lock().state.has_swap_in_flight() {
            let extended_deadline = position.access_context(|context| context.extended_deadline);
            let deadline = deadline.max(extended_deadline.unwrap_or_default());
            let deadline = deadline.min(self.runtime.now() + SWAP_WAIT_TIMEOUT);
            let namespace = self.registry.open_namespace(&position.order.name);
            drop(self.runtime.run_until(deadline, namespace.commit_lock.lock()).await);
        }
    }
}

impl OrderRegistration {
    /// Fails if this node has applied a newer write that this one could undo on another owner.
    /// Otherwise returns a [`WriteArrival::checked_version`] for that owner.
    pub fn check_handover(&self) -> Result<u64> {
        let WritePosition { order, key } = &self.0;
        let state = &order.locked.lock().state;
        match state.is_superseded(*key) {
            // The next owner learns its rows, and compares them with this node's history.
            true if state.get_write_set(*key).is_none() => Ok(0),
            true => Err(EngineError::WriteSuperseded(order.name.clone())),
            false => Ok(state.get_checked_version(*key).unwrap_or_default()),
        }
    }
}
