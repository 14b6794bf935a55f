//! Decides how the map changes. A wrong decision costs time, but never correctness.
//!
//! The [`FailureDetector`] and the [`MembershipDriver`] of each node submit reports and changes to the
//! [`Inbox`] of one member, whose [`Coordinator`] edits the map. Without a majority, the
//! [`TakeoverProtocol`] applies.

mod coordinator;
mod detector;
mod displacement;
mod driver;
mod eviction;
mod inbox;
mod sweeper;
mod takeover;

pub(crate) use coordinator::Coordinator;
pub(crate) use detector::FailureDetector;
pub(crate) use driver::MembershipDriver;
pub(crate) use eviction::EvictionPolicy;
pub(crate) use inbox::Inbox;
pub(crate) use sweeper::RecordSweeper;
pub(crate) use takeover::TakeoverProtocol;
