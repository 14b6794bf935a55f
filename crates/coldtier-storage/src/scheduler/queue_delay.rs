//! Measures the queue of a full link by the time to the first byte.
//!
//! A deep queue delays requests, connects and heartbeats, while short bodies still arrive at once. A
//! slow store looks the same, so this delay starts a [limit](super::window_limit) only together with
//! bodies that pause.

/// Three rounds and a forward to the owner then leave over a second of the 2 s for bodies.
const TOLERATED_SECONDS: f64 = 0.06;
/// The latency of a slower store varies more.
const TOLERATED_SHARE: f64 = 0.25;
/// The idle latency follows an interval's by these shares. It hardly follows the onset of a queue.
const PROMPT_WEIGHT: f64 = 0.3;
const INCREASE_WEIGHT: f64 = 0.1;
const LARGE_INCREASE_WEIGHT: f64 = 0.005;
/// The delay that outlasts this many intervals at the least limit is the store's own.
const MINIMAL_INTERVAL_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct QueueDelay {
    idle_seconds: Option<f64>,
    /// The latest intervals with a long delay at the least limit, and the shortest of those delays.
    unexplained: Option<(u32, f64)>,
}

/// How much of an interval's latency the window's own reads can have caused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WindowState {
    Unlimited,
    Limited,
    /// No less than this can be in flight.
    Minimal,
}

impl QueueDelay {
    /// Records the median `latency` of an interval, in seconds. Returns its queueing delay relative to
    /// the tolerated one, and the latency at half of the latter.
    pub(super) fn record_latency(&mut self, latency: f64, state: WindowState) -> (f64, f64) {
        let idle_seconds = self.idle_seconds.get_or_insert(latency);
        let tolerated_seconds = TOLERATED_SECONDS.max(TOLERATED_SHARE * *idle_seconds);
        let delay = latency - *idle_seconds;
        let is_unexplained = state == WindowState::Minimal && delay > tolerated_seconds;
        let (count, delay_min) = self.unexplained.unwrap_or((0, delay));
        self.unexplained = is_unexplained.then_some((count + 1, delay_min.min(delay)));
        *idle_seconds += match state {
            _ if delay < 0.0 => PROMPT_WEIGHT * delay,
            WindowState::Unlimited if delay < 1.5 * tolerated_seconds => INCREASE_WEIGHT * delay,
            WindowState::Minimal if delay < 1.5 * tolerated_seconds => PROMPT_WEIGHT * delay,
            WindowState::Unlimited => LARGE_INCREASE_WEIGHT * delay,
            _ => (self.unexplained.take_if(|(count, _)| *count >= MINIMAL_INTERVAL_COUNT))
                .map_or(0.0, |(_, delay_min)| delay_min),
        };
        ((latency - *idle_seconds) / tolerated_seconds, *idle_seconds + tolerated_seconds / 2.0)
    }
}
