//! Orders writes before their commit.

use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::Instant;

use crate::{Engine, NamespaceName, OrderRegistration, Result, WriteArrival, WriteFraming};

impl Engine {
    /// Waits for a swap in flight if the next owner could refuse the write with `registration` because of
    /// it, since [`OrderRegistration::check_handover`] covers only committed swaps.
    pub async fn wait_for_pending_swap(&self, registration: &OrderRegistration, deadline: Instant) {
        self.write_order.wait_for_pending_swap(registration, deadline).await
    }

    /// Gives a write to namespace `name` its position. Call it before any work that may take long.
    pub fn register_write(
        &self,
        name: &NamespaceName,
        arrival: WriteArrival,
        framing: WriteFraming,
    ) -> OrderRegistration {
        self.write_order.register_write(name, arrival, framing)
    }

    /// Describes this node's recent commits to namespace `name`, for the next owner of a write of `age`.
    pub fn export_order_history(&self, name: &NamespaceName, age: Duration) -> Option<Bytes> {
        self.write_order.export_history(name, age)
    }

    /// Returns the arrival of the oldest write in progress whose slot `is_selected`.
    pub fn find_oldest_write(&self, is_selected: impl Fn(u16) -> bool) -> Option<Instant> {
        self.write_order.find_oldest_write(is_selected)
    }

    /// Commits the head of the owned namespace `name` unchanged, and returns whether that has succeeded.
    /// Reads and backups then include every earlier swap, also one of a former owner.
    pub async fn recommit_head(&self, name: &NamespaceName) -> bool {
        self.committer.recommit_head(name).await
    }

    /// Returns the cached snapshot version of namespace `name`, or 0, if this node holds its lease.
    pub fn get_leased_version(&self, name: &NamespaceName) -> Option<u64> {
        self.write_order.get_leased_version(name)
    }

    /// Returns a snapshot version of namespace `name` that includes every acknowledged write.
    pub async fn read_snapshot_version(&self, name: &NamespaceName) -> Result<u64> {
        self.head_cache.read_snapshot_version(name).await
    }
}
