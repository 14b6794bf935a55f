//! What a write waits for before it enters the commit queue.

use std::sync::Weak;
use std::time::Duration;

use coldtier_runtime::Instant;

use super::state::{WaitPolicy, WriteStage};
use super::{WriteOrder, WritePosition};
use crate::config::SMALL_BODY_BYTES;
use crate::{EngineError, Result, WriteOptions};

/// The longest wait for an earlier write if it is unknown whether the two overlap.
const UNBOUND_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The share of its remaining time for which a write waits before it passes earlier ones.
const WAIT_SHARE: f64 = 0.75;

/// The share for which an unprepared write waits before it fails. It is below [`WAIT_SHARE`].
const BACKLOG_WAIT_SHARE: f64 = 0.7;

/// The most time before its deadline at which the repeated waits of a write end.
const COMMIT_RESERVE_MAX: Duration = Duration::from_secs(2);

impl WritePosition {
    /// Completes when every earlier write that may overlap this one is in the commit queue.
    async fn wait_until_unblocked(&self, is_small: bool) {
        let find_notification = || {
            let locked = self.order.locked.lock();
            let key = locked.state.find_predecessor(self.key, WriteStage::Queued)?;
            let predecessor = &locked.contexts[&key];
            if locked.state.get_write_set(key).is_none() && (is_small || !predecessor.is_delegated)
            {
                predecessor.write_set_requested.notify_one();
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
        let locked = &mut *self.order.locked.lock();
        let Some(write) = locked.contexts.get_mut(&self.key) else { return Ok(()) };
        let first_reserve = remaining_time.mul_f64(1.0 - WAIT_SHARE).min(COMMIT_RESERVE_MAX);
        if remaining_time < *write.commit_reserve.get_or_insert(first_reserve)
            && locked.state.find_predecessor(self.key, WriteStage::Resolved).is_some()
        {
            return Err(EngineError::CommitQueueFull(self.order.name.clone()));
        }
        Ok(())
    }

    /// Adopts `policy` and returns true, unless the write overlaps one whose retry is expected.
    fn relax_wait_policy(&self, policy: WaitPolicy, now: Instant) -> bool {
        self.order.locked.lock().state.relax_wait_policy(self.key, policy, now)
    }
}

impl WriteOrder {
    /// Implements [`crate::Engine::find_oldest_write`].
    pub(crate) fn find_oldest_write(&self, is_selected: impl Fn(u16) -> bool) -> Option<Instant> {
        // Dropping an order locks the table.
        let orders = Vec::from_iter(self.namespaces.lock().values().filter_map(Weak::upgrade));
        let selected = orders.iter().filter(|order| is_selected(order.name.compute_slot()));
        selected.filter_map(|order| order.locked.lock().state.find_oldest_write()).min()
    }

    /// Like [`Self::wait_for_turn`], but fails instead of passing a write that is known to overlap.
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
        let is_small = options.attempt.is_none_or(|attempt| attempt.body_size <= SMALL_BODY_BYTES);
        if is_small {
            position.relax_wait_policy(WaitPolicy::PossibleOverlap, now);
        }
        let timeout = (options.deadline - now).mul_f64(WAIT_SHARE);
        let steps = [
            (timeout.min(UNBOUND_WAIT_TIMEOUT), WaitPolicy::KnownOverlap),
            (timeout, WaitPolicy::Never),
        ];
        for (timeout, next_policy) in steps {
            if self
                .runtime
                .run_until(now + timeout, position.wait_until_unblocked(is_small))
                .await
                .is_ok()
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
