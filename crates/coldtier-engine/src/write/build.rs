//! Builds the segments of writes that can be far larger than their request bodies.

use coldtier_index::model::{Document, IndexError};
use coldtier_index::segment::SegmentBuilder;
use coldtier_runtime::{BlockingClass, Ticket};
use coldtier_storage::RequestContext;

use super::Writer;
use crate::Result;
use crate::build::segment_writer::NewSegment;
use crate::namespace::Namespace;

/// No larger build would end within a write's deadline.
const STREAMED_BUILD_BYTES_MAX: u64 = 1 << 30;

/// The limit without a scratch disk.
const MEMORY_BUILD_BYTES_MAX: u64 = 512 << 20;

/// A build in memory holds its rows, its output and the pages of its upload.
const MEMORY_BUILD_FACTOR: u64 = 3;

/// A streamed build holds its buffers, and at most its output in parts that are being uploaded.
const STREAMING_BUFFER_BYTES: u64 = 24 << 20;

/// A build up to this size is that of a small write, and does not queue behind bulk writes.
pub(super) const FOREGROUND_BUILD_BYTES_MAX: u64 = 2 << 20;

/// Estimates the header of a stored value, and its share of the id.
const VALUE_OVERHEAD_BYTES: usize = 24;

/// Returns about the size of `document` in a [`SegmentBuilder`].
pub(super) fn estimate_staged_size(document: &Document) -> usize {
    document
        .attributes
        .iter()
        .map(|(_, value)| value.get_logical_size() + VALUE_OVERHEAD_BYTES)
        .sum()
}

/// Fails if the `byte_count` bytes of `subject` are too many for one write.
pub(super) fn check_build_size(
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
pub(super) async fn reserve_memory(byte_count: u64) -> Result<()> {
    match Ticket::get_current() {
        Some(ticket) if byte_count > 0 => Ok(ticket.reserve_result_memory(byte_count).await?),
        _ => Ok(()),
    }
}

impl Writer {
    pub(super) fn estimate_build_memory(&self, data_length: u64) -> u64 {
        match self.segment_writer.should_stream(data_length) {
            true => data_length + STREAMING_BUFFER_BYTES,
            false => data_length * MEMORY_BUILD_FACTOR,
        }
    }

    /// Finishes and stores `builder` within the write's working memory, and then releases that.
    pub(super) async fn finish_write_segment(
        &self,
        namespace: &Namespace,
        builder: SegmentBuilder,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        scopeguard::defer!(Ticket::get_current().iter().for_each(|ticket| ticket.release_memory()));
        let length = builder.estimate_data_length() as u64 + builder.estimate_column_length();
        reserve_memory(self.estimate_build_memory(length)).await?;
        let pool = match length {
            ..=FOREGROUND_BUILD_BYTES_MAX => BlockingClass::Foreground,
            _ => BlockingClass::Bulk,
        };
        if self.segment_writer.should_stream(length) {
            self.segment_writer
                .stream_segment(namespace, builder, pool, length <= MEMORY_BUILD_BYTES_MAX, context)
                .await
        } else {
            self.segment_writer.build_segment_in_memory(namespace, builder, pool, context).await
        }
    }
}
