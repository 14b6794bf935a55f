//! Checks that each stored head follows from its predecessor.

use coldtier_engine::{HeadSummary, RowCounts};

use super::writes::Commit;
use super::{Checker, Snapshot};
use crate::environment::executor::Time;
use crate::model::{Contents, Write};
use crate::violation::{Check, ViolationKind};

/// The index of a write, and the counts in its receipt.
type Receipt = (usize, RowCounts);

impl Checker {
    pub(crate) fn check_deletion(&self, key: &str) -> Check {
        let heads = self.namespaces.iter().map(|history| &history.head);
        if heads
            .flat_map(|head| {
                let records = head.restore_points.iter().map(|(_, key)| key);
                let keys = [&head.live_keys, &head.checkpoint_page_keys, &head.restore_point_keys];
                keys.into_iter().flatten().chain(records)
            })
            .any(|k| k == key)
            || self.retained_points.as_ref().is_some_and(|points| points.keys.contains(key))
        {
            return ViolationKind::MissingObject.fail(format!("{key} was deleted while live"));
        }
        Ok(())
    }

    /// Checks a `head` that has just been stored, and whose rows are `contents`.
    pub(crate) fn check_head(
        &mut self,
        namespace_index: usize,
        head: HeadSummary,
        contents: Contents,
        now: Time,
    ) -> Check {
        if let Some(points) = &mut self.retained_points {
            points.record_head(namespace_index, &head);
        }
        let history = &mut self.namespaces[namespace_index];
        let old_head = std::mem::replace(&mut history.head, head.clone());
        let old_contents = history.snapshots[old_head.snapshot_version as usize].contents.clone();
        let version_step = head.snapshot_version.wrapping_sub(old_head.snapshot_version);
        if head.sequence != old_head.sequence + 1
            || version_step > 1
            || head.upload_generation < old_head.upload_generation
        {
            return ViolationKind::InvalidHead.fail(format!("{head:?} replaced {old_head:?}"));
        }

        let latest_writes = if version_step == 0 { &[][..] } else { &head.latest_writes };
        let receipts = latest_writes.iter().map(|&(key, counts)| {
            let index = self.write_indexes.get(&(key as u64)).copied();
            let index =
                index.filter(|&index| self.writes[index].namespace_index == namespace_index);
            Ok((index.map_or_else(|| create_unknown_write_error(key), Ok)?, counts))
        });
        let receipts: Vec<Receipt> = receipts.collect::<Check<_>>()?;
        let (keyed, unkeyed): (Vec<_>, Vec<_>) =
            receipts.iter().partition(|(index, _)| self.writes[*index].has_key);
        // The head does not show the order. Prefer one in which no repeat changes a row.
        let find_order = |has_neutral_repeats| {
            self.find_order(&old_contents, [&keyed, &unkeyed], &contents, has_neutral_repeats)
        };
        let Some(order) = find_order(true).or_else(|| find_order(false)) else {
            let writes: Vec<_> = receipts.iter().map(|r| (&self.writes[r.0].write, r.1)).collect();
            return ViolationKind::InvalidHead.fail(format!(
                "no order of {writes:?} turns {old_contents:?} into {contents:?} in {head:?}"
            ));
        };

        self.record_displaced_receipts(&old_head, &head);
        for &((index, counts), changes_nothing) in &order {
            if changes_nothing {
                self.allow_neutral_repeat(index, order.len() - 1, now);
            }
            let rows_affected = counts.upserted + counts.patched + counts.deleted;
            self.check_commit(
                index,
                Commit { snapshot_version: head.snapshot_version, rows_affected },
                now,
            )?;
        }
        if version_step == 1 {
            let is_deletion =
                |r: &Receipt| matches!(self.writes[r.0].write, Write::DeleteNamespace);
            let was_absent = receipts.iter().any(is_deletion);
            self.namespaces[namespace_index].snapshots.push(Snapshot { contents, was_absent });
        }
        Ok(())
    }

    /// Permits one more commit of each keyed write whose receipt a full log has displaced.
    fn record_displaced_receipts(&mut self, old_head: &HeadSummary, head: &HeadSummary) {
        let receipt_count = old_head.receipt_keys.len() + head.latest_writes.len();
        if head.snapshot_version == old_head.snapshot_version
            || receipt_count <= self.receipt_count_max
        {
            return;
        }
        for key in &old_head.receipt_keys {
            // An earlier write of a group can displace the receipt of a later one.
            let is_repeated = head.latest_writes.len() > 1
                && head.latest_writes.iter().any(|write| write.0 == *key);
            if is_repeated || !head.receipt_keys.contains(key) {
                let index = self.write_indexes[&(*key as u64)];
                // The promised window must have ended too, whichever receipt the node chose.
                let write_count = self.count_writes_since_commit(index) + head.latest_writes.len()
                    - usize::from(is_repeated);
                let record = &mut self.writes[index];
                record.is_repeatable = record.has_key && write_count >= self.receipt_count_max;
            }
        }
    }

    /// Returns an interleaving of the two `queues` that turns `contents` into `expected`, and for each
    /// write whether it changes nothing. With `has_neutral_repeats`, no repeat without a key changes a row.
    fn find_order(
        &self,
        contents: &Contents,
        queues: [&[Receipt]; 2],
        expected: &Contents,
        has_neutral_repeats: bool,
    ) -> Option<Vec<(Receipt, bool)>> {
        if queues.iter().all(|queue| queue.is_empty()) {
            return (contents == expected).then(Vec::new);
        }
        (0..queues.len()).find_map(|queue_index| {
            let (&first, mut rest) = (queues[queue_index].first()?, queues);
            rest[queue_index] = &queues[queue_index][1..];
            let must_be_neutral = has_neutral_repeats && self.writes[first.0].is_unkeyed_repeat();
            let results = self.list_results(first, contents);
            results.iter().filter(|&next| !must_be_neutral || next == contents).find_map(|next| {
                let mut order = self.find_order(next, rest, expected, has_neutral_repeats)?;
                order.insert(0, (first, next == contents));
                Some(order)
            })
        })
    }

    /// Returns the contents that the write of a receipt can produce from `contents`.
    fn list_results(&self, (index, counts): Receipt, contents: &Contents) -> Vec<Contents> {
        let record = &self.writes[index];
        let list_restored_rows = |source_index, version| {
            let rows = self.get_rows(source_index, version);
            Vec::from_iter(
                rows.filter(|rows| rows.len() as u64 == counts.upserted).cloned().map(Some),
            )
        };
        match &record.write {
            Write::Rows(write) => (write.apply_to(contents).into_iter())
                .filter(|(_, expected_counts)| *expected_counts == counts)
                .map(|(rows, _)| Some(rows))
                .collect(),
            Write::DeleteNamespace if contents.is_some() => vec![None],
            Write::CopyNamespace { source_index, replaces_rows, .. }
                if *replaces_rows || contents.as_ref().is_none_or(|rows| rows.is_empty()) =>
            {
                let source = &self.namespaces[*source_index];
                (source.get_snapshots_since(record.get_first_send_time()).iter())
                    .filter_map(|snapshot| snapshot.contents.clone())
                    .filter(|rows| rows.len() as u64 == counts.upserted)
                    .map(Some)
                    .collect()
            }
            Write::Restore { source_index, version }
                if *source_index == record.namespace_index
                    || contents.as_ref().is_none_or(|rows| rows.is_empty()) =>
            {
                list_restored_rows(*source_index, *version)
            }
            Write::RestoreFromBackup { source_index, version } => {
                list_restored_rows(*source_index, *version)
            }
            _ => Vec::new(),
        }
    }
}

fn create_unknown_write_error<T>(key: u128) -> Check<T> {
    ViolationKind::InvalidHead.fail(format!("no client sent a write with receipt key {key:x}"))
}
