//! Protects the objects that pins, copies and branches still use.

pub(crate) mod branch_index;
pub(crate) mod branch_references;
pub(crate) mod branch_scan;
pub(crate) mod index_loss;
pub(crate) mod snapshot_pins;
pub(crate) mod source_retention;
