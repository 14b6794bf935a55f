//! Runs one query of a large namespace on many nodes. See `journal/scatter.md`.
//!
//! The node that has the head is the *coordinator*: the owner, a read replica or a successor. It sends
//! the tasks of each unit to a [`worker`], which needs no head and no lease. So every choice here
//! affects only speed: any node gives the same output, and a unit that no node answers fails the query.
//!
//! | Module | Decides |
//! |---|---|
//! | [`assignment`] | which workers should cache an object, and which of them take its tasks now |
//! | [`placement`] | when a coordinator asks workers what they have, and tells them what to load |
//! | [`health`] | which of an object's workers gets the next query |
//! | [`hedging`] | when a task is late |
//! | [`long_tasks`] | when a worker runs the whole scan of a hard query |
//! | [`query`] | what follows a late, refused or failed task |
//! | [`scan`] | which further nodes help with a scan |
//! | [`cold_searches`] | which further nodes take the vector searches of uncached codes |
//! | [`drain`] | where the objects of a node go before it leaves |
//!
//! A worker's tasks count as another tenant than their namespace's own requests. So a namespace gets
//! read replicas for the load of its coordination alone, and those load only its small segments.

mod accounting;
mod assignment;
mod cold_searches;
mod descriptions;
mod drain;
mod health;
mod hedging;
mod link_loads;
mod long_tasks;
mod outputs;
mod placement;
mod query;
mod scan;
mod unit_group;
mod worker;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};

use async_trait::async_trait;
use coldtier_cluster::Cluster;
use coldtier_engine::{
    ColdSearch, Delegation, ReadMode, ReadStatistics, Result, ScatteredHead, UnitClient,
    UnitObject, UnitWorker,
};
use coldtier_index::query::{BoundRequest, QueryResponse};
use coldtier_runtime::{Admission, Instant, Runtime};

pub(crate) use self::accounting::{ChainPosition, TaskReads};
use self::descriptions::Descriptions;
use self::health::WorkerHealth;
use self::hedging::HedgeBudget;
use self::link_loads::LinkLoads;
pub(crate) use self::outputs::{OutputMemory, estimate_output_memory, get_unreserved_bytes};
use self::placement::{Placements, UnitRoute};
use self::query::ScatteredQuery;
pub(crate) use self::unit_group::UnitGroup;
pub(crate) use self::worker::{Worker, decode_session_request};
use crate::rpc::PeerClient;

/// The counters of scattered queries.
#[derive(Default)]
pub struct ScatterMetrics {
    /// The queries that this node has coordinated.
    pub query_count: AtomicU64,
    /// The tasks that it has run as a worker.
    pub task_count: AtomicU64,
    /// The tasks that it has sent again because they were late.
    pub hedge_count: AtomicU64,
    /// Those that it has sent again because a worker failed or declined.
    pub retry_count: AtomicU64,
    /// The descriptions of units that it has sent.
    pub description_count: AtomicU64,
}

/// The coordinator's side of scattered queries.
pub(crate) struct Scatter {
    runtime: Runtime,
    peers: PeerClient,
    pub(crate) worker: Arc<Worker>,
    health: Arc<WorkerHealth>,
    placements: Arc<Placements>,
    descriptions: Descriptions,
    hedge_budget: HedgeBudget,
    link_loads: LinkLoads,
    pub(crate) metrics: Arc<ScatterMetrics>,
}

/// The engine's side of a worker. It is set once the engine exists, which holds a [`Scatter`].
type EngineWorker = OnceLock<Weak<UnitWorker>>;

impl Scatter {
    pub(crate) fn new(
        runtime: &Runtime,
        cluster: &Cluster,
        admission: &Arc<Admission>,
        metrics: &Arc<ScatterMetrics>,
    ) -> Arc<Self> {
        let peers = PeerClient { runtime: runtime.clone(), cluster: cluster.clone() };
        let worker = Arc::new(Worker::new(runtime, admission, metrics));
        let health = Arc::new(WorkerHealth::default());
        let target_load = admission.get_config().target_load;
        Arc::new(Self {
            runtime: runtime.clone(),
            placements: Placements::new(&peers, &worker, &health, target_load),
            peers,
            worker,
            health,
            descriptions: Descriptions::new(runtime),
            hedge_budget: HedgeBudget::default(),
            link_loads: LinkLoads::default(),
            metrics: metrics.clone(),
        })
    }

    async fn route_units(&self, head: &ScatteredHead, mode: ReadMode) -> Vec<UnitRoute> {
        let routes = self.placements.route_units(head, mode).await;
        scan::divide_routes(routes, head, &self.peers.cluster.get_map())
    }
}

#[async_trait]
impl UnitClient for Scatter {
    async fn scatter_query(
        &self,
        head: ScatteredHead,
        request: Arc<BoundRequest>,
        mode: ReadMode,
        deadline: Instant,
        statistics: &mut ReadStatistics,
    ) -> Result<QueryResponse> {
        let mut routes = self.route_units(&head, mode).await;
        let _link_guards = (mode == ReadMode::Foreground)
            .then(|| self.spread_cold_searches(&head, &request, &mut routes));
        let query = ScatteredQuery::new(self, request, mode, deadline);
        let result = query.execute_query(&routes).await;
        statistics.add_statistics(query.get_statistics());
        result
    }

    async fn delegate_query(
        &self,
        head: ScatteredHead,
        request: BoundRequest,
        search: ColdSearch,
        deadline: Instant,
        statistics: &mut ReadStatistics,
    ) -> Delegation {
        self.run_on_helper(&head, &request, search, deadline, statistics).await
    }

    async fn prefetch_units(&self, head: ScatteredHead) {
        self.placements.prefetch_units(&head).await;
    }

    async fn stage_units(&self, head: ScatteredHead, objects: Vec<UnitObject>) {
        self.placements.stage_units(&head, objects).await;
    }
}
