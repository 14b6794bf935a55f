//! Read plans: computations over segment bytes that name their reads instead of performing them.
//!
//! A plan is an `async` block that awaits only [`SegmentReader`] reads. [`Plan::advance_to_round`] runs it
//! until every branch waits for uncached bytes, and returns those ranges as one round. Joined
//! branches therefore share a storage round trip, and a fully cached plan completes in one call.
//! A branch with time to spare defers its computation to [`Plan::run_deferred`], beside the round.
//! A plan that turns out to need much time or memory pauses, so that its driver can provide them.

mod block_selection;
mod name;
mod reader;
mod retention;
mod scheduler;
#[cfg(test)]
mod tests;

pub use block_selection::{BlockSelection, Selections};
pub use futures::future::try_join_all;
pub use name::{DataLocation, SegmentName};
pub use reader::{
    CancellationGuard, EmptyCache, RETAINED_BYTES_MAX, Reader, Round, SegmentCache, SegmentReader,
};
pub(crate) use retention::Retention;
pub use scheduler::{Plan, Progress};
