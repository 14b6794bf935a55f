//! Checks each head that reaches the store and each response that reaches a client.
//!
//! The store fixes the order of commits, and a head's receipts name its writes, so no search over
//! histories is needed. Receipts are only a witness: the model must reproduce the stored rows.

mod heads;
mod reads;
mod references;
mod restore_points;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::BTreeMap;

use coldtier_cluster::Incarnation;
use coldtier_engine::HeadSummary;

pub(crate) use writes::AttemptId;

use self::restore_points::RetainedPoints;
use self::writes::WriteRecord;
use crate::environment::executor::Time;
use crate::model::{Contents, ErrorBody, Rows};
use crate::violation::{Check, ViolationKind};

#[derive(Default)]
pub(crate) struct Checker {
    namespaces: Vec<NamespaceHistory>,
    writes: Vec<WriteRecord>,
    /// The index in `writes`, by the low half of a receipt's key.
    write_indexes: BTreeMap<u64, usize>,
    /// The members of the stored map.
    members: Vec<Incarnation>,
    eviction_times: BTreeMap<Incarnation, Time>,
    /// When each object was first stored.
    creation_times: BTreeMap<String, Time>,
    /// Since when no request has reached the store.
    outage_start: Option<Time>,
    has_corrupt_reads: bool,
    receipt_count_max: usize,
    retained_points: Option<RetainedPoints>,
}

struct NamespaceHistory {
    head: HeadSummary,
    /// Indexed by `snapshot_version`.
    snapshots: Vec<Snapshot>,
    /// The time and the `snapshot_version` of each acknowledgement.
    acknowledgements: Vec<(Time, u64)>,
    /// The time of each answer that raised the highest version shown by a strong query.
    shown_versions: Vec<(Time, u64)>,
    /// The versions that the backup can restore.
    copied_versions: Vec<u64>,
    /// The latest time at which a committed write was first sent.
    newest_write_sent_at: Time,
}

struct Snapshot {
    contents: Contents,
    /// The namespace did not exist at this version, or between two writes of its group commit.
    was_absent: bool,
}

impl Checker {
    pub(crate) fn new(namespace_count: usize, receipt_count_max: usize) -> Self {
        let create_history = |_| NamespaceHistory {
            head: HeadSummary::default(),
            snapshots: vec![Snapshot { contents: None, was_absent: true }],
            acknowledgements: Vec::new(),
            shown_versions: Vec::new(),
            copied_versions: Vec::new(),
            newest_write_sent_at: Time::ZERO,
        };
        Self {
            namespaces: (0..namespace_count).map(create_history).collect(),
            receipt_count_max,
            ..Self::default()
        }
    }

    pub(crate) fn get_head(&self, namespace_index: usize) -> &HeadSummary {
        &self.namespaces[namespace_index].head
    }

    /// Returns the rows of a committed snapshot, unless the namespace did not exist then.
    pub(crate) fn get_rows(&self, namespace_index: usize, version: u64) -> Option<&Rows> {
        self.namespaces[namespace_index].snapshots.get(version as usize)?.contents.as_ref()
    }

    /// Returns the highest `snapshot_version` that was acknowledged before `time`.
    pub(crate) fn get_acknowledged_version(&self, namespace_index: usize, time: Time) -> u64 {
        self.namespaces[namespace_index].get_acknowledged_version(time)
    }

    pub(crate) fn get_copied_versions(&self, namespace_index: usize) -> &[u64] {
        &self.namespaces[namespace_index].copied_versions
    }

    pub(crate) fn set_copied_versions(&mut self, namespace_index: usize, versions: Vec<u64>) {
        self.namespaces[namespace_index].copied_versions = versions;
    }

    pub(crate) fn record_object(&mut self, key: &str, now: Time) {
        self.creation_times.entry(key.into()).or_insert(now);
    }

    /// Reports whether a request that was sent at `sent_at` may find the namespace absent.
    pub(crate) fn was_absent_since(&self, namespace_index: usize, sent_at: Time) -> bool {
        self.namespaces[namespace_index].get_snapshots_since(sent_at).iter().any(|s| s.was_absent)
    }

    pub(crate) fn set_outage_start(&mut self, start: Option<Time>) {
        self.outage_start = start;
    }

    pub(crate) fn is_storage_down(&self) -> bool {
        self.outage_start.is_some()
    }

    /// Records that a node received a corrupt body, which may cause a 500.
    pub(crate) fn allow_internal_errors(&mut self) {
        self.has_corrupt_reads = true;
    }

    /// Fails unless a fault explains `error`.
    pub(crate) fn check_transient_error(&self, error: &ErrorBody) -> Check {
        match error.code.as_str() {
            "unavailable" | "overloaded" => Ok(()),
            "internal" if self.has_corrupt_reads => Ok(()),
            code => ViolationKind::UnexpectedError.fail(format!("{code}: {}", error.message)),
        }
    }
}

impl NamespaceHistory {
    /// Returns the highest `snapshot_version` that was acknowledged before `time`.
    fn get_acknowledged_version(&self, time: Time) -> u64 {
        let earlier = self.acknowledgements.iter().take_while(|&&(at, _)| at < time);
        earlier.map(|&(_, version)| version).max().unwrap_or(0)
    }

    /// Returns the snapshots that a strongly consistent request sent at `time` may see.
    fn get_snapshots_since(&self, time: Time) -> &[Snapshot] {
        &self.snapshots[self.get_acknowledged_version(time) as usize..]
    }
}
