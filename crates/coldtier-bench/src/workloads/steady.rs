//! The `steady` workload: the mix on cached namespaces.
//!
//! Sends Poisson arrivals at `--rate` (67 queries a second per node) for `--duration` (60 s), after
//! a prefetch and `--warmup` (10 s). The headline is the p99 of the queries to active namespaces.
//!
//! - Queries are 40% vector, 20% keyword, 20% filtered and 20% hybrid; half prose, half code.
//! - There is one write per 20 queries. 99% are file saves: a delete by path and up to 20 upserts.
//!   1% are branch switches of 2,000 rows. Half are followed by 6 parallel queries.
//! - Namespaces have Zipf popularity with `--zipf-exponent` (1). In the scaled corpus 2% are
//!   active, those above 10,000 rows get 30% of the traffic, and 1% goes to namespaces never used
//!   before, which are reported by size.
//!
//! The fleet corpus is not prefetched. Its report and headline are those of `cache-loss`, with
//! first queries counted from the start of the run.
//!
//! `--saturate` instead keeps `--connections` queries in flight. Its headline is queries per second
//! of CPU time, summed over the node processes. If `send_delay` in the report is not small, the
//! load generator is overloaded and the latencies include its queue.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use clap::value_parser;
use serde::Serialize;
use serde_json::json;

use super::coordination::wait_for_start;
use super::time_series::UsageSeries;
use super::window_report::{CacheLoss, WindowReport};
use super::{CommonArgs, Headline, Measurement, Run};
use crate::summary::{
    QuerySummary, WriteSummary, summarize_by_class, summarize_by_size, summarize_seconds,
    summarize_send_delays,
};
use crate::table;
use crate::target::Resources;
use crate::traffic::{Traffic, TrafficArgs};

/// Only spaces the oracle's samples in a saturation run.
pub(super) const EXPECTED_QUERY_RATE_PER_CONNECTION: f64 = 200.0;

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct SteadyArgs {
    /// Send queries closed loop, and report queries per second per node core.
    #[arg(long, conflicts_with = "rate")]
    saturate: bool,
    /// Queries in flight with --saturate.
    #[arg(long, default_value_t = 64, requires = "saturate")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

pub(super) async fn measure_steady(run: &mut Run, arguments: &SteadyArgs) -> Result<Measurement> {
    run.prepare_corpus(&arguments.common).await?;
    let traffic = run.prepare_traffic(&arguments.traffic).await?;
    let start = wait_for_start(run, &arguments.traffic).await?;
    let TrafficArgs { warmup, duration, .. } = arguments.traffic;
    let window = start + warmup..start + warmup + duration;
    let send_traffic = async {
        if arguments.saturate {
            let query_rate = f64::from(arguments.connections) * EXPECTED_QUERY_RATE_PER_CONNECTION;
            traffic.run_closed_loop(arguments.connections.into(), query_rate, window.end).await;
        } else {
            traffic.run_open_loop(start..window.end).await;
        }
    };
    if run.corpus.is_fleet() && !arguments.saturate {
        let ((), series) =
            tokio::join!(send_traffic, UsageSeries::record_usage(run, window.clone()));
        run.check_answers().await;
        let report = WindowReport::new(&traffic, &run.history, &series, CacheLoss::Setup);
        table::print_header();
        report.print_details();
        report.print_summary("all queries");
        return Ok(Measurement { results: json!(report), headline: report.get_headline() });
    }
    let ((), resources) = tokio::join!(send_traffic, measure_resources(run, &window));
    run.check_answers().await;
    Ok(report_steady(run, &traffic, &window, resources?, arguments.saturate))
}

async fn measure_resources(run: &Run, window: &Range<Duration>) -> Result<Resources> {
    run.driver.sleep_until(window.start).await;
    let start_resources = run.target.measure_resources().await?;
    run.driver.sleep_until(window.end).await;
    run.target.measure_resources_since(start_resources).await
}

fn report_steady(
    run: &Run,
    traffic: &Traffic,
    window: &Range<Duration>,
    resources: Resources,
    is_saturated: bool,
) -> Measurement {
    let (queries, writes) = (run.history.get_queries(window), run.history.get_writes(window));
    let mut warm_queries = queries.clone();
    warm_queries.retain(|query| traffic.is_active(query.namespace_index));
    let (warm_writes, cold_writes): (Vec<_>, Vec<_>) =
        writes.iter().partition(|write| traffic.is_active(write.namespace_index));
    let first_queries = CacheLoss::Setup.select_first_queries(traffic, &run.history, window);

    let (all, warm) = (QuerySummary::new(&queries), QuerySummary::new(&warm_queries));
    let warm_by_class = summarize_by_class(&warm_queries);
    let untouched_by_size = summarize_by_size(&first_queries, run.corpus.get_row_counts());
    let (warm_writes, cold_writes) =
        (WriteSummary::new(&warm_writes), WriteSummary::new(&cold_writes));
    table::print_header();
    warm_by_class.iter().for_each(|(class, summary)| table::print_queries(class, summary));
    table::print_queries("all warm", &warm);
    for (rows, summary) in &untouched_by_size {
        table::print_queries(format_args!("untouched, to {rows} rows"), summary);
    }
    table::print_writes("", &warm_writes);
    table::print_writes("cold ", &cold_writes);

    let answer_count = (all.latency.count - all.latency.failure_count) as f64;
    let query_rate = answer_count / (window.end - window.start).as_secs_f64();
    let query_rate_per_core = answer_count / resources.node_cpu_seconds;
    let reads_per_query = resources.store_usage.map(|usage| usage.read_count as f64 / answer_count);
    let send_delay = summarize_send_delays(&queries);
    println!(
        "{query_rate:.0} queries/s; {:.3} storage reads per query; send delay p99 {:.2} ms",
        reads_per_query.unwrap_or(f64::NAN),
        send_delay.p99_ms
    );

    let headline = if is_saturated {
        let value = query_rate_per_core;
        Headline { name: "saturated throughput", value, unit: "queries/s per core" }
    } else {
        Headline { name: "warm query p99", value: warm.latency.p99_ms, unit: "ms" }
    };
    let results = json!({
        "query_rate": query_rate,
        "query_rate_per_core": query_rate_per_core,
        "node_cpu_seconds": resources.node_cpu_seconds,
        "store_usage": resources.store_usage,
        "storage_reads_per_query": reads_per_query,
        "send_delay": send_delay,
        "all_queries": all,
        "warm_queries": warm,
        "warm_by_class": warm_by_class,
        "untouched_by_size": untouched_by_size,
        "untouched_queries": QuerySummary::new(&first_queries),
        "warm_writes": warm_writes,
        "cold_writes": cold_writes,
        "warm_queries_by_second": summarize_seconds(warm_queries.iter().map(|q| (q.timing.scheduled, q.get_latency_ms())), window),
        "writes_by_second": summarize_seconds(writes.iter().map(|w| (w.timing.scheduled, w.get_latency_ms())), window),
    });
    Measurement { results, headline }
}
