//! Keeps exactly the current objects of a hot namespace in the cache of a node that serves it.
//!
//! The owner *stages* each new object: it lets the replicas load it before the commit that adds it,
//! so their queries never wait for storage. See `journal/replicas.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::plan::SegmentName;
use coldtier_runtime::Instant;
use coldtier_storage::CachedObject;
use coldtier_storage::keys::MEMBER_COUNT;

use super::Replicator;
use crate::head::ObjectName;
use crate::namespace::Namespace;
use crate::{NamespaceName, SegmentObject};

/// An object stays cached for this long after it was last staged or part of the head. That covers
/// the commit that follows the staging, and the queries on the previous head.
const RETENTION_DURATION: Duration = Duration::from_secs(10);

/// A replaced object leaves memory after this long. Its blocks were used often, so the cache would
/// otherwise evict those of its replacement first.
const MEMORY_RETENTION_DURATION: Duration = Duration::from_secs(1);

/// A staged object is loaded in steps of this size, which is about 50 MB/s. At full speed, loading
/// takes the replica's cores and link from its queries.
const STAGING_STEP_BYTES: u64 = 8 << 20;

/// The nodes whose links one partition of the store is assumed to fill.
const PARTITION_LINK_COUNT: u64 = 2;

/// The objects of one namespace that this node has loaded or is loading.
pub struct WorkingSet<'a> {
    replicator: &'a Replicator,
    namespace: Arc<Namespace>,
    invalidation_count: u64,
    entries: BTreeMap<SegmentName, Entry>,
    /// The objects that every call of [`Self::load_head_objects`] has found missing.
    first_missing_names: Option<Vec<SegmentName>>,
    /// The step in which the objects of a head are loaded.
    step_bytes: u64,
}

struct Entry {
    cached: CachedObject,
    loaded_bytes: u64,
    /// The object is loaded, and no head has named it yet.
    is_staged: bool,
    /// When a head last named the object, until it has left memory.
    named_at: Option<Instant>,
    expires_at: Instant,
}

impl Entry {
    /// Starts loading the next `step_bytes` of `object`, and returns the bytes that are missing.
    fn advance_load(&mut self, object: &SegmentObject, step_bytes: u64) -> u64 {
        while self.loaded_bytes < object.length {
            // This repeats a failed prefetch, and does nothing after a successful one.
            self.cached.prefetch(&object.list_first_ranges(self.loaded_bytes + step_bytes));
            if self.cached.is_prefetching() {
                break;
            }
            self.loaded_bytes += step_bytes;
        }
        object.length.saturating_sub(self.loaded_bytes)
    }
}

impl Replicator {
    /// Implements [`crate::Engine::create_working_set`].
    pub(crate) fn create_working_set(&self, name: &NamespaceName) -> WorkingSet<'_> {
        let namespace = self.registry.open_namespace(name);
        let invalidation_count = namespace.count_invalidations();
        WorkingSet {
            replicator: self,
            namespace,
            invalidation_count,
            entries: BTreeMap::new(),
            first_missing_names: None,
            step_bytes: u64::MAX,
        }
    }
}

impl WorkingSet<'_> {
    /// Loads a head's objects in steps too, on a node with `core_count` cores. That suits a replica,
    /// where no query waits for them.
    pub fn pace_loading(self, core_count: usize) -> Self {
        Self { step_bytes: STAGING_STEP_BYTES * core_count.max(2) as u64, ..self }
    }

    /// Returns whether the node's caches were dropped since this set's creation.
    pub fn is_invalidated(&self) -> bool {
        self.namespace.count_invalidations() != self.invalidation_count
    }

    /// Returns whether a head is cached. Without one, no object is missing.
    pub fn has_head(&self) -> bool {
        self.namespace.get_cached_head().stored.head.contents.is_some()
    }

    /// Starts loading the objects of the cached head, and evicts those that it has replaced. Returns
    /// the bytes that are still missing. The objects `received_names` are in memory already.
    pub fn load_head_objects(&mut self, received_names: &[SegmentName]) -> u64 {
        let stored = self.namespace.get_cached_head().stored;
        let (mut missing_bytes, now) = (0, self.replicator.runtime.now());
        let mut missing_names = Vec::new();
        let segments =
            self.replicator.segment_reader.list_local_segments(stored.head.get_segments());
        for object in segments.filter_map(SegmentObject::from_segment) {
            let step_bytes = self.step_bytes.min(object.length);
            let entry = self.open_entry(&object);
            (entry.is_staged, entry.named_at) = (false, Some(now));
            if received_names.contains(&object.name) {
                entry.loaded_bytes = object.length;
            }
            let byte_count = entry.advance_load(&object, step_bytes);
            missing_bytes += byte_count;
            missing_names.extend((byte_count > 0).then_some(object.name));
        }
        let first_names = self.first_missing_names.get_or_insert_with(|| missing_names.clone());
        first_names.retain(|name| missing_names.contains(name));
        self.entries.retain(|&name, entry| {
            let is_retained = now < entry.expires_at;
            let get_key = || ObjectName::Segment(name).get_key(&self.namespace.name);
            if !is_retained {
                self.replicator.block_cache.evict_object(&get_key());
            } else if entry
                .named_at
                .take_if(|time| now > *time + MEMORY_RETENTION_DURATION)
                .is_some()
            {
                self.replicator.block_cache.evict_from_memory(&get_key());
            }
            is_retained
        });
        missing_bytes
    }

    /// Returns whether queries can wait for a load of `missing_bytes`.
    pub fn is_load_short(&self, missing_bytes: u64) -> bool {
        missing_bytes <= self.replicator.config.awaited_load_bytes_max
    }

    /// Returns how many nodes can load the cached head's objects at once without starving each other:
    /// two for each partition over which their bytes are spread, or more if they are small.
    pub fn count_parallel_loads(&self) -> usize {
        let stored = self.namespace.get_cached_head().stored;
        let segments =
            self.replicator.segment_reader.list_local_segments(stored.head.get_segments());
        let (mut total_bytes, mut partition_bytes) = (0, 1);
        for object in segments.filter_map(SegmentObject::from_segment) {
            let member_count = object.name.get_stripe_length().map_or(1, |_| MEMBER_COUNT as u64);
            total_bytes += object.length;
            partition_bytes += object.length / member_count;
        }
        let awaited_bytes = PARTITION_LINK_COUNT * self.replicator.config.awaited_load_bytes_max;
        let byte_count = awaited_bytes.max(PARTITION_LINK_COUNT * total_bytes);
        (byte_count / partition_bytes).max(PARTITION_LINK_COUNT) as usize
    }

    /// Returns the replicas that the cached head requires without any load.
    pub fn get_pinned_replica_count(&self) -> u8 {
        let stored = self.namespace.get_cached_head().stored;
        stored.head.contents.as_ref().map_or(0, |contents| contents.extension.pinned_replica_count)
    }

    /// Returns whether each object of the first head is loaded or was replaced.
    pub fn has_loaded_first_head(&self) -> bool {
        self.first_missing_names.as_ref().is_some_and(Vec::is_empty)
    }

    /// Continues to load the staged `object`, and returns whether it is loaded.
    pub fn load_staged_object(&mut self, object: &SegmentObject) -> bool {
        let entry = self.open_entry(object);
        entry.is_staged = entry.advance_load(object, STAGING_STEP_BYTES) == 0;
        entry.is_staged
    }

    /// Returns the loaded objects that no head has named yet.
    pub fn list_staged_names(&self) -> impl Iterator<Item = SegmentName> {
        self.entries.iter().filter(|(_, entry)| entry.is_staged).map(|(&name, _)| name)
    }

    fn open_entry(&mut self, object: &SegmentObject) -> &mut Entry {
        let expires_at = self.replicator.runtime.now() + RETENTION_DURATION;
        let entry = self.entries.entry(object.name).or_insert_with(|| {
            let origin = object.origin.as_ref().unwrap_or(&self.namespace.name);
            let key = ObjectName::Segment(object.name).get_key(origin);
            let cached = self.replicator.block_cache.open_object(&key, object.length);
            let cached = cached.with_data_key(object.data_key);
            Entry { cached, loaded_bytes: 0, is_staged: false, named_at: None, expires_at }
        });
        entry.expires_at = expires_at;
        entry
    }
}
