//! Loads whole objects with the capacity that foreground reads leave.
//!
//! One task takes chunks from the queued object that saves the most misses per byte, whenever the
//! bulk windows have room. It skips cached ranges, so a load that failed or was displaced resumes
//! where it stopped. The measurements are in `journal/read-path.md`.
//!
//! One loader reads whole segments, indexes first, in order of recent uses per byte. A use is a
//! query or a write, and counts for about two minutes. Up to eight parallel queries count as one.
//!
//! | Case | The segment is loaded |
//! |---|---|
//! | The node is idle | After the first use on its owner |
//! | The node is *busy*: six or more namespaces read from the store within 0.5 s | After one further use for each 24 MB, and at most 16. On a limited link, after at least two |
//! | `hint_cache_warm`, a handover or a new replica | Always |
//!
//! While its bucket is contended, the load of a busy node pauses once it has read as many bytes as
//! the recent uses would have, unless it is in the last row.
//!
//! A handover also copies segments from the disk to free memory, for up to 3 s in each pass, so a
//! restarted node does not serve a hot namespace from its disk.
//!
//! Loaded segments may fill seven eighths of the disk cache, or three quarters of the memory. Other data
//! does not overwrite them while they are in use. When that space is full, a segment displaces only
//! those with under half of its uses per byte, or else it is not loaded. So a namespace that was
//! used once never displaces a busy one. For 60 s after a write to the disk has failed, only what
//! fits the memory cache is loaded.

mod demand;
mod residents;
mod succession;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_runtime::{BlockingClass, Instant, TaskClass};
use futures::future::{FutureExt, RemoteHandle};
use parking_lot::Mutex;

pub(super) use self::demand::Demand;
pub(super) use self::residents::ResidentSet;
use super::object::FillToken;
use super::planner::{ReadRanges, select_chunk_length};
use super::shared_read::{Fill, ReadKind};
use super::{BlockCache, CacheMetrics, CachedObject, Tiers};
use crate::object::pages::{BLOCK_SIZE, align_range};
use crate::object::ranges::{get_length, normalize_ranges, sum_lengths};
use crate::scheduler::Permit;
use crate::{RequestClass, RequestContext, StorageError};

/// Bounds the work of one pass over the queue. A load of lower priority is dropped.
const QUEUE_LENGTH_MAX: usize = 1024;
/// The time between passes, a twentieth of a read's. A speculative load also waits for a whole
/// interval without a foreground read of its object, and so follows the query's last round.
const PASS_INTERVAL: Duration = Duration::from_millis(10);
/// A cancelled chunk wastes its bytes and its connection, so one halving of a window cancels none.
const UTILIZATION_MAX: f64 = 2.0;
/// Under throttling a load takes no more requests than two cold queries, but those read it outside
/// the bulk window. So the cost of its bytes is proportional to the pending foreground bytes, and
/// is the usual cost at this many.
const NOMINAL_PENDING_BYTES: f64 = (128 << 20) as f64;
/// Covers every retry of one chunk.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Loader {
    pub(super) residents: Arc<ResidentSet>,
    /// Acquired before every other lock of the cache.
    queue: Mutex<Queue>,
    loaded_bytes: AtomicU64,
}

#[derive(Default)]
struct Queue {
    loads: BTreeMap<u128, Load>,
    has_task: bool,
}

/// When an object is loaded, from the strictest condition to none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LoadPolicy {
    /// Once it has been reused enough for its size, and if it displaces only less used objects.
    OnReuse,
    /// Also at its first use, unless the node is busy.
    Speculative,
    /// Always. If it cannot displace other objects, it is cached only until it is overwritten.
    Unconditional,
}

/// Dropping a load cancels the chunks that no query waits for.
struct Load {
    target: CachedObject,
    token: FillToken,
    policy: LoadPolicy,
    /// Empty once the load is abandoned.
    ranges: Vec<Range<u64>>,
    /// The ranges that are neither requested nor known to be cached, in order.
    remaining: VecDeque<Range<u64>>,
    /// The bytes that precede `remaining`.
    position: u64,
    chunks: Vec<Chunk>,
    has_started: bool,
    /// The key and the length of the chunk that last found the bulk windows full.
    blocked_chunk: Option<(String, u64)>,
}

/// One read. It holds its permits until it is on disk, which bounds its memory.
struct Chunk {
    ranges: ReadRanges,
    permits: [Permit; 2],
    task: RemoteHandle<Result<(), StorageError>>,
}

impl CachedObject {
    /// Records that a query or a write begins to use this object, whether or not it will miss.
    /// `ranges` are loaded in order when `policy` allows, up to the capacity for resident objects.
    pub fn record_use(&self, ranges: &[Range<u64>], policy: LoadPolicy) {
        let mut demand = self.object.demand.lock();
        let now = self.tiers.storage.get_runtime().now();
        let is_counted = demand.record_use(now);
        let is_used_once = policy == LoadPolicy::OnReuse && demand.count_uses(now).round() <= 1.0;
        self.object.is_used_once.store(is_used_once, Ordering::Relaxed);
        if !is_counted && policy != LoadPolicy::Unconditional {
            return;
        }
        let earlier_bytes = sum_lengths(&demand.ranges);
        demand.ranges = self.limit_ranges(ranges);
        let has_grown = earlier_bytes > 0 && sum_lengths(&demand.ranges) > earlier_bytes;
        drop(demand);
        if has_grown && policy != LoadPolicy::Unconditional {
            // It was resident only with the earlier ranges.
            self.tiers.loader.residents.remove_object(self.object.id);
        }
        if policy == LoadPolicy::Unconditional || !self.is_resident() {
            self.queue_load(policy);
        }
    }

    /// Like [`Self::record_use`], and keeps the ranges of the earlier uses.
    pub fn record_partial_use(&self, ranges: &[Range<u64>], policy: LoadPolicy) {
        let mut all_ranges = self.object.demand.lock().ranges.clone();
        for range in ranges {
            if !all_ranges.iter().any(|other| other.start <= range.start && range.end <= other.end)
            {
                all_ranges.push(range.clone());
            }
        }
        self.record_use(&all_ranges, policy);
    }

    /// Precedes the use by a query that may pause between its rounds, and ends within `duration`. A
    /// speculative load that this use starts waits for that long, unless reuse justifies it sooner.
    pub fn defer_load(&self, duration: Duration) {
        if !self.is_resident() && !self.is_prefetching() {
            let now = self.tiers.storage.get_runtime().now();
            self.object.demand.lock().deferred_until = now + duration;
        }
    }

    /// Loads `ranges` unconditionally. See [`Self::record_use`].
    pub fn prefetch(&self, ranges: &[Range<u64>]) {
        self.record_use(ranges, LoadPolicy::Unconditional);
    }

    /// Returns whether a load of this object is queued or running.
    pub fn is_prefetching(&self) -> bool {
        self.tiers.loader.queue.lock().loads.contains_key(&self.object.id)
    }

    /// Records the end of a foreground round that read `byte_count` bytes from the store.
    pub(super) fn record_miss(&self, byte_count: u64) {
        let mut demand = self.object.demand.lock();
        demand.missed_at = self.tiers.storage.get_runtime().now();
        demand.missed_bytes += byte_count;
        let (last_load, missed_bytes) = (demand.last_load.clone(), demand.missed_bytes);
        drop(demand);
        let is_resident = self.is_resident();
        // Memory evicts the unused blocks of a resident. To load them again at each miss would evict
        // those of the next one, without end. So that waits until the misses have cost as much.
        if let Some((ranges, _)) = last_load
            && is_resident
            && self.tiers.has_residents_in_memory()
            && (missed_bytes + 1..sum_lengths(&ranges) / 4 * 3)
                .contains(&self.count_missing_bytes(&normalize_ranges(ranges)))
        {
            return;
        }
        let mut demand = self.object.demand.lock();
        (demand.last_load, demand.missed_bytes) = (None, 0);
        drop(demand);
        if is_resident {
            self.queue_load(LoadPolicy::Speculative);
        }
    }

    /// Returns whether the object has had a recent use before the current one.
    pub(super) fn is_reused(&self) -> bool {
        self.object.demand.lock().count_uses(self.tiers.storage.get_runtime().now()).round() > 1.0
    }

    pub(super) fn is_resident(&self) -> bool {
        self.tiers.loader.residents.contains_object(self.object.id)
    }

    /// Returns whether the object is resident, and its load covers a part of each of `ranges`.
    pub(super) fn are_ranges_retained(&self, ranges: &[Range<u64>]) -> bool {
        let (residents, now) =
            (&self.tiers.loader.residents, self.tiers.storage.get_runtime().now());
        ranges.iter().all(|range| residents.is_retained(self.object.id, range, now))
    }

    fn try_make_resident(&self, now: Instant) -> bool {
        let capacity = self.tiers.get_resident_capacity();
        self.tiers.loader.residents.try_insert_object(&self.object, capacity, now)
    }

    /// Returns the pages of the first of `ranges` that fit the cache.
    fn limit_ranges(&self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let (length, mut free_bytes) =
            (self.object.get_length(), self.tiers.get_resident_capacity());
        let limit_range = |range: &Range<u64>| {
            let end = range.end.min(length).min(range.start + free_bytes);
            free_bytes -= end.saturating_sub(range.start);
            (range.start < end).then(|| align_range(&(range.start..end), length))
        };
        ranges.iter().filter_map(limit_range).collect()
    }

    fn is_load_allowed(&self, policy: LoadPolicy, now: Instant) -> bool {
        let scheduler = self.tiers.storage.get_scheduler();
        let is_throttled = scheduler.is_throttled(&self.object.stored_keys);
        let byte_cost = match is_throttled {
            true => scheduler.count_pending_bytes() as f64 / NOMINAL_PENDING_BYTES,
            false => 1.0,
        };
        let is_paced = scheduler.is_paced();
        policy == LoadPolicy::Unconditional
            || (policy == LoadPolicy::Speculative && !is_throttled && !scheduler.is_busy())
            || self.object.demand.lock().is_load_amortized(byte_cost, is_paced, now)
    }

    fn queue_load(&self, policy: LoadPolicy) {
        let (loader, runtime) = (&self.tiers.loader, self.tiers.storage.get_runtime());
        if !self.is_load_allowed(policy, runtime.now()) {
            return;
        }
        let mut queue = loader.queue.lock();
        if let Some(load) = queue.loads.get_mut(&self.object.id) {
            load.policy = load.policy.max(policy);
            return;
        }
        let ranges = self.object.demand.lock().list_unloaded_ranges(runtime.now());
        let mut load = Load {
            target: self.clone(),
            token: FillToken::new(&self.object),
            policy,
            remaining: ranges.clone().into(),
            ranges,
            position: 0,
            chunks: Vec::new(),
            has_started: false,
            blocked_chunk: None,
        };
        if load.find_next_chunk().is_none() {
            self.try_make_resident(runtime.now());
        } else {
            queue.loads.insert(self.object.id, load);
            if !std::mem::replace(&mut queue.has_task, true) {
                runtime.spawn(runtime.exit_on_panic(run_loader(self.tiers.clone())));
            }
        }
    }
}

impl BlockCache {
    /// Returns whether many namespaces wait for reads of the store, as after a cache loss.
    pub fn is_busy(&self) -> bool {
        self.tiers.storage.get_scheduler().is_busy()
    }
}

/// Advances the loads in order of priority, until none is left.
async fn run_loader(tiers: Arc<Tiers>) {
    let runtime = tiers.storage.get_runtime();
    while tiers.loader.advance_loads(runtime.now()) {
        runtime.sleep(PASS_INTERVAL).await;
    }
}

impl Loader {
    pub(super) fn new(residents: Arc<ResidentSet>) -> Self {
        Self { residents, queue: Mutex::default(), loaded_bytes: AtomicU64::new(0) }
    }

    /// Cancels the load of an object, and lets the disk overwrite it.
    pub(super) fn remove_object(&self, object_id: u128) {
        self.queue.lock().loads.remove(&object_id);
        self.residents.remove_object(object_id);
    }

    /// Sets the loader's fields of `metrics`.
    pub(super) fn add_metrics(&self, metrics: &mut CacheMetrics) {
        metrics.prefetch_bytes = self.loaded_bytes.load(Ordering::Relaxed);
        metrics.active_prefetch_count = self.queue.lock().loads.len() as u64;
    }

    /// Returns whether a load is left.
    fn advance_loads(&self, now: Instant) -> bool {
        let mut queue = self.queue.lock();
        let rank = |load: Load| (load.compute_priority(now), load);
        let mut loads = Vec::from_iter(std::mem::take(&mut queue.loads).into_values().map(rank));
        loads.sort_by(|left, right| right.0.total_cmp(&left.0));
        loads.truncate(QUEUE_LENGTH_MAX);
        loads.iter_mut().for_each(|(_, load)| load.remove_finished_chunks());
        loads.iter_mut().for_each(|(_, load)| load.start_chunks(now));
        for (_, mut load) in loads.into_iter().rev() {
            load.preempt_chunks();
            if !load.remaining.is_empty() || !load.chunks.is_empty() {
                queue.loads.insert(load.target.object.id, load);
            } else if load.token.is_valid() {
                load.target.object.demand.lock().last_load = Some((load.ranges, now));
            }
        }
        queue.has_task = !queue.loads.is_empty();
        queue.has_task
    }
}

impl Load {
    fn compute_priority(&self, now: Instant) -> f64 {
        self.target.object.demand.lock().compute_priority(now)
    }

    /// A failed chunk ends the load. The object's next miss queues it again.
    fn remove_finished_chunks(&mut self) {
        self.chunks.retain_mut(|chunk| {
            let result = (&mut chunk.task).now_or_never();
            if let Some(Err(error)) = &result {
                tracing::debug!(%error, "a cache load failed");
                (self.ranges, self.remaining) = Default::default();
            }
            result.is_none()
        });
    }

    /// Starts as many chunks as the bulk windows allow, or ends a load that is no longer justified.
    fn start_chunks(&mut self, now: Instant) {
        let target = self.target.clone();
        let CachedObject { tiers, object } = &target;
        let scheduler = tiers.storage.get_scheduler();
        // Most queued loads wait in most passes, and finding a chunk searches every tier.
        let policy = self.policy;
        let is_paused = |key: &str, position: u64| {
            policy != LoadPolicy::Unconditional
                && scheduler.is_contended(key)
                && position >= object.demand.lock().estimate_query_bytes(now)
        };
        self.blocked_chunk.take_if(|(key, length)| {
            scheduler.select_load_length(key, *length).is_some() && !is_paused(key, self.position)
        });
        if self.blocked_chunk.is_some() || self.is_query_running(now) {
            return;
        }
        let has_failed_disk = tiers.disk.is_some() && tiers.get_writable_disk().is_none();
        while let Some(chunk) = self.find_next_chunk() {
            if has_failed_disk && self.position >= tiers.get_resident_capacity() {
                (self.ranges, self.remaining) = Default::default();
                return;
            }
            let stored_key = object.locate_range(chunk[0].clone()).swap_remove(0).stored_key;
            let reserve = || scheduler.try_reserve_bulk_read(&stored_key, sum_lengths(&chunk));
            let Some((length, permits)) =
                (!is_paused(&stored_key, self.position)).then(reserve).flatten()
            else {
                self.blocked_chunk = Some((stored_key, sum_lengths(&chunk)));
                return;
            };
            let is_resident = (self.has_started || target.is_load_allowed(self.policy, now))
                && target.try_make_resident(now);
            if !is_resident && self.policy != LoadPolicy::Unconditional {
                (self.ranges, self.remaining) = Default::default();
                return;
            }
            self.start_chunk(truncate_chunk(chunk, length), permits);
        }
    }

    /// Cancels chunks while a window is exceeded so far that they would congest it for seconds.
    fn preempt_chunks(&mut self) {
        let is_excessive = |permit: &Permit| permit.get_utilization() > UTILIZATION_MAX;
        while let Some(chunk) = self.chunks.pop_if(|chunk| chunk.permits.iter().any(is_excessive)) {
            self.position = self.position.saturating_sub(sum_lengths(&chunk.ranges));
            chunk.ranges.into_iter().rev().for_each(|range| self.remaining.push_front(range));
        }
    }

    /// Returns whether a speculative load would compete with the query that caused it.
    fn is_query_running(&self, now: Instant) -> bool {
        let object = &self.target.object;
        let has_reads = || object.pending_reads.lock().count_reads(..ReadKind::Load) > 0;
        let is_between_rounds = || {
            let demand = object.demand.lock();
            now < demand.deferred_until || now - demand.get_activity_time() < PASS_INTERVAL
        };
        !self.has_started
            && self.policy == LoadPolicy::Speculative
            && !self.target.is_load_allowed(LoadPolicy::OnReuse, now)
            && (has_reads() || is_between_rounds())
    }

    /// Skips cached bytes, and returns the longest read that may follow: the next missing range, and
    /// the missing stripes that its member stores directly after it.
    fn find_next_chunk(&mut self) -> Option<ReadRanges> {
        let object = self.target.object.clone();
        let max_length = select_chunk_length(&object, self.target.is_request_limited());
        loop {
            let stripes = object.list_member_ranges(self.remaining.front()?.clone());
            let chunk = truncate_chunk(stripes, max_length);
            let missing =
                Vec::from_iter(chunk.iter().map_while(|part| self.find_missing_span(part)));
            if let Some((first, last)) = missing.first().zip(missing.last()) {
                return Some(object.list_member_ranges(first.start..last.end).collect());
            }
            self.advance_to(chunk[0].end);
        }
    }

    /// Returns the part of `range` from the first to the last byte that must be read.
    fn find_missing_span(&self, range: &Range<u64>) -> Option<Range<u64>> {
        let CachedObject { tiers, object } = &self.target;
        let (unread, _) = object.pending_reads.lock().join_reads(slice::from_ref(range), ..);
        let mut missing = self.target.find_missing(&unread);
        if let Some(disk) = tiers.get_writable_disk().filter(|_| !missing.is_empty()) {
            // What a query has left only in memory would be missing after its eviction.
            missing = disk.find_missing(object.id, vec![range.clone()]);
        }
        Some(missing.first()?.start..missing.last()?.end)
    }

    /// Removes the bytes before `offset` from the first remaining range.
    fn advance_to(&mut self, offset: u64) {
        self.position += offset - std::mem::replace(&mut self.remaining[0].start, offset);
        self.remaining.pop_front_if(|range| range.start == range.end);
    }

    fn start_chunk(&mut self, ranges: ReadRanges, permits: [Permit; 2]) {
        let (CachedObject { tiers, object }, token) = (self.target.clone(), self.token.clone());
        let runtime = tiers.storage.get_runtime().clone();
        let fill = match tiers.has_residents_in_memory() {
            true if self.target.is_resident() => Fill::ProtectedMemory,
            false if self.position >= tiers.get_fill_limits().memory_bytes => Fill::Nothing,
            _ => Fill::Memory,
        };
        let deadline = runtime.now() + CHUNK_TIMEOUT;
        let context = RequestContext::new(RequestClass::Bulk, object.id as u64, deadline);
        let read = self.target.spawn_read(ranges.clone(), fill, &token, &context);
        object.pending_reads.lock().register_read(ranges.clone(), ReadKind::Load, &read);
        // The later stripes are skipped as pending or cached when their turn comes.
        self.advance_to(ranges[0].end);
        let length = sum_lengths(&ranges);
        let store_chunk = async move {
            // Queries can take the blocks from `read` until they are on disk.
            let blocks = read.clone().await?;
            tiers.loader.loaded_bytes.fetch_add(length, Ordering::Relaxed);
            if let Some(disk) = &tiers.disk {
                let write = disk.clone().write_blocks(token, blocks, BlockingClass::Disk);
                // A stalled disk must not keep the bulk window from compaction.
                tiers.storage.get_runtime().run_until(deadline, write).await.ok();
            }
            drop(read);
            Ok(())
        };
        let task = runtime.spawn_scoped(TaskClass::Normal, store_chunk);
        self.chunks.push(Chunk { ranges, permits, task });
        self.has_started = true;
    }
}

/// Returns the first `ranges` that have at most `max_length` bytes, or as many whole blocks of the
/// first one.
fn truncate_chunk(ranges: impl IntoIterator<Item = Range<u64>>, max_length: u64) -> ReadRanges {
    let (mut chunk, mut length) = (Vec::new(), 0);
    for range in ranges {
        length += get_length(&range);
        if length > max_length {
            if chunk.is_empty() {
                chunk.push(range.start..(range.start + max_length) / BLOCK_SIZE * BLOCK_SIZE);
            }
            break;
        }
        chunk.push(range);
    }
    chunk
}
