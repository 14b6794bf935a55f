//! What a copy and a branch have in common: the commit and the cleanup.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::Permit;
use coldtier_storage::{RequestClass, RequestContext};
use tokio::sync::oneshot;

use super::Lifecycle;
use super::async_copy::CopyTask;
use super::copy_queue::get_current_api_key;
use super::restore::replace_contents;
use crate::commit::{CommitScope, Mutation, PreparedMutation, check_generation};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{BranchAttempt, Contents, Head, HeadSegment};
use crate::ordering::WriteSet;
use crate::{
    CloneMode, EngineError, NamespaceName, OwnershipError, RestorePointReason, Result, WriteGuard,
    WriteOptions, WriteOutcome,
};

/// What a cleanup does not delete in this time is left to the sweep.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(3);

impl Lifecycle {
    /// Implements [`crate::Engine::clone_namespace`] and [`crate::Engine::replace_namespace`].
    pub(crate) async fn clone_namespace(
        self: &Arc<Self>,
        source: &NamespaceName,
        destination: &NamespaceName,
        (mode, rule): (CloneMode, DestinationRule),
        mut options: WriteOptions,
        task: Option<Arc<CopyTask>>,
    ) -> Result<WriteOutcome> {
        let head_memory =
            self.committer.reserve_head_memory(&self.registry.open_namespace(source), None).await?;
        let api_key = task.as_ref().map_or_else(get_current_api_key, |task| task.api_key);
        let (caller, (reply, receiver)) = (Arc::new(()), oneshot::channel());
        options.guard =
            Arc::new(CallerGuard { inner: options.guard, caller: Arc::downgrade(&caller) });
        let (lifecycle, source, destination) = (self.clone(), source.clone(), destination.clone());
        // A task of its own, so that it also cleans up after a cancelled caller.
        self.runtime.spawn(async move {
            let clone = lifecycle.run_clone(
                &source,
                &destination,
                (mode, rule),
                options,
                (head_memory, api_key),
                task,
            );
            let _ = reply.send(clone.await);
        });
        receiver.await.map_err(|_| EngineError::UnknownOutcome("its task stopped".into()))?
    }

    async fn run_clone(
        &self,
        source: &NamespaceName,
        destination: &NamespaceName,
        (mode, rule): (CloneMode, DestinationRule),
        options: WriteOptions,
        resources: (Option<Permit>, u64),
        task: Option<Arc<CopyTask>>,
    ) -> Result<WriteOutcome> {
        let destination = self.registry.open_namespace(destination);
        self.ownership.acquire_commit_permit(destination.slot, options.deadline).await?;
        let result = if mode != CloneMode::Copy {
            let selector = match mode {
                CloneMode::BranchAsOf(selector) => Some(selector),
                _ => None,
            };
            options.position.iter().for_each(|p| p.set_write_set(WriteSet::create_global()));
            if selector.is_some() {
                self.committer.require_version(FormatVersion::V4, "a branch with as_of")?;
            }
            let source = self.registry.open_namespace(source);
            self.branch_namespace(&source, selector, &destination, rule, options).await
        } else {
            self.copy_namespace(source, &destination, rule, options, resources, task.as_ref()).await
        };
        let Err(error) = result else { return result };
        // In these cases the write may still apply, here or on the next owner.
        let may_apply = matches!(
            error,
            EngineError::UnknownOutcome(_) | EngineError::Ownership(OwnershipError::NotOwner)
        );
        if !may_apply && destination.get_cached_head().stored.head.contents.is_none() {
            let context = self.create_cleanup_context(&destination.name);
            let listed = self.catalog.list_markers(&destination.name, &context).await;
            let (name, stored) = (&destination.name, destination.get_cached_head().stored);
            let listed = listed.unwrap_or_default();
            let cleanup =
                self.collector.delete_orphaned_markers(name, &stored.head, listed, &context);
            let _ = self.runtime.run_until(context.deadline, cleanup).await;
        }
        Err(error)
    }

    pub(super) fn create_cleanup_context(&self, name: &NamespaceName) -> RequestContext {
        create_context(name, RequestClass::Foreground, self.runtime.now() + CLEANUP_TIMEOUT)
    }
}

/// Withdraws a write whose caller has dropped its future.
struct CallerGuard {
    inner: Arc<dyn WriteGuard>,
    caller: Weak<()>,
}

#[async_trait]
impl WriteGuard for CallerGuard {
    async fn refresh_state(&self) {
        self.inner.refresh_state().await;
    }

    fn check_write(&self) -> Result<(), OwnershipError> {
        let create_error = || OwnershipError::Unavailable("the request was cancelled".into());
        self.caller.upgrade().ok_or_else(create_error)?;
        self.inner.check_write()
    }
}

/// What a copy or a branch does with the rows of its destination.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DestinationRule {
    RequireEmpty,
    /// The swap that adds the new rows removes them.
    Replace,
}

impl DestinationRule {
    pub(super) fn check_head(self, name: &NamespaceName, head: &Head) -> Result<()> {
        match head.contents.as_ref().map_or(0, Contents::count_rows) {
            row_count @ 1.. if self == Self::RequireEmpty => Err(EngineError::InvalidRequest(
                format!("destination namespace '{name}' already exists with {row_count} rows"),
            )),
            _ => head.check_writable(name),
        }
    }
}

/// Returns `source` with `segments` instead of its own. Deleted rows keep their erasure deadline.
pub(super) fn replace_segments(source: &Contents, segments: Vec<HeadSegment>) -> Contents {
    let deletion_times_ms = (source.segments.iter().zip(&segments))
        .filter_map(|(old, new)| Some((new.id, *source.deletion_times_ms.get(&old.id)?)))
        .collect();
    let encryption = source.encryption.clone();
    Contents {
        segments,
        deletion_times_ms,
        encryption,
        search_depth_level: source.search_depth_level,
        ..Contents::new(source.schema.clone(), 0)
    }
}

pub(super) struct PreparedClone {
    /// An error is returned by the commit, unless it finds a receipt or a destination with rows.
    contents: CommitResult<Contents>,
    /// The incarnation whose listing marker is stored.
    incarnation: u64,
    /// `None` for a copy.
    attempt: Option<BranchAttempt>,
    rule: DestinationRule,
    /// The asynchronous copy, if this is one.
    pub(super) task: Option<Arc<CopyTask>>,
}

impl PreparedClone {
    /// Fails if `contents` is an error that does not depend on any head.
    pub(super) fn new(
        contents: CommitResult<Contents>,
        destination_head: &Head,
        attempt: Option<BranchAttempt>,
        rule: DestinationRule,
    ) -> Result<Self> {
        match contents {
            Err(CommitError::Failed(error)) if !error.is_refusal() => Err(error),
            _ => Ok(Self {
                contents,
                incarnation: destination_head.log.incarnation,
                attempt,
                rule,
                task: None,
            }),
        }
    }
}

impl PreparedMutation for PreparedClone {
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        let segments = self.contents.iter().flat_map(|contents| &contents.segments);
        segments.filter(|segment| segment.origin.is_none()).cloned().collect()
    }
}

#[async_trait]
impl Mutation for PreparedClone {
    fn is_repeat_refusal(&self, refusal: &EngineError) -> bool {
        self.rule == DestinationRule::RequireEmpty
            && matches!(refusal, EngineError::InvalidRequest(_))
    }

    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        self.rule.check_head(&scope.namespace.name, head)?;
        let (mut contents, now_ms) = (self.contents.clone()?, scope.now_ms);
        if let Some(task) = &self.task {
            contents.extension.copy = Some(task.create_record(head, contents.count_rows())?);
        }
        scope.check_change()?;
        check_generation(head, &self.get_new_segments())?;
        head.contents.iter().try_for_each(|current| contents.check_added_encryption(current))?;
        head.contents.iter().try_for_each(|current| contents.inherit_key(current))?;
        let is_fenced = self.attempt.as_ref().is_some_and(|attempt| attempt.is_fenced(head));
        if is_fenced || head.log.incarnation != self.incarnation {
            return Err(CommitError::Stale);
        }
        if let Some(attempt) = &self.attempt {
            attempt.fence_attempt(head);
            // A name without an earlier write has no references, which saves its collectors their reads.
            head.log.extension.checkpoints.has_imported_references |=
                head.log.snapshot_version == 0 && head.log.format_version >= FormatVersion::V4;
        }
        let is_destructive = self.rule == DestinationRule::Replace && head.contents.is_some();
        let destruction = is_destructive.then_some(RestorePointReason::Replacement);
        let contents = Contents { created_at_ms: now_ms, updated_at_ms: now_ms, ..contents };
        Ok(WriteOutcome { destruction, ..replace_contents(head, contents, now_ms) })
    }
}
