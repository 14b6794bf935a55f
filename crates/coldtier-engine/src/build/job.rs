//! The interface between the owner of a namespace and the node that builds one of its segments.
//!
//! A job needs neither the head nor a lease, and commits nothing. The owner names the output, and
//! adds the returned segment to the head. See `journal/build-jobs.md`.

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{Document, Schema};
use coldtier_index::plan::SegmentName;
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestContext;

pub(crate) use crate::config::BuildOccasion;
use crate::head::SegmentDescriptor;
use crate::{JobTarget, NamespaceName, Result};

/// The build of one segment.
pub(crate) struct BuildJob {
    pub(crate) inputs: BuildInputs,
    pub(crate) schema: Arc<Schema>,
    pub(crate) options: BuildOptions,
    pub(crate) output_name: OutputName,
}

/// The rows of a new segment. There is at least one.
pub(crate) enum BuildInputs {
    /// The live rows of stored segments, in order.
    Segments(Vec<SegmentDescriptor>),
    /// The upserts of a write.
    Documents(Vec<Document>, MemoryReservation),
}

/// Accounts for the memory of documents, and is dropped once they no longer occupy it.
pub(crate) type MemoryReservation = Box<dyn Send>;

/// How a segment is encoded and staged.
#[derive(Clone, Copy)]
pub(crate) struct BuildOptions {
    pub(crate) format_version: FormatVersion,
    /// A segment up to this size stays uncompressed.
    pub(crate) uncompressed_bytes_max: u64,
    /// A larger root is stored in the segment's data.
    pub(crate) root_bytes_max: u64,
    /// Whether rows may be staged in scratch files.
    pub(crate) may_spill: bool,
    pub(crate) occasion: BuildOccasion,
}

/// Names the output of one attempt of a build. No other attempt may use it.
#[derive(Clone)]
pub(crate) struct OutputName {
    pub(crate) namespace: NamespaceName,
    /// Has the upload generation that the commit checks. The runner adds the object's layout.
    pub(crate) segment: SegmentName,
}

/// A built segment: inline if it fits the tail, and otherwise uploaded.
pub(crate) struct BuildOutput {
    pub(crate) descriptor: SegmentDescriptor,
    /// The ordinal of each input row.
    pub(crate) ordinals: Vec<u32>,
}

impl OutputName {
    /// Describes this output to another node.
    pub(crate) fn create_target(&self, schema: &Arc<Schema>, options: BuildOptions) -> JobTarget {
        JobTarget {
            name: self.namespace.clone(),
            output_name: self.segment,
            schema: schema.clone(),
            inference: schema.inference.clone(),
            encryption: schema.encryption.clone(),
            format_version: options.format_version.get_number(),
            root_bytes_max: options.root_bytes_max,
            may_spill: options.may_spill,
            occasion: options.occasion,
        }
    }
}

impl BuildJob {
    pub(crate) fn from_target(target: &JobTarget, inputs: BuildInputs) -> Result<Self, String> {
        let options = BuildOptions {
            format_version: target.get_format_version()?,
            uncompressed_bytes_max: 0,
            root_bytes_max: target.root_bytes_max,
            may_spill: target.may_spill,
            occasion: target.occasion,
        };
        let output_name =
            OutputName { namespace: target.name.clone(), segment: target.output_name };
        Ok(Self { inputs, schema: target.create_schema(), options, output_name })
    }
}

/// Executes build jobs.
#[async_trait]
pub(crate) trait BuildRunner: Send + Sync {
    /// Runs `job` on the threads of `pool`. After an error, or if the future is dropped, the runner
    /// deletes what it has uploaded.
    async fn run_job(
        &self,
        job: BuildJob,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<BuildOutput>;
}
