//! Explains a window of the mix from the store's log: what its requests were for, and why its
//! slowest 1% of queries were slow.
//!
//! A query's reads are the foreground reads of its namespace during its latency. Those include the
//! reads of parallel queries, which it may have shared.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use coldtier_simstore::LogEntry;
use coldtier_storage::keys::{HEAD_NAME, parse_member_key, parse_object_key};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::cold::breakdown::Breakdown;
use crate::corpus::Corpus;
use crate::driver::Driver;
use crate::history::QueryRecord;
use crate::statistics::compute_mean;
use crate::summary::{
    QuerySummary, summarize_by_class, summarize_by_round_trips, summarize_by_size,
};

#[derive(Serialize)]
pub(super) struct TailReport {
    /// The store's requests by purpose, divided by the number of queries.
    per_query: BTreeMap<&'static str, Traffic>,
    first_queries: Tail,
    later_queries: Tail,
}

#[derive(Default, Serialize)]
struct Traffic {
    requests: f64,
    megabytes: f64,
}

/// The slowest 1% of the answered queries of a group. Figures without a key are means.
#[derive(Serialize)]
struct Tail {
    count: usize,
    count_by_class: BTreeMap<String, usize>,
    count_by_size: BTreeMap<u64, usize>,
    count_by_round_trips: BTreeMap<u64, usize>,
    own: Traffic,
    /// What the same nodes received meanwhile for other foreground requests, and for bulk reads.
    other_foreground_megabytes: f64,
    bulk_megabytes: f64,
    breakdown: Breakdown,
}

/// The store's log, and the position of the driver's clock in it.
struct Log<'a> {
    entries: &'a [LogEntry],
    foreground_reads: FxHashMap<&'a str, Vec<&'a LogEntry>>,
    epoch: Duration,
}

impl TailReport {
    /// `entries` cover `window`, in which `groups` are the first and the later queries.
    pub(super) fn new(
        driver: &Driver,
        entries: &[LogEntry],
        window: &Range<Duration>,
        groups: [&[&QueryRecord]; 2],
    ) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let epoch = now.saturating_sub(driver.get_time());
        let mut log = Log { entries, foreground_reads: FxHashMap::default(), epoch };
        let (micros, query_count) = (log.convert_times(window), groups.concat().len() as f64);
        let mut per_query = BTreeMap::<_, Traffic>::new();
        for entry in entries {
            if let Some((namespace, _)) = parse_key(entry).filter(|_| is_foreground_read(entry)) {
                log.foreground_reads.entry(namespace).or_default().push(entry);
            }
            if micros.contains(&entry.start_micros) {
                let traffic = per_query.entry(get_purpose(entry)).or_default();
                traffic.requests += 1.0 / query_count;
                traffic.megabytes +=
                    (entry.request_bytes + entry.response_bytes) as f64 / 1e6 / query_count;
            }
        }
        let [first_queries, later_queries] =
            groups.map(|queries| Tail::new(&driver.corpus, &log, queries));
        Self { per_query, first_queries, later_queries }
    }

    pub(super) fn print_summary(&self) {
        for (purpose, traffic) in &self.per_query {
            println!("  per query, {purpose}: {traffic}");
        }
        print!("  slowest 1% of first queries{}", self.first_queries);
        print!("  slowest 1% of later queries{}", self.later_queries);
    }
}

impl Tail {
    fn new(corpus: &Corpus, log: &Log, queries: &[&QueryRecord]) -> Self {
        let mut queries = queries.to_vec();
        queries.retain(|query| query.outcome.is_ok());
        queries.sort_unstable_by(|a, b| b.get_latency_ms().total_cmp(&a.get_latency_ms()));
        queries.truncate(queries.len().div_ceil(100));
        let cost = QuerySummary::new(&queries).reported_cost;
        let (mut breakdowns, mut foreground, mut bulk) = (Vec::new(), Vec::new(), Vec::new());
        for query in &queries {
            let micros = log.convert_times(&(query.timing.sent..query.timing.finished));
            let reads = log.list_reads(&corpus.get_name(query.namespace_index), &micros);
            let latency = query.timing.finished.saturating_sub(query.timing.scheduled);
            breakdowns.push(Breakdown::new(&reads, latency));
            let own_bytes = query.outcome.as_ref().map_or(0, |a| a.performance.storage_bytes);
            let count_bytes = |is_foreground| log.count_bytes(&reads, &micros, is_foreground);
            foreground.push((count_bytes(true) - own_bytes as f64).max(0.0) / 1e6);
            bulk.push(count_bytes(false) / 1e6);
        }
        Self {
            count: queries.len(),
            count_by_class: count_groups(summarize_by_class(&queries)),
            count_by_size: count_groups(summarize_by_size(&queries, corpus.get_row_counts())),
            count_by_round_trips: count_groups(summarize_by_round_trips(&queries)),
            own: Traffic { requests: cost.mean_requests, megabytes: cost.mean_megabytes },
            other_foreground_megabytes: compute_mean(foreground),
            bulk_megabytes: compute_mean(bulk),
            breakdown: Breakdown::compute_mean(&breakdowns),
        }
    }
}

impl Log<'_> {
    fn convert_times(&self, times: &Range<Duration>) -> Range<u64> {
        let convert = |time: Duration| (self.epoch + time).as_micros() as u64;
        convert(times.start)..convert(times.end)
    }

    /// Returns the foreground reads of `namespace` that lie within `micros`.
    fn list_reads(&self, namespace: &str, micros: &Range<u64>) -> Vec<&LogEntry> {
        let reads = self.foreground_reads.get(namespace).into_iter().flatten().copied();
        reads.filter(|r| micros.start <= r.start_micros && r.end_micros <= micros.end).collect()
    }

    /// Returns the bytes of one class that the senders of `reads` received within `micros`. A read
    /// that is partly outside counts in proportion.
    fn count_bytes(&self, reads: &[&LogEntry], micros: &Range<u64>, is_foreground: bool) -> f64 {
        let count_overlap = |entry: &LogEntry| {
            let (start, end) = (entry.start_micros, entry.end_micros);
            let overlap = end.min(micros.end).saturating_sub(start.max(micros.start));
            let is_counted = overlap > 0
                && is_foreground_read(entry) == is_foreground
                && reads.iter().any(|read| read.access_key_id == entry.access_key_id);
            is_counted.then(|| entry.response_bytes as f64 * overlap as f64 / (end - start) as f64)
        };
        self.entries.iter().filter_map(count_overlap).sum()
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.2} requests, {:.2} MB", self.requests, self.megabytes)
    }
}

impl fmt::Display for Tail {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, " ({}): {}", self.count, self.breakdown)?;
        writeln!(
            formatter,
            "    each read {}, beside {:.1} MB of other foreground reads and {:.1} MB of bulk reads",
            self.own, self.other_foreground_megabytes, self.bulk_megabytes
        )?;
        writeln!(
            formatter,
            "    by rows {:?}, by round trips {:?}, by class {:?}",
            self.count_by_size, self.count_by_round_trips, self.count_by_class
        )
    }
}

fn count_groups<K: Ord>(groups: BTreeMap<K, QuerySummary>) -> BTreeMap<K, usize> {
    groups.into_iter().map(|(key, summary)| (key, summary.latency.count)).collect()
}

/// Returns the namespace and the name of the object of `entry`.
fn parse_key(entry: &LogEntry) -> Option<(&str, &str)> {
    parse_object_key(&entry.key).or_else(|| parse_object_key(parse_member_key(&entry.key)?.0))
}

fn is_foreground_read(entry: &LogEntry) -> bool {
    entry.priority.as_deref() == Some("query")
}

fn get_purpose(entry: &LogEntry) -> &'static str {
    match (parse_key(entry), entry.operation.is_read()) {
        _ if entry.status == Some(503) => "throttled",
        (None, _) => "leases and other objects",
        (Some((_, HEAD_NAME)), true) => "head reads",
        (Some((_, HEAD_NAME)), false) => "head writes",
        (Some(_), true) if is_foreground_read(entry) => "foreground segment reads",
        (Some(_), true) => "bulk segment reads",
        (Some(_), false) => "segment writes",
    }
}
