//! Tests of the HTTP API on one node, and of clusters under faults.

mod api;
mod cluster;
