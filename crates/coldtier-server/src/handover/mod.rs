//! Fills the caches of a slot's next owner before the slot moves. See `journal/handover.md`.
//!
//! Nothing here affects an answer: if a message is lost, the first queries are cold, or a pin expires. Other joins
//! and drains change which slots move, so a node repeats its prediction until the map is unchanged.
//!
//! Besides joins and drains, slots move away from a node that is slow ([`slowness`]), has failed
//! ([`standby`]) or has more than its share of the load ([`exchange`]).

mod exchange;
mod inheritance;
mod pins;
mod slot_loads;
mod slow_writes;
mod slowness;
mod standby;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use coldtier_cluster::{Cluster, Member, SlotTransfer};
use coldtier_engine::{ActiveNamespace, Engine, NamespaceName};
use coldtier_runtime::{Admission, FairQueue, Instant, Runtime, catch_panic};
use coldtier_storage::BlockCache;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;

use self::pins::PinHolders;
use self::slot_loads::SlotLoads;
use self::standby::StandbyTable;
use crate::rpc::{PeerClient, PeerMessage};

/// Bounds a message to about 4 MiB. The least queried namespaces are left out.
const NAMESPACE_COUNT_MAX: usize = 32_768;

/// The longest wait for the exchange of a list of namespaces.
const LIST_TIMEOUT: Duration = Duration::from_millis(500);

/// The time from the end of a preload within which its slots are expected to move.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(15);

/// A read that is sent at the very instant of an activation does not count as following it.
const CLOCK_RESOLUTION: Duration = Duration::from_micros(1);

/// A shorter pass of a preload is not repeated, since little was written meanwhile.
const FINAL_PASS_DURATION: Duration = Duration::from_secs(1);

/// The longest time for copying the most queried namespaces from the disk cache to memory.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(3);

/// The interval at which a resumed node checks whether its backlog of reads has drained.
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// At 80 ms a read, this loads 1,600 heads a second.
const NAMESPACE_CONCURRENCY: usize = 128;

/// Moves the caches and heads of namespaces along with their slots.
pub(crate) struct Handover {
    pub(crate) runtime: Runtime,
    pub(crate) cluster: Cluster,
    pub(crate) engine: Arc<Engine>,
    pub(crate) peers: PeerClient,
    /// The reads that arrived while this node was paused.
    pub(crate) resumed_reads: Arc<FairQueue>,
    /// The longest preload before a join or a drain.
    pub(crate) timeout: Duration,
    pub(crate) inherited_read_count: Arc<AtomicU64>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) block_cache: BlockCache,
    pub(crate) slot_loads: Mutex<SlotLoads>,
    pub(crate) standbys: Mutex<StandbyTable>,
    pub(crate) pin_holders: Mutex<PinHolders>,
}

impl Handover {
    /// Runs every task of this module.
    pub(crate) async fn run_tasks(self: Arc<Self>) {
        let tasks = [
            self.clone().preload_and_join().boxed(),
            self.clone().announce_lost_namespaces().boxed(),
            self.clone().follow_demotions().boxed(),
            self.clone().measure_disk_reads().boxed(),
            self.clone().measure_core_wait().boxed(),
            self.clone().nominate_standbys().boxed(),
            self.clone().load_standby_namespaces().boxed(),
            self.clone().adopt_standby_namespaces().boxed(),
            self.clone().measure_slot_loads().boxed(),
            self.clone().exchange_slots().boxed(),
            self.clone().copy_pins().boxed(),
        ];
        FuturesUnordered::from_iter(tasks).collect().await
    }

    /// Joins the cluster, and again after each eviction. It first caches the namespaces that this
    /// node is going to own.
    async fn preload_and_join(self: Arc<Self>) {
        loop {
            let mut transfers = self.cluster.predict_join().await;
            let deadline = self.runtime.now() + self.timeout;
            // The reads that arrived during a pause load the cluster as much as a handover does.
            while self.resumed_reads.get_held_amount() > 0 && self.runtime.now() < deadline {
                self.runtime.sleep(BACKLOG_POLL_INTERVAL).await;
            }
            let mut loaded_names = BTreeSet::new();
            loop {
                let epoch = self.cluster.get_map().get_epoch();
                let mut namespaces = self.collect_namespaces(transfers.clone()).await;
                namespaces.retain(|namespace| loaded_names.insert(namespace.name.clone()));
                // Many joiners would otherwise ask up to 128 owners each after every edit.
                if namespaces.is_empty() {
                    break;
                }
                self.preload_namespaces(namespaces, deadline).await;
                if !self.should_predict_again(epoch, deadline) {
                    break;
                }
                transfers = self.cluster.predict_join().await;
            }
            let _ = self.runtime.run_until(deadline, self.wait_for_owners_writes(transfers)).await;
            self.cluster.join();
        }
    }

    fn should_predict_again(&self, predicted_epoch: u64, deadline: Instant) -> bool {
        self.cluster.get_map().get_epoch() != predicted_epoch && self.runtime.now() < deadline
    }

    async fn collect_namespaces(&self, transfers: Vec<SlotTransfer>) -> Vec<ActiveNamespace> {
        let deadline = self.runtime.now() + LIST_TIMEOUT;
        let request_list = async |SlotTransfer { peer, slot_indexes }| {
            let message = PeerMessage::ListNamespaces { slot_indexes };
            let reply =
                self.runtime.run_until(deadline, self.peers.fetch_reply::<Vec<_>>(&peer, &message));
            reply.await.ok().flatten().unwrap_or_default()
        };
        join_all(transfers.into_iter().map(request_list)).await.concat()
    }

    /// Waits until the successors of this node have cached its namespaces.
    pub(crate) async fn preload_successors(&self) {
        let deadline = self.runtime.now() + self.timeout;
        let mut sent_pairs = BTreeSet::new();
        loop {
            let epoch = self.cluster.get_map().get_epoch();
            let mut lists = self.group_namespaces(self.cluster.predict_drain());
            for (peer, namespaces) in &mut lists {
                namespaces
                    .retain(|active| sent_pairs.insert((peer.incarnation, active.name.clone())));
            }
            self.send_preloads(lists, deadline - self.runtime.now()).await;
            if !self.should_predict_again(epoch, deadline) {
                return;
            }
        }
    }

    /// Tells the new owner of every slot that this node loses which namespaces are active. That
    /// covers the moves that nobody has predicted.
    async fn announce_lost_namespaces(self: Arc<Self>) {
        let mut map = self.cluster.get_map();
        loop {
            self.cluster.wait_for_newer_map(map.get_epoch()).await;
            let previous_map = std::mem::replace(&mut map, self.cluster.get_map());
            let transfers = previous_map.list_lost_slots(self.cluster.get_incarnation(), &map);
            if !transfers.is_empty() {
                self.send_preloads(self.group_namespaces(transfers), Duration::ZERO).await;
            }
        }
    }

    async fn send_preloads(&self, lists: Vec<(Member, Vec<ActiveNamespace>)>, timeout: Duration) {
        let deadline = self.runtime.now() + timeout.max(LIST_TIMEOUT);
        let send_preload = async |(peer, namespaces): (Member, Vec<_>)| {
            if !namespaces.is_empty() {
                let message = PeerMessage::Preload { namespaces, timeout };
                self.peers.send_message::<()>(&peer, &message, deadline).await;
            }
        };
        join_all(lists.into_iter().map(send_preload)).await;
    }

    /// Returns the active namespaces of each of `transfers`.
    fn group_namespaces(
        &self,
        transfers: Vec<SlotTransfer>,
    ) -> Vec<(Member, Vec<ActiveNamespace>)> {
        let namespaces = self.engine.list_active_namespaces();
        let select = |SlotTransfer { peer, slot_indexes }| {
            (peer, self.select_namespaces(&namespaces, &slot_indexes))
        };
        transfers.into_iter().map(select).collect()
    }

    /// Returns the most queried `namespaces` that belong to `slot_indexes`.
    pub(crate) fn select_namespaces(
        &self,
        namespaces: &[ActiveNamespace],
        slot_indexes: &BTreeSet<usize>,
    ) -> Vec<ActiveNamespace> {
        let map = self.cluster.get_map();
        let mut selected: Vec<_> = (namespaces.iter())
            .filter(|active| slot_indexes.contains(&map.get_slot_index(active.name.compute_slot())))
            .cloned()
            .collect();
        sort_by_query_rate(&mut selected);
        selected.truncate(NAMESPACE_COUNT_MAX);
        selected
    }

    /// Caches `namespaces` until `deadline`, the most queried first, and revalidates them when their
    /// slots arrive.
    pub(crate) async fn preload_namespaces(
        self: &Arc<Self>,
        mut namespaces: Vec<ActiveNamespace>,
        deadline: Instant,
    ) {
        if namespaces.is_empty() {
            return;
        }
        sort_by_query_rate(&mut namespaces);
        namespaces.iter().for_each(|active| self.engine.adopt_query_rate(active));
        let names: Vec<_> = namespaces.into_iter().map(|active| active.name).collect();
        let (handover, expected_names) = (self.clone(), names.clone());
        self.runtime.spawn(async move {
            let revalidate = handover.revalidate_on_activation(expected_names);
            let _ = handover.runtime.run_until(deadline + ACTIVATION_TIMEOUT, revalidate).await;
        });

        let (namespace_count, started_at) = (names.len(), self.runtime.now());
        if started_at >= deadline {
            return;
        }
        let is_complete =
            self.runtime.run_until(deadline, self.run_preload_passes(names).boxed()).await.is_ok();
        let duration = self.runtime.now() - started_at;
        tracing::info!(namespace_count, is_complete, ?duration, "preloaded namespaces");
    }

    /// Each pass loads what was written during the previous one, for as long as the passes halve.
    async fn run_preload_passes(&self, names: Vec<NamespaceName>) {
        let preload = |name| async move {
            if let Ok(Err(error)) = catch_panic(self.engine.preload_namespace(&name)).await {
                tracing::debug!(%name, %error, "cannot preload a namespace");
            }
        };
        let mut previous_duration = Duration::MAX;
        loop {
            let started_at = self.runtime.now();
            stream::iter(names.clone()).for_each_concurrent(NAMESPACE_CONCURRENCY, preload).await;
            let deadline = self.runtime.now() + PROMOTION_TIMEOUT;
            let _ = self.runtime.run_until(deadline, self.engine.promote_namespaces(&names)).await;
            let duration = self.runtime.now() - started_at;
            if duration < FINAL_PASS_DURATION || duration > previous_duration / 2 {
                return;
            }
            previous_duration = duration;
        }
    }

    /// A lease covers only heads that were fenced after its activation. Fencing them at once saves
    /// each namespace's next queries a round trip, and finds segments written since the preload.
    async fn revalidate_on_activation(&self, mut names: Vec<NamespaceName>) {
        while !names.is_empty() {
            let key_slots: Vec<_> = names.iter().map(NamespaceName::compute_slot).collect();
            self.cluster.wait_for_any_lease(&key_slots).await;
            let is_leased = |name: &mut NamespaceName| {
                self.cluster.get_activation_time(name.compute_slot()).is_some()
            };
            let leased_names: Vec<_> = names.extract_if(.., is_leased).collect();
            self.runtime.sleep(CLOCK_RESOLUTION).await;
            let revalidate = |name| async move {
                drop(self.engine.warm_cache(&name).await);
                self.engine.fence_namespace(&name).await;
            };
            stream::iter(leased_names).for_each_concurrent(NAMESPACE_CONCURRENCY, revalidate).await;
        }
    }
}

fn sort_by_query_rate(namespaces: &mut [ActiveNamespace]) {
    namespaces.sort_by(|left, right| right.query_rate.total_cmp(&left.query_rate));
}
