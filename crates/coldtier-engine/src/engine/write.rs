//! Writes rows, and mutates whole namespaces.

use bytes::Bytes;
use coldtier_index::model::WriteRequest;

use crate::lifecycle::clone::DestinationRule;
use crate::{
    CloneMode, CopyOperation, CopyState, DelegatedWrite, Engine, EngineError, MetadataChange,
    NamespaceName, Preparation, Result, WriteOptions, WriteOutcome,
};

impl Engine {
    /// Applies `request` atomically, and returns once it is durable and visible.
    pub async fn write_rows(
        &self,
        name: &NamespaceName,
        request: WriteRequest,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        self.writer.write_rows(name, request, options).await
    }

    /// Like [`Self::write_rows`], but frees `request` and drops `reservation` as soon as possible.
    /// Returns `None` if the write was not applied and must be attempted with
    /// [`Preparation::Serial`]: after a concurrent schema change, deletion or sweep, or to confirm
    /// that it is invalid.
    pub async fn attempt_write(
        &self,
        name: &NamespaceName,
        request: WriteRequest,
        options: &WriteOptions,
        preparation: Preparation,
        reservation: impl Send + 'static,
    ) -> Result<Option<WriteOutcome>> {
        self.writer.attempt_write(name, request, options, preparation, reservation).await
    }

    /// Lets another node parse the `body` of a bulk write and build its upserts, if that relieves this
    /// one, and commits the result. It calls `on_accepted` once a node has accepted that job.
    pub async fn attempt_delegated_write(
        &self,
        name: &NamespaceName,
        body: &Bytes,
        options: &WriteOptions,
        on_accepted: impl FnOnce(),
    ) -> Result<DelegatedWrite> {
        self.writer.attempt_delegated_write(name, body, options, on_accepted).await
    }

    /// Waits until the unknown write set of the write with `options` blocks a later write, and then
    /// computes it from the result of `parse`. Poll it concurrently with the write. The write set
    /// stays unknown after an error, or if `parse` returns `None`.
    pub async fn compute_write_set_on_demand(
        &self,
        name: &NamespaceName,
        options: &WriteOptions,
        parse: impl FnOnce() -> Option<WriteRequest> + Send + 'static,
    ) -> Result<()> {
        self.committer.compute_write_set_on_demand(name, options, parse).await
    }

    /// Runs a `step` of the write with `options` that commits nothing. It fails soon after namespace
    /// `name` has moved, so that the write reaches the next owner before newer ones commit there.
    pub async fn run_until_moved<F: Future>(
        &self,
        name: &NamespaceName,
        options: &WriteOptions,
        step: F,
    ) -> Result<F::Output> {
        self.committer.run_until_moved(name, options, step).await
    }

    /// Gives the empty `destination` the current snapshot of `source`. The deadline of a copy is
    /// extended by the size of `source`, and by its wait for other copies.
    pub async fn clone_namespace(
        &self,
        source: &NamespaceName,
        destination: &NamespaceName,
        mode: CloneMode,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let operation = (mode, DestinationRule::RequireEmpty);
        self.lifecycle.clone_namespace(source, destination, operation, options, None).await
    }

    /// Like [`Self::clone_namespace`], in one commit that also removes the rows and the schema of
    /// `destination`. Those become a restore point.
    pub async fn replace_namespace(
        &self,
        source: &NamespaceName,
        destination: &NamespaceName,
        mode: CloneMode,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        if source == destination {
            return Err(EngineError::InvalidRequest(format!(
                "namespace '{source}' cannot replace itself; use the route restore for an earlier snapshot"
            )));
        }
        let operation = (mode, DestinationRule::Replace);
        self.lifecycle.clone_namespace(source, destination, operation, options, None).await
    }

    /// Starts a copy of `source` into the empty `destination`, which this node owns. A `refusal` is
    /// treated as by [`Self::refuse_write`].
    pub async fn start_copy(
        &self,
        source: NamespaceName,
        destination: &NamespaceName,
        refusal: Option<EngineError>,
        options: WriteOptions,
    ) -> Result<CopyOperation> {
        self.lifecycle.start_copy(source, destination, refusal, options).await
    }

    /// Returns the state of `operation`. It resumes a copy that an earlier owner did not finish.
    pub async fn poll_copy(
        &self,
        destination: &NamespaceName,
        operation: &CopyOperation,
    ) -> Result<CopyState> {
        self.lifecycle.poll_copy(destination, operation).await
    }

    /// Replaces the namespace by a tombstone. Its objects are deleted after the grace period.
    pub async fn delete_namespace(
        &self,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        self.lifecycle.delete_namespace(self.backup.as_deref(), name, options).await
    }

    /// Makes the namespace refuse or accept writes.
    pub async fn set_read_only(
        &self,
        name: &NamespaceName,
        read_only: bool,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let change = MetadataChange { read_only: Some(read_only), ..MetadataChange::default() };
        self.update_metadata(name, change, options).await
    }

    /// Fails the write with `options` by `error`, unless an earlier attempt of it was or may have
    /// been applied.
    pub async fn refuse_write(
        &self,
        name: &NamespaceName,
        error: EngineError,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        self.lifecycle.refuse_write(name, error, options).await
    }

    /// Changes the settings of an existing namespace.
    pub async fn update_metadata(
        &self,
        name: &NamespaceName,
        change: MetadataChange,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        self.lifecycle.update_metadata(name, change, options).await
    }
}
