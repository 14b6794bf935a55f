//! Integration tests of the storage crate.
#![allow(clippy::single_range_in_vec_init, reason = "the cache takes slices of ranges")]

mod cache_loss;
mod conformance;
mod congestion;
mod copy_memory;
mod copy_verification;
mod copy_window;
mod disk_cache;
mod encryption;
mod fetch;
mod keys;
mod large_copy;
mod loader;
mod mock_server;
mod model_store;
mod outage;
mod paced_link;
mod s3_connections;
mod s3_faults;
mod s3_responses;
mod scarce_bandwidth;
mod scheduler;
mod stripes;
mod support;
mod throttling;
mod upload;
mod verify;
mod window;
