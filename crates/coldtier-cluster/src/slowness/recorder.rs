//! Collects the samples of this node's delays, and the reports of its peers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use coldtier_runtime::Instant;

use super::comparison::{
    Delay, DelayReport, LINK_BYTES_PER_SECOND_MAX, SlowResource, has_shared_stall,
};
use crate::map::Incarnation;
use crate::timing::BACKLOG_DURATION;

/// Pauses within this time of each other count as repeated.
const REPEATED_PAUSE_PERIOD: Duration = BACKLOG_DURATION.saturating_mul(2);

/// Samples and reports are kept for this long.
const RETENTION: Duration = Duration::from_secs(2);

/// The rate of a full link is reported for this long. While the link stays full, each comparison may lower
/// it by the factor.
const LINK_RATE_RETENTION: Duration = Duration::from_secs(300);
const LINK_RATE_DECAY: f32 = 0.97;

/// The usual utilization is the mean of about this many comparisons, which take two minutes.
const UTILIZATION_SAMPLE_COUNT: f32 = 480.0;

/// A queue at a lower rate of this node has another cause.
const LINK_BYTES_PER_SECOND_MIN: f32 = 1e6;

/// The samples of one delay.
#[derive(Default)]
struct Samples(VecDeque<(Instant, f32)>);

impl Samples {
    fn add_sample(&mut self, value: f32, now: Instant) {
        self.0.push_front((now, value));
        self.0.retain(|&(time, _)| now - time < RETENTION);
    }

    /// Returns a quantile in each of the last two periods. A single pause raises only one of them.
    fn compute_delay(&self, resource: SlowResource, now: Instant) -> Option<Delay> {
        // The store's latency has a long tail, so all of three consecutive polls must be slow.
        let (period, quantile) = match resource {
            SlowResource::StoreLink => (Duration::from_millis(750), 0.0),
            _ => (RETENTION / 2, 0.7),
        };
        let compute_quantile = |ages: std::ops::Range<Duration>| {
            let samples = self.0.iter().filter(|&&(time, _)| ages.contains(&(now - time)));
            let mut values = Vec::from_iter(samples.map(|&(_, value)| value));
            values.sort_by(f32::total_cmp);
            values.get((values.len() as f32 * quantile) as usize).copied()
        };
        let [recent, earlier] = [Duration::ZERO..period, period..period * 2].map(compute_quantile);
        // A long delay can leave a period without a sample.
        let higher = recent.into_iter().chain(earlier).reduce(f32::max)?;
        Some(Delay { lower: recent.unwrap_or(0.0).min(earlier.unwrap_or(0.0)), higher })
    }
}

/// Returns the round trip that `links` share. A slow peer lengthens only its own, so the lower value is
/// the shortest. A peer on the same machine has a short one at any load, so the higher value, by which
/// the peers judge themselves, is the lower median.
fn find_shared_delay<'a>(links: impl Iterator<Item = &'a Samples>, now: Instant) -> Option<Delay> {
    let mut delays =
        Vec::from_iter(links.filter_map(|link| link.compute_delay(SlowResource::PeerLinks, now)));
    let lower = delays.iter().map(|delay| delay.lower).reduce(f32::min)?;
    delays.sort_by(|left, right| left.higher.total_cmp(&right.higher));
    Some(Delay { lower, higher: delays[(delays.len() - 1) / 2].higher })
}

/// Counters since the start of the process.
#[derive(Clone, Copy, Default)]
pub(crate) struct UsageTotals {
    /// The CPU time of the process, divided by its capacity in cores.
    pub(crate) busy_time: Duration,
    pub(crate) store_bytes: u64,
    pub(crate) throttle_count: u64,
}

#[derive(Default)]
pub(crate) struct DelayRecorder {
    /// By [`SlowResource`]. The links have theirs in `peers` and `observers`.
    samples: [Samples; SlowResource::ALL.len()],
    /// The round trips to each observed peer, and its latest report.
    peers: BTreeMap<Incarnation, (Samples, Option<DelayReport>)>,
    /// The round trips from each observer. A fault may affect only the connections to this node.
    observers: BTreeMap<Incarnation, Samples>,
    /// The newest is first, with the bytes that the disk has read.
    totals: VecDeque<(Instant, UsageTotals, u64)>,
    pub(crate) disk_bytes: u64,
    /// When the timer of the request threads is due, and the busy time at its start.
    timer: Option<(Instant, Duration)>,
    /// The rate of this node's link, and when that was last full.
    link_rate: Option<(f32, Instant)>,
    backlog_ends_at: Instant,
    paused_at: Option<Instant>,
    /// The mean utilization, and the number of its samples.
    usual_utilization: (f32, f32),
    pub(crate) report: DelayReport,
}

impl DelayRecorder {
    /// Records a pause of this node. One that follows another explains nothing: it is part of the slowness.
    pub(crate) fn record_pause(&mut self, now: Instant) {
        if self.paused_at.replace(now).is_none_or(|time| now - time >= REPEATED_PAUSE_PERIOD) {
            self.record_backlog(now);
        }
    }

    /// Records a pause, whose backlog explains the next delays.
    pub(crate) fn record_backlog(&mut self, now: Instant) {
        self.backlog_ends_at = now + BACKLOG_DURATION;
    }

    /// Estimates the rate of the link from the latest report.
    fn update_link_rate(&mut self, now: Instant) -> Option<f32> {
        let rate = self.report.store_bytes_per_second;
        let earlier = self.link_rate.filter(|&(_, time)| now - time < LINK_RATE_RETENTION);
        self.link_rate = match rate >= LINK_BYTES_PER_SECOND_MIN && self.report.has_link_queue() {
            true => Some((earlier.map_or(rate, |(old, _)| rate.max(old * LINK_RATE_DECAY)), now)),
            false => earlier.map(|(old, time)| (old.max(rate), time)),
        };
        Some(self.link_rate?.0.min(LINK_BYTES_PER_SECOND_MAX))
    }

    pub(crate) fn add_sample(&mut self, resource: SlowResource, value: f32, now: Instant) {
        self.samples[resource as usize].add_sample(value, now);
    }

    pub(crate) fn record_heartbeat(
        &mut self,
        peer: Incarnation,
        round_trip: Duration,
        report: Option<DelayReport>,
        now: Instant,
    ) {
        let entry = self.peers.entry(peer).or_default();
        entry.0.add_sample(round_trip.as_secs_f32(), now);
        entry.1 = report;
    }

    /// Returns the duration of the latest heartbeat to `peer`.
    pub(crate) fn get_round_trip(&self, peer: Incarnation) -> Option<Duration> {
        Some(Duration::from_secs_f32(self.peers.get(&peer)?.0.0.front()?.1))
    }

    pub(crate) fn record_observation(
        &mut self,
        observer: Incarnation,
        round_trip: Duration,
        now: Instant,
    ) {
        self.observers.entry(observer).or_default().add_sample(round_trip.as_secs_f32(), now);
    }

    /// Records the delay of the request threads' timer, and starts one that is due at `due_at`.
    pub(crate) fn restart_timer(&mut self, due_at: Instant, busy_time: Duration, now: Instant) {
        self.sample_timer(busy_time, now);
        self.timer = Some((due_at, busy_time));
    }

    fn sample_timer(&mut self, busy_time: Duration, now: Instant) {
        if let Some((due_at, old_busy_time)) = self.timer.filter(|&(due_at, _)| due_at <= now) {
            let delay = (now - due_at).saturating_sub(busy_time.saturating_sub(old_busy_time));
            self.add_sample(SlowResource::Threads, delay.as_secs_f32(), now);
        }
    }

    /// Updates this node's report, and compares it with those of the peers that `is_comparable` accepts.
    pub(crate) fn find_slow_resource(
        &mut self,
        totals: UsageTotals,
        is_comparable: impl Fn(Incarnation) -> bool,
        now: Instant,
    ) -> Option<SlowResource> {
        // Threads that have stopped record nothing themselves.
        self.sample_timer(totals.busy_time, now);
        self.peers.retain(|_, (samples, _)| now - samples.0[0].0 < RETENTION);
        self.observers.retain(|_, samples| now - samples.0[0].0 < RETENTION);
        self.totals.retain(|&(time, ..)| now - time <= RETENTION);
        self.totals.push_front((now, totals, self.disk_bytes));
        let (started_at, old_totals, old_disk_bytes) = *self.totals.back()?;
        let seconds = (now - started_at).as_secs_f32().max(0.1);
        let compute_delay = |resource: SlowResource| match resource {
            SlowResource::PeerLinks => {
                let outbound = find_shared_delay(self.peers.values().map(|entry| &entry.0), now);
                let inbound = find_shared_delay(self.observers.values(), now);
                outbound
                    .into_iter()
                    .chain(inbound)
                    .reduce(|left, right| left.combine(right, f32::max))
            }
            // Throttling hits random nodes.
            SlowResource::StoreLink if totals.throttle_count > old_totals.throttle_count => None,
            _ => self.samples[resource as usize].compute_delay(resource, now),
        };
        self.report = DelayReport {
            delays: SlowResource::ALL.map(compute_delay),
            utilization: totals.busy_time.saturating_sub(old_totals.busy_time).as_secs_f32()
                / seconds,
            store_bytes_per_second: (totals.store_bytes - old_totals.store_bytes) as f32 / seconds,
            disk_bytes_per_second: (self.disk_bytes - old_disk_bytes) as f32 / seconds,
            ..DelayReport::default()
        };
        let (mean, count) = &mut self.usual_utilization;
        *count = UTILIZATION_SAMPLE_COUNT.min(*count + 1.0);
        *mean += (self.report.utilization - *mean) / *count;
        self.report.usual_utilization = Some(*mean);
        self.report.link_bytes_per_second = self.update_link_rate(now);
        let peers = self.peers.iter().filter(|&(&peer, _)| is_comparable(peer));
        let peers = Vec::from_iter(peers.filter_map(|(_, entry)| entry.1));
        if has_shared_stall(&peers) {
            self.record_backlog(now);
        }
        self.report.find_slow_resource(&peers).filter(|_| now >= self.backlog_ends_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 3 s in which the timer is 50 ms late from `onset_ms` on, and the process uses `busy_share`.
    fn find_slow_resource(onset_ms: u64, busy_share: f64) -> Option<SlowResource> {
        let (mut recorder, mut result) = (DelayRecorder::default(), None);
        let peer_report = DelayReport {
            delays: [Some(Delay { lower: 0.001, higher: 0.001 }); 5],
            ..DelayReport::default()
        };
        for time_ms in (100..=3000).step_by(100) {
            let elapsed = Duration::from_millis(time_ms);
            let (now, busy_time) = (Instant::from_origin(elapsed), elapsed.mul_f64(busy_share));
            let sleep = Duration::from_millis(if time_ms >= onset_ms { 50 } else { 100 });
            recorder.restart_timer(now + sleep, busy_time, now);
            let peer = Incarnation::from_bits(1);
            recorder.record_heartbeat(peer, Duration::ZERO, Some(peer_report), now);
            let totals = UsageTotals { busy_time, ..UsageTotals::default() };
            result = recorder.find_slow_resource(totals, |_| true, now);
        }
        result
    }

    #[test]
    fn peer_on_the_same_machine_hides_no_queue_from_the_others() {
        let create_report = |round_trips_ms: [u64; 4], peer_report: Option<DelayReport>| {
            let (mut recorder, mut cause) = (DelayRecorder::default(), None);
            for time_ms in (250..=3000).step_by(250) {
                let now = Instant::from_origin(Duration::from_millis(time_ms));
                for (peer, round_trip) in (1..).zip(round_trips_ms.map(Duration::from_millis)) {
                    recorder.record_heartbeat(
                        Incarnation::from_bits(peer),
                        round_trip,
                        peer_report,
                        now,
                    );
                }
                cause = recorder.find_slow_resource(UsageTotals::default(), |_| true, now);
            }
            (recorder.report, cause)
        };
        for (peer_round_trips, expected_cause) in
            [([0, 60, 60, 60], None), ([1, 1, 60, 60], Some(SlowResource::PeerLinks))]
        {
            let (peer_report, _) = create_report(peer_round_trips, None);
            assert_eq!(create_report([60; 4], Some(peer_report)).1, expected_cause);
        }
    }

    #[test]
    fn repeated_pauses_do_not_extend_the_backlog_period() {
        let mut recorder = DelayRecorder::default();
        for (pause_seconds, expected_seconds) in [(1, 11), (8, 11), (15, 11), (30, 11), (50, 60)] {
            recorder.record_pause(Instant::from_origin(Duration::from_secs(pause_seconds)));
            let expected = Instant::from_origin(Duration::from_secs(expected_seconds));
            assert_eq!(recorder.backlog_ends_at, expected, "after the pause at {pause_seconds} s");
        }
    }

    #[test]
    fn late_timer_counts_if_it_lasts_and_the_process_has_not_computed() {
        assert_eq!(find_slow_resource(1000, 0.1), Some(SlowResource::Threads));
        assert_eq!(find_slow_resource(2000, 0.1), None);
        assert_eq!(find_slow_resource(1000, 0.9), None);
    }
}
