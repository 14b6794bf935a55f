//! The `monorepo` workload: one very large and busy namespace among the others.
//!
//! The monorepo is the corpus's first namespace, with `--first-rows` rows. After a prefetch it gets
//! `--monorepo-rate` queries a second in bursts of 8, of which `--hard-share` are hard, `--save-rate`
//! file saves a second, and one branch switch each minute. The other namespaces get the traffic of
//! `steady`.
//!
//! The phase `warm` follows `--warmup` and lasts `--duration`. The headline is the p99 of its
//! ordinary monorepo queries. With `--fault`, two phases follow: `fault`, which starts with it and
//! lasts `--fault-duration`, and `recovered`, which lasts `--warmup`. The *busiest* node has used the
//! most CPU time in `warm`. Requests that were sent to a killed or paused node are not reported.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::Serialize;
use serde_json::json;
use tokio::sync::Mutex;

use super::time_series::{Interval, NodeUsage, UsageSeries};
use super::{CommonArgs, Headline, Measurement, Run, WARMING_TIMEOUT};
use crate::history::History;
use crate::local_cluster::LocalCluster;
use crate::progress::create_progress_bar;
use crate::queries::Search;
use crate::stores::StoreUsage;
use crate::summary::{QuerySummary, WriteSummary, count_errors, summarize_by_class};
use crate::table;
use crate::traffic::{MONOREPO_INDEX, MonorepoTraffic, MonorepoTrafficArgs, Traffic, TrafficArgs};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Fault {
    /// SIGKILL to the busiest node.
    Kill,
    /// SIGSTOP to the busiest node, until the end of the traffic.
    Pause,
    /// Every cache is emptied.
    CacheLoss,
}

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct MonorepoArgs {
    /// What happens after --duration.
    #[arg(long, value_enum)]
    fault: Option<Fault>,
    /// The time after --fault in which the cluster may recover.
    #[arg(long, default_value = "60s", requires = "fault")]
    #[arg(value_parser = humantime::parse_duration)]
    fault_duration: Duration,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
    #[command(flatten)]
    monorepo: MonorepoTrafficArgs,
}

#[derive(Serialize)]
struct PhaseReport {
    name: &'static str,
    ordinary_queries: QuerySummary,
    hard_queries: QuerySummary,
    by_class: BTreeMap<String, QuerySummary>,
    neighbor_queries: QuerySummary,
    writes: WriteSummary,
    neighbor_writes: WriteSummary,
    errors: Vec<(String, usize)>,
    /// The CPU time of all nodes, with writes and neighbors, divided by the monorepo's queries.
    node_cpu_ms_per_query: Option<f64>,
    store_usage: Option<StoreUsage>,
    node_usage: Option<NodeUsage>,
    time_series: Vec<Interval>,
}

pub(super) async fn measure_monorepo(
    run: &mut Run,
    arguments: &MonorepoArgs,
) -> Result<Measurement> {
    let MonorepoArgs { fault, fault_duration, traffic: traffic_arguments, .. } = arguments;
    ensure!(run.corpus.get_arguments().shard.count == 1, "monorepo does not support --shard");
    ensure!(
        run.target.local_cluster.is_some() || matches!(fault, None | Some(Fault::CacheLoss)),
        "--fault kill and --fault pause need a local cluster"
    );
    run.prepare_corpus(&arguments.common).await?;
    let neighbor_traffic = prepare_neighbors(run, traffic_arguments).await?;
    let monorepo_traffic = MonorepoTraffic {
        driver: Arc::clone(&run.driver),
        arguments: arguments.monorepo.clone(),
        traffic_arguments: traffic_arguments.clone(),
    };

    let TrafficArgs { warmup, duration, .. } = *traffic_arguments;
    let start = run.driver.get_time();
    let warm = start + warmup..start + warmup + duration;
    let mut phases = vec![("warm", warm.clone())];
    if fault.is_some() {
        let fault_end = warm.end + *fault_duration;
        phases
            .extend([("fault", warm.end..fault_end), ("recovered", fault_end..fault_end + warmup)]);
    }
    let window = start..phases[phases.len() - 1].1.end;
    let cluster = Mutex::new(run.target.local_cluster.take());
    let send_neighbor_traffic = async {
        if run.corpus.get_row_counts().len() > 1 {
            neighbor_traffic.run_open_loop(window.clone()).await;
        }
    };
    let record_usage =
        phases.iter().map(|(_, window)| UsageSeries::record_usage(run, window.clone()));
    let run_phases = async {
        tokio::join!(
            monorepo_traffic.run_open_loop(window.clone(), warm.start + duration / 2),
            send_neighbor_traffic,
            futures::future::join_all(record_usage),
            inject_fault(run, &cluster, *fault, &warm),
        )
    };
    let report_progress = async {
        let progress = create_progress_bar("seconds of traffic", (window.end - start).as_secs());
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            progress.inc(1);
        }
    };
    let ((), (), series, failed_node) = tokio::select! {
        never = report_progress => never,
        results = run_phases => results,
        never = run.driver.client.monitor_readiness(HEALTH_CHECK_INTERVAL) => match never {},
    };
    run.target.local_cluster = cluster.into_inner();
    let failed_node = failed_node?;
    if let (Some(Fault::Pause), Some(cluster), Some(index)) =
        (fault, &run.target.local_cluster, failed_node)
    {
        cluster.resume_node(index)?;
    }
    // The oracle can take minutes, and does not need the cluster.
    run.history = run.driver.take_history();
    run.read_back_result = Some(run.read_back_writes().await);
    run.check_answers().await;

    let report_phase = |((name, _), series): (&(&'static str, _), &UsageSeries)| {
        PhaseReport::new(name, &run.history, series, failed_node.map(|index| (index, warm.end)))
    };
    let reports: Vec<_> = phases.iter().zip(&series).map(report_phase).collect();
    table::print_header();
    reports[0].by_class.iter().for_each(|(class, summary)| table::print_queries(class, summary));
    reports.iter().for_each(PhaseReport::print_summary);
    let value = reports[0].ordinary_queries.latency.p99_ms;
    Ok(Measurement {
        results: json!({"phases": reports, "failed_node_index": failed_node}),
        headline: Headline { name: "warm p99 of the monorepo", value, unit: "ms" },
    })
}

/// Caches the monorepo and, except in a fleet, the other namespaces. Returns the latter's traffic.
async fn prepare_neighbors(run: &Run, arguments: &TrafficArgs) -> Result<Arc<Traffic>> {
    run.prepare_traffic(arguments).await?;
    let mut log = run.target.stores.open_log(run.corpus.get_name_prefix()).await?;
    run.target.client.request_prefetch(&run.corpus.get_name(MONOREPO_INDEX)).await?;
    log.read_until_idle(WARMING_TIMEOUT).await?;
    Ok(Traffic::for_namespaces(Arc::clone(&run.driver), arguments, |index| index != MONOREPO_INDEX))
}

/// Applies `fault` at the end of `warm`. Returns the index of the node that it has stopped, if any.
async fn inject_fault(
    run: &Run,
    cluster: &Mutex<Option<LocalCluster>>,
    fault: Option<Fault>,
    warm: &Range<Duration>,
) -> Result<Option<usize>> {
    let Some(fault) = fault else { return Ok(None) };
    let client = &run.target.client;
    let read_usage = async |time| {
        run.driver.sleep_until(time).await;
        try_join_all((0..client.get_node_count()).map(|index| client.get_process_usage(index)))
            .await
    };
    let (start_usage, end_usage) = (read_usage(warm.start).await?, read_usage(warm.end).await?);
    let get_cpu_seconds =
        |index: usize| end_usage[index].cpu_seconds - start_usage[index].cpu_seconds;
    let busiest_node =
        (0..end_usage.len()).max_by(|&a, &b| get_cpu_seconds(a).total_cmp(&get_cpu_seconds(b)));
    match (fault, cluster.lock().await.as_mut().zip(busiest_node)) {
        (Fault::Kill, Some((cluster, index))) => cluster.kill_node(index),
        (Fault::Pause, Some((cluster, index))) => cluster.pause_node(index)?,
        _ => return client.drop_caches().await.map(|()| None).context("dropping caches"),
    }
    Ok(busiest_node)
}

impl PhaseReport {
    /// `failure` has the index of a stopped node, and the time at which it was stopped.
    fn new(
        name: &'static str,
        history: &History,
        series: &UsageSeries,
        failure: Option<(usize, Duration)>,
    ) -> Self {
        let is_live = |node_index, finished| {
            failure.is_none_or(|(index, time)| node_index != index || finished < time)
        };
        let (mut queries, mut writes) =
            (history.get_queries(&series.window), history.get_writes(&series.window));
        queries.retain(|query| is_live(query.node_index, query.timing.finished));
        writes.retain(|write| is_live(write.node_index, write.timing.finished));
        let errors = count_errors(queries.clone(), writes.clone());
        let (queries, neighbor_queries): (Vec<_>, Vec<_>) =
            queries.into_iter().partition(|query| query.namespace_index == MONOREPO_INDEX);
        let (writes, neighbor_writes): (Vec<_>, Vec<_>) =
            writes.into_iter().partition(|write| write.namespace_index == MONOREPO_INDEX);
        let (hard_queries, ordinary_queries): (Vec<_>, Vec<_>) =
            queries.iter().partition(|query| Search::HARD.contains(&query.class.search));
        let node_usage = series.sum_node_usage();
        Self {
            name,
            ordinary_queries: QuerySummary::new(&ordinary_queries),
            hard_queries: QuerySummary::new(&hard_queries),
            by_class: summarize_by_class(&queries),
            neighbor_queries: QuerySummary::new(&neighbor_queries),
            writes: WriteSummary::new(&writes),
            neighbor_writes: WriteSummary::new(&neighbor_writes),
            errors,
            node_cpu_ms_per_query: node_usage
                .map(|usage| usage.cpu_seconds * 1e3 / queries.len() as f64),
            store_usage: series.sum_store_usage(),
            node_usage,
            time_series: series.build_intervals(history, &[], series.window.start),
        }
    }

    fn print_summary(&self) {
        table::print_queries(format_args!("{}: ordinary", self.name), &self.ordinary_queries);
        table::print_queries("  hard", &self.hard_queries);
        table::print_queries("  neighbors", &self.neighbor_queries);
        table::print_writes("  ", &self.writes);
        table::print_writes("  neighbors' ", &self.neighbor_writes);
        if let Some((cpu_ms, nodes)) = self.node_cpu_ms_per_query.zip(self.node_usage) {
            let peak_mebibytes = nodes.resident_bytes_max / f64::from(1 << 20);
            println!(
                "  {cpu_ms:.2} ms of node CPU per monorepo query; peak node memory {peak_mebibytes:.0} MiB"
            );
        }
    }
}
