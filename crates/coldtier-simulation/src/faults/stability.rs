//! Faults that must not evict the majority of the nodes. Each runs alone on a converged cluster,
//! because among overlapping faults almost any eviction can be justified.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use super::incident::Incident;
use crate::environment::store::{FaultRule, RequestScope, StorageFault};
use crate::host::parse_address;
use crate::recovery::{CONVERGENCE_TIMEOUT, wait_for_convergence};
use crate::violation::{Check, ViolationKind};
use crate::world::World;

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

impl Incident<'_> {
    /// Blocks the node's links, and briefly all others when it has been evicted and requests a
    /// takeover.
    async fn isolate_during_short_partition(self) {
        let World { network, executor, random, map_changed, .. } = &**self.world;
        let block_all_links = async {
            for _ in 0..2 {
                executor.run_with_timeout(self.duration / 3, map_changed.notified()).await;
            }
            let links = self.list_links(|_| true);
            network.block_links(&links);
            executor.sleep_for(random.sample_duration(500.0..=2500.0)).await;
            network.repair_links(&links);
        };
        futures::join!(self.block_links(self.list_node_links()), block_all_links);
    }

    /// Spares two nodes, whose reports would suffice for an eviction.
    async fn fail_map_reads(self) {
        use StorageFault::{LoseRequest, LoseResponse, Throttle};
        let fault = self.world.random.choose_item(&[LoseRequest, LoseResponse, Throttle]);
        let create_rule = |node_index| FaultRule {
            node_index,
            class: RequestScope::Map,
            fault,
            probability: 1.0,
        };
        join_all(
            (2..self.world.hosts.len()).map(|index| self.apply_rule(create_rule(Some(index)))),
        )
        .await;
    }
}
