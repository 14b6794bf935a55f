//! The slow sweep, which finds what a failed node left behind: orphaned uploads, pending garbage
//! and unfinished compaction. It also erases the rows that were deleted long ago.
//!
//! An orphan is deleted only after a swap has raised the head's upload generation above the
//! orphan's. No later commit adds such an object, so a paused writer cannot publish a deleted one.
//! The incarnation does the same for listing markers. An interrupted restore, a promotion or a
//! rollback leaves objects above the head's counters, so the swap passes the highest listed one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_crypto::KeyError;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::catch_panic;
use coldtier_storage::{RequestClass, RequestContext, keys};
use futures::future::OptionFuture;
use parking_lot::Mutex;

use super::Collector;
use crate::build::policy;
use crate::catalog::objects::{
    LIST_PAGE_SIZE, parse_namespace_name, parse_page_names, parse_segment_names,
};
use crate::commit::{CommitScope, Mutation};
use crate::context::create_sweep_context;
use crate::error::CommitResult;
use crate::head::{Head, LostPageRule, ObjectName, StoredHead};
use crate::namespace::observer::MaintenanceEvent;
use crate::retention::holder_list::list_moved_keys;
use crate::retention::references::parse_references;
use crate::retention::shared_segments::{CollectionLimits, RetainedSegments};
use crate::{NamespaceName, Result, WriteOutcome};

/// No counter of a head reaches this value, so a key with a higher one must not advance them.
const COUNTER_LIMIT: u64 = 1 << 53;

/// Bounds the time for which the outage of another bucket delays the sweep of a slot.
const HOLDER_LISTING_TIMEOUT: Duration = Duration::from_secs(3);

/// The slots that are being swept.
#[derive(Default)]
pub(crate) struct RunningSweeps(Mutex<BTreeSet<u16>>);

struct SweepGuard<'a>(&'a RunningSweeps, u16);

impl RunningSweeps {
    /// Returns `None` if `slot` is being swept.
    fn register_sweep(&self, slot: u16) -> Option<SweepGuard<'_>> {
        let is_new = self.0.lock().insert(slot);
        is_new.then(|| SweepGuard(self, slot))
    }
}

impl Drop for SweepGuard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Collector {
    /// Implements [`crate::Engine::sweep_slot`]. Returns whether it has swept every namespace.
    pub(crate) async fn sweep_slot(self: &Arc<Self>, slot: u16) -> Result<bool> {
        if self.ownership.get_activation_time(slot).is_none() {
            return Ok(false);
        }
        let Some(_guard) = self.running_sweeps.register_sweep(slot) else { return Ok(false) };
        let mut is_complete = true;
        let (prefix, mut listed_keys) = (keys::get_slot_prefix(slot), Vec::new());
        let (mut has_striped_flag, mut index_keys) = (false, Some(BTreeSet::new()));
        loop {
            let context = create_sweep_context(&self.runtime);
            let start_after = listed_keys.last().map(String::as_str);
            let page =
                self.storage.list_objects(&prefix, start_after, LIST_PAGE_SIZE, &context).await?;
            let is_last_page = page.len() < LIST_PAGE_SIZE;
            if start_after.is_none() && !page.is_empty() {
                let deadline = self.runtime.now() + HOLDER_LISTING_TIMEOUT;
                let context = &RequestContext::new(RequestClass::Foreground, 0, deadline);
                index_keys = list_moved_keys(&self.storage, slot, context).await.ok();
            }
            listed_keys.extend(page.into_iter().map(|entry| entry.key));
            has_striped_flag |= listed_keys.contains(&keys::get_striped_flag_key(&prefix));
            let is_index =
                |key: &&String| key.contains("/!branches-") || key.contains("/!holders-");
            index_keys
                .iter_mut()
                .for_each(|keys| keys.extend(listed_keys.iter().filter(is_index).cloned()));
            if is_last_page {
                break;
            }
            // Each sweep of a source reads all its branches, so the last namespace waits for its other keys.
            let last_name = listed_keys.last().and_then(|key| parse_namespace_name(key));
            let is_earlier = |key: &String| parse_namespace_name(key) != last_name;
            let key_count = listed_keys.iter().rposition(is_earlier).map_or(0, |index| index + 1);
            is_complete &=
                self.sweep_namespaces(&listed_keys[..key_count], index_keys.as_ref()).await;
            listed_keys.drain(..key_count);
        }
        is_complete &= self.sweep_namespaces(&listed_keys, index_keys.as_ref()).await;
        if has_striped_flag && index_keys.is_some() {
            let striped_keys = self
                .storage
                .list_striped_keys(&prefix, &create_sweep_context(&self.runtime))
                .await?;
            self.sweep_namespaces(&Vec::from_iter(striped_keys), Some(&BTreeSet::new())).await;
        }
        self.backup_queue.request_sweep(slot);
        Ok(is_complete)
    }

    /// `index_keys` has the listed objects of the slot's indexes of branch references, and its holder lists.
    /// It is `None` if the bucket of those lists is unreachable. Returns whether no namespace has failed.
    async fn sweep_namespaces(
        self: &Arc<Self>,
        listed_keys: &[String],
        index_keys: Option<&BTreeSet<String>>,
    ) -> bool {
        let mut is_complete = true;
        for (name, listed_keys) in group_by_namespace(listed_keys) {
            // The store may have lost the root, whose key is a prefix of those of the shards.
            let root_key = keys::get_branch_index_key(name.as_str());
            let next_key = index_keys.and_then(|keys| keys.range(root_key.clone()..).next());
            let has_index = next_key.is_some_and(|key| key.starts_with(&root_key));
            let has_holder_list =
                index_keys.map(|listed| listed.contains(&keys::get_holder_list_key(name.as_str())));
            let sweep = self.sweep_namespace(&name, listed_keys, has_index, has_holder_list);
            let result = catch_panic(sweep).await;
            is_complete &= matches!(result, Ok(Ok(()))) && index_keys.is_some();
            if let Ok(Err(error)) = result {
                tracing::warn!(namespace = %name, %error, "cannot sweep the namespace");
            }
        }
        is_complete
    }

    /// Deletes the orphans among `listed_keys`, and resumes pending maintenance. It deletes no segment
    /// if `has_holder_list` is unknown.
    async fn sweep_namespace(
        self: &Arc<Self>,
        name: &NamespaceName,
        listed_keys: &[String],
        has_index: bool,
        has_holder_list: Option<bool>,
    ) -> CommitResult<()> {
        let context = create_sweep_context(&self.runtime);
        let stored = self.catalog.read_uncached_head(name, &context).await?;
        let open_result = self.open_unfinished_head(name, &stored, &context).await;
        let opened = open_result.as_ref().unwrap_or(&stored);
        self.compactor.upgrade_after_sweep(name, opened);
        self.maintenance.sizes.record_head(name, &stored.head);
        let head = &stored.head;
        // The fence of an orphan would restart a running copy, whose objects look like orphans.
        let is_copying = self.copy_destinations.lock().contains(name);
        if is_copying && head.get_segments().is_empty() {
            return Ok(());
        }
        if policy::needs_idle_compaction(&opened.head, &self.config)
            || self.get_collection_delay(name, &head.log).is_some()
            || self.compactor.get_trim_delay(name, head).is_some()
        {
            // Maintenance uses the cached head, which a former owner's late swap may have outdated.
            if !self.head_cache.has_cached_head(name, head.log.sequence) {
                self.head_cache.read_head(&self.registry.open_namespace(name), &context).await?;
            }
            self.maintenance.send_event(MaintenanceEvent::WorkPending(name));
        }

        let delete_markers = async {
            if head.contents.is_some() && head.log.incarnation == 0 {
                return Ok(());
            }
            if head.log.snapshot_version > 0 {
                self.catalog.ensure_head_record(name, head.log.sequence, &context).await?;
            }
            let incarnations = self.catalog.list_markers(name, &context).await?;
            self.delete_orphaned_markers(name, head, incarnations, &context).await
        };
        // A step that fails skips no other.
        let (marker_result, grace_period) =
            (delete_markers.await, self.config.garbage_grace_period);
        let restore_marker = (head.contents.as_ref())
            .map(|_| self.catalog.restore_marker(name, head.log.incarnation, &context));
        let restore_result = OptionFuture::from(restore_marker).await.unwrap_or(Ok(()));
        let marker_result = marker_result.and(restore_result.map_err(Into::into));
        let reconcile = has_holder_list
            .is_some_and(|is_listed| is_listed || head.log.may_have_branches())
            .then(|| self.retention.reconcile_holders(name, &head.log));
        let holder_result = OptionFuture::from(reconcile).await.unwrap_or(Ok(()));
        // A merge that outlasts the sweep interval would never commit if each sweep could fence it.
        let is_building = is_copying
            || self.registry.find_namespace(name).is_some_and(|state| state.has_restarted_merge());
        let delete_segments = (!is_building && has_holder_list.is_some()).then(|| {
            self.delete_orphaned_segments(name, head, listed_keys, has_index, grace_period)
        });
        let segment_result = OptionFuture::from(delete_segments).await.transpose();
        let erasure_result = self.erase_overdue_rows(name, head).await;
        marker_result.and(holder_result).and(segment_result).and(erasure_result)?;
        Ok(open_result.map(drop)?)
    }

    /// Returns the decrypted head of namespace `name` if `stored` may hide a rewrite, and else `stored`.
    async fn open_unfinished_head(
        &self,
        name: &NamespaceName,
        stored: &Arc<StoredHead>,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        if !stored.head.may_hide_rewrite() {
            return Ok(stored.clone());
        }
        let opened =
            self.head_cache.read_head(&self.registry.open_namespace(name), context).await?;
        match opened.head.check_key() {
            // Without its key, nobody can read or rewrite a head's rows.
            Err(KeyError::Refused(_)) => Ok(stored.clone()),
            result => Ok(result.map(|()| opened)?),
        }
    }

    /// Deletes the segments and checkpoint pages among `listed_keys` that no namespace uses, and
    /// removes the unused checkpoints. `has_index` tells that an index of branch references is listed.
    pub(crate) async fn delete_orphaned_segments(
        &self,
        name: &NamespaceName,
        head: &Head,
        listed_keys: &[String],
        has_index: bool,
        grace_period: Duration,
    ) -> CommitResult<RetainedSegments> {
        let segments = parse_segment_names(listed_keys).into_iter().map(ObjectName::Segment);
        let pages = parse_page_names(listed_keys).into_iter().map(ObjectName::CheckpointPage);
        let (orphans, fenced_head) =
            self.select_orphans(name, head, segments.chain(pages).collect()).await?;
        // Only the head that lacks a segment is certain to have its checkpoints.
        let head = fenced_head.as_deref().unwrap_or(head);
        let log = &head.log;
        let (mut segments, mut page_keys) = (Vec::new(), Vec::new());
        for orphan in orphans {
            match orphan {
                ObjectName::Segment(segment) => segments.push(segment),
                page => page_keys.push(page.get_key(name)),
            }
        }
        self.backup_queue.release_keys(name, log, &page_keys, None);
        self.catalog.delete_objects(page_keys, || create_sweep_context(&self.runtime)).await?;
        let references = parse_references(listed_keys);
        let needs_import = has_index && !log.extension.checkpoints.has_imported_references;
        if segments.is_empty() && references.is_empty() && !needs_import && !log.may_have_branches()
        {
            return Ok(RetainedSegments::new());
        }
        let limits = CollectionLimits::create_unbounded(grace_period);
        self.retention.delete_own_segments(name, head, segments, references, limits).await
    }

    pub(crate) async fn delete_orphaned_markers(
        &self,
        name: &NamespaceName,
        head: &Head,
        mut incarnations: BTreeSet<u64>,
        context: &RequestContext,
    ) -> CommitResult<()> {
        let markers = incarnations.iter().copied().map(ObjectName::Marker).collect();
        let (orphans, _) = self.select_orphans(name, head, markers).await?;
        incarnations.retain(|&incarnation| orphans.contains(&ObjectName::Marker(incarnation)));
        Ok(self.catalog.delete_markers(name, &Vec::from_iter(incarnations), context).await?)
    }

    /// Returns those `candidates` that neither `head` nor any of its successors references, and the
    /// head that has fenced them, unless `head` had.
    async fn select_orphans(
        &self,
        name: &NamespaceName,
        head: &Head,
        mut candidates: Vec<ObjectName>,
    ) -> CommitResult<(Vec<ObjectName>, Option<Arc<Head>>)> {
        self.remove_referenced_objects(name, head, &mut candidates).await?;
        if candidates.iter().all(|object| is_fenced(head, object)) {
            return Ok((candidates, None));
        }
        let namespace = self.registry.open_namespace(name);
        let fence = Arc::new(OrphanFence::new(&candidates));
        let head = self.committer.commit_mutation(&namespace, fence, None).await?.head;
        candidates.retain(|object| is_fenced(&head, object));
        self.remove_referenced_objects(name, &head, &mut candidates).await?;
        Ok((candidates, Some(head)))
    }

    /// Removes from `objects` those that `head` or one of its pages of restore points references.
    async fn remove_referenced_objects(
        &self,
        name: &NamespaceName,
        head: &Head,
        objects: &mut Vec<ObjectName>,
    ) -> Result<()> {
        let needs_pages = objects.iter().any(|object| !matches!(object, ObjectName::Marker(_)));
        let (location, context) = ((&self.storage, name), &create_sweep_context(&self.runtime));
        let head = head.read_restore_points(location, |_| needs_pages, LostPageRule::Fail, context);
        let referenced = head.await?.list_referenced_objects(name);
        objects.retain(|object| !referenced.contains(object));
        Ok(())
    }
}

/// Returns each namespace of the sorted `listed_keys` with its part of them.
fn group_by_namespace(listed_keys: &[String]) -> Vec<(NamespaceName, &[String])> {
    let groups = listed_keys
        .chunk_by(|left, right| parse_namespace_name(left) == parse_namespace_name(right));
    groups.filter_map(|group| Some((parse_namespace_name(&group[0])?, group))).collect()
}

/// Reports whether no successor of `head` can add a reference to `object`.
pub(super) fn is_fenced(head: &Head, object: &ObjectName) -> bool {
    let log = &head.log;
    match object {
        ObjectName::Segment(name) | ObjectName::CheckpointPage(name) => {
            name.generation < log.upload_generation
        }
        // Since version 4, a deletion skips the incarnations below the upload generation.
        ObjectName::Marker(incarnation) if *incarnation > log.incarnation => {
            head.contents.is_some()
                && log.format_version >= FormatVersion::V4
                && *incarnation < log.upload_generation
        }
        ObjectName::Marker(incarnation) => *incarnation < log.incarnation,
        ObjectName::Shared(..) => false,
    }
}

/// Raises the upload generation, and the incarnation of a tombstone, above those of listed objects.
/// Where there is no head, its commit creates a tombstone.
#[derive(Default)]
pub(super) struct OrphanFence {
    generation_max: u64,
    incarnation_max: u64,
}

impl OrphanFence {
    pub(super) fn new(objects: &[ObjectName]) -> Self {
        let mut fence = Self::default();
        for object in objects {
            let (maximum, counter) = match object {
                ObjectName::Segment(name) | ObjectName::CheckpointPage(name) => {
                    (&mut fence.generation_max, name.generation)
                }
                ObjectName::Marker(incarnation) => (&mut fence.incarnation_max, *incarnation),
                ObjectName::Shared(..) => continue,
            };
            if counter < COUNTER_LIMIT {
                *maximum = counter.max(*maximum);
            }
        }
        fence
    }

    pub(super) fn raise_counters(&self, head: &mut Head) {
        let log = &mut head.log;
        log.upload_generation = log.upload_generation.max(self.generation_max) + 1;
        if head.contents.is_none() {
            log.incarnation = log.incarnation.max(self.incarnation_max) + 1;
        } else if self.incarnation_max > log.incarnation {
            log.upload_generation = log.upload_generation.max(self.incarnation_max + 1);
        }
    }
}

#[async_trait]
impl Mutation for OrphanFence {
    async fn apply(&self, _: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        self.raise_counters(head);
        Ok(WriteOutcome::default())
    }
}
