use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// What a head knows of the branch index of its namespace.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndexRecord {
    /// Each was stored before it was added here.
    pub(crate) object_ids: BTreeSet<u64>,
    /// Above 0 while the index may lack the entries of a lost object.
    pub(crate) remaining_sweep_count: u8,
    /// When `remaining_sweep_count` last changed.
    pub(crate) counted_at_ms: i64,
}
