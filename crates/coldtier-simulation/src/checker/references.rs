//! Decides which checkpoints and branch references are still in use.

use std::collections::BTreeSet;

use bytes::Bytes;
use coldtier_engine::{CheckpointSummary, NamespaceName};
use coldtier_storage::keys::parse_object_key;

use super::Checker;

/// A checkpoint or a reference.
struct BranchRecord {
    /// The key of a reference, or the description of a checkpoint.
    label: String,
    source_index: usize,
    branch_index: usize,
    path_entry: u32,
}

fn find_index(names: &[NamespaceName], name: &str) -> Option<usize> {
    names.iter().position(|other| other.as_str() == name)
}

fn parse_reference(key: &str, names: &[NamespaceName]) -> Option<BranchRecord> {
    let (source, object_name) = parse_object_key(key)?;
    let (branch, id) = object_name.strip_prefix("branch!")?.split_once('!')?;
    Some(BranchRecord {
        label: key.into(),
        source_index: find_index(names, source)?,
        branch_index: find_index(names, branch)?,
        path_entry: u128::from_str_radix(id.split_once('-')?.1.get(..32)?, 16).ok()? as u32,
    })
}

impl Checker {
    /// Leaves in `keys` only the unused references, and adds the unused checkpoints. Either is used if
    /// its branch, or a descendant of it, has a shared segment that may have passed through it.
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
            records.extend(paged.chain(head.inline_checkpoints.clone()).map(|checkpoint| {
                BranchRecord {
                    label: format!("{checkpoint:?} of {name}"),
                    source_index,
                    branch_index: find_index(names, checkpoint.branch.as_str())
                        .expect("a client has sent the name"),
                    path_entry: checkpoint.path_entry.expect("the store loses no checkpoint"),
                }
            }));
        }
        for record in &records {
            let (mut reachable, mut stack) = (BTreeSet::new(), vec![record.branch_index]);
            while let Some(index) = stack.pop() {
                if reachable.insert(index) {
                    let outgoing = records.iter().filter(|other| other.source_index == index);
                    stack.extend(outgoing.map(|other| other.branch_index));
                }
            }
            let mut paths = reachable.iter().flat_map(|&index| &self.get_head(index).branch_paths);
            if paths.any(|path| path.as_ref().is_none_or(|path| path.contains(&record.path_entry)))
            {
                keys.remove(&record.label);
            } else {
                keys.insert(record.label.clone());
            }
        }
    }
}
