//! The changes that a commit applies to a head.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_storage::RequestContext;

use super::Committer;
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, HeadSegment};
use crate::namespace::Namespace;
use crate::{EngineError, Result, WriteOptions, WriteOutcome, WritePosition};

/// A change to a head.
#[async_trait]
pub(crate) trait Mutation: Send + Sync + 'static {
    /// Changes `head`, or fails and leaves it unchanged. It is applied again to a newer head after
    /// each rejected swap. The future of a client's mutation may be dropped, so it must not wait
    /// after its first change of `head`.
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome>;

    /// Fails with [`CommitError::Stale`] if the mutation must be prepared again for `head`.
    fn check_preparation(&self, _head: &Head) -> CommitResult<()> {
        Ok(())
    }

    /// Reports whether the mutation may wait for earlier writes. Otherwise its commit fails with
    /// [`CommitError::Blocked`], and its caller waits.
    fn may_wait_for_turn(&self) -> bool {
        true
    }

    /// Reports whether every later write must get a higher version than this mutation.
    fn ends_group(&self) -> bool {
        false
    }

    /// Reports whether `refusal` is the documented response to a repeat of the applied mutation.
    fn is_repeat_refusal(&self, _refusal: &EngineError) -> bool {
        false
    }
}

/// A client's mutation, with the objects that were uploaded for it.
#[async_trait]
pub(crate) trait PreparedMutation: Mutation {
    /// Returns the segments that only this mutation can add.
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        Vec::new()
    }

    /// Returns the time of its preparation that does not count toward the deadline.
    fn get_deadline_extension(&self) -> Duration {
        Duration::ZERO
    }

    /// Does optional work that shortens the commit. It ends by the deadline of `context`.
    async fn prepare_commit(&self, _namespace: &Namespace, _context: &RequestContext) {}

    /// Does the work that [`CommitError::Unprepared`] asked for, and may extend the deadline for it.
    async fn continue_preparation(
        &self,

        _namespace: &Arc<Namespace>,
        _options: &mut WriteOptions,
    ) -> Result<()> {
        Ok(())
    }
}

/// Changes nothing itself. Every swap drops expired receipts and empty segments.
pub(crate) struct HeadRewrite;

#[async_trait]
impl Mutation for HeadRewrite {
    async fn apply(&self, _: &CommitScope<'_>, _: &mut Head) -> CommitResult<WriteOutcome> {
        Ok(WriteOutcome::default())
    }
}

/// What a [`Mutation`] may use.
pub(crate) struct CommitScope<'a> {
    pub(crate) committer: &'a Committer,
    pub(crate) namespace: &'a Arc<Namespace>,
    pub(crate) context: &'a RequestContext,
    pub(crate) now_ms: i64,
    /// An earlier attempt of the client's call may have applied, so this one must change nothing.
    pub(crate) is_ambiguous_retry: bool,
    pub(crate) position: Option<&'a WritePosition>,
}

impl CommitScope<'_> {
    /// Fails if the mutation must not change the namespace.
    pub(crate) fn check_change(&self) -> Result<()> {
        if self.is_ambiguous_retry { Err(EngineError::AmbiguousRetry) } else { Ok(()) }
    }
}

/// Fails if the sweep may have deleted the object of one of `segments`.
pub(crate) fn check_generation<'a>(
    head: &Head,
    segments: impl IntoIterator<Item = &'a HeadSegment>,
) -> CommitResult<()> {
    let mut names = segments.into_iter().filter_map(HeadSegment::get_name);
    if names.any(|name| name.generation < head.log.upload_generation) {
        return Err(CommitError::Stale);
    }
    Ok(())
}
