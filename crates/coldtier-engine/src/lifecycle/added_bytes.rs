//! Sizes a restore, a branch or a copy for a quota.

use std::sync::Arc;

use super::Lifecycle;
use super::backup_selection::select_lost_snapshot;
use crate::backup::Backup;
use crate::backup::store::{create_store_context, read_head};
use crate::error::is_damaged_head;
use crate::head::{Contents, Head};
use crate::retention::restore_points::select_snapshot;
use crate::{NamespaceName, Result, SnapshotSelector};

fn estimate_live_bytes(head: &Head) -> u64 {
    head.contents.as_ref().map_or(0, Contents::estimate_live_bytes)
}

impl Lifecycle {
    /// Implements [`crate::Engine::estimate_added_bytes`].
    pub(crate) async fn estimate_added_bytes(
        &self,
        backup: Option<&Backup>,
        source: &NamespaceName,
        selector: Option<SnapshotSelector>,
        destination: &NamespaceName,
    ) -> Result<u64> {
        let replaced_bytes = match self.head_cache.get_current_head(destination).await {
            // The usage still has the size from before the damage.
            Err(error) if is_damaged_head(&error) && source == destination => return Ok(0),
            Err(error) if is_damaged_head(&error) => 0,
            result => estimate_live_bytes(&result?.head),
        };
        match self.read_snapshot_bytes(backup, source, selector).await {
            // The write gets the same refusal, unless it finds its receipt.
            Err(error) if error.is_refusal() => Ok(0),
            result => Ok(result?.saturating_sub(replaced_bytes)),
        }
    }

    async fn read_snapshot_bytes(
        &self,
        backup: Option<&Backup>,
        name: &NamespaceName,
        selector: Option<SnapshotSelector>,
    ) -> Result<u64> {
        let context = &create_store_context(&self.runtime);
        let stored = match backup {
            Some(backup) => read_head(&backup.storage, name, &[], context).await?,
            None => Arc::clone(&*self.head_cache.get_current_head(name).await?),
        };
        let mut selector = selector;
        if let Some(backup) = backup.filter(|_| selector.is_none()) {
            let head = self.read_source_head(backup, name, &stored.head).await?;
            selector = select_lost_snapshot(name, head.as_deref(), &stored.head, None)?
                .and_then(|lost| lost.selector);
        }
        let Some(selector) = selector else {
            return Ok(estimate_live_bytes(&stored.head));
        };
        let _memory = self.reserve_record_memory(&stored).await?;
        let (storage, head) =
            (backup.map_or(&self.storage, |backup| &backup.storage), &stored.head);
        let selection = select_snapshot(storage, &self.key_ring, name, head, selector, context);
        let record = selection.await?.record.map_or(stored.clone(), |(_, record)| record);
        Ok(estimate_live_bytes(&record.head))
    }
}
