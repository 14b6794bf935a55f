//! Builds a segment from the upserts of a write.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_index::build::SegmentBuilder;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{Document, IndexError, Schema};
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::RequestContext;

use super::LocalBuildRunner;
use super::cancellation::Caller;
use super::memory::check_build_size;
use super::output::FinishedSegment;
use crate::Result;
use crate::build::job::{BuildOccasion, BuildOptions, BuildOutput, MemoryReservation, OutputName};

/// Larger upserts are staged in scratch files, since a build in memory takes up to five times as much.
const MEMORY_UPSERT_BYTES_MAX: usize = 96 << 20;

/// On a slower scratch disk, the build would miss the deadline of its write, and later bodies would
/// time out while they wait for its memory.
const STAGING_TIMEOUT: Duration = Duration::from_secs(6);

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

impl LocalBuildRunner {
    /// Does the part of a build that needs `documents`. Call it within `run_cancellable`.
    pub(crate) fn stage_documents(
        &self,
        schema: &Arc<Schema>,
        documents: Vec<Document>,
        reservation: MemoryReservation,
        options: BuildOptions,
        caller: Weak<Caller>,
    ) -> Result<StagedDocuments, IndexError> {
        let (version, scratch_directory) =
            (options.format_version, self.get_scratch_directory(options));
        let (mut builder, is_spilled) =
            create_builder(&self.runtime, schema, version, documents, scratch_directory)?;
        builder.skip_compression_up_to(options.uncompressed_bytes_max);
        builder.limit_root_size(options.root_bytes_max);
        Ok(if builder.estimate_column_length() > builder.estimate_data_length() as u64 {
            StagedDocuments::Sparse(Box::new(builder), reservation)
        } else if is_spilled {
            StagedDocuments::Spilled(Box::new(builder))
        } else {
            StagedDocuments::Finished(FinishedSegment::finish(builder, caller)?)
        })
    }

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

/// Returns a builder with `documents`, and whether it keeps them in `scratch_directory`.
fn create_builder(
    runtime: &Runtime,
    schema: &Arc<Schema>,
    version: FormatVersion,
    documents: Vec<Document>,
    scratch_directory: Option<PathBuf>,
) -> Result<(SegmentBuilder, bool), IndexError> {
    let byte_count = documents.iter().map(estimate_staged_size).sum();
    if byte_count > MEMORY_UPSERT_BYTES_MAX && scratch_directory.is_some() {
        let mut builder = SegmentBuilder::new(schema.clone(), version, scratch_directory);
        let deadline = runtime.now() + STAGING_TIMEOUT;
        let add_document = |document| match runtime.now() < deadline {
            true => builder.add_document(document),
            false => Err(io::Error::from(io::ErrorKind::TimedOut).into()),
        };
        match documents.iter().try_for_each(add_document) {
            Err(error @ IndexError::Io(_)) => {
                tracing::warn!(%error, "staging of upserts failed, repeating it in memory");
            }
            result => return result.map(|()| (builder, true)),
        }
    }
    let mut builder = SegmentBuilder::with_capacity(schema.clone(), version, byte_count);
    documents.into_iter().try_for_each(|document| builder.add_document(&document))?;
    Ok((builder, false))
}

/// Returns about the size of `document` in a [`SegmentBuilder`].
fn estimate_staged_size(document: &Document) -> usize {
    document
        .attributes
        .iter()
        .map(|(_, value)| value.get_logical_size() + VALUE_OVERHEAD_BYTES)
        .sum()
}
