//! The history checker: records requests while faults occur, and verifies the record against the
//! promises in `docs/guarantees.md`.
//!
//! Responses do not reveal the order of the writes in a group commit, nor whether a write with an
//! unknown outcome was applied. So every write also appends a row to a linked list inside its
//! namespace, the *write log* (see [`operations`]). The final read-back yields the order in which
//! the cluster claims to have applied the writes, and [`check`] verifies that this one order
//! explains every response. The operations that such a log cannot order are in [`lifecycle`].
//!
//! | Part | Operations | Check |
//! |---|---|---|
//! | 64 namespaces with concurrent writers | Upserts, deletes, deletes and patches by filter; vector, keyword, hybrid and filter queries of every consistency level | Each write also appends a row to a linked list, so the final read-back shows which writes applied, and their order. That order must agree with every acknowledgement, with real time, and with the rows of every answer, which a brute-force oracle recomputes. |
//! | Groups of 6 namespaces, in rounds of two clients that retry as the SDKs do | Compare-and-set, schema changes, copies, branches, purges, pinned reads, deletions and re-creations | A round ends with reads of the rows, schemas and listings. The checker searches for an order that agrees with real time, and in which a sequential model gives every response. |
//!
//! A write that its client abandons ends when the client closes its connection, even if a fault
//! keeps that close from the node.
//!
//! The record has no changes of vector columns, and does not show whether bytes were erased. With
//! `--url`, `StorageOutage` covers only the times at which the store refuses connections. A run
//! also fails if a strong query outlasts a lease in an outage, or if the first kill or pause
//! exceeds a failover limit.
//!
//! The recorded namespaces have too little traffic for read replicas, unless the nodes are built
//! with `experiments/eager-replicas.patch`. A high `--rate` starts replicas for the corpus traffic.
//! There every version is checked, but rows only until the first write with an unknown outcome.

pub mod check;
pub mod failover;
pub mod faults;
pub mod lifecycle;
pub mod monitor;
pub mod operations;
pub mod record;
pub mod recorder;
pub mod write_recovery;
