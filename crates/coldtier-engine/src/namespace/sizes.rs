//! Collects the sizes of the heads that this node commits, loads or sweeps, for usage accounting.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::NamespaceName;
use crate::head::{Contents, Head};

/// The sizes beyond this many are left to the next sweep.
const NAMESPACE_COUNT_MAX: usize = 100_000;

/// The size of a namespace. A later one compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NamespaceSize {
    /// The number of swaps of the head.
    pub head_sequence: u64,
    /// False after a deletion.
    pub exists: bool,
    /// Live rows.
    pub row_count: u64,
    /// The approximate stored size of the live rows.
    pub live_bytes: u64,
}

impl NamespaceSize {
    pub(crate) fn from_head(head: &Head) -> Self {
        let contents = head.contents.as_ref();
        Self {
            head_sequence: head.log.sequence,
            exists: contents.is_some(),
            row_count: contents.map_or(0, Contents::count_rows),
            live_bytes: contents.map_or(0, Contents::estimate_live_bytes),
        }
    }
}

/// It collects nothing before the first call of [`Self::take_sizes`].
#[derive(Default)]
pub(crate) struct SizeLog(Mutex<Option<BTreeMap<NamespaceName, NamespaceSize>>>);

impl SizeLog {
    pub(crate) fn record_head(&self, name: &NamespaceName, head: &Head) {
        let mut sizes = self.0.lock();
        let Some(sizes) = sizes.as_mut().filter(|sizes| sizes.len() < NAMESPACE_COUNT_MAX) else {
            return;
        };
        if head.log.sequence > sizes.get(name).map_or(0, |size| size.head_sequence) {
            sizes.insert(name.clone(), NamespaceSize::from_head(head));
        }
    }

    pub(crate) fn take_sizes(&self) -> BTreeMap<NamespaceName, NamespaceSize> {
        self.0.lock().replace(BTreeMap::new()).unwrap_or_default()
    }
}
