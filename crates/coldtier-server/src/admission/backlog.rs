//! Paces the reads that clients sent while this node was paused. See `journal/failover.md`.
//!
//! Forwarded at once, they would queue on the other nodes, ahead of the reads of all clients.

use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The paced reads in flight. They delay another read by at most about 0.1 core-seconds.
const READ_CONCURRENCY: usize = 64;

/// For this long after a pause, new reads join a backlog that has not drained. Clients whose
/// connections overflowed the listen queue arrive only with their next retransmission.
const PACING_DURATION_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Backlog {
    permits: Semaphore,
    pacing_ends_at: Mutex<Instant>,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { permits: Semaphore::new(READ_CONCURRENCY), pacing_ends_at: Mutex::default() }
    }
}

impl Backlog {
    /// Waits for the turn of a client's read, if the node `was_paused` just before its arrival or
    /// still has a backlog.
    pub(crate) async fn admit_read(
        &self,
        was_paused: bool,
        now: Instant,
    ) -> Option<SemaphorePermit<'_>> {
        if was_paused {
            *self.pacing_ends_at.lock() = now + PACING_DURATION_MAX;
        } else if self.permits.available_permits() > 0 || now >= *self.pacing_ends_at.lock() {
            return None;
        }
        self.permits.acquire().await.ok()
    }
}
