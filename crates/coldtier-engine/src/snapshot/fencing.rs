//! Keeps strong reads monotonic, although a swap can apply before the owner knows of it.
//!
//! - A swap of an earlier ownership term can apply at any time, until a swap of this ownership term *fences* it.
//!   Until then, the owner's strong reads use storage.
//! - The owner's own swap applies before its response arrives. The owner answers from the earlier
//!   head for a bounded time, and a node without the lease shows a head only after that time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::{RequestClass, SwapOutcome};
use twox_hash::XxHash3_64;

use super::HeadCache;
use crate::context::create_context;
use crate::head::StoredHead;
use crate::namespace::observer::MaintenanceEvent;
use crate::namespace::{Namespace, SwapState};
use crate::{NamespaceName, Result};

/// The time for which strong reads may ignore a swap in flight. It exceeds the duration of most.
pub(super) const PENDING_SWAP_TIMEOUT: Duration = Duration::from_millis(200);

const FENCE_TIMEOUT: Duration = Duration::from_secs(5);
const FENCE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Gives the swaps of each ownership term ids from one range with a random start. So a head shows whether it
/// is fenced, also after its eviction from the cache.
pub(crate) struct SwapIdGenerator {
    seed: u64,
    swap_count: AtomicU64,
}

impl SwapIdGenerator {
    pub(crate) fn new(runtime: &Runtime) -> Self {
        Self { seed: runtime.generate_u64(), swap_count: AtomicU64::new(0) }
    }

    fn compute_first_id(&self, activated_at: Instant) -> u64 {
        XxHash3_64::oneshot_with_seed(
            self.seed,
            &(activated_at - Instant::default()).as_nanos().to_le_bytes(),
        )
    }
}

impl HeadCache {
    /// Returns a unique id for a swap of `namespace` that is sent after this call.
    pub(super) fn generate_swap_id(&self, namespace: &Namespace) -> u64 {
        let Some(activated_at) = self.ownership.get_activation_time(namespace.slot) else {
            return self.runtime.generate_u64();
        };
        let offset = self.swap_ids.swap_count.fetch_add(1, Ordering::Relaxed);
        self.swap_ids.compute_first_id(activated_at).wrapping_add(offset)
    }

    /// Reports whether `stored` follows a swap of the ownership term that was activated at `activated_at`.
    pub(crate) fn is_fenced(&self, stored: &StoredHead, activated_at: Instant) -> bool {
        let first_id = self.swap_ids.compute_first_id(activated_at);
        let swap_count = self.swap_ids.swap_count.load(Ordering::Relaxed);
        stored.head.log.list_swap_ids().any(|id| id.wrapping_sub(first_id) < swap_count)
    }

    /// Reports whether a strong read on another node may have shown a swap of this node that the
    /// cached head lacks. Call it before reading the cached head.
    pub(crate) fn has_overdue_swap(&self, namespace: &Namespace) -> bool {
        let state = *namespace.swap_state.lock();
        matches!(state, SwapState::Sent(time) if self.runtime.now() - time >= PENDING_SWAP_TIMEOUT)
            || namespace.is_head_in_doubt()
    }

    /// Implements [`crate::Engine::fence_namespace`].
    pub(crate) async fn fence_namespace(self: &Arc<Self>, name: &NamespaceName) {
        let namespace = self.registry.open_namespace(name);
        self.start_fence(&namespace);
        drop(namespace.fence_lock.lock().await);
    }

    /// Runs [`Self::fence_namespace`] in the background.
    pub(crate) fn start_fence(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        if self.needs_fence(namespace, &namespace.get_cached_head().stored)
            && let Ok(fence_guard) = namespace.fence_lock.clone().try_lock_owned()
        {
            let (head_cache, namespace) = (self.clone(), namespace.clone());
            self.runtime.spawn(async move {
                if let Err(error) = head_cache.send_fence(&namespace).await {
                    tracing::debug!(namespace = %namespace.name, %error, "cannot fence a head");
                    drop(namespace);
                    head_cache.runtime.sleep(FENCE_RETRY_DELAY).await;
                }
                drop(fence_guard);
            });
        }
    }

    fn needs_fence(&self, namespace: &Namespace, stored: &StoredHead) -> bool {
        let activated_at = self.ownership.get_activation_time(namespace.slot);
        stored.head.contents.is_some()
            && activated_at.is_some_and(|activated_at| !self.is_fenced(stored, activated_at))
    }

    /// Makes one attempt to fence the head. Unlike a commit, it changes nothing that a query can
    /// see, so an unknown outcome needs neither a retry nor a head that stays in memory.
    async fn send_fence(self: &Arc<Self>, namespace: &Arc<Namespace>) -> Result<()> {
        let _commit_guard = namespace.commit_lock.lock().await;
        let deadline = self.runtime.now() + FENCE_TIMEOUT;
        let context = create_context(&namespace.name, RequestClass::Foreground, deadline);
        let base = self.load_current_head(namespace, &context).await?;
        if !self.needs_fence(namespace, &base) {
            return Ok(());
        }
        let (key, mut head) = (namespace.get_head_key(), base.head.clone());
        head.log.record_swap(self.generate_swap_id(namespace), self.config.swap_id_count_max);
        let body = head.encode(&namespace.name, self.format.get_write_version());
        let (encoded_length, sent_at) = (body.len() as u64, self.runtime.now());
        match self.storage.swap_object(&key, body, base.etag.as_ref(), &context).await {
            SwapOutcome::Committed(etag) => {
                namespace.install_head(StoredHead::new(head, etag, encoded_length), sent_at);
                *namespace.swap_state.lock() = SwapState::Finished;
            }
            SwapOutcome::Rejected => drop(self.read_head(namespace, &context).await?),
            SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                return Err(error.into());
            }
        }
        self.maintenance.send_event(MaintenanceEvent::HeadCommitted(namespace));
        Ok(())
    }
}
