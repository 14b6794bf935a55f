//! Follows the response of one attempt, for its timeout, congestion control and outage detection.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::Mutex;

use super::{Call, ReadStage, Scheduler};
use crate::backend::ProgressObserver;

/// A shorter body arrives together with its headers, so it says nothing about the transfer rate.
const MEASURED_BYTES_MIN: u64 = 128 << 10;
/// A rate is measured over this many bytes, because TCP delivers them in bursts.
const SAMPLE_BYTES: u64 = 192 << 10;
/// The time of each body that is attributed to TCP slow start and to scheduling on this node.
const START_UP_TIME: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
struct Progress {
    last_part: Instant,
    sample_start: Instant,
    sample_bytes: u64,
}

pub(super) struct Transfer {
    scheduler: Arc<Scheduler>,
    bucket_index: usize,
    expected_bytes: u64,
    pub(super) started_at: Instant,
    progress: Mutex<Option<Progress>>,
    stage: Arc<Mutex<ReadStage>>,
}

impl Transfer {
    pub(super) fn new(scheduler: Arc<Scheduler>, call: &Call) -> Arc<Self> {
        Arc::new(Self {
            started_at: scheduler.runtime.now(),
            scheduler,
            bucket_index: call.partition.bucket_index,
            expected_bytes: call.expected_bytes,
            progress: Mutex::default(),
            stage: call.status.stage.clone(),
        })
    }

    /// Completes at `deadline`, or when nothing has arrived for `idle_timeout`.
    pub(super) async fn wait_for_timeout(&self, idle_timeout: Duration, deadline: Instant) {
        let runtime = &self.scheduler.runtime;
        loop {
            let active_at =
                self.progress.lock().map_or(self.started_at, |progress| progress.last_part);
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
        *self.stage.lock() = ReadStage::Receiving(now);
        let mut progress = self.progress.lock();
        let (sample_start, sample_bytes) = (now + START_UP_TIME, 0);
        let progress =
            progress.get_or_insert(Progress { last_part: now, sample_start, sample_bytes });
        progress.last_part = now;
        progress.sample_bytes += byte_count;
        if progress.sample_bytes >= self.expected_bytes.clamp(MEASURED_BYTES_MIN, SAMPLE_BYTES) {
            let bandwidth = &self.scheduler.admission.bandwidth;
            bandwidth.record_part(
                self.bucket_index,
                progress.sample_bytes,
                now - progress.sample_start,
            );
            (progress.sample_start, progress.sample_bytes) = (now, 0);
        }
    }
}
