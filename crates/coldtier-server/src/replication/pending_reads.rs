//! Counts the forwarded reads that have no answer yet, by slot and peer.

use std::sync::atomic::{AtomicUsize, Ordering};

use coldtier_cluster::Member;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Pairs of a slot and a peer are hashed to this many counters. A collision only biases a choice.
const COUNTER_COUNT: usize = 4096;

pub(crate) struct PendingReads(Vec<AtomicUsize>);

/// One of the [`PendingReads`], until it is dropped.
pub(crate) struct PendingRead<'a>(&'a AtomicUsize);

impl Default for PendingReads {
    fn default() -> Self {
        Self((0..COUNTER_COUNT).map(|_| AtomicUsize::new(0)).collect())
    }
}

impl PendingReads {
    pub(crate) fn add_read(&self, key_slot: u16, peer: &Member) -> PendingRead<'_> {
        let counter = self.get_counter(key_slot, peer);
        counter.fetch_add(1, Ordering::Relaxed);
        PendingRead(counter)
    }

    pub(crate) fn count_reads(&self, key_slot: u16, peer: &Member) -> usize {
        self.get_counter(key_slot, peer).load(Ordering::Relaxed)
    }

    fn get_counter(&self, key_slot: u16, peer: &Member) -> &AtomicUsize {
        &self.0[xxh3_64_with_seed(peer.name.as_bytes(), key_slot.into()) as usize % COUNTER_COUNT]
    }
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
