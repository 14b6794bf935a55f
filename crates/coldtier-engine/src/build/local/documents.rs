//! Builds a segment from the upserts of a write.

use std::sync::{Arc, Weak};

use coldtier_index::build::SegmentBuilder;
use coldtier_index::model::{Document, IndexError, Schema};
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestContext;

use super::LocalBuildRunner;
use super::cancellation::Caller;
use super::memory::check_build_size;
use super::output::{FinishedSegment, MEMORY_OUTPUT_BYTES_MAX};
use crate::Result;
use crate::build::job::{BuildOccasion, BuildOptions, BuildOutput, MemoryReservation, OutputName};

/// Ends the message of a refusal that smaller writes of the same rows avoid.
pub const SPLIT_UPSERTS_HINT: &str = "send fewer rows in each write";

/// Estimates the header of a stored value, and its share of the id.
const VALUE_OVERHEAD_BYTES: usize = 24;

/// Documents that are encoded, but not stored yet.
pub(crate) enum StagedDocuments {
    Finished(FinishedSegment),
    /// Their columns are larger than their rows, so the build needs more memory than the request.
    /// The rows count against the reservation while it waits for that.
    Sparse(Box<SegmentBuilder>, MemoryReservation),
    /// They are in scratch files, and their segment is uploaded while it is built.
    Spilled(Box<SegmentBuilder>),
}

impl StagedDocuments {
    /// Does the part of a build that needs `documents`. Call it within `run_cancellable`.
    pub(crate) fn from_documents(
        schema: &Arc<Schema>,
        documents: Vec<Document>,
        reservation: MemoryReservation,
        options: BuildOptions,
        caller: Weak<Caller>,
    ) -> Result<Self, IndexError> {
        let byte_count = documents.iter().map(estimate_staged_size).sum();
        let mut builder =
            SegmentBuilder::with_capacity(schema.clone(), options.format_version, byte_count);
        documents.into_iter().try_for_each(|document| builder.add_document(&document))?;
        Self::from_builder(builder, false, reservation, options, caller)
    }

    /// Like [`Self::from_documents`], for a `builder` that has them, in scratch files if `is_spilled`.
    pub(crate) fn from_builder(
        mut builder: SegmentBuilder,
        is_spilled: bool,
        reservation: MemoryReservation,
        options: BuildOptions,
        caller: Weak<Caller>,
    ) -> Result<Self, IndexError> {
        builder.skip_compression_up_to(options.uncompressed_bytes_max);
        builder.limit_root_size(options.root_bytes_max);
        Ok(if builder.estimate_column_length() > builder.estimate_data_length() as u64 {
            Self::Sparse(Box::new(builder), reservation)
        } else if is_spilled && builder.get_staged_size() > MEMORY_OUTPUT_BYTES_MAX {
            Self::Spilled(Box::new(builder))
        } else {
            Self::Finished(FinishedSegment::finish(builder, caller)?)
        })
    }
}

impl LocalBuildRunner {
    /// Completes the build of `staged`.
    pub(crate) async fn store_documents(
        &self,
        name: OutputName,
        staged: StagedDocuments,
        context: &RequestContext,
    ) -> Result<BuildOutput> {
        match staged {
            StagedDocuments::Finished(segment) => {
                self.store_segment(name, segment, BuildOccasion::Ordinary, context).await
            }
            StagedDocuments::Spilled(builder) => {
                let build = self.stream_segment(name, *builder, BlockingClass::Bulk, true, context);
                self.runtime.run_until(context.deadline, build).await?
            }
            StagedDocuments::Sparse(builder, _reservation) => {
                check_build_size(
                    builder.estimate_column_length(),
                    self.config.scratch_directory.is_some(),
                    "the columns of the upserts, with an element for each row and indexed attribute,",
                    SPLIT_UPSERTS_HINT,
                )?;
                let build = self.finish_write_segment(name, *builder, context);
                self.runtime.run_until(context.deadline, build).await?
            }
        }
    }
}

/// Returns about the size of `document` in a [`SegmentBuilder`].
fn estimate_staged_size(document: &Document) -> usize {
    document
        .attributes
        .iter()
        .map(|(_, value)| value.get_logical_size() + VALUE_OVERHEAD_BYTES)
        .sum()
}
