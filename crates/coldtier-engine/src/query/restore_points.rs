//! Queries an earlier snapshot.

use std::sync::Arc;

use coldtier_index::model::{IndexError, QueryRequest};

use super::QueryService;
use crate::{
    EngineError, NamespaceName, QueryOutcome, ReadMode, ReadStatistics, Result, SnapshotSelector,
};

impl QueryService {
    /// Implements [`crate::Engine::query_restore_point`].
    pub(crate) async fn query_restore_point(
        self: &Arc<Self>,
        name: &NamespaceName,
        request: QueryRequest,
        selector: SnapshotSelector,
    ) -> Result<QueryOutcome> {
        let namespace = self.registry.open_namespace(name);
        let (request, context) = (Arc::new(request), self.head_cache.create_query_context(name));
        let mut statistics = ReadStatistics::default();
        loop {
            let current = self.head_cache.get_current_head(name).await?;
            let stored = self.retention.read_snapshot(name, &current, selector, &context).await?;
            statistics.storage_round_trips += u64::from(!Arc::ptr_eq(&stored, &current));
            let (snapshot_version, mode) = (stored.head.log.snapshot_version, ReadMode::Foreground);
            let query = self.run_query(name, &stored, &request, mode, &context, &mut statistics);
            let error = match query.await {
                Ok(response) => {
                    let contents = stored.head.get_contents(name)?;
                    statistics.add_statistics(ReadStatistics::new(0, &context.counters));
                    // The snapshot's record may have taken a round although its segments are cached.
                    self.start_audit(name, &stored, (&request, None), false);
                    return Ok(QueryOutcome {
                        response,
                        snapshot_version,
                        schema: contents.schema.clone(),
                        row_count: contents.count_rows(),
                        live_bytes: contents.estimate_live_bytes(),
                        updated_at_ms: contents.updated_at_ms,
                        pinned_replica_count: contents.extension.pinned_replica_count,
                        statistics,
                    });
                }
                Err(EngineError::Index(IndexError::IndexNotReady { attribute }))
                    if !Arc::ptr_eq(&stored, &current) =>
                {
                    return Err(EngineError::InvalidRequest(format!(
                        "snapshot_version {snapshot_version} predates the index of attribute \
                         {attribute:?}; query a branch of it"
                    )));
                }
                Err(error) => error,
            };
            if !self.head_cache.reload_if_collected(&namespace, &current, &error, &context).await? {
                return Err(error);
            }
        }
    }
}
