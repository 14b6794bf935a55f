//! Bounds each node's load under skewed traffic. See `journal/load-balancing.md`.
//!
//! A node compares its utilization with that of a few random members. If it stands out twice in a row,
//! it exchanges heavy slots for the lightest ones of the least loaded of them, after both have cached
//! the other's namespaces. Slot counts do not change, so joins and removals undo no exchange, and the
//! cost for each node does not depend on the size of the cluster.

use std::sync::Arc;
use std::time::Duration;

use coldtier_cluster::{Member, SlotMove, SlotTransfer};
use futures::future::{join, join_all};

use super::slot_loads::{NodeLoad, SlotLoad, pair_slots};
use super::{Handover, LIST_TIMEOUT};
use crate::rpc::PeerMessage;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const COMPARISON_INTERVAL: Duration = Duration::from_secs(3);

/// The members that one comparison asks for their load.
const SAMPLED_COUNT: usize = 8;

/// Below this utilization no query waits for another, so an exchange would gain nothing.
const UTILIZATION_MIN: f64 = 0.1;

/// A node stands out above this multiple of the mean utilization.
const IMBALANCE_RATIO_MAX: f64 = 1.15;

/// An exchange moves at most this many slots each way, and a quarter of a node's.
const PAIR_COUNT_MAX: usize = 32;

/// The time beyond the preload for which a node's offer excludes other exchanges.
const RESERVATION_MARGIN: Duration = Duration::from_secs(5);

impl Handover {
    pub(super) async fn measure_slot_loads(self: Arc<Self>) {
        loop {
            self.runtime.sleep(SAMPLE_INTERVAL).await;
            let (map, owner) = (self.cluster.get_map(), Some(self.cluster.get_incarnation()));
            let mut cpu_seconds = vec![0.0; map.get_slots().len()];
            // A tenant's group is the slot of its namespace.
            for (key_slot, &seconds) in self.admission.take_group_times().iter().enumerate() {
                if seconds > 0.0 {
                    cpu_seconds[map.get_slot_index(key_slot as u16)] += f64::from(seconds);
                }
            }
            let slots = map.get_slots().iter().enumerate().filter(|(_, slot)| slot.owner == owner);
            let terms = slots.map(|(index, slot)| (index, slot.epoch));
            self.slot_loads.lock().record_sample(terms, &cpu_seconds, self.runtime.now());
        }
    }

    /// Returns this node's load, unless it is in an exchange or has not measured a new slot yet.
    pub(crate) fn get_node_load(&self) -> Option<NodeLoad> {
        let map = self.cluster.get_map();
        let millicores = map.find_member(self.cluster.get_incarnation())?.profile.millicores;
        let loads = self.slot_loads.lock();
        (millicores > 0 && loads.is_available(self.runtime.now()))
            .then(|| NodeLoad { load: loads.sum_loads(), capacity: f64::from(millicores) / 1000.0 })
    }

    /// Returns `count` of the lightest slots and excludes other exchanges, or none if there is one.
    pub(crate) fn reserve_slots(&self, count: usize) -> Vec<SlotLoad> {
        let pinned_index = self.cluster.get_pinned_slot_index();
        let (mut loads, now) = (self.slot_loads.lock(), self.runtime.now());
        if !loads.is_available(now) {
            return Vec::new();
        }
        loads.reserved_until = now + self.timeout + RESERVATION_MARGIN;
        let mut slots = loads.list_slots(pinned_index);
        slots.truncate(count);
        slots
    }

    pub(super) async fn exchange_slots(self: Arc<Self>) {
        let mut was_overloaded = false;
        loop {
            // Nodes that decide at the same time would choose the same partner.
            let interval = match was_overloaded {
                true => self.runtime.add_jitter(COMPARISON_INTERVAL),
                false => COMPARISON_INTERVAL,
            };
            self.runtime.sleep(interval).await;
            let partner = self.find_partner().await;
            let is_due = std::mem::replace(&mut was_overloaded, partner.is_some());
            if let Some((peer, amount)) = partner.filter(|_| is_due) {
                self.shift_load(peer, amount).await;
                self.slot_loads.lock().reserved_until = self.runtime.now();
            }
        }
    }

    /// If this node stands out, returns a member and the load that gives both the same utilization.
    async fn find_partner(&self) -> Option<(Member, f64)> {
        // The coordinator would probably refuse the moves, after both nodes have loaded the slots.
        (!self.cluster.is_congested()).then_some(())?;
        let own = self.get_node_load().filter(|own| own.get_utilization() >= UTILIZATION_MIN)?;
        let (map, incarnation) = (self.cluster.get_map(), self.cluster.get_incarnation());
        let mut members = map.rank_members(self.runtime.generate_u64());
        members.remove(members.iter().position(|member| member.incarnation == incarnation)?);
        members.truncate(SAMPLED_COUNT);
        let deadline = self.runtime.now() + LIST_TIMEOUT;
        let request_load = async |member| {
            let reply = self.peers.send_message(member, &PeerMessage::GetNodeLoad, deadline).await;
            reply.flatten().map(|load: NodeLoad| (member, load))
        };
        let peers = Vec::from_iter(
            join_all(members.into_iter().map(request_load)).await.into_iter().flatten(),
        );
        let loads = || peers.iter().map(|(_, load)| load).chain([&own]);
        let mean = loads().map(|node| node.load).sum::<f64>()
            / loads().map(|node| node.capacity).sum::<f64>();
        let &(member, peer) = (peers.iter())
            .min_by(|left, right| left.1.get_utilization().total_cmp(&right.1.get_utilization()))?;
        let common = (own.load + peer.load) / (own.capacity + peer.capacity);
        (own.get_utilization() > IMBALANCE_RATIO_MAX * mean)
            .then(|| (member.clone(), own.load - common * own.capacity))
    }

    async fn shift_load(self: &Arc<Self>, peer: Member, amount: f64) -> Option<()> {
        let (owned, total_load) =
            (self.reserve_slots(usize::MAX), self.slot_loads.lock().sum_loads());
        // The peer reserves nothing for an exchange that even idle slots could not make worthwhile.
        let idle_slot = SlotLoad { slot_index: 0, epoch: 0, load: 0.0 };
        let idle_slots = vec![idle_slot; owned.len().div_ceil(4).min(PAIR_COUNT_MAX)];
        pair_slots(&owned, &idle_slots, amount, total_load).first()?;
        let message = PeerMessage::ReserveSlots { count: idle_slots.len() };
        let deadline = self.runtime.now() + LIST_TIMEOUT;
        let offered: Vec<_> = self.peers.send_message(&peer, &message, deadline).await?;
        let (heavy, light): (Vec<_>, Vec<_>) =
            pair_slots(&owned, &offered, amount, total_load).into_iter().unzip();
        heavy.first()?;

        let create_transfers = |slots: &[SlotLoad]| {
            let slot_indexes = slots.iter().map(|slot| slot.slot_index).collect();
            vec![SlotTransfer { peer: peer.clone(), slot_indexes }]
        };
        let deadline = self.runtime.now() + self.timeout;
        let preload_light_slots = async {
            let namespaces = self.collect_namespaces(create_transfers(&light)).await;
            self.preload_namespaces(namespaces, deadline).await;
        };
        let lists = self.group_namespaces(create_transfers(&heavy));
        join(self.send_preloads(lists, self.timeout), preload_light_slots).await;

        let create_move = |&SlotLoad { slot_index, epoch, .. }: &SlotLoad, target| SlotMove {
            slot_index,
            epoch,
            target,
        };
        let mut moves =
            Vec::from_iter(heavy.iter().map(|slot| create_move(slot, peer.incarnation)));
        moves.extend(light.iter().map(|slot| create_move(slot, self.cluster.get_incarnation())));
        let has_moved = self.cluster.move_slots(moves).await;
        tracing::info!(
            peer.name,
            slot_count = heavy.len(),
            amount,
            has_moved,
            "exchanged slots for load"
        );
        // The next sample shows the new slots.
        self.runtime.sleep(SAMPLE_INTERVAL).await;
        Some(())
    }
}
