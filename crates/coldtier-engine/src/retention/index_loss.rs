//! Keeps the segments of a branch whose reference and index entry the store has both lost.
//!
//! A source's head records the ids of its [index](super::branch_index) objects. Once one is missing or
//! rolled back, collection keeps every segment that an unknown branch may use. The sweep of each such
//! branch stores a new reference. That sweep can fail or come too late, so only a
//! [scan](super::branch_scan) lets collection resume.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_index::plan::SegmentName;
use coldtier_index::segment::FormatVersion;
use coldtier_runtime::Instant;
use coldtier_storage::keys;
use tokio::sync::oneshot;

use super::Retention;
use super::branch_index::{BranchIndex, collect_object_ids, is_same_or_later_id};
use super::branch_references::{BranchReference, OriginPaths, REFERENCE_PREFIX};
use crate::commit::{CommitScope, Mutation};
use crate::context::{compute_remaining_time, create_sweep_context};
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, IndexRecord};
use crate::namespace::Namespace;
use crate::{NamespaceName, Result, WriteOutcome};

/// The sweeps of a source after the one that finds a loss. The last of them starts the recovery.
const RECOVERY_SWEEP_COUNT: u8 = 2;
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const RECORD_ATTEMPTS_MAX: u32 = 32;
const RECORD_RETRY_DELAY: Duration = Duration::from_secs(1);

impl IndexRecord {
    /// Reports whether `index`, which was read after this record, has lost no entry.
    pub(crate) fn is_index_complete(&self, index: &[BranchIndex]) -> bool {
        self.remaining_sweep_count == 0 && self.find_lost_ids(index).is_empty()
    }

    /// Returns the update that records what `index` of namespace `name` has lost, if anything.
    fn detect_loss(
        &self,
        name: &NamespaceName,
        index: &[BranchIndex],
    ) -> Option<IndexRecordUpdate> {
        let lost_ids = Some(self.find_lost_ids(index)).filter(|ids| !ids.is_empty())?;
        tracing::warn!(namespace = %name, "a branch index object is lost, so collection waits");
        Some(IndexRecordUpdate {
            stored_ids: collect_object_ids(index),
            lost_ids,
            remaining_sweep_count: Some(RECOVERY_SWEEP_COUNT),
            expected_counted_at_ms: None,
        })
    }

    fn find_lost_ids(&self, index: &[BranchIndex]) -> BTreeSet<u64> {
        let stored_ids = collect_object_ids(index);
        self.object_ids.iter().copied().filter(|&id| !contains_version(&stored_ids, id)).collect()
    }

    fn contains_ids(&self, ids: &BTreeSet<u64>) -> bool {
        ids.iter().all(|&id| contains_version(&self.object_ids, id))
    }

    /// Keeps only the latest id of each object.
    fn add_ids(&mut self, ids: &BTreeSet<u64>) {
        for &id in ids {
            if !contains_version(&self.object_ids, id) {
                self.object_ids.retain(|&recorded_id| !is_same_or_later_id(id, recorded_id));
                self.object_ids.insert(id);
            }
        }
    }
}

/// Reports whether `ids` has `id`, or that of a later version of its object.
fn contains_version(ids: &BTreeSet<u64>, id: u64) -> bool {
    ids.iter().any(|&other| is_same_or_later_id(other, id))
}

impl Retention {
    /// Records the stored index `object` in the head of `source`, in the background. The caller has just
    /// read that head. What this misses is left to the sweep.
    pub(crate) fn start_index_recording(
        self: &Arc<Self>,
        source: &Namespace,
        object: &BranchIndex,
    ) {
        let (stored, ids) = (source.get_cached_head().stored, BTreeSet::from_iter(object.id));
        if stored.head.log.index_record.contains_ids(&ids)
            || stored.head.contents.is_none()
            || self.ownership.get_write_version() < FormatVersion::V3
        {
            return;
        }
        let (retention, runtime) = (Arc::downgrade(self), self.runtime.clone());
        let name = source.name.clone();
        self.runtime.spawn(async move {
            for _ in 0..RECORD_ATTEMPTS_MAX {
                let Some(retention) = retention.upgrade() else { return };
                if let Ok(true) = retention.try_record_ids(&name, &ids).await {
                    return;
                }
                drop(retention);
                runtime.sleep(runtime.add_jitter(RECORD_RETRY_DELAY)).await;
            }
        });
    }

    /// Returns false if the head may lack `ids`.
    async fn try_record_ids(
        self: &Arc<Self>,
        name: &NamespaceName,
        ids: &BTreeSet<u64>,
    ) -> CommitResult<bool> {
        if self.ownership.get_activation_time(name.compute_slot()).is_some() {
            return Ok(self.record_index_ids(name, ids.clone()).await);
        }
        if self.ownership.request_index_recording(name, ids).await {
            return Ok(true);
        }
        // A swap of this node loses to every write of a busy owner, so it is the second choice.
        let context = create_sweep_context(&self.runtime);
        let stored =
            self.head_cache.read_head(&self.registry.open_namespace(name), &context).await?;
        let add_ids = |head: &mut Head| head.log.index_record.add_ids(ids);
        Ok(stored.etag.is_none()
            || stored.head.log.index_record.contains_ids(ids)
            || self.catalog.swap_foreign_head(name, &stored, add_ids, &context).await)
    }

    /// Implements [`crate::Engine::record_index_ids`].
    pub(crate) async fn record_index_ids(
        self: &Arc<Self>,
        name: &NamespaceName,
        stored_ids: BTreeSet<u64>,
    ) -> bool {
        let namespace = self.registry.open_namespace(name);
        if namespace.get_cached_head().stored.head.log.index_record.contains_ids(&stored_ids) {
            return true;
        }
        let update = IndexRecordUpdate { stored_ids, ..IndexRecordUpdate::default() };
        let (retention, (reply, receiver)) = (self.clone(), oneshot::channel());
        // A task of its own, so that the failure of the requesting node does not withdraw the commit.
        self.runtime.spawn(async move {
            let _ = reply
                .send(retention.committer.commit(&namespace, Arc::new(update), None).await.is_ok());
        });
        receiver.await.unwrap_or(false)
    }

    /// Compares the index of namespace `name` with the `record` in its head, and updates that.
    pub(crate) async fn sweep_index_record(
        self: &Arc<Self>,
        name: &NamespaceName,
        record: &IndexRecord,
    ) -> CommitResult<()> {
        if self.ownership.get_write_version() < FormatVersion::V3 {
            return Ok(());
        }
        let index = self.read_index_objects(name, &create_sweep_context(&self.runtime)).await?;
        let commit_update = |update: IndexRecordUpdate| async move {
            self.committer
                .commit(&self.registry.open_namespace(name), Arc::new(update), None)
                .await
                .map(drop)
        };
        if let Some(update) = record.detect_loss(name, &index) {
            return commit_update(update).await;
        }
        let stored_ids = self.advance_object_ids(name, index).await;
        // A restart repeats a sweep early, and other slots may not have had their turn since.
        let spacing = self.config.sweep_interval.mul_f64(0.75);
        let is_due = compute_remaining_time(&self.runtime, record.counted_at_ms, spacing).is_zero();
        let count = record.remaining_sweep_count;
        if is_due && count == 1 {
            self.start_index_recovery(name);
        }
        let remaining_sweep_count = (is_due && count > 1).then(|| count - 1);
        if stored_ids == record.object_ids && remaining_sweep_count.is_none() {
            return Ok(());
        }
        commit_update(IndexRecordUpdate { stored_ids, remaining_sweep_count, ..Default::default() })
            .await
    }

    /// Recovers the index of the owned namespace `name` if it lacks an object of `record`, and waits
    /// for that until `deadline`. The index may still be incomplete afterwards.
    pub(crate) async fn wait_for_index_recovery(
        self: &Arc<Self>,
        name: &NamespaceName,
        record: &IndexRecord,
        deadline: Instant,
    ) -> Result<()> {
        let context = create_sweep_context(&self.runtime);
        if record.is_index_complete(&[])
            || record.is_index_complete(&self.read_index_objects(name, &context).await?)
        {
            return Ok(());
        }
        self.start_index_recovery(name);
        while self.recovering_names.lock().contains(name) && self.runtime.now() < deadline {
            self.runtime.sleep(RECOVERY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// After a failure, the next sweep or purge starts the recovery again.
    fn start_index_recovery(self: &Arc<Self>, name: &NamespaceName) {
        if !self.recovering_names.lock().insert(name.clone()) {
            return;
        }
        let (retention, name) = (self.clone(), name.clone());
        self.runtime.spawn(async move {
            scopeguard::defer!({
                retention.recovering_names.lock().remove(&name);
            });
            while let Err(error) = retention.recover_index(&name).await {
                if !matches!(error, CommitError::Stale) {
                    tracing::warn!(namespace = %name, %error, "cannot recover the branch index, so collection waits");
                    return;
                }
            }
        });
    }

    /// Indexes all branches of the owned namespace `name`, and then records its index as complete.
    async fn recover_index(&self, name: &NamespaceName) -> CommitResult<()> {
        let (namespace, context) =
            (self.registry.open_namespace(name), create_sweep_context(&self.runtime));
        let mut record =
            self.head_cache.read_head(&namespace, &context).await?.head.log.index_record.clone();
        let index = self.read_index_objects(name, &context).await?;
        if record.is_index_complete(&index) {
            return Ok(());
        }
        if let Some(update) = record.detect_loss(name, &index) {
            let committed = self.committer.commit(&namespace, Arc::new(update), None).await?;
            record = committed.head.log.index_record.clone();
        }
        self.scan_branches().await?;
        self.index_stored_references(name).await?;
        let index = self.read_index_objects(name, &create_sweep_context(&self.runtime)).await?;
        let update = IndexRecordUpdate {
            stored_ids: collect_object_ids(&index),
            remaining_sweep_count: Some(0),
            expected_counted_at_ms: Some(record.counted_at_ms),
            ..IndexRecordUpdate::default()
        };
        self.committer.commit(&namespace, Arc::new(update), None).await.map(drop)
    }

    /// Stores a reference to branch `name` under each origin of a segment in its `head`, unless
    /// stored references already lead from there to the branch. `paths` adds the segments of its own
    /// branches, which may pass them on and be deleted before their sweep.
    pub(crate) async fn restore_origin_references(
        &self,
        name: &NamespaceName,
        head: &Head,
        mut paths: OriginPaths,
    ) -> Result<()> {
        paths.extend(head.get_segments().iter().filter_map(|segment| {
            let path = head.contents.as_ref()?.branch_paths.get(&segment.id);
            Some((segment.origin.clone()?, path.cloned().unwrap_or_default()))
        }));
        self.restore_path_references(name, paths).await
    }

    /// Like [`Self::restore_origin_references`], for only `paths`.
    pub(crate) async fn restore_path_references(
        &self,
        name: &NamespaceName,
        mut paths: OriginPaths,
    ) -> Result<()> {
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
        let (key, context) = (reference.get_key(), create_sweep_context(&self.runtime));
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
        let context = create_sweep_context(&self.runtime);
        let entries = self.storage.list(&prefix, None, usize::MAX, &context).await?;
        Ok(entries.iter().filter_map(|entry| BranchReference::parse_key(&entry.key)).collect())
    }
}

#[derive(Default)]
struct IndexRecordUpdate {
    stored_ids: BTreeSet<u64>,
    lost_ids: BTreeSet<u64>,
    remaining_sweep_count: Option<u8>,
    /// With another value in the record, a sweep may have found a further loss.
    expected_counted_at_ms: Option<i64>,
}

#[async_trait]
impl Mutation for IndexRecordUpdate {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let record = &mut head.log.index_record;
        if self.expected_counted_at_ms.is_some_and(|expected| expected != record.counted_at_ms) {
            return Err(CommitError::Stale);
        }
        record.object_ids = &record.object_ids - &self.lost_ids;
        record.add_ids(&self.stored_ids);
        if let Some(count) = self.remaining_sweep_count {
            (record.remaining_sweep_count, record.counted_at_ms) = (count, scope.now_ms);
        }
        Ok(WriteOutcome::default())
    }
}
