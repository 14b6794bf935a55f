//! Deletes the objects that no head references.

pub(crate) mod erasure;
pub(crate) mod garbage;
pub(crate) mod marker_sweep;
pub(crate) mod purge_records;
pub(crate) mod sweep;
pub(crate) mod sweep_schedule;
