//! Keeps this node's entry in the map in line with its phase: joins, rejoins, drains and leaves.

use std::mem::replace;
use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime};

use super::inbox::Inbox;
use super::takeover::TakeoverProtocol;
use crate::health::{BucketMonitor, PeerClient};
use crate::map::{Change, Member, RoutingMap};
use crate::map_sync::MapSync;
use crate::peer::{Message, StoreProofs};
use crate::timing::{POLL_INTERVAL, PROBE_TIMEOUT, TAKEOVER_DELAY};
use crate::view::{Phase, View, ViewState};

/// The number of members that one join attempt tries. The limit keeps a full restart from costing
/// a quadratic number of probes.
const JOIN_CANDIDATE_COUNT: usize = 3;

pub(crate) struct MembershipDriver {
    pub(crate) runtime: Runtime,
    pub(crate) view: Arc<View>,
    pub(crate) proofs: Arc<StoreProofs>,
    pub(crate) peers: Arc<PeerClient>,
    pub(crate) buckets: Arc<BucketMonitor>,
    pub(crate) map_sync: Arc<MapSync>,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) takeover: Arc<TakeoverProtocol>,
}

impl MembershipDriver {
    pub(crate) async fn maintain_membership(self) {
        let mut isolated_since = self.runtime.now();
        loop {
            let change = self
                .view
                .wait_for(|state, now| {
                    select_change(state, self.buckets.has_data_bucket_fault(), now)
                        .filter(|_| !self.proofs.is_proof_missing(state))
                        .filter(|_| state.is_member() || !self.buckets.lacks_reachable_bucket())
                })
                .await;
            let map = self.view.get_map();
            if let Change::Join(identity) = change {
                let is_isolated = !self.attempt_join(&map, identity).await;
                let was_isolated = replace(&mut self.view.write_state().is_isolated, is_isolated);
                if !(is_isolated && was_isolated) {
                    isolated_since = self.runtime.now();
                } else if self.takeover.advance_takeover().await
                    && self.runtime.now() - isolated_since >= TAKEOVER_DELAY
                {
                    self.takeover.replace_smaller_cluster().await;
                }
            } else {
                self.inbox.submit_change(change).await;
            }
            let retry_at = self.runtime.now() + self.runtime.add_jitter(POLL_INTERVAL);
            let map_changed = self.view.wait_until(|state, _| state.map.epoch != map.epoch);
            let _ = self.runtime.run_until(retry_at, map_changed).await;
        }
    }

    /// Returns false for an evicted node whose lease expires between two polls, since a healthy member
    /// would evict it again.
    async fn wait_for_stable_lease(&self) -> bool {
        let is_stable = self.view.wait_until(|state, now| {
            !state.was_evicted || state.leases.is_valid(now + POLL_INTERVAL)
        });
        self.runtime.run_until(self.runtime.now() + POLL_INTERVAL, is_stable).await.is_ok()
    }

    /// Returns false if this node found no way to join.
    async fn attempt_join(&self, map: &Arc<RoutingMap>, identity: Member) -> bool {
        if map.check_member_versions().is_err() {
            return false;
        }
        let has_predecessor = map.find_member_by_name(&identity.name).is_some();
        let is_superseded = self.view.read_state().is_superseded();
        let is_superseded = is_superseded && !self.has_older_process(map, &identity.name).await;
        let candidates = self.select_candidates(map, &identity.name);
        let editor = identity.incarnation;
        let change = Change::Join(identity.clone());
        if let Some(member) = self.peers.find_healthy(map, &candidates).await {
            if !is_superseded && self.wait_for_stable_lease().await {
                let message = match map.has_profiles() {
                    true => Message::Join(identity.clone(), identity.profile),
                    false => Message::Submit(change),
                };
                if self.peers.send(map, member, &message, PROBE_TIMEOUT * 2).await.is_none() {
                    self.peers.packet_size.start_check(map, &[member]);
                }
            }
            return true;
        }
        self.peers.packet_size.start_check(map, &candidates);
        if is_superseded || !(has_predecessor || map.members.is_empty()) {
            return false;
        }
        // The losers of this race join in a batch through the winner.
        self.map_sync.edit_unchanged_map(map, editor, change).await;
        true
    }

    /// Returns whether the member with `name` answers, and has started before this process.
    async fn has_older_process(&self, map: &Arc<RoutingMap>, name: &str) -> bool {
        let Some(member) = map.find_member_by_name(name) else { return false };
        let start = self.peers.probe(map, member).await.and_then(|status| status.process_start);
        start.is_some() && start < self.view.read_state().process_start
    }

    /// Returns the map's last editor, its first member and random ones. All joiners thus choose the
    /// same member, even when it is the only one alive.
    fn select_candidates<'a>(&self, map: &'a RoutingMap, name: &str) -> Vec<&'a Member> {
        let mut others: Vec<_> = map.members.iter().filter(|member| member.name != name).collect();
        if let [_, rest @ ..] = others.as_mut_slice()
            && !rest.is_empty()
        {
            rest.rotate_left((self.runtime.generate_u64() % rest.len() as u64) as usize);
        }
        others.sort_by_key(|member| Some(member.incarnation) != map.editor);
        others.truncate(JOIN_CANDIDATE_COUNT);
        others
    }
}

/// Returns the required change if it can be submitted now. Only active terms can be released,
/// so a drain waits for their activation. A node with a faulty bucket stays outside the map. It
/// requests its own removal.
fn select_change(state: &ViewState, has_bucket_fault: bool, now: Instant) -> Option<Change> {
    let is_early = state.phase == Phase::Draining && !state.leases.is_fully_active(now);
    let change = match state.phase == Phase::Serving && has_bucket_fault {
        true => (state.is_member() && state.map.members.len() > 1)
            .then_some(Change::Remove(state.identity.incarnation)),
        false => state.get_required_change(),
    };
    let is_early = is_early || matches!(change, Some(Change::Join(_))) && now < state.rejoins_at;
    change.filter(|_| state.leases.is_valid(now) && !is_early)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::tests::create_map;

    #[test]
    fn member_with_a_faulty_bucket_leaves_unless_it_is_the_last() {
        for member_count in [1, 2] {
            let (map, now) = (create_map(8, member_count), Instant::default());
            let mut state = ViewState::new(map.members[0].clone(), map, now);
            state.confirm_map(now);
            state.phase = Phase::Serving;
            let is_leaving = matches!(select_change(&state, true, now), Some(Change::Remove(_)));
            assert_eq!(is_leaving, member_count > 1);
        }
    }
}
