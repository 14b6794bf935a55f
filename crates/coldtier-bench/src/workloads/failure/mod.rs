//! The `failure` workload: the mix while a node is slow, or a node, a zone or a bucket is lost.
//!
//! Runs the traffic of `steady` on a local cluster. The last third of `--warmup` shows the balance of
//! the nodes' CPU time, and the bytes between zones. Each of `--failures` then lasts for `--duration`.
//! The next follows `--recovery` after every node has its share of the slots again. Like a load
//! balancer, the client avoids the nodes that fail `/readyz`.
//!
//! The figures cover the requests through the other nodes, to the namespaces of the other buckets:
//! for the first 5 s of a failure, for its rest, and for the recovery. The headline is the worst
//! p99 of the queries after those 5 s.

mod faults;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use coldtier_storage::keys::get_head_key;
use futures::future::try_join_all;
use serde::Serialize;
use serde_json::json;

use self::faults::{Failure, select_bucket};
use super::coordination::wait_for_start;
use super::{CommonArgs, Headline, Measurement, Run};
use crate::client::Client;
use crate::driver::{Driver, FILE_SAVE_ROWS_MAX};
use crate::history::WriteOutcome;
use crate::local_cluster::LocalCluster;
use crate::summary::{QuerySummary, WriteSummary, summarize_seconds};
use crate::table;
use crate::traffic::TrafficArgs;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const BALANCE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const BALANCE_TIMEOUT: Duration = Duration::from_secs(300);
/// Ends the traffic if the run hangs.
const TRAFFIC_DURATION_MAX: Duration = Duration::from_secs(3600);
/// The time in which the cluster must adapt to a failure.
const ADAPTATION_DURATION: Duration = Duration::from_secs(5);
/// A file save that takes longer has waited for a failover.
const DELAYED_SAVE_LATENCY: Duration = Duration::from_secs(1);
/// The objective for the p99.
const SLOW_QUERY_MS: f64 = 50.0;
/// The objective for the busiest node, as a multiple of the mean.
const IMBALANCE_MAX: f64 = 1.3;
/// AWS charges both the sender and the receiver $0.01 for a gigabyte between zones.
const DOLLARS_PER_CROSS_ZONE_BYTE: f64 = 0.02e-9;

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct FailureArgs {
    /// The failures, in order [default: all that the cluster's options allow].
    #[arg(long, value_enum, value_delimiter = ',')]
    failures: Vec<Failure>,
    /// Time from the end of the rebalancing after a failure to the next failure.
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    recovery: Duration,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

impl FailureArgs {
    /// Returns whether the peers must reach node 0 through a proxy.
    pub(super) fn needs_peer_proxy(&self) -> bool {
        self.failures.is_empty() || self.failures.contains(&Failure::PeerLink)
    }
}

/// The nodes' usage before the first failure.
struct Baseline {
    window: Range<Duration>,
    /// By node: its CPU seconds and its bytes between zones.
    usages: Vec<[f64; 2]>,
}

struct Incident {
    failure: Failure,
    window: Range<Duration>,
    recovered_at: Duration,
    /// The nodes that were not ready at some time during the failure.
    unready_count: usize,
}

pub(super) async fn measure_failures(
    run: &mut Run,
    arguments: &FailureArgs,
) -> Result<Measurement> {
    let target = &arguments.common.target;
    ensure!(target.count_nodes() >= 3, "failure needs at least 3 nodes");
    let mut failures = arguments.failures.clone();
    if failures.is_empty() {
        failures.extend(Failure::value_variants().iter().filter(|kind| kind.is_applicable(target)));
    }
    if let Some(failure) = failures.iter().find(|failure| !failure.is_applicable(target)) {
        anyhow::bail!("{failure:?} needs --cores-per-node, --zones or --buckets; see --help");
    }
    run.prepare_corpus(&arguments.common).await?;
    let traffic = run.prepare_traffic(&arguments.traffic).await?;
    let start = wait_for_start(run, &arguments.traffic).await?;
    let cluster = run.target.local_cluster.as_mut().context("failure needs a local cluster")?;
    let (driver, warmup) = (&run.driver, arguments.traffic.warmup);
    let run_failures = async {
        let baseline = measure_baseline(driver, start + warmup * 2 / 3..start + warmup).await?;
        let mut incidents = Vec::new();
        for failure in failures {
            incidents.push(run_incident(driver, cluster, failure, arguments).await?);
        }
        anyhow::Ok((baseline, incidents))
    };
    let run_failures_and_stop = async {
        let result = tokio::select! {
            result = run_failures => result,
            never = driver.client.monitor_readiness(HEALTH_CHECK_INTERVAL) => match never {},
        };
        traffic.stop();
        result
    };
    let ((), result) = tokio::join!(
        traffic.run_open_loop(start..start + TRAFFIC_DURATION_MAX),
        run_failures_and_stop
    );
    let (baseline, incidents) = result?;
    run.check_answers().await;

    table::print_header();
    let baseline = report_baseline(run, &baseline);
    let reports =
        Vec::from_iter(incidents.iter().map(|incident| report_incident(run, arguments, incident)));
    let value = reports.iter().map(|(p99_ms, _)| *p99_ms).fold(f64::NAN, f64::max);
    let reports = Vec::from_iter(reports.into_iter().map(|(_, report)| report));
    Ok(Measurement {
        results: json!({"baseline": baseline, "failures": reports}),
        headline: Headline { name: "worst query p99 from 5 s into a failure", value, unit: "ms" },
    })
}

async fn measure_baseline(driver: &Driver, window: Range<Duration>) -> Result<Baseline> {
    let read_usages = async |time| {
        driver.sleep_until(time).await;
        let names = ["coldtier_process_cpu_seconds_total", "coldtier_cross_zone_bytes_total"];
        let nodes = 0..driver.client.get_node_count();
        try_join_all(nodes.map(|index| driver.client.get_metrics(index, names))).await
    };
    let (old_totals, totals) = (read_usages(window.start).await?, read_usages(window.end).await?);
    let usages = old_totals.iter().zip(totals).map(|(old, new)| [new[0] - old[0], new[1] - old[1]]);
    Ok(Baseline { window, usages: usages.collect() })
}

async fn run_incident(
    driver: &Driver,
    cluster: &mut LocalCluster,
    failure: Failure,
    arguments: &FailureArgs,
) -> Result<Incident> {
    let (start, duration) = (driver.get_time(), arguments.traffic.duration);
    driver.client.take_unready_nodes();
    let count_unready_nodes = async {
        driver.sleep_until(start + duration).await;
        Ok(driver.client.take_unready_nodes().len())
    };
    let injection = failure.inject_failure(cluster, &arguments.common.target, duration);
    let ((), unready_count) = tokio::try_join!(injection, count_unready_nodes)?;
    let balance = tokio::time::timeout(BALANCE_TIMEOUT, wait_for_balance(&driver.client));
    balance.await.with_context(|| format!("the nodes did not recover from {failure:?}"))?;
    tokio::time::sleep(arguments.recovery).await;
    let window = start..start + duration;
    Ok(Incident { failure, window, recovered_at: driver.get_time(), unready_count })
}

async fn wait_for_balance(client: &Client) {
    while !client.is_balanced().await.unwrap_or(false) {
        tokio::time::sleep(BALANCE_CHECK_INTERVAL).await;
    }
}

fn report_baseline(run: &mut Run, Baseline { window, usages }: &Baseline) -> serde_json::Value {
    let queries = QuerySummary::new(&run.history.get_queries(window));
    table::print_queries("before", &queries);
    let cpu_seconds = Vec::from_iter(usages.iter().map(|usage| usage[0]));
    let mean_seconds = cpu_seconds.iter().sum::<f64>() / usages.len() as f64;
    let imbalance = cpu_seconds.iter().copied().fold(0.0, f64::max) / mean_seconds;
    let excess_count =
        cpu_seconds.iter().filter(|&&seconds| seconds > IMBALANCE_MAX * mean_seconds).count();
    let mean_cores = mean_seconds / (window.end - window.start).as_secs_f64();
    let bytes_per_query =
        usages.iter().map(|usage| usage[1]).sum::<f64>() / queries.latency.count as f64;
    let dollars = bytes_per_query * 1e6 * DOLLARS_PER_CROSS_ZONE_BYTE;
    run.headline_details.push(format!(
        "busiest node: {imbalance:.2} times the mean of {mean_cores:.2} cores, {excess_count} above \
         {IMBALANCE_MAX}; between zones: {bytes_per_query:.0} bytes a query, ${dollars:.2} a million"
    ));
    json!({
        "queries": queries,
        "cpu_seconds": cpu_seconds,
        "imbalance": imbalance,
        "cross_zone_bytes_per_query": bytes_per_query,
        "cross_zone_dollars_per_million_queries": dollars,
    })
}

/// Also returns the p99 of the queries after the adaptation.
fn report_incident(
    run: &mut Run,
    arguments: &FailureArgs,
    &Incident { failure, ref window, recovered_at, unready_count }: &Incident,
) -> (f64, serde_json::Value) {
    let target = &arguments.common.target;
    let (failed_nodes, failed_bucket) =
        (failure.list_failed_nodes(target), failure.find_failed_bucket(target));
    let is_spared = |node_index, namespace_index| {
        let get_bucket =
            || select_bucket(target, &get_head_key(&run.corpus.get_name(namespace_index)));
        !failed_nodes.contains(&node_index)
            && failed_bucket.is_none_or(|index| index != get_bucket())
    };
    let list_queries = |window: &Range<Duration>| {
        let mut queries = run.history.get_queries(window);
        queries.retain(|query| is_spared(query.node_index, query.namespace_index));
        queries
    };
    let adapted_at = window.end.min(window.start + ADAPTATION_DURATION);
    let periods = [
        ("0-5 s", window.start..adapted_at),
        ("later", adapted_at..window.end),
        ("after", window.end..recovered_at),
    ];
    let summaries = periods.map(|(label, period)| {
        let summary = QuerySummary::new(&list_queries(&period));
        table::print_queries(format_args!("{failure:?} {label}"), &summary);
        summary
    });
    let queries = list_queries(window);
    let slow_count = queries.iter().filter(|query| query.get_latency_ms() > SLOW_QUERY_MS).count();
    let cold_count = (queries.iter().filter_map(|query| query.outcome.as_ref().ok()))
        .filter(|answer| answer.performance.storage_round_trips > 1)
        .count();
    let mut writes = run.history.get_writes(window);
    writes.retain(|write| is_spared(write.node_index, write.namespace_index));
    let write_summary = WriteSummary::new(&writes);
    // A write waits for its namespace's next owner. The result is 0 if none has.
    let saves = (writes
        .iter()
        .filter(|write| write.timing.scheduled < window.start + ADAPTATION_DURATION / 2))
    .filter(|write| {
        matches!(write.outcome, WriteOutcome::Acknowledged(_))
            && write.rows.len() <= FILE_SAVE_ROWS_MAX
            && write.timing.get_attempt_latency() > DELAYED_SAVE_LATENCY
    });
    let resume_seconds = saves
        .map(|write| write.timing.finished - window.start)
        .max()
        .unwrap_or_default()
        .as_secs_f64();
    let compute_percent = |count: usize| 100.0 * count as f64 / queries.len() as f64;
    let (slow_percent, cold_percent) = (compute_percent(slow_count), compute_percent(cold_count));
    let [first, later, after] = &summaries;
    let line = format!(
        "{failure:?}: max {:.0} ms, later p99 {:.1} ms, {} failed, {slow_percent:.1}% slow, \
         {cold_percent:.1}% cold; writes {resume_seconds:.1} s, {} of {} failed; {unready_count} unready",
        first.latency.max_ms.max(later.latency.max_ms),
        later.latency.p99_ms,
        first.latency.failure_count + later.latency.failure_count,
        write_summary.file_saves.failure_count,
        write_summary.file_saves.count,
    );
    let seconds = summarize_seconds(
        queries.iter().map(|query| (query.timing.scheduled, query.get_latency_ms())),
        window,
    );
    let report = json!({
        "failure": failure,
        "first_queries": first,
        "later_queries": later,
        "recovery_queries": after,
        "p99_ms_by_second": Vec::from_iter(seconds.iter().map(|second| second.p99_ms)),
        "slow_query_percent": slow_percent,
        "cold_query_percent": cold_percent,
        "writes": write_summary,
        "write_resume_seconds": resume_seconds,
        "unready_node_count": unready_count,
    });
    run.headline_details.push(line);
    (later.latency.p99_ms, report)
}
