//! Selects the node that answers a slot's reads between its owner's failure and the eviction.

use futures::StreamExt;
use futures::stream::FuturesOrdered;

use super::Cluster;
use crate::map::{Member, RoutingMap};

/// The members that are tried if the predicted successor has failed too.
const ALTERNATE_COUNT: usize = 2;

impl Cluster {
    /// Returns whether `member` answers one of three probes within 250 ms, and reaches storage if this
    /// node does. Concurrent callers share a probe, and its result is reused for 100 ms.
    pub async fn is_available(&self, member: &Member) -> bool {
        let status = self.components.peers.probe_availability(&self.get_map(), member).await;
        status.is_some_and(|status| {
            status.is_healthy() || !self.components.health.get_status().is_healthy()
        })
    }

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
            _ => self.components.successors.lock().predict_successor(&map, key_slot),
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
