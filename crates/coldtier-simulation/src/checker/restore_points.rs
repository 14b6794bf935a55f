//! Tracks the restore points that must be readable.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_engine::HeadSummary;

use super::Checker;
use crate::environment::executor::Time;

/// What the heads of a run without purges and expiry have ever listed. That includes their pages.
#[derive(Default)]
pub(super) struct RetainedPoints {
    /// The key of each point's record, by namespace index and version.
    records: BTreeMap<(usize, u64), String>,
    optional_record_keys: BTreeSet<String>,
    /// The keys of the records and of the segments.
    pub(super) keys: BTreeSet<String>,
}

impl RetainedPoints {
    pub(super) fn record_head(&mut self, namespace_index: usize, head: &HeadSummary) {
        for (version, key) in &head.restore_points {
            self.records.entry((namespace_index, *version)).or_insert_with(|| key.clone());
        }
        let records = head.restore_points.iter().map(|(_, key)| key);
        for key in records.chain(&head.restore_point_keys) {
            if !self.keys.contains(key) {
                self.keys.insert(key.clone());
            }
        }
        self.optional_record_keys.extend(head.optional_record_keys.iter().cloned());
    }
}

impl Checker {
    /// From now on, no restore point may be removed.
    pub(crate) fn retain_restore_points(&mut self) {
        self.retained_points = Some(RetainedPoints::default());
    }

    /// From now on, only the restore points in the current heads must be readable.
    pub(crate) fn release_restore_points(&mut self) {
        self.retained_points = None;
    }

    /// Returns the version and the record's key of each restore point.
    pub(crate) fn list_restore_points(&self, namespace_index: usize) -> Vec<(u64, String)> {
        let Some(retained) = &self.retained_points else {
            return self.get_head(namespace_index).restore_points.clone();
        };
        let records = retained.records.range((namespace_index, 0)..=(namespace_index, u64::MAX));
        records.map(|(&(_, version), key)| (version, key.clone())).collect()
    }

    /// Reports whether the head has moved the restore point with `version` to a page.
    pub(crate) fn is_paged_point(&self, namespace_index: usize, version: u64) -> bool {
        let mut inline_points = self.get_head(namespace_index).restore_points.iter();
        self.retained_points.is_some() && inline_points.all(|(other, _)| *other != version)
    }

    /// Reports whether `key` is the record of a retained periodic point, which no swap has waited for.
    pub(crate) fn is_optional_record(&self, key: &str) -> bool {
        self.retained_points.as_ref().is_some_and(|r| r.optional_record_keys.contains(key))
    }

    /// Reports whether a request that was sent at `sent_at` may miss the restore point with `version`:
    /// a head has removed it, its record was not yet stored, or its snapshot was not yet acknowledged.
    pub(crate) fn may_miss_restore_point(
        &self,
        namespace_index: usize,
        version: u64,
        sent_at: Time,
    ) -> bool {
        let points = self.list_restore_points(namespace_index);
        let point = points.iter().find(|(other, _)| *other == version);
        let stored_at = point.and_then(|(_, key)| self.creation_times.get(key));
        stored_at.is_none_or(|&time| time >= sent_at)
            || self.get_acknowledged_version(namespace_index, sent_at) < version
    }
}
