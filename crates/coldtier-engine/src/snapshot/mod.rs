//! Loads the heads and segment data that reads may use.

pub(crate) mod executor;
pub(crate) mod fencing;
pub(crate) mod freshness;
pub(crate) mod rows;
