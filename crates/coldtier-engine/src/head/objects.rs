//! The objects of segments, as the block cache sees them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::plan::{SegmentCache, SegmentName};
use coldtier_index::segment::Segment;
use coldtier_storage::CachedObject;
use serde::{Deserialize, Serialize};

use super::HeadSegment;
use crate::NamespaceName;

/// What a node needs to load the object of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentObject {
    /// The name of the object.
    pub name: SegmentName,
    /// The length of the object, without checksums.
    pub length: u64,
    prefetch_ranges: Vec<Range<u64>>,
    /// The namespace that stores a shared object. A staged object is never shared.
    #[serde(skip)]
    pub(crate) origin: Option<NamespaceName>,
}

impl SegmentObject {
    pub(crate) fn from_segment(segment: &HeadSegment) -> Option<Self> {
        let origin = segment.origin.clone();
        let (name, segment) = (segment.get_name()?, &segment.live.segment);
        let (length, prefetch_ranges) = (segment.get_data_length(), segment.get_prefetch_ranges());
        Some(Self { name, length, prefetch_ranges, origin })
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
