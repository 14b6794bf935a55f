//! Wires storage, cluster, engine and API into one node, without sockets.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_cluster::{
    Cluster, ClusterConfig, MemberProfile, PROTOCOL_VERSION, PeerTransport, ReadinessError,
};
use coldtier_engine::{Engine, EngineConfig, NamespaceName};
use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Admission, LoadConfig, MemoryBudgets, Runtime, TaskClass};
use coldtier_storage::keys::SLOT_COUNT;
use coldtier_storage::{Backend, BlockCache, CacheConfig, Storage, StorageConfig};
use futures::future::{BoxFuture, FutureExt, RemoteHandle};
use serde_json::json;

use crate::api::{ApiConfig, ApiError, ApiKeys, ApiState, ErrorKind, Metric, NodeMonitor};
use crate::builders::Builders;
use crate::handover::Handover;
use crate::health_checks::HealthChecks;
use crate::memory_governor::read_resident_bytes;
use crate::metering::{Metering, UsageArgs};
use crate::replication::{PinningStatus, Replicas, Replicator};
use crate::routing::{
    self, ClusterOwnership, FIRST_MAP_TIMEOUT, NodeService, Routing, RoutingMetrics,
};
use crate::rpc::PeerClient;
use crate::scatter::{Scatter, ScatterMetrics};
use crate::union::Sessions;

/// After a longer sync, the disk cache survives a restart of the process, but no reboot.
const DISK_SYNC_TIMEOUT: Duration = Duration::from_secs(3);

const USAGE_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// The settings of a [`Node`].
#[derive(Clone)]
pub struct NodeConfig {
    /// The node's name and address.
    pub cluster: ClusterConfig,
    /// The request scheduler.
    pub storage: StorageConfig,
    /// The block cache.
    pub cache: CacheConfig,
    /// The namespaces.
    pub engine: EngineConfig,
    /// The division of the cores between namespaces.
    pub load: LoadConfig,
    /// The accepted API keys.
    pub api_keys: ApiKeys,
    /// The usage accounting.
    pub usage: UsageArgs,
    /// The longest time for which a join or a drain waits for caches to be filled.
    pub handover_timeout: Duration,
}

impl NodeConfig {
    /// Returns the defaults for a node that is named after `address`, has no disk cache and
    /// requires no API key.
    pub fn new(address: &str) -> Self {
        Self {
            cluster: ClusterConfig {
                name: address.to_owned(),
                address: address.to_owned(),
                slot_count: const { NonZeroU16::new(SLOT_COUNT as u16).expect("there are slots") },
                format_version_max: FormatVersion::LATEST.get_number(),
                profile: MemberProfile { zone: String::new(), millicores: 1000 },
            },
            storage: StorageConfig::default(),
            cache: CacheConfig { memory_capacity: 256 << 20, disk: None },
            engine: EngineConfig::default(),
            load: LoadConfig::new(1),
            api_keys: ApiKeys::allow_all(),
            usage: UsageArgs::default(),
            handover_timeout: Duration::from_secs(20),
        }
    }
}

/// A running node. Its tasks stop when it and all clones of its router are dropped.
pub struct Node {
    routing: Arc<Routing>,
    router: NodeService,
    storage: Storage,
    block_cache: BlockCache,
    health_checks: Arc<HealthChecks>,
    _handover_task: RemoteHandle<()>,
    _load_task: RemoteHandle<()>,
    _usage_task: RemoteHandle<()>,
    _erasure_task: RemoteHandle<()>,
}

impl Node {
    /// Starts a node. It answers reads at once, and joins the cluster when it has cached its future
    /// namespaces and requests to its address reach [`Self::get_router`].
    pub fn start(
        config: NodeConfig,
        runtime: Runtime,
        backend: Arc<dyn Backend>,
        transport: Arc<dyn PeerTransport>,
    ) -> Self {
        let storage = Storage::new(backend, runtime.clone(), config.storage);
        let memory = MemoryBudgets::new(config.cache.memory_capacity);
        let admission = Admission::new(runtime.clone(), config.load, memory.clone());
        let block_cache = BlockCache::new(storage.clone(), config.cache);
        let name = config.cluster.name.clone();
        let cluster = Cluster::start(config.cluster, runtime.clone(), storage.clone(), transport);
        let replicas = Arc::<Replicas>::default();
        let scatter_metrics = Arc::<ScatterMetrics>::default();
        let scatter = Scatter::new(&runtime, &cluster, &admission, &scatter_metrics);
        let peers = PeerClient { runtime: runtime.clone(), cluster: cluster.clone() };
        let core_count = config.load.core_count;
        let builders = Arc::new(Builders {
            peers: peers.clone(),
            replicas: replicas.clone(),
            core_count,
            merge_count: 0.into(),
            upsert_job_count: 0.into(),
            accepted_jobs: Default::default(),
            running_merges: Default::default(),
        });
        let engine = Engine::start(
            config.engine,
            runtime.clone(),
            memory,
            storage.clone(),
            block_cache.clone(),
            ClusterOwnership {
                runtime: runtime.clone(),
                cluster: cluster.clone(),
                replicas: replicas.clone(),
                scatter: scatter.clone(),
                builders: builders.clone(),
            }
            .into_services(),
        );
        scatter.worker.connect_engine(engine.get_unit_worker());
        let metrics = Arc::<RoutingMetrics>::default();
        let health_checks = Arc::new(HealthChecks::new(runtime.clone()));
        let replicator = Arc::new(Replicator {
            runtime: runtime.clone(),
            cluster: cluster.clone(),
            engine: engine.clone(),
            admission: admission.clone(),
            peers: peers.clone(),
            replicas,
            read_count: metrics.replica_read_count.clone(),
        });
        let metering = Metering::new(config.usage, &peers, &engine);
        let api_state = ApiState::new(ApiConfig {
            runtime: runtime.clone(),
            engine: engine.clone(),
            storage: storage.clone(),
            block_cache: block_cache.clone(),
            admission: admission.clone(),
            api_keys: config.api_keys,
            metering: metering.clone(),
            node: Arc::new(Monitor {
                name,
                health_checks: health_checks.clone(),
                runtime: runtime.clone(),
                cluster: cluster.clone(),
                metrics: metrics.clone(),
                scatter_metrics,
                replicator: replicator.clone(),
                builders: builders.clone(),
            }),
        });
        let resumed_reads = routing::create_resumed_read_queue();
        let handover = Arc::new(Handover {
            runtime: runtime.clone(),
            cluster: cluster.clone(),
            engine: engine.clone(),
            peers: peers.clone(),
            resumed_reads: resumed_reads.clone(),
            timeout: config.handover_timeout,
            admission: admission.clone(),
            block_cache: block_cache.clone(),
            slot_loads: Default::default(),
            standbys: Default::default(),
            pin_holders: Default::default(),
            inherited_read_count: metrics.inherited_read_count.clone(),
        });
        let routing = Arc::new(Routing {
            runtime: runtime.clone(),
            storage: storage.clone(),
            sessions: Sessions::new(&peers, &admission, &engine, &scatter),
            peers,
            replicator: replicator.clone(),
            scatter,
            builders,
            handover: handover.clone(),
            metering: metering.clone(),
            resumed_reads,
            pending_reads: Default::default(),
            routed_writes: Default::default(),
            operations: Default::default(),
            pipelines: Default::default(),
            cluster,
            engine,
            metrics,
            api_state,
        });
        routing.api_state.connect_unions(Arc::<Routing>::downgrade(&routing));
        let spawn_task =
            |task| runtime.spawn_scoped(TaskClass::Normal, runtime.exit_on_panic(task));
        Self {
            _handover_task: spawn_task(handover.run_tasks().boxed()),
            _usage_task: spawn_task(metering.run_reports().boxed()),
            _load_task: spawn_task(replicator.measure_process_load().boxed()),
            _erasure_task: spawn_task(routing.clone().erase_missed_purges().boxed()),
            router: NodeService(routing.clone()),
            routing,
            storage,
            block_cache,
            health_checks,
        }
    }

    /// Returns the service for all requests of clients and peers. A caller that has connections
    /// adds a [`ClientConnection`](crate::ClientConnection) extension to each request.
    pub fn get_router(&self) -> NodeService {
        self.router.clone()
    }

    /// Returns the node's membership and leases.
    pub fn get_cluster(&self) -> &Cluster {
        &self.routing.cluster
    }

    /// Waits until the nodes that [`Self::drain`] would hand slots to have cached their namespaces,
    /// and then for the slow writes that they would have to restart.
    pub async fn preload_successors(&self) {
        let Routing { runtime, handover, scatter, .. } = &*self.routing;
        let deadline = runtime.now() + handover.timeout;
        futures::join!(handover.preload_successors(), scatter.hand_over_objects(deadline));
        let _ = runtime.run_until(deadline, handover.wait_for_slow_writes(|_| true)).await;
    }

    pub(crate) fn get_storage(&self) -> &Storage {
        &self.storage
    }

    /// Returns the node's namespaces.
    pub fn get_engine(&self) -> &Arc<Engine> {
        &self.routing.engine
    }

    /// Returns the counter of the bulk writes that this node has accepted for other owners.
    pub fn get_upsert_job_count(&self) -> &AtomicU64 {
        &self.routing.builders.upsert_job_count
    }

    /// Returns the counters of scattered queries.
    pub fn get_scatter_metrics(&self) -> &ScatterMetrics {
        &self.routing.scatter.metrics
    }

    /// Returns the node's memory budgets.
    pub(crate) fn get_memory_budgets(&self) -> &MemoryBudgets {
        self.routing.replicator.admission.get_memory_budgets()
    }

    /// Returns the number of snapshots that this node holds for queries of several namespaces.
    pub fn count_sessions(&self) -> usize {
        self.routing.sessions.count_sessions()
    }

    /// Hands the node's slots to the other members. The node goes on serving and forwarding.
    pub async fn drain(&self) {
        self.get_cluster().drain().await;
    }

    /// Sends the usage so far, for up to [`USAGE_REPORT_TIMEOUT`].
    pub(crate) async fn report_usage(&self) {
        let (runtime, report) =
            (&self.routing.runtime, self.routing.metering.report_usage().boxed());
        let _ = runtime.run_until(runtime.now() + USAGE_REPORT_TIMEOUT, report).await;
    }

    /// Waits for up to `drain_delay` while load balancers check this node. Run it with [`Self::drain`].
    pub async fn wait_for_load_balancers(&self, drain_delay: Duration) {
        self.health_checks.wait_for_load_balancers(drain_delay).await;
    }

    /// Waits for the writes whose clients must still poll this node. Call it before closing the port.
    pub async fn close_operations(&self) {
        self.routing.close_operations().await;
    }

    /// Leaves the cluster, aborts the uploads of merges and syncs the disk cache. Call it after
    /// [`Self::drain`], once all requests have been answered.
    pub async fn leave(&self) {
        let runtime = &self.routing.runtime;
        self.report_usage().await;
        let sync =
            runtime.run_until(runtime.now() + DISK_SYNC_TIMEOUT, self.block_cache.close_disk());
        let _ = futures::join!(self.get_cluster().leave(), self.storage.stop_uploads(), sync);
    }
}

struct Monitor {
    name: String,
    health_checks: Arc<HealthChecks>,
    runtime: Runtime,
    cluster: Cluster,
    metrics: Arc<RoutingMetrics>,
    scatter_metrics: Arc<ScatterMetrics>,
    builders: Arc<Builders>,
    replicator: Arc<Replicator>,
}

fn report_missing_map() -> ApiError {
    ApiError::new(ErrorKind::Unavailable, "this node has not read the routing map yet")
}

impl NodeMonitor for Monitor {
    fn sign_token(&self, claims: &[u8]) -> Result<[u8; 32], ApiError> {
        self.cluster.sign_client_token(claims).ok_or_else(report_missing_map)
    }

    fn read_format_version(&self) -> BoxFuture<'_, Result<u8, ApiError>> {
        async {
            let has_map = self.cluster.refresh_map(1, self.runtime.now() + FIRST_MAP_TIMEOUT).await;
            has_map
                .then(|| self.cluster.get_map().get_format_version())
                .ok_or_else(report_missing_map)
        }
        .boxed()
    }

    fn maintain_pinning(&self, name: &NamespaceName) -> Option<PinningStatus> {
        self.replicator.maintain_pinning(name)
    }

    fn check_readiness(&self) -> Result<(), ReadinessError> {
        self.health_checks.record_check();
        self.cluster.check_readiness()
    }

    fn check_read_readiness(&self) -> Result<(), ReadinessError> {
        self.health_checks.record_check();
        self.cluster.check_read_readiness()
    }

    fn get_status(&self) -> serde_json::Value {
        let map = self.cluster.get_map();
        let members = map.get_members().iter().zip(map.count_slots_by_member());
        let members = members.map(|(member, slot_count)| {
            json!({
                "name": member.name,
                "address": member.address,
                "incarnation": member.incarnation.to_string(),
                "zone": member.profile.zone,
                "capacity": f64::from(member.profile.millicores) / 1000.0,
                "is_draining": member.is_draining,
                "is_slow": member.is_slow,
                "max_format_version": member.format_version,
                "slot_count": slot_count,
            })
        });
        json!({
            "name": self.name,
            "version": env!("CARGO_PKG_VERSION"),
            "protocol_version": PROTOCOL_VERSION,
            "max_format_version": self.cluster.get_format_version_max(),
            "format_version": map.get_format_version(),
            "incarnation": self.cluster.get_incarnation().to_string(),
            "is_ready": self.cluster.is_ready(),
            "lease_age_ms": self.cluster.get_lease_age().as_millis() as u64,
            "map_epoch": map.get_epoch(),
            "is_balanced": map.is_balanced(),
            "members": members.collect::<Vec<_>>(),
        })
    }

    fn list_metrics(&self) -> Vec<Metric> {
        let (map, incarnation) = (self.cluster.get_map(), self.cluster.get_incarnation());
        let owned_slots = map.get_slots().iter().filter(|slot| slot.owner == Some(incarnation));
        let lease_age = self.cluster.get_lease_age().as_secs_f64();
        let slow_count = map.get_members().iter().filter(|member| member.is_slow).count() as f64;
        let create_counter = |name, help, counter: &AtomicU64| {
            Metric::new_counter(name, help, counter.load(Ordering::Relaxed) as f64)
        };
        let RoutingMetrics {
            forward_count,
            read_fallback_count,
            replica_read_count,
            inherited_read_count,
            unknown_outcome_count,
        } = &*self.metrics;
        let ScatterMetrics { query_count, task_count, hedge_count, retry_count, description_count } =
            &*self.scatter_metrics;
        let resident_bytes = read_resident_bytes().unwrap_or(0) as f64;
        let cpu_seconds = self.runtime.get_process_cpu_time().as_secs_f64();
        vec![
            Metric::new_gauge("process_resident_bytes", "Resident memory", resident_bytes),
            Metric::new_counter("process_cpu_seconds", "User and system CPU time", cpu_seconds),
            Metric::new_gauge("lease_age_seconds", "Time since the last map read", lease_age),
            Metric::new_gauge("map_epoch", "Version of the routing map", map.get_epoch() as f64),
            Metric::new_gauge(
                "format_version",
                "Format version that the cluster writes",
                map.get_format_version().into(),
            ),
            Metric::new_gauge(
                "max_format_version",
                "Newest format version that this node permits",
                self.cluster.get_format_version_max().into(),
            ),
            Metric::new_gauge("members", "Members of the cluster", map.get_members().len() as f64),
            Metric::new_gauge("owned_slots", "Slots of this node", owned_slots.count() as f64),
            Metric::new_gauge(
                "slow_members",
                "Members without slots because they are slow",
                slow_count,
            ),
            Metric::new_counter(
                "cross_zone_bytes",
                "Bytes of this node's requests to other zones, and of their responses",
                self.cluster.count_cross_zone_bytes() as f64,
            ),
            create_counter("forwarded_requests", "Requests sent to an owner", forward_count),
            create_counter(
                "read_fallbacks",
                "Reads redirected because the owner failed",
                read_fallback_count,
            ),
            create_counter(
                "replica_reads",
                "Queries answered here as a replica",
                replica_read_count,
            ),
            create_counter(
                "inherited_reads",
                "Reads confirmed by a previous owner",
                inherited_read_count,
            ),
            create_counter(
                "unanswered_forwarded_writes",
                "Forwarded writes whose outcome is unknown",
                unknown_outcome_count,
            ),
            create_counter(
                "remote_merges",
                "Merges started here for other owners",
                &self.builders.merge_count,
            ),
            create_counter(
                "remote_upserts",
                "Bulk writes accepted here for other owners",
                &self.builders.upsert_job_count,
            ),
            create_counter("scattered_queries", "Queries sent from here to workers", query_count),
            create_counter("unit_tasks", "Tasks of scattered queries run here", task_count),
            create_counter("unit_hedges", "Tasks sent again because they were late", hedge_count),
            create_counter("unit_retries", "Tasks sent again because a worker failed", retry_count),
            create_counter(
                "unit_descriptions",
                "Descriptions of segments sent to workers",
                description_count,
            ),
        ]
    }
}
