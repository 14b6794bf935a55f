//! Faults that must not evict the majority of the nodes. Each runs alone on a converged cluster,
//! because among overlapping faults almost any eviction can be justified.

use std::sync::Arc;
use std::time::Duration;

use coldtier_cluster::LEASE_DURATION;
use coldtier_storage::keys::get_head_key;

use crate::faults::incident::Incident;
use crate::recovery::{CONVERGENCE_TIMEOUT, wait_for_convergence, wait_for_write};
use crate::violation::{Check, ViolationKind};
use crate::world::World;
use crate::world::host::parse_address;

/// Covers an eviction and a takeover.
const OBSERVATION_DURATION: Duration = Duration::from_secs(13);

/// A write that begins after the leases of the map's bucket have expired ends within this time.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// In some runs, stops one bucket, and checks that the nodes stay ready and write to the others. A
/// striped segment depends on every bucket.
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
                result = wait_for_write(world, index, deadline).await;
            }
        }
        if result.is_ok() {
            result = wait_for_convergence(world, executor.get_time()).await;
        }
    };
    let incident = Incident { world, namespace_index: 0, node_index: 0, duration: Duration::ZERO };
    incident.apply_rule_during(incident.create_outage_rule(bucket_index, None), check_writes).await;
    result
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
