//! Builds segments.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;

use crate::model::{Document, Result, Schema};

/// The result of [`SegmentBuilder::finish`].
#[derive(Clone, Debug)]
pub struct BuiltSegment {
    /// The encoded root.
    pub root: Bytes,
    /// The number of bytes written.
    pub data_length: u64,
    /// The ordinal of each document, in the order in which they were added.
    pub ordinals: Vec<u32>,
}

/// Builds a segment from documents with distinct ids.
pub struct SegmentBuilder {}

impl SegmentBuilder {
    /// Creates a builder.
    pub fn new(_schema: Arc<Schema>, _scratch_directory: Option<PathBuf>) -> Self {
        todo!()
    }

    /// Adds a document.
    pub fn add(&mut self, _document: &Document) -> Result<()> {
        todo!()
    }

    /// Writes the data to `output`.
    pub fn finish(self, _output: &mut dyn Write) -> Result<BuiltSegment> {
        todo!()
    }
}
