//! Bounds the heads that writes pin and encode at once.

use std::sync::Arc;

use coldtier_runtime::{Permit, Ticket};
use coldtier_storage::{RequestContext, keys};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::Committer;
use super::queue::lock_commit_queue;
use crate::Result;
use crate::head::StoredHead;
use crate::namespace::Namespace;

/// A commit holds the head, its successor and the encoding of that.
const HEAD_COPY_COUNT: u64 = 3;

/// The tasks and storage requests of a commit.
const COMMIT_OVERHEAD_BYTES: u64 = 32 << 10;

/// The reservation that the concurrent writes of a namespace share, or its refusal.
pub(super) type HeadMemory = OnceCell<Result<Option<Mutex<Permit>>>>;

/// Returns the memory of a commit whose head is encoded in `head_bytes`.
pub(crate) fn estimate_commit_memory(head_bytes: u64) -> u64 {
    HEAD_COPY_COUNT * head_bytes + COMMIT_OVERHEAD_BYTES
}

impl Committer {
    /// Charges the current request for the commit of a head as large as that of `namespace`.
    pub(crate) async fn reserve_head_memory(
        &self,
        namespace: &Namespace,
        bucket_index: Option<usize>,
    ) -> Result<Option<Permit>> {
        let Some(ticket) = Ticket::get_current() else { return Ok(None) };
        let head_bytes = match namespace.get_cached_head() {
            cached if cached.confirmed_at.is_some() => cached.stored.encoded_length,
            _ => self.config.tail_bytes,
        };
        Ok(Some(
            ticket.acquire_head_memory(estimate_commit_memory(head_bytes), bucket_index).await?,
        ))
    }

    /// Returns the current head, and a reservation that the caller holds until its commit ends.
    pub(super) async fn load_head_for_commit(
        &self,
        namespace: &Arc<Namespace>,
        context: &RequestContext,
    ) -> Result<(Arc<StoredHead>, Arc<HeadMemory>)> {
        let memory = {
            let shared = &mut lock_commit_queue(namespace).head_memory;
            let memory =
                shared.upgrade().filter(|m| !matches!(m.get(), Some(Err(_)))).unwrap_or_default();
            *shared = Arc::downgrade(&memory);
            memory
        };
        // The commits of a failing bucket last until their deadlines, and must leave room for others.
        let bucket_index = (self.storage.count_buckets() > 1)
            .then(|| self.storage.select_bucket(&keys::get_slot_prefix(namespace.slot)));
        let reserve = memory.get_or_init(async || {
            self.reserve_head_memory(namespace, bucket_index)
                .await
                .map(|permit| permit.map(Mutex::new))
        });
        let permit = self.runtime.run_until(context.deadline, reserve).await?;
        let permit = permit.as_ref().map_err(Clone::clone)?;
        let load = self.head_cache.load_current_head(namespace, context);
        let stored = self.runtime.run_until(context.deadline, load).await??;
        if let Some(permit) = permit {
            permit.lock().shrink_to(estimate_commit_memory(stored.encoded_length));
        }
        Ok((stored, memory))
    }
}
