//! The order of one namespace's writes, as a state machine without I/O and without clock reads.
//!
//! **Safety.** Registrations, challenges and commits with unknown write sets take their numbers from
//! one counter. The owner issues a challenge, and the client's answer proves that it still waited
//! after that. So every write that was sent after the client gave up has a higher number than the
//! challenge. A write commits only if no overlapping or unknown write with such a number has.
//! Otherwise it needs a new challenge. The rule uses neither a time nor a lease: a commit of another
//! owner is an unknown write, which the snapshot version of the head reveals.
//!
//! **Progress.** Overlapping writes wait for each other in their order of arrival, so a second
//! challenge is rare.
//!
//! **Proxies.** A proxy answers a TCP probe in place of its client. So a write with only that proof
//! is also refused if an overlapping one that arrived over [`REORDERING_TOLERANCE`] later has
//! committed. Only this best effort uses times, and all are on the owner's monotonic clock.

mod history;
#[cfg(test)]
mod model_tests;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_runtime::Instant;

use super::WriteSet;
use super::retained::RetainedWriteSet;

/// Overlapping writes that arrive within this time may commit in either order.
pub const REORDERING_TOLERANCE: Duration = Duration::from_millis(400);

/// For this time after a superseded write was refused, those that overlap it pass no earlier write,
/// so that its retry commits.
const PROTECTION_PERIOD: Duration = Duration::from_secs(120);

/// Sorts the writes of a namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OrderKey {
    /// The arrival, or up to [`REORDERING_TOLERANCE`] later.
    pub(crate) time: Instant,
    /// The number of the registration.
    pub(crate) number: u64,
}

/// When the cluster received a write.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteArrival {
    /// The arrival of its body at the first node, on this node's clock.
    pub arrived_at: Instant,
    /// No version up to this one has a newer write that it could undo.
    pub checked_version: u64,
}

impl WriteArrival {
    /// Returns the arrival of a write that no node has checked.
    pub fn new(arrived_at: Instant) -> Self {
        Self { arrived_at, checked_version: 0 }
    }
}

/// How a write has reached its entry node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteFraming {
    /// After the previous response of its connection.
    #[default]
    Single,
    /// Before that response.
    Pipelined,
    /// It stands for the unread writes of a pipeline.
    Placeholder,
}

/// The answer to a challenge.
#[derive(Clone, Copy, Debug)]
pub enum ClientProof {
    /// The client has sent a request with a nonce that was generated after the challenge.
    Nonce,
    /// The TCP peer of the entry node has acknowledged bytes that were sent after the challenge.
    Acknowledgement(WriteArrival),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub(crate) enum WriteStage {
    /// Its body is late, so small writes do not wait for it.
    Stalled,
    #[default]
    Preparing,
    Queued,
    /// Its group has applied or refused it.
    Resolved,
}

/// The earlier writes that a write still waits for.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(super) enum WaitPolicy {
    #[default]
    AnyUnboundWrite,
    /// Excludes the stalled ones.
    PossibleOverlap,
    KnownOverlap,
    Never,
}

/// Whether a group may apply a write now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Admitted,
    /// It must wait for an earlier write.
    Blocked,
    /// It needs a new challenge.
    Unconfirmed,
    /// It must be refused.
    Superseded,
}

#[derive(Clone, Copy, Default)]
enum Confirmation {
    #[default]
    Missing,
    Requested {
        challenge: u64,
    },
    /// The answer is late, so no write waits for this one.
    Overdue {
        challenge: u64,
    },
    Received {
        challenge: u64,
        proof: ClientProof,
    },
}

/// The later writes that fail at the end of their wait, instead of passing a write.
#[derive(Clone, Copy, Default, PartialEq)]
enum Protection {
    #[default]
    None,
    /// Its preparation outlasts the wait of other writes.
    OverlappingWrites,
    /// A schema change has invalidated such a preparation, so further ones count as overlapping.
    SchemaChanges,
}

/// Upper bounds for commits whose write sets are unknown.
#[derive(Clone, Copy, Default)]
struct UnknownWrites {
    snapshot_version: u64,
    arrived_at: Instant,
}

/// The forgotten writes that supersede a pending one if they overlap it.
enum ForgottenWrites {
    Listed(Vec<Arc<RetainedWriteSet>>),
    Overlapping,
}

struct PendingWrite {
    /// Its proof lowers the time to a lower bound, by which it is compared with newer writes.
    arrival: WriteArrival,
    /// An upper bound, by which older writes are compared with it.
    latest_arrival: Instant,
    framing: WriteFraming,
    /// `None` until the write is bound to a schema.
    write_set: Option<Arc<WriteSet>>,
    stage: WriteStage,
    confirmation: Confirmation,
    wait_policy: WaitPolicy,
    protection: Protection,
    /// The number at which a group last admitted it.
    admission_number: u64,
    /// The number since which it is unresolved. Only a write that was admitted later has passed it.
    unresolved_since: u64,
    /// The writes that were forgotten before its registration, and those since.
    forgotten_earlier: UnknownWrites,
    forgotten_later: ForgottenWrites,
}

struct AppliedWrite {
    write_set: Arc<WriteSet>,
    arrived_at: Instant,
    admission_number: u64,
    snapshot_version: u64,
}

/// A refused write whose retry is expected.
struct ExpectedRetry {
    /// Overlaps every write if it is unknown or was dropped.
    write_set: Weak<WriteSet>,
    expires_at: Instant,
}

/// The pending and recently applied writes of a namespace.
#[derive(Default)]
pub(super) struct OrderState {
    last_number: u64,
    pending: BTreeMap<OrderKey, PendingWrite>,
    applied: BTreeMap<OrderKey, AppliedWrite>,
    /// The keys of `applied`, by their numbers.
    applied_keys: BTreeMap<u64, OrderKey>,
    /// The highest number of a commit that is not in `applied`.
    unknown_number: u64,
    /// The commits that were never in `applied`, and those that were removed from it.
    untracked: UnknownWrites,
    forgotten: UnknownWrites,
    /// These fields cover every commit up to this version.
    committed_version: u64,
    /// The version of the swap that carries the latest applied write, until its outcome.
    uncommitted_version: Option<u64>,
    expected_retries: Vec<ExpectedRetry>,
    /// The write set of the latest applied write of a pipeline, which its unread ones may share.
    pipelined_write_set: Weak<WriteSet>,
}

impl UnknownWrites {
    fn extend_bounds(&mut self, snapshot_version: u64, arrived_at: Instant) {
        self.snapshot_version = self.snapshot_version.max(snapshot_version);
        self.arrived_at = self.arrived_at.max(arrived_at);
    }

    fn may_supersede_write(self, arrival: WriteArrival) -> bool {
        self.snapshot_version > arrival.checked_version
            && self.arrived_at - arrival.arrived_at > REORDERING_TOLERANCE
    }
}

impl PendingWrite {
    fn may_undo_write(&self, later: &WriteSet) -> bool {
        self.write_set.as_ref().is_none_or(|write_set| later.overlaps_write_set(write_set))
    }

    /// Returns `None` if either write set is unknown.
    fn overlaps_write(&self, earlier: &Self) -> Option<bool> {
        let write_set = self.write_set.as_ref()?;
        Some(
            write_set.overlaps_write_set(earlier.write_set.as_ref()?)
                || (write_set.changes_schema && earlier.protection == Protection::SchemaChanges),
        )
    }

    /// Reports whether `later`, at `later_key`, arrived long after this write or stopped waiting for
    /// it, and may overlap it.
    fn is_superseded_by(&self, key: OrderKey, later_key: OrderKey, later: &AppliedWrite) -> bool {
        let WriteArrival { arrived_at, checked_version } = self.arrival;
        // The highest version stands for an entry node that has checked none.
        let is_checked = (later.snapshot_version..u64::MAX).contains(&checked_version);
        ((later.arrived_at - arrived_at > REORDERING_TOLERANCE && !is_checked)
            || (later_key > key && later.admission_number > self.unresolved_since))
            && self.may_undo_write(&later.write_set)
    }
}

/// The transitions and queries on which safety depends.
impl OrderState {
    fn generate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub(super) fn register_write(
        &mut self,
        arrival: WriteArrival,
        framing: WriteFraming,
    ) -> OrderKey {
        let key = OrderKey {
            time: self.select_key_time(arrival.arrived_at, framing),
            number: self.generate_number(),
        };
        let write = PendingWrite {
            arrival,
            latest_arrival: arrival.arrived_at,
            framing,
            write_set: None,
            stage: WriteStage::default(),
            confirmation: Confirmation::default(),
            wait_policy: WaitPolicy::default(),
            protection: Protection::default(),
            admission_number: 0,
            unresolved_since: key.number,
            forgotten_earlier: self.forgotten,
            forgotten_later: ForgottenWrites::Listed(Vec::new()),
        };
        self.pending.insert(key, write);
        key
    }

    pub(super) fn remove_write(&mut self, key: OrderKey) {
        self.pending.remove(&key);
    }

    /// Records a head with `snapshot_version`. Any of its writes that this state has not applied had
    /// arrived by `untracked_arrival`.
    pub(super) fn observe_version(&mut self, snapshot_version: u64, untracked_arrival: Instant) {
        if snapshot_version > self.committed_version
            && self.uncommitted_version != Some(snapshot_version)
        {
            self.unknown_number = self.generate_number();
            self.untracked.extend_bounds(snapshot_version, untracked_arrival);
            self.committed_version = snapshot_version;
        }
    }

    /// Issues a challenge and returns true, unless the write has a valid confirmation.
    pub(super) fn issue_challenge(&mut self, key: OrderKey) -> bool {
        if self.pending.get(&key).is_none_or(|write| self.is_confirmed(write)) {
            return false;
        }
        let challenge = self.generate_number();
        self.update_write(key, |write| write.confirmation = Confirmation::Requested { challenge });
        true
    }

    /// Records the answer to the latest challenge of the write.
    pub(super) fn record_proof(&mut self, key: OrderKey, proof: ClientProof) {
        self.update_write(key, |write| {
            if let Confirmation::Requested { challenge } | Confirmation::Overdue { challenge } =
                write.confirmation
            {
                write.confirmation = Confirmation::Received { challenge, proof };
            }
            if let ClientProof::Acknowledgement(reported) = proof {
                let WriteArrival { arrived_at, checked_version } = &mut write.arrival;
                *arrived_at = reported.arrived_at.min(*arrived_at);
                *checked_version = reported.checked_version.max(*checked_version);
            }
        });
    }

    fn is_confirmed(&self, write: &PendingWrite) -> bool {
        let Confirmation::Received { challenge, .. } = write.confirmation else { return false };
        let mut later_keys = self.applied_keys.range(challenge..).map(|(_, key)| key);
        self.unknown_number < challenge
            && !later_keys.any(|key| write.may_undo_write(&self.applied[key].write_set))
    }

    /// Decides whether the write may be the next one that a group applies to the latest observed
    /// head. Returns `None` if it is not registered.
    pub(super) fn admit_write(&mut self, key: OrderKey) -> Option<Verdict> {
        let write = self.pending.get(&key)?;
        let is_best_effort = matches!(
            write.confirmation,
            Confirmation::Received { proof: ClientProof::Acknowledgement(_), .. }
        );
        Some(
            if is_best_effort && (self.is_superseded(key) || self.may_follow_unknown_write(write)) {
                Verdict::Superseded
            } else if !self.is_confirmed(write) {
                Verdict::Unconfirmed
            } else if self.find_predecessor(key, WriteStage::Resolved).is_some() {
                Verdict::Blocked
            } else {
                let number = self.generate_number();
                self.update_write(key, |write| write.admission_number = number);
                Verdict::Admitted
            },
        )
    }

    /// Records that a group has applied the write as part of `snapshot_version`. Returns its write set.
    pub(super) fn record_application(
        &mut self,
        key: OrderKey,
        snapshot_version: u64,
    ) -> Arc<WriteSet> {
        let write = self.pending.get(&key);
        let write_set = write.and_then(|write| write.write_set.clone());
        let write_set = write_set.unwrap_or_else(|| Arc::new(WriteSet::create_global()));
        if write.is_some_and(|write| write.framing == WriteFraming::Pipelined) {
            self.pipelined_write_set = Arc::downgrade(&write_set);
        }
        let applied = AppliedWrite {
            write_set: write_set.clone(),
            arrived_at: write.map_or(key.time, |write| write.latest_arrival),
            admission_number: write.map_or(self.last_number, |write| write.admission_number),
            snapshot_version,
        };
        self.applied.insert(key, applied);
        self.applied_keys.insert(key.number, key);
        self.uncommitted_version = Some(snapshot_version);
        write_set
    }

    /// Records that a swap of this node has replaced `base_version` with `snapshot_version`.
    pub(super) fn record_commit(&mut self, base_version: u64, snapshot_version: u64) {
        if self.committed_version >= base_version {
            self.committed_version = self.committed_version.max(snapshot_version);
        }
        self.uncommitted_version = None;
    }

    /// Records that the swap in flight may be lost, so that another owner may commit its version.
    pub(super) fn revoke_version(&mut self) {
        self.uncommitted_version = None;
    }

    /// Records that no swap commits the application of the write.
    pub(super) fn revoke_application(&mut self, key: OrderKey) {
        self.revoke_version();
        self.remove_application(key);
    }

    fn remove_application(&mut self, key: OrderKey) -> Option<AppliedWrite> {
        self.applied_keys.remove(&key.number);
        self.applied.remove(&key)
    }

    /// Frees the memory of an applied write. `retain` may keep its write set for that number of
    /// pending writes whose own ones are still unknown.
    pub(super) fn forget_application(
        &mut self,
        key: OrderKey,
        retain: impl FnOnce(&Arc<WriteSet>, usize) -> Option<Arc<RetainedWriteSet>>,
    ) {
        let Some(applied) = self.remove_application(key) else { return };
        self.unknown_number = self.unknown_number.max(key.number);
        self.forgotten.extend_bounds(applied.snapshot_version, applied.arrived_at);
        let superseded =
            Vec::from_iter((self.pending.range_mut(..key)).filter(|(earlier_key, write)| {
                write.is_superseded_by(**earlier_key, key, &applied)
            }));
        let retained = retain(&applied.write_set, superseded.len());
        for (_, write) in superseded {
            match (&retained, &write.write_set, &mut write.forgotten_later) {
                (Some(later), None, ForgottenWrites::Listed(list)) => list.push(later.clone()),
                _ => write.forgotten_later = ForgottenWrites::Overlapping,
            }
        }
    }

    fn update_write(&mut self, key: OrderKey, update: impl FnOnce(&mut PendingWrite)) {
        self.pending.get_mut(&key).map(update);
    }
}

/// The best effort for clients behind a proxy.
impl OrderState {
    /// Reports whether the write could undo a known one that is newer by its arrival.
    pub(super) fn is_superseded(&self, key: OrderKey) -> bool {
        let Some(write) = self.pending.get(&key) else { return false };
        let ForgottenWrites::Listed(forgotten) = &write.forgotten_later else { return true };
        let first_key = OrderKey { time: write.arrival.arrived_at, number: 0 };
        forgotten.iter().any(|later| write.may_undo_write(&later.write_set))
            || (self.applied.range(first_key..))
                .any(|(later_key, later)| write.is_superseded_by(key, *later_key, later))
    }

    fn may_follow_unknown_write(&self, write: &PendingWrite) -> bool {
        self.untracked.may_supersede_write(write.arrival)
            || write.forgotten_earlier.may_supersede_write(write.arrival)
    }

    /// Returns the [`WriteArrival::checked_version`] for the next owner of a write that is not
    /// superseded.
    pub(super) fn get_checked_version(&self, key: OrderKey) -> Option<u64> {
        let write = self.pending.get(&key)?;
        (!self.may_follow_unknown_write(write)).then_some(self.committed_version)
    }

    pub(super) fn get_arrival_time(&self, key: OrderKey) -> Instant {
        self.pending.get(&key).map_or(key.time, |write| write.arrival.arrived_at)
    }

    pub(super) fn has_swap_in_flight(&self) -> bool {
        self.uncommitted_version.is_some()
    }

    /// Records the refusal of a write with `write_set`.
    pub(super) fn expect_retry(&mut self, write_set: Weak<WriteSet>, now: Instant) {
        self.expected_retries.retain(|retry| retry.expires_at > now);
        self.expected_retries
            .push(ExpectedRetry { write_set, expires_at: now + PROTECTION_PERIOD });
    }
}

/// The waits between overlapping writes.
impl OrderState {
    /// A write goes behind those of the same tolerance that have a challenge, which its commit would
    /// invalidate. A pipeline keeps its position.
    fn select_key_time(&self, arrived_at: Instant, framing: WriteFraming) -> Instant {
        let first_key = OrderKey { time: arrived_at, number: 0 };
        let last_key = OrderKey { time: arrived_at + REORDERING_TOLERANCE, number: 0 };
        let challenged = (self.pending.range(first_key..last_key))
            .rfind(|(_, write)| !matches!(write.confirmation, Confirmation::Missing));
        match (framing, challenged) {
            (WriteFraming::Single, Some((key, _))) => key.time,
            _ => arrived_at,
        }
    }

    /// Returns an earlier write that must reach `stage` before the write `key` does.
    pub(super) fn find_predecessor(&self, key: OrderKey, stage: WriteStage) -> Option<OrderKey> {
        let write = self.pending.get(&key)?;
        let predecessor = self.pending.range(..key).rfind(|(_, other)| {
            other.stage < stage
                && !matches!(other.confirmation, Confirmation::Overdue { .. })
                && match (write.wait_policy, write.overlaps_write(other)) {
                    (WaitPolicy::Never, _) => false,
                    (_, Some(is_overlapping)) => is_overlapping,
                    (WaitPolicy::AnyUnboundWrite, None) => true,
                    (WaitPolicy::PossibleOverlap, None) => other.stage != WriteStage::Stalled,
                    (WaitPolicy::KnownOverlap, None) => {
                        other.framing == WriteFraming::Placeholder
                            && self.overlaps_pipelined_write(write)
                    }
                }
        });
        predecessor.map(|(key, _)| *key)
    }

    fn overlaps_pipelined_write(&self, write: &PendingWrite) -> bool {
        let write_sets = write.write_set.as_ref().zip(self.pipelined_write_set.upgrade());
        write_sets.is_some_and(|(write_set, other)| write_set.overlaps_write_set(&other))
    }

    fn list_unresolved_writes(&self, key: OrderKey) -> impl Iterator<Item = &PendingWrite> {
        let earlier = self.pending.range(..key).map(|(_, write)| write);
        earlier.filter(|write| write.stage < WriteStage::Resolved)
    }

    /// Returns the arrival of the first unresolved write that does not wait for its client.
    pub(super) fn find_oldest_write(&self) -> Option<Instant> {
        let oldest = self.pending.iter().find(|(_, write)| {
            matches!(write.stage, WriteStage::Preparing | WriteStage::Queued)
                && write.framing != WriteFraming::Placeholder
                && !matches!(write.confirmation, Confirmation::Overdue { .. })
        });
        oldest.map(|(key, _)| key.time)
    }

    pub(super) fn has_earlier_write(&self, key: OrderKey) -> bool {
        self.list_unresolved_writes(key).next().is_some()
    }

    /// Adopts `policy` and returns true, unless the write overlaps a protected one.
    pub(super) fn relax_wait_policy(
        &mut self,
        key: OrderKey,
        policy: WaitPolicy,
        now: Instant,
    ) -> bool {
        let is_allowed = !self.overlaps_protected_write(key, now);
        self.update_write(key, |write| {
            if is_allowed && policy > write.wait_policy {
                write.wait_policy = policy;
            }
        });
        is_allowed
    }

    fn overlaps_protected_write(&self, key: OrderKey, now: Instant) -> bool {
        let Some(write) = self.pending.get(&key) else { return false };
        self.list_unresolved_writes(key).any(|other| {
            other.protection != Protection::None && write.overlaps_write(other) != Some(false)
        }) || self.expected_retries.iter().filter(|retry| retry.expires_at > now).any(|retry| {
            let write_sets = write.write_set.as_ref().zip(retry.write_set.upgrade());
            write_sets.is_none_or(|(write_set, other)| write_set.overlaps_write_set(&other))
        })
    }

    pub(super) fn get_write_set(&self, key: OrderKey) -> Option<&Arc<WriteSet>> {
        self.pending.get(&key)?.write_set.as_ref()
    }

    pub(super) fn set_write_set(&mut self, key: OrderKey, write_set: WriteSet) {
        self.update_write(key, |write| {
            write.write_set = Some(Arc::new(write_set));
            if write.protection == Protection::OverlappingWrites {
                write.protection = Protection::SchemaChanges;
            }
        });
    }

    pub(super) fn set_stage(&mut self, key: OrderKey, stage: WriteStage) {
        let last_number = self.last_number;
        self.update_write(key, |write| {
            // A refused write is prepared again within a commit.
            if write.stage == WriteStage::Resolved {
                write.unresolved_since = last_number;
            }
            write.stage = stage;
        });
    }

    pub(super) fn protect_write(&mut self, key: OrderKey) {
        self.update_write(key, |write| {
            if write.protection == Protection::None {
                write.protection = Protection::OverlappingWrites;
            }
        });
    }

    /// Records that the answer to the write's challenge is late.
    pub(super) fn mark_overdue(&mut self, key: OrderKey) {
        self.update_write(key, |write| {
            if let Confirmation::Requested { challenge } = write.confirmation {
                write.confirmation = Confirmation::Overdue { challenge };
            }
        });
    }
}
