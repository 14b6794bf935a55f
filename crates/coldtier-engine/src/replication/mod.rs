//! Passes heads between nodes, which saves the receiver a storage round trip.
//!
//! The sender guarantees that its head includes every write that was acknowledged before the request
//! was sent. Segments are immutable, so they need no such guarantee. An update holds only the
//! segments and deletions that the receiver lacks.

pub(crate) mod preload;
pub(crate) mod working_set;

use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::{BlockCache, ETag};
use serde::{Deserialize, Serialize};

use crate::environment::Environment;
use crate::head::delta::{HeadDelta, KnownSegments};
use crate::head::{HeadSegment, StoredHead};
use crate::key_ring::KeyRing;
use crate::namespace::registry::Registry;
use crate::namespace::{Namespace, SwapState};
use crate::snapshot::HeadCache;
use crate::snapshot::segment_reader::SegmentReader;
use crate::{
    ClusterFormat, EngineConfig, EngineError, HeadId, NamespaceName, Result, SegmentObject,
};

/// The most bytes of objects in one update. They are those that were not staged, as when a commit
/// itself flushes the tail, and would stall the receiver's queries for a storage round trip.
const UPDATE_OBJECT_BYTES_MAX: u64 = 3 << 20;

/// The head that a receiver has already.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HeadVersion {
    sequence: u64,
    segments: KnownSegments,
    object_names: Vec<SegmentName>,
}

impl HeadVersion {
    /// Declares that the receiver also has the objects `names`, which its head does not name.
    pub fn add_objects(mut self, names: impl Iterator<Item = SegmentName>) -> Self {
        self.object_names.extend(names);
        self
    }
}

/// What a receiver lacks of the current head.
#[derive(Serialize, Deserialize)]
pub struct HeadUpdate(UpdateKind);

#[derive(Serialize, Deserialize)]
enum UpdateKind {
    /// Stands for [`Self::NotNewer`] before format version 5.
    Unidentified,
    Newer(NewerHead),
    /// The sender has this head, whose sequence is not above the receiver's.
    NotNewer(HeadId),
}

#[derive(Serialize, Deserialize)]
struct NewerHead {
    delta: HeadDelta,
    stored_length: u64,
    etag: String,
    objects: Vec<(SegmentName, Bytes)>,
}

impl HeadUpdate {
    /// Returns the objects whose contents the update carries.
    pub fn list_object_names(&self) -> Vec<SegmentName> {
        let UpdateKind::Newer(newer) = &self.0 else { return Vec::new() };
        newer.objects.iter().map(|&(name, _)| name).collect()
    }
}

/// One request for a [`HeadUpdate`]. Create it before the request is sent.
pub struct HeadRequest<'a> {
    replicator: &'a Replicator,
    /// Pinned, so that the reply cannot replace an evicted newer head.
    namespace: Arc<Namespace>,
    known: Arc<StoredHead>,
    created_at: Instant,
}

/// Passes heads between nodes, and loads other nodes' namespaces into the cache.
pub(crate) struct Replicator {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    block_cache: BlockCache,
    format: Arc<dyn ClusterFormat>,
    registry: Arc<Registry>,
    key_ring: Arc<KeyRing>,
    head_cache: Arc<HeadCache>,
    segment_reader: Arc<SegmentReader>,
}

impl Replicator {
    pub(crate) fn new(
        environment: &Environment,
        head_cache: &Arc<HeadCache>,
        segment_reader: &Arc<SegmentReader>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            block_cache: environment.block_cache.clone(),
            format: environment.format.clone(),
            registry: environment.registry.clone(),
            key_ring: environment.key_ring.clone(),
            head_cache: head_cache.clone(),
            segment_reader: segment_reader.clone(),
        })
    }

    /// Implements [`crate::Engine::create_head_request`].
    pub(crate) fn create_head_request(&self, name: &NamespaceName) -> HeadRequest<'_> {
        let namespace = self.registry.open_namespace(name);
        let cached = namespace.get_cached_head();
        let known = cached.confirmed_at.map(|_| cached.stored).unwrap_or_default();
        HeadRequest { replicator: self, namespace, known, created_at: self.runtime.now() }
    }

    /// Implements [`crate::Engine::export_current_head`].
    pub(crate) async fn export_current_head(
        &self,
        name: &NamespaceName,
        known: &HeadVersion,
    ) -> Result<HeadUpdate> {
        self.registry.open_namespace(name).query_rate.lock().add_amount(1.0, self.runtime.now());
        Ok(self.create_update(name, &*self.head_cache.get_current_head(name).await?, known))
    }

    /// Implements [`crate::Engine::count_local_bytes`].
    pub(crate) fn count_local_bytes(&self, name: &NamespaceName) -> u64 {
        let stored = self.registry.open_namespace(name).get_cached_head().stored;
        let segments = self.segment_reader.list_local_segments(stored.head.get_segments());
        let objects = segments.filter_map(SegmentObject::from_segment);
        objects.map(|object| object.length).sum()
    }

    /// Implements [`crate::Engine::confirm_head`].
    pub(crate) async fn confirm_head(&self, name: &NamespaceName) -> Result<u64> {
        Ok(self.head_cache.get_current_head(name).await?.head.log.sequence)
    }

    /// Implements [`crate::Engine::export_term_head`].
    pub(crate) fn export_term_head(
        &self,
        name: &NamespaceName,
        known: &HeadVersion,
        activated_at: Instant,
    ) -> Option<HeadUpdate> {
        let namespace = self.registry.open_namespace(name);
        // The record of an unknown outcome may have been evicted since the ownership term ended.
        let has_swapped = *namespace.swap_state.lock() != SwapState::NotSent;
        let is_in_doubt = !has_swapped || self.head_cache.has_overdue_swap(&namespace);
        let cached = namespace.get_cached_head();
        (cached.confirmed_at? > activated_at
            && !is_in_doubt
            && self.head_cache.is_fenced(&cached.stored, activated_at))
        .then(|| self.create_update(name, &cached.stored, known))
    }

    fn create_update(
        &self,
        name: &NamespaceName,
        stored: &StoredHead,
        known: &HeadVersion,
    ) -> HeadUpdate {
        let etag = stored.etag.as_ref().filter(|_| stored.head.log.sequence > known.sequence);
        let version = self.format.get_write_version();
        let Some(etag) = etag else {
            return HeadUpdate(match version >= FormatVersion::V5 {
                true => UpdateKind::NotNewer(stored.head.log.get_head_id()),
                false => UpdateKind::Unidentified,
            });
        };
        HeadUpdate(UpdateKind::Newer(NewerHead {
            delta: HeadDelta::new(name, stored.head.clone(), &known.segments, version),
            stored_length: stored.encoded_length,
            etag: etag.to_string(),
            objects: self.collect_new_objects(name, stored.head.get_segments(), known),
        }))
    }

    /// Returns the objects that `known` lacks, as far as they are small and in memory.
    fn collect_new_objects(
        &self,
        name: &NamespaceName,
        segments: &[HeadSegment],
        known: &HeadVersion,
    ) -> Vec<(SegmentName, Bytes)> {
        let mut remaining_bytes = UPDATE_OBJECT_BYTES_MAX;
        let read_object = |segment: &HeadSegment| {
            let (segment_name, object) = self.segment_reader.open_object(name, segment)?;
            let length = segment.live.segment.get_data_length();
            if known.object_names.contains(&segment_name) || length > remaining_bytes {
                return None;
            }
            remaining_bytes -= length;
            Some((segment_name, object.get_range(0..length)?))
        };
        segments.iter().rev().filter_map(read_object).collect()
    }
}

impl HeadRequest<'_> {
    /// Returns the version to send to the other node.
    pub fn get_known_version(&self) -> HeadVersion {
        let segments = self.known.head.get_segments();
        HeadVersion {
            sequence: self.known.head.log.sequence,
            segments: KnownSegments::new(segments),
            object_names: segments.iter().filter_map(HeadSegment::get_name).collect(),
        }
    }

    /// Returns whether [`crate::Engine::export_term_head`] on the previous owner is necessary and
    /// sufficient for a strong read under the ownership term that this node activates at `activates_at`.
    ///
    /// The previous owner does not know this node's writes. There are none until its first swap,
    /// which fences the head.
    pub fn can_inherit(&self, activates_at: Instant) -> bool {
        let has_overdue_swap = self.replicator.head_cache.has_overdue_swap(&self.namespace);
        let cached = self.namespace.get_cached_head();
        cached.confirmed_at.is_some()
            && !has_overdue_swap
            && !self.replicator.head_cache.is_fenced(&cached.stored, activates_at)
            && !self.replicator.config.validate_reads
    }

    /// Caches the head and the objects of `update`. Returns a `confirmed_sequence` for
    /// the [`Consistency`](crate::Consistency) of reads that arrived before this request's creation.
    pub async fn apply_update(self, update: HeadUpdate) -> Result<u64> {
        let (stored, sender_id) = match update.0 {
            UpdateKind::Newer(newer) => {
                let stored = self.decode_head(newer).await?;
                (stored.clone(), Some(stored.head.log.get_head_id()))
            }
            UpdateKind::NotNewer(id) => (self.known.clone(), Some(id)),
            UpdateKind::Unidentified => (self.known.clone(), None),
        };
        let log = &self.namespace.get_cached_head().stored.head.log;
        if sender_id.is_some_and(|id| log.sequence >= id.sequence && !log.includes_head(id)) {
            // The store may have lost commits of the cached head, whose sequences the sender has reused.
            let head_cache = &self.replicator.head_cache;
            let context = head_cache.create_query_context(&self.namespace.name);
            let stored = Box::pin(head_cache.reload_head(&self.namespace, &context)).await?;
            return Ok(stored.head.log.sequence);
        }
        Ok(self.namespace.install_head(stored, self.created_at).head.log.sequence)
    }

    async fn decode_head(&self, newer: NewerHead) -> Result<Arc<StoredHead>> {
        let head = newer
            .delta
            .assemble_head(
                &self.namespace.name,
                self.known.head.get_segments(),
                &self.replicator.key_ring,
            )
            .await
            .map_err(|error| EngineError::CorruptHead {
                key: self.namespace.get_head_key(),
                reason: error.to_string(),
            })?;
        let (name, segments) = (&self.namespace.name, head.get_segments());
        for (segment_name, contents) in newer.objects {
            let segment = segments.iter().find(|segment| segment.get_name() == Some(segment_name));
            if let Some((_, object)) =
                segment.and_then(|s| self.replicator.segment_reader.open_object(name, s))
            {
                object.insert_contents(contents);
            }
        }
        Ok(StoredHead::new(head, ETag::new(newer.etag), newer.stored_length))
    }
}
