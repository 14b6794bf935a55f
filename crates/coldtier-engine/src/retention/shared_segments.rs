//! Decides which replaced segments no branch or pin uses, and deletes them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{StorageError, keys};

use super::Retention;
use super::graph::CheckpointSet;
use crate::context::{compute_remaining_time, create_sweep_context};
use crate::error::CommitResult;
use crate::head::{Checkpoint, Garbage, Head, Log, LostPageRule, ObjectName};
use crate::{EngineError, NamespaceName, Result};

/// With more checkpoints, replaced segments are left to the sweep, which follows them once a day.
const PROMPT_CHECKPOINT_COUNT_MAX: usize = 32;

/// After this wait for an audit, a prompt collection leaves its segments to the sweep.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(10);

/// The `replaced_at_ms` of garbage whose grace period and pins a purge has ended.
pub(crate) const PURGED_TIME_MS: i64 = i64::MIN;

/// Limits what a collection deletes, and what it reads for that.
#[derive(Clone, Copy)]
pub(crate) struct CollectionLimits {
    pub(crate) grace_period: Duration,
    pub(super) checkpoint_count_max: usize,
    /// Whether a search also follows the holder list of each branch.
    pub(super) includes_holder_lists: bool,
}

impl CollectionLimits {
    /// Returns the limits of a collection that runs when its garbage is due.
    pub(crate) fn create_prompt(grace_period: Duration) -> Self {
        let checkpoint_count_max = PROMPT_CHECKPOINT_COUNT_MAX;
        Self { grace_period, checkpoint_count_max, includes_holder_lists: false }
    }

    /// Returns the limits of a purge or a sweep.
    pub(crate) fn create_unbounded(grace_period: Duration) -> Self {
        Self { grace_period, checkpoint_count_max: usize::MAX, includes_holder_lists: false }
    }

    pub(super) fn include_holder_lists(self) -> Self {
        Self { includes_holder_lists: true, ..self }
    }

    /// An unbounded collection follows every checkpoint, and makes orphans of the segments that a
    /// damaged head may use. A prompt one fails instead, and is retried.
    pub(crate) fn is_unbounded(self) -> bool {
        self.checkpoint_count_max == usize::MAX
    }
}

/// The segments that a collection has kept, each with the known branches that use it.
pub(crate) type RetainedSegments = BTreeMap<SegmentName, Vec<NamespaceName>>;

impl Retention {
    /// Deletes those `segments` of `origin` that neither it nor any of its branches uses.
    pub(crate) async fn delete_shared_segments(
        &self,
        origin: &NamespaceName,
        mut segments: Vec<SegmentName>,
        limits: CollectionLimits,
    ) -> Result<()> {
        match self.check_audit(limits).await {
            Err(_) if !limits.is_unbounded() => return Ok(()),
            result => result?,
        }
        let stored =
            self.catalog.read_uncached_head(origin, &create_sweep_context(&self.runtime)).await?;
        if stored.etag.is_none() {
            return Err(StorageError::NotFound { key: keys::get_head_key(origin.as_str()) }.into());
        }
        let (location, context) = ((&self.storage, origin), &create_sweep_context(&self.runtime));
        let head = match stored
            .head
            .read_all_restore_points(location, LostPageRule::Fail, context)
            .await
        {
            // The lost page may name the segments, so they are left to the origin's own collection.
            Err(EngineError::Storage(
                StorageError::NotFound { .. } | StorageError::Corrupt { .. },
            )) => {
                return Ok(());
            }
            result => result?,
        };
        let used = self.list_used_objects(origin, &head, limits.grace_period).await;
        segments.retain(|&segment| {
            !used.contains(&ObjectName::Segment(segment))
                && !used.contains(&ObjectName::Shared(origin.clone(), segment))
        });
        if !segments.is_empty() && head.contents.is_some() {
            self.remove_pinned_segments(origin, &head.log, &mut segments).await;
        }
        if !segments.is_empty()
            && let Some(set) =
                self.read_checkpoints(origin, &stored.head.log, limits.checkpoint_count_max).await?
        {
            let (_, unused, _) = self
                .delete_unused_segments(origin, &stored.head.log, &set, segments, limits)
                .await?;
            // Only the owner removes checkpoints from a head.
            self.delete_references(origin, &stored.head.log, &unused).await?;
        }
        Ok(())
    }

    /// Deletes those `segments` of the owned namespace `name` that no namespace uses, and removes its
    /// unused checkpoints. `head` has replaced or fenced `segments`. The caller has found
    /// `listed_references` in storage.
    pub(crate) async fn delete_own_segments(
        self: &Arc<Self>,
        name: &NamespaceName,
        head: &Head,
        mut segments: Vec<SegmentName>,
        listed_references: BTreeSet<Checkpoint>,
        limits: CollectionLimits,
    ) -> CommitResult<RetainedSegments> {
        let imported = self.import_references(name, &head.log, listed_references).await?;
        let head = imported.as_deref().unwrap_or(head);
        let log = &head.log;
        // A namespace that was restored from a branch shares its own segments.
        for shared in self.list_shared_segments(name, head, limits).await {
            segments.retain(|&segment| shared.origin != *name || shared.name != segment);
        }
        self.remove_pinned_segments(name, log, &mut segments).await;
        if self.check_audit(limits).await.is_err() {
            return Ok(segments.into_iter().map(|segment| (segment, Vec::new())).collect());
        }
        // Pages take few requests, and show which segments are newer than every checkpoint.
        let has_imported = log.extension.checkpoints.has_imported_references;
        let count_max = if has_imported { usize::MAX } else { limits.checkpoint_count_max };
        let Some(set) = self.read_checkpoints(name, log, count_max).await? else {
            return Ok(RetainedSegments::new());
        };
        if set.is_incomplete {
            self.record_lost_pages(name, log).await?;
            self.start_recovery(name, log);
            return Ok(segments.into_iter().map(|segment| (segment, Vec::new())).collect());
        }
        let (retained, unused, branches) =
            self.delete_unused_segments(name, log, &set, segments, limits).await?;
        self.remove_checkpoints(name, log, unused, &branches).await?;
        Ok(retained)
    }

    /// Fails if the audit has not ended. A purge has waited for it, and the sweep does not.
    async fn check_audit(&self, limits: CollectionLimits) -> Result<()> {
        let timeout = if limits.is_unbounded() { Duration::ZERO } else { AUDIT_TIMEOUT };
        self.wait_for_audit(self.runtime.now() + timeout).await
    }

    /// Deletes those `segments` of namespace `name` that the holders in `set` do not need. Returns the
    /// others, the checkpoints that it has found unused, and the branches that it has read.
    async fn delete_unused_segments(
        &self,
        name: &NamespaceName,
        log: &Log,
        set: &CheckpointSet,
        segments: Vec<SegmentName>,
        limits: CollectionLimits,
    ) -> Result<(RetainedSegments, BTreeSet<Checkpoint>, BTreeSet<NamespaceName>)> {
        if set.is_incomplete {
            return Ok(Default::default());
        }
        let mut set = set.clone();
        set.checkpoints.extend(self.read_unrecorded_holders(name, &set.checkpoints).await?);
        let (named, mut unused): (Vec<_>, Vec<_>) = (segments.into_iter())
            .partition(|&segment| set.checkpoints.iter().any(|c| c.contains_segment(segment)));
        let is_followed = |checkpoint: &&Checkpoint| {
            limits.is_unbounded()
                || named.iter().any(|&segment| checkpoint.contains_segment(segment))
        };
        let followed = set.checkpoints.iter().filter(is_followed).cloned().collect();
        let (mut retained, mut unused_checkpoints) = (RetainedSegments::new(), BTreeSet::new());
        let mut branches = BTreeSet::new();
        if let Some(graph) = self.read_confirmed_graph(name, &followed, &named, limits).await? {
            if !limits.is_unbounded() {
                graph.check_heads()?;
            }
            retained.extend(
                named.into_iter().map(|segment| (segment, graph.list_users(name, segment))),
            );
            if retained.values().any(Vec::is_empty) {
                self.add_returned_uses(name, &set, &mut retained, limits).await?;
            }
            unused.extend(
                retained.extract_if(.., |_, users| users.is_empty()).map(|(segment, _)| segment),
            );
            unused_checkpoints = graph.select_unused_checkpoints(name, &followed);
            branches.extend(graph.states.into_keys());
        }
        let keys = unused.into_iter().map(|segment| ObjectName::Segment(segment).get_key(name));
        let keys = Vec::from_iter(keys);
        let users = (!set.checkpoints.is_empty()).then_some(&branches);
        self.backup_queue.release_keys(name, log, &keys, users);
        self.catalog.delete_objects(keys, || create_sweep_context(&self.runtime)).await?;
        Ok((retained, unused_checkpoints, branches))
    }

    /// Reads `origin` again after a search from its checkpoints in `set`. Adds the users of each of
    /// `segments` that the search has found unused, but that has returned to `origin` meanwhile.
    async fn add_returned_uses(
        &self,
        origin: &NamespaceName,
        set: &CheckpointSet,
        segments: &mut RetainedSegments,
        limits: CollectionLimits,
    ) -> Result<()> {
        let limits = CollectionLimits::create_unbounded(limits.grace_period);
        let state = self.read_branch_state(origin, &[], limits).await?;
        let state = state.expect("an unbounded read has no limit of checkpoints");
        for (&segment, users) in segments.iter_mut().filter(|(_, users)| users.is_empty()) {
            let further = state.table.checkpoints.difference(&set.checkpoints);
            let further = further.filter(|checkpoint| checkpoint.contains_segment(segment));
            users.extend(further.map(|checkpoint| checkpoint.get_branch_name().clone()));
            users.extend(state.may_use_segment(origin, segment).then(|| origin.clone()));
        }
        Ok(())
    }

    pub(crate) fn is_expired(&self, garbage: &Garbage, grace_period: Duration) -> bool {
        compute_remaining_time(&self.runtime, garbage.replaced_at_ms, grace_period).is_zero()
    }

    /// Returns the objects of `head`, which belongs to namespace `name`, that are live or were within
    /// `grace_period`, those of its restore points, and those that the owner has pinned, or may have.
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
                && matches!(garbage.object, ObjectName::Segment(_) | ObjectName::Shared(..))
                && garbage.replaced_at_ms != PURGED_TIME_MS
        };
        let mut pinned = Vec::from_iter(old.into_iter().filter(may_be_pinned));
        if !pinned.is_empty()
            && let Some(keys) = self.find_pinned_keys(name, head.log.incarnation).await
        {
            pinned.retain(|garbage| keys.contains(&garbage.object.get_key(name)));
        }
        used.extend(pinned);
        let retained = head.list_live_objects().chain(head.log.get_restore_points().list_objects());
        retained.chain(used.iter().map(|garbage| garbage.object.clone())).collect()
    }

    /// Removes from `segments` those that a pin of namespace `name` uses. The head with `log` does not
    /// list the objects of an expired page of restore points, not even as garbage.
    async fn remove_pinned_segments(
        &self,
        name: &NamespaceName,
        log: &Log,
        segments: &mut Vec<SegmentName>,
    ) {
        if log.format_version >= FormatVersion::V5 && !segments.is_empty() {
            let keys = self.find_pinned_keys(name, log.incarnation).await.unwrap_or_default();
            segments.retain(|&segment| !keys.contains(&ObjectName::Segment(segment).get_key(name)));
        }
    }

    async fn find_pinned_keys(
        &self,
        name: &NamespaceName,
        incarnation: u64,
    ) -> Option<Vec<String>> {
        match self.list_pinned_keys(name, incarnation) {
            None => self.retention_client.request_pinned_keys(name, incarnation).await,
            keys => keys,
        }
    }
}
