//! Copies that outlive their request. See `journal/current-sdk.md`.
//!
//! The start of a copy is a write that changes only the destination's version, so it is ordered,
//! confirmed and deduplicated like any other. A [`CopyOperation`] is all that any owner needs to run
//! the copy, and the client holds it. The copy commits only on the version of its start, and records
//! its id in the head. So it applies at most once and undoes no later write, however many owners
//! attempt it. A failure is reported only once the version is higher, which makes it final.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::catch_panic;
use coldtier_storage::RequestClass;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Lifecycle;
use super::clone::DestinationRule;
use super::copy_queue::get_current_api_key;
use crate::commit::{COPY_WINDOW_MS, CommitScope, Mutation, PreparedMutation};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{CopyRecord, Head};
use crate::{
    CloneMode, EngineError, Idempotency, NamespaceName, OwnershipError, Result, RowCounts,
    WriteOptions, WriteOutcome,
};

/// A copy is resumed or retried for this long after its start, and a failure is kept this long.
const LIFETIME_MS: i64 = COPY_WINDOW_MS;

/// The running and failed copies of a node. The oldest failure is dropped for a new copy.
const ENTRY_COUNT_MAX: usize = 4096;
/// The further entries for keys that have few.
const RESERVED_ENTRY_COUNT: usize = ENTRY_COUNT_MAX / 8;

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
    /// The `snapshot_version` that the start has given the destination.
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
    /// The destination lacks the copy, whose result is too old to be known.
    Expired,
}

/// A copy that this node runs or has failed.
pub(crate) struct CopyTask {
    operation: CopyOperation,
    /// The key of the request that has started or resumed it.
    pub(super) api_key: u64,
    version_floor: u64,
    copied_bytes: AtomicU64,
    total_bytes: AtomicU64,
    failure: Mutex<Option<(EngineError, i64)>>,
}

/// The tasks by destination and id.
type CopyTasks = BTreeMap<(NamespaceName, u128), Arc<CopyTask>>;
pub(super) type CopyTable = Mutex<CopyTasks>;

/// Drops the oldest failure from a full table. Without one, `api_key` may have as many entries as
/// stay free in the reserve.
fn free_table_entry(tasks: &mut CopyTasks, api_key: u64) -> Result<()> {
    if tasks.len() < ENTRY_COUNT_MAX {
        return Ok(());
    }
    let failures = tasks.iter().filter_map(|(key, task)| Some((task.get_failure_time()?, key)));
    if let Some(oldest) = failures.min().map(|(_, key)| key.clone()) {
        tasks.remove(&oldest);
        return Ok(());
    }
    let own_count = tasks.values().filter(|task| task.api_key == api_key).count();
    match tasks.len() + own_count < ENTRY_COUNT_MAX + RESERVED_ENTRY_COUNT {
        true => Ok(()),
        false => Err(EngineError::TooManyCopies(ENTRY_COUNT_MAX)),
    }
}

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

    fn get_progress(&self) -> CopyState {
        CopyState::Running {
            copied_bytes: self.copied_bytes.load(Ordering::Relaxed),
            total_bytes: self.total_bytes.load(Ordering::Relaxed),
        }
    }
}

impl CopyOperation {
    fn check_base(&self, head: &Head) -> Result<()> {
        if head.log.snapshot_version == self.base_version {
            return Ok(());
        }
        let message = "the destination does not have the copy: another request has written, \
            replaced or deleted it since the copy started, or the copy has failed on an earlier owner";
        Err(EngineError::InvalidRequest(message.into()))
    }

    fn is_expired(&self, now_ms: i64) -> bool {
        now_ms - self.started_at_ms >= LIFETIME_MS
    }

    /// Returns the final state, if the destination's `head` shows that the copy has applied.
    fn find_success(&self, head: &Head, now_ms: i64) -> Option<CopyState> {
        let find_record = || {
            let contents = head.contents.as_ref()?;
            let record = contents.extension.copy.filter(|r| r.operation_id == self.id)?;
            Some((record.snapshot_version, record.row_count, contents.created_at_ms))
        };
        let find_receipt = || {
            let receipt = head.log.list_receipts().find(|r| r.key == self.id)?;
            Some((receipt.snapshot_version, receipt.row_counts.upserted, now_ms))
        };
        let (snapshot_version, upserted, finished_at_ms) = find_record().or_else(find_receipt)?;
        let row_counts = RowCounts { upserted, ..RowCounts::default() };
        let outcome = WriteOutcome { snapshot_version, row_counts, ..WriteOutcome::default() };
        Some(CopyState::Finished(Ok(outcome), finished_at_ms))
    }
}

/// The write that starts a copy. The commit returns its refusal, unless it finds a receipt.
struct CopyStart(Option<EngineError>);

impl PreparedMutation for CopyStart {}

#[async_trait]
impl Mutation for CopyStart {
    fn ends_group(&self) -> bool {
        true
    }

    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        self.0.clone().map_or(Ok(()), Err)?;
        DestinationRule::RequireEmpty.check_head(&scope.namespace.name, head)?;
        scope.check_change()?;
        Ok(WriteOutcome::default())
    }
}

/// Raises the version, unless something else has, so that a copy can no longer commit.
struct CopyFence {
    base_version: u64,
}

#[async_trait]
impl Mutation for CopyFence {
    async fn apply(&self, _: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.log.snapshot_version = head.log.snapshot_version.max(self.base_version + 1);
        Ok(WriteOutcome::default())
    }
}

impl Lifecycle {
    /// Implements [`crate::Engine::start_copy`].
    pub(crate) async fn start_copy(
        self: &Arc<Self>,
        source: NamespaceName,
        destination: &NamespaceName,
        refusal: Option<EngineError>,
        mut options: WriteOptions,
    ) -> Result<CopyOperation> {
        self.committer.require_version(FormatVersion::V4, "an asynchronous copy")?;
        // A synchronous copy with the same body is another request.
        options.idempotency.iter_mut().for_each(|key| key.request_hash = !key.request_hash);
        let namespace = self.registry.open_namespace(destination);
        let context = create_context(destination, RequestClass::Foreground, options.deadline);
        let check_start = async || {
            refusal.clone().map_or(Ok(()), Err)?;
            self.head_cache.get_current_head(&source).await?.head.get_contents(&source)?;
            free_table_entry(&mut self.copy_tasks.lock(), get_current_api_key())
        };
        let prepare = |_| async {
            match check_start().await {
                Err(error) if !error.is_refusal() => Err(error),
                result => Ok(CopyStart(result.err())),
            }
        };
        let started = self.committer.commit_write(&namespace, &options, &context, prepare).await?;
        // Each repeat of the call gets the same operation.
        let call_id = options.idempotency.map_or(options.commit_id, |key| key.key_hash);
        let operation = CopyOperation {
            id: call_id ^ u128::from(started.snapshot_version),
            source,
            started_at_ms: self.runtime.get_unix_time_ms(),
            base_version: started.snapshot_version,
        };
        if operation.check_base(&namespace.get_cached_head().stored.head).is_ok() {
            // If other copies have filled the table meanwhile, a poll starts this one.
            self.find_or_start_task(destination, &operation).ok();
        }
        Ok(operation)
    }

    /// Implements [`crate::Engine::poll_copy`].
    pub(crate) async fn poll_copy(
        self: &Arc<Self>,
        destination: &NamespaceName,
        operation: &CopyOperation,
    ) -> Result<CopyState> {
        loop {
            let head = &self.head_cache.get_current_head(destination).await?.head;
            let now_ms = self.runtime.get_unix_time_ms();
            if let Some(state) = operation.find_success(head, now_ms) {
                return Ok(state);
            }
            let task = self.copy_tasks.lock().get(&(destination.clone(), operation.id)).cloned();
            let is_expired = task.is_none() && operation.is_expired(now_ms);
            match operation.check_base(head) {
                Ok(()) if is_expired => self.fence_copy(destination, operation).await?,
                Ok(()) => return self.find_or_start_task(destination, operation),
                Err(_) if is_expired => return Ok(CopyState::Expired),
                Err(error) => {
                    let failure = task.and_then(|task| task.failure.lock().clone());
                    let (error, failed_at_ms) = failure.unwrap_or((error, now_ms));
                    return Ok(CopyState::Finished(Err(error), failed_at_ms));
                }
            }
        }
    }

    async fn fence_copy(
        &self,
        destination: &NamespaceName,
        operation: &CopyOperation,
    ) -> Result<()> {
        let namespace = self.registry.open_namespace(destination);
        let base_version = operation.base_version;
        if namespace.get_cached_head().stored.head.log.snapshot_version > base_version {
            return Ok(());
        }
        let fence = Arc::new(CopyFence { base_version });
        match self.committer.commit_mutation(&namespace, fence, None).await {
            Ok(_) => Ok(()),
            Err(CommitError::Failed(error)) => Err(error),
            Err(_) => Err(EngineError::DeadlineExceeded),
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
            return Ok(task.get_progress());
        }
        self.committer.require_version(FormatVersion::V4, "an asynchronous copy")?;
        let api_key = get_current_api_key();
        free_table_entry(&mut tasks, api_key)?;
        let (copied_bytes, total_bytes, failure) = Default::default();
        let task = Arc::new(CopyTask {
            operation: operation.clone(),
            api_key,
            version_floor: self.config.version_floor,
            copied_bytes,
            total_bytes,
            failure,
        });
        tasks.insert(key.clone(), task.clone());
        let (lifecycle, state) = (self.clone(), task.get_progress());
        self.runtime.spawn(async move {
            let result = catch_panic(lifecycle.run_copy_task(&key.0, &task)).await;
            if let Err(error) = result.map_err(EngineError::from).flatten() {
                *task.failure.lock() = Some((error, lifecycle.runtime.get_unix_time_ms()));
                // Without the fence, no poll reports the failure, and the next one resumes the copy.
                if lifecycle.fence_copy(&key.0, &task.operation).await.is_ok() {
                    return;
                }
            }
            lifecycle.copy_tasks.lock().remove(&key);
        });
        Ok(state)
    }

    /// Also succeeds if the copy is left to the head, or to the next owner.
    async fn run_copy_task(
        self: &Arc<Self>,
        destination: &NamespaceName,
        task: &Arc<CopyTask>,
    ) -> Result<()> {
        let CopyOperation { id, source, .. } = &task.operation;
        // The receipt keeps the result through a deletion.
        let idempotency = Some(Idempotency {
            key_hash: *id,
            request_hash: Idempotency::COPY_HASH,
            route_hash: 0,
        });
        loop {
            // The condition on the version replaces the checks against a replay.
            let options = WriteOptions::without_client(*id, self.runtime.now() + ATTEMPT_TIMEOUT);
            let copy = self.clone_namespace(
                source,
                destination,
                (CloneMode::Copy, DestinationRule::RequireEmpty),
                WriteOptions { idempotency, ..options },
                Some(task.clone()),
            );
            match copy.await {
                Ok(_) | Err(EngineError::Ownership(OwnershipError::NotOwner)) => return Ok(()),
                Err(error)
                    if (error.is_transient() || matches!(error, EngineError::Overloaded(_)))
                        && !task.operation.is_expired(self.runtime.get_unix_time_ms()) => {}
                Err(error) => return Err(error),
            }
            self.runtime.sleep(RETRY_INTERVAL).await;
        }
    }
}
