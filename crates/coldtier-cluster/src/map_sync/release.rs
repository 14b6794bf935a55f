//! Hands the ownership terms that have ended to their successors.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::MapSync;
use crate::lease::OwnershipTerm;
use crate::map::RoutingMap;
use crate::peer::{Message, Status};
use crate::timing::LEASE_DURATION;

impl MapSync {
    /// Tells the successors of finished terms that they can activate. A lost message only makes a
    /// successor wait for the activation delay.
    pub(crate) async fn release_terms(self: Arc<Self>) {
        let mut requests = FuturesUnordered::new();
        loop {
            let changed = self.view.wait_for_change();
            let terms = self.view.write_state().leases.take_releasable();
            if !terms.is_empty() {
                requests.extend(self.create_release_requests(&self.view.get_map(), terms));
            }
            tokio::select! {
                biased;
                Some(_) = requests.next() => {}
                () = changed => {}
            }
        }
    }

    fn create_release_requests(
        &self,
        map: &Arc<RoutingMap>,
        terms: Vec<OwnershipTerm>,
    ) -> Vec<impl Future<Output = Option<Status>> + use<>> {
        // A term ends when this node installs a map, so none has ended later.
        let age = self.runtime.now() - self.view.read_state().installed_at;
        let mut terms_by_successor = BTreeMap::<_, Vec<_>>::new();
        for term in terms {
            let successor = map.slots[term.slot_index].owner;
            terms_by_successor.entry(successor).or_default().push(term);
        }
        (terms_by_successor.into_iter())
            .filter_map(|(successor, terms)| {
                let message = match map.has_profiles() {
                    true => Message::ReleaseWithAge { epoch: map.epoch, terms, age },
                    false => Message::Release { epoch: map.epoch, terms },
                };
                Some(self.peers.send(map, map.find_member(successor?)?, &message, LEASE_DURATION))
            })
            .collect()
    }
}
