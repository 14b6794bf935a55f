//! Chooses and injects faults. Each seed enables a random subset of the kinds, and faults overlap.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{FutureExt, join_all};

use crate::clients::send_stuck_write;
use crate::environment::disk::DiskState;
use crate::environment::executor::PauseScope;
use crate::environment::network::Link;
use crate::environment::store::{FaultRule, RequestClass, StorageFault};
use crate::world::World;

const STORAGE_FAULTS: [StorageFault; 11] = {
    use StorageFault::*;
    [
        RefuseConnection,
        LoseRequest,
        FailRequest,
        Throttle,
        Conflict,
        LoseResponse,
        ResetConnection,
        DelayRequest,
        ApplyLate,
        DelayResponse,
        CorruptBody,
    ]
};

const FAULTS: [Fault; 12] = {
    use Fault::*;
    [
        Crash,
        CrashAll,
        Pause,
        Starve,
        StuckWrite,
        Drain,
        Partition,
        Isolate,
        NodeStorage,
        SharedStorage,
        Outage,
        DropCaches,
    ]
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    CrashAll,
    Pause,
    /// Pauses request handling, while heartbeats and lease renewal go on.
    Starve,
    /// Pauses a node just as a write reaches it. The client retries elsewhere without a key.
    StuckWrite,
    Drain,
    /// Blocks links between nodes, in one direction or both.
    Partition,
    /// Cuts a node off from its peers and from the map, so it cannot learn that it was replaced.
    Isolate,
    NodeStorage,
    SharedStorage,
    /// No request reaches the store.
    Outage,
    DropCaches,
}

impl Fault {
    fn get_event_name(self) -> &'static str {
        match self {
            Self::Crash | Self::CrashAll => "crashes",
            Self::Pause | Self::Starve => "pauses",
            Self::StuckWrite => "stuck writes",
            Self::Drain => "drains",
            Self::Partition | Self::Isolate => "partitions",
            Self::NodeStorage | Self::SharedStorage | Self::Outage => "storage incidents",
            Self::DropCaches => "cache losses",
        }
    }
}

/// Injects faults for the scenario's `fault_duration`, and returns when all have been repaired.
pub(crate) async fn inject_faults(world: &Arc<World>) {
    let World { random, scenario, executor, .. } = &**world;
    let background_faults = STORAGE_FAULTS.into_iter().filter(|_| random.sample_bool(0.25));
    let create_rule = |fault| {
        let probability = random.choose_item(&[0.005, 0.02, 0.1]);
        FaultRule { node_index: None, class: RequestClass::All, fault, probability }
    };
    *world.storage_rules.lock() = background_faults.map(create_rule).collect();
    let mut enabled: Vec<_> = FAULTS.into_iter().filter(|_| random.sample_bool(0.4)).collect();
    enabled.push(random.choose_item(&FAULTS));

    let mut repairs = Vec::new();
    while executor.get_time() < scenario.fault_duration {
        let interval = random.sample_duration(200.0..=scenario.fault_interval_ms_max);
        executor.sleep_for(interval).await;
        let (task, repair) =
            inject_fault(world.clone(), random.choose_item(&enabled)).remote_handle();
        world.spawn_task(task);
        repairs.push(repair);
    }
    join_all(repairs).await;
    world.storage_rules.lock().clear();
}

async fn inject_fault(world: Arc<World>, fault: Fault) {
    let World { random, scenario, executor, .. } = &*world;
    let owner =
        world.find_owner(world.sample_namespace_index()).filter(|_| random.sample_bool(0.6));
    let node_index = owner.unwrap_or_else(|| world.sample_node_index());
    // Half of the faults last about as long as a failover.
    let duration_ms_max = scenario.fault_duration.as_secs_f64() * 1000.0;
    let duration = random.sample_duration(random.choose_item(&[20.0, 2500.0])..=duration_ms_max);
    if random.sample_bool(0.5) {
        let activity = world.hosts[node_index].storage_activity.notified();
        executor.run_with_timeout(Duration::from_secs(1), activity).await;
    }
    tracing::info!(?fault, node_index, ?duration, "fault starts");
    world.count_event(fault.get_event_name());
    let incident = Incident { world: &world, node_index, duration };
    match fault {
        Fault::Crash => incident.crash_node().await,
        Fault::CrashAll => {
            let crash = |node_index| Incident { node_index, ..incident }.crash_node();
            join_all((0..scenario.node_count).map(crash)).await;
        }
        Fault::Pause => incident.pause_node(PauseScope::AllTasks).await,
        Fault::Starve => incident.pause_node(PauseScope::NormalTasks).await,
        Fault::StuckWrite => incident.pause_during_write().await,
        Fault::Drain => incident.drain_node().await,
        Fault::Partition => incident.block_links(incident.sample_partition()).await,
        Fault::Isolate => incident.isolate_node().await,
        Fault::NodeStorage => incident.apply_rule(incident.sample_rule(Some(node_index))).await,
        Fault::SharedStorage => incident.apply_rule(incident.sample_rule(None)).await,
        Fault::Outage => incident.stop_store().await,
        Fault::DropCaches => incident.drop_caches(),
    }
    tracing::info!(?fault, node_index, "fault ends");
}

/// The target and the length of one fault.
#[derive(Clone, Copy)]
struct Incident<'a> {
    world: &'a Arc<World>,
    node_index: usize,
    duration: Duration,
}

impl Incident<'_> {
    async fn wait_for_end(self) {
        self.world.executor.sleep_for(self.duration).await;
    }

    fn pause_process(self, scope: PauseScope) {
        let poll_count = self.world.random.choose_item(&[0, 0, 1, 2, 3, 5, 8, 30]);
        let node = self.world.hosts[self.node_index].get_node();
        node.inspect(|node| node.platform.process.pause_tasks(scope, poll_count));
    }

    async fn pause_node(self, scope: PauseScope) {
        let host = &self.world.hosts[self.node_index];
        let Ok(_guard) = host.process_lock.try_lock() else { return };
        self.pause_process(scope);
        self.wait_for_end().await;
        host.get_node().inspect(|node| node.platform.process.resume_tasks());
    }

    async fn pause_during_write(self) {
        let World { random, executor, .. } = &**self.world;
        let namespace_index = self.world.sample_namespace_index();
        let entry_index = random.choose_item(&[self.node_index, self.world.sample_node_index()]);
        self.world.spawn_task(send_stuck_write(self.world.clone(), namespace_index, entry_index));
        // A write whose upload hangs can be overtaken on an owner that keeps running.
        let rule = FaultRule {
            node_index: self.world.find_owner(namespace_index),
            class: RequestClass::DataWrites,
            fault: StorageFault::LoseRequest,
            probability: random.choose_item(&[0.0, 0.5, 1.0]),
        };
        let duration = Duration::from_millis(random.choose_item(&[200, 3500]));
        let pause = async {
            executor.sleep_for(random.sample_duration(0.05..=200.0)).await;
            self.pause_node(PauseScope::AllTasks).await;
        };
        futures::join!(Incident { duration, ..self }.apply_rule(rule), pause);
    }

    async fn crash_node(self) {
        let host = &self.world.hosts[self.node_index];
        let Ok(_guard) = host.process_lock.try_lock() else { return };
        // The pause selects the await point at which the process dies.
        self.pause_process(PauseScope::AllTasks);
        self.world.executor.sleep_for(self.world.random.sample_duration(0.01..=100.0)).await;
        host.kill_node();
        self.restart_node().await;
    }

    async fn drain_node(self) {
        let host = &self.world.hosts[self.node_index];
        let Ok(_guard) = host.process_lock.try_lock() else { return };
        host.drain_node(self.world).await;
        self.restart_node().await;
    }

    async fn restart_node(self) {
        use DiskState::*;
        self.wait_for_end().await;
        let has_survivor = !self.world.list_running_nodes().is_empty();
        if has_survivor && self.world.random.sample_bool(0.1) {
            return tracing::info!(self.node_index, "the node stays down");
        }
        let disk_state = self.world.random.choose_item(&[Intact, Empty, Old, Corrupt]);
        self.world.hosts[self.node_index].start_node(self.world, disk_state);
    }

    fn drop_caches(self) {
        if let Some(node) = self.world.hosts[self.node_index].get_node() {
            let engine = node.node.get_engine().clone();
            drop(node.run_task(async move { engine.drop_caches().await }));
        }
    }

    fn list_links(self, is_included: impl Fn(Link) -> bool) -> Vec<Link> {
        let indexes = 0..self.world.hosts.len();
        let links = indexes.clone().flat_map(|source| indexes.clone().map(move |t| (source, t)));
        links.filter(|&link| link.0 != link.1 && is_included(link)).collect()
    }

    fn sample_partition(self) -> Vec<Link> {
        let (random, other_index) = (&self.world.random, self.world.sample_node_index());
        let is_inside = |index| index == self.node_index;
        let sides = random.generate_u64();
        let kind = random.sample_range(0..6);
        self.list_links(|(source, target)| match kind {
            0 => is_inside(source),
            1 => is_inside(target),
            2 => is_inside(source) || is_inside(target),
            3 => (source, target) == (other_index, self.node_index),
            4 => (sides >> source ^ sides >> target) & 1 == 1,
            _ => random.sample_bool(0.4),
        })
    }

    async fn block_links(self, links: Vec<Link>) {
        tracing::info!(?links, "blocking links");
        self.world.network.block_links(&links);
        self.wait_for_end().await;
        self.world.network.repair_links(&links);
    }

    async fn isolate_node(self) {
        let random = &self.world.random;
        let links = self.list_links(|link| link.0 == self.node_index || link.1 == self.node_index);
        let rule = FaultRule {
            node_index: Some(self.node_index),
            class: random.choose_item(&[RequestClass::Map, RequestClass::Map, RequestClass::All]),
            fault: random.choose_item(&[StorageFault::LoseResponse, StorageFault::DelayResponse]),
            probability: 1.0,
        };
        // Until then the node renews its lease, while its peers already suspect it.
        let delay = self.duration.min(Duration::from_millis(random.sample_range(0..1600)));
        let lose_map = async {
            self.world.executor.sleep_for(delay).await;
            Incident { duration: self.duration - delay, ..self }.apply_rule(rule).await;
        };
        futures::join!(self.block_links(links), lose_map);
    }

    fn sample_rule(self, node_index: Option<usize>) -> FaultRule {
        use RequestClass::*;
        let random = &self.world.random;
        FaultRule {
            node_index,
            class: random.choose_item(&[All, Map, Data, DataWrites]),
            fault: random.choose_item(&STORAGE_FAULTS),
            probability: random.choose_item(&[0.3, 0.7, 1.0]),
        }
    }

    async fn apply_rule(self, rule: FaultRule) {
        tracing::info!(?rule, "adding a storage fault");
        self.world.storage_rules.lock().push(rule);
        self.wait_for_end().await;
        let mut rules = self.world.storage_rules.lock();
        let index = rules.iter().rposition(|other| *other == rule);
        rules.remove(index.expect("only this incident removes its rule"));
    }

    async fn stop_store(self) {
        let checker = &self.world.checker;
        if !checker.lock().is_storage_down() {
            checker.lock().set_outage_start(Some(self.world.executor.get_time()));
            self.wait_for_end().await;
            checker.lock().set_outage_start(None);
        }
    }
}

/// Sweeps the namespaces' slots at random times, far more often than a node does by itself.
pub(crate) async fn run_sweeps(world: Arc<World>) {
    while world.is_fault_phase() {
        let interval = world.random.sample_duration(200.0..=world.scenario.sweep_interval_ms_max);
        world.executor.sleep_for(interval).await;
        drop(start_sweep(&world, world.sample_namespace_index()));
    }
}

/// Starts a sweep of the namespace's slot on each node. Only one that holds the lease does any work.
pub(crate) fn start_sweep(
    world: &World,
    namespace_index: usize,
) -> impl Future<Output = Vec<()>> + use<> {
    let slot = world.scenario.namespaces[namespace_index].compute_slot();
    join_all(world.hosts.iter().filter_map(|host| host.get_node()).map(|node| {
        let engine = node.node.get_engine().clone();
        node.run_task(async move { drop(engine.sweep_slot(slot).await) })
    }))
}
