//! The parameters and results of restore points, backups and verification.

use std::fmt;
use std::time::Duration;

use coldtier_index::model::format_datetime;
use serde::{Deserialize, Serialize};

use crate::NamespaceName;

/// Names the current snapshot of a namespace, or one of its restore points.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotSelector {
    /// The one with exactly this version.
    Version(u64),
    /// The newest one whose last write is not after this Unix time in milliseconds.
    Time(i64),
}

impl fmt::Display for SnapshotSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Version(version) => write!(formatter, "with snapshot_version {version}"),
            Self::Time(time_ms) => write!(formatter, "from before {}", format_datetime(time_ms)),
        }
    }
}

/// The kind of write that has replaced the snapshot of a restore point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestorePointReason {
    /// Any write, once the previous restore point is older than the interval.
    Periodic,
    /// The deletion of the namespace.
    NamespaceDeletion,
    /// The deletion of an attribute.
    ColumnDeletion,
    /// The deletion of a large share of the rows.
    RowDeletion,
    /// A patch of a large share of the rows.
    RowPatch,
    /// A restore.
    Restore,
    /// The replacement by a branch or a copy.
    Replacement,
    /// The store has lost its commits, or may have, and the backup has kept it. Since format version 5.
    LostCommits,
    /// An upsert over half of the rows. Since format version 5.
    RowOverwrite,
}

impl RestorePointReason {
    /// Every reason.
    pub const ALL: [Self; 9] = [
        Self::Periodic,
        Self::NamespaceDeletion,
        Self::ColumnDeletion,
        Self::RowDeletion,
        Self::RowPatch,
        Self::Restore,
        Self::Replacement,
        Self::LostCommits,
        Self::RowOverwrite,
    ];

    /// Returns the name in responses and logs.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Periodic => "periodic",
            Self::NamespaceDeletion => "namespace_deletion",
            Self::ColumnDeletion => "column_deletion",
            Self::RowDeletion => "row_deletion",
            Self::RowPatch => "row_patch",
            Self::RowOverwrite => "row_overwrite",
            Self::Restore => "restore",
            Self::LostCommits => "lost_commits",
            Self::Replacement => "replacement",
        }
    }
}

/// A description of a restore point. Times are milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestorePointMetadata {
    /// The version of its snapshot.
    pub snapshot_version: u64,
    /// Why it was created.
    pub reason: RestorePointReason,
    /// Live rows.
    pub row_count: u64,
    /// The time of the snapshot's last write.
    pub written_at_ms: i64,
    /// The time of the next write.
    pub replaced_at_ms: i64,
    /// The time until which it is kept, unless the namespace is purged.
    pub expires_at_ms: i64,
}

/// The restore points of a namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestorePointList {
    /// The newest first.
    pub restore_points: Vec<RestorePointMetadata>,
    /// The size of the segment objects that only they use.
    pub retained_bytes: u64,
    /// The version of the namespace, or of its tombstone.
    pub snapshot_version: u64,
    /// Whether writes create restore points. They need a retention and format version 4.
    pub is_enabled: bool,
}

/// The state of a backup. Times are milliseconds since the Unix epoch, on the primary store's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupStatus {
    /// Identifies the backup, if this node has found that it belongs to its store.
    pub backup_id: Option<u64>,
    /// The backup has every write that was acknowledged before this time. `None` during its first copy.
    pub complete_until_ms: Option<i64>,
    /// The time since then, or since the start of the first copy.
    pub lag: Duration,
    /// The slots whose first copy has ended.
    pub copied_slot_count: usize,
    /// The namespaces that are known to await a copy.
    pub pending_namespace_count: u64,
    /// Those whose copy has failed repeatedly.
    pub failing_namespace_count: u64,
    /// Some of them, with the cause.
    pub failures: Vec<(NamespaceName, String)>,
    /// The bytes that the running nodes have copied.
    pub copied_bytes: u64,
    /// The heads that they have copied.
    pub copied_head_count: u64,
    /// The bytes that this node has copied.
    pub node_copied_bytes: u64,
    /// Why this node does not copy now.
    pub error: Option<String>,
}

impl BackupStatus {
    /// Ends each of the `failures` that does not delay `complete_until_ms`.
    pub const CONTINUATION_SUFFIX: &str = "; its backup continues";
    /// Ends each of the `failures` whose namespace the store has damaged. `complete_until_ms` does not
    /// apply to it.
    pub const DAMAGE_SUFFIX: &str =
        "; the backup keeps its last complete snapshot until it is repaired";
}

/// The result of the check of one namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedNamespace {
    /// Its name.
    pub name: NamespaceName,
    /// False if it is deleted.
    pub exists: bool,
    /// Its head and the objects that this needs.
    pub object_count: u64,
    /// The size of its segment objects.
    pub byte_count: u64,
    /// Empty if it is intact.
    pub damages: Vec<Damage>,
}

/// A damaged object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// Its key.
    pub key: String,
    /// What is wrong with it.
    pub kind: DamageKind,
    /// Whether the current snapshot needs it.
    pub is_current: bool,
    /// Whether an intact copy has replaced it.
    pub is_repaired: bool,
}

/// What is wrong with an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DamageKind {
    /// The store lacks it.
    Missing,
    /// A checksum or its length is wrong.
    Corrupt,
    /// It is a head that lacks commits which the backup has.
    Outdated,
    /// It is a head of a backup that lacks a write from before the time which the backup reports.
    Incomplete,
}

impl fmt::Display for DamageKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Missing => "missing",
            Self::Corrupt => "corrupt",
            Self::Outdated => "older than its backup",
            Self::Incomplete => "older than the backup's reported time",
        })
    }
}

/// A restore of a snapshot in the backup.
#[derive(Clone, Debug)]
pub struct BackupRestoreRequest {
    /// The namespace in the backup.
    pub source: NamespaceName,
    /// The snapshot, or `None` for the newest.
    pub selector: Option<SnapshotSelector>,
    /// The state in which the commit must find the destination.
    pub condition: RestoreCondition,
}

/// When a restore from the backup may replace its destination.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestoreCondition {
    /// In any state.
    Always,
    /// If it has no rows.
    Empty,
    /// If its head is damaged or lacks commits of its copy, or a live object with one of these keys
    /// is damaged.
    Damaged(Vec<String>),
}
