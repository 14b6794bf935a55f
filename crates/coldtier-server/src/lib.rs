//! HTTP API, forwarding, authentication and metrics.
