//! Integration tests of the index crate.

mod query;
