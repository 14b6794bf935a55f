//! Sends the compare-and-swap of a head, and determines its outcome.
//!
//! A proxy may send a request twice and return the second response, so an applied swap can get any
//! error, even a 412. Once a request has been sent, only a success or the swap ids of a later head
//! decide the outcome. See `journal/swap-outcomes.md`.

use std::time::Duration;

use coldtier_storage::{ETag, RequestContext, SwapOutcome};

use super::HeadCache;
use crate::head::{Head, Log, StoredHead};
use crate::namespace::Namespace;
use crate::{EngineError, Result};

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A known outcome of a swap. An unknown one is [`EngineError::UnknownOutcome`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SwapResult {
    /// The head is durable, and it or a successor is cached.
    Committed,
    /// Another swap replaced the base, so this one never applies. The newer head is cached.
    Rejected,
}

impl HeadCache {
    /// Records a new swap in `head`, and stores that over the object with `base_etag`.
    /// Any error but [`EngineError::UnknownOutcome`] means that no request was sent.
    pub(crate) async fn swap_head(
        &self,
        namespace: &Namespace,
        base_etag: Option<&ETag>,
        head: &mut Head,
        context: &RequestContext,
    ) -> Result<SwapResult> {
        let swap_id = self.generate_swap_id(namespace);
        head.log.record_swap(swap_id, self.config.swap_id_count_max);
        head.log.extension.ancestry.record_commit(head.log.sequence, swap_id);
        let key = namespace.get_head_key();
        let body = head.encode(&namespace.name, self.format.get_write_version());
        let mut is_first_attempt = true;
        loop {
            // Resending is safe at any time: the same bytes can only replace the same base.
            let sent_at = self.runtime.now();
            let swap_error =
                match self.storage.swap_object(&key, body.clone(), base_etag, context).await {
                    SwapOutcome::Committed(etag) => {
                        let stored = StoredHead::new(head.clone(), etag, body.len() as u64);
                        namespace.install_head(stored, sent_at);
                        return Ok(SwapResult::Committed);
                    }
                    SwapOutcome::NotApplied(error) if is_first_attempt => return Err(error.into()),
                    SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => Some(error),
                    SwapOutcome::Rejected => None,
                };
            let read_error = match self.read_head(namespace, context).await {
                Ok(current) => match resolve_swap(&head.log, base_etag, &current)? {
                    Some(result) => return Ok(result),
                    None => None,
                },
                Err(error) => Some(error),
            };
            let is_retry_useful = match &swap_error {
                Some(error) => !(is_first_attempt && error.is_refusal()),
                None => read_error.as_ref().is_none_or(EngineError::is_transient),
            };
            let retry_at = self.runtime.now() + self.runtime.add_jitter(RETRY_DELAY);
            if !is_retry_useful || retry_at >= context.deadline {
                let cause = read_error.or(swap_error.map(Into::into)).map(|e| e.to_string());
                let cause = cause.unwrap_or_else(|| "storage did not confirm the swap".into());
                return Err(EngineError::UnknownOutcome(cause));
            }
            is_first_attempt = false;
            self.runtime.sleep_until(retry_at).await;
        }
    }
}

/// Returns what the `current` head proves about the swap from `base_etag` to a head with `log`.
/// `None` means that the base is current, so that a delayed request can still apply.
fn resolve_swap(
    log: &Log,
    base_etag: Option<&ETag>,
    current: &StoredHead,
) -> Result<Option<SwapResult>> {
    match current.head.log.get_swap_id(log.sequence) {
        id if id == log.get_swap_id(log.sequence) => Ok(Some(SwapResult::Committed)),
        Some(_) => Ok(Some(SwapResult::Rejected)),
        None if current.etag.as_ref() == base_etag => Ok(None),
        // The base was stored again without a swap, as by a re-encryption.
        None if current.head.log.sequence < log.sequence => Ok(Some(SwapResult::Rejected)),
        None => Err(EngineError::UnknownOutcome("too many commits followed it".into())),
    }
}
