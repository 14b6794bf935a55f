//! Detects a request body that arrives too slowly to be complete in time.

use std::pin::pin;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};

/// The longest time to receive a body; the SDKs give up after the same time.
pub(super) const RECEIVE_TIMEOUT: Duration = Duration::from_secs(60);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct UploadProgress {
    bytes_per_check_min: usize,
    checked_at: Instant,
    checked_size: usize,
    /// Counts checks instead of time, so that a pause of this process is no stall of the client.
    stalled_check_count: u32,
}

impl UploadProgress {
    pub(super) fn new(now: Instant, received_size: usize, expected_size: usize) -> Self {
        let check_count = RECEIVE_TIMEOUT.div_duration_f64(CHECK_INTERVAL) as usize;
        Self {
            bytes_per_check_min: expected_size.div_ceil(check_count),
            checked_at: now,
            checked_size: received_size,
            stalled_check_count: 0,
        }
    }

    /// Waits for the `frame` after `received_size` bytes, or returns the duration of the stall.
    pub(super) async fn wait_for_frame<F: Future>(
        &mut self,
        runtime: &Runtime,
        received_size: usize,
        frame: F,
    ) -> Result<F::Output, Duration> {
        let mut frame = pin!(frame);
        loop {
            if let Ok(frame) = runtime.run_until(self.checked_at + CHECK_INTERVAL, &mut frame).await
            {
                return Ok(frame);
            }
            let is_stalled = received_size - self.checked_size < self.bytes_per_check_min;
            (self.checked_at, self.checked_size) = (runtime.now(), received_size);
            self.stalled_check_count = if is_stalled { self.stalled_check_count + 1 } else { 0 };
            if is_stalled {
                return Err(CHECK_INTERVAL * self.stalled_check_count);
            }
        }
    }
}
