//! Shares heads and cache contents between nodes.

use coldtier_runtime::Instant;

use crate::{
    ActiveNamespace, Engine, HeadId, HeadRequest, HeadUpdate, HeadVersion, NamespaceName, Result,
    WorkingSet,
};

impl Engine {
    /// Swaps the cached head of `name` if strong reads under this node's lease still need storage.
    pub async fn fence_namespace(&self, name: &NamespaceName) {
        self.head_cache.fence_namespace(name).await
    }

    /// Returns a head for the reads that arrived before this call, unless that needs storage.
    pub fn confirm_leased_head(&self, name: &NamespaceName) -> Option<HeadId> {
        self.head_cache.confirm_leased_head(name)
    }

    /// Reports whether this node has the head `id` of namespace `name`, or a successor.
    pub fn has_cached_head(&self, name: &NamespaceName, id: HeadId) -> bool {
        let cached = self.environment.registry.open_namespace(name).get_cached_head();
        cached.confirmed_at.is_some() && cached.stored.head.log.includes_head(id)
    }

    /// Starts a request for the head of namespace `name`.
    pub fn create_head_request(&self, name: &NamespaceName) -> HeadRequest<'_> {
        self.replicator.create_head_request(name)
    }

    /// Returns the update from `known` to a head that includes every write acknowledged before this
    /// call. It is correct on any node, and free of storage requests only on the owner.
    pub async fn export_current_head(
        &self,
        name: &NamespaceName,
        known: &HeadVersion,
    ) -> Result<HeadUpdate> {
        self.replicator.export_current_head(name, known).await
    }

    /// Returns a `confirmed_sequence` for the [`Consistency`](crate::Consistency) of reads that
    /// arrived before this call. Without a lease, it reads storage.
    pub async fn confirm_head(&self, name: &NamespaceName) -> Result<u64> {
        self.replicator.confirm_head(name).await
    }

    /// Returns the update from `known` to a head that includes every write acknowledged so far under
    /// the ownership term that this node activated at `activated_at`, or under an earlier one. Returns `None`
    /// if a strong read may have shown a later swap of these ownership terms.
    pub fn export_term_head(
        &self,
        name: &NamespaceName,
        known: &HeadVersion,
        activated_at: Instant,
    ) -> Option<HeadUpdate> {
        self.replicator.export_term_head(name, known, activated_at)
    }

    /// Returns the cached namespaces that were queried recently, or await a merge.
    pub fn list_active_namespaces(&self) -> Vec<ActiveNamespace> {
        self.replicator.list_active_namespaces()
    }

    /// Returns the bytes of the objects that an owner caches of `name`, according to the cached head.
    pub fn count_local_bytes(&self, name: &NamespaceName) -> u64 {
        self.replicator.count_local_bytes(name)
    }

    /// Adopts the query rate that another node has measured, for this node's own handover.
    pub fn adopt_query_rate(&self, active: &ActiveNamespace) {
        self.replicator.adopt_query_rate(active)
    }

    /// Loads the head and the segments of namespace `name` at prefetch priority, and waits for them.
    pub async fn preload_namespace(&self, name: &NamespaceName) -> Result<()> {
        self.replicator.preload_namespace(name).await
    }

    /// Copies the segments of `names`, in order, from the disk cache to the free part of the memory
    /// cache. After a restart only the disk has them, which is too slow for a hot namespace.
    pub async fn promote_namespaces(&self, names: &[NamespaceName]) {
        self.replicator.promote_namespaces(names).await
    }

    /// Creates an empty working set of namespace `name`.
    pub fn create_working_set(&self, name: &NamespaceName) -> WorkingSet<'_> {
        self.replicator.create_working_set(name)
    }
}
