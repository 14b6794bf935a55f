//! Faults that must not evict the majority of the nodes. Each runs alone on a converged cluster,
//! because among overlapping faults almost any eviction can be justified.

use std::sync::Arc;
use std::time::Duration;

use crate::faults::incident::Incident;
use crate::recovery::{CONVERGENCE_TIMEOUT, wait_for_convergence};
use crate::violation::{Check, ViolationKind};
use crate::world::World;
use crate::world::host::parse_address;

/// Covers an eviction and a takeover.
const OBSERVATION_DURATION: Duration = Duration::from_secs(13);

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
