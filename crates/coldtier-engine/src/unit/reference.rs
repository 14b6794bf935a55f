//! Names a unit to a worker, in as few bytes as the worker's knowledge allows.
//!
//! A reference is a digest of the schema, the segment's id and its deletions. After a save it also
//! has the digest of the previous unit and the few rows that differ. A worker that knows neither
//! asks for a description. It checks the digest of whatever it assembles.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::model::{IndexError, InferenceState, Schema};
use coldtier_runtime::{ExpiringMap, Runtime};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::Unit;
use crate::head::{HeadSegment, SegmentDescriptor};
use crate::{NamespaceName, Result};

/// Every task carries the rows that differ from the predecessor, so they must be few.
const PREDECESSOR_ROW_COUNT_MAX: u64 = 128;

/// The versions of a segment that a worker keeps: coordinators lag, and pins keep old ones.
const VERSION_COUNT_MAX: usize = 4;

/// A worker keeps the root of a segment for this long after its last task.
const SEGMENT_LIFETIME: Duration = Duration::from_secs(300);

/// The unit from which another one differs only by further deletions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Predecessor {
    digest: u128,
    deleted_ordinals: Vec<u32>,
}

impl Predecessor {
    pub(super) fn new(earlier: &Unit, segment: &HeadSegment) -> Option<Self> {
        let (earlier_rows, rows) = (&*earlier.segments[0].live.deleted, &*segment.live.deleted);
        (rows.len() <= earlier_rows.len() + PREDECESSOR_ROW_COUNT_MAX
            && earlier_rows.is_subset(rows))
        .then(|| Self {
            digest: earlier.digest,
            deleted_ordinals: (rows - earlier_rows).into_iter().collect(),
        })
    }
}

/// Identifies a unit of one segment.
#[derive(Debug, Serialize, Deserialize)]
pub struct UnitReference {
    name: NamespaceName,
    segment_id: u128,
    digest: u128,
    predecessor: Option<Predecessor>,
    description: Option<Box<Description>>,
}

#[derive(Serialize, Deserialize)]
struct Description {
    schema: Arc<Schema>,
    inference: InferenceState,
    segment: SegmentDescription,
}

impl std::fmt::Debug for Description {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Description")
    }
}

#[derive(Serialize, Deserialize)]
enum SegmentDescription {
    Deletions(bytes::Bytes),
    Whole(SegmentDescriptor),
    /// All segments of a snapshot, for one task. Since format version 5.
    Snapshot(Vec<SegmentDescriptor>),
}

/// What a worker lacks to open a unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum UnknownUnit {
    /// It has the segment, with other deletions or another schema.
    Version,
    /// It has nothing.
    Segment,
}

pub(super) fn compute_schema_digest(schema: &Schema) -> u128 {
    let encoded = postcard::to_stdvec(&(schema, &schema.inference));
    XxHash3_128::oneshot(&encoded.expect("a Vec accepts any schema"))
}

/// A sum follows a save in time that does not depend on the earlier deletions.
pub(super) fn sum_row_digests(ordinals: &RoaringBitmap) -> u128 {
    let digests = ordinals.iter().map(|ordinal| XxHash3_128::oneshot(&ordinal.to_le_bytes()));
    digests.fold(0, u128::wrapping_add)
}

pub(super) fn compute_unit_digest(schema_digest: u128, id: u128, deletion_digest: u128) -> u128 {
    XxHash3_128::oneshot([schema_digest, id, deletion_digest].map(u128::to_le_bytes).as_flattened())
}

impl Unit {
    /// Identifies the schema, the segment and its deletions, in a unit with an object.
    pub fn get_digest(&self) -> u128 {
        self.digest
    }

    /// Returns the reference to a unit with an object, for a worker that has reported `unknown`.
    pub fn create_reference(&self, unknown: Option<UnknownUnit>) -> UnitReference {
        let (segment, schema) = (&self.segments[0], &self.snapshot.schema);
        let description = unknown.map(|unknown| {
            let segment = match unknown {
                UnknownUnit::Version => SegmentDescription::Deletions(segment.encode_deletions()),
                UnknownUnit::Segment => {
                    SegmentDescription::Whole(segment.create_descriptor(&self.name))
                }
            };
            let (schema, inference) = (schema.clone(), schema.inference.clone());
            Box::new(Description { schema, inference, segment })
        });
        UnitReference {
            name: self.name.clone(),
            segment_id: segment.id,
            digest: self.digest,
            predecessor: self.predecessor.clone(),
            description,
        }
    }

    /// Returns a reference that describes all segments of this unit. Its receiver keeps nothing of it.
    pub fn describe_segments(&self) -> UnitReference {
        let descriptors = self.segments.iter().map(|s| s.create_descriptor(&self.name));
        let schema = &self.snapshot.schema;
        let description = Description {
            schema: schema.clone(),
            inference: schema.inference.clone(),
            segment: SegmentDescription::Snapshot(descriptors.collect()),
        };
        UnitReference {
            name: self.name.clone(),
            segment_id: 0,
            digest: 0,
            predecessor: None,
            description: Some(Box::new(description)),
        }
    }
}

/// The units that coordinators have described to this node. The newest version comes first.
pub(crate) struct KnownUnits(ExpiringMap<(NamespaceName, u128), VecDeque<Arc<Unit>>>);

impl KnownUnits {
    pub(crate) fn new(runtime: &Runtime, capacity_bytes: u64) -> Self {
        Self(ExpiringMap::new(runtime, SEGMENT_LIFETIME, capacity_bytes))
    }

    pub(crate) fn open_unit(
        &self,
        reference: UnitReference,
    ) -> Result<Result<Arc<Unit>, UnknownUnit>> {
        let UnitReference { name, segment_id, digest, predecessor, description } = reference;
        let key = (name, segment_id);
        let versions = self.0.visit_value(&key, |versions| versions.clone()).unwrap_or_default();
        let find_version = |digest| versions.iter().find(|unit| unit.digest == digest);
        if let Some(unit) = find_version(digest) {
            return Ok(Ok(unit.clone()));
        }
        let unit = if let Some(predecessor) = predecessor
            && let Some(base) = find_version(predecessor.digest)
        {
            let mut segment = base.segments[0].clone();
            segment.delete_rows(&RoaringBitmap::from_iter(predecessor.deleted_ordinals));
            Unit::from_segment(
                &key.0,
                (&base.snapshot.schema, base.schema_digest),
                segment,
                Some(base),
            )
        } else if let Some(description) = description
            && let Some(unit) = open_description(&key.0, *description, &versions)?
        {
            unit
        } else if versions.is_empty() {
            return Ok(Err(UnknownUnit::Segment));
        } else {
            return Ok(Err(UnknownUnit::Version));
        };
        if unit.digest != digest {
            let message = format!("segment {segment_id:x} of a task does not match its digest");
            return Err(IndexError::Corrupt(message).into());
        }
        if unit.object.is_none() {
            return Ok(Ok(Arc::new(unit)));
        }
        let (size, unit) = (estimate_memory(&unit.segments[0]), Arc::new(unit));
        Ok(Ok(self.0.visit_or_insert(&key, size, VecDeque::new, |versions| {
            // A concurrent task may have opened the same unit.
            versions.iter().find(|known| known.digest == digest).cloned().unwrap_or_else(|| {
                versions.truncate(VERSION_COUNT_MAX - 1);
                versions.push_front(unit.clone());
                unit
            })
        })))
    }

    /// Forgets the units that `is_removed` selects.
    pub(crate) fn remove_units(&self, is_removed: impl Fn(&Unit) -> bool) {
        self.0.retain_values(|_, versions| !versions.iter().any(|unit| is_removed(unit)));
    }
}

/// Returns `None` if `description` needs one of `versions`, and there is none.
fn open_description(
    name: &NamespaceName,
    Description { schema, inference, segment }: Description,
    versions: &VecDeque<Arc<Unit>>,
) -> Result<Option<Unit>> {
    let schema = Arc::new(Schema { inference, ..Arc::unwrap_or_clone(schema) });
    let segment = match segment {
        SegmentDescription::Snapshot(descriptors) => {
            let segments = descriptors.into_iter().map(|descriptor| descriptor.open_segment(name));
            return Ok(Some(Unit::new(name, &schema, segments.collect::<Result<_, _>>()?)));
        }
        SegmentDescription::Whole(descriptor) => descriptor.open_segment(name)?,
        SegmentDescription::Deletions(encoded) => {
            let deleted =
                RoaringBitmap::deserialize_from(&encoded[..]).map_err(IndexError::from)?;
            let segments = || versions.iter().map(|unit| &unit.segments[0]);
            // A base with fewer deletions keeps what queries have derived from them.
            let base = segments().find(|segment| segment.live.deleted.is_subset(&deleted));
            let without_deletions = || segments().next().map(HeadSegment::without_deletions);
            let Some(mut segment) = base.cloned().or_else(without_deletions) else {
                return Ok(None);
            };
            segment.delete_rows(&deleted);
            segment
        }
    };
    Ok(Some(Unit::from_segment(
        name,
        (&schema, compute_schema_digest(&schema)),
        segment,
        versions.front(),
    )))
}

/// The root, and two bitmaps of the rows for each version.
fn estimate_memory(segment: &HeadSegment) -> u64 {
    let bitmap_bytes = segment.count_rows() / 8;
    segment.live.segment.get_root_length() as u64
        + segment.live.segment.get_external_root_length()
        + 2 * VERSION_COUNT_MAX as u64 * bitmap_bytes
}

impl HeadSegment {
    fn without_deletions(&self) -> Self {
        let (live, segment) = (&self.live, self.live.segment.clone());
        let live = coldtier_index::segment::LiveSegment::new(live.id, segment, Arc::default());
        Self { live, ..self.clone() }
    }
}
