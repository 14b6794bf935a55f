//! One machine: its disk, and the process that runs a real node on it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_engine::BackupStore;
use coldtier_runtime::{Platform, Runtime, TaskClass};
use coldtier_server::Node;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::environment::disk::{Disk, DiskState};
use crate::environment::platform::SimulatedPlatform;
use crate::world::World;
use crate::world::key_service::SimulatedKeyService;
use crate::world::network::PeerClient;
use crate::world::store::StoreClient;

/// The time in which a draining node finishes its requests.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(25);

pub(crate) fn format_address(node_index: usize) -> String {
    format!("member-{node_index}")
}

pub(crate) fn parse_address(address: &str) -> usize {
    let index = address.strip_prefix("member-").and_then(|index| index.parse().ok());
    index.expect("every address comes from `format_address`")
}

pub(crate) struct Host {
    index: usize,
    node: Mutex<Option<Arc<RunningNode>>>,
    disk: Mutex<Option<Disk>>,
    /// Held by the fault that currently pauses, kills or drains the process.
    pub(crate) process_lock: tokio::sync::Mutex<()>,
    /// Signaled when the node starts a storage request for a namespace, or gets its response.
    pub(crate) storage_activity: Notify,
    /// The delay of each packet between this node and its peers.
    pub(crate) link_delay: Mutex<Option<Duration>>,
}

pub(crate) struct RunningNode {
    pub(crate) node: Node,
    pub(crate) platform: SimulatedPlatform,
    /// Each request in progress holds a clone.
    pub(crate) requests: Arc<()>,
    is_listening: AtomicBool,
    world: Weak<World>,
}

impl RunningNode {
    pub(crate) fn is_listening(&self) -> bool {
        self.is_listening.load(Ordering::Relaxed)
    }

    fn count_scatter_events(&self) {
        let (Some(world), metrics) = (self.world.upgrade(), self.node.get_scatter_metrics()) else {
            return;
        };
        for (name, counter) in [
            ("scattered queries", &metrics.query_count),
            ("hedged tasks", &metrics.hedge_count),
            ("retried tasks", &metrics.retry_count),
            ("described units", &metrics.description_count),
            ("delegated writes", self.node.get_upsert_job_count()),
        ] {
            *world.event_counts.lock().entry(name).or_default() += counter.load(Ordering::Relaxed);
        }
    }

    /// Runs `task` in the node's process. Completes when it ends or the process is killed.
    pub(crate) fn run_task<F: Future<Output = ()> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (sender, receiver) = oneshot::channel::<()>();
        self.platform.spawn(TaskClass::Normal, task.map(|()| drop(sender)).boxed());
        receiver.map(drop)
    }
}

impl Host {
    pub(crate) fn new(index: usize, has_disk: bool) -> Self {
        let disk = has_disk.then(|| Disk::create().expect("the temporary directory is writable"));
        Self {
            index,
            node: Mutex::default(),
            disk: Mutex::new(disk),
            process_lock: tokio::sync::Mutex::default(),
            storage_activity: Notify::new(),
            link_delay: Mutex::default(),
        }
    }

    pub(crate) fn get_node(&self) -> Option<Arc<RunningNode>> {
        self.node.lock().clone()
    }

    pub(crate) fn start_node(&self, world: &Arc<World>, disk_state: DiskState) {
        let (node_index, random) = (self.index, &world.random);
        let mut disk = self.disk.lock();
        if let Some(disk) = &mut *disk {
            disk.apply_state(disk_state, random).expect("the temporary directory is writable");
        }
        let address = format_address(node_index);
        let mut config =
            world.scenario.create_node_config(&address, disk.as_ref().map(Disk::get_path));
        config.cluster.profile = world.scenario.sample_profile(node_index, random);
        let probability = world.scenario.old_version_probability;
        let starts_with_old_version = world.scenario.starts_with_old_version && probability > 0.0;
        let is_old = random.sample_bool(probability)
            || starts_with_old_version && world.read_map().is_none();
        if is_old && !world.is_upgrading.load(Ordering::Relaxed) {
            config.cluster.format_version_max =
                world.read_format_version().max(world.old_format_version);
        }
        let timing = world.scenario.sample_timing(random);
        tracing::info!(node_index, ?disk_state, ?timing, "starting a node");
        let platform =
            SimulatedPlatform::new(address, world.executor.clone(), random.clone(), timing);
        let create_client =
            |is_backup| Arc::new(StoreClient { world: world.clone(), node_index, is_backup });
        config.engine.backup_store =
            world.backup.as_ref().map(|_| BackupStore(vec![create_client(true)]));
        if world.scenario.variant.is_encrypted {
            config.engine.key_service = Some(Arc::new(SimulatedKeyService(Some(world.clone()))));
        }
        let node = Node::start(
            config,
            Runtime::new(platform.clone()),
            create_client(false),
            Arc::new(PeerClient { world: world.clone(), node_index }),
        );
        let (requests, is_listening) = (Arc::default(), AtomicBool::new(true));
        let world = Arc::downgrade(world);
        *self.node.lock() =
            Some(Arc::new(RunningNode { node, platform, requests, is_listening, world }));
    }

    /// Replaces a process that the cluster's format version excludes, as an operator must.
    pub(crate) fn upgrade_excluded_node(&self, world: &Arc<World>) {
        let version = self.get_node().map(|node| node.node.get_cluster().get_format_version_max());
        if version.is_some_and(|version| version < world.read_format_version()) {
            world.count_event("excluded old nodes");
            self.kill_node();
            self.start_node(world, DiskState::Intact);
        }
    }

    pub(crate) fn kill_node(&self) {
        let Some(node) = self.node.lock().take() else { return };
        node.platform.process.kill_tasks();
        node.count_scatter_events();
    }

    /// Shuts the node down as SIGTERM does.
    pub(crate) async fn drain_node(&self, world: &World) {
        let Some(node) = self.get_node() else { return };
        let (executor, running) = (world.executor.clone(), node.clone());
        let shutdown = async move {
            running.node.preload_successors().await;
            running.node.drain().await;
            running.node.close_operations().await;
            running.is_listening.store(false, Ordering::Relaxed);
            let deadline = executor.get_time() + SHUTDOWN_TIMEOUT;
            while Arc::strong_count(&running.requests) > 1 && executor.get_time() < deadline {
                executor.sleep_for(Duration::from_millis(50)).await;
            }
            running.node.leave().await;
        };
        node.run_task(shutdown).await;
        self.kill_node();
    }
}
