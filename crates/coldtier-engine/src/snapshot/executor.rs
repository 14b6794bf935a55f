//! Runs read plans: the only code that fetches segment bytes, and so the one that counts rounds.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use coldtier_index::model::IndexError;
use coldtier_index::plan::{
    BlockSelection, CancellationGuard, Plan, Progress, RETAINED_BYTES_MAX, Reader, Round,
    SegmentCache, SegmentName, Selections,
};
use coldtier_index::segment::{RootLocation, Segment};
use coldtier_runtime::{BlockingClass, Instant, Runtime, Ticket};
use coldtier_storage::{Activity, RequestContext};
use futures::future::{BoxFuture, poll_immediate, try_join_all};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::head::SegmentObjects;
use crate::{EngineError, ReadMode, Result};

/// A plan and the result of its latest computation.
type PlanStep<T> = (Progress<Result<T, IndexError>>, Plan<'static, Result<T, IndexError>>);

/// Bounds the bytes of the rounds that several executors have in flight.
#[derive(Clone)]
pub(crate) struct ReadWindow {
    free_bytes: Arc<Semaphore>,
    capacity_bytes: u32,
}

impl ReadWindow {
    pub(crate) fn new(capacity_bytes: u32) -> Self {
        Self { free_bytes: Arc::new(Semaphore::new(capacity_bytes as usize)), capacity_bytes }
    }

    /// A larger round takes the whole window.
    async fn acquire_bytes(self, byte_count: u64) -> Option<OwnedSemaphorePermit> {
        let byte_count = byte_count.min(self.capacity_bytes.into()) as u32;
        self.free_bytes.acquire_many_owned(byte_count).await.ok()
    }
}

/// Runs plans on one set of segments.
#[derive(Clone)]
pub(crate) struct Executor {
    runtime: Runtime,
    pub(super) objects: Arc<SegmentObjects>,
    context: RequestContext,
    /// The pool that computes; `None` is the calling task.
    pool: Option<BlockingClass>,
    /// Without a ticket, the caller bounds the memory of its plans.
    ticket: Option<Arc<Ticket>>,
    /// Fails a plan that needs object storage.
    pub(crate) is_cache_only: bool,
    pub(crate) read_window: Option<ReadWindow>,
    /// Reads the vector directories of a segment in the round of its root.
    prefetches_directories: bool,
    /// Further ranges that the round of the roots reads into the cache.
    pub(crate) early_ranges: Round,
    /// The rounds that waited for object storage.
    pub(crate) round_trip_count: u64,
}

impl Executor {
    pub(super) fn new(
        runtime: &Runtime,
        objects: Arc<SegmentObjects>,
        context: &RequestContext,
        pool: Option<BlockingClass>,
    ) -> Self {
        Self {
            runtime: runtime.clone(),
            objects,
            context: context.clone(),
            pool,
            ticket: Ticket::get_current(),
            is_cache_only: false,
            read_window: None,
            prefetches_directories: false,
            early_ranges: Round::new(),
            round_trip_count: 0,
        }
    }

    pub(crate) fn with_directory_prefetch(self) -> Self {
        Self { prefetches_directories: true, ..self }
    }

    pub(crate) fn set_mode(&mut self, mode: ReadMode) {
        if mode == ReadMode::CachedBackground {
            (self.pool, self.is_cache_only) = (Some(BlockingClass::Bulk), true);
        }
    }

    /// Runs the plan that `create_future` describes.
    pub(crate) async fn run_plan<T, F>(
        &mut self,
        create_future: impl FnOnce(Reader) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, IndexError>> + Send + 'static,
    {
        self.drive_plan(Plan::new(self.objects.clone(), create_future), |_| ()).await
    }

    /// Like [`Self::run_plan`], but holds no plan while it waits for its first memory.
    pub(crate) async fn run_restartable_plan<T, F>(
        &mut self,
        create_future: impl Fn(Reader) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, IndexError>> + Send + 'static,
    {
        let objects = self.objects.clone();
        let create_plan = || Plan::new(objects.clone(), &create_future);
        let (mut step, mut _guard) = self.run_until_reservation(create_plan()).await?;
        let held_bytes = self.get_held_bytes();
        if let Some(byte_count) = count_required_bytes(&step) {
            let mut reservation = pin!(self.reserve_memory(byte_count));
            if let Some(result) = poll_immediate(&mut reservation).await {
                result?;
            } else {
                drop(step);
                self.wait_for_reservation(reservation).await?;
                (step, _guard) = self.run_until_reservation(create_plan()).await?;
                if let Some(byte_count) = count_required_bytes(&step) {
                    self.shrink_memory(byte_count.max(held_bytes));
                }
            }
        }
        self.finish_plan(step, |_| ()).await
    }

    /// Runs `plan` until it completes or needs memory.
    async fn run_until_reservation<T: Send + 'static>(
        &mut self,
        plan: Plan<'static, Result<T, IndexError>>,
    ) -> Result<(PlanStep<T>, CancellationGuard)> {
        let (mut step, guard) = self.start_plan(plan).await?;
        while matches!(step.0, Progress::Paused) && step.1.get_reserved_bytes() == 0 {
            self.pool.get_or_insert(BlockingClass::Foreground);
            let mut plan = step.1;
            step = self.run_computation(|| (plan.advance_to_round(), plan)).await;
        }
        Ok((step, guard))
    }

    /// Runs `plan`, and passes each of its rounds to `observe_round`.
    pub(crate) async fn drive_plan<T: Send + 'static>(
        &mut self,
        plan: Plan<'static, Result<T, IndexError>>,
        observe_round: impl FnMut(&Round),
    ) -> Result<T> {
        let (step, _guard) = self.start_plan(plan).await?;
        self.finish_plan(step, observe_round).await
    }

    /// Runs the first computation of `plan`, which may be refused.
    async fn start_plan<T: Send + 'static>(
        &mut self,
        mut plan: Plan<'static, Result<T, IndexError>>,
    ) -> Result<(PlanStep<T>, CancellationGuard)> {
        if self.objects.1.iter().any(|(_, segment)| !segment.is_root_loaded()) {
            self.load_roots().await?;
        }
        if let Some(ticket) = &self.ticket
            && self.pool == Some(BlockingClass::Foreground)
        {
            let started_at = self.runtime.now();
            ticket.reserve_thread().await?;
            self.record_activity(Activity::QueueWait, started_at);
        }
        let guard = plan.create_cancellation_guard();
        Ok((self.run_computation(|| (plan.advance_to_round(), plan)).await, guard))
    }

    /// Reads the roots that are not in the head, in one round.
    async fn load_roots(&mut self) -> Result<()> {
        if !self.early_ranges.is_empty() {
            let reservation = self.reserve_memory(count_round_bytes(&self.early_ranges));
            self.wait_for_reservation(reservation).await?;
        }
        let start = self.start_round();
        let loads = self.objects.1.iter().map(|(name, segment)| self.load_root(*name, segment));
        try_join_all(Vec::from_iter(loads)).await?;
        self.finish_round(start);
        Ok(())
    }

    /// Returns the argument of [`Self::finish_round`].
    fn start_round(&self) -> (Instant, u64) {
        (self.runtime.now(), self.context.counters.count_storage_waits())
    }

    fn finish_round(&mut self, (started_at, earlier_wait_count): (Instant, u64)) {
        let has_waited = self.context.counters.count_storage_waits() > earlier_wait_count;
        self.round_trip_count += u64::from(has_waited);
        let activity = if has_waited { Activity::StorageWait } else { Activity::DiskWait };
        self.record_activity(activity, started_at);
    }

    fn record_activity(&self, activity: Activity, started_at: Instant) {
        self.context.counters.record_duration(activity, self.runtime.now() - started_at);
    }

    /// The box ends the compiler's recursion through the futures of every caller.
    fn load_root<'a>(
        &'a self,
        name: SegmentName,
        segment: &'a Segment,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let location = segment.get_root_location().filter(|_| !segment.is_root_loaded());
            let Some(RootLocation { root, directories }) = location else { return Ok(()) };
            let mut ranges = vec![root.clone()];
            if self.prefetches_directories {
                ranges.extend_from_slice(directories);
            }
            ranges.extend(self.early_ranges.get(&name).into_iter().flatten().cloned());
            let object = &self.objects.0[&name];
            if self.is_cache_only && object.count_missing_bytes(&ranges) > 0 {
                return Err(EngineError::NotCached);
            }
            let blocks = object.fetch_ranges(&ranges, &self.context).await?;
            // A concurrent plan may have loaded it meanwhile.
            if !segment.is_root_loaded() {
                segment.load_root(&blocks[0])?;
            }
            Ok(())
        })
    }

    async fn finish_plan<T: Send + 'static>(
        &mut self,
        (mut progress, mut plan): PlanStep<T>,
        mut observe_round: impl FnMut(&Round),
    ) -> Result<T> {
        let mut supplied_bytes: u64 = 0;
        loop {
            let mut round = match progress {
                Progress::Complete(output) => return Ok(output?),
                Progress::NeedsRound(round) => round,
                Progress::Paused => {
                    self.pool.get_or_insert(BlockingClass::Foreground);
                    if plan.get_reserved_bytes() > 0 {
                        let byte_count = supplied_bytes + plan.get_reserved_bytes();
                        self.wait_for_reservation(self.reserve_memory(byte_count)).await?;
                    }
                    (progress, plan) =
                        self.run_computation(|| (plan.advance_to_round(), plan)).await;
                    continue;
                }
            };
            observe_round(&round);
            if self.is_cache_only
                && round.iter().any(|(name, r)| self.objects.0[name].count_missing_bytes(r) > 0)
            {
                return Err(EngineError::NotCached);
            }
            let (held_bytes, reserved_bytes) = (self.get_held_bytes(), plan.get_reserved_bytes());
            let add_round =
                |round_bytes: u64| (supplied_bytes + round_bytes).min(RETAINED_BYTES_MAX as u64);
            let count_memory =
                |round_bytes| add_round(round_bytes).max(round_bytes) + reserved_bytes;
            let mut round_bytes = count_round_bytes(&round);
            let mut reservation = pin!(self.reserve_memory(count_memory(round_bytes)));
            if let Some(result) = poll_immediate(&mut reservation).await {
                result?;
            } else {
                self.wait_for_reservation(reservation).await?;
                // The queries that held the memory may have read the same ranges.
                (round, plan) = self.supply_cached_ranges(round, plan).await;
                round_bytes = count_round_bytes(&round);
                self.shrink_memory(count_memory(round_bytes).max(held_bytes));
            }
            supplied_bytes = add_round(round_bytes);
            let window_permit = match self.read_window.clone() {
                Some(window) => Box::pin(window.acquire_bytes(round_bytes)).await,
                None => None,
            };
            plan = self.fetch_round(&round, plan).await?;
            drop(window_permit);
            (progress, plan) = self.run_computation(|| (plan.advance_to_round(), plan)).await;
        }
    }

    fn reserve_memory(&self, byte_count: u64) -> impl Future<Output = Result<()>> + use<> {
        let ticket = self.ticket.clone();
        async move {
            let Some(ticket) = ticket else { return Ok(()) };
            Ok(ticket.reserve_miss_memory(byte_count).await?)
        }
    }

    async fn wait_for_reservation(
        &self,
        reservation: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let started_at = self.runtime.now();
        reservation.await.map(|()| self.record_activity(Activity::QueueWait, started_at))
    }

    fn get_held_bytes(&self) -> u64 {
        self.ticket.as_ref().map_or(0, |ticket| ticket.get_held_bytes())
    }

    fn shrink_memory(&self, byte_count: u64) {
        self.ticket.iter().for_each(|ticket| ticket.shrink_memory(byte_count));
    }

    /// Supplies the ranges of `round` that the memory cache has, and returns the others. Like any
    /// cache hit, they need no reservation.
    async fn supply_cached_ranges<T: Send + 'static>(
        &self,
        mut round: Round,
        mut plan: Plan<'static, T>,
    ) -> (Round, Plan<'static, T>) {
        let objects = self.objects.clone();
        let supply_ranges = move || {
            for (&name, ranges) in &mut round {
                let cached = objects.get_ranges(name, ranges);
                for (range, bytes) in std::mem::take(ranges).into_iter().zip(cached) {
                    match bytes {
                        Some(bytes) => plan.supply_range(name, range.start, bytes),
                        None => ranges.push(range),
                    }
                }
            }
            (round, plan)
        };
        self.run_computation(supply_ranges).await
    }

    async fn run_computation<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (started_at, runtime) = (self.runtime.now(), self.runtime.clone());
        let time_computation = move || (runtime.now(), compute(), runtime.now());
        let (start, output, end) = self.run_on_pool(time_computation).await;
        self.context.counters.record_duration(Activity::Compute, end - start);
        self.record_activity(Activity::QueueWait, started_at + (end - start));
        output
    }

    async fn run_on_pool<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self.pool {
            Some(pool) => self.runtime.run_blocking(pool, compute).await,
            None => compute(),
        }
    }

    /// Supplies the rows of `selections` that the disk has, and removes their blocks from `round`.
    async fn extract_rows<T: Send + 'static>(
        &self,
        selections: Selections,
        round: &mut Round,
        mut plan: Plan<'static, T>,
    ) -> Plan<'static, T> {
        for (name, selections) in selections {
            let ranges = Vec::from_iter(selections.iter().map(|s| s.range.clone()));
            let selections = Arc::<[BlockSelection]>::from(selections);
            let shared = selections.clone();
            let compact = move |index: usize, block: &[u8]| shared[index].compact_block(block);
            let blocks = self.objects.0[&name].extract_from_disk(&ranges, compact, &self.context);
            let mut supplied_ranges = BTreeSet::new();
            for (index, bytes) in blocks.await {
                supplied_ranges.insert((ranges[index].start, ranges[index].end));
                plan.supply_compacted_block(name, &selections[index], bytes);
            }
            if let Some(ranges) = round.get_mut(&name) {
                ranges.retain(|range| !supplied_ranges.contains(&(range.start, range.end)));
            }
        }
        plan
    }

    /// Supplies `round` to `plan`, whose deferred computations run meanwhile.
    async fn fetch_round<T: Send + 'static>(
        &mut self,
        round: &Round,
        mut plan: Plan<'static, T>,
    ) -> Result<Plan<'static, T>> {
        let start = self.start_round();
        let (selections, mut round) = (plan.take_selections(), Cow::Borrowed(round));
        if !selections.is_empty() {
            plan = Box::pin(self.extract_rows(selections, round.to_mut(), plan)).await;
        }
        let fetches = round
            .iter()
            .map(|(name, ranges)| self.objects.0[name].fetch_ranges(ranges, &self.context));
        let run_deferred = async {
            if !plan.has_deferred_branch() {
                return plan;
            }
            let compute = || {
                plan.run_deferred();
                plan
            };
            self.run_on_pool(compute).await
        };
        let (results, mut plan) = futures::join!(try_join_all(fetches), run_deferred);
        self.finish_round(start);
        for ((&name, ranges), blocks) in round.iter().zip(results?) {
            for (range, bytes) in ranges.iter().zip(blocks) {
                plan.supply_range(name, range.start, bytes);
            }
        }
        Ok(plan)
    }
}

/// Returns the memory that a new plan needs to continue, unless it is complete.
fn count_required_bytes<T>((progress, plan): &PlanStep<T>) -> Option<u64> {
    match progress {
        Progress::NeedsRound(round) => Some(count_round_bytes(round)),
        Progress::Paused => Some(plan.get_reserved_bytes()),
        Progress::Complete(_) => None,
    }
}

fn count_round_bytes(round: &Round) -> u64 {
    round.values().map(|ranges| count_distinct_bytes(ranges)).sum()
}

/// Returns the size of the union of `ranges`.
pub(crate) fn count_distinct_bytes(ranges: &[Range<u64>]) -> u64 {
    let mut ranges = ranges.to_vec();
    ranges.sort_by_key(|range| range.start);
    let (mut byte_count, mut covered_end) = (0, 0);
    for range in ranges {
        byte_count += range.end.saturating_sub(range.start.max(covered_end));
        covered_end = covered_end.max(range.end);
    }
    byte_count
}
