//! This node's leases. Durability never depends on them: only the freshness of cached heads does.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_runtime::Instant;
use coldtier_storage::keys::SLOT_COUNT;

use crate::{NamespaceName, OwnershipError, Result};

/// This node's ownership terms. A `slot` is a result of [`crate::NamespaceName::compute_slot`].
#[async_trait]
pub trait Ownership: Send + Sync {
    /// Returns when the ownership term of `slot` was activated, if it is active and leased at this instant.
    fn get_activation_time(&self, slot: u16) -> Option<Instant>;

    /// Returns the slots that have a [`Self::get_activation_time`], in ascending order.
    fn list_leased_slots(&self) -> Vec<u16> {
        (0..SLOT_COUNT as u16).filter(|&slot| self.get_activation_time(slot).is_some()).collect()
    }

    /// Like [`Self::get_activation_time`], but returns a time by which every write that an earlier
    /// ownership term has committed had arrived.
    fn get_succession_time(&self, slot: u16) -> Option<Instant> {
        self.get_activation_time(slot)
    }

    /// Returns a past period in which only this node could acknowledge writes to `slot`. Unlike
    /// the lease, it outlasts an outage of storage. It is empty until the ownership term is activated, and
    /// `None` if this node has no ownership term of `slot`.
    fn get_confirmed_period(&self, slot: u16) -> Option<Range<Instant>>;

    /// Waits until `deadline` for an active, leased ownership term of `slot`. Fails at once if another
    /// node owns the slot, or if this node's map reads have failed for a whole lease.
    async fn acquire_commit_permit(
        &self,
        slot: u16,
        deadline: Instant,
    ) -> Result<Box<dyn CommitPermit>, OwnershipError>;

    /// Returns the result of [`crate::Engine::export_order_history`] on the previous owner of
    /// `name`, if that answers by `deadline`.
    async fn request_order_history(
        &self,
        _name: &NamespaceName,
        _age: Duration,
        _deadline: Instant,
    ) -> Option<Bytes> {
        None
    }

    /// Returns whether another node has run [`crate::Engine::recommit_head`] on `name` by `deadline`.
    async fn request_recommit(&self, _name: &NamespaceName, _deadline: Instant) -> bool {
        false
    }
}

/// The right to commit under one ownership term. The ownership term is not released while a permit exists.
#[async_trait]
pub trait CommitPermit: Send + Sync {
    /// Waits until `deadline` for this node to hold the lease of the permit's ownership term.
    async fn wait_for_lease(&self, deadline: Instant) -> Result<(), OwnershipError>;
}

/// Keeps a paused node from replaying an old write over newer ones.
#[async_trait]
pub trait WriteGuard: Send + Sync {
    /// Fetches any remote state that [`Self::check_write`] needs. Called before each swap, once
    /// every write that can precede this one has arrived.
    async fn refresh_state(&self) {}

    /// Called before each swap that would carry the write. Fails if this node was evicted since
    /// the write arrived, or if its forwarder is no longer a member.
    fn check_write(&self) -> Result<(), OwnershipError>;
}
