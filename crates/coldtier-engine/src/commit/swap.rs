//! The swap that ends a commit, and the fence that follows an unknown outcome.

use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::RequestContext;
use futures::future::{OptionFuture, join};

use super::{Committer, HeadRewrite};
use crate::error::{CommitError, is_damaged_head};
use crate::head::{Head, RUN_COUNT_MIN, StoredHead};
use crate::namespace::{Namespace, SwapState};
use crate::snapshot::swap::SwapResult;
use crate::{EngineError, NamespaceName, OwnershipError, Result};

const FENCE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A damaged head usually stays so until a client deletes its namespace.
const DAMAGED_HEAD_RETRY_DELAY: Duration = Duration::from_secs(60);

impl Committer {
    /// Makes `head` the successor of `base`, in memory and in storage.
    pub(super) async fn swap_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        base: &StoredHead,
        head: &mut Head,
        context: &RequestContext,
    ) -> Result<SwapResult> {
        let is_creation = head.is_live(0) && base.head.contents.is_none();
        let store_marker = || self.catalog.store_provisional_marker(namespace, context);
        let confirmation =
            OptionFuture::from((is_creation && base.etag.is_some()).then(store_marker));
        // The pages of a vector query fit together only on one index.
        let has_rows = || head.contents.as_ref().is_some_and(|contents| contents.count_rows() > 0);
        if head.has_new_vector_index(&base.head) && has_rows() {
            let version = base.head.log.get_next_version(self.config.version_floor);
            head.log.snapshot_version = version.max(head.log.snapshot_version);
        }
        if base.head.log.extension.ancestry.count_runs() > RUN_COUNT_MIN {
            let activated_at = self.ownership.get_activation_time(namespace.slot);
            if self.backup_queue.is_copied(&namespace.name, activated_at) {
                head.log.extension.ancestry.drop_runs(RUN_COUNT_MIN);
            }
        }
        let backup_guard = self.backup_queue.register_swap(&namespace.name);
        *namespace.swap_state.lock() = SwapState::Sent(self.runtime.now());
        let (result, confirmation) = join(
            self.head_cache.swap_head(namespace, base.etag.as_ref(), head, context),
            confirmation,
        )
        .await;
        // Any successor of `base` decides the swap, also one with a lower sequence than `head`.
        let next_sequence = base.head.log.sequence + 1;
        if matches!(result, Err(EngineError::UnknownOutcome(_)))
            && namespace.record_unknown_swap(next_sequence)
        {
            self.runtime.spawn(self.clone().fence_swap(namespace.clone(), next_sequence));
        }
        *namespace.swap_state.lock() = SwapState::Finished;
        if let Some(mut guard) = backup_guard {
            guard.task.needs_read = !matches!(result, Ok(SwapResult::Committed));
            guard.task.sequence = head.log.sequence;
            guard.task.head_bytes = namespace.get_cached_head().stored.encoded_length;
        }
        if matches!(result, Ok(SwapResult::Committed)) {
            self.write_order.record_committed_version(&namespace.name, &base.head, head);
        }
        if head.contents.is_some() && matches!(result, Ok(SwapResult::Committed)) {
            if is_creation && confirmation.transpose()? != Some(true) {
                self.catalog.confirm_new_marker(namespace, context).await?;
            }
            self.catalog.start_marker_check(namespace, head.log.incarnation);
        }
        result
    }

    /// Swaps the head until it has reached `sequence`, so that the swap with an unknown outcome has
    /// applied or never will. Meanwhile `namespace` is pinned, and with it the record of that swap.
    /// After a move, the next owner fences it.
    async fn fence_swap(self: Arc<Self>, namespace: Arc<Namespace>, sequence: u64) {
        while namespace.get_cached_head().stored.head.log.sequence < sequence {
            let delay = match self.commit_mutation(&namespace, Arc::new(HeadRewrite), None).await {
                Err(CommitError::Failed(EngineError::Ownership(OwnershipError::NotOwner))) => break,
                Err(CommitError::Failed(error)) if is_damaged_head(&error) => {
                    DAMAGED_HEAD_RETRY_DELAY
                }
                _ => FENCE_RETRY_DELAY,
            };
            self.runtime.sleep(self.runtime.add_jitter(delay)).await;
        }
    }

    /// Implements [`crate::Engine::recommit_head`].
    pub(crate) async fn recommit_head(self: &Arc<Self>, name: &NamespaceName) -> bool {
        let namespace = self.registry.open_namespace(name);
        self.commit_mutation(&namespace, Arc::new(HeadRewrite), None).await.is_ok()
    }

    /// Completes when no swap of this node to `namespace` can still apply, or the namespace has moved.
    pub(crate) async fn wait_for_fence(&self, namespace: &Namespace) {
        loop {
            let head_changed = namespace.head_changed.notified();
            if !namespace.is_head_in_doubt() {
                return;
            }
            tokio::select! {
                biased;
                () = head_changed => {}
                () = self.wait_until_moved(namespace) => return,
            }
        }
    }
}
