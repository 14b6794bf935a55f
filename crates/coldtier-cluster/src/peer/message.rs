//! The membership messages and their reply. The order of variants and fields is the wire format.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::transport::ControlOptions;
use crate::lease::OwnershipTerm;
use crate::map::{Change, Incarnation, Member, MemberProfile, RoutingMap};
use crate::slowness::DelayReport;
use crate::timing::LEASE_DURATION;
use crate::view::ProcessStart;
use crate::wire::encode_message;

/// The route of membership messages, whose handler is
/// [`Cluster::handle_message`](crate::Cluster::handle_message).
pub const CONTROL_PATH: &str = "/internal/cluster";

/// A request to a peer. Every reply is the peer's [`Status`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Heartbeat,
    /// The map has a version `epoch` that concerns the receiver.
    Refresh {
        epoch: u64,
    },
    /// The sender has ended `terms`, which version `epoch` of the map assigns to the receiver.
    Release {
        epoch: u64,
        terms: Vec<OwnershipTerm>,
    },
    /// Asks the receiver to include a change in its next edit.
    Submit(Change),
    /// `observer` has had no healthy reply from `suspects`.
    Report {
        observer: Incarnation,
        suspects: Vec<Incarnation>,
    },
    /// Gets a reply only if the receiver forwarded this write and its client still waits for it.
    ConfirmWrite {
        commit_id: u128,
    },
    /// The sender is draining, and the client of this forwarded write still waits for it. The reply
    /// is delayed until the receiver needs a confirmation.
    AnnounceWrite {
        commit_id: u128,
        number: u64,
    },
    /// A heartbeat that reaches the receiver on a new connection.
    TestConnection,
    /// Asks the receiver to send [`Self::TestConnection`] to `member`. The reply does not wait for that.
    RequestConnection {
        member: Incarnation,
    },
    /// Gets a reply only if the receiver can write to this bucket.
    TestBucket {
        bucket_index: usize,
    },
    /// Like the submission of a [`Change::Join`], which lacks the profile. Since format version 4.
    Join(Member, MemberProfile),
    /// A heartbeat that states the duration of the sender's previous one. Since format version 4.
    Observe {
        observer: Incarnation,
        round_trip: Duration,
    },
    /// A [`Self::Release`] of terms that have granted no permit for at least `age`. Since format
    /// version 4.
    ReleaseWithAge {
        epoch: u64,
        terms: Vec<OwnershipTerm>,
        age: Duration,
    },
}

/// Returns how a request with `body` is sent to its first recipient.
pub(crate) fn select_control_options(body: &[u8], is_relayed: bool) -> ControlOptions {
    use Message::*;
    let message = postcard::from_bytes(body);
    ControlOptions {
        is_repeatable: matches!(
            message,
            Ok(Heartbeat | Refresh { .. } | Submit(_) | Join(..) | Report { .. })
                | Ok(TestConnection | RequestConnection { .. } | Observe { .. })
        ),
        is_relayed,
        requires_new_connection: !is_relayed && matches!(message, Ok(TestConnection)),
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    pub(crate) incarnation: Incarnation,
    /// The time since the node sent its last successful map read.
    pub(crate) lease_age: Duration,
    /// All the node's terms that began at or before this epoch are active.
    pub(crate) active_epoch: u64,
    /// The newest format version that the node reads.
    pub(crate) format_version: u8,
    /// The slot that a rebalancing leaves with the node.
    pub(crate) pinned_slot_index: Option<usize>,
    /// The node receives requests, but reaches neither their sender nor most of its successors.
    pub(crate) is_partitioned: bool,
    /// For how long the node's test writes to the store have failed.
    pub(crate) write_failure_duration: Duration,
    /// The node could join, but no member answers it.
    pub(crate) is_isolated: bool,
    pub(crate) process_start: Option<ProcessStart>,
    /// The node's wall clock. Only release 0.3.0 reads it, and pads its further fields with zeros.
    pub(crate) unix_time_ms: Option<i64>,
    /// Follows the other fields from format version 4 on.
    #[serde(skip)]
    pub(crate) delays: Option<DelayReport>,
}

impl Status {
    pub(crate) fn encode(&self, map: &RoutingMap) -> Bytes {
        let link_rate = self.delays.and_then(|delays| delays.link_bytes_per_second);
        match map.has_profiles() {
            true => encode_message(&(self, self.delays, link_rate)),
            false => encode_message(self),
        }
    }

    /// The sender may not have seen the format version of `map` yet.
    pub(crate) fn decode(reply: &[u8], map: &RoutingMap) -> Option<Self> {
        let (status, rest) = postcard::take_from_bytes(reply).ok()?;
        let (mut delays, rest) =
            postcard::take_from_bytes::<Option<DelayReport>>(rest).unwrap_or_default();
        if let Some(delays) = &mut delays {
            delays.link_bytes_per_second = postcard::from_bytes(rest).ok().flatten();
        }
        let delays = delays.filter(|_| map.has_profiles());
        Some(Self { delays, ..status })
    }

    /// Returns whether the node reaches its peers, and reads and writes the store.
    pub(crate) fn is_operational(&self) -> bool {
        self.is_healthy() && !self.is_partitioned && self.write_failure_duration.is_zero()
    }

    pub(crate) fn is_healthy(&self) -> bool {
        self.lease_age < LEASE_DURATION
    }
}
