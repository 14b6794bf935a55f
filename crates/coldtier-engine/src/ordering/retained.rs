//! Bounds the memory of the write sets that outlive their writes.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::WriteSet;

/// The memory of the applied writes, and again that of the refused ones.
pub(super) const RETAINED_BYTES_MAX: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// The memory of all [`RetainedWriteSet`]s.
const UNCOMPARED_BYTES_MAX: usize = 32 << 20;

pub(super) fn count_entry_bytes(write_set: &WriteSet) -> usize {
    write_set.count_bytes() + ENTRY_OVERHEAD_BYTES
}

/// Owns the write sets of the latest refused writes, oldest first.
#[derive(Default)]
pub(super) struct RefusedWriteSets {
    entries: VecDeque<(Arc<WriteSet>, usize)>,
    byte_count: usize,
}

impl RefusedWriteSets {
    pub(super) fn retain_write_set(&mut self, write_set: &Arc<WriteSet>) -> Weak<WriteSet> {
        let byte_count = count_entry_bytes(write_set);
        self.entries.push_back((write_set.clone(), byte_count));
        self.byte_count += byte_count;
        while self.byte_count > RETAINED_BYTES_MAX
            && let Some((_, byte_count)) = self.entries.pop_front()
        {
            self.byte_count -= byte_count;
        }
        Arc::downgrade(write_set)
    }
}

/// The write set of a forgotten write, kept for earlier writes whose own ones were still unknown.
pub(super) struct RetainedWriteSet {
    pub(super) write_set: Arc<WriteSet>,
    _permit: OwnedSemaphorePermit,
}

/// A permit is one byte.
pub(super) struct UncomparedBudget(Arc<Semaphore>);

impl Default for UncomparedBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(UNCOMPARED_BYTES_MAX)))
    }
}

impl UncomparedBudget {
    /// Returns `None` unless the budget has room for `write_set` and `reference_count` references.
    pub(super) fn retain_write_set(
        &self,
        write_set: &Arc<WriteSet>,
        reference_count: usize,
    ) -> Option<Arc<RetainedWriteSet>> {
        let byte_count = count_entry_bytes(write_set) + reference_count * size_of::<usize>();
        let _permit = self.0.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()?;
        Some(Arc::new(RetainedWriteSet { write_set: write_set.clone(), _permit }))
    }
}
