//! Mutations of a whole namespace: deletion, copy, branch and the read-only flag.

mod branch;
mod clone;
mod copy;
mod damaged_head;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{join, ready};
use tokio::sync::oneshot;

use crate::commit::{CommitResult, CommitScope, HeadRewrite, Mutation, PreparedMutation};
use crate::engine::create_context;
use crate::head::{Contents, Head, ObjectName};
use crate::maintenance::branch_references::is_damaged_head;
use crate::namespace::Namespace;
use crate::{Engine, EngineError, NamespaceName, Result, WriteOptions, WriteOutcome};

/// The retries of a marker's deletion last about until the garbage collection, which continues them.
const UNLIST_RETRY_COUNT: u32 = 150;
const UNLIST_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Engine {
    /// Replaces the namespace by a tombstone. Its objects are deleted after the grace period.
    pub async fn delete_namespace(
        self: &Arc<Self>,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let deletion = self.commit_write(&namespace, &options, &context, |_| ready(Ok(Deletion)));
        let (result, listed) = join(deletion, self.list_markers(name, &context)).await;
        let result = match result {
            Err(error) if is_damaged_head(&error) => {
                Box::pin(self.delete_damaged_namespace(&namespace, error, &options, &context)).await
            }
            result => result,
        };
        if matches!(result, Ok(_) | Err(EngineError::NamespaceNotFound(_))) {
            let keys =
                self.unlist_namespace(&namespace, listed.unwrap_or_default(), &context).await;
            if !keys.is_empty() {
                self.retry_marker_deletion(name, keys, &context).await?;
            }
        }
        result
    }

    /// Deletes the markers `keys` in a task that outlasts the deadline of `context`.
    async fn retry_marker_deletion(
        self: &Arc<Self>,
        name: &NamespaceName,
        keys: Vec<String>,
        context: &RequestContext,
    ) -> Result<()> {
        let (engine, name, (reply, receiver)) = (self.clone(), name.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            for _ in 0..UNLIST_RETRY_COUNT {
                let context = engine.create_cleanup_context(&name);
                if engine.delete_objects(keys.clone(), &context).await.is_ok() {
                    let _ = reply.send(());
                    return;
                }
                engine.runtime.sleep(engine.runtime.add_jitter(UNLIST_RETRY_DELAY)).await;
            }
        });
        match self.runtime.run_until(context.deadline, receiver).await {
            Ok(Ok(())) => Ok(()),
            _ => Err(EngineError::UnknownOutcome(
                "the namespace is deleted, but storage may still list it".into(),
            )),
        }
    }

    /// Deletes the markers of an absent namespace: those in its garbage, and the listed
    /// `incarnations`. Any others are left to the sweep. After a failure, it returns the keys of
    /// those that belong to past incarnations.
    async fn unlist_namespace(
        self: &Arc<Self>,
        namespace: &Namespace,
        mut incarnations: BTreeSet<u64>,
        context: &RequestContext,
    ) -> Vec<String> {
        let (name, head) = (&namespace.name, &namespace.get_cached_head().stored.head);
        incarnations.extend(head.log.garbage.iter().filter_map(|garbage| match garbage.object {
            ObjectName::Marker(incarnation) => Some(incarnation),
            _ => None,
        }));
        let result = self.delete_orphaned_markers(name, head, incarnations.clone(), context).await;
        let Err(error) = result else { return Vec::new() };
        tracing::warn!(namespace = %name, %error, "cannot delete the listing markers");
        let past_incarnations = incarnations.range(..head.log.incarnation);
        past_incarnations
            .map(|&incarnation| ObjectName::Marker(incarnation).get_key(name))
            .collect()
    }

    /// Makes the namespace refuse or accept writes.
    pub async fn set_read_only(
        self: &Arc<Self>,
        name: &NamespaceName,
        read_only: bool,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let prepare = |_| ready(Ok(ReadOnlyChange { read_only }));
        self.commit_write(&namespace, &options, &context, prepare).await
    }

    /// Tries to commit a tombstone if `head` is absent.
    async fn store_first_tombstone(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        head: &Head,
        context: &RequestContext,
    ) {
        if head.log.sequence == 0 {
            let commit = self.commit(namespace, Arc::new(HeadRewrite), None);
            let _ = self.runtime.run_until(context.deadline, commit).await;
        }
    }

    /// Stores the listing marker that a mutation needs before it may create the namespace.
    pub(crate) async fn store_marker(
        &self,
        name: &NamespaceName,
        head: &Head,
        context: &RequestContext,
    ) -> Result<()> {
        if head.contents.is_none() {
            let key = ObjectName::Marker(head.log.incarnation).get_key(name);
            // A concurrent first write may have confirmed the marker.
            self.storage.put_if_absent(&key, Bytes::new(), context).await?;
        }
        Ok(())
    }
}

pub(crate) fn check_writable(name: &NamespaceName, head: &Head) -> Result<()> {
    match &head.contents {
        Some(contents) if contents.read_only => Err(EngineError::ReadOnly(name.clone())),
        _ => Ok(()),
    }
}

struct Deletion;

impl PreparedMutation for Deletion {}

#[async_trait]
impl Mutation for Deletion {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.get_contents(&scope.namespace.name)?;
        check_writable(&scope.namespace.name, head)?;
        scope.check_change()?;
        head.remove_segments(scope.now_ms, |_| true);
        head.contents = None;
        head.log.add_garbage(ObjectName::Marker(head.log.incarnation), scope.now_ms);
        head.log.incarnation += 1;
        Ok(WriteOutcome::default())
    }
}

struct ReadOnlyChange {
    read_only: bool,
}

impl PreparedMutation for ReadOnlyChange {}

#[async_trait]
impl Mutation for ReadOnlyChange {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let contents = head.get_contents(&scope.namespace.name)?.clone();
        if contents.read_only != self.read_only {
            scope.check_change()?;
        }
        head.contents = Some(Contents { read_only: self.read_only, ..contents });
        Ok(WriteOutcome::default())
    }
}
