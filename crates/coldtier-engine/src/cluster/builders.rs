//! The nodes that run merges and bulk upserts for the owner of a namespace. Since format version 4.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{Id, InferenceState, Schema};
use coldtier_index::plan::SegmentName;
use serde::{Deserialize, Serialize};

use crate::NamespaceName;
use crate::config::BuildOccasion;
use crate::head::SegmentDescriptor;

/// Finds nodes with spare capacity.
#[async_trait]
pub trait BuildClient: Send + Sync {
    /// Reports whether this node's cores are mostly in use.
    fn is_busy(&self) -> bool;

    /// Returns the first worker of the object `key`, if that is another node and could start a merge
    /// of `live_bytes` at once.
    async fn find_builder(&self, key: &str, live_bytes: u64) -> Option<Arc<dyn Builder>>;

    /// Returns the first worker of the object `key`, if that is another node and has accepted `job`.
    async fn offer_upserts(&self, key: &str, job: UpsertJob) -> Option<Arc<dyn Builder>>;
}

/// Another node.
#[async_trait]
pub trait Builder: Send + Sync {
    /// Runs `job` there. After an error, the job may still be running.
    async fn run_merge(&self, job: MergeJob) -> Result<MergeOutput, String>;

    /// Sends the `body` of the accepted job that builds `output_name`, and returns its result. After an
    /// error, the job may still be running.
    async fn run_upserts(
        &self,
        output_name: SegmentName,
        body: Bytes,
    ) -> Result<UpsertOutput, String>;

    /// Returns once the job that builds `output_name` has ended, or its node has left the cluster.
    async fn cancel_job(&self, name: &NamespaceName, output_name: SegmentName);
}

/// The segment that a job builds.
#[derive(Clone, Serialize, Deserialize)]
pub struct JobTarget {
    /// The name of the namespace.
    pub name: NamespaceName,
    /// Identifies the job.
    pub output_name: SegmentName,
    pub(crate) schema: Arc<Schema>,
    /// The encoding of `schema` omits it.
    pub(crate) inference: InferenceState,
    /// Likewise.
    pub(crate) encryption: Option<Arc<coldtier_crypto::TenantKey>>,
    pub(crate) format_version: u8,
    pub(crate) root_bytes_max: u64,
    pub(crate) may_spill: bool,
    pub(crate) occasion: BuildOccasion,
}

impl JobTarget {
    pub(crate) fn create_schema(&self) -> Arc<Schema> {
        let (inference, encryption) = (self.inference.clone(), self.encryption.clone());
        Arc::new(Schema { inference, encryption, ..Schema::clone(&self.schema) })
    }

    pub(crate) fn get_format_version(&self) -> Result<FormatVersion, String> {
        let number = self.format_version;
        FormatVersion::from_number(number)
            .ok_or_else(|| format!("format_version {number} is unknown"))
    }
}

impl std::fmt::Debug for JobTarget {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.name, self.output_name)
    }
}

/// The merge of some segments into one.
#[derive(Serialize, Deserialize)]
pub struct MergeJob {
    /// Its output.
    pub target: JobTarget,
    pub(crate) inputs: Vec<SegmentDescriptor>,
    pub(crate) live_bytes: u64,
}

impl std::fmt::Debug for MergeJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "MergeJob({:?})", self.target)
    }
}

/// The parsing, binding and build of a write that has only unconditional upserts.
#[derive(Debug, Serialize, Deserialize)]
pub struct UpsertJob {
    /// Its output.
    pub target: JobTarget,
    /// The length of the write's body.
    pub body_size: usize,
}

/// What the commit of an [`UpsertJob`] needs.
#[derive(Serialize, Deserialize)]
pub struct UpsertOutput {
    pub(crate) segment: MergeOutput,
    pub(crate) ids: Vec<Id>,
    pub(crate) hashes: UpsertHashes,
    pub(crate) return_affected_ids: bool,
    pub(crate) disable_backpressure: bool,
    /// The logical size of the upserts, which the builder's API layer adds.
    pub logical_bytes: u64,
}

/// The write set of unconditional upserts that keep the schema.
#[derive(Serialize, Deserialize)]
pub(crate) struct UpsertHashes {
    pub(crate) keys: Vec<u64>,
    pub(crate) values: Vec<u64>,
}

/// The segment that a job has uploaded.
#[derive(Serialize, Deserialize)]
pub struct MergeOutput {
    pub(crate) descriptor: SegmentDescriptor,
    pub(crate) ordinals: Vec<u32>,
}
