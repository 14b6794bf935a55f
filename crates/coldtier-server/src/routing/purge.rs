//! The second half of a purge: the owner has deleted objects, and every member erases their blocks.

use std::time::Duration;

use coldtier_cluster::Member;
use coldtier_engine::NamespaceName;
use coldtier_runtime::Instant;
use futures::future::join_all;

use super::{PeerMessage, Routing};
use crate::api::{ApiError, ErrorKind};

const ERASURE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Routing {
    /// Erases from all members' caches the objects of namespace `name` that the store lacks.
    pub(super) async fn erase_member_caches(&self, name: &NamespaceName) -> Result<(), ApiError> {
        let stored_keys = &self.engine.list_stored_keys(name).await?;
        let message =
            &PeerMessage::EraseCache { name: name.clone(), stored_keys: stored_keys.clone() };
        let (map, deadline) = (self.cluster.get_map(), self.runtime.now() + ERASURE_TIMEOUT);
        let erasures = map.get_members().iter().map(|member| async move {
            let is_erased = if member.incarnation == self.cluster.get_incarnation() {
                let erasure = self.engine.erase_cached_objects(name, stored_keys);
                matches!(self.runtime.run_until(deadline, erasure).await, Ok(Ok(())))
            } else {
                self.erase_peer_cache(member, message, deadline).await
            };
            usize::from(!is_erased)
        });
        match join_all(erasures).await.into_iter().sum() {
            0_usize => Ok(()),
            failure_count => Err(ApiError::new(
                ErrorKind::Unavailable,
                format!("{failure_count} nodes did not erase their disk caches; repeat the purge"),
            )),
        }
    }

    /// Reports whether `peer` has erased its cache, or has drained and left the cluster. A draining
    /// node closes its port before it leaves.
    async fn erase_peer_cache(
        &self,
        peer: &Member,
        message: &PeerMessage,
        deadline: Instant,
    ) -> bool {
        let mut is_draining = peer.is_draining;
        loop {
            if let Some(is_erased) = self.send_message(peer, message, deadline).await {
                return is_erased;
            }
            self.runtime.sleep(RETRY_INTERVAL).await;
            let map = self.cluster.get_map();
            // A drain lasts as long as its node's longest request, so two draining nodes must not
            // wait for each other without a deadline.
            let own_member = map.find_member(self.cluster.get_incarnation());
            let may_wait =
                self.runtime.now() < deadline || own_member.is_some_and(|own| !own.is_draining);
            match map.find_member(peer.incarnation) {
                Some(member) if member.is_draining && may_wait => is_draining = true,
                Some(_) => return false,
                None => return is_draining,
            }
        }
    }
}
