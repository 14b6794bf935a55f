//! Chooses and injects faults. Each seed enables a random subset of the kinds, and faults overlap.

mod buckets;
mod handover;
pub(crate) mod incident;
pub(crate) mod slowness;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_cluster::JOIN_EPOCH_COUNT;
use coldtier_storage::keys::{MAP_KEY, MARKER_SHARD_COUNT, get_marker_key, get_marker_prefixes};
use futures::future::{FutureExt, join_all};

use self::incident::Incident;
use crate::environment::disk::DiskState;
use crate::environment::executor::PauseScope;
use crate::world::World;
use crate::world::store::{FaultRule, RequestScope, StorageFault};

const STORAGE_FAULTS: [StorageFault; 12] = {
    use StorageFault::*;
    [
        RefuseConnection,
        LoseRequest,
        FailRequest,
        Throttle,
        Conflict,
        RepeatSwap,
        LoseResponse,
        ResetConnection,
        DelayRequest,
        ApplyLate,
        DelayResponse,
        CorruptBody,
    ]
};

const FAULTS: [Fault; 20] = {
    use Fault::*;
    [
        Crash,
        CrashAll,
        Pause,
        Starve,
        Slow,
        ZoneLoss,
        SlotExchange,
        StuckWrite,
        Drain,
        Partition,
        Isolate,
        TwoFailovers,
        EvictSuccessor,
        NodeStorage,
        SharedStorage,
        Outage,
        BucketOutage,
        StaleMirror,
        DropCaches,
        ClockStep,
    ]
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    CrashAll,
    Pause,
    /// Pauses request handling, while heartbeats and lease renewal go on.
    Starve,
    /// Slows the threads or the links of a node.
    Slow,
    ZoneLoss,
    SlotExchange,
    /// Pauses a node just as a write reaches it. The client retries elsewhere without a key.
    StuckWrite,
    Drain,
    /// Blocks links between nodes, in one direction or both.
    Partition,
    /// Cuts a node off from its peers and from the map, so it cannot learn that it was replaced.
    Isolate,
    TwoFailovers,
    EvictSuccessor,
    NodeStorage,
    SharedStorage,
    /// No request reaches the store.
    Outage,
    /// One bucket fails for one node or for all.
    BucketOutage,
    /// An owner keeps its lease through a mirror that its successor cannot change.
    StaleMirror,
    DropCaches,
    ClockStep,
}

impl Fault {
    fn get_event_name(self) -> &'static str {
        match self {
            Self::Crash | Self::CrashAll => "crashes",
            Self::Pause | Self::Starve => "pauses",
            Self::Slow => "slow nodes",
            Self::ZoneLoss => "zone losses",
            Self::SlotExchange => "slot exchanges",
            Self::StuckWrite => "stuck writes",
            Self::Drain => "drains",
            Self::Partition | Self::Isolate | Self::TwoFailovers | Self::EvictSuccessor => {
                "partitions"
            }
            Self::NodeStorage | Self::SharedStorage | Self::Outage => "storage incidents",
            Self::BucketOutage | Self::StaleMirror => "bucket incidents",
            Self::DropCaches => "cache losses",
            Self::ClockStep => "clock steps",
        }
    }
}

/// Injects faults for the scenario's `fault_duration`, and returns when all have been repaired.
pub(crate) async fn inject_faults(world: &Arc<World>) {
    let World { random, scenario, executor, .. } = &**world;
    let share = random.choose_item(&[0.0, 0.25, 0.4]);
    let background_faults = STORAGE_FAULTS.into_iter().filter(|_| random.sample_bool(share));
    let create_rule = |fault| {
        let probability = random.choose_item(&[0.005, 0.02, 0.1]);
        FaultRule { node_index: None, class: RequestScope::All, fault, probability }
    };
    *world.storage_rules.lock() = background_faults.map(create_rule).collect();
    world.has_key_faults.store(true, Ordering::Relaxed);
    let share = random.choose_item(&[0.0, 0.15, 0.4, 0.4]);
    let mut enabled: Vec<_> = FAULTS.into_iter().filter(|_| random.sample_bool(share)).collect();
    enabled.push(random.choose_item(&FAULTS));

    let mut repairs = Vec::new();
    if scenario.starts_with_old_version && scenario.old_version_probability > 0.5 {
        let (task, repair) = upgrade_nodes(world.clone()).remote_handle();
        world.spawn_task(task);
        repairs.push(repair);
    }
    let end = executor.get_time() + scenario.fault_duration;
    while executor.get_time() < end {
        let interval = random.sample_duration(200.0..=scenario.fault_interval_ms_max);
        executor.sleep_for(interval).await;
        let (task, repair) =
            inject_fault(world.clone(), random.choose_item(&enabled)).remote_handle();
        world.spawn_task(task);
        repairs.push(repair);
    }
    join_all(repairs).await;
    world.storage_rules.lock().clear();
    world.has_key_faults.store(false, Ordering::Relaxed);
}

/// Replaces the processes by new ones in turn, from halfway through the faults.
async fn upgrade_nodes(world: Arc<World>) {
    world.executor.sleep_for(world.scenario.fault_duration / 2).await;
    world.is_upgrading.store(true, Ordering::Relaxed);
    for host in &world.hosts {
        let _guard = host.process_lock.lock().await;
        host.drain_node(&world).await;
        host.start_node(&world, DiskState::Intact);
    }
}

async fn inject_fault(world: Arc<World>, fault: Fault) {
    let World { random, scenario, executor, .. } = &*world;
    let namespace_index = world.sample_namespace_index();
    let owner = world.find_owner(namespace_index).filter(|_| random.sample_bool(0.6));
    let node_index = owner.unwrap_or_else(|| world.sample_node_index());
    // Half of the faults last about as long as a failover.
    let duration_ms_max = scenario.fault_duration.as_secs_f64() * 1000.0;
    let duration = random.sample_duration(random.choose_item(&[20.0, 2500.0])..=duration_ms_max);
    if random.sample_bool(0.5) {
        let activity = world.hosts[node_index].storage_activity.notified();
        executor.run_with_timeout(Duration::from_secs(1), activity).await;
    }
    if random.sample_bool(0.1) {
        skip_epochs(&world);
    }
    tracing::info!(?fault, node_index, ?duration, "fault starts");
    world.count_event(fault.get_event_name());
    let incident = Incident { world: &world, namespace_index, node_index, duration };
    match fault {
        Fault::Crash => incident.crash_node().await,
        Fault::CrashAll => {
            let crash = |node_index| Incident { node_index, ..incident }.crash_node();
            join_all((0..scenario.node_count).map(crash)).await;
        }
        Fault::Pause => incident.pause_node(PauseScope::AllTasks).await,
        Fault::Starve => incident.pause_node(PauseScope::NormalTasks).await,
        Fault::Slow => incident.slow_down_node(incident.sample_slowness()).await,
        Fault::ZoneLoss => incident.fail_zone().await,
        Fault::SlotExchange => incident.exchange_slots().await,
        Fault::StuckWrite => incident.pause_during_write().await,
        Fault::ClockStep => incident.step_wall_clock(),
        Fault::Drain => incident.drain_under_load().await,
        Fault::Partition => incident.block_links(incident.sample_partition()).await,
        Fault::Isolate => incident.isolate_node().await,
        Fault::TwoFailovers => incident.resume_after_two_failovers().await,
        Fault::EvictSuccessor => incident.evict_successor().await,
        Fault::NodeStorage => incident.apply_rule(incident.sample_rule(Some(node_index))).await,
        Fault::SharedStorage => incident.apply_rule(incident.sample_rule(None)).await,
        Fault::Outage => incident.stop_store().await,
        Fault::BucketOutage => incident.fail_bucket().await,
        Fault::StaleMirror => incident.isolate_with_stale_mirror().await,
        Fault::DropCaches => incident.drop_caches(),
    }
    tracing::info!(?fault, node_index, "fault ends");
}

/// Advances the map to within a few edits of the expiry of a join: that of a new process, or that
/// of a node which waits to rejoin. A run has too few edits to get there by itself.
fn skip_epochs(world: &World) {
    let Some(mut map) = world.read_map() else { return };
    let created_epoch = world.random.choose_item(&[0, map.get_epoch()]);
    let epoch = created_epoch + JOIN_EPOCH_COUNT - world.random.sample_range(0..4);
    tracing::info!(epoch, "skipping epochs");
    world.count_event("epoch skips");
    map.skip_to_epoch(epoch);
    world.store.put_object(MAP_KEY, map.encode());
}

/// Sweeps and purges the namespaces at random times, far more often than a node does by itself.
pub(crate) async fn run_sweeps(world: Arc<World>) {
    while world.is_fault_phase() {
        let interval = world.random.sample_duration(200.0..=world.scenario.sweep_interval_ms_max);
        world.executor.sleep_for(interval).await;
        drop(start_sweep(&world, world.sample_namespace_index()));
        // A purge would remove the restore points.
        if world.random.sample_bool(0.3) && !world.scenario.variant.has_pages {
            start_purge(&world, world.sample_namespace_index());
        }
    }
}

/// Starts a purge of the namespace on each node. Only its owner does any work.
fn start_purge(world: &World, namespace_index: usize) {
    for node in world.hosts.iter().filter_map(|host| host.get_node()) {
        let engine = node.node.get_engine().clone();
        let name = world.scenario.namespaces[namespace_index].clone();
        drop(node.run_task(async move { drop(engine.purge_namespace(&name).await) }));
    }
}

/// Starts a sweep of the namespace's slot on each node. Only one that holds the lease does any work.
pub(crate) fn start_sweep(
    world: &World,
    namespace_index: usize,
) -> impl Future<Output = Vec<()>> + use<> {
    let slot = world.scenario.namespaces[namespace_index].compute_slot();
    let marker_key = get_marker_key(world.scenario.namespaces[namespace_index].as_str(), "");
    let (marker_key, prefixes) =
        (world.locate_marker(marker_key), get_marker_prefixes(world.scenario.bucket_count));
    let index = prefixes.iter().position(|prefix| marker_key.starts_with(prefix));
    let shard = index.expect("every marker has a prefix") as u16 % MARKER_SHARD_COUNT;
    join_all(world.hosts.iter().filter_map(|host| host.get_node()).map(move |node| {
        let engine = node.node.get_engine().clone();
        node.run_task(async move {
            drop(futures::join!(engine.sweep_slot(slot), engine.sweep_marker_shard(shard)));
        })
    }))
}
