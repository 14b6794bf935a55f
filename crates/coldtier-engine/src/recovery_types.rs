//! The parameters and results of restore points, backups and verification.

use std::fmt;

use coldtier_index::model::format_datetime;
use serde::{Deserialize, Serialize};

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
}

impl RestorePointReason {
    /// Every reason.
    pub const ALL: [Self; 6] = [
        Self::Periodic,
        Self::NamespaceDeletion,
        Self::ColumnDeletion,
        Self::RowDeletion,
        Self::RowPatch,
        Self::Restore,
    ];

    /// Returns the name in responses and logs.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Periodic => "periodic",
            Self::NamespaceDeletion => "namespace_deletion",
            Self::ColumnDeletion => "column_deletion",
            Self::RowDeletion => "row_deletion",
            Self::RowPatch => "row_patch",
            Self::Restore => "restore",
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
