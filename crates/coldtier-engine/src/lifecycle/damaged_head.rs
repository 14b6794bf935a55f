//! Lets a deletion replace a head that is corrupt or missing, so that a backup can be restored.

use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::{BackendError, GetOutcome, RequestContext, StorageError, SwapOutcome};
use futures::future::try_join;

use super::Lifecycle;
use crate::catalog::objects::parse_segment_names;
use crate::error::is_damaged_head;
use crate::head::{Head, MisplacedHead, ObjectName, StoredHead};
use crate::namespace::Namespace;
use crate::{EngineError, Result, WriteOptions, WriteOutcome};

const RETRY_DELAY: Duration = Duration::from_millis(50);

impl Lifecycle {
    /// Deletes a namespace whose head could not be read because of `error`. Returns `error` unless
    /// the store lacks the head, or has one that is certainly damaged.
    pub(super) async fn delete_damaged_namespace(
        &self,
        namespace: &Arc<Namespace>,
        error: EngineError,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<WriteOutcome> {
        // Whether a replacement has applied, or may still apply.
        let mut is_in_doubt = false;
        loop {
            match self.replace_damaged_head(namespace, options, context).await {
                Ok(false) if !is_in_doubt => return Err(error),
                Ok(_) => is_in_doubt = true,
                Err(cause) if is_in_doubt => {
                    return Err(EngineError::UnknownOutcome(cause.to_string()));
                }
                Err(cause) => return Err(cause),
            }
            // This commit finds the receipt of a replacement, and checks the lease.
            let result = self.commit_deletion(namespace, options, context).await;
            let retry_at = self.runtime.now() + self.runtime.add_jitter(RETRY_DELAY);
            match result {
                Err(cause) if is_damaged_head(&cause) && retry_at < context.deadline => {}
                Ok(_) | Err(EngineError::NamespaceNotFound(_) | EngineError::UnknownOutcome(_)) => {
                    return result;
                }
                Err(cause) => return Err(EngineError::UnknownOutcome(cause.to_string())),
            }
            self.runtime.sleep_until(retry_at).await;
        }
    }

    /// Makes one attempt to swap in a tombstone with the receipt of `options`. Returns false if the
    /// stored head is not certainly damaged. After an error, the attempt never applies.
    async fn replace_damaged_head(
        &self,
        namespace: &Arc<Namespace>,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<bool> {
        let (name, key) = (&namespace.name, namespace.get_head_key());
        let known_sequence = namespace.get_cached_head().stored.head.log.sequence;
        // If only the response was wrong, so is its ETag, and the swap fails.
        let is_wrong_head = |bytes: &[u8]| match Head::decode(name, bytes, &[]) {
            Ok(head) => head.log.sequence < known_sequence,
            Err(error) => error.is::<MisplacedHead>(),
        };
        let etag = match self.storage.get(&key, None, context).await? {
            GetOutcome::NotFound => None,
            GetOutcome::Found { bytes, etag }
                if is_wrong_head(&bytes)
                    || self.catalog.is_stored_corrupt(&key, &bytes, &etag, context).await? =>
            {
                Some(etag)
            }
            _ => return Ok(false),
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
            self.committer.get_receipt_time_ms(),
        );
        log.record_swap(self.runtime.generate_u64(), self.config.swap_id_count_max);
        let body = head.encode(name, self.ownership.get_write_version());

        self.ownership.acquire_commit_permit(namespace.slot, context.deadline).await?;
        options.guard.refresh_state().await;
        options.guard.check_write()?;
        // No read can confirm the cached head again, so a swap with an unknown outcome needs no fence.
        namespace.invalidate_head();
        tracing::warn!(namespace = %name, "a deletion replaces a damaged head");
        let sent_at = self.runtime.now();
        match self.storage.swap(&key, body.clone(), etag.as_ref(), context).await {
            SwapOutcome::Committed(etag) => {
                namespace.install_head(StoredHead::new(head, etag, body.len() as u64), sent_at);
            }
            // An attempt that a proxy has repeated conflicts with itself.
            SwapOutcome::NotApplied(StorageError::Unavailable {
                source: BackendError::Conflict,
                ..
            })
            | SwapOutcome::Rejected
            | SwapOutcome::Unknown(_) => {}
            SwapOutcome::NotApplied(error) => return Err(error.into()),
        }
        Ok(true)
    }
}
