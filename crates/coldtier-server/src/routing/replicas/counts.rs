//! The number of nodes that serve each hot namespace. Callers supply the time.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_cluster::Incarnation;
use coldtier_engine::NamespaceName;
use coldtier_runtime::Instant;

/// Bounds the copies of a namespace, and the heads that its owner sends for each commit.
const SERVER_COUNT_MAX: usize = 32;

/// A count or a load that was not renewed for this long is discarded.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);

/// A count falls only after it has been too high for this long, since a replica is costly to load.
const DECREASE_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct ServerCounts(BTreeMap<NamespaceName, Entry>);

#[derive(Default)]
struct Entry {
    count: usize,
    expires_at: Instant,
    may_decrease_at: Instant,
    /// On the owner: each node's load as a multiple of the heavy load, and when that expires.
    shares: BTreeMap<Incarnation, (f64, Instant)>,
}

impl ServerCounts {
    /// Returns the count, which is 1 for a namespace that is not hot.
    pub(super) fn get_count(&self, name: &NamespaceName, now: Instant) -> usize {
        self.0.get(name).filter(|entry| now < entry.expires_at).map_or(1, |entry| entry.count)
    }

    /// Adopts the `count` that another node has stated.
    pub(super) fn set_count(&mut self, name: &NamespaceName, count: usize, now: Instant) {
        let entry = self.renew_entry(name, now);
        entry.count = count.clamp(1, SERVER_COUNT_MAX);
        entry.may_decrease_at = now + DECREASE_DELAY;
    }

    /// Records `shares`, and returns the count at which no node's load is heavy.
    pub(super) fn update_count(
        &mut self,
        name: &NamespaceName,
        shares: impl Iterator<Item = (Incarnation, f64)>,
        now: Instant,
    ) -> usize {
        let entry = self.renew_entry(name, now);
        entry.shares.extend(shares.map(|(node, share)| (node, (share, now + REPORT_LIFETIME))));
        entry.shares.retain(|_, &mut (_, expires_at)| now < expires_at);
        let total_share: f64 = entry.shares.values().map(|&(share, _)| share).sum();
        let required_count = (total_share.ceil() as usize).clamp(1, SERVER_COUNT_MAX);
        if required_count >= entry.count || now >= entry.may_decrease_at {
            entry.count = required_count;
            entry.may_decrease_at = now + DECREASE_DELAY;
        }
        entry.count
    }

    fn renew_entry(&mut self, name: &NamespaceName, now: Instant) -> &mut Entry {
        if self.get_count(name, now) == 1 {
            self.0.retain(|_, entry| now < entry.expires_at);
        }
        let entry = self.0.entry(name.clone()).or_default();
        entry.expires_at = now + REPORT_LIFETIME;
        entry
    }
}
