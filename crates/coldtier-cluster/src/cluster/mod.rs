//! The public handle of a node's membership and leases. Each file has one group of its methods.

mod components;
mod failover;
mod lifecycle;
mod load;
mod ownership;
mod peer_requests;

use std::num::NonZeroU16;
use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::Storage;

use self::components::Components;
use crate::lease::LeaseTable;
use crate::map::{Incarnation, Member, MemberProfile, RoutingMap};
use crate::map_sync::create_mirror_table;
use crate::peer::PeerTransport;
use crate::timing::POLL_INTERVAL;
use crate::view::{View, WriteRefusal};

pub use ownership::{CommitPermit, PermitError, Predecessor};

/// The identity of a node.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The stable name, unique in the cluster. Placement follows it across restarts.
    pub name: String,
    /// The `host:port` at which peers reach this node.
    pub address: String,
    /// The number of slots if this node creates the map. An existing map keeps its own.
    pub slot_count: NonZeroU16,
    /// The newest format version that the cluster may write while this node is a member.
    pub format_version_max: u8,
    /// The node's zone and capacity.
    pub profile: MemberProfile,
}

/// One node's membership and leases. Dropping the last clone stops its tasks, as a crash would.
///
/// A `key_slot` parameter is the result of [`compute_slot`](coldtier_storage::keys::compute_slot).
#[derive(Clone)]
pub struct Cluster {
    components: Arc<Components>,
}

impl Cluster {
    /// Starts to read the map of `storage`. The node is no member until [`Self::join`].
    pub fn start(
        config: ClusterConfig,
        runtime: Runtime,
        storage: Storage,
        transport: Arc<dyn PeerTransport>,
    ) -> Self {
        let ClusterConfig { name, address, slot_count, format_version_max, profile } = config;
        let incarnation = Incarnation::from_bits(runtime.generate_u64());
        let identity = Member {
            name,
            address,
            incarnation,
            created_epoch: 0,
            is_draining: false,
            format_version: Some(format_version_max),
            profile,
            is_slow: false,
        };
        let map = RoutingMap::new(slot_count, runtime.generate_u128());
        let view = Arc::new(View::new(runtime.clone(), identity, map));
        view.write_state().leases = LeaseTable::new(create_mirror_table(&storage));
        let components = Components::start(runtime, storage, transport, view, format_version_max);
        Self { components: Arc::new(components) }
    }

    /// Returns the newest map that this node has seen.
    pub fn get_map(&self) -> Arc<RoutingMap> {
        self.components.view.get_map()
    }

    /// Returns [`ClusterConfig::format_version_max`].
    pub fn get_format_version_max(&self) -> u8 {
        self.components.health.format_version_max
    }

    /// Returns this node's incarnation, which changes when the node is evicted.
    pub fn get_incarnation(&self) -> Incarnation {
        self.components.view.get_incarnation()
    }

    /// Returns this node as a member, which it need not be.
    pub fn get_identity(&self) -> Member {
        self.components.view.read_state().identity.clone()
    }

    /// Completes when this node has seen a map newer than `epoch`.
    pub async fn wait_for_newer_map(&self, epoch: u64) {
        self.components.view.wait_until(|state, _| state.map.epoch > epoch).await;
    }

    /// Just after a pause or the start, waits briefly for a read of the map, since the known version
    /// may name any owner, and for the proof without which peers reject this node's requests.
    pub async fn wait_for_map_after_pause(&self) {
        let is_starting = self.get_lease_age() < POLL_INTERVAL;
        if is_starting || self.admit_write() == Err(WriteRefusal::RecentlyPaused) {
            let Components { runtime, view, proofs, .. } = &*self.components;
            let confirmed = view.wait_until(|state, now| {
                state.leases.is_valid(now) && !proofs.is_proof_missing(state)
            });
            let _ = runtime.run_until(runtime.now() + POLL_INTERVAL, confirmed).await;
        }
    }

    /// Reads the map if this node has not seen `epoch`. Returns whether it has by `deadline`.
    pub async fn refresh_map(&self, epoch: u64, deadline: Instant) -> bool {
        self.components.view.refresh_map(epoch, deadline).await
    }

    /// Starts a read of the map if this node has not seen `epoch`.
    pub fn request_epoch(&self, epoch: u64) {
        self.components.view.request_epoch(epoch);
    }
}
