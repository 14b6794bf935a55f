//! Keeps the inline segments of a head few and small.

use coldtier_runtime::BlockingClass;

use super::{CommitScope, Committer};
use crate::build::job::BuildOccasion;
use crate::build::policy;
use crate::error::CommitResult;
use crate::head::{Head, HeadSegment};

impl Committer {
    /// Drops the empty segments of `head` and merges its tail, as part of a commit.
    pub(crate) async fn compact_tail(
        &self,
        scope: &CommitScope<'_>,
        head: &mut Head,
    ) -> CommitResult<()> {
        let compacting_ids = scope.namespace.compacting_ids.lock().clone();
        head.remove_segments(scope.now_ms, |segment| {
            segment.count_live_rows() == 0 && !compacting_ids.contains(&segment.id)
        });
        let Some(contents) = head.contents.as_ref().filter(|c| !c.is_sealed()) else {
            return Ok(());
        };
        let mut inputs = policy::select_tail_inputs(contents, &compacting_ids, &self.config);
        if contents.created_at_ms == scope.now_ms {
            // No purge of its source would reach the deleted rows in the head of a new branch.
            let has_deleted_rows = |segment: &&HeadSegment| {
                segment.is_inline()
                    && !segment.live.deleted.is_empty()
                    && !compacting_ids.contains(&segment.id)
            };
            inputs.retain(|input| !has_deleted_rows(input));
            inputs.extend(contents.segments.iter().filter(has_deleted_rows));
        }
        if !inputs.is_empty() {
            let (schema, inputs) = (contents.schema.clone(), inputs.into_iter().cloned().collect());
            let merge = self
                .segment_writer
                .merge_segments(
                    scope.namespace,
                    schema,
                    inputs,
                    BuildOccasion::Ordinary,
                    BlockingClass::Foreground,
                    scope.context,
                )
                .await?;
            // The output is of the base head's generation, so no earlier sweep deletes it. A sweep
            // that shares this swap sees it referenced.
            merge.replace_inputs(head, scope.now_ms)?;
        }
        Ok(())
    }
}
