//! Keeps the segments of a branch whose reference and index entry the store has both lost.
//!
//! A source's head records the ids of its [index](super::branch_index) objects. While one is missing,
//! and for some sweeps afterwards, collection keeps every segment that an unknown branch may use.
//! Meanwhile the sweep of each such branch stores a new reference, even if only its own branches
//! still use the segments.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_index::plan::SegmentName;
use coldtier_index::segment::FormatVersion;
use coldtier_storage::keys;
use serde::{Deserialize, Serialize};

use super::branch_index::{BranchIndex, collect_object_ids};
use super::branch_references::{BranchReference, OriginPaths, REFERENCE_PREFIX};
use crate::commit::{CommitResult, CommitScope, Mutation};
use crate::head::Head;
use crate::namespace::Namespace;
use crate::{Engine, NamespaceName, Result, WriteOutcome};

/// The sweeps of a source between the one that finds a loss and the first that deletes segments.
const RECOVERY_SWEEP_COUNT: u8 = 2;
const RECORD_ATTEMPTS_MAX: u32 = 32;
const RECORD_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Shards appear in bursts, which one swap of the source's head then records.
const SHARD_RECORD_DELAY: Duration = Duration::from_secs(5);

/// What a head knows of the branch index of its namespace.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndexRecord {
    /// Each was stored before it was added here.
    object_ids: BTreeSet<u64>,
    /// Above 0 while the index may lack the entries of a lost object.
    remaining_sweep_count: u8,
    /// When `remaining_sweep_count` last changed.
    counted_at_ms: i64,
}

impl IndexRecord {
    /// Reports whether `index`, which was read after this record, has lost no entry.
    pub(super) fn is_index_complete(&self, index: &[BranchIndex]) -> bool {
        self.remaining_sweep_count == 0 && self.object_ids.is_subset(&collect_object_ids(index))
    }
}

impl Engine {
    /// Records the stored index `object` in the head of `source`, in the background. What this misses
    /// is left to the sweep.
    pub(crate) fn start_index_recording(
        self: &Arc<Self>,
        source: &Namespace,
        object: &BranchIndex,
    ) {
        let (stored, is_shard) = (source.get_cached_head().stored, object.shard.is_some());
        let recorded_ids = &stored.head.log.index_record.object_ids;
        let Some(id) = object.id.filter(|id| !recorded_ids.contains(id)) else { return };
        if stored.head.contents.is_none() || self.get_write_version() < FormatVersion::V3 {
            return;
        }
        let (engine, runtime) = (Arc::downgrade(self), self.runtime.clone());
        let name = source.name.clone();
        self.runtime.spawn(async move {
            if is_shard {
                runtime.sleep(runtime.add_jitter(SHARD_RECORD_DELAY)).await;
            }
            let mut ids = BTreeSet::from([id]);
            for attempt in 0..RECORD_ATTEMPTS_MAX {
                let Some(engine) = engine.upgrade() else { return };
                let reads_index = is_shard && attempt == 0;
                if let Ok(true) = engine.try_record_ids(&name, &mut ids, reads_index).await {
                    return;
                }
                drop(engine);
                runtime.sleep(runtime.add_jitter(RECORD_RETRY_DELAY)).await;
            }
        });
    }

    /// Returns false if the head may lack `ids`. With `reads_index`, all stored ids are added to `ids`.
    async fn try_record_ids(
        self: &Arc<Self>,
        name: &NamespaceName,
        ids: &mut BTreeSet<u64>,
        reads_index: bool,
    ) -> CommitResult<bool> {
        let (namespace, context) =
            (self.registry.open_namespace(name), self.create_sweep_context());
        let stored = self.read_head(&namespace, &context).await?;
        if stored.etag.is_none() || ids.is_subset(&stored.head.log.index_record.object_ids) {
            return Ok(true);
        }
        if reads_index {
            ids.extend(collect_object_ids(&self.read_index_objects(name, &context).await?));
        }
        if self.ownership.get_activation_time(namespace.slot).is_none() {
            // A swap of this node loses to every write of a busy owner, so it is the second choice.
            let add_ids = |head: &mut Head| head.log.index_record.object_ids.extend(&*ids);
            return Ok(self.ownership.request_index_recording(name, ids).await
                || self.swap_foreign_head(name, &stored, add_ids, &context).await);
        }
        Ok(self.record_index_ids(name, ids.clone()).await)
    }

    /// Commits the `stored_ids` of branch index objects to the head of the owned namespace `name`, and
    /// reports whether the head is known to have them.
    pub async fn record_index_ids(
        self: &Arc<Self>,
        name: &NamespaceName,
        stored_ids: BTreeSet<u64>,
    ) -> bool {
        let namespace = self.registry.open_namespace(name);
        let is_recorded = stored_ids
            .is_subset(&namespace.get_cached_head().stored.head.log.index_record.object_ids);
        let update = IndexRecordUpdate { stored_ids, ..IndexRecordUpdate::default() };
        is_recorded || self.commit(&namespace, Arc::new(update), None).await.is_ok()
    }

    /// Compares the index of namespace `name` with the `record` in its head, and updates that.
    pub(super) async fn sweep_index_record(
        self: &Arc<Self>,
        name: &NamespaceName,
        record: &IndexRecord,
    ) -> CommitResult<()> {
        if self.get_write_version() < FormatVersion::V3 {
            return Ok(());
        }
        let index = self.read_index_objects(name, &self.create_sweep_context()).await?;
        let stored_ids = collect_object_ids(&index);
        // A restart repeats a sweep early, and other slots may not have had their turn since.
        let spacing = self.config.sweep_interval.mul_f64(0.75);
        let counts_sweep = record.remaining_sweep_count > 0
            && self.get_remaining_time(record.counted_at_ms, spacing).is_zero();
        if stored_ids == record.object_ids && !counts_sweep {
            return Ok(());
        }
        let lost_ids = &record.object_ids - &stored_ids;
        let remaining_sweep_count = if lost_ids.is_empty() {
            counts_sweep.then(|| record.remaining_sweep_count - 1)
        } else {
            tracing::warn!(namespace = %name, "a branch index object is lost, so collection waits");
            Some(RECOVERY_SWEEP_COUNT)
        };
        let update = IndexRecordUpdate { stored_ids, lost_ids, remaining_sweep_count };
        self.commit(&self.registry.open_namespace(name), Arc::new(update), None).await.map(drop)
    }

    /// Stores a reference to branch `name` under each origin of a segment in its `head`, unless
    /// stored references already lead from there to the branch. `paths` adds the segments of its own
    /// branches, which may pass them on and be deleted before their sweep.
    pub(super) async fn restore_origin_references(
        &self,
        name: &NamespaceName,
        head: &Head,
        mut paths: OriginPaths,
    ) -> Result<()> {
        paths.extend(head.get_segments().iter().filter_map(|segment| {
            let path = head.contents.as_ref()?.branch_paths.get(&segment.id);
            Some((segment.origin.clone()?, path.cloned().unwrap_or_default()))
        }));
        paths.retain(|(origin, _)| origin != name);
        let mut result = Ok(());
        for (origin, path) in paths {
            result = result.and(self.restore_origin_reference(&origin, &path, name).await);
        }
        result
    }

    /// An empty `path` is unknown, and any reference then keeps the segment.
    async fn restore_origin_reference(
        &self,
        origin: &NamespaceName,
        path: &[u32],
        branch: &NamespaceName,
    ) -> Result<()> {
        let direct_references = self.list_stored_references(origin, Some(branch)).await?;
        let is_used = |r: &BranchReference| path.is_empty() || path.contains(&r.get_path_entry());
        if direct_references.iter().any(is_used)
            || (path.len() > 1 && self.is_path_stored(origin, path, branch).await?)
        {
            return Ok(());
        }
        // Every branch has fenced generation 0, and the nonce makes the reference part of `path`.
        let id = SegmentName { generation: 0, nonce: path.first().copied().unwrap_or(0).into() };
        let reference = BranchReference { source: origin.clone(), branch: branch.clone(), id };
        let (key, context) = (reference.get_key(), self.create_sweep_context());
        tracing::info!(key, "a branch stores a reference under the origin of its segments");
        self.storage.put(&key, Bytes::new(), &context).await?;
        let origin = self.registry.open_namespace(origin);
        self.add_to_branch_index(&origin, &reference, None, &context).await.map(drop)
    }

    /// Reports whether the references of `path` are stored, and lead from `origin` to `branch`.
    async fn is_path_stored(
        &self,
        origin: &NamespaceName,
        path: &[u32],
        branch: &NamespaceName,
    ) -> Result<bool> {
        let mut source = origin.clone();
        for (index, &entry) in path.iter().enumerate() {
            let last_branch = (index + 1 == path.len()).then_some(branch);
            let references = self.list_stored_references(&source, last_branch).await?;
            match references.into_iter().find(|reference| reference.get_path_entry() == entry) {
                Some(reference) => source = reference.branch,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Lists the references of `source`, or only those to `branch`.
    async fn list_stored_references(
        &self,
        source: &NamespaceName,
        branch: Option<&NamespaceName>,
    ) -> Result<Vec<BranchReference>> {
        let suffix = branch.map(|branch| format!("{branch}!")).unwrap_or_default();
        let prefix = keys::get_object_key(source.as_str(), REFERENCE_PREFIX) + &suffix;
        let context = self.create_sweep_context();
        let entries = self.storage.list(&prefix, None, usize::MAX, &context).await?;
        Ok(entries.iter().filter_map(|entry| BranchReference::parse_key(&entry.key)).collect())
    }
}

#[derive(Default)]
struct IndexRecordUpdate {
    stored_ids: BTreeSet<u64>,
    lost_ids: BTreeSet<u64>,
    remaining_sweep_count: Option<u8>,
}

#[async_trait]
impl Mutation for IndexRecordUpdate {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let record = &mut head.log.index_record;
        record.object_ids = &(&record.object_ids - &self.lost_ids) | &self.stored_ids;
        if let Some(count) = self.remaining_sweep_count {
            (record.remaining_sweep_count, record.counted_at_ms) = (count, scope.now_ms);
        }
        Ok(WriteOutcome::default())
    }
}
