//! Clusters of real nodes in one thread and in virtual time, under injected faults.

mod environment;
mod failover;
mod harness;
mod membership;
mod replay;
mod routing;
