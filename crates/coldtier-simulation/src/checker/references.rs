//! Decides which stored branch references are still in use.

use std::collections::BTreeSet;

use coldtier_engine::NamespaceName;
use coldtier_storage::keys::parse_object_key;

use super::Checker;

struct Reference<'a> {
    key: &'a str,
    source_index: usize,
    branch_index: usize,
    path_entry: u32,
}

impl<'a> Reference<'a> {
    fn parse_key(key: &'a str, names: &[NamespaceName]) -> Option<Self> {
        let find_index = |name| names.iter().position(|other| other.as_str() == name);
        let (source, object_name) = parse_object_key(key)?;
        let (branch, id) = object_name.strip_prefix("branch!")?.split_once('!')?;
        Some(Self {
            key,
            source_index: find_index(source)?,
            branch_index: find_index(branch)?,
            path_entry: u128::from_str_radix(id.split_once('-')?.1.get(..32)?, 16).ok()? as u32,
        })
    }
}

impl Checker {
    /// Removes from `keys` each reference whose branch, or a descendant of it, has a shared segment
    /// that may have passed through that reference.
    pub(crate) fn remove_used_references(
        &self,
        keys: &mut BTreeSet<String>,
        names: &[NamespaceName],
    ) {
        let stored_keys = keys.clone();
        let references =
            Vec::from_iter(stored_keys.iter().filter_map(|key| Reference::parse_key(key, names)));
        for reference in &references {
            let (mut reachable, mut stack) = (BTreeSet::new(), vec![reference.branch_index]);
            while let Some(index) = stack.pop() {
                if reachable.insert(index) {
                    let outgoing = references.iter().filter(|other| other.source_index == index);
                    stack.extend(outgoing.map(|other| other.branch_index));
                }
            }
            let mut paths = reachable.iter().flat_map(|&index| &self.get_head(index).branch_paths);
            if paths
                .any(|path| path.as_ref().is_none_or(|path| path.contains(&reference.path_entry)))
            {
                keys.remove(reference.key);
            }
        }
    }
}
