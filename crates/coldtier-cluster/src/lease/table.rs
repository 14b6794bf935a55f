//! The ownership terms of one node: activation, expiry and release.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldtier_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::MirrorTable;
use crate::map::{Incarnation, RoutingMap};
use crate::timing::{ACTIVATION_DELAY, MIRROR_ACTIVATION_TIMEOUT};

/// The delay of an activation that is not scheduled yet.
const UNSCHEDULED_DELAY: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// One owner's period on one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct OwnershipTerm {
    pub(crate) slot_index: usize,
    pub(crate) epoch: u64,
}

struct CurrentTerm {
    activates_at: Instant,
    permit_count: usize,
    /// The bucket whose mirror governs the slot.
    bucket_index: Option<usize>,
    /// While the activation waits for that mirror: when this node first saw the term.
    unmirrored_since: Option<Instant>,
    /// The previous term granted no permit after this time, according to its release.
    predecessor_ended_at: Option<Instant>,
}

/// An active term that the map no longer shows. It only finishes its commits.
struct OutgoingTerm {
    lease_expires_at: Instant,
    permit_count: usize,
}

/// The terms that this node holds.
#[derive(Default)]
pub(crate) struct LeaseTable {
    current: BTreeMap<OwnershipTerm, CurrentTerm>,
    outgoing: BTreeMap<OwnershipTerm, OutgoingTerm>,
    /// By slot index: the epoch and the activation of the last active term that has ended.
    ended: BTreeMap<usize, (u64, Instant)>,
    /// The end of the lease on all current terms.
    expires_at: Instant,
    /// The latest activation of a current term, except in an unreachable bucket.
    fully_active_at: Instant,
    /// The buckets whose mirrors some term waits for.
    awaited_buckets: BTreeSet<usize>,
    pub(crate) mirrors: MirrorTable,
}

impl LeaseTable {
    pub(crate) fn new(mirrors: MirrorTable) -> Self {
        Self { mirrors, ..Self::default() }
    }

    /// Adopts the terms of `owner` in a newer `map`. Call it before [`Self::renew`], so that the
    /// read which showed `map` does not extend the lease of a term that has ended.
    pub(crate) fn apply_map(&mut self, map: &RoutingMap, owner: Incarnation, received_at: Instant) {
        let mut previous = std::mem::take(&mut self.current);
        self.current = (map.slots.iter().enumerate())
            .filter(|(_, slot)| slot.owner == Some(owner))
            .map(|(slot_index, slot)| {
                let term = OwnershipTerm { slot_index, epoch: slot.epoch };
                let is_first = slot.previous_epoch == 0;
                let bucket_index = self.mirrors.find_bucket(slot_index, map.slots.len());
                let awaits_mirror = !is_first && map.has_profiles() && bucket_index.is_some();
                let activates_at =
                    if is_first { received_at } else { received_at + ACTIVATION_DELAY };
                let new_state = CurrentTerm {
                    activates_at: activates_at + UNSCHEDULED_DELAY * u32::from(awaits_mirror),
                    permit_count: 0,
                    bucket_index,
                    unmirrored_since: awaits_mirror.then_some(received_at),
                    predecessor_ended_at: None,
                };
                (term, previous.remove(&term).unwrap_or(new_state))
            })
            .collect();
        for (term, CurrentTerm { activates_at, permit_count, bucket_index, .. }) in previous {
            if activates_at <= received_at {
                let lease_expires_at = self.expires_at.max(self.mirrors.get_expiry(bucket_index));
                let state = OutgoingTerm { lease_expires_at, permit_count };
                self.outgoing.insert(term, state);
                self.ended.insert(term.slot_index, (term.epoch, activates_at));
            }
        }
        self.update_fully_active_at();
    }

    /// Extends the lease on all current terms to `expires_at`.
    pub(crate) fn renew(&mut self, expires_at: Instant) {
        self.expires_at = self.expires_at.max(expires_at);
    }

    /// Records a request, sent at `sent_at`, that showed the known version `epoch` in the mirror of a
    /// bucket. It extends the lease there, and schedules the activations that waited for it.
    pub(crate) fn apply_mirror(
        &mut self,
        bucket_index: usize,
        epoch: u64,
        sent_at: Instant,
        received_at: Instant,
    ) {
        self.mirrors.record_epoch(bucket_index, epoch, sent_at);
        if !self.awaits_mirror(bucket_index) {
            return;
        }
        for (term, state) in &mut self.current {
            if state.bucket_index == Some(bucket_index)
                && term.epoch <= epoch
                && state.unmirrored_since.take().is_some()
            {
                state.activates_at = received_at + ACTIVATION_DELAY;
            }
        }
        self.update_fully_active_at();
    }

    pub(crate) fn awaits_mirror(&self, bucket_index: usize) -> bool {
        self.awaited_buckets.contains(&bucket_index)
    }

    /// Activates each current term whose recorded previous term is among `released`.
    pub(crate) fn apply_release(
        &mut self,
        map: &RoutingMap,
        released: &[OwnershipTerm],
        now: Instant,
    ) {
        for &OwnershipTerm { slot_index, epoch } in released {
            if let Some(slot) = map.slots.get(slot_index)
                && slot.previous_epoch == epoch
                && let Some(state) =
                    self.current.get_mut(&OwnershipTerm { slot_index, epoch: slot.epoch })
            {
                state.activates_at = state.activates_at.min(now);
                state.unmirrored_since = None;
            }
        }
        self.update_fully_active_at();
    }

    /// Records that the terms in `released` granted no permit after `ended_at`.
    pub(crate) fn record_ends(
        &mut self,
        map: &RoutingMap,
        released: &[OwnershipTerm],
        ended_at: Instant,
    ) {
        for &OwnershipTerm { slot_index, epoch } in released {
            let slot = map.slots.get(slot_index).filter(|slot| slot.previous_epoch == epoch);
            let term = slot.map(|slot| OwnershipTerm { slot_index, epoch: slot.epoch });
            if let Some(state) = term.and_then(|term| self.current.get_mut(&term)) {
                state.predecessor_ended_at = Some(ended_at);
            }
        }
    }

    /// Returns the end of the term before `term` if it is known, and at the latest the activation.
    pub(crate) fn get_succession(&self, term: OwnershipTerm) -> Option<Instant> {
        let CurrentTerm { activates_at, predecessor_ended_at, .. } = *self.current.get(&term)?;
        Some(predecessor_ended_at.map_or(activates_at, |ended_at| ended_at.min(activates_at)))
    }

    fn update_fully_active_at(&mut self) {
        let unmirrored = self.current.values().filter(|state| state.unmirrored_since.is_some());
        self.awaited_buckets = unmirrored.filter_map(|state| state.bucket_index).collect();
        let activations = self.current.values().map(|state| {
            state.unmirrored_since.map_or(state.activates_at, |at| at + MIRROR_ACTIVATION_TIMEOUT)
        });
        self.fully_active_at = activations.max().unwrap_or_default();
    }

    /// Returns whether the map was confirmed within the last lease duration.
    pub(crate) fn is_valid(&self, now: Instant) -> bool {
        now < self.expires_at
    }

    pub(crate) fn is_fully_active(&self, now: Instant) -> bool {
        self.fully_active_at <= now
    }

    /// Returns whether this node holds no term, current or outgoing.
    pub(crate) fn is_empty(&self) -> bool {
        self.current.is_empty() && self.outgoing.is_empty()
    }

    /// Returns when `term` activates, or `None` if it is not a current term of this node.
    pub(crate) fn get_activation(&self, term: OwnershipTerm) -> Option<Instant> {
        self.current.get(&term).map(|state| state.activates_at)
    }

    /// Returns when this node activated `term`, whether or not it has ended since.
    pub(crate) fn get_past_activation(&self, term: OwnershipTerm, now: Instant) -> Option<Instant> {
        match self.ended.get(&term.slot_index) {
            Some(&(epoch, activated_at)) if epoch == term.epoch => Some(activated_at),
            _ => self.get_activation(term).filter(|&instant| instant <= now),
        }
    }

    /// Returns whether `term` is current, active and leased.
    pub(crate) fn is_leased(&self, term: OwnershipTerm, now: Instant) -> bool {
        let Some(state) = self.current.get(&term) else { return false };
        (self.is_valid(now) || now < self.mirrors.get_expiry(state.bucket_index))
            && state.activates_at <= now
    }

    /// Returns the slot indexes of the leased terms, in ascending order.
    pub(crate) fn list_leased_slots(&self, now: Instant) -> impl Iterator<Item = usize> {
        let terms = self.current.keys().filter(move |&&term| self.is_leased(term, now));
        terms.map(|term| term.slot_index)
    }

    /// If `term` is leased, blocks its release until [`Self::return_permit`] and returns true.
    pub(crate) fn acquire_permit(&mut self, term: OwnershipTerm, now: Instant) -> bool {
        let is_leased = self.is_leased(term, now);
        self.current.entry(term).and_modify(|state| state.permit_count += usize::from(is_leased));
        is_leased
    }

    /// Returns whether `term` has become releasable.
    pub(crate) fn return_permit(&mut self, term: OwnershipTerm) -> bool {
        if let Some(state) = self.current.get_mut(&term) {
            state.permit_count -= 1;
        }
        self.outgoing.get_mut(&term).is_some_and(|state| {
            state.permit_count -= 1;
            state.permit_count == 0
        })
    }

    /// Returns whether the holder of a permit may acknowledge, or `None` if a renewal could still
    /// allow it.
    pub(crate) fn may_acknowledge(&self, term: OwnershipTerm, now: Instant) -> Option<bool> {
        match self.outgoing.get(&term) {
            Some(state) => Some(now < state.lease_expires_at),
            None => self.is_leased(term, now).then_some(true),
        }
    }

    /// Removes and returns the outgoing terms whose commits have finished.
    pub(crate) fn take_releasable(&mut self) -> Vec<OwnershipTerm> {
        let releasable = self.outgoing.extract_if(.., |_, state| state.permit_count == 0);
        releasable.map(|(term, _)| term).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::Change;
    use crate::map::tests::{apply_changes, create_map, create_member};

    fn create_instant(milliseconds: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(milliseconds))
    }

    /// Returns a map in which the process `start_count` of member 0 holds the only slot.
    fn create_restarted_map(start_count: usize) -> (RoutingMap, OwnershipTerm) {
        let map = (1..=start_count).fold(create_map(1, 1), |map, start_count| {
            apply_changes(&map, &[Change::Join(create_member(0, start_count))])
        });
        let term = OwnershipTerm { slot_index: 0, epoch: map.epoch };
        (map, term)
    }

    /// Returns the table of process `start_count`, which saw its term at time 0.
    fn create_table(
        start_count: usize,
        expires_at_ms: u64,
    ) -> (LeaseTable, RoutingMap, OwnershipTerm) {
        let (map, term) = create_restarted_map(start_count);
        let mut table = LeaseTable::default();
        table.apply_map(&map, create_member(0, start_count).incarnation, create_instant(0));
        table.renew(create_instant(expires_at_ms));
        (table, map, term)
    }

    #[test]
    fn first_term_is_leased_at_once_until_expiry() {
        let (table, _, term) = create_table(0, 2000);
        assert!(table.is_leased(term, create_instant(0)));
        assert!(table.is_leased(term, create_instant(1999)));
        assert!(!table.is_leased(term, create_instant(2000)));
    }

    #[test]
    fn later_term_waits_for_the_activation_delay() {
        let (mut table, _, term) = create_table(1, 9000);
        assert!(!table.acquire_permit(term, create_instant(2499)));
        assert!(table.acquire_permit(term, create_instant(2500)));
    }

    #[test]
    fn only_the_release_of_the_previous_term_activates() {
        let (mut table, map, term) = create_table(2, 9000);
        table.apply_release(&map, &[create_restarted_map(0).1], create_instant(10));
        assert!(!table.is_leased(term, create_instant(10)));
        table.apply_release(&map, &[create_restarted_map(1).1], create_instant(20));
        assert_eq!(table.get_activation(term), Some(create_instant(20)));
    }

    #[test]
    fn inactive_term_is_never_released() {
        let (mut table, ..) = create_table(1, 9000);
        let owner = create_member(0, 1).incarnation;
        table.apply_map(&create_restarted_map(2).0, owner, create_instant(2499));
        assert!(table.is_empty());
    }

    #[test]
    fn outgoing_term_finishes_its_commits_within_its_last_lease() {
        let (mut table, _, term) = create_table(0, 2000);
        assert!(table.acquire_permit(term, create_instant(100)));
        let owner = create_member(0, 0).incarnation;
        table.apply_map(&create_restarted_map(1).0, owner, create_instant(500));
        table.renew(create_instant(2400));

        assert!(!table.acquire_permit(term, create_instant(500)));
        assert_eq!(table.may_acknowledge(term, create_instant(1999)), Some(true));
        assert_eq!(table.may_acknowledge(term, create_instant(2000)), Some(false));
        assert_eq!(table.take_releasable(), []);
        assert!(table.return_permit(term));
        assert_eq!(table.take_releasable(), [term]);
    }

    /// Returns the table of a restarted process whose only slot is in bucket 1 of 3, and its term.
    fn create_mirrored_table() -> (LeaseTable, OwnershipTerm) {
        let (mut map, term) = create_restarted_map(1);
        map.format_version = 4;
        let mut table = LeaseTable::new(MirrorTable::new(vec![Some(1)], 3));
        table.apply_map(&map, create_member(0, 1).incarnation, create_instant(0));
        (table, term)
    }

    #[test]
    fn activation_delay_starts_when_the_slots_mirror_shows_the_term() {
        let (mut table, term) = create_mirrored_table();
        table.renew(create_instant(20_000));
        table.apply_mirror(1, term.epoch - 1, create_instant(0), create_instant(100));
        table.apply_mirror(2, term.epoch, create_instant(0), create_instant(100));
        assert!(!table.is_leased(term, create_instant(9000)));
        assert!(table.is_fully_active(create_instant(9000)));
        table.apply_mirror(1, term.epoch, create_instant(9000), create_instant(9100));
        assert_eq!(table.get_activation(term), Some(create_instant(11_600)));
    }

    #[test]
    fn only_the_slots_mirror_extends_its_lease() {
        let (mut table, term) = create_mirrored_table();
        table.apply_mirror(1, term.epoch, create_instant(0), create_instant(100));
        table.apply_mirror(1, term.epoch, create_instant(3000), create_instant(3100));
        table.apply_mirror(2, term.epoch, create_instant(4000), create_instant(4100));
        assert!(table.is_leased(term, create_instant(4999)));
        assert!(!table.is_leased(term, create_instant(5000)));
    }

    #[test]
    fn acknowledgement_waits_for_the_renewal_of_a_current_term() {
        let (mut table, _, term) = create_table(0, 2000);
        assert_eq!(table.may_acknowledge(term, create_instant(3000)), None);
        table.renew(create_instant(4900));
        assert_eq!(table.may_acknowledge(term, create_instant(3000)), Some(true));
    }
}
