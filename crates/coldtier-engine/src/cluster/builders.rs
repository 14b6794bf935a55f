//! The nodes that run merges for the owner of a namespace. Since format version 4.

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::model::{InferenceState, Schema};
use coldtier_index::plan::SegmentName;
use serde::{Deserialize, Serialize};

use crate::NamespaceName;
use crate::head::SegmentDescriptor;

/// Finds nodes with spare capacity.
#[async_trait]
pub trait BuildClient: Send + Sync {
    /// Reports whether this node's cores are mostly in use.
    fn is_busy(&self) -> bool;

    /// Returns the first worker of the object `key`, if that is another node and could start a merge
    /// of `live_bytes` at once.
    async fn find_builder(&self, key: &str, live_bytes: u64) -> Option<Arc<dyn Builder>>;
}

/// Another node.
#[async_trait]
pub trait Builder: Send + Sync {
    /// Runs `job` there. After an error, the job may still be running.
    async fn run_merge(&self, job: MergeJob) -> Result<MergeOutput, String>;

    /// Returns once the job that builds `output_name` has ended, or its node has left the cluster.
    async fn cancel_merge(&self, name: &NamespaceName, output_name: SegmentName);
}

/// The merge of some segments into one.
#[derive(Serialize, Deserialize)]
pub struct MergeJob {
    pub(crate) name: NamespaceName,
    pub(crate) output_name: SegmentName,
    pub(crate) inputs: Vec<SegmentDescriptor>,
    pub(crate) live_bytes: u64,
    pub(crate) schema: Arc<Schema>,
    pub(crate) inference: InferenceState,
    pub(crate) format_version: u8,
    pub(crate) root_bytes_max: u64,
}

impl MergeJob {
    /// Returns the name of the namespace.
    pub fn get_name(&self) -> &NamespaceName {
        &self.name
    }
}

impl std::fmt::Debug for MergeJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "MergeJob({}, {})", self.name, self.output_name)
    }
}

/// The segment that a [`MergeJob`] has uploaded.
#[derive(Serialize, Deserialize)]
pub struct MergeOutput {
    pub(crate) descriptor: SegmentDescriptor,
    pub(crate) ordinals: Vec<u32>,
}
