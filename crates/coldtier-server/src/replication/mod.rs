//! Spreads the queries of a hot namespace over several nodes. See `journal/replicas.md`.
//!
//! The owner ([`leader`]) adds replicas to a [`set`] as the load requires, and lists the loaded ones
//! in its responses. Other nodes keep that list in their [`directory`]. All of this is only a hint:
//! an answer's freshness depends on [`follower`] alone.
//!
//! | A namespace that | Gets |
//! |---|---|
//! | Has a load above a sixth of `--threads` | Its turn after the other requests. Its slow queries run at a low operating-system priority, on at most `--threads` threads. |
//! | Has a load above a fifteenth of `--threads` | Read replicas: one for each third, a spare above a sixth, and at most 32. They answer strong queries exactly, and go away 30 s after the load. |
//! | Is pinned | At least its pinned number of replicas, from its first request on. |
//! | Sends more than its nodes can answer | A 429 for the excess. A forwarding node first tries another replica and the owner. |
//!
//! - A replica takes queries once it has loaded the namespace, and keeps them while it lacks at
//!   most 32 MiB of newer objects.
//! - Otherwise at most two nodes load a namespace at once. Meanwhile its queries wait up to 3 s for a
//!   thread.
//! - After a cache loss, replicas keep their queries and load the namespace again: two for each
//!   partition that holds its bytes, or as many as load 768 MiB together.
//! - While no server has a striped namespace of over 384 MiB, it gets three times as many replicas at
//!   once, within that limit. They and the owner answer from storage, and relay each query to the
//!   least busy of them.
//! - A query that waits 150 ms for the owner to confirm a replica's head also reads it from
//!   storage.
//! - A query goes to the replica with the fewest unanswered ones.
//! - The least loaded of four candidates becomes the next replica, unless its reads keep half of
//!   its cores busy, or its process two thirds.
//! - A commit that adds an object first waits for the replicas to load it: about 150 ms for each 8
//!   MiB. File saves add none.
//! - Writes always go to the owner. If it is busy or the load is above a sixth, it leaves the
//!   queries to the replicas while those suffice and have no backlog. A busy or new owner takes
//!   queries only after 0.5 s of backlog.
//! - Replicas stay through a failover or a deploy of the owner, and take the queries until the next
//!   owner has loaded the namespace.
//! - A join does not take the slot of a node's busiest replicated namespace.

mod bursts;
mod directory;
mod follower;
mod leader;
mod load;
mod pending_reads;
mod set;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use coldtier_cluster::Cluster;
use coldtier_engine::{Engine, NamespaceName};
use coldtier_runtime::{Admission, Runtime};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::rpc::PeerClient;
use bursts::Bursts;
use directory::Directory;
pub(crate) use directory::{SERVERS_HEADER, ServerList};
pub(crate) use follower::CheckOutcome;
use follower::Follower;
pub(crate) use pending_reads::PendingReads;
use set::ReplicaSet;
pub(crate) use set::{PinningStatus, REPLICA_COUNT_MAX};

/// Runs the leader and follower tasks of this node.
pub(crate) struct Replicator {
    pub(crate) runtime: Runtime,
    pub(crate) cluster: Cluster,
    pub(crate) engine: Arc<Engine>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) peers: PeerClient,
    pub(crate) replicas: Arc<Replicas>,
    /// The queries that this node has answered as a replica.
    pub(crate) read_count: Arc<AtomicU64>,
}

/// The hot namespaces that this node knows of.
#[derive(Default)]
pub(crate) struct Replicas {
    pub(crate) directory: Directory,
    pub(crate) bursts: Bursts,
    /// The namespaces that this node owns. Each has a leader task, which removes the entry.
    sets: Mutex<BTreeMap<NamespaceName, ReplicaSet>>,
    /// Held while a leader selects a replica.
    placement_lock: tokio::sync::Mutex<()>,
    /// Signalled when a replica has reported its state.
    report_signal: Notify,
    /// The namespaces of which this node is a replica.
    followers: Mutex<BTreeMap<NamespaceName, Follower>>,
    /// The cores that this process kept busy in the last measurement.
    process_load: Mutex<f64>,
}

impl Replicas {
    /// Returns the cores that this process has recently kept busy.
    pub(crate) fn get_process_load(&self) -> f64 {
        *self.process_load.lock()
    }
}
