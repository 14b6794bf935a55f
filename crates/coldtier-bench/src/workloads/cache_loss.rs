//! The `cache-loss` workload: every cache is emptied under the mix.
//!
//! Runs the traffic of `steady` and loses all caches at the end of `--warmup`. With `--method
//! drop`, an admin call empties them while traffic continues. With `--method restart`, traffic
//! stops, all nodes are killed and restarted with empty disks, and traffic resumes when they are
//! ready.
//!
//! A *first query* is a namespace's first request after the loss, if that is a query; all other
//! queries are *later* ones. The headline is the worse p99 of the two groups in the next
//! `--duration`. There is at most one first query per namespace, so use a corpus with many.
//!
//! | Field of `results` | Contents |
//! |---|---|
//! | `first_queries`, `later_queries` | Percentiles and failures: in total, in the `initial_5_seconds`, `by_class`, `by_size` and `by_round_trips`. `time_by_latency` sums where their time went, in buckets of 5 ms. `slowest` lists 40 queries with their class, rows, round trips, GETs and bytes. |
//! | `writes`, `errors` | The latency of file saves and of branch switches, and the most frequent errors. |
//! | `store_usage`, `node_usage` | The store's own counts, and the nodes' CPU time and highest resident memory, read every second. |
//! | `per_query` | Node CPU time, store requests and MB, everything counted, divided by the queries. |
//! | `tail` | From the store's log: `per_query` by purpose, and for the slowest 1% of each group its classes, sizes, round trips, bytes, competing bytes and waits. Absent with `--shard`. |
//! | `unresponsive_stores`, `unresponsive_nodes` | The indexes of the processes that missed a reading. |
//! | `time_series` | Latency and usage for each second. |

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;

use super::coordination::{wait_for_election, wait_for_start};
use super::tail_report::TailReport;
use super::time_series::UsageSeries;
use super::window_report::{CacheLoss, WindowReport};
use super::{CommonArgs, Measurement, Run};
use crate::summary::QuerySummary;
use crate::table;
use crate::traffic::TrafficArgs;

/// How the caches are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Method {
    /// An admin call to all nodes at once, while traffic continues.
    Drop,
    /// All nodes are killed and restarted with empty disks; traffic resumes when they are ready.
    Restart,
}

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct CacheLossArgs {
    /// How the caches are lost, after --warmup.
    #[arg(long, value_enum, default_value_t = Method::Drop)]
    method: Method,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

pub(super) async fn measure_cache_loss(
    run: &mut Run,
    arguments: &CacheLossArgs,
) -> Result<Measurement> {
    run.prepare_corpus(&arguments.common).await?;
    let traffic = run.prepare_traffic(&arguments.traffic).await?;
    let TrafficArgs { warmup, duration, .. } = arguments.traffic;
    let start = wait_for_start(run, &arguments.traffic).await?;
    let before = start..start + warmup;
    let mut log = run.target.stores.open_log("").await?;
    let (before, after) = match arguments.method {
        Method::Drop => {
            let after = before.end..before.end + duration;
            let record_usage = async {
                let series = UsageSeries::record_usage(run, before).await;
                traffic.record_cache_loss();
                (series, UsageSeries::record_usage(run, after.clone()).await)
            };
            let ((), series, dropped) = tokio::join!(
                traffic.run_open_loop(start..after.end),
                record_usage,
                drop_caches_at(run, &arguments.traffic, after.start),
            );
            dropped.map(|()| series)?
        }
        Method::Restart => {
            let run_phase = async |run: &Run, window: Range<Duration>| {
                let record_usage = UsageSeries::record_usage(run, window.clone());
                tokio::join!(traffic.run_open_loop(window), record_usage).1
            };
            let series = run_phase(run, before).await;
            run.target.restart_with_empty_disks().await?;
            traffic.record_cache_loss();
            let ready_time = run.driver.get_time();
            (series, run_phase(run, ready_time..ready_time + duration).await)
        }
    };
    // The log of a large cluster is too short for the window, and each shard would read all of it.
    let entries = match run.corpus.get_arguments().shard.count {
        1 => log.read_entries().await.unwrap_or_default(),
        _ => Vec::new(),
    };
    run.check_answers().await;
    let loss = match arguments.method {
        Method::Drop => CacheLoss::Drop(after.window.start),
        Method::Restart => CacheLoss::Restart(after.window.start),
    };
    let mut report = WindowReport::new(&traffic, &run.history, &after, loss);
    report.time_series.splice(..0, before.build_intervals(&run.history, &[], after.window.start));
    let queries_before = QuerySummary::new(&run.history.get_queries(&before.window));
    let tail = (!entries.is_empty()).then(|| {
        let [first, later] = loss.split_queries(&traffic, &run.history, &after.window);
        TailReport::new(&run.driver, &entries, &after.window, [&first, &later])
    });
    table::print_header();
    report.print_details();
    tail.iter().for_each(TailReport::print_summary);
    table::print_queries("before the loss", &queries_before);
    report.print_summary("after the loss");

    let mut results = json!(report);
    results["downtime_seconds"] = json!((after.window.start - before.window.end).as_secs_f64());
    results["tail"] = json!(tail);
    results["queries_before"] = json!(queries_before);
    Ok(Measurement { results, headline: report.get_headline() })
}

/// Only one shard makes the call.
async fn drop_caches_at(run: &Run, arguments: &TrafficArgs, time: Duration) -> Result<()> {
    if wait_for_election(run, arguments, "drop", time).await {
        run.target.client.drop_caches().await.context("dropping caches")?;
    }
    Ok(())
}
