//! Chooses the GETs of one round.
//!
//! A round lasts as long as its longest GET, so that length is bounded. Within the bound, the plan
//! minimizes `bytes + request_cost * requests`. See `journal/read-planner.md`.
//!
//! The planner merges the ranges of a round into GETs. It reads up to 100 KB of unneeded bytes to
//! save one request, and more in a round above 3.2 MB. The longest GET grows with the round: 1 MB
//! of up to 3 MB, and 4 MB of 50 MB. Concurrent queries share their GETs.
//!
//! On a busy node a request is worth 160 KB, or 350 KB in a reused object, whose gaps later queries may
//! need. That falls to 40 KB until the query's bytes and the link's backlog are within 4 MB, so only the
//! queries that would set the tail latency pay for it in requests. See `journal/request-price.md`.
//!
//! At about 300 queries a second, or 120 while it is loading, a cold segment of up to 345 MB is cheaper
//! to read whole. Its queries then read and share aligned units of 1.35 MB, and any part of its load
//! that is in flight. Otherwise a query waits for a load only under throttling.
//!
//! A slow link or store never raises the bytes of a query. It lengthens the queue of a segment's
//! GETs, but while bodies are slow, that selects units only within the ranges that stay cached.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use super::object::Object;
use super::shared_read::{PendingReads, ReadKind};
use crate::keys::MEMBER_COUNT;
use crate::object::pages::PAGE_SIZE;
use crate::object::ranges::{get_length, normalize_ranges, split_at_multiples, sum_lengths};

/// The exchange rate of a cold query's two budgets: 1.5 MB and 16 GETs at 50,000 rows.
const REQUEST_COST_BYTES: u64 = 100_000;
/// In a large round a request costs this fraction of the needed bytes, up to a limit, unless its
/// ranges are so scattered that the gaps would exceed those bytes.
const REQUEST_COST_DIVISOR: u64 = 32;
const REQUEST_COST_BYTES_MAX: u64 = 800_000;
/// The greatest cost of a request on a busy node, at an object's first use and at a later one.
const FIRST_USE_COST_BYTES: u64 = 160_000;
const REUSE_COST_BYTES: u64 = 350_000;
/// The longest GET at those costs.
const BUSY_READ_LENGTH: u64 = 384 * PAGE_SIZE;
/// A query that waits for more of a busy node's link sets the tail latency: 20 ms at 200 MB/s.
const BUSY_QUERY_BYTES_MAX: u64 = 4_000_000;
/// The least cost of a request there. It is this fraction of a larger round, which bounds its requests.
const BUSY_COST_BYTES_MIN: u64 = 40_000;
const BUSY_COST_DIVISOR: u64 = 200;
/// The least cost of a request while requests delay a round more than bytes do.
const LIMITED_COST_BYTES_MIN: u64 = 3_000_000;
/// A further GET is worth it if it shortens the longest one by this, which is 4 ms at 90 MB/s. The
/// best length is then the geometric mean of this and the round's bytes.
const SPLIT_GAIN_BYTES: u64 = 340_000;
const SPLIT_LENGTH_MIN: u64 = 1 << 20;
/// A load or a throttled round reads this much of a member with one GET, which takes 47 ms more
/// than a short one.
const MEMBER_READ_LENGTH: u64 = 4 << 20;
/// The length of a unit: 15 ms at 90 MB/s.
const FOREGROUND_READ_LENGTH: u64 = 330 * PAGE_SIZE;
/// Transfer takes about as long as the first byte.
pub(super) const READ_LENGTH_MAX: u64 = 8 << 20;
/// Bounds the planning time. Ranges are joined into extents of at most this many GETs.
const EXTENT_REQUEST_COUNT_MAX: u64 = 8;
/// An object is read in units if it has at most this many, which a link of 10 Gbit/s carries in
/// 300 ms, and once it has this many GETs pending: those of about 300 queries a second.
const UNIT_COUNT_MAX: u64 = 256;

/// Returns the length of a load's reads. Under throttling, a GET is worth a longer wait.
pub(super) fn select_chunk_length(object: &Object, is_request_limited: bool) -> u64 {
    match (is_request_limited, object.stripe_length) {
        (true, _) => 2 * READ_LENGTH_MAX,
        (false, None) => READ_LENGTH_MAX,
        (false, Some(length)) => length.clamp(MEMBER_READ_LENGTH, READ_LENGTH_MAX),
    }
}

/// The ranges of one GET: a single one, or parts of consecutive stripes of one member.
pub(super) type ReadRanges = Vec<Range<u64>>;

/// The state of a busy node that determines the cost of a request.
#[derive(Clone, Copy)]
pub(super) struct BusyRound {
    /// The bytes of the query's earlier rounds, and of the link's backlog.
    pub(super) preceding_bytes: u64,
    pub(super) is_object_reused: bool,
}

/// Returns the GETs of a round that reads no units. `request_cost` is that of a saturated partition.
pub(super) fn plan_round(
    object: &Object,
    ranges: &[Range<u64>],
    is_request_limited: bool,
    request_cost: Option<u64>,
    busy_round: Option<BusyRound>,
) -> Vec<ReadRanges> {
    let stripe_length = object.stripe_length.unwrap_or(u64::MAX);
    if is_request_limited && stripe_length < READ_LENGTH_MAX {
        return UnitGrid::new(object, MEMBER_READ_LENGTH).plan_reads(ranges);
    }
    let Some(request_cost) = request_cost else {
        let reads = match busy_round {
            Some(round) => plan_busy_reads(ranges, round),
            None => plan_foreground_reads(ranges),
        };
        return reads.into_iter().map(|range| vec![range]).collect();
    };
    let cost_min = if is_request_limited { LIMITED_COST_BYTES_MIN } else { REQUEST_COST_BYTES };
    let request_cost = request_cost.clamp(cost_min, READ_LENGTH_MAX);
    let max_length = request_cost.max(2 * SPLIT_LENGTH_MIN).next_multiple_of(PAGE_SIZE);
    // A gap across the end of a stripe saves no request.
    let split = |range: &Range<u64>| split_at_multiples(range.clone(), stripe_length);
    let parts = Vec::from_iter(ranges.iter().flat_map(split));
    let stripes = parts.chunk_by(|a, b| a.start / stripe_length == b.start / stripe_length);
    let reads = stripes.flat_map(|parts| CostModel { max_length, request_cost }.plan_reads(parts));
    reads.map(|range| vec![range]).collect()
}

/// Returns the GETs of a round that a client waits for. `ranges` are as in [`CostModel::plan_reads`].
fn plan_foreground_reads(ranges: &[Range<u64>]) -> Vec<Range<u64>> {
    let needed_bytes = sum_lengths(ranges);
    let plan_with_cost = |cost| CostModel::for_round(needed_bytes, cost).plan_reads(ranges);
    let large_round_cost = (needed_bytes / REQUEST_COST_DIVISOR).min(REQUEST_COST_BYTES_MAX);
    (large_round_cost > REQUEST_COST_BYTES)
        .then(|| plan_with_cost(large_round_cost))
        .filter(|reads| sum_lengths(reads) <= 2 * needed_bytes)
        .unwrap_or_else(|| plan_with_cost(REQUEST_COST_BYTES))
}

/// Like [`plan_foreground_reads`], on a busy node.
fn plan_busy_reads(ranges: &[Range<u64>], round: BusyRound) -> Vec<Range<u64>> {
    let needed_bytes = sum_lengths(ranges);
    let bytes_max = BUSY_QUERY_BYTES_MAX.saturating_sub(round.preceding_bytes);
    let cost_min =
        (needed_bytes / BUSY_COST_DIVISOR).clamp(BUSY_COST_BYTES_MIN, REQUEST_COST_BYTES_MAX);
    let mut cost = match (needed_bytes < bytes_max, round.is_object_reused) {
        (false, _) => cost_min,
        (true, false) => FIRST_USE_COST_BYTES,
        (true, true) => REUSE_COST_BYTES,
    };
    loop {
        let mut model = CostModel::for_round(needed_bytes, cost);
        if cost >= FIRST_USE_COST_BYTES {
            model.max_length = model.max_length.max(BUSY_READ_LENGTH);
        }
        let mut reads = model.plan_reads(ranges);
        if cost == cost_min || sum_lengths(&reads) <= bytes_max {
            // A paced round ends sooner if its last GET is short.
            reads.sort_by_key(|range| Reverse(get_length(range)));
            return reads;
        }
        cost = cost_min.max(cost * 2 / 3);
    }
}

/// The parameters of a plan.
#[derive(Clone, Copy, Debug)]
pub(super) struct CostModel {
    /// The longest GET. A multiple of the page size.
    max_length: u64,
    /// The number of unneeded bytes that are worth reading to save one GET.
    request_cost: u64,
}

impl CostModel {
    pub(super) const BULK: Self =
        Self { max_length: READ_LENGTH_MAX, request_cost: READ_LENGTH_MAX / 4 };

    /// Returns the model of a foreground round of `needed_bytes`.
    fn for_round(needed_bytes: u64, request_cost: u64) -> Self {
        let length = (needed_bytes * SPLIT_GAIN_BYTES).isqrt().max(request_cost * 3 / 2);
        let length = length.clamp(SPLIT_LENGTH_MIN, READ_LENGTH_MAX);
        Self { max_length: length.next_multiple_of(PAGE_SIZE), request_cost }
    }

    /// Returns GETs that cover `ranges`, which are sorted, disjoint and page-aligned.
    pub(super) fn plan_reads(self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        // `best[n]` is the least cost of the first `n` ranges, and the first range of its last extent.
        let mut best = vec![(0, 0)];
        for (last, range) in ranges.iter().enumerate() {
            let length_max = get_length(range).max(EXTENT_REQUEST_COUNT_MAX * self.max_length);
            let extents = (0..=last).rev().map(|first| (range.end - ranges[first].start, first));
            let cheapest = extents
                .take_while(|&(length, _)| length <= length_max)
                .map(|(length, first)| (best[first].0 + self.compute_cost(length), first))
                .min();
            best.extend(cheapest);
        }
        let mut extents = Vec::new();
        let mut remaining_count = ranges.len();
        while remaining_count > 0 {
            let (_, first) = best[remaining_count];
            extents.push(ranges[first].start..ranges[remaining_count - 1].end);
            remaining_count = first;
        }
        extents.iter().rev().flat_map(|extent| self.split_evenly(extent)).collect()
    }

    /// Returns the cost of reading an extent of `length` bytes.
    fn compute_cost(self, length: u64) -> u64 {
        length + self.request_cost * length.div_ceil(self.max_length)
    }

    fn split_evenly(self, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let part_count = get_length(range).div_ceil(self.max_length);
        let part_length = get_length(range).div_ceil(part_count).next_multiple_of(PAGE_SIZE);
        let starts = range.clone().step_by(part_length as usize);
        starts.map(move |start| start..range.end.min(start + part_length))
    }
}

/// Divides an object into units of one GET. Rounds that read whole units share all their GETs, so
/// the object costs one request a unit at any query rate.
/// A unit of a striped object consists of every [`MEMBER_COUNT`]th stripe.
#[derive(Clone, Copy)]
pub(super) struct UnitGrid {
    /// At most the length of a unit.
    stripe_length: u64,
    stripes_per_unit: u64,
    object_length: u64,
}

impl UnitGrid {
    fn new(object: &Object, unit_length: u64) -> Self {
        let stripe_length =
            object.stripe_length.map_or(unit_length, |length| length.min(unit_length));
        let (stripes_per_unit, object_length) = (unit_length / stripe_length, object.get_length());
        Self { stripe_length, stripes_per_unit, object_length }
    }

    /// Returns a grid if all its units take fewer requests than ranges would. Only the units of a
    /// round that `is_retained` are read once, so no others sustain themselves.
    pub(super) fn select(
        object: &Object,
        pending: &mut PendingReads,
        is_request_limited: bool,
        is_retained: bool,
        has_slow_bodies: bool,
    ) -> Option<Self> {
        let unit_length = if is_request_limited {
            select_chunk_length(object, true)
        } else {
            FOREGROUND_READ_LENGTH
        };
        let object_length = object.get_length();
        let unit_count = object_length.div_ceil(unit_length);
        let pending_count = pending.count_reads(..ReadKind::Load) as u64;
        let has_unit_reads = pending.count_reads(ReadKind::Unit..=ReadKind::Unit) > 0;
        let is_popular = match is_request_limited {
            // The pending GETs are of one round, and as many follow.
            true => is_retained || 2 * pending_count >= unit_count,
            false if is_retained => {
                has_unit_reads || pending.has_frequent_rounds() || pending_count >= UNIT_COUNT_MAX
            }
            false => !has_slow_bodies && pending_count >= UNIT_COUNT_MAX,
        };
        (object_length <= FOREGROUND_READ_LENGTH || (is_popular && unit_count <= UNIT_COUNT_MAX))
            .then(|| Self::new(object, unit_length))
    }

    /// Returns the union of the units that overlap `ranges`.
    pub(super) fn align_ranges(self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let unit_span = self.stripes_per_unit * self.get_stride();
        let list_unit =
            |start: u64| self.list_stripes(start..self.object_length.min(start + unit_span));
        normalize_ranges(self.find_spans(ranges).into_keys().flat_map(list_unit).collect())
    }

    /// Returns one GET for each unit that overlaps `ranges`, which are sorted and disjoint.
    pub(super) fn plan_reads(self, ranges: &[Range<u64>]) -> Vec<ReadRanges> {
        self.find_spans(ranges).into_values().map(|span| self.list_stripes(span)).collect()
    }

    /// Returns the distance between two stripes of a unit.
    fn get_stride(self) -> u64 {
        self.stripe_length * MEMBER_COUNT as u64
    }

    /// Maps the start of each unit that the sorted `ranges` overlap to their span in it.
    fn find_spans(self, ranges: &[Range<u64>]) -> BTreeMap<u64, Range<u64>> {
        let split = |range: &Range<u64>| split_at_multiples(range.clone(), self.stripe_length);
        let (stride, mut spans) = (self.get_stride(), BTreeMap::new());
        for part in ranges.iter().flat_map(split) {
            let stripe_start = part.start - part.start % self.stripe_length;
            let unit_start = stripe_start - part.start / stride % self.stripes_per_unit * stride;
            spans.entry(unit_start).or_insert(part.clone()).end = part.end;
        }
        spans
    }

    /// Returns the parts of `span` that are in the same member as its start.
    fn list_stripes(self, span: Range<u64>) -> ReadRanges {
        split_at_multiples(span, self.stripe_length).step_by(MEMBER_COUNT).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::object::ranges::normalize_ranges;

    fn generate_ranges(max_pages: u64) -> impl Strategy<Value = Vec<Range<u64>>> {
        let range = (0..200u64, 1..=max_pages)
            .prop_map(|(start, length)| start * PAGE_SIZE..(start + length) * PAGE_SIZE);
        prop::collection::vec(range, 1..10).prop_map(normalize_ranges)
    }

    const MODEL: CostModel = CostModel { max_length: 40 * PAGE_SIZE, request_cost: 15 * PAGE_SIZE };

    fn compute_cost(reads: &[Range<u64>]) -> u64 {
        reads.iter().map(|read| MODEL.compute_cost(get_length(read))).sum()
    }

    /// Tries every subset of the gaps.
    fn find_least_cost(ranges: &[Range<u64>]) -> u64 {
        let build_reads = |merged_gaps: u32| {
            let gaps =
                ranges.windows(2).enumerate().filter(|(index, _)| merged_gaps >> index & 1 == 1);
            let gaps = gaps.map(|(_, pair)| pair[0].end..pair[1].start);
            normalize_ranges(ranges.iter().cloned().chain(gaps).collect())
        };
        let plans = (0..1 << (ranges.len() - 1)).map(build_reads);
        plans.map(|reads| compute_cost(&reads)).min().unwrap()
    }

    #[test]
    fn gaps_are_read_only_in_proportion_to_the_round() {
        let count_requests = |range_count: u64, page_count: u64| {
            let starts = (0..range_count).map(|index| index * (page_count + 30) * PAGE_SIZE);
            let ranges = Vec::from_iter(starts.map(|start| start..start + page_count * PAGE_SIZE));
            plan_foreground_reads(&ranges).len()
        };
        assert_eq!(count_requests(40, 18), 40);
        assert!(count_requests(40, 36) <= 10);
        assert_eq!(count_requests(2000, 4), 2000);
    }

    proptest! {
        #[test]
        fn plan_has_the_least_cost(ranges in generate_ranges(4)) {
            prop_assert_eq!(compute_cost(&MODEL.plan_reads(&ranges)), find_least_cost(&ranges));
        }

        #[test]
        fn plan_covers_the_ranges_with_bounded_reads(ranges in generate_ranges(150)) {
            let reads = MODEL.plan_reads(&ranges);
            prop_assert!(reads.iter().all(|read| get_length(read) <= MODEL.max_length));
            prop_assert!(reads.iter().all(|read| read.start % PAGE_SIZE == 0));
            let union = normalize_ranges([reads.clone(), ranges].concat());
            prop_assert_eq!(union, normalize_ranges(reads));
        }
    }
}
