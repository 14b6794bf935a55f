//! Selects the node that answers a slot's reads between its owner's failure and the eviction.

use coldtier_runtime::Instant;
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use super::Cluster;
use crate::map::{Member, RoutingMap};
use crate::timing::{EXTRA_TIMEOUT_MAX, PROBE_REUSE_DURATION, STALL_CHECK_INTERVAL_MAX};

/// The members that are tried if the predicted successor has failed too.
const ALTERNATE_COUNT: usize = 2;

impl Cluster {
    /// Returns whether all exchanges of this node are slow, so that a late one is no sign of a fault.
    pub fn is_congested(&self) -> bool {
        self.components.links.is_congested()
    }

    /// Returns whether `attempt_count` requests may start that only a late or failed one has called for.
    /// A congested node pays for them from its attempt budget.
    pub fn admit_attempts(&self, attempt_count: usize) -> bool {
        self.components.links.admit_attempts(attempt_count)
    }

    /// Waits until the request that was `sent_at` to `member` is late enough for a further probe, and for
    /// a fallback if that fails. The interval grows with its age, so waiting costs little CPU time.
    pub async fn wait_for_probe_turn(&self, member: &Member, sent_at: Instant) {
        let (runtime, links) = (&self.components.runtime, &self.components.links);
        loop {
            let interval = (runtime.now() - sent_at) / 2;
            runtime.sleep(interval.clamp(PROBE_REUSE_DURATION, STALL_CHECK_INTERVAL_MAX)).await;
            // The probe's own timeout is extended too, and both together by at most the maximum.
            let timeout = links.get_local_timeout();
            let is_late = runtime.now() - sent_at >= timeout.min(EXTRA_TIMEOUT_MAX - timeout);
            let is_admitted = match links.is_congested() {
                true => is_late && links.admit_attempts(1),
                false => {
                    !self
                        .components
                        .health
                        .peer_table
                        .is_delay_explained(member.incarnation, runtime.now())
                        || runtime.get_attempt_budget().try_spend()
                }
            };
            if is_admitted || !self.get_map().has_member(member.incarnation) {
                return;
            }
        }
    }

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

    /// Returns the member that would get the slot if its owner drained or failed now.
    pub fn predict_successor(&self, key_slot: u16) -> Option<Member> {
        let map = self.get_map();
        let successor = self.components.successors.lock().predict_successor(&map, key_slot)?;
        map.find_member(successor).cloned()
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
