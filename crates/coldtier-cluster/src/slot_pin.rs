//! Exempts a node's busiest slot from rebalancing. See `journal/failover.md`.
//!
//! A move discards the slot's running merges, and the next owner repeats them all at once. Only one
//! slot is pinned, so new members still relieve a node that has several busy ones.

use std::time::Duration;

use coldtier_runtime::Instant;

use crate::Cluster;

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
}

impl Cluster {
    /// Keeps the slot on this node for 2 s, unless one with a higher `load` is pinned or the node
    /// drains.
    pub fn pin_slot(&self, key_slot: u16, load: f64) {
        let (mut state, now) = (self.context.state.write(), self.context.runtime.now());
        let slot_index = state.map.get_slot_index(key_slot);
        let pinned_index = state.slot_pin.get_slot_index(now);
        if pinned_index.is_none_or(|index| index == slot_index) || load > state.slot_pin.load {
            state.slot_pin = SlotPin { slot_index, load, expires_at: now + PIN_LIFETIME };
        }
    }

    /// Returns the index of the slot that [`Self::pin_slot`] keeps on this node.
    pub fn get_pinned_slot_index(&self) -> Option<usize> {
        self.context.get_status().pinned_slot_index
    }
}
