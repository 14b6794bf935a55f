//! The rows that a namespace has, and has had.

use std::collections::BTreeMap;

/// By id, the value that names a row's write. `None` if the namespace does not exist.
pub(super) type Contents = Option<BTreeMap<u64, u64>>;

#[derive(Default)]
pub(super) struct NamespaceModel {
    pub(super) contents: Contents,
    /// The contents that a query has shown at each version, unless the store has since lost commits.
    snapshots: BTreeMap<u64, Contents>,
    /// Everything that the namespace can have had.
    history: Vec<Contents>,
}

impl NamespaceModel {
    /// Records the `contents` that a query has shown at `version`.
    pub(super) fn record_snapshot(&mut self, version: u64, contents: Contents) {
        self.record_candidate(contents.clone());
        self.snapshots.insert(version, contents.clone());
        self.contents = contents;
    }

    /// Records `contents` that no query has seen.
    pub(super) fn record_candidate(&mut self, contents: Contents) {
        if !self.history.contains(&contents) {
            self.history.push(contents);
        }
    }

    /// Records that the versions above `version` can repeat.
    pub(super) fn forget_versions_after(&mut self, version: u64) {
        self.snapshots.split_off(&(version + 1));
    }

    /// Returns the contents that the namespace can have had at `version`.
    pub(super) fn list_candidates(&self, version: u64) -> Vec<Contents> {
        match self.snapshots.get(&version) {
            Some(contents) => vec![contents.clone()],
            None => self.history.iter().cloned().chain([None]).collect(),
        }
    }
}
