//! What a write waits for before it enters the commit queue.

use std::time::Duration;

use coldtier_runtime::Instant;

use super::{
    OrderKey, OrderState, REORDERING_TOLERANCE, UNCERTAINTY_MIN, WaitPolicy, WriteOrder,
    WritePosition, WriteStage,
};
use crate::config::SMALL_BODY_BYTES;
use crate::{EngineError, OwnershipError, Result, WriteOptions};

/// The longest wait for an earlier write if it is unknown whether the two overlap.
const UNBOUND_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The share of its remaining time for which a write waits before it overtakes earlier ones.
const WAIT_SHARE: f64 = 0.75;

/// The share for which an unprepared write waits before it fails. It is below [`WAIT_SHARE`].
const BACKLOG_WAIT_SHARE: f64 = 0.7;

/// The most time before its deadline at which the repeated waits of a write end.
const COMMIT_RESERVE_MAX: Duration = Duration::from_secs(2);

impl OrderState {
    /// Reports whether the write `key` may follow an overlapping one that arrived later, and its
    /// client may have left before that. Another owner may have written until `activated_at`.
    pub(super) fn needs_confirmation(&self, key: OrderKey, activated_at: Instant) -> bool {
        let Some(write) = self.pending.get(&key) else { return false };
        let later = (std::ops::Bound::Excluded(key), std::ops::Bound::Unbounded);
        let needs_first_probe = !write.is_client_confirmed
            && (write.requires_confirmation
                || write.connected_at < activated_at.max(self.forgotten_write_at)
                || self.applied.range(later).any(|(_, other)| other.may_overlap_write(write))
                || self.pending.range(later).any(|(_, other)| {
                    other.passed_keys.is_some() && other.overlaps_write(write) != Some(false)
                }));
        write.origin.is_some()
            && (needs_first_probe
                || self.has_ambiguous_applied_write(key, write)
                || self.has_ambiguous_pending_write(key, write))
    }
}

impl WritePosition {
    /// Completes when every earlier write that may overlap this one is in the commit queue.
    async fn wait_until_unblocked(&self) {
        let find_notification = || {
            let state = self.order.state.lock();
            let predecessor = state.find_predecessor(self.key, WriteStage::Queued)?;
            if predecessor.footprint.is_none() {
                predecessor.footprint_requested.notify_one();
            }
            Some(predecessor.changed.clone().notified_owned())
        };
        while let Some(changed) = find_notification() {
            changed.await;
        }
    }

    /// Fails if earlier writes are still unresolved, and previous waits have left too little
    /// `remaining_time`. Writes that each need a swap, such as deletions and recreations, return their
    /// successors after every group, so neither one wait nor the commit queue sees their backlog.
    fn check_backlog(&self, remaining_time: Duration) -> Result<()> {
        let mut state = self.order.state.lock();
        let Some(write) = state.pending.get_mut(&self.key) else { return Ok(()) };
        let first_reserve = remaining_time.mul_f64(1.0 - WAIT_SHARE).min(COMMIT_RESERVE_MAX);
        if remaining_time < *write.commit_reserve.get_or_insert(first_reserve)
            && state.find_predecessor(self.key, WriteStage::Resolved).is_some()
        {
            return Err(EngineError::CommitQueueFull(self.order.name.clone()));
        }
        Ok(())
    }

    /// Adopts `policy` and returns true, unless the write overlaps one whose retry is expected.
    fn relax_wait_policy(&self, policy: WaitPolicy, now: Instant) -> bool {
        let is_allowed = !self.order.state.lock().overlaps_protected_write(self.key, now);
        self.update_write(|write| {
            if is_allowed && policy > write.wait_policy {
                write.wait_policy = policy;
            }
        });
        is_allowed
    }
}

impl WriteOrder {
    /// Later writes wait for this one now. So if its client is still connected, it is concurrent with
    /// every write that precedes it.
    pub(crate) async fn confirm_reordered_write(&self, options: &WriteOptions) -> Result<()> {
        let Some(position) = &options.position else { return Ok(()) };
        let WritePosition { order, key } = position;
        let activated_at = self.ownership.get_activation_time(order.name.compute_slot());
        let activated_at = activated_at.unwrap_or_default();
        let needs_confirmation = order.state.lock().needs_confirmation(*key, activated_at);
        if needs_confirmation && let Some(origin) = position.get_origin() {
            // A request has only three probes, and a write that is dated too early invalidates one
            // that started within its error.
            let is_repeat =
                order.state.lock().pending.get(key).is_some_and(|w| w.is_client_confirmed);
            let due_at = key.0 + if is_repeat { REORDERING_TOLERANCE } else { UNCERTAINTY_MIN };
            if self.runtime.now() < due_at {
                self.runtime.sleep_until(due_at).await;
            }
            let probed_at = self.runtime.now();
            if !self.runtime.run_until(options.deadline, origin.confirm_client()).await?? {
                let state = order.state.lock();
                return Err(match state.pending.get(key) {
                    Some(write) if write.requires_confirmation => OwnershipError::NotOwner.into(),
                    _ => EngineError::WriteOvertaken(order.name.clone()),
                });
            }
            position.update_write(|write| {
                (write.is_client_confirmed, write.connected_at) = (true, probed_at)
            });
        }
        Ok(())
    }

    /// Like [`Self::wait_for_turn`], but fails instead of overtaking a write that is known to overlap.
    pub(crate) async fn wait_for_backlog(&self, options: &WriteOptions) -> Result<()> {
        let Some(position) = &options.position else { return Ok(()) };
        let now = self.runtime.now();
        let deadline = now + (options.deadline - now).mul_f64(BACKLOG_WAIT_SHARE);
        (self.runtime.run_until(deadline, self.wait_for_turn(options)).await)
            .map_err(|_| EngineError::CommitQueueFull(position.order.name.clone()))?
    }

    /// Waits a bounded time for the earlier writes that may overlap the one with `options`.
    pub(crate) async fn wait_for_turn(&self, options: &WriteOptions) -> Result<()> {
        let Some(position) = &options.position else { return Ok(()) };
        let now = self.runtime.now();
        position.check_backlog(options.deadline - now)?;
        if options.attempt.is_none_or(|attempt| attempt.body_size <= SMALL_BODY_BYTES) {
            position.relax_wait_policy(WaitPolicy::PossibleOverlap, now);
        }
        let timeout = (options.deadline - now).mul_f64(WAIT_SHARE);
        let steps = [
            (timeout.min(UNBOUND_WAIT_TIMEOUT), WaitPolicy::KnownOverlap),
            (timeout, WaitPolicy::Never),
        ];
        for (timeout, next_policy) in steps {
            if self.runtime.run_until(now + timeout, position.wait_until_unblocked()).await.is_ok()
            {
                return Ok(());
            }
            if !position.relax_wait_policy(next_policy, now) && next_policy == WaitPolicy::Never {
                return Err(EngineError::CommitQueueFull(position.order.name.clone()));
            }
        }
        Ok(())
    }
}
