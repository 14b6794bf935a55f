//! Keeps the deletion bitmaps of a large namespace out of its swaps.
//!
//! A cold query reads the deletion object in a round of its own. So the object exists only while the
//! namespace takes writes, and the trim returns its bitmaps to the head.

use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;

use super::{CommitScope, Committer};
use crate::context::compute_remaining_time;
use crate::head::{DeletionObject, Head};

/// An object must save several times the 2 bytes of each deletion that stays in the head.
const BYTES_PER_INLINE_DELETION_MIN: u64 = 6;

impl Committer {
    /// Returns the time until the deletions of `head` belong in the head again, unless a write follows.
    pub(crate) fn get_deletion_object_lifetime(&self, head: &Head) -> Duration {
        head.contents.as_ref().map_or(Duration::ZERO, |contents| {
            let period = self.config.garbage_grace_period;
            compute_remaining_time(&self.runtime, contents.updated_at_ms, period)
        })
    }

    /// Creates, replaces or removes the deletion object of `head`, the successor of `base`.
    pub(super) async fn update_deletion_object(
        &self,
        scope: &CommitScope<'_>,
        base: &Head,
        head: &mut Head,
    ) {
        let count_max = self.config.inline_deletion_count_max;
        if head.count_deletion_bytes() <= count_max.saturating_mul(BYTES_PER_INLINE_DELETION_MIN)
            || self.get_deletion_object_lifetime(base).is_zero()
            || self.format.get_write_version() < FormatVersion::V4
        {
            return head.log.replace_deletion_object(None, scope.now_ms);
        }
        if head.count_inline_deletions() <= count_max {
            return;
        }
        // The object is of the base's generation, so no earlier sweep deletes it.
        let (generation, nonce) = (base.log.upload_generation, self.runtime.generate_u128());
        let (object, body) =
            DeletionObject::create_object(SegmentName { generation, nonce }, head.get_segments());
        let name = &scope.namespace.name;
        let key = object.get_object().get_key(name);
        match Box::pin(self.storage.put_object(&key, body, scope.context)).await {
            Ok(_) => head.log.replace_deletion_object(Some(object), scope.now_ms),
            Err(error) => {
                tracing::warn!(namespace = %name, %error, "cannot store a deletion object")
            }
        }
    }
}
