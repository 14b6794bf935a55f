//! Measures the offsets of the peers' wall clocks, from their replies to membership messages.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::clock_steps::ClockSteps;
use crate::context::Context;
use crate::map::{Incarnation, Member};
use crate::peer::Status;
use crate::timing::STALL_THRESHOLD;

/// The offset of a failed peer is needed until the writes that waited for its successor have ended.
const OFFSET_RETENTION: Duration = Duration::from_secs(120);

/// The time for which a peer with a slow monotonic clock trusts an offset from before a step.
const FORMER_CLOCK_PERIOD: Duration = Duration::from_secs(135);

/// The time for which a [`ClockStatus::commit_lead_ms`] holds. Its sender allows for twice that.
const COMMIT_LEAD_RETENTION: Duration = Duration::from_secs(7);

/// A wall clock that is this close to the median needs no correction.
const DEVIATION_MAX_MS: u64 = 10_000;

/// A smaller step of a clock is within the tolerance of the order of writes.
const STEP_MIN_MS: i64 = 100;

/// A transit time is computed from readings of two clocks, each in whole milliseconds.
const ROUNDING_ERROR_MS: u64 = 2;

/// Bounds on the time by which a peer's clock is ahead of this node's.
#[derive(Clone, Copy, Default)]
struct ClockOffset {
    min_ms: i64,
    max_ms: i64,
    /// The distance from their midpoint to the farther bound of the latest reading. Unlike the
    /// earlier readings, that one still holds after drift or a small step.
    error_max_ms: u64,
    measured_at: Instant,
    /// This node's wall clock at `measured_at`.
    local_time_ms: i64,
    /// The peer's reading, which stays valid if this node's clock is set. `None` in a report.
    peer_time_ms: Option<i64>,
    /// The sum of the peer's recent forward steps, and when the last one was measured.
    peer_step: Option<(i64, Instant)>,
    /// The offset without the steps of either clock.
    steady_offset_ms: i64,
    /// See [`ClockStatus::commit_lead_ms`].
    commit_lead_ms: i64,
    /// The peer's median, and when this node received it.
    median: Option<(MedianStatus, Instant)>,
}

/// What a node tells its peers about its clock, besides its time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockStatus {
    /// The sum of the steps of its wall clock.
    step_ms: i64,
    /// `None` unless it is a member.
    median: Option<MedianStatus>,
    /// The least by which the times of its recent commits lead its wall clock, after a backward step.
    commit_lead_ms: i64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct MedianStatus {
    time_ms: i64,
    /// The most by which it has stepped forward within the life of a receipt.
    step_ms: i64,
    /// The time since the node's first median as a member.
    age: Duration,
}

impl ClockOffset {
    /// Returns the time by which this node's wall clock has stepped forward since `measured_at`.
    fn compute_local_step_ms(&self, now: Instant, now_ms: i64) -> i64 {
        now_ms - self.local_time_ms - (now - self.measured_at).as_millis() as i64
    }

    fn estimate_median(&self, now: Instant) -> Option<MedianStatus> {
        let (median, received_at) = self.median?;
        let elapsed = now - received_at;
        let time_ms = median.time_ms.saturating_add(elapsed.as_millis() as i64);
        let age = median.age.saturating_add(elapsed);
        (elapsed < OFFSET_RETENTION).then_some(MedianStatus { time_ms, age, ..median })
    }

    fn get_peer_step_ms(&self, now: Instant) -> i64 {
        let step = self.peer_step.filter(|&(_, stepped_at)| now - stepped_at < OFFSET_RETENTION);
        step.map_or(0, |(step_ms, _)| step_ms)
    }

    /// Returns the lag that forward steps of either clock have added to a recent time of the peer.
    fn sum_steps_ms(&self, now: Instant, now_ms: i64) -> i64 {
        (self.compute_local_step_ms(now, now_ms).max(0)).saturating_add(self.get_peer_step_ms(now))
    }

    /// Returns the most by which a recent time of the peer trails this node's current wall clock.
    fn compute_lag_ms(&self, now: Instant, now_ms: i64) -> i64 {
        self.sum_steps_ms(now, now_ms).saturating_sub(self.min_ms)
    }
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
pub(crate) struct PeerClocks {
    offsets: Mutex<BTreeMap<Incarnation, ClockOffset>>,
    /// The time by which the latest median was ahead of this node's monotonic clock.
    median_offset_ms: Mutex<Option<i64>>,
    local_steps: Mutex<ClockSteps>,
    median_steps: Mutex<ClockSteps>,
    /// When this node computed its first median as a member.
    first_median_at: OnceLock<Instant>,
}

impl PeerClocks {
    /// Returns this node's wall clock, and the sum of its steps.
    pub(crate) fn read_local_clock(&self, runtime: &Runtime) -> (i64, i64) {
        let mut steps = self.local_steps.lock();
        // In this order, a pause between the two reads is a backward step that the next call cancels.
        let (now_ms, now) = (runtime.get_unix_time_ms(), runtime.now());
        (now_ms, steps.record_time(now, now_ms, STEP_MIN_MS as u64))
    }

    /// Returns this node's wall clock and its status.
    pub(crate) fn read_status(&self, runtime: &Runtime, is_member: bool) -> (i64, ClockStatus) {
        let ((now_ms, step_ms), now) = (self.read_local_clock(runtime), runtime.now());
        let first_median_at = self.first_median_at.get().filter(|_| is_member);
        let median = self.get_median_ms(now).zip(first_median_at).map(|(time_ms, &time)| {
            let step_ms = self.median_steps.lock().compute_forward_step_ms(now);
            MedianStatus { time_ms, step_ms, age: now - time }
        });
        let period = FORMER_CLOCK_PERIOD - 2 * COMMIT_LEAD_RETENTION;
        let commit_lead_ms = self.local_steps.lock().compute_least_backward_step_ms(now, period);
        (now_ms, ClockStatus { step_ms, commit_lead_ms, median })
    }

    /// Adds the `status` that came with the latest reading of its sender, after `round_trip_time`.
    pub(crate) fn record_status(
        &self,
        status: &Status,
        local_step_ms: i64,
        round_trip_time: Duration,
    ) {
        let mut offsets = self.offsets.lock();
        let Some(offset) = offsets.get_mut(&status.incarnation) else { return };
        let step_ms = status.clock.step_ms.saturating_sub(local_step_ms);
        offset.steady_offset_ms = offset.min_ms.midpoint(offset.max_ms).saturating_sub(step_ms);
        // A reply that has waited for a paused process is outdated.
        let clock = Some(status.clock).filter(|_| round_trip_time < STALL_THRESHOLD);
        offset.commit_lead_ms = clock.map_or(0, |clock| clock.commit_lead_ms);
        let median = clock.and_then(|clock| clock.median);
        offset.median = median.map(|median| (median, offset.measured_at));
    }

    /// Returns the latest median, advanced to `now`.
    pub(crate) fn get_median_ms(&self, now: Instant) -> Option<i64> {
        let monotonic_ms = (now - Instant::default()).as_millis() as i64;
        self.median_offset_ms.lock().map(|offset_ms| offset_ms.saturating_add(monotonic_ms))
    }

    /// Returns the earliest of the medians of `peers`, each without its recent forward steps.
    fn find_earliest_median_ms(
        &self,
        peers: impl Iterator<Item = Incarnation>,
        now: Instant,
    ) -> Option<i64> {
        let offsets = self.offsets.lock();
        let medians = peers.filter_map(|peer| offsets.get(&peer)?.estimate_median(now));
        medians.map(|median| median.time_ms.saturating_sub(median.step_ms)).min()
    }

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
        let latest_bounds_ms = (min_ms, max_ms);
        let mut offsets = self.offsets.lock();
        let peer_step = offsets.get(&peer).and_then(|old| {
            let local_step_ms = old.compute_local_step_ms(measured_at, received_at_ms);
            let step_ms = min_ms.saturating_sub(old.max_ms).saturating_add(local_step_ms);
            // The rate of the monotonic clock may be off by 10%.
            let drift_ms = (measured_at - old.measured_at).as_millis() as i64 / 8;
            let total_ms = step_ms.saturating_add(old.get_peer_step_ms(measured_at));
            (step_ms > STEP_MIN_MS + drift_ms).then_some((total_ms, measured_at)).or(old.peer_step)
        });
        if let Some(old) =
            offsets.get(&peer).filter(|old| old.min_ms <= max_ms && min_ms <= old.max_ms)
        {
            (min_ms, max_ms) = (min_ms.max(old.min_ms), max_ms.min(old.max_ms));
        }
        let midpoint_ms = min_ms.midpoint(max_ms);
        let offset = ClockOffset {
            min_ms,
            max_ms,
            error_max_ms: midpoint_ms
                .abs_diff(latest_bounds_ms.0)
                .max(midpoint_ms.abs_diff(latest_bounds_ms.1)),
            measured_at,
            local_time_ms: received_at_ms,
            peer_time_ms: Some(peer_time_ms),
            peer_step,
            ..offsets.get(&peer).copied().unwrap_or_default()
        };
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
        let offsets = self.offsets.lock();
        let (offset, base) = (offsets.get(&peer)?, offsets.get(&receiver)?);
        let lag_ms = offset.compute_lag_ms(base.measured_at, base.local_time_ms);
        Some(ReportedClockOffset {
            peer,
            min_ms: lag_ms.saturating_neg().saturating_sub(base.max_ms),
            max_ms: offset.max_ms.saturating_sub(base.min_ms),
            age: now - offset.measured_at.min(base.measured_at),
        })
    }

    /// Returns the time by which the wall clock of `peer` is ahead of this node's, or 0 if unknown.
    pub(crate) fn estimate_offset_ms(&self, peer: Incarnation) -> i64 {
        self.offsets.lock().get(&peer).map_or(0, |offset| offset.min_ms.midpoint(offset.max_ms))
    }

    /// Returns the most by which the wall clock of `peer` trails this node's, if that was measured
    /// recently. It is negative for a clock that is ahead.
    pub(crate) fn get_lag_ms(&self, peer: Incarnation, now: Instant, now_ms: i64) -> Option<i64> {
        let offset = *self.offsets.lock().get(&peer)?;
        (now - offset.measured_at < OFFSET_RETENTION).then(|| offset.compute_lag_ms(now, now_ms))
    }

    /// Returns the [`ClockStatus::commit_lead_ms`] of `peer`, or 0 unless that holds until `time`.
    pub(crate) fn get_commit_lead_ms(&self, peer: Incarnation, time: Instant) -> i64 {
        let offset = self.offsets.lock().get(&peer).copied().unwrap_or_default();
        if time - offset.measured_at < COMMIT_LEAD_RETENTION { offset.commit_lead_ms } else { 0 }
    }

    /// Returns the median of `now_ms` and the clocks of `peers`, unless `now_ms` is close to it. Of two
    /// middle values, neither has a majority, so that of an older peer or the previous one continues between them.
    fn correct_time_ms(
        &self,
        peers: impl Iterator<Item = Incarnation>,
        now: Instant,
        now_ms: i64,
    ) -> i64 {
        let offsets = self.offsets.lock();
        let estimate_time_ms = |peer| {
            let offset =
                offsets.get(&peer).filter(|offset| now - offset.measured_at < OFFSET_RETENTION)?;
            Some(offset.peer_time_ms?.saturating_add((now - offset.measured_at).as_millis() as i64))
        };
        let age = self.first_median_at.get().map(|&time| now - time);
        let mut older_median = None;
        let peers = peers.inspect(|peer| {
            let median = offsets.get(peer).and_then(|offset| offset.estimate_median(now));
            older_median = older_median.or(median.filter(|median| Some(median.age) > age));
        });
        let mut times_ms = Vec::from_iter(peers.filter_map(estimate_time_ms).chain([now_ms]));
        times_ms.sort_unstable();
        let monotonic_ms = (now - Instant::default()).as_millis() as i64;
        let mut median_offset_ms = self.median_offset_ms.lock();
        let previous_ms = median_offset_ms.map_or(now_ms, |ms| ms.saturating_add(monotonic_ms));
        let median_ms = (older_median.map_or(previous_ms, |median| median.time_ms))
            .clamp(times_ms[(times_ms.len() - 1) / 2], times_ms[times_ms.len() / 2]);
        *median_offset_ms = Some(median_ms.saturating_sub(monotonic_ms));
        if median_ms.abs_diff(now_ms) > DEVIATION_MAX_MS { median_ms } else { now_ms }
    }

    /// Returns the largest time by which the wall clock of a recent peer is known to trail this node's.
    pub(crate) fn get_largest_lag_ms(&self, now: Instant, now_ms: i64) -> i64 {
        let offsets = self.offsets.lock();
        let recent = offsets.values().filter(|offset| now - offset.measured_at < OFFSET_RETENTION);
        recent
            .map(|offset| offset.sum_steps_ms(now, now_ms).saturating_sub(offset.max_ms))
            .fold(0, i64::max)
    }
}

impl Context {
    /// Updates the median for [`Cluster::correct_unix_time_ms`], and returns its result.
    pub(crate) fn correct_unix_time_ms(&self, now_ms: i64) -> i64 {
        self.compute_receipt_times_ms(now_ms).0
    }

    /// Returns the results of [`Cluster::correct_unix_time_ms`] and [`Cluster::compute_expiry_time_ms`].
    fn compute_receipt_times_ms(&self, now_ms: i64) -> (i64, i64) {
        let (map, incarnation) = (self.get_map(), self.get_incarnation());
        let list_peers = || map.get_observed_members(incarnation).map(|peer| peer.incarnation);
        let clocks = &self.peers.clocks;
        let mut steps = clocks.median_steps.lock();
        let now = self.runtime.now();
        // A joining node has only its own clock at first, which has dated no receipt.
        let is_measured = |peer| clocks.get_lag_ms(peer, now, now_ms).is_some();
        let has_median = map.has_member(incarnation)
            && (clocks.first_median_at.get().is_some() || list_peers().all(is_measured));
        let time_ms = clocks.correct_time_ms(list_peers(), now, now_ms);
        let mut expiry_time_ms = time_ms;
        if has_median {
            clocks.first_median_at.get_or_init(|| now);
            steps.record_time(now, clocks.get_median_ms(now).unwrap_or(now_ms), DEVIATION_MAX_MS);
            expiry_time_ms -= steps.compute_forward_step_ms(now);
        }
        let peer_time_ms = (clocks.find_earliest_median_ms(list_peers(), now))
            .filter(|&ms| ms < expiry_time_ms.saturating_sub_unsigned(DEVIATION_MAX_MS));
        (time_ms, peer_time_ms.unwrap_or(expiry_time_ms))
    }
}

impl Cluster {
    /// Returns `now_ms`, which was just read from this node's wall clock, or the time of the members
    /// that it observes if most clocks disagree with it.
    pub fn correct_unix_time_ms(&self, now_ms: i64) -> i64 {
        self.context.correct_unix_time_ms(now_ms)
    }

    /// Like [`Self::correct_unix_time_ms`], without the forward steps that this node or one that it
    /// observes has noticed within the life of a receipt.
    pub fn compute_expiry_time_ms(&self, now_ms: i64) -> i64 {
        self.context.compute_receipt_times_ms(now_ms).1
    }

    /// Returns the most by which this node's wall clock has stepped back since a measurement that a
    /// peer may still trust.
    pub fn measure_backward_step_ms(&self) -> i64 {
        let (runtime, clocks) = (&self.context.runtime, &self.context.peers.clocks);
        clocks.read_local_clock(runtime);
        clocks.local_steps.lock().compute_backward_step_ms(runtime.now(), FORMER_CLOCK_PERIOD)
    }

    /// Returns this node's wall clock without its steps.
    pub fn get_steady_time_ms(&self) -> i64 {
        let (now_ms, step_ms) = self.context.peers.clocks.read_local_clock(&self.context.runtime);
        now_ms - step_ms
    }

    /// Adopts `report`, unless this node has a recent offset of its peer.
    pub fn record_clock_offset(&self, report: ReportedClockOffset) {
        let ReportedClockOffset { peer, min_ms, max_ms, age } = report;
        let (now, mut offsets) =
            (self.context.runtime.now(), self.context.peers.clocks.offsets.lock());
        if offsets.get(&peer).is_none_or(|offset| now - offset.measured_at >= OFFSET_RETENTION) {
            let offset = ClockOffset {
                min_ms,
                max_ms,
                measured_at: now - age,
                local_time_ms: self.context.runtime.get_unix_time_ms() - age.as_millis() as i64,
                ..ClockOffset::default()
            };
            offsets.insert(peer, offset);
        }
    }

    /// Returns the result of [`Self::get_steady_time_ms`] on `member`, and the largest error of that
    /// estimate if the offset is constant. Call [`Self::is_available`] first, which measures it.
    pub fn estimate_steady_time_ms(&self, member: &Member) -> (i64, Duration) {
        let offset = self.context.peers.clocks.offsets.lock().get(&member.incarnation).copied();
        let ClockOffset { min_ms, max_ms, steady_offset_ms, .. } = offset.unwrap_or_default();
        let uncertainty = Duration::from_millis(max_ms.abs_diff(min_ms) / 2);
        (self.get_steady_time_ms().saturating_add(steady_offset_ms), uncertainty)
    }

    /// Returns the largest error of [`Self::estimate_steady_time_ms`] if the clocks drift.
    pub fn compute_clock_error_max(&self, member: &Member) -> Duration {
        let offset = self.context.peers.clocks.offsets.lock().get(&member.incarnation).copied();
        offset.map_or(Duration::ZERO, |offset| {
            let drift = (self.context.runtime.now() - offset.measured_at) / 8;
            Duration::from_millis(offset.error_max_ms.saturating_add(ROUNDING_ERROR_MS)) + drift
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::tests::create_member;

    #[test]
    fn majority_corrects_a_clock_step_before_the_next_reading() {
        let measured_at = Instant::default();
        let peers = [0, 1].map(|index| create_member(index, 0).incarnation);
        let now = measured_at + Duration::from_millis(100);
        for (peer_count, now_ms, expected) in
            [(2, 660_000, 100), (2, -660_000, 100), (2, 5000, 5000), (1, 660_000, 660_000)]
        {
            let clocks = PeerClocks::default();
            peers.iter().for_each(|&peer| clocks.record_reading(peer, 0, (0, 0), measured_at));
            let peers = peers.into_iter().take(peer_count);
            assert_eq!(clocks.correct_time_ms(peers, now, now_ms), expected);
        }
    }

    #[test]
    fn median_outlasts_successive_clock_steps_and_the_departure_of_a_peer() {
        let (clocks, measured_at) = (PeerClocks::default(), Instant::default());
        let peers = [0, 1].map(|index| create_member(index, 0).incarnation);
        peers.iter().for_each(|&peer| clocks.record_reading(peer, 0, (0, 0), measured_at));
        let now = measured_at + Duration::from_millis(100);
        for (peer_count, now_ms, expected) in
            [(2, 660_000, 100), (2, -660_000, 100), (2, 5000, 5000), (1, 660_000, 100)]
        {
            let peers = peers.into_iter().take(peer_count);
            assert_eq!(clocks.correct_time_ms(peers, now, now_ms), expected);
        }
    }
}
