//! Measures how long a ready task waits for a CPU, from the lateness of a timer.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

const PROBE_DURATION: Duration = Duration::from_millis(2);
/// A timer is up to this late on an idle node.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// The weight of a probe in the moving average.
const PROBE_WEIGHT: f64 = 0.25;

#[derive(Default)]
struct State {
    mean_delay: Duration,
    /// The expiry of the running probe's timer.
    probe_due_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct SchedulingDelay(Arc<Mutex<State>>);

impl SchedulingDelay {
    /// Returns the recent delay, and starts a probe unless one is running.
    pub(super) fn measure_delay(&self, runtime: &Runtime) -> Duration {
        let (mut state, now) = (self.0.lock(), runtime.now());
        if let Some(due_at) = state.probe_due_at {
            return state.mean_delay.max((now - due_at).saturating_sub(TIMER_RESOLUTION));
        }
        let due_at = *state.probe_due_at.insert(now + PROBE_DURATION);
        let (shared_state, clock) = (self.0.clone(), runtime.clone());
        runtime.spawn(async move {
            clock.sleep_until(due_at).await;
            let delay = (clock.now() - due_at).saturating_sub(TIMER_RESOLUTION);
            let mut state = shared_state.lock();
            let mean_delay =
                state.mean_delay.mul_f64(1.0 - PROBE_WEIGHT) + delay.mul_f64(PROBE_WEIGHT);
            *state = State { mean_delay, probe_due_at: None };
        });
        state.mean_delay
    }
}
