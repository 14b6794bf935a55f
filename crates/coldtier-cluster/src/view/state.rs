//! This node's latest map, leases and phase. Callers supply the time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use coldtier_storage::ETag;
use serde::{Deserialize, Serialize};

use super::proven_peers::ProvenPeers;
use crate::lease::{LeaseTable, OwnershipTerm, PauseDetector};
use crate::map::{Change, Incarnation, Member, RoutingMap};
use crate::placement::SlotPin;
use crate::slowness::{DelayRecorder, Demotion};
use crate::timing::{
    DISPLACEMENT_PERIOD, EDIT_DELAY_MAX, LEASE_DURATION, REJOIN_DELAY_MAX, REJOIN_DELAY_MIN,
    REPEATED_EVICTION_PERIOD, TAKEOVER_BACKOFF,
};

/// One part in this many of the members may be demoted in a period. More slow ones are an overload.
const DEMOTED_SHARE_DIVISOR: usize = 50;

/// The reason why a node refuses a new write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteRefusal {
    /// No read of the map has succeeded for a lease duration.
    #[error("object storage is unreachable: the routing map was last read {0:.1?} ago")]
    StorageUnreachable(Duration),
    /// The write may have waited in a socket buffer for any length of time.
    #[error("the node has just resumed from a pause, so the age of the request is unknown")]
    RecentlyPaused,
}

/// The membership that the node aims for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The node reads the map, but does not join yet. An eviction leads back here.
    Starting,
    Serving,
    Draining,
    Leaving,
}

/// Orders the processes that share a name.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) struct ProcessStart {
    /// The epoch of the first map that the process saw.
    pub(crate) epoch: u64,
    /// The wall-clock time at which it saw that map.
    pub(crate) unix_time_ms: i64,
}

pub(crate) struct ViewState {
    /// This node. The incarnation changes on eviction.
    pub(crate) identity: Member,
    pub(crate) phase: Phase,
    /// The newest version that this node has seen.
    pub(crate) map: Arc<RoutingMap>,
    /// The version that `map` replaced on this node.
    pub(crate) previous_map: Option<Arc<RoutingMap>>,
    /// By slot index: the owner from which this node has last got the slot.
    pub(crate) former_owners: BTreeMap<usize, Incarnation>,
    pub(crate) etag: Option<ETag>,
    pub(crate) leases: LeaseTable,
    pub(crate) slot_pin: SlotPin,
    /// A peer has reported this epoch, so the map is read without waiting for the next poll.
    pub(crate) requested_epoch: u64,
    /// When the last successful map read was sent; before the first one, when the node started.
    pub(crate) confirmed_at: Instant,
    /// A tick has seen this value of `confirmed_at` first at this time.
    seen_confirmation: (Instant, Instant),
    /// The failure of the latest map read.
    pub(crate) read_error: Option<String>,
    /// The stored map is absent or another cluster's, so the mirrors govern nothing.
    pub(crate) is_map_replaced: bool,
    /// The failure of the latest write of this node's proof.
    pub(crate) proof_error: Option<String>,
    pub(crate) proven_peers: ProvenPeers,
    pub(crate) process_start: Option<ProcessStart>,
    /// When this node last found that it had missed a poll of the map.
    pub(crate) poll_missed_at: Option<Instant>,
    /// When this node last saw a sign of a storage fault that is not confined to one other member.
    pub(crate) shared_fault_seen_at: Option<Instant>,
    /// The latest attempt to join found no member that answers.
    pub(crate) is_isolated: bool,
    pub(crate) was_evicted: bool,
    /// The end and the length of the wait after the latest eviction.
    pub(crate) rejoins_at: Instant,
    rejoin_delay: Duration,
    /// The current incarnation has had all its terms active at some time.
    was_fully_active: bool,
    pub(crate) pauses: PauseDetector,
    pub(crate) delays: DelayRecorder,
    pub(crate) demotion: Demotion,
    /// When this node saw each of the recent demotions of any member.
    demotion_times: Vec<Instant>,
    /// Likewise for the removals of members that had not drained.
    removal_times: Vec<Instant>,
    /// After an own pause or storage failure, this node suspects nobody until this instant.
    pub(crate) suspicion_resumes_at: Instant,
    /// Since when this node has seen the map's takeover request without interruption.
    pub(crate) takeover_seen_at: Instant,
    pub(crate) takeover_allowed_at: Instant,
    /// When all members are expected to have read the edits so far.
    pub(crate) propagated_at: Instant,
    /// When this node installed `map`.
    pub(crate) installed_at: Instant,
}

impl ViewState {
    pub(crate) fn new(identity: Member, map: RoutingMap, now: Instant) -> Self {
        Self {
            identity,
            phase: Phase::Starting,
            map: Arc::new(map),
            previous_map: None,
            former_owners: BTreeMap::new(),
            etag: None,
            leases: LeaseTable::default(),
            slot_pin: SlotPin::default(),
            requested_epoch: 0,
            confirmed_at: now,
            seen_confirmation: (now, Instant::default()),
            read_error: None,
            is_map_replaced: false,
            process_start: None,
            poll_missed_at: None,
            proof_error: None,
            proven_peers: ProvenPeers::default(),
            shared_fault_seen_at: None,
            is_isolated: false,
            was_evicted: false,
            rejoins_at: now,
            rejoin_delay: Duration::ZERO,
            was_fully_active: false,
            pauses: PauseDetector::new(now),
            delays: DelayRecorder::default(),
            demotion: Demotion::default(),
            demotion_times: Vec::new(),
            removal_times: Vec::new(),
            suspicion_resumes_at: now,
            takeover_seen_at: now,
            takeover_allowed_at: now,
            propagated_at: now,
            installed_at: now,
        }
    }

    /// Replaces the map by the newer `map`. If it retires this node's incarnation, the node
    /// continues as `spare_incarnation`.
    pub(crate) fn install_map(
        &mut self,
        map: RoutingMap,
        spare_incarnation: Incarnation,
        now: Instant,
    ) {
        self.was_fully_active |= self.is_member() && self.leases.is_fully_active(now);
        let is_retired = map.is_retired(&self.identity);
        if is_retired && (self.is_member() || map.has_tombstone(&self.identity)) {
            if self.phase != Phase::Leaving {
                tracing::warn!(epoch = map.epoch, "this node was evicted");
            }
            if self.phase == Phase::Serving {
                self.phase = Phase::Starting;
            }
            self.rejoin_delay =
                match self.was_evicted && now - self.rejoins_at < REPEATED_EVICTION_PERIOD {
                    true => (self.rejoin_delay * 2).clamp(REJOIN_DELAY_MIN, REJOIN_DELAY_MAX),
                    false => Duration::ZERO,
                };
            self.rejoins_at = now + self.rejoin_delay;
            self.was_evicted = true;
            self.is_isolated = false;
            self.was_fully_active = false;
        }
        if is_retired {
            self.identity.incarnation = spare_incarnation;
            self.identity.created_epoch = map.epoch;
        }
        if map.format_version != self.map.format_version || self.map.epoch == 0 {
            tracing::info!(
                format_version = map.format_version,
                "the cluster writes this format version"
            );
        }
        if map.takeover != self.map.takeover {
            self.takeover_seen_at = now;
            if map.takeover.is_none() {
                self.takeover_allowed_at = now + TAKEOVER_BACKOFF;
            }
        }
        self.removal_times.retain(|&time| now - time < DISPLACEMENT_PERIOD);
        // A removed node that cannot read the map keeps sending under its incarnation.
        for member in self.map.members.iter().filter(|member| !map.has_member(member.incarnation)) {
            self.proven_peers.add_incarnation(member.incarnation);
            self.removal_times.extend((!member.is_draining).then_some(now));
        }
        self.demotion_times.retain(|&time| now - time < DISPLACEMENT_PERIOD);
        for member in map.members.iter().filter(|member| member.is_slow) {
            if self.map.find_member(member.incarnation).is_some_and(|old| !old.is_slow) {
                self.demotion_times.push(now);
            }
        }
        let duration = map.estimate_propagation_duration(self.map.epoch).min(EDIT_DELAY_MAX);
        self.propagated_at = self.propagated_at.max(now + duration);
        self.installed_at = now;
        let own = Some(self.identity.incarnation);
        for (index, (old, new)) in self.map.slots.iter().zip(&map.slots).enumerate() {
            if new.owner == own && old.owner != own {
                self.former_owners.extend(old.owner.map(|owner| (index, owner)));
            }
        }
        self.leases.apply_map(&map, self.identity.incarnation, now);
        self.previous_map = Some(std::mem::replace(&mut self.map, Arc::new(map)));
    }

    /// Records that a request sent at `sent_at` showed the installed map.
    pub(crate) fn confirm_map(&mut self, sent_at: Instant) {
        self.confirmed_at = self.confirmed_at.max(sent_at);
        (self.read_error, self.is_map_replaced) = (None, false);
        self.leases.renew(sent_at + LEASE_DURATION);
    }

    /// Records that a request sent at `sent_at` showed `epoch` in the mirror of a bucket.
    pub(crate) fn confirm_mirror(
        &mut self,
        bucket_index: usize,
        epoch: u64,
        sent_at: Instant,
        now: Instant,
    ) {
        if epoch <= self.map.epoch && !self.is_map_replaced {
            self.leases.apply_mirror(bucket_index, epoch, sent_at, now);
        }
    }

    /// Returns when the last request was sent that renewed a lease in any bucket.
    pub(crate) fn get_latest_confirmation(&self) -> Instant {
        self.leases.mirrors.get_latest_confirmation().unwrap_or_default().max(self.confirmed_at)
    }

    /// Like [`Self::get_latest_confirmation`], for the bucket of `key_slot`.
    pub(crate) fn get_slot_confirmation(&self, key_slot: u16) -> Instant {
        let mirrors = &self.leases.mirrors;
        let bucket = mirrors.find_bucket(self.map.get_slot_index(key_slot), self.map.slots.len());
        mirrors.get_confirmation(bucket).unwrap_or_default().max(self.confirmed_at)
    }

    /// Detects this node's own pauses and storage failures, which distort what it observes. A store
    /// that answers each poll late is no failure, unless the node `has_local_delay`, which may be the cause.
    pub(crate) fn record_tick(&mut self, has_local_delay: bool, now: Instant) {
        let was_paused = self.pauses.record_tick(now);
        if was_paused {
            self.delays.record_pause(now);
        }
        if self.read_error.is_some() && !self.leases.is_valid(now) && !was_paused {
            self.shared_fault_seen_at = Some(now);
        }
        if now - self.confirmed_at > LEASE_DURATION / 2 && !was_paused {
            self.poll_missed_at = Some(now);
        }
        if self.seen_confirmation.0 != self.confirmed_at {
            self.seen_confirmation = (self.confirmed_at, now);
        }
        let is_only_slow = !has_local_delay && now - self.seen_confirmation.1 < LEASE_DURATION / 2;
        if was_paused || now - self.confirmed_at >= LEASE_DURATION && !is_only_slow {
            self.suspicion_resumes_at = now + LEASE_DURATION;
            self.takeover_seen_at = now;
        }
    }

    pub(crate) fn admit_write(&self, now: Instant) -> Result<Incarnation, WriteRefusal> {
        if self.pauses.is_recently_paused(now) {
            return Err(WriteRefusal::RecentlyPaused);
        }
        self.check_storage(self.get_latest_confirmation(), now)
    }

    /// Fails if the lease that was renewed at `confirmed_at` has expired.
    pub(crate) fn check_storage(
        &self,
        confirmed_at: Instant,
        now: Instant,
    ) -> Result<Incarnation, WriteRefusal> {
        match now - confirmed_at {
            age if age >= LEASE_DURATION => Err(WriteRefusal::StorageUnreachable(age)),
            _ => Ok(self.identity.incarnation),
        }
    }

    /// Returns whether another process has taken this node's name. Only the newer one may replace
    /// the other, or the two would evict each other in turn.
    pub(crate) fn is_superseded(&self) -> bool {
        self.was_evicted && self.map.find_member_by_name(&self.identity.name).is_some()
    }

    pub(crate) fn is_member(&self) -> bool {
        self.map.has_member(self.identity.incarnation)
    }

    pub(crate) fn is_proven_peer(&self, peer: Incarnation) -> bool {
        self.map.has_member(peer) || self.proven_peers.has_incarnation(peer)
    }

    /// Returns whether this node is outside a cluster that it is going to join.
    pub(crate) fn requires_proof(&self) -> bool {
        matches!(self.phase, Phase::Starting | Phase::Serving)
            && !self.is_member()
            && !self.map.members.is_empty()
    }

    /// Returns whether this node is a serving member that has activated its initial terms.
    pub(crate) fn is_established(&self, now: Instant) -> bool {
        self.phase == Phase::Serving
            && self.is_member()
            && (self.was_fully_active || self.leases.is_fully_active(now))
    }

    /// Returns whether this node is slow, and the others can take its slots. Only active terms can be
    /// released.
    pub(crate) fn may_demote(&self, now: Instant) -> bool {
        self.demotion.get_cause().is_some()
            && !self.demotion.is_demoted()
            && self.is_established(now)
            && self.leases.is_fully_active(now)
            && self.map.may_become_slow(self.identity.incarnation)
            && self.count_permitted_demotions(now) > 0
    }

    /// Returns how many more members may give up their slots now. Their successors load those slots,
    /// which can make them slow in turn.
    pub(crate) fn count_permitted_demotions(&self, now: Instant) -> usize {
        let recent_times =
            self.demotion_times.iter().filter(|&&time| now - time < DISPLACEMENT_PERIOD);
        (self.map.members.len() / DEMOTED_SHARE_DIVISOR).max(1).saturating_sub(recent_times.count())
    }

    pub(crate) fn count_recent_removals(&self, now: Instant) -> usize {
        self.removal_times.iter().filter(|&&time| now - time < DISPLACEMENT_PERIOD).count()
    }

    pub(crate) fn demote_if_slow(&mut self, now: Instant) {
        if let Some(cause) = self.demotion.get_cause().filter(|_| self.may_demote(now)) {
            let report = self.delays.report;
            tracing::warn!(%cause, ?report, "giving up the slots: this node is slower than its peers");
            self.demotion.demote_node(now);
        }
    }

    /// Returns the latest term of the slot of `key_slot`, whoever owns it.
    pub(crate) fn get_term(&self, key_slot: u16) -> OwnershipTerm {
        let slot_index = self.map.get_slot_index(key_slot);
        OwnershipTerm { slot_index, epoch: self.map.slots[slot_index].epoch }
    }

    /// Returns the change that makes the map agree with this node's phase.
    pub(crate) fn get_required_change(&self) -> Option<Change> {
        let incarnation = self.identity.incarnation;
        match (self.phase, self.map.find_member(incarnation)) {
            (Phase::Serving, None) => Some(Change::Join(self.identity.clone())),
            (Phase::Serving, Some(member))
                if self.map.has_profiles() && member.profile != self.identity.profile =>
            {
                Some(Change::SetProfile(incarnation, self.identity.profile.clone()))
            }
            (Phase::Serving, Some(member)) if member.is_slow != self.demotion.is_demoted() => {
                (member.is_slow || self.map.may_become_slow(incarnation))
                    .then_some(Change::SetSlow(incarnation, !member.is_slow))
            }
            (Phase::Draining, Some(member)) if !member.is_draining => {
                Some(Change::Drain(incarnation))
            }
            (Phase::Leaving, Some(_)) => Some(Change::Remove(incarnation)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::JOIN_EPOCH_COUNT;
    use crate::map::tests::{apply_changes, create_map, create_member};
    use crate::timing::{PAUSE_QUARANTINE, PAUSE_THRESHOLD, STALL_THRESHOLD};

    fn install_map(state: &mut ViewState, map: RoutingMap) {
        let spare_incarnation = Incarnation::from_bits(map.epoch);
        state.install_map(map, spare_incarnation, Instant::default());
    }

    #[test]
    fn node_that_skips_versions_notices_its_eviction() {
        for has_seen_admission in [true, false] {
            let node = create_member(2, 0);
            let join = [Change::Join(node.clone())];
            let mut state = ViewState::new(node.clone(), create_map(8, 2), Instant::default());
            let admitted = apply_changes(&state.map, &join);
            if has_seen_admission {
                install_map(&mut state, admitted.clone());
            }
            let evicted = apply_changes(&admitted, &[Change::Remove(node.incarnation)]);
            // A coordinator repeats an edit whose outcome it does not know.
            install_map(&mut state, apply_changes(&evicted, &join));
            assert!(!state.map.has_member(node.incarnation));
            assert_ne!(state.identity.incarnation, node.incarnation);
            assert!(state.was_evicted);
        }
    }

    #[test]
    fn process_that_is_evicted_repeatedly_waits_ever_longer_to_rejoin() {
        let mut state = ViewState::new(create_member(2, 0), create_map(8, 2), Instant::default());
        for (interval_seconds, expected_seconds) in
            [(1, 0), (1, 1), (1, 2), (1, 4), (1, 8), (1, 8), (30, 0)]
        {
            let now = state.rejoins_at + Duration::from_secs(interval_seconds);
            let joined = apply_changes(&state.map, &[Change::Join(state.identity.clone())]);
            let evicted = apply_changes(&joined, &[Change::Remove(state.identity.incarnation)]);
            let spare_incarnation = Incarnation::from_bits(evicted.epoch);
            state.install_map(evicted, spare_incarnation, now);
            assert_eq!((state.rejoins_at - now).as_secs(), expected_seconds);
        }
    }

    #[test]
    fn new_node_can_join_at_every_epoch() {
        let (node, mut map) = (create_member(2, 0), create_map(8, 2));
        for epoch in map.epoch..JOIN_EPOCH_COUNT * 3 {
            let mut state = ViewState::new(node.clone(), map.clone(), Instant::default());
            map.skip_to_epoch(epoch);
            let is_refused = apply_changes(&map, &[Change::Join(node.clone())]) == map;
            assert_eq!(is_refused, epoch >= JOIN_EPOCH_COUNT);
            install_map(&mut state, map.clone());
            assert!(!state.was_evicted);
            let joined = apply_changes(&map, &[Change::Join(state.identity.clone())]);
            assert!(joined.has_member(state.identity.incarnation), "epoch {epoch}");
        }
    }

    #[test]
    fn stall_of_the_request_threads_refuses_buffered_writes() {
        let mut now = Instant::default();
        let mut state = ViewState::new(create_member(0, 0), create_map(1, 1), now);
        while now - Instant::default() < STALL_THRESHOLD {
            assert!(state.admit_write(now).is_ok());
            now = now + PAUSE_THRESHOLD / 4;
            state.confirm_map(now);
            state.record_tick(false, now);
        }
        assert_eq!(state.admit_write(now), Err(WriteRefusal::RecentlyPaused));
        state.pauses.record_request_tick(now);
        assert_eq!(state.admit_write(now), Err(WriteRefusal::RecentlyPaused));
        assert!(state.admit_write(now + PAUSE_QUARANTINE).is_ok());
    }
}
