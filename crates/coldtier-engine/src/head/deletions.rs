//! The object that holds the older deletions of a large namespace while it takes writes.
//!
//! ```text
//! object = "CTDL", its name and each segment's id and bitmap in postcard encoding, XXH3 checksum
//! ```
//!
//! A stored head that names one has only the newer deletions. In memory a head has all of them, so no
//! branch, copy, restore point or backup depends on the object. Since version 4. See `journal/cheap-saves.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{GetOutcome, RequestContext, Storage};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Head, HeadSegment, Log, ObjectName, has_valid_checksum};
use crate::{NamespaceName, Result};

const MAGIC: &[u8] = b"CTDL";

/// The first response may have been damaged in transit.
const READ_ATTEMPT_COUNT: usize = 2;

/// Describes a head for which [`Head::load_deletions`] has returned `false`.
pub(crate) const LOST_DELETIONS_REASON: &str = "its deletion object is absent or damaged";

/// By segment id.
type Bitmaps = BTreeMap<u128, Arc<RoaringBitmap>>;

/// A head's reference to its deletion object.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeletionObject {
    name: SegmentName,
    /// What the encoding of the head omits. Empty unless this node has read or written the object.
    #[serde(skip)]
    bitmaps: Arc<Bitmaps>,
}

impl DeletionObject {
    /// Returns the reference to an object with all deletions of `segments`, and its contents.
    pub(crate) fn create_object(name: SegmentName, segments: &[HeadSegment]) -> (Self, Bytes) {
        let segments = segments.iter().filter(|segment| !segment.live.deleted.is_empty());
        let records = Vec::from_iter(segments.clone().map(|s| (s.id, s.encode_deletions())));
        let bytes = postcard::to_extend(&(name, records), MAGIC.to_vec());
        let mut bytes = bytes.expect("a Vec accepts any record");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        let bitmaps = segments.map(|segment| (segment.id, segment.live.deleted.clone()));
        (Self { name, bitmaps: Arc::new(bitmaps.collect()) }, bytes.into())
    }

    pub(crate) fn get_object(&self) -> ObjectName {
        ObjectName::CheckpointPage(self.name)
    }

    /// Makes the encoding of its head omit no deletion.
    pub(super) fn clear_bitmaps(&mut self) {
        self.bitmaps = Arc::default();
    }

    fn decode_bitmaps(&self, bytes: &[u8]) -> Option<Bitmaps> {
        let body = bytes.strip_prefix(MAGIC).filter(|_| has_valid_checksum(bytes))?;
        let (name, records): (SegmentName, Vec<(u128, &[u8])>) = postcard::from_bytes(body).ok()?;
        let decode_record =
            |(id, bytes)| Some((id, Arc::new(RoaringBitmap::deserialize_from(bytes).ok()?)));
        (name == self.name).then(|| records.into_iter().map(decode_record).collect())?
    }

    /// Returns `None` if the object is absent or damaged.
    async fn read_bitmaps(
        &self,
        storage: &Storage,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<Option<Arc<Bitmaps>>> {
        let key = self.get_object().get_key(name);
        for _ in 0..READ_ATTEMPT_COUNT {
            let GetOutcome::Found { bytes, .. } = storage.get_object(&key, None, context).await?
            else {
                break;
            };
            if let Some(bitmaps) = self.decode_bitmaps(&bytes) {
                return Ok(Some(Arc::new(bitmaps)));
            }
        }
        Ok(None)
    }
}

impl Log {
    pub(crate) fn get_deletion_object(&self) -> Option<ObjectName> {
        self.extension.deletions.as_ref().map(DeletionObject::get_object)
    }

    /// Returns the deletions of `segment` that the stored head omits.
    pub(super) fn get_omitted_deletions(&self, segment: &HeadSegment) -> Option<&RoaringBitmap> {
        self.extension.deletions.as_ref()?.bitmaps.get(&segment.id).map(|bitmap| &**bitmap)
    }

    /// Makes a copy of the head in another store hold all deletions.
    pub(crate) fn forget_deletion_object(&mut self) {
        self.extension.deletions = None;
    }

    /// Records the present object as garbage. Without a new `object`, the head stores all deletions.
    pub(crate) fn replace_deletion_object(&mut self, object: Option<DeletionObject>, now_ms: i64) {
        if let Some(old) = std::mem::replace(&mut self.extension.deletions, object) {
            self.add_garbage(old.get_object(), now_ms);
        }
    }
}

impl Head {
    /// Returns the size of all deletion bitmaps.
    pub(crate) fn count_deletion_bytes(&self) -> u64 {
        let bitmaps = self.get_segments().iter().map(|segment| &segment.live.deleted);
        bitmaps.filter(|b| !b.is_empty()).map(|bitmap| bitmap.serialized_size() as u64).sum()
    }

    /// Returns the number of deletions that the stored head has itself.
    pub(crate) fn count_inline_deletions(&self) -> u64 {
        let count_inline = |segment: &HeadSegment| {
            let omitted = self.log.get_omitted_deletions(segment);
            segment.live.deleted.len() - omitted.map_or(0, RoaringBitmap::len)
        };
        self.get_segments().iter().map(count_inline).sum()
    }

    /// Completes the decoded head of namespace `name` with its deletion object, which the earlier
    /// head `known` may have. Returns `false` if that object is absent or damaged.
    pub(crate) async fn load_deletions(
        &mut self,
        storage: &Storage,
        name: &NamespaceName,
        known: &Self,
        context: &RequestContext,
    ) -> Result<bool> {
        let Some(object) = &mut self.log.extension.deletions else { return Ok(true) };
        let bitmaps = match &known.log.extension.deletions {
            Some(other) if other.name == object.name && !other.bitmaps.is_empty() => {
                Some(other.bitmaps.clone())
            }
            _ => Box::pin(object.read_bitmaps(storage, name, context)).await?,
        };
        let Some(bitmaps) = bitmaps else { return Ok(false) };
        for segment in self.contents.iter_mut().flat_map(|contents| &mut contents.segments) {
            let Some(omitted) = bitmaps.get(&segment.id) else { continue };
            if omitted.max().is_some_and(|ordinal| u64::from(ordinal) >= segment.count_rows()) {
                return Ok(false);
            }
            segment.delete_rows(omitted);
            // The known segment keeps what queries have derived from its deletions.
            if let Some(other) = known.get_segments().iter().find(|other| other.id == segment.id)
                && other.live.deleted == segment.live.deleted
                && other.is_placeholder() == segment.is_placeholder()
            {
                segment.live = other.live.clone();
            }
        }
        object.bitmaps = bitmaps;
        Ok(true)
    }
}
