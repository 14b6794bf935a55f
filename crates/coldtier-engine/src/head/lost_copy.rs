//! The snapshot that the store has lost and its backup has kept. See `journal/lost-commits.md`.
//!
//! Lost commits end only by a restore, an overwrite or a deletion that names them. See
//! `journal/decisions-on-losses.md`.

use serde::{Deserialize, Serialize};

use super::{CommitId, Head, Log, RestorePoint};
use crate::RestorePointReason;

/// Records that the head has superseded a copy with lost commits, about which no operator has decided.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LostCopy {
    /// The restore point with the copy's snapshot; `None` if the copy was a tombstone.
    pub(crate) snapshot_version: Option<u64>,
    /// Whether a client has deleted the namespace since the loss.
    pub(crate) is_deleted: bool,
    /// Whether a restore, an overwrite or a deletion has followed the loss, so that no repair selects it.
    pub(crate) is_superseded: bool,
}

impl Log {
    /// Reports whether this log has a swap that `copy` lacks.
    pub(crate) fn has_commits_beyond(&self, copy: &Self) -> bool {
        copy.find_divergence(self).is_some()
    }
}

impl Head {
    /// Returns the latest undecided loss. One ends if its restore point expires or its deletion is repeated.
    pub(crate) fn get_lost_copy(&self) -> Option<LostCopy> {
        let lost = self.log.extension_v5.lost_copy?;
        let is_undecided = match lost.snapshot_version {
            Some(_) => self.get_lost_point(lost).is_some(),
            None => self.contents.is_some() && !lost.is_deleted,
        };
        if is_undecided { Some(lost) } else { self.find_remaining_loss(lost.is_deleted) }
    }

    /// Returns the restore point of `lost`.
    pub(crate) fn get_lost_point(&self, lost: LostCopy) -> Option<RestorePoint> {
        self.list_lost_points().find(|point| Some(point.snapshot_version) == lost.snapshot_version)
    }

    pub(crate) fn list_lost_points(&self) -> impl Iterator<Item = RestorePoint> {
        let points = self.log.get_restore_points().get_points().iter().copied();
        points.filter(|point| point.reason == RestorePointReason::LostCommits)
    }

    /// Returns the version of the latest restore point with lost commits. An import may renumber one.
    fn find_latest_lost_version(&self) -> Option<u64> {
        let latest = self.list_lost_points().max_by_key(|p| (p.replaced_at_ms, p.snapshot_version));
        latest.map(|point| point.snapshot_version)
    }

    fn find_remaining_loss(&self, is_deleted: bool) -> Option<LostCopy> {
        let snapshot_version = Some(self.find_latest_lost_version()?);
        Some(LostCopy { snapshot_version, is_deleted, is_superseded: true })
    }

    /// Returns the latest restore point that a purge keeps. It has rows that nobody has deleted, and is
    /// that of an earlier loss if the lost copy was a tombstone.
    pub(crate) fn get_unpurgeable_version(&self) -> Option<u64> {
        let lost = self.log.extension_v5.lost_copy?;
        self.find_latest_lost_version().filter(|_| !(lost.is_deleted && self.contents.is_none()))
    }

    /// Returns a test for the restore points that a purge keeps: that one, and those of earlier losses.
    pub(crate) fn select_unpurgeable_points(&self) -> impl Fn(&RestorePoint) -> bool + use<> {
        let has_lost_rows = self.get_unpurgeable_version().is_some();
        move |point| has_lost_rows && point.reason == RestorePointReason::LostCommits
    }

    /// Records that the next commit carries a client's deletion of the namespace, whose copy has
    /// `copied_commit`. Other commits can leave a tombstone too, and raise its version.
    pub(crate) fn record_deletion(&mut self, copied_commit: Option<CommitId>) {
        copied_commit.into_iter().for_each(|c| self.log.extension.ancestry.record_deletion(c));
        self.log
            .extension_v5
            .lost_copy
            .iter_mut()
            .for_each(|lost| (lost.is_deleted, lost.is_superseded) = (true, true));
    }

    /// Reports whether a client has certainly deleted the namespace after the commits of the diverged `copy`.
    pub(crate) fn is_deleted_after(&self, copy: &Log) -> bool {
        self.log.extension.ancestry.has_deletion_after(&copy.extension.ancestry)
    }

    /// Removes the restore point of the lost copy.
    pub(crate) fn discard_lost_copy(&mut self, now_ms: i64) {
        let discarded = self.get_lost_copy().and_then(|lost| self.get_lost_point(lost));
        self.remove_restore_points(now_ms, |point| Some(*point) == discarded);
    }

    /// Makes the `restored` restore point of lost commits an ordinary one.
    pub(crate) fn release_lost_point(&mut self, restored: RestorePoint, now_ms: i64) {
        let points = &mut self.log.extension.checkpoints.restore_points.points;
        for point in points.iter_mut().filter(|point| **point == restored) {
            (point.reason, point.replaced_at_ms) = (RestorePointReason::Restore, now_ms);
        }
    }

    /// Makes the latest restore point with lost commits the lost copy, since it needs a decision of its
    /// own. If such points were added, `are_added_deleted` tells whether a deletion has followed them.
    pub(crate) fn select_remaining_loss(&mut self, are_added_deleted: Option<bool>) {
        let is_deleted = self.log.extension_v5.lost_copy.map(|lost| lost.is_deleted);
        let is_deleted = is_deleted.into_iter().chain(are_added_deleted).min();
        self.log.extension_v5.lost_copy =
            is_deleted.and_then(|flag| self.find_remaining_loss(flag));
    }
}
