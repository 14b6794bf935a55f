//! Decides which replaced segments no branch or pin uses, and deletes them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldtier_index::plan::SegmentName;
use coldtier_storage::{StorageError, keys};

use super::Retention;
use super::branch_index::collect_references;
use super::branch_references::OriginPaths;
use crate::context::{compute_remaining_time, create_sweep_context};
use crate::head::{Garbage, Head, IndexRecord, ObjectName};
use crate::{NamespaceName, Result};

/// The `replaced_at_ms` of garbage whose grace period and pins a purge has ended.
pub(crate) const PURGED_TIME_MS: i64 = i64::MIN;

/// Limits what a collection deletes, and what it reads for that.
#[derive(Clone, Copy)]
pub(crate) struct CollectionLimits {
    pub(crate) grace_period: Duration,
    pub(crate) branch_count_max: usize,
}

impl CollectionLimits {
    /// Reports whether the segments that a damaged head may use become orphans. That holds for a
    /// purge and a sweep. Any other collection fails instead, and is retried.
    pub(crate) fn tolerates_damage(self) -> bool {
        self.branch_count_max == usize::MAX
    }
}

/// The segments that a collection has kept, each with the known branches that use it.
pub(crate) type RetainedSegments = BTreeMap<SegmentName, Vec<NamespaceName>>;

/// What a collection has found in use by the branches of a namespace.
#[derive(Default)]
pub(crate) struct BranchUsage {
    pub(crate) retained: RetainedSegments,
    /// Those of the segments that the namespace has passed on from other ones.
    pub(crate) origin_paths: OriginPaths,
}

impl Retention {
    /// Deletes those `segments` of `origin` that neither it nor any of its branches uses.
    pub(crate) async fn delete_shared_segments(
        &self,
        origin: &NamespaceName,
        mut segments: Vec<SegmentName>,
        limits: CollectionLimits,
    ) -> Result<()> {
        let stored =
            self.catalog.read_uncached_head(origin, &create_sweep_context(&self.runtime)).await?;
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

    pub(crate) fn is_expired(&self, garbage: &Garbage, grace_period: Duration) -> bool {
        compute_remaining_time(&self.runtime, garbage.replaced_at_ms, grace_period).is_zero()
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
        self.catalog.delete_objects(keys, || create_sweep_context(&self.runtime)).await?;
        let missing = &(&graph.direct_references - &deleted) - &collect_references(&graph.index);
        let (origin_paths, context) =
            (graph.list_origin_paths(), create_sweep_context(&self.runtime));
        self.update_branch_index(name, graph.index, &deleted, &missing, &context).await?;
        Ok(BranchUsage { retained, origin_paths })
    }
}
