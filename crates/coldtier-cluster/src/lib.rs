//! Routing map, leases, failure detection and placement.
