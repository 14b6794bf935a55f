//! Passes heads between nodes, which saves the receiver a storage round trip.
//!
//! The sender vouches that its head includes every write that was acknowledged before the request
//! was sent. Segments are immutable, so they need no such guarantee.

use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::plan::SegmentName;
use coldtier_runtime::Instant;
use coldtier_storage::ETag;
use serde::{Deserialize, Serialize};

use crate::head::{Head, HeadSegment, StoredHead};
use crate::namespace::Namespace;
use crate::{Engine, EngineError, NamespaceName, Result};

/// The most bytes of new segments in one update. Without them, every flush of the tail would stall
/// the receiver's queries for a storage round trip.
const UPDATE_OBJECT_BYTES_MAX: u64 = 8 << 20;

/// The head that a receiver has already.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HeadVersion {
    sequence: u64,
    segment_names: Vec<SegmentName>,
}

/// What a receiver lacks of the current head.
#[derive(Serialize, Deserialize)]
pub struct HeadUpdate(Option<NewerHead>);

#[derive(Serialize, Deserialize)]
struct NewerHead {
    encoded: Bytes,
    etag: String,
    objects: Vec<(SegmentName, Bytes)>,
}

/// One request for a [`HeadUpdate`]. Create it before the request is sent.
pub struct HeadRequest<'a> {
    engine: &'a Engine,
    /// Pinned, so that the reply cannot take the place of an evicted newer head.
    namespace: Arc<Namespace>,
    known: Arc<StoredHead>,
    created_at: Instant,
}

impl Engine {
    /// Starts a request for the head of namespace `name`.
    pub fn create_head_request(&self, name: &NamespaceName) -> HeadRequest<'_> {
        let namespace = self.registry.open_namespace(name);
        let cached = namespace.get_cached_head();
        let known = cached.confirmed_at.map(|_| cached.stored).unwrap_or_default();
        HeadRequest { engine: self, namespace, known, created_at: self.runtime.now() }
    }

    /// Returns the update from `known` to a head that includes every write acknowledged before this
    /// call. It is correct on any node, and free of storage requests only on the owner.
    pub async fn export_current_head(
        self: &Arc<Self>,
        name: &NamespaceName,
        known: &HeadVersion,
    ) -> Result<HeadUpdate> {
        Ok(self.create_update(name, &*self.get_current_head(name).await?, known))
    }

    /// Returns the update from `known` to a head that includes every write acknowledged so far under
    /// the tenure that this node activated at `activated_at`, or under an earlier one.
    pub fn export_tenure_head(
        &self,
        name: &NamespaceName,
        known: &HeadVersion,
        activated_at: Instant,
    ) -> Option<HeadUpdate> {
        let cached = self.registry.open_namespace(name).get_cached_head();
        (cached.confirmed_at? > activated_at)
            .then(|| self.create_update(name, &cached.stored, known))
    }

    fn create_update(
        &self,
        name: &NamespaceName,
        stored: &StoredHead,
        known: &HeadVersion,
    ) -> HeadUpdate {
        let etag = stored.etag.as_ref().filter(|_| stored.head.log.sequence > known.sequence);
        HeadUpdate(etag.map(|etag| NewerHead {
            encoded: stored.head.encode(),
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
            let (segment_name, object) = self.open_object(name, segment)?;
            let length = segment.live.segment.get_data_length();
            if known.segment_names.contains(&segment_name) || length > remaining_bytes {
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
        let segment_names = segments.iter().filter_map(HeadSegment::get_name).collect();
        HeadVersion { sequence: self.known.head.log.sequence, segment_names }
    }

    /// Returns whether [`Engine::export_tenure_head`] on the previous owner is necessary and
    /// sufficient for a strong read under the tenure that this node activates at `activates_at`.
    ///
    /// The previous owner does not know this node's writes. There are none while the cached head
    /// dates from before the activation, since each commit confirms it.
    pub fn can_inherit(&self, activates_at: Instant) -> bool {
        let confirmed_at = self.namespace.get_cached_head().confirmed_at;
        confirmed_at.is_some_and(|instant| instant < activates_at)
            && !self.engine.config.validate_reads
    }

    /// Caches the head of `update` and prefetches its segments. Returns a `confirmed_sequence` for
    /// the [`Consistency`](crate::Consistency) of reads that arrived before this request's creation.
    pub fn apply_update(self, update: HeadUpdate) -> Result<u64> {
        let stored = match update.0 {
            Some(newer) => self.decode_head(newer)?,
            None => self.known.clone(),
        };
        Ok(self.namespace.install_head(stored, self.created_at).head.log.sequence)
    }

    fn decode_head(&self, newer: NewerHead) -> Result<Arc<StoredHead>> {
        let NewerHead { encoded, etag, objects } = newer;
        let head = Head::decode(&encoded, self.known.head.get_segments()).map_err(|error| {
            EngineError::CorruptHead {
                key: self.namespace.get_head_key(),
                reason: error.to_string(),
            }
        })?;
        let (name, segments) = (&self.namespace.name, head.get_segments());
        for (segment_name, contents) in objects {
            let segment = segments.iter().find(|segment| segment.get_name() == Some(segment_name));
            if let Some((_, object)) = segment.and_then(|s| self.engine.open_object(name, s)) {
                object.insert_contents(contents);
            }
        }
        self.engine.prefetch_segments(name, segments);
        let (etag, encoded_length) = (Some(ETag::new(etag)), encoded.len() as u64);
        Ok(Arc::new(StoredHead { head, etag, encoded_length }))
    }
}
