//! Clusters of real nodes in one thread and in virtual time, under injected faults.

mod arrival_errors;
mod environment;
mod failover;
mod garbage;
mod handover;
mod harness;
mod lifecycle;
mod lost_bodies;
mod main_job_cost;
mod membership;
mod operations;
mod outage;
mod overload;
mod peer_bugs;
mod replay;
mod replicas;
mod retries;
mod routing;
mod scale;
mod scatter;
mod scratch;
mod sdk_retries;
mod snapshot_pins;
mod upgrade;
mod wall_clocks;
mod write_order;
