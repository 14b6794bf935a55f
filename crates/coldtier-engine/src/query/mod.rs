//! The query path: load a head, then run the query's plan on its snapshot.

mod audit;
mod commit_pause;
pub(crate) mod cost;
mod delegation;
mod explain;
pub(crate) mod held_snapshot;
mod hidden_rows;
pub(crate) mod metadata;
mod missing_segments;
pub(crate) mod parsing;
mod recall;
mod restore_points;
mod scatter;
pub(crate) mod worker;

use std::sync::Arc;

use coldtier_index::model::{Filter, IndexError, QueryRequest};
use coldtier_index::query::{self, QueryResponse};
use coldtier_runtime::{BlockingClass, MemoryBudgets, Runtime, Ticket};
use coldtier_storage::{Activity, RequestContext, Storage};
use parking_lot::Mutex;

use self::audit::{AuditState, apply_depth_level};
use self::commit_pause::CommitPauses;
use self::cost::is_expensive;
use self::held_snapshot::ShadowValueCache;
use self::hidden_rows::{HiddenRowCache, bind_hidden_rows};
use self::worker::UnitWorker;
use crate::commit::Committer;
use crate::compaction::Compactor;
use crate::environment::Environment;
use crate::head::StoredHead;
use crate::namespace::Namespace;
use crate::namespace::observer::{MaintenanceEvent, MaintenanceNotifier};
use crate::namespace::registry::Registry;
use crate::retention::Retention;
use crate::snapshot::HeadCache;
use crate::snapshot::segment_reader::SegmentReader;
use crate::snapshot::visibility::VisibleHead;
use crate::{
    ClusterFormat, Consistency, Delegation, EngineConfig, EngineError, NamespaceName, Ownership,
    QueryOutcome, ReadMode, ReadStatistics, Result, ScatteredHead,
};

/// One execution of a query on one head.
struct QueryAttempt {
    stored: Arc<StoredHead>,
    result: Result<QueryResponse>,
    /// The rounds of the attempt, and what its workers have read.
    statistics: ReadStatistics,
}

/// Answers queries and describes namespaces.
pub(crate) struct QueryService {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    storage: Storage,
    maintenance: MaintenanceNotifier,
    head_cache: Arc<HeadCache>,
    segment_reader: Arc<SegmentReader>,
    retention: Arc<Retention>,
    compactor: Arc<Compactor>,
    committer: Arc<Committer>,
    format: Arc<dyn ClusterFormat>,
    memory: MemoryBudgets,
    audit_state: Mutex<AuditState>,
    shadow_values: ShadowValueCache,
    commit_pauses: CommitPauses,
    hidden_rows: Arc<HiddenRowCache>,
}

impl QueryService {
    pub(crate) fn new(
        environment: &Environment,
        head_cache: &Arc<HeadCache>,
        segment_reader: &Arc<SegmentReader>,
        retention: &Arc<Retention>,
        compactor: &Arc<Compactor>,
        committer: &Arc<Committer>,
        unit_worker: &UnitWorker,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            storage: environment.storage.clone(),
            maintenance: environment.maintenance.clone(),
            head_cache: head_cache.clone(),
            segment_reader: segment_reader.clone(),
            retention: retention.clone(),
            compactor: compactor.clone(),
            committer: committer.clone(),
            format: environment.format.clone(),
            memory: environment.memory.clone(),
            audit_state: Mutex::default(),
            shadow_values: ShadowValueCache::new(&environment.runtime),
            commit_pauses: CommitPauses::new(&environment.runtime),
            hidden_rows: unit_worker.hidden_rows.clone(),
        })
    }

    /// Implements [`crate::Engine::query_visible_rows`].
    pub(crate) async fn execute_query(
        self: &Arc<Self>,
        name: &NamespaceName,
        request: QueryRequest,
        visible_rows: Option<&Filter>,
        mut consistency: Consistency,
    ) -> Result<QueryOutcome> {
        let minimum = consistency.min_snapshot_version;
        if let Some(version) = consistency.pinned_version.filter(|&version| version < minimum) {
            return Err(EngineError::InvalidRequest(format!(
                "min_snapshot_version {minimum} is above the pinned snapshot_version {version}"
            )));
        }
        let context = self.head_cache.create_query_context(name);
        let namespace = self.admit_query(name, &context).await?;
        if consistency.pinned_version.is_some()
            && let Some(period) = self.ownership.get_confirmed_period(namespace.slot)
        {
            // A head from before this ownership term may have purged rows, so it must not be pinned.
            let term_age = self.runtime.now() - period.start;
            consistency.max_staleness = consistency.max_staleness.map(|age| age.min(term_age));
        }
        let request = Arc::new(request);
        let mut statistics = ReadStatistics::default();
        loop {
            let started_at = self.runtime.now();
            let (loaded, head_round_trips) =
                self.head_cache.load_head(&namespace, consistency, &context).await?;
            context.counters.record_duration(Activity::HeadWait, self.runtime.now() - started_at);
            let read = |visible| {
                let query = (&request, visible_rows);
                self.query_head(&namespace, visible, query, consistency.pinned_version, &context)
            };
            let attempt = loaded.read_rows(read).await?;
            statistics.add_statistics(attempt.statistics);
            statistics.storage_round_trips += head_round_trips;
            let QueryAttempt { stored, result, .. } = attempt;
            let contents = stored.head.get_contents(name)?;

            let error = match result {
                Ok(response) => {
                    self.compactor.upgrade_after_request(&namespace, &contents.segments);
                    statistics.add_statistics(ReadStatistics::new(0, &context.counters));
                    if statistics.storage_round_trips == 0 {
                        self.start_audit(name, &stored, (&request, visible_rows), false);
                    }
                    return Ok(QueryOutcome {
                        response,
                        snapshot_version: stored.head.log.snapshot_version,
                        schema: contents.schema.clone(),
                        row_count: contents.count_rows(),
                        live_bytes: contents.estimate_live_bytes(),
                        updated_at_ms: contents.updated_at_ms,
                        pinned_replica_count: contents.extension.pinned_replica_count,
                        statistics,
                    });
                }
                Err(error) => error,
            };
            if let EngineError::Index(IndexError::IndexNotReady { attribute }) = &error {
                self.maintenance.send_event(MaintenanceEvent::WorkPending(name));
                let current = namespace.get_cached_head().stored;
                if let Some(version) = consistency.pinned_version
                    && current.head.log.sequence > stored.head.log.sequence
                {
                    if current.head.log.snapshot_version != version {
                        return Err(EngineError::SnapshotLacksIndex(version, attribute.clone()));
                    }
                    self.retention.renew_pin(name, version, current)?;
                    continue;
                }
            }
            if !self.head_cache.reload_if_collected(&namespace, &stored, &error, &context).await? {
                return Err(error);
            }
            if let Some(version) = consistency.pinned_version {
                self.retention.snapshot_pins.remove_pin(name, version);
                if namespace.get_cached_head().stored.head.log.snapshot_version != version {
                    return Err(EngineError::SnapshotExpired(version));
                }
            }
            statistics.storage_round_trips += 1;
        }
    }

    /// Counts a query of namespace `name`, and reserves the memory of its head unless that is cached.
    async fn admit_query(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<Arc<Namespace>> {
        let namespace = self.registry.open_namespace(name);
        namespace.query_rate.lock().add_amount(1.0, self.runtime.now());
        if namespace.get_cached_head().confirmed_at.is_none()
            && let Some(ticket) = Ticket::get_current()
        {
            // A query that is refused must not have read a head.
            let started_at = self.runtime.now();
            ticket.reserve_miss_memory(0).await?;
            context.counters.record_duration(Activity::QueueWait, self.runtime.now() - started_at);
        }
        Ok(namespace)
    }

    /// Runs `query` on `visible`, or on the pinned head with `pinned_version`.
    async fn query_head(
        &self,
        namespace: &Namespace,
        visible: VisibleHead,
        query: (&Arc<QueryRequest>, Option<&Filter>),
        pinned_version: Option<u64>,
        context: &RequestContext,
    ) -> Result<QueryAttempt> {
        let name = &namespace.name;
        let stored = match pinned_version {
            Some(version) => self.retention.load_pin(name, version, visible.clone()).await?,
            None => visible.clone(),
        };
        let mut statistics = ReadStatistics::default();
        let mode = ReadMode::Foreground;
        let result =
            self.run_visible_query(name, &stored, query, mode, context, &mut statistics).await;
        Ok(QueryAttempt { stored, result, statistics })
    }

    /// Like [`Self::run_visible_query`], on all rows.
    async fn run_query(
        &self,
        name: &NamespaceName,
        stored: &Arc<StoredHead>,
        request: &Arc<QueryRequest>,
        mode: ReadMode,
        context: &RequestContext,
        statistics: &mut ReadStatistics,
    ) -> Result<QueryResponse> {
        self.run_visible_query(name, stored, (request, None), mode, context, statistics).await
    }

    /// Runs `request` on the `visible_rows` of `stored`, here or on its workers. It adds to
    /// `statistics` its rounds, and the reads that `context` does not count.
    async fn run_visible_query(
        &self,
        name: &NamespaceName,
        stored: &Arc<StoredHead>,
        (request, visible_rows): (&Arc<QueryRequest>, Option<&Filter>),
        mode: ReadMode,
        context: &RequestContext,
        statistics: &mut ReadStatistics,
    ) -> Result<QueryResponse> {
        let contents = stored.head.get_contents(name)?;
        let mut hidden_rows = None;
        if let Some(visible_rows) = visible_rows {
            let filter = Filter::Not(Box::new(visible_rows.clone()));
            let bind = bind_hidden_rows(&self.runtime, &contents.schema, filter);
            hidden_rows = Some(Box::pin(bind).await?);
        }
        let request = &*apply_depth_level(request, contents.search_depth_level);
        if self.may_scatter(contents, request) {
            let query = self.scatter_query(
                (name, stored),
                (request, &hidden_rows),
                (mode, context.deadline),
                statistics,
            );
            if let Some(response) = Box::pin(query).await? {
                return Ok(response);
            }
        }
        let pool =
            is_expensive(request, contents.count_rows()).then_some(BlockingClass::Foreground);
        let mut executor = self.segment_reader.create_head_executor(name, stored, context, pool);
        executor.set_mode(mode);
        if mode == ReadMode::Foreground {
            let is_owner = self.ownership.get_confirmed_period(name.compute_slot()).is_some();
            self.segment_reader.record_segment_use(&contents.segments, &executor, is_owner);
        }
        let mut _link_guard = None;
        if mode == ReadMode::Foreground
            && let Some(search) = self.find_cold_search(name, contents, request)
        {
            let query = (request, &hidden_rows);
            let delegation =
                self.delegate_query((name, stored), query, search, context.deadline, statistics);
            match Box::pin(delegation).await? {
                Some(Delegation::Answered(response)) => return Ok(response),
                guard => _link_guard = guard,
            }
        }
        let mut visible_snapshot = None;
        if let Some(hidden) = &hidden_rows {
            let snapshot = contents.create_snapshot();
            let search = self.hidden_rows.hide_rows(&snapshot, hidden, &mut executor);
            visible_snapshot = Some(Box::pin(search).await?);
        }
        let create_future = |reader| {
            let snapshot = visible_snapshot.clone().unwrap_or_else(|| contents.create_snapshot());
            let request = request.clone();
            async move { query::execute_query(&snapshot, &reader, &request).await }
        };
        let result = executor.run_restartable_plan(create_future).await;
        statistics.storage_round_trips += executor.round_trip_count;
        result
    }

    /// Implements [`crate::Engine::warm_cache`].
    pub(crate) async fn warm_cache(&self, name: &NamespaceName) -> Result<u64> {
        let stored = self.head_cache.get_current_head(name).await?;
        let segments = &stored.head.get_contents(name)?.segments;
        self.segment_reader.prefetch_segments(name, segments);
        if let Some((rule, client)) = self.segment_reader.select_workers(segments) {
            client.prefetch_units(ScatteredHead::new(name, &stored, rule)).await;
        }
        self.head_cache.start_fence(&self.registry.open_namespace(name));
        Ok(stored.head.log.snapshot_version)
    }
}
