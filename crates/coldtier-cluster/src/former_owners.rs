//! Converts the time that a former owner has stored in a head to this node's monotonic clock.

use std::collections::VecDeque;
use std::time::Duration;

use coldtier_runtime::Instant;

use crate::Cluster;
use crate::clocks::ReportedClockOffset;
use crate::map::{Incarnation, Member, RoutingMap};
use crate::timing::LEASE_DURATION;

/// Every write that has waited since a tenure ended has passed its deadline after this time.
const TENURE_RETENTION: Duration = Duration::from_secs(120);

/// A wall clock whose offset this node has not measured may trail by this much.
const UNMEASURED_LAG: Duration = Duration::from_secs(10);

struct FormerTenure {
    slot_index: usize,
    /// `None` for the tenures of a map version that this node has skipped.
    owner: Option<Incarnation>,
    /// No commit of the tenure began later.
    ended_at: Instant,
}

/// The tenures that have ended recently, oldest first.
#[derive(Default)]
pub(crate) struct FormerOwners {
    tenures: VecDeque<FormerTenure>,
    first_map_at: Option<Instant>,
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
        let ended_at = now + LEASE_DURATION;
        for (slot_index, (old, new)) in old.get_slots().iter().zip(new.get_slots()).enumerate() {
            if old.owner.is_some() && old != new {
                let ended_at = if old.owner == earlier_process { first_map_at } else { ended_at };
                self.tenures.push_back(FormerTenure { slot_index, owner: old.owner, ended_at });
            }
            if new.previous_epoch > old.epoch {
                self.tenures.push_back(FormerTenure { slot_index, owner: None, ended_at });
            }
        }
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
        let tenures = state.former_owners.tenures.iter().rev();
        let former_owner = (tenures.take_while(|tenure| now - tenure.ended_at < TENURE_RETENTION))
            .filter(|tenure| tenure.slot_index == slot_index)
            .find_map(|tenure| tenure.owner.filter(|&peer| !state.map.has_member(peer)))?;
        self.context.peers.clocks.report_offset(former_owner, owner.incarnation, now)
    }

    /// Returns the latest time at which a recent former owner of the slot can have read
    /// `unix_time_ms` for a commit, or `None` if this node knows of no such owner.
    pub fn convert_commit_time(&self, key_slot: u16, unix_time_ms: i64) -> Option<Instant> {
        let (runtime, clocks) = (&self.context.runtime, &self.context.peers.clocks);
        let (now, now_ms) = (runtime.now(), runtime.get_unix_time_ms());
        let state = self.context.state.read();
        let largest_lag_ms = clocks.get_largest_lag_ms(now);
        let convert_time = |tenure: &FormerTenure| {
            let lag_ms = match tenure.owner {
                Some(owner) if owner == state.identity.incarnation => 0,
                Some(owner) => (clocks.get_lag_ms(owner, now))
                    .unwrap_or(largest_lag_ms.max(UNMEASURED_LAG.as_millis() as i64)),
                None => largest_lag_ms,
            };
            let age_ms = now_ms.saturating_sub(unix_time_ms).saturating_sub(lag_ms);
            (now - Duration::from_millis(age_ms.max(0) as u64)).min(tenure.ended_at)
        };
        let slot_index = state.map.get_slot_index(key_slot);
        let tenures = state.former_owners.tenures.iter();
        let time =
            tenures.filter(|tenure| tenure.slot_index == slot_index).map(convert_time).max()?;
        // The commit may also stem from a tenure that ended before this process read its first map.
        let ended_at = state.former_owners.first_map_at?;
        Some(time.max(convert_time(&FormerTenure { slot_index, owner: None, ended_at })))
    }
}
