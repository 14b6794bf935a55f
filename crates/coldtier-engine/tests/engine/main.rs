//! Tests of the engine on an in-memory store, in virtual time.

mod branch_references;
mod branches;
mod checkpoints;
mod commit;
mod commit_queue;
mod compaction;
mod damaged_objects;
mod diagnostics;
mod erasure;
mod freshness;
mod garbage;
mod harness;
mod lifecycle;
mod lost_checkpoints;
mod markers;
mod oracle;
mod receipts;
mod refusals;
mod repeated_swaps;
mod replication;
mod snapshot_pins;
mod stripes;
mod upgrade;
mod write_order;
mod write_resources;
mod writes;
