//! Combinations of faults that are timed to a change of ownership. Independent random faults rarely
//! hit these windows, some of which are a tenth of a second long.

use std::time::Duration;

use futures::join;

use super::incident::Incident;
use crate::clients::{send_probes, send_stuck_write};
use crate::environment::executor::PauseScope;
use crate::world::World;
use crate::world::store::{FaultRule, RequestScope, StorageFault};

/// Covers a takeover.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);

/// Covers the activation of an ownership term.
const HANDOVER_DURATION: Duration = Duration::from_secs(3);

impl Incident<'_> {
    pub(super) async fn pause_during_write(self) {
        let World { random, executor, .. } = &**self.world;
        let namespace_index = self.namespace_index;
        let entry_index = random.choose_item(&[self.node_index, self.world.sample_node_index()]);
        self.world.spawn_task(send_stuck_write(self.world.clone(), namespace_index, entry_index));
        // A write whose upload hangs can be overtaken on an owner that keeps running.
        let rule = FaultRule {
            node_index: self.world.find_owner(namespace_index),
            class: RequestScope::DataWrites,
            fault: StorageFault::LoseRequest,
            probability: random.choose_item(&[0.0, 0.5, 1.0]),
        };
        let duration = Duration::from_millis(random.choose_item(&[200, 3500]));
        let pause = async {
            executor.sleep_for(random.sample_duration(0.05..=200.0)).await;
            self.pause_node(PauseScope::AllTasks).await;
        };
        // A link that fails between the forwarder's probe and its request holds the request.
        let hold_request = async {
            executor.sleep_for(Duration::from_micros(random.sample_range(500..2000))).await;
            let is_blocked = random.sample_bool(0.4);
            self.block_links(self.list_links(|link| is_blocked && link.0 == entry_index)).await;
        };
        join!(Incident { duration, ..self }.apply_rule(rule), pause, hold_request);
    }

    /// Blocks the node's links. It renews its lease until the moment at which it is replaced, and
    /// cannot read the map from then on.
    pub(super) async fn isolate_node(self) {
        let World { network, random, executor, .. } = &**self.world;
        let links = self.list_node_links();
        network.block_links(&links);
        let slow_map = self.create_rule(RequestScope::Map, StorageFault::DelayResponse, 0.3);
        self.apply_rule_during(slow_map, self.wait_for_new_owner()).await;

        let lost_map = self.create_rule(RequestScope::Map, StorageFault::LoseRequest, 0.9);
        let duration = HANDOVER_DURATION + random.choose_item(&[Duration::ZERO, self.duration]);
        join!(
            self.apply_rule_during(lost_map, executor.sleep_for(duration)),
            self.probe_handover()
        );
        network.repair_links(&links);
    }

    /// Drains the node while its swaps are slow.
    pub(super) async fn drain_under_load(self) {
        join!(self.drain_node(), self.probe_handover());
    }

    /// Pauses the owner, isolates its successor, and resumes the first owner when there is a third.
    /// It then releases an ownership term that is two changes old.
    pub(super) async fn resume_after_two_failovers(self) {
        let host = &self.world.hosts[self.node_index];
        let (Ok(_guard), Some(node)) = (host.process_lock.try_lock(), host.get_node()) else {
            return;
        };
        node.platform.process.pause_tasks(PauseScope::AllTasks, 0);
        let successor = self.wait_for_new_owner().await;
        self.world.executor.sleep_for(HANDOVER_DURATION).await;
        let resume = async {
            successor.wait_for_new_owner().await;
            node.platform.process.resume_tasks();
        };
        join!(successor.isolate_node(), resume);
    }

    /// Isolates the owner, and has its successor evicted before that one activates.
    pub(super) async fn evict_successor(self) {
        let evict = async {
            let successor = self.wait_for_new_owner().await;
            let links = self.list_links(|link| link.1 == successor.node_index);
            Incident { duration: HANDOVER_DURATION, ..successor }.block_links(links).await;
        };
        join!(self.isolate_node(), evict);
    }

    /// Returns this incident for the namespace's owner, once that is another node.
    async fn wait_for_new_owner(self) -> Self {
        let wait = async {
            loop {
                match self.world.find_owner(self.namespace_index) {
                    Some(index) if index != self.node_index => return index,
                    _ => self.world.map_changed.notified().await,
                }
            }
        };
        let owner = self.world.executor.run_with_timeout(FAILOVER_TIMEOUT, wait).await;
        Self { node_index: owner.unwrap_or(self.node_index), ..self }
    }

    /// Sends dense traffic, either with writes through other nodes, or with slow ones through this.
    pub(super) async fn probe_handover(self) {
        let entry_index = match self.world.random.sample_bool(0.5) {
            true => self.node_index,
            false => self.world.find_owner(self.namespace_index).unwrap_or(self.node_index),
        };
        let slow_swaps =
            self.create_rule(RequestScope::DataWrites, StorageFault::DelayRequest, 0.7);
        let probes = send_probes(self.world, self.namespace_index, entry_index, HANDOVER_DURATION);
        self.apply_rule_during(slow_swaps, probes).await;
    }

    /// Returns a rule for all of this node's requests of `class` with `probability`, or for none.
    fn create_rule(self, class: RequestScope, fault: StorageFault, probability: f64) -> FaultRule {
        let probability = f64::from(u8::from(self.world.random.sample_bool(probability)));
        FaultRule { node_index: Some(self.node_index), class, fault, probability }
    }
}
