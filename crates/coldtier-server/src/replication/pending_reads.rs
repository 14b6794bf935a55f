//! Counts the forwarded reads that have no answer yet, by namespace and peer.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use coldtier_cluster::{Incarnation, Member};
use coldtier_engine::NamespaceName;
use coldtier_runtime::Instant;
use parking_lot::Mutex;

/// After a peer's 429, the count cannot grow for this long, which is the timeout of its queue.
/// Refusing a read here costs a fifth of the CPU time of forwarding it to be refused.
const WINDOW_DURATION: Duration = Duration::from_millis(100);

/// The least window, which keeps a peer busy while replies are in transit.
const WINDOW_SIZE_MIN: usize = 8;

type Key = (u64, Incarnation);

#[derive(Default)]
pub(crate) struct PendingReads(Mutex<BTreeMap<Key, Window>>);

#[derive(Default)]
struct Window {
    count: usize,
    size: usize,
    expires_at: Instant,
}

/// One of the [`PendingReads`], until it is dropped.
pub(crate) struct PendingRead<'a>(&'a PendingReads, Key);

impl PendingReads {
    /// Returns `None` if `peer` has just refused a read at the current count.
    pub(crate) fn add_read(
        &self,
        name: &NamespaceName,
        peer: &Member,
        now: Instant,
    ) -> Option<PendingRead<'_>> {
        let (key, mut windows) = ((name.compute_tenant(), peer.incarnation), self.0.lock());
        let window = windows.entry(key).or_default();
        (now >= window.expires_at || window.count < window.size).then(|| {
            window.count += 1;
            PendingRead(self, key)
        })
    }

    pub(crate) fn count_reads(&self, name: &NamespaceName, peer: &Member) -> usize {
        let key = (name.compute_tenant(), peer.incarnation);
        self.0.lock().get(&key).map_or(0, |window| window.count)
    }
}

impl PendingRead<'_> {
    pub(crate) fn record_overload(self, now: Instant) {
        self.0.0.lock().entry(self.1).and_modify(|window| {
            window.size = (window.count - 1).max(WINDOW_SIZE_MIN);
            window.expires_at = now + WINDOW_DURATION;
        });
    }
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        let mut windows = self.0.0.lock();
        if let Entry::Occupied(entry) = windows.entry(self.1).and_modify(|window| window.count -= 1)
            && entry.get().count == 0
        {
            entry.remove();
        }
    }
}
