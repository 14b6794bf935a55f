//! Read plans: computations over segment bytes that name their reads instead of performing them.
//!
//! A plan is an `async` block that awaits only [`SegmentReader`] reads. [`Plan::advance`] runs it
//! until every branch waits for uncached bytes, and returns those ranges as one round. Joined
//! branches therefore share a storage round trip, and a fully cached plan completes in one call.
//! A branch with time to spare defers its computation to [`Plan::run_deferred`], beside the round.
//! A plan that turns out to need much time or memory pauses, so that its driver can provide them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::future::{Future, poll_fn};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
pub use futures::future::try_join_all;
use futures::future::{BoxFuture, FutureExt, MaybeDone, maybe_done};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::model::{IndexError, Result};

/// The name of a segment's data object. A name is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentName {
    /// The namespace's upload generation when the upload began.
    pub generation: u64,
    /// Random bits, except for those that hold the layout. With a page seed: a 52-bit tag, the seed,
    /// and in 5 bits the logarithm of any stripe length. Otherwise any stripe length is the high 64.
    pub nonce: u128,
}

impl SegmentName {
    /// Starts a nonce that has a page seed. Random bits do so with probability 2 * 10^-16.
    const SEED_TAG: u128 = 0x5_eed5_eed5_eed0;

    /// Reports whether `length` is a power of two from 4 KiB to 1 GiB.
    pub fn is_stripe_length(length: u64) -> bool {
        length.is_power_of_two() && (4096..=1 << 30).contains(&length)
    }

    /// Parses the output of [`fmt::Display`].
    pub fn parse(text: &str) -> Option<Self> {
        let (generation, nonce) = text.split('.').next()?.split_once('-')?;
        Some(Self {
            generation: generation.parse().ok()?,
            nonce: u128::from_str_radix(nonce, 16).ok()?,
        })
    }

    /// Includes in this new name the seed of its object's page checksums, if there is one. Since
    /// format version 3. It precedes [`Self::with_stripe_length`].
    pub fn with_page_seed(self, seed: Option<u32>) -> Self {
        let Some(seed) = seed else { return self };
        let nonce = Self::SEED_TAG << 76 | u128::from(seed) << 44 | self.nonce & ((1 << 39) - 1);
        Self { nonce, ..self }
    }

    /// Returns the seed of the object's page checksums, which a copy inherits.
    pub fn get_page_seed(self) -> Option<u32> {
        (self.nonce >> 76 == Self::SEED_TAG).then_some((self.nonce >> 44) as u32)
    }

    /// Marks this new name as that of a striped object, if there is a `stripe_length`.
    pub fn with_stripe_length(self, stripe_length: Option<u64>) -> Self {
        if self.get_page_seed().is_some() {
            let exponent = stripe_length.map_or(0, u64::ilog2);
            return Self { nonce: self.nonce | u128::from(exponent) << 39, ..self };
        }
        let high_bits = stripe_length.map_or(self.nonce >> 64, u128::from);
        Self { nonce: high_bits << 64 | u128::from(self.nonce as u64), ..self }
    }

    /// Returns the stripe length of a striped object. Random bits form one with probability 10^-18.
    pub fn get_stripe_length(self) -> Option<u64> {
        let length = match self.get_page_seed() {
            Some(_) => 1 << (self.nonce >> 39 & 31),
            None => (self.nonce >> 64) as u64,
        };
        Self::is_stripe_length(length).then_some(length)
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:032x}", self.generation, self.nonce)?;
        self.get_stripe_length().map_or(Ok(()), |length| write!(formatter, ".s{length}"))
    }
}

/// Where the data of a segment is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataLocation {
    /// In the head, so reads never wait.
    Inline(Bytes),
    /// In an object of its own.
    Object(SegmentName),
}

/// Segment bytes that are available without waiting.
pub trait SegmentCache: Send + Sync {
    /// Returns the bytes of each range, or `None` for a range that is not wholly cached.
    fn get_ranges(&self, name: SegmentName, ranges: &[Range<u64>]) -> Vec<Option<Bytes>>;

    /// Reports whether a round would read all of `range` from this node, in under a millisecond.
    fn is_local(&self, _name: SegmentName, _range: &Range<u64>) -> bool {
        false
    }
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
const UNPAUSED_WORK_MAX: usize = 5_000_000;

/// The bytes that a plan is assumed to process in a nanosecond.
const READ_BYTES_PER_NANOSECOND: usize = 4;

/// The memory that a plan may allocate without a reservation.
const UNRESERVED_BYTES_MAX: usize = 16 << 20;

/// A result outlives its computation, so the threads do not bound its memory.
const UNRESERVED_RESULT_BYTES_MAX: usize = 1 << 20;

/// Once the large reads of a round have this many bytes, further ones wait for a later round.
const ROUND_BYTES_MAX: u64 = 96 << 20;
const LARGE_READ_BYTES_MIN: u64 = 1 << 20;

/// Small reads have the same limit. Few rounds exceed the first part, so its ranges are not recorded.
const UNCOUNTED_SMALL_READ_BYTES: u64 = 32 << 20;
const COUNTED_SMALL_READ_BYTES_MAX: u64 = ROUND_BYTES_MAX - UNCOUNTED_SMALL_READ_BYTES;

/// One read counts as at most this many bytes, so that a scan of vector codes never fills a round alone.
const COUNTED_READ_BYTES_MAX: u64 = 64 << 20;

/// The ranges supplied to a plan, by start offset. No range contains another.
#[derive(Default)]
struct SuppliedRanges(BTreeMap<u64, Bytes>);

impl SuppliedRanges {
    fn get(&self, range: &Range<u64>) -> Option<Bytes> {
        let (start, bytes) = self.0.range(..=range.start).next_back()?;
        slice_range(bytes, &(range.start - start..range.end - start))
    }

    fn insert(&mut self, start: u64, bytes: Bytes) {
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
struct SmallReads {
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
struct ReaderState {
    supplied: BTreeMap<SegmentName, SuppliedRanges>,
    supplied_bytes: usize,
    /// The starts of the ranges of [`SegmentReader::request_range`], which no branch holds.
    requested_starts: BTreeSet<(SegmentName, u64)>,
    next_round: Round,
    /// The bytes of the large reads in `next_round`.
    next_round_bytes: u64,
    small_reads: SmallReads,
    /// The rounds that [`Plan::advance`] has returned.
    started_round_count: u32,
    /// Those of them whose ranges have been supplied.
    supplied_round_count: u32,
    /// The branches that wait in [`SegmentReader::read_preliminary_ranges`].
    preliminary_read_count: usize,
    has_deferred_branch: bool,
    is_paused: bool,
    has_paused: bool,
    /// The memory that the plan has asked for, besides the supplied bytes.
    reserved_bytes: usize,
    waiting_branches: Vec<Waker>,
}

impl ReaderState {
    fn release_supplied_ranges(&mut self) {
        for (&name, ranges) in &mut self.supplied {
            ranges.0.retain(|&start, _| self.requested_starts.contains(&(name, start)));
        }
        self.supplied_bytes = 0;
    }
}

/// A plan's access to segment bytes.
#[derive(Clone)]
pub struct Reader {
    cache: Arc<dyn SegmentCache>,
    state: Arc<Mutex<ReaderState>>,
    is_cancelled: Arc<AtomicBool>,
    work: Arc<AtomicUsize>,
}

/// Cancels a plan when it is dropped, also while another thread advances the plan.
pub struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Reader {
    /// Fails if nobody waits for the plan's result. Every read checks this, and so must a loop that
    /// can run for long without one.
    pub fn check_cancellation(&self) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) { Err(IndexError::Cancelled) } else { Ok(()) }
    }

    /// Precedes a computation of about `nanoseconds`. The first one above a total pauses the plan.
    pub(crate) async fn charge_work(&self, nanoseconds: usize) {
        if self.work.fetch_add(nanoseconds, Ordering::Relaxed) + nanoseconds > UNPAUSED_WORK_MAX {
            self.pause_if(|state| !state.has_paused).await;
        }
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
    pub fn open<'a>(&'a self, location: &'a DataLocation) -> SegmentReader<'a> {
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
        let mut results = self.get_cached_ranges(ranges);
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

    /// Like [`Self::read_ranges`], for bytes that determine a further read of the caller.
    pub(crate) async fn read_preliminary_ranges(
        &self,
        ranges: &[Range<u64>],
    ) -> Result<Vec<Bytes>> {
        self.reader.state.lock().preliminary_read_count += 1;
        let result = self.read_ranges(ranges).await;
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

/// The result of [`Plan::advance`].
pub enum Progress<T> {
    /// The plan has finished.
    Complete(T),
    /// The plan continues once every range of the round is supplied.
    NeedsRound(Round),
    /// The plan continues on a thread that may block, with [`Plan::get_reserved_bytes`] of memory.
    Paused,
}

/// Records that a combinator asked to be polled again without waiting for a read.
#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A computation that alternates between CPU work and rounds of reads.
pub struct Plan<'a, T> {
    reader: Reader,
    future: MaybeDone<BoxFuture<'a, T>>,
    wake_flag: Arc<WakeFlag>,
    /// Whether [`Self::advance`] last returned [`Progress::Paused`].
    is_resuming: bool,
}

impl<'a, T> Plan<'a, T> {
    /// Creates the plan that `create_future` describes.
    pub fn new<F: Future<Output = T> + Send + 'a>(
        cache: Arc<dyn SegmentCache>,
        create_future: impl FnOnce(Reader) -> F,
    ) -> Self {
        let reader = Reader {
            cache,
            state: Arc::default(),
            is_cancelled: Arc::default(),
            work: Arc::default(),
        };
        let future = maybe_done(create_future(reader.clone()).boxed());
        Self { reader, future, wake_flag: Arc::default(), is_resuming: false }
    }

    /// Returns the guard that the task which waits for this plan holds.
    pub fn create_cancellation_guard(&self) -> CancellationGuard {
        CancellationGuard(self.reader.is_cancelled.clone())
    }

    /// Returns the memory that the plan needs besides the supplied bytes.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.reader.state.lock().reserved_bytes as u64
    }

    /// Computes until the plan completes or pauses, or every branch waits for a round.
    pub fn advance(&mut self) -> Progress<T> {
        let mut state = self.reader.state.lock();
        if std::mem::take(&mut self.is_resuming) {
            (state.is_paused, state.has_paused) = (false, true);
        } else {
            (state.supplied_round_count, state.has_deferred_branch) =
                (state.started_round_count, false);
        }
        drop(state);
        self.poll_branches();
        if let Some(output) = Pin::new(&mut self.future).take_output() {
            return Progress::Complete(output);
        }
        let mut state = self.reader.state.lock();
        if state.is_paused {
            self.is_resuming = true;
            return Progress::Paused;
        }
        state.started_round_count += 1;
        if state.next_round.is_empty() {
            assert!(state.has_deferred_branch, "a plan may await only segment reads");
            drop(state);
            return self.advance();
        }
        // Every branch holds the bytes that it has read, so this cannot stall one.
        if state.supplied_bytes > RETAINED_BYTES_MAX {
            state.release_supplied_ranges();
        }
        (state.next_round_bytes, state.small_reads) = Default::default();
        // The driver assembles each range, and many operands may read the same column.
        for ranges in state.next_round.values_mut() {
            ranges.sort_unstable_by_key(|range| (range.start, range.end));
            ranges.dedup();
        }
        Progress::NeedsRound(std::mem::take(&mut state.next_round))
    }

    /// Reports whether [`Self::run_deferred`] has work during the round that has just started.
    pub fn has_deferred_branch(&self) -> bool {
        self.reader.state.lock().has_deferred_branch
    }

    /// Runs the computations that do not need the current round. Their reads join the next one.
    pub fn run_deferred(&mut self) {
        self.poll_branches();
    }

    fn poll_branches(&mut self) {
        let waiting_branches = std::mem::take(&mut self.reader.state.lock().waiting_branches);
        waiting_branches.into_iter().for_each(Waker::wake);
        let waker = Waker::from(self.wake_flag.clone());
        self.wake_flag.0.store(false, Ordering::Relaxed);
        while self.future.poll_unpin(&mut Context::from_waker(&waker)).is_pending()
            && self.wake_flag.0.swap(false, Ordering::Relaxed)
        {}
    }

    /// Provides the bytes of segment `name` from offset `start`. The plan keeps them for later
    /// rounds, unless it has been supplied more than 64 MiB.
    pub fn supply_range(&mut self, name: SegmentName, start: u64, bytes: Bytes) {
        let mut state = self.reader.state.lock();
        state.supplied_bytes += bytes.len();
        state.supplied.entry(name).or_default().insert(start, bytes);
    }

    /// Runs the plan with a synchronous `read_range`. Returns the output and the rounds it needed.
    pub fn run(
        mut self,
        mut read_range: impl FnMut(SegmentName, Range<u64>) -> Bytes,
    ) -> (T, Vec<Round>) {
        let mut rounds = Vec::new();
        loop {
            let round = match self.advance() {
                Progress::Complete(output) => return (output, rounds),
                Progress::NeedsRound(round) => round,
                Progress::Paused => continue,
            };
            self.run_deferred();
            for (&name, ranges) in &round {
                for range in ranges {
                    self.supply_range(name, range.start, read_range(name, range.clone()));
                }
            }
            rounds.push(round);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCATION: DataLocation = DataLocation::Object(SegmentName { generation: 1, nonce: 2 });

    fn read_offsets(_name: SegmentName, range: Range<u64>) -> Bytes {
        range.map(|offset| offset as u8).collect()
    }

    #[test]
    fn joined_branches_share_rounds() {
        // `try_join_all` switches to waker-driven polling above 30 branches.
        for branch_count in [3, 100] {
            let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
                let location = LOCATION;
                let segment = reader.open(&location);
                try_join_all((0..branch_count).map(|index| async move {
                    let pointer = u64::from(segment.read_range(index..index + 1).await?[0]) + 100;
                    Ok::<_, IndexError>(segment.read_range(pointer..pointer + 1).await?[0])
                }))
                .await
            });
            let (output, rounds) = plan.run(read_offsets);
            assert_eq!(output.unwrap(), (100..100 + branch_count as u8).collect::<Vec<_>>());
            assert_eq!(rounds.len(), 2);
        }
    }

    #[test]
    fn a_scan_releases_the_bytes_of_earlier_rounds_except_requested_ones() {
        let block = Bytes::from(vec![0; RETAINED_BYTES_MAX + 1]);
        let length = block.len() as u64;
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open(&location);
            segment.request_range(3 * length..3 * length + 1);
            segment.read_range(0..length).await?;
            segment.read_range(length..2 * length).await?;
            Ok::<_, IndexError>(
                segment.get_cached_ranges(&[0, 1, 3].map(|i| i * length..i * length + 1)),
            )
        });
        let (retained, _) = plan.run(|_, _| block.clone());
        assert_eq!(retained.unwrap(), [None, Some(block.slice(..1)), Some(block.slice(..1))]);
    }

    #[test]
    fn computation_is_deferred_only_where_that_adds_no_round() {
        // The second branch needs `leading_count + 2` rounds, and the first one needs 2.
        for (leading_count, expected_index) in [(0, 1), (1, 2)] {
            let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
                let location = LOCATION;
                let segment = reader.open(&location);
                let deferring = async {
                    segment.read_range(0..1).await?;
                    reader.defer_computation().await;
                    segment.read_range(1..2).await
                };
                let leading = async {
                    segment.read_range(10..10 + leading_count).await?;
                    segment.read_preliminary_ranges(&[20..21, 22..23]).await?;
                    segment.read_range(30..31).await
                };
                futures::try_join!(deferring, leading)
            });
            let (_, rounds) = plan.run(read_offsets);
            assert_eq!(rounds.len(), expected_index + 1);
            assert!(rounds[expected_index].values().flatten().any(|range| *range == (1..2)));
        }
    }

    #[test]
    fn cancelled_plan_stops_at_its_next_read() {
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            reader.open(&LOCATION).read_range(0..1).await
        });
        drop(plan.create_cancellation_guard());
        assert_eq!(plan.run(read_offsets).0, Err(IndexError::Cancelled));
    }

    #[test]
    fn large_reads_wait_while_a_round_is_full() {
        let length = ROUND_BYTES_MAX / 3;
        let block = Bytes::from(vec![0; length as usize]);
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open(&location);
            let starts = [0, 1, 2, 3, 0, 4].map(|index| index * length);
            try_join_all(starts.map(|start| segment.read_range(start..start + length))).await
        });
        let rounds = plan.run(|_, _| block.clone()).1;
        assert_eq!(Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)), [3, 2]);
    }

    #[test]
    fn distinct_small_reads_wait_while_a_round_is_full() {
        let length = LARGE_READ_BYTES_MIN / 2;
        let block = Bytes::from(vec![0; length as usize]);
        for (distinct_count, expected) in [(500, &[192, 192, 116][..]), (100, &[100])] {
            let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
                let location = LOCATION;
                let segment = reader.open(&location);
                let starts = (0..500).map(|index| index % distinct_count * length);
                try_join_all(starts.map(|start| segment.read_range(start..start + length))).await
            });
            let rounds = plan.run(|_, _| block.clone()).1;
            assert_eq!(
                Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)),
                expected
            );
        }
    }

    #[test]
    fn a_read_that_waits_for_a_later_round_retains_no_bytes() {
        let (length, owner) = (COUNTED_READ_BYTES_MAX, Arc::<[u8]>::from([0]));
        let block = Bytes::from(vec![0; length as usize]);
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open(&location);
            let read_ranges = |index: u64| async move {
                segment.read_ranges(&[0..1, index * length..(index + 1) * length]).await.map(drop)
            };
            try_join_all((1..=6).map(read_ranges)).await
        });
        let (_, rounds) = plan.run(|_, range| match range.start {
            0 => {
                assert_eq!(Arc::strong_count(&owner), 1);
                Bytes::from_owner(owner.clone())
            }
            _ => block.clone(),
        });
        assert_eq!(Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)), [3, 2, 3]);
    }

    #[test]
    fn one_read_does_not_fill_a_round() {
        let block = Bytes::from(vec![0; ROUND_BYTES_MAX as usize]);
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open(&location);
            let starts = [0, 1, 2].map(|index| index * ROUND_BYTES_MAX);
            try_join_all(starts.map(|start| segment.read_range(start..start + ROUND_BYTES_MAX)))
                .await
        });
        let rounds = plan.run(|_, _| block.clone()).1;
        assert_eq!(Vec::from_iter(rounds.iter().flat_map(Round::values).map(Vec::len)), [2, 1]);
    }

    #[test]
    fn a_round_has_each_range_once() {
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open(&location);
            try_join_all((0..100).map(|index| segment.read_range(index % 2..9))).await
        });
        assert_eq!(Vec::from_iter(plan.run(read_offsets).1[0].values()), [&[0..9, 1..9]]);
    }

    #[test]
    fn a_plan_pauses_once_for_its_work_and_whenever_its_memory_grows() {
        let mut plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            for size in [1, 2, UNRESERVED_BYTES_MAX + 1, UNRESERVED_BYTES_MAX + 2, 100 << 20] {
                reader.charge_work(UNPAUSED_WORK_MAX).await;
                reader.reserve_memory(size).await;
            }
        });
        let mut reservations = Vec::new();
        while let Progress::Paused = plan.advance() {
            reservations.push(plan.get_reserved_bytes() >> 20);
        }
        assert_eq!(reservations, [0, 32, 112]);
    }

    #[test]
    fn requested_range_saves_a_round() {
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open(&location);
            segment.request_range(0..50);
            segment.read_range(10..12).await?;
            segment.read_range(20..22).await
        });
        let (output, rounds) = plan.run(read_offsets);
        assert_eq!(output.unwrap(), [20, 21][..]);
        assert_eq!(rounds.len(), 1);
    }
}
