//! HTTP API, forwarding, authentication and metrics.

pub mod api;
