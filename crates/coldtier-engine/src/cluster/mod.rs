//! What the engine needs from the cluster, as one trait for each service.

pub(crate) mod builders;
pub(crate) mod ownership;
pub(crate) mod peers;
pub(crate) mod units;

use std::sync::Arc;

use coldtier_index::format::FormatVersion;

use crate::{BuildClient, Ownership, ReplicaClient, RetentionClient, UnitClient};

/// The cluster's side of an [`crate::Engine`].
pub struct ClusterServices {
    /// The leases of this node.
    pub ownership: Arc<dyn Ownership>,
    /// The format that the cluster writes.
    pub format: Arc<dyn ClusterFormat>,
    /// The owners of other namespaces.
    pub retention_client: Arc<dyn RetentionClient>,
    /// The replicas of this node's namespaces.
    pub replica_client: Arc<dyn ReplicaClient>,
    /// The workers of large namespaces. Without it, each query is one unit.
    pub unit_client: Option<Arc<dyn UnitClient>>,
    /// The nodes that can take merges. Without it, the owner runs them all.
    pub build_client: Option<Arc<dyn BuildClient>>,
}

/// Selects the format of new heads and segments.
pub trait ClusterFormat: Send + Sync {
    /// Returns the newest format version that every member of the cluster reads.
    fn get_write_version(&self) -> FormatVersion;
}
