//! The restore points in a head. See `journal/restore-points.md`.
//!
//! A restore point is an earlier snapshot, whose contents are in an immutable *record*. The head lists
//! the objects of all records, so collection needs no read to keep them. Such an object is never in
//! the head's garbage: it moves there when its last restore point is removed.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use serde::{Deserialize, Serialize};

use super::{Contents, Head, Log, ObjectName, RestorePointPage, SUPERSESSION_STEP};
use crate::{EngineError, NamespaceName, RestorePointReason, Result, SnapshotSelector};

/// The restore points of one namespace. They outlive its deletion.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RestorePointTable {
    /// The oldest first. Only the points from a diverged copy break the order of versions.
    pub(super) points: Vec<RestorePoint>,
    pub(super) objects: Vec<RetainedObject>,
    /// Stored since version 5.
    #[serde(skip)]
    pub(super) pages: Vec<RestorePointPage>,
}

/// A snapshot that a later write has replaced.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestorePoint {
    pub(crate) snapshot_version: u64,
    pub(crate) record: SegmentName,
    pub(crate) reason: RestorePointReason,
    pub(crate) row_count: u64,
    /// The time of the snapshot's last write.
    pub(crate) written_at_ms: i64,
    pub(crate) replaced_at_ms: i64,
    /// The time of the first deletion of a row that the snapshot's segments still store.
    pub(crate) first_deletion_ms: Option<i64>,
}

/// An object that the restore points in a range of versions may use.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct RetainedObject {
    pub(super) object: ObjectName,
    pub(super) length: u64,
    pub(super) first_version: u64,
    pub(super) last_version: u64,
}

impl RetainedObject {
    pub(super) fn is_used_by(&self, point: &RestorePoint) -> bool {
        (self.first_version..=self.last_version).contains(&point.snapshot_version)
    }

    fn overlaps_page(&self, page: &RestorePointPage) -> bool {
        self.first_version <= page.summary.snapshot_version
            && page.first_version <= self.last_version
    }
}

impl RestorePoint {
    pub(crate) fn get_record(&self) -> ObjectName {
        ObjectName::CheckpointPage(self.record)
    }
}

impl RestorePointTable {
    /// Returns the points in the head, which omits those of unread pages.
    pub(crate) fn get_points(&self) -> &[RestorePoint] {
        &self.points
    }

    /// Returns the summary of each page, and the points in the head.
    pub(crate) fn list_entries(&self) -> impl Iterator<Item = &RestorePoint> {
        self.pages.iter().map(|page| &page.summary).chain(&self.points)
    }

    /// Adds `point` of the head's own snapshot, which has `contents`. The head has `format_version`.
    pub(crate) fn add_point(
        &mut self,
        point: RestorePoint,
        contents: &Contents,
        format_version: FormatVersion,
    ) {
        self.retain_objects(point.snapshot_version, contents.list_objects(), format_version);
        self.insert_point(point, |other| other.snapshot_version < point.snapshot_version);
    }

    /// Adds `point` of a diverged copy, whose version does not tell its age. It uses `objects`.
    pub(crate) fn add_foreign_point(
        &mut self,
        point: RestorePoint,
        objects: Vec<(ObjectName, u64)>,
    ) {
        self.retain_objects(point.snapshot_version, objects, FormatVersion::V4);
        self.insert_point(point, |_| false);
    }

    /// Since format version 5, an object has a range for each series of points that use it. So a point
    /// in between, whose expiry does not depend on the object's deleted rows, does not retain it.
    fn retain_objects(
        &mut self,
        version: u64,
        objects: Vec<(ObjectName, u64)>,
        format_version: FormatVersion,
    ) {
        let previous =
            self.points.iter().map(|point| point.snapshot_version).filter(|&v| v < version).max();
        let is_extensible = |retained: &RetainedObject| {
            format_version < FormatVersion::V5 || previous <= Some(retained.last_version)
        };
        for (object, length) in objects {
            match self
                .objects
                .iter_mut()
                .find(|retained| retained.object == object && is_extensible(retained))
            {
                Some(retained) => {
                    retained.first_version = retained.first_version.min(version);
                    retained.last_version = retained.last_version.max(version);
                }
                None => self.objects.push(RetainedObject {
                    object,
                    length,
                    first_version: version,
                    last_version: version,
                }),
            }
        }
    }

    /// Inserts `point` after the last one that `is_older` selects, or that has no later write.
    fn insert_point(&mut self, point: RestorePoint, is_older: impl Fn(&RestorePoint) -> bool) {
        let previous_index = (self.points.iter())
            .rposition(|other| is_older(other) || other.written_at_ms <= point.written_at_ms);
        self.points.insert(previous_index.map_or(0, |index| index + 1), point);
    }

    /// Inserts `point` of a page of the head with `head_version`. Versions give the order since the last
    /// import of a diverged copy, whatever the clocks. Before that, only times do.
    pub(super) fn insert_paged_point(&mut self, point: RestorePoint, head_version: u64) {
        let is_after_import = point.snapshot_version + SUPERSESSION_STEP / 4 > head_version;
        let get_order = |point: &RestorePoint| {
            (if is_after_import { 0 } else { point.written_at_ms }, point.snapshot_version)
        };
        let previous_index = self.points.iter().rposition(|p| get_order(p) < get_order(&point));
        self.points.insert(previous_index.map_or(0, |index| index + 1), point);
    }

    /// Returns the objects that hold the rows of the restore points, with their lengths.
    pub(crate) fn list_data_objects(&self) -> impl Iterator<Item = (ObjectName, u64)> {
        let objects =
            self.objects.iter().map(|retained| (retained.object.clone(), retained.length));
        BTreeMap::from_iter(objects).into_iter()
    }

    /// Reports whether `object` is the record of a periodic restore point, which a failure of its
    /// writer may have left unstored.
    pub(crate) fn may_lack_record(&self, object: &ObjectName) -> bool {
        let mut periodic = self.points.iter().filter(|p| p.reason == RestorePointReason::Periodic);
        periodic.any(|point| point.get_record() == *object)
    }

    /// Returns the points with the last keys of the snapshot in `point`: that of the deletion which
    /// has ended its incarnation, and that of the latest deletion.
    pub(crate) fn list_later_deletions(&self, point: &RestorePoint) -> Vec<RestorePoint> {
        let later = self.points.iter().copied().skip_while(|other| other != point);
        let mut deletions = later.filter(|p| p.reason == RestorePointReason::NamespaceDeletion);
        deletions.next().into_iter().chain(deletions.last()).collect()
    }

    /// Returns the pages, the records and the data objects.
    pub(crate) fn list_objects(&self) -> impl Iterator<Item = ObjectName> {
        let records = self.list_entries().map(RestorePoint::get_record);
        records.chain(self.list_data_objects().map(|(object, _)| object))
    }
}

impl Log {
    pub(crate) fn get_restore_points(&self) -> &RestorePointTable {
        &self.extension.checkpoints.restore_points
    }
}

impl Head {
    /// Removes the restore points and pages that `is_removed` selects. Afterwards the garbage has each
    /// listed object that only they used, and none that another one uses. The others become orphans.
    pub(crate) fn remove_restore_points(
        &mut self,
        now_ms: i64,
        is_removed: impl Fn(&RestorePoint) -> bool,
    ) {
        let RestorePointTable { points, objects, pages } =
            &mut self.log.extension.checkpoints.restore_points;
        let removed = pages.extract_if(.., |page| is_removed(&page.summary)).map(|p| p.summary);
        let removed = removed.chain(points.extract_if(.., |point| is_removed(point)));
        let mut released = Vec::from_iter(removed.map(|point| point.get_record()));
        if !released.is_empty() {
            let unused = objects.extract_if(.., |o| {
                !points.iter().any(|point| o.is_used_by(point))
                    && !pages.iter().any(|page| o.overlaps_page(page))
            });
            released.extend(BTreeSet::from_iter(unused.map(|retained| retained.object)));
            released.retain(|object| objects.iter().all(|retained| retained.object != *object));
        }
        if !objects.is_empty() && !self.log.garbage.is_empty() {
            let retained = BTreeSet::from_iter(objects.iter().map(|retained| &retained.object));
            self.log.garbage.retain(|garbage| !retained.contains(&garbage.object));
        }
        if !released.is_empty() {
            let live = BTreeSet::from_iter(self.list_live_objects());
            released.retain(|object| !live.contains(object));
            released.into_iter().for_each(|object| self.log.add_garbage(object, now_ms));
        }
    }

    /// Returns the restore point that `selector` names, or `None` for the current snapshot. A time
    /// passes over the `unstored` ones, and selects none after the deletion of the namespace.
    pub(crate) fn select_restore_point(
        &self,
        name: &NamespaceName,
        selector: SnapshotSelector,
        unstored: &[RestorePoint],
    ) -> Result<Option<RestorePoint>> {
        let is_match = |version, written_at_ms| match selector {
            SnapshotSelector::Version(selected) => version == selected,
            SnapshotSelector::Time(time_ms) => written_at_ms <= time_ms,
        };
        let contents = self.contents.as_ref();
        if contents.is_some_and(|c| is_match(self.log.snapshot_version, c.updated_at_ms)) {
            return Ok(None);
        }
        let points = self.log.get_restore_points().get_points();
        if points.is_empty() {
            self.get_contents(name)?;
        }
        // After a rollback, the deletion may have another point than the snapshot that it has ended.
        let is_deleted = |point: &RestorePoint| {
            let SnapshotSelector::Time(time_ms) = selector else { return false };
            let mut deletions =
                points.iter().filter(|p| p.reason == RestorePointReason::NamespaceDeletion);
            deletions.any(|deletion| {
                let is_later = deletion.written_at_ms >= point.written_at_ms
                    && deletion.replaced_at_ms > point.written_at_ms;
                (is_later || deletion == point) && deletion.replaced_at_ms < time_ms
            })
        };
        let point = (points.iter().copied())
            .rfind(|p| is_match(p.snapshot_version, p.written_at_ms) && !unstored.contains(p));
        point
            .filter(|point| !is_deleted(point))
            .map(Some)
            .ok_or(EngineError::NoRestorePoint(selector))
    }
}

impl Contents {
    /// Returns the immutable objects that hold the rows, with their lengths.
    pub(crate) fn list_objects(&self) -> Vec<(ObjectName, u64)> {
        let describe =
            |s: &super::HeadSegment| Some((s.get_object()?, s.live.segment.get_data_length()));
        self.segments.iter().filter_map(describe).collect()
    }
}
