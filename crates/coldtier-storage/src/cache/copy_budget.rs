//! Bounds the memory of the copies that pass through this node.

use tokio::sync::{Semaphore, SemaphorePermit};

use super::CachedObject;
use crate::{RequestContext, StorageError};

/// The parts between their read and the end of their upload: a few more than one copy uses.
const PART_BUDGET_KIB: u32 = 128 << 10;

/// The permits of a node's copies.
pub(super) struct CopyBudget {
    /// A permit is one KiB.
    parts: Semaphore,
    /// A striped copy also holds an incomplete part for each member, so one runs at a time.
    striped_copies: Semaphore,
}

impl CopyBudget {
    pub(super) fn new() -> Self {
        Self { parts: Semaphore::new(PART_BUDGET_KIB as usize), striped_copies: Semaphore::new(1) }
    }
}

impl CachedObject {
    /// Waits until `length` bytes may be read for this copy.
    pub(super) async fn reserve_copied_part(
        &self,
        length: u64,
        context: &RequestContext,
    ) -> Result<SemaphorePermit<'_>, StorageError> {
        let permit_count = length.div_ceil(1024).min(PART_BUDGET_KIB.into()) as u32;
        self.acquire_permits(&self.tiers.copy_budget.parts, permit_count, context).await
    }

    /// Waits until this striped copy may start.
    pub(super) async fn reserve_striped_copy(
        &self,
        context: &RequestContext,
    ) -> Result<SemaphorePermit<'_>, StorageError> {
        self.acquire_permits(&self.tiers.copy_budget.striped_copies, 1, context).await
    }

    async fn acquire_permits<'a>(
        &self,
        semaphore: &'a Semaphore,
        permit_count: u32,
        context: &RequestContext,
    ) -> Result<SemaphorePermit<'a>, StorageError> {
        let runtime = self.tiers.storage.get_runtime();
        match runtime.run_until(context.deadline, semaphore.acquire_many(permit_count)).await {
            Ok(permit) => Ok(permit.expect("the semaphore is never closed")),
            Err(_) => Err(StorageError::Overloaded { key: self.object.key.to_string() }),
        }
    }
}
