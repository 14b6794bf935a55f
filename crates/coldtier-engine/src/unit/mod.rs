//! Divides the segments of a large namespace into the units of its queries.
//!
//! Each large segment is one unit, which any node can search. The small segments and the tail change
//! with every few writes, so they form one unit that stays on the coordinator. Units derive from the
//! head alone, so a result does not depend on the cluster's size or on the node that ran a task.

pub(crate) mod cold_search;
mod reference;
pub(crate) mod scan;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use coldtier_index::model::{QueryRequest, Schema};
use coldtier_index::plan::Round;
use coldtier_index::query::list_early_ranges;
use coldtier_index::segment::SegmentId;
use coldtier_index::segment::Snapshot;

pub(crate) use self::reference::KnownUnits;
use self::reference::{Predecessor, compute_schema_digest, compute_unit_digest, sum_row_digests};
pub use self::reference::{UnitReference, UnknownUnit};
use crate::head::{HeadSegment, SegmentObjects, StoredHead};
use crate::{EngineConfig, NamespaceName, SegmentObject};

/// A segment is a unit if it has at least this part of [`EngineConfig::scattered_row_count_min`].
const UNIT_SIZE_DIVISOR: u64 = 24;

/// Rows above this size count as several, as they do in the bound of a segment.
const ROW_BYTES_MAX: u64 = 4 << 10;

/// Decides which segments are units of their own.
#[derive(Clone, Copy)]
pub(crate) struct UnitRule {
    unit_size_min: u64,
    /// A search of fewer uncached codes gains nothing from the link of another node.
    cold_code_bytes_min: u64,
}

impl UnitRule {
    pub(crate) fn new(config: &EngineConfig) -> Self {
        Self {
            unit_size_min: config.scattered_row_count_min / UNIT_SIZE_DIVISOR,
            cold_code_bytes_min: config.scan_part_bytes,
        }
    }

    /// Returns `None` if a namespace with `segments` is too small to be scattered.
    pub(crate) fn select(config: &EngineConfig, segments: &[HeadSegment]) -> Option<Self> {
        let rule = Self::new(config);
        let is_large =
            segments.iter().map(measure_segment).sum::<u64>() >= config.scattered_row_count_min;
        (is_large && segments.iter().any(|segment| rule.is_unit(segment))).then_some(rule)
    }

    pub(crate) fn is_unit(self, segment: &HeadSegment) -> bool {
        !segment.is_inline() && measure_segment(segment) >= self.unit_size_min
    }
}

/// Counts deleted rows too, so that a deletion moves no segment.
fn measure_segment(segment: &HeadSegment) -> u64 {
    segment.count_rows().max(segment.get_stored_bytes() / ROW_BYTES_MAX)
}

/// The object of a segment that is a unit.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct UnitObject {
    /// The key in storage, which a branch shares with its source.
    pub key: String,
    /// The length and the order of loading.
    pub object: SegmentObject,
}

impl UnitObject {
    pub(crate) fn from_segment(name: &NamespaceName, segment: &HeadSegment) -> Option<Self> {
        let key = segment.get_object()?.get_key(name);
        Some(Self { key, object: SegmentObject::from_segment(segment)? })
    }
}

/// Some segments of one snapshot of one namespace.
pub struct Unit {
    pub(crate) name: NamespaceName,
    pub(crate) segments: Vec<HeadSegment>,
    pub(crate) snapshot: Arc<Snapshot>,
    /// The cache's handles of `segments`, from the first task on.
    pub(crate) objects: OnceLock<Arc<SegmentObjects>>,
    /// `None` in the unit that stays on the coordinator.
    object: Option<UnitObject>,
    /// Identifies the schema, the segment and its deletions. 0 without `object`.
    digest: u128,
    schema_digest: u128,
    deletion_digest: u128,
    predecessor: Option<Predecessor>,
}

impl Unit {
    fn new(name: &NamespaceName, schema: &Arc<Schema>, segments: Vec<HeadSegment>) -> Self {
        let live_segments = segments.iter().map(|s| s.live.clone().with_id(SegmentId(s.id)));
        let snapshot = Snapshot { schema: schema.clone(), segments: live_segments.collect() };
        Self {
            name: name.clone(),
            segments,
            snapshot: Arc::new(snapshot),
            objects: OnceLock::new(),
            object: None,
            digest: 0,
            schema_digest: 0,
            deletion_digest: 0,
            predecessor: None,
        }
    }

    /// `earlier` is any unit of the same segment.
    fn from_segment(
        name: &NamespaceName,
        (schema, schema_digest): (&Arc<Schema>, u128),
        segment: HeadSegment,
        earlier: Option<&Arc<Self>>,
    ) -> Self {
        let object = UnitObject::from_segment(name, &segment);
        let deleted = &*segment.live.deleted;
        let deletion_digest = earlier.map_or_else(
            || sum_row_digests(deleted),
            |unit| {
                let earlier_rows = &*unit.segments[0].live.deleted;
                (unit.deletion_digest.wrapping_add(sum_row_digests(&(deleted - earlier_rows))))
                    .wrapping_sub(sum_row_digests(&(earlier_rows - deleted)))
            },
        );
        let digest = compute_unit_digest(schema_digest, segment.id, deletion_digest);
        Self {
            object,
            digest,
            schema_digest,
            deletion_digest,
            ..Self::new(name, schema, vec![segment])
        }
    }

    /// Returns the same segments with the further deletions of `snapshot`, as a unit that stays on this node.
    pub(crate) fn replace_snapshot(&self, snapshot: Snapshot) -> Self {
        let unit = Self::new(&self.name, &self.snapshot.schema, self.segments.clone());
        Self { snapshot: Arc::new(snapshot), objects: self.objects.clone(), ..unit }
    }

    /// Returns the ranges that `request` reads beside the roots that are not loaded.
    pub(crate) fn list_early_ranges(&self, request: &QueryRequest) -> Round {
        let stubs = self.segments.iter().filter(|segment| !segment.live.segment.is_root_loaded());
        let list_ranges = |segment: &HeadSegment| {
            let ranges = list_early_ranges(&self.snapshot.schema, &segment.live.segment, request);
            segment.get_name().filter(|_| !ranges.is_empty()).map(|name| (name, ranges))
        };
        stubs.filter_map(list_ranges).collect()
    }

    /// Returns the name of the namespace.
    pub fn get_name(&self) -> &NamespaceName {
        &self.name
    }

    /// Returns `None` for the unit that only its coordinator can search.
    pub fn get_object(&self) -> Option<&UnitObject> {
        self.object.as_ref()
    }
}

/// The head on which a scattered query runs.
#[derive(Clone)]
pub struct ScatteredHead {
    pub(crate) name: NamespaceName,
    pub(crate) stored: Arc<StoredHead>,
    pub(crate) rule: UnitRule,
    pub(crate) has_workers: bool,
    /// By the id of each segment whose scan one query divides, the number of its parts.
    pub(crate) part_counts: BTreeMap<u128, u32>,
}

/// The units of one head. Each of its segments is in exactly one.
pub struct UnitSet {
    /// The units. The one without an object, if there is one, is the last.
    pub units: Vec<Arc<Unit>>,
    /// The sequence of the head.
    pub sequence: u64,
    stored: Weak<StoredHead>,
}

impl ScatteredHead {
    pub(crate) fn new(name: &NamespaceName, stored: &Arc<StoredHead>, rule: UnitRule) -> Self {
        let (name, stored) = (name.clone(), stored.clone());
        Self { name, stored, rule, has_workers: true, part_counts: BTreeMap::new() }
    }

    /// Reports whether workers cache the units. Otherwise the namespace is small enough for its
    /// coordinator, and only a scan is divided.
    pub fn has_workers(&self) -> bool {
        self.has_workers
    }

    /// Reports whether the query gains nothing from other nodes.
    pub fn is_single_unit(&self) -> bool {
        !self.has_workers && self.part_counts.is_empty()
    }

    /// Returns all segments, of which there may be none, as a unit that stays on this node.
    pub fn create_single_unit(&self) -> Unit {
        let contents = self.stored.head.contents.as_ref().expect("a tombstone has no segments");
        let unit = Unit::new(&self.name, &contents.schema, contents.segments.clone());
        Unit { objects: self.stored.objects.clone(), ..unit }
    }

    /// Returns the number of parts into which the query divides `unit`.
    pub fn count_parts(&self, unit: &Unit) -> u32 {
        self.part_counts.get(&unit.segments[0].id).copied().unwrap_or(1)
    }

    /// Returns the name of the namespace.
    pub fn get_name(&self) -> &NamespaceName {
        &self.name
    }

    /// Returns the units. It shares those of `previous` that have not changed.
    pub fn create_units(&self, previous: Option<&Arc<UnitSet>>) -> Arc<UnitSet> {
        if let Some(set) = previous.filter(|set| set.stored.as_ptr() == Arc::as_ptr(&self.stored)) {
            return set.clone();
        }
        let contents = self.stored.head.contents.as_ref().expect("a tombstone has no segments");
        let schema = (&contents.schema, compute_schema_digest(&contents.schema));
        let create_unit = |segment: &HeadSegment| {
            let mut earlier_units = previous.iter().flat_map(|set| &set.units);
            let earlier = earlier_units
                .find(|unit| unit.schema_digest == schema.1 && unit.segments[0].id == segment.id);
            match earlier {
                Some(unit)
                    if Arc::ptr_eq(&unit.segments[0].live.deleted, &segment.live.deleted) =>
                {
                    unit.clone()
                }
                _ => Arc::new(Unit {
                    predecessor: earlier.and_then(|unit| Predecessor::new(unit, segment)),
                    ..Unit::from_segment(&self.name, schema, segment.clone(), earlier)
                }),
            }
        };
        let (large, small): (Vec<_>, Vec<_>) =
            contents.segments.iter().partition(|segment| self.rule.is_unit(segment));
        let mut units = Vec::from_iter(large.into_iter().map(create_unit));
        if !small.is_empty() {
            let segments = small.into_iter().cloned().collect();
            units.push(Arc::new(Unit::new(&self.name, &contents.schema, segments)));
        }
        let (sequence, stored) = (self.stored.head.log.sequence, Arc::downgrade(&self.stored));
        Arc::new(UnitSet { units, sequence, stored })
    }
}
