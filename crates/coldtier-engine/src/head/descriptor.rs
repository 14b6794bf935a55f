//! Segments as plain data, for the stored head and for nodes that work without it.

use std::error::Error;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::model::IndexError;
use coldtier_index::plan::DataLocation;
use coldtier_index::segment::{LiveSegment, Segment, SegmentId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::HeadSegment;
use crate::{NamespaceName, Result};

pub(super) type DecodeResult<T> = Result<T, Box<dyn Error>>;

/// Everything that a node needs to open and search a segment, without its namespace's head.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SegmentDescriptor {
    /// The namespace that stores the object. For a shared segment, that is its origin.
    namespace: NamespaceName,
    record: SegmentRecord,
}

/// The stored form of a segment in a head, which implies the namespace.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SegmentRecord {
    pub(super) id: u128,
    root: Bytes,
    location: DataLocation,
    /// A Roaring bitmap in its portable format.
    deleted: Bytes,
}

impl SegmentDescriptor {
    /// Describes a new segment of `namespace`, which has no deleted rows.
    pub(crate) fn new(
        namespace: NamespaceName,
        id: u128,
        root: Bytes,
        location: DataLocation,
    ) -> Self {
        let deleted = encode_bitmap(&RoaringBitmap::new());
        Self { namespace, record: SegmentRecord { id, root, location, deleted } }
    }

    /// Opens the segment as part of `namespace`. This sends no storage request.
    pub(crate) fn open_segment(self, namespace: &NamespaceName) -> Result<HeadSegment, IndexError> {
        let (id, origin) = (self.record.id, Some(self.namespace).filter(|name| name != namespace));
        let live = decode_segment(self.record, &[])
            .map_err(|error| IndexError::Corrupt(error.to_string()))?;
        Ok(HeadSegment { id, live, origin })
    }
}

impl HeadSegment {
    /// Describes this segment of `namespace`.
    pub(crate) fn create_descriptor(&self, namespace: &NamespaceName) -> SegmentDescriptor {
        let namespace = self.origin.as_ref().unwrap_or(namespace).clone();
        SegmentDescriptor { namespace, record: encode_segment(self, None) }
    }

    pub(crate) fn encode_deletions(&self) -> Bytes {
        encode_bitmap(&self.live.deleted)
    }
}

fn encode_bitmap(bitmap: &RoaringBitmap) -> Bytes {
    let mut bytes = Vec::with_capacity(bitmap.serialized_size());
    bitmap.serialize_into(&mut bytes).expect("a Vec accepts any bitmap");
    bytes.into()
}

/// Leaves out the `omitted` deletions.
pub(super) fn encode_segment(
    segment: &HeadSegment,
    omitted: Option<&RoaringBitmap>,
) -> SegmentRecord {
    let deleted = match omitted {
        None => segment.encode_deletions(),
        // Deletions only accumulate.
        Some(omitted) if omitted.len() == segment.live.deleted.len() => {
            encode_bitmap(&RoaringBitmap::new())
        }
        Some(omitted) => encode_bitmap(&(&*segment.live.deleted - omitted)),
    };
    SegmentRecord {
        id: segment.id,
        root: segment.live.segment.encode_root(),
        location: segment.live.segment.get_location().clone(),
        deleted,
    }
}

/// Shares the opened segment with the same id among `known`.
pub(super) fn decode_segment(
    record: SegmentRecord,
    known: &[HeadSegment],
) -> DecodeResult<LiveSegment> {
    let deleted = RoaringBitmap::deserialize_from(&record.deleted[..])?;
    let segment = match known.iter().find(|segment| segment.id == record.id) {
        Some(segment) if *segment.live.deleted == deleted => return Ok(segment.live.clone()),
        Some(segment) => segment.live.segment.clone(),
        None => Arc::new(Segment::open(record.root, record.location)?),
    };
    if let Some(ordinal) = deleted.max().filter(|&ordinal| ordinal >= segment.get_row_count()) {
        return Err(format!("deleted ordinal {ordinal} exceeds its segment").into());
    }
    Ok(LiveSegment::new(SegmentId(record.id), segment, Arc::new(deleted)))
}
