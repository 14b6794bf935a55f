//! Mutations of a whole namespace: deletion, copy, branch, restore and settings.

mod added_bytes;
mod async_copy;
mod backup_import;
mod backup_overwrite;
mod backup_restore;
mod backup_selection;
mod branch;
pub(crate) mod clone;
mod copy;
mod copy_queue;
mod damaged_head;
mod deletion;
mod lost_copy;
mod restore;

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::Runtime;
use coldtier_storage::{ObjectCopier, RequestClass, RequestContext, Storage};
use futures::future::ready;

use self::async_copy::CopyTable;
pub use self::async_copy::{CopyOperation, CopyState};
use self::copy_queue::CopyQueue;
use crate::build::SegmentWriter;
use crate::catalog::Catalog;
use crate::commit::{CommitScope, Committer, HeadRewrite, Mutation, PreparedMutation};
use crate::context::create_context;
use crate::environment::Environment;
use crate::error::CommitResult;
use crate::gc::Collector;
use crate::head::Head;
use crate::key_ring::{KeyRing, NamespaceKey};
use crate::namespace::Namespace;
use crate::namespace::registry::Registry;
use crate::retention::Retention;
use crate::snapshot::HeadCache;
use crate::{
    EngineConfig, EngineError, MetadataChange, NamespaceName, Ownership, Result, WriteOptions,
    WriteOutcome,
};

/// Deletes, copies and branches namespaces.
pub(crate) struct Lifecycle {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    storage: Storage,
    copier: ObjectCopier,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    key_ring: Arc<KeyRing>,
    catalog: Arc<Catalog>,
    head_cache: Arc<HeadCache>,
    segment_writer: Arc<SegmentWriter>,
    committer: Arc<Committer>,
    retention: Arc<Retention>,
    collector: Arc<Collector>,
    copy_queue: CopyQueue,
    copy_tasks: CopyTable,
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
            key_ring: environment.key_ring.clone(),
            catalog: catalog.clone(),
            head_cache: head_cache.clone(),
            segment_writer: segment_writer.clone(),
            committer: committer.clone(),
            retention: retention.clone(),
            collector: collector.clone(),
            copy_queue: CopyQueue::new(&environment.memory),
            copy_tasks: CopyTable::default(),
        })
    }

    /// Implements [`crate::Engine::update_metadata`].
    pub(crate) async fn update_metadata(
        &self,
        name: &NamespaceName,
        change: MetadataChange,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        if change.pinned_replica_count.is_some_and(|count| count > 0) {
            self.committer.require_version(FormatVersion::V4, "pinning")?;
        }
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let new_key = match &change.encryption {
            Some(tenant_key) => Some(self.key_ring.create_key(tenant_key).await),
            None => None,
        };
        let prepare = |_| ready(Ok(MetadataUpdate(change.clone(), new_key.clone())));
        self.committer.commit_write(&namespace, &options, &context, prepare).await
    }

    /// Implements [`crate::Engine::refuse_write`].
    pub(crate) async fn refuse_write(
        &self,
        name: &NamespaceName,
        error: EngineError,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let prepare = |_| ready(Ok(Refusal(error.clone())));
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

struct Refusal(EngineError);

impl PreparedMutation for Refusal {}

#[async_trait]
impl Mutation for Refusal {
    async fn apply(&self, _: &CommitScope<'_>, _: &mut Head) -> CommitResult<WriteOutcome> {
        Err(self.0.clone().into())
    }
}

/// A change and its new key. The commit returns the error of that, unless it finds a receipt.
struct MetadataUpdate(MetadataChange, Option<Result<NamespaceKey>>);

impl PreparedMutation for MetadataUpdate {}

#[async_trait]
impl Mutation for MetadataUpdate {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let (Self(change, new_key), name) = (self, &scope.namespace.name);
        // Without its key, a read-only namespace must still become deletable.
        let mut contents = head.get_possibly_sealed_contents(name)?.clone();
        if let Some(new_key) = new_key {
            head.check_key()?;
            if contents.encryption.is_none() {
                let message = format!("namespace '{name}' has no encryption to change");
                return Err(EngineError::InvalidRequest(message).into());
            }
            if contents.schema.encryption != change.encryption {
                scope.check_change()?;
            }
            contents.set_key(new_key.clone()?);
        }
        let current = (contents.read_only, contents.extension.pinned_replica_count);
        let new = (
            change.read_only.unwrap_or(current.0),
            change.pinned_replica_count.unwrap_or(current.1),
        );
        if new != current {
            scope.check_change()?;
        }
        (contents.read_only, contents.extension.pinned_replica_count) = new;
        head.contents = Some(contents);
        if new_key.is_some() {
            let rotated_at_ms = &mut head.log.extension_v5.key_rotated_at_ms;
            *rotated_at_ms = scope.now_ms.max(*rotated_at_ms + 1);
        }
        Ok(WriteOutcome::default())
    }
}
