//! The last compaction of a small namespace, once its writes have stopped for minutes.
//!
//! Idle compaction keeps up to 8% of deleted rows, a fragmented tail and the receipts of recent writes,
//! because a save a few seconds later would undo more thorough work. In a small namespace these
//! exceed the storage budget together. See `journal/garbage-collection.md`.

use std::sync::Arc;
use std::time::Duration;

use super::Compactor;
use crate::build::size_bound::SizeBound;
use crate::commit::HeadRewrite;
use crate::context::compute_remaining_time;
use crate::error::CommitResult;
use crate::head::{Contents, Head, HeadSegment};
use crate::namespace::Namespace;
use crate::{EngineConfig, NamespaceName};

/// Above this size, indexes take a smaller share, which leaves room for what idle compaction keeps.
const NAMESPACE_BYTES_MAX: u64 = 32 << 20;

/// A trim must save both this share of the namespace and this many bytes.
const SAVED_PERCENT_MIN: u64 = 3;
const SAVED_BYTES_MIN: u64 = 4 << 10;

/// A segment of a few rows is this much larger than the same rows in a segment of a hundred.
const FRAGMENT_OVERHEAD_PERCENT: u64 = 25;

/// A trim only saves storage, so it yields the link and the cores to the queries after a cache loss.
const BUSY_DELAY: Duration = Duration::from_secs(60);

const RECEIPT_BYTES: u64 = 40;

/// Returns the bytes that a trim would save, or 0 if that does not justify a rewrite.
pub(crate) fn estimate_trimmable_bytes(head: &Head, config: &EngineConfig) -> u64 {
    let segments = head.get_segments();
    let stored_bytes: u64 = segments.iter().map(HeadSegment::get_stored_bytes).sum();
    let receipt_bytes = head.log.count_receipts() as u64 * RECEIPT_BYTES;
    let saved_bytes = estimate_segment_savings(segments) + receipt_bytes;
    let needs_trim = stored_bytes <= NAMESPACE_BYTES_MAX
        && SizeBound::new(config).count_outputs(segments) == 1
        && !head.contents.as_ref().is_some_and(Contents::is_unchanged_branch)
        && saved_bytes >= SAVED_BYTES_MIN.max(stored_bytes * SAVED_PERCENT_MIN / 100);
    if needs_trim { saved_bytes } else { 0 }
}

fn estimate_segment_savings(segments: &[HeadSegment]) -> u64 {
    let deleted_bytes: u64 = segments.iter().map(HeadSegment::estimate_deleted_bytes).sum();
    let live_bytes = segments.iter().map(HeadSegment::estimate_live_bytes);
    let fragment_bytes = live_bytes.clone().sum::<u64>() - live_bytes.max().unwrap_or(0);
    deleted_bytes + fragment_bytes * FRAGMENT_OVERHEAD_PERCENT / 100
}

impl Compactor {
    /// Returns the time until a trim is due, if one is needed: when the last write is as old as
    /// collected garbage, and its receipt has expired. A large request history expires later.
    /// Any swap from that time on also removes a deletion object.
    pub(crate) fn get_trim_delay(&self, name: &NamespaceName, head: &Head) -> Option<Duration> {
        if head.log.get_deletion_object().is_some() {
            return Some(self.committer.get_deletion_object_lifetime(head));
        }
        let read_time = || self.committer.read_receipt_time(name.compute_slot());
        if estimate_trimmable_bytes(head, &self.config) == 0 {
            let history = head.log.request_history.as_ref();
            let history = history.filter(|history| history.count_bytes() >= SAVED_BYTES_MIN)?;
            return read_time().get_history_expiry_delay(history);
        }
        let idle_delay = head.contents.as_ref().map(|contents| {
            compute_remaining_time(
                &self.runtime,
                contents.updated_at_ms,
                self.config.garbage_grace_period,
            )
        });
        let busy_delay = self.block_cache.is_busy().then_some(BUSY_DELAY);
        idle_delay.max(read_time().get_receipt_expiry_delay(&head.log)).max(busy_delay)
    }

    /// If a trim is due, starts to merge all segments or, if they are compact, swaps the head.
    pub(crate) async fn trim_namespace(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
    ) -> CommitResult<()> {
        {
            let _commit_guard = namespace.commit_lock.lock().await;
            let head = &namespace.get_cached_head().stored.head;
            if self.get_trim_delay(&namespace.name, head) != Some(Duration::ZERO)
                || !namespace.compacting_ids.lock().is_empty()
            {
                return Ok(());
            }
            if let Some(contents) = &head.contents
                && head.log.get_deletion_object().is_none()
                && contents.count_rows() > 0
                && estimate_trimmable_bytes(head, &self.config) > 0
                && estimate_segment_savings(&contents.segments) > 0
            {
                self.start_compaction(
                    namespace,
                    &contents.schema,
                    contents.segments.iter().collect(),
                );
                return Ok(());
            }
        }
        self.committer.commit_mutation(namespace, Arc::new(HeadRewrite), None).await.map(drop)
    }
}
