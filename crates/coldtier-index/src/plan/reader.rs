//! The reads of a plan, and the state in which they wait for a round.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Poll, Waker};

use bytes::Bytes;
use parking_lot::Mutex;

use super::block_selection::{BlockSelection, Selections};
use super::name::{DataLocation, SegmentName};
use super::retention::{Retention, RetentionState};
use crate::model::{IndexError, PatternPermit, Result};

/// Segment bytes that are available without waiting.
pub trait SegmentCache: Send + Sync {
    /// Returns the bytes of each range, or `None` for a range that is not wholly cached.
    fn get_ranges(&self, name: SegmentName, ranges: &[Range<u64>]) -> Vec<Option<Bytes>>;

    /// Reports whether a round would read all of `range` from this node, in under a millisecond.
    fn is_local(&self, _name: SegmentName, _range: &Range<u64>) -> bool {
        false
    }

    /// Returns the block that was inserted with each of `keys`, unless it has been evicted.
    fn get_derived_blocks(&self, _name: SegmentName, keys: &[u64]) -> Vec<Option<Bytes>> {
        vec![None; keys.len()]
    }

    /// Caches `bytes` that a plan has derived from the segment. `key` is less than its length.
    fn insert_derived_block(&self, _name: SegmentName, _key: u64, _bytes: Bytes) {}
}

/// A cache that holds nothing.
pub struct EmptyCache;

impl SegmentCache for EmptyCache {
    fn get_ranges(&self, _name: SegmentName, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        vec![None; ranges.len()]
    }
}

/// The reads of one storage round, by segment. Ranges are unordered and may overlap.
pub type Round = BTreeMap<SegmentName, Vec<Range<u64>>>;

/// A plan that was supplied more than this is a scan, which does not return to earlier bytes.
pub const RETAINED_BYTES_MAX: usize = 64 << 20;

/// The estimated nanoseconds of computation after which a plan pauses to leave an async thread.
pub(super) const UNPAUSED_WORK_MAX: usize = 5_000_000;

/// The bytes that a plan is assumed to process in a nanosecond.
const READ_BYTES_PER_NANOSECOND: usize = 4;

/// The memory that a plan may allocate without a reservation.
pub(super) const UNRESERVED_BYTES_MAX: usize = 16 << 20;

/// A result outlives its computation, so the threads do not bound its memory.
const UNRESERVED_RESULT_BYTES_MAX: usize = 1 << 20;

/// Once the large reads of a round have this many bytes, further ones wait for a later round.
pub(super) const ROUND_BYTES_MAX: u64 = 96 << 20;
pub(super) const LARGE_READ_BYTES_MIN: u64 = 1 << 20;

/// Small reads have the same limit. Few rounds exceed the first part, so its ranges are not recorded.
const UNCOUNTED_SMALL_READ_BYTES: u64 = 32 << 20;
const COUNTED_SMALL_READ_BYTES_MAX: u64 = ROUND_BYTES_MAX - UNCOUNTED_SMALL_READ_BYTES;

/// One read counts as at most this many bytes, so that a scan of vector codes never fills a round alone.
pub(super) const COUNTED_READ_BYTES_MAX: u64 = 64 << 20;

/// The ranges supplied to a plan, by start offset. No range contains another.
#[derive(Default)]
pub(super) struct SuppliedRanges(BTreeMap<u64, Bytes>);

impl SuppliedRanges {
    fn get(&self, range: &Range<u64>) -> Option<Bytes> {
        let (start, bytes) = self.0.range(..=range.start).next_back()?;
        slice_range(bytes, &(range.start - start..range.end - start))
    }

    pub(super) fn insert(&mut self, start: u64, bytes: Bytes) {
        let end = start + bytes.len() as u64;
        if self.get(&(start..end)).is_none() {
            let is_contained = |start: &u64, bytes: &mut Bytes| start + bytes.len() as u64 <= end;
            self.0.extract_if(start..end, is_contained).for_each(drop);
            self.0.insert(start, bytes);
        }
    }
}

fn slice_range(bytes: &Bytes, range: &Range<u64>) -> Option<Bytes> {
    (range.start <= range.end && range.end <= bytes.len() as u64)
        .then(|| bytes.slice(range.start as usize..range.end as usize))
}

/// The small reads of one round. Many operands may read the same range, which then counts once.
#[derive(Default)]
pub(super) struct SmallReads {
    uncounted_bytes: u64,
    counted_bytes: u64,
    counted_ranges: BTreeSet<(SegmentName, u64, u64)>,
}

impl SmallReads {
    /// Adds the read of `ranges` and returns true, unless the round is full.
    fn admit_read(&mut self, name: SegmentName, ranges: &[Range<u64>]) -> bool {
        if self.counted_bytes >= COUNTED_SMALL_READ_BYTES_MAX {
            return false;
        }
        for &Range { start, end } in ranges {
            if self.uncounted_bytes < UNCOUNTED_SMALL_READ_BYTES {
                self.uncounted_bytes += end.saturating_sub(start);
            } else if self.counted_ranges.insert((name, start, end)) {
                self.counted_bytes += end.saturating_sub(start);
            }
        }
        true
    }
}

#[derive(Default)]
pub(super) struct ReaderState {
    pub(super) supplied: BTreeMap<SegmentName, SuppliedRanges>,
    pub(super) supplied_bytes: usize,
    /// The starts of the ranges of [`SegmentReader::request_range`], which no branch holds.
    requested_starts: BTreeSet<(SegmentName, u64)>,
    pub(super) next_round: Round,
    pub(super) next_selections: Selections,
    /// The results of the latest round's selections, by their segment, start and rows.
    pub(super) compacted_blocks: BTreeMap<(SegmentName, u64, u32), Bytes>,
    /// The bytes of the large reads in `next_round`.
    pub(super) next_round_bytes: u64,
    pub(super) small_reads: SmallReads,
    /// The rounds that [`Plan::advance_to_round`](super::Plan::advance_to_round) has returned.
    pub(super) started_round_count: u32,
    /// Those of them whose ranges have been supplied.
    pub(super) supplied_round_count: u32,
    /// The branches that wait in [`SegmentReader::read_preliminary_ranges`].
    preliminary_read_count: usize,
    pub(super) has_deferred_branch: bool,
    pub(super) is_paused: bool,
    pub(super) has_paused: bool,
    /// The memory that the plan has asked for, besides the supplied bytes.
    pub(super) reserved_bytes: usize,
    pub(super) retention: RetentionState,
    pub(super) waiting_branches: Vec<Waker>,
}

impl ReaderState {
    pub(super) fn release_supplied_ranges(&mut self) {
        for (&name, ranges) in &mut self.supplied {
            ranges.0.retain(|&start, _| self.requested_starts.contains(&(name, start)));
        }
        self.supplied_bytes = 0;
    }
}

/// The computation of a plan so far.
#[derive(Default)]
struct WorkCounters {
    /// An estimate.
    nanoseconds: AtomicUsize,
    scanned_code_count: AtomicUsize,
}

/// A plan's access to segment bytes.
#[derive(Clone)]
pub struct Reader {
    cache: Arc<dyn SegmentCache>,
    pub(super) state: Arc<Mutex<ReaderState>>,
    is_cancelled: Arc<AtomicBool>,
    counters: Arc<WorkCounters>,
}

/// Cancels a plan when it is dropped, also while another thread advances the plan.
pub struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Reader {
    pub(super) fn new(cache: Arc<dyn SegmentCache>) -> Self {
        Self {
            cache,
            state: Arc::default(),
            is_cancelled: Arc::default(),
            counters: Arc::default(),
        }
    }

    pub(super) fn create_cancellation_guard(&self) -> CancellationGuard {
        CancellationGuard(self.is_cancelled.clone())
    }

    /// Undoes the cancellation that ends each plan. The next one may start on an async thread again.
    pub(super) fn prepare_next_plan(&self) {
        self.is_cancelled.store(false, Ordering::Relaxed);
        self.state.lock().has_paused = false;
    }

    /// Returns the memory of the supplied bytes and of the plan's reservation.
    pub fn count_held_bytes(&self) -> u64 {
        let state = self.state.lock();
        (state.supplied_bytes + state.reserved_bytes) as u64
    }

    /// Fails if the caller has cancelled the plan. Every read checks this, and so must a loop that
    /// can run for long without one.
    pub fn check_cancellation(&self) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) { Err(IndexError::Cancelled) } else { Ok(()) }
    }

    /// Precedes a computation of about `nanoseconds`. The first one above a total pauses the plan.
    pub(crate) async fn charge_work(&self, nanoseconds: usize) {
        if self.counters.nanoseconds.fetch_add(nanoseconds, Ordering::Relaxed) + nanoseconds
            > UNPAUSED_WORK_MAX
        {
            self.move_to_pool().await;
        }
    }

    /// Pauses the plan unless it has paused before. Its driver then runs it on a pool.
    pub async fn move_to_pool(&self) {
        self.pause_if(|state| !state.has_paused).await;
    }

    /// Runs `parse`, which may parse patterns. The plan moves to a pool if one of them needs that.
    pub async fn run_parser<T>(&self, parse: impl Fn(&PatternPermit) -> T) -> T {
        if !self.state.lock().has_paused {
            if let Some(output) = PatternPermit::try_inline(&parse) {
                return output;
            }
            self.move_to_pool().await;
        }
        parse(&PatternPermit::assume_pool_thread())
    }

    pub(crate) fn record_scanned_codes(&self, code_count: usize) {
        self.counters.scanned_code_count.fetch_add(code_count, Ordering::Relaxed);
    }

    /// Returns the number of vector codes scored since the previous call, padding included.
    pub(crate) fn take_scanned_code_count(&self) -> u64 {
        self.counters.scanned_code_count.swap(0, Ordering::Relaxed) as u64
    }

    /// Pauses the plan unless its driver has provided `byte_count` bytes in total.
    pub(crate) async fn reserve_memory(&self, byte_count: usize) {
        if byte_count > UNRESERVED_BYTES_MAX {
            self.raise_reservation(byte_count).await;
        }
    }

    /// Like [`Self::reserve_memory`], for a result that has `byte_count` bytes so far.
    pub(crate) async fn reserve_result_memory(&self, byte_count: usize) {
        if byte_count > UNRESERVED_RESULT_BYTES_MAX {
            self.raise_reservation(byte_count).await;
        }
    }

    async fn raise_reservation(&self, byte_count: usize) {
        let needs_pause = |state: &mut ReaderState| {
            let previous = state.reserved_bytes;
            state.reserved_bytes = previous.max(byte_count.next_multiple_of(UNRESERVED_BYTES_MAX));
            state.reserved_bytes > previous
        };
        self.pause_if(needs_pause).await;
    }

    async fn pause_if(&self, needs_pause: impl FnOnce(&mut ReaderState) -> bool) {
        {
            let mut state = self.state.lock();
            state.is_paused |= needs_pause(&mut state);
        }
        self.wait_until(|state| !state.is_paused).await;
    }

    /// Returns a reader for the data at `location`.
    pub fn open_segment<'a>(&'a self, location: &'a DataLocation) -> SegmentReader<'a> {
        SegmentReader { reader: self, location }
    }

    /// Precedes a long computation after which the caller needs at most one round. If another branch
    /// needs two, this waits until the first of those has started, which hides the computation.
    pub(crate) async fn defer_computation(&self) {
        let round_index = self.state.lock().started_round_count;
        if round_index == 0 {
            return;
        }
        // Lets the other branches reach their next read.
        poll_fn(|context| {
            context.waker().wake_by_ref();
            Poll::Ready(())
        })
        .await;
        futures::pending!();
        let is_deferred = {
            let mut state = self.state.lock();
            let is_deferred =
                state.preliminary_read_count > 0 && state.supplied_round_count == round_index;
            state.has_deferred_branch |= is_deferred;
            is_deferred
        };
        if is_deferred {
            self.wait_until(|state| state.started_round_count > round_index).await;
        }
    }

    async fn wait_until(&self, is_ready: impl Fn(&ReaderState) -> bool) {
        poll_fn(|context| {
            let mut state = self.state.lock();
            if is_ready(&state) {
                return Poll::Ready(());
            }
            state.waiting_branches.push(context.waker().clone());
            Poll::Pending
        })
        .await;
    }
}

/// A plan's access to the data of one segment.
#[derive(Clone, Copy)]
pub struct SegmentReader<'a> {
    pub(crate) reader: &'a Reader,
    location: &'a DataLocation,
}

impl SegmentReader<'_> {
    /// See [`Reader::check_cancellation`].
    pub fn check_cancellation(&self) -> Result<()> {
        self.reader.check_cancellation()
    }

    /// Returns the bytes of each range that is available without a storage round.
    pub fn get_cached_ranges(&self, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        let name = match self.location {
            DataLocation::Inline(data) => {
                return ranges.iter().map(|r| slice_range(data, r)).collect();
            }
            DataLocation::Object(name) => *name,
        };
        if self.reader.state.lock().supplied.is_empty() && !ranges.iter().any(Range::is_empty) {
            return self.reader.cache.get_ranges(name, ranges);
        }
        // Supplied bytes come first, since the cache takes a second read for a sign of reuse.
        let mut results = vec![None; ranges.len()];
        self.fill_from_supplied(name, ranges, &mut results);
        let missing =
            ranges.iter().cloned().zip(&mut results).filter(|(_, result)| result.is_none());
        let (ranges, slots): (Vec<_>, Vec<_>) = missing.unzip();
        let cached = self.reader.cache.get_ranges(name, &ranges);
        slots.into_iter().zip(cached).for_each(|(slot, bytes)| *slot = bytes);
        results
    }

    /// See [`SegmentCache::get_derived_blocks`]. An inline segment has none.
    pub(crate) fn get_derived_blocks(&self, keys: &[u64]) -> Vec<Option<Bytes>> {
        match self.location {
            DataLocation::Object(name) => self.reader.cache.get_derived_blocks(*name, keys),
            DataLocation::Inline(_) => vec![None; keys.len()],
        }
    }

    /// See [`SegmentCache::insert_derived_block`].
    pub(crate) fn insert_derived_block(&self, key: u64, bytes: Bytes) {
        if let DataLocation::Object(name) = self.location {
            self.reader.cache.insert_derived_block(*name, key, bytes);
        }
    }

    fn fill_from_supplied(
        &self,
        name: SegmentName,
        ranges: &[Range<u64>],
        results: &mut [Option<Bytes>],
    ) {
        let state = self.reader.state.lock();
        let supplied = state.supplied.get(&name);
        for (range, result) in ranges.iter().zip(results).filter(|(_, result)| result.is_none()) {
            *result = if range.is_empty() {
                Some(Bytes::new())
            } else {
                supplied.and_then(|s| s.get(range))
            };
        }
    }

    /// Adds `range` to the next round, if the plan needs one, without waiting for it. A local range
    /// is left out, since a further round for the needed parts costs less than reading all of it.
    pub fn request_range(&self, range: Range<u64>) {
        if let DataLocation::Object(name) = self.location
            && self.get_cached_ranges(std::slice::from_ref(&range))[0].is_none()
            && !self.reader.cache.is_local(*name, &range)
        {
            let mut state = self.reader.state.lock();
            state.requested_starts.insert((*name, range.start));
            state.next_round.entry(*name).or_default().push(range);
        }
    }

    /// Returns the start of each range that the next round reads so far.
    pub(crate) fn list_pending_starts(&self) -> BTreeSet<u64> {
        let DataLocation::Object(name) = self.location else { return BTreeSet::new() };
        let state = self.reader.state.lock();
        state.next_round.get(name).into_iter().flatten().map(|range| range.start).collect()
    }

    /// Reads one range in at most one round.
    pub async fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        Ok(self.read_ranges(&[range]).await?.swap_remove(0))
    }

    /// Reads all `ranges` in at most one round, unless other reads have filled it.
    pub async fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        self.complete_ranges(ranges, self.get_cached_ranges(ranges)).await
    }

    /// Reads the `ranges` that have no element in `results`.
    async fn complete_ranges(
        &self,
        ranges: &[Range<u64>],
        mut results: Vec<Option<Bytes>>,
    ) -> Result<Vec<Bytes>> {
        while let Some(missing_index) = results.iter().position(Option::is_none) {
            let DataLocation::Object(name) = *self.location else {
                let range = &ranges[missing_index];
                return Err(IndexError::Corrupt(format!(
                    "range {range:?} exceeds the inline data"
                )));
            };
            let missing = ranges.iter().zip(&results).filter(|(_, result)| result.is_none());
            let (round_index, is_admitted) =
                self.add_to_round(name, missing.map(|(range, _)| range.clone()).collect());
            let round = self.reader.wait_until(|state| state.supplied_round_count > round_index);
            if is_admitted {
                round.await;
                self.fill_from_supplied(name, ranges, &mut results);
            } else {
                // Otherwise the waiting reads would together retain the bytes of every round.
                results.clear();
                round.await;
                results = self.get_cached_ranges(ranges);
            }
        }
        let byte_count: usize = results.iter().flatten().map(Bytes::len).sum();
        self.reader.charge_work(byte_count / READ_BYTES_PER_NANOSECOND).await;
        self.check_cancellation()?;
        Ok(results.into_iter().flatten().collect())
    }

    /// Like [`Self::read_ranges`], for the blocks of `selections`. Their other rows may be empty.
    pub(crate) async fn read_selections(
        &self,
        selections: &[BlockSelection],
    ) -> Result<Vec<Bytes>> {
        let ranges = Vec::from_iter(selections.iter().map(|selection| selection.range.clone()));
        let mut results = self.get_cached_ranges(&ranges);
        let list_missing = |results: &[Option<Bytes>]| {
            let missing = selections.iter().zip(results).filter(|(_, result)| result.is_none());
            Vec::from_iter(missing.map(|(selection, _)| selection.clone()))
        };
        let list_ranges = |some: &[BlockSelection]| some.iter().map(|s| s.range.clone()).collect();
        while let DataLocation::Object(name) = *self.location
            && let missing = list_missing(&results)
            && !missing.is_empty()
        {
            let (round_index, is_admitted) = self.add_to_round(name, list_ranges(&missing));
            if !is_admitted {
                // As in `complete_ranges`, a read holds no block while it waits for a later round.
                results.clear();
                self.reader.wait_until(|state| state.supplied_round_count > round_index).await;
                results = self.get_cached_ranges(&ranges);
                continue;
            }
            self.reader.state.lock().next_selections.entry(name).or_default().extend(missing);
            self.reader.wait_until(|state| state.supplied_round_count > round_index).await;
            let compacted_blocks = &mut self.reader.state.lock().compacted_blocks;
            for (selection, result) in selections.iter().zip(&mut results) {
                let key = (name, selection.range.start, selection.row_bits);
                *result = result.take().or_else(|| compacted_blocks.remove(&key));
            }
            break;
        }
        let byte_count: usize = results.iter().flatten().map(Bytes::len).sum();
        self.reader.charge_work(byte_count / READ_BYTES_PER_NANOSECOND).await;
        let ranges: Vec<_> = list_ranges(&list_missing(&results));
        let mut whole_blocks = self.read_ranges(&ranges).await?.into_iter();
        Ok(results
            .into_iter()
            .filter_map(|result| result.or_else(|| whole_blocks.next()))
            .collect())
    }

    /// Like [`Self::read_ranges`], for bytes that determine a further read of the caller. With a
    /// `retention`, the uncached ones may wait for another branch to end.
    pub(crate) async fn read_preliminary_ranges(
        &self,
        ranges: &[Range<u64>],
        retention: Option<&Retention<'_>>,
    ) -> Result<Vec<Bytes>> {
        let mut results = self.get_cached_ranges(ranges);
        let sum_missing_bytes = |results: &[Option<Bytes>]| {
            let missing = ranges.iter().zip(results).filter(|(_, result)| result.is_none());
            missing.map(|(range, _)| range.end.saturating_sub(range.start)).sum()
        };
        while retention.is_some_and(|retention| !retention.admit_read(sum_missing_bytes(&results)))
        {
            results.clear();
            // The other branch may read the same bytes.
            let round_index = self.reader.state.lock().started_round_count;
            let is_ready = |state: &ReaderState| {
                !state.retention.is_turn_taken || state.supplied_round_count > round_index
            };
            self.reader.wait_until(is_ready).await;
            results = self.get_cached_ranges(ranges);
        }
        self.reader.state.lock().preliminary_read_count += 1;
        let result = self.complete_ranges(ranges, results).await;
        self.reader.state.lock().preliminary_read_count -= 1;
        result
    }

    /// Adds `ranges` to the next round unless that is full. Returns its index, and whether it has them.
    fn add_to_round(&self, name: SegmentName, ranges: Vec<Range<u64>>) -> (u32, bool) {
        let mut state = self.reader.state.lock();
        let byte_count: u64 =
            ranges.iter().map(|range| range.end.saturating_sub(range.start)).sum();
        let is_large = byte_count >= LARGE_READ_BYTES_MIN;
        let is_admitted = match is_large {
            true => state.next_round_bytes < ROUND_BYTES_MAX,
            false => state.small_reads.admit_read(name, &ranges),
        };
        if is_admitted {
            state.next_round_bytes +=
                if is_large { byte_count.min(COUNTED_READ_BYTES_MAX) } else { 0 };
            state.next_round.entry(name).or_default().extend(ranges);
        }
        (state.started_round_count, is_admitted)
    }
}
