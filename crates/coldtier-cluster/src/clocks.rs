//! Measures the offsets of the peers' wall clocks, from their replies to membership messages.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::map::{Incarnation, Member};

/// The offset of a failed peer is needed until the writes that waited for its successor have ended.
const OFFSET_RETENTION: Duration = Duration::from_secs(120);

/// A wall clock that is this close to the median needs no correction.
const DEVIATION_MAX_MS: u64 = 10_000;

/// Bounds on the time by which a peer's clock is ahead of this node's.
#[derive(Clone, Copy)]
struct ClockOffset {
    min_ms: i64,
    max_ms: i64,
    measured_at: Instant,
    /// The peer's reading, which stays valid if this node's clock is set. `None` in a report.
    peer_time_ms: Option<i64>,
}

/// Bounds on the time by which the clock of `peer` is ahead of the receiver's, from a third node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportedClockOffset {
    peer: Incarnation,
    min_ms: i64,
    max_ms: i64,
    age: Duration,
}

#[derive(Default)]
pub(crate) struct PeerClocks(Mutex<BTreeMap<Incarnation, ClockOffset>>);

impl PeerClocks {
    /// Records that `peer` read `peer_time_ms` between `sent_at_ms` and `received_at_ms`. The new
    /// bounds narrow the earlier ones, or replace them if a clock has drifted or was set.
    pub(crate) fn record_reading(
        &self,
        peer: Incarnation,
        peer_time_ms: i64,
        (sent_at_ms, received_at_ms): (i64, i64),
        measured_at: Instant,
    ) {
        let mut min_ms = peer_time_ms.saturating_sub(received_at_ms);
        let mut max_ms = peer_time_ms.saturating_sub(sent_at_ms);
        let mut offsets = self.0.lock();
        if let Some(old) =
            offsets.get(&peer).filter(|old| old.min_ms <= max_ms && min_ms <= old.max_ms)
        {
            (min_ms, max_ms) = (min_ms.max(old.min_ms), max_ms.min(old.max_ms));
        }
        let offset = ClockOffset { min_ms, max_ms, measured_at, peer_time_ms: Some(peer_time_ms) };
        if offsets.insert(peer, offset).is_none() {
            offsets.retain(|_, offset| measured_at - offset.measured_at < OFFSET_RETENTION);
        }
    }

    /// Returns the offset of `peer` from `receiver`, if this node has measured both.
    pub(crate) fn report_offset(
        &self,
        peer: Incarnation,
        receiver: Incarnation,
        now: Instant,
    ) -> Option<ReportedClockOffset> {
        let offsets = self.0.lock();
        let (offset, base) = (offsets.get(&peer)?, offsets.get(&receiver)?);
        Some(ReportedClockOffset {
            peer,
            min_ms: offset.min_ms.saturating_sub(base.max_ms),
            max_ms: offset.max_ms.saturating_sub(base.min_ms),
            age: now - offset.measured_at.min(base.measured_at),
        })
    }

    /// Returns the time by which the wall clock of `peer` is ahead of this node's, or 0 if unknown.
    pub(crate) fn estimate_offset_ms(&self, peer: Incarnation) -> i64 {
        self.0.lock().get(&peer).map_or(0, |offset| offset.min_ms.midpoint(offset.max_ms))
    }

    /// Returns the most by which the wall clock of `peer` trails this node's, if that was measured
    /// recently. It is negative for a clock that is ahead.
    pub(crate) fn get_lag_ms(&self, peer: Incarnation, now: Instant) -> Option<i64> {
        let offset = *self.0.lock().get(&peer)?;
        (now - offset.measured_at < OFFSET_RETENTION).then_some(offset.min_ms.saturating_neg())
    }

    /// Returns the median of `now_ms` and the clocks of `peers`, unless `now_ms` is close to it. Of two
    /// middle values, the nearer one counts.
    fn correct_time_ms(
        &self,
        peers: impl Iterator<Item = Incarnation>,
        now: Instant,
        now_ms: i64,
    ) -> i64 {
        let offsets = self.0.lock();
        let estimate_time_ms = |peer| {
            let offset =
                offsets.get(&peer).filter(|offset| now - offset.measured_at < OFFSET_RETENTION)?;
            Some(offset.peer_time_ms?.saturating_add((now - offset.measured_at).as_millis() as i64))
        };
        let mut times_ms = Vec::from_iter(peers.filter_map(estimate_time_ms).chain([now_ms]));
        times_ms.sort_unstable();
        let median_ms =
            now_ms.clamp(times_ms[(times_ms.len() - 1) / 2], times_ms[times_ms.len() / 2]);
        if median_ms.abs_diff(now_ms) > DEVIATION_MAX_MS { median_ms } else { now_ms }
    }

    /// Returns the largest time by which the wall clock of a recent peer is known to trail this node's.
    pub(crate) fn get_largest_lag_ms(&self, now: Instant) -> i64 {
        let offsets = self.0.lock();
        let recent = offsets.values().filter(|offset| now - offset.measured_at < OFFSET_RETENTION);
        recent.map(|offset| offset.max_ms.saturating_neg()).fold(0, i64::max)
    }
}

impl Cluster {
    /// Returns `now_ms`, which was just read from this node's wall clock, or the time of the members
    /// that it observes if most clocks disagree with it.
    pub fn correct_unix_time_ms(&self, now_ms: i64) -> i64 {
        let map = self.get_map();
        let peers = map.get_observed_members(self.get_incarnation()).map(|peer| peer.incarnation);
        self.context.peers.clocks.correct_time_ms(peers, self.context.runtime.now(), now_ms)
    }

    /// Adopts `report`, unless this node has a recent offset of its peer.
    pub fn record_clock_offset(&self, report: ReportedClockOffset) {
        let ReportedClockOffset { peer, min_ms, max_ms, age } = report;
        let (now, mut offsets) = (self.context.runtime.now(), self.context.peers.clocks.0.lock());
        if offsets.get(&peer).is_none_or(|offset| now - offset.measured_at >= OFFSET_RETENTION) {
            let measured_at = now - age;
            offsets.insert(peer, ClockOffset { min_ms, max_ms, measured_at, peer_time_ms: None });
        }
    }

    /// Returns the time on the wall clock of `member`, or on this node's if its offset is unknown.
    /// [`Self::is_available`] measures it.
    pub fn estimate_unix_time_ms(&self, member: &Member) -> i64 {
        let offset_ms = self.context.peers.clocks.estimate_offset_ms(member.incarnation);
        self.context.runtime.get_unix_time_ms().saturating_add(offset_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::tests::create_member;

    #[test]
    fn majority_corrects_a_clock_step_before_the_next_reading() {
        let (clocks, measured_at) = (PeerClocks::default(), Instant::default());
        let peers = [0, 1].map(|index| create_member(index, 0).incarnation);
        peers.iter().for_each(|&peer| clocks.record_reading(peer, 0, (0, 0), measured_at));
        let now = measured_at + Duration::from_millis(100);
        for (peer_count, now_ms, expected) in
            [(2, 660_000, 100), (2, -660_000, 100), (2, 5000, 5000), (1, 660_000, 660_000)]
        {
            let peers = peers.into_iter().take(peer_count);
            assert_eq!(clocks.correct_time_ms(peers, now, now_ms), expected);
        }
    }
}
