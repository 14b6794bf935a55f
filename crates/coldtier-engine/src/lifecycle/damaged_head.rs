//! Lets a deletion replace a head that is corrupt or missing, so that a backup can be restored.

use std::sync::Arc;

use coldtier_storage::{ETag, GetOutcome, RequestContext, SwapOutcome};
use xxhash_rust::xxh3::xxh3_64;

use crate::commit::HeadRewrite;
use crate::head::{Head, ObjectName, StoredHead};
use crate::maintenance::sweep::parse_segment_names;
use crate::namespace::Namespace;
use crate::{Engine, EngineError, NamespaceName, Result, WriteOptions, WriteOutcome};

/// Exceeds the swaps between two replacements of a head, so counters rise even if the clock is behind.
const COUNTER_STEP_MIN: u64 = 1 << 36;

impl Engine {
    /// Deletes a namespace whose head could not be read because of `error`. Returns `error` unless
    /// the store lacks the head, or has one with a wrong checksum.
    pub(super) async fn delete_damaged_namespace(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        error: EngineError,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<WriteOutcome> {
        let key = namespace.get_head_key();
        let etag = match self.storage.get(&key, None, context).await? {
            GetOutcome::NotFound => None,
            GetOutcome::Found { bytes, etag }
                if self.is_stored_corrupt(&key, &bytes, &etag, context).await? =>
            {
                Some(etag)
            }
            _ => return Err(error),
        };
        let tombstone = self.create_replacement_head(&namespace.name, context);
        let tombstone = self.runtime.run_until(context.deadline, tombstone).await;
        let head = tombstone.map_err(|_| EngineError::DeadlineExceeded)??;
        let body = head.encode(self.ownership.get_write_version());

        self.ownership.acquire_commit_permit(namespace.slot, context.deadline).await?;
        options.guard.refresh_state().await;
        options.guard.check_write()?;
        // No read can confirm the cached head again, so a swap with an unknown outcome needs no fence.
        namespace.invalidate_head();
        let sent_at = self.runtime.now();
        match self.storage.swap(&key, body.clone(), etag.as_ref(), context).await {
            SwapOutcome::Committed(etag) => {
                namespace.install_head(StoredHead::new(head, etag, body.len() as u64), sent_at);
            }
            SwapOutcome::NotApplied(error) => return Err(error.into()),
            SwapOutcome::Rejected | SwapOutcome::Unknown(_) => {
                return Err(EngineError::UnknownOutcome("storage did not confirm the swap".into()));
            }
        }
        tracing::warn!(namespace = %namespace.name, %error, "a deletion replaced a damaged head");
        // This commit stores the receipt, and checks the lease.
        let result = self.commit(namespace, Arc::new(HeadRewrite), Some(options.clone())).await;
        Ok(result.map_err(|error| EngineError::UnknownOutcome(error.to_string()))?.outcome)
    }

    /// Reports whether `bytes` have a wrong checksum, and are what the store has. Other ranges are
    /// read, because a faulty link may damage equal responses equally.
    async fn is_stored_corrupt(
        &self,
        key: &str,
        bytes: &[u8],
        etag: &ETag,
        context: &RequestContext,
    ) -> Result<bool> {
        let parts = bytes.split_last_chunk();
        if parts.is_some_and(|(checked, checksum)| xxh3_64(checked).to_le_bytes() == *checksum) {
            return Ok(false);
        }
        let offset = bytes.len() / 3;
        let ranges = match offset {
            0 => vec![None],
            _ => vec![Some(0..offset as u64), Some(offset as u64..u32::MAX.into())],
        };
        let mut repeated = Vec::new();
        for range in ranges {
            match self.storage.get_part(key, range, None, context).await? {
                GetOutcome::Found { bytes, etag: other } if other == *etag => {
                    repeated.extend(bytes)
                }
                _ => return Ok(false),
            }
        }
        Ok(repeated == bytes)
    }

    /// Returns a tombstone whose counters exceed those of every earlier head of `name`, and whose
    /// garbage is all that `name` stores.
    async fn create_replacement_head(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<Head> {
        let (stored_keys, incarnations) =
            futures::try_join!(self.list_stored_keys(name), self.list_markers(name, context))?;
        let (mut head, now_ms) = (Head::default(), self.runtime.get_unix_time_ms());
        // Microseconds stay below 2^53, the limit of exact integers in JSON, until the year 2255.
        let counter = (now_ms.max(0) as u64 * 1000)
            .max(incarnations.last().unwrap_or(&0).saturating_add(COUNTER_STEP_MIN));
        let log = &mut head.log;
        [log.sequence, log.snapshot_version, log.upload_generation, log.incarnation] = [counter; 4];
        let segments = parse_segment_names(&stored_keys).into_iter().map(ObjectName::Segment);
        for object in segments.chain(incarnations.into_iter().map(ObjectName::Marker)) {
            log.add_garbage(object, now_ms);
        }
        log.record_swap(self.runtime.generate_u64(), self.config.swap_id_count_max);
        Ok(head)
    }
}
