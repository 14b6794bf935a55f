//! The checkpoints in a head. [`crate::retention`] creates, follows and removes them.

use std::collections::BTreeSet;

use bytes::Bytes;
use coldtier_index::plan::SegmentName;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Head, IndexRecord, Log, ObjectName, RestorePointTable};
use crate::NamespaceName;

/// The magic and the format version of a page.
const PAGE_HEADER: &[u8] = b"CTCP\x04\0\0\0";

/// The checkpoints of one namespace. They outlive its deletion.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CheckpointTable {
    /// The newest checkpoints.
    pub(crate) inline: BTreeSet<Checkpoint>,
    /// The objects with the other checkpoints, the largest first.
    pub(crate) pages: Vec<CheckpointPage>,
    /// Whether the table includes the branches that were created before format version 4.
    pub(crate) has_imported_references: bool,
    /// `Some` while the table may lack checkpoints that the store has lost.
    pub(crate) recovery: Option<Recovery>,
    /// The checkpoints that the namespace holds itself.
    pub(crate) restore_points: RestorePointTable,
}

/// Retains the segment objects of one committed snapshot for as long as its holder needs them.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    /// Random bits.
    pub(crate) id: u128,
    pub(crate) holder: Holder,
    /// `None` stands for any segment, in a checkpoint that was imported or recovered.
    pub(crate) segments: Option<Vec<SegmentName>>,
}

/// The user of a checkpoint, which determines when collection releases it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Holder {
    /// Needs a segment while it, or a branch of it at any depth, references that segment.
    Branch(BranchAttempt),
    /// Like [`Self::Branch`], for a namespace that may have received segments through a lost checkpoint.
    RecoveredBranch(NamespaceName),
}

/// One attempt to create the branch `name`. It commits only while the branch's head is within both
/// limits, and that commit exceeds the first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BranchAttempt {
    pub(crate) name: NamespaceName,
    pub(crate) upload_generation_max: u64,
    pub(crate) snapshot_version_max: u64,
}

/// An immutable object with checkpoints.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointPage {
    pub(crate) name: SegmentName,
    pub(crate) checkpoint_count: usize,
}

/// The progress of the scan that replaces lost checkpoints.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// Random bits, which each further loss replaces.
    pub(crate) id: u128,
    pub(crate) position: ScanPosition,
}

/// The start of the part of the store that a scan has not read.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ScanPosition {
    Slot(u16),
    /// The listing markers after this name.
    Markers(Option<String>),
}

impl Log {
    /// Reports whether the log has a record of a branch, or has lost one.
    pub(crate) fn may_have_branches(&self) -> bool {
        let table = &self.extension.checkpoints;
        table.count_checkpoints() > 0
            || table.recovery.is_some()
            || self.index_record != IndexRecord::default()
    }
}

impl CheckpointTable {
    pub(crate) fn count_checkpoints(&self) -> usize {
        self.inline.len() + self.pages.iter().map(|page| page.checkpoint_count).sum::<usize>()
    }

    pub(crate) fn list_pages(&self) -> impl Iterator<Item = ObjectName> {
        self.pages.iter().map(|page| ObjectName::CheckpointPage(page.name))
    }

    /// Returns the pages, and the objects of the restore points.
    pub(crate) fn list_objects(&self) -> impl Iterator<Item = ObjectName> {
        self.list_pages().chain(self.restore_points.list_objects())
    }

    /// Records that checkpoints may be missing, so that collection retains every segment.
    pub(crate) fn record_loss(&mut self, recovery_id: u128) {
        self.recovery = Some(Recovery { id: recovery_id, position: ScanPosition::Slot(0) });
    }
}

impl CheckpointPage {
    /// Starts the object name of a page.
    pub(crate) const NAME_PREFIX: &str = "checkpoints-";

    /// Returns the object of the page `name`: a header, a `postcard` record and their XXH3 checksum.
    pub(crate) fn encode(name: SegmentName, checkpoints: &BTreeSet<Checkpoint>) -> Bytes {
        let bytes = postcard::to_extend(&(name, checkpoints), PAGE_HEADER.to_vec());
        let mut bytes = bytes.expect("a Vec accepts any record");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes.into()
    }

    /// Returns the arguments of [`Self::encode`].
    pub(crate) fn decode(bytes: &[u8]) -> Option<(SegmentName, BTreeSet<Checkpoint>)> {
        let (checked, checksum) = bytes.split_last_chunk()?;
        let record = checked.strip_prefix(PAGE_HEADER)?;
        (XxHash3_64::oneshot(checked).to_le_bytes() == *checksum)
            .then(|| postcard::from_bytes(record).ok())?
    }
}

impl Checkpoint {
    pub(crate) fn contains_segment(&self, segment: SegmentName) -> bool {
        self.segments.as_ref().is_none_or(|segments| segments.contains(&segment))
    }

    pub(crate) fn get_branch_name(&self) -> &NamespaceName {
        match &self.holder {
            Holder::Branch(BranchAttempt { name, .. }) | Holder::RecoveredBranch(name) => name,
        }
    }
}

impl BranchAttempt {
    /// The writes that may precede the attempt's commit. So a branch that is too busy for another
    /// node to swap its head fences the attempt by itself.
    const CONCURRENT_WRITE_COUNT_MAX: u64 = 16;

    /// Starts an attempt on the branch `name`, whose head has `log`.
    pub(crate) fn new(name: NamespaceName, log: &Log) -> Self {
        Self {
            name,
            upload_generation_max: log.upload_generation,
            snapshot_version_max: log.snapshot_version + Self::CONCURRENT_WRITE_COUNT_MAX,
        }
    }

    /// Reports whether the attempt cannot commit to the branch's `head` or to a successor.
    pub(crate) fn is_fenced(&self, head: &Head) -> bool {
        head.log.upload_generation > self.upload_generation_max
            || head.log.snapshot_version > self.snapshot_version_max
    }

    /// Changes the branch's `head` so that it fences the attempt.
    pub(crate) fn fence_attempt(&self, head: &mut Head) {
        head.log.upload_generation = head.log.upload_generation.max(self.upload_generation_max + 1);
    }
}
