//! Rewrites the segment objects of namespaces in use in the current format version. Nothing waits
//! for an upgrade: a namespace that finds the node's budget used tries again at its next request.

use std::sync::Arc;
use std::time::Duration;

use coldtier_index::segment::FormatVersion;

use super::Compactor;
use crate::build::policy::count_live_bytes;
use crate::head::{Contents, HeadSegment};
use crate::namespace::Namespace;

/// It takes about a tenth of a core, and covers a node's daily 2,700 namespaces of 100 MB in a day.
const UPGRADED_BYTES_PER_SECOND: f64 = 4e6;

/// The tail is rewritten by later writes, and a branch keeps sharing its source's objects.
fn is_outdated(segment: &HeadSegment, version: FormatVersion) -> bool {
    segment.live.segment.get_format_version() < version.get_segment_version()
        && !segment.is_inline()
        && segment.origin.is_none()
}

impl Compactor {
    /// Calls [`Self::start_upgrade`] after a query of `segments`, if this node owns the namespace.
    pub(crate) fn upgrade_after_query(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        segments: &[HeadSegment],
    ) {
        if segments.iter().any(|segment| is_outdated(segment, FormatVersion::LATEST))
            && self.ownership.get_activation_time(namespace.slot).is_some()
            && let Ok(_commit_guard) = namespace.commit_lock.try_lock()
            && let Some(contents) = &namespace.get_cached_head().stored.head.contents
        {
            self.start_upgrade(namespace, contents);
        }
    }

    /// Starts to merge the outdated objects of `contents`, unless the namespace is being compacted
    /// or the node's budget is used. The caller holds the namespace's commit lock.
    pub(crate) fn start_upgrade(self: &Arc<Self>, namespace: &Arc<Namespace>, contents: &Contents) {
        let version = self.ownership.get_write_version();
        let inputs = Vec::from_iter(contents.segments.iter().filter(|s| is_outdated(s, version)));
        if inputs.iter().all(|input| input.count_live_rows() == 0)
            || !namespace.compacting_ids.lock().is_empty()
        {
            return;
        }
        let (now, mut next_upgrade_at) =
            (self.runtime.now(), self.admission.next_upgrade_at.lock());
        if *next_upgrade_at <= Some(now) {
            let seconds = count_live_bytes(&inputs) as f64 / UPGRADED_BYTES_PER_SECOND;
            *next_upgrade_at = Some(now + Duration::from_secs_f64(seconds));
            self.start_compaction(namespace, &contents.schema, inputs);
        }
    }
}
