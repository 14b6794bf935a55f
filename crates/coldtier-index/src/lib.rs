//! Data model, segment format and query plans, without I/O.
//!
//! A module imports only those before it in this order: `format`, `simd`, `compat`, `text`, `model`,
//! `plan`, `vector`, `segment`, `build`, `query`.

pub mod build;
mod compat;
#[cfg(test)]
mod fixture_file;
pub mod format;
pub mod model;
pub mod plan;
pub mod query;
pub mod segment;
mod simd;
pub mod text;
mod vector;
