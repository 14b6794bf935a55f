//! Simulated S3 server with latency, throttling and faults.
