//! The table of latencies that each workload prints.

use std::fmt::Display;

use crate::summary::{Latency, QuerySummary, ReadCost, WriteSummary};

/// Prints the column titles.
pub(crate) fn print_header() {
    println!(
        "{:26} {:>7} {:>6} {:>8} {:>8} {:>8} {:>8} {:>6} {:>9} {:>6} {:>7}",
        "",
        "count",
        "failed",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms",
        "recall",
        "max trips",
        "GETs",
        "MB"
    );
}

/// Prints a row of queries with the storage work that their responses state.
pub(crate) fn print_queries(label: impl Display, summary: &QuerySummary) {
    print_queries_with_cost(label, summary, &summary.reported_cost);
}

/// Prints a row of queries, unless there are none.
pub(crate) fn print_queries_with_cost(
    label: impl Display,
    summary: &QuerySummary,
    cost: &ReadCost,
) {
    if summary.latency.count > 0 {
        let ReadCost { max_round_trips, mean_requests, mean_megabytes, .. } = cost;
        println!(
            "{} {:>6.3} {max_round_trips:>9} {mean_requests:>6.1} {mean_megabytes:>7.2}",
            format_latency(label, &summary.latency),
            summary.recall
        );
    }
}

/// Prints a row for each kind of write that occurred.
pub(crate) fn print_writes(prefix: &str, summary: &WriteSummary) {
    let rows = [("file saves", &summary.file_saves), ("branch switches", &summary.branch_switches)];
    for (label, latency) in rows.iter().filter(|(_, latency)| latency.count > 0) {
        println!("{}", format_latency(format_args!("{prefix}{label}"), latency));
    }
}

fn format_latency(label: impl Display, latency: &Latency) -> String {
    let Latency { count, failure_count, p50_ms, p99_ms, p999_ms, max_ms, .. } = latency;
    let label = label.to_string();
    format!(
        "{label:26} {count:>7} {failure_count:>6} {p50_ms:>8.1} {p99_ms:>8.1} {p999_ms:>8.1} {max_ms:>8.1}"
    )
}
