//! What a request holds of a queue, and its bounded wait for that.

use std::sync::Arc;
use std::time::Duration;

use super::FairQueue;
use super::state::{Grant, Holder, STANDING_QUEUE_TIMEOUT};
use crate::runtime::Runtime;

/// A queue is standing for at most this long, and then tries the long timeout again. A fixed number
/// of clients, which that timeout would all serve, could otherwise keep it standing for ever.
const STANDING_DURATION_MAX: Duration = Duration::from_secs(4);

/// A request is refused on arrival if its predicted wait is too long. A refusal after a wait costs
/// three times the CPU time, which matters only in a queue of this length.
const LONG_QUEUE_LENGTH: usize = 512;

/// An amount of a [`FairQueue`]'s resource, or the request for it, until it is dropped.
pub struct Permit {
    pub(super) queue: Arc<FairQueue>,
    pub(super) holder: Holder,
    pub(super) amount: u64,
    pub(super) grant: Grant,
}

impl Permit {
    /// Returns the queue that has issued the permit.
    pub fn get_queue(&self) -> &Arc<FairQueue> {
        &self.queue
    }

    /// Releases what the permit holds beyond `amount`.
    pub fn shrink_to(&mut self, amount: u64) {
        let excess = self.amount.saturating_sub(amount);
        self.amount -= excess;
        let grant =
            if matches!(self.grant, Grant::Reserve) { Grant::Reserve } else { Grant::Capacity };
        drop(Self { queue: self.queue.clone(), holder: self.holder, amount: excess, grant });
    }

    pub(crate) fn is_granted(&self) -> bool {
        !matches!(self.grant, Grant::Pending(..))
    }

    pub(crate) async fn wait_for_grant(&mut self) {
        if let Grant::Pending(_, receiver) = &mut self.grant {
            let _ = receiver.await;
            self.grant = Grant::Capacity;
        }
    }

    /// Waits for `timeout`, and returns whether the permit was granted. The wait is renewed up to
    /// `get_burst_timeout()`, unless another request has been refused within that time.
    ///
    /// If the request `has_passed_limit`, it is not refused for its predicted wait. The limit bounds
    /// the queue then, and its refusals are cheaper.
    pub(crate) async fn wait_with_timeout(
        &mut self,
        runtime: &Runtime,
        timeout: Duration,
        get_burst_timeout: impl Fn() -> Duration,
        has_passed_limit: bool,
    ) -> bool {
        let (queued_at, allows_burst) = (runtime.now(), !get_burst_timeout().is_zero());
        let (is_standing, mut is_refused) = {
            let mut state = self.queue.state.lock();
            state.standing_since.take_if(|since| queued_at > *since + STANDING_DURATION_MAX);
            let delay = match has_passed_limit {
                true => Duration::ZERO,
                false => state.predict_delay(self.holder, queued_at),
            };
            match state.standing_since {
                // Most of a longer queue would time out, since the newest request goes first.
                Some(_) => (true, delay > STANDING_QUEUE_TIMEOUT / 4),
                None => (
                    false,
                    state.waiter_count > LONG_QUEUE_LENGTH && delay > timeout && !allows_burst,
                ),
            }
        };
        let timeout = if is_standing { STANDING_QUEUE_TIMEOUT } else { timeout };
        while !is_refused {
            if runtime.run_until(runtime.now() + timeout, self.wait_for_grant()).await.is_ok() {
                return true;
            }
            let burst_timeout = get_burst_timeout();
            let (refused_at, now) = (self.queue.state.lock().refused_at, runtime.now());
            is_refused = now >= queued_at + burst_timeout
                || refused_at.is_some_and(|time| now < time + burst_timeout);
        }
        let (mut state, now) = (self.queue.state.lock(), runtime.now());
        (state.refused_at, state.has_refused) = (Some(now), true);
        if !is_standing {
            state.standing_since.get_or_insert(now);
        }
        false
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.queue
            .update_state(|state| state.release_amount(self.holder, self.amount, &self.grant));
    }
}
