//! Deletes a namespace, and removes its name from the listing before the acknowledgement.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{FutureExt, OptionFuture, join, join3, pending};
use tokio::sync::oneshot;

use super::Lifecycle;
use crate::backup::Backup;
use crate::commit::{CommitScope, Mutation, PreparedMutation};
use crate::context::create_context;
use crate::error::{CommitResult, is_damaged_head};
use crate::head::{CommitId, Head, ObjectName};
use crate::namespace::Namespace;
use crate::{EngineError, NamespaceName, Result, WriteOptions, WriteOutcome};

/// The retries of a marker's deletion last about until the garbage collection, which continues them.
const UNLIST_RETRY_COUNT: u32 = 150;
const UNLIST_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Lifecycle {
    /// Implements [`crate::Engine::delete_namespace`].
    pub(crate) async fn delete_namespace(
        self: &Arc<Self>,
        backup: Option<&Backup>,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let copy = OptionFuture::from(backup.map(|backup| backup.read_copy_summary(name).boxed()));
        let copy = copy.map(Option::unwrap_or_default).shared();
        let copied_commit = copy.clone().map(|copy| copy.last_commit).shared();
        let deletion = self.commit_deletion(&namespace, copied_commit, &options, &context);
        let (result, listed, copy) =
            join3(deletion, self.catalog.list_markers(name, &context), copy).await;
        let result = match result {
            // A swap over a cached head that the store has since damaged has an unknown outcome.
            Err(error) if is_damaged_head(&error) || error.is_unknown_outcome() => {
                Box::pin(self.delete_damaged_namespace(
                    &namespace,
                    copy.last_commit,
                    error,
                    &options,
                    &context,
                ))
                .await
            }
            result => result,
        };
        if matches!(result, Ok(_) | Err(EngineError::NamespaceNotFound(_))) {
            Box::pin(self.unlist_namespace(&namespace, listed.unwrap_or_default(), &context))
                .await?;
        }
        match (result, backup) {
            (Err(EngineError::NamespaceNotFound(_)), Some(backup)) => {
                Box::pin(self.delete_lost_namespace(backup, name, copy, options)).await
            }
            (result, _) => result,
        }
    }

    /// `copied_commit` yields the last commit of the namespace's copy, which the deletion then follows.
    pub(super) async fn commit_deletion(
        &self,
        namespace: &Arc<Namespace>,
        copied_commit: impl Future<Output = Option<CommitId>> + Clone,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<WriteOutcome> {
        let prepare = |_| copied_commit.clone().map(|commit| Ok(Deletion(commit)));
        self.committer.commit_write(namespace, options, context, prepare).await
    }

    /// Deletes the markers of an absent namespace: those in its garbage, and the listed
    /// `incarnations`. Any others are left to the sweep. It also stores the head record.
    pub(super) async fn unlist_namespace(
        self: &Arc<Self>,
        namespace: &Namespace,
        mut incarnations: BTreeSet<u64>,
        context: &RequestContext,
    ) -> Result<()> {
        let (name, head) = (&namespace.name, &namespace.get_cached_head().stored.head);
        incarnations.extend(head.log.garbage.iter().filter_map(|garbage| match garbage.object {
            ObjectName::Marker(incarnation) => Some(incarnation),
            _ => None,
        }));
        let store_record = async {
            if head.log.snapshot_version == 0 {
                return Ok(());
            }
            self.catalog.store_head_record(name, head.log.sequence, context).await
        };
        let delete_markers = self.delete_listed_markers(name, head, incarnations.clone(), context);
        let (record_result, marker_result) = join(store_record, delete_markers).await;
        marker_result?;
        record_result.map_err(|error| EngineError::UnknownOutcome(error.to_string()))
    }

    /// Returns once no marker of a past one of `incarnations` lists `name`.
    async fn delete_listed_markers(
        self: &Arc<Self>,
        name: &NamespaceName,
        head: &Head,
        incarnations: BTreeSet<u64>,
        context: &RequestContext,
    ) -> Result<()> {
        let prefixes = self.catalog.get_marker_prefixes(name);
        let first_context = match prefixes.foreign {
            Some(_) => &self.catalog.limit_foreign_wait(context),
            None => context,
        };
        let past_incarnations = Vec::from_iter(incarnations.range(..head.log.incarnation).copied());
        let result =
            self.collector.delete_orphaned_markers(name, head, incarnations, first_context).await;
        let Err(error) = result else { return Ok(()) };
        tracing::warn!(namespace = %name, %error, "cannot delete the listing markers");
        let Some(&last_incarnation) = past_incarnations.last() else { return Ok(()) };
        let deleted = self.start_marker_deletion(name, past_incarnations);
        // A pending marker makes the listing read the tombstone, whatever a foreign bucket holds.
        let store_pending_marker = async {
            let key = format!("{}{last_incarnation}", prefixes.home);
            if prefixes.foreign.is_none()
                || self
                    .storage
                    .put_object(&key, self.catalog.create_pending_body(), context)
                    .await
                    .is_err()
            {
                pending().await
            }
        };
        tokio::select! {
            biased;
            Ok(()) = deleted => Ok(()),
            () = store_pending_marker => Ok(()),
            () = self.runtime.sleep_until(context.deadline) => Err(EngineError::UnknownOutcome(
                "the namespace is deleted, but storage may still list it".into(),
            )),
        }
    }

    /// Deletes the markers of past `incarnations` in a task, which reports its success.
    fn start_marker_deletion(
        self: &Arc<Self>,
        name: &NamespaceName,
        incarnations: Vec<u64>,
    ) -> oneshot::Receiver<()> {
        let (lifecycle, name, (reply, receiver)) = (self.clone(), name.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            for _ in 0..UNLIST_RETRY_COUNT {
                let context = lifecycle.create_cleanup_context(&name);
                if lifecycle.catalog.delete_markers(&name, &incarnations, &context).await.is_ok() {
                    let _ = reply.send(());
                    return;
                }
                lifecycle.runtime.sleep(lifecycle.runtime.add_jitter(UNLIST_RETRY_DELAY)).await;
            }
        });
        receiver
    }
}

/// Has the last commit of the namespace's copy.
struct Deletion(Option<CommitId>);

impl PreparedMutation for Deletion {}

#[async_trait]
impl Mutation for Deletion {
    fn is_repeat_refusal(&self, refusal: &EngineError) -> bool {
        matches!(refusal, EngineError::NamespaceNotFound(_))
    }

    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.get_possibly_sealed_contents(&scope.namespace.name)?;
        head.check_writable(&scope.namespace.name)?;
        scope.check_change()?;
        remove_contents(head, scope.now_ms);
        head.record_deletion(self.0);
        Ok(WriteOutcome::default())
    }
}

/// Makes `head` a tombstone.
pub(super) fn remove_contents(head: &mut Head, now_ms: i64) {
    head.remove_segments(now_ms, |_| true);
    head.contents = None;
    head.log.add_garbage(ObjectName::Marker(head.log.incarnation), now_ms);
    // The sweep may have deleted the markers below the upload generation.
    head.log.incarnation = head.log.upload_generation.max(head.log.incarnation + 1);
}
