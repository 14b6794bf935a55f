//! Finds overlapping writes whose order of arrival is unknown, because their times are estimates.

use std::time::Duration;

use super::{OrderKey, OrderRegistration, OrderState, PendingWrite};

impl OrderRegistration {
    /// Records that the arrival time may be off by `error_max`, and is at most `transit_time` too early.
    pub fn record_arrival_error(&self, error_max: Duration, transit_time: Duration) {
        let arrived_at = self.get_arrival_time();
        self.0.update_write(|write| {
            write.connected_at = arrived_at - error_max;
            write.latest_arrival = arrived_at + error_max.min(transit_time);
        });
    }
}

impl OrderState {
    /// Reports whether an overlapping applied write may have arrived after the client of `write` left.
    pub(super) fn has_ambiguous_applied_write(&self, key: OrderKey, write: &PendingWrite) -> bool {
        self.latest_arrivals.range((write.connected_at, u64::MAX)..).any(|(_, other_key)| {
            *other_key < key && self.applied[other_key].may_overlap_write(write)
        })
    }

    /// Likewise for a pending write that precedes it.
    pub(super) fn has_ambiguous_pending_write(&self, key: OrderKey, write: &PendingWrite) -> bool {
        self.pending.range(..key).any(|(_, other)| {
            !other.is_returned
                && other.latest_arrival > write.connected_at
                && write.overlaps_write(other) == Some(true)
        })
    }
}
