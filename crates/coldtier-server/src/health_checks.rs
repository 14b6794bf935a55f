//! Keeps the port of a draining node open until its load balancers have stopped using it.

use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

/// The failed checks after which HAProxy and Kubernetes stop using a node, by default.
const FAILED_CHECK_COUNT: u32 = 3;

/// The requests for this node's readiness.
pub(crate) struct HealthChecks {
    runtime: Runtime,
    latest_check_at: Mutex<Option<Instant>>,
}

impl HealthChecks {
    pub(crate) fn new(runtime: Runtime) -> Self {
        Self { runtime, latest_check_at: Mutex::default() }
    }

    pub(crate) fn record_check(&self) {
        *self.latest_check_at.lock() = Some(self.runtime.now());
    }

    /// Waits for `drain_delay`, or until the checks are too rare for [`FAILED_CHECK_COUNT`] of them
    /// to fail within it. So a node without a load balancer does not wait.
    pub(crate) async fn wait_for_load_balancers(&self, drain_delay: Duration) {
        let deadline = self.runtime.now() + drain_delay;
        loop {
            let Some(checked_at) = *self.latest_check_at.lock() else { return };
            let wake_at = deadline.min(checked_at + drain_delay / FAILED_CHECK_COUNT);
            if self.runtime.now() >= wake_at {
                return;
            }
            self.runtime.sleep_until(wake_at).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use coldtier_runtime::VirtualPlatform;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn node_waits_only_while_it_is_checked() {
        for (check_count, expected_seconds) in [(0, 0), (1, 3), (2, 5), (10, 9)] {
            let runtime = Runtime::new(VirtualPlatform::new(0));
            let (checks, started_at) = (HealthChecks::new(runtime.clone()), runtime.now());
            let send_checks = async {
                for _ in 0..check_count {
                    checks.record_check();
                    runtime.sleep(Duration::from_secs(2)).await;
                }
            };
            let measure_wait = async {
                checks.wait_for_load_balancers(Duration::from_secs(9)).await;
                runtime.now() - started_at
            };
            let ((), duration) = futures::join!(send_checks, measure_wait);
            assert_eq!(duration.as_secs(), expected_seconds, "check_count is {check_count}");
        }
    }
}
