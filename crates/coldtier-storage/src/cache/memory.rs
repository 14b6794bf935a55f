//! The memory tier.
//!
//! A hit takes only its object's read lock and sets a reference bit. New blocks enter a probation
//! queue and move to a protected queue if they were referenced by the time they reach its front, so
//! prefetch and scans do not evict the working set. Without a larger disk, the loader's resident
//! objects are the working set, and enter the protected queue.

use std::collections::VecDeque;
use std::ops::Range;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;

use super::extent_map::Extent;
use super::object::{FillToken, Object};
use crate::object::pages::{BLOCK_SIZE, Block, align_range};
use crate::object::ranges::get_length;

/// The bookkeeping of one block: its queue entry, map entry and allocation headers.
const BLOCK_OVERHEAD: u64 = 320;
/// The bookkeeping of an object that has blocks: its key, state and first map node.
const OBJECT_OVERHEAD: u64 = 1536;
/// A contiguous copy exceeds its range by up to this fraction at each end.
const EXTENSION_DIVISOR: u64 = 4;

/// The probation queue is evicted first while it exceeds this fraction of the cache.
const PROBATION_DIVISOR: u64 = 4;

/// A lookup of many ranges remembers this many blocks. A probe's clusters share a few dozen, and
/// each search of the map costs several mispredicted branches.
const RECENT_BLOCK_COUNT: usize = 128;

/// A derived block has an extent of one byte, at its key plus this offset beyond any object.
const DERIVED_START: u64 = 1 << 62;

#[derive(Clone, Copy, PartialEq, Eq)]
enum QueueKind {
    Probation,
    Protected,
}

pub(super) struct MemoryEntry {
    block: Block,
    id: u64,
    queue: QueueKind,
    is_referenced: AtomicBool,
}

impl MemoryEntry {
    fn mark_referenced(&self) {
        // An unconditional store would invalidate the cache line on every other core.
        if !self.is_referenced.load(Ordering::Relaxed) {
            self.is_referenced.store(true, Ordering::Relaxed);
        }
    }
}

/// Stays queued, and counted, after its block was replaced or removed.
struct QueueEntry {
    object: Arc<Object>,
    start: u64,
    id: u64,
    overhead: u64,
}

#[derive(Default)]
struct Queue {
    entries: VecDeque<QueueEntry>,
    used_bytes: u64,
}

#[derive(Default)]
struct Queues {
    probation: Queue,
    protected: Queue,
    next_id: u64,
}

pub(super) struct MemoryCache {
    capacity: u64,
    /// The part of `capacity` that the node can spare now.
    limit: AtomicU64,
    /// Acquired before any object's `extents`.
    queues: Mutex<Queues>,
}

impl MemoryCache {
    pub(super) fn new(capacity: u64) -> Self {
        Self { capacity, limit: capacity.into(), queues: Mutex::default() }
    }

    /// Returns the bytes that the node can spare for this tier now.
    pub(super) fn get_limit(&self) -> u64 {
        self.limit.load(Ordering::Relaxed)
    }

    pub(super) fn get_capacity(&self) -> u64 {
        self.capacity
    }

    /// Returns the bytes that new blocks cannot evict.
    pub(super) fn get_protected_capacity(&self) -> u64 {
        self.capacity - self.capacity / PROBATION_DIVISOR
    }

    pub(super) fn get_used_bytes(&self) -> u64 {
        self.queues.lock().get_used_bytes()
    }

    pub(super) fn get_free_bytes(&self) -> u64 {
        self.limit.load(Ordering::Relaxed).saturating_sub(self.get_used_bytes())
    }

    pub(super) fn get_ranges(
        &self,
        object: &Arc<Object>,
        ranges: &[Range<u64>],
    ) -> Vec<Option<Bytes>> {
        let extents = object.extents.read();
        let mut recent_extents: [Option<&Extent<MemoryEntry>>; _] = [None; RECENT_BLOCK_COUNT];
        let get_range = |range: &Range<u64>| {
            let recent =
                &mut recent_extents[(range.start / BLOCK_SIZE) as usize % RECENT_BLOCK_COUNT];
            *recent =
                recent.filter(|extent| extent.contains(range)).or_else(|| extents.find(range));
            let entry = &recent.filter(|_| !range.is_empty())?.value;
            entry.mark_referenced();
            Some(entry.block.slice(range))
        };
        let mut results: Vec<_> = ranges.iter().map(get_range).collect();
        drop(extents);
        for (result, range) in results.iter_mut().zip(ranges) {
            if result.is_none() && range.start <= range.end && range.end <= object.get_length() {
                *result = self.join_blocks(object, range);
            }
        }
        results
    }

    pub(super) fn get_derived_blocks(&self, object: &Object, keys: &[u64]) -> Vec<Option<Bytes>> {
        let extents = object.extents.read();
        let get_block = |&key: &u64| {
            let entry = &extents.find(&locate_derived_block(key))?.value;
            entry.mark_referenced();
            Some(entry.block.bytes.clone())
        };
        keys.iter().map(get_block).collect()
    }

    pub(super) fn insert_derived_block(&self, object: &Arc<Object>, key: u64, bytes: Bytes) {
        let (mut queues, range) = (self.queues.lock(), locate_derived_block(key));
        // The object may have been removed since the caller read it.
        if !object.extents.read().is_empty() {
            let block = Block { start: range.start, bytes };
            queues.insert_block(object, range, block, QueueKind::Probation);
            queues.evict_blocks(self.limit.load(Ordering::Relaxed));
        }
    }

    /// Adds the cached blocks that overlap `ranges` to `blocks`, and returns the uncached parts.
    pub(super) fn collect_blocks(
        &self,
        object: &Object,
        ranges: &[Range<u64>],
        blocks: &mut Vec<Block>,
    ) -> Vec<Range<u64>> {
        let extents = object.extents.read();
        extents.subtract_from(ranges, |_, extent| blocks.push(extent.value.block.clone()))
    }

    pub(super) fn insert_blocks(&self, token: &FillToken, blocks: &[Block]) {
        self.insert_into_queue(token, blocks, QueueKind::Probation);
    }

    /// Inserts the blocks of a resident object, which has no other tier.
    pub(super) fn insert_protected_blocks(&self, token: &FillToken, blocks: &[Block]) {
        self.insert_into_queue(token, blocks, QueueKind::Protected);
    }

    fn insert_into_queue(&self, token: &FillToken, blocks: &[Block], kind: QueueKind) {
        let mut queues = self.queues.lock();
        if !token.is_valid() {
            return;
        }
        for block in blocks {
            queues.insert_block(&token.object, block.get_range(), block.clone(), kind);
        }
        queues.evict_blocks(self.limit.load(Ordering::Relaxed));
    }

    pub(super) fn set_limit(&self, limit: u64) {
        self.limit.store(limit.min(self.capacity), Ordering::Relaxed);
        self.queues.lock().evict_blocks(limit);
    }

    pub(super) fn remove_object(&self, object: &Object) {
        let mut queues = self.queues.lock();
        let extents = std::mem::take(&mut *object.extents.write());
        extents.into_extents().for_each(|extent| queues.release_bytes(&extent));
    }

    pub(super) fn clear(&self) {
        let mut queues = self.queues.lock();
        let Queues { probation, protected, .. } = std::mem::take(&mut *queues);
        for entry in probation.entries.into_iter().chain(protected.entries) {
            *entry.object.extents.write() = Default::default();
        }
    }

    /// Returns `range` if several blocks together cover it, and caches a copy of its pages for the
    /// next hit. The copy replaces the blocks that it contains.
    fn join_blocks(&self, object: &Arc<Object>, range: &Range<u64>) -> Option<Bytes> {
        if range.is_empty() {
            return Some(Bytes::new());
        }
        let (token, span) = (FillToken::new(object), align_range(range, object.get_length()));
        let mut blocks = Vec::new();
        let uncovered = object.extents.read().subtract_from(slice::from_ref(&span), |_, extent| {
            extent.value.mark_referenced();
            blocks.push(extent.value.block.clone());
        });
        if !uncovered.is_empty() {
            return None;
        }
        // Including the rest of a block frees it. The bound keeps copies from growing by repetition.
        let margin = get_length(&span) / EXTENSION_DIVISOR;
        let extend = |edge: u64, to: u64| if edge.abs_diff(to) <= margin { to } else { edge };
        let (start, end) = (blocks.first()?.start, blocks.last()?.get_range().end);
        let span = extend(span.start, start)..extend(span.end, end);
        let joined = Block { start: span.start, bytes: concatenate_blocks(&blocks, &span) };
        if get_length(&span) <= self.capacity / 4 {
            self.insert_blocks(&token, slice::from_ref(&joined));
        }
        Some(joined.slice(range))
    }
}

fn locate_derived_block(key: u64) -> Range<u64> {
    DERIVED_START + key..DERIVED_START + key + 1
}

/// Returns `range` from `blocks`, which are in order, may overlap, and together cover it.
pub(super) fn concatenate_blocks(blocks: &[Block], range: &Range<u64>) -> Bytes {
    if let [block] = blocks {
        return block.slice(range);
    }
    let mut bytes = Vec::with_capacity(get_length(range) as usize);
    for block in blocks {
        let start = range.start + bytes.len() as u64;
        bytes.extend_from_slice(&block.slice(&(start..block.get_range().end.min(range.end))));
    }
    bytes.into()
}

impl Queues {
    fn get_used_bytes(&self) -> u64 {
        self.probation.used_bytes + self.protected.used_bytes
    }

    fn select_queue(&mut self, kind: QueueKind) -> &mut Queue {
        match kind {
            QueueKind::Probation => &mut self.probation,
            QueueKind::Protected => &mut self.protected,
        }
    }

    fn insert_block(
        &mut self,
        object: &Arc<Object>,
        range: Range<u64>,
        block: Block,
        queue: QueueKind,
    ) {
        let mut extents = object.extents.write();
        let overhead = BLOCK_OVERHEAD + if extents.is_empty() { OBJECT_OVERHEAD } else { 0 };
        let (length, id) = (block.bytes.len() as u64, self.next_id);
        // The reference keeps a loaded block behind those that its insertion promotes.
        let is_referenced = AtomicBool::new(queue == QueueKind::Protected);
        let entry = MemoryEntry { block, id, queue, is_referenced };
        let Some(replaced) = extents.insert(range.clone(), entry) else { return };
        replaced.iter().for_each(|extent| self.release_bytes(extent));
        self.next_id += 1;
        let entry = QueueEntry { object: object.clone(), start: range.start, id, overhead };
        self.select_queue(queue).push_entry(entry, length);
    }

    fn release_bytes(&mut self, extent: &Extent<MemoryEntry>) {
        self.select_queue(extent.value.queue).used_bytes -= extent.value.block.bytes.len() as u64;
    }

    fn evict_blocks(&mut self, limit: u64) {
        while self.get_used_bytes() > limit {
            self.advance_eviction(limit);
        }
    }

    /// Evicts the front block of one queue, or moves it to the protected queue if it was referenced.
    fn advance_eviction(&mut self, limit: u64) {
        let is_probation_full = self.probation.used_bytes > limit / PROBATION_DIVISOR;
        let queue = if is_probation_full { &mut self.probation } else { &mut self.protected };
        let Some(entry) = queue.entries.pop_front() else { return };
        queue.used_bytes -= entry.overhead;
        let mut extents = entry.object.extents.write();
        let Some(mut extent) = extents.remove_if(entry.start, |value| value.id == entry.id) else {
            return;
        };
        self.release_bytes(&extent);
        let is_scanned = is_probation_full && entry.object.is_used_once.load(Ordering::Relaxed);
        if std::mem::take(extent.value.is_referenced.get_mut()) && !is_scanned {
            let length = extent.value.block.bytes.len() as u64;
            extents
                .insert(extent.range, MemoryEntry { queue: QueueKind::Protected, ..extent.value });
            drop(extents);
            self.protected.push_entry(entry, length);
        }
    }
}

impl Queue {
    fn push_entry(&mut self, entry: QueueEntry, block_length: u64) {
        self.used_bytes += entry.overhead + block_length;
        self.entries.push_back(entry);
    }
}

#[cfg(test)]
mod tests {
    use super::super::object::ObjectRegistry;
    use super::*;

    #[test]
    fn derived_blocks_are_counted_evicted_and_removed_with_their_object() {
        let (cache, object) =
            (MemoryCache::new(100_000), ObjectRegistry::default().open("a", 4096));
        let count_derived = || {
            cache.get_derived_blocks(&object, &Vec::from_iter(0..20)).into_iter().flatten().count()
        };
        cache.insert_derived_block(&object, 0, vec![1; 10_000].into());
        assert_eq!(count_derived(), 0, "an object without blocks may have been removed");
        let block = Block { start: 0, bytes: vec![7; 4096].into() };
        cache.insert_protected_blocks(&FillToken::new(&object), slice::from_ref(&block));
        (0..20).for_each(|key| cache.insert_derived_block(&object, key, vec![1; 10_000].into()));
        assert_eq!(count_derived(), 9);
        assert!((94_096..=100_000).contains(&cache.get_used_bytes()));
        assert_eq!(cache.get_ranges(&object, &[block.get_range()]), [Some(block.bytes)]);
        cache.remove_object(&object);
        assert_eq!(count_derived(), 0);
        assert!(cache.get_used_bytes() < 10_000);
    }
}
