//! Group commit. Every change to a namespace is a [`Mutation`] of its head; the mutations that wait
//! while a swap is in flight share the next one.

mod cancellation;
mod deletions;
mod early_write_set;
mod group;
mod head_memory;
mod key_expiry;
mod mutation;
mod postponement;
mod preparation;
mod queue;
mod receipt;
mod receipt_clock;
mod restore_points;
mod swap;
mod tail;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Runtime, Ticket};
use coldtier_storage::Storage;
use tokio::sync::oneshot;

pub(crate) use self::head_memory::estimate_commit_memory;
pub(crate) use self::mutation::{
    CommitScope, HeadRewrite, Mutation, PreparedMutation, check_generation,
};
use self::queue::{Claimant, CommitQueue, PendingCommit, lock_commit_queue};
pub(crate) use self::receipt::COPY_WINDOW_MS;
use self::receipt_clock::ReceiptClock;
use crate::backup_queue::BackupQueue;
use crate::build::SegmentWriter;
use crate::catalog::Catalog;
use crate::context::MAINTENANCE_TIMEOUT;
use crate::environment::Environment;
use crate::error::{CommitError, CommitResult};
use crate::head::Head;
use crate::namespace::Namespace;
use crate::namespace::observer::MaintenanceNotifier;
use crate::namespace::registry::Registry;
use crate::ordering::WriteOrder;
use crate::snapshot::HeadCache;
use crate::{
    ClusterFormat, EngineConfig, EngineError, Ownership, Result, WriteOptions, WriteOutcome,
};

/// The time after its deadline for which a write waits for a swap that may carry it.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(400);

/// An acknowledged mutation.
pub(crate) struct Committed {
    pub(crate) outcome: WriteOutcome,
    /// The head that the swap wrote.
    pub(crate) head: Arc<Head>,
}

/// Applies mutations to the heads of owned namespaces, in groups.
pub(crate) struct Committer {
    config: Arc<EngineConfig>,
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    ownership: Arc<dyn Ownership>,
    pub(crate) format: Arc<dyn ClusterFormat>,
    registry: Arc<Registry>,
    backup_queue: Arc<BackupQueue>,
    maintenance: MaintenanceNotifier,
    catalog: Arc<Catalog>,
    head_cache: Arc<HeadCache>,
    write_order: Arc<WriteOrder>,
    segment_writer: Arc<SegmentWriter>,
    receipt_clock: ReceiptClock,
    /// The records of restore points that this node has sent.
    pub(crate) restore_point_count: AtomicU64,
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
            format: environment.format.clone(),
            registry: environment.registry.clone(),
            backup_queue: environment.backup_queue.clone(),
            maintenance: environment.maintenance.clone(),
            catalog: catalog.clone(),
            head_cache: head_cache.clone(),
            write_order: write_order.clone(),
            segment_writer: segment_writer.clone(),
            receipt_clock: ReceiptClock::new(environment.runtime.clone()),
            restore_point_count: AtomicU64::new(0),
        })
    }

    /// Commits `mutation`. Dropping the future withdraws it, unless its group is being applied. A
    /// client's mutation ends by its deadline, or [`OUTCOME_TIMEOUT`] later if a swap may carry it.
    pub(crate) async fn commit_mutation(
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

    /// Refuses `feature` while a member of the cluster cannot read `version`.
    pub(crate) fn require_version(&self, version: FormatVersion, feature: &str) -> Result<()> {
        match self.format.get_write_version() {
            current if current < version => Err(EngineError::InvalidRequest(format!(
                "{feature} requires format version {version}, but the cluster writes version {current}"
            ))),
            _ => Ok(()),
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
            is_postponed: false,
            destruction: None,
            record_upload: None,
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
}
