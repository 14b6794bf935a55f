//! The latest edits, at the start of the stored map. A node that has a recent version reads only
//! the prefix with the edits that it lacks, and replays them. See `journal/thousand-nodes.md`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Change, FIRST_FORMAT_VERSION, Incarnation, RoutingMap};
use crate::wire::encode_message;

/// The length of the prefix that a poll reads.
pub(crate) const POLL_BYTES: usize = 4096;

/// Holds the join of a tenth of 1,000 members, with names and addresses of 100 bytes.
const LOG_BYTES_MAX: usize = 32 << 10;

/// The approximate stored sizes of a move, a slot and a member.
const MOVE_BYTES: usize = 4;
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

/// Consecutive encoded edits, the newest first. That one produced the map's epoch.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EditLog(VecDeque<Bytes>);

impl EditLog {
    /// Drops the oldest edits as needed. An edit that is too large by itself empties the log.
    pub(super) fn add_edit(&mut self, edit: &Edit) {
        self.0.push_front(encode_message(edit));
        let mut byte_count = 0;
        self.0.retain(|edit| {
            byte_count += edit.len();
            byte_count <= LOG_BYTES_MAX
        });
    }
}

/// The record between the version byte and the [`EditLog`].
#[derive(Serialize, Deserialize)]
pub(super) struct LogHeader {
    pub(super) epoch: u64,
    /// The XXH3 hash of [`RoutingMap::encode_state`].
    pub(super) state_checksum: u64,
}

/// The failure of [`RoutingMap::apply_prefix`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, thiserror::Error)]
#[error("the prefix of the routing map lacks edits")]
pub(crate) struct InsufficientPrefix {
    /// The length of the prefix to read next, or `None` if only the whole map can help.
    pub(crate) required_bytes: Option<usize>,
}

impl From<postcard::Error> for InsufficientPrefix {
    fn from(_: postcard::Error) -> Self {
        Self::default()
    }
}

impl RoutingMap {
    pub(super) fn has_edit_log(&self) -> bool {
        self.format_version > FIRST_FORMAT_VERSION
    }

    /// Returns whether a poll can hold the move of one member's slots, which is the usual edit.
    pub(crate) fn is_prefix_sufficient(&self) -> bool {
        self.slots.len() * MOVE_BYTES < self.members.len() * POLL_BYTES
    }

    /// Returns how long the store takes to send the whole map to all members.
    pub(crate) fn estimate_download_duration(&self) -> Duration {
        let map_bytes = self.slots.len() * SLOT_BYTES + self.members.len() * MEMBER_BYTES;
        Duration::from_secs_f64((self.members.len() * map_bytes) as f64 / BYTES_PER_SECOND_MAX)
    }

    /// Returns the share of that duration that equals the share of the log which the edits after
    /// `old_epoch` fill. At this pace, a member that downloads the map can catch up from the log.
    pub(crate) fn estimate_propagation_duration(&self, old_epoch: u64) -> Duration {
        let edit_count = (self.epoch - old_epoch) as usize;
        let edit_bytes = match edit_count <= self.edit_log.0.len() {
            true => self.edit_log.0.range(..edit_count).map(Bytes::len).sum(),
            false => LOG_BYTES_MAX,
        };
        self.estimate_download_duration() * edit_bytes as u32 / LOG_BYTES_MAX as u32
    }

    /// Returns the later version whose stored form starts with `bytes`.
    pub(crate) fn apply_prefix(&self, bytes: &[u8]) -> Result<Self, InsufficientPrefix> {
        let ((format_version, header, logged_count), mut rest) =
            postcard::take_from_bytes::<(u8, LogHeader, u64)>(bytes)?;
        let edit_count = (header.epoch.checked_sub(self.epoch))
            .filter(|&edit_count| {
                format_version > FIRST_FORMAT_VERSION && edit_count <= logged_count
            })
            .ok_or(InsufficientPrefix::default())?;
        let mut edits = Vec::new();
        for _ in 0..edit_count {
            let (edit, remainder) = postcard::take_from_bytes::<&[u8]>(rest).map_err(|_| {
                // The margin is for older edits, and for those that precede the next read.
                let edit_bytes = postcard::from_bytes(rest).unwrap_or(0).min(LOG_BYTES_MAX);
                let required_bytes = Some(bytes.len() - rest.len() + edit_bytes + POLL_BYTES);
                InsufficientPrefix { required_bytes }
            })?;
            edits.push(postcard::from_bytes(edit)?);
            rest = remainder;
        }
        let is_exact = |map: &Self| {
            XxHash3_64::oneshot(&map.encode_state()) == header.state_checksum
                && map.format_version == format_version
        };
        self.replay_edits(&edits).filter(is_exact).ok_or_else(InsufficientPrefix::default)
    }

    fn replay_edits(&self, edits: &[Edit]) -> Option<Self> {
        let mut map = self.clone();
        for edit in edits.iter().rev() {
            map.edit_members(edit);
            map.complete_edit(edit)?;
        }
        Some(map)
    }
}
