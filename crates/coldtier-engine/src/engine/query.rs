//! Reads rows and metadata.

use std::sync::Arc;
use std::time::Duration;

use coldtier_index::model::{Filter, PatternPermit, QueryRequest, Schema, Value};
use coldtier_index::query::{BoundRequest, HiddenRows};

use crate::query::cost::is_binding_expensive;
use crate::query::parsing::{create_cancellation_check, run_parser};
use crate::{
    Consistency, Engine, EngineError, HeldSnapshot, NamespaceMetadata, NamespaceName, QueryOutcome,
    ReadStatistics, RecallRequest, RecallSample, Result, ScatteredHead, UnitWorker,
};

impl Engine {
    /// Runs the query and describes each round of its plan, before ranges are merged into requests.
    /// Also returns the snapshot version.
    pub async fn explain_query(
        &self,
        name: &NamespaceName,
        request: QueryRequest,
    ) -> Result<(String, u64)> {
        self.query_service.explain_query(name, request).await
    }

    /// Like [`Self::get_metadata`], and marks the segments that the store lacks.
    pub async fn get_verified_metadata(&self, name: &NamespaceName) -> Result<NamespaceMetadata> {
        self.query_service.get_verified_metadata(name).await
    }

    /// Describes the current state of namespace `name`, from its head alone.
    pub async fn get_metadata(&self, name: &NamespaceName) -> Result<NamespaceMetadata> {
        self.query_service.get_metadata(name).await
    }

    /// Pins and describes the current snapshot of namespace `name`. Queries select it with
    /// [`Consistency::pinned_version`](crate::Consistency::pinned_version).
    pub async fn pin_snapshot(&self, name: &NamespaceName) -> Result<NamespaceMetadata> {
        self.query_service.pin_snapshot(name).await
    }

    /// Answers a query. It is correct on any node, and free of storage requests only on the owner.
    pub async fn execute_query(
        &self,
        name: &NamespaceName,
        request: QueryRequest,
        consistency: Consistency,
    ) -> Result<QueryOutcome> {
        self.query_visible_rows(name, request, None, consistency).await
    }

    /// Like [`Self::execute_query`], as if the rows that fail `visible_rows` were deleted.
    pub async fn query_visible_rows(
        &self,
        name: &NamespaceName,
        request: QueryRequest,
        visible_rows: Option<&Filter>,
        consistency: Consistency,
    ) -> Result<QueryOutcome> {
        self.query_service.execute_query(name, request, visible_rows, consistency).await
    }

    /// Runs `parse` on the pool if it `is_expensive`, or if one of its patterns needs that.
    pub async fn run_parser<T: Send + 'static>(
        &self,
        is_expensive: bool,
        parse: impl Fn(&PatternPermit) -> T + Send + 'static,
    ) -> T {
        run_parser(&self.environment.runtime, is_expensive, parse).await
    }

    /// Binds `request` to `schema`. Dropping the future stops that after the current subquery.
    pub async fn bind_request(
        &self,
        schema: Arc<Schema>,
        request: Arc<QueryRequest>,
    ) -> Result<BoundRequest> {
        let (_caller, check_cancellation) = create_cancellation_check();
        let is_expensive = is_binding_expensive(&request);
        let bind =
            move |permit: &_| BoundRequest::bind(&schema, &request, permit, &check_cancellation);
        Ok(run_parser(&self.environment.runtime, is_expensive, bind).await?)
    }

    /// Binds the `filter` of the rows of `held` that a query must treat as deleted.
    pub async fn bind_hidden_rows(
        &self,
        held: &HeldSnapshot,
        filter: Filter,
    ) -> Result<HiddenRows> {
        self.query_service.bind_hidden_rows(held, filter).await
    }

    /// Loads the snapshot of namespace `name` for a query of several namespaces. Unless that
    /// `expects_reuse`, its segments are loaded whole only after further queries.
    pub async fn hold_snapshot(
        &self,
        name: &NamespaceName,
        consistency: Consistency,
        expects_reuse: bool,
    ) -> Result<(HeldSnapshot, ReadStatistics)> {
        self.query_service.hold_snapshot(name, consistency, expects_reuse).await
    }

    /// Binds `request` to `held`, and divides that into units.
    pub async fn bind_held_query(
        &self,
        held: &HeldSnapshot,
        request: QueryRequest,
    ) -> Result<(ScatteredHead, BoundRequest)> {
        self.query_service.bind_held_query(held, request).await
    }

    /// Reports whether a query of `held` that has failed with `error` may succeed on a newer snapshot.
    pub async fn recover_held_query(
        &self,
        held: &HeldSnapshot,
        error: &EngineError,
    ) -> Result<bool> {
        self.query_service.recover_held_query(held, error).await
    }

    /// Returns the distinct values of `attribute` in the overlay `held`, and adds its reads to
    /// `statistics`.
    pub async fn read_shadow_values(
        &self,
        held: &HeldSnapshot,
        attribute: &str,
        filter: Option<&Filter>,
        statistics: &mut ReadStatistics,
    ) -> Result<Arc<[Value]>> {
        self.query_service.read_shadow_values(held, (attribute, filter), statistics).await
    }

    /// Waits until this node starts no commit of namespace `name` for about `duration`. Returns a snapshot
    /// version that has been committed.
    pub async fn pause_commits(&self, name: &NamespaceName, duration: Duration) -> u64 {
        self.query_service.pause_commits(name, duration).await
    }

    /// Returns the component that runs the tasks of scattered queries.
    pub fn get_unit_worker(&self) -> &Arc<UnitWorker> {
        &self.unit_worker
    }

    /// Reads the head, and starts to fence it and to prefetch the segments. Returns its snapshot version.
    pub async fn warm_cache(&self, name: &NamespaceName) -> Result<u64> {
        self.query_service.warm_cache(name).await
    }

    /// Runs the request's query, or samples of the stored vectors, in both ways. It fails if
    /// that compares no row. Also returns the snapshot version.
    pub async fn measure_recall(
        &self,
        name: &NamespaceName,
        request: RecallRequest,
    ) -> Result<(Vec<RecallSample>, u64)> {
        self.query_service.measure_recall(name, request).await
    }
}
