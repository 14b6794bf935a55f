//! The `scenario` workload: the mix runs without a pause through a list of phases.
//!
//! Runs the traffic of `steady` without a pause through the phases of `--phases-file`, and reports
//! each phase with a time series. `docs/results/full-scale-phases.json` is an example. Each phase
//! has the report of `cache-loss`, with first queries counted from the latest `drop_caches`. The
//! headline is the worst phase's p99: after `drop_caches` the worse of first and later queries,
//! otherwise that of the queries through live nodes.
//!
//! As soon as a phase's requests have finished, the phase is printed and the report is rewritten.
//! `check` and recall are `null` until the run ends. A change that fails on some process is
//! reported as `setup_error`, and the run continues.
//!
//! | Field of a phase | Meaning |
//! |---|---|
//! | `name`, `seconds` | Required. |
//! | `rate_percent` | The phase's share of `--rate`; 100 if absent. |
//! | `drop_caches` | If true, every cache is emptied at the start. |
//! | `profile`, `store_faults` | The store's profile and list of faults from then on. |
//! | `nodes` | For a local cluster: `{"action": "kill", "count": 30}`, `{"action": "restart", "disk": "empty"}` for the killed nodes, or `{"action": "deploy", "batch_size": 15, "disk": "kept"}`. |
//!
//! With `--url`, the operator kills, partitions or replaces nodes at times counted from the printed
//! start time plus `--warmup`. The client checks `/readyz` every second and avoids a node that
//! fails it. A *live* node passed every check of the phase. `--check-count` applies to each phase.
//! With more local nodes than cores, pass `--shared-cores`: otherwise the nodes starve the store
//! and lose their leases.

use std::collections::BTreeSet;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldtier_simstore::{Fault, Profile};
use futures::stream::FuturesOrdered;
use futures::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Mutex;

use super::coordination::{wait_for_election, wait_for_start};
use super::time_series::UsageSeries;
use super::window_report::{CacheLoss, WindowReport};
use super::{CommonArgs, Headline, Measurement, Run};
use crate::history::History;
use crate::local_cluster::{Disk, LocalCluster};
use crate::summary::{QuerySummary, WriteSummary, count_errors};
use crate::table;
use crate::traffic::{Traffic, TrafficArgs};

/// The interval that the manual recommends for a load balancer.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct ScenarioArgs {
    /// JSON file with the list of phases.
    #[arg(long, conflicts_with = "duration")]
    phases_file: PathBuf,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

/// A period of traffic, and what changes at its start. A profile and faults stay until replaced.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Phase {
    name: String,
    seconds: NonZeroU32,
    /// The phase's share of `--rate`; 100 if absent.
    rate_percent: Option<NonZeroU32>,
    profile: Option<Profile>,
    store_faults: Option<Vec<Fault>>,
    #[serde(default)]
    drop_caches: bool,
    nodes: Option<NodeAction>,
}

/// A change to the processes of a local cluster.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
enum NodeAction {
    Kill { count: usize },
    Restart { disk: Disk },
    Deploy { batch_size: NonZeroUsize, disk: Disk },
}

impl Phase {
    fn get_duration(&self) -> Duration {
        Duration::from_secs(self.seconds.get().into())
    }
}

/// What was observed beside a phase's requests.
struct PhaseRecord {
    phase: Phase,
    setup: PhaseSetup,
    series: UsageSeries,
    cache_loss: CacheLoss,
    /// The indexes of the nodes that failed a health check.
    unready_nodes: BTreeSet<usize>,
}

/// The outcome of a phase's changes. Only the shard that made them has values.
#[derive(Clone, Default, Serialize)]
struct PhaseSetup {
    setup_seconds: Option<f64>,
    /// Why the changes were not all applied. The later phases still run.
    setup_error: Option<String>,
}

#[derive(Serialize)]
struct PhaseReport {
    #[serde(flatten)]
    phase: Phase,
    #[serde(flatten)]
    setup: PhaseSetup,
    unready_node_count: usize,
    /// The requests sent to nodes that were ready throughout the phase.
    live_node_queries: QuerySummary,
    live_node_writes: WriteSummary,
    live_node_errors: Vec<(String, usize)>,
    #[serde(flatten)]
    window: WindowReport,
}

pub(super) async fn measure_scenario(
    run: &mut Run,
    arguments: &ScenarioArgs,
) -> Result<Measurement> {
    let path = &arguments.phases_file;
    let phases = read_phases(run, path).with_context(|| format!("reading {}", path.display()))?;
    run.prepare_corpus(&arguments.common).await?;
    let traffic = run.prepare_traffic(&arguments.traffic).await?;
    let start = wait_for_start(run, &arguments.traffic).await?;
    let phases_start = start + arguments.traffic.warmup;
    let end = phases_start + phases.iter().map(Phase::get_duration).sum();
    let cluster = Mutex::new(run.target.local_cluster.take());
    let record_phases = async {
        let records = run_phases(run, &cluster, &traffic, &arguments.traffic, phases, phases_start);
        tokio::select! {
            result = write_phase_reports(run, &traffic, records) => result,
            never = run.driver.client.monitor_readiness(HEALTH_CHECK_INTERVAL) => match never {},
        }
    };
    let ((), (records, history)) = tokio::join!(traffic.run_open_loop(start..end), record_phases);
    (run.target.local_cluster, run.history) = (cluster.into_inner(), history);
    // The oracle can take minutes, and does not need the cluster.
    run.history.append_history(run.driver.take_history());
    run.read_back_result = Some(run.read_back_writes().await);
    eprintln!("the read-back has ended; checking the answers");
    run.check_answers().await;
    let reports = records.iter().map(|record| report_phase(&traffic, &run.history, record));
    Ok(summarize_phases(&Vec::from_iter(reports)))
}

/// Prints each phase, and rewrites the report, as soon as the phase's requests have finished.
/// Returns the records, and the history that it has taken from the driver.
async fn write_phase_reports(
    run: &Run,
    traffic: &Arc<Traffic>,
    records: impl Stream<Item = PhaseRecord>,
) -> (Vec<PhaseRecord>, History) {
    let (traffic, report_file) = (Arc::clone(traffic), Arc::clone(&run.report_file));
    let (sender, receiver) = futures::channel::mpsc::unbounded();
    let write_reports = move || {
        let (mut records, mut reports, mut history) = (Vec::new(), Vec::new(), History::default());
        table::print_header();
        for record in futures::executor::block_on_stream(receiver) {
            history.append_history(traffic.driver.take_history());
            let report = report_phase(&traffic, &history, &record);
            print_phase(&report);
            reports.push(report);
            records.push(record);
            if let Err(error) =
                report_file.write_report(&summarize_phases(&reports), &history, None)
            {
                eprintln!("warning: {error:#}");
            }
        }
        (records, history)
    };
    tokio::join!(crate::run_blocking(write_reports), records.map(Ok).forward(sender)).0
}

fn summarize_phases(reports: &[PhaseReport]) -> Measurement {
    let get_p99 = |report: &PhaseReport| {
        if report.phase.drop_caches {
            report.window.get_headline().value
        } else {
            report.live_node_queries.latency.p99_ms
        }
    };
    let value = reports.iter().map(get_p99).fold(0.0, f64::max);
    let headline = Headline { name: "query p99 in the worst phase", value, unit: "ms" };
    Measurement { results: json!({"phases": reports}), headline }
}

fn read_phases(run: &Run, path: &Path) -> Result<Vec<Phase>> {
    let phases: Vec<Phase> = serde_json::from_slice(&std::fs::read(path)?)?;
    ensure!(!phases.is_empty(), "the list of phases is empty");
    let changes_store = |phase: &Phase| phase.profile.is_some() || phase.store_faults.is_some();
    ensure!(
        !(run.target.stores.shards.is_empty() && phases.iter().any(changes_store)),
        "`profile` and `store_faults` need --store-url"
    );
    ensure!(
        run.target.local_cluster.is_some() || phases.iter().all(|phase| phase.nodes.is_none()),
        "`nodes` needs a local cluster"
    );
    Ok(phases)
}

/// Yields each phase's record once its requests have finished. No phase delays another.
fn run_phases(
    run: &Run,
    cluster: &Mutex<Option<LocalCluster>>,
    traffic: &Traffic,
    arguments: &TrafficArgs,
    phases: Vec<Phase>,
    mut end: Duration,
) -> impl Stream<Item = PhaseRecord> {
    let (mut records, mut cache_loss) = (FuturesOrdered::new(), CacheLoss::Setup);
    for (index, phase) in phases.into_iter().enumerate() {
        let (start, duration) = (end, phase.get_duration());
        end += duration;
        let rate_percent = phase.rate_percent.map_or(100, NonZeroU32::get);
        traffic.add_phase(start..end, f64::from(rate_percent) / 100.0);
        if phase.drop_caches {
            cache_loss = CacheLoss::Drop(start);
        }
        records.push_back(async move {
            let set_up_phase = async {
                let is_elected =
                    wait_for_election(run, arguments, &format!("phase-{index}"), start).await;
                if phase.drop_caches {
                    traffic.record_cache_loss();
                }
                if !is_elected {
                    return PhaseSetup::default();
                }
                let result =
                    tokio::time::timeout(duration, apply_changes(run, cluster, &phase)).await;
                let result = result.context("the changes took longer than the phase").flatten();
                PhaseSetup {
                    setup_seconds: Some((run.driver.get_time() - start).as_secs_f64()),
                    setup_error: result.err().map(|error| format!("{error:#}")),
                }
            };
            let collect_unready_nodes = async {
                run.driver.sleep_until(end).await;
                run.driver.client.take_unready_nodes()
            };
            let record_usage = UsageSeries::record_usage(run, start..end);
            let (setup, unready_nodes, series) =
                tokio::join!(set_up_phase, collect_unready_nodes, record_usage);
            run.driver.wait_for_records(end).await;
            PhaseRecord { phase, setup, series, cache_loss, unready_nodes }
        });
    }
    records
}

/// Makes all changes at once, so that an unreachable process does not prevent the others.
async fn apply_changes(
    run: &Run,
    cluster: &Mutex<Option<LocalCluster>>,
    phase: &Phase,
) -> Result<()> {
    let set_profile = async {
        let Some(profile) = phase.profile else { return Ok(()) };
        run.target.set_profile(profile).await.context("setting the profile")
    };
    let set_faults = async {
        let Some(faults) = &phase.store_faults else { return Ok(()) };
        let result = run.target.stores.update_shards(async |shard| shard.set_faults(faults).await);
        result.await.context("setting the store's faults")
    };
    let change_nodes = async {
        if phase.drop_caches {
            run.target.client.drop_caches().await.context("dropping caches")?;
        }
        apply_node_action(phase, cluster.lock().await.as_mut()).await
    };
    let (profile, faults, nodes) = tokio::join!(set_profile, set_faults, change_nodes);
    nodes.and(profile).and(faults)
}

async fn apply_node_action(phase: &Phase, cluster: Option<&mut LocalCluster>) -> Result<()> {
    match phase.nodes.zip(cluster) {
        Some((NodeAction::Kill { count }, cluster)) => cluster.kill_nodes(count),
        Some((NodeAction::Restart { disk }, cluster)) => {
            cluster.restart_stopped_nodes(disk).await?
        }
        Some((NodeAction::Deploy { batch_size, disk }, cluster)) => {
            cluster.deploy_nodes(batch_size, disk).await?;
        }
        None => {}
    }
    Ok(())
}

fn report_phase(traffic: &Traffic, history: &History, record: &PhaseRecord) -> PhaseReport {
    let PhaseRecord { phase, series, cache_loss, unready_nodes, setup } = record;
    let mut live_node_queries = history.get_queries(&series.window);
    live_node_queries.retain(|query| !unready_nodes.contains(&query.node_index));
    let mut live_node_writes = history.get_writes(&series.window);
    live_node_writes.retain(|write| !unready_nodes.contains(&write.node_index));
    PhaseReport {
        phase: phase.clone(),
        setup: setup.clone(),
        unready_node_count: unready_nodes.len(),
        live_node_queries: QuerySummary::new(&live_node_queries),
        live_node_writes: WriteSummary::new(&live_node_writes),
        live_node_errors: count_errors(live_node_queries, live_node_writes),
        window: WindowReport::new(traffic, history, series, *cache_loss),
    }
}

fn print_phase(report: &PhaseReport) {
    report.window.print_summary(&report.phase.name);
    if report.unready_node_count > 0 {
        table::print_queries("  through live nodes", &report.live_node_queries);
    }
    if let Some(error) = &report.setup.setup_error {
        println!("  error: {error}");
    }
}
