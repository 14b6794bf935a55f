//! Runs read plans: the only code that fetches segment bytes, and so the one that counts rounds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::model::IndexError;
use coldtier_index::plan::{Plan, Progress, Reader, Round, SegmentCache, SegmentName};
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::{CachedObject, RequestContext};
use futures::future::try_join_all;

use crate::head::HeadSegment;
use crate::namespace::Namespace;
use crate::query::memory::{MemoryAccount, Reservation};
use crate::{Engine, EngineError, NamespaceName, Result};

/// The cached objects of one snapshot.
struct SegmentObjects(BTreeMap<SegmentName, CachedObject>);

impl SegmentCache for SegmentObjects {
    fn get_ranges(&self, name: SegmentName, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        self.0[&name].get_ranges(ranges)
    }

    fn is_local(&self, name: SegmentName, range: &Range<u64>) -> bool {
        self.0[&name].is_on_disk(range.clone())
    }
}

/// Runs plans on one set of segments.
#[derive(Clone)]
pub(crate) struct Executor {
    runtime: Runtime,
    objects: Arc<SegmentObjects>,
    context: RequestContext,
    /// The pool that computes; `None` is the calling task.
    pool: Option<BlockingClass>,
    /// Without an account, the caller bounds the memory of its plans.
    pub(crate) memory_account: Option<MemoryAccount>,
    /// The rounds that waited for object storage.
    pub(crate) round_trip_count: u64,
}

impl Engine {
    pub(crate) fn create_executor(
        &self,
        name: &NamespaceName,
        segments: &[HeadSegment],
        context: &RequestContext,
        pool: Option<BlockingClass>,
    ) -> Executor {
        let objects = segments.iter().filter_map(|segment| self.open_object(name, segment));
        Executor {
            runtime: self.runtime.clone(),
            objects: Arc::new(SegmentObjects(objects.collect())),
            context: context.clone(),
            pool,
            memory_account: None,
            round_trip_count: 0,
        }
    }

    pub(crate) fn open_object(
        &self,
        namespace: &NamespaceName,
        segment: &HeadSegment,
    ) -> Option<(SegmentName, CachedObject)> {
        let name = segment.get_name()?;
        let key = segment.get_object()?.get_key(namespace);
        Some((name, self.block_cache.open(&key, segment.live.segment.get_data_length())))
    }

    /// Starts loading `segments` into the cache.
    pub(crate) fn prefetch_segments(&self, name: &NamespaceName, segments: &[HeadSegment]) {
        for segment in segments {
            if let Some((_, object)) = self.open_object(name, segment) {
                object.prefetch(&segment.live.segment.get_prefetch_ranges());
            }
        }
    }

    /// Prefetches after a cache miss, unless this node only stands in for the owner.
    pub(crate) fn prefetch_after_miss(
        &self,
        namespace: &Namespace,
        segments: &[HeadSegment],
        executor: &Executor,
    ) {
        if executor.round_trip_count == 0
            || self.ownership.get_confirmed_period(namespace.slot).is_none()
        {
            return;
        }
        for segment in segments {
            if let Some((_, object)) = self.open_object(&namespace.name, segment) {
                object.prefetch_after_miss(&segment.live.segment.get_prefetch_ranges());
            }
        }
    }
}

impl Executor {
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

    /// Runs `plan`, and passes each of its rounds to `observe_round`.
    pub(crate) async fn drive_plan<T: Send + 'static>(
        &mut self,
        mut plan: Plan<'static, Result<T, IndexError>>,
        mut observe_round: impl FnMut(&Round),
    ) -> Result<T> {
        let mut reservation = self.memory_account.clone().map(Reservation::new);
        loop {
            let progress;
            (progress, plan) = self.run_computation(|| (plan.advance(), plan)).await;
            match progress {
                Progress::Complete(output) => return Ok(output?),
                Progress::NeedsRound(round) => {
                    observe_round(&round);
                    if let Some(reservation) = &mut reservation {
                        let reserve = reservation.reserve_round(count_round_bytes(&round));
                        let result = self.runtime.run_until(self.context.deadline, reserve).await;
                        result.map_err(|_| EngineError::DeadlineExceeded)?;
                    }
                    plan = self.fetch_round(&round, plan).await?;
                }
            }
        }
    }

    async fn run_computation<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self.pool {
            Some(pool) => self.runtime.run_blocking(pool, compute).await,
            None => compute(),
        }
    }

    /// Supplies `round` to `plan`, whose deferred computations run meanwhile.
    async fn fetch_round<T: Send + 'static>(
        &mut self,
        round: &Round,
        mut plan: Plan<'static, T>,
    ) -> Result<Plan<'static, T>> {
        let counters = &self.context.counters;
        let earlier_wait_count = counters.count_storage_waits();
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
            self.run_computation(compute).await
        };
        let (results, mut plan) = futures::join!(try_join_all(fetches), run_deferred);
        if counters.count_storage_waits() > earlier_wait_count {
            self.round_trip_count += 1;
        }
        for ((&name, ranges), blocks) in round.iter().zip(results?) {
            for (range, bytes) in ranges.iter().zip(blocks) {
                plan.supply_range(name, range.start, bytes);
            }
        }
        Ok(plan)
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
