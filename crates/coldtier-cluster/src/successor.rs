//! Selects the node that answers a slot's reads between its owner's failure and the eviction.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::stream::FuturesOrdered;

use crate::Cluster;
use crate::map::{Incarnation, Member, RoutingMap, SlotTransfer};

/// The members that are tried if the predicted successor has failed too.
const ALTERNATE_COUNT: usize = 2;

/// The next owners of failed members' slots, in one version of the map. A prediction visits every
/// slot, which is too slow for each read.
#[derive(Default)]
pub(crate) struct SuccessorCache {
    epoch: u64,
    transfers: BTreeMap<Incarnation, Vec<SlotTransfer>>,
}

impl SuccessorCache {
    fn predict_successor(&mut self, map: &RoutingMap, key_slot: u16) -> Option<Incarnation> {
        if self.epoch != map.epoch {
            *self = Self { epoch: map.epoch, ..Self::default() };
        }
        let (owner, slot_index) = (map.get_slot(key_slot).owner?, map.get_slot_index(key_slot));
        let transfers = self.transfers.entry(owner).or_insert_with(|| map.predict_drain(owner));
        let transfer =
            transfers.iter().find(|transfer| transfer.slot_indexes.contains(&slot_index));
        Some(transfer?.peer.incarnation)
    }
}

impl Cluster {
    /// Returns another member that is available and does not drain, from the replicas of the slot.
    pub async fn find_backup_member(&self, key_slot: u16) -> Option<Member> {
        let map = self.get_map();
        for member in map.select_replicas(key_slot, ALTERNATE_COUNT) {
            if member.incarnation != self.get_incarnation() && self.is_available(member).await {
                return Some(member.clone());
            }
        }
        None
    }

    /// Returns the available member that follows the slot's owner in `failed_map`, which may be this
    /// node. All nodes choose the same, and it becomes the owner unless further members fail.
    pub async fn find_successor(&self, failed_map: &RoutingMap, key_slot: u16) -> Option<Member> {
        let map = self.get_map();
        let successor = match map.get_slot(key_slot).owner {
            owner if owner != failed_map.get_slot(key_slot).owner => owner,
            _ => self.context.successors.lock().predict_successor(&map, key_slot),
        };
        let mut candidates = Vec::from_iter(successor.and_then(|member| map.find_member(member)));
        candidates.extend(map.select_replicas(key_slot, ALTERNATE_COUNT));
        let mut probes = FuturesOrdered::new();
        for member in candidates {
            probes.push_back(async move {
                let is_local = member.incarnation == self.get_incarnation();
                (is_local || self.is_available(member).await).then_some(member)
            });
        }
        loop {
            if let Some(member) = probes.next().await? {
                return Some(member.clone());
            }
        }
    }
}
