//! Spreads concurrent vector searches of uncached codes over the links of further nodes.
//!
//! One such search occupies a link for about a round, so a burst waits for the link of the node that
//! should cache the codes, and all of it waits for one hard query. A *helper* among the first nodes of
//! the object's rendezvous order takes a search if [its link](super::link_loads) would carry fewer bytes.
//! That is a unit's tasks, or the whole query of a namespace without workers. Any node gives the same
//! result. After the loss of all caches no link is idle, so a busy node neither seeks nor gives help
//! with a whole query. See `journal/cold-bursts.md`.

use coldtier_cluster::{Member, encode_message};
use coldtier_engine::{
    ColdSearch, Delegation, ReadMode, ReadStatistics, ScatteredHead, WorkerRole,
};
use coldtier_index::model::Query;
use coldtier_index::query::{BoundRequest, QueryResponse, Task, TaskOutput};
use coldtier_runtime::{Instant, Ticket};

use super::Scatter;
use super::assignment::Candidate;
use super::link_loads::LinkGuard;
use super::placement::UnitRoute;
use crate::rpc::{ObjectReport, PeerMessage, QueryHeader, TaskLimits, TaskMessage, TaskReply};

/// The searches of one object use at most this many further nodes, which bounds its cached copies.
const HELPER_COUNT_MAX: usize = 8;

/// A helper discards a larger response, and this node then runs the query.
const RESPONSE_BYTES_MAX: u64 = 1 << 20;
const RESULT_ROW_BYTES: u64 = 12 << 10;

impl Scatter {
    /// Puts a helper first in each of `routes` whose search gains from that.
    pub(super) fn spread_cold_searches(
        &self,
        head: &ScatteredHead,
        request: &BoundRequest,
        routes: &mut [UnitRoute],
    ) -> Vec<LinkGuard> {
        let mut searches = Vec::new();
        for route in routes.iter_mut().filter(|route| route.part.is_none()) {
            let Candidate { member, report, .. } = &route.candidates[0];
            let search =
                head.find_cold_search(&route.unit, request.get_request(), report.cached_share);
            let guard = search.map(|s| self.link_loads.record_search(member.incarnation, s));
            searches.extend(guard.map(|guard| (route, guard)));
        }
        // Every holder's link is counted first, so that no search moves there.
        for (route, guard) in &mut searches {
            let Some(helper) = self.select_helper(guard) else { continue };
            let is_other = |c: &&Candidate| c.member.incarnation != helper.incarnation;
            let others = route.candidates.iter().filter(is_other);
            let helper = Candidate {
                is_serving: true,
                role: WorkerRole::Helper,
                ..Candidate::new(&helper, ObjectReport::default())
            };
            let others =
                Vec::from_iter(others.map(|c| Candidate { is_serving: false, ..c.clone() }));
            route.candidates = [helper].into_iter().chain(others).collect();
        }
        searches.into_iter().map(|(_, guard)| guard).collect()
    }

    /// Implements [`coldtier_engine::UnitClient::delegate_query`]. This node runs the query after any
    /// failure of the helper, and so gives the errors that it would give alone.
    pub(super) async fn run_on_helper(
        &self,
        head: &ScatteredHead,
        request: &BoundRequest,
        search: ColdSearch,
        deadline: Instant,
        statistics: &mut ReadStatistics,
    ) -> Delegation {
        let local_node = self.peers.cluster.get_incarnation();
        let mut guard = self.link_loads.record_search(local_node, search);
        if let Some(helper) = self.select_helper(&mut guard) {
            match self.send_query(&helper, head, request, deadline, statistics).await {
                Some(response) => return Delegation::Answered(response),
                None => guard.move_to_node(local_node),
            }
        }
        Delegation::Local(Box::new(guard))
    }

    fn select_helper(&self, guard: &mut LinkGuard) -> Option<Member> {
        if self.worker.is_link_busy() {
            return None;
        }
        let (map, now) = (self.peers.cluster.get_map(), self.runtime.now());
        let mut helpers = map.select_workers(guard.get_key(), HELPER_COUNT_MAX);
        helpers.retain(|member| !self.health.has_failed(member.incarnation, now));
        let index = guard.move_to_helper(helpers.iter().map(|member| member.incarnation))?;
        Some(helpers[index].clone())
    }

    async fn send_query(
        &self,
        helper: &Member,
        head: &ScatteredHead,
        request: &BoundRequest,
        deadline: Instant,
        statistics: &mut ReadStatistics,
    ) -> Option<QueryResponse> {
        let count_rows = |query: &Query| match query {
            Query::Rows(query) => query.limit as u64,
            Query::Aggregate(_) => 0,
        };
        let row_count: u64 = request.get_request().queries.iter().map(count_rows).sum();
        let api_key = Ticket::get_current().map_or(0, |ticket| ticket.get_holder().api_key);
        let query_id = self.runtime.generate_u128();
        let message = PeerMessage::RunTask(TaskMessage {
            header: QueryHeader { query_id, api_key, mode: ReadMode::Foreground },
            unit: head.create_single_unit().describe_segments(),
            part: None,
            role: WorkerRole::Helper,
            request: encode_message(request),
            task: Task::Query,
            limits: TaskLimits {
                is_continued: false,
                is_long: false,
                timeout: deadline - self.runtime.now(),
                output_bytes_max: RESPONSE_BYTES_MAX.max(row_count * RESULT_ROW_BYTES),
            },
        });
        let Some(reply) = self.peers.send_message::<TaskReply>(helper, &message, deadline).await
        else {
            self.health.record_failure(helper.incarnation, self.runtime.now());
            return None;
        };
        statistics.add_statistics(reply.statistics);
        match reply.result {
            Ok(TaskOutput::Response(response)) => Some(response),
            _ => None,
        }
    }
}
