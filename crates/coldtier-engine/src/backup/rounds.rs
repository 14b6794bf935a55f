//! Every few seconds, each node reads the primary store's clock, renews its lease on the backup and
//! stores its progress. The owner of slot 0 merges the progress of all nodes into the state.
//!
//! One clock dates every watermark, so the nodes' clocks do not matter. A recorded time that is ahead
//! of it shows that it has been set back, and all watermarks then start anew.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::Instant;
use coldtier_storage::{RequestClass, RequestContext, keys};
use futures::future::{try_join, try_join_all};

use super::attachment::Attachment;
use super::copy_index::IndexUpdates;
use super::records::{
    BackupState, CLOCK_KEY, NodeProgress, PROGRESS_PREFIX, Progress, Watermarks, encode_record,
    read_records, update_state,
};
use super::store::create_store_context;
use super::{Backup, View};
use crate::backup_queue::{CLOCK_MARGIN_MS, NO_WATERMARK_MS, is_damage};
use crate::context::create_sweep_context;
use crate::{BackupStatus, EngineError, NamespaceName, OwnershipError, Result};

pub(super) const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(4);
/// A node writes to the backup for this long after the start of a round that has found it active.
pub(super) const LEASE_DURATION: Duration = Duration::from_secs(15);
/// The progress of a node that has stored none for this long is deleted.
const PROGRESS_AGE_MAX_MS: i64 = 30_000;

pub(super) fn create_error(message: impl Into<String>) -> EngineError {
    OwnershipError::Unavailable(message.into()).into()
}

impl Backup {
    pub(super) fn get_round_interval(&self) -> Duration {
        self.config.backup_interval.min(ROUND_INTERVAL_MAX)
    }

    pub(super) async fn run_rounds(self: Arc<Self>) {
        loop {
            if self.check_format().is_err() {
                self.runtime.sleep(self.get_round_interval() / 16).await;
                continue;
            }
            let started_at = self.runtime.now();
            let error = self.run_round(started_at).await.err();
            let previous = std::mem::replace(&mut self.view.lock().error, error.clone());
            let [error, previous] = [error, previous].map(|error| error.map(|e| e.to_string()));
            if let Some(error) = error.filter(|error| previous.as_ref() != Some(error)) {
                tracing::warn!(%error, "the backup is interrupted");
            }
            self.runtime.sleep_until(started_at + self.get_round_interval()).await;
        }
    }

    fn check_format(&self) -> Result<()> {
        match self.format.get_write_version() >= FormatVersion::V4 {
            true => Ok(()),
            false => {
                Err(create_error("the backup starts once the cluster writes format version 4"))
            }
        }
    }

    async fn run_round(&self, started_at: Instant) -> Result<()> {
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
            Err(error) => {
                self.renew_activity().await?;
                if self.view.lock().clock.is_some() {
                    let clock_ms = self.read_clock(&create_sweep_context(&self.runtime)).await?;
                    self.view.lock().record_clock(clock_ms, self.runtime.now());
                }
                return Err(error);
            }
        };
        let (clock_ms, ()) =
            try_join(self.read_clock(context), self.record_activity(context)).await?;
        {
            let mut view = self.view.lock();
            let known = view.state.replace(state.clone()).filter(|_| view.foreign_cause.is_none());
            if known.as_ref().is_none_or(|known| known.get_backup_id() != state.get_backup_id()) {
                self.queue.invalidate_slots(None);
                *self.index_updates.lock() = IndexUpdates::new(state.get_backup_id());
            }
            if known.is_none_or(|known| known.id != state.id) {
                self.queue.lower_times(NO_WATERMARK_MS);
                view.attached_at_ms = clock_ms;
            }
            view.record_clock(clock_ms, started_at);
            view.lease_end = lease_end;
            (view.foreign_cause, view.error) = (None, None);
        }
        self.queue.record_clock(clock_ms);
        self.queue.flush_tasks(state.flush_ms);
        let leased_slots = Vec::from_iter(self.list_leased_slots(0..keys::SLOT_COUNT as u16));
        let progress = NodeProgress {
            state_id: state.id,
            clock_ms,
            progress: self.get_progress(&leased_slots, &state),
        };
        let key = format!("{PROGRESS_PREFIX}{:016x}", self.node_id);
        let body = encode_record(&(progress, leased_slots.len()));
        self.storage.put_object(&key, body, context).await?;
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

    fn get_progress(&self, leased_slots: &[(u16, Instant)], state: &BackupState) -> Progress {
        let (pending_count, mut failures) = self.queue.describe_tasks();
        // Release 0.4.0 applies the time to all namespaces, so damage must stop it like any failure.
        if self.format.get_write_version() < FormatVersion::V5 {
            for (_, error) in failures.iter_mut().filter(|(_, error)| is_damage(error)) {
                error.truncate(error.len() - BackupStatus::DAMAGE_SUFFIX.len());
            }
        }
        let is_owned = |name: &NamespaceName| {
            self.ownership.get_activation_time(name.compute_slot()).is_some()
        };
        failures.extend(self.queue.list_notices(is_owned));
        let failure_count = failures.len() as u64;
        state.progress.truncate_failures(&mut failures);
        let excluded = failures
            .iter()
            .filter(|(name, error)| is_damage(error) && state.progress.has_damage(name));
        let excluded_names = Vec::from_iter(excluded.map(|(name, _)| name));
        let watermarks = self.queue.compute_watermarks(leased_slots, &excluded_names);
        Progress {
            watermarks: Watermarks::new(&watermarks),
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
        let nodes = Vec::from_iter(nodes.into_iter().flat_map(|(_, node)| node));
        // Other nodes may have read the clock after this one.
        let is_ahead = |clock_ms| known.get_latest_time(&nodes) > clock_ms + CLOCK_MARGIN_MS;
        let clock_ms = if is_ahead(clock_ms) { self.read_clock(context).await? } else { clock_ms };
        let merge = |state: &mut BackupState| {
            state.check_active(known.source_id)?;
            if state.id == known.id && is_ahead(clock_ms) {
                state.start_clock_epoch(clock_ms);
            }
            let nodes = nodes.iter().filter(|node| node.state_id == state.id);
            state.progress = state.progress.merge_nodes(nodes.map(|node| &node.progress));
            Ok(())
        };
        let state = update_state(&self.storage, context, merge).await?;
        expired_keys.extend(self.list_expired_links(&state, context).await?);
        if state.id == known.id {
            self.view.lock().state = Some(Arc::new(state));
        }
        try_join_all(expired_keys.iter().map(|key| self.storage.delete_object(key, context)))
            .await?;
        Ok(())
    }

    /// Returns the context of a write to the backup, which ends with this node's lease.
    pub(crate) fn create_write_context(&self) -> Result<RequestContext> {
        let view = self.view.lock();
        if self.runtime.now() >= view.lease_end {
            self.check_format()?;
            let cause = view.error.as_ref().map(EngineError::to_string);
            return Err(create_error(
                cause.unwrap_or_else(|| "the backup has not answered".into()),
            ));
        }
        Ok(RequestContext::new(RequestClass::Foreground, 0, view.lease_end))
    }

    /// Reports whether this node may write to the backup, or awaits its first round.
    pub(super) fn may_be_reachable(&self) -> bool {
        let view = self.view.lock();
        self.runtime.now() < view.lease_end || (view.error.is_none() && self.check_format().is_ok())
    }

    /// Makes every node copy its changes now. Returns the watermark that will include all writes that
    /// were acknowledged before this call.
    pub(crate) async fn request_flush(&self) -> Result<i64> {
        self.wait_for_attachment().await;
        // No retry helps with a wrong `--backup-store`.
        if let Some(error @ EngineError::InvalidRequest(_)) = self.view.lock().error.clone() {
            return Err(error);
        }
        let context = &self.create_write_context()?;
        let source_id = self.view.lock().state.as_ref().map_or(0, |state| state.source_id);
        let (known, nodes) = try_join(
            update_state(&self.storage, context, |state| state.check_active(source_id)),
            read_records::<NodeProgress>(&self.storage, PROGRESS_PREFIX, context),
        )
        .await?;
        let nodes = Vec::from_iter(nodes.into_iter().flat_map(|(_, node)| node));
        let (latest_ms, clock_ms) =
            (known.get_latest_time(&nodes), self.read_clock(context).await?);
        let is_set_back = latest_ms > clock_ms + CLOCK_MARGIN_MS;
        // No earlier reading of the clock may satisfy the request.
        let flush_ms =
            CLOCK_MARGIN_MS + if is_set_back { clock_ms } else { clock_ms.max(latest_ms) };
        let request = |state: &mut BackupState| {
            state.check_active(source_id)?;
            if is_set_back && state.id == known.id {
                state.start_clock_epoch(clock_ms);
            }
            state.flush_ms = state.flush_ms.max(flush_ms);
            Ok(())
        };
        update_state(&self.storage, context, request).await?;
        let reports_later_time = self.get_status().complete_until_ms >= Some(flush_ms);
        if is_set_back || reports_later_time {
            // Every node reports the earlier times until its next round.
            self.runtime.sleep(2 * self.get_round_interval()).await;
        }
        Ok(flush_ms)
    }

    /// Waits for the first round of a node that has just joined its cluster.
    pub(crate) async fn wait_for_attachment(&self) {
        let deadline = self.runtime.now() + 2 * ROUND_INTERVAL_MAX;
        let is_first_round = || {
            let view = self.view.lock();
            self.check_format().is_ok()
                && view.state.is_none()
                && !matches!(view.error, Some(EngineError::InvalidRequest(_)))
        };
        while is_first_round() && self.runtime.now() < deadline {
            self.runtime.sleep(self.get_round_interval() / 16).await;
        }
    }

    /// Returns the state, once this node may write to the backup.
    pub(super) async fn wait_for_state(&self) -> Arc<BackupState> {
        loop {
            self.runtime.sleep(self.get_round_interval() / 4).await;
            if self.create_write_context().is_ok()
                && let Some(state) = self.view.lock().state.clone()
            {
                return state;
            }
        }
    }

    /// Implements [`crate::Engine::diagnose_backup`].
    pub(crate) async fn diagnose_backup(&self) -> BackupStatus {
        let mut status = self.get_status();
        if status.error.is_none() && status.lag > LEASE_DURATION {
            let context = &create_store_context(&self.runtime);
            let nodes =
                read_records::<(NodeProgress, usize)>(&self.storage, PROGRESS_PREFIX, context);
            let get_count = |(_, node): (_, Option<(NodeProgress, usize)>)| Some(node?.1);
            let slot_count: Option<usize> =
                nodes.await.ok().and_then(|nodes| nodes.into_iter().map(get_count).sum());
            status.error = slot_count.filter(|&count| count < keys::SLOT_COUNT).map(|count| {
                let count = keys::SLOT_COUNT - count;
                format!("{count} slots have no owner that writes this --backup-store")
            });
        }
        status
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
        status.error = self.check_format().err().or(view.error.clone()).map(|e| e.to_string());
        status.node_copied_bytes = self.copied_bytes.load(Ordering::Relaxed);
        status
    }
}

impl View {
    fn record_clock(&mut self, clock_ms: i64, read_at: Instant) {
        self.clock = Some((clock_ms, read_at));
        if let Some(state) = &mut self.state
            && state.get_latest_time(&[]) > clock_ms + CLOCK_MARGIN_MS
        {
            Arc::make_mut(state).reset_times(clock_ms);
        }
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
