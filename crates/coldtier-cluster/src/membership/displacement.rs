//! Bounds the rate at which slots leave running owners. Callers supply the time.
//!
//! Their next owners are cold, so each such move adds to the load that may have caused it. A congested
//! coordinator therefore removes at most a tenth of the members in a period, and exchanges no slots:
//!
//! | A member that has failed its probes | Within that limit | Beyond it |
//! |---|---|---|
//! | Is silent | Is removed at once | Is removed if that lasts |
//! | Answers | Is removed if that lasts | Stays |
//!
//! Drains and members whose port is closed are exempt. A coordinator without congestion removes every failed member, such as a zone.

use std::collections::BTreeMap;

use coldtier_runtime::Instant;

use crate::map::{Change, Incarnation, RoutingMap};
use crate::timing::{CONGESTED_SILENCE_TIMEOUT, DISPLACEMENT_PERIOD};

/// One part in this many of the members may be removed in a period, and of the slots exchanged.
const DISPLACED_SHARE_DIVISOR: usize = 10;

/// The consecutive probes that a suspect has failed in the same way.
#[derive(Clone, Copy)]
struct Failure {
    is_silent: bool,
    first_at: Instant,
    latest_at: Instant,
}

#[derive(Default)]
pub(crate) struct DisplacementLimit {
    /// The time and the slot count of each exchange.
    exchanges: Vec<(Instant, usize)>,
    failures: BTreeMap<Incarnation, Failure>,
}

impl DisplacementLimit {
    /// Records the probe of `suspect` that precedes an eviction.
    pub(super) fn record_probe(
        &mut self,
        suspect: Incarnation,
        has_failed: bool,
        is_silent: bool,
        now: Instant,
    ) {
        self.failures.retain(|_, failure| now - failure.latest_at < CONGESTED_SILENCE_TIMEOUT * 2);
        let earlier =
            self.failures.remove(&suspect).filter(|failure| failure.is_silent == is_silent);
        if has_failed {
            let first_at = earlier.map_or(now, |failure| failure.first_at);
            self.failures.insert(suspect, Failure { is_silent, first_at, latest_at: now });
        }
    }

    /// Records that no process listens at the address of `suspect`, which equals a long silence.
    pub(super) fn record_refusal(&mut self, suspect: Incarnation) {
        if let Some(failure) = self.failures.get_mut(&suspect).filter(|failure| failure.is_silent) {
            failure.first_at = failure.latest_at - CONGESTED_SILENCE_TIMEOUT;
        }
    }

    /// Removes the `changes` that exceed the limit. Their requesters repeat them. The maps of this period
    /// have had `removed_count` removals.
    pub(super) fn remove_excess_changes(
        &mut self,
        map: &RoutingMap,
        changes: &mut Vec<Change>,
        removed_count: usize,
        is_congested: bool,
        now: Instant,
    ) {
        let is_running = |member| map.find_member(member).is_some_and(|member| !member.is_draining);
        let mut permitted_count =
            (map.members.len() / DISPLACED_SHARE_DIVISOR).max(1).saturating_sub(removed_count);
        // If many members fail at once, the congestion is the likely cause for each.
        let is_removal =
            |change: &&Change| matches!(change, &&Change::Remove(member) if is_running(member));
        let are_few = changes.iter().filter(is_removal).count() <= permitted_count;
        changes.retain(|change| match change {
            &Change::Remove(member) if is_congested && is_running(member) => {
                let failure = self.failures.get(&member);
                let is_silent = failure.is_some_and(|failure| failure.is_silent);
                // A member that removes itself has confirmed its fault.
                let has_lasted = failure.is_none_or(|failure| {
                    failure.latest_at - failure.first_at >= CONGESTED_SILENCE_TIMEOUT
                });
                let is_admitted = match is_silent {
                    true => has_lasted || are_few,
                    false => has_lasted && permitted_count > 0,
                };
                permitted_count = permitted_count.saturating_sub(is_admitted.into());
                is_admitted
            }
            Change::MoveSlots(moves) => !is_congested && self.admit_exchange(map, moves.len(), now),
            _ => true,
        });
    }

    fn admit_exchange(&mut self, map: &RoutingMap, slot_count: usize, now: Instant) -> bool {
        self.exchanges.retain(|&(time, _)| now - time < DISPLACEMENT_PERIOD);
        let moved_count: usize = self.exchanges.iter().map(|&(_, count)| count).sum();
        let is_admitted = moved_count <= map.slots.len() / DISPLACED_SHARE_DIVISOR;
        self.exchanges.extend(is_admitted.then_some((now, slot_count)));
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::map::SlotMove;
    use crate::map::tests::create_map;

    #[test]
    fn congested_coordinator_removes_a_tenth_and_the_members_that_stay_silent() {
        let map = create_map(256, 30);
        // The expected removals are those of the first probe, and of one 8 s later.
        for (failed_count, is_silent, removed_count, is_congested, expected_counts) in [
            (10, false, 9, false, [10, 10]),
            (3, true, 0, true, [3, 3]),
            (3, true, 1, true, [0, 3]),
            (10, true, 0, true, [0, 10]),
            (10, false, 0, true, [0, 3]),
            (10, false, 3, true, [0, 0]),
        ] {
            let mut limit = DisplacementLimit::default();
            let members = map.members[..failed_count].iter().map(|member| member.incarnation);
            let counts = [0, 8].map(|seconds| {
                let now = Instant::from_origin(Duration::from_secs(seconds));
                members.clone().for_each(|member| limit.record_probe(member, true, is_silent, now));
                let mut changes = Vec::from_iter(members.clone().map(Change::Remove));
                limit.remove_excess_changes(&map, &mut changes, removed_count, is_congested, now);
                changes.len()
            });
            assert_eq!(counts, expected_counts, "{failed_count} members, silent: {is_silent}");
        }
    }

    #[test]
    fn exchanges_move_a_tenth_of_the_slots_in_a_period_and_none_under_congestion() {
        let (map, mut limit) = (create_map(256, 30), DisplacementLimit::default());
        let slot_move = SlotMove { slot_index: 0, epoch: 1, target: map.members[0].incarnation };
        let mut now = Instant::default();
        for (is_congested, expected_count) in [(false, 3), (true, 0), (false, 3)] {
            let mut changes = vec![Change::MoveSlots(vec![slot_move; 10]); 8];
            limit.remove_excess_changes(&map, &mut changes, 0, is_congested, now);
            assert_eq!(changes.len(), expected_count);
            now = now + DISPLACEMENT_PERIOD;
        }
    }
}
