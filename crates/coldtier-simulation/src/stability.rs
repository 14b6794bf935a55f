//! Faults that must not evict the majority of the nodes. Each runs alone on a converged cluster,
//! because among overlapping faults almost any eviction can be justified.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_cluster::LEASE_DURATION;
use coldtier_storage::keys::get_head_key;
use futures::future::join_all;

use crate::faults::incident::Incident;
use crate::recovery::{CONVERGENCE_TIMEOUT, wait_for_convergence, wait_for_write};
use crate::violation::{Check, ViolationKind};
use crate::world::World;
use crate::world::host::parse_address;

/// Covers an eviction and a takeover.
const OBSERVATION_DURATION: Duration = Duration::from_secs(13);

/// A slow node has given up its slots after this long.
const DEMOTION_TIMEOUT: Duration = Duration::from_secs(5);

/// A write that begins after the leases of the map's bucket have expired ends within this time.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Exceeds the deadline of the writes that are in flight.
const DRAIN_DURATION: Duration = Duration::from_secs(12);

/// Waits for a write. With the tiny limits of a run, the other writers can overload a namespace. So if
/// theirs have committed meanwhile, the probe is repeated without them, and has the same timeout.
async fn probe_namespace(world: &Arc<World>, index: usize, deadline: Duration) -> Check {
    let get_version = || world.checker.lock().get_head(index).snapshot_version;
    let initial_version = get_version();
    let result = wait_for_write(world, index, deadline).await;
    if result.is_ok() || get_version() == initial_version {
        return result;
    }
    world.count_event("probes without other writers");
    world.are_writers_paused.store(true, Ordering::Relaxed);
    world.executor.sleep_for(DRAIN_DURATION).await;
    let result = wait_for_write(world, index, world.executor.get_time() + WRITE_TIMEOUT).await;
    world.are_writers_paused.store(false, Ordering::Relaxed);
    result
}

/// In some runs, stops one bucket, and checks that the nodes stay ready and write to the others. A
/// striped segment depends on every bucket, and a branch on its source's.
pub(crate) async fn check_bucket_independence(world: &Arc<World>) -> Check {
    let World { random, scenario, executor, .. } = &**world;
    let is_applicable = scenario.bucket_count > 1
        && usize::from(scenario.slot_count.get()) >= scenario.bucket_count
        && scenario.engine.stripe_bytes.is_none()
        && scenario.message_fault_probability == 0.0;
    if !(is_applicable && random.sample_bool(0.5)) {
        return Ok(());
    }
    wait_for_convergence(world, executor.get_time() + CONVERGENCE_TIMEOUT).await?;
    if world.read_format_version() < 4 {
        return Ok(());
    }
    world.count_event("bucket independence checks");
    // The editor copies the map to the mirrors meanwhile.
    executor.sleep_for(LEASE_DURATION).await;
    let bucket_index = random.choose_item(&[0, 0, 1]);
    let mut result = Ok(());
    let check_writes = async {
        executor.sleep_for(LEASE_DURATION * 2).await;
        let deadline = executor.get_time() + WRITE_TIMEOUT;
        for (index, name) in scenario.namespaces.iter().enumerate() {
            if result.is_ok() && world.select_bucket(&get_head_key(name.as_str())) != bucket_index {
                // A client may make the namespace a branch at any time.
                let is_branch = || world.checker.lock().get_head(index).shares_segments;
                let was_branch = is_branch();
                result = probe_namespace(world, index, deadline).await;
                if was_branch || is_branch() {
                    result = Ok(());
                }
            }
        }
        let mut nodes = world.hosts.iter().filter_map(|host| host.get_node());
        if let Some(error) = nodes.find_map(|node| node.node.get_cluster().check_readiness().err())
        {
            result = ViolationKind::NoRecovery.fail(format!("a node is not ready: {error}"));
        }
    };
    let incident = Incident { world, namespace_index: 0, node_index: 0, duration: Duration::ZERO };
    incident.apply_rule_during(incident.create_outage_rule(bucket_index, None), check_writes).await;
    result
}

/// In some runs, slows one node or all, and checks that only a single slow one loses its slots.
pub(crate) async fn check_demotion(world: &Arc<World>) -> Check {
    let World { random, scenario, executor, .. } = &**world;
    let is_applicable = scenario.node_count >= 3 && scenario.message_fault_probability == 0.0;
    if !(is_applicable && random.sample_bool(0.2)) {
        return Ok(());
    }
    wait_for_convergence(world, executor.get_time() + CONVERGENCE_TIMEOUT).await?;
    let (node_index, is_shared) = (world.sample_node_index(), random.sample_bool(0.3));
    let incident = Incident { world, namespace_index: 0, node_index, duration: DEMOTION_TIMEOUT };
    let (slowness, map) =
        (incident.sample_slowness(), world.read_map().expect("the cluster has a map"));
    let capacities = map.get_members().iter().map(|member| member.profile.millicores);
    if !map.has_profiles() || capacities.clone().min() != capacities.max() {
        return Ok(());
    }
    world.count_event("demotion checks");
    let indexes = if is_shared { 0..scenario.node_count } else { node_index..node_index + 1 };
    join_all(
        indexes.map(|node_index| Incident { node_index, ..incident }.slow_down_node(slowness)),
    )
    .await;
    let map = world.read_map().expect("the cluster has a map");
    let slow_members = map.get_members().iter().filter(|member| member.is_slow);
    let slow_indexes = Vec::from_iter(slow_members.map(|member| parse_address(&member.address)));
    match slow_indexes == Vec::from_iter((!is_shared).then_some(node_index)) {
        true => Ok(()),
        false => ViolationKind::UnjustifiedEviction.fail(format!(
            "{slow_indexes:?} are slow after {slowness:?} of node {node_index}; is_shared is {is_shared}"
        )),
    }
}

/// In some runs, injects one such fault and checks that at most its target is evicted.
pub(crate) async fn check_stability(world: &Arc<World>) -> Check {
    let World { random, scenario, executor, .. } = &**world;
    let is_applicable = scenario.node_count >= 3 && scenario.message_fault_probability == 0.0;
    if !(is_applicable && random.sample_bool(0.2)) {
        return Ok(());
    }
    wait_for_convergence(world, executor.get_time() + CONVERGENCE_TIMEOUT).await?;
    world.count_event("stability checks");
    let read_map = || world.read_map().expect("a converged cluster has a map");
    let (old_map, node_index) = (read_map(), world.sample_node_index());
    let incident =
        Incident { world, namespace_index: 0, node_index, duration: OBSERVATION_DURATION };
    let fault = if scenario.node_count == 3 || random.sample_bool(0.3) {
        incident.isolate_during_short_partition().await;
        "an isolated node"
    } else {
        incident.fail_map_reads().await;
        "a fault of the map's bucket"
    };
    let map = read_map();
    let mut others =
        old_map.get_members().iter().filter(|m| parse_address(&m.address) != node_index);
    match others.find(|member| !map.has_member(member.incarnation)) {
        Some(member) => {
            ViolationKind::UnjustifiedEviction.fail(format!("{fault} evicted {}", member.name))
        }
        None => Ok(()),
    }
}
