//! Statistics over recorded requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::client::Performance;
use crate::driver::FILE_SAVE_ROWS_MAX;
use crate::history::{QueryRecord, WriteOutcome, WriteRecord};
use crate::statistics::compute_mean;

/// A histogram's resolution is 0.1 ms up to this latency, and 1 ms above it.
const FINE_LATENCY_MAX_MS: f64 = 100.0;
const ERROR_EXAMPLE_COUNT: usize = 10;

/// Nearest-rank percentiles in milliseconds. A failed request is infinitely slow, and a
/// percentile of no requests is NaN; JSON has `null` for both.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the field names describe the statistics")]
pub struct Latency {
    pub count: usize,
    pub failure_count: usize,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The successful requests by latency, rounded up, in units of 0.1 ms. Shards' histograms add up.
    pub histogram: BTreeMap<u32, usize>,
}

impl Latency {
    /// Summarizes `latencies_ms`.
    pub fn new(latencies_ms: impl IntoIterator<Item = f64>) -> Self {
        let mut sorted: Vec<_> = latencies_ms.into_iter().collect();
        sorted.sort_unstable_by(f64::total_cmp);
        let get_percentile = |per_mille: usize| {
            let rank = (sorted.len() * per_mille).div_ceil(1000);
            rank.checked_sub(1).map_or(f64::NAN, |index| sorted[index])
        };
        let mut histogram = BTreeMap::new();
        for latency in sorted.iter().filter(|latency| latency.is_finite()) {
            let latency = if *latency > FINE_LATENCY_MAX_MS { latency.ceil() } else { *latency };
            *histogram.entry((latency * 10.0).ceil() as u32).or_default() += 1;
        }
        Self {
            count: sorted.len(),
            failure_count: sorted.len() - sorted.partition_point(|latency| latency.is_finite()),
            p50_ms: get_percentile(500),
            p90_ms: get_percentile(900),
            p99_ms: get_percentile(990),
            p999_ms: get_percentile(999),
            max_ms: get_percentile(1000),
            histogram,
        }
    }
}

/// Summarizes the time by which the load generator sent `queries` late.
pub fn summarize_send_delays(queries: &[&QueryRecord]) -> Latency {
    let delays =
        queries.iter().map(|query| query.timing.sent.saturating_sub(query.timing.scheduled));
    Latency::new(delays.map(|delay| delay.as_secs_f64() * 1e3))
}

/// Summarizes each whole second of `window`, from the scheduled time and latency of each request.
pub fn summarize_seconds(
    requests: impl IntoIterator<Item = (Duration, f64)>,
    window: &Range<Duration>,
) -> Vec<Latency> {
    let mut seconds = vec![Vec::new(); (window.end - window.start).as_secs() as usize];
    for (scheduled, latency_ms) in requests {
        let index = scheduled.checked_sub(window.start).map(|offset| offset.as_secs() as usize);
        if let Some(second) = index.and_then(|index| seconds.get_mut(index)) {
            second.push(latency_ms);
        }
    }
    seconds.into_iter().map(Latency::new).collect()
}

/// The storage work of a set of queries.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the field names describe the statistics")]
pub struct ReadCost {
    pub mean_round_trips: f64,
    pub max_round_trips: u64,
    pub mean_requests: f64,
    pub mean_megabytes: f64,
}

impl ReadCost {
    /// Summarizes the counts of each query.
    pub fn new(counts: &[Performance]) -> Self {
        Self {
            mean_round_trips: compute_mean(counts.iter().map(|c| c.storage_round_trips as f64)),
            max_round_trips: counts.iter().map(|c| c.storage_round_trips).max().unwrap_or(0),
            mean_requests: compute_mean(counts.iter().map(|c| c.storage_requests as f64)),
            mean_megabytes: compute_mean(counts.iter().map(|c| c.storage_bytes as f64 / 1e6)),
        }
    }
}

/// Statistics of a set of queries.
#[derive(Clone, Debug, Serialize)]
pub struct QuerySummary {
    /// From the scheduled time to the end of the response.
    #[serde(flatten)]
    pub latency: Latency,
    /// The mean recall of the samples.
    pub recall: f64,
    /// The queries whose rows the oracle confirmed.
    pub sample_count: usize,
    /// The queries answered without a storage request.
    pub cache_hit_count: usize,
    /// As the responses state it.
    pub reported_cost: ReadCost,
}

impl QuerySummary {
    /// Summarizes `queries`, after the history has been checked.
    pub fn new(queries: &[&QueryRecord]) -> Self {
        let answers = queries.iter().filter_map(|query| query.outcome.as_ref().ok());
        let recalls = answers.clone().filter_map(|answer| answer.recall);
        Self {
            latency: Latency::new(queries.iter().map(|query| query.get_latency_ms())),
            sample_count: recalls.clone().count(),
            recall: compute_mean(recalls),
            cache_hit_count: queries.iter().filter(|query| query.is_cache_hit()).count(),
            reported_cost: ReadCost::new(&Vec::from_iter(answers.map(|answer| answer.performance))),
        }
    }
}

/// Summarizes the queries of each class.
pub fn summarize_by_class(queries: &[&QueryRecord]) -> BTreeMap<String, QuerySummary> {
    summarize_groups(queries, |query| query.class.to_string())
}

/// Summarizes the queries by the bound on their namespace's rows: 100, 300, 1,000, 3,000 and so on.
pub fn summarize_by_size(
    queries: &[&QueryRecord],
    row_counts: &[u32],
) -> BTreeMap<u64, QuerySummary> {
    summarize_groups(queries, |query| {
        let row_count = u64::from(row_counts[query.namespace_index].max(100));
        let power = 10u64.pow((row_count - 1).ilog10());
        if row_count <= 3 * power { 3 * power } else { 10 * power }
    })
}

/// Summarizes the answered queries by the storage round trips that their responses state.
pub fn summarize_by_round_trips(queries: &[&QueryRecord]) -> BTreeMap<u64, QuerySummary> {
    let groups = summarize_groups(queries, |query| {
        Some(query.outcome.as_ref().ok()?.performance.storage_round_trips)
    });
    groups.into_iter().filter_map(|(count, summary)| Some((count?, summary))).collect()
}

fn summarize_groups<K: Ord>(
    queries: &[&QueryRecord],
    get_key: impl Fn(&QueryRecord) -> K,
) -> BTreeMap<K, QuerySummary> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    for &query in queries {
        groups.entry(get_key(query)).or_default().push(query);
    }
    groups.into_iter().map(|(key, group)| (key, QuerySummary::new(&group))).collect()
}

/// The latency of writes.
#[derive(Clone, Debug, Serialize)]
pub struct WriteSummary {
    /// Edits of up to 20 rows.
    pub file_saves: Latency,
    /// Larger edits.
    pub branch_switches: Latency,
}

impl WriteSummary {
    /// Summarizes `writes`.
    pub fn new(writes: &[&WriteRecord]) -> Self {
        let summarize = |is_file_save| {
            let writes =
                writes.iter().filter(|w| (w.rows.len() <= FILE_SAVE_ROWS_MAX) == is_file_save);
            Latency::new(writes.map(|write| write.get_latency_ms()))
        };
        Self { file_saves: summarize(true), branch_switches: summarize(false) }
    }
}

/// Returns the most frequent error texts and their counts.
pub fn count_errors<'a>(
    queries: impl IntoIterator<Item = &'a QueryRecord>,
    writes: impl IntoIterator<Item = &'a WriteRecord>,
) -> Vec<(String, usize)> {
    let query_errors = queries.into_iter().filter_map(|query| query.outcome.as_ref().err());
    let write_errors = writes.into_iter().filter_map(|write| match &write.outcome {
        WriteOutcome::Acknowledged(_) => None,
        WriteOutcome::Refused(error) | WriteOutcome::Unknown(error) => Some(error),
    });
    let mut counts = BTreeMap::<String, usize>::new();
    for error in query_errors.chain(write_errors) {
        *counts.entry(error.clone()).or_default() += 1;
    }
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    counts.truncate(ERROR_EXAMPLE_COUNT);
    counts
}
