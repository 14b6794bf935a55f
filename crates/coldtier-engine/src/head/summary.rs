//! Describes a stored head to code that audits a store without running an engine.

use coldtier_storage::keys;

use super::codec::MAGIC;
use super::{Checkpoint, CheckpointPage, Head, Holder, ObjectName};
use crate::{EngineError, NamespaceName, Result, RowCounts};

/// The counters, objects and latest writes of one head.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeadSummary {
    /// The number of swaps.
    pub sequence: u64,
    /// The number of swaps that carried a client's write.
    pub snapshot_version: u64,
    /// The lowest generation of a segment object that a commit may add.
    pub upload_generation: u64,
    /// Names the listing marker.
    pub incarnation: u64,
    /// The stored keys of the segments, the listing marker and the deletion object.
    pub live_keys: Vec<String>,
    /// Whether a branch operation added one of the segment objects.
    pub shares_segments: bool,
    /// The origin and the name of each shared segment, including those of the restore points.
    pub shared_segments: Vec<(NamespaceName, String)>,
    /// The checkpoints that the head holds itself.
    pub inline_checkpoints: Vec<CheckpointSummary>,
    /// The keys of the objects with its other checkpoints.
    pub checkpoint_page_keys: Vec<String>,
    /// The stored keys of the segment objects of the restore points.
    pub restore_point_keys: Vec<String>,
    /// The version and the record's key of each restore point.
    pub restore_points: Vec<(u64, String)>,
    /// The keys of the records that their swaps have not waited for.
    pub optional_record_keys: Vec<String>,
    /// The keys of the objects that await deletion.
    pub garbage_keys: Vec<String>,
    /// The writes that produced `snapshot_version`, while their receipts last. Each has the XXH3
    /// hash of its `Idempotency-Key`, or else its commit id. Either kind is in commit order.
    pub latest_writes: Vec<(u128, RowCounts)>,
    /// The keys of all receipts.
    pub receipt_keys: Vec<u128>,
    /// The format version of the head, which none of its segments exceeds.
    pub format_version: u8,
}

/// The checkpoint of a branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointSummary {
    /// The name of the branch.
    pub branch: NamespaceName,
    /// The segments that it names. `None` stands for any.
    pub segments: Option<Vec<String>>,
    /// Whether it replaces a lost checkpoint.
    pub is_recovered: bool,
}

impl CheckpointSummary {
    fn new(checkpoint: &Checkpoint) -> Self {
        Self {
            branch: checkpoint.get_branch_name().clone(),
            segments: (checkpoint.segments.as_ref())
                .map(|segments| segments.iter().map(ToString::to_string).collect()),
            is_recovered: matches!(checkpoint.holder, Holder::RecoveredBranch(_)),
        }
    }

    /// Decodes `bytes`, the object of one of [`HeadSummary::checkpoint_page_keys`], unless it is damaged.
    pub fn decode_page(bytes: &[u8]) -> Option<Vec<Self>> {
        Some(CheckpointPage::decode(bytes)?.1.iter().map(Self::new).collect())
    }
}

impl HeadSummary {
    /// Decodes `bytes`, the head object of namespace `name`.
    pub fn decode(name: &NamespaceName, bytes: &[u8]) -> Result<Self> {
        let head = Head::decode(name, bytes, &[]).map_err(|error| EngineError::CorruptHead {
            key: keys::get_head_key(name.as_str()),
            reason: error.to_string(),
        })?;
        let (log, table) = (&head.log, &head.log.extension.checkpoints);
        let receipts = log.receipts.iter().filter(|r| r.snapshot_version == log.snapshot_version);
        let list_stored_keys = |object: ObjectName| {
            let mut segments = head.get_segments().iter();
            let segment = segments.find(|segment| segment.get_object().as_ref() == Some(&object));
            let length = segment.map_or(0, |segment| segment.live.segment.get_data_length());
            keys::list_stored_keys(&object.get_key(name), length)
        };
        let used = head.list_live_objects().chain(table.restore_points.list_objects());
        let shared_segments = Vec::from_iter(used.filter_map(|object| match object {
            ObjectName::Shared(origin, segment) => Some((origin, segment.to_string())),
            _ => None,
        }));
        Ok(Self {
            sequence: log.sequence,
            snapshot_version: log.snapshot_version,
            upload_generation: log.upload_generation,
            incarnation: log.incarnation,
            live_keys: (head.list_live_objects().chain(log.get_deletion_object()))
                .flat_map(list_stored_keys)
                .collect(),
            shares_segments: head.get_segments().iter().any(|segment| segment.origin.is_some()),
            shared_segments,
            inline_checkpoints: table.inline.iter().map(CheckpointSummary::new).collect(),
            checkpoint_page_keys: table.list_pages().map(|page| page.get_key(name)).collect(),
            restore_point_keys: (table.restore_points.list_data_objects())
                .flat_map(|(object, length)| keys::list_stored_keys(&object.get_key(name), length))
                .collect(),
            restore_points: (table.restore_points.get_points().iter())
                .map(|point| (point.snapshot_version, point.get_record().get_key(name)))
                .collect(),
            optional_record_keys: (table.restore_points.list_objects())
                .filter(|object| table.restore_points.may_lack_record(object))
                .map(|object| object.get_key(name))
                .collect(),
            garbage_keys: log.garbage.iter().map(|garbage| garbage.object.get_key(name)).collect(),
            latest_writes: receipts.map(|receipt| (receipt.key, receipt.row_counts)).collect(),
            receipt_keys: log.receipts.iter().map(|receipt| receipt.key).collect(),
            format_version: bytes[MAGIC.len()],
        })
    }
}
