//! Tests of the `coldtier` binary as real processes with real sockets and disks.

mod bench;
mod client_commands;
mod cold_queries;
mod dev;
mod handover;
mod store_crash;
mod support;
