//! The stored format: a version byte, postcard records and an XXH3 checksum of both.

use std::collections::BTreeSet;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use twox_hash::XxHash3_64;

use super::edit_log::{EditLog, LogHeader};
use super::{
    FIRST_FORMAT_VERSION, Incarnation, Member, MemberProfile, RoutingMap, Slot, Takeover, Tombstone,
};
use crate::wire::encode_message;

const LATEST_FORMAT_VERSION: u8 = 5;

/// The failure of [`RoutingMap::decode`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapDecodeError {
    /// The object is truncated or corrupt.
    #[error("routing map has a wrong checksum")]
    Checksum,
    /// The cluster has been upgraded beyond this node.
    #[error("routing map has format version {0}, which this node does not read; upgrade it")]
    Version(u8),
    /// The payload does not parse.
    #[error("routing map is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    /// The payload violates an invariant.
    #[error("routing map has an invalid {0}")]
    Invalid(&'static str),
}

#[derive(Deserialize)]
struct StoredMap {
    epoch: u64,
    secret: u128,
    editor: Option<Incarnation>,
    takeover: Option<Takeover>,
    members: Vec<Member>,
    tombstones: Vec<Tombstone>,
    slots: Vec<StoredSlot>,
}

/// The additions of format version 4. They are omitted while all have their defaults.
#[derive(Default, Deserialize)]
struct StoredPlacement {
    /// The profile of each member, and whether it is slow.
    members: Vec<(MemberProfile, bool)>,
    busy_slots: BTreeSet<usize>,
}

/// Three variable-length integers. Epochs are differences, which stay small as the map ages.
#[derive(Serialize, Deserialize)]
struct StoredSlot {
    /// The owner's index plus one, or 0 for a vacant slot.
    owner_number: usize,
    /// The map's epoch minus the slot's.
    age: u64,
    /// The slot's epoch minus its previous epoch.
    previous_duration: u64,
}

/// Is serialized like a vector of its items.
struct Sequence<I>(I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for Sequence<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

impl StoredSlot {
    fn decode(&self, map: &StoredMap) -> Option<Slot> {
        let owner = match self.owner_number.checked_sub(1) {
            Some(index) => Some(map.members.get(index)?.incarnation),
            None => None,
        };
        let epoch = map.epoch.checked_sub(self.age)?;
        Some(Slot { owner, epoch, previous_epoch: epoch.checked_sub(self.previous_duration)? })
    }
}

impl RoutingMap {
    /// Returns the stored representation.
    pub fn encode(&self) -> Bytes {
        let (mut bytes, state) = (vec![self.format_version], self.encode_state());
        if self.has_edit_log() {
            let header =
                LogHeader { epoch: self.epoch, state_checksum: XxHash3_64::oneshot(&state) };
            bytes.extend_from_slice(&encode_message(&(header, &self.edit_log)));
        }
        bytes.extend_from_slice(&state);
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes.into()
    }

    /// Encodes a [`StoredMap`] the members' format versions and a [`StoredPlacement`]. Every node does so
    /// for each edit, so it copies neither the slots nor the members.
    pub(super) fn encode_state(&self) -> Bytes {
        let incarnations = self.members.iter().map(|member| Some(member.incarnation));
        let owner_numbers = FxHashMap::from_iter(incarnations.zip(1..));
        let slots = Sequence(self.slots.iter().map(|slot| StoredSlot {
            owner_number: owner_numbers.get(&slot.owner).copied().unwrap_or(0),
            age: self.epoch - slot.epoch,
            previous_duration: slot.epoch - slot.previous_epoch,
        }));
        let Self { epoch, secret, editor, takeover, members, tombstones, busy_slots, .. } = self;
        let stored = (epoch, secret, editor, takeover, members, tombstones, slots);
        let versions = Sequence(members.iter().map(|member| member.format_version));
        let profiles = Sequence(members.iter().map(|member| (&member.profile, member.is_slow)));
        let is_default = busy_slots.is_empty()
            && members
                .iter()
                .all(|member| member.profile == MemberProfile::default() && !member.is_slow);
        match is_default {
            true => encode_message(&(stored, versions)),
            false => encode_message(&(stored, versions, (profiles, busy_slots))),
        }
    }

    /// Verifies and parses the output of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, MapDecodeError> {
        let (content, checksum) = bytes.split_last_chunk().ok_or(MapDecodeError::Checksum)?;
        if XxHash3_64::oneshot(content) != u64::from_le_bytes(*checksum) {
            return Err(MapDecodeError::Checksum);
        }
        let (edit_log, format_version, state) = match *content {
            [] => return Err(MapDecodeError::Checksum),
            [version @ FIRST_FORMAT_VERSION, ref state @ ..] => {
                (EditLog::default(), version, state)
            }
            [version @ 2..=LATEST_FORMAT_VERSION, ref records @ ..] => {
                let ((LogHeader { .. }, edit_log), state) = postcard::take_from_bytes(records)?;
                (edit_log, version, state)
            }
            [version, ..] => return Err(MapDecodeError::Version(version)),
        };
        let (mut stored, trailer) = postcard::take_from_bytes::<StoredMap>(state)?;
        let (versions, trailer): (Vec<_>, _) = take_optional_record(trailer)?;
        for (member, version) in stored.members.iter_mut().zip(versions) {
            member.format_version = version;
        }
        let (StoredPlacement { members, busy_slots }, _) = take_optional_record(trailer)?;
        for (member, placement) in stored.members.iter_mut().zip(members) {
            (member.profile, member.is_slow) = placement;
        }
        if busy_slots.last().is_some_and(|&index| index >= stored.slots.len()) {
            return Err(MapDecodeError::Invalid("busy slot"));
        }
        if !stored.members.is_sorted_by(|left, right| left.incarnation < right.incarnation) {
            return Err(MapDecodeError::Invalid("member order"));
        }
        if !(1..=usize::from(u16::MAX)).contains(&stored.slots.len()) {
            return Err(MapDecodeError::Invalid("slot count"));
        }
        let slots: Option<_> = stored.slots.iter().map(|slot| slot.decode(&stored)).collect();
        let slots = slots.ok_or(MapDecodeError::Invalid("slot"))?;
        let StoredMap { epoch, secret, editor, takeover, members, tombstones, .. } = stored;
        Ok(Self {
            epoch,
            format_version,
            secret,
            editor,
            takeover,
            members,
            tombstones,
            slots,
            busy_slots,
            edit_log,
        })
    }
}

fn take_optional_record<T: Default + DeserializeOwned>(
    bytes: &[u8],
) -> postcard::Result<(T, &[u8])> {
    if bytes.is_empty() { Ok((T::default(), bytes)) } else { postcard::take_from_bytes(bytes) }
}
