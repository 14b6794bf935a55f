//! Synchronizes the view with the stored map. Each successful read or swap renews the lease. See
//! `journal/thousand-nodes.md`.

mod editor;
mod mirrors;
mod reader;
mod release;

use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::{ETag, Storage};

use crate::health::{Links, PeerClient};
use crate::map::{Incarnation, RoutingMap};
use crate::peer::{Message, SigningClient};
use crate::timing::ADOPTION_DELAY_MAX;
use crate::view::{ProcessStart, View, ViewState};

pub(crate) use mirrors::create_mirror_table;
pub use mirrors::find_mirror_key;

pub(crate) struct MapSync {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) view: Arc<View>,
    pub(crate) client: Arc<SigningClient>,
    pub(crate) links: Arc<Links>,
    pub(crate) peers: Arc<PeerClient>,
    pub(crate) format_version_max: u8,
    /// Held during a download: a read of more of the map than a poll covers.
    pub(crate) download_lock: tokio::sync::Mutex<()>,
}

impl MapSync {
    /// Precedes the adoption of `map`. Reads of a slot wait from when its owner sees the map until the
    /// next owner does, so an editor that gives up slots lets their next owners go first.
    async fn wait_for_successors(&self, map: &RoutingMap) {
        let (old_map, incarnation) = (self.view.get_map(), self.view.get_incarnation());
        if map.editor != Some(incarnation) || map.epoch != old_map.epoch + 1 {
            return;
        }
        let transfers = old_map.list_lost_slots(incarnation, map);
        let successors = transfers.iter().map(|transfer| &transfer.peer).collect();
        // Unlike that of a refresh, the reply to a release waits for the map.
        let message = Message::Release { epoch: map.epoch, terms: Vec::new() };
        let replies = self.peers.send_to_all(&old_map, successors, &message, ADOPTION_DELAY_MAX);
        let _ = self.runtime.run_until(self.runtime.now() + ADOPTION_DELAY_MAX, replies).await;
    }

    fn get_map_version(&self) -> (Arc<RoutingMap>, Option<ETag>) {
        let state = self.view.read_state();
        (state.map.clone(), state.etag.clone())
    }

    /// Handles `map`, which was current at some time after `sent_at`. Replies can be reordered.
    fn accept_map(&self, map: RoutingMap, etag: ETag, sent_at: Instant) {
        self.view.update_state(|state, now| {
            let epoch = map.epoch;
            let unix_time_ms = self.runtime.get_unix_time_ms();
            state.process_start.get_or_insert(ProcessStart { epoch, unix_time_ms });
            self.adopt_map(state, map, now);
            if epoch == state.map.epoch {
                // The store may change the ETag of an unchanged object, as by re-encrypting it.
                state.etag = Some(etag);
                state.confirm_map(sent_at);
            }
        });
    }

    /// Installs `map` if it is newer than the known version.
    fn adopt_map(&self, state: &mut ViewState, map: RoutingMap, now: Instant) {
        let epoch = map.epoch;
        if epoch > state.map.epoch {
            tracing::debug!(epoch, member_count = map.members.len(), "new routing map");
            let spare_incarnation = Incarnation::from_bits(self.runtime.generate_u64());
            let was_member = state.is_member();
            state.install_map(map, spare_incarnation, now);
            if was_member && !state.is_member() {
                self.links.close_remaining_connections(&state.map);
            }
            if state.is_member() {
                *self.client.proven_incarnation.write() = Some(state.identity.incarnation);
            }
        }
    }
}
