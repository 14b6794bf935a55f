//! Commits overlapping writes in their order of arrival, so that a write whose client has left
//! unnoticed cannot overwrite a newer one. See `journal/bugs/loss-8-abandoned-write.md`.

mod ambiguity;
mod footprint;
mod handover;
mod options;
mod wait;

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::model::Id;
use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

pub(crate) use self::footprint::Footprint;
pub use self::options::WriteOptions;
use crate::environment::Environment;
use crate::error::{CommitError, CommitResult};
use crate::head::Head;
use crate::namespace::registry::Registry;
use crate::{EngineError, NamespaceName, Ownership, OwnershipError, Result, WriteArrival};

/// A write may follow a later one that could not know of it, if they arrived within this time and its
/// client is still connected.
const REORDERING_TOLERANCE: Duration = Duration::from_millis(400);

/// A smaller error of an arrival time causes a probe only between overlapping writes.
const UNCERTAINTY_MIN: Duration = Duration::from_millis(25);

/// For this time after an overtaken write was refused, those that overlap it overtake none, so that
/// its retry commits.
const PROTECTION_PERIOD: Duration = Duration::from_secs(120);

/// An applied write is remembered for longer than the deadline of any earlier one.
const RETENTION_PERIOD: Duration = Duration::from_secs(45);
const RETAINED_BYTES_MAX: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// The memory of all [`UncomparedFootprint`]s.
const UNCOMPARED_BYTES_MAX: usize = 32 << 20;

/// The time of arrival, and a number that is unique on this node.
type OrderKey = (Instant, u64);

type OrderTable = Mutex<BTreeMap<NamespaceName, Weak<NamespaceOrder>>>;

/// The node that received a write from its client, which may be this one.
#[async_trait]
pub trait WriteOrigin: Send + Sync {
    /// Returns whether the client's connection acknowledges a probe that is sent after this call.
    async fn confirm_client(&self) -> Result<bool, OwnershipError>;

    /// Returns whether that node now waits for the response for another `extension`.
    async fn extend_deadline(&self, extension: Duration) -> bool;
}

/// Owns the footprints of the latest overtaken writes, oldest first.
#[derive(Default)]
struct RefusedFootprints {
    footprints: VecDeque<Arc<Footprint>>,
    byte_count: usize,
}

impl RefusedFootprints {
    fn retain_footprint(&mut self, footprint: &Arc<Footprint>) -> Weak<Footprint> {
        self.footprints.push_back(footprint.clone());
        self.byte_count += footprint.count_bytes() + ENTRY_OVERHEAD_BYTES;
        while self.byte_count > RETAINED_BYTES_MAX
            && let Some(oldest) = self.footprints.pop_front()
        {
            self.byte_count -= oldest.count_bytes() + ENTRY_OVERHEAD_BYTES;
        }
        Arc::downgrade(footprint)
    }
}

/// The footprint of a forgotten write, kept for earlier writes whose footprints were still unknown.
struct UncomparedFootprint {
    footprint: Arc<Footprint>,
    _permit: OwnedSemaphorePermit,
}

/// A permit is one byte.
struct UncomparedBudget(Arc<Semaphore>);

impl Default for UncomparedBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(UNCOMPARED_BYTES_MAX)))
    }
}

impl UncomparedBudget {
    /// Returns `None` unless the budget has room for `footprint` and `reference_count` references.
    fn retain_footprint(
        &self,
        footprint: &Arc<Footprint>,
        reference_count: usize,
    ) -> Option<Arc<UncomparedFootprint>> {
        let byte_count =
            footprint.count_bytes() + reference_count * size_of::<usize>() + ENTRY_OVERHEAD_BYTES;
        let _permit = self.0.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()?;
        Some(Arc::new(UncomparedFootprint { footprint: footprint.clone(), _permit }))
    }
}

#[derive(Default)]
struct RetainedWrites {
    /// Each applied write with its memory, oldest first.
    writes: VecDeque<(WritePosition, usize)>,
    byte_count: usize,
}

/// Exists while a [`WritePosition`] of the namespace does.
struct NamespaceOrder {
    name: NamespaceName,
    table: Arc<OrderTable>,
    created_at: Instant,
    state: Mutex<OrderState>,
}

#[derive(Default)]
struct OrderState {
    pending: BTreeMap<OrderKey, PendingWrite>,
    applied: BTreeMap<OrderKey, AppliedWrite>,
    /// The keys of `applied`, by [`PendingWrite::latest_arrival`] and their numbers.
    latest_arrivals: BTreeMap<(Instant, u64), OrderKey>,
    /// The latest arrival of a write that was removed from `applied`.
    forgotten_write_at: Instant,
    /// The latest commit of a write that was never in `applied`, such as an earlier owner's.
    untracked_write_at: Instant,
    /// The version up to which these fields cover the writes.
    snapshot_version: u64,
    /// The wall-clock time from which `untracked_write_at` was converted.
    untracked_time_ms: Option<i64>,
    /// The time by which the receipt of that write is later.
    untracked_correction_ms: Option<i64>,
    /// When this node, as the owner, last applied a write.
    applied_at: Instant,
    /// `applied_at` as of this node's last swap, if that has followed `activated_at`. A former owner's
    /// late swap can no longer commit a write from before this time.
    committed_at: Instant,
    /// The start of the latest tenure in which this node has checked a write.
    activated_at: Option<Instant>,
    /// The latest time at which a write with an uncertain arrival may have arrived.
    uncertain_until: Instant,
    protected: Vec<ProtectedWrite>,
    /// The footprint of the latest applied write of a pipeline, which its unread ones may share.
    pipelined_footprint: Weak<Footprint>,
}

/// An overtaken write whose retry is expected.
struct ProtectedWrite {
    /// Overlaps every write if it is unknown or was dropped.
    footprint: Weak<Footprint>,
    expires_at: Instant,
}

#[derive(Default)]
struct PendingWrite {
    /// `None` until the write is bound to a schema.
    footprint: Option<Arc<Footprint>>,
    origin: Option<Arc<dyn WriteOrigin>>,
    routed_at: Instant,
    /// The deadline to which an earlier attempt was extended.
    extended_deadline: Instant,
    is_overtaken: bool,
    /// The forgotten later writes that it must not follow if they overlap it.
    later_footprints: Vec<Arc<UncomparedFootprint>>,
    is_client_confirmed: bool,
    /// Its client had not left before this time: its earliest possible arrival, or its last probe.
    connected_at: Instant,
    /// The latest time at which it may have arrived.
    latest_arrival: Instant,
    /// Its entry node has routed it before the client acknowledged the first probe, or its position is
    /// uncertain.
    requires_confirmation: bool,
    /// It stands for the unread writes of a pipeline.
    is_placeholder: bool,
    /// It has arrived together with such a placeholder.
    is_pipelined: bool,
    /// It stands for a write that this node has returned to its entry node.
    is_returned: bool,
    /// Its preparation outlasts the wait of other writes, so an overlapping one must not overtake it.
    is_protected: bool,
    /// A schema change has invalidated such a preparation, so further ones count as overlapping.
    blocks_schema_changes: bool,
    /// Its body is late, so small writes do not wait for it.
    is_stalled: bool,
    /// While a group applies it, the earlier writes that it has stopped waiting for.
    passed_keys: Option<Vec<OrderKey>>,
    stage: WriteStage,
    wait_policy: WaitPolicy,
    /// The time before its deadline that it keeps for its own commit. Its first wait sets that.
    commit_reserve: Option<Duration>,
    changed: Arc<Notify>,
    /// Notified when a later write waits because `footprint` is `None`.
    footprint_requested: Arc<Notify>,
}

struct AppliedWrite {
    footprint: Arc<Footprint>,
    passed_keys: Vec<OrderKey>,
    latest_arrival: Instant,
    snapshot_version: u64,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) enum WriteStage {
    #[default]
    Preparing,
    Queued,
    /// Its group has applied or refused it.
    Resolved,
}

/// The earlier writes that a write still waits for.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum WaitPolicy {
    #[default]
    AnyUnboundWrite,
    /// Excludes the stalled ones.
    PossibleOverlap,
    KnownOverlap,
    Never,
}

/// The position of a write among those of its namespace.
#[derive(Clone)]
pub struct WritePosition {
    order: Arc<NamespaceOrder>,
    key: OrderKey,
}

/// Makes later overlapping writes wait for a write, until it is dropped.
pub struct OrderRegistration(WritePosition);

impl OrderRegistration {
    /// Returns the value for [`crate::WriteOptions::position`].
    pub fn get_position(&self) -> WritePosition {
        self.0.clone()
    }

    /// Returns [`WriteArrival::arrived_at`].
    pub fn get_arrival_time(&self) -> Instant {
        self.0.key.0
    }

    /// Records that the body of the write is late, unless it has arrived.
    pub fn mark_stalled(&self) {
        self.0.update_write(|write| write.is_stalled = write.origin.is_none());
    }

    /// Makes the write probe its client before its commit. If that fails, it fails with
    /// [`OwnershipError::NotOwner`], so that its entry node may wait longer and send it again.
    pub fn require_confirmation(&self) {
        self.0.update_write(|write| write.requires_confirmation = true);
    }

    /// Records that the arrival time may be off by `uncertainty`. The write, and each one that it may
    /// wrongly precede, then probes its client as after [`Self::require_confirmation`].
    pub fn record_uncertainty(&self, uncertainty: Duration) {
        if uncertainty < UNCERTAINTY_MIN {
            return;
        }
        let WritePosition { order, key } = &self.0;
        let (state, latest_arrival) = (&mut *order.state.lock(), key.0 + uncertainty);
        state.uncertain_until = state.uncertain_until.max(latest_arrival);
        for (_, write) in state.pending.range_mut(*key..(latest_arrival, 0)) {
            (write.requires_confirmation, write.is_client_confirmed) = (true, false);
        }
    }

    /// Records that the body of the write has arrived from `origin`.
    pub fn set_origin(&self, origin: Arc<dyn WriteOrigin>) {
        self.0.update_write(|write| (write.origin, write.is_stalled) = (Some(origin), false));
    }
}

impl Drop for OrderRegistration {
    fn drop(&mut self) {
        // The origin may hold the last reference to the engine, so it is dropped outside the lock.
        let write = self.0.order.state.lock().pending.remove(&self.0.key);
        write.inspect(|write| write.changed.notify_waiters());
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

impl OrderState {
    /// Returns an earlier write that must reach `stage` before the write `key` does.
    fn find_predecessor(&self, key: OrderKey, stage: WriteStage) -> Option<&PendingWrite> {
        let write = self.pending.get(&key)?;
        let predecessor = self.pending.range(..key).rev().find(|(other_key, other)| {
            other.stage < stage
                && match (write.wait_policy, write.overlaps_write(other)) {
                    (_, overlap) if other.is_returned => {
                        overlap != Some(false) && key.0 - other_key.0 > REORDERING_TOLERANCE
                    }
                    (WaitPolicy::Never, _) => false,
                    (_, Some(is_overlapping)) => is_overlapping,
                    (WaitPolicy::AnyUnboundWrite, None) => true,
                    (WaitPolicy::PossibleOverlap, None) => !other.is_stalled,
                    (WaitPolicy::KnownOverlap, None) => {
                        other.is_placeholder && self.overlaps_pipelined_write(write)
                    }
                }
        });
        predecessor.map(|(_, other)| other)
    }

    fn overlaps_pipelined_write(&self, write: &PendingWrite) -> bool {
        let footprints = write.footprint.as_ref().zip(self.pipelined_footprint.upgrade());
        footprints.is_some_and(|(footprint, other)| footprint.overlaps_footprint(&other))
    }

    fn list_unresolved_writes(
        &self,
        key: OrderKey,
    ) -> impl Iterator<Item = (&OrderKey, &PendingWrite)> {
        self.pending.range(..key).filter(|(_, other)| other.stage < WriteStage::Resolved)
    }

    /// Fails if the write `key` must wait. Otherwise records the writes that it overtakes.
    fn admit_write(&mut self, key: OrderKey) -> CommitResult<()> {
        if self.find_predecessor(key, WriteStage::Resolved).is_some() {
            return Err(CommitError::Blocked);
        }
        let write = self.pending.get(&key).ok_or(EngineError::DeadlineExceeded)?;
        let passed = (self.list_unresolved_writes(key))
            .filter(|(_, other)| write.overlaps_write(other) != Some(false));
        let passed_keys = Some(passed.map(|(key, _)| *key).collect());
        self.pending.entry(key).and_modify(|write| write.passed_keys = passed_keys);
        Ok(())
    }

    fn is_overtaken(&self, key: OrderKey, write: &PendingWrite) -> bool {
        write.is_overtaken
            || write.later_footprints.iter().any(|later| write.may_undo_write(&later.footprint))
            || self.untracked_write_at - write.routed_at > REORDERING_TOLERANCE
            || (self.applied.range(key..))
                .any(|(later, other)| other.excludes_write(*later, key, write))
    }

    fn overlaps_protected_write(&self, key: OrderKey, now: Instant) -> bool {
        let Some(write) = self.pending.get(&key) else { return false };
        let mut earlier = self.list_unresolved_writes(key).map(|(_, other)| other);
        earlier.any(|other| other.is_protected && write.overlaps_write(other) != Some(false))
            || self.protected.iter().filter(|other| other.expires_at > now).any(|other| {
                let footprints = write.footprint.as_ref().zip(other.footprint.upgrade());
                footprints.is_none_or(|(footprint, other)| footprint.overlaps_footprint(&other))
            })
    }

    fn remove_applied_write(&mut self, key: OrderKey) -> Option<AppliedWrite> {
        let applied = self.applied.remove(&key)?;
        self.latest_arrivals.remove(&(applied.latest_arrival, key.1));
        Some(applied)
    }

    fn forget_applied_write(&mut self, key: OrderKey, budget: &UncomparedBudget) {
        let Some(applied) = self.remove_applied_write(key) else { return };
        self.forgotten_write_at = self.forgotten_write_at.max(key.0);
        let earlier = self.pending.range_mut(..key);
        let excluded = Vec::from_iter(
            earlier.filter(|(earlier, write)| applied.excludes_write(key, **earlier, write)),
        );
        let retained = budget.retain_footprint(&applied.footprint, excluded.len());
        for (_, write) in excluded {
            match &retained {
                Some(later) if write.footprint.is_none() => {
                    write.later_footprints.push(later.clone());
                }
                _ => write.is_overtaken = true,
            }
        }
    }
}

impl PendingWrite {
    fn may_undo_write(&self, later: &Footprint) -> bool {
        self.footprint.as_ref().is_none_or(|footprint| later.overlaps_footprint(footprint))
    }

    /// Returns `None` if either footprint is unknown.
    fn overlaps_write(&self, earlier: &Self) -> Option<bool> {
        let footprint = self.footprint.as_ref()?;
        Some(
            footprint.overlaps_footprint(earlier.footprint.as_ref()?)
                || (footprint.changes_schema && earlier.blocks_schema_changes),
        )
    }
}

impl AppliedWrite {
    /// Reports whether `earlier` must not follow this write, whose position is `key`.
    fn excludes_write(&self, key: OrderKey, earlier_key: OrderKey, earlier: &PendingWrite) -> bool {
        (key.0 - earlier_key.0 > REORDERING_TOLERANCE || self.passed_keys.contains(&earlier_key))
            && self.may_overlap_write(earlier)
    }

    fn may_overlap_write(&self, earlier: &PendingWrite) -> bool {
        earlier.may_undo_write(&self.footprint)
    }
}

impl WritePosition {
    pub(crate) fn get_key(&self) -> OrderKey {
        self.key
    }

    pub(crate) fn set_footprint(&self, footprint: Footprint) {
        self.update_write(|write| {
            write.footprint = Some(Arc::new(footprint));
            write.blocks_schema_changes = write.is_protected;
        });
    }

    /// Sets the footprint unless the preparation of the write has set it.
    pub(crate) fn initialize_footprint(&self, footprint: Footprint) {
        self.update_write(|write| {
            write.footprint.get_or_insert_with(|| Arc::new(footprint));
        });
    }

    pub(crate) fn is_footprint_unknown(&self) -> bool {
        let state = self.order.state.lock();
        state.pending.get(&self.key).is_some_and(|write| write.footprint.is_none())
    }

    pub(crate) async fn wait_for_footprint_request(&self) {
        let get_notify = |write: &PendingWrite| write.footprint_requested.clone();
        let requested = self.order.state.lock().pending.get(&self.key).map(get_notify);
        if let Some(requested) = requested {
            requested.notified().await;
        }
    }

    /// Makes later overlapping writes fail at the end of their wait, instead of this one.
    pub(crate) fn mark_protected(&self) {
        self.update_write(|write| write.is_protected = true);
    }

    pub(crate) fn set_extended_deadline(&self, deadline: Instant) {
        self.update_write(|write| write.extended_deadline = deadline);
    }

    pub(crate) fn get_origin(&self) -> Option<Arc<dyn WriteOrigin>> {
        self.order.state.lock().pending.get(&self.key)?.origin.clone()
    }

    /// Reports whether an earlier write to the namespace is unresolved.
    pub(crate) fn has_earlier_write(&self) -> bool {
        self.order.state.lock().list_unresolved_writes(self.key).next().is_some()
    }

    /// Reports whether an earlier write may address the rows that the filters of this one match.
    pub(crate) fn needs_matches(&self) -> bool {
        let state = self.order.state.lock();
        let footprint = state.pending.get(&self.key).and_then(|write| write.footprint.as_ref());
        footprint.is_some_and(|footprint| footprint.has_filter())
            && state.list_unresolved_writes(self.key).next().is_some()
    }

    /// Fails if the write must wait because its filters match `ids`. `None` stands for any ids.
    pub(crate) fn check_matches(&self, ids: Option<&[Id]>) -> CommitResult<()> {
        let state = &mut *self.order.state.lock();
        let footprint = state.pending.get(&self.key).and_then(|write| write.footprint.as_ref());
        let Some(footprint) = footprint.filter(|footprint| footprint.has_filter()) else {
            return Ok(());
        };
        footprint.set_matches(ids);
        state.admit_write(self.key)
    }

    /// Forgets that a group has applied the write, since no swap commits that group.
    pub(crate) fn revoke_application(&self) {
        self.revoke_version();
        self.order.state.lock().remove_applied_write(self.key);
    }

    /// Records that the swap of the write may be lost, so that another owner may commit its version.
    pub(crate) fn revoke_version(&self) {
        let state = &mut *self.order.state.lock();
        if let Some(applied) = state.applied.get(&self.key) {
            state.snapshot_version = state.snapshot_version.min(applied.snapshot_version - 1);
        }
    }

    pub(crate) fn set_stage(&self, stage: WriteStage) {
        self.update_write(|write| write.stage = stage);
    }

    fn update_write(&self, update: impl FnOnce(&mut PendingWrite)) {
        if let Some(write) = self.order.state.lock().pending.get_mut(&self.key) {
            update(write);
            write.changed.notify_waiters();
        }
    }

    /// Fails unless the write may be the next one that a group applies to `base`.
    pub(crate) fn check_order(&self, write_order: &WriteOrder, base: &Head) -> CommitResult<()> {
        let state = &mut *self.order.state.lock();
        let activated_at =
            write_order.ownership.get_activation_time(self.order.name.compute_slot());
        if activated_at > state.activated_at {
            (state.activated_at, state.committed_at) = (activated_at, Instant::default());
        }
        let is_untracked = base.log.snapshot_version > state.snapshot_version;
        if is_untracked {
            state.committed_at = Instant::default();
            state.untracked_time_ms = Some(handover::get_write_time_ms(write_order, base));
            state.untracked_correction_ms = handover::compute_correction_ms(base);
            state.snapshot_version = base.log.snapshot_version;
        }
        // The forwarder of a delayed write may have reported a clock since the last conversion.
        if (is_untracked || self.order.created_at - self.key.0 > REORDERING_TOLERANCE)
            && let Some(time_ms) = state.untracked_time_ms
        {
            let written_at =
                self.order.estimate_write_time(write_order, time_ms, state.untracked_correction_ms);
            state.untracked_write_at = state.untracked_write_at.max(written_at);
        }
        self.check_footprint(write_order, state)
    }

    /// Repeats the checks of the order for a write that its group has bound to a newer schema.
    pub(crate) fn check_new_footprint(&self, write_order: &WriteOrder) -> CommitResult<()> {
        let state = &mut *self.order.state.lock();
        self.check_footprint(write_order, state)?;
        match state.needs_confirmation(self.key, Instant::default()) {
            true => Err(CommitError::Blocked),
            false => Ok(()),
        }
    }

    fn check_footprint(
        &self,
        write_order: &WriteOrder,
        state: &mut OrderState,
    ) -> CommitResult<()> {
        let write = state.pending.get(&self.key).ok_or(EngineError::DeadlineExceeded)?;
        if state.is_overtaken(self.key, write) {
            let now = write_order.runtime.now();
            let retain = |footprint| write_order.refused.lock().retain_footprint(footprint);
            let footprint = write.footprint.as_ref().map(retain).unwrap_or_default();
            state.protected.retain(|other| other.expires_at > now);
            state.protected.push(ProtectedWrite { footprint, expires_at: now + PROTECTION_PERIOD });
            return Err(EngineError::WriteOvertaken(self.order.name.clone()).into());
        }
        // A write with an uncertain arrival may have been registered since this one was queued.
        if (write.requires_confirmation || state.has_ambiguous_applied_write(self.key, write))
            && state.needs_confirmation(self.key, Instant::default())
        {
            return Err(CommitError::Blocked);
        }
        state.admit_write(self.key)
    }
}

impl WriteOptions {
    /// Adopts the deadline to which [`crate::Engine::attempt_write`] has extended this write.
    pub fn refresh_deadline(&mut self) {
        if let Some(WritePosition { order, key }) = &self.position
            && let Some(write) = order.state.lock().pending.get(key)
        {
            self.deadline = self.deadline.max(write.extended_deadline);
        }
    }
}

/// The pending and recently applied writes of a node.
pub(crate) struct WriteOrder {
    runtime: Runtime,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    namespaces: Arc<OrderTable>,
    next_number: AtomicU64,
    retained: Mutex<RetainedWrites>,
    refused: Mutex<RefusedFootprints>,
    uncompared_budget: UncomparedBudget,
    /// Limits the memory of footprints that are computed on demand to that of one request.
    pub(crate) early_parse_lock: Arc<tokio::sync::Mutex<()>>,
}

impl WriteOrder {
    pub(crate) fn new(environment: &Environment) -> Arc<Self> {
        Arc::new(Self {
            runtime: environment.runtime.clone(),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            namespaces: Arc::default(),
            next_number: AtomicU64::default(),
            retained: Mutex::default(),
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
    ) -> OrderRegistration {
        let WriteOrder { namespaces, next_number, .. } = self;
        let order = {
            let mut table = namespaces.lock();
            table.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
                let order = Arc::new(NamespaceOrder {
                    name: name.clone(),
                    table: namespaces.clone(),
                    created_at: self.runtime.now(),
                    state: Mutex::default(),
                });
                table.insert(name.clone(), Arc::downgrade(&order));
                order
            })
        };
        let key = (arrival.arrived_at, next_number.fetch_add(1, Ordering::Relaxed));
        let routed_at = arrival.routed_at;
        let mut state = order.state.lock();
        let is_overtaken = state.forgotten_write_at - routed_at > REORDERING_TOLERANCE;
        let requires_confirmation = key.0 < state.uncertain_until;
        let write = PendingWrite {
            routed_at,
            is_overtaken,
            requires_confirmation,
            connected_at: key.0,
            latest_arrival: key.0,
            ..PendingWrite::default()
        };
        state.pending.insert(key, write);
        drop(state);
        OrderRegistration(WritePosition { order, key })
    }

    /// Implements [`crate::Engine::register_unread_writes`].
    pub(crate) fn register_unread_writes(
        &self,
        name: &NamespaceName,
        arrival: WriteArrival,
    ) -> OrderRegistration {
        let registration = self.register_write(name, arrival);
        let WritePosition { order, key } = &registration.0;
        for (other_key, write) in order.state.lock().pending.range_mut((key.0, 0)..=*key) {
            (write.is_placeholder, write.is_pipelined) =
                (write.is_placeholder || other_key == key, true);
        }
        registration
    }

    /// Remembers that this node has replaced `base` with `head`, so that the version of a merge does
    /// not count as an untracked write.
    pub(crate) fn record_committed_version(&self, name: &NamespaceName, base: &Head, head: &Head) {
        let order = self.namespaces.lock().get(name).and_then(Weak::upgrade);
        let Some(mut state) = order.as_ref().map(|order| order.state.lock()) else { return };
        // A merge can also follow a write that no check of the order has seen.
        if state.snapshot_version >= base.log.snapshot_version {
            state.committed_at = state.applied_at;
        }
        if state.snapshot_version == base.log.snapshot_version {
            state.snapshot_version = head.log.snapshot_version;
        }
    }

    /// Remembers that a group has applied the write at `position`, as part of `snapshot_version`.
    pub(crate) fn record_applied_write(&self, position: &WritePosition, snapshot_version: u64) {
        let byte_count = {
            let state = &mut *position.order.state.lock();
            let write = state.pending.get_mut(&position.key);
            let footprint = write.as_ref().and_then(|write| write.footprint.clone());
            let footprint = footprint.unwrap_or_else(|| Arc::new(Footprint::create_global()));
            if write.as_ref().is_some_and(|write| write.is_pipelined) {
                state.pipelined_footprint = Arc::downgrade(&footprint);
            }
            let latest_arrival = write.as_ref().map_or(position.key.0, |w| w.latest_arrival);
            let passed_keys = write.and_then(|write| write.passed_keys.take()).unwrap_or_default();
            let byte_count =
                footprint.count_bytes() + size_of_val(&passed_keys[..]) + ENTRY_OVERHEAD_BYTES;
            let applied = AppliedWrite { footprint, passed_keys, latest_arrival, snapshot_version };
            state.remove_applied_write(position.key);
            state.latest_arrivals.insert((latest_arrival, position.key.1), position.key);
            state.applied.insert(position.key, applied);
            state.applied_at = self.runtime.now();
            state.snapshot_version = snapshot_version;
            byte_count
        };
        let (now, mut retained) = (self.runtime.now(), self.retained.lock());
        retained.writes.push_back((position.clone(), byte_count));
        retained.byte_count += byte_count;
        while let Some((oldest, _)) = retained.writes.front()
            && (retained.byte_count > RETAINED_BYTES_MAX || now - oldest.key.0 > RETENTION_PERIOD)
            && let Some((WritePosition { order, key }, byte_count)) = retained.writes.pop_front()
        {
            retained.byte_count -= byte_count;
            order.state.lock().forget_applied_write(key, &self.uncompared_budget);
        }
    }
}
