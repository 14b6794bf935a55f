//! Routes the parts of divided scans.
//!
//! If a query scans few segments, the nodes that have them would do all the work. So part `i` goes to
//! node `i` of the object's rendezvous order, a *helper*, which caches only the ranges that it reads.
//! While another node is warm, a helper that lacks them declines the task and reads them for the next
//! scan. So no scan is slower than it would be without helpers.

use coldtier_cluster::RoutingMap;
use coldtier_engine::{ScanPart, ScatteredHead, WorkerRole};

use super::assignment::Candidate;
use super::placement::UnitRoute;
use crate::rpc::ObjectReport;

/// Replaces the route of each divided unit of `head` by those of its parts.
pub(super) fn divide_routes(
    routes: Vec<UnitRoute>,
    head: &ScatteredHead,
    map: &RoutingMap,
) -> Vec<UnitRoute> {
    let divided_count = routes.iter().filter(|route| head.count_parts(&route.unit) > 1).count();
    if divided_count == 0 {
        return routes;
    }
    let needs_helpers = !head.has_workers() || 2 * divided_count <= map.get_members().len();
    let mut divided_routes = Vec::new();
    for route in routes {
        let count = head.count_parts(&route.unit);
        let Some(object) = route.unit.get_object().filter(|_| count > 1) else {
            divided_routes.push(route);
            continue;
        };
        let helpers =
            map.select_workers(&object.key, if needs_helpers { count as usize } else { 0 });
        let role = match route.candidates.iter().any(Candidate::is_warm) {
            true => WorkerRole::OptionalHelper,
            false => WorkerRole::Helper,
        };
        for index in 0..count {
            let mut candidates = route.candidates.to_vec();
            if let Some(&member) = helpers.get(index as usize % helpers.len().max(1)) {
                let position =
                    candidates.iter().position(|c| c.member.incarnation == member.incarnation);
                let holder =
                    position.map(|index| candidates.remove(index)).filter(|c| c.is_serving);
                candidates.iter_mut().for_each(|candidate| candidate.is_serving = false);
                let helper = Candidate { role, ..Candidate::new(member, ObjectReport::default()) };
                candidates.insert(0, Candidate { is_serving: true, ..holder.unwrap_or(helper) });
            }
            let (unit, part) = (route.unit.clone(), Some(ScanPart { index, count }));
            divided_routes.push(UnitRoute { unit, part, candidates: candidates.into() });
        }
    }
    divided_routes
}
