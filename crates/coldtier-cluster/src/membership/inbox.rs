//! Delivers changes and failure reports to a coordinator, and queues those for this node.
//!
//! Nodes address the first healthy member of the map, so that edits rarely conflict, but nothing
//! depends on there being only one coordinator.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::health::{NodeHealth, PeerClient};
use crate::map::{Change, Incarnation, Member, RoutingMap};
use crate::peer::Message;
use crate::timing::{PROBE_TIMEOUT, SUSPICION_TIMEOUT};
use crate::view::View;

/// A congested node asks this many members to coordinate, and pays for the probes of further ones.
pub(super) const PREFERRED_COORDINATOR_COUNT: usize = 7;

pub(super) fn list_joiners(changes: &[Change]) -> impl Iterator<Item = Incarnation> {
    changes.iter().filter_map(|change| match change {
        Change::Join(member) => Some(member.incarnation),
        _ => None,
    })
}

/// The requests that wait for this node's next edit.
pub(crate) struct Inbox {
    runtime: Runtime,
    view: Arc<View>,
    peers: Arc<PeerClient>,
    health: Arc<NodeHealth>,
    changes: Mutex<Vec<Change>>,
    /// The time of the latest report, by suspect and observer.
    reports: Mutex<BTreeMap<(Incarnation, Incarnation), Instant>>,
    pub(super) request_added: Notify,
}

impl Inbox {
    pub(crate) fn new(
        runtime: Runtime,
        view: Arc<View>,
        peers: Arc<PeerClient>,
        health: Arc<NodeHealth>,
    ) -> Self {
        let (changes, reports, request_added) = Default::default();
        Self { runtime, view, peers, health, changes, reports, request_added }
    }

    pub(crate) async fn submit_change(&self, change: Change) {
        if !self.send_to_coordinator(&[], &Message::Submit(change.clone())).await {
            self.receive_change(change).await;
        }
    }

    pub(super) async fn submit_report(&self, observer: Incarnation, suspects: &[Incarnation]) {
        let message = Message::Report { observer, suspects: suspects.to_vec() };
        if !self.send_to_coordinator(suspects, &message).await {
            self.receive_report(observer, suspects);
        }
    }

    /// Returns false if this node is the coordinator.
    async fn send_to_coordinator(&self, suspects: &[Incarnation], message: &Message) -> bool {
        let map = self.view.get_map();
        let Some(member) = self.find_coordinator(&map, suspects).await else { return false };
        self.peers.send(&map, member, message, PROBE_TIMEOUT).await;
        true
    }

    /// Returns the first healthy voter outside `suspects`, or `None` if that is this node, which comes
    /// last while its writes fail or it is slow.
    pub(super) async fn find_coordinator<'a>(
        &self,
        map: &'a Arc<RoutingMap>,
        suspects: &[Incarnation],
    ) -> Option<&'a Member> {
        let incarnation = self.view.get_incarnation();
        let is_fit = self.health.get_status().write_failure_duration.is_zero()
            && !self.view.read_state().demotion.is_demoted();
        let candidates: Vec<_> = (map.get_voters().iter())
            .take_while(|member| member.incarnation != incarnation || !is_fit)
            .filter(|member| member.incarnation != incarnation && !member.is_slow)
            .filter(|member| !suspects.contains(&member.incarnation))
            .collect();
        let (preferred, others) =
            candidates.split_at(candidates.len().min(PREFERRED_COORDINATOR_COUNT));
        match self.peers.find_available(map, preferred).await {
            // Otherwise each node would probe all voters, and then coordinate itself.
            None if !others.is_empty() && !self.peers.links.admit_attempts(others.len()) => {
                Some(preferred[self.runtime.generate_u64() as usize % preferred.len()])
            }
            None => self.peers.find_available(map, others).await,
            member => member,
        }
    }

    /// Queues `change` for the next edit.
    pub(crate) async fn receive_change(&self, mut change: Change) {
        // A node that its peers cannot reach would join and be evicted in an endless cycle.
        if let Change::Join(member) = &mut change {
            let is_queued =
                list_joiners(&self.changes.lock()).any(|joiner| joiner == member.incarnation);
            if is_queued || self.view.get_map().has_member(member.incarnation) {
                return;
            }
            let Some(status) = self.peers.probe(&self.view.get_map(), member).await else {
                tracing::warn!(
                    member.name,
                    member.address,
                    "refused a join: the node is unreachable"
                );
                self.peers.packet_size.start_check(&self.view.get_map(), &[member]);
                return;
            };
            member.format_version = Some(status.format_version);
        }
        self.changes.lock().push(change);
        self.request_added.notify_one();
    }

    pub(crate) fn receive_report(&self, observer: Incarnation, suspects: &[Incarnation]) {
        let now = self.runtime.now();
        self.reports.lock().extend(suspects.iter().map(|&suspect| ((suspect, observer), now)));
        self.request_added.notify_one();
    }

    /// Returns whether a queued change should not wait for further ones.
    pub(super) fn has_urgent_change(&self) -> bool {
        self.changes.lock().iter().any(|change| !matches!(change, Change::SetBusySlots { .. }))
    }

    pub(super) fn take_changes(&self) -> Vec<Change> {
        std::mem::take(&mut self.changes.lock())
    }

    /// Returns the number of unexpired reports by members about each member.
    pub(super) fn count_reports(
        &self,
        map: &RoutingMap,
        now: Instant,
    ) -> BTreeMap<Incarnation, usize> {
        let timeout = SUSPICION_TIMEOUT + self.peers.links.get_local_timeout();
        let mut reports = self.reports.lock();
        reports.retain(|&(suspect, observer), &mut reported_at| {
            now - reported_at < timeout && map.has_member(suspect) && map.has_member(observer)
        });
        let mut report_counts = BTreeMap::new();
        for &(suspect, _) in reports.keys() {
            *report_counts.entry(suspect).or_default() += 1;
        }
        report_counts
    }
}
