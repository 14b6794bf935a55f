//! The rules that decide when this node may commit and answer from memory. Callers supply the time.

mod mirrors;
mod pause;
mod table;

pub(crate) use mirrors::MirrorTable;
pub(crate) use pause::PauseDetector;
pub(crate) use table::{LeaseTable, OwnershipTerm};
