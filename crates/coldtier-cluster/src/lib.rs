//! Routing map, leases, failure detection and placement.
//!
//! Nodes coordinate through one object, the [`RoutingMap`], which assigns every slot to a member.
//! Two mechanisms are built on it:
//!
//! - **Leases** decide which node may commit to a slot and answer for it from memory. They depend
//!   only on reads of the map and on bounded clock drift.
//! - **Membership** decides how the map changes. It depends on peer messages and timeouts, and a
//!   wrong decision costs time but never correctness.
//!
//! [`Cluster`] is one node's view of both.

mod authentication;
mod cluster;
mod connection_check;
mod context;
mod forwarded_writes;
mod lease;
mod links;
mod map;
mod map_access;
mod peer;
mod readiness;
mod signature;
mod slot_pin;
mod state;
mod store_proof;
mod successor;
mod tasks;
mod timing;
mod transport;
mod wire;

pub use authentication::{ControlToken, PeerRejection, PeerRequest, REJECTION_HEADER};
pub use cluster::{Cluster, ClusterConfig, CommitPermit, PermitError, Predecessor};
pub use forwarded_writes::WriteRegistration;
pub use map::{
    Incarnation, JOIN_EPOCH_COUNT, MapDecodeError, Member, OutdatedCluster, RoutingMap, Slot,
    SlotTransfer,
};
pub use peer::CONTROL_PATH;
pub use readiness::ReadinessError;
pub use signature::SIGNATURE_HEADER;
pub use state::WriteRefusal;
pub use timing::LEASE_DURATION;
pub use transport::{ControlOptions, PeerTransport, TransportError};
pub use wire::{
    PROTOCOL_VERSION, UnknownMessage, create_peer_request, decode_message, encode_message,
    extract_reply,
};
