//! The history checker: records requests while faults occur, and verifies the record against the
//! promises in `docs/guarantees.md`.
//!
//! Responses do not reveal the order of the writes in a group commit, nor whether a write with an
//! unknown outcome was applied. So every write also appends a row to a linked list inside its
//! namespace, the *write log* (see [`operations`]). The final read-back yields the order in which
//! the cluster claims to have applied the writes, and [`check`] verifies that this one order
//! explains every response. The operations that such a log cannot order are in [`lifecycle`].

pub mod check;
pub mod failover;
pub mod faults;
pub mod lifecycle;
pub mod monitor;
pub mod operations;
pub mod record;
pub mod recorder;
pub mod write_recovery;
