//! Sweeps and purges.

use std::collections::BTreeSet;

use crate::backup::check_absent_backup;
use crate::environment::Environment;
use crate::gc::erasure::PurgeCall;
use crate::{Engine, Idempotency, NamespaceName, PurgeOutcome, Result, WritePosition};

impl Engine {
    /// Removes from the store and the backup what was deleted from namespace `name` before this call, except for
    /// the objects that branches use. Its timeout grows with the size of the namespace.
    pub async fn purge_namespace(&self, name: &NamespaceName) -> Result<PurgeOutcome> {
        self.purge_for_client(name, None, None).await
    }

    /// Like [`Self::purge_namespace`], but removes a restore point only if the client of `position` has
    /// still waited after its creation, and it precedes the first purge with `idempotency`.
    pub async fn purge_for_client(
        &self,
        name: &NamespaceName,
        position: Option<&WritePosition>,
        idempotency: Option<Idempotency>,
    ) -> Result<PurgeOutcome> {
        let call = PurgeCall { position, idempotency };
        position.inspect(|position| position.mark_unordered());
        if let Some(backup) = &self.backup {
            return backup.purge_namespace(name, call).await;
        }
        let Environment { storage, runtime, .. } = &self.environment;
        let purge = self.collector.purge_namespace(name, call);
        let (outcome, check) = futures::join!(purge, check_absent_backup(storage, runtime));
        outcome.and_then(|outcome| check.map(|()| outcome))
    }

    /// Erases the objects of namespace `name` from this node's caches, except for `stored_keys`. It
    /// first cancels the merges that this node runs for the owner, and waits for those that it began
    /// as the owner.
    pub async fn erase_cached_objects(
        &self,
        name: &NamespaceName,
        stored_keys: &[String],
    ) -> std::io::Result<()> {
        self.unit_worker.remove_units(Some(name));
        self.query_service.remove_shadow_values(Some(name));
        self.compactor.cancel_jobs(name, None).await;
        self.collector.erase_cached_objects(name, stored_keys).await
    }

    /// Sweeps the marker prefixes that belong to `shard`, if this node owns the slot with that number.
    pub async fn sweep_marker_shard(&self, shard: u16) -> Result<()> {
        self.collector.sweep_marker_shard(shard).await.map(drop)
    }

    /// Stores the record of a purge that has deleted objects of namespace `name`.
    pub async fn record_purge(&self, name: &NamespaceName) -> Result<()> {
        self.collector.record_purge(name).await
    }

    /// Erases the cached blocks of the objects that recorded purges have deleted. It skips the
    /// records in `handled_keys`, and updates that. Returns false if the disk has failed.
    pub async fn erase_purged_objects(&self, handled_keys: &mut BTreeSet<String>) -> Result<bool> {
        self.collector.erase_purged_objects(handled_keys).await
    }

    /// Sweeps every namespace of `slot`, if this node owns it and is not sweeping it already.
    /// Overlapping sweeps would repeat each other's deletions and starve compaction.
    pub async fn sweep_slot(&self, slot: u16) -> Result<()> {
        self.collector.sweep_slot(slot).await.map(drop)
    }
}
