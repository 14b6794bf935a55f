//! Keeps the order of writes when their namespace moves to another owner.

use std::time::Duration;

use coldtier_runtime::Instant;

use super::{
    NamespaceOrder, OrderKey, OrderRegistration, OrderState, REORDERING_TOLERANCE, WriteOrder,
    WritePosition, WriteStage,
};
use crate::head::Head;
use crate::head::receipt_time::{find_latest_receipt_time_ms, get_latest_write_time_ms};
use crate::{EngineError, Result, WriteArrival};

/// The next owner ignores commits up to [`REORDERING_TOLERANCE`] after [`WriteArrival::routed_at`], so
/// newer writes wait this long for a returned one. The rest covers clocks and a group's application.
const RETURNED_WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// The longest wait of a returned write for a swap. The next tenure waits longer for that swap.
const SWAP_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the time of the last write of `head`, on the wall clock of the node that committed it.
pub(super) fn get_write_time_ms(write_order: &WriteOrder, head: &Head) -> i64 {
    match &head.contents {
        Some(contents) => contents.updated_at_ms,
        None => get_latest_write_time_ms(&head.log, write_order.runtime.get_unix_time_ms()),
    }
}

/// Returns the lag of that clock for which its node has corrected the receipt of the write. The time of
/// a tombstone includes it, so that has `None`.
pub(super) fn compute_correction_ms(head: &Head) -> Option<i64> {
    let updated_at_ms = head.contents.as_ref()?.updated_at_ms;
    let time_ms = find_latest_receipt_time_ms(&head.log).unwrap_or(updated_at_ms);
    Some(time_ms.saturating_sub(updated_at_ms).max(0))
}

impl NamespaceOrder {
    /// Converts the `time_ms` of a write that this order has not tracked to this node's monotonic clock.
    pub(super) fn estimate_write_time(
        &self,
        write_order: &WriteOrder,
        time_ms: i64,
        correction_ms: Option<i64>,
    ) -> Instant {
        let (WriteOrder { runtime, ownership, .. }, slot) = (write_order, self.name.compute_slot());
        let (now, now_ms) = (runtime.now(), runtime.get_unix_time_ms());
        let activated_at = ownership.get_activation_time(slot).unwrap_or(now);
        let local_time = now - Duration::from_millis(now_ms.saturating_sub(time_ms).max(0) as u64);
        // This node may have committed the write itself, before this order was created.
        let may_be_local = activated_at <= local_time && activated_at < self.created_at;
        let written_at = match ownership.convert_commit_time(slot, time_ms, correction_ms) {
            Some(time) if may_be_local => time.max(local_time),
            time => time.unwrap_or(local_time),
        };
        // Unlike the head's wall-clock time, this bound holds whatever the clock offsets.
        written_at.min(activated_at.max(self.created_at))
    }
}

impl OrderState {
    /// Reports whether a group is applying a newer write that the write `key` must not follow.
    fn is_being_overtaken(&self, key: OrderKey) -> bool {
        self.pending.range(key..).any(|(later_key, later)| {
            later.stage == WriteStage::Queued
                && later.overlaps_write(&self.pending[&key]) != Some(false)
                && later.passed_keys.as_ref().is_some_and(|passed_keys| {
                    later_key.0 - key.0 > REORDERING_TOLERANCE || passed_keys.contains(&key)
                })
        })
    }
}

impl WriteOrder {
    /// Implements [`crate::Engine::wait_for_pending_swap`].
    pub(crate) async fn wait_for_pending_swap(
        &self,
        registration: &OrderRegistration,
        deadline: Instant,
    ) {
        let WritePosition { order, key } = &registration.0;
        let deadline = {
            let state = order.state.lock();
            let write = &state.pending[key];
            if state.applied_at - state.committed_at.max(write.routed_at)
                <= REORDERING_TOLERANCE / 4
            {
                return;
            }
            deadline.max(write.extended_deadline).min(self.runtime.now() + SWAP_WAIT_TIMEOUT)
        };
        let namespace = self.registry.open_namespace(&order.name);
        drop(self.runtime.run_until(deadline, namespace.commit_lock.lock()).await);
    }

    /// Implements [`crate::Engine::check_handover`].
    pub(crate) fn check_handover(&self, registration: &OrderRegistration) -> Result<Instant> {
        let WritePosition { order, key } = &registration.0;
        let arrival = WriteArrival { arrived_at: key.0, routed_at: key.0 };
        let placeholder = self.register_write(&order.name, arrival);
        let mut state = order.state.lock();
        let write = &state.pending[key];
        if state.is_overtaken(*key, write) {
            return Err(EngineError::WriteOvertaken(order.name.clone()));
        }
        if state.committed_at <= write.routed_at || state.is_being_overtaken(*key) {
            return Ok(write.routed_at);
        }
        let (footprint, routed_at) = (write.footprint.clone(), state.committed_at);
        (state.pending.entry(placeholder.0.key))
            .and_modify(|write| (write.footprint, write.is_returned) = (footprint, true));
        drop(state);
        let runtime = self.runtime.clone();
        self.runtime.spawn(async move {
            runtime.sleep(RETURNED_WRITE_TIMEOUT).await;
            drop(placeholder);
        });
        Ok(routed_at)
    }
}
