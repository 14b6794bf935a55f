//! Selects the members that exchange heartbeats, from the ring of the random incarnations.

use std::collections::BTreeMap;

use super::{Incarnation, Member, RoutingMap};

/// The number of its predecessors that send heartbeats to each member.
const OBSERVER_COUNT: usize = 4;

/// A member's nearest predecessors in other zones observe it too. Their reports suffice for its
/// eviction, so the loss of a zone is detected in one step.
const FOREIGN_OBSERVER_COUNT: usize = 2;

/// Bounds the heartbeats of a member of a very small zone.
const OBSERVED_COUNT_MAX: usize = 24;

impl RoutingMap {
    fn iter_ring(&self, node: Incarnation) -> impl Iterator<Item = &Member> {
        let index = self.members.partition_point(|member| member.incarnation <= node);
        let ring = self.members[index..].iter().chain(&self.members[..index]);
        ring.filter(move |member| member.incarnation != node)
    }

    /// Returns the members that follow `node` on the ring. It need not be a member.
    pub(crate) fn get_ring_successors(&self, node: Incarnation) -> impl Iterator<Item = &Member> {
        self.iter_ring(node).take(OBSERVER_COUNT)
    }

    /// Returns the members that `observer` sends heartbeats to, its ring successors first.
    /// Each has a flag for whether `observer` is one of the two whose reports usually evict it.
    pub(crate) fn list_observed_members(&self, observer: Incarnation) -> Vec<(&Member, bool)> {
        let Some(observer) = self.find_member(observer) else { return Vec::new() };
        let (mut observed, mut zone_counts) = (Vec::new(), BTreeMap::new());
        let ring = self.iter_ring(observer.incarnation).take(OBSERVED_COUNT_MAX);
        for (passed_count, member) in ring.enumerate() {
            let zone_count = zone_counts.entry(&member.profile.zone).or_insert(0);
            let is_foreign_observer = member.profile.zone != observer.profile.zone
                && passed_count - *zone_count < FOREIGN_OBSERVER_COUNT;
            *zone_count += 1;
            let is_observed = passed_count < OBSERVER_COUNT || is_foreign_observer;
            observed.extend(is_observed.then_some((member, is_foreign_observer)));
        }
        if zone_counts.keys().all(|&zone| *zone == observer.profile.zone) {
            observed.iter_mut().take(FOREIGN_OBSERVER_COUNT).for_each(|entry| entry.1 = true);
        }
        observed
    }
}
