//! Exempts a node's busiest slot from rebalancing. See `journal/failover.md`.
//!
//! A move discards the slot's running merges, and the next owner repeats them all at once. Only one
//! slot is pinned, so new members still relieve a node that has several busy ones.

use std::time::Duration;

use coldtier_runtime::Instant;

/// A pin ends unless it is renewed within this duration.
const PIN_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct SlotPin {
    slot_index: usize,
    load: f64,
    expires_at: Instant,
}

impl SlotPin {
    pub(crate) fn get_slot_index(&self, now: Instant) -> Option<usize> {
        (now < self.expires_at).then_some(self.slot_index)
    }

    /// Pins `slot_index`, unless another slot with at least the same `load` is pinned.
    pub(crate) fn pin_slot(&mut self, slot_index: usize, load: f64, now: Instant) {
        if self.get_slot_index(now).is_none_or(|index| index == slot_index) || load > self.load {
            *self = Self { slot_index, load, expires_at: now + PIN_LIFETIME };
        }
    }
}
