//! Lets a deletion replace a head that is corrupt or missing, so that a backup can be restored.

use std::sync::Arc;

use coldtier_storage::{GetOutcome, RequestContext};
use futures::future::try_join;

use super::Lifecycle;
use crate::catalog::objects::parse_segment_names;
use crate::head::{Head, MisplacedHead, ObjectName};
use crate::namespace::Namespace;
use crate::snapshot::swap::SwapResult;
use crate::{EngineError, Result, WriteOptions, WriteOutcome};

impl Lifecycle {
    /// Continues a deletion that has failed with `error`. Returns `error` unless the store lacks the
    /// head, or has one that is certainly damaged.
    pub(super) async fn delete_damaged_namespace(
        &self,
        namespace: &Arc<Namespace>,
        error: EngineError,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<WriteOutcome> {
        let is_replaced = match self.replace_damaged_head(namespace, options, context).await {
            Ok(Some(result)) => result == SwapResult::Committed,
            Err(cause) if !error.is_unknown_outcome() => return Err(cause),
            Ok(None) | Err(_) => return Err(error),
        };
        // This commit finds the receipt of the replacement, and checks the lease.
        self.commit_deletion(namespace, options, context).await.map_err(|cause| {
            let may_have_applied = is_replaced || error.is_unknown_outcome();
            match may_have_applied && !cause.is_unknown_outcome() {
                true => EngineError::UnknownOutcome(cause.to_string()),
                false => cause,
            }
        })
    }

    /// Swaps in a tombstone with the receipt of `options`. Returns `None` if the stored head is not
    /// certainly damaged.
    async fn replace_damaged_head(
        &self,
        namespace: &Arc<Namespace>,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<Option<SwapResult>> {
        let (name, key) = (&namespace.name, namespace.get_head_key());
        let known_sequence = namespace.get_cached_head().stored.head.log.sequence;
        // If only the response was wrong, so is its ETag, and the swap fails.
        let is_wrong_head = |bytes: &[u8]| match Head::decode(name, bytes, &[]) {
            Ok(head) => head.log.sequence < known_sequence,
            Err(error) => error.is::<MisplacedHead>(),
        };
        let etag = match self.storage.get_object(&key, None, context).await? {
            GetOutcome::NotFound => None,
            GetOutcome::Found { bytes, etag }
                if is_wrong_head(&bytes)
                    || self.catalog.is_stored_corrupt(&key, &bytes, &etag, context).await? =>
            {
                Some(etag)
            }
            _ => return Ok(None),
        };
        let tombstone = self.catalog.create_replacement_head(name, known_sequence, context);
        let reads = try_join(tombstone, self.catalog.list_stored_keys(name));
        let (mut head, stored_keys) = self.runtime.run_until(context.deadline, reads).await??;
        let (log, now_ms) = (&mut head.log, self.runtime.get_unix_time_ms());
        for segment in parse_segment_names(&stored_keys) {
            log.add_garbage(ObjectName::Segment(segment), now_ms);
        }
        let snapshot_version = log.snapshot_version;
        self.committer.record_write(
            log,
            options,
            &WriteOutcome { snapshot_version, ..Default::default() },
            self.committer.read_receipt_time(namespace.slot),
        );

        self.ownership.acquire_commit_permit(namespace.slot, context.deadline).await?;
        self.committer.confirm_client(namespace, options).await?;
        options.guard.refresh_state().await;
        options.guard.check_write()?;
        // No read can confirm the cached head again, so a swap with an unknown outcome needs no fence.
        namespace.invalidate_head();
        tracing::warn!(namespace = %name, "a deletion replaces a damaged head");
        self.head_cache.swap_head(namespace, etag.as_ref(), &mut head, context).await.map(Some)
    }
}
