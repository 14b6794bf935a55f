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
            Message::Heartbeat | Message::ConfirmWrite { .. } | Message::TestBucket { .. } => {}
            Message::TestConnection => self.state.write().connection_tested_at = self.runtime.now(),
            Message::RequestConnection { member } => self.start_connection_test(member),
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

    /// While most observed members fail, tests whether this node reaches those that reach it.
    pub(crate) fn record_peer_request(&self, sender: Incarnation) {
        if self.state.read().peers_healthy_since.is_some() {
            return;
        }
        let map = self.get_map();
        if let Some(member) = map.find_member(sender) {
            self.peers.links.check_return_link(&map, member);
            if !self.peers.links.list_refusing_peers().is_empty() {
                self.peers.client.failed_requests.request_check(sender);
            }
        }
    }

    pub(crate) fn get_status(&self) -> Status {
        let state = self.state.read();
        let now = self.runtime.now();
        Status {
            is_cut_off: state.peers_healthy_since.is_none()
                && self.peers.links.has_one_way_link(now),
            write_failure_duration: state.write_check.get_failure_duration(now),
            is_isolated: state.is_isolated && state.requires_proof() && !state.is_superseded(),
            process_start: state.process_start,
            unix_time_ms: Some(self.runtime.get_unix_time_ms()),
            pinned_slot_index: state.slot_pin.get_slot_index(now),
            incarnation: state.identity.incarnation,
            lease_age: now - state.confirmed_at,
            active_epoch: if state.leases.is_fully_active(now) { state.map.epoch } else { 0 },
            format_version: self.format_version_max,
        }
    }
}
