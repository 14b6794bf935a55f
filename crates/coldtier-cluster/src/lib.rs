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
//! [`Cluster`] is the facade of one node's components. Each module imports only earlier ones:
//!
//! | Module | Responsibility |
//! |---|---|
//! | `timing`, `wire`, `periodic` | The protocol's durations, its encoding, and periodic tasks |
//! | `placement` | The algorithm that balances slots over nodes |
//! | `map` | The routing map, its edits and its stored format |
//! | `lease` | The rules for ownership terms and for pauses |
//! | `slowness` | The comparison of this node's delays with those of its peers |
//! | `view` | This node's latest map, leases and phase, and waiting for their changes |
//! | `peer` | Messages, their authentication and their transport |
//! | `health` | One state for each peer and each bucket, and the checks that drive it |
//! | `map_sync` | Reads and swaps of the stored map and its mirrors, and the release of terms |
//! | `membership` | Joins, failure reports, evictions and takeovers |
//! | `forwarded_writes` | The confirmation that a forwarded write's client still waits |
//! | `cluster` | The facade, which connects the components and runs their tasks |

mod cluster;
mod forwarded_writes;
mod health;
mod lease;
mod map;
mod map_sync;
mod membership;
mod peer;
mod periodic;
mod placement;
mod slowness;
mod timing;
mod view;
mod wire;

pub use cluster::{Cluster, ClusterConfig, CommitPermit, PermitError, Predecessor};
pub use forwarded_writes::WriteRegistration;
pub use health::ReadinessError;
pub use map::{
    Incarnation, JOIN_EPOCH_COUNT, MapDecodeError, Member, MemberProfile, OutdatedCluster,
    RoutingMap, Slot, SlotMove, SlotTransfer,
};
pub use map_sync::find_mirror_key;
pub use peer::{
    CONTROL_PATH, ControlOptions, ControlToken, PeerRejection, PeerRequest, PeerTransport,
    REJECTION_HEADER, SIGNATURE_HEADER, SmallPackets, TransportError, compute_control_token,
    sign_request,
};
pub use slowness::SlowResource;
pub use timing::LEASE_DURATION;
pub use view::WriteRefusal;
pub use wire::{
    PROTOCOL_VERSION, UnknownMessage, create_peer_request, decode_message, encode_message,
    extract_reply,
};
