//! The leases that the mirrors of the map give while its own bucket is unreachable.
//!
//! Every other bucket has a *mirror*: a copy of a version of the map, whose epoch never falls. Two rules
//! let it govern the slots of its bucket:
//!
//! - A term that is not released activates only an activation delay after its owner has seen the
//!   mirror at that term's epoch or a later one.
//! - A read of the mirror gives a lease if it shows no later epoch than the reader's map.
//!
//! A later term has a higher epoch than that read has shown. So its owner has seen the mirror change
//! after the read was sent, and waits for the lease to expire. See `journal/bucket-independence.md`.

use coldtier_runtime::Instant;

use crate::timing::LEASE_DURATION;

#[derive(Clone, Copy, Default)]
struct Mirror {
    /// The highest epoch that this node has seen in it.
    epoch: u64,
    /// When the last request was sent that gave a lease.
    confirmed_at: Option<Instant>,
}

/// What this node knows of the mirrors. The default has none, as in a store of one bucket.
#[derive(Default)]
pub(crate) struct MirrorTable {
    /// The bucket index of each key slot, or `None` for the bucket of the map.
    slot_buckets: Vec<Option<u16>>,
    /// By bucket index.
    mirrors: Vec<Mirror>,
}

impl MirrorTable {
    pub(crate) fn new(slot_buckets: Vec<Option<u16>>, bucket_count: usize) -> Self {
        Self { slot_buckets, mirrors: vec![Mirror::default(); bucket_count] }
    }

    /// Returns the bucket whose mirror governs a slot. In a map of few slots, one may span buckets,
    /// and then has none.
    pub(crate) fn find_bucket(&self, slot_index: usize, slot_count: usize) -> Option<usize> {
        let mut buckets = self.slot_buckets.iter().skip(slot_index).step_by(slot_count);
        let first = *buckets.next()?;
        first.filter(|_| buckets.all(|&bucket| bucket == first)).map(usize::from)
    }

    pub(crate) fn get_epoch(&self, bucket_index: usize) -> u64 {
        self.mirrors[bucket_index].epoch
    }

    /// Records a request, sent at `sent_at`, that showed `epoch`. This node must know that version.
    pub(super) fn record_epoch(&mut self, bucket_index: usize, epoch: u64, sent_at: Instant) {
        let mirror = &mut self.mirrors[bucket_index];
        mirror.epoch = mirror.epoch.max(epoch);
        mirror.confirmed_at = mirror.confirmed_at.max(Some(sent_at));
    }

    pub(crate) fn get_confirmation(&self, bucket_index: Option<usize>) -> Option<Instant> {
        self.mirrors[bucket_index?].confirmed_at
    }

    pub(super) fn get_expiry(&self, bucket_index: Option<usize>) -> Instant {
        self.get_confirmation(bucket_index).map_or_else(Instant::default, |at| at + LEASE_DURATION)
    }

    /// Returns the latest confirmation by any mirror.
    pub(crate) fn get_latest_confirmation(&self) -> Option<Instant> {
        self.mirrors.iter().filter_map(|mirror| mirror.confirmed_at).max()
    }
}
