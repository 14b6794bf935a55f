//! Selects the snapshot of a restore from the backup that has no selector. It is the copy's newest one,
//! unless the head is intact, descends from the copy, and has an undecided loss.

use std::sync::Arc;

use super::Lifecycle;
use crate::backup::Backup;
use crate::backup::store::read_head;
use crate::context::create_sweep_context;
use crate::head::{Head, RestorePoint, StoredHead};
use crate::{EngineError, NamespaceName, OwnershipError, Result, SnapshotSelector};

/// The snapshot of a loss.
#[derive(Clone, Copy)]
pub(super) struct LostSnapshot {
    /// Its restore point; `None` for a deletion.
    pub(super) point: Option<RestorePoint>,
    /// Selects it in the copy; `None` if it is the newest one.
    pub(super) selector: Option<SnapshotSelector>,
    /// False if only the copy still has the loss.
    pub(super) is_undecided: bool,
}

/// Returns the loss that a restore of namespace `name` selects. `stored` is its head, if that is intact.
/// A repair has `damaged_keys`.
pub(super) fn select_lost_snapshot(
    name: &NamespaceName,
    stored: Option<&StoredHead>,
    copy: &Head,
    damaged_keys: Option<&[String]>,
) -> Result<Option<LostSnapshot>> {
    let head = stored.map(|stored| &stored.head);
    let Some(head) = head.filter(|head| head.log.find_divergence(&copy.log).is_none()) else {
        return Ok(None);
    };
    let own_loss = head.get_lost_copy();
    if let Some(keys) = damaged_keys
        && (own_loss.is_none_or(|lost| lost.is_superseded)
            || head.list_live_objects().any(|object| keys.contains(&object.get_key(name))))
    {
        return Ok(None);
    }
    // A restore that is repeated before its copy must not give the rows that it has replaced.
    let holder = if own_loss.is_some() { head } else { copy };
    let Some(lost) = holder.get_lost_copy() else { return Ok(None) };
    let point = holder.get_lost_point(lost);
    let selector = point.map(|point| find_selector(name, copy, point)).transpose()?.flatten();
    Ok(Some(LostSnapshot { point, selector, is_undecided: own_loss.is_some() }))
}

/// Finds the snapshot of `point` in `copy`, which may precede the import that has given it its version.
fn find_selector(
    name: &NamespaceName,
    copy: &Head,
    point: RestorePoint,
) -> Result<Option<SnapshotSelector>> {
    let is_match =
        |time_ms, row_count| (time_ms, row_count) == (point.written_at_ms, point.row_count);
    let points = copy.log.get_restore_points().get_points().iter();
    let matches = points.filter(|other| is_match(other.written_at_ms, other.row_count));
    match matches.max_by_key(|other| **other == point) {
        Some(other) => Ok(Some(SnapshotSelector::Version(other.snapshot_version))),
        None if copy
            .contents
            .as_ref()
            .is_some_and(|c| is_match(c.updated_at_ms, c.count_rows())) =>
        {
            Ok(None)
        }
        None => {
            let version = point.snapshot_version;
            let message = format!(
                "the backup of {name} lacks snapshot_version {version}, which has lost commits"
            );
            Err(OwnershipError::Unavailable(message).into())
        }
    }
}

impl Lifecycle {
    /// Returns the intact head of namespace `name` on any node, if the selection in `copy` needs it.
    pub(super) async fn read_source_head(
        &self,
        backup: &Backup,
        name: &NamespaceName,
        copy: &Head,
    ) -> Result<Option<Arc<StoredHead>>> {
        if backup.is_foreign() || copy.get_lost_copy().is_none() {
            return Ok(None);
        }
        match read_head(&self.storage, name, &[], &create_sweep_context(&self.runtime)).await {
            Err(EngineError::CorruptHead { .. }) => Ok(None),
            result => result.map(Some),
        }
    }
}
