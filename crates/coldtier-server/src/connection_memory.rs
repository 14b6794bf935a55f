//! Estimates the memory of the open connections of this process, in both directions.

use std::sync::atomic::{AtomicUsize, Ordering};

/// The memory of a connection whose request has stalled before any budget counts its body.
pub(crate) const CONNECTION_BYTES: u64 = 32 << 10;

/// The memory of this many connections is part of that of the process.
const UNCOUNTED_CONNECTION_COUNT: usize = 512;

static CONNECTION_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Counts one connection until it is dropped.
pub(crate) struct CountedConnection(());

impl CountedConnection {
    pub(crate) fn new() -> Self {
        CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed);
        Self(())
    }
}

impl Drop for CountedConnection {
    fn drop(&mut self) {
        CONNECTION_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Returns about the memory of the connections beyond [`UNCOUNTED_CONNECTION_COUNT`].
pub(crate) fn estimate_connection_bytes() -> u64 {
    let count = CONNECTION_COUNT.load(Ordering::Relaxed).saturating_sub(UNCOUNTED_CONNECTION_COUNT);
    count as u64 * CONNECTION_BYTES
}
