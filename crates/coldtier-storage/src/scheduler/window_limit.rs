//! Computes the limit of a [window](super::window) from the bodies of each interval.
//!
//! There is no limit until bodies have been [slow](super::congestion) for [`ONSET_COUNT`] intervals.
//! It then is what the bottleneck delivers in one round trip and a short queue.
//!
//! A queue is only one cause of slow bodies: each connection may have a low rate of its own. So a
//! decrease is kept only if it makes the bodies faster. Otherwise their pace becomes the *baseline*, and
//! the limit grows as on an idle link. Slower bodies refute the baseline, and the next one follows a
//! backoff. So no node holds a queue that the others of a congested store could take for their baseline.

use std::time::Duration;

use coldtier_runtime::Instant;

use super::congestion::{BYTES_PER_SECOND_MIN, INTERVAL, Sample};
use super::queue_delay::{QueueDelay, WindowState};

/// What a link of 5 MB/s delivers in one round trip.
const LIMIT_MIN: u64 = 512 << 10;
/// One slow interval may be a burst, or a pause of the process.
const ONSET_COUNT: u32 = 2;
/// The limit ends this long after the last slow interval or waiting read.
pub(super) const LIMIT_DURATION: Duration = Duration::from_secs(1);
/// Two paces within this factor are equal.
const STEADY_PACE_FACTOR: f64 = 1.2;
/// A pace that exceeds the baseline by this factor refutes it.
const PACE_TOLERANCE_FACTOR: f64 = 1.33;
/// The intervals of one pace that make a baseline: if it has not changed since the onset, and
/// otherwise. The pace of a shared queue is rarely steady for that long.
const INITIAL_STEADY_COUNT: u32 = 4;
const STEADY_COUNT: u32 = 8;
const INITIAL_BACKOFF: Duration = Duration::from_secs(4);
const BACKOFF_MAX: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(super) struct WindowLimit {
    limit: Option<u64>,
    needed_at: Instant,
    slow_interval_count: u32,
    limited_interval_count: u32,
    previous_rate: f64,
    previous_latency: Option<f64>,
    run: Option<SteadyRun>,
    baseline: Option<Baseline>,
    refutation: Option<Refutation>,
    queue_delay: QueueDelay,
}

/// The latest intervals whose paces are equal.
#[derive(Clone, Copy)]
struct SteadyRun {
    interval_count: u32,
    /// The latest of them that had a queue in the window, and no excess in flight.
    bounded_count: u32,
    pace_min: f64,
    pace_max: f64,
    peak_rate: f64,
}

#[derive(Clone, Copy)]
struct Baseline {
    pace: f64,
    /// The bytes per second that the window delivered without it.
    earlier_rate: f64,
}

#[derive(Clone, Copy)]
struct Refutation {
    refuted_at: Instant,
    backoff: Duration,
    /// A baseline that doubled the rate until the link was full applies again without a backoff.
    useful_pace: Option<f64>,
}

/// The reads of a window at the end of an interval.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub(super) in_flight_bytes: u64,
    /// Whether the reads from before the last decrease have mostly ended.
    pub(super) is_drained: bool,
    pub(super) has_waited: bool,
}

impl WindowLimit {
    pub(super) fn get_limit(&self) -> Option<u64> {
        self.limit
    }

    pub(super) fn has_baseline(&self) -> bool {
        self.baseline.is_some()
    }

    /// Adjusts the limit to the bodies of an interval of `duration`.
    pub(super) fn record_sample(
        &mut self,
        sample: Sample,
        demand: Demand,
        duration: Duration,
        now: Instant,
    ) {
        let rate = sample.byte_count / duration.as_secs_f64();
        let peak_rate = rate.max(std::mem::replace(&mut self.previous_rate, rate));
        // An earlier interval is no evidence after an idle period.
        if duration >= 4 * INTERVAL {
            (self.slow_interval_count, self.run) = (0, None);
        }
        let (delay, target_seconds) = self.measure_queue(sample, demand);
        let (mut slowness, mut is_slow) = (sample.slowness, sample.slowness > 1.0);
        if let Some(pace) = sample.pace {
            let run = SteadyRun::extend_run(self.run, pace, rate, demand);
            self.run = Some(run);
            self.limited_interval_count =
                self.limit.map_or(0, |_| self.limited_interval_count.saturating_add(1));
            if is_slow && delay <= 1.0 {
                self.try_adopt_baseline(run, peak_rate, demand, now);
            }
            if let Some(baseline) = &mut self.baseline {
                // It follows connections that become faster.
                baseline.pace = baseline.pace.min(run.pace_max.max(0.9 * baseline.pace));
                slowness = slowness.min(pace / baseline.pace / 2.0);
                is_slow &= pace > PACE_TOLERANCE_FACTOR * baseline.pace;
            }
            self.baseline.take_if(|baseline| baseline.pace * BYTES_PER_SECOND_MIN < 1.0);
        }
        // Unlike a slow store, a queue also makes the longer bodies wait for their next round trip.
        let has_pauses = sample.pace.is_some_and(|pace| pace * BYTES_PER_SECOND_MIN > 1.0);
        if self.limit.is_some() || has_pauses && self.baseline.is_none() {
            (slowness, is_slow) = (slowness.max(delay), is_slow || delay > 1.0);
        }
        self.slow_interval_count = if is_slow { self.slow_interval_count + 1 } else { 0 };
        // One stall of the store spans two intervals.
        let is_refuted = self.slow_interval_count > ONSET_COUNT;
        if let Some(baseline) = self.baseline.take_if(|_| is_refuted) {
            self.record_refutation(baseline, peak_rate, now);
        }
        if demand.has_waited || is_slow && duration < LIMIT_DURATION {
            self.needed_at = now;
        }
        let target = LIMIT_MIN.max((peak_rate * target_seconds) as u64);
        // The reads from before a decrease can be so slow that an interval shows few of them.
        let is_sample_valid = |limit: u64| {
            demand.in_flight_bytes <= 2 * limit || sample.byte_count >= limit as f64 / 4.0
        };
        self.limit = match self.limit {
            _ if now - self.needed_at >= LIMIT_DURATION => None,
            None => (self.slow_interval_count >= ONSET_COUNT && self.baseline.is_none())
                .then_some(target),
            Some(limit) if is_slow && self.baseline.is_none() => Some(limit.min(target)),
            Some(limit) if !is_slow && demand.has_waited && is_sample_valid(limit) => {
                // This constant lets the nodes of a shared bottleneck converge on equal shares.
                let constant = if self.baseline.is_some() { 0 } else { LIMIT_MIN };
                Some(limit + ((limit + constant) as f64 * (1.0 - slowness) / 2.0) as u64)
            }
            limit => limit,
        };
    }

    /// Returns the delay of first bytes relative to the tolerated one, and the seconds of the
    /// bottleneck's bytes that a decreased limit holds.
    fn measure_queue(&mut self, sample: Sample, demand: Demand) -> (f64, f64) {
        let state = match self.limit {
            None => WindowState::Unlimited,
            Some(LIMIT_MIN) if demand.is_drained => WindowState::Minimal,
            Some(_) => WindowState::Limited,
        };
        // An interval may end no read. That shows no shorter queue.
        self.previous_latency = sample.latency.or(self.limit.and(self.previous_latency));
        match self.previous_latency.map(|latency| self.queue_delay.record_latency(latency, state)) {
            Some((delay, latency)) if delay > 1.0 => (delay, latency + sample.body_seconds),
            result => (result.map_or(0.0, |(delay, _)| delay), sample.target_seconds),
        }
    }

    /// Takes the pace of `run` for that of an idle link, and reverts the decreases during it.
    fn try_adopt_baseline(&mut self, run: SteadyRun, rate: f64, demand: Demand, now: Instant) {
        let is_allowed = self.refutation.is_none_or(|refutation| {
            now - refutation.refuted_at >= refutation.backoff
                || refutation
                    .useful_pace
                    .is_some_and(|pace| run.pace_min <= PACE_TOLERANCE_FACTOR * pace)
        });
        let Some(limit) = &mut self.limit else { return };
        let is_useless = match run.interval_count > self.limited_interval_count {
            true => run.bounded_count >= INITIAL_STEADY_COUNT,
            // An earlier decrease has helped. The last ones only cost bytes, or none is possible.
            false => {
                run.bounded_count >= STEADY_COUNT
                    && (run.peak_rate >= 2.0 * rate || *limit == LIMIT_MIN)
            }
        };
        if is_useless && is_allowed && self.baseline.is_none() {
            let earlier_limit = *limit as f64 * (run.peak_rate / rate).max(1.0);
            *limit = demand.in_flight_bytes.max(earlier_limit as u64);
            let pace = (run.pace_min + run.pace_max) / 2.0;
            self.baseline = Some(Baseline { pace, earlier_rate: rate });
        }
    }

    fn record_refutation(&mut self, baseline: Baseline, rate: f64, now: Instant) {
        let recent = self.refutation.filter(|earlier| now - earlier.refuted_at < 2 * BACKOFF_MAX);
        self.refutation = Some(Refutation {
            refuted_at: now,
            backoff: recent.map_or(INITIAL_BACKOFF, |earlier| BACKOFF_MAX.min(2 * earlier.backoff)),
            useful_pace: (rate >= 2.0 * baseline.earlier_rate).then_some(baseline.pace),
        });
    }
}

impl SteadyRun {
    /// Adds an interval to `run`, or starts another one if its `pace` differs.
    fn extend_run(run: Option<Self>, pace: f64, rate: f64, demand: Demand) -> Self {
        let increment = u32::from(demand.has_waited && demand.is_drained);
        run.map(|run| Self {
            interval_count: run.interval_count.saturating_add(1),
            bounded_count: increment * run.bounded_count.saturating_add(1),
            pace_min: run.pace_min.min(pace),
            pace_max: run.pace_max.max(pace),
            peak_rate: run.peak_rate.max(rate),
        })
        .filter(|run| run.pace_max <= STEADY_PACE_FACTOR * run.pace_min)
        .unwrap_or(Self {
            interval_count: 1,
            bounded_count: increment,
            pace_min: pace,
            pace_max: pace,
            peak_rate: rate,
        })
    }
}
