//! The routing map and its edits. Nothing here performs I/O or reads a clock.

mod codec;
mod compat;
mod edit;
mod edit_log;
#[cfg(test)]
mod placement_tests;
mod ranking;
mod rebalance;
mod ring;
#[cfg(test)]
mod stored_format_tests;
#[cfg(test)]
pub(crate) mod tests;
mod transfer;

use std::collections::BTreeSet;
use std::fmt;
use std::num::{NonZeroU16, NonZeroU64};

use serde::{Deserialize, Serialize};

pub use codec::MapDecodeError;
use compat::FIRST_FORMAT_VERSION;
pub use compat::OutdatedCluster;
pub(crate) use edit::Change;
pub use edit::SlotMove;
use edit_log::EditLog;
pub(crate) use edit_log::{InsufficientPrefix, POLL_BYTES};
pub use transfer::SlotTransfer;
pub(crate) use transfer::SuccessorCache;

/// The number of members that decide whether a node has a majority.
const VOTER_COUNT_MAX: usize = 63;

/// The number of epochs after its creation in which an incarnation can join. It bounds how long the
/// map remembers a removed member.
pub const JOIN_EPOCH_COUNT: u64 = 64;

/// Returns whether no edit of version `epoch` admits an incarnation from `created_epoch`.
fn is_join_expired(created_epoch: u64, epoch: u64) -> bool {
    created_epoch + JOIN_EPOCH_COUNT <= epoch
}

/// Identifies one period of membership of one process. A restart or an eviction ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(NonZeroU64);

impl Incarnation {
    /// Converts random `bits`. Zero is mapped to one.
    pub(crate) fn from_bits(bits: u64) -> Self {
        Self(NonZeroU64::new(bits).unwrap_or(NonZeroU64::MIN))
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// A node in the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The stable name, which placement follows across restarts.
    pub name: String,
    /// The `host:port` at which peers reach the node.
    pub address: String,
    /// The current period of membership.
    pub incarnation: Incarnation,
    /// The newest epoch that the node had seen when it chose `incarnation`.
    pub created_epoch: u64,
    /// A draining member forwards requests but is assigned no slots.
    pub is_draining: bool,
    /// The newest format version that the node reads. A map of version 1 may lack it.
    #[serde(skip)]
    pub format_version: Option<u8>,
    /// The default before format version 4.
    #[serde(skip)]
    pub profile: MemberProfile,
    /// The member is much slower than its peers. It forwards requests but is assigned no work.
    #[serde(skip)]
    pub is_slow: bool,
}

/// Where a node runs, and how large it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberProfile {
    /// The nodes of a zone may fail together. Nodes without one share the empty name.
    pub zone: String,
    /// The node's capacity in thousandths of a core, or 0 if it is not known.
    pub millicores: u32,
}

impl Member {
    /// Returns the format version that the node is known to read.
    fn get_known_format_version(&self) -> u8 {
        self.format_version.unwrap_or(FIRST_FORMAT_VERSION)
    }
}

/// A former member whose request to join has not expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    incarnation: Incarnation,
    created_epoch: u64,
}

/// The assignment of one slot. Within a slot, an epoch identifies an ownership term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slot {
    /// The owner, or `None` if the slot is vacant.
    pub owner: Option<Incarnation>,
    /// The epoch at which the latest term began, or 0 if the slot never had one.
    pub epoch: u64,
    /// The epoch of the term before it, or 0 if there was none.
    pub previous_epoch: u64,
}

/// A request to replace the members, by a node that cannot reach a majority of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Takeover {
    pub(crate) requester: Incarnation,
    /// The epoch that recorded the request.
    pub(crate) epoch: u64,
}

/// The members of a cluster and the owner of each slot.
#[derive(Clone, PartialEq, Eq)]
pub struct RoutingMap {
    /// Rises by one with every swap. Epoch 0 stands for an absent object.
    pub(crate) epoch: u64,
    /// The format version that the members write, and that a joiner must read. It never falls.
    pub(crate) format_version: u8,
    /// Authenticates peers: only a node with access to the store knows it.
    pub(crate) secret: u128,
    /// The author of this version, and so a member that was recently alive.
    pub(crate) editor: Option<Incarnation>,
    pub(crate) takeover: Option<Takeover>,
    /// Sorted by incarnation, which is a random order.
    pub(crate) members: Vec<Member>,
    pub(crate) tombstones: Vec<Tombstone>,
    pub(crate) slots: Vec<Slot>,
    /// The indexes of the slots whose namespaces a standby keeps cached.
    pub(crate) busy_slots: BTreeSet<usize>,
    edit_log: EditLog,
}

impl RoutingMap {
    /// Creates the map of a cluster that does not exist yet.
    pub(crate) fn new(slot_count: NonZeroU16, secret: u128) -> Self {
        Self {
            epoch: 0,
            format_version: compat::MEMBER_FORMAT_VERSION_MIN,
            secret,
            editor: None,
            takeover: None,
            members: Vec::new(),
            tombstones: Vec::new(),
            slots: vec![Slot::default(); usize::from(slot_count.get())],
            busy_slots: BTreeSet::new(),
            edit_log: EditLog::default(),
        }
    }

    /// Returns the newest format version that every present and future member reads.
    pub fn get_format_version(&self) -> u8 {
        self.format_version
    }

    /// Returns whether the format has profiles, slow members, busy slots and mirrors.
    pub fn has_profiles(&self) -> bool {
        self.format_version >= compat::PROFILE_FORMAT_VERSION
    }

    /// Returns the indexes of the slots whose namespaces a standby keeps cached.
    pub fn get_busy_slots(&self) -> &BTreeSet<usize> {
        &self.busy_slots
    }

    /// Returns the version of the map.
    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    /// Raises the epoch to `epoch`, as edits would that cancel each other. For simulations.
    pub fn skip_to_epoch(&mut self, epoch: u64) {
        self.epoch = self.epoch.max(epoch);
        self.edit_log = EditLog::default();
    }

    /// Returns all members.
    pub fn get_members(&self) -> &[Member] {
        &self.members
    }

    /// Returns all slots.
    pub fn get_slots(&self) -> &[Slot] {
        &self.slots
    }

    /// Returns the slot of the namespaces for which `compute_slot` yields `key_slot`.
    pub fn get_slot(&self, key_slot: u16) -> Slot {
        self.slots[self.get_slot_index(key_slot)]
    }

    /// Returns the index of that slot in [`Self::get_slots`].
    pub fn get_slot_index(&self, key_slot: u16) -> usize {
        usize::from(key_slot) % self.slots.len()
    }

    /// Returns the owner of the slot of `key_slot`.
    pub fn find_owner(&self, key_slot: u16) -> Option<&Member> {
        self.find_member(self.get_slot(key_slot).owner?)
    }

    /// Returns the member with `incarnation`.
    pub fn find_member(&self, incarnation: Incarnation) -> Option<&Member> {
        self.find_member_index(incarnation).map(|index| &self.members[index])
    }

    /// Returns whether `incarnation` is a member.
    pub fn has_member(&self, incarnation: Incarnation) -> bool {
        self.find_member_index(incarnation).is_some()
    }

    /// Returns whether `member` is absent from this version and all later ones.
    ///
    /// A removal is final, so a node that skips versions still notices its eviction, and the
    /// eviction fences the writes that it holds.
    pub(crate) fn is_retired(&self, member: &Member) -> bool {
        let is_expired = is_join_expired(member.created_epoch, self.epoch);
        !self.has_member(member.incarnation) && (is_expired || self.has_tombstone(member))
    }

    pub(crate) fn has_tombstone(&self, member: &Member) -> bool {
        self.tombstones.iter().any(|tombstone| tombstone.incarnation == member.incarnation)
    }

    pub(crate) fn find_member_index(&self, incarnation: Incarnation) -> Option<usize> {
        self.members.binary_search_by_key(&incarnation, |member| member.incarnation).ok()
    }

    pub(crate) fn find_member_by_name(&self, name: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.name == name)
    }

    /// Returns the number of slots of each member, in the order of [`Self::get_members`].
    pub fn count_slots_by_member(&self) -> Vec<usize> {
        let mut slot_counts = vec![0; self.members.len()];
        for index in self.slots.iter().filter_map(|slot| self.find_member_index(slot.owner?)) {
            slot_counts[index] += 1;
        }
        slot_counts
    }

    /// Returns the members of which a majority must answer. They are a random sample that is the
    /// same on every node, so at most one side of a partition has a majority.
    pub(crate) fn get_voters(&self) -> &[Member] {
        &self.members[..self.members.len().min(VOTER_COUNT_MAX)]
    }
}

/// Omits the secret and the slots.
impl fmt::Debug for RoutingMap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("RoutingMap")
            .field("epoch", &self.epoch)
            .field("format_version", &self.format_version)
            .field("takeover", &self.takeover)
            .field("members", &self.members)
            .finish_non_exhaustive()
    }
}
