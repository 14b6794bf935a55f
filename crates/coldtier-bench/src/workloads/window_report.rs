//! The report on a period of the mix, with first and later queries apart.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::Serialize;

use super::Headline;
use super::time_report::TimeReport;
use super::time_series::{Interval, NodeUsage, UsageSeries};
use crate::client::Performance;
use crate::corpus::Corpus;
use crate::history::{History, QueryRecord, select_first_queries};
use crate::stores::StoreUsage;
use crate::summary::{
    Latency, QuerySummary, WriteSummary, count_errors, summarize_by_class,
    summarize_by_round_trips, summarize_by_size, summarize_send_delays,
};
use crate::table;
use crate::traffic::Traffic;

/// The time that the admin call may take to reach every node. A cache hit within it is assumed to
/// precede the loss, and so is not a first query.
const DROP_SKEW: Duration = Duration::from_secs(1);
/// The start of a window, which is also reported separately.
const INITIAL_DURATION: Duration = Duration::from_secs(5);
const SLOWEST_QUERY_COUNT: usize = 40;
const PRINTED_SLOWEST_QUERY_COUNT: usize = 5;

/// The latest event that emptied the caches.
#[derive(Clone, Copy)]
pub(super) enum CacheLoss {
    /// The set-up of the run, which then prefetched the active namespaces.
    Setup,
    /// An admin call at this time.
    Drop(Duration),
    /// A restart of all nodes, which were ready at this time.
    Restart(Duration),
}

impl CacheLoss {
    /// Returns the first and the later queries in `window`.
    pub(super) fn split_queries<'a>(
        self,
        traffic: &Traffic,
        history: &'a History,
        window: &Range<Duration>,
    ) -> [Vec<&'a QueryRecord>; 2] {
        let first_queries = self.select_first_queries(traffic, history, window);
        let first_addresses: FxHashSet<_> =
            first_queries.iter().copied().map(std::ptr::from_ref).collect();
        let mut later_queries = history.get_queries(window);
        later_queries.retain(|&query| !first_addresses.contains(&std::ptr::from_ref(query)));
        [first_queries, later_queries]
    }

    /// Returns the queries in `window` that are their namespace's first request since the loss.
    pub(super) fn select_first_queries<'a>(
        self,
        traffic: &Traffic,
        history: &'a History,
        window: &Range<Duration>,
    ) -> Vec<&'a QueryRecord> {
        let since_loss = match self {
            Self::Setup => Duration::ZERO..window.end,
            Self::Drop(time) | Self::Restart(time) => time..window.end,
        };
        let mut queries = history.get_queries(&since_loss);
        queries.retain(|query| match self {
            Self::Setup => !traffic.is_prefetched(query.namespace_index),
            Self::Drop(time) => !query.is_cache_hit() || query.timing.sent >= time + DROP_SKEW,
            Self::Restart(_) => true,
        });
        let mut first_queries = select_first_queries(queries, &history.get_writes(&since_loss));
        first_queries.retain(|query| window.contains(&query.timing.scheduled));
        first_queries
    }
}

#[derive(Serialize)]
pub(super) struct WindowReport {
    pub queries: QuerySummary,
    pub first_queries: QueryGroup,
    /// All queries but the first ones.
    pub later_queries: QueryGroup,
    writes: WriteSummary,
    send_delay: Latency,
    errors: Vec<(String, usize)>,
    /// Of the whole cluster, whatever the shard.
    store_usage: Option<StoreUsage>,
    node_usage: Option<NodeUsage>,
    /// Absent in a sharded run, where only the merged report has the query count.
    per_query: Option<QueryCost>,
    /// Indexes into `--store-url` and `--url` of the processes that missed a reading.
    unresponsive_stores: BTreeSet<usize>,
    unresponsive_nodes: BTreeSet<usize>,
    pub time_series: Vec<Interval>,
}

#[derive(Serialize)]
pub(super) struct QueryGroup {
    #[serde(flatten)]
    pub all: QuerySummary,
    initial_5_seconds: QuerySummary,
    by_class: BTreeMap<String, QuerySummary>,
    by_size: BTreeMap<u64, QuerySummary>,
    by_round_trips: BTreeMap<u64, QuerySummary>,
    time_by_latency: TimeReport,
    slowest: Vec<SlowQuery>,
}

/// An answered query.
#[derive(Serialize)]
struct SlowQuery {
    latency_ms: f64,
    /// When it was scheduled, after the start of the window.
    second: f64,
    class: String,
    namespace: String,
    row_count: u32,
    /// The node that was asked, which need not be the owner.
    node_index: usize,
    #[serde(flatten)]
    performance: Performance,
}

/// Everything that the cluster used, divided by the number of queries.
#[derive(Serialize)]
struct QueryCost {
    node_cpu_ms: f64,
    store_requests: f64,
    store_megabytes: f64,
}

impl WindowReport {
    /// Summarizes the window of `series`.
    pub(super) fn new(
        traffic: &Traffic,
        history: &History,
        series: &UsageSeries,
        loss: CacheLoss,
    ) -> Self {
        let (corpus, window) = (&*traffic.driver.corpus, &series.window);
        let (queries, writes) = (history.get_queries(window), history.get_writes(window));
        let [first_queries, later_queries] = loss.split_queries(traffic, history, window);
        let (store_usage, node_usage) = (series.sum_store_usage(), series.sum_node_usage());
        let divide_total = |total: Option<f64>| total.unwrap_or(f64::NAN) / queries.len() as f64;
        let per_query = (corpus.get_arguments().shard.count == 1).then(|| QueryCost {
            node_cpu_ms: divide_total(node_usage.map(|usage| usage.cpu_seconds * 1e3)),
            store_requests: divide_total(
                store_usage.map(|u| (u.read_count + u.write_count) as f64),
            ),
            store_megabytes: divide_total(
                store_usage.map(|u| (u.read_bytes + u.written_bytes) as f64 / 1e6),
            ),
        });
        Self {
            queries: QuerySummary::new(&queries),
            first_queries: QueryGroup::new(corpus, &first_queries, window.start),
            later_queries: QueryGroup::new(corpus, &later_queries, window.start),
            writes: WriteSummary::new(&writes),
            send_delay: summarize_send_delays(&queries),
            errors: count_errors(queries, writes),
            store_usage,
            node_usage,
            per_query,
            unresponsive_stores: series.stores.unresponsive_indexes.clone(),
            unresponsive_nodes: series.nodes.unresponsive_indexes.clone(),
            time_series: series.build_intervals(history, &first_queries, window.start),
        }
    }

    /// Returns the worse p99 of the first and of the later queries.
    pub(super) fn get_headline(&self) -> Headline {
        let value =
            self.first_queries.all.latency.p99_ms.max(self.later_queries.all.latency.p99_ms);
        Headline { name: "worse p99 of first and later queries", value, unit: "ms" }
    }

    /// Prints the rows of all, first and later queries and of the writes, and the resources used.
    pub(super) fn print_summary(&self, label: &str) {
        table::print_queries(label, &self.queries);
        for (name, group) in self.list_groups() {
            table::print_queries(format_args!("  {name} queries"), &group.all);
            table::print_queries("    in the initial 5 s", &group.initial_5_seconds);
        }
        table::print_writes("  ", &self.writes);
        for (name, group) in self.list_groups() {
            group.time_by_latency.print_summary(&format!("{name} queries"));
        }
        if let Some(QueryCost { node_cpu_ms, store_requests, store_megabytes }) = self.per_query {
            println!(
                "  per query: {node_cpu_ms:.2} ms of node CPU, {store_requests:.2} store requests, \
                 {store_megabytes:.2} MB"
            );
        }
        if let Some((store, nodes)) = self.store_usage.zip(self.node_usage) {
            println!(
                "  store: {} reads, {} throttled, ${:.4}; peak node memory {:.0} MiB; send delay p99 {:.1} ms",
                store.read_count,
                store.throttled_count,
                store.cost_dollars,
                nodes.resident_bytes_max / f64::from(1 << 20),
                self.send_delay.p99_ms
            );
        }
        for (kind, indexes) in
            [("stores", &self.unresponsive_stores), ("nodes", &self.unresponsive_nodes)]
        {
            if !indexes.is_empty() {
                println!("  warning: {kind} {indexes:?} missed a reading of their counters");
            }
        }
    }

    /// Prints the first and the later queries by class, size and round trips, and the slowest ones.
    pub(super) fn print_details(&self) {
        for (name, group) in self.list_groups() {
            for (class, summary) in &group.by_class {
                table::print_queries(format_args!("{name}, {class}"), summary);
            }
            for (row_count, summary) in &group.by_size {
                table::print_queries(format_args!("{name}, to {row_count} rows"), summary);
            }
            for (count, summary) in &group.by_round_trips {
                table::print_queries(format_args!("{name}, {count} round trips"), summary);
            }
            for query in group.slowest.iter().take(PRINTED_SLOWEST_QUERY_COUNT) {
                let SlowQuery { latency_ms, second, class, row_count, performance, .. } = query;
                println!(
                    "  slowest {name}: {latency_ms:.0} ms at {second:.1} s, {class}, {row_count} rows, \
                     {} round trips, {} GETs, {:.2} MB",
                    performance.storage_round_trips,
                    performance.storage_requests,
                    performance.storage_bytes as f64 / 1e6
                );
            }
        }
    }

    fn list_groups(&self) -> [(&'static str, &QueryGroup); 2] {
        [("first", &self.first_queries), ("later", &self.later_queries)]
    }
}

impl QueryGroup {
    fn new(corpus: &Corpus, queries: &[&QueryRecord], start: Duration) -> Self {
        let mut initial_queries = queries.to_vec();
        initial_queries.retain(|query| query.timing.scheduled < start + INITIAL_DURATION);
        let mut by_latency = queries.to_vec();
        by_latency.sort_unstable_by(|a, b| b.get_latency_ms().total_cmp(&a.get_latency_ms()));
        let describe_query = |query: &QueryRecord| {
            Some(SlowQuery {
                performance: query.outcome.as_ref().ok()?.performance,
                latency_ms: query.get_latency_ms(),
                second: (query.timing.scheduled - start).as_secs_f64(),
                class: query.class.to_string(),
                namespace: corpus.get_name(query.namespace_index),
                row_count: corpus.get_row_counts()[query.namespace_index],
                node_index: query.node_index,
            })
        };
        Self {
            all: QuerySummary::new(queries),
            initial_5_seconds: QuerySummary::new(&initial_queries),
            by_class: summarize_by_class(queries),
            by_size: summarize_by_size(queries, corpus.get_row_counts()),
            by_round_trips: summarize_by_round_trips(queries),
            time_by_latency: TimeReport::new(corpus, queries),
            slowest: by_latency
                .into_iter()
                .filter_map(describe_query)
                .take(SLOWEST_QUERY_COUNT)
                .collect(),
        }
    }
}
