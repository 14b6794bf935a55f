//! Group commit. Every change to a namespace is a [`Mutation`] of its head; the mutations that wait
//! while a swap is in flight share the next one.

mod early_write_set;
mod group;
mod head_memory;
mod queue;
mod receipt;
mod receipt_clock;
mod swap;
mod tail;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_runtime::{Instant, Runtime, Ticket};
use coldtier_storage::{RequestContext, Storage};
use tokio::sync::oneshot;

pub(crate) use self::head_memory::estimate_commit_memory;
use self::queue::{CommitQueue, lock_commit_queue};
use self::receipt_clock::ReceiptClock;
use crate::build::SegmentWriter;
use crate::catalog::Catalog;
use crate::context::MAINTENANCE_TIMEOUT;
use crate::environment::Environment;
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, HeadSegment, StoredHead};
use crate::namespace::Namespace;
use crate::namespace::observer::MaintenanceNotifier;
use crate::namespace::registry::Registry;
use crate::ordering::{WriteOrder, WritePosition, WriteSet, WriteStage};
use crate::snapshot::HeadCache;
use crate::{
    EngineConfig, EngineError, NamespaceName, Ownership, OwnershipError, Result, WriteOptions,
    WriteOutcome,
};

/// The time after its deadline for which a write waits for a swap that may carry it.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(400);

/// A slow write checks at this interval that its namespace has not moved.
const TENURE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A change to a head.
#[async_trait]
pub(crate) trait Mutation: Send + Sync + 'static {
    /// Changes `head`, or fails and leaves it unchanged. It is applied again to a newer head after
    /// each rejected swap. The future of a client's mutation may be dropped, so it must not wait
    /// after its first change of `head`.
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome>;

    /// Fails with [`CommitError::Stale`] if the mutation must be prepared again for `head`.
    fn check_preparation(&self, _head: &Head) -> CommitResult<()> {
        Ok(())
    }

    /// Reports whether the mutation may wait for earlier writes. Otherwise its commit fails with
    /// [`CommitError::Blocked`], and its caller waits.
    fn may_wait_for_turn(&self) -> bool {
        true
    }

    /// Reports whether `refusal` is the documented response to a repeat of the applied mutation.
    fn is_repeat_refusal(&self, _refusal: &EngineError) -> bool {
        false
    }
}

/// Changes nothing itself. Every swap drops expired receipts and empty segments.
pub(crate) struct HeadRewrite;

#[async_trait]
impl Mutation for HeadRewrite {
    async fn apply(&self, _: &CommitScope<'_>, _: &mut Head) -> CommitResult<WriteOutcome> {
        Ok(WriteOutcome::default())
    }
}

/// What a [`Mutation`] may use.
pub(crate) struct CommitScope<'a> {
    pub(crate) committer: &'a Committer,
    pub(crate) namespace: &'a Arc<Namespace>,
    pub(crate) context: &'a RequestContext,
    pub(crate) now_ms: i64,
    /// An earlier attempt of the client's call may have applied, so this one must change nothing.
    pub(crate) is_ambiguous_retry: bool,
    pub(crate) position: Option<&'a WritePosition>,
}

impl CommitScope<'_> {
    /// Fails if the mutation must not change the namespace.
    pub(crate) fn check_change(&self) -> Result<()> {
        if self.is_ambiguous_retry { Err(EngineError::AmbiguousRetry) } else { Ok(()) }
    }
}

/// An acknowledged mutation.
pub(crate) struct Committed {
    pub(crate) outcome: WriteOutcome,
    /// The head that the swap wrote.
    pub(crate) head: Arc<Head>,
}

/// The side that first takes a queued mutation.
#[derive(Clone, Copy, PartialEq)]
enum Claimant {
    /// A swap may commit the mutation.
    Group,
    /// The mutation is withdrawn, and no group applies it.
    Caller,
}

impl Claimant {
    /// Reports whether this side has, or now gets, `claim`.
    fn acquire_claim(self, claim: &OnceLock<Self>) -> bool {
        *claim.get_or_init(|| self) == self
    }
}

/// A mutation that waits for its swap.
pub(crate) struct PendingCommit {
    mutation: Arc<dyn Mutation>,
    /// `None` for maintenance, which changes no row and no `snapshot_version`.
    options: Option<WriteOptions>,
    queued_at: Instant,
    deadline: Instant,
    /// The request that is charged for the application.
    ticket: Option<Arc<Ticket>>,
    claim: Arc<OnceLock<Claimant>>,
    reply: oneshot::Sender<CommitResult<Committed>>,
}

impl PendingCommit {
    fn get_position(&self) -> Option<&WritePosition> {
        self.options.as_ref()?.position.as_ref()
    }

    fn set_stage(&self, stage: WriteStage) {
        if let Some(position) = self.get_position() {
            position.set_stage(stage);
        }
    }
}

/// Applies mutations to the heads of owned namespaces, in groups.
pub(crate) struct Committer {
    config: Arc<EngineConfig>,
    pub(crate) runtime: Runtime,
    storage: Storage,
    pub(crate) ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    maintenance: MaintenanceNotifier,
    catalog: Arc<Catalog>,
    head_cache: Arc<HeadCache>,
    write_order: Arc<WriteOrder>,
    segment_writer: Arc<SegmentWriter>,
    receipt_clock: ReceiptClock,
}

impl Committer {
    pub(crate) fn new(
        environment: &Environment,
        catalog: &Arc<Catalog>,
        head_cache: &Arc<HeadCache>,
        write_order: &Arc<WriteOrder>,
        segment_writer: &Arc<SegmentWriter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            storage: environment.storage.clone(),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            maintenance: environment.maintenance.clone(),
            catalog: catalog.clone(),
            head_cache: head_cache.clone(),
            write_order: write_order.clone(),
            segment_writer: segment_writer.clone(),
            receipt_clock: ReceiptClock::new(environment.runtime.clone()),
        })
    }

    /// Commits `mutation`. Dropping the future withdraws it, unless its group is being applied. A
    /// client's mutation ends by its deadline, or [`OUTCOME_TIMEOUT`] later if a swap may carry it.
    pub(crate) async fn commit(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        mutation: Arc<dyn Mutation>,
        options: Option<WriteOptions>,
    ) -> CommitResult<Committed> {
        loop {
            let may_wait = mutation.may_wait_for_turn();
            if let Some(options) = &options {
                let name = &namespace.name;
                self.confirm_client(namespace, options).await?;
                if may_wait {
                    self.run_until_moved(name, options, self.write_order.wait_for_turn(options))
                        .await??;
                }
            }
            match self.submit_mutation(namespace, mutation.clone(), options.clone()).await {
                Err(CommitError::Blocked) if may_wait => {}
                result => return result,
            }
        }
    }

    /// Waits for a proof that the client of the write with `options` still waits for it.
    pub(crate) async fn confirm_client(
        &self,
        namespace: &Namespace,
        options: &WriteOptions,
    ) -> Result<()> {
        let version = namespace.get_cached_head().stored.head.log.snapshot_version;
        let confirmation = self.write_order.confirm_client(options, version);
        self.run_until_moved(&namespace.name, options, confirmation).await?
    }

    async fn submit_mutation(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        mutation: Arc<dyn Mutation>,
        options: Option<WriteOptions>,
    ) -> CommitResult<Committed> {
        let queued_at = self.runtime.now();
        let deadline = options.as_ref().map_or(queued_at + MAINTENANCE_TIMEOUT, |o| o.deadline);
        let (reply, mut receiver) = oneshot::channel();
        let (has_client, claim) = (options.is_some(), Arc::new(OnceLock::new()));
        let ticket = Ticket::get_current().filter(|_| has_client);
        let pending = PendingCommit {
            mutation,
            options,
            queued_at,
            deadline,
            ticket,
            claim: claim.clone(),
            reply,
        };
        if lock_commit_queue(namespace).push_commit(pending) {
            self.start_commit_task(namespace.clone());
        }
        let create_error = |_| EngineError::UnknownOutcome("the commit task stopped".into());
        if !has_client {
            return receiver.await.map_err(create_error)?;
        }
        if let Ok(result) = self.runtime.run_until(deadline, &mut receiver).await {
            return result.map_err(create_error)?;
        }
        if Claimant::Caller.acquire_claim(&claim) {
            return Err(EngineError::DeadlineExceeded.into());
        }
        // A definite error would make the caller delete segments that the swap may publish.
        match self.runtime.run_until(deadline + OUTCOME_TIMEOUT, receiver).await {
            Ok(result) => result.map_err(create_error)?,
            Err(_) => Err(EngineError::UnknownOutcome("its swap has not ended".into()).into()),
        }
    }

    /// Commits groups until the queue is empty. No cancelled caller can abandon a swap.
    fn start_commit_task(self: &Arc<Self>, namespace: Arc<Namespace>) {
        let committer = self.clone();
        self.runtime.spawn(async move {
            // After a panic, the next commit starts another task.
            scopeguard::defer!(if std::thread::panicking() {
                *lock_commit_queue(&namespace) = CommitQueue::default();
            });
            let mut deferred = Vec::new();
            loop {
                let _commit_guard = namespace.commit_lock.lock().await;
                let (name, now) = (&namespace.name, committer.runtime.now());
                let group = lock_commit_queue(&namespace).take_group(deferred, name, now);
                let Some(group) = group else { return };
                deferred = committer.commit_group(&namespace, group).await;
            }
        });
    }

    /// Commits a client's mutation of a whole namespace. `prepare` does the work that can precede
    /// the commit, and runs again whenever its result has become stale.
    pub(crate) async fn commit_write<M: PreparedMutation, F: Future<Output = Result<M>>>(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        options: &WriteOptions,
        context: &RequestContext,
        prepare: impl Fn(Arc<StoredHead>) -> F,
    ) -> Result<WriteOutcome> {
        options.position.iter().for_each(|p| p.set_write_set(WriteSet::create_global()));
        loop {
            if let Some(outcome) =
                self.attempt_mutation(namespace, options, context, &prepare).await?
            {
                return Ok(outcome);
            }
        }
    }

    /// Prepares a client's mutation once and commits it. Returns `None` if it was not applied
    /// because the result of `prepare` has become stale. An error of `prepare` is returned as it
    /// is, so a refusal that depends on the head must come from [`Mutation::apply`].
    pub(crate) async fn attempt_mutation<M: PreparedMutation, F: Future<Output = Result<M>>>(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        options: &WriteOptions,
        context: &RequestContext,
        prepare: impl FnOnce(Arc<StoredHead>) -> F,
    ) -> Result<Option<WriteOutcome>> {
        // Only the owner prepares. The permit is acquired again for the swap.
        self.ownership.acquire_commit_permit(namespace.slot, options.deadline).await?;
        let (stored, _head_memory) = self.load_head_for_commit(namespace, context).await?;
        self.write_order.observe_head(options, &stored.head);
        let time = self.read_receipt_time(namespace.slot);
        let result = if receipt::find_receipt(&stored.head.log, options, time).is_some() {
            options.position.iter().for_each(|p| p.set_write_set(WriteSet::default()));
            let result =
                self.commit(namespace, Arc::new(receipt::Repeat), Some(options.clone())).await;
            // If the receipt has expired meanwhile, the write may touch any row.
            options.position.iter().for_each(|p| p.set_write_set(WriteSet::create_global()));
            result
        } else {
            let mutation = Arc::new(prepare(stored).await?);
            self.segment_writer.stage_segments(&namespace.name, &mutation.get_new_segments()).await;
            let result = self.commit_with_backpressure(namespace, &mutation, options).await;
            if result.as_ref().is_err_and(CommitError::is_definite) {
                self.segment_writer.discard_segments(&namespace.name, &mutation.get_new_segments());
            }
            result
        };
        match result {
            Ok(committed) => Ok(Some(committed.outcome)),
            Err(CommitError::Stale | CommitError::Blocked | CommitError::Unprepared) => Ok(None),
            Err(CommitError::Backpressure) => {
                Err(EngineError::CompactionBehind(namespace.name.clone()))
            }
            Err(CommitError::Failed(error)) => Err(error),
        }
    }

    async fn commit_with_backpressure(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        mutation: &Arc<impl PreparedMutation>,
        options: &WriteOptions,
    ) -> CommitResult<Committed> {
        let options = &mut options.clone();
        loop {
            let head_changed = namespace.head_changed.notified();
            let result = self.commit(namespace, mutation.clone(), Some(options.clone())).await;
            if matches!(result, Err(CommitError::Unprepared)) {
                let (name, initial_options) = (&namespace.name, &options.clone());
                let preparation = mutation.continue_preparation(namespace, options);
                self.run_until_moved(name, initial_options, preparation).await??;
                continue;
            }
            if !matches!(result, Err(CommitError::Backpressure)) {
                return result;
            }
            tokio::select! {
                biased;
                () = head_changed => {}
                () = self.wait_until_moved(namespace) => {}
                () = self.runtime.sleep_until(options.deadline) => return result,
            }
        }
    }

    /// Runs [`WriteOrder::wait_for_backlog`] until namespace `name` moves.
    pub(crate) async fn wait_for_backlog(
        &self,
        name: &NamespaceName,
        options: &WriteOptions,
    ) -> Result<()> {
        self.run_until_moved(name, options, self.write_order.wait_for_backlog(options)).await?
    }

    /// Completes soon after this node's tenure of `namespace` has ended.
    pub(crate) async fn wait_until_moved(&self, namespace: &Namespace) {
        self.wait_until_slot_moved(namespace.slot).await;
    }

    async fn wait_until_slot_moved(&self, slot: u16) {
        loop {
            self.runtime.sleep(TENURE_CHECK_INTERVAL).await;
            if self.ownership.get_confirmed_period(slot).is_none() {
                return;
            }
        }
    }

    /// Implements [`crate::Engine::run_until_moved`].
    pub(crate) async fn run_until_moved<F: Future>(
        &self,
        name: &NamespaceName,
        options: &WriteOptions,
        step: F,
    ) -> Result<F::Output> {
        tokio::select! {
            biased;
            output = step => Ok(output),
            () = self.wait_until_slot_moved(name.compute_slot()) => {
                // `NotOwner` would invite the caller to resend an inadmissible write.
                Err(options.guard.check_write().err().unwrap_or(OwnershipError::NotOwner).into())
            }
        }
    }
}

/// A client's mutation, with the objects that were uploaded for it.
#[async_trait]
pub(crate) trait PreparedMutation: Mutation {
    /// Returns the segments that only this mutation can add.
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        Vec::new()
    }

    /// Does the work that [`CommitError::Unprepared`] asked for, and may extend the deadline for it.
    async fn continue_preparation(
        &self,

        _namespace: &Arc<Namespace>,
        _options: &mut WriteOptions,
    ) -> Result<()> {
        Ok(())
    }
}

/// Fails if the sweep may have deleted the object of one of `segments`.
pub(crate) fn check_generation<'a>(
    head: &Head,
    segments: impl IntoIterator<Item = &'a HeadSegment>,
) -> CommitResult<()> {
    let mut names = segments.into_iter().filter_map(HeadSegment::get_name);
    if names.any(|name| name.generation < head.log.upload_generation) {
        return Err(CommitError::Stale);
    }
    Ok(())
}
