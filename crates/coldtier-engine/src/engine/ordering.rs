//! Orders writes before their commit.

use coldtier_runtime::Instant;

use crate::{Engine, NamespaceName, OrderRegistration, Result, WriteArrival};

impl Engine {
    /// Waits for a swap in flight if the next owner could refuse the write with `registration` because of
    /// it, since [`Self::check_handover`] covers only committed swaps.
    pub async fn wait_for_pending_swap(&self, registration: &OrderRegistration, deadline: Instant) {
        self.write_order.wait_for_pending_swap(registration, deadline).await
    }

    /// Fails if this node has applied a newer write that the one with `registration` could undo on
    /// another owner. Otherwise returns the [`WriteArrival::routed_at`] for that owner.
    pub fn check_handover(&self, registration: &OrderRegistration) -> Result<Instant> {
        self.write_order.check_handover(registration)
    }

    /// Gives a write to namespace `name` its position. Call it before any work that may take long.
    pub fn register_write(&self, name: &NamespaceName, arrival: WriteArrival) -> OrderRegistration {
        self.write_order.register_write(name, arrival)
    }

    /// Makes later writes to namespace `name` wait, as for any unparsed write, for the unread ones
    /// that follow the registered write with `arrival` on its connection.
    pub fn register_unread_writes(
        &self,
        name: &NamespaceName,
        arrival: WriteArrival,
    ) -> OrderRegistration {
        self.write_order.register_unread_writes(name, arrival)
    }
}
