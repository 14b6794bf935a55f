//! The compare-and-swap of a head, and its three outcomes: committed, rejected and unknown.

use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::{BackendError, RequestContext, StorageError, SwapOutcome};
use futures::future::{OptionFuture, join};

use super::{Committer, HeadRewrite};
use crate::error::CommitError;
use crate::head::{Head, StoredHead};
use crate::namespace::{Namespace, SwapState};
use crate::{EngineError, OwnershipError, Result};

const RETRY_DELAY: Duration = Duration::from_millis(50);
const FENCE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A known outcome of a swap. An unknown one is [`EngineError::UnknownOutcome`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SwapResult {
    /// The head is durable, and it or a successor is cached.
    Committed,
    /// Another swap replaced the base, so this one never applies. The newer head is cached.
    Rejected,
}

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
        if head.has_new_vector_index(&base.head) {
            head.log.snapshot_version = base.head.log.snapshot_version + 1;
        }
        *namespace.swap_state.lock() = SwapState::Sent(self.runtime.now());
        let (result, confirmation) =
            join(self.send_swap(namespace, base, head, context), confirmation).await;
        if matches!(result, Err(EngineError::UnknownOutcome(_)))
            && namespace.record_unknown_swap(head.log.sequence)
        {
            self.runtime.spawn(self.clone().fence_swap(namespace.clone(), head.log.sequence));
        }
        *namespace.swap_state.lock() = SwapState::Finished;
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
            match self.commit(&namespace, Arc::new(HeadRewrite), None).await {
                Err(CommitError::Failed(EngineError::Ownership(OwnershipError::NotOwner))) => break,
                _ => self.runtime.sleep(self.runtime.add_jitter(FENCE_RETRY_DELAY)).await,
            }
        }
    }

    async fn send_swap(
        &self,
        namespace: &Namespace,
        base: &StoredHead,
        head: &mut Head,
        context: &RequestContext,
    ) -> Result<SwapResult> {
        let swap_id = self.head_cache.generate_swap_id(namespace);
        head.log.record_swap(swap_id, self.config.swap_id_count_max);
        let (key, body) = (
            namespace.get_head_key(),
            head.encode(&namespace.name, self.ownership.get_write_version()),
        );
        // Whether an attempt may have applied, or may still apply.
        let mut is_in_doubt = false;
        loop {
            // Resending is safe at any time: the same bytes can only replace the same base.
            let sent_at = self.runtime.now();
            match self.storage.swap(&key, body.clone(), base.etag.as_ref(), context).await {
                SwapOutcome::Committed(etag) => {
                    let stored = StoredHead::new(head.clone(), etag, body.len() as u64);
                    namespace.install_head(stored, sent_at);
                    return Ok(SwapResult::Committed);
                }
                // An attempt that a proxy has repeated conflicts with itself.
                SwapOutcome::NotApplied(StorageError::Unavailable {
                    source: BackendError::Conflict,
                    ..
                })
                | SwapOutcome::Unknown(_) => is_in_doubt = true,
                SwapOutcome::NotApplied(error) if !is_in_doubt => return Err(error.into()),
                SwapOutcome::NotApplied(_) | SwapOutcome::Rejected => {}
            }

            let unresolved_cause = match self.head_cache.read_head(namespace, context).await {
                Ok(current) => match current.head.log.get_swap_id(head.log.sequence) {
                    Some(id) if id == swap_id => return Ok(SwapResult::Committed),
                    Some(_) => return Ok(SwapResult::Rejected),
                    // While the base is current, a delayed attempt can still apply.
                    None if current.etag == base.etag => "storage did not confirm the swap".into(),
                    None if !is_in_doubt => return Ok(SwapResult::Rejected),
                    None => {
                        return Err(EngineError::UnknownOutcome(
                            "too many commits followed it".into(),
                        ));
                    }
                },
                Err(error) if !is_in_doubt && !error.is_transient() => {
                    namespace.invalidate_head();
                    return Err(error);
                }
                Err(error) => {
                    // A 412 also follows an applied attempt if a proxy has repeated it.
                    is_in_doubt = true;
                    error.to_string()
                }
            };
            let retry_at = self.runtime.now() + self.runtime.add_jitter(RETRY_DELAY);
            if retry_at >= context.deadline {
                return Err(EngineError::UnknownOutcome(unresolved_cause));
            }
            self.runtime.sleep_until(retry_at).await;
        }
    }
}
