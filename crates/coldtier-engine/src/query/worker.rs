//! Runs the tasks of scattered queries. A worker needs no head and no lease.
//!
//! It keeps two things between tasks, and is correct without either: the units that coordinators have
//! described, and the sessions whose next task is about to arrive.

use std::sync::Arc;
use std::time::Duration;

use coldtier_index::plan::Plan;
use coldtier_index::query::{BoundRequest, HiddenRows, Task, TaskOutput, UnitSession};
use coldtier_runtime::{BlockingClass, ExpiringMap, Overloaded, Ticket};
use coldtier_storage::{BlockCache, LoadPolicy, RequestContext};

use super::cost::is_expensive;
use super::hidden_rows::HiddenRowCache;
use crate::environment::Environment;
use crate::head::HeadSegment;
use crate::snapshot::HeadCache;
use crate::snapshot::executor::ReadWindow;
use crate::snapshot::segment_reader::SegmentReader;
use crate::unit::{KnownUnits, Unit};
use crate::{
    NamespaceName, ReadMode, ReadStatistics, Result, ScanPart, UnitObject, UnitReference,
    UnknownUnit,
};

/// Exceeds the difference between the fastest and the slowest unit of a cold query.
const SESSION_LIFETIME: Duration = Duration::from_secs(1);

/// Sessions hold no reservation, so no task waits for one. Their bytes are mostly the cache's own.
/// A unit that loses its session repeats its search, whose codes can have 40 MB.
const SESSION_CAPACITY_BYTES_MIN: u64 = 32 << 20;
const SESSION_CAPACITY_DIVISOR: u64 = 16;
const SESSION_OVERHEAD_BYTES: u64 = 64 << 10;

/// The reads in flight for a tenant's queries of many namespaces. They fill a link of 200 MB/s, and
/// delay the reads of others by half a round trip.
const READ_WINDOW_BYTES: u32 = 24 << 20;
const READ_WINDOW_LIFETIME: Duration = Duration::from_secs(10);
const READ_WINDOW_COUNT_MAX: u64 = 1024;

/// One task of one query.
#[derive(Clone)]
pub struct UnitTask {
    /// The unit.
    pub unit: Arc<Unit>,
    /// The rows of `unit` to search, unless that is all of them.
    pub part: Option<ScanPart>,
    /// Random bits that identify the query.
    pub query_id: u128,
    /// The request, which is bound to the unit's schema.
    pub request: Arc<BoundRequest>,
    /// The memory of `request`.
    pub request_bytes: u64,
    /// The task.
    pub task: Task,
    /// Whether a client waits for it.
    pub mode: ReadMode,
    /// What this node is to the unit.
    pub role: WorkerRole,
}

/// What a node is to the unit of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum WorkerRole {
    /// It should load the unit's objects.
    Holder,
    /// It scans one part or stands in for the holders, and caches only what it reads.
    Helper,
    /// Likewise, and it fails with [`EngineError::NotCached`](crate::EngineError) instead of reading
    /// storage.
    OptionalHelper,
    /// Like a helper, for one of the many namespaces of a query. Those share a tenant's read window.
    UnionPart,
}

/// The query, the first segment of the unit, the part and the subquery.
type SessionKey = (u128, u128, Option<ScanPart>, usize);

/// Searches units on this node, and loads their objects.
pub struct UnitWorker {
    block_cache: BlockCache,
    head_cache: Arc<HeadCache>,
    segment_reader: Arc<SegmentReader>,
    known_units: KnownUnits,
    pub(super) hidden_rows: Arc<HiddenRowCache>,
    /// By tenant.
    read_windows: ExpiringMap<u64, ReadWindow>,
    sessions: ExpiringMap<SessionKey, UnitSession>,
    session_capacity_bytes: u64,
}

impl UnitWorker {
    pub(crate) fn new(
        environment: &Environment,
        head_cache: &Arc<HeadCache>,
        segment_reader: &Arc<SegmentReader>,
    ) -> Arc<Self> {
        let Environment { runtime, config, block_cache, .. } = environment;
        let session_capacity_bytes = (block_cache.get_memory_capacity() / SESSION_CAPACITY_DIVISOR)
            .max(SESSION_CAPACITY_BYTES_MIN);
        Arc::new(Self {
            block_cache: block_cache.clone(),
            head_cache: head_cache.clone(),
            segment_reader: segment_reader.clone(),
            known_units: KnownUnits::new(runtime, config.head_cache_bytes),
            hidden_rows: HiddenRowCache::new(runtime).into(),
            read_windows: ExpiringMap::new(runtime, READ_WINDOW_LIFETIME, READ_WINDOW_COUNT_MAX),
            sessions: ExpiringMap::new(runtime, SESSION_LIFETIME, session_capacity_bytes),
            session_capacity_bytes,
        })
    }

    /// Returns the unit of `reference`, or what a further reference must describe.
    pub fn open_unit(&self, reference: UnitReference) -> Result<Result<Arc<Unit>, UnknownUnit>> {
        self.known_units.open_unit(reference)
    }

    /// Runs `task` with the current ticket, and returns what it has read.
    pub async fn run_task(&self, task: UnitTask) -> (Result<TaskOutput>, ReadStatistics) {
        let context = self.create_context(&task.unit);
        let (result, round_trip_count) = self.run_in_session(task, &context).await;
        (result, ReadStatistics::new(round_trip_count, &context.counters))
    }

    /// Returns `unit` without its `hidden` rows, so that its tasks need no filter, and what that has read.
    pub async fn hide_rows(
        &self,
        unit: &Unit,
        hidden: &HiddenRows,
    ) -> Result<(Unit, ReadStatistics)> {
        let context = self.create_context(unit);
        let mut executor = self.segment_reader.create_unit_executor(unit, &context, None);
        let snapshot = self.hidden_rows.hide_rows(&unit.snapshot, hidden, &mut executor).await?;
        let statistics = ReadStatistics::new(executor.round_trip_count, &context.counters);
        Ok((unit.replace_snapshot(snapshot), statistics))
    }

    fn create_context(&self, unit: &Unit) -> RequestContext {
        let mut context = self.head_cache.create_query_context(&unit.name);
        // The tasks of a query of many namespaces have one share of the store together.
        if let Some(ticket) = Ticket::get_current() {
            context.tenant = !ticket.get_holder().tenant;
        }
        context
    }

    async fn run_in_session(
        &self,
        UnitTask { unit, part, query_id, request, request_bytes, task, mode, role }: UnitTask,
        context: &RequestContext,
    ) -> (Result<TaskOutput>, u64) {
        if matches!(task, Task::Query) && self.is_link_busy() {
            return (Err(Overloaded::WORKER.into()), 0);
        }
        let segment_id = unit.segments.first().map_or(0, |segment| segment.id);
        let key = task.get_session_index().map(|index| (query_id, segment_id, part, index));
        let session = key.and_then(|key| self.sessions.remove_value(&key));
        let visits_rows = task.visits_rows(session.is_some());
        let row_count = match visits_rows {
            true => unit.segments.iter().map(HeadSegment::count_live_rows).sum(),
            false => 0,
        };
        let pool =
            is_expensive(request.get_request(), row_count).then_some(BlockingClass::Foreground);
        let mut executor = self.segment_reader.create_unit_executor(&unit, context, pool);
        if request.has_approximate_search() {
            executor = executor.with_directory_prefetch();
            executor.early_ranges = unit.list_early_ranges(request.get_request());
        }
        executor.set_mode(mode);
        executor.is_cache_only |= role == WorkerRole::OptionalHelper;
        executor.read_window = (role == WorkerRole::UnionPart).then(|| {
            let create_window = || ReadWindow::new(READ_WINDOW_BYTES);
            self.read_windows.visit_or_insert(&context.tenant, 1, create_window, |w| w.clone())
        });
        let result = match session {
            Some(session) => {
                let plan = Plan::resume(session.get_reader().clone(), session.run_task(task));
                executor.drive_plan(plan, |_| ()).await
            }
            None => {
                if (mode, role) == (ReadMode::Foreground, WorkerRole::Holder)
                    && (key.is_some() || visits_rows)
                {
                    self.segment_reader.record_unit_use(&unit, &executor);
                }
                let create_part = |part| Arc::new(unit.create_part_snapshot(part));
                let mut snapshot = part.map_or_else(|| unit.snapshot.clone(), create_part);
                if let Some(hidden) = &request.hidden_rows {
                    let search = self.hidden_rows.hide_rows(&snapshot, hidden, &mut executor);
                    snapshot = match Box::pin(search).await {
                        Ok(snapshot) => Arc::new(snapshot),
                        Err(error) => return (Err(error), executor.round_trip_count),
                    };
                }
                let create_future = |reader| {
                    UnitSession::new(snapshot.clone(), reader, request.clone())
                        .run_task(task.clone())
                };
                executor.run_restartable_plan(create_future).await
            }
        };
        let result = result.map(|(output, session)| {
            let size =
                SESSION_OVERHEAD_BYTES + request_bytes + session.get_reader().count_held_bytes();
            if let Some(key) = key
                .filter(|_| output.expects_successor() && size <= self.session_capacity_bytes / 2)
            {
                self.sessions.insert_value(key, session, size);
            }
            output
        });
        (result, executor.round_trip_count)
    }

    /// Counts a use of `object` if there is a `policy`, which may start its load. Returns the bytes of
    /// it that are not cached, and whether it is being loaded.
    pub fn load_object(&self, object: &UnitObject, policy: Option<LoadPolicy>) -> (u64, bool) {
        let cached = self.block_cache.open_object(&object.key, object.object.length);
        let cached = cached.with_data_key(object.object.data_key);
        let ranges = object.object.list_first_ranges(u64::MAX);
        if let Some(policy) = policy {
            cached.record_use(&ranges, policy);
        }
        (cached.count_missing_bytes(&ranges), cached.is_prefetching())
    }

    /// Reports whether many namespaces wait for this node's reads, as after the loss of all caches.
    pub fn is_link_busy(&self) -> bool {
        self.block_cache.is_busy()
    }

    /// Lets other objects take the space of `object`, which a commit has replaced.
    pub fn release_object(&self, object: &UnitObject) {
        self.block_cache.release_object(&object.key);
    }

    /// Drops what this node holds of the segments that namespace `name` has or stores, or of all.
    pub(crate) fn remove_units(&self, name: Option<&NamespaceName>) {
        self.known_units.remove_units(|unit| {
            name.is_none_or(|name| {
                unit.name == *name || unit.segments[0].origin.as_ref() == Some(name)
            })
        });
        self.sessions.retain_values(|_, _| false);
    }
}
