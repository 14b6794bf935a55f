//! Follows the response of one attempt, for its timeout, congestion control and outage detection.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::Mutex;

use super::Scheduler;
use crate::backend::ProgressObserver;

/// A shorter body arrives together with its headers, so it says nothing about the transfer rate.
const MEASURED_BYTES_MIN: u64 = 128 << 10;
/// The time of each body that is attributed to TCP slow start and to scheduling on this node.
const START_UP_TIME: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
struct ArrivalTimes {
    headers: Instant,
    last_part: Instant,
}

pub(super) struct Transfer {
    scheduler: Arc<Scheduler>,
    bucket_index: usize,
    expected_bytes: u64,
    pub(super) started_at: Instant,
    arrival_times: Mutex<Option<ArrivalTimes>>,
}

impl Transfer {
    pub(super) fn new(
        scheduler: Arc<Scheduler>,
        bucket_index: usize,
        expected_bytes: u64,
    ) -> Arc<Self> {
        let (started_at, arrival_times) = (scheduler.runtime.now(), Mutex::default());
        Arc::new(Self { scheduler, bucket_index, expected_bytes, started_at, arrival_times })
    }

    /// Completes at `deadline`, or when nothing has arrived for `idle_timeout`.
    pub(super) async fn wait_for_timeout(&self, idle_timeout: Duration, deadline: Instant) {
        let runtime = &self.scheduler.runtime;
        loop {
            let active_at =
                self.arrival_times.lock().map_or(self.started_at, |times| times.last_part);
            let expiry = deadline.min(active_at + idle_timeout);
            if runtime.now() >= expiry {
                return;
            }
            runtime.sleep_until(expiry).await;
        }
    }
}

impl ProgressObserver for Transfer {
    fn record_progress(&self, byte_count: u64) {
        let now = self.scheduler.runtime.now();
        self.scheduler.outage_detector.record_answer(self.bucket_index);
        let mut arrival_times = self.arrival_times.lock();
        let times = arrival_times.get_or_insert(ArrivalTimes { headers: now, last_part: now });
        let part_start = times.last_part.max(times.headers + START_UP_TIME).min(now);
        times.last_part = now;
        if byte_count > 0 && self.expected_bytes >= MEASURED_BYTES_MIN {
            let bandwidth = &self.scheduler.admission.bandwidth;
            bandwidth.record_part(self.bucket_index, byte_count, now - part_start);
        }
    }
}
