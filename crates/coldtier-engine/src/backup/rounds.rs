//! Every few seconds, each node reads the primary store's clock, renews its lease on the backup and
//! stores its progress. The owner of slot 0 merges the progress of all nodes into the state.
//!
//! One clock dates every watermark and every listed head, so the nodes' clocks do not matter.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::Instant;
use coldtier_storage::{RequestClass, RequestContext, keys};
use futures::future::{try_join, try_join_all};

use super::Backup;
use super::attachment::Attachment;
use super::records::{
    BackupState, CLOCK_KEY, LINK_PREFIX, NodeProgress, PROGRESS_PREFIX, Progress, Watermarks,
    encode_record, read_records, update_state,
};
use crate::backup_queue::{CLOCK_MARGIN_MS, NO_WATERMARK_MS};
use crate::{BackupStatus, EngineError, OwnershipError, Result};

const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(4);
/// A node writes to the backup for this long after the start of a round that has found it active.
pub(super) const LEASE_DURATION: Duration = Duration::from_secs(15);
/// The progress of a node that has stored none for this long is deleted.
const PROGRESS_AGE_MAX_MS: i64 = 30_000;
/// A branch has committed at most this long after the time in the key of its link.
const LINK_DELAY_MAX_MS: i64 = 2 * LEASE_DURATION.as_millis() as i64;
/// The most links that one round deletes.
const LINK_COUNT_MAX: usize = 1000;

pub(super) fn create_error(message: impl Into<String>) -> EngineError {
    OwnershipError::Unavailable(message.into()).into()
}

impl Backup {
    pub(super) fn get_round_interval(&self) -> Duration {
        self.config.backup_interval.min(ROUND_INTERVAL_MAX)
    }

    pub(super) async fn run_rounds(self: Arc<Self>) {
        loop {
            let started_at = self.runtime.now();
            let error = self.run_round(started_at).await.err();
            let previous = std::mem::replace(&mut self.view.lock().error, error.clone());
            let [error, previous] = [error, previous].map(|error| error.map(|e| e.to_string()));
            let is_member = self.format.get_write_version() >= FormatVersion::V4;
            if let Some(error) = error.filter(|error| is_member && previous.as_ref() != Some(error))
            {
                tracing::warn!(%error, "the backup is interrupted");
            }
            self.runtime.sleep_until(started_at + self.get_round_interval()).await;
        }
    }

    async fn run_round(self: &Arc<Self>, started_at: Instant) -> Result<()> {
        if self.format.get_write_version() < FormatVersion::V4 {
            return Err(create_error("the backup starts once the cluster writes format version 4"));
        }
        let lease_end = started_at + LEASE_DURATION;
        let context = &RequestContext::new(RequestClass::Foreground, 0, lease_end);
        let state = match self.attach_backup(context).await {
            Ok(Attachment::Own(state)) => Arc::new(state),
            Ok(Attachment::Foreign(state, cause)) => {
                let mut view = self.view.lock();
                (view.state, view.foreign_cause) = (state.map(Arc::new), Some(cause.clone()));
                (view.clock, view.lease_end) = (None, started_at);
                self.queue.invalidate_slots(None);
                return Err(cause.into());
            }
            Err(error) => return self.renew_activity().await.and(Err(error)),
        };
        let (clock_ms, ()) =
            try_join(self.read_clock(context), self.record_activity(context)).await?;
        {
            let mut view = self.view.lock();
            if view.state.replace(state.clone()).is_none_or(|known| known.id != state.id) {
                self.queue.invalidate_slots(None);
                view.attached_at_ms = clock_ms;
            }
            (view.clock, view.lease_end) = (Some((clock_ms, started_at)), lease_end);
            (view.foreign_cause, view.error) = (None, None);
        }
        self.queue.record_clock(clock_ms, started_at);
        self.queue.flush_tasks(state.flush_ms);
        let watermark_ms = state.progress.watermarks.get_complete_time();
        let releases = self.queue.take_releases(watermark_ms.unwrap_or(NO_WATERMARK_MS));
        for (name, unused, branches) in releases {
            let backup = self.clone();
            self.runtime.spawn(async move {
                let remove_checkpoints = async {
                    backup.check_copies(&branches).await?;
                    backup.retention.remove_unused_checkpoints(&name, unused).await
                };
                if let Err(error) = remove_checkpoints.await {
                    tracing::debug!(namespace = %name, %error, "cannot remove unused checkpoints");
                }
            });
        }
        let progress = NodeProgress { state_id: state.id, clock_ms, progress: self.get_progress() };
        let key = format!("{PROGRESS_PREFIX}{:016x}", self.node_id);
        self.storage.put_object(&key, encode_record(&progress), context).await?;
        if self.ownership.get_activation_time(0).is_some() {
            self.merge_progress(&state, clock_ms, context).await?;
        }
        Ok(())
    }

    /// Returns a time of the primary store from during this call.
    pub(super) async fn read_clock(&self, context: &RequestContext) -> Result<i64> {
        let wall_ms = self.runtime.get_unix_time_ms();
        self.primary.put_object(CLOCK_KEY, Bytes::new(), context).await?;
        let entries = self.primary.list_objects(CLOCK_KEY, None, 1, context).await?;
        let entry = entries.first().ok_or_else(|| create_error("a listing omits the clock"))?;
        Ok(entry.modified_at_ms.unwrap_or(wall_ms))
    }

    pub(super) fn list_leased_slots(
        &self,
        slots: impl Iterator<Item = u16>,
    ) -> impl Iterator<Item = (u16, Instant)> {
        slots.filter_map(|slot| Some((slot, self.ownership.get_activation_time(slot)?)))
    }

    fn get_progress(&self) -> Progress {
        let leased_slots = Vec::from_iter(self.list_leased_slots(0..keys::SLOT_COUNT as u16));
        let (pending_count, mut failures) = self.queue.describe_tasks();
        let failure_count = failures.len() as u64;
        failures.truncate(Progress::FAILURE_COUNT_MAX);
        Progress {
            watermarks: Watermarks::new(&self.queue.compute_watermarks(&leased_slots)),
            pending_count: pending_count as u64,
            failure_count,
            failures,
            copied_bytes: self.copied_bytes.load(Ordering::Relaxed),
            copied_head_count: self.copied_head_count.load(Ordering::Relaxed),
        }
    }

    async fn merge_progress(
        &self,
        known: &BackupState,
        clock_ms: i64,
        context: &RequestContext,
    ) -> Result<()> {
        let mut nodes =
            read_records::<NodeProgress>(&self.storage, PROGRESS_PREFIX, context).await?;
        let is_expired = |(_, node): &mut (String, Option<NodeProgress>)| {
            node.as_ref().is_none_or(|node| {
                node.state_id != known.id || node.clock_ms < clock_ms - PROGRESS_AGE_MAX_MS
            })
        };
        let mut expired_keys = Vec::from_iter(nodes.extract_if(.., is_expired).map(|(key, _)| key));
        let merge = |state: &mut BackupState| {
            state.check_active(known.source_id)?;
            let nodes = nodes.iter().flat_map(|(_, node)| node).filter(|n| n.state_id == state.id);
            state.progress = state.progress.merge_nodes(nodes.map(|node| &node.progress));
            Ok(())
        };
        let list_links = async {
            Ok(self.storage.list_objects(LINK_PREFIX, None, LINK_COUNT_MAX, context).await?)
        };
        let (state, links) =
            try_join(update_state(&self.storage, context, merge), list_links).await?;
        if let Some(watermark_ms) = state.progress.watermarks.get_complete_time() {
            let first_key = format_link_prefix(watermark_ms - LINK_DELAY_MAX_MS);
            expired_keys.extend(links.into_iter().map(|e| e.key).filter(|key| *key < first_key));
        }
        if state.id == known.id {
            self.view.lock().state = Some(Arc::new(state));
        }
        try_join_all(expired_keys.iter().map(|key| self.storage.delete_object(key, context)))
            .await?;
        Ok(())
    }

    /// Returns the context of a write to the backup, which ends with this node's lease.
    pub(super) fn create_write_context(&self) -> Result<RequestContext> {
        let view = self.view.lock();
        if self.runtime.now() >= view.lease_end {
            let cause = view.error.as_ref().map(EngineError::to_string);
            return Err(create_error(
                cause.unwrap_or_else(|| "the backup has not answered".into()),
            ));
        }
        Ok(RequestContext::new(RequestClass::Foreground, 0, view.lease_end))
    }

    /// Makes every node copy its changes now. Returns the watermark that will include all writes that
    /// were acknowledged before this call.
    pub(crate) async fn request_flush(&self) -> Result<i64> {
        // No retry helps with a wrong `--backup-store`.
        if let Some(error @ EngineError::InvalidRequest(_)) = self.view.lock().error.clone() {
            return Err(error);
        }
        let context = &self.create_write_context()?;
        let flush_ms = self.read_clock(context).await? + CLOCK_MARGIN_MS;
        let source_id = self.view.lock().source.as_ref().map_or(0, |source| source.id);
        let request = |state: &mut BackupState| {
            state.check_active(source_id)?;
            state.flush_ms = state.flush_ms.max(flush_ms);
            Ok(())
        };
        update_state(&self.storage, context, request).await?;
        Ok(flush_ms)
    }

    /// Reports whether the latest round has found that the backup belongs to another primary store,
    /// or has been promoted.
    pub(crate) fn is_foreign(&self) -> bool {
        self.view.lock().foreign_cause.is_some()
    }

    /// Describes the backup as of this node's latest round.
    pub(crate) fn get_status(&self) -> BackupStatus {
        let (view, now) = (self.view.lock(), self.runtime.now());
        let mut status = view.state.as_deref().map(BackupState::describe_state).unwrap_or_default();
        status.lag = match view.state.as_ref().zip(view.clock) {
            Some((state, (clock_ms, read_at))) => {
                let complete_ms = status.complete_until_ms.unwrap_or(state.created_at_ms);
                Duration::from_millis((clock_ms - complete_ms).max(0) as u64) + (now - read_at)
            }
            None => now - self.started_at,
        };
        let own_state = view.state.as_ref().filter(|_| view.foreign_cause.is_none());
        status.backup_id = own_state.map(|state| state.get_backup_id());
        status.error = view.error.as_ref().map(EngineError::to_string);
        status.node_copied_bytes = self.copied_bytes.load(Ordering::Relaxed);
        status
    }
}

impl BackupState {
    pub(super) fn describe_state(&self) -> BackupStatus {
        let Progress { watermarks, failures, .. } = &self.progress;
        BackupStatus {
            complete_until_ms: watermarks.get_complete_time(),
            copied_slot_count: watermarks.iter_times().filter(|&ms| ms != NO_WATERMARK_MS).count(),
            pending_namespace_count: self.progress.pending_count,
            failing_namespace_count: self.progress.failure_count,
            failures: failures.clone(),
            copied_bytes: self.progress.copied_bytes,
            copied_head_count: self.progress.copied_head_count,
            ..BackupStatus::default()
        }
    }
}

/// Returns the start of the keys of the links from `time_ms`. They sort by time.
pub(super) fn format_link_prefix(time_ms: i64) -> String {
    format!("{LINK_PREFIX}{:016}-", time_ms.max(0))
}
