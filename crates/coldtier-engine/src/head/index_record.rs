use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The id of an index object rises by at most this much in its life.
const ID_INCREASE_MAX: u64 = 1 << 24;

/// What a head of format version 3 knows of the index of its branch references.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndexRecord {
    /// Each was stored before it was added here.
    object_ids: BTreeSet<u64>,
    /// Above 0 while the index may lack the entries of a lost object.
    remaining_sweep_count: u8,
    /// When `remaining_sweep_count` last changed.
    counted_at_ms: i64,
}

impl IndexRecord {
    /// Reports whether an index with `stored_ids`, which was read after this record, has lost no entry.
    pub(crate) fn is_index_complete(&self, stored_ids: &[u64]) -> bool {
        let is_stored =
            |&id: &u64| stored_ids.iter().any(|other| other.wrapping_sub(id) <= ID_INCREASE_MAX);
        self.remaining_sweep_count == 0 && self.object_ids.iter().all(is_stored)
    }
}
