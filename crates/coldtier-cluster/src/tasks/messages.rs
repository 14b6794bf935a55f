//! Handles the messages of peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::coordinator::{receive_change, receive_report};
use crate::context::Context;
use crate::map::{Incarnation, Member, RoutingMap};
use crate::peer::{Message, Status};
use crate::timing::{ANNOUNCEMENT_HOLD_DURATION, LEASE_DURATION};

impl Context {
    pub(crate) async fn process_message(&self, message: Message) {
        match message {
            Message::Heartbeat | Message::ConfirmWrite { .. } => {}
            Message::AnnounceWrite { commit_id, number } => {
                let delivery = self.forwarded_writes.deliver_announcement(commit_id, number);
                let deadline = self.runtime.now() + ANNOUNCEMENT_HOLD_DURATION;
                let _ = self.runtime.run_until(deadline, delivery).await;
            }
            Message::Refresh { epoch } => self.request_epoch(epoch),
            Message::Release { epoch, tenures } => {
                self.refresh_map(epoch, self.runtime.now() + LEASE_DURATION).await;
                self.update_state(|state, now| {
                    state.leases.apply_release(&state.map, &tenures, now)
                });
            }
            Message::Submit(change) => receive_change(self, change).await,
            Message::Report { observer, suspects } => receive_report(self, observer, &suspects),
        }
    }

    /// Returns up to `enough_count` statuses of `members`, which may include this node.
    pub(crate) async fn collect_statuses(
        &self,
        map: &Arc<RoutingMap>,
        mut members: Vec<&Member>,
        enough_count: usize,
        timeout: Duration,
    ) -> BTreeMap<Incarnation, Status> {
        let own_status = self.get_status();
        let own_entry =
            members.extract_if(.., |member| member.incarnation == own_status.incarnation);
        let mut statuses = BTreeMap::from_iter(own_entry.map(|own| (own.incarnation, own_status)));
        let enough_count = enough_count - statuses.len();
        statuses.extend(self.peers.collect_statuses(map, members, enough_count, timeout).await);
        statuses
    }

    pub(crate) fn get_status(&self) -> Status {
        let state = self.state.read();
        let now = self.runtime.now();
        Status {
            pinned_slot_index: state.slot_pin.get_slot_index(now),
            incarnation: state.identity.incarnation,
            lease_age: now - state.confirmed_at,
            active_epoch: if state.leases.is_fully_active(now) { state.map.epoch } else { 0 },
            format_version: self.format_version_max,
        }
    }
}
