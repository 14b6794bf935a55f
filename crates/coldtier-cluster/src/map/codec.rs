//! The stored format: a version byte, postcard records and an XXH3 checksum of both.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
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

#[derive(Serialize, Deserialize)]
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
#[derive(Default, Serialize, Deserialize)]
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

    /// Encodes a [`StoredMap`] the members' format versions and a [`StoredPlacement`].
    pub(super) fn encode_state(&self) -> Bytes {
        let encode_slot = |slot: &Slot| StoredSlot {
            owner_number: slot
                .owner
                .and_then(|owner| self.find_member_index(owner))
                .map_or(0, |index| index + 1),
            age: self.epoch - slot.epoch,
            previous_duration: slot.epoch - slot.previous_epoch,
        };
        let stored = StoredMap {
            epoch: self.epoch,
            secret: self.secret,
            editor: self.editor,
            takeover: self.takeover,
            members: self.members.clone(),
            tombstones: self.tombstones.clone(),
            slots: self.slots.iter().map(encode_slot).collect(),
        };
        let versions = Vec::from_iter(self.members.iter().map(|member| member.format_version));
        let members = self.members.iter().map(|member| (member.profile.clone(), member.is_slow));
        let placement =
            StoredPlacement { members: members.collect(), busy_slots: self.busy_slots.clone() };
        let is_default = placement.busy_slots.is_empty()
            && placement.members.iter().all(|member| *member == Default::default());
        match is_default {
            true => encode_message(&(stored, versions)),
            false => encode_message(&(stored, versions, placement)),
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
