//! Keeps a node's busiest namespaces cached in another zone. See `journal/standbys.md`.
//!
//! An owner *nominates* them to their slots' standbys, and marks those slots as busy in the map, so
//! that its eviction moves each to its standby. Unlike a replica, a standby answers nothing and delays
//! no commit. It follows the head only rarely, and lacks the newest small segments at a failover.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_cluster::RoutingMap;
use coldtier_engine::{ActiveNamespace, NamespaceName};
use coldtier_runtime::{Instant, catch_panic};
use futures::future::join_all;

use super::{Handover, LIST_TIMEOUT};
use crate::rpc::PeerMessage;

const NOMINATION_INTERVAL: Duration = Duration::from_secs(10);

/// A nomination outlasts two lost ones, and the failover of its owner.
const NOMINATION_LIFETIME: Duration = Duration::from_secs(45);

/// The query rate of a namespace after 30 recent queries.
const QUERY_RATE_MIN: f64 = 0.1;

/// A namespace in a busy slot counts as this much busier, so that the map changes rarely.
const BUSY_SLOT_BONUS: f64 = 2.0;

/// A node nominates up to one part in this many of its cache's size, and so gets about as much.
const CACHE_SHARE_DIVISOR: u64 = 4;

/// Bounds the messages of a nomination, and the size of the map.
const SLOT_COUNT_MAX: usize = 64;

/// A standby reads a changed head at most once for this many queries of the owner, within these intervals.
const QUERIES_PER_REFRESH: f64 = 200.0;
const REFRESH_SECONDS_MIN: f64 = 10.0;
const REFRESH_SECONDS_MAX: f64 = 300.0;

/// The mean rate of a standby's loads, which is a tenth of a reference node's link.
const LOAD_BYTES_PER_SECOND: f64 = 20e6;
const LOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// The interval between checks while no refresh is due, or the loader has other work.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The namespaces of which this node is the standby.
#[derive(Default)]
pub(crate) struct StandbyTable(BTreeMap<NamespaceName, Nomination>);

struct Nomination {
    query_rate: f64,
    /// The size of the owner's objects, which changes with nearly every new one.
    byte_count: u64,
    expires_at: Instant,
    refreshed_at: Option<Instant>,
}

impl StandbyTable {
    /// Returns the busiest namespace whose refresh is due and its size, and records that refresh.
    fn start_refresh(&mut self, now: Instant) -> Option<(NamespaceName, u64)> {
        self.0.retain(|_, nomination| now < nomination.expires_at);
        let is_due = |nomination: &Nomination| {
            let seconds = QUERIES_PER_REFRESH / nomination.query_rate;
            let seconds = seconds.clamp(REFRESH_SECONDS_MIN, REFRESH_SECONDS_MAX);
            nomination.refreshed_at.is_none_or(|time| (now - time).as_secs_f64() >= seconds)
        };
        let (name, nomination) =
            (self.0.iter_mut().filter(|(_, nomination)| is_due(nomination)))
                .max_by(|left, right| left.1.query_rate.total_cmp(&right.1.query_rate))?;
        nomination.refreshed_at = Some(now);
        Some((name.clone(), nomination.byte_count))
    }
}

impl Handover {
    pub(super) async fn nominate_standbys(self: Arc<Self>) {
        loop {
            self.runtime.sleep(NOMINATION_INTERVAL).await;
            let map = self.cluster.get_map();
            if !(map.has_profiles() && self.cluster.is_ready()) {
                continue;
            }
            let (mut lists, mut slot_indexes) = (BTreeMap::new(), BTreeSet::new());
            for nominee in self.select_nominees(&map) {
                let key_slot = nominee.0.name.compute_slot();
                if let Some(&standby) = map.select_replicas(key_slot, 1).first() {
                    slot_indexes.insert(map.get_slot_index(key_slot));
                    lists
                        .entry(standby.incarnation)
                        .or_insert((standby, Vec::new()))
                        .1
                        .push(nominee);
                }
            }
            let deadline = self.runtime.now() + LIST_TIMEOUT;
            let nominate = async |(standby, namespaces)| {
                let message = PeerMessage::KeepOnStandby { namespaces };
                self.peers.send_message::<()>(standby, &message, deadline).await;
            };
            join_all(lists.into_values().map(nominate)).await;
            self.cluster.set_busy_slots(&slot_indexes).await;
        }
    }

    /// Returns this node's namespaces with the most queries for each byte, within the limits.
    fn select_nominees(&self, map: &RoutingMap) -> Vec<(ActiveNamespace, u64)> {
        let owner = Some(self.cluster.get_incarnation());
        let mut candidates = Vec::new();
        for active in self.engine.list_active_namespaces() {
            let slot_index = map.get_slot_index(active.name.compute_slot());
            let is_busy = map.get_busy_slots().contains(&slot_index);
            let query_rate = active.query_rate * if is_busy { BUSY_SLOT_BONUS } else { 1.0 };
            if query_rate >= QUERY_RATE_MIN && map.get_slots()[slot_index].owner == owner {
                let byte_count = self.engine.count_local_bytes(&active.name);
                // A standby must read the head at a failover anyway, so only objects count.
                let priority = query_rate / byte_count as f64;
                candidates
                    .extend((byte_count > 0).then_some((priority, byte_count, slot_index, active)));
            }
        }
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        // The other slots must suffice to even out the members' slot counts after an eviction.
        let owned_count = map.get_slots().iter().filter(|slot| slot.owner == owner).count();
        let slot_count_max = owned_count.div_ceil(2).min(SLOT_COUNT_MAX);
        let mut free_bytes = self.block_cache.get_resident_capacity() / CACHE_SHARE_DIVISOR;
        let (mut nominees, mut slot_indexes) = (Vec::new(), BTreeSet::new());
        for (_, byte_count, slot_index, active) in candidates {
            if byte_count <= free_bytes
                && (slot_indexes.len() < slot_count_max || slot_indexes.contains(&slot_index))
            {
                free_bytes -= byte_count;
                slot_indexes.insert(slot_index);
                nominees.push((active, byte_count));
            }
        }
        nominees
    }

    /// Handles [`PeerMessage::KeepOnStandby`].
    pub(crate) fn keep_on_standby(&self, namespaces: Vec<(ActiveNamespace, u64)>) {
        let (mut table, expires_at) =
            (self.standbys.lock(), self.runtime.now() + NOMINATION_LIFETIME);
        for (ActiveNamespace { name, query_rate }, byte_count) in namespaces {
            let refreshed_at = table.0.get(&name).and_then(|nomination| nomination.refreshed_at);
            table.0.insert(name, Nomination { query_rate, byte_count, expires_at, refreshed_at });
        }
    }

    /// Loads one namespace at a time, and only while this node loads nothing for its own queries.
    pub(super) async fn load_standby_namespaces(self: Arc<Self>) {
        loop {
            let (metrics, started_at) = (self.block_cache.get_metrics(), self.runtime.now());
            let is_idle = metrics.active_prefetch_count == 0;
            let refresh = is_idle.then(|| self.standbys.lock().start_refresh(started_at)).flatten();
            let Some((name, expected_bytes)) = refresh else {
                self.runtime.sleep(IDLE_INTERVAL).await;
                continue;
            };
            let preload = catch_panic(async {
                if self.engine.count_local_bytes(&name) != expected_bytes {
                    return self.engine.preload_namespace(&name).await;
                }
                // This renews the objects in the cache, and reads only those that it has lost.
                self.engine.create_working_set(&name).load_head_objects(&[]);
                Ok(())
            });
            if let Ok(Ok(Err(error))) =
                self.runtime.run_until(started_at + LOAD_TIMEOUT, preload).await
            {
                tracing::debug!(%name, %error, "cannot load a namespace as its standby");
            }
            let byte_count = self.block_cache.get_metrics().prefetch_bytes - metrics.prefetch_bytes;
            let duration = Duration::from_secs_f64(byte_count as f64 / LOAD_BYTES_PER_SECOND);
            self.runtime.sleep_until(started_at + duration).await;
        }
    }

    /// Treats the namespaces whose slots arrive as their failed owner's handover would.
    pub(super) async fn adopt_standby_namespaces(self: Arc<Self>) {
        let mut map = self.cluster.get_map();
        loop {
            self.cluster.wait_for_newer_map(map.get_epoch()).await;
            map = self.cluster.get_map();
            let owner = Some(self.cluster.get_incarnation());
            let namespaces: Vec<_> = (self.standbys.lock().0)
                .extract_if(.., |name, _| map.get_slot(name.compute_slot()).owner == owner)
                .map(|(name, Nomination { query_rate, .. })| ActiveNamespace { name, query_rate })
                .collect();
            let (handover, deadline) = (self.clone(), self.runtime.now() + self.timeout);
            self.runtime
                .spawn(async move { handover.preload_namespaces(namespaces, deadline).await });
        }
    }
}
