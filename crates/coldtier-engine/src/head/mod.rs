//! The head: the only mutable object of a namespace, and its whole commit log.

mod ancestry;
mod checkpoints;
mod codec;
mod contents;
mod corruption;
mod deletions;
pub(crate) mod delta;
mod descriptor;
mod encryption;
mod index_record;
mod lost_copy;
mod objects;
mod request_history;
mod restore_point_pages;
mod restore_points;
mod summary;

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_runtime::Instant;
use coldtier_storage::{ETag, keys};
use serde::{Deserialize, Serialize};

use crate::{EngineError, Idempotency, NamespaceName, Result, RowCounts};
pub(crate) use ancestry::{Ancestry, CommitId, Divergence, RUN_COUNT_MIN, SUPERSESSION_STEP};
pub(crate) use checkpoints::{
    BranchAttempt, Checkpoint, CheckpointPage, CheckpointTable, Holder, Recovery, ScanPosition,
};
pub(crate) use codec::{MisplacedHead, has_valid_checksum};
pub(crate) use contents::{Contents, ContentsExtension, CopyRecord, HeadSegment};
pub(crate) use corruption::{is_stored_corrupt, read_verified_object};
pub(crate) use deletions::{DeletionObject, LOST_DELETIONS_REASON};
pub(crate) use descriptor::SegmentDescriptor;
pub(crate) use encryption::Encryption;
pub(crate) use index_record::IndexRecord;
pub(crate) use lost_copy::LostCopy;
pub use objects::SegmentObject;
pub(crate) use objects::SegmentObjects;
pub(crate) use request_history::{CallHistory, RequestHistory};
pub(crate) use restore_point_pages::{LostPageRule, RestorePointPage};
pub(crate) use restore_points::{RestorePoint, RestorePointTable};
pub use summary::{CheckpointSummary, HeadSummary};

/// Exceeds the swaps that a backup can lack. An adoption adds less than twice this to a counter.
pub(crate) const ADOPTION_STEP: u64 = 1 << 37;

/// The state of a namespace. The default value stands for an absent head object.
#[derive(Clone, Default)]
pub(crate) struct Head {
    pub(crate) log: Log,
    /// `None` in a tombstone.
    pub(crate) contents: Option<Contents>,
}

/// The part of a head that outlives the deletion of its namespace. No counter ever decreases.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Log {
    /// Raised by every swap, so that an ETag never repeats.
    pub(crate) sequence: u64,
    /// Raised by every swap that carries a client's write, or replaces a vector index.
    pub(crate) snapshot_version: u64,
    /// No commit adds a segment object of a lower generation. Raised by the sweep and by a branch
    /// operation.
    pub(crate) upload_generation: u64,
    /// Names the listing marker. Raised by the sweep of a tombstone, and by a deletion to at least
    /// `upload_generation`.
    pub(crate) incarnation: u64,
    /// The unique ids of the latest swaps. The last one produced `sequence`.
    swap_ids: VecDeque<u64>,
    /// In ascending order of expiry.
    receipts: VecDeque<Receipt>,
    /// Objects that are no longer referenced and await deletion.
    pub(crate) garbage: Vec<Garbage>,
    /// Stored since version 3.
    #[serde(skip)]
    pub(crate) request_history: Option<RequestHistory>,
    /// Stored since version 3.
    #[serde(skip)]
    pub(crate) index_record: IndexRecord,
    /// Stored since version 4.
    #[serde(skip)]
    pub(crate) extension: LogExtension,
    /// Stored since version 5.
    #[serde(skip)]
    pub(crate) extension_v5: LogExtensionV5,
    /// The version in which the head was last decoded or encoded. No successor has a lower one.
    #[serde(skip)]
    pub(crate) format_version: FormatVersion,
}

/// The fields that format version 4 adds to the log. A head of an earlier version has the defaults.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LogExtension {
    pub(crate) calls: CallHistory,
    pub(crate) checkpoints: CheckpointTable,
    deletions: Option<DeletionObject>,
    /// Marks a head that was written to a backup. See [`Log::adopt_backup_copy`].
    pub(crate) is_backup_copy: bool,
    pub(crate) ancestry: Ancestry,
}

/// The fields that format version 5 adds to the log. A head of an earlier version has the defaults.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LogExtensionV5 {
    /// The last rotation of the key, or 0. It orders the keys of a head and its diverged copy.
    pub(crate) key_rotated_at_ms: i64,
    pub(crate) lost_copy: Option<LostCopy>,
    /// The sequence of the last purge, which has ended the pins of all earlier heads.
    pub(crate) purge_sequence: u64,
    /// [`Contents::has_final_segments`] of an encrypted head, which the sweep reads without its key.
    pub(crate) has_final_segments: bool,
}

/// The result of a recent write, so that a repeat of it is not applied again.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Receipt {
    /// The hash of the `Idempotency-Key`, or else the commit id.
    pub(crate) key: u128,
    /// 0 if there is no key.
    pub(crate) request_hash: u64,
    pub(crate) expires_at_ms: i64,
    pub(crate) snapshot_version: u64,
    pub(crate) row_counts: RowCounts,
}

/// An object that awaits deletion.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Garbage {
    pub(crate) object: ObjectName,
    pub(crate) replaced_at_ms: i64,
}

/// An immutable object of a namespace.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ObjectName {
    Segment(SegmentName),
    /// The listing marker of an incarnation.
    Marker(u64),
    /// A segment that a branch operation added, and the namespace that stores it. Since version 2.
    Shared(NamespaceName, SegmentName),
    /// A page of checkpoints, the record of a restore point, or a deletion object. Since version 4.
    CheckpointPage(SegmentName),
}

impl ObjectName {
    pub(crate) fn get_key(&self, namespace: &NamespaceName) -> String {
        match self {
            Self::Segment(name) => keys::get_object_key(namespace.as_str(), &name.to_string()),
            Self::Shared(origin, name) => Self::Segment(*name).get_key(origin),
            Self::CheckpointPage(name) => keys::get_object_key(
                namespace.as_str(),
                &format!("{}{name}", CheckpointPage::NAME_PREFIX),
            ),
            Self::Marker(incarnation) => {
                keys::get_marker_key(namespace.as_str(), &incarnation.to_string())
            }
        }
    }
}

/// A head as it is in storage.
#[derive(Default)]
pub(crate) struct StoredHead {
    pub(crate) head: Head,
    /// `None` if there is no head object.
    pub(crate) etag: Option<ETag>,
    pub(crate) encoded_length: u64,
    /// When this node received it from storage. `None` if it wrote it, or got it from a peer.
    pub(crate) fetched_at: Option<Instant>,
    /// The cache's handles of the segments, from the first query on.
    pub(crate) objects: OnceLock<Arc<SegmentObjects>>,
}

impl StoredHead {
    pub(crate) fn new(head: Head, etag: ETag, encoded_length: u64) -> Arc<Self> {
        Arc::new(Self { head, etag: Some(etag), encoded_length, ..Self::default() })
    }
}

impl Head {
    /// Returns the contents of a namespace that exists and may be read.
    pub(crate) fn get_contents(&self, name: &NamespaceName) -> Result<&Contents> {
        self.check_key()?;
        self.get_possibly_sealed_contents(name)
    }

    pub(crate) fn get_possibly_sealed_contents(&self, name: &NamespaceName) -> Result<&Contents> {
        self.contents.as_ref().ok_or_else(|| EngineError::NamespaceNotFound(name.clone()))
    }

    /// Reports whether the namespace exists, and has this `incarnation`.
    pub(crate) fn is_live(&self, incarnation: u64) -> bool {
        self.contents.is_some() && self.log.incarnation == incarnation
    }

    /// Returns the segments; none in a tombstone.
    pub(crate) fn get_segments(&self) -> &[HeadSegment] {
        self.contents.as_ref().map_or(&[], |contents| &contents.segments)
    }

    /// Reports whether an approximate search of the same rows may differ from one in `base`.
    pub(crate) fn has_new_vector_index(&self, base: &Self) -> bool {
        let get_id = |segment: &HeadSegment| segment.id;
        self.contents.as_ref().is_some_and(|contents| {
            contents.schema.iter_vector_columns().next().is_some()
                && (contents.segments.iter().map(get_id).ne(base.get_segments().iter().map(get_id))
                    || base
                        .contents
                        .as_ref()
                        .is_some_and(|base| base.search_depth_level != contents.search_depth_level))
        })
    }

    /// Returns the time that a copy or a rewrite of all segments may take: 1 s for each MB.
    pub(crate) fn compute_rewrite_timeout(&self) -> Duration {
        Duration::from_micros(self.get_segments().iter().map(HeadSegment::get_stored_bytes).sum())
    }

    /// Removes the segments that `is_removed` selects, and records their objects as garbage.
    pub(crate) fn remove_segments(
        &mut self,
        now_ms: i64,
        is_removed: impl Fn(&HeadSegment) -> bool,
    ) {
        let Some(contents) = &mut self.contents else { return };
        for segment in contents.segments.extract_if(.., |segment| is_removed(segment)) {
            if let Some(object) = segment.get_object() {
                self.log.add_garbage(object, now_ms);
            }
        }
    }

    /// Returns the segment objects and, unless this is a tombstone, the listing marker.
    pub(crate) fn list_live_objects(&self) -> impl Iterator<Item = ObjectName> {
        let segments = self.get_segments().iter().filter_map(HeadSegment::get_object);
        let marker = self.contents.as_ref().map(|_| ObjectName::Marker(self.log.incarnation));
        segments.chain(marker)
    }

    /// Returns the objects of this head's namespace `name` that it lists, but no marker in its garbage.
    /// A namespace that was restored from a branch shares its own segments.
    pub(crate) fn list_referenced_objects(&self, name: &NamespaceName) -> BTreeSet<ObjectName> {
        let garbage = self.log.garbage.iter().map(|garbage| garbage.object.clone());
        let garbage = garbage.filter(|object| !matches!(object, ObjectName::Marker(_)));
        let pages =
            self.log.extension.checkpoints.list_objects().chain(self.log.get_deletion_object());
        let objects = self.list_live_objects().chain(pages).chain(garbage);
        BTreeSet::from_iter(objects.map(|object| match object {
            ObjectName::Shared(origin, segment) if origin == *name => ObjectName::Segment(segment),
            object => object,
        }))
    }

    pub(crate) fn check_writable(&self, name: &NamespaceName) -> Result<()> {
        match &self.contents {
            Some(contents) if contents.read_only => Err(EngineError::ReadOnly(name.clone())),
            _ => Ok(()),
        }
    }
}

impl Log {
    /// Makes this the log that the swap `swap_id` produces.
    pub(crate) fn record_swap(&mut self, swap_id: u64, swap_id_count_max: usize) {
        self.sequence += 1;
        if self.swap_ids.len() >= swap_id_count_max {
            self.swap_ids.pop_front();
        }
        self.swap_ids.push_back(swap_id);
    }

    /// Returns the version of the next write, in a store with `version_floor`.
    pub(crate) fn get_next_version(&self, version_floor: u64) -> u64 {
        self.snapshot_version.max(version_floor) + 1
    }

    /// Advances the counters of a head that a promoted backup with `version_floor` has received from
    /// its former primary, beyond any which that can have used. Every node gets the same result, and a
    /// later copy gets a higher one.
    pub(crate) fn adopt_backup_copy(&mut self, version_floor: u64) {
        if std::mem::take(&mut self.extension.is_backup_copy) {
            for counter in [&mut self.sequence, &mut self.snapshot_version] {
                *counter = version_floor.max(*counter) + ADOPTION_STEP + *counter % ADOPTION_STEP;
            }
        }
    }

    /// Returns the id of the swap that produced `sequence`, if the log covers it.
    pub(crate) fn get_swap_id(&self, sequence: u64) -> Option<u64> {
        let age = usize::try_from(self.sequence.checked_sub(sequence)?).ok()?;
        self.swap_ids.iter().rev().nth(age).copied()
    }

    /// Returns the ids of the latest swaps, the newest first.
    pub(crate) fn list_swap_ids(&self) -> impl Iterator<Item = u64> {
        self.swap_ids.iter().rev().copied()
    }

    /// Adds `receipt`. In a full log, it replaces one of an earlier commit: the oldest without a
    /// request hash, or else the oldest, and that of a copy last. Versions tell the age, since owners'
    /// clocks differ.
    pub(crate) fn add_receipt(&mut self, receipt: Receipt, receipt_count_max: usize) {
        let get_priority = |hash| (hash == Idempotency::COPY_HASH, hash != 0);
        let candidates = (self.receipts.iter().enumerate())
            .filter(|(_, other)| other.snapshot_version < receipt.snapshot_version)
            .map(|(index, other)| {
                (get_priority(other.request_hash), other.snapshot_version, index)
            });
        if self.receipts.len() >= receipt_count_max
            && let Some((.., index)) = candidates.min()
        {
            self.receipts.remove(index);
        }
        let index = self.receipts.partition_point(|r| r.expires_at_ms <= receipt.expires_at_ms);
        self.receipts.insert(index, receipt);
    }

    pub(crate) fn list_receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.receipts.iter()
    }

    pub(crate) fn count_receipts(&self) -> usize {
        self.receipts.len()
    }

    pub(crate) fn retain_receipts(&mut self, is_retained: impl Fn(&Receipt) -> bool) {
        self.receipts.retain(is_retained);
    }

    pub(crate) fn add_garbage(&mut self, object: ObjectName, now_ms: i64) {
        self.garbage.push(Garbage { object, replaced_at_ms: now_ms });
    }
}
