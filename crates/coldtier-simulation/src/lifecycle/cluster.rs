//! The nodes, the stores and the configuration of one run.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_cluster::{CONTROL_PATH, PeerTransport, RoutingMap, TransportError};
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_engine::{BackupStore, EngineConfig, NamespaceName};
use coldtier_runtime::{Platform, Runtime, TaskClass};
use coldtier_server::{ClientConnection, LoadConfig, Node, NodeConfig};
use coldtier_storage::RequestClass;
use coldtier_storage::keys::MAP_KEY;
use futures::FutureExt;
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::model::NamespaceModel;
use super::store::{Store, StoreClient};
use crate::environment::executor::{Executor, Process};
use crate::environment::platform::{SimulatedPlatform, Timing};
use crate::random::Random;
use crate::recovery::CONVERGENCE_TIMEOUT;
use crate::violation::{Check, Violation, ViolationKind};
use crate::world::host::{format_address, parse_address};
use crate::world::network::call_router;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct RunningNode {
    pub(super) node: Node,
    platform: SimulatedPlatform,
}

pub(super) struct Cluster {
    pub(super) random: Random,
    pub(super) executor: Executor,
    /// Runs the client, the operator and the requests in transit.
    pub(super) environment: Arc<Process>,
    pub(super) names: Vec<NamespaceName>,
    pub(super) node_count: usize,
    pub(super) models: Mutex<Vec<NamespaceModel>>,
    pub(super) violation: Mutex<Option<Violation>>,
    pub(super) event_counts: Mutex<BTreeMap<&'static str, u64>>,
    /// The settings of the next process.
    pub(super) engine: Mutex<EngineConfig>,
    /// The primary store and its backup.
    pub(super) stores: Mutex<(Arc<Store>, Option<Arc<Store>>)>,
    load: LoadConfig,
    storage_latency: Duration,
    /// The share of the background requests that take up to 3 s.
    delay_probability: f64,
    nodes: Mutex<Vec<Option<Arc<RunningNode>>>>,
}

impl Cluster {
    pub(super) fn new(seed: u64) -> Arc<Self> {
        let random = Random::new(seed);
        let create_name = |index| {
            let name = format!("namespace{index}-{}", random.sample_range(0..1000));
            NamespaceName::parse(&name).expect("letters, digits and hyphens are valid")
        };
        let names = Vec::from_iter((0..random.sample_range(2..=4)).map(create_name));
        let retention_seconds = random.choose_item(&[0, 20, 86_400, 86_400]);
        let engine = EngineConfig {
            key_service: random.sample_bool(0.3).then(|| Arc::new(NamedKeys) as _),
            tail_bytes: random.choose_item(&[1, 600, 1500]),
            idle_compaction_delay: random.choose_item(&[1, 10, 1000]) * Duration::from_secs(1),
            garbage_grace_period: random.sample_duration(100.0..=10_000.0),
            restore_point_retention: Duration::from_secs(retention_seconds),
            backup_interval: random.sample_duration(500.0..=4000.0),
            inline_checkpoint_count_max: random.choose_item(&[0, 2, 32]),
            audits_checkpoints: random.sample_bool(0.2),
            ..EngineConfig::default()
        };
        let (node_count, has_backup) = (random.sample_range(1..=3), random.sample_bool(0.6));
        Arc::new_cyclic(|cluster| Self {
            executor: Executor::new(random.clone()),
            environment: Process::new("environment".into()),
            models: Mutex::new(names.iter().map(|_| NamespaceModel::default()).collect()),
            violation: Mutex::default(),
            event_counts: Mutex::default(),
            engine: Mutex::new(engine),
            stores: Mutex::new((
                Store::new(cluster.clone()),
                has_backup.then(|| Store::new(cluster.clone())),
            )),
            // With the lower value, one read gives a namespace replicas.
            load: LoadConfig { core_count: 2, target_load: random.choose_item(&[1e-5, 1.0]) },
            storage_latency: Duration::from_millis(random.choose_item(&[2, 10, 40])),
            delay_probability: random.choose_item(&[0.0, 0.02]),
            nodes: Mutex::new(vec![None; node_count]),
            names,
            node_count,
            random,
        })
    }

    /// Drops every task and node, which breaks their reference cycles with the cluster.
    pub(super) fn shut_down(&self) {
        self.environment.kill_tasks();
        (0..self.node_count).for_each(|index| self.kill_node(index));
    }

    pub(super) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.executor.spawn_task(&self.environment, TaskClass::Normal, task.boxed());
    }

    /// Ends the run if `check` failed.
    pub(super) fn enforce_check(&self, check: Check) {
        if let Err(violation) = check {
            self.violation.lock().get_or_insert(violation);
        }
    }

    pub(super) fn count_event(&self, name: &'static str) {
        *self.event_counts.lock().entry(name).or_default() += 1;
    }

    pub(super) fn get_primary(&self) -> Arc<Store> {
        self.stores.lock().0.clone()
    }

    pub(super) fn get_backup(&self) -> Option<Arc<Store>> {
        self.stores.lock().1.clone()
    }

    pub(super) fn is_encrypted(&self) -> bool {
        self.engine.lock().key_service.is_some()
    }

    pub(super) fn sample_index(&self) -> usize {
        self.random.sample_range(0..self.names.len())
    }

    pub(super) fn sample_storage_latency(&self, class: RequestClass) -> Duration {
        match class == RequestClass::Bulk && self.random.sample_bool(self.delay_probability) {
            true => self.random.sample_duration(50.0..=3000.0),
            false => self.storage_latency.mul_f64(self.random.sample_range(0.2..1.8)),
        }
    }

    pub(super) fn list_nodes(&self) -> Vec<Arc<RunningNode>> {
        self.nodes.lock().iter().flatten().cloned().collect()
    }

    fn read_map(&self) -> Option<RoutingMap> {
        RoutingMap::decode(&self.get_primary().objects.get_object(MAP_KEY)?).ok()
    }

    /// Returns the index of the node that owns the namespace in the stored map.
    pub(super) fn find_owner(&self, namespace_index: usize) -> Option<usize> {
        let map = self.read_map()?;
        let slot = map.get_slot(self.names[namespace_index].compute_slot());
        Some(parse_address(&map.find_member(slot.owner?)?.address))
    }

    pub(super) fn create_platform(&self, name: String) -> SimulatedPlatform {
        let timing =
            Timing { clock_rate: 1.0, wall_clock_skew: Duration::ZERO, blocking_ms_max: 1.0 };
        SimulatedPlatform::new(name, self.executor.clone(), self.random.clone(), timing)
    }

    pub(super) fn kill_node(&self, index: usize) {
        let node = self.nodes.lock()[index].take();
        node.inspect(|node| node.platform.process.kill_tasks());
    }

    /// Hands the slots of a node over, as SIGTERM does.
    pub(super) async fn drain_node(&self, index: usize) {
        let Some(running) = self.nodes.lock()[index].clone() else { return };
        let (platform, (sender, receiver)) = (running.platform.clone(), oneshot::channel::<()>());
        let shutdown = async move {
            running.node.preload_successors().await;
            running.node.drain().await;
            running.node.close_operations().await;
            running.node.leave().await;
            drop(sender);
        };
        platform.spawn(TaskClass::Normal, shutdown.boxed());
        drop(receiver.await);
    }

    /// Kills the nodes with `indexes`, starts them again, and waits until all nodes agree on the map.
    pub(super) async fn restart_nodes(
        self: &Arc<Self>,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Check {
        indexes.into_iter().for_each(|index| self.start_node(index));
        let deadline = self.executor.get_time() + CONVERGENCE_TIMEOUT;
        let is_converged = |map: RoutingMap| {
            let has_map = |running: &Arc<RunningNode>| {
                let cluster = running.node.get_cluster();
                cluster.is_ready() && cluster.get_map().get_epoch() == map.get_epoch()
            };
            map.is_balanced()
                && map.get_members().len() == self.node_count
                && self.list_nodes().iter().all(has_map)
        };
        while !self.read_map().is_some_and(is_converged) {
            if self.executor.get_time() >= deadline {
                let message = format!("membership has not converged: {:?}", self.read_map());
                return ViolationKind::NoRecovery.fail(message);
            }
            self.executor.sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn start_node(self: &Arc<Self>, index: usize) {
        self.kill_node(index);
        let mut config = NodeConfig::new(&format_address(index));
        config.cluster.slot_count = const { NonZeroU16::new(16).expect("it is not zero") };
        (config.load, config.engine) = (self.load, self.engine.lock().clone());
        config.engine.backup_store =
            self.get_backup().map(|store| BackupStore(vec![Arc::new(StoreClient(store))]));
        let platform = self.create_platform(format_address(index));
        let (runtime, store) = (Runtime::new(platform.clone()), StoreClient(self.get_primary()));
        let node =
            Node::start(config, runtime, Arc::new(store), Arc::new(PeerClient(self.clone())));
        self.nodes.lock()[index] = Some(Arc::new(RunningNode { node, platform }));
    }

    /// Starts a sweep of the namespace's slot on each node. Only its owner does any work.
    pub(super) fn start_sweep(&self, namespace_index: usize) {
        let slot = self.names[namespace_index].compute_slot();
        for running in self.list_nodes() {
            let engine = running.node.get_engine().clone();
            let sweep = async move { drop(engine.sweep_slot(slot).await) };
            running.platform.spawn(TaskClass::Normal, sweep.boxed());
        }
    }

    /// Sends `request` to the node with `index`, which runs it to its end.
    pub(super) async fn send_request(
        &self,
        index: usize,
        mut request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let sample_delay = || Duration::from_micros(self.random.sample_range(50..1000));
        self.executor.sleep_for(sample_delay()).await;
        let running = self.nodes.lock()[index].clone();
        let running =
            running.ok_or_else(|| TransportError::NotSent("connection refused".into()))?;
        let is_control = request.uri().path() == CONTROL_PATH;
        request.extensions_mut().insert(ClientConnection::new(|| true));
        let (call, (sender, receiver)) =
            (call_router(running.node.get_router(), request), oneshot::channel());
        let class = if is_control { TaskClass::Control } else { TaskClass::Normal };
        running.platform.spawn(class, call.map(|response| drop(sender.send(response))).boxed());
        drop(running);
        let response = receiver.await;
        self.executor.sleep_for(sample_delay()).await;
        response.map_err(|_| TransportError::OutcomeUnknown("connection reset".into()))
    }
}

struct PeerClient(Arc<Cluster>);

#[async_trait]
impl PeerTransport for PeerClient {
    async fn send(
        &self,
        address: &str,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        self.0.send_request(parse_address(address), request).await
    }
}

/// Has a key for every name.
#[derive(Debug)]
struct NamedKeys;

const WRAPPING_KEY: DataKey = DataKey([1; DataKey::LENGTH]);

#[async_trait]
impl KeyService for NamedKeys {
    async fn wrap_key(&self, key: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError> {
        Ok(WRAPPING_KEY.seal_message(data_key.0.into(), key.name.as_bytes()))
    }

    async fn unwrap_key(&self, key: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError> {
        let bytes = WRAPPING_KEY.open_message(ciphertext, key.name.as_bytes());
        let data_key = bytes.and_then(|bytes| bytes.try_into().ok()).map(DataKey);
        data_key.ok_or_else(|| KeyError::Refused(format!("{} has not wrapped it", key.name)))
    }
}
