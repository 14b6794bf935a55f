//! Chooses the segments to merge. Every function is pure, and an empty result means no merge.
//!
//! | Trigger | Action |
//! |---|---|
//! | More than 4 segments in the tail | The commit merges the smallest |
//! | Tail above 512 KiB, or 256 KiB in an editing session of a namespace above 4 MiB | A background task flushes it to an object; above 1 MiB the commit does |
//! | 4 objects of similar size, or 30% of an object deleted | A background task merges them |
//! | The latest write added an object | Merges wait for more inputs: 45% of the limit that larger objects leave, or 80% if they are short and at most 2 writes overlap |
//! | The same, and the objects exceed one segment | The largest merge into a full segment |
//! | A load with `disable_backpressure` | Its merges are provisional, unless their output is full. Any other write, or none, makes those outdated |
//! | A merge above 256 MiB | It takes only the largest objects, and the others keep merging |
//! | The object limit: 12 up to 50,000 rows, 20 at 1M, 31 at 10M; four times that with `disable_backpressure` | Writers that would add one wait, then get 429 |
//! | 5 s without writes; after a bulk load without pauses, 1 s up to 2 GB | Settle: each object is ten times the smaller ones together, at most one but the largest is under 16 MiB, and at most 8% are deleted |
//! | A [full](super::size_bound) segment | It is outside the tiers and the limit, and is rewritten alone for its deletions or indexes |
//! | The scratch disk has failed | Objects above half of what merges in memory are outside the active tiers and the limit |
//! | 120 s without writes, in a namespace under 32 MiB | Merge everything and drop expired receipts, if that saves 3% |

use std::borrow::Borrow;
use std::collections::BTreeSet;

use coldtier_index::model::Schema;

use super::job::BuildOccasion;
use super::size_bound::SizeBound;
use crate::EngineConfig;
use crate::head::{Contents, Head, HeadSegment};
use crate::namespace::activity::{WriteKind, WriteLoad};

/// Each segment of the tail costs a query a few microseconds.
const TAIL_SEGMENT_COUNT_MAX: usize = 4;

/// The fewest objects of similar size that are merged.
const TIER_SEGMENT_COUNT_MIN: usize = 4;

/// The factor by which a merge must exceed its largest input, which bounds the rewrites of a row
/// by the logarithm of the namespace's size.
const GROWTH_FACTOR_MIN: f64 = 2.0;

/// During a bulk load, a merge waits for this share of the object limit that larger objects leave.
/// The rest takes the writes that arrive while it runs.
const LOADING_FAN_IN_SHARE: f64 = 0.45;

/// Few writes of a load with at most this concurrency arrive during a short merge, which therefore
/// waits for a larger share. See `journal/ingest-with-routing.md`.
const SERIAL_LOAD_CONCURRENCY_MAX: u64 = 2;
const SERIAL_LOAD_FAN_IN_SHARE: f64 = 0.8;

/// Above this row count, the object limit grows with this power of it. A cold query's request
/// budget grows faster.
const LIMIT_BASE_ROW_COUNT: f64 = 50_000.0;
const LIMIT_EXPONENT: f64 = 0.18;

/// `disable_backpressure` multiplies the object limit by this, which still bounds the head.
const DISABLED_BACKPRESSURE_FACTOR: usize = 4;

/// A flush absorbs objects up to this multiple of the largest tail, and so stays quick.
const FLUSH_SIZE_FACTOR_MAX: u64 = 4;

/// A merge above this multiple of `tail_bytes` may take longer than a write can wait for it. See
/// `journal/bulk-ingest.md`.
const LONG_MERGE_SIZE_FACTOR: u64 = 512;

/// The share of deleted bytes that causes a rewrite during writes, and when idle. The second one
/// bounds the stored bytes of an idle namespace.
const ACTIVE_DELETED_RATIO_MAX: f64 = 0.3;
const IDLE_DELETED_RATIO_MAX: f64 = 0.08;

/// An idle namespace rewrites an object once the smaller segments reach this share of it.
const SMALLER_SEGMENTS_RATIO_MAX: f64 = 0.1;

/// Below this size, rewriting an object costs less than the requests that a further one adds to
/// cold queries.
const IDLE_TIER_BYTES_MIN: u64 = 16 << 20;

type Segments<'a> = Vec<&'a HeadSegment>;

/// Selects the inline segments that a commit merges before its swap.
pub(crate) fn select_tail_inputs<'a>(
    contents: &'a Contents,
    compacting_ids: &BTreeSet<u128>,
    config: &EngineConfig,
) -> Segments<'a> {
    let (mut tail, _) = partition_available(contents, compacting_ids, config);
    let is_overfull = count_stored_bytes(&tail) > config.tail_bytes
        && contents.count_tail_bytes() > 2 * config.tail_bytes;
    if is_overfull || needs_rewrite(&tail, &contents.schema, IDLE_DELETED_RATIO_MAX) {
        return tail;
    }
    let input_count = match tail.len().checked_sub(TAIL_SEGMENT_COUNT_MAX + 1) {
        Some(excess_count) => count_tier(&tail, |_| GROWTH_FACTOR_MIN).max(excess_count + 2),
        None => 0,
    };
    tail.truncate(input_count);
    tail
}

/// Returns the object count at which a write that adds an object must wait.
pub(crate) fn compute_object_limit(
    contents: &Contents,
    write_kind: WriteKind,
    config: &EngineConfig,
) -> usize {
    let size_factor = (contents.count_rows() as f64 / LIMIT_BASE_ROW_COUNT).max(1.0);
    let limit = (config.segment_count_max as f64 * size_factor.powf(LIMIT_EXPONENT)) as usize;
    if write_kind == WriteKind::Unthrottled { limit * DISABLED_BACKPRESSURE_FACTOR } else { limit }
}

/// Returns the number of objects that count against [`compute_object_limit`].
pub(crate) fn count_limited_objects(
    contents: &Contents,
    merge_bytes_max: Option<u64>,
    config: &EngineConfig,
) -> usize {
    let bound = SizeBound::new(config);
    let objects = contents.segments.iter().filter(|s| !s.is_inline() && !bound.is_full(s));
    objects.filter(|object| is_mergeable(object, merge_bytes_max)).count()
}

/// Reports whether `object` fits `merge_bytes_max` together with any other for which this holds.
fn is_mergeable(object: &HeadSegment, merge_bytes_max: Option<u64>) -> bool {
    merge_bytes_max.is_none_or(|bytes_max| object.estimate_live_bytes() <= bytes_max / 2)
}

/// Reports whether the deleted rows of `object` justify its rewrite, if it can be merged with no other.
pub(crate) fn has_many_deleted_rows(object: &HeadSegment) -> bool {
    object.estimate_deleted_bytes() as f64
        > IDLE_DELETED_RATIO_MAX * object.get_stored_bytes() as f64
}

/// Returns the occasion of the merges that [`select_active_inputs`] selects. A small namespace keeps its
/// whole tail, which saves its cold queries a round or much of their requests.
pub(crate) fn select_occasion(
    contents: &Contents,
    load: WriteLoad,
    config: &EngineConfig,
) -> BuildOccasion {
    let is_large =
        || count_live_bytes(&contents.segments) > 2 * FLUSH_SIZE_FACTOR_MAX * config.tail_bytes;
    match load.kind {
        WriteKind::Unthrottled => BuildOccasion::UnthrottledLoad,
        WriteKind::Edit if load.is_session && is_large() => BuildOccasion::EditingSession,
        _ => BuildOccasion::Ordinary,
    }
}

/// Selects the inputs of a background compaction while the namespace takes writes.
/// Other nodes merge `delegated_ids`, which are among `compacting_ids`.
pub(crate) fn select_active_inputs<'a>(
    contents: &'a Contents,
    compacting_ids: &BTreeSet<u128>,
    delegated_ids: &BTreeSet<u128>,
    load: WriteLoad,
    config: &EngineConfig,
) -> Segments<'a> {
    let inputs = select_tier_inputs(contents, compacting_ids, delegated_ids, load, config);
    if inputs.is_empty() {
        return select_full_input(
            contents,
            compacting_ids,
            delegated_ids,
            ACTIVE_DELETED_RATIO_MAX,
            config,
        );
    }
    SizeBound::new(config).limit_inputs(inputs)
}

/// Selects a full segment that needs a rewrite, unless this node is rewriting another one.
fn select_full_input<'a>(
    contents: &'a Contents,
    compacting_ids: &BTreeSet<u128>,
    delegated_ids: &BTreeSet<u128>,
    deleted_ratio_max: f64,
    config: &EngineConfig,
) -> Segments<'a> {
    let bound = SizeBound::new(config);
    let mut full_segments = contents
        .segments
        .iter()
        .filter(|segment| bound.is_full(segment) && !delegated_ids.contains(&segment.id));
    if full_segments.clone().any(|segment| compacting_ids.contains(&segment.id)) {
        return Vec::new();
    }
    Vec::from_iter(full_segments.find(|segment| {
        bound.is_oversized(segment)
            || segment.live.segment.is_provisional()
            || needs_rewrite(&[segment], &contents.schema, deleted_ratio_max)
    }))
}

fn select_tier_inputs<'a>(
    contents: &'a Contents,
    compacting_ids: &BTreeSet<u128>,
    delegated_ids: &BTreeSet<u128>,
    load: WriteLoad,
    config: &EngineConfig,
) -> Segments<'a> {
    let (mut tail, mut objects) = partition_available(contents, compacting_ids, config);
    objects.retain(|object| {
        is_mergeable(object, load.merge_bytes_max)
            || needs_rewrite(&[object], &contents.schema, ACTIVE_DELETED_RATIO_MAX)
    });
    let (write_kind, occasion) = (load.kind, select_occasion(contents, load, config));
    let tail_bytes_max = occasion.get_tail_bytes(config);
    let is_absorbed = |object: &HeadSegment| {
        object.estimate_live_bytes() <= FLUSH_SIZE_FACTOR_MAX * tail_bytes_max
    };
    if count_stored_bytes(&tail) > tail_bytes_max {
        tail.extend(objects.first().filter(|object| is_absorbed(object)));
        return tail;
    }
    let short_merge_bytes_max = LONG_MERGE_SIZE_FACTOR * config.tail_bytes;
    let is_long_merge = |inputs: &[&HeadSegment]| count_live_bytes(inputs) > short_merge_bytes_max;
    let compacting = contents
        .segments
        .iter()
        .filter(|s| compacting_ids.contains(&s.id) && !delegated_ids.contains(&s.id));
    let has_long_merge = is_long_merge(&compacting.collect::<Segments>());
    if write_kind != WriteKind::Edit
        && !has_long_merge
        && SizeBound::new(config).count_outputs(&objects) > 1
    {
        return objects;
    }
    // A second long merge on this node would only queue, with inputs that count against the limit.
    while has_long_merge && is_long_merge(&objects) {
        objects.pop();
    }
    let object_limit = compute_object_limit(contents, write_kind, config);
    let compute_fan_in = |input: &HeadSegment| {
        let is_larger = |other: &&HeadSegment| {
            other.estimate_live_bytes() > 2 * input.estimate_live_bytes()
                && !SizeBound::new(config).is_full(other)
                && is_mergeable(other, load.merge_bytes_max)
        };
        let larger_count = contents.segments.iter().filter(is_larger).count();
        let room = object_limit.saturating_sub(larger_count) as u64;
        let is_lazy = load.concurrency <= SERIAL_LOAD_CONCURRENCY_MAX
            && room * input.estimate_live_bytes() <= short_merge_bytes_max;
        room as f64 * if is_lazy { SERIAL_LOAD_FAN_IN_SHARE } else { LOADING_FAN_IN_SHARE }
    };
    let count_long_inputs = |fan_in: f64| TIER_SEGMENT_COUNT_MIN.max(fan_in as usize);
    let is_blocked = has_long_merge
        && compacting_ids.len() <= count_long_inputs(LOADING_FAN_IN_SHARE * object_limit as f64)
        && count_limited_objects(contents, load.merge_bytes_max, config) >= object_limit;
    let doubling_count = count_tier(&objects, |_| GROWTH_FACTOR_MIN);
    let (tier_count, uneven_count_max) = if write_kind == WriteKind::Edit {
        (doubling_count, config.segment_count_max / 2)
    } else {
        (
            count_tier(&objects, |input| compute_fan_in(input).max(GROWTH_FACTOR_MIN)),
            object_limit * 3 / 4,
        )
    };
    let is_outdated = |object: &HeadSegment| {
        // The next flush of a session drops the deleted rows without a further PUT.
        let awaits_flush = occasion == BuildOccasion::EditingSession
            && object.id == objects[0].id
            && is_absorbed(object);
        let deleted_ratio_max = if awaits_flush { 1.0 } else { ACTIVE_DELETED_RATIO_MAX };
        needs_rewrite(&[object], &contents.schema, deleted_ratio_max)
            || object.live.segment.is_provisional() && write_kind != WriteKind::Unthrottled
    };
    let input_count = if let Some(index) = objects.iter().copied().position(is_outdated) {
        index + 1
    } else if tier_count >= TIER_SEGMENT_COUNT_MIN {
        tier_count
    } else if is_blocked {
        doubling_count
    } else if compacting_ids.is_empty() && objects.len() > uneven_count_max.max(1) {
        // The sizes are too uneven for a tier, but the count must stay clear of its limit.
        doubling_count.max(2)
    } else {
        0
    };
    objects.truncate(input_count);
    if is_long_merge(&objects) {
        // The other objects keep merging meanwhile, which makes room for writes.
        let kept_count = count_long_inputs(compute_fan_in(objects[input_count - 1]));
        objects.drain(..input_count.saturating_sub(kept_count));
    }
    objects
}

/// Reports whether a branch keeps sharing its segments until its first write, which needs room.
pub(crate) fn is_compaction_deferred(contents: &Contents, config: &EngineConfig) -> bool {
    contents.is_unchanged_branch()
        && count_limited_objects(contents, None, config)
            < compute_object_limit(contents, WriteKind::Edit, config)
}

/// Selects the inputs of the next merge that a namespace without writes needs.
pub(crate) fn select_idle_inputs<'a>(
    contents: &'a Contents,
    config: &EngineConfig,
) -> Segments<'a> {
    select_idle_inputs_except(contents, &BTreeSet::new(), config)
}

/// Like [`select_idle_inputs`], without the segments `compacting_ids`.
pub(crate) fn select_idle_inputs_except<'a>(
    contents: &'a Contents,
    compacting_ids: &BTreeSet<u128>,
    config: &EngineConfig,
) -> Segments<'a> {
    if is_compaction_deferred(contents, config) {
        return Vec::new();
    }
    let (mut inputs, objects) = partition_available(contents, compacting_ids, config);
    // A commit rebuilds the tail, unless a merge had reserved it.
    let needs_tail_merge = count_stored_bytes(&inputs) > config.tail_bytes
        || inputs.iter().any(|input| !input.live.segment.is_built_for(&contents.schema));
    let absorbs_smaller_segments = |&index: &usize| {
        let (object, is_largest) = (objects[index], index == objects.len() - 1);
        let smaller_bytes = count_live_bytes(&inputs) + count_live_bytes(&objects[..index]);
        let is_small = !is_largest && object.estimate_live_bytes() < IDLE_TIER_BYTES_MIN;
        needs_rewrite(&[object], &contents.schema, IDLE_DELETED_RATIO_MAX)
            || object.live.segment.is_provisional()
            || is_small && (index > 0 || needs_tail_merge)
            || index > 0
                && smaller_bytes as f64
                    > SMALLER_SEGMENTS_RATIO_MAX * object.estimate_live_bytes() as f64
    };
    match (0..objects.len()).rfind(absorbs_smaller_segments) {
        Some(index) => inputs.extend(&objects[..=index]),
        None if needs_tail_merge => {}
        None => {
            return select_full_input(
                contents,
                compacting_ids,
                &BTreeSet::new(),
                IDLE_DELETED_RATIO_MAX,
                config,
            );
        }
    }
    SizeBound::new(config).limit_inputs(inputs)
}

/// Reports whether `head` needs a merge even if no write follows.
pub(crate) fn needs_idle_compaction(head: &Head, config: &EngineConfig) -> bool {
    head.contents.as_ref().is_some_and(|contents| !select_idle_inputs(contents, config).is_empty())
}

/// Returns the inline segments and the objects that are not full and that no compaction reads,
/// smallest first.
fn partition_available<'a>(
    contents: &'a Contents,
    compacting_ids: &BTreeSet<u128>,
    config: &EngineConfig,
) -> (Segments<'a>, Segments<'a>) {
    let bound = SizeBound::new(config);
    let is_available = |s: &&HeadSegment| !compacting_ids.contains(&s.id) && !bound.is_full(s);
    let mut segments: Segments = contents.segments.iter().filter(is_available).collect();
    segments.sort_by_key(|segment| segment.estimate_live_bytes());
    segments.into_iter().partition(|segment| segment.is_inline())
}

/// Returns the length of the longest prefix of `sorted` whose merge exceeds its largest input by
/// that input's growth factor.
fn count_tier(sorted: &[&HeadSegment], get_growth_factor: impl Fn(&HeadSegment) -> f64) -> usize {
    let is_tier = |&count: &usize| {
        let largest = sorted[count - 1];
        get_growth_factor(largest) * largest.estimate_live_bytes() as f64
            <= count_live_bytes(&sorted[..count]) as f64
    };
    (2..=sorted.len()).rfind(is_tier).unwrap_or(0)
}

fn needs_rewrite(segments: &[&HeadSegment], schema: &Schema, deleted_ratio_max: f64) -> bool {
    let deleted_bytes: u64 = segments.iter().map(|segment| segment.estimate_deleted_bytes()).sum();
    deleted_bytes as f64 > deleted_ratio_max * count_stored_bytes(segments) as f64
        || segments.iter().any(|segment| !segment.live.segment.is_built_for(schema))
}

fn count_stored_bytes(segments: &[&HeadSegment]) -> u64 {
    segments.iter().map(|segment| segment.get_stored_bytes()).sum()
}

pub(crate) fn count_live_bytes(segments: &[impl Borrow<HeadSegment>]) -> u64 {
    segments.iter().map(|segment| segment.borrow().estimate_live_bytes()).sum()
}
