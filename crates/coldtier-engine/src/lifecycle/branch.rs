//! Creates a namespace that shares its source's segment objects, in three storage round trips: the
//! heads of both, the source's checkpoint and the destination's marker, and the swap.

use std::sync::Arc;

use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{join, join3, try_join};

use super::Lifecycle;
use super::clone::{DestinationRule, PreparedClone, replace_segments};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{BranchAttempt, Contents, Head, HeadSegment, StoredHead};
use crate::namespace::Namespace;
use crate::{NamespaceName, Result, SnapshotSelector, WriteOptions, WriteOutcome};

impl Lifecycle {
    pub(super) async fn branch_namespace(
        &self,
        source: &Arc<Namespace>,
        selector: Option<SnapshotSelector>,
        destination: &Arc<Namespace>,
        rule: DestinationRule,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let (name, options) = (&destination.name, &options);
        let context = &create_context(name, RequestClass::Foreground, options.deadline);
        loop {
            // An earlier deletion makes an attempt stale, and each attempt swaps the source's head.
            self.committer.wait_for_backlog(name, options).await?;
            let read_head = try_join(
                self.head_cache.read_head_and_markers(destination, true, context),
                self.catalog.is_name_used(destination, context),
            );
            let reads = join(read_head, self.retention.prefetch_source(source, context));
            self.committer.run_until_moved(name, options, reads).await?.0?;
            let prepare = |stored: Arc<StoredHead>| async move {
                let attempt = BranchAttempt::new(name.clone(), &stored.head.log);
                let contents = async {
                    // The commit refuses the operation, which then needs no checkpoint.
                    rule.check_head(name, &stored.head).map_err(|_| CommitError::Stale)?;
                    self.share_contents(
                        source,
                        selector,
                        destination,
                        &attempt,
                        &stored.head,
                        context,
                    )
                    .await
                };
                let contents = self.committer.run_until_moved(name, options, contents).await?;
                PreparedClone::new(contents, &stored.head, Some(attempt), rule)
            };
            let outcome = self.committer.attempt_mutation(destination, options, context, prepare);
            if let Some(outcome) = outcome.await? {
                return Ok(outcome);
            }
        }
    }

    async fn share_contents(
        &self,
        source: &Arc<Namespace>,
        selector: Option<SnapshotSelector>,
        destination: &Arc<Namespace>,
        attempt: &BranchAttempt,
        destination_head: &Head,
        context: &RequestContext,
    ) -> CommitResult<Contents> {
        let (snapshot, marker_result, ()) = join3(
            self.retention.retain_snapshot(source, selector, attempt, context),
            self.catalog.store_marker(&destination.name, destination_head, context),
            // With a tombstone, the swap and the confirmation of the marker share a round trip.
            self.store_first_tombstone(destination, destination_head, context),
        )
        .await;
        Ok(self.share_segments(&source.name, &marker_result.and(snapshot)?))
    }

    fn share_segments(&self, source: &NamespaceName, contents: &Contents) -> Contents {
        let share_segment = |segment: &HeadSegment| {
            let origin = segment.origin.as_ref().unwrap_or(source);
            let origin = (!segment.is_inline()).then(|| origin.clone());
            HeadSegment { id: self.runtime.generate_u128(), live: segment.live.clone(), origin }
        };
        replace_segments(contents, contents.segments.iter().map(share_segment).collect())
    }
}
