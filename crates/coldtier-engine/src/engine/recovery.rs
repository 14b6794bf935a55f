//! Restore points and backups.

use coldtier_index::model::QueryRequest;

use crate::head::Log;
use crate::{
    Engine, NamespaceName, QueryOutcome, RestorePointList, Result, SnapshotSelector, WriteOptions,
    WriteOutcome,
};

impl Engine {
    /// Describes the restore points of namespace `name`, which may be deleted.
    pub async fn list_restore_points(&self, name: &NamespaceName) -> Result<RestorePointList> {
        self.retention.list_restore_points(name).await
    }

    /// Answers a query from the snapshot that `selector` names.
    pub async fn query_restore_point(
        &self,
        name: &NamespaceName,
        request: QueryRequest,
        selector: SnapshotSelector,
    ) -> Result<QueryOutcome> {
        self.query_service.query_restore_point(name, request, selector).await
    }

    /// Atomically gives namespace `name`, which may be deleted, the rows and the schema of the
    /// snapshot that `selector` names.
    pub async fn restore_namespace(
        &self,
        name: &NamespaceName,
        selector: SnapshotSelector,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        self.lifecycle.restore_namespace(name, selector, options).await
    }

    /// Reports whether a purge can remove data that would otherwise be recoverable.
    pub fn keeps_deleted_data(&self) -> bool {
        self.committer.creates_restore_points(&Log::default())
    }
}
