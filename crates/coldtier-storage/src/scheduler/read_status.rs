//! The state that the scheduler shares with the waiters of a read.

use std::sync::Arc;

use coldtier_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

#[derive(Default)]
pub(crate) struct ReadStatus {
    /// Is set when a query starts to wait for a chunk, which then precedes prefetch and is hedged.
    pub(crate) promotion: SetOnce<()>,
    /// Is set when the first attempt leaves the queues, or the read fails before that.
    pub(crate) dispatch: SetOnce<()>,
    pub(crate) stage: Arc<Mutex<ReadStage>>,
}

/// The progress of the attempts of one read.
#[derive(Default)]
pub(crate) enum ReadStage {
    /// The read is queued, or waits for its first byte.
    #[default]
    Waiting,
    /// The last bytes arrived at this time.
    Receiving(Instant),
    Finished,
}

impl ReadStage {
    /// Returns whether the read is unfinished and has received nothing since `time`.
    pub(crate) fn is_idle_since(&self, time: Instant) -> bool {
        match *self {
            Self::Waiting => true,
            Self::Receiving(received_at) => received_at < time,
            Self::Finished => false,
        }
    }
}
