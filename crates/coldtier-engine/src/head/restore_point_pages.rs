//! The older restore points of a namespace that has many. See `journal/restore-point-pages.md`.
//!
//! ```text
//! page = "CTRP", its name and a table of restore points in postcard encoding, XXH3 checksum
//! ```
//!
//! A page lists every object of its points. The head keeps listing such an object while it is live,
//! shared or used by an inline point, and then until its pages have expired. It forgets the others, which
//! no commit can put into its garbage. So only a deletion of orphans or of returned segments reads pages.
//! Since version 5.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::Bytes;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{RequestContext, Storage, StorageError};
use futures::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::restore_points::RetainedObject;
use super::{
    Contents, Head, ObjectName, RestorePoint, RestorePointTable, has_valid_checksum,
    read_verified_object,
};
use crate::{NamespaceName, RestorePointReason, Result, SnapshotSelector};

const MAGIC: &[u8] = b"CTRP";
const READ_CONCURRENCY: usize = 32;

/// An immutable object with restore points that expire together.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RestorePointPage {
    /// Stands for all of them. Its record is the page, and it has their latest version, write and expiry.
    pub(crate) summary: RestorePoint,
    pub(crate) first_version: u64,
    first_written_at_ms: i64,
    has_deletion: bool,
}

/// What a reader does about a page that is absent or corrupt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LostPageRule {
    Fail,
    Skip,
}

impl RestorePointPage {
    /// Returns the page `name` with `points` of `table`, and its object. They are in order of expiry.
    pub(crate) fn encode(
        name: SegmentName,
        points: &[RestorePoint],
        table: &RestorePointTable,
    ) -> (Self, Bytes) {
        let is_used = |object: &&RetainedObject| points.iter().any(|p| object.is_used_by(p));
        let contents = RestorePointTable {
            points: table.points.iter().filter(|point| points.contains(point)).copied().collect(),
            objects: table.objects.iter().filter(is_used).cloned().collect(),
            pages: Vec::new(),
        };
        let last = *points.last().expect("a page has a point");
        let versions = points.iter().map(|point| point.snapshot_version);
        let times_ms = points.iter().map(|point| point.written_at_ms);
        let page = Self {
            summary: RestorePoint {
                record: name,
                snapshot_version: versions.clone().fold(last.snapshot_version, u64::max),
                written_at_ms: times_ms.clone().fold(last.written_at_ms, i64::max),
                ..last
            },
            first_version: versions.fold(last.snapshot_version, u64::min),
            first_written_at_ms: times_ms.fold(last.written_at_ms, i64::min),
            has_deletion: points.iter().any(|p| p.reason == RestorePointReason::NamespaceDeletion),
        };
        let bytes = postcard::to_extend(&(name, contents), MAGIC.to_vec());
        let mut bytes = bytes.expect("a Vec accepts any record");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        (page, bytes.into())
    }

    /// Returns `None` unless `bytes` are the intact object of this page.
    pub(crate) fn decode(&self, bytes: &[u8]) -> Option<RestorePointTable> {
        let record = bytes.strip_prefix(MAGIC).filter(|_| has_valid_checksum(bytes))?;
        let (name, table): (SegmentName, _) = postcard::from_bytes(record).ok()?;
        (name == self.summary.record).then_some(table)
    }

    async fn read_table(
        self,
        storage: &Storage,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<RestorePointTable, StorageError> {
        let key = self.summary.get_record().get_key(name);
        let decode = |bytes: &[u8], _: &_| self.decode(bytes).ok_or(());
        let result = read_verified_object(storage, &key, decode, context).await?;
        result.map_err(|()| StorageError::Corrupt { key, offset: 0 })
    }
}

impl RestorePointTable {
    pub(crate) fn get_pages(&self) -> &[RestorePointPage] {
        &self.pages
    }

    /// Makes the head list the objects of `contents`, which a restore has taken from one of the pages.
    pub(crate) fn retain_paged_objects(&mut self, contents: &Contents) {
        let first_version = self.pages.iter().map(|page| page.first_version).min();
        let last_version = self.pages.iter().map(|page| page.summary.snapshot_version).max();
        let Some((first_version, last_version)) = first_version.zip(last_version) else { return };
        for (object, length) in contents.list_objects() {
            let retained = RetainedObject { object, length, first_version, last_version };
            if !self.objects.contains(&retained) {
                self.objects.push(retained);
            }
        }
    }
}

impl Head {
    /// Replaces the inline `points` by their stored `page`.
    pub(crate) fn move_restore_points(&mut self, points: &[RestorePoint], page: RestorePointPage) {
        let mut listed = BTreeSet::from_iter(self.list_live_objects());
        let table = &mut self.log.extension.checkpoints.restore_points;
        table.points.retain(|point| !points.contains(point));
        table.pages.push(page);
        let inline = table.objects.iter().filter(|o| table.points.iter().any(|p| o.is_used_by(p)));
        listed.extend(inline.map(|retained| retained.object.clone()));
        // The collector of a shared segment reads only the heads of its branches.
        table.objects.retain(|retained| {
            listed.contains(&retained.object) || matches!(retained.object, ObjectName::Shared(..))
        });
    }

    /// Returns this head of namespace `name` with the restore points of the pages that `is_needed`
    /// selects. The result is only for reading.
    pub(crate) async fn read_restore_points(
        &self,
        (storage, name): (&Storage, &NamespaceName),
        is_needed: impl Fn(&RestorePointPage) -> bool,
        rule: LostPageRule,
        context: &RequestContext,
    ) -> Result<Cow<'_, Self>> {
        let pages = self.log.get_restore_points().pages.iter().filter(|page| is_needed(page));
        let reads = Vec::from_iter(pages.map(|page| page.read_table(storage, name, context)));
        let (mut head, mut reads) =
            (Cow::Borrowed(self), stream::iter(reads).buffered(READ_CONCURRENCY));
        while let Some(result) = reads.next().await {
            let paged = match result {
                Err(StorageError::NotFound { .. } | StorageError::Corrupt { .. })
                    if rule == LostPageRule::Skip =>
                {
                    continue;
                }
                result => result?,
            };
            let table = &mut head.to_mut().log.extension.checkpoints.restore_points;
            table.objects.extend(paged.objects);
            for point in paged.points {
                table.insert_paged_point(point, self.log.snapshot_version);
            }
        }
        Ok(head)
    }

    /// Like [`Self::read_restore_points`], for all pages.
    pub(crate) async fn read_all_restore_points(
        &self,
        location: (&Storage, &NamespaceName),
        rule: LostPageRule,
        context: &RequestContext,
    ) -> Result<Cow<'_, Self>> {
        self.read_restore_points(location, |_| true, rule, context).await
    }

    /// Like [`Self::read_restore_points`], for the pages that can affect [`Self::select_restore_point`],
    /// and those with later deletions.
    pub(crate) async fn read_selectable_points(
        &self,
        location: (&Storage, &NamespaceName),
        selector: SnapshotSelector,
        unstored: &[RestorePoint],
        context: &RequestContext,
    ) -> Result<Cow<'_, Self>> {
        if matches!(self.select_restore_point(location.1, selector, unstored), Ok(None)) {
            return Ok(Cow::Borrowed(self));
        }
        let entries = self.log.get_restore_points().list_entries();
        let selectable_ms = entries.map(|entry| entry.written_at_ms).filter(|&written_at_ms| {
            matches!(selector, SnapshotSelector::Time(ms) if written_at_ms <= ms && unstored.is_empty())
        });
        let latest_ms = selectable_ms.max();
        let is_needed = |page: &RestorePointPage| match selector {
            SnapshotSelector::Version(version) => {
                page.summary.snapshot_version >= version
                    && (page.first_version <= version || page.has_deletion)
            }
            SnapshotSelector::Time(time_ms) => {
                page.has_deletion
                    || (page.first_written_at_ms <= time_ms
                        && Some(page.summary.written_at_ms) >= latest_ms)
            }
        };
        self.read_restore_points(location, is_needed, LostPageRule::Fail, context).await
    }
}
