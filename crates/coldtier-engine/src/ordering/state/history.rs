//! Tells the next owner of a namespace which rows the last commits have touched. Without that, it must
//! refuse every delayed write that only a TCP probe has confirmed, even a disjoint one.
//!
//! A history describes every commit up to its version, so any node's is valid. Its ages are converted
//! when it arrives, so a delay makes its writes look later, which can only refuse more.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::{ClientProof, Confirmation, OrderKey, OrderState, UnknownWrites, WriteSet};

/// The write sets beyond this size count as unknown.
const HISTORY_BYTES_MAX: usize = 1 << 20;

/// The recent commits of one node to one namespace.
#[derive(Serialize, Deserialize)]
pub(in crate::ordering) struct OrderHistory {
    committed_version: u64,
    entries: Vec<HistoryEntry>,
}

/// One write, or the upper bounds of several unknown ones.
#[derive(Serialize, Deserialize)]
struct HistoryEntry {
    write_set: Option<Arc<WriteSet>>,
    snapshot_version: u64,
    age: Duration,
}

impl OrderState {
    /// Describes the commits for a write of `age`.
    pub(in crate::ordering) fn export_history(&self, age: Duration, now: Instant) -> OrderHistory {
        let (mut entries, mut omitted, mut byte_count) = (Vec::new(), UnknownWrites::default(), 0);
        for write in self.applied.values().rev() {
            let (snapshot_version, write_age) = (write.snapshot_version, now - write.arrived_at);
            byte_count += write.write_set.count_bytes();
            if write_age <= age
                && byte_count <= HISTORY_BYTES_MAX
                && write.write_set.is_serializable()
            {
                let write_set = Some(write.write_set.clone());
                entries.push(HistoryEntry { write_set, snapshot_version, age: write_age });
            } else {
                omitted.extend_bounds(snapshot_version, write.arrived_at);
            }
        }
        entries.extend([omitted, self.untracked, self.forgotten].map(|bounds| HistoryEntry {
            write_set: None,
            snapshot_version: bounds.snapshot_version,
            age: now - bounds.arrived_at,
        }));
        OrderHistory { committed_version: self.committed_version, entries }
    }

    /// Reports whether the write would be refused because of another owner's commits.
    pub(in crate::ordering) fn needs_history(&self, key: OrderKey) -> bool {
        self.pending.get(&key).is_some_and(|write| {
            matches!(
                write.confirmation,
                Confirmation::Received { proof: ClientProof::Acknowledgement(_), .. }
            ) && self.untracked.may_supersede_write(write.arrival)
        })
    }

    /// Raises the checked version of the write, unless a write of `history` supersedes it.
    pub(in crate::ordering) fn apply_history(
        &mut self,
        key: OrderKey,
        history: &OrderHistory,
        now: Instant,
    ) {
        self.update_write(key, |write| {
            let is_superseded = history.entries.iter().any(|entry| {
                let bounds = UnknownWrites {
                    snapshot_version: entry.snapshot_version,
                    arrived_at: now - entry.age,
                };
                bounds.may_supersede_write(write.arrival)
                    && entry.write_set.as_ref().is_none_or(|later| write.may_undo_write(later))
            });
            if !is_superseded {
                let version = &mut write.arrival.checked_version;
                *version = history.committed_version.max(*version);
            }
        });
    }
}
