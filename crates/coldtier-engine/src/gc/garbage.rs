//! Deletes objects that a committed head has replaced, or that no head can ever reference.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{RequestContext, StorageError, keys};
use futures::stream::{self, StreamExt, TryStreamExt};

use crate::commit::{CommitResult, CommitScope, Mutation};
use crate::head::{Garbage, Head, HeadSegment, Log, ObjectName};
use crate::namespace::Namespace;
use crate::retention::branch_index::collect_references;
use crate::retention::branch_references::{OriginPaths, is_damaged_head};
use crate::retention::index_loss::IndexRecord;
use crate::{Engine, NamespaceName, Result, WriteOutcome};

const DELETE_CONCURRENCY: usize = 16;

/// The `replaced_at_ms` of garbage whose grace period and pins a purge has ended.
pub(crate) const PURGED_TIME_MS: i64 = i64::MIN;

/// With more branches, replaced segments are left to the sweep, which reads their heads once a day.
const PROMPT_BRANCH_COUNT_MAX: usize = 32;

/// Limits what a collection deletes, and what it reads for that.
#[derive(Clone, Copy)]
pub(crate) struct CollectionLimits {
    pub(crate) grace_period: Duration,
    pub(crate) branch_count_max: usize,
}

impl CollectionLimits {
    /// Reports whether the segments that a damaged head may use become orphans. That holds for a
    /// purge and a sweep. Any other collection fails instead, and is retried.
    fn tolerates_damage(self) -> bool {
        self.branch_count_max == usize::MAX
    }
}

/// The segments that a collection has kept, each with the known branches that use it.
type RetainedSegments = BTreeMap<SegmentName, Vec<NamespaceName>>;

/// What a collection has found in use by the branches of a namespace.
#[derive(Default)]
pub(crate) struct BranchUsage {
    pub(crate) retained: RetainedSegments,
    /// Those of the segments that the namespace has passed on from other ones.
    pub(crate) origin_paths: OriginPaths,
}

impl Engine {
    /// Returns the time until the next collection, if there is garbage. It waits a quarter longer
    /// than the grace period, so that a busy namespace collects in batches.
    /// A pinned object is renewed within its grace period, which other namespaces' collections honor.
    pub(crate) fn get_collection_delay(&self, name: &NamespaceName, log: &Log) -> Option<Duration> {
        let pinned = self.snapshot_pins.list_objects(name, log.incarnation, self.runtime.now());
        let get_delay = |garbage: &Garbage| {
            let factor = if pinned.contains(&garbage.object) { 0.5 } else { 1.25 };
            let period = self.config.garbage_grace_period.mul_f64(factor);
            self.get_remaining_time(garbage.replaced_at_ms, period)
        };
        log.garbage.iter().map(get_delay).min()
    }

    /// Collects the garbage of `log`, if that is due.
    pub(crate) async fn collect_due_garbage(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        log: &Log,
    ) -> CommitResult<()> {
        if self.get_collection_delay(&namespace.name, log) != Some(Duration::ZERO) {
            return Ok(());
        }
        let grace_period = self.config.garbage_grace_period;
        let limits = CollectionLimits { grace_period, branch_count_max: PROMPT_BRANCH_COUNT_MAX };
        self.collect_garbage(namespace, log, limits).await
    }

    /// Deletes the garbage that has outlived its grace period, and then removes it from the head.
    /// An object of a pinned snapshot starts another grace period. A segment that a branch uses
    /// becomes an orphan. Garbage that cannot be collected stays in the head and delays no other.
    pub(crate) async fn collect_garbage(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        log: &Log,
        limits: CollectionLimits,
    ) -> CommitResult<()> {
        let (name, context) = (&namespace.name, self.create_sweep_context());
        let pinned = self.snapshot_pins.list_objects(name, log.incarnation, self.runtime.now());
        let mut collected = log.garbage.clone();
        collected
            .retain(|g| self.is_expired(g, limits.grace_period) && !pinned.contains(&g.object));
        let (mut incarnations, mut own_segments) = (Vec::new(), Vec::new());
        let mut shared_segments = BTreeMap::<_, Vec<_>>::new();
        for Garbage { object, .. } in &collected {
            match object {
                ObjectName::Marker(incarnation) => incarnations.push(*incarnation),
                ObjectName::Segment(segment) => own_segments.push(*segment),
                ObjectName::Shared(origin, segment) => {
                    shared_segments.entry(origin.clone()).or_default().push(*segment);
                }
            }
        }
        let mut errors = Vec::new();
        if let Err(error) = self.delete_markers(name, &incarnations, &context).await {
            collected.retain(|garbage| !matches!(garbage.object, ObjectName::Marker(_)));
            errors.push(error);
        }
        if !own_segments.is_empty()
            && let Err(error) =
                self.delete_unshared_segments(name, &log.index_record, own_segments, limits).await
        {
            collected.retain(|garbage| !matches!(garbage.object, ObjectName::Segment(_)));
            errors.push(error);
        }
        for (origin, segments) in shared_segments {
            if let Err(error) = self.delete_shared_segments(&origin, segments, limits).await
                && !(limits.tolerates_damage() && is_damaged_head(&error))
            {
                collected
                    .retain(|g| !matches!(&g.object, ObjectName::Shared(o, _) if *o == origin));
                errors.push(error);
            }
        }
        if errors.is_empty() || !collected.is_empty() || !pinned.is_empty() {
            let ignores_renewals = limits.grace_period.is_zero();
            let removal = GarbageRemoval { collected, pinned, ignores_renewals };
            self.commit(namespace, Arc::new(removal), None).await?;
        }
        errors.pop().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Deletes those `segments` of `origin` that neither it nor any of its branches uses.
    async fn delete_shared_segments(
        &self,
        origin: &NamespaceName,
        mut segments: Vec<SegmentName>,
        limits: CollectionLimits,
    ) -> Result<()> {
        let stored = self.read_uncached_head(origin, &self.create_sweep_context()).await?;
        if stored.etag.is_none() {
            return Err(StorageError::NotFound { key: keys::get_head_key(origin.as_str()) }.into());
        }
        let used = self.list_used_objects(origin, &stored.head, limits.grace_period).await;
        segments.retain(|&segment| !used.contains(&ObjectName::Segment(segment)));
        if !segments.is_empty() {
            self.delete_unshared_segments(origin, &stored.head.log.index_record, segments, limits)
                .await?;
        }
        Ok(())
    }

    fn is_expired(&self, garbage: &Garbage, grace_period: Duration) -> bool {
        self.get_remaining_time(garbage.replaced_at_ms, grace_period).is_zero()
    }

    /// Returns the objects of `head`, which belongs to namespace `name`, that are live or were within
    /// `grace_period`, and those that the owner has pinned, or may have.
    pub(crate) async fn list_used_objects(
        &self,
        name: &NamespaceName,
        head: &Head,
        grace_period: Duration,
    ) -> Vec<ObjectName> {
        let (old, mut used): (Vec<_>, Vec<_>) =
            head.log.garbage.iter().partition(|garbage| self.is_expired(garbage, grace_period));
        // An outage delays the owner's renewal of a pinned object, so its age proves nothing.
        let may_be_pinned = |garbage: &&Garbage| {
            head.contents.is_some()
                && !matches!(garbage.object, ObjectName::Marker(_))
                && garbage.replaced_at_ms != PURGED_TIME_MS
        };
        let mut pinned = Vec::from_iter(old.into_iter().filter(may_be_pinned));
        if !pinned.is_empty()
            && let Some(keys) = self.find_pinned_keys(name, head.log.incarnation).await
        {
            pinned.retain(|garbage| keys.contains(&garbage.object.get_key(name)));
        }
        used.extend(pinned);
        head.list_live_objects().chain(used.iter().map(|garbage| garbage.object.clone())).collect()
    }

    async fn find_pinned_keys(
        &self,
        name: &NamespaceName,
        incarnation: u64,
    ) -> Option<Vec<String>> {
        match self.list_pinned_keys(name, incarnation) {
            None => self.ownership.request_pinned_keys(name, incarnation).await,
            keys => keys,
        }
    }

    /// Deletes those `segments` of namespace `name` that no branch uses, and its unused branch
    /// references. The caller has read a head of `name` that has replaced or fenced `segments`,
    /// and one with `record`.
    pub(crate) async fn delete_unshared_segments(
        &self,
        name: &NamespaceName,
        record: &IndexRecord,
        segments: Vec<SegmentName>,
        limits @ CollectionLimits { grace_period, branch_count_max }: CollectionLimits,
    ) -> Result<BranchUsage> {
        let Some(graph) = self.read_branch_graph(name, grace_period, branch_count_max).await?
        else {
            return Ok(BranchUsage::default());
        };
        if !limits.tolerates_damage() {
            graph.check_heads()?;
        }
        let is_index_complete = record.is_index_complete(&graph.index);
        let (unused, retained): (RetainedSegments, _) = (segments.into_iter())
            .map(|segment| (segment, graph.list_users(name, segment)))
            .partition(|(_, users)| is_index_complete && users.is_empty());
        let deleted = BTreeSet::from_iter(graph.list_unused_references().cloned());
        let mut keys = Vec::from_iter(deleted.iter().map(|reference| reference.get_key()));
        keys.extend(unused.into_keys().map(|segment| ObjectName::Segment(segment).get_key(name)));
        // Each DELETE has its own deadline, since a repeat would start with the same indexed references.
        self.delete_objects(keys, || self.create_sweep_context()).await?;
        let missing = &(&graph.direct_references - &deleted) - &collect_references(&graph.index);
        let (origin_paths, context) = (graph.list_origin_paths(), self.create_sweep_context());
        self.update_branch_index(name, graph.index, &deleted, &missing, &context).await?;
        Ok(BranchUsage { retained, origin_paths })
    }

    /// Deletes the objects of `segments` in the background. Their commit must have definitely
    /// failed. What this misses is left to the sweep.
    pub(crate) fn discard_segments(
        self: &Arc<Self>,
        name: &NamespaceName,
        segments: &[HeadSegment],
    ) {
        let objects = segments.iter().filter_map(HeadSegment::get_name).map(ObjectName::Segment);
        let keys = Vec::from_iter(objects.map(|object| object.get_key(name)));
        if !keys.is_empty() {
            self.start_cleanup(name, keys, Duration::ZERO, Arc::new(()));
        }
    }

    pub(crate) async fn delete_objects(
        &self,
        keys: Vec<String>,
        create_context: impl Fn() -> RequestContext,
    ) -> Result<()> {
        let create_context = &create_context;
        let delete_object = |key: String| async move {
            self.block_cache.remove(&key);
            self.storage.delete(&key, &create_context()).await
        };
        let deletes = stream::iter(keys).map(delete_object).buffered(DELETE_CONCURRENCY);
        Ok(deletes.try_collect().await?)
    }
}

/// Removes deleted objects from the head's garbage, and restarts the grace period of pinned ones.
struct GarbageRemoval {
    collected: Vec<Garbage>,
    pinned: Vec<ObjectName>,
    /// Also removes a collected segment that was renewed meanwhile. A purge reports only orphans.
    ignores_renewals: bool,
}

#[async_trait]
impl Mutation for GarbageRemoval {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.log.garbage.retain(|garbage| match garbage.object {
            ObjectName::Segment(_) if self.ignores_renewals => {
                self.collected.iter().all(|collected| collected.object != garbage.object)
            }
            _ => !self.collected.contains(garbage),
        });
        for garbage in head.log.garbage.iter_mut().filter(|g| self.pinned.contains(&g.object)) {
            garbage.replaced_at_ms = scope.now_ms;
        }
        Ok(WriteOutcome::default())
    }
}
