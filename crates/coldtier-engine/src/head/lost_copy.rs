//! The snapshot that the store has lost and its backup has kept. See `journal/lost-commits.md`.

use serde::{Deserialize, Serialize};

use super::{Head, Log, RestorePoint};
use crate::RestorePointReason;

/// Records that the head has superseded a copy with lost commits, about which no operator has decided.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LostCopy {
    /// The restore point with the copy's snapshot; `None` if the copy was a tombstone.
    pub(crate) snapshot_version: Option<u64>,
    /// Whether a client has deleted the namespace since the loss.
    pub(crate) is_deleted: bool,
}

impl Log {
    /// Reports whether this log has a swap that `copy` lacks.
    pub(crate) fn has_commits_beyond(&self, copy: &Self) -> bool {
        copy.find_divergence(self).is_some()
    }
}

impl Head {
    /// Returns the lost copy, unless its restore point has expired or its deletion was repeated.
    pub(crate) fn get_lost_copy(&self) -> Option<LostCopy> {
        let points = self.log.get_restore_points().get_points();
        self.log.extension_v5.lost_copy.filter(|lost| match lost.snapshot_version {
            Some(version) => points.iter().any(|point| point.snapshot_version == version),
            None => self.contents.is_some(),
        })
    }

    /// Returns the version of the latest restore point with lost commits.
    fn find_latest_lost_version(&self) -> Option<u64> {
        let points = self.log.get_restore_points().get_points().iter();
        let lost_points = points.filter(|point| point.reason == RestorePointReason::LostCommits);
        lost_points.map(|point| point.snapshot_version).max()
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

    /// Records that the next commit carries a client's deletion of the namespace. Other commits can
    /// leave a tombstone too, and raise its version.
    pub(crate) fn record_deletion(&mut self) {
        self.log.extension.ancestry.record_deletion();
        self.log.extension_v5.lost_copy.iter_mut().for_each(|lost| lost.is_deleted = true);
    }

    /// Reports whether a client has certainly deleted the namespace after it diverged from `copy`.
    pub(crate) fn is_deleted_after(&self, copy: &Log) -> bool {
        self.contents.is_none()
            && self.log.extension.ancestry.has_deletion_beyond(&copy.extension.ancestry)
    }

    /// Removes the restore point of the lost copy.
    pub(crate) fn discard_lost_copy(&mut self, now_ms: i64) {
        if let Some(lost) = self.log.extension_v5.lost_copy.take() {
            self.remove_restore_points(now_ms, |point| {
                Some(point.snapshot_version) == lost.snapshot_version
            });
            self.select_earlier_loss(lost);
        }
    }

    /// Makes the restore point of the lost copy an ordinary one.
    pub(crate) fn release_lost_copy(&mut self, now_ms: i64) {
        let Some(lost) = self.log.extension_v5.lost_copy.take() else { return };
        let version = lost.snapshot_version;
        let points = &mut self.log.extension.checkpoints.restore_points.points;
        for point in points.iter_mut().filter(|point| Some(point.snapshot_version) == version) {
            (point.reason, point.replaced_at_ms) = (RestorePointReason::Restore, now_ms);
        }
        self.select_earlier_loss(lost);
    }

    /// Makes the loss before the `decided` one the lost copy, since it needs a decision of its own.
    fn select_earlier_loss(&mut self, decided: LostCopy) {
        self.log.extension_v5.lost_copy = self
            .find_latest_lost_version()
            .map(|version| LostCopy { snapshot_version: Some(version), ..decided });
    }
}
