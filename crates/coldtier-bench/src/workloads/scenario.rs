//! The `scenario` workload: the mix runs without a pause through a list of phases.

use std::collections::BTreeSet;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldtier_simstore::{Fault, Profile};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::time_series::UsageSeries;
use super::window_report::{CacheLoss, WindowReport};
use super::{CommonArgs, Headline, Measurement, Run};
use crate::history::History;
use crate::local_cluster::{Disk, LocalCluster};
use crate::summary::QuerySummary;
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
#[derive(Debug, Deserialize, Serialize)]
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
    series: UsageSeries,
    cache_loss: CacheLoss,
    /// The indexes of the nodes that failed a health check.
    unready_nodes: BTreeSet<usize>,
    /// Why the phase's changes were not all applied. The later phases still run.
    setup_error: Option<String>,
}

#[derive(Serialize)]
struct PhaseReport {
    #[serde(flatten)]
    phase: Phase,
    setup_error: Option<String>,
    unready_node_count: usize,
    /// The queries sent to nodes that were ready throughout the phase.
    live_node_queries: QuerySummary,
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
    let start = traffic.wait_for_start().await?;
    let phases_start = start + arguments.traffic.warmup;
    let end = phases_start + phases.iter().map(Phase::get_duration).sum();
    let mut cluster = run.target.local_cluster.take();
    let record_phases = async {
        tokio::select! {
            records = run_phases(run, cluster.as_mut(), &traffic, phases, phases_start) => records,
            never = run.driver.client.monitor_readiness(HEALTH_CHECK_INTERVAL) => match never {},
        }
    };
    let ((), records) = tokio::join!(traffic.run_open_loop(start..end), record_phases);
    run.target.local_cluster = cluster;
    run.check_answers().await;

    let reports =
        Vec::from_iter(records.into_iter().map(|r| report_phase(&traffic, &run.history, r)));
    table::print_header();
    reports.iter().for_each(print_phase);
    let value = reports.iter().map(|r| r.live_node_queries.latency.p99_ms).fold(0.0, f64::max);
    let headline = Headline { name: "query p99 in the worst phase", value, unit: "ms" };
    Ok(Measurement { results: json!({"phases": reports}), headline })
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

async fn run_phases(
    run: &Run,
    mut cluster: Option<&mut LocalCluster>,
    traffic: &Traffic,
    phases: Vec<Phase>,
    mut start: Duration,
) -> Vec<PhaseRecord> {
    run.driver.sleep_until(start).await;
    let (mut records, mut cache_loss) = (Vec::new(), CacheLoss::Setup);
    for phase in phases {
        if phase.drop_caches {
            cache_loss = CacheLoss::Drop(start);
        }
        let duration = phase.get_duration();
        traffic.start_phase(phase.rate_percent.map_or(100, NonZeroU32::get), duration);
        let record_usage = UsageSeries::record_usage(run, start..start + duration);
        let setup = apply_changes(run, cluster.as_deref_mut(), &phase);
        let (setup, series) = tokio::join!(tokio::time::timeout(duration, setup), record_usage);
        let setup = setup.context("the changes took longer than the phase").flatten();
        let setup_error = setup.err().map(|error| format!("{error:#}"));
        let unready_nodes = run.driver.client.take_unready_nodes();
        records.push(PhaseRecord { phase, series, cache_loss, unready_nodes, setup_error });
        start += duration;
    }
    records
}

/// Only the first shard makes the calls.
async fn apply_changes(run: &Run, cluster: Option<&mut LocalCluster>, phase: &Phase) -> Result<()> {
    if run.corpus.get_arguments().shard.index > 0 {
        return Ok(());
    }
    if let Some(profile) = phase.profile {
        run.target.set_profile(profile).await.context("setting the profile")?;
    }
    if let Some(faults) = &phase.store_faults {
        let calls = run.target.stores.shards.iter().map(|shard| shard.set_faults(faults));
        try_join_all(calls).await.context("setting the store's faults")?;
    }
    if phase.drop_caches {
        run.target.client.drop_caches().await.context("dropping caches")?;
    }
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

fn report_phase(traffic: &Traffic, history: &History, record: PhaseRecord) -> PhaseReport {
    let PhaseRecord { phase, series, cache_loss, unready_nodes, setup_error } = record;
    let mut live_node_queries = history.get_queries(&series.window);
    live_node_queries.retain(|query| !unready_nodes.contains(&query.node_index));
    PhaseReport {
        phase,
        setup_error,
        unready_node_count: unready_nodes.len(),
        live_node_queries: QuerySummary::new(&live_node_queries),
        window: WindowReport::new(traffic, history, &series, cache_loss),
    }
}

fn print_phase(report: &PhaseReport) {
    report.window.print_summary(&report.phase.name);
    if report.unready_node_count > 0 {
        table::print_queries("  through live nodes", &report.live_node_queries);
    }
    if let Some(error) = &report.setup_error {
        println!("  error: {error}");
    }
}
