//! What an entry node knows of a write's arrival. Nodes exchange only durations and snapshot versions,
//! so no wall clock matters.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use coldtier_cluster::Incarnation;
use coldtier_engine::{REORDERING_TOLERANCE, WriteArrival};
use coldtier_index::format::FormatVersion;
use coldtier_runtime::Instant;
use futures::FutureExt;
use parking_lot::Mutex;

use crate::net::socket::ClientProbe;
use crate::routing::forward::{CheckedOrder, PipelineState};
use crate::routing::{NamespaceRequest, Routing};
use crate::rpc::PeerMessage;

/// A write without a challenge at this age learns the snapshot version from its owner, or after
/// [`OWNER_TIMEOUT`] from storage. Both must end within [`REORDERING_TOLERANCE`].
const VERSION_READ_AGE: Duration = Duration::from_millis(100);
const OWNER_TIMEOUT: Duration = Duration::from_millis(80);

/// A former owner that has underestimated the age of a write by more has not checked it.
const AGE_ERROR_MAX: Duration = Duration::from_millis(100);

/// The state of a client's write on its entry node, which all of its owners share.
pub(super) struct RoutedWrite {
    pub(super) commit_id: u128,
    pub(super) arrived_at: Instant,
    pub(super) pipeline: Option<PipelineState>,
    /// The owner of the current attempt, unless it is this node.
    pub(super) remote_owner: Mutex<Option<Incarnation>>,
    pub(super) is_challenged: AtomicBool,
    checked_version: AtomicU64,
    /// The [`coldtier_engine::WriteOptions::deadline`], which the owner may extend.
    deadline: Mutex<Instant>,
}

impl RoutedWrite {
    /// Describes a write whose body was read from the connection of `probe` at `now`.
    pub(super) fn new(
        commit_id: u128,
        probe: Option<&ClientProbe>,
        now: Instant,
        deadline: Instant,
    ) -> Self {
        Self {
            commit_id,
            arrived_at: now - probe.map_or(Duration::ZERO, ClientProbe::measure_buffered_time),
            pipeline: probe.map(|probe| PipelineState {
                connection_number: probe.get_connection_number(),
                is_pipelined: probe.is_pipelined(),
            }),
            remote_owner: Mutex::default(),
            is_challenged: AtomicBool::default(),
            checked_version: AtomicU64::default(),
            deadline: Mutex::new(deadline),
        }
    }

    pub(super) fn get_arrival(&self) -> WriteArrival {
        let checked_version = self.checked_version.load(Ordering::Relaxed);
        WriteArrival { arrived_at: self.arrived_at, checked_version }
    }

    pub(super) fn get_deadline(&self) -> Instant {
        *self.deadline.lock()
    }

    pub(super) fn extend_deadline(&self, extension: Duration) {
        let mut deadline = self.deadline.lock();
        *deadline = *deadline + extension;
    }

    /// Records what the owner that has returned the write at `now` has checked.
    pub(super) fn record_checked_order(&self, checked: CheckedOrder, now: Instant) {
        if now - self.arrived_at <= checked.age + AGE_ERROR_MAX {
            self.checked_version.fetch_max(checked.snapshot_version, Ordering::Relaxed);
        }
    }
}

impl Routing {
    /// Learns the version at the arrival of a delayed `write`. A new owner does not know the rows or
    /// the times of earlier commits, so it would otherwise refuse the write after any of them.
    pub(super) async fn read_arrival_version(
        &self,
        request: &NamespaceRequest,
        write: &RoutedWrite,
    ) -> Infallible {
        let deadline = write.arrived_at + REORDERING_TOLERANCE;
        self.runtime.sleep_until(write.arrived_at + VERSION_READ_AGE).await;
        if !write.is_challenged.load(Ordering::Relaxed) && self.runtime.now() < deadline {
            let read = self.read_snapshot_version(request).boxed();
            if let Ok(Some(version)) = self.runtime.run_until(deadline, read).await
                && self.runtime.now() <= deadline
            {
                write.checked_version.fetch_max(version, Ordering::Relaxed);
            }
        }
        std::future::pending().await
    }

    pub(super) async fn read_snapshot_version(&self, request: &NamespaceRequest) -> Option<u64> {
        let (map, name) = (self.cluster.get_map(), &request.name);
        let owner = map.get_slot(request.key_slot).owner.and_then(|owner| map.find_member(owner));
        let version =
            match owner.filter(|owner| owner.incarnation != self.cluster.get_incarnation()) {
                Some(owner) if map.get_format_version() >= FormatVersion::V4.get_number() => {
                    let message = PeerMessage::GetLeasedVersion { name: name.clone() };
                    let deadline = self.runtime.now() + OWNER_TIMEOUT;
                    self.peers.send_message(owner, &message, deadline).await.flatten()
                }
                _ => self.engine.get_leased_version(name),
            };
        match version {
            None => self.engine.read_snapshot_version(name).await.ok(),
            version => version,
        }
    }
}
