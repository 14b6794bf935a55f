//! Encodes a head for a node that has an earlier one.

use std::error::Error;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_index::segment::LiveSegment;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{DeletionObject, Head, HeadSegment};
use crate::NamespaceName;
use crate::key_ring::KeyRing;

/// The id of each segment of a head, and a digest of its deletions. Their number would not identify
/// them, since a store that is rolled back lets a segment id have other deletions.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct KnownSegments(Vec<(u128, u64)>);

impl KnownSegments {
    pub(crate) fn new(segments: &[HeadSegment]) -> Self {
        let segments = segments.iter().filter(|segment| !segment.is_placeholder());
        Self(segments.map(|segment| (segment.id, compute_deletion_digest(segment))).collect())
    }

    fn find_deletion_digest(&self, segment: &HeadSegment) -> Option<u64> {
        self.0.iter().find(|(id, _)| *id == segment.id).map(|&(_, digest)| digest)
    }
}

fn compute_deletion_digest(segment: &HeadSegment) -> u64 {
    if segment.live.deleted.is_empty() {
        return 0;
    }
    XxHash3_64::oneshot(&segment.encode_deletions())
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
            let digest = known.find_deletion_digest(segment);
            let has_changed =
                digest.is_some_and(|digest| digest != compute_deletion_digest(segment));
            (segment.id, has_changed.then(|| segment.encode_deletions()))
        };
        let segments = head.get_segments().iter().map(describe_segment).collect();
        if let Some(contents) = &mut head.contents {
            contents.segments.retain(|segment| known.find_deletion_digest(segment).is_none());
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
                let (deleted, live) =
                    (RoaringBitmap::deserialize_from(&deleted[..])?, &segment.live);
                // What queries have derived stays valid if rows were only deleted.
                segment.live = match live.deleted.is_subset(&deleted) {
                    true => live.without_rows(&deleted),
                    false => LiveSegment::new(live.id, live.segment.clone(), Arc::new(deleted)),
                };
            }
            contents.segments.push(segment);
        }
        Ok(head)
    }
}
