//! The in-memory state of one namespace.

pub(crate) mod activity;
pub(crate) mod observer;
pub(crate) mod registry;
pub(crate) mod sizes;

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use coldtier_index::segment::INLINE_DERIVED_DIVISOR;
use coldtier_runtime::{Instant, MovingRate, Runtime};
use coldtier_storage::{ETag, keys};
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::activity::WriteActivity;
use crate::head::StoredHead;
use crate::{NamespaceName, Result};

/// The memory of a namespace without its head.
const OVERHEAD_BYTES: u64 = 2560;

/// The memory of an opened segment beyond its stored root and inline data.
const SEGMENT_OVERHEAD_BYTES: u64 = 2048;

/// The memory that the handle of a segment's object retains in the block cache.
const OBJECT_HANDLE_BYTES: u64 = 1536;

/// The memory of an attribute in the schema or in a decoded root.
const ATTRIBUTE_OVERHEAD_BYTES: u64 = 768;

/// A namespace that this node has touched. Holding a reference pins it in the registry, so a slow
/// response can never install an old head over an evicted newer one.
pub(crate) struct Namespace {
    pub(crate) name: NamespaceName,
    pub(crate) slot: u16,
    runtime: Runtime,
    cached: Mutex<CachedHead>,
    /// When the snapshot version of `cached` last changed. It is accessed under that lock.
    version_installed_at: Mutex<Instant>,
    invalidation_count: AtomicU64,
    /// The sequence that this node's latest swap with an unknown outcome produces, or 0.
    unknown_sequence: AtomicU64,
    pub(crate) swap_state: Mutex<SwapState>,
    /// Held by the task that fences earlier ownership terms.
    pub(crate) fence_lock: Arc<tokio::sync::Mutex<()>>,
    /// Held by the task that reads the head for eventual queries.
    pub(crate) refresh_lock: Arc<tokio::sync::Mutex<()>>,
    /// Orders the namespaces of a handover.
    pub(crate) query_rate: Mutex<MovingRate<300>>,
    /// The XOR of the ids of the segments whose objects were all present, and the time of that check.
    pub(crate) complete_segments: Mutex<Option<(u128, Instant)>>,
    /// The latest read of the head, while it is in flight.
    pub(crate) shared_read: Mutex<Option<SharedRead>>,
    /// Signalled when a newer head is installed.
    pub(crate) head_changed: Notify,
    /// Signalled when a write finds the object limit reached.
    pub(crate) write_blocked: Notify,
    pub(crate) commit_queue: ComponentState,
    /// Held for the duration of a group commit, and while choosing compaction inputs.
    pub(crate) commit_lock: tokio::sync::Mutex<()>,
    /// The ids of the inputs of running compactions.
    pub(crate) compacting_ids: Mutex<BTreeSet<u128>>,
    /// Those of them that other nodes are merging.
    pub(crate) delegated_ids: Mutex<BTreeSet<u128>>,
    /// Those of them that are merged into full segments.
    pub(crate) full_merge_ids: Mutex<BTreeSet<u128>>,
    /// The inputs of the merges that a new upload generation has made stale, until their next merge ends.
    pub(crate) fenced_input_ids: Mutex<BTreeSet<u128>>,
    pub(crate) write_activity: Mutex<WriteActivity>,
    /// Held while the checkpoint pages are replaced.
    pub(crate) checkpoint_page_lock: Arc<tokio::sync::Mutex<()>>,
    pub(crate) marker_progress: Mutex<MarkerProgress>,
    /// Whether a name without a head may have had one. `None` until that is read.
    pub(crate) is_name_used: Mutex<Option<bool>>,
    /// The failures of maintenance since its last success, except for transient ones.
    pub(crate) maintenance_failure_count: AtomicU32,
    /// The reference bit of the registry's CLOCK eviction.
    pub(crate) was_accessed: AtomicBool,
    /// The memory of all namespaces of the registry.
    total_bytes: Arc<AtomicU64>,
}

/// The latest swap since a namespace entered the registry.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum SwapState {
    #[default]
    NotSent,
    Sent(Instant),
    /// Its head is cached, it was rejected, or its unknown outcome is recorded.
    Finished,
}

/// A read of the head that later requests may share. It is cancelled when its last waiter is.
pub(crate) struct SharedRead {
    /// The request is not sent before this time, which may be in the future.
    pub(crate) sent_at: Instant,
    pub(crate) future: WeakShared<BoxFuture<'static, Result<Arc<StoredHead>>>>,
}

/// What this node knows of the marker of a namespace.
#[derive(Default)]
pub(crate) struct MarkerProgress {
    /// The key and ETag of the latest marker that this node has stored.
    pub(crate) pending: Option<(String, ETag)>,
    /// The incarnation whose marker this node has confirmed, or is confirming.
    pub(crate) checked_incarnation: Option<u64>,
}

/// The state of a component whose type this module does not import. It is created on first use.
#[derive(Default)]
pub(crate) struct ComponentState(OnceLock<Box<dyn Any + Send + Sync>>);

impl ComponentState {
    /// Every call must have the same `T`.
    pub(crate) fn get_or_default<T: Any + Default + Send + Sync>(&self) -> &T {
        let state = self.0.get_or_init(|| Box::new(T::default()));
        state.downcast_ref().expect("the state has one type")
    }
}

/// The newest known head.
#[derive(Clone, Default)]
pub(crate) struct CachedHead {
    pub(crate) stored: Arc<StoredHead>,
    /// The head includes every write that was acknowledged before this instant.
    pub(crate) confirmed_at: Option<Instant>,
}

impl Namespace {
    /// Reports whether a merge runs whose previous attempt was made stale by a new upload generation.
    pub(crate) fn has_restarted_merge(&self) -> bool {
        let fenced_ids = self.fenced_input_ids.lock().clone();
        !fenced_ids.is_disjoint(&self.compacting_ids.lock())
    }

    /// Reports whether the namespace has had a query within about six minutes.
    pub(crate) fn is_queried(&self, now: Instant) -> bool {
        const UNQUERIED_RATE_MAX: f64 = 1e-3;
        self.query_rate.lock().get_rate(now) > UNQUERIED_RATE_MAX
    }

    pub(crate) fn new(name: NamespaceName, total_bytes: Arc<AtomicU64>, runtime: &Runtime) -> Self {
        total_bytes.fetch_add(estimate_memory(&StoredHead::default()), Ordering::Relaxed);
        Self {
            slot: name.compute_slot(),
            name,
            runtime: runtime.clone(),
            cached: Mutex::default(),
            version_installed_at: Mutex::default(),
            invalidation_count: AtomicU64::new(0),
            unknown_sequence: AtomicU64::new(0),
            swap_state: Mutex::default(),
            fence_lock: Arc::default(),
            refresh_lock: Arc::default(),
            query_rate: Mutex::default(),
            complete_segments: Mutex::default(),
            shared_read: Mutex::default(),
            head_changed: Notify::new(),
            write_blocked: Notify::new(),
            commit_queue: ComponentState::default(),
            commit_lock: tokio::sync::Mutex::default(),
            compacting_ids: Mutex::default(),
            delegated_ids: Mutex::default(),
            full_merge_ids: Mutex::default(),
            fenced_input_ids: Mutex::default(),
            write_activity: Mutex::default(),
            checkpoint_page_lock: Arc::default(),
            marker_progress: Mutex::default(),
            is_name_used: Mutex::default(),
            maintenance_failure_count: AtomicU32::new(0),
            was_accessed: AtomicBool::new(false),
            total_bytes,
        }
    }

    pub(crate) fn get_head_key(&self) -> String {
        keys::get_head_key(self.name.as_str())
    }

    pub(crate) fn get_cached_head(&self) -> CachedHead {
        self.cached.lock().clone()
    }

    /// If the cached head has `snapshot_version`, returns when that was installed and last confirmed.
    pub(crate) fn find_version_times(&self, snapshot_version: u64) -> Option<(Instant, Instant)> {
        let cached = self.cached.lock();
        (cached.stored.head.log.snapshot_version == snapshot_version)
            .then(|| (*self.version_installed_at.lock(), cached.confirmed_at.unwrap_or_default()))
    }

    /// Records that `stored` was current at some time after `sent_at`, and returns the newest head.
    pub(crate) fn install_head(
        &self,
        stored: Arc<StoredHead>,
        sent_at: Instant,
    ) -> Arc<StoredHead> {
        let mut cached = self.cached.lock();
        cached.confirmed_at = cached.confirmed_at.max(Some(sent_at));
        if stored.head.log.sequence > cached.stored.head.log.sequence {
            self.replace_head(&mut cached, stored);
        }
        cached.stored.clone()
    }

    /// Adopts the ETag of a head that was stored again without a swap, as by a re-encryption.
    /// `known` was cached before the read of `stored`, so a slow read cannot restore an old ETag.
    pub(crate) fn adopt_etag(&self, known: &Arc<StoredHead>, stored: &Arc<StoredHead>) {
        let mut cached = self.cached.lock();
        if Arc::ptr_eq(&cached.stored, known)
            && stored.head.log.sequence == known.head.log.sequence
            && stored.etag != known.etag
        {
            self.replace_head(&mut cached, stored.clone());
        }
    }

    /// Replaces the cached head, if it is still `known`, by a head of any sequence that was read later.
    pub(crate) fn replace_lost_head(&self, known: &Arc<StoredHead>, stored: &Arc<StoredHead>) {
        let mut cached = self.cached.lock();
        if Arc::ptr_eq(&cached.stored, known) {
            self.unknown_sequence.fetch_min(stored.head.log.sequence + 1, Ordering::SeqCst);
            self.replace_head(&mut cached, stored.clone());
        }
    }

    /// Replaces the cached head by its decrypted form `unsealed`, if it is still `sealed`.
    pub(crate) fn install_unsealed_head(
        &self,
        sealed: &Arc<StoredHead>,
        unsealed: &Arc<StoredHead>,
    ) {
        let mut cached = self.cached.lock();
        if Arc::ptr_eq(&cached.stored, sealed) && sealed.head.is_sealed() {
            self.replace_head(&mut cached, unsealed.clone());
        }
    }

    fn replace_head(&self, cached: &mut CachedHead, stored: Arc<StoredHead>) {
        self.total_bytes.fetch_add(estimate_memory(&stored), Ordering::Relaxed);
        self.total_bytes.fetch_sub(estimate_memory(&cached.stored), Ordering::Relaxed);
        if stored.head.log.snapshot_version != cached.stored.head.log.snapshot_version {
            *self.version_installed_at.lock() = self.runtime.now();
        }
        cached.stored = stored;
        self.head_changed.notify_waiters();
    }

    /// Reports whether a swap of this node may have replaced the cached head, or may still do so.
    pub(crate) fn is_head_in_doubt(&self) -> bool {
        self.unknown_sequence.load(Ordering::SeqCst) > self.cached.lock().stored.head.log.sequence
    }

    /// Records a swap to `sequence` with an unknown outcome. Returns whether it is the first.
    pub(crate) fn record_unknown_swap(&self, sequence: u64) -> bool {
        self.unknown_sequence.fetch_max(sequence, Ordering::SeqCst) < sequence
    }

    /// Makes the next request read the whole head. The head stays only to reject older ones.
    pub(crate) fn invalidate_head(&self) {
        self.cached.lock().confirmed_at = None;
        self.invalidation_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn count_invalidations(&self) -> u64 {
        self.invalidation_count.load(Ordering::Relaxed)
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        let bytes = estimate_memory(&self.cached.get_mut().stored);
        self.total_bytes.fetch_sub(bytes, Ordering::Relaxed);
    }
}

fn estimate_memory(stored: &StoredHead) -> u64 {
    let segment_count = stored.head.get_segments().len() as u64;
    let attribute_count =
        stored.head.contents.as_ref().map_or(0, |c| c.schema.attributes.len() as u64);
    let segment_bytes = SEGMENT_OVERHEAD_BYTES + attribute_count * ATTRIBUTE_OVERHEAD_BYTES;
    let object_count = stored.head.contents.as_ref().map_or(0, |c| c.count_objects() as u64);
    let segments = stored.head.get_segments().iter();
    let external_root_bytes: u64 =
        segments.map(|s| s.live.segment.get_external_root_length()).sum();
    OVERHEAD_BYTES
        + segment_count * segment_bytes
        + object_count * OBJECT_HANDLE_BYTES
        + (stored.encoded_length + external_root_bytes) * 5 / 4
        + stored.head.contents.as_ref().map_or(0, |c| c.count_tail_bytes()) / INLINE_DERIVED_DIVISOR
}
