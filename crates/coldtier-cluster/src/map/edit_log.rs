//! The latest edits, at the start of the stored map. A node that has a recent version reads only
//! that prefix and replays them. See `journal/thousand-nodes.md`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Change, FIRST_FORMAT_VERSION, Incarnation, RoutingMap};
use crate::wire::encode_message;

/// The version byte and the [`Prefix`] are within this many bytes of the stored map.
pub(crate) const PREFIX_BYTES: usize = 4096;

/// The rest of [`PREFIX_BYTES`] is for the version byte and three variable-length integers.
const LOG_BYTES_MAX: usize = PREFIX_BYTES - 32;

/// The bytes of an edit's length, and those of one move.
const LENGTH_BYTES: usize = 2;
const MOVE_BYTES: usize = 4;

/// The approximate stored size of a slot, and that of a member.
const SLOT_BYTES: usize = 4;
const MEMBER_BYTES: usize = 50;

/// The budget of all members together for reading the map, which one server of the store may hold.
const BYTES_PER_SECOND_MAX: f64 = 50e6;

/// The difference between two consecutive versions of the map.
#[derive(Serialize, Deserialize)]
pub(super) struct Edit {
    pub(super) editor: Incarnation,
    pub(super) changes: Vec<Change>,
    /// The index of each moved slot, and that of its new owner among the new members.
    pub(super) moves: Vec<(usize, usize)>,
}

/// Consecutive encoded edits. The last one produced the map's epoch.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EditLog(VecDeque<Bytes>);

impl EditLog {
    /// Drops the oldest edits as needed. An edit that is too large by itself empties the log.
    pub(super) fn append_edit(&mut self, edit: &Edit) {
        self.0.push_back(encode_message(edit));
        while self.0.iter().map(|edit| LENGTH_BYTES + edit.len()).sum::<usize>() > LOG_BYTES_MAX {
            self.0.pop_front();
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Prefix {
    pub(super) epoch: u64,
    /// The XXH3 hash of [`RoutingMap::encode_state`].
    pub(super) state_checksum: u64,
    pub(super) edit_log: EditLog,
}

impl RoutingMap {
    pub(super) fn has_edit_log(&self) -> bool {
        self.format_version > FIRST_FORMAT_VERSION
    }

    /// Returns whether the log can hold the move of one member's slots, which is the usual edit.
    pub(crate) fn is_prefix_sufficient(&self) -> bool {
        self.slots.len() * MOVE_BYTES < self.members.len() * LOG_BYTES_MAX
    }

    /// Returns how long the store takes to send the whole map to all members.
    pub(crate) fn estimate_download_duration(&self) -> Duration {
        let map_bytes = self.slots.len() * SLOT_BYTES + self.members.len() * MEMBER_BYTES;
        Duration::from_secs_f64((self.members.len() * map_bytes) as f64 / BYTES_PER_SECOND_MAX)
    }

    /// Returns the share of that duration that equals the share of the log which the edits up to
    /// `next` fill. At this pace, a member that downloads the map can catch up from the log.
    pub(crate) fn estimate_propagation_duration(&self, next: &Self) -> Duration {
        let joined = next.members.iter().filter(|member| !self.has_member(member.incarnation));
        let edit_bytes =
            self.list_changed_slots(next).count() * MOVE_BYTES + joined.count() * MEMBER_BYTES;
        next.estimate_download_duration() * edit_bytes.min(LOG_BYTES_MAX) as u32
            / LOG_BYTES_MAX as u32
    }

    /// Returns the later version whose stored form starts with `bytes`, or `None` if those are
    /// corrupt or their log does not reach back to this version.
    pub(crate) fn apply_prefix(&self, bytes: &[u8]) -> Option<Self> {
        let (format_version, prefix): (u8, Prefix) = postcard::from_bytes(bytes).ok()?;
        let (edits, mut map) = (prefix.edit_log.0, self.clone());
        let edit_count = usize::try_from(prefix.epoch.checked_sub(self.epoch)?).ok()?;
        for encoded in edits.range(edits.len().checked_sub(edit_count)?..) {
            let edit = postcard::from_bytes(encoded).ok()?;
            map.edit_members(&edit);
            map.complete_edit(&edit)?;
        }
        let is_exact = xxh3_64(&map.encode_state()) == prefix.state_checksum;
        (is_exact && map.format_version == format_version).then_some(map)
    }
}
