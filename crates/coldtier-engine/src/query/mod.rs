//! The query path: load a head, then run the query's plan on its snapshot.

pub(crate) mod cost;
mod explain;
pub(crate) mod metadata;
mod recall;

use std::sync::Arc;

use coldtier_index::model::{IndexError, QueryRequest};
use coldtier_index::query;
use coldtier_runtime::{BlockingClass, Ticket};

use crate::query::cost::is_expensive;
use crate::{
    Consistency, Engine, EngineError, NamespaceName, QueryOutcome, ReadStatistics, Result,
};

impl Engine {
    /// Answers a query. It is correct on any node, and free of storage requests only on the owner.
    pub async fn execute_query(
        self: &Arc<Self>,
        name: &NamespaceName,
        request: QueryRequest,
        mut consistency: Consistency,
    ) -> Result<QueryOutcome> {
        let minimum = consistency.min_snapshot_version;
        if let Some(version) = consistency.pinned_version.filter(|&version| version < minimum) {
            return Err(EngineError::InvalidRequest(format!(
                "min_snapshot_version {minimum} is above the pinned snapshot_version {version}"
            )));
        }
        let namespace = self.registry.open_namespace(name);
        let context = self.create_query_context(name);
        namespace.query_rate.lock().add_amount(1.0, self.runtime.now());
        if namespace.get_cached_head().confirmed_at.is_none()
            && let Some(ticket) = Ticket::get_current()
        {
            // A query that is refused must not have read a head.
            ticket.reserve_miss_memory(0).await?;
        }
        if consistency.pinned_version.is_some()
            && let Some(period) = self.ownership.get_confirmed_period(namespace.slot)
        {
            // A head from before this tenure may have purged rows, so it must not be pinned.
            let tenure_age = self.runtime.now() - period.start;
            consistency.max_staleness = consistency.max_staleness.map(|age| age.min(tenure_age));
        }
        let request = Arc::new(request);
        let mut storage_round_trips = 0;
        loop {
            let mut loaded = self.load_head(&namespace, consistency, &context).await?;
            if let Some(version) = consistency.pinned_version
                && loaded.stored.head.contents.is_some()
            {
                loaded.stored = self.renew_pin(name, version, loaded.stored)?;
            }
            let wait_until_visible = || async {
                if consistency.max_staleness.is_none() {
                    self.wait_until_visible(&namespace, &loaded.stored).await;
                }
            };
            if loaded.stored.head.contents.is_none() {
                wait_until_visible().await;
            }
            let contents = loaded.stored.head.get_contents(name)?;
            let row_count = contents.count_rows();
            let pool = is_expensive(&request, row_count).then_some(BlockingClass::Foreground);
            let mut executor = self.create_head_executor(name, &loaded.stored, &context, pool);
            self.record_segment_use(&namespace, &contents.segments, &executor);
            let create_future = |reader| {
                let (snapshot, request) = (contents.create_snapshot(), request.clone());
                async move { query::execute_query(&snapshot, &reader, &request).await }
            };
            let result = executor.run_restartable_plan(create_future).await;
            wait_until_visible().await;
            storage_round_trips += loaded.round_trip_count + executor.round_trip_count;

            let error = match result {
                Ok(response) => {
                    self.upgrade_after_query(&namespace, &contents.segments);
                    return Ok(QueryOutcome {
                        response,
                        snapshot_version: loaded.stored.head.log.snapshot_version,
                        schema: contents.schema.clone(),
                        row_count,
                        updated_at_ms: contents.updated_at_ms,
                        statistics: ReadStatistics::new(storage_round_trips, &context.counters),
                    });
                }
                Err(error) => error,
            };
            if let EngineError::Index(IndexError::IndexNotReady { attribute }) = &error {
                self.resume_maintenance(name);
                let current = namespace.get_cached_head().stored;
                if let Some(version) = consistency.pinned_version
                    && current.head.log.sequence > loaded.stored.head.log.sequence
                {
                    if current.head.log.snapshot_version != version {
                        return Err(EngineError::SnapshotLacksIndex(version, attribute.clone()));
                    }
                    self.renew_pin(name, version, current)?;
                    continue;
                }
            }
            if !self.reload_if_collected(&namespace, &loaded.stored, &error, &context).await? {
                return Err(error);
            }
            if let Some(version) = consistency.pinned_version {
                self.snapshot_pins.remove_pin(name, version);
                if namespace.get_cached_head().stored.head.log.snapshot_version != version {
                    return Err(EngineError::SnapshotExpired(version));
                }
            }
            storage_round_trips += 1;
        }
    }

    /// Reads the head, and starts to fence it and to prefetch the segments. Returns its snapshot version.
    pub async fn warm_cache(self: &Arc<Self>, name: &NamespaceName) -> Result<u64> {
        let stored = self.get_current_head(name).await?;
        self.prefetch_segments(name, &stored.head.get_contents(name)?.segments);
        self.start_fence(&self.registry.open_namespace(name));
        Ok(stored.head.log.snapshot_version)
    }
}
