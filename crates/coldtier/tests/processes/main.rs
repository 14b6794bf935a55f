//! Tests of the `coldtier` binary as real processes with real sockets and disks.

#[cfg(target_os = "linux")]
mod abandoned_writes;
mod backups;
mod bench;
mod cache_disk;
mod client_commands;
mod cold_queries;
mod dev;
mod garbage;
mod handover;
mod log_failures;
mod many_namespaces;
mod membership;
mod namespace;
mod paused_writes;
mod recovery;
mod secure_cluster;
mod security;
mod storage_faults;
mod store_crash;
mod stores;
mod support;
