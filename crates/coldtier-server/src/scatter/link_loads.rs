//! Estimates the bytes that the running cold searches of this coordinator put on each node's link.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_cluster::Incarnation;
use coldtier_engine::ColdSearch;
use parking_lot::Mutex;

/// The share of an object's codes that one search reads. The searches on one node share their reads.
const PROBED_SHARE: f64 = 0.2;

/// A search moves only to a link that then has at most this share of the bytes of its own. Its new node
/// reads the directory again, and caches codes that it will not keep.
const MOVED_LOAD_SHARE_MAX: f64 = 0.75;

/// The code bytes and the running subqueries of each object, by its key.
type NodeSearches = BTreeMap<String, (u64, u32)>;

#[derive(Clone, Default)]
pub(super) struct LinkLoads(Arc<Mutex<BTreeMap<Incarnation, NodeSearches>>>);

/// Counts a search on the link of one node, until it is dropped.
pub(super) struct LinkGuard {
    loads: LinkLoads,
    node: Incarnation,
    search: ColdSearch,
}

fn estimate_read_bytes(code_bytes: u64, subquery_count: u32) -> f64 {
    code_bytes as f64 * (1.0 - (1.0 - PROBED_SHARE).powi(subquery_count as i32))
}

/// Returns the bytes of `searches`, with `added` if there is one.
fn sum_read_bytes(searches: Option<&NodeSearches>, added: Option<&ColdSearch>) -> f64 {
    let mut searches = searches.cloned().unwrap_or_default();
    added.into_iter().for_each(|search| add_search(&mut searches, search));
    searches.values().map(|&(code_bytes, count)| estimate_read_bytes(code_bytes, count)).sum()
}

fn add_search(searches: &mut NodeSearches, search: &ColdSearch) {
    searches.entry(search.key.clone()).or_insert((search.code_bytes, 0)).1 += search.subquery_count;
}

fn remove_search(
    nodes: &mut BTreeMap<Incarnation, NodeSearches>,
    node: Incarnation,
    search: &ColdSearch,
) {
    let Some(searches) = nodes.get_mut(&node) else { return };
    searches.entry(search.key.clone()).and_modify(|entry| entry.1 -= search.subquery_count);
    searches.retain(|_, &mut (_, subquery_count)| subquery_count > 0);
    if searches.is_empty() {
        nodes.remove(&node);
    }
}

impl LinkLoads {
    pub(super) fn record_search(&self, node: Incarnation, search: ColdSearch) -> LinkGuard {
        add_search(self.0.lock().entry(node).or_default(), &search);
        LinkGuard { loads: self.clone(), node, search }
    }
}

impl LinkGuard {
    pub(super) fn get_key(&self) -> &str {
        &self.search.key
    }

    /// Moves the search to the first of the least loaded `helpers` and returns its index, unless its
    /// own link is about as fast.
    pub(super) fn move_to_helper(
        &mut self,
        helpers: impl Iterator<Item = Incarnation>,
    ) -> Option<usize> {
        let mut nodes = self.loads.0.lock();
        let bytes_max = MOVED_LOAD_SHARE_MAX * sum_read_bytes(nodes.get(&self.node), None);
        let (index, helper, _) = (helpers.enumerate())
            .map(|(index, node)| {
                (index, node, sum_read_bytes(nodes.get(&node), Some(&self.search)))
            })
            .filter(|&(_, _, byte_count)| byte_count <= bytes_max)
            .min_by(|a, b| a.2.total_cmp(&b.2))?;
        remove_search(&mut nodes, std::mem::replace(&mut self.node, helper), &self.search);
        add_search(nodes.entry(helper).or_default(), &self.search);
        Some(index)
    }

    pub(super) fn move_to_node(&mut self, node: Incarnation) {
        let mut nodes = self.loads.0.lock();
        remove_search(&mut nodes, std::mem::replace(&mut self.node, node), &self.search);
        add_search(nodes.entry(node).or_default(), &self.search);
    }
}

impl Drop for LinkGuard {
    fn drop(&mut self) {
        remove_search(&mut self.loads.0.lock(), self.node, &self.search);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_node(index: usize) -> Incarnation {
        postcard::from_bytes(&coldtier_cluster::encode_message(&(index + 1))).unwrap()
    }

    /// Starts `query_count` queries of objects whose holders are the first nodes. Returns the number of
    /// searches on each node.
    fn spread_burst(query_count: usize, object_count: usize, node_count: usize) -> Vec<usize> {
        let (loads, mut guards) = (LinkLoads::default(), Vec::new());
        for _ in 0..query_count {
            let mut query_guards = Vec::from_iter((0..object_count).map(|index| {
                let search =
                    ColdSearch { key: index.to_string(), code_bytes: 1000, subquery_count: 1 };
                loads.record_search(create_node(index % node_count), search)
            }));
            for guard in &mut query_guards {
                guard.move_to_helper((0..node_count).map(create_node));
            }
            guards.extend(query_guards);
        }
        let count_searches = |index| guards.iter().filter(|g| g.node == create_node(index)).count();
        let counts = (0..node_count).map(count_searches).collect();
        drop(guards);
        assert!(loads.0.lock().is_empty());
        counts
    }

    #[test]
    fn searches_move_only_to_links_that_would_carry_fewer_bytes() {
        assert_eq!(spread_burst(1, 1, 3), [1, 0, 0]);
        assert_eq!(spread_burst(6, 1, 3), [2, 2, 2]);
        assert_eq!(spread_burst(4, 2, 8), [1; 8]);
        assert_eq!(spread_burst(8, 4, 4), [8; 4], "each holder shares the reads of its searches");
    }
}
