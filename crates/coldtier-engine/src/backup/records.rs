//! The records of a backup. Each is `CTBK`, the format version, a `postcard` value and their XXH3
//! checksum. Times are on the primary store's clock.
//!
//! | Store | Key below `store/` | Value |
//! |---|---|---|
//! | primary | `backup-source` | Random bits that identify the store |
//! | primary | `backup-clock` | Empty; its time of modification is the clock |
//! | primary | `backup-clock-<hash>`, `backup-probe` | Empty; see [`super::activity`] |
//! | primary | `backup-origins/<hash>/o-<origin>` | Empty; a former origin of a branch, for its purge |
//! | backup | `backup-index/<slot>` | The backup's id and a [`super::copy_index::CopyIndex`] |
//! | backup | `backup-links/<time>-<random>` | Until format version 4; see [`super::links`] |
//! | backup | `backup-location` | [`super::source::Source`] |
//! | backup | `backup-promotion` | The [`Phase`] of a promotion, which outlasts damage to the state |
//! | backup | `backup-state` | [`BackupState`] |
//! | backup | `backup-progress/<node>` | [`NodeProgress`] and, except from release 0.4.0, the number of its slots |

use std::collections::BTreeSet;

use bytes::Bytes;
use coldtier_storage::keys::SLOT_COUNT;
use coldtier_storage::{ETag, GetOutcome, RequestContext, Storage, SwapOutcome};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::source::ForeignCause;
use crate::backup_queue::{NO_WATERMARK_MS, is_damage};
use crate::head::is_stored_corrupt;
use crate::{BackupStatus, EngineError, NamespaceName, Result};

pub(super) const SOURCE_KEY: &str = "store/backup-source";
pub(super) const CLOCK_KEY: &str = "store/backup-clock";
pub(super) const STATE_KEY: &str = "store/backup-state";
pub(super) const LOCATION_KEY: &str = "store/backup-location";
pub(super) const PROMOTION_KEY: &str = "store/backup-promotion";
pub(super) const INDEX_PREFIX: &str = "store/backup-index/";
pub(super) const PROGRESS_PREFIX: &str = "store/backup-progress/";
pub(super) const LINK_PREFIX: &str = "store/backup-links/";

const HEADER: &[u8] = b"CTBK\x04\0\0\0";

/// The one mutable record of a backup.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BackupState {
    /// Random bits. The high half tells a backup from an earlier one in the same buckets, and the low
    /// half changes when the primary store's clock has been set back.
    pub(super) id: u128,
    pub(super) source_id: u128,
    /// The `version_floor` of the primary store.
    pub(super) source_version_floor: u64,
    pub(super) created_at_ms: i64,
    /// Changes from before this time do not wait for the interval.
    pub(super) flush_ms: i64,
    /// The merged progress of all nodes.
    pub(super) progress: Progress,
    pub(super) phase: Phase,
}

impl BackupState {
    pub(super) fn new(id: u128, source_id: u128, source_version_floor: u64, now_ms: i64) -> Self {
        Self {
            id,
            source_id,
            source_version_floor,
            created_at_ms: now_ms,
            flush_ms: NO_WATERMARK_MS,
            progress: Progress::default(),
            phase: Phase::Active,
        }
    }

    pub(super) fn get_backup_id(&self) -> u64 {
        (self.id >> 64) as u64
    }

    /// Returns the latest time that the state, or one of `nodes`, has got from the clock.
    pub(super) fn get_latest_time(&self, nodes: &[NodeProgress]) -> i64 {
        let times_ms = nodes.iter().filter(|node| node.state_id == self.id).map(|n| n.clock_ms);
        times_ms.chain(self.progress.watermarks.get_latest_time()).fold(NO_WATERMARK_MS, i64::max)
    }

    /// Discards the times from before the clock was set back, by an unknown amount, to `clock_ms`.
    pub(super) fn reset_times(&mut self, clock_ms: i64) {
        let times_ms = Vec::from_iter(self.progress.watermarks.iter_times().map(|ms| ms.min(0)));
        self.progress.watermarks = Watermarks::new(&times_ms);
        (self.created_at_ms, self.flush_ms) = (self.created_at_ms.min(clock_ms), NO_WATERMARK_MS);
    }

    /// Like [`Self::reset_times`], and makes every node discard its own.
    pub(super) fn start_clock_epoch(&mut self, clock_ms: i64) {
        self.reset_times(clock_ms);
        self.id =
            u128::from(self.get_backup_id()) << 64 | u128::from((self.id as u64).wrapping_add(1));
    }

    pub(super) fn check_active(&self, source_id: u128) -> Result<()> {
        match self.phase {
            _ if self.source_id != source_id => Err(ForeignCause::OtherStore.into()),
            Phase::Active => Ok(()),
            _ => Err(ForeignCause::Promoted.into()),
        }
    }
}

/// Whether the store is still a backup.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Phase {
    Active,
    /// No node renews its lease on the backup.
    Fenced,
    /// A cluster may run on the store. Its versions start above the floor.
    Promoted {
        version_floor: u64,
    },
}

/// The progress of one node, or of all.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) watermarks: Watermarks,
    pub(super) pending_count: u64,
    pub(super) failure_count: u64,
    /// Some of the namespaces whose copy fails, with the cause.
    pub(super) failures: Vec<(NamespaceName, String)>,
    pub(super) copied_bytes: u64,
    pub(super) copied_head_count: u64,
}

/// The progress of a node in the backup with `state_id`.
#[derive(Serialize, Deserialize)]
pub(super) struct NodeProgress {
    pub(super) state_id: u128,
    pub(super) clock_ms: i64,
    pub(super) progress: Progress,
}

/// The watermark of each slot, as the distinct values and an index for each slot.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Watermarks {
    times_ms: Vec<i64>,
    indexes: Vec<u16>,
}

impl Watermarks {
    pub(super) fn new(watermarks_ms: &[i64]) -> Self {
        let times_ms = Vec::from_iter(BTreeSet::from_iter(watermarks_ms.iter().copied()));
        let find_index = |ms: &i64| times_ms.partition_point(|other| other < ms) as u16;
        Self { indexes: watermarks_ms.iter().map(find_index).collect(), times_ms }
    }

    pub(super) fn get_slot_time(&self, slot: u16) -> i64 {
        let index = self.indexes.get(usize::from(slot));
        index
            .and_then(|&index| self.times_ms.get(usize::from(index)).copied())
            .unwrap_or(NO_WATERMARK_MS)
    }

    /// Returns the least watermark, if every slot has one.
    pub(super) fn get_complete_time(&self) -> Option<i64> {
        self.times_ms.first().copied().filter(|&time_ms| time_ms != NO_WATERMARK_MS)
    }

    /// Returns the greatest watermark, if any slot has one.
    pub(super) fn get_latest_time(&self) -> Option<i64> {
        self.times_ms.last().copied().filter(|&time_ms| time_ms != NO_WATERMARK_MS)
    }

    pub(super) fn iter_times(&self) -> impl Iterator<Item = i64> {
        (0..SLOT_COUNT as u16).map(|slot| self.get_slot_time(slot))
    }
}

impl Progress {
    pub(super) const FAILURE_COUNT_MAX: usize = 16;

    /// Reports whether the failures name `name` as damaged, so that the watermarks may exclude it.
    pub(super) fn has_damage(&self, name: &NamespaceName) -> bool {
        self.failures.iter().any(|(other, error)| other == name && is_damage(error))
    }

    /// Returns the sum of the progress of `nodes`, in which no watermark of `self` falls. It names a
    /// damaged namespace until a node reaches the watermark of its slot without excluding it.
    pub(super) fn merge_nodes<'a>(&self, nodes: impl Iterator<Item = &'a Self>) -> Self {
        let (mut times_ms, mut sum) =
            (Vec::from_iter(self.watermarks.iter_times()), Self::default());
        let nodes = Vec::from_iter(nodes);
        for node in &nodes {
            for (time_ms, node_ms) in times_ms.iter_mut().zip(node.watermarks.iter_times()) {
                *time_ms = node_ms.max(*time_ms);
            }
            sum.pending_count += node.pending_count;
            sum.failure_count += node.failure_count;
            sum.failures.extend(node.failures.iter().cloned());
            sum.copied_bytes += node.copied_bytes;
            sum.copied_head_count += node.copied_head_count;
        }
        // Stale progress may repeat a name, which must not displace another.
        let mut damaged_names = BTreeSet::new();
        sum.failures
            .retain(|(name, error)| !is_damage(error) || damaged_names.insert(name.clone()));
        for (name, error) in self.failures.iter().filter(|(_, error)| is_damage(error)) {
            let slot = name.compute_slot();
            let is_copied = nodes.iter().any(|node| {
                !node.has_damage(name)
                    && node.watermarks.get_slot_time(slot) >= times_ms[usize::from(slot)]
            });
            if !is_copied && damaged_names.insert(name.clone()) {
                sum.failure_count += u64::from(sum.failures.iter().all(|(other, _)| other != name));
                sum.failures.push((name.clone(), error.clone()));
            }
        }
        self.truncate_failures(&mut sum.failures);
        for name in damaged_names.iter().filter(|name| !sum.has_damage(name)) {
            let slot = name.compute_slot();
            times_ms[usize::from(slot)] = self.watermarks.get_slot_time(slot);
        }
        Self { watermarks: Watermarks::new(&times_ms), ..sum }
    }

    /// Keeps the most important of `failures`, which succeed those of this progress. Its times may have
    /// passed the damaged namespaces that it names, so these stay.
    pub(super) fn truncate_failures(&self, failures: &mut Vec<(NamespaceName, String)>) {
        failures.sort_by_key(|(name, error)| {
            let is_exempt = is_damage(error) && self.has_damage(name);
            (!is_exempt, error.ends_with(BackupStatus::CONTINUATION_SUFFIX))
        });
        failures.truncate(Self::FAILURE_COUNT_MAX);
    }
}

pub(super) fn encode_record(value: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_extend(value, HEADER.to_vec()).expect("a Vec accepts any record");
    bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
    bytes.into()
}

fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checked, checksum) = bytes.split_last_chunk()?;
    let record = checked.strip_prefix(HEADER)?;
    (XxHash3_64::oneshot(checked).to_le_bytes() == *checksum)
        .then(|| postcard::from_bytes(record).ok())?
}

/// Returns the record `key` and its ETag, if it exists.
pub(super) async fn read_record<T: DeserializeOwned>(
    storage: &Storage,
    key: &str,
    context: &RequestContext,
) -> Result<Option<(T, ETag)>> {
    // The first response may have been damaged in transit.
    for _ in 0..2 {
        let GetOutcome::Found { bytes, etag } = storage.get_object(key, None, context).await?
        else {
            return Ok(None);
        };
        if let Some(value) = decode_record(&bytes) {
            return Ok(Some((value, etag)));
        }
    }
    Err(EngineError::CorruptHead { key: key.into(), reason: "it is no record of a backup".into() })
}

/// Returns the record `key`, unless it is absent or damaged.
pub(super) async fn read_intact_record<T: DeserializeOwned>(
    storage: &Storage,
    key: &str,
    context: &RequestContext,
) -> Result<Option<T>> {
    let error = match read_record(storage, key, context).await {
        Err(error @ EngineError::CorruptHead { .. }) => error,
        result => return Ok(result?.map(|(value, _)| value)),
    };
    let GetOutcome::Found { bytes, etag } = storage.get_object(key, None, context).await? else {
        return Ok(None);
    };
    match decode_record(&bytes) {
        None if !is_stored_corrupt(storage, key, &bytes, &etag, context).await? => Err(error),
        value => Ok(value),
    }
}

/// Stores `value` at `key`, unless that has an intact record.
pub(super) async fn create_record<T: Serialize + DeserializeOwned>(
    storage: &Storage,
    key: &str,
    value: &T,
    context: &RequestContext,
) -> Result<()> {
    let etag = match storage.get_object(key, None, context).await? {
        GetOutcome::Found { etag, .. } => Some(etag),
        _ => None,
    };
    if etag.is_some() && read_intact_record::<T>(storage, key, context).await?.is_some() {
        return Ok(());
    }
    match storage.swap_object(key, encode_record(value), etag.as_ref(), context).await {
        SwapOutcome::Committed(_) | SwapOutcome::Rejected => Ok(()),
        SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => Err(error.into()),
    }
}

/// Applies `update` to the state, and returns the result. It may be applied more than once.
pub(super) async fn update_state(
    storage: &Storage,
    context: &RequestContext,
    update: impl Fn(&mut BackupState) -> Result<()>,
) -> Result<BackupState> {
    loop {
        let Some((mut state, etag)) = read_record(storage, STATE_KEY, context).await? else {
            return Err(EngineError::InvalidRequest("the store holds no backup".into()));
        };
        let stored = encode_record(&state);
        update(&mut state)?;
        let body = encode_record(&state);
        if body == stored {
            return Ok(state);
        }
        match storage.swap_object(STATE_KEY, body, Some(&etag), context).await {
            SwapOutcome::Committed(_) => return Ok(state),
            SwapOutcome::Rejected => {}
            SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                return Err(error.into());
            }
        }
    }
}

/// Returns the key and, unless it is damaged, the value of each record below `prefix`.
pub(super) async fn read_records<T: DeserializeOwned>(
    storage: &Storage,
    prefix: &str,
    context: &RequestContext,
) -> Result<Vec<(String, Option<T>)>> {
    use futures::stream::{self, StreamExt, TryStreamExt};
    let entries = storage.list_objects(prefix, None, usize::MAX, context).await?;
    let read = |key: String| async move {
        match read_record(storage, &key, context).await {
            Ok(record) => Ok(record.map(|(value, _)| (key, Some(value)))),
            Err(EngineError::CorruptHead { .. }) => Ok(Some((key, None))),
            Err(error) => Err(error),
        }
    };
    let reads = stream::iter(entries).map(|entry| read(entry.key)).buffered(64);
    Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
