//! What a node runs on: its process, its clocks and its disk.

pub(crate) mod disk;
pub(crate) mod executor;
pub(crate) mod platform;
