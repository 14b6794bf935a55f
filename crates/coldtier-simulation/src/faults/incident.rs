//! The basic faults of processes, links and storage.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use coldtier_engine::STALENESS_MAX;

use super::STORAGE_FAULTS;
use crate::environment::disk::DiskState;
use crate::environment::executor::PauseScope;
use crate::world::World;
use crate::world::network::Link;
use crate::world::store::{FaultRule, RequestScope, StorageFault};

/// The target and the length of one fault.
#[derive(Clone, Copy)]
pub(crate) struct Incident<'a> {
    pub(crate) world: &'a Arc<World>,
    /// The namespace that the fault aims at.
    pub(crate) namespace_index: usize,
    pub(crate) node_index: usize,
    pub(crate) duration: Duration,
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

    pub(crate) async fn pause_node(self, scope: PauseScope) {
        let host = &self.world.hosts[self.node_index];
        let Ok(_guard) = host.process_lock.try_lock() else { return };
        self.pause_process(scope);
        self.wait_for_end().await;
        host.get_node().inspect(|node| node.platform.process.resume_tasks());
    }

    pub(crate) async fn crash_node(self) {
        let host = &self.world.hosts[self.node_index];
        let Ok(_guard) = host.process_lock.try_lock() else { return };
        // The pause selects the await point at which the process dies.
        self.pause_process(PauseScope::AllTasks);
        self.world.executor.sleep_for(self.world.random.sample_duration(0.01..=100.0)).await;
        host.kill_node();
        self.restart_node().await;
    }

    pub(crate) async fn drain_node(self) {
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

    pub(crate) fn step_wall_clock(self) {
        let skew = self.world.random.sample_duration(1.0..=30_000.0);
        let node = self.world.hosts[self.node_index].get_node();
        node.inspect(|node| node.platform.step_wall_clock(skew));
    }

    pub(crate) fn drop_caches(self) {
        if let Some(node) = self.world.hosts[self.node_index].get_node() {
            let engine = node.node.get_engine().clone();
            drop(node.run_task(async move { engine.drop_caches().await }));
        }
    }

    pub(crate) fn list_links(self, is_included: impl Fn(Link) -> bool) -> Vec<Link> {
        let indexes = 0..self.world.hosts.len();
        let links = indexes.clone().flat_map(|source| indexes.clone().map(move |t| (source, t)));
        links.filter(|&link| link.0 != link.1 && is_included(link)).collect()
    }

    pub(crate) fn list_node_links(self) -> Vec<Link> {
        self.list_links(|link| link.0 == self.node_index || link.1 == self.node_index)
    }

    pub(crate) fn sample_partition(self) -> Vec<Link> {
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

    pub(crate) async fn block_links(self, links: Vec<Link>) {
        tracing::info!(?links, "blocking links");
        self.world.network.block_links(&links);
        self.wait_for_end().await;
        self.world.network.repair_links(&links);
    }

    pub(crate) fn sample_rule(self, node_index: Option<usize>) -> FaultRule {
        use RequestScope::*;
        let random = &self.world.random;
        FaultRule {
            node_index,
            class: random.choose_item(&[All, Map, Data, DataWrites]),
            fault: random.choose_item(&STORAGE_FAULTS),
            probability: random.choose_item(&[0.3, 0.7, 1.0]),
        }
    }

    pub(crate) async fn apply_rule(self, rule: FaultRule) {
        self.apply_rule_during(rule, self.wait_for_end()).await;
    }

    pub(crate) async fn apply_rule_during(self, rule: FaultRule, future: impl Future) {
        tracing::info!(?rule, "adding a storage fault");
        self.world.storage_rules.lock().push(rule);
        future.await;
        let mut rules = self.world.storage_rules.lock();
        let index = rules.iter().rposition(|other| *other == rule);
        rules.remove(index.expect("only this incident removes its rule"));
    }

    pub(crate) async fn stop_store(self) {
        let checker = &self.world.checker;
        if !checker.lock().is_storage_down() {
            checker.lock().set_outage_start(Some(self.world.executor.get_time()));
            // Some outages outlast the bound on eventual reads.
            let extension = STALENESS_MAX * u32::from(self.world.random.sample_bool(0.02));
            self.world.executor.sleep_for(self.duration + extension).await;
            checker.lock().set_outage_start(None);
        }
    }

    /// Blocks the node's links, and briefly all others when it has been evicted and requests a
    /// takeover.
    pub(crate) async fn isolate_during_short_partition(self) {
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
    pub(crate) async fn fail_map_reads(self) {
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
