//! Mutations of a whole namespace: deletion, copy, branch, restore and the read-only flag.

mod backup_restore;
mod branch;
pub(crate) mod clone;
mod copy;
mod copy_queue;
mod damaged_head;
mod deletion;
mod restore;

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_runtime::Runtime;
use coldtier_storage::{ObjectCopier, RequestClass, RequestContext, Storage};
use futures::future::ready;

use self::copy_queue::CopyQueue;
use crate::build::SegmentWriter;
use crate::catalog::Catalog;
use crate::commit::{CommitScope, Committer, HeadRewrite, Mutation, PreparedMutation};
use crate::context::create_context;
use crate::environment::Environment;
use crate::error::CommitResult;
use crate::gc::Collector;
use crate::head::{Contents, Head};
use crate::namespace::Namespace;
use crate::namespace::registry::Registry;
use crate::retention::Retention;
use crate::snapshot::HeadCache;
use crate::{EngineConfig, NamespaceName, Ownership, Result, WriteOptions, WriteOutcome};

/// Deletes, copies and branches namespaces.
pub(crate) struct Lifecycle {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    storage: Storage,
    copier: ObjectCopier,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    catalog: Arc<Catalog>,
    head_cache: Arc<HeadCache>,
    segment_writer: Arc<SegmentWriter>,
    committer: Arc<Committer>,
    retention: Arc<Retention>,
    collector: Arc<Collector>,
    copy_queue: CopyQueue,
}

impl Lifecycle {
    pub(crate) fn new(
        environment: &Environment,
        catalog: &Arc<Catalog>,
        head_cache: &Arc<HeadCache>,
        segment_writer: &Arc<SegmentWriter>,
        committer: &Arc<Committer>,
        retention: &Arc<Retention>,
        collector: &Arc<Collector>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            storage: environment.storage.clone(),
            copier: ObjectCopier::new(environment.storage.clone(), &environment.memory),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            catalog: catalog.clone(),
            head_cache: head_cache.clone(),
            segment_writer: segment_writer.clone(),
            committer: committer.clone(),
            retention: retention.clone(),
            collector: collector.clone(),
            copy_queue: CopyQueue::new(&environment.memory),
        })
    }

    /// Implements [`crate::Engine::set_read_only`].
    pub(crate) async fn set_read_only(
        &self,
        name: &NamespaceName,
        read_only: bool,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let prepare = |_| ready(Ok(ReadOnlyChange { read_only }));
        self.committer.commit_write(&namespace, &options, &context, prepare).await
    }

    /// Tries to commit a tombstone if `head` is absent.
    async fn store_first_tombstone(
        &self,
        namespace: &Arc<Namespace>,
        head: &Head,
        context: &RequestContext,
    ) {
        if head.log.sequence == 0 {
            let commit = self.committer.commit_mutation(namespace, Arc::new(HeadRewrite), None);
            let _ = self.runtime.run_until(context.deadline, commit).await;
        }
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
