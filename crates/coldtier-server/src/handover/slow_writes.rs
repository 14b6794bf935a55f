//! Delays a planned move of slots while they have slow writes, which their next owner would restart.

use std::time::Duration;

use coldtier_cluster::SlotTransfer;
use coldtier_index::format::FormatVersion;
use futures::future::join_all;

use super::Handover;
use crate::rpc::PeerMessage;

/// The restart of a younger write loses little time.
const SLOW_WRITE_AGE: Duration = Duration::from_secs(1);

/// The deadline of an ordinary write. Overlapping slow writes can continue indefinitely.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Handover {
    /// Waits for a moment without a slow write in the slots whose index `is_selected`.
    pub(crate) async fn wait_for_slow_writes(&self, is_selected: impl Fn(usize) -> bool) {
        let (map, deadline) = (self.cluster.get_map(), self.runtime.now() + WAIT_TIMEOUT);
        while self.runtime.now() < deadline
            && (self.engine.find_oldest_write(|slot| is_selected(map.get_slot_index(slot))))
                .is_some_and(|arrived_at| self.runtime.now() - arrived_at >= SLOW_WRITE_AGE)
        {
            self.runtime.sleep(CHECK_INTERVAL).await;
        }
    }

    /// Runs [`Self::wait_for_slow_writes`] on the owners of the `transfers` of a join.
    pub(super) async fn wait_for_owners_writes(&self, transfers: Vec<SlotTransfer>) {
        if self.cluster.get_map().get_format_version() < FormatVersion::V5.get_number() {
            return;
        }
        let deadline = self.runtime.now() + WAIT_TIMEOUT;
        let wait_for_owner = async |SlotTransfer { peer, slot_indexes }| {
            let message = PeerMessage::WaitForSlowWrites { slot_indexes };
            self.peers.send_message::<()>(&peer, &message, deadline).await
        };
        join_all(transfers.into_iter().map(wait_for_owner)).await;
    }
}
