//! Mutations of a whole namespace: deletion, copy, branch and the read-only flag.

mod branch;
mod clone;
mod copy;
pub(crate) mod copy_queue;
mod damaged_head;
mod deletion;

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::ready;

use crate::commit::{CommitResult, CommitScope, HeadRewrite, Mutation, PreparedMutation};
use crate::engine::create_context;
use crate::head::{Contents, Head};
use crate::namespace::Namespace;
use crate::{Engine, EngineError, NamespaceName, Result, WriteOptions, WriteOutcome};

impl Engine {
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
}

pub(crate) fn check_writable(name: &NamespaceName, head: &Head) -> Result<()> {
    match &head.contents {
        Some(contents) if contents.read_only => Err(EngineError::ReadOnly(name.clone())),
        _ => Ok(()),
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
