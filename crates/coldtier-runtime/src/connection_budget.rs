//! Bounds the connections that requests to other processes hold.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use rustix::process::{Resource, getrlimit};

use crate::admission::RequestKind;

/// Returns the number of file descriptors that this process may open.
pub fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(1 << 20, |limit| limit as usize)
}

/// Connections that all destinations share. A destination may hold only as many as are still free,
/// so one that does not answer gets half of them, and `n` such leave `1 / (n + 1)` for the others.
/// The reads and the writes to one address are separate destinations, so slow reads refuse no write.
pub struct ConnectionBudget(Mutex<Usage>);

struct Usage {
    free_count: usize,
    counts_by_destination: BTreeMap<(String, RequestKind), usize>,
}

/// One connection of a [`ConnectionBudget`], until it is dropped.
pub struct ConnectionPermit<'a> {
    budget: &'a ConnectionBudget,
    destination: (String, RequestKind),
}

impl ConnectionBudget {
    /// Creates a budget of `connection_count` connections.
    pub fn new(connection_count: usize) -> Self {
        Self(Mutex::new(Usage {
            free_count: connection_count,
            counts_by_destination: BTreeMap::new(),
        }))
    }

    /// Returns `None` if the requests of `kind` to `address` hold their whole share.
    pub fn reserve_connection(
        &self,
        address: &str,
        kind: RequestKind,
    ) -> Option<ConnectionPermit<'_>> {
        let destination = (address.to_owned(), kind);
        let Usage { free_count, counts_by_destination } = &mut *self.lock_usage();
        match counts_by_destination.get_mut(&destination) {
            Some(count) if *count < *free_count => *count += 1,
            None if *free_count > 0 => drop(counts_by_destination.insert(destination.clone(), 1)),
            _ => return None,
        }
        *free_count -= 1;
        Some(ConnectionPermit { budget: self, destination })
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Drop for ConnectionPermit<'_> {
    fn drop(&mut self) {
        let mut usage = self.budget.lock_usage();
        usage.free_count += 1;
        match usage.counts_by_destination.get_mut(&self.destination) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(usage.counts_by_destination.remove(&self.destination)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn stalled_reads_leave_connections_for_the_writes_to_their_address() {
        let budget = ConnectionBudget::new(8);
        let reserve_all = |kind| Vec::from_iter(from_fn(|| budget.reserve_connection("a", kind)));
        let permits = [RequestKind::Read, RequestKind::Write].map(reserve_all);
        assert_eq!(permits.each_ref().map(Vec::len), [4, 2]);
    }

    #[test]
    fn stalled_destinations_leave_connections_for_the_others() {
        let budget = ConnectionBudget::new(8);
        let reserve_all = |address| {
            Vec::from_iter(from_fn(|| budget.reserve_connection(address, RequestKind::Read)))
        };
        let permits = ["a", "b", "c", "d", "e"].map(reserve_all);
        assert_eq!(permits.each_ref().map(Vec::len), [4, 2, 1, 1, 0]);
        drop(permits);
        assert!(budget.lock_usage().counts_by_destination.is_empty());
        assert_eq!(reserve_all("e").len(), 4);
    }
}
