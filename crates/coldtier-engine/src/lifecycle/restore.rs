//! Restores a namespace in place, with one swap and no copy of its segments.
//!
//! The contents of the restore point get the next version. The log stays, so no version repeats and
//! earlier writes keep their receipts. The replaced snapshot becomes a restore point itself.

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_runtime::{Permit, Ticket};
use coldtier_storage::RequestClass;
use futures::future::try_join;
use tokio::sync::OnceCell;

use super::Lifecycle;
use crate::commit::{CommitScope, Mutation, PreparedMutation, estimate_commit_memory};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{Contents, Head, HeadSegment, RestorePoint, StoredHead};
use crate::{
    EngineError, NamespaceName, RestorePointReason, Result, RowCounts, SnapshotSelector,
    WriteOptions, WriteOutcome,
};

impl Lifecycle {
    /// Implements [`crate::Engine::restore_namespace`].
    pub(crate) async fn restore_namespace(
        &self,
        name: &NamespaceName,
        selector: SnapshotSelector,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let context = &create_context(name, RequestClass::Foreground, options.deadline);
        // A repeated attempt keeps it, or it would wait behind later restores that wait for its commit.
        let memory = &OnceCell::new();
        let prepare = |stored: Arc<StoredHead>| async move {
            memory.get_or_try_init(|| self.reserve_record_memory(&stored)).await?;
            let (mut snapshot, mut unstored) = (None, Vec::new());
            // Any refusal of the selection comes from the commit, which knows that its head is current.
            let head =
                stored.head.read_selectable_points((&self.storage, name), selector, &[], context);
            if let Ok(Some(_)) = head.await?.select_restore_point(name, selector, &[]) {
                let selection = self.retention.select_snapshot(name, &stored, selector, context);
                let marker = self.catalog.store_marker(name, &stored.head, context);
                let (selection, ()) = try_join(selection, marker).await?;
                if let Some((point, record)) = selection.record {
                    let mut contents = self.renew_segment_ids(record.head.get_contents(name)?);
                    selection.last_key.into_iter().for_each(|key| contents.set_key(key));
                    snapshot = Some((point, contents));
                }
                unstored = selection.unstored;
            }
            Ok(Restore { selector, snapshot, unstored, incarnation: stored.head.log.incarnation })
        };
        self.committer.commit_write(&namespace, &options, context, prepare).await
    }

    /// Charges the current request for a decoded record, whose size is unknown until it is read.
    pub(super) async fn reserve_record_memory(
        &self,
        stored: &StoredHead,
    ) -> Result<Option<Permit>> {
        let Some(ticket) = Ticket::get_current() else { return Ok(None) };
        let record_bytes = stored.encoded_length.max(self.config.tail_bytes);
        Ok(Some(ticket.acquire_head_memory(2 * estimate_commit_memory(record_bytes), None).await?))
    }

    /// The deletions of a segment id only accumulate, and a running merge finds its inputs by id.
    fn renew_segment_ids(&self, contents: &Contents) -> Contents {
        let mut renewed = contents.clone();
        for HeadSegment { id, .. } in &mut renewed.segments {
            let old_id = std::mem::replace(id, self.runtime.generate_u128());
            if let Some(time_ms) = renewed.deletion_times_ms.remove(&old_id) {
                renewed.deletion_times_ms.insert(*id, time_ms);
            }
        }
        renewed
    }
}

struct Restore {
    selector: SnapshotSelector,
    /// The selected restore point and its contents.
    snapshot: Option<(RestorePoint, Contents)>,
    /// The restore points that the selection has passed over.
    unstored: Vec<RestorePoint>,
    /// The incarnation whose listing marker is stored.
    incarnation: u64,
}

impl PreparedMutation for Restore {}

#[async_trait]
impl Mutation for Restore {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let name = &scope.namespace.name;
        head.check_writable(name)?;
        // A restore point of the replaced head is added only at the end of the group.
        let base = scope.namespace.get_cached_head().stored;
        let is_changed = base.head.log.snapshot_version != head.log.snapshot_version;
        let (location, selector) = ((&scope.committer.storage, name), self.selector);
        let selectable =
            base.head.read_selectable_points(location, selector, &self.unstored, scope.context);
        let selected = selectable.await?.select_restore_point(name, selector, &self.unstored)?;
        if is_changed && selected.is_none() {
            return Err(CommitError::Stale);
        }
        let Some(point) = selected else {
            let row_count = head.get_contents(name)?.count_rows();
            let row_counts = RowCounts { upserted: row_count, ..RowCounts::default() };
            // With a restore point of this snapshot, a repeat of the request selects the same rows.
            let destruction = Some(RestorePointReason::Restore);
            return Ok(WriteOutcome { row_counts, destruction, ..WriteOutcome::default() });
        };
        let [base_table, table] = [&base.head, &*head].map(|head| head.log.get_restore_points());
        let is_paged = !base_table.get_points().contains(&point);
        if is_paged && table.get_pages().len() != base_table.get_pages().len() {
            return Err(CommitError::Stale);
        }
        if !is_paged && !table.get_points().contains(&point) {
            return Err(EngineError::NoRestorePoint(self.selector).into());
        }
        let snapshot = self.snapshot.as_ref().filter(|(prepared, _)| *prepared == point);
        let Some((_, contents)) = snapshot.filter(|_| head.log.incarnation == self.incarnation)
        else {
            return Err(CommitError::Stale);
        };
        scope.check_change()?;
        let mut contents = contents.clone();
        head.contents.iter().try_for_each(|current| contents.inherit_key(current))?;
        if is_paged {
            head.log.extension.checkpoints.restore_points.retain_paged_objects(&contents);
        }
        Ok(replace_contents(head, contents, scope.now_ms))
    }
}

/// Gives `head` other `contents`. The outcome is that of a restore.
pub(super) fn replace_contents(
    head: &mut Head,
    mut contents: Contents,
    now_ms: i64,
) -> WriteOutcome {
    let current = head.contents.as_ref().map(|c| c.extension.clone()).unwrap_or_default();
    contents.extension.pinned_replica_count = current.pinned_replica_count;
    let copies = contents.extension.copy.into_iter().chain(current.copy);
    contents.extension.copy = copies.max_by_key(|copy| copy.snapshot_version);
    if let Some(current) = &head.contents {
        let next_id = &mut Arc::make_mut(&mut contents.schema).next_attribute_id;
        *next_id = current.schema.next_attribute_id.max(*next_id);
    }
    head.remove_segments(now_ms, |_| true);
    let objects = Vec::from_iter(contents.list_objects().into_iter().map(|(object, _)| object));
    head.log.garbage.retain(|garbage| !objects.contains(&garbage.object));
    let row_counts = RowCounts { upserted: contents.count_rows(), ..RowCounts::default() };
    head.contents = Some(Contents { read_only: false, ..contents });
    let destruction = Some(RestorePointReason::Restore);
    WriteOutcome { row_counts, destruction, ..WriteOutcome::default() }
}
