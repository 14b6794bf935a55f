//! Spreads the queries of a hot namespace over several nodes. See `journal/replicas.md`.
//!
//! The owner ([`leader`]) adds replicas to a [`set`] as the load requires, and lists the loaded ones
//! in its responses. Other nodes keep that list in their [`directory`]. All of this is only a hint:
//! an answer's freshness depends on [`follower`] alone.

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
