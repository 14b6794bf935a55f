//! Commits one group of mutations with one swap.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Ticket};
use coldtier_storage::RequestClass;
use futures::future::join_all;

use super::queue::{Claimant, PendingCommit};
use super::receipt_clock::ReceiptTime;
use super::restore_points::{PriorState, RecordGuard};
use super::{CommitScope, Committed, Committer, Mutation, receipt};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{Contents, Head, StoredHead};
use crate::namespace::Namespace;
use crate::namespace::observer::MaintenanceEvent;
use crate::ordering::{WritePosition, WriteStage};
use crate::snapshot::swap::SwapResult;
use crate::{
    EngineError, OwnershipError, RestorePointReason, Result, RowCounts, WriteOptions, WriteOutcome,
};

/// The least time allowed for learning the outcome of a swap that is sent near its deadline.
const SWAP_TIMEOUT_MIN: Duration = Duration::from_secs(3);

/// A group that has been applied for this long defers its other mutations to the next one.
const APPLY_TIME_MAX: Duration = Duration::from_millis(250);

/// A slow write is interrupted and deferred this long before the deadline of one that its group has
/// already applied, if it has run for as long.
const SWAP_TIME_RESERVE: Duration = Duration::from_secs(2);

/// Small writes are applied on a request thread, which runs other tasks at this interval.
const YIELD_INTERVAL: Duration = Duration::from_millis(2);

/// The result of each mutation of a group, up to the first deferred one.
type GroupResults = Vec<CommitResult<Committed>>;

impl PendingCommit {
    /// Fails if committing now could replay an old write over newer ones.
    fn check_admission(&self, now: Instant) -> Result<()> {
        if now >= self.deadline || self.reply.is_closed() {
            return Err(EngineError::DeadlineExceeded);
        }
        Ok(self.options.as_ref().map_or(Ok(()), |options| options.guard.check_write())?)
    }

    /// Makes later writes wait for this one only if it will be submitted again.
    fn record_result<T>(&self, result: &CommitResult<T>) {
        self.set_stage(match result {
            // Its entry node sends it again.
            Err(CommitError::Failed(EngineError::Ownership(OwnershipError::NotOwner))) => {
                WriteStage::Preparing
            }
            Ok(_) | Err(CommitError::Failed(_)) => WriteStage::Resolved,
            Err(_) => WriteStage::Preparing,
        });
    }

    pub(super) fn send_reply(self, result: CommitResult<Committed>) {
        self.record_result(&result);
        // The caller may have stopped waiting.
        let _ = self.reply.send(result);
    }
}

impl Committer {
    /// Answers the mutations of `group`, and returns those that it defers to the next group. The
    /// caller holds the namespace's commit lock.
    pub(super) async fn commit_group(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        mut group: Vec<PendingCommit>,
    ) -> Vec<PendingCommit> {
        loop {
            self.refuse_inadmissible(&mut group);
            let Some(deadline) = group.iter().map(|pending| pending.deadline).max() else {
                return group;
            };
            let context = create_context(&namespace.name, RequestClass::Foreground, deadline);
            let now_ms = self.runtime.get_unix_time_ms();
            let scope = CommitScope {
                committer: self,
                namespace,
                context: &context,
                now_ms,
                is_ambiguous_retry: false,
                position: None,
            };
            let attempt = self.attempt_commit(&scope, &mut group).await;
            let positions = group.iter().filter_map(PendingCommit::get_position);
            match attempt {
                Ok(Some(_)) => {}
                Err(EngineError::UnknownOutcome(_)) => {
                    positions.for_each(WritePosition::revoke_version)
                }
                _ => positions.for_each(WritePosition::revoke_application),
            }
            let results = match attempt {
                Ok(None) => continue,
                Ok(Some(results)) => {
                    self.maintenance.send_event(MaintenanceEvent::HeadCommitted(namespace));
                    results
                }
                Err(error) => {
                    let error = CommitError::from(error);
                    if error.is_definite() {
                        // `NotOwner` would invite the caller to resend an inadmissible write.
                        self.refuse_inadmissible(&mut group);
                    }
                    group.iter().map(|_| Err(error.clone())).collect()
                }
            };
            let deferred = group.split_off(results.len());
            group.into_iter().zip(results).for_each(|(pending, result)| pending.send_reply(result));
            return deferred;
        }
    }

    fn refuse_inadmissible(&self, group: &mut Vec<PendingCommit>) {
        let now = self.runtime.now();
        for pending in std::mem::take(group) {
            match pending.check_admission(now) {
                Ok(()) => group.push(pending),
                Err(error) => pending.send_reply(Err(error.into())),
            }
        }
    }

    /// Applies `group` to the current head and swaps it. Returns `None` if nothing was committed
    /// and the group must be applied again.
    async fn attempt_commit(
        self: &Arc<Self>,
        scope: &CommitScope<'_>,
        group: &mut Vec<PendingCommit>,
    ) -> Result<Option<GroupResults>> {
        let CommitScope { namespace, context, .. } = *scope;
        let permit = self.ownership.acquire_commit_permit(namespace.slot, context.deadline).await?;
        let base = self.head_cache.load_current_head(namespace, context).await?;
        let client_options = group.iter().filter_map(|pending| pending.options.as_ref());
        join_all(client_options.map(|options| options.guard.refresh_state())).await;
        // The replay check follows the read of `base` and the choice of the group. No delay after it
        // can reorder writes: a later one joins a later group, or makes this swap fail.
        self.refuse_inadmissible(group);
        let now_ms = self.runtime.get_unix_time_ms();
        let scope = &CommitScope { now_ms, ..*scope };

        let apply_deadline = self.runtime.now() + APPLY_TIME_MAX;
        let mut yield_at = self.runtime.now() + YIELD_INTERVAL;
        let receipt_time = self.read_receipt_time(namespace.slot);
        let mut head = self.remove_ended_keys(&base.head, receipt_time);
        receipt::remove_expired_writes(&mut head, receipt_time);
        let mut outcomes = Vec::<CommitResult<WriteOutcome>>::with_capacity(group.len());
        let mut earliest_deadline = None::<Instant>;
        for pending in group.iter_mut() {
            // A restore point has the group's base, so no client's write may precede a destructive one.
            let follows_write = head.log.snapshot_version > base.head.log.snapshot_version
                && self.creates_restore_points(&base.head.log);
            // A burst of equal changes of rows shares a group and its restore point, or it would commit
            // only six times a second. Any other write ends it.
            let needs_own_group = |reason: RestorePointReason| {
                use RestorePointReason::{RowDeletion, RowOverwrite, RowPatch};
                let is_burst = matches!(reason, RowDeletion | RowPatch | RowOverwrite)
                    && outcomes
                        .iter()
                        .flatten()
                        .filter(|outcome: &&WriteOutcome| outcome.snapshot_version > 0)
                        .all(|outcome| outcome.destruction == Some(reason));
                follows_write && !is_burst
            };
            if pending.destruction.is_some_and(needs_own_group) {
                break;
            }
            let deadline = pending.deadline;
            let apply = apply_within_limits(
                scope,
                pending,
                &base,
                &mut head,
                receipt_time,
                earliest_deadline,
            );
            let Some(outcome) = apply.await else { break };
            let destruction = outcome.as_ref().ok().and_then(|outcome| outcome.destruction);
            if destruction.is_some_and(needs_own_group) {
                pending.destruction = destruction;
                return Ok(None);
            }
            if outcome.is_ok() {
                earliest_deadline = Some(earliest_deadline.map_or(deadline, |d| d.min(deadline)));
            }
            if let Err(CommitError::Failed(error)) = &outcome
                && self.head_cache.reload_if_collected(namespace, &base, error, context).await?
            {
                return Ok(None);
            }
            pending.record_result(&outcome);
            outcomes.push(outcome);
            if self.runtime.now() >= apply_deadline || pending.mutation.ends_group() {
                break;
            }
            if self.runtime.now() >= yield_at {
                self.runtime.yield_to_ready_tasks().await;
                yield_at = self.runtime.now() + YIELD_INTERVAL;
            }
        }

        // A lease excludes acknowledged swaps of other nodes, but not those with an unknown outcome.
        // So a refusal needs a read of the head, or a swap if one of this node may still apply.
        let has_refusal = (outcomes.iter())
            .any(|outcome| matches!(outcome, Err(CommitError::Failed(e)) if e.is_refusal()));
        if outcomes.iter().any(Result::is_ok) || (has_refusal && namespace.is_head_in_doubt()) {
            let ticket = group.iter().find_map(|pending| pending.ticket.clone());
            match run_with_ticket(ticket.as_ref(), self.compact_tail(scope, &mut head)).await {
                Err(CommitError::Failed(error)) => return Err(error),
                Err(_) => return Ok(None),
                Ok(()) => {}
            }
            head.contents.iter_mut().for_each(|c| c.record_deletion_times(scope.now_ms));
            self.update_deletion_object(scope, &base.head, &mut head).await;
            let destruction = outcomes.iter().flatten().find_map(|outcome| outcome.destruction);
            let prior = base.head.contents.as_ref().map(PriorState::new);
            let mut row_counts = RowCounts::default();
            for counts in outcomes.iter().flatten().map(|outcome| outcome.row_counts) {
                row_counts.upserted += counts.upserted;
                row_counts.patched += counts.patched;
            }
            let has_changed_rows =
                prior.is_some_and(|prior| prior.count_changed_rows(&head, row_counts) > 0);
            let cause = destruction.or(has_changed_rows.then_some(RestorePointReason::Periodic));
            let expiry_ms = receipt_time.expiry_ms;
            let upload = group.iter_mut().find_map(|pending| pending.record_upload.take());
            let records = self
                .update_restore_points(scope, &base.head, &mut head, cause, upload, expiry_ms)
                .await?;
            // The lease of an ownership term that has ended could expire during the swap. A refusal before
            // it lets the next owner commit the group's writes.
            self.ownership.acquire_commit_permit(namespace.slot, context.deadline).await?;
            permit.wait_for_lease(context.deadline).await?;
            let now = self.runtime.now();
            if group[..outcomes.len()].iter().all(|pending| pending.check_admission(now).is_err()) {
                return Ok(None);
            }
            let deadline = context.deadline.max(now + SWAP_TIMEOUT_MIN);
            let context = create_context(&namespace.name, RequestClass::Foreground, deadline);
            // The record that a deferred destructive write needs is stored during the swap.
            let next = group.get_mut(outcomes.len()).filter(|next| {
                next.destruction.is_some()
                    && head.contents.is_some()
                    && head.log.snapshot_version > base.head.log.snapshot_version
            });
            let next_upload =
                next.map(|next| (next, self.start_record_upload(scope, &head, false)));
            let result = self.swap_head(namespace, &base, &mut head, &context).await;
            if !matches!(result, Ok(SwapResult::Rejected)) {
                records.into_iter().for_each(RecordGuard::keep_record);
            }
            if result? == SwapResult::Rejected {
                return Ok(None);
            }
            if let Some((next, mut upload)) = next_upload {
                upload.sequence = head.log.sequence;
                next.record_upload = Some(upload);
            }
            // Without the lease, a new owner may have cached the head from before the swap. A commit
            // of that owner includes the swap, so the clients can be answered as if it carried them.
            if let Err(error) = permit.wait_for_lease(deadline).await {
                drop(permit);
                if !self.ownership.request_recommit(&namespace.name, deadline).await {
                    return Err(EngineError::UnknownOutcome(format!("lease lost: {error}")));
                }
            }
        } else if has_refusal
            && self.head_cache.read_head(namespace, context).await?.etag != base.etag
        {
            return Ok(None);
        }

        let head = Arc::new(head);
        let create_result = |outcome| Committed { outcome, head: head.clone() };
        Ok(Some(outcomes.into_iter().map(|outcome| outcome.map(create_result)).collect()))
    }
}

/// Charges the threads and the memory of `work` to `ticket`.
async fn run_with_ticket<F: Future>(ticket: Option<&Arc<Ticket>>, work: F) -> F::Output {
    let Some(ticket) = ticket else { return work.await };
    scopeguard::defer!(ticket.release_memory());
    ticket.run_delegated_work(work).await
}

/// Applies `pending`. A client's mutation runs under its ticket, and ends at its deadline, when its
/// client disconnects and when the namespace moves. Returns `None` if it was interrupted so that the
/// group can swap before `earliest_deadline`, that of the mutations which precede it.
async fn apply_within_limits(
    scope: &CommitScope<'_>,
    pending: &mut PendingCommit,
    base: &StoredHead,
    head: &mut Head,
    receipt_time: ReceiptTime,
    earliest_deadline: Option<Instant>,
) -> Option<CommitResult<WriteOutcome>> {
    let CommitScope { committer, namespace, .. } = *scope;
    let PendingCommit { mutation, options, deadline, ticket, claim, reply, .. } = pending;
    let Some(options) = options else { return Some(mutation.apply(scope, head).await) };
    if !Claimant::Group.acquire_claim(claim) {
        return Some(Err(EngineError::DeadlineExceeded.into()));
    }
    let context = &create_context(&namespace.name, RequestClass::Foreground, *deadline);
    let scope = &CommitScope { context, ..*scope };
    let apply = run_with_ticket(
        ticket.as_ref(),
        apply_pending(scope, &**mutation, options, base, head, receipt_time),
    );
    let apply = committer.runtime.run_until(*deadline, apply);
    let wait_until_swap_is_due = async {
        let remaining = earliest_deadline? - committer.runtime.now();
        let delay = remaining.saturating_sub(SWAP_TIME_RESERVE).max(SWAP_TIME_RESERVE);
        committer.runtime.sleep(delay).await;
        Some(())
    };
    tokio::select! {
        biased;
        result = committer.run_until_moved(&namespace.name, options, apply) => match result {
            Ok(Ok(result)) => Some(result),
            Ok(Err(error)) => Some(Err(error.into())),
            Err(error) => Some(Err(error.into())),
        },
        () = reply.closed() => Some(Err(EngineError::DeadlineExceeded.into())),
        Some(()) = wait_until_swap_is_due => None,
    }
}

async fn apply_pending(
    scope: &CommitScope<'_>,
    mutation: &dyn Mutation,
    options: &WriteOptions,
    base: &StoredHead,
    head: &mut Head,
    receipt_time: ReceiptTime,
) -> CommitResult<WriteOutcome> {
    let mut outcome = match receipt::find_receipt(&head.log, options, receipt_time) {
        // The repeat still swaps the head: the receipt may stem from an unacknowledged swap.
        // The outcome of a sealed head would have an empty schema.
        Some(_) if head.is_sealed() => {
            return Err(EngineError::UnknownOutcome(
                "the namespace's encryption key cannot be used".into(),
            )
            .into());
        }
        Some(receipt) => receipt::replay_receipt(receipt, options)?,
        None => {
            let order = options
                .position
                .iter()
                .try_for_each(|p| scope.committer.write_order.check_order(p, &base.head));
            // Otherwise a series of overlapping writes would find one stale preparation per swap.
            if matches!(order, Err(CommitError::Blocked)) {
                mutation.check_preparation(head)?;
            }
            order?;
            let is_ambiguous_retry =
                receipt::is_ambiguous_attempt(&head.log, options, receipt_time);
            let is_applied = receipt::has_operation_fingerprint(&head.log, options);
            let position = options.position.as_ref();
            let scope = &CommitScope { is_ambiguous_retry, position, ..*scope };
            let was_unchanged = head.contents.as_ref().is_some_and(Contents::is_unchanged_branch);
            let prior = head.contents.as_ref().map(PriorState::new);
            let mut outcome = mutation.apply(scope, head).await.map_err(|error| match &error {
                // The client would conclude from a refusal that its call was not applied.
                CommitError::Failed(cause)
                    if is_ambiguous_retry
                        && cause.is_refusal()
                        && (is_applied || !mutation.is_repeat_refusal(cause)) =>
                {
                    EngineError::AmbiguousRetry.into()
                }
                _ => error,
            })?;
            let find_destruction = || prior.as_ref()?.find_destruction(head, outcome.row_counts);
            outcome.destruction = outcome.destruction.or_else(find_destruction);
            let version = base.head.log.get_next_version(scope.committer.config.version_floor);
            outcome.snapshot_version = version.max(head.log.snapshot_version);
            head.log.snapshot_version = outcome.snapshot_version;
            if let Some(position) = &options.position {
                scope
                    .committer
                    .write_order
                    .record_applied_write(position, outcome.snapshot_version);
            }
            scope.committer.record_write(&mut head.log, options, &outcome, receipt_time);
            if let Some(contents) = &mut head.contents {
                contents.record_update(scope.now_ms, outcome.row_counts != RowCounts::default());
                contents.has_only_inherited_rows =
                    was_unchanged && outcome.row_counts == RowCounts::default();
            }
            outcome
        }
    };
    if let Some(contents) = &head.contents {
        outcome.schema = contents.schema.clone();
    }
    Ok(outcome)
}
