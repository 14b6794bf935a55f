//! The `cache-loss` workload: every cache is emptied under the mix.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;

use super::{CommonArgs, Headline, Measurement, Run};
use crate::history::{QueryRecord, select_first_queries};
use crate::stores::StoreUsage;
use crate::summary::{Latency, QuerySummary, WriteSummary, summarize_by_class, summarize_by_size};
use crate::table;
use crate::traffic::TrafficArgs;

const SECOND: Duration = Duration::from_secs(1);
/// The time that the admin call may take to reach every node. A cache hit within it is assumed to
/// precede the loss, and so is not a first query.
const DROP_SKEW: Duration = SECOND;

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
    #[arg(long, env = "COLDTIER_METHOD", value_enum, default_value_t = Method::Drop)]
    method: Method,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

/// One second of the time series.
#[derive(Serialize)]
struct Interval {
    /// The start, in seconds after the loss.
    second: f64,
    queries: Latency,
    first_queries: Latency,
    store_usage: Option<StoreUsage>,
}

/// The store's usage in each second of a phase, by the second's start.
type UsageSeries = Vec<(Duration, Option<StoreUsage>)>;

pub(super) async fn measure_cache_loss(
    run: &mut Run,
    arguments: &CacheLossArgs,
) -> Result<Measurement> {
    run.prepare_corpus(&arguments.common).await?;
    let traffic = run.prepare_traffic(&arguments.traffic).await?;
    let TrafficArgs { warmup, duration, .. } = arguments.traffic;
    let start = traffic.wait_for_start().await?;
    let before = start..start + warmup;
    let mut after = before.end..before.end + duration;
    let series = match arguments.method {
        Method::Drop => {
            let ((), series, dropped) = tokio::join!(
                traffic.run_open_loop(start..after.end),
                sample_usage(run, start..after.end),
                drop_caches_at(run, after.start),
            );
            dropped.and(series)?
        }
        Method::Restart => {
            let run_phase = async |run: &Run, window: Range<Duration>| {
                tokio::join!(traffic.run_open_loop(window.clone()), sample_usage(run, window)).1
            };
            let series = run_phase(run, before.clone()).await?;
            run.target.restart_with_empty_disks().await?;
            let ready_time = run.driver.get_time();
            after = ready_time..ready_time + duration;
            [series, run_phase(run, after.clone()).await?].concat()
        }
    };
    run.check_answers().await;
    let skew = if arguments.method == Method::Drop { DROP_SKEW } else { Duration::ZERO };
    Ok(report_cache_loss(run, &before, &after, skew, &series))
}

/// Only the first shard makes the call.
async fn drop_caches_at(run: &Run, time: Duration) -> Result<()> {
    if run.corpus.get_arguments().shard.index == 0 {
        run.driver.sleep_until(time).await;
        run.target.client.drop_caches().await.context("dropping caches")?;
    }
    Ok(())
}

async fn sample_usage(run: &Run, window: Range<Duration>) -> Result<UsageSeries> {
    let mut series = Vec::new();
    let mut previous = run.target.stores.get_usage().await?;
    let mut start = window.start;
    while start < window.end {
        run.driver.sleep_until(start + SECOND).await;
        let current = run.target.stores.get_usage().await?;
        series
            .push((start, current.zip(previous).map(|(now, earlier)| now.subtract_usage(earlier))));
        (previous, start) = (current, start + SECOND);
    }
    Ok(series)
}

fn report_cache_loss(
    run: &Run,
    before: &Range<Duration>,
    after: &Range<Duration>,
    skew: Duration,
    series: &UsageSeries,
) -> Measurement {
    let (queries, writes) = (run.history.get_queries(after), run.history.get_writes(after));
    let follows_loss =
        |query: &&QueryRecord| !query.is_cache_hit() || query.timing.sent >= after.start + skew;
    let first_queries = select_first_queries(queries.iter().copied().filter(follows_loss), &writes);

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

    let usages = series.iter().filter(|(start, _)| *start >= after.start).flat_map(|item| item.1);
    let cost_dollars: f64 = usages.clone().map(|usage| usage.cost_dollars).sum();
    let read_count: u64 = usages.clone().map(|usage| usage.read_count).sum();
    let throttled_count: u64 = usages.map(|usage| usage.throttled_count).sum();
    println!("after the loss: {read_count} reads, {throttled_count} throttled, ${cost_dollars:.4}");

    let all_queries = run.history.get_queries(&(before.start..after.end));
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
        "time_series": build_time_series(all_queries, first_queries, series, after.start),
    });
    let headline = Headline { name: "first query p99", value: first.latency.p99_ms, unit: "ms" };
    Measurement { results, headline }
}

fn build_time_series(
    mut queries: Vec<&QueryRecord>,
    mut first_queries: Vec<&QueryRecord>,
    series: &UsageSeries,
    loss_time: Duration,
) -> Vec<Interval> {
    queries.sort_by_key(|query| query.timing.scheduled);
    first_queries.sort_by_key(|query| query.timing.scheduled);
    let summarize_second = |sorted: &[&QueryRecord], start: Duration| {
        let find_index = |time| sorted.partition_point(|query| query.timing.scheduled < time);
        let queries = &sorted[find_index(start)..find_index(start + SECOND)];
        Latency::new(queries.iter().map(|query| query.get_latency_ms()))
    };
    let build_interval = |&(start, store_usage): &(Duration, _)| Interval {
        second: (start.as_millis() as f64 - loss_time.as_millis() as f64) / 1e3,
        queries: summarize_second(&queries, start),
        first_queries: summarize_second(&first_queries, start),
        store_usage,
    };
    series.iter().map(build_interval).collect()
}
