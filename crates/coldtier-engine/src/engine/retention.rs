//! Answers other nodes' requests to retain objects.

use std::collections::BTreeSet;

use crate::{Engine, NamespaceName};

impl Engine {
    /// Commits the `stored_ids` of branch index objects to the head of the owned namespace `name`, and
    /// reports whether the head is known to have them.
    pub async fn record_index_ids(&self, name: &NamespaceName, stored_ids: BTreeSet<u64>) -> bool {
        self.retention.record_index_ids(name, stored_ids).await
    }

    /// Returns the keys of the objects that pins on the given `incarnation` of namespace `name`
    /// protect, or `None` unless this node holds its pins.
    pub fn list_pinned_keys(&self, name: &NamespaceName, incarnation: u64) -> Option<Vec<String>> {
        self.retention.list_pinned_keys(name, incarnation)
    }

    /// Restarts, in the background, the grace period of the replaced objects among `keys` in the given
    /// `incarnation` of the owned namespace `name`.
    pub fn retain_copied_objects(&self, name: &NamespaceName, incarnation: u64, keys: Vec<String>) {
        self.retention.retain_copied_objects(name, incarnation, keys)
    }
}
