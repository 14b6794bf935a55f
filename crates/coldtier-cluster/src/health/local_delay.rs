//! Estimates the delay that all exchanges of this node have, as Lifeguard does for SWIM (Dadgar et al.,
//! 2018). A peer that is late by no more than that has not failed. Callers supply the time.
//!
//! A long round trip extends timeouts, but only a queue is congestion. A queue on this node's link also
//! delays its polls of the map. While those and its timers are prompt, the constant part of a round trip is
//! distance.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use coldtier_runtime::Instant;

use crate::map::Incarnation;
use crate::timing::{
    CONGESTION_DELAY, CONGESTION_DURATION, HEARTBEAT_INTERVAL, LOCAL_DELAY_MAX, LOCAL_DELAY_MIN,
};

/// A sample counts for this long.
const RETENTION: Duration = Duration::from_secs(2);

/// Fewer round trips do not show their constant part.
const SAMPLE_COUNT_MIN: usize = 3;

/// No poll that takes this long is prompt, even if the node has seen no faster one.
const PROMPT_POLL_DURATION_MAX: Duration = Duration::from_millis(250);

/// Durations with the time of their measurement, the oldest first.
#[derive(Default)]
struct Samples(VecDeque<(Instant, Duration)>);

impl Samples {
    /// Removes the expired samples, and returns the longest of the others.
    fn update_maximum(&mut self, now: Instant) -> Option<Duration> {
        self.0.retain(|&(time, _)| now - time < RETENTION);
        self.0.iter().map(|&(_, duration)| duration).max()
    }

    fn get_minimum(&self) -> Option<Duration> {
        let minimum = self.0.iter().map(|&(_, duration)| duration).min();
        minimum.filter(|_| self.0.len() >= SAMPLE_COUNT_MIN)
    }
}

/// Sorts `durations`, and returns the one that more than half of them reach. That of one peer may be its own.
fn find_shared_duration(durations: &mut [Duration]) -> Duration {
    durations.sort();
    match durations.len() {
        0 | 1 => Duration::ZERO,
        count => durations[(count - 1) / 2],
    }
}

#[derive(Default)]
pub(super) struct LocalDelay {
    ticked_at: Option<Instant>,
    tick_delays: Samples,
    round_trips: BTreeMap<Incarnation, Samples>,
    poll_durations: Samples,
    shortest_poll: Option<Duration>,
    /// Both as of the latest tick.
    tick_delay: Duration,
    shared_round_trip: Duration,
    congested_until: Instant,
    delayed_until: Instant,
    request_backlog_until: Instant,
}

impl LocalDelay {
    pub(super) fn record_round_trip(
        &mut self,
        peer: Incarnation,
        duration: Duration,
        now: Instant,
    ) {
        self.round_trips.entry(peer).or_default().0.push_back((now, duration));
    }

    pub(super) fn record_poll(&mut self, duration: Duration, now: Instant) {
        self.poll_durations.0.push_back((now, duration));
        self.shortest_poll = Some(self.shortest_poll.map_or(duration, |old| old.min(duration)));
    }

    fn are_polls_prompt(&mut self, now: Instant) -> bool {
        self.poll_durations.update_maximum(now);
        self.poll_durations.get_minimum().zip(self.shortest_poll).is_some_and(
            |(recent, shortest)| {
                recent < (shortest + CONGESTION_DELAY).min(PROMPT_POLL_DURATION_MAX)
            },
        )
    }

    pub(super) fn record_tick(&mut self, now: Instant) {
        let latest_delay = self.compute_overdue_time(now);
        self.tick_delays.0.push_back((now, latest_delay));
        self.tick_delays.update_maximum(now);
        // One late tick before a punctual one was a pause. A lack of CPU time delays several.
        let mut delays = Vec::from_iter(self.tick_delays.0.iter().map(|&(_, delay)| delay));
        delays.sort();
        let repeated_delay = delays.iter().rev().nth(1).copied().unwrap_or_default();
        self.tick_delay = repeated_delay.max(latest_delay);
        self.ticked_at = Some(now);
        let has_no_queue = self.are_polls_prompt(now)
            && repeated_delay < LOCAL_DELAY_MIN
            && !self.has_request_backlog(now);
        let (mut round_trips, mut queue_delays) = (Vec::new(), Vec::new());
        self.round_trips.retain(|_, samples| {
            let Some(longest) = samples.update_maximum(now) else { return false };
            let constant_part = samples.get_minimum().filter(|_| has_no_queue);
            round_trips.push(longest);
            queue_delays.push(longest - constant_part.unwrap_or_default());
            true
        });
        self.shared_round_trip = find_shared_duration(&mut round_trips);
        let delay = repeated_delay.max(find_shared_duration(&mut queue_delays));
        if delay >= CONGESTION_DELAY {
            self.congested_until = now + CONGESTION_DURATION;
        }
        // On saturated cores, the longest round trips are many times the median.
        let has_late_peers = queue_delays.iter().rev().nth(1) >= Some(&CONGESTION_DELAY);
        if delay >= LOCAL_DELAY_MIN || has_late_peers {
            self.delayed_until = now + CONGESTION_DURATION;
        }
    }

    pub(super) fn record_request_delay(&mut self, delay: Duration, now: Instant) {
        if delay >= CONGESTION_DELAY {
            self.request_backlog_until = now + RETENTION;
        }
    }

    pub(super) fn has_request_backlog(&self, now: Instant) -> bool {
        now < self.request_backlog_until
    }

    pub(super) fn has_recent_delay(&self, now: Instant) -> bool {
        now < self.delayed_until || self.is_congested(now)
    }

    pub(super) fn is_congested(&self, now: Instant) -> bool {
        now < self.congested_until || self.get_tick_delay(now) >= CONGESTION_DELAY
    }

    /// Returns how late the control thread has recently been, or is.
    pub(super) fn get_tick_delay(&self, now: Instant) -> Duration {
        limit_delay(self.tick_delay.max(self.compute_overdue_time(now)))
    }

    pub(super) fn get_delay(&self, now: Instant) -> Duration {
        self.get_tick_delay(now).max(limit_delay(self.shared_round_trip))
    }

    fn compute_overdue_time(&self, now: Instant) -> Duration {
        self.ticked_at.map_or(Duration::ZERO, |time| now - (time + HEARTBEAT_INTERVAL))
    }
}

fn limit_delay(delay: Duration) -> Duration {
    if delay < LOCAL_DELAY_MIN { Duration::ZERO } else { delay.min(LOCAL_DELAY_MAX) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pause_extends_no_later_timeout_and_repeated_delays_do() {
        let (mut delay, mut now) = (LocalDelay::default(), Instant::default());
        let pause = Duration::from_millis(800);
        delay.record_tick(now);
        let (zero, stall) = (Duration::ZERO, 3 * pause);
        for (lateness, expected) in
            [(pause, pause), (zero, zero), (pause, pause), (zero, pause), (stall, stall)]
        {
            now = now + HEARTBEAT_INTERVAL + lateness;
            delay.record_tick(now);
            assert_eq!(delay.get_delay(now), limit_delay(expected));
        }
    }
}
