//! Bandwidth limits that concurrent responses share equally, as TCP connections do.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A network link. A response reserves one short part at a time, so responses are served round robin.
#[derive(Debug)]
pub struct SharedLink {
    bytes_per_second: f64,
    busy_until: Mutex<Instant>,
}

impl SharedLink {
    /// Creates an idle link. `megabytes_per_second` must be positive.
    pub fn new(megabytes_per_second: u32) -> Arc<Self> {
        let bytes_per_second = f64::from(megabytes_per_second) * 1e6;
        Arc::new(Self { bytes_per_second, busy_until: Mutex::new(Instant::now()) })
    }

    /// Queues `byte_count` bytes that are available at `ready_time`, and returns their arrival time.
    pub fn reserve_transfer(&self, byte_count: u64, ready_time: Instant) -> Instant {
        let mut busy_until = self.busy_until.lock();
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        *busy_until = ready_time.max(*busy_until) + duration;
        *busy_until
    }
}
