//! Polls a plan, and collects its reads into rounds.

use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, MaybeDone, maybe_done};

use super::block_selection::{BlockSelection, Selections};
use super::name::SegmentName;
use super::reader::{CancellationGuard, RETAINED_BYTES_MAX, Reader, Round, SegmentCache};

/// The result of [`Plan::advance_to_round`].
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
    /// Whether [`Self::advance_to_round`] last returned [`Progress::Paused`].
    is_resuming: bool,
    /// Those of the round that it last returned.
    selections: Selections,
}

impl<'a, T> Plan<'a, T> {
    /// Creates the plan that `create_future` describes.
    pub fn new<F: Future<Output = T> + Send + 'a>(
        cache: Arc<dyn SegmentCache>,
        create_future: impl FnOnce(Reader) -> F,
    ) -> Self {
        let reader = Reader::new(cache);
        let future = maybe_done(create_future(reader.clone()).boxed());
        Self {
            reader,
            future,
            wake_flag: Arc::default(),
            is_resuming: false,
            selections: Selections::new(),
        }
    }

    /// Creates a plan that keeps the supplied bytes of `reader`, whose previous plan has completed.
    pub fn resume(reader: Reader, future: impl Future<Output = T> + Send + 'a) -> Self {
        reader.prepare_next_plan();
        let future = maybe_done(future.boxed());
        Self {
            reader,
            future,
            wake_flag: Arc::default(),
            is_resuming: false,
            selections: Selections::new(),
        }
    }

    /// Returns the guard that the task which waits for this plan holds.
    pub fn create_cancellation_guard(&self) -> CancellationGuard {
        self.reader.create_cancellation_guard()
    }

    /// Returns the memory that the plan needs besides the supplied bytes.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.reader.state.lock().reserved_bytes as u64
    }

    /// Computes until the plan completes or pauses, or every branch waits for a round.
    pub fn advance_to_round(&mut self) -> Progress<T> {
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
            return self.advance_to_round();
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
        state.compacted_blocks.clear();
        self.selections = std::mem::take(&mut state.next_selections);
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

    /// Returns the ranges of the current round of which the plan needs only some rows.
    pub fn take_selections(&mut self) -> Selections {
        std::mem::take(&mut self.selections)
    }

    /// Provides the result of [`BlockSelection::compact_block`] instead of the range of `selection`. A
    /// branch that needs the whole block then takes a further round.
    pub fn supply_compacted_block(
        &mut self,
        name: SegmentName,
        selection: &BlockSelection,
        bytes: Bytes,
    ) {
        let key = (name, selection.range.start, selection.row_bits);
        self.reader.state.lock().compacted_blocks.insert(key, bytes);
    }

    /// Runs the plan with a synchronous `read_range`. Returns the output and the rounds it needed.
    pub fn run_synchronously(
        mut self,
        mut read_range: impl FnMut(SegmentName, Range<u64>) -> Bytes,
    ) -> (T, Vec<Round>) {
        let mut rounds = Vec::new();
        loop {
            let round = match self.advance_to_round() {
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
