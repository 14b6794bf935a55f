//! The `cache-loss` workload: every cache is emptied under the mix.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;

use super::time_series::UsageSeries;
use super::{CommonArgs, Headline, Measurement, Run};
use crate::history::{History, QueryRecord, select_first_queries};
use crate::summary::{QuerySummary, WriteSummary, summarize_by_class, summarize_by_size};
use crate::table;
use crate::traffic::TrafficArgs;

/// The time that the admin call may take to reach every node. A cache hit within it is assumed to
/// precede the loss, and so is not a first query.
pub(super) const DROP_SKEW: Duration = Duration::from_secs(1);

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
    let start = traffic.wait_for_start().await?;
    let before = start..start + warmup;
    let (before, after) = match arguments.method {
        Method::Drop => {
            let after = before.end..before.end + duration;
            let record_usage = async {
                let series = UsageSeries::record_usage(run, before).await;
                run.driver.sleep_until(after.start).await;
                (series, UsageSeries::record_usage(run, after.clone()).await)
            };
            let ((), series, dropped) = tokio::join!(
                traffic.run_open_loop(start..after.end),
                record_usage,
                drop_caches_at(run, after.start),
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
            let ready_time = run.driver.get_time();
            (series, run_phase(run, ready_time..ready_time + duration).await)
        }
    };
    run.check_answers().await;
    let skew = if arguments.method == Method::Drop { DROP_SKEW } else { Duration::ZERO };
    Ok(report_cache_loss(run, &before, &after, skew))
}

/// Only the first shard makes the call.
async fn drop_caches_at(run: &Run, time: Duration) -> Result<()> {
    if run.corpus.get_arguments().shard.index == 0 {
        run.driver.sleep_until(time).await;
        run.target.client.drop_caches().await.context("dropping caches")?;
    }
    Ok(())
}

/// Returns the first queries of a `window` that starts with a cache loss.
pub(super) fn select_first_queries_after_loss<'a>(
    history: &'a History,
    window: &Range<Duration>,
    skew: Duration,
) -> Vec<&'a QueryRecord> {
    let mut queries = history.get_queries(window);
    queries.retain(|query| !query.is_cache_hit() || query.timing.sent >= window.start + skew);
    select_first_queries(queries, &history.get_writes(window))
}

fn report_cache_loss(
    run: &Run,
    series_before: &UsageSeries,
    series_after: &UsageSeries,
    skew: Duration,
) -> Measurement {
    let (before, after) = (&series_before.window, &series_after.window);
    let (queries, writes) = (run.history.get_queries(after), run.history.get_writes(after));
    let first_queries = select_first_queries_after_loss(&run.history, after, skew);

    let queries_before = QuerySummary::new(&run.history.get_queries(before));
    let (queries_after, first) = (QuerySummary::new(&queries), QuerySummary::new(&first_queries));
    let first_by_size = summarize_by_size(&first_queries, run.corpus.get_row_counts());
    let writes_after = WriteSummary::new(&writes);
    table::print_header();
    table::print_queries("before the loss", &queries_before);
    table::print_queries("after the loss", &queries_after);
    for (rows, summary) in &first_by_size {
        table::print_queries(format_args!("first, to {rows} rows"), summary);
    }
    table::print_queries("all first queries", &first);
    table::print_writes("", &writes_after);

    let cost_dollars = series_after.sum_counter(|usage| usage.cost_dollars);
    let read_count = series_after.sum_counter(|usage| usage.read_count);
    let throttled_count = series_after.sum_counter(|usage| usage.throttled_count);
    println!("after the loss: {read_count} reads, {throttled_count} throttled, ${cost_dollars:.4}");

    let mut time_series = series_before.build_intervals(run, &[], after.start);
    time_series.extend(series_after.build_intervals(run, &first_queries, after.start));
    let results = json!({
        "downtime_seconds": (after.start - before.end).as_secs_f64(),
        "queries_before": queries_before,
        "queries_after": queries_after,
        "first_queries": first,
        "first_by_size": first_by_size,
        "first_by_class": summarize_by_class(&first_queries),
        "writes_after": writes_after,
        "read_count": read_count,
        "throttled_count": throttled_count,
        "cost_dollars": cost_dollars,
        "time_series": time_series,
    });
    let headline = Headline { name: "first query p99", value: first.latency.p99_ms, unit: "ms" };
    Measurement { results, headline }
}
