//! The slow-query log.

use std::time::Duration;

use coldtier_engine::{NamespaceName, ReadStatistics};
use coldtier_index::model::{Query, QueryRequest, Ranking, Score};
use coldtier_runtime::Instant;
use parking_lot::Mutex;

use super::RequestScope;
use crate::api::REQUEST_ID_HEADER;
use crate::api::wire::get_cache_temperature;

/// A query is slow when it misses the latency objective of its cache temperature.
const SLOW_CACHED_QUERY_DURATION: Duration = Duration::from_millis(50);
const SLOW_COLD_QUERY_DURATION: Duration = Duration::from_millis(600);
/// Keeps an overloaded node from also flooding its log.
const SLOW_QUERY_LOG_INTERVAL: Duration = Duration::from_millis(100);

/// What the log says about a query. It has none of a tenant's data.
#[derive(Clone, Copy)]
pub(super) struct QueryShape {
    kind: &'static str,
    is_filtered: bool,
}

impl QueryShape {
    pub(super) fn new(request: &QueryRequest) -> Self {
        let kinds = request.queries.iter().map(get_query_kind);
        let kind = kinds.reduce(|first, second| if first == second { first } else { "hybrid" });
        let is_filtered = request.queries.iter().any(|query| match query {
            Query::Rows(query) => query.filter.is_some(),
            Query::Aggregate(query) => query.filter.is_some(),
        });
        Self { kind: kind.unwrap_or_default(), is_filtered }
    }
}

fn get_query_kind(query: &Query) -> &'static str {
    let Query::Rows(query) = query else { return "aggregate" };
    match query.ranking {
        Ranking::ApproximateNearest(_) => "ann",
        Ranking::ExactNearest(_) => "knn",
        Ranking::Score(Score::Bm25(..)) => "bm25",
        Ranking::Score(_) => "score",
        Ranking::Attributes(_) => "order",
    }
}

/// Logs slow queries, without their text, at a bounded rate.
#[derive(Default)]
pub(in crate::api) struct SlowQueryLog {
    next_entry_at: Mutex<Instant>,
}

impl SlowQueryLog {
    pub(super) fn record_query(
        &self,
        scope: &RequestScope<'_>,
        name: &NamespaceName,
        shape: QueryShape,
        statistics: &ReadStatistics,
        now: Instant,
    ) {
        let duration = now - scope.started_at;
        let threshold = match statistics.storage_round_trips {
            0 => SLOW_CACHED_QUERY_DURATION,
            _ => SLOW_COLD_QUERY_DURATION,
        };
        if duration <= threshold || !self.reserve_entry(now) {
            return;
        }
        tracing::warn!(
            target: "slow_query",
            request_id = scope.parts.headers.get(REQUEST_ID_HEADER).and_then(|id| id.to_str().ok()),
            namespace = %name,
            key_name = scope.get_grant().ok().map(|grant| grant.key_name.as_str()),
            kind = shape.kind,
            is_filtered = shape.is_filtered,
            duration_ms = duration.as_millis() as u64,
            cache_temperature = get_cache_temperature(statistics),
            storage_round_trips = statistics.storage_round_trips,
            storage_requests = statistics.storage_requests,
            storage_bytes = statistics.storage_bytes,
            "slow query",
        );
    }

    fn reserve_entry(&self, now: Instant) -> bool {
        let mut next_entry_at = self.next_entry_at.lock();
        let is_due = now >= *next_entry_at;
        if is_due {
            *next_entry_at = now + SLOW_QUERY_LOG_INTERVAL;
        }
        is_due
    }
}
