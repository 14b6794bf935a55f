//! Slow nodes, lost zones, and arbitrary moves of slots.

use std::collections::BTreeSet;
use std::time::Duration;

use coldtier_cluster::SlotMove;
use futures::future::join_all;
use futures::join;

use super::incident::Incident;
use crate::environment::executor::PauseScope;
use crate::world::store::{FaultRule, RequestScope, StorageFault};

const LINK_DELAY: Duration = Duration::from_millis(40);

/// What is slow. The nodes have too little data for a slow disk to show.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Slowness {
    /// These tasks run for 10 of each 100 ms.
    Threads(PauseScope),
    PeerLinks,
    StoreLink,
}

impl Incident<'_> {
    pub(crate) fn sample_slowness(self) -> Slowness {
        use Slowness::*;
        let kinds =
            [Threads(PauseScope::AllTasks), Threads(PauseScope::NormalTasks), PeerLinks, StoreLink];
        self.world.random.choose_item(&kinds)
    }

    pub(crate) async fn slow_down_node(self, slowness: Slowness) {
        let (world, end) = (self.world, self.world.executor.get_time() + self.duration);
        match slowness {
            Slowness::Threads(scope) => {
                let host = &world.hosts[self.node_index];
                let (Ok(_guard), Some(node)) = (host.process_lock.try_lock(), host.get_node())
                else {
                    return;
                };
                while world.executor.get_time() < end {
                    node.platform.process.pause_tasks(scope, 0);
                    world.executor.sleep_for(Duration::from_millis(90)).await;
                    node.platform.process.resume_tasks();
                    world.executor.sleep_for(Duration::from_millis(10)).await;
                }
            }
            Slowness::PeerLinks => {
                world.hosts[self.node_index].link_delay.lock().replace(LINK_DELAY);
                world.executor.sleep_for(self.duration).await;
                world.hosts[self.node_index].link_delay.lock().take();
            }
            Slowness::StoreLink => {
                let (node_index, fault) = (Some(self.node_index), StorageFault::SlowLink);
                self.apply_rule(FaultRule {
                    node_index,
                    class: RequestScope::All,
                    fault,
                    probability: 1.0,
                })
                .await;
            }
        }
    }

    /// Kills or pauses every node of this node's zone.
    pub(super) async fn fail_zone(self) {
        let (scenario, is_killed) = (&self.world.scenario, self.world.random.sample_bool(0.5));
        let fail_node = async |node_index| match is_killed {
            true => Self { node_index, ..self }.crash_node().await,
            false => Self { node_index, ..self }.pause_node(PauseScope::AllTasks).await,
        };
        let first_index = self.node_index % scenario.zone_count;
        join_all((first_index..scenario.node_count).step_by(scenario.zone_count).map(fail_node))
            .await;
    }

    /// Exchanges the namespace's slot for a random one and marks it as busy, whatever their loads and
    /// whether or not their terms are active.
    pub(super) async fn exchange_slots(self) {
        let Some(node) = self.world.hosts[self.node_index].get_node() else { return };
        let cluster = node.node.get_cluster().clone();
        let map = cluster.get_map();
        let key_slot = self.world.scenario.namespaces[self.namespace_index].compute_slot();
        let indexes = [
            map.get_slot_index(key_slot),
            self.world.random.sample_range(0..map.get_slots().len()),
        ];
        let create_move = |slot_index: usize, other_index: usize| {
            let (epoch, target) =
                (map.get_slots()[slot_index].epoch, map.get_slots()[other_index].owner?);
            Some(SlotMove { slot_index, epoch, target })
        };
        let moves = [create_move(indexes[0], indexes[1]), create_move(indexes[1], indexes[0])];
        let Some(moves) = moves.into_iter().collect() else { return };
        let exchange = node.run_task(async move {
            cluster.set_busy_slots(&BTreeSet::from([indexes[0]])).await;
            cluster.move_slots(moves).await;
        });
        join!(exchange, self.probe_handover());
    }
}
