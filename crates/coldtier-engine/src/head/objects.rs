//! The objects of segments, as the block cache sees them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_crypto::DataKey;
use coldtier_index::plan::{SegmentCache, SegmentName};
use coldtier_index::segment::Segment;
use coldtier_storage::CachedObject;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::HeadSegment;
use crate::NamespaceName;

/// What a node needs to load the object of a segment.
#[derive(Clone, Debug, Serialize)]
pub struct SegmentObject {
    /// The name of the object.
    pub name: SegmentName,
    /// The length of the object, without checksums.
    pub length: u64,
    prefetch_ranges: Vec<Range<u64>>,
    /// Encoded only if `name` is that of an encrypted object, which earlier releases never receive.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) data_key: Option<DataKey>,
    /// The namespace that stores a shared object. A staged object is never shared.
    #[serde(skip)]
    pub(crate) origin: Option<NamespaceName>,
}

impl<'de> Deserialize<'de> for SegmentObject {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, ObjectVisitor)
    }
}

struct ObjectVisitor;

impl<'de> Visitor<'de> for ObjectVisitor {
    type Value = SegmentObject;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the fields of a segment object")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<SegmentObject, A::Error> {
        let create_error = || A::Error::custom("a field is missing");
        let name: SegmentName = fields.next_element()?.ok_or_else(create_error)?;
        let length = fields.next_element()?.ok_or_else(create_error)?;
        let prefetch_ranges = fields.next_element()?.ok_or_else(create_error)?;
        let data_key = if name.is_encrypted() { fields.next_element()?.flatten() } else { None };
        Ok(SegmentObject { name, length, prefetch_ranges, data_key, origin: None })
    }
}

impl SegmentObject {
    pub(crate) fn from_segment(segment: &HeadSegment) -> Option<Self> {
        let (origin, name) =
            (segment.origin.clone(), segment.get_name().filter(|_| !segment.is_placeholder())?);
        let segment = &segment.live.segment;
        let (length, prefetch_ranges) = (segment.get_data_length(), segment.get_prefetch_ranges());
        Some(Self { name, length, prefetch_ranges, data_key: segment.get_data_key(), origin })
    }

    /// Returns the first `byte_count` bytes in the order of loading.
    pub(crate) fn list_first_ranges(&self, mut byte_count: u64) -> Vec<Range<u64>> {
        let truncate_range = |range: &Range<u64>| {
            let length = byte_count.min(range.end - range.start);
            byte_count -= length;
            range.start..range.start + length
        };
        self.prefetch_ranges.iter().map(truncate_range).collect()
    }
}

/// The cached objects of one snapshot, and those of its segments whose root is in their object.
pub(crate) struct SegmentObjects(
    pub(crate) BTreeMap<SegmentName, CachedObject>,
    pub(crate) Vec<(SegmentName, Arc<Segment>)>,
);

impl SegmentCache for SegmentObjects {
    fn get_ranges(&self, name: SegmentName, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        self.0[&name].get_ranges(ranges)
    }

    fn is_local(&self, name: SegmentName, range: &Range<u64>) -> bool {
        self.0[&name].is_on_disk(range.clone())
    }

    fn get_derived_blocks(&self, name: SegmentName, keys: &[u64]) -> Vec<Option<Bytes>> {
        self.0[&name].get_derived_blocks(keys)
    }

    fn insert_derived_block(&self, name: SegmentName, key: u64, bytes: Bytes) {
        self.0[&name].insert_derived_block(key, bytes);
    }
}
