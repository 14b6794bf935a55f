//! Assigns the objects of one namespace to workers, from their rendezvous order and their reports.
//!
//! With as many objects as nodes, the first node of each object's order would leave a third of the nodes
//! idle and give some four objects. So each object chooses among its first few nodes: one that has
//! it cached and is within its share of the namespace, or else the one with the least so far. If all of
//! them have their share, uncached objects move to make room, since a cold query waits for the fullest
//! link. All coordinators see the same reports, and so agree without talking to each other. A branch has
//! its source's objects, and finds them cached.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_cluster::{Incarnation, Member};
use coldtier_engine::WorkerRole;

use crate::rpc::ObjectReport;

/// An object with one copy chooses among this many nodes.
const CHOICE_COUNT_MIN: usize = 4;

const COPY_COUNT_MAX: usize = 8;

/// From this many subqueries a second, each object has a spare copy. Otherwise its next worker would
/// read storage for every query during a load of many seconds.
const HOT_QUERY_RATE_MIN: f32 = 5.0;

/// A worker with this share of an object takes its tasks, and rarely waits for storage.
const WARM_SHARE_MIN: f32 = 0.98;

/// A smaller share is what a few queries have read, and no reason to stay.
const LOADING_SHARE_MIN: f32 = 0.02;

/// A node that may search an object.
#[derive(Clone)]
pub(super) struct Candidate {
    pub(super) member: Member,
    pub(super) report: ObjectReport,
    /// The node is healthy, and among the first of the rendezvous order.
    pub(super) is_eligible: bool,
    /// The node should load and keep the object.
    pub(super) is_assigned: bool,
    /// The node takes the object's tasks.
    pub(super) is_serving: bool,
    pub(super) role: WorkerRole,
}

impl Candidate {
    pub(super) fn new(member: &Member, report: ObjectReport) -> Self {
        let (member, role) = (member.clone(), WorkerRole::Holder);
        Self { member, report, is_eligible: false, is_assigned: false, is_serving: false, role }
    }

    pub(super) fn is_warm(&self) -> bool {
        is_warm(&self.report)
    }
}

/// The candidates of one object.
pub(super) struct ObjectRoute {
    pub(super) length: u64,
    pub(super) copy_count: usize,
    /// In rendezvous order before [`assign_objects`], and in the order of attempts after it.
    pub(super) candidates: Vec<Candidate>,
}

pub(super) fn is_warm(report: &ObjectReport) -> bool {
    report.cached_share >= WARM_SHARE_MIN
}

pub(super) fn is_hot(query_rate: f32) -> bool {
    query_rate >= HOT_QUERY_RATE_MIN
}

/// The use of one object, according to the reports of all its workers.
#[derive(Clone, Copy)]
pub(super) struct ObjectLoad {
    /// The cores that its tasks keep busy.
    pub(super) load: f32,
    /// The nodes that search it or load it.
    pub(super) copy_count: usize,
    /// Its share of the namespace's load, times the number of nodes.
    pub(super) node_share: f32,
}

/// Returns the copies that an object should have. Each further one costs a load of gigabytes, so a copy
/// stays until half of the load would not need it, and none is added once all nodes have their share.
pub(super) fn count_copies(is_hot: bool, usage: ObjectLoad, target_load: f64) -> usize {
    let count_for_load =
        |load: f32| ((f64::from(load) / target_load).ceil() as usize).max(1) + usize::from(is_hot);
    let retained_count = usage.copy_count.min(count_for_load(2.0 * usage.load));
    let useful_count =
        (usage.node_share.ceil() as usize).clamp(count_for_load(0.0), COPY_COUNT_MAX);
    count_for_load(usage.load).max(retained_count).min(useful_count)
}

/// Returns how many nodes of the rendezvous order are eligible for `copy_count` copies.
pub(super) fn count_choices(copy_count: usize) -> usize {
    CHOICE_COUNT_MIN + copy_count - 1
}

/// Sets `is_assigned` and `is_serving` in all `routes`, for a cluster of `node_count` usable nodes.
pub(super) fn assign_objects(routes: &mut [ObjectRoute], node_count: usize) {
    let largest_length = routes.iter().map(|route| route.length).max().unwrap_or(1).max(1);
    let total_bytes: u64 =
        routes.iter().map(|route| route.length * route.copy_count.min(node_count) as u64).sum();
    let bytes_max = total_bytes.div_ceil(node_count.max(1) as u64).next_multiple_of(largest_length);
    let mut assigned_bytes = BTreeMap::<Incarnation, u64>::new();
    let mut order = Vec::from_iter(0..routes.len());
    order.sort_by_key(|&index| std::cmp::Reverse(routes[index].length));
    for needs_cached_copy in [true, false] {
        for &index in &order {
            let assigned_count = routes[index].candidates.iter().filter(|c| c.is_assigned).count();
            for _ in assigned_count..routes[index].copy_count {
                if !needs_cached_copy {
                    let visited_nodes = &mut BTreeSet::new();
                    find_room(routes, index, &mut assigned_bytes, bytes_max, visited_nodes);
                }
                let ObjectRoute { length, candidates, .. } = &mut routes[index];
                let get_cost = |candidate: &Candidate| {
                    let bytes = assigned_bytes.get(&candidate.member.incarnation).unwrap_or(&0);
                    let is_full = bytes + *length > bytes_max;
                    (
                        is_full,
                        candidate.report.cached_share < LOADING_SHARE_MIN,
                        !candidate.is_warm(),
                        *bytes,
                    )
                };
                let choice = (candidates.iter_mut().filter(|c| c.is_eligible && !c.is_assigned))
                    .min_by_key(|candidate| get_cost(candidate))
                    .filter(|c| !needs_cached_copy || matches!(get_cost(c), (false, false, ..)));
                let Some(choice) = choice else { break };
                choice.is_assigned = true;
                *assigned_bytes.entry(choice.member.incarnation).or_default() += *length;
            }
        }
    }
    routes.iter_mut().for_each(|route| select_servers(&mut route.candidates));
}

/// Returns the index of a candidate that can take a further copy of `routes[route_index]` within
/// `bytes_max`. If none can, it moves uncached objects along an augmenting path.
fn find_room(
    routes: &mut [ObjectRoute],
    route_index: usize,
    assigned_bytes: &mut BTreeMap<Incarnation, u64>,
    bytes_max: u64,
    visited_nodes: &mut BTreeSet<Incarnation>,
) -> Option<usize> {
    let ObjectRoute { length, ref candidates, .. } = routes[route_index];
    let mut choices = Vec::new();
    for (index, candidate) in candidates.iter().enumerate() {
        let node = candidate.member.incarnation;
        if candidate.is_eligible && !candidate.is_assigned && visited_nodes.insert(node) {
            let bytes = assigned_bytes.get(&node).unwrap_or(&0) + length;
            if bytes <= bytes_max {
                return Some(index);
            }
            choices.push((index, node, bytes - bytes_max));
        }
    }
    for (index, node, excess_bytes) in choices {
        for moved_index in 0..routes.len() {
            let ObjectRoute { length: moved_length, ref candidates, .. } = routes[moved_index];
            let is_movable = |c: &Candidate| {
                c.is_assigned
                    && c.member.incarnation == node
                    && c.report.cached_share < LOADING_SHARE_MIN
            };
            if moved_length >= excess_bytes
                && let Some(source_index) = candidates.iter().position(is_movable)
                && let Some(target_index) =
                    find_room(routes, moved_index, assigned_bytes, bytes_max, visited_nodes)
            {
                let candidates = &mut routes[moved_index].candidates;
                candidates[source_index].is_assigned = false;
                candidates[target_index].is_assigned = true;
                *assigned_bytes.entry(node).or_default() -= moved_length;
                let target = candidates[target_index].member.incarnation;
                *assigned_bytes.entry(target).or_default() += moved_length;
                return Some(index);
            }
        }
    }
    None
}

/// Tasks go to the assigned warm nodes, or to any warm one while those load, or else to the first
/// assigned one, which then loads alone.
fn select_servers(candidates: &mut [Candidate]) {
    let get_class = |candidate: &Candidate| (!candidate.is_warm(), !candidate.is_assigned);
    candidates.sort_by_key(|candidate| {
        (get_class(candidate), candidate.report.cached_share < LOADING_SHARE_MIN)
    });
    let Some(best_class) = candidates.first().map(get_class) else { return };
    for (index, candidate) in candidates.iter_mut().enumerate() {
        candidate.is_serving =
            index == 0 || candidate.is_warm() && get_class(candidate) == best_class;
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const NODE_COUNT: usize = 16;

    /// Returns 20 objects, each with a random rendezvous order.
    fn create_routes(random: &mut StdRng, copy_count: usize) -> Vec<ObjectRoute> {
        let create_candidate = |index: usize| {
            let encoded = coldtier_cluster::encode_message(&("", "", index + 1, 0, false));
            let member = postcard::from_bytes(&encoded).unwrap();
            Candidate { is_eligible: true, ..Candidate::new(&member, ObjectReport::default()) }
        };
        let create_route = |_| {
            let nodes = rand::seq::index::sample(random, NODE_COUNT, count_choices(copy_count));
            ObjectRoute {
                length: 1000,
                copy_count,
                candidates: nodes.iter().map(create_candidate).collect(),
            }
        };
        (0..20).map(create_route).collect()
    }

    fn list_assigned_nodes(routes: &[ObjectRoute]) -> Vec<Incarnation> {
        let candidates = routes.iter().flat_map(|route| &route.candidates);
        candidates.filter(|c| c.is_assigned).map(|c| c.member.incarnation).collect()
    }

    #[test]
    fn copies_follow_the_load_with_hysteresis_and_only_up_to_the_share_of_the_nodes() {
        let count = |load, copy_count, node_share| {
            count_copies(true, ObjectLoad { load, copy_count, node_share }, 1.0)
        };
        assert_eq!([count(0.0, 0, f32::NAN), count(0.9, 2, 8.0), count(1.1, 2, 8.0)], [2, 2, 3]);
        assert_eq!([count(0.6, 3, 8.0), count(0.4, 3, 8.0)], [3, 2]);
        assert_eq!([count(4.0, 2, 1.2), count(4.0, 2, 3.5), count(20.0, 2, 50.0)], [2, 4, 8]);
    }

    #[test]
    fn fewer_objects_than_nodes_nearly_always_get_a_node_each() {
        let random = &mut StdRng::seed_from_u64(0);
        let shares_node = |_: &usize| {
            let mut routes = create_routes(random, 1);
            routes.truncate(14);
            assign_objects(&mut routes, NODE_COUNT);
            BTreeSet::from_iter(list_assigned_nodes(&routes)).len() < 14
        };
        let unbalanced_count = (0..1000).filter(shares_node).count();
        assert!(unbalanced_count <= 10, "{unbalanced_count} of 1000 layouts");
    }

    #[test]
    fn objects_are_balanced_and_stay_where_they_are_cached() {
        let random = &mut StdRng::seed_from_u64(0);
        for copy_count in [1, 2] {
            for _ in 0..100 {
                let mut routes = create_routes(random, copy_count);
                assign_objects(&mut routes, NODE_COUNT);
                let nodes = list_assigned_nodes(&routes);
                assert_eq!(nodes.len(), 20 * copy_count);
                let count_objects = |node| nodes.iter().filter(|&other| other == node).count();
                assert!(
                    nodes.iter().all(|node| count_objects(node) <= 2 * copy_count),
                    "{nodes:?}"
                );
                for candidate in routes.iter_mut().flat_map(|route| &mut route.candidates) {
                    let is_cached = std::mem::take(&mut candidate.is_assigned);
                    candidate.report.cached_share = f32::from(u8::from(is_cached));
                }
                assign_objects(&mut routes, NODE_COUNT);
                let mut candidates = routes.iter().flat_map(|route| &route.candidates);
                assert!(candidates.all(|c| c.is_assigned == c.is_warm()));
            }
        }
    }
}
