//! What surrounds the nodes: processes, clocks, the network, the object store and the disks.

pub(crate) mod disk;
pub(crate) mod executor;
pub(crate) mod network;
pub(crate) mod platform;
pub(crate) mod store;
