//! Decides whether this node is much slower than its peers. Callers supply the time.
//!
//! Each node measures its own delays, and learns those of its ring successors from their replies to
//! heartbeats. A node whose delay stands out, and is not explained by doing more work, gives up its
//! slots. A delay that the peers share never stands out. See `journal/slow-nodes.md`.

mod comparison;
mod demotion;
mod recorder;

pub(crate) use comparison::DelayReport;
pub use comparison::SlowResource;
pub(crate) use demotion::Demotion;
pub(crate) use recorder::{DelayRecorder, UsageTotals};
