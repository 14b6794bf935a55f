//! One background compaction, from its admission to its commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::model::Schema;
use coldtier_runtime::BlockingClass;
use coldtier_storage::{RequestClass, StorageError};
use futures::future::join;

use super::{Compactor, MERGE_TIMEOUT, admission};
use crate::build::delegation::Delegation;
use crate::build::job::BuildOccasion;
use crate::build::merge::Merge;
use crate::build::policy;
use crate::build::policy::count_live_bytes;
use crate::build::size_bound::SizeBound;
use crate::commit::{CommitScope, HeadRewrite, Mutation, check_generation};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, HeadSegment, ObjectName};
use crate::namespace::Namespace;
use crate::namespace::activity::WriteKind;
use crate::namespace::observer::MaintenanceEvent;
use crate::{EngineError, OwnershipError, WriteOutcome};

/// The interval at which a queued merge looks for another node.
const BUILDER_SEARCH_INTERVAL: Duration = Duration::from_millis(500);

/// The longest wait of a merge for the lease.
const LEASE_TIMEOUT: Duration = Duration::from_secs(60);

/// The interval at which a merge that delays others checks its bucket.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Such a merge outlasts an outage for its number of checks divided by this.
const OUTAGE_TOLERANCE_DIVISOR: u32 = 8;

/// The time that waiting writes get to join the commit of a merge.
const REQUEUE_DELAY: Duration = Duration::from_millis(1);

/// A background compaction. It reserves its inputs until it is dropped.
pub(super) struct Compaction {
    pub(super) compactor: Arc<Compactor>,
    pub(super) namespace: Arc<Namespace>,
    pub(super) schema: Arc<Schema>,
    pub(super) inputs: Vec<HeadSegment>,
    /// See [`Merge::is_partial`].
    pub(super) is_partial: bool,
    pub(super) occasion: BuildOccasion,
    /// Whether a new upload generation has made the output stale.
    pub(super) is_fenced: bool,
}

/// Where a merge runs.
enum Placement<'a> {
    Local(admission::MergePermit<'a>, BlockingClass),
    Remote(Delegation),
}

impl Compaction {
    pub(super) async fn run_merge(&mut self) -> CommitResult<()> {
        let (compactor, namespace) = (&self.compactor.clone(), &self.namespace.clone());
        if self.inputs.iter().all(|input| input.count_live_rows() == 0) {
            self.release_inputs();
            return compactor
                .committer
                .commit_mutation(namespace, Arc::new(HeadRewrite), None)
                .await
                .map(drop);
        }
        if self.inputs.iter().any(HeadSegment::is_placeholder) {
            namespace.get_cached_head().stored.head.check_key()?;
            return Err(CommitError::Stale);
        }
        let merge = Arc::new(Merge { is_partial: self.is_partial, ..self.build_outputs().await? });
        let outputs = Vec::from_iter(merge.outputs.iter().map(|output| output.segment.clone()));
        compactor
            .admission
            .compacted_bytes
            .fetch_add(count_live_bytes(&outputs), Ordering::Relaxed);
        compactor.segment_writer.stage_segments(namespace, &outputs).await;
        let result = self.commit_merge(merge).await;
        self.is_fenced = matches!(result, Err(CommitError::Stale))
            && check_generation(&namespace.get_cached_head().stored.head, &outputs).is_err();
        if result.as_ref().is_err_and(CommitError::is_definite) {
            compactor.segment_writer.discard_segments(&namespace.name, &outputs);
        } else if result.is_err() {
            // The inputs stay reserved, since each further merge would leave another output to the sweep.
            compactor.committer.wait_for_fence(namespace).await;
        }
        result.map(|()| self.evict_loaded_segments(&outputs))
    }

    /// Merges the inputs on the first node that has capacity, and here if that node fails.
    async fn build_outputs(&mut self) -> CommitResult<Merge> {
        let (compactor, namespace) = (&self.compactor.clone(), &self.namespace.clone());
        let mut may_delegate = compactor.segment_writer.may_delegate(&self.inputs);
        let (_permit, pool) = loop {
            let placement = tokio::select! {
                biased;
                placement = self.place_merge(compactor, may_delegate) => placement,
                error = self.wait_until_obsolete() => return Err(error),
            };
            let delegation = match placement {
                Placement::Local(permit, pool) => break (permit, pool),
                Placement::Remote(delegation) => delegation,
            };
            match self.delegate_merge(delegation).await? {
                Ok(merge) => return Ok(merge),
                Err(cause) => {
                    tracing::warn!(namespace = %namespace.name, cause, "a remote merge failed, merging here")
                }
            }
            may_delegate = false;
        };
        self.extend_inputs();
        let now = compactor.runtime.now();
        compactor.ownership.acquire_commit_permit(namespace.slot, now + LEASE_TIMEOUT).await?;
        let context = create_context(&namespace.name, RequestClass::Bulk, now + MERGE_TIMEOUT);
        let (schema, inputs) = (self.schema.clone(), self.inputs.clone());
        tokio::select! {
            biased;
            merge = compactor.segment_writer.merge_segments(namespace, schema, inputs, self.get_occasion(), pool, &context) => Ok(merge?),
            error = self.wait_until_obsolete() => Err(error),
            error = self.wait_for_outage() => Err(error.into()),
        }
    }

    fn get_occasion(&self) -> BuildOccasion {
        let is_full = SizeBound::new(&self.compactor.config).has_full_output(&self.inputs);
        // No later merge of a load replaces a full segment.
        if is_full { BuildOccasion::Ordinary } else { self.occasion }
    }

    async fn place_merge<'a>(&self, compactor: &'a Compactor, may_delegate: bool) -> Placement<'a> {
        let (Self { namespace, inputs, .. }, writer) = (self, &compactor.segment_writer);
        let write_blocked = self.wait_for_blocked_write();
        if may_delegate
            && writer.should_delegate(namespace, inputs)
            && let Some(delegation) = writer.find_builder(namespace, inputs).await
        {
            return Placement::Remote(delegation);
        }
        let wait_for_builder = async {
            loop {
                if let Some(delegation) = writer.find_builder(namespace, inputs).await {
                    return delegation;
                }
                compactor.runtime.sleep(BUILDER_SEARCH_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            (permit, pool) = compactor.admission.admit_merge(count_live_bytes(inputs), write_blocked) => Placement::Local(permit, pool),
            delegation = wait_for_builder, if may_delegate => Placement::Remote(delegation),
        }
    }

    /// The inner error is the builder's.
    async fn delegate_merge(&self, delegation: Delegation) -> CommitResult<Result<Merge, String>> {
        let Self { compactor, namespace, schema, inputs, .. } = self;
        namespace.delegated_ids.lock().extend(inputs.iter().map(|input| input.id));
        scopeguard::defer! {
            namespace.delegated_ids.lock().retain(|id| inputs.iter().all(|input| input.id != *id));
        }
        // The next long merge can start now.
        compactor.maintenance.send_event(MaintenanceEvent::WorkPending(&namespace.name));
        tokio::select! {
            biased;
            merge = compactor.segment_writer.delegate_merge(namespace, delegation, schema, inputs.clone(), self.get_occasion()) => Ok(merge),
            error = self.wait_until_obsolete() => Err(error),
        }
    }

    /// Completes when the merge can no longer commit. Its output may then have purged rows.
    async fn wait_until_obsolete(&self) -> CommitError {
        let Self { compactor, namespace, inputs, .. } = self;
        let wait_for_removed_input = async {
            loop {
                let head_changed = namespace.head_changed.notified();
                let stored = namespace.get_cached_head().stored;
                let segments = stored.head.get_segments();
                if !inputs.iter().all(|input| segments.iter().any(|s| s.id == input.id)) {
                    return;
                }
                drop(stored);
                head_changed.await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_removed_input => CommitError::Stale,
            () = compactor.committer.wait_until_moved(namespace) => OwnershipError::NotOwner.into(),
        }
    }

    /// Completes when a write waits for the namespace to have fewer objects.
    async fn wait_for_blocked_write(&self) {
        let Self { compactor, namespace, .. } = self;
        let write_blocked = namespace.write_blocked.notified();
        let is_idle = namespace.write_activity.lock().is_idle();
        if is_idle
            || !compactor.is_at_object_limit(namespace, &namespace.get_cached_head().stored.head)
        {
            write_blocked.await;
        }
    }

    /// Completes when other merges wait for a permit while the namespace's bucket is unavailable.
    async fn wait_for_outage(&self) -> EngineError {
        let Self { compactor, namespace, .. } = self;
        let (mut check_count, mut failure_count) = (0, 0);
        loop {
            compactor.runtime.sleep(OUTAGE_CHECK_INTERVAL).await;
            check_count += 1;
            let context = compactor.head_cache.create_query_context(&namespace.name);
            if compactor.admission.has_waiters()
                && let Err(error @ EngineError::Storage(StorageError::Unavailable { .. })) =
                    compactor.head_cache.read_head(namespace, &context).await
            {
                failure_count += 1;
                if failure_count * OUTAGE_TOLERANCE_DIVISOR >= check_count {
                    return error;
                }
            } else {
                failure_count = 0;
            }
        }
    }

    fn release_inputs(&mut self) {
        let mut fenced_ids = self.namespace.fenced_input_ids.lock();
        fenced_ids.retain(|id| self.inputs.iter().all(|input| input.id != *id));
        fenced_ids.extend(self.inputs.iter().filter(|_| self.is_fenced).map(|input| input.id));
        drop(fenced_ids);
        let mut compacting_ids = self.namespace.compacting_ids.lock();
        for input in self.inputs.drain(..) {
            compacting_ids.remove(&input.id);
            self.namespace.full_merge_ids.lock().remove(&input.id);
        }
    }

    /// Commits `merge`. The writes that wait for it retry in the same swap, instead of the next.
    async fn commit_merge(&self, merge: Arc<Merge>) -> CommitResult<()> {
        let Self { compactor, namespace, .. } = self;
        let is_built = |input: &HeadSegment| input.live.segment.is_built_for(&self.schema);
        // Otherwise a query waits for an index, or a write for room.
        if self.inputs.iter().all(is_built)
            && !compactor.is_at_object_limit(namespace, &namespace.get_cached_head().stored.head)
        {
            return compactor.committer.commit_with_next_write(namespace, merge).await.map(drop);
        }
        let commit_guard = namespace.commit_lock.lock().await;
        let requeue_writes = async {
            if compactor.is_at_object_limit(namespace, &namespace.get_cached_head().stored.head) {
                namespace.head_changed.notify_waiters();
                compactor.runtime.sleep(REQUEUE_DELAY).await;
            }
            drop(commit_guard);
        };
        join(compactor.committer.commit_mutation(namespace, merge, None), requeue_writes)
            .await
            .0
            .map(drop)
    }

    /// Adds the objects that a bulk load has written while this merge waited for its permit, which
    /// saves their rows a merge.
    fn extend_inputs(&mut self) {
        let Ok(_commit_guard) = self.namespace.commit_lock.try_lock() else { return };
        let load = self.namespace.write_activity.lock().describe_load(self.compactor.runtime.now());
        let stored = self.namespace.get_cached_head().stored;
        let contents = stored
            .head
            .contents
            .as_ref()
            .filter(|_| load.kind != WriteKind::Edit && !self.is_partial);
        let Some(contents) = contents.filter(|contents| contents.schema == self.schema) else {
            return;
        };
        let mut compacting_ids = self.namespace.compacting_ids.lock();
        let own_ids = BTreeSet::from_iter(self.inputs.iter().map(|input| input.id));
        let other_ids = &*compacting_ids - &own_ids;
        let inputs = policy::select_active_inputs(
            contents,
            &other_ids,
            &self.namespace.delegated_ids.lock(),
            load,
            &self.compactor.config,
        );
        let input_ids = BTreeSet::from_iter(inputs.iter().map(|input| input.id));
        if input_ids.is_superset(&own_ids)
            && SizeBound::new(&self.compactor.config).count_outputs(&inputs) == 1
            && admission::fits_permit(count_live_bytes(&self.inputs), count_live_bytes(&inputs))
        {
            compacting_ids.extend(input_ids);
            self.inputs = inputs.into_iter().cloned().collect();
        }
    }

    /// Frees the cache of the replaced inputs, and keeps a bulk load from filling the memory cache
    /// with `outputs` that no query reads.
    fn evict_loaded_segments(&self, outputs: &[HeadSegment]) {
        let Self { compactor, namespace, inputs, .. } = self;
        let list_keys = |segments: &[HeadSegment]| {
            let own = segments.iter().filter(|segment| segment.origin.is_none());
            let names = own.filter_map(HeadSegment::get_name);
            Vec::from_iter(names.map(|name| ObjectName::Segment(name).get_key(&namespace.name)))
        };
        if !self.is_partial {
            list_keys(inputs).iter().for_each(|key| compactor.block_cache.release_object(key));
        }
        let is_loading = {
            let activity = namespace.write_activity.lock();
            activity.latest_kind != WriteKind::Edit && !activity.is_idle()
        };
        if is_loading && !namespace.is_queried(compactor.runtime.now()) {
            list_keys(outputs).iter().for_each(|key| compactor.block_cache.evict_from_memory(key));
        }
    }
}

impl Drop for Compaction {
    fn drop(&mut self) {
        self.release_inputs();
        self.compactor.admission.backlog.fetch_sub(1, Ordering::Relaxed);
    }
}

#[async_trait]
impl Mutation for Merge {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        check_generation(head, self.outputs.iter().map(|output| &output.segment))?;
        if head.contents.as_ref().is_some_and(|contents| self.removes_index(&contents.schema)) {
            return Err(CommitError::Stale);
        }
        self.replace_inputs(head, scope.now_ms).map(|()| WriteOutcome::default())
    }
}
