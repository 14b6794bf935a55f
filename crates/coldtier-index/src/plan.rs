//! Read plans: computations over segment bytes that name their reads instead of performing them.
//!
//! A plan is an `async` block that awaits only [`SegmentReader`] reads. [`Plan::advance`] runs it
//! until every branch waits for uncached bytes, and returns those ranges as one round. Joined
//! branches therefore share a storage round trip, and a fully cached plan completes in one call.

use std::collections::BTreeMap;
use std::fmt;
use std::future::{Future, poll_fn};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use futures::future::BoxFuture;
pub use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::model::{IndexError, Result};

/// The name of a segment's data object. A name is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentName {
    /// The namespace's upload generation when the upload began.
    pub generation: u64,
    /// Random bits.
    pub nonce: u128,
}

impl SegmentName {
    /// Parses the output of [`fmt::Display`].
    pub fn parse(text: &str) -> Option<Self> {
        let (generation, nonce) = text.split_once('-')?;
        Some(Self {
            generation: generation.parse().ok()?,
            nonce: u128::from_str_radix(nonce, 16).ok()?,
        })
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:032x}", self.generation, self.nonce)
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
const RETAINED_BYTES_MAX: usize = 64 << 20;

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

#[derive(Default)]
struct ReaderState {
    supplied: BTreeMap<SegmentName, SuppliedRanges>,
    supplied_bytes: usize,
    next_round: Round,
    round_count: u32,
    waiting_branches: Vec<Waker>,
}

/// A plan's access to segment bytes.
#[derive(Clone)]
pub struct Reader {
    cache: Arc<dyn SegmentCache>,
    state: Arc<Mutex<ReaderState>>,
}

impl Reader {
    /// Returns a reader for the data at `location`.
    pub fn open<'a>(&'a self, location: &'a DataLocation) -> SegmentReader<'a> {
        SegmentReader { reader: self, location }
    }
}

/// A plan's access to the data of one segment.
#[derive(Clone, Copy)]
pub struct SegmentReader<'a> {
    reader: &'a Reader,
    location: &'a DataLocation,
}

impl SegmentReader<'_> {
    /// Returns the bytes of each range that is available without a storage round.
    pub fn get_cached_ranges(&self, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        match self.location {
            DataLocation::Inline(data) => ranges.iter().map(|r| slice_range(data, r)).collect(),
            DataLocation::Object(name) => {
                let mut results = self.reader.cache.get_ranges(*name, ranges);
                if results.iter().any(Option::is_none) {
                    self.fill_from_supplied(*name, ranges, &mut results);
                }
                results
            }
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

    /// Adds `range` to the next round, if the plan needs one, without waiting for it.
    pub fn request_range(&self, range: Range<u64>) {
        if let DataLocation::Object(name) = self.location
            && self.get_cached_ranges(std::slice::from_ref(&range))[0].is_none()
        {
            self.reader.state.lock().next_round.entry(*name).or_default().push(range);
        }
    }

    /// Reads one range in at most one round.
    pub async fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        Ok(self.read_ranges(&[range]).await?.swap_remove(0))
    }

    /// Reads all `ranges` in at most one round.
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
            self.wait_for_round(name, missing.map(|(range, _)| range.clone()).collect()).await;
            self.fill_from_supplied(name, ranges, &mut results);
        }
        Ok(results.into_iter().flatten().collect())
    }

    async fn wait_for_round(&self, name: SegmentName, ranges: Vec<Range<u64>>) {
        let requested_in_round = {
            let mut state = self.reader.state.lock();
            state.next_round.entry(name).or_default().extend(ranges);
            state.round_count
        };
        poll_fn(|context| {
            let mut state = self.reader.state.lock();
            if state.round_count > requested_in_round {
                return Poll::Ready(());
            }
            state.waiting_branches.push(context.waker().clone());
            Poll::Pending
        })
        .await;
    }
}

/// The result of [`Plan::advance`].
pub enum Progress<T> {
    /// The plan has finished.
    Complete(T),
    /// The plan continues once every range of the round is supplied.
    NeedsRound(Round),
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
    future: BoxFuture<'a, T>,
    wake_flag: Arc<WakeFlag>,
}

impl<'a, T> Plan<'a, T> {
    /// Creates the plan that `create_future` describes.
    pub fn new<F: Future<Output = T> + Send + 'a>(
        cache: Arc<dyn SegmentCache>,
        create_future: impl FnOnce(Reader) -> F,
    ) -> Self {
        let reader = Reader { cache, state: Arc::default() };
        let future = Box::pin(create_future(reader.clone()));
        Self { reader, future, wake_flag: Arc::default() }
    }

    /// Computes until the plan completes or every branch waits for a read.
    pub fn advance(&mut self) -> Progress<T> {
        let waiting_branches = std::mem::take(&mut self.reader.state.lock().waiting_branches);
        waiting_branches.into_iter().for_each(Waker::wake);
        let waker = Waker::from(self.wake_flag.clone());
        loop {
            self.wake_flag.0.store(false, Ordering::Relaxed);
            if let Poll::Ready(output) = self.future.as_mut().poll(&mut Context::from_waker(&waker))
            {
                return Progress::Complete(output);
            }
            if !self.wake_flag.0.load(Ordering::Relaxed) {
                let mut state = self.reader.state.lock();
                assert!(!state.next_round.is_empty(), "a plan may await only segment reads");
                state.round_count += 1;
                // Every branch holds the bytes that it has read, so this cannot stall one.
                if state.supplied_bytes > RETAINED_BYTES_MAX {
                    state.supplied.clear();
                    state.supplied_bytes = 0;
                }
                return Progress::NeedsRound(std::mem::take(&mut state.next_round));
            }
        }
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
            };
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
    fn a_scan_releases_the_bytes_of_earlier_rounds() {
        let block = Bytes::from(vec![0; RETAINED_BYTES_MAX + 1]);
        let length = block.len() as u64;
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let location = LOCATION;
            let segment = reader.open(&location);
            segment.read_range(0..length).await?;
            segment.read_range(length..2 * length).await?;
            Ok::<_, IndexError>(segment.get_cached_ranges(&[0..1, length..length + 1]))
        });
        let (retained, _) = plan.run(|_, _| block.clone());
        assert_eq!(retained.unwrap(), [None, Some(block.slice(..1))]);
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
