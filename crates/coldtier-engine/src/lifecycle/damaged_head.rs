//! Lets a deletion or a restore replace a head that is corrupt or missing.

use std::sync::Arc;

use coldtier_storage::{ETag, GetOutcome, RequestContext};
use futures::future::{ready, try_join};

use super::Lifecycle;
use crate::catalog::objects::parse_segment_names;
use crate::head::{CommitId, Contents, Head, MisplacedHead, ObjectName};
use crate::namespace::Namespace;
use crate::snapshot::swap::SwapResult;
use crate::{EngineError, Result, RowCounts, WriteOptions, WriteOutcome};

/// A stored head that is certainly damaged.
pub(super) struct DamagedHead {
    /// `None` if the head is missing.
    etag: Option<ETag>,
    /// A sequence that the namespace has reached.
    pub(super) known_sequence: u64,
}

impl Lifecycle {
    /// Continues a deletion that has failed with `error`. Returns `error` unless the store lacks the
    /// head, or has one that is certainly damaged.
    pub(super) async fn delete_damaged_namespace(
        &self,
        namespace: &Arc<Namespace>,
        copied_commit: Option<CommitId>,
        error: EngineError,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<WriteOutcome> {
        let replacement = async {
            let Some(damaged) = self.find_damaged_head(namespace, 0, context).await? else {
                return Ok(None);
            };
            let head = async {
                let (name, sequence) = (&namespace.name, damaged.known_sequence);
                let mut head =
                    self.catalog.create_replacement_head(name, sequence, context).await?;
                head.record_deletion(copied_commit);
                Ok(head)
            };
            self.replace_damaged_head(namespace, &damaged, head, options, context).await.map(Some)
        };
        let is_replaced = match replacement.await {
            Ok(Some(result)) => result == SwapResult::Committed,
            Err(cause) if !error.is_unknown_outcome() => return Err(cause),
            Ok(None) | Err(_) => return Err(error),
        };
        // This commit finds the receipt of the replacement, and checks the lease.
        self.commit_deletion(namespace, ready(copied_commit), options, context).await.map_err(
            |cause| {
                let may_have_applied = is_replaced || error.is_unknown_outcome();
                match may_have_applied && !cause.is_unknown_outcome() {
                    true => EngineError::UnknownOutcome(cause.to_string()),
                    false => cause,
                }
            },
        )
    }

    /// Returns `None` unless the stored head is certainly damaged. The namespace has reached `sequence_min`.
    pub(super) async fn find_damaged_head(
        &self,
        namespace: &Namespace,
        sequence_min: u64,
        context: &RequestContext,
    ) -> Result<Option<DamagedHead>> {
        let (name, key) = (&namespace.name, namespace.get_head_key());
        let known_sequence = namespace.get_cached_head().stored.head.log.sequence.max(sequence_min);
        // If only the response was wrong, so is its ETag, and the swap fails.
        let is_wrong_head = async |bytes: &[u8]| -> Result<bool> {
            let mut head = match Head::decode(name, bytes, &[]) {
                Ok(head) => head,
                Err(error) => return Ok(error.is::<MisplacedHead>()),
            };
            head.log.adopt_backup_copy(self.config.version_floor);
            Ok(head.log.sequence < known_sequence
                || !head.load_deletions(&self.storage, name, &Head::default(), context).await?)
        };
        let etag = match self.storage.get_object(&key, None, context).await? {
            GetOutcome::NotFound => None,
            GetOutcome::Found { bytes, etag }
                if is_wrong_head(&bytes).await?
                    || self.catalog.is_stored_corrupt(&key, &bytes, &etag, context).await? =>
            {
                Some(etag)
            }
            _ => return Ok(None),
        };
        Ok(Some(DamagedHead { etag, known_sequence }))
    }

    /// Replaces `damaged` by `replacement`, with the receipt of `options`.
    pub(super) async fn replace_damaged_head(
        &self,
        namespace: &Arc<Namespace>,
        damaged: &DamagedHead,
        replacement: impl Future<Output = Result<Head>>,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<SwapResult> {
        let name = &namespace.name;
        let reads = try_join(replacement, self.catalog.list_stored_keys(name));
        let (mut head, stored_keys) = self.runtime.run_until(context.deadline, reads).await??;
        let used_objects = Vec::from_iter(
            head.list_live_objects().chain(head.log.get_restore_points().list_objects()),
        );
        let upserted = head.contents.as_ref().map_or(0, Contents::count_rows);
        let (log, now_ms) = (&mut head.log, self.runtime.get_unix_time_ms());
        for object in parse_segment_names(&stored_keys).into_iter().map(ObjectName::Segment) {
            if !used_objects.contains(&object) {
                log.add_garbage(object, now_ms);
            }
        }
        let row_counts = RowCounts { upserted, ..RowCounts::default() };
        let snapshot_version = log.snapshot_version;
        self.committer.record_write(
            log,
            options,
            &WriteOutcome { snapshot_version, row_counts, ..Default::default() },
            self.committer.read_receipt_time(namespace.slot),
        );

        self.ownership.acquire_commit_permit(namespace.slot, context.deadline).await?;
        self.committer.confirm_client(namespace, options).await?;
        options.guard.refresh_state().await;
        options.guard.check_write()?;
        // No read can confirm the cached head again, so a swap with an unknown outcome needs no fence.
        namespace.invalidate_head();
        tracing::warn!(namespace = %name, "a damaged head is replaced");
        self.head_cache.swap_head(namespace, damaged.etag.as_ref(), &mut head, context).await
    }
}
