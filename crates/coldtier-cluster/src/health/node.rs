//! Derives this node's own status, which is its reply to every membership message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Runtime;

use super::bucket_check::BucketMonitor;
use super::peer_client::PeerClient;
use super::peer_table::PeerTable;
use crate::map::{Incarnation, Member, RoutingMap};
use crate::peer::Status;
use crate::view::View;

pub(crate) struct NodeHealth {
    pub(crate) runtime: Runtime,
    pub(crate) view: Arc<View>,
    pub(crate) peer_table: Arc<PeerTable>,
    pub(crate) peers: Arc<PeerClient>,
    pub(crate) buckets: Arc<BucketMonitor>,
    pub(crate) format_version_max: u8,
}

impl NodeHealth {
    pub(crate) fn get_status(&self) -> Status {
        let state = self.view.read_state();
        let now = self.runtime.now();
        Status {
            is_partitioned: self.peer_table.is_partitioned(now),
            write_failure_duration: self.buckets.get_fault_duration(now),
            is_isolated: state.is_isolated && state.requires_proof() && !state.is_superseded(),
            process_start: state.process_start,
            unix_time_ms: Some(self.runtime.get_unix_time_ms()),
            pinned_slot_index: state.slot_pin.get_slot_index(now),
            incarnation: state.identity.incarnation,
            lease_age: now - state.confirmed_at,
            active_epoch: if state.leases.is_fully_active(now) { state.map.epoch } else { 0 },
            delays: Some(state.delays.report),
            format_version: self.format_version_max,
        }
    }

    /// Returns up to `count_max` statuses of `members`, which may include this node.
    pub(crate) async fn collect_statuses(
        &self,
        map: &Arc<RoutingMap>,
        mut members: Vec<&Member>,
        count_max: usize,
        timeout: Duration,
    ) -> BTreeMap<Incarnation, Status> {
        let own_status = self.get_status();
        let own_entry =
            members.extract_if(.., |member| member.incarnation == own_status.incarnation);
        let mut statuses = BTreeMap::from_iter(own_entry.map(|own| (own.incarnation, own_status)));
        let count_max = count_max - statuses.len();
        statuses.extend(self.peers.collect_statuses(map, members, count_max, timeout).await);
        statuses
    }
}
