//! Lets maintenance share the swap of the next write of an editing session, which saves a PUT and
//! delays no write. See `journal/cheap-saves.md`.

use std::sync::{Arc, OnceLock};

use tokio::sync::oneshot;

use super::queue::{PendingCommit, lock_commit_queue};
use super::{Committed, Committer, Mutation};
use crate::EngineError;
use crate::context::MAINTENANCE_TIMEOUT;
use crate::error::CommitResult;
use crate::namespace::Namespace;

impl Committer {
    /// Commits `mutation` with the next swap, or by itself once no write is expected.
    pub(crate) async fn commit_with_next_write(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        mutation: Arc<dyn Mutation>,
    ) -> CommitResult<Committed> {
        let queued_at = self.runtime.now();
        // The grace period shrinks with the erasure deadline, which a delayed collection must meet.
        let delay_max = self.config.garbage_grace_period / 2;
        let predict_delay = || {
            let now = self.runtime.now();
            let delay = namespace.write_activity.lock().predict_edit_delay(now);
            delay.min(delay_max.saturating_sub(now - queued_at))
        };
        let mut delay = predict_delay();
        if delay.is_zero() {
            return self.commit_mutation(namespace, mutation, None).await;
        }
        let (reply, mut receiver) = oneshot::channel();
        lock_commit_queue(namespace).push_commit(PendingCommit {
            mutation,
            options: None,
            queued_at,
            deadline: queued_at + MAINTENANCE_TIMEOUT,
            is_postponed: true,
            destruction: None,
            record_upload: None,
            ticket: None,
            claim: Arc::new(OnceLock::new()),
            reply,
        });
        let create_error = |_| EngineError::UnknownOutcome("the commit task stopped".into());
        while !delay.is_zero() {
            let due_at = self.runtime.now() + delay;
            if let Ok(result) = self.runtime.run_until(due_at, &mut receiver).await {
                return result.map_err(create_error)?;
            }
            delay = predict_delay();
        }
        self.resume_postponed(namespace);
        receiver.await.map_err(create_error)?
    }

    /// Commits the mutations of `namespace` that wait to share a swap.
    pub(crate) fn resume_postponed(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        if lock_commit_queue(namespace).resume_postponed(self.runtime.now()) {
            self.start_commit_task(namespace.clone());
        }
    }
}
