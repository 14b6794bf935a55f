//! Where the time of queries went, by their latency, from the responses' `performance`.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::corpus::Corpus;
use crate::history::QueryRecord;

/// The width of a bucket of latencies.
const BUCKET_MS: f64 = 5.0;

/// Sums over queries, by the name of the quantity.
type Sums = BTreeMap<&'static str, f64>;

/// Sums by the lower bound of a bucket, in ms. The reports of shards add up.
#[derive(Serialize)]
pub(super) struct TimeReport(BTreeMap<u64, Sums>);

impl TimeReport {
    /// Summarizes the answered ones of `queries`.
    pub(super) fn new(corpus: &Corpus, queries: &[&QueryRecord]) -> Self {
        let mut buckets = BTreeMap::<u64, Sums>::new();
        for query in queries {
            let Ok(answer) = &query.outcome else { continue };
            let (latency_ms, performance) = (query.get_latency_ms(), answer.performance);
            let (server_ms, times) = (performance.server_total_ms as f64, performance.times);
            let bound = (latency_ms / BUCKET_MS).floor() * BUCKET_MS;
            let sums = buckets.entry(bound as u64).or_default();
            for (name, value) in [
                ("count", 1.0),
                ("latency_ms", latency_ms),
                ("outside_answering_node_ms", latency_ms - server_ms),
                ("head_wait_ms", times.head_wait_us as f64 / 1e3),
                ("storage_wait_ms", times.storage_wait_us as f64 / 1e3),
                ("disk_wait_ms", times.disk_wait_us as f64 / 1e3),
                ("queue_wait_ms", times.queue_wait_us as f64 / 1e3),
                ("compute_ms", times.compute_us as f64 / 1e3),
                ("round_trips", performance.storage_round_trips as f64),
                ("requests", performance.storage_requests as f64),
                ("megabytes", performance.storage_bytes as f64 / 1e6),
                ("rows", corpus.get_row_counts()[query.namespace_index].into()),
            ] {
                *sums.entry(name).or_default() += value;
            }
        }
        Self(buckets)
    }

    /// Prints the means of the typical and of the slowest queries.
    pub(super) fn print_summary(&self, label: &str) {
        for (name, quantiles) in [("middle 10%", 0.45..0.55), ("slowest 1%", 0.99..1.0)] {
            let means = self.compute_means(quantiles).into_iter();
            let fields = means.map(|(name, mean)| format!("{name} {mean:.1}"));
            println!("  {label}, {name}: {}", Vec::from_iter(fields).join(", "));
        }
    }

    /// Returns the means of the queries between two quantiles of the latency.
    fn compute_means(&self, quantiles: Range<f64>) -> Sums {
        let total_count: f64 = self.0.values().map(|sums| sums["count"]).sum();
        let ranks = quantiles.start * total_count..quantiles.end * total_count;
        let (mut means, mut rank) = (Sums::new(), 0.0);
        for sums in self.0.values() {
            let count = sums["count"];
            let overlap = (ranks.end.min(rank + count) - ranks.start.max(rank)).max(0.0);
            for (name, sum) in sums.iter().filter(|(name, _)| **name != "count") {
                *means.entry(name).or_default() +=
                    sum / count * overlap / (ranks.end - ranks.start);
            }
            rank += count;
        }
        means
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn means_weigh_the_part_of_each_bucket_between_the_quantiles() {
        let create_sums = |count, sum| Sums::from([("count", count), ("latency_ms", sum)]);
        let buckets = [(0, create_sums(3.0, 6.0)), (100, create_sums(1.0, 102.0))];
        let report = TimeReport(buckets.into());
        assert_eq!(report.compute_means(0.0..0.5), [("latency_ms", 2.0)].into());
        assert_eq!(report.compute_means(0.5..1.0), [("latency_ms", 52.0)].into());
    }
}
