//! Decides when the queries of one object stop reading their own ranges and share large reads.
//!
//! A cold query costs about a dozen GETs, and all of a 100 MB object costs six. Reading ranges only
//! until that has cost as much as reading the object bounds the GETs at any query rate. The
//! measurements are in `journal/cache-loss.md`.

use std::ops::Range;
use std::time::Duration;

use coldtier_runtime::Instant;

use super::extent_map::normalize_ranges;
use super::pages::{PAGE_SIZE, split_at_multiples};
use crate::RequestContext;
use crate::scheduler::Pressure;

/// A GET counts for this long, on average.
const DECAY_SECONDS: f64 = 1.0;
/// Below this count, the next miss starts a new period of demand.
const IDLE_REQUEST_COUNT: f64 = 0.5;
/// Forwarding can delay a query by this much more than another.
const REORDERING_TIME: Duration = Duration::from_millis(10);
/// While the active objects exceed the cache, no object costs less than the GETs of one cold query.
const EVICTING_REQUESTS_MIN: f64 = 16.0;
/// The GETs of two cold queries that read no unneeded bytes.
const CONGESTED_REQUESTS_MIN: f64 = 60.0;
/// A query waits longer for a chunk than for its ranges, so a chunk costs as much as this many GETs.
const REQUESTS_PER_CHUNK: f64 = 1.25;
/// The GETs that are worth a wait of one second behind the chunks of other queries.
const REQUESTS_PER_BACKLOG_SECOND: f64 = 160.0;
/// No wait is worth more GETs than this, a fifth of what a partition serves in a second.
const WAIT_REQUESTS_MAX: f64 = 1000.0;
/// Scales the allowed GETs while the partition throttles.
const THROTTLING_FACTOR: f64 = 0.125;
/// Scales the allowed GETs while the active objects exceed the cache.
const EVICTION_FACTOR: f64 = 4.0;

/// 266 ms with the first byte, which is about the time of a cold query.
const CHUNK_LENGTH: u64 = 16 << 20;
/// Short reads follow a shrinking congestion window sooner.
const CONGESTED_CHUNK_LENGTH: u64 = 4 << 20;

/// The cost of reading a whole object.
#[derive(Clone, Copy)]
pub(super) struct LoadCost {
    pub(super) byte_count: u64,
    /// The bytes of its chunks that queries already wait for.
    pub(super) pending_bytes: u64,
    pub(super) evicts_active_data: bool,
}

/// The recent misses of queries on one object.
#[derive(Default)]
pub(super) struct Demand {
    /// The GETs that they took or, while the object was hot, would have taken.
    request_count: f64,
    updated_at: Option<Instant>,
    /// The deadlines of the first two queries in this period of demand, in ascending order.
    earliest_deadlines: Vec<Instant>,
}

impl Demand {
    /// Starts a round of the query with `context`, and returns whether it counts as the first query
    /// in this period of demand.
    pub(super) fn register_query(
        &mut self,
        context: &RequestContext,
        pressure: Pressure,
        now: Instant,
    ) -> bool {
        if self.count_requests(now) < IDLE_REQUEST_COUNT {
            self.earliest_deadlines.clear();
        }
        let is_scarce = pressure.bandwidth.is_scarce();
        let (deadline, deadlines) = (context.deadline, &mut self.earliest_deadlines);
        deadlines.retain(|&other| other != deadline);
        let rank = deadlines.partition_point(|&other| other < deadline);
        deadlines.insert(rank, deadline);
        deadlines.truncate(2);
        // Without bandwidth a later query may wait for seconds, so one that its client may have
        // sent first counts too.
        rank == 0 || (is_scarce && rank == 1 && deadline <= deadlines[0] + REORDERING_TIME)
    }

    pub(super) fn record_requests(&mut self, request_count: usize, now: Instant) {
        self.request_count = self.count_requests(now) + request_count as f64;
        self.updated_at = Some(now);
    }

    /// Returns whether the recent GETs are worth more than `cost`.
    pub(super) fn is_hot(&self, cost: LoadCost, pressure: Pressure, now: Instant) -> bool {
        let Pressure { bandwidth, .. } = pressure;
        let grid = ChunkGrid::new(cost.byte_count, pressure);
        let chunk_count = cost.byte_count.div_ceil(grid.chunk_length);
        let backlog_bytes = bandwidth.backlog_bytes.saturating_sub(cost.pending_bytes);
        let wait_requests =
            backlog_bytes as f64 / bandwidth.bytes_per_second * REQUESTS_PER_BACKLOG_SECOND;
        let load_requests = chunk_count as f64 * REQUESTS_PER_CHUNK;
        let allowance = match bandwidth.is_scarce() {
            true => {
                load_requests.max(CONGESTED_REQUESTS_MIN) + wait_requests.min(WAIT_REQUESTS_MAX)
            }
            false if cost.evicts_active_data => load_requests.max(EVICTING_REQUESTS_MIN),
            false => load_requests,
        };
        let factor = match (pressure.is_throttled, cost.evicts_active_data) {
            (true, _) => THROTTLING_FACTOR,
            (false, true) => EVICTION_FACTOR,
            (false, false) => 1.0,
        };
        self.count_requests(now) > allowance * factor
    }

    fn count_requests(&self, now: Instant) -> f64 {
        let age_seconds = self.updated_at.map_or(0.0, |time| (now - time).as_secs_f64());
        self.request_count * (-age_seconds / DECAY_SECONDS).exp()
    }
}

/// Divides an object into equal chunks, the units of prefetch and of the reads of a hot object.
#[derive(Clone, Copy)]
pub(super) struct ChunkGrid {
    chunk_length: u64,
    object_length: u64,
}

impl ChunkGrid {
    /// The chunks under congestion subdivide the others, so that the two kinds align.
    pub(super) fn new(object_length: u64, pressure: Pressure) -> Self {
        let length = object_length.div_ceil(object_length.div_ceil(CHUNK_LENGTH).max(1)).max(1);
        let part_count = length.div_ceil(CONGESTED_CHUNK_LENGTH);
        let part_length = length.div_ceil(part_count).next_multiple_of(PAGE_SIZE);
        let factor = if pressure.bandwidth.is_scarce() { 1 } else { part_count };
        Self { chunk_length: factor * part_length, object_length }
    }

    pub(super) fn get_chunk_length(self) -> u64 {
        self.chunk_length
    }

    /// Returns the union of the chunks that overlap `ranges`.
    pub(super) fn align_ranges(self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let align = |range: &Range<u64>| {
            let end = range.end.next_multiple_of(self.chunk_length).min(self.object_length);
            range.start / self.chunk_length * self.chunk_length..end
        };
        normalize_ranges(ranges.iter().map(align).collect())
    }

    /// Returns one GET for each chunk that overlaps `ranges`, which are sorted and disjoint.
    pub(super) fn plan_reads(self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let split = |range: &Range<u64>| split_at_multiples(range.clone(), self.chunk_length);
        let mut reads: Vec<_> = ranges.iter().flat_map(split).collect();
        reads.dedup_by(|next, previous| {
            let is_same_chunk =
                next.start / self.chunk_length == previous.start / self.chunk_length;
            if is_same_chunk {
                previous.end = next.end;
            }
            is_same_chunk
        });
        reads
    }
}
