//! Recovers a cluster in which no majority of the members answers.
//!
//! A node cannot tell whether the others are gone or whether it is partitioned from them. It asks
//! through the store: a member that has a majority clears the request. Evicted nodes that reach
//! each other and outnumber the members take over regardless. A new process cannot know whether it
//! replaces an evicted one. It counts as evicted while the cluster has at most half of the members
//! that it had before a recent takeover.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::{ObjectEntry, Storage, StorageError};
use futures::future::{join, join_all};
use parking_lot::Mutex;

use crate::health::{Links, PeerClient};
use crate::map::{Change, Member, RoutingMap};
use crate::map_sync::MapSync;
use crate::peer::{Message, StoreProofs, create_record_context, create_request_context};
use crate::timing::{
    CONGESTED_SILENCE_TIMEOUT, LEASE_DURATION, LINK_CHECK_TIMEOUT, POLL_INTERVAL, TAKEOVER_DELAY,
    TAKEOVER_RECORD_RETENTION,
};
use crate::view::View;

/// An empty object records a takeover. Its name ends with the number of members before it.
const RECORD_PREFIX: &str = "map/takeover-";

pub(crate) struct TakeoverProtocol {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) view: Arc<View>,
    pub(crate) proofs: Arc<StoreProofs>,
    pub(crate) links: Arc<Links>,
    pub(crate) peers: Arc<PeerClient>,
    pub(crate) map_sync: Arc<MapSync>,
    /// The first and the latest of the consecutive checks that have found no majority.
    pub(crate) isolation_period: Mutex<Option<(Instant, Instant)>>,
}

impl TakeoverProtocol {
    /// Takes the next step of a takeover, if one is due. Called repeatedly while no majority answers.
    /// Returns whether that step stored a request of this node.
    pub(super) async fn advance_takeover(&self) -> bool {
        let (map, incarnation) = (self.view.get_map(), self.view.get_incarnation());
        let now = self.runtime.now();
        let (request_age, allowed_at) = {
            let state = self.view.read_state();
            (now - state.takeover_seen_at, state.takeover_allowed_at)
        };
        let is_isolation_confirmed = self.record_isolation(now);
        let is_request_due = match map.takeover {
            Some(takeover) if takeover.requester == incarnation => {
                if request_age >= TAKEOVER_DELAY {
                    self.complete_takeover(&map, |current| current.takeover == map.takeover).await;
                }
                false
            }
            // The requester has failed too.
            Some(_) => is_isolation_confirmed && request_age >= TAKEOVER_DELAY + LEASE_DURATION * 2,
            None => is_isolation_confirmed && now >= allowed_at,
        };
        if is_request_due {
            tracing::warn!("no majority of the members answers; requesting a takeover");
            self.map_sync
                .edit_unchanged_map(&map, incarnation, Change::RequestTakeover(incarnation))
                .await;
        }
        is_request_due
            && self.view.get_map().takeover.is_some_and(|new| new.requester == incarnation)
    }

    /// Records a check that has found no majority. Returns false while congestion may explain that.
    fn record_isolation(&self, now: Instant) -> bool {
        let mut period = self.isolation_period.lock();
        let continued = period.filter(|&(_, latest)| now - latest < 2 * CONGESTED_SILENCE_TIMEOUT);
        let (first, _) = *period.insert((continued.map_or(now, |(first, _)| first), now));
        !self.links.is_congested() || now - first >= CONGESTED_SILENCE_TIMEOUT
    }

    /// Completes a takeover at once if this node was evicted, and its group of isolated nodes is larger
    /// than the cluster. A minority may have taken over while that group lacked storage.
    pub(super) async fn replace_smaller_cluster(&self) {
        let was_evicted = self.view.read_state().was_evicted;
        let was_evicted = was_evicted || self.is_minority_of_former_cluster().await;
        let (map, identity) = {
            let state = self.view.read_state();
            if !was_evicted || state.is_superseded() {
                return;
            }
            (&state.map.clone(), &state.identity.clone())
        };
        let nodes = self.proofs.list_proof_owners().await;
        if nodes.len() <= map.members.len() {
            return;
        }
        let select_name = |node: Member| async move {
            let is_in_group =
                node.name == identity.name || self.can_join_through(map, &node, identity).await;
            is_in_group.then_some(node.name)
        };
        let names = BTreeSet::from_iter(
            join_all(nodes.into_iter().map(select_name)).await.into_iter().flatten(),
        );
        if names.len() > map.members.len() {
            self.complete_takeover(map, |current| current.members == map.members).await;
        }
    }

    /// Returns whether `node` is isolated from the members, and reaches this node, which is `identity`.
    async fn can_join_through(
        &self,
        map: &Arc<RoutingMap>,
        node: &Member,
        identity: &Member,
    ) -> bool {
        let Self { runtime, links, peers, .. } = self;
        let return_trip = links.exchange_message(map, Some(node), identity, &Message::Heartbeat);
        // A first contact needs a connection and a read of the proof, which can outlast a probe.
        let status = peers.send(map, node, &Message::Heartbeat, LINK_CHECK_TIMEOUT).await;
        status.is_some_and(|status| status.is_isolated && status.is_healthy())
            && runtime.run_until(runtime.now() + LINK_CHECK_TIMEOUT, return_trip).await == Ok(true)
    }

    /// Removes the members of `map` that do not answer, and adds this node, if `is_permitted` accepts the
    /// version that this replaces.
    async fn complete_takeover(
        &self,
        map: &Arc<RoutingMap>,
        is_permitted: impl Fn(&RoutingMap) -> bool,
    ) {
        let identity = self.view.read_state().identity.clone();
        let incarnation = identity.incarnation;
        let others: Vec<_> =
            map.members.iter().filter(|member| member.incarnation != incarnation).collect();
        // Without the record, only the evicted processes themselves can reverse this takeover.
        let request_context = create_request_context(self.runtime.now() + POLL_INTERVAL * 2);
        let key = format!("{RECORD_PREFIX}{}", map.members.len());
        let (silent, _) = join(
            self.peers.find_silent_members(map, others, 0),
            self.storage.put_object(&key, Bytes::new(), &request_context),
        )
        .await;
        let mut changes = vec![Change::ClearTakeover, Change::Join(identity.clone())];
        changes.extend(silent.iter().map(|member| Change::Remove(member.incarnation)));
        let edit = |current: &RoutingMap| {
            let is_valid = is_permitted(current) && !current.is_retired(&identity);
            is_valid.then(|| current.apply_changes(incarnation, &changes, |_, _| false)).flatten()
        };
        if self.map_sync.edit_map(edit).await {
            tracing::warn!(removed_count = silent.len(), "completed a takeover");
        }
    }

    /// Returns whether `record` is recent, and the cluster has at most half of the members that it states.
    fn is_record_in_use(&self, record: &ObjectEntry) -> bool {
        let member_count =
            record.key.strip_prefix(RECORD_PREFIX).and_then(|count| count.parse().ok());
        let age_ms = record.modified_at_ms.map_or(0, |time| self.runtime.get_unix_time_ms() - time);
        self.view.get_map().members.len() * 2 <= member_count.unwrap_or(0)
            && age_ms < TAKEOVER_RECORD_RETENTION.as_millis() as i64
    }

    async fn list_takeover_records(&self) -> Result<Vec<ObjectEntry>, StorageError> {
        self.storage
            .list_objects(RECORD_PREFIX, None, usize::MAX, &create_record_context(&self.runtime))
            .await
    }

    async fn is_minority_of_former_cluster(&self) -> bool {
        let records = self.list_takeover_records().await.unwrap_or_default();
        records.iter().any(|record| self.is_record_in_use(record))
    }

    /// A cluster that has recovered may shrink for other reasons later.
    pub(crate) async fn list_obsolete_takeover_records(&self) -> Result<Vec<String>, StorageError> {
        let records = self.list_takeover_records().await?.into_iter();
        Ok(records
            .filter(|record| !self.is_record_in_use(record))
            .map(|record| record.key)
            .collect())
    }
}
