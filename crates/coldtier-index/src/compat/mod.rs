//! Reads what only the segments of format versions 1 and 2 have. This crate writes neither.
//!
//! The engine's sweep rewrites such segments. The parts that need later modules are
//! `query::vector_search::compat` and `query::filter::omitted_words`.

pub(crate) mod projection;
