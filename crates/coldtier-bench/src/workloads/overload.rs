//! The `overload` workload: multiples of the cluster's capacity, from clients that retry.
//!
//! Measures the capacity, in a closed loop for `--warmup`, unless `--rate` gives it. Then it sends
//! the traffic of `steady` at half of the capacity for `--warmup`, as the baseline. For each of
//! `--factors` (2, 4 and 8) it offers that multiple of the capacity for `--duration`, and half of
//! it for `--recovery` (20 s). Requests are retried as the SDKs do: up to 4 times, after
//! `Retry-After` or a backoff from 0.25 s, subject to `x-should-retry`.
//!
//! The first measurement precedes most merges, so it can exceed the sustainable rate. The run ends
//! with a second one, the *final capacity*, which is only reported. Pass `--rate` with a high
//! `--write-ratio`, since the closed loop does not wait for writes, and `--connections 128` for
//! cold queries.
//!
//! | Figure | Meaning |
//! |---|---|
//! | Goodput | Answers per second whose attempt took at most 2 s. The headline is the lowest, as a share of the capacity. |
//! | % of final | The goodput as a share of the final capacity. A failure to recover inflates it, so no target uses it. |
//! | Refusals | The attempts that got 429 or 503, with their own latency. |
//! | Recovery | The seconds until 5 consecutive normal ones. In a normal second no query or file save fails, and 90% of each take at most twice the baseline's p99, or 50 ms. |
//! | Peak memory | The highest resident size of a node, read every second. |
//!
//! The load generator needs several times the cores of the nodes, so pass `--cores-per-node`, and
//! check that the send delay is small. `scripts/plot_overload.py` plots one or more reports.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use futures::future::join_all;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde_json::json;

use super::steady::EXPECTED_QUERY_RATE_PER_CONNECTION;
use super::time_series::UsageSeries;
use super::{CommonArgs, Headline, Measurement, Run};
use crate::arguments::parse_positive;
use crate::history::{History, QueryRecord, Timing};
use crate::summary::{Latency, WriteSummary};
use crate::traffic::{Traffic, TrafficArgs};

const SECOND: Duration = Duration::from_secs(1);
/// The share of the capacity that is offered before and after an overload.
const BASE_LOAD_FACTOR: f64 = 0.5;
/// An answer counts as goodput if its attempt took at most this long.
const GOODPUT_LATENCY_MAX: Duration = Duration::from_secs(2);
/// The cluster has recovered at the start of this many consecutive normal seconds.
const NORMAL_SECOND_COUNT: usize = 5;
/// A latency is normal up to this multiple of the baseline's p99, and always up to the warm bound.
const NORMAL_LATENCY_FACTOR: f64 = 2.0;
const WARM_LATENCY_MAX_MS: f64 = 50.0;

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct OverloadArgs {
    /// Multiples of the capacity to offer, each for --duration.
    #[arg(long, value_delimiter = ',', default_value = "2,4,8", value_parser = parse_positive)]
    factors: Vec<f64>,
    /// Length of the traffic at half of the capacity after each overload.
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    recovery: Duration,
    /// Queries in flight for each node while the capacity is measured. --rate replaces that.
    #[arg(long, default_value_t = 32, conflicts_with = "rate")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

/// The requests of a period. Rates are per second.
#[derive(Serialize)]
struct LoadReport {
    /// The queries that were scheduled, without their retries.
    offered_rate: f64,
    /// The answers that arrived within [`GOODPUT_LATENCY_MAX`].
    goodput: f64,
    acknowledged_write_rate: f64,
    /// Includes the retries.
    queries: Latency,
    writes: WriteSummary,
    /// The attempts of queries and writes that got 429 or 503.
    refusals: Latency,
    /// The attempts that failed in another way.
    other_failure_count: usize,
    send_delay_p99_ms: f64,
}

#[derive(Serialize)]
struct OverloadReport {
    factor: f64,
    #[serde(flatten)]
    load: LoadReport,
    goodput_percent: f64,
    /// The goodput in percent of the capacity at the end of the run.
    final_goodput_percent: f64,
    /// Absent if the cluster did not recover within `--recovery`.
    recovery_seconds: Option<usize>,
    /// Of any node, in the overload or its recovery.
    resident_bytes_max: f64,
    /// Each second of the overload and of its recovery.
    time_series: Vec<LoadReport>,
}

pub(super) async fn measure_overload(
    run: &mut Run,
    arguments: &OverloadArgs,
) -> Result<Measurement> {
    let OverloadArgs { factors, recovery, common, traffic: traffic_arguments, .. } = arguments;
    let TrafficArgs { rate, warmup, duration, .. } = *traffic_arguments;
    ensure!(common.corpus.shard.count == 1, "--shard does not apply to the overload workload");
    ensure!(warmup.min(duration) >= SECOND, "--warmup and --duration must be at least 1s");
    run.prepare_corpus(common).await?;
    let closed_loop = run.prepare_traffic(traffic_arguments).await?;
    let capacity = match rate {
        Some(rate) => rate,
        None => measure_capacity(run, &closed_loop, arguments).await?,
    };
    println!("capacity: {capacity:.0} queries/s");

    let scaled_arguments = TrafficArgs { rate: Some(capacity), ..traffic_arguments.clone() };
    let traffic = Traffic::new(Arc::clone(&run.driver), &scaled_arguments);
    run.driver.enable_sdk_retries();
    let start = run.driver.get_time();
    let (mut end, mut recordings) = (start + warmup, Vec::new());
    traffic.add_phase(start..end, BASE_LOAD_FACTOR);
    for &factor in factors {
        let overload = end..end + duration;
        end = overload.end + *recovery;
        traffic.add_phase(overload.clone(), factor);
        traffic.add_phase(overload.end..end, BASE_LOAD_FACTOR);
        recordings.push(UsageSeries::record_usage(run, overload.start..end));
    }
    let ((), series) = tokio::join!(traffic.run_open_loop(start..end), join_all(recordings));
    // Edits have now added segments and merges, which the first measurement lacked.
    let final_capacity = match rate {
        Some(rate) => rate,
        None => measure_capacity(run, &closed_loop, arguments).await?,
    };
    println!("final capacity: {final_capacity:.0} queries/s");
    run.check_answers().await;

    // The first half can still have the compactions that the capacity's measurement caused.
    let baseline = LoadReport::new(&run.history, &(start + warmup / 2..start + warmup));
    let report_overload = |(&factor, series): (&f64, &UsageSeries)| {
        let window = &series.window;
        let load = LoadReport::new(&run.history, &(window.start..window.start + duration));
        let starts = (0..(window.end - window.start).as_secs() as u32)
            .map(|index| window.start + SECOND * index);
        let time_series: Vec<_> =
            starts.map(|start| LoadReport::new(&run.history, &(start..start + SECOND))).collect();
        let recovery_seconds = time_series[duration.as_secs() as usize..]
            .windows(NORMAL_SECOND_COUNT)
            .position(|seconds| seconds.iter().all(|second| second.is_normal(&baseline)));
        OverloadReport {
            factor,
            goodput_percent: 100.0 * load.goodput / capacity,
            final_goodput_percent: 100.0 * load.goodput / final_capacity,
            load,
            recovery_seconds,
            resident_bytes_max: series
                .sum_node_usage()
                .map_or(f64::NAN, |usage| usage.resident_bytes_max),
            time_series,
        }
    };
    let reports: Vec<_> = factors.iter().zip(&series).map(report_overload).collect();
    print_table(&reports);
    let value = reports.iter().map(|report| report.goodput_percent).fold(f64::NAN, f64::min);
    Ok(Measurement {
        results: json!({
            "capacity": capacity,
            "final_capacity": final_capacity,
            "baseline": baseline,
            "overloads": reports,
        }),
        headline: Headline { name: "lowest goodput", value, unit: "% of the capacity" },
    })
}

/// Returns the goodput of a closed loop in the last three quarters of `--warmup`.
async fn measure_capacity(
    run: &mut Run,
    traffic: &Arc<Traffic>,
    arguments: &OverloadArgs,
) -> Result<f64> {
    let (start, warmup) = (run.driver.get_time(), arguments.traffic.warmup);
    let connection_count = usize::from(arguments.connections) * run.target.client.get_node_count();
    traffic
        .run_closed_loop(
            connection_count,
            connection_count as f64 * EXPECTED_QUERY_RATE_PER_CONNECTION,
            start + warmup,
        )
        .await;
    run.history.append_history(run.driver.take_history());
    let capacity = LoadReport::new(&run.history, &(start + warmup / 4..start + warmup)).goodput;
    ensure!(capacity > 0.0, "no query was answered within {GOODPUT_LATENCY_MAX:?}");
    Ok(capacity)
}

impl LoadReport {
    fn new(history: &History, window: &Range<Duration>) -> Self {
        let compute_rate = |count: usize| count as f64 / (window.end - window.start).as_secs_f64();
        let has_finished = |timing: Timing| window.contains(&timing.finished);
        let is_goodput = |query: &&QueryRecord| {
            has_finished(query.timing)
                && query.outcome.is_ok()
                && query.timing.get_attempt_latency() <= GOODPUT_LATENCY_MAX
        };
        let acknowledged = history
            .writes
            .iter()
            .filter(|write| has_finished(write.timing) && write.get_version().is_some());
        let failures =
            history.failed_attempts.iter().filter(|attempt| window.contains(&attempt.timing.sent));
        let refusals = failures.clone().filter(|attempt| matches!(attempt.status, Some(429 | 503)));
        let refusals = Latency::new(
            refusals.map(|attempt| attempt.timing.get_attempt_latency().as_secs_f64() * 1e3),
        );
        let queries = history.get_queries(window);
        let attempts = history.failed_attempts.iter().map(|attempt| attempt.timing);
        let send_delay = summarize_first_send_delays(
            &queries,
            attempts.filter(|timing| window.contains(&timing.scheduled)),
        );
        Self {
            offered_rate: compute_rate(queries.len()),
            goodput: compute_rate(history.queries.iter().filter(is_goodput).count()),
            acknowledged_write_rate: compute_rate(acknowledged.count()),
            queries: Latency::new(queries.iter().map(|query| query.get_latency_ms())),
            writes: WriteSummary::new(&history.get_writes(window)),
            other_failure_count: failures.count() - refusals.count,
            refusals,
            send_delay_p99_ms: send_delay.p99_ms,
        }
    }

    /// Reports whether no query or file save failed, and 90% of each had a normal latency.
    fn is_normal(&self, baseline: &Self) -> bool {
        let pairs = [
            (&self.queries, &baseline.queries),
            (&self.writes.file_saves, &baseline.writes.file_saves),
        ];
        pairs.iter().all(|(latency, baseline)| {
            let latency_max_ms = (NORMAL_LATENCY_FACTOR * baseline.p99_ms)
                .clamp(WARM_LATENCY_MAX_MS, GOODPUT_LATENCY_MAX.as_secs_f64() * 1e3);
            latency.count == 0 || (latency.failure_count == 0 && latency.p90_ms <= latency_max_ms)
        })
    }
}

/// The attempts of a query have its scheduled time, and only the earliest shows the generator's delay.
fn summarize_first_send_delays(
    queries: &[&QueryRecord],
    failed_attempts: impl Iterator<Item = Timing>,
) -> Latency {
    let mut send_times: FxHashMap<_, _> =
        queries.iter().map(|query| (query.timing.scheduled, query.timing.sent)).collect();
    for Timing { scheduled, sent, .. } in failed_attempts {
        send_times.entry(scheduled).and_modify(|time| *time = sent.min(*time));
    }
    let delays = send_times.into_iter().map(|(scheduled, sent)| sent.saturating_sub(scheduled));
    Latency::new(delays.map(|delay| delay.as_secs_f64() * 1e3))
}

fn print_table(reports: &[OverloadReport]) {
    println!(
        "factor offered/s goodput/s goodput % % of final writes/s refusals  p99 ms  max ms \
         other failures peak MiB recovery s send delay ms"
    );
    for report in reports {
        let OverloadReport { factor, load, goodput_percent, final_goodput_percent, .. } = report;
        let LoadReport { offered_rate, goodput, other_failure_count, send_delay_p99_ms, .. } = load;
        let Latency { count, p99_ms, max_ms, .. } = load.refusals;
        println!(
            "{factor:>6} {offered_rate:>9.0} {goodput:>9.0} {goodput_percent:>9.1} \
             {final_goodput_percent:>10.1} {:>8.1} {count:>8} \
             {p99_ms:>7.0} {max_ms:>7.0} {other_failure_count:>14} {:>8.0} {:>10} \
             {send_delay_p99_ms:>13.1}",
            load.acknowledged_write_rate,
            report.resident_bytes_max / f64::from(1 << 20),
            report.recovery_seconds.map_or("never".to_owned(), |seconds| seconds.to_string()),
        );
    }
}
