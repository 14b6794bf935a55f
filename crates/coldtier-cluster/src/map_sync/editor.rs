//! Swaps the stored map, and notifies the members that an edit affects.

use std::collections::BTreeSet;
use std::sync::Arc;

use coldtier_runtime::Instant;
use coldtier_storage::keys::MAP_KEY;
use coldtier_storage::{ETag, SwapOutcome};

use super::MapSync;
use crate::map::{Change, Incarnation, RoutingMap};
use crate::peer::{Message, create_request_context};
use crate::timing::{LEASE_DURATION, VETO_TIMEOUT};

/// An edit that loses this many races is abandoned. Its requesters submit it again.
const EDIT_ATTEMPT_COUNT: usize = 3;

impl MapSync {
    /// Swaps in the result of `edit`, which runs again on the newer map after a lost race. Returns
    /// `false` if `edit` declined or no swap is known to have committed.
    pub(crate) async fn edit_map(&self, edit: impl Fn(&RoutingMap) -> Option<RoutingMap>) -> bool {
        for _ in 0..EDIT_ATTEMPT_COUNT {
            let (map, etag) = self.get_map_version();
            let Some(next) = edit(&map) else { return false };
            let sent_at = self.runtime.now();
            let request_context = create_request_context(sent_at + LEASE_DURATION);
            match self
                .storage
                .swap_object(MAP_KEY, next.encode(), etag.as_ref(), &request_context)
                .await
            {
                SwapOutcome::Committed(etag) => {
                    self.publish_map(&map, &Arc::new(next), etag, sent_at).await;
                    return true;
                }
                SwapOutcome::Rejected => self.read_map().await,
                // Edits are idempotent and conditional, so an unknown outcome needs no resolution.
                SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                    tracing::warn!(%error, "cannot swap the routing map");
                    self.read_map().await;
                }
            }
        }
        false
    }

    /// Applies `change` without rebalancing, unless another version has replaced `map`.
    pub(crate) async fn edit_unchanged_map(
        &self,
        map: &RoutingMap,
        editor: Incarnation,
        change: Change,
    ) {
        let changes = [change];
        let edit = |current: &RoutingMap| {
            let is_unchanged = current.epoch == map.epoch;
            is_unchanged.then(|| current.apply_changes(editor, &changes, |_, _| false)).flatten()
        };
        self.edit_map(edit).await;
    }

    /// Adopts `map`, which has replaced `old_map`, and saves the members whose slots or membership
    /// have changed the wait for a poll.
    async fn publish_map(
        &self,
        old_map: &RoutingMap,
        map: &Arc<RoutingMap>,
        etag: ETag,
        sent_at: Instant,
    ) {
        let incarnation = self.view.get_incarnation();
        let mut affected: BTreeSet<_> = (old_map.list_changed_slots(map))
            .flat_map(|(old_slot, slot)| [old_slot.owner, slot.owner])
            .flatten()
            .collect();
        let joined = map.members.iter().map(|member| member.incarnation);
        affected.extend(joined.filter(|&member| !old_map.has_member(member)));
        affected.remove(&incarnation);
        let members = affected.into_iter().filter_map(|member| map.find_member(member)).collect();
        let adopt_map = async {
            self.wait_for_successors(map).await;
            self.accept_map(RoutingMap::clone(map), etag, sent_at);
        };
        tracing::debug!(
            epoch = map.epoch,
            moved_count = old_map.list_changed_slots(map).count(),
            "edited the routing map"
        );
        let message = Message::Refresh { epoch: map.epoch };
        futures::join!(adopt_map, self.peers.send_to_all(map, members, &message, VETO_TIMEOUT));
    }
}
