//! Builds the segments of writes that can be far larger than their request bodies.

use coldtier_index::build::SegmentBuilder;
use coldtier_index::model::IndexError;
use coldtier_runtime::{BlockingClass, Ticket};
use coldtier_storage::RequestContext;

use super::LocalBuildRunner;
use crate::Result;
use crate::build::job::{BuildOccasion, BuildOutput, OutputName};

/// No larger build would end within a write's deadline.
const STREAMED_BUILD_BYTES_MAX: u64 = 1 << 30;

/// The limit without a scratch disk.
const MEMORY_BUILD_BYTES_MAX: u64 = 512 << 20;

/// A build in memory holds its rows, its output and the pages of its upload.
const MEMORY_BUILD_FACTOR: u64 = 3;

/// A streamed build holds its buffers, and at most its output in parts that are being uploaded.
const STREAMING_BUFFER_BYTES: u64 = 24 << 20;

/// A build up to this size is that of a small write, and does not queue behind bulk writes.
pub(crate) const FOREGROUND_BUILD_BYTES_MAX: u64 = 2 << 20;

/// Fails if the `byte_count` bytes of `subject` are too many for one write.
pub(crate) fn check_build_size(
    byte_count: u64,
    has_scratch_disk: bool,
    subject: &str,
    remedy: &str,
) -> Result<(), IndexError> {
    let limit = if has_scratch_disk { STREAMED_BUILD_BYTES_MAX } else { MEMORY_BUILD_BYTES_MAX };
    if byte_count > limit {
        return Err(IndexError::InvalidRequest(format!(
            "{subject} exceed {limit} bytes; {remedy}"
        )));
    }
    Ok(())
}

/// Raises the working memory of the current write to `byte_count`.
pub(crate) async fn reserve_memory(byte_count: u64) -> Result<()> {
    match Ticket::get_current() {
        Some(ticket) if byte_count > 0 => Ok(ticket.reserve_result_memory(byte_count).await?),
        _ => Ok(()),
    }
}

impl LocalBuildRunner {
    pub(crate) fn estimate_build_memory(&self, data_length: u64) -> u64 {
        match self.should_stream(data_length) {
            true => data_length + STREAMING_BUFFER_BYTES,
            false => data_length * MEMORY_BUILD_FACTOR,
        }
    }

    /// Finishes and stores `builder` within the write's working memory, and then releases that.
    pub(crate) async fn finish_write_segment(
        &self,
        name: OutputName,
        builder: SegmentBuilder,
        context: &RequestContext,
    ) -> Result<BuildOutput> {
        scopeguard::defer!(Ticket::get_current().iter().for_each(|ticket| ticket.release_memory()));
        let length = builder.estimate_data_length() as u64 + builder.estimate_column_length();
        reserve_memory(self.estimate_build_memory(length)).await?;
        let pool = match length {
            ..=FOREGROUND_BUILD_BYTES_MAX => BlockingClass::Foreground,
            _ => BlockingClass::Bulk,
        };
        if self.should_stream(length) {
            self.stream_segment(name, builder, pool, length <= MEMORY_BUILD_BYTES_MAX, context)
                .await
        } else {
            self.build_segment_in_memory(name, builder, BuildOccasion::Ordinary, pool, context)
                .await
        }
    }
}
