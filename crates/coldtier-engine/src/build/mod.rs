//! Builds, uploads and discards segments.

pub(crate) mod cleanup;
pub(crate) mod merge;
pub(crate) mod policy;
pub(crate) mod segment_writer;
