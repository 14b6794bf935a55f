//! Ends the waits of a write once its namespace has moved to another owner.

use std::time::Duration;

use super::Committer;
use crate::namespace::Namespace;
use crate::{NamespaceName, OwnershipError, Result, WriteOptions};

/// A slow write checks at this interval that its namespace has not moved.
const TERM_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Committer {
    /// Implements [`crate::Engine::run_until_moved`].
    pub(crate) async fn run_until_moved<F: Future>(
        &self,
        name: &NamespaceName,
        options: &WriteOptions,
        step: F,
    ) -> Result<F::Output> {
        tokio::select! {
            biased;
            output = step => Ok(output),
            () = self.wait_until_slot_moved(name.compute_slot()) => {
                // `NotOwner` would invite the caller to resend an inadmissible write.
                Err(options.guard.check_write().err().unwrap_or(OwnershipError::NotOwner).into())
            }
        }
    }

    /// Runs `WriteOrder::wait_for_backlog` until namespace `name` moves.
    pub(crate) async fn wait_for_backlog(
        &self,
        name: &NamespaceName,
        options: &WriteOptions,
    ) -> Result<()> {
        self.run_until_moved(name, options, self.write_order.wait_for_backlog(options)).await?
    }

    /// Completes soon after this node's ownership term of `namespace` has ended.
    pub(crate) async fn wait_until_moved(&self, namespace: &Namespace) {
        self.wait_until_slot_moved(namespace.slot).await;
    }

    async fn wait_until_slot_moved(&self, slot: u16) {
        loop {
            self.runtime.sleep(TERM_CHECK_INTERVAL).await;
            if self.ownership.get_confirmed_period(slot).is_none() {
                return;
            }
        }
    }
}
