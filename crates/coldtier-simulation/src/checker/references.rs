//! Decides which checkpoints and branch references are still in use.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use coldtier_engine::{CheckpointSummary, NamespaceName};
use coldtier_storage::keys::{get_holder_list_key, get_member_key, parse_object_key};

use super::Checker;

/// A checkpoint or a reference.
struct BranchRecord {
    /// The key of a reference, or the description of a checkpoint.
    label: String,
    source_index: usize,
    branch_index: usize,
    /// `None` stands for any segment.
    segments: Option<Vec<String>>,
    /// Whether one record of its kind suffices for each branch and segment.
    is_exclusive: bool,
}

impl BranchRecord {
    fn contains_segment(&self, segment: &String) -> bool {
        self.segments.as_ref().is_none_or(|segments| segments.contains(segment))
    }
}

fn find_index(names: &[NamespaceName], name: &str) -> Option<usize> {
    names.iter().position(|other| other.as_str() == name)
}

fn parse_reference(key: &str, names: &[NamespaceName]) -> Option<BranchRecord> {
    let (source, object_name) = parse_object_key(key)?;
    let (branch, _) = object_name.strip_prefix("branch!")?.split_once('!')?;
    Some(BranchRecord {
        label: key.into(),
        source_index: find_index(names, source)?,
        branch_index: find_index(names, branch)?,
        segments: None,
        is_exclusive: false,
    })
}

impl Checker {
    /// Leaves in `keys` only the unused references, and adds the unused checkpoints. Either is used if
    /// a segment that it names can have passed through it to a user, by a chain without loops.
    pub(crate) fn record_unused_checkpoints(
        &self,
        keys: &mut BTreeSet<String>,
        names: &[NamespaceName],
        get_object: impl Fn(&str) -> Option<Bytes>,
    ) {
        let mut records = Vec::from_iter(keys.iter().filter_map(|key| parse_reference(key, names)));
        for (source_index, name) in names.iter().enumerate() {
            let head = self.get_head(source_index);
            let paged = head.checkpoint_page_keys.iter().flat_map(|key| {
                keys.remove(key);
                let page = get_object(key).and_then(|bytes| CheckpointSummary::decode_page(&bytes));
                page.expect("the pages of a head are stored intact")
            });
            let checkpoints = Vec::from_iter(paged.chain(head.inline_checkpoints.clone()));
            // Each listed holder has a checkpoint. The sweep recovers one for an outdated entry too.
            let list_key = get_holder_list_key(name.as_str());
            let list = get_object(&list_key).or_else(|| get_object(&get_member_key(&list_key, 1)));
            let mut listed =
                list.and_then(|b| CheckpointSummary::decode_page(&b)).unwrap_or_default();
            for checkpoint in &checkpoints {
                let index = listed.iter().position(|entry| entry.branch == checkpoint.branch);
                index.map(|index| listed.swap_remove(index));
            }
            keys.extend(listed.iter().map(|entry| format!("listed {entry:?} of {name}")));
            records.extend(checkpoints.into_iter().map(|checkpoint| {
                BranchRecord {
                    label: format!("{checkpoint:?} of {name}"),
                    source_index,
                    branch_index: find_index(names, checkpoint.branch.as_str())
                        .expect("a client has sent the name"),
                    is_exclusive: !checkpoint.is_recovered && checkpoint.segments.is_some(),
                    segments: checkpoint.segments,
                }
            }));
        }
        let mut uses_by_edge = BTreeMap::<_, Vec<_>>::new();
        for record in &records {
            let used = self.list_passed_segments(record, &records, names);
            if used.is_empty() {
                keys.insert(record.label.clone());
                continue;
            }
            keys.remove(&record.label);
            if record.is_exclusive {
                let edge = (record.source_index, record.branch_index);
                uses_by_edge.entry(edge).or_default().push(used);
            }
        }
        for (edge, uses) in uses_by_edge {
            if uses.len() > BTreeSet::from_iter(uses.iter().flatten()).len() {
                keys.insert(format!("{edge:?} has more checkpoints than segments: {uses:?}"));
            }
        }
    }

    /// Returns the segments in use that can have passed through `record`, and then through `records`.
    fn list_passed_segments(
        &self,
        record: &BranchRecord,
        records: &[BranchRecord],
        names: &[NamespaceName],
    ) -> BTreeSet<String> {
        let is_passed = |shared @ (origin, segment): &&(NamespaceName, String)| {
            let (mut reachable, mut stack) = (BTreeSet::new(), vec![record.branch_index]);
            while let Some(index) = stack.pop() {
                if reachable.insert(index)
                    && index != record.source_index
                    && names[index] != *origin
                {
                    let outgoing = (records.iter()).filter(|other| {
                        other.source_index == index && other.contains_segment(segment)
                    });
                    stack.extend(outgoing.map(|other| other.branch_index));
                }
            }
            record.contains_segment(segment)
                && reachable.iter().any(|&i| self.get_head(i).shared_segments.contains(shared))
        };
        let shared = (0..names.len()).flat_map(|index| &self.get_head(index).shared_segments);
        shared.filter(is_passed).map(|(_, segment)| segment.clone()).collect()
    }
}
