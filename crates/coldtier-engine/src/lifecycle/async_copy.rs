//! Copies that outlive their request. See `journal/current-sdk.md`.
//!
//! A [`CopyOperation`] is all that any owner needs to run the copy, and the client holds it. The copy
//! commits only on the destination's version at its start, and records its id in the head. So it applies
//! at most once and undoes no later write, however many owners attempt it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_runtime::catch_panic;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Lifecycle;
use super::clone::DestinationRule;
use crate::head::{CopyRecord, Head};
use crate::{
    CloneMode, EngineError, NamespaceName, OwnershipError, Result, RowCounts, WriteOptions,
    WriteOutcome,
};

/// A copy is resumed or retried for this long after its start, and a failure is kept this long.
const LIFETIME_MS: i64 = 3_600_000;

/// The running and failed copies of a node. The oldest failure is dropped for a new copy.
const ENTRY_COUNT_MAX: usize = 4096;

/// The engine extends this by the size of the source.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// An asynchronous copy into one namespace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyOperation {
    id: u128,
    /// The namespace to copy.
    pub source: NamespaceName,
    /// The start, in milliseconds since the Unix epoch.
    pub started_at_ms: i64,
    /// The destination's `snapshot_version` at the start.
    base_version: u64,
}

/// The state of a [`CopyOperation`].
#[derive(Clone, Debug)]
pub enum CopyState {
    /// The current attempt has copied `copied_bytes` of `total_bytes`, in whole objects.
    #[expect(missing_docs, reason = "the variant describes its fields")]
    Running { copied_bytes: u64, total_bytes: u64 },
    /// The result, and its time in milliseconds since the Unix epoch.
    Finished(Result<WriteOutcome>, i64),
    /// The copy was not applied, and is too old to be resumed.
    Expired,
}

/// A copy that this node runs or has failed.
pub(crate) struct CopyTask {
    operation: CopyOperation,
    version_floor: u64,
    copied_bytes: AtomicU64,
    total_bytes: AtomicU64,
    failure: Mutex<Option<(EngineError, i64)>>,
}

/// The tasks by destination and id.
pub(super) type CopyTable = Mutex<BTreeMap<(NamespaceName, u128), Arc<CopyTask>>>;

impl CopyTask {
    pub(super) fn start_attempt(&self, total_bytes: u64) {
        self.copied_bytes.store(0, Ordering::Relaxed);
        self.total_bytes.store(total_bytes, Ordering::Relaxed);
    }

    pub(super) fn record_copied_bytes(&self, byte_count: u64) {
        self.copied_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Fails unless the destination's `head` is as it was at the start.
    pub(super) fn create_record(&self, head: &Head, row_count: u64) -> Result<CopyRecord> {
        self.operation.check_base(head)?;
        let snapshot_version = head.log.get_next_version(self.version_floor);
        Ok(CopyRecord { operation_id: self.operation.id, snapshot_version, row_count })
    }

    fn get_failure_time(&self) -> Option<i64> {
        self.failure.lock().as_ref().map(|&(_, time_ms)| time_ms)
    }

    fn get_state(&self) -> CopyState {
        match self.failure.lock().clone() {
            Some((error, time_ms)) => CopyState::Finished(Err(error), time_ms),
            None => CopyState::Running {
                copied_bytes: self.copied_bytes.load(Ordering::Relaxed),
                total_bytes: self.total_bytes.load(Ordering::Relaxed),
            },
        }
    }
}

impl CopyOperation {
    fn check_base(&self, head: &Head) -> Result<()> {
        if head.log.snapshot_version == self.base_version {
            return Ok(());
        }
        let message = "the destination does not have the copy: another request has written, \
            replaced or deleted it since the copy started";
        Err(EngineError::InvalidRequest(message.into()))
    }

    /// Returns the final state, if the destination's `head` decides it.
    fn find_result(&self, head: &Head, now_ms: i64) -> Option<CopyState> {
        if let Some(contents) = &head.contents
            && let Some(record) = contents.extension.copy.filter(|r| r.operation_id == self.id)
        {
            let outcome = WriteOutcome {
                snapshot_version: record.snapshot_version,
                row_counts: RowCounts { upserted: record.row_count, ..RowCounts::default() },
                ..WriteOutcome::default()
            };
            return Some(CopyState::Finished(Ok(outcome), contents.created_at_ms));
        }
        self.check_base(head).err().map(|error| CopyState::Finished(Err(error), now_ms))
    }
}

impl Lifecycle {
    /// Implements [`crate::Engine::start_copy`].
    pub(crate) async fn start_copy(
        self: &Arc<Self>,
        source: NamespaceName,
        destination: &NamespaceName,
    ) -> Result<CopyOperation> {
        self.committer.require_version(FormatVersion::V4, "an asynchronous copy")?;
        let (source_head, stored) = futures::try_join!(
            self.head_cache.get_current_head(&source),
            self.head_cache.get_current_head(destination)
        )?;
        source_head.head.get_contents(&source)?;
        DestinationRule::RequireEmpty.check_head(destination, &stored.head)?;
        let operation = CopyOperation {
            id: self.runtime.generate_u128(),
            source,
            started_at_ms: self.runtime.get_unix_time_ms(),
            base_version: stored.head.log.snapshot_version,
        };
        self.find_or_start_task(destination, &operation)?;
        Ok(operation)
    }

    /// Implements [`crate::Engine::poll_copy`].
    pub(crate) async fn poll_copy(
        self: &Arc<Self>,
        destination: &NamespaceName,
        operation: &CopyOperation,
    ) -> Result<CopyState> {
        let stored = self.head_cache.get_current_head(destination).await?;
        match operation.find_result(&stored.head, self.runtime.get_unix_time_ms()) {
            Some(state) => Ok(state),
            None => self.find_or_start_task(destination, operation),
        }
    }

    fn find_or_start_task(
        self: &Arc<Self>,
        destination: &NamespaceName,
        operation: &CopyOperation,
    ) -> Result<CopyState> {
        let (mut tasks, key) = (self.copy_tasks.lock(), (destination.clone(), operation.id));
        let oldest_time_ms = self.runtime.get_unix_time_ms() - LIFETIME_MS;
        tasks.retain(|_, task| task.get_failure_time().is_none_or(|time| time > oldest_time_ms));
        if let Some(task) = tasks.get(&key) {
            return Ok(task.get_state());
        }
        if operation.started_at_ms <= oldest_time_ms {
            return Ok(CopyState::Expired);
        }
        self.committer.require_version(FormatVersion::V4, "an asynchronous copy")?;
        if tasks.len() == ENTRY_COUNT_MAX {
            let failures =
                tasks.iter().filter_map(|(key, task)| Some((task.get_failure_time()?, key)));
            let oldest = failures.min().map(|(_, key)| key.clone());
            tasks.remove(&oldest.ok_or(EngineError::TooManyCopies(ENTRY_COUNT_MAX))?);
        }
        let (copied_bytes, total_bytes, failure) = Default::default();
        let task = Arc::new(CopyTask {
            operation: operation.clone(),
            version_floor: self.config.version_floor,
            copied_bytes,
            total_bytes,
            failure,
        });
        tasks.insert(key.clone(), task.clone());
        let (lifecycle, state) = (self.clone(), task.get_state());
        self.runtime.spawn(async move {
            let result = catch_panic(lifecycle.run_copy_task(&key.0, &task)).await;
            match result.map_err(EngineError::from).flatten() {
                Ok(()) => drop(lifecycle.copy_tasks.lock().remove(&key)),
                Err(error) => {
                    *task.failure.lock() = Some((error, lifecycle.runtime.get_unix_time_ms()));
                }
            }
        });
        Ok(state)
    }

    /// Also succeeds if the copy is left to the head, or to the next owner.
    async fn run_copy_task(
        self: &Arc<Self>,
        destination: &NamespaceName,
        task: &Arc<CopyTask>,
    ) -> Result<()> {
        let CopyOperation { id, source, started_at_ms, .. } = &task.operation;
        loop {
            // The condition on the version replaces the checks against a replay.
            let options = WriteOptions::without_client(*id, self.runtime.now() + ATTEMPT_TIMEOUT);
            let copy = self.clone_namespace(
                source,
                destination,
                (CloneMode::Copy, DestinationRule::RequireEmpty),
                options,
                Some(task.clone()),
            );
            match copy.await {
                Ok(_) | Err(EngineError::Ownership(OwnershipError::NotOwner)) => return Ok(()),
                Err(error)
                    if (error.is_transient() || matches!(error, EngineError::Overloaded(_)))
                        && self.runtime.get_unix_time_ms() - started_at_ms < LIFETIME_MS => {}
                Err(error) => return Err(error),
            }
            self.runtime.sleep(RETRY_INTERVAL).await;
        }
    }
}
