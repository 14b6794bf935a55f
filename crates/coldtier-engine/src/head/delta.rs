//! Encodes a head for a node that has an earlier one.

use std::error::Error;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{DeletionObject, Head, HeadSegment};
use crate::NamespaceName;
use crate::key_ring::KeyRing;

/// The id of each segment of a head and the number of its deleted rows. Deletions only accumulate, so
/// that number identifies them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct KnownSegments(Vec<(u128, u64)>);

impl KnownSegments {
    pub(crate) fn new(segments: &[HeadSegment]) -> Self {
        let segments = segments.iter().filter(|segment| !segment.is_placeholder());
        Self(segments.map(|segment| (segment.id, segment.live.deleted.len())).collect())
    }

    fn find_deleted_count(&self, segment: &HeadSegment) -> Option<u64> {
        self.0.iter().find(|(id, _)| *id == segment.id).map(|&(_, count)| count)
    }
}

/// A head without the segments and deletions that its receiver has.
#[derive(Serialize, Deserialize)]
pub(crate) struct HeadDelta {
    /// The head without the known segments.
    encoded: Bytes,
    /// The id of every segment, in order, and the deletions of a known one if they have changed.
    segments: Vec<(u128, Option<Bytes>)>,
}

impl HeadDelta {
    pub(crate) fn new(
        name: &NamespaceName,
        mut head: Head,
        known: &KnownSegments,
        version: FormatVersion,
    ) -> Self {
        let describe_segment = |segment: &HeadSegment| {
            let known_count = known.find_deleted_count(segment);
            let has_changed = known_count.is_some_and(|count| count != segment.live.deleted.len());
            (segment.id, has_changed.then(|| segment.encode_deletions()))
        };
        let segments = head.get_segments().iter().map(describe_segment).collect();
        if let Some(contents) = &mut head.contents {
            contents.segments.retain(|segment| known.find_deleted_count(segment).is_none());
        }
        head.log.extension.deletions.iter_mut().for_each(DeletionObject::clear_bitmaps);
        Self { encoded: head.encode(name, version), segments }
    }

    /// Fails for an encrypted head whose key is unavailable, since its ciphertext is incomplete.
    pub(crate) async fn assemble_head(
        &self,
        name: &NamespaceName,
        known_segments: &[HeadSegment],
        key_ring: &Arc<KeyRing>,
    ) -> Result<Head, Box<dyn Error>> {
        let mut head = Head::decode(name, &self.encoded, &[])?;
        head.unseal(key_ring, &[]).await?;
        let Some(contents) = &mut head.contents else { return Ok(head) };
        let new_segments = std::mem::take(&mut contents.segments);
        for (id, deleted) in &self.segments {
            let segment = known_segments
                .iter()
                .chain(&new_segments)
                .find(|s| s.id == *id && !s.is_placeholder());
            let mut segment = segment.ok_or("the update names an unknown segment")?.clone();
            if let Some(deleted) = deleted {
                segment.delete_rows(&RoaringBitmap::deserialize_from(&deleted[..])?);
            }
            contents.segments.push(segment);
        }
        Ok(head)
    }
}
