//! The second half of a purge: the owner has deleted objects, and every node erases their blocks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_cluster::{Incarnation, Member, RoutingMap};
use coldtier_engine::NamespaceName;
use coldtier_runtime::Instant;
use futures::future::{join_all, try_join};

use super::{NamespaceRequest, Routing};
use crate::api::{ApiError, AuditEntry, ErrorKind};
use crate::rpc::PeerMessage;

const ERASURE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAP_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// The interval at which a node that is no member looks for purges.
const RECORD_POLL_INTERVAL: Duration = Duration::from_secs(5);

impl Routing {
    /// Runs `purge_store` on the owner, erases the caches and logs the outcome of both.
    pub(super) async fn run_purge(
        &self,
        request: &NamespaceRequest,
        forwarder: Option<Incarnation>,
        purge_store: impl Future<Output = Response>,
    ) -> Response {
        let audit_entry = AuditEntry::new(&request.parts);
        let mut response = purge_store.await;
        if response.status().is_success()
            && let Err(error) = self.erase_member_caches(&request.name, forwarder).await
        {
            response = error.into_response();
        }
        audit_entry.log_outcome(response.extensions().get().map(ApiError::get_kind));
        response
    }

    /// Completes a purge that this node has forwarded. An owner cannot reach a forwarder that
    /// drains.
    pub(super) async fn finish_forwarded_purge(
        &self,
        name: &NamespaceName,
    ) -> Result<(), ApiError> {
        let map = self.cluster.get_map();
        let own_member = map.find_member(self.cluster.get_incarnation());
        if own_member.is_some_and(|own| !own.is_draining) {
            return Ok(());
        }
        self.erase_member_caches(name, None).await
    }

    /// Erases from all members' caches the objects of namespace `name` that the store lacks.
    async fn erase_member_caches(
        &self,
        name: &NamespaceName,
        forwarder: Option<Incarnation>,
    ) -> Result<(), ApiError> {
        let list_keys = async { Ok(self.engine.list_stored_keys(name).await?) };
        let (stored_keys, ()) = &try_join(list_keys, self.record_purge(name)).await?;
        let message =
            &PeerMessage::EraseCache { name: name.clone(), stored_keys: stored_keys.clone() };
        let (map, deadline) = (self.cluster.get_map(), self.runtime.now() + ERASURE_TIMEOUT);
        let erasures = map.get_members().iter().map(|member| async move {
            let is_erased = if member.incarnation == self.cluster.get_incarnation() {
                let erasure = self.engine.erase_cached_objects(name, stored_keys);
                matches!(self.runtime.run_until(deadline, erasure).await, Ok(Ok(())))
            } else {
                self.erase_peer_cache(member, message, forwarder, deadline).await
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

    /// Stores the record of a purge, and waits for a later read of the map. A node that this map
    /// lacks finds the record when it joins.
    async fn record_purge(&self, name: &NamespaceName) -> Result<(), ApiError> {
        self.engine.record_purge(name).await?;
        let recorded_at = self.runtime.now();
        while self.runtime.now() - recorded_at <= self.cluster.get_lease_age() {
            if self.runtime.now() >= recorded_at + ERASURE_TIMEOUT {
                let message = "the list of members cannot be read; repeat the purge";
                return Err(ApiError::new(ErrorKind::Unavailable, message));
            }
            self.runtime.sleep(MAP_CHECK_INTERVAL).await;
        }
        Ok(())
    }

    /// Reports whether `peer` has erased its cache, or has drained and left the cluster. A draining
    /// node closes its port before it leaves.
    async fn erase_peer_cache(
        &self,
        peer: &Member,
        message: &PeerMessage,
        forwarder: Option<Incarnation>,
        deadline: Instant,
    ) -> bool {
        let mut is_draining = peer.is_draining;
        loop {
            if let Some(is_erased) = self.peers.send_message(peer, message, deadline).await {
                return is_erased;
            }
            self.runtime.sleep(RETRY_INTERVAL).await;
            let map = self.cluster.get_map();
            // A drain lasts as long as its node's longest request, so two draining nodes must not
            // wait for each other without a deadline.
            let mut waiting_nodes = forwarder.into_iter().chain([self.cluster.get_incarnation()]);
            let may_wait = self.runtime.now() < deadline
                || waiting_nodes.all(|node| map.find_member(node).is_some_and(|m| !m.is_draining));
            match map.find_member(peer.incarnation) {
                Some(member) if member.is_draining && Some(peer.incarnation) == forwarder => {
                    return true;
                }
                Some(member) if member.is_draining && may_wait => is_draining = true,
                Some(_) => return false,
                None => return is_draining,
            }
        }
    }

    /// Erases the blocks of the purges that this node misses while it is no member.
    pub(crate) async fn erase_missed_purges(self: Arc<Self>) {
        let mut handled_keys = BTreeSet::new();
        loop {
            let membership = self.get_membership(&self.cluster.get_map());
            let result = self.engine.erase_purged_objects(&mut handled_keys).await;
            if let Err(error) = &result {
                tracing::warn!(%error, "cannot read the records of purges");
            }
            let needs_poll = membership.is_none() || !matches!(result, Ok(true));
            tokio::select! {
                biased;
                () = self.wait_for_membership_change(membership) => {}
                () = self.runtime.sleep(RECORD_POLL_INTERVAL), if needs_poll => {}
            }
        }
    }

    /// Returns this node's incarnation if `map` has it.
    fn get_membership(&self, map: &RoutingMap) -> Option<Incarnation> {
        Some(self.cluster.get_incarnation()).filter(|&incarnation| map.has_member(incarnation))
    }

    async fn wait_for_membership_change(&self, membership: Option<Incarnation>) {
        let mut map = self.cluster.get_map();
        while self.get_membership(&map) == membership {
            self.cluster.wait_for_newer_map(map.get_epoch()).await;
            map = self.cluster.get_map();
        }
    }
}
