//! Gives a branch operation a snapshot of its source, under a checkpoint that the source's owner commits.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::join;
use parking_lot::Mutex;

use super::Retention;
use super::holder_list::create_entry;
use super::table::check_write_version;
use crate::cluster::peers::{CheckpointReply, CheckpointRequest, RequestKind};
use crate::commit::{CommitScope, Mutation};
use crate::context::{MAINTENANCE_TIMEOUT, create_context};
use crate::error::{CommitError, CommitResult};
use crate::head::delta::{HeadDelta, KnownSegments};
use crate::head::{
    BranchAttempt, Checkpoint, Contents, Head, HeadSegment, Holder, LostPageRule, ObjectName,
};
use crate::namespace::Namespace;
use crate::{NamespaceName, OwnershipError, Result, SnapshotSelector, WriteOutcome};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Retention {
    /// Caches the head of `source` where [`Self::retain_snapshot`] needs it. That reports any error.
    pub(crate) async fn prefetch_source(&self, source: &Arc<Namespace>, context: &RequestContext) {
        if self.format.get_write_version() < FormatVersion::V4 {
            let _ = self.head_cache.read_head(source, context).await;
        } else if self.is_owner(&source.name) {
            let _ = self.head_cache.load_current_head(source, context).await;
        } else {
            let request = CheckpointRequest(RequestKind::Prefetch);
            let prefetch =
                self.retention_client.request_checkpoint(&source.name, request, context.deadline);
            // The owner then sends only what has changed, and concurrent branches share the rest.
            let _ = join(prefetch, self.head_cache.read_head(source, context)).await;
        }
    }

    /// Returns the snapshot of `source` that `selector` names, or else one that has every write
    /// acknowledged before this call, and that strong queries show. Its segments are retained for
    /// `attempt`. It waits for a failover of `source`.
    pub(crate) async fn retain_snapshot(
        self: &Arc<Self>,
        source: &Arc<Namespace>,
        selector: Option<SnapshotSelector>,
        attempt: &BranchAttempt,
        context: &RequestContext,
    ) -> Result<Contents> {
        if self.format.get_write_version() < FormatVersion::V4
            && selector.is_none()
            && let Some(snapshot) = self.create_reference(source, attempt, context).await?
        {
            return Ok(snapshot);
        }
        loop {
            // A request whose reply is lost may still commit, with another snapshot.
            let checkpoint_id = self.runtime.generate_u128();
            let result = match selector {
                Some(selector) => {
                    Box::pin(self.share_snapshot(source, selector, checkpoint_id, attempt, context))
                        .await?
                }
                None => self.send_creation(source, checkpoint_id, attempt, context).await,
            };
            let cause = match result {
                Ok(contents) => return Ok(contents),
                Err(cause) => cause,
            };
            // A read tells an absent or damaged source from an owner that is unavailable.
            let read = self.head_cache.get_current_head(&source.name);
            match self.runtime.run_until(context.deadline, read).await {
                Ok(Ok(stored)) if selector.is_none() => {
                    stored.head.get_contents(&source.name)?;
                }
                Ok(Err(error)) if !error.is_transient() => return Err(error),
                _ => {}
            }
            let retry_at = self.runtime.now() + self.runtime.add_jitter(RETRY_DELAY);
            if retry_at >= context.deadline {
                let message =
                    format!("cannot record the branch in namespace '{}': {cause}", source.name);
                return Err(OwnershipError::Unavailable(message).into());
            }
            self.runtime.sleep_until(retry_at).await;
        }
    }

    /// Like [`Self::send_creation`], for the snapshot that `selector` names. The outer error is final.
    async fn share_snapshot(
        self: &Arc<Self>,
        source: &Arc<Namespace>,
        selector: SnapshotSelector,
        id: u128,
        attempt: &BranchAttempt,
        context: &RequestContext,
    ) -> Result<Result<Contents, String>> {
        let (name, attempt) = (&source.name, attempt.clone());
        let current = self.head_cache.get_current_head(name).await?;
        let stored = self.read_snapshot(name, &current, selector, context).await?;
        let contents = stored.head.get_contents(name)?;
        let objects = contents.list_objects().into_iter().map(|(object, _)| object).collect();
        let request = CheckpointRequest(RequestKind::Share { id, attempt, objects });
        let result = match self.is_owner(name) {
            true => (self.runtime.run_until(context.deadline, self.answer_request(name, request)))
                .await
                .unwrap_or_else(|_| Err("its commit has not ended".into())),
            false => {
                self.retention_client.request_checkpoint(name, request, context.deadline).await
            }
        };
        Ok(result.map(|_| contents.clone()))
    }

    pub(super) fn is_owner(&self, name: &NamespaceName) -> bool {
        self.ownership.get_confirmed_period(name.compute_slot()).is_some()
    }

    /// Makes one attempt on the owner of `source`. The error is the cause of its failure.
    async fn send_creation(
        self: &Arc<Self>,
        source: &Arc<Namespace>,
        id: u128,
        attempt: &BranchAttempt,
        context: &RequestContext,
    ) -> Result<Contents, String> {
        let (name, attempt) = (&source.name, attempt.clone());
        if self.is_owner(name) {
            let commit = self.commit_checkpoint(source, id, attempt);
            let result = self.runtime.run_until(context.deadline, commit).await;
            return result
                .map_err(|_| "its commit has not ended")?
                .map_err(|error| error.to_string());
        }
        let cached = source.get_cached_head().stored;
        let known = KnownSegments::new(cached.head.get_segments());
        let request = CheckpointRequest(RequestKind::Create { id, attempt, known });
        let bytes =
            self.retention_client.request_checkpoint(name, request, context.deadline).await?;
        let delta: HeadDelta = postcard::from_bytes(&bytes).map_err(|error| error.to_string())?;
        let head = delta
            .assemble_head(name, cached.head.get_segments(), &self.key_ring)
            .await
            .map_err(|error| error.to_string())?;
        head.contents.ok_or_else(|| "the reply of its owner has no snapshot".into())
    }

    /// Answers the `request` of another node about the owned namespace `name`.
    pub(crate) async fn answer_request(
        self: &Arc<Self>,
        name: &NamespaceName,
        CheckpointRequest(request): CheckpointRequest,
    ) -> CheckpointReply {
        let namespace = self.registry.open_namespace(name);
        let result = match request {
            RequestKind::Prefetch => {
                let deadline = self.runtime.now() + MAINTENANCE_TIMEOUT;
                let context = create_context(name, RequestClass::Foreground, deadline);
                let result = self.head_cache.load_current_head(&namespace, &context).await;
                result.map(|_| Bytes::new()).map_err(CommitError::from)
            }
            RequestKind::Create { id, attempt, known } => {
                self.commit_checkpoint(&namespace, id, attempt).await.map(|contents| {
                    let head = Head { contents: Some(contents), ..Head::default() };
                    let delta = HeadDelta::new(name, head, &known, FormatVersion::V4);
                    postcard::to_stdvec(&delta).expect("a Vec accepts any record").into()
                })
            }
            RequestKind::Share { id, attempt, objects } => {
                let entry = (!objects.is_empty()).then(|| create_entry(id, &attempt.name));
                let addition = self.start_holder_addition(name);
                let sharing = Arc::new(SnapshotSharing { id, attempt, objects });
                let result = self.committer.commit_mutation(&namespace, sharing, None).await;
                result.map(|committed| {
                    let _ = entry.map(|entry| addition.send(entry));
                    self.start_spill(&namespace, &committed.head.log);
                    Bytes::new()
                })
            }
        };
        result.map_err(|error| error.to_string())
    }

    async fn commit_checkpoint(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        id: u128,
        attempt: BranchAttempt,
    ) -> CommitResult<Contents> {
        let entry = create_entry(id, &attempt.name);
        let addition = self.start_holder_addition(&namespace.name);
        let (holder, contents) = (Holder::Branch(attempt), Mutex::default());
        let creation = Arc::new(CheckpointCreation { id, holder, contents });
        let committed = self.committer.commit_mutation(namespace, creation.clone(), None).await?;
        self.start_spill(namespace, &committed.head.log);
        let contents = creation.contents.lock().take().ok_or(CommitError::Stale)?;
        if contents.count_objects() > 0 {
            let _ = addition.send(entry);
        }
        Ok(contents)
    }
}

/// Adds a checkpoint of the head that its group replaces, since no query sees a state within a group.
struct CheckpointCreation {
    id: u128,
    holder: Holder,
    /// The snapshot of the latest application.
    contents: Mutex<Option<Contents>>,
}

#[async_trait]
impl Mutation for CheckpointCreation {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        check_write_version(scope)?;
        let base = scope.namespace.get_cached_head().stored;
        if base.head.log.sequence != head.log.sequence {
            return Err(CommitError::Stale);
        }
        let contents = base.head.get_contents(&scope.namespace.name)?;
        let segments = Vec::from_iter(contents.segments.iter().filter_map(HeadSegment::get_name));
        // A snapshot without objects needs no retention. The swap still proves that it is current.
        if !segments.is_empty() {
            let (id, holder, segments) = (self.id, self.holder.clone(), Some(segments));
            head.log.extension.checkpoints.inline.insert(Checkpoint { id, holder, segments });
        }
        *self.contents.lock() = Some(contents.clone());
        Ok(WriteOutcome::default())
    }
}

/// Adds a checkpoint of a snapshot that another node has read.
struct SnapshotSharing {
    id: u128,
    attempt: BranchAttempt,
    objects: Vec<ObjectName>,
}

#[async_trait]
impl Mutation for SnapshotSharing {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        check_write_version(scope)?;
        let retains_objects = |head: &Head| {
            let retained =
                head.list_live_objects().chain(head.log.get_restore_points().list_objects());
            let retained = std::collections::BTreeSet::from_iter(retained);
            self.objects.iter().all(|object| retained.contains(object))
        };
        let location = (&scope.committer.storage, &scope.namespace.name);
        let read_pages =
            || head.read_all_restore_points(location, LostPageRule::Skip, scope.context);
        if !retains_objects(head) && !retains_objects(&*read_pages().await?) {
            return Err(CommitError::Stale);
        }
        let get_name = |object: &ObjectName| match *object {
            ObjectName::Segment(name) | ObjectName::Shared(_, name) => Some(name),
            _ => None,
        };
        if !self.objects.is_empty() {
            let segments = Some(self.objects.iter().filter_map(get_name).collect());
            let (id, holder) = (self.id, Holder::Branch(self.attempt.clone()));
            head.log.extension.checkpoints.inline.insert(Checkpoint { id, holder, segments });
        }
        Ok(WriteOutcome::default())
    }
}
