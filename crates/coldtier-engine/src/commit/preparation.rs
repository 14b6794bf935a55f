//! Prepares a client's mutation, and repeats its commit until it is no longer stale or blocked.

use std::sync::Arc;

use coldtier_storage::RequestContext;

use super::{Committed, Committer, PreparedMutation, receipt};
use crate::error::{CommitError, CommitResult};
use crate::head::StoredHead;
use crate::namespace::Namespace;
use crate::ordering::WriteSet;
use crate::{EngineError, Result, WriteOptions, WriteOutcome};

impl Committer {
    /// Commits a client's mutation of a whole namespace. `prepare` does the work that can precede
    /// the commit, and runs again whenever its result has become stale.
    pub(crate) async fn commit_write<M: PreparedMutation, F: Future<Output = Result<M>>>(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        options: &WriteOptions,
        context: &RequestContext,
        prepare: impl Fn(Arc<StoredHead>) -> F,
    ) -> Result<WriteOutcome> {
        options.position.iter().for_each(|p| p.set_write_set(WriteSet::create_global()));
        loop {
            if let Some(outcome) =
                self.attempt_mutation(namespace, options, context, &prepare).await?
            {
                return Ok(outcome);
            }
        }
    }

    /// Prepares a client's mutation once and commits it. Returns `None` if it was not applied
    /// because the result of `prepare` has become stale. An error of `prepare` is returned as it
    /// is, so a refusal that depends on the head must come from `Mutation::apply`.
    pub(crate) async fn attempt_mutation<M: PreparedMutation, F: Future<Output = Result<M>>>(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        options: &WriteOptions,
        context: &RequestContext,
        prepare: impl FnOnce(Arc<StoredHead>) -> F,
    ) -> Result<Option<WriteOutcome>> {
        // Only the owner prepares. The permit is acquired again for the swap.
        self.ownership.acquire_commit_permit(namespace.slot, options.deadline).await?;
        let (stored, _head_memory) = self.load_head_for_commit(namespace, context).await?;
        self.write_order.observe_head(options, &stored.head);
        let time = self.read_receipt_time(namespace.slot);
        let is_repeat =
            receipt::find_receipt(&stored.head.log, options, time).is_some_and(|receipt| {
                !self.read_key_expiry(&stored.head, time).has_key_ended(&receipt)
            });
        let result = if is_repeat {
            options.position.iter().for_each(|p| p.set_write_set(WriteSet::default()));
            let result = self
                .commit_mutation(namespace, Arc::new(receipt::Repeat), Some(options.clone()))
                .await;
            // If the receipt has expired meanwhile, the write may touch any row.
            options.position.iter().for_each(|p| p.set_write_set(WriteSet::create_global()));
            result
        } else {
            let mutation = Arc::new(prepare(stored).await?);
            self.segment_writer.stage_segments(namespace, &mutation.get_new_segments()).await;
            // After a move, the commit refuses the mutation.
            let preparation = mutation.prepare_commit(namespace, context);
            self.run_until_moved(&namespace.name, options, preparation).await.ok();
            let result = self.commit_with_backpressure(namespace, &mutation, options).await;
            if result.as_ref().is_err_and(CommitError::is_definite) {
                self.segment_writer.discard_segments(&namespace.name, &mutation.get_new_segments());
            }
            result
        };
        match result {
            Ok(committed) => Ok(Some(committed.outcome)),
            Err(CommitError::Stale | CommitError::Blocked | CommitError::Unprepared) => Ok(None),
            Err(CommitError::Backpressure) => {
                Err(EngineError::CompactionBehind(namespace.name.clone()))
            }
            Err(CommitError::Failed(error)) => Err(error),
        }
    }

    async fn commit_with_backpressure(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        mutation: &Arc<impl PreparedMutation>,
        options: &WriteOptions,
    ) -> CommitResult<Committed> {
        let options = &mut options.clone();
        options.deadline = options.deadline + mutation.get_deadline_extension();
        loop {
            let head_changed = namespace.head_changed.notified();
            let result =
                self.commit_mutation(namespace, mutation.clone(), Some(options.clone())).await;
            if matches!(result, Err(CommitError::Unprepared)) {
                let (name, initial_options) = (&namespace.name, &options.clone());
                let preparation = mutation.continue_preparation(namespace, options);
                self.run_until_moved(name, initial_options, preparation).await??;
                continue;
            }
            if !matches!(result, Err(CommitError::Backpressure)) {
                return result;
            }
            tokio::select! {
                biased;
                () = head_changed => {}
                () = self.wait_until_moved(namespace) => {}
                () = self.runtime.sleep_until(options.deadline) => return result,
            }
        }
    }
}
