//! Data model, segment format and query plans, without I/O.

#[cfg(test)]
mod fixture_file;
pub mod format;
pub mod model;
pub mod plan;
pub mod query;
pub mod segment;
mod size_threshold;
pub mod text;
pub mod vector;
