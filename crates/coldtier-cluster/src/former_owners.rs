//! Converts the time that a former owner has stored in a head to this node's monotonic clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use coldtier_runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::clocks::{PeerClocks, ReportedClockOffset};
use crate::map::{Incarnation, Member, RoutingMap};
use crate::state::State;
use crate::timing::LEASE_DURATION;

/// Every write that has waited since a tenure ended has passed its deadline after this time.
const TENURE_RETENTION: Duration = Duration::from_secs(120);

/// A wall clock whose offset this node has not measured may trail the median by this much.
/// The owner of one that trails further corrects the times of its receipts.
const UNMEASURED_LAG: Duration = Duration::from_secs(10);

struct FormerTenure {
    slot_index: usize,
    /// `None` for the tenures of a map version that this node has skipped.
    owner: Option<Incarnation>,
    /// The tenure began at this epoch or later.
    epoch: u64,
    /// No commit of the tenure began later.
    ended_at: Instant,
}

impl FormerTenure {
    /// Returns the most by which the clock of the owner may trail this node's, if that owner may have
    /// corrected it by `correction_ms`.
    fn estimate_lag_ms(
        &self,
        state: &State,
        clocks: &PeerClocks,
        now: Instant,
        now_ms: i64,
        correction_ms: i64,
    ) -> i64 {
        let largest_lag_ms = clocks.get_largest_lag_ms(now, now_ms);
        let lead_ms = clocks.get_median_ms(now).map_or(0, |ms| now_ms.saturating_sub(ms).max(0));
        let unmeasured_lag_ms = (UNMEASURED_LAG.as_millis() as i64)
            .saturating_add(lead_ms)
            .saturating_add(correction_ms);
        let get_lag_ms = |owner| match owner == state.identity.incarnation {
            true => 0,
            false => (clocks.get_lag_ms(owner, now, now_ms))
                .unwrap_or(largest_lag_ms.max(unmeasured_lag_ms)),
        };
        match self.owner {
            Some(owner) => get_lag_ms(owner),
            None => (state.map.get_members().iter())
                .map(|member| get_lag_ms(member.incarnation))
                .fold(largest_lag_ms, i64::max),
        }
    }
}

/// The tenures of a slot that have ended while a write waited in its forwarder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportedTenures {
    first_epoch: u64,
    /// The most by which the clock of one of their owners may trail the receiver's.
    lag_ms: i64,
}

/// The tenures that have ended recently, oldest first.
#[derive(Default)]
pub(crate) struct FormerOwners {
    tenures: VecDeque<FormerTenure>,
    first_map_at: Option<Instant>,
    /// By slot index, the largest reported lag of the tenures that precede the first map.
    reported_lags_ms: BTreeMap<usize, i64>,
}

impl FormerOwners {
    /// Records that the node at `address` has replaced the map `old` with `new`.
    pub(crate) fn record_map(
        &mut self,
        (old, new): (&RoutingMap, &RoutingMap),
        (incarnation, address): (Incarnation, &str),
        now: Instant,
    ) {
        let Some(first_map_at) = self.first_map_at else {
            self.first_map_at = Some(now);
            return;
        };
        self.tenures.retain(|tenure| now - tenure.ended_at < TENURE_RETENTION);
        // An earlier process with this node's address has ended before this one started.
        let earlier_process = (old.get_members().iter())
            .find(|member| member.address == address && member.incarnation != incarnation)
            .map(|member| member.incarnation);
        let (ended_at, next_epoch) = (now + LEASE_DURATION, old.get_epoch() + 1);
        for (slot_index, (old, new)) in old.get_slots().iter().zip(new.get_slots()).enumerate() {
            if old.owner.is_some() && old != new {
                let ended_at = if old.owner == earlier_process { first_map_at } else { ended_at };
                let (owner, epoch) = (old.owner, old.epoch);
                self.tenures.push_back(FormerTenure { slot_index, owner, epoch, ended_at });
            }
            if new.previous_epoch > old.epoch {
                let (owner, epoch) = (None, next_epoch);
                self.tenures.push_back(FormerTenure { slot_index, owner, epoch, ended_at });
            }
        }
    }

    /// Returns the recent tenures of a slot, latest first.
    fn list_tenures(&self, slot_index: usize, now: Instant) -> impl Iterator<Item = &FormerTenure> {
        (self.tenures.iter().rev())
            .take_while(move |tenure| now - tenure.ended_at < TENURE_RETENTION)
            .filter(move |tenure| tenure.slot_index == slot_index)
    }
}

impl Cluster {
    /// Returns the clock offset of the slot's latest former owner that has left the cluster, which
    /// `owner` can no longer measure.
    pub fn report_former_owner_clock(
        &self,
        key_slot: u16,
        owner: &Member,
    ) -> Option<ReportedClockOffset> {
        let (now, state) = (self.context.runtime.now(), self.context.state.read());
        let slot_index = state.map.get_slot_index(key_slot);
        let former_owner = (state.former_owners.list_tenures(slot_index, now))
            .find_map(|tenure| tenure.owner.filter(|&peer| !state.map.has_member(peer)))?;
        self.context.peers.clocks.report_offset(former_owner, owner.incarnation, now)
    }

    /// Describes to `owner` the tenures of the slot that may have committed after `routed_at`.
    pub fn report_tenures(
        &self,
        key_slot: u16,
        routed_at: Instant,
        owner: &Member,
    ) -> Option<ReportedTenures> {
        let (now, state) = (self.context.runtime.now(), self.context.state.read());
        let (clocks, now_ms) =
            (&self.context.peers.clocks, self.context.runtime.get_unix_time_ms());
        let list_tenures = || {
            (state.former_owners.list_tenures(state.map.get_slot_index(key_slot), now))
                .filter(|tenure| tenure.ended_at > routed_at)
        };
        let first_epoch = list_tenures().map(|tenure| tenure.epoch).min()?;
        let lag_ms = list_tenures()
            .map(|tenure| tenure.estimate_lag_ms(&state, clocks, now, now_ms, 0))
            .max()?;
        let owner_offset_ms = clocks.estimate_offset_ms(owner.incarnation);
        Some(ReportedTenures { first_epoch, lag_ms: lag_ms.saturating_add(owner_offset_ms) })
    }

    /// Adopts `report` if it includes a tenure from before this node's first map.
    pub fn record_tenures(&self, key_slot: u16, report: ReportedTenures) {
        let (now, mut state) = (self.context.runtime.now(), self.context.state.write());
        let slot_index = state.map.get_slot_index(key_slot);
        let owners = &mut state.former_owners;
        if owners.list_tenures(slot_index, now).all(|tenure| tenure.epoch > report.first_epoch) {
            let lag_ms = owners.reported_lags_ms.entry(slot_index).or_default();
            *lag_ms = report.lag_ms.max(*lag_ms);
        }
    }

    /// Returns the latest time at which a recent former owner of the slot can have read
    /// `unix_time_ms` for a commit, or `None` if this node knows of no such owner. The time of
    /// that commit's receipt is `correction_ms` later. That is `None` for a tombstone.
    pub fn convert_commit_time(
        &self,
        key_slot: u16,
        unix_time_ms: i64,
        correction_ms: Option<i64>,
    ) -> Option<Instant> {
        // The time of a tombstone may be that of a receipt, which follows a backward step at once.
        let (has_lead, correction_ms) = (correction_ms.is_some(), correction_ms.unwrap_or(0));
        let (runtime, clocks) = (&self.context.runtime, &self.context.peers.clocks);
        let (now, now_ms) = (runtime.now(), runtime.get_unix_time_ms());
        let state = self.context.state.read();
        let convert_time = |lag_ms: i64, ended_at: Instant| {
            let age_ms = now_ms.saturating_sub(unix_time_ms).saturating_sub(lag_ms);
            (now - Duration::from_millis(age_ms.max(0) as u64)).min(ended_at)
        };
        let (owners, slot_index) = (&state.former_owners, state.map.get_slot_index(key_slot));
        let first_map_at = owners.first_map_at?;
        let reported_time = (owners.reported_lags_ms.get(&slot_index)).map(|&lag_ms| {
            convert_time(lag_ms.saturating_add(correction_ms), first_map_at + LEASE_DURATION)
        });
        let time = (owners.tenures.iter().filter(|tenure| tenure.slot_index == slot_index))
            .map(|tenure| {
                let lag_ms = tenure.estimate_lag_ms(&state, clocks, now, now_ms, correction_ms);
                let lead_ms = tenure
                    .owner
                    .filter(|_| has_lead)
                    .map_or(0, |owner| clocks.get_commit_lead_ms(owner, tenure.ended_at));
                convert_time(lag_ms.saturating_sub(lead_ms), tenure.ended_at)
            })
            .chain(reported_time)
            .max()?;
        // The commit may also stem from an unreported tenure that precedes the first map.
        Some(time.max(convert_time(clocks.get_largest_lag_ms(now, now_ms), first_map_at)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::tests::create_map;

    #[test]
    fn skipped_tenure_may_belong_to_a_member_with_an_unmeasured_clock() {
        let (map, now) = (create_map(8, 3), Instant::from_origin(Duration::ZERO));
        let members = map.get_members().to_vec();
        let (state, clocks) = (State::new(members[0].clone(), map, now), PeerClocks::default());
        let tenure = FormerTenure { slot_index: 0, owner: None, epoch: 1, ended_at: now };
        clocks.record_reading(members[1].incarnation, 0, (500, 500), now);
        assert_eq!(tenure.estimate_lag_ms(&state, &clocks, now, 500, 0), 10_000);
        clocks.record_reading(members[2].incarnation, 0, (700, 700), now);
        assert_eq!(tenure.estimate_lag_ms(&state, &clocks, now, 500, 0), 700);
    }
}
