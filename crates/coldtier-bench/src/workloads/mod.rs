//! The named workloads of `coldtier bench run`, and the steps that they share.

mod cache_loss;
mod cold;
mod coordination;
mod deploy;
mod failure;
mod hot_tenant;
mod ingest;
mod monorepo;
mod node_loss;
mod overload;
mod scenario;
mod steady;
mod tail_report;
mod time_report;
mod time_series;
mod window_report;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;

use crate::checker::{CheckReport, check_history};
use crate::corpus::{Corpus, CorpusArgs};
use crate::driver::Driver;
use crate::history::History;
use crate::loader::{LoaderArgs, copy_namespaces, load_corpus};
use crate::read_back::read_back_writes;
use crate::summary::count_errors;
use crate::target::{Target, TargetArgs};
use crate::traffic::{Traffic, TrafficArgs};

/// The longest wait for the prefetch of the active namespaces.
const WARMING_TIMEOUT: Duration = Duration::from_secs(120);

/// A workload and its options.
#[derive(Debug, Serialize, clap::Subcommand)]
#[serde(tag = "workload", rename_all = "kebab-case")]
pub(crate) enum Workload {
    /// First queries to uncached namespaces, by query class.
    Cold(cold::ColdArgs),
    /// The mix of queries and writes on cached namespaces; with --saturate, peak throughput.
    Steady(steady::SteadyArgs),
    /// The mix while every cache is emptied.
    CacheLoss(cache_loss::CacheLossArgs),
    /// The mix and a recorded history while nodes and the store fail.
    NodeLoss(node_loss::NodeLossArgs),
    /// The mix while a node is slow, or a node, a zone or a bucket is lost.
    Failure(failure::FailureArgs),
    /// The mix while every node is replaced in turn.
    Deploy(deploy::DeployArgs),
    /// The mix while one tenant sends half of all traffic, overloads the cluster or bulk-loads.
    HotTenant(hot_tenant::HotTenantArgs),
    /// The mix at multiples of the capacity, with the SDKs' retries, and the recovery from it.
    Overload(overload::OverloadArgs),
    /// Bulk loading, including compaction.
    Ingest(ingest::IngestArgs),
    /// Bursts of queries, saves and branch switches on one large namespace, among the mix.
    Monorepo(monorepo::MonorepoArgs),
    /// The mix through a list of phases: cache losses, store faults and changes of rate.
    Scenario(scenario::ScenarioArgs),
}

/// Options of every workload.
#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct CommonArgs {
    /// File for the JSON report [default: bench-WORKLOAD.json].
    #[arg(long)]
    output: Option<PathBuf>,
    /// Use the corpus that is already in the cluster.
    #[arg(long)]
    skip_load: bool,
    #[command(flatten)]
    target: TargetArgs,
    #[command(flatten)]
    corpus: CorpusArgs,
    #[command(flatten)]
    loader: LoaderArgs,
}

/// The one figure of a run.
#[derive(Debug, Serialize)]
struct Headline {
    name: &'static str,
    value: f64,
    unit: &'static str,
}

/// What a workload measured.
struct Measurement {
    results: serde_json::Value,
    headline: Headline,
}

/// The JSON report of a run.
struct ReportFile {
    path: PathBuf,
    /// The fields that are known before the run.
    header: serde_json::Value,
}

impl ReportFile {
    /// Replaces the file atomically, and returns its path. `check` is absent until the run's end.
    fn write_report(
        &self,
        measurement: &Measurement,
        history: &History,
        check: Option<&CheckReport>,
    ) -> Result<&Path> {
        let mut report = self.header.clone();
        report["headline"] = json!(measurement.headline);
        report["check"] = json!(check);
        report["errors"] = json!(count_errors(&history.queries, &history.writes));
        report["results"] = measurement.results.clone();
        let contents = format!("{report}\n");
        // A rename would replace a device or a link, such as /dev/stdout.
        let result = if self.path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
            fs::write(&self.path, contents)
        } else {
            let partial_path = self.path.with_added_extension("partial");
            fs::write(&partial_path, contents).and_then(|()| fs::rename(partial_path, &self.path))
        };
        result.with_context(|| format!("writing {}", self.path.display()))?;
        Ok(&self.path)
    }
}

/// The cluster, corpus and records of one run.
struct Run {
    report_file: Arc<ReportFile>,
    target: Target,
    corpus: Arc<Corpus>,
    driver: Arc<Driver>,
    history: History,
    check: CheckReport,
    /// Set by a workload that reads its writes back before the other checks.
    read_back_result: Option<Result<CheckReport>>,
    /// Lines that precede the headline.
    headline_details: Vec<String>,
}

impl Run {
    /// Loads the corpus unless `--skip-load` is given, and then applies `--profile`.
    async fn prepare_corpus(&self, arguments: &CommonArgs) -> Result<()> {
        ensure!(
            !(arguments.skip_load && self.target.is_temporary()),
            "--skip-load needs --url or --data-dir"
        );
        if !arguments.skip_load {
            load_corpus(&self.target, &self.corpus, &arguments.loader).await?;
        }
        self.target.apply_profile().await
    }

    /// Returns a traffic generator whose active namespaces are cached, except in the fleet corpus.
    /// With several shards, the others are uncached only if no run has used them since the load.
    async fn prepare_traffic(&self, arguments: &TrafficArgs) -> Result<Arc<Traffic>> {
        if self.corpus.get_arguments().shard.count == 1 {
            self.target.client.drop_caches().await.context("dropping caches")?;
        }
        let traffic = Traffic::new(Arc::clone(&self.driver), arguments);
        if self.corpus.is_fleet() {
            // Without the bucket count, the corpus could not be restored after the run.
            return self.target.count_buckets().map(|_| traffic);
        }
        let mut log = self.target.stores.open_log(self.corpus.get_name_prefix()).await?;
        traffic.prefetch_active_namespaces().await?;
        if arguments.start_at.is_none() {
            log.read_until_idle(WARMING_TIMEOUT).await?;
        }
        Ok(traffic)
    }

    /// Undoes the run's writes. A new copy also has the segments of the original.
    async fn restore_corpus(&self) -> Result<()> {
        let writes = self.history.writes.iter().cloned();
        let (copy_writes, other_writes): (Vec<_>, Vec<_>) =
            writes.partition(|write| self.corpus.is_copy(write.namespace_index));
        self.driver.restore_corpus(&other_writes).await?;
        if copy_writes.is_empty() {
            return Ok(());
        }
        let edited: BTreeSet<_> = copy_writes.iter().map(|write| write.namespace_index).collect();
        copy_namespaces(&self.target, &self.corpus, Vec::from_iter(edited)).await
    }

    async fn read_back_writes(&self) -> Result<CheckReport> {
        read_back_writes(&self.target.client, &self.corpus, &self.history.writes).await
    }

    /// Moves the driver's records to `self.history`, and checks them.
    async fn check_answers(&mut self) {
        let (corpus, mut history) = (Arc::clone(&self.corpus), std::mem::take(&mut self.history));
        history.append_history(self.driver.take_history());
        let check = move || (check_history(&corpus, &mut history), history);
        (self.check, self.history) = crate::run_blocking(check).await;
    }
}

impl Workload {
    fn get_name_and_arguments(&self) -> (&'static str, &CommonArgs) {
        match self {
            Self::Cold(arguments) => ("cold", &arguments.common),
            Self::Steady(arguments) => ("steady", &arguments.common),
            Self::CacheLoss(arguments) => ("cache-loss", &arguments.common),
            Self::NodeLoss(arguments) => ("node-loss", &arguments.common),
            Self::Failure(arguments) => ("failure", &arguments.common),
            Self::Deploy(arguments) => ("deploy", &arguments.common),
            Self::HotTenant(arguments) => ("hot-tenant", &arguments.common),
            Self::Overload(arguments) => ("overload", &arguments.common),
            Self::Ingest(arguments) => ("ingest", &arguments.common),
            Self::Monorepo(arguments) => ("monorepo", &arguments.common),
            Self::Scenario(arguments) => ("scenario", &arguments.common),
        }
    }
}

/// Runs a workload, writes its report and prints its headline. Fails if an answer was wrong.
pub(crate) async fn run_workload(workload: &Workload) -> Result<()> {
    let (name, arguments) = workload.get_name_and_arguments();
    let corpus = Arc::new(Corpus::open(&arguments.corpus, arguments.target.count_nodes())?);
    let has_peer_proxy =
        matches!(workload, Workload::Failure(failure) if failure.needs_peer_proxy());
    let target = Target::open(&TargetArgs { has_peer_proxy, ..arguments.target.clone() }).await?;
    let driver = Arc::new(Driver::new(target.client.clone(), Arc::clone(&corpus)));
    let report_file = Arc::new(ReportFile {
        path: arguments.output.clone().unwrap_or_else(|| format!("bench-{name}.json").into()),
        header: json!({
            "arguments": workload,
            "node_count": target.client.get_node_count(),
            "profile": arguments.target.profile.or(target.stores.get_profile().await.ok().flatten()),
        }),
    });
    let mut run = Run {
        report_file,
        target,
        corpus,
        driver,
        history: History::default(),
        check: CheckReport::default(),
        read_back_result: None,
        headline_details: Vec::new(),
    };
    let measurement = match workload {
        Workload::Cold(arguments) => cold::measure_cold(&mut run, arguments).await?,
        Workload::Steady(arguments) => steady::measure_steady(&mut run, arguments).await?,
        Workload::CacheLoss(arguments) => {
            cache_loss::measure_cache_loss(&mut run, arguments).await?
        }
        Workload::NodeLoss(arguments) => node_loss::measure_node_loss(&mut run, arguments).await?,
        Workload::Failure(arguments) => failure::measure_failures(&mut run, arguments).await?,
        Workload::Deploy(arguments) => deploy::measure_deploy(&mut run, arguments).await?,
        Workload::HotTenant(arguments) => {
            hot_tenant::measure_hot_tenant(&mut run, arguments).await?
        }
        Workload::Overload(arguments) => overload::measure_overload(&mut run, arguments).await?,
        Workload::Ingest(arguments) => ingest::measure_ingest(&mut run, arguments).await?,
        Workload::Monorepo(arguments) => monorepo::measure_monorepo(&mut run, arguments).await?,
        Workload::Scenario(arguments) => scenario::measure_scenario(&mut run, arguments).await?,
    };

    run.report_file.write_report(&measurement, &run.history, None)?;
    // The report is also the evidence of a cluster that did not recover.
    let read_back_result = match run.read_back_result.take() {
        Some(result) => result,
        None => run.read_back_writes().await,
    };
    match &read_back_result {
        Ok(report) => run.check = run.check.merge_report(report.clone()),
        Err(error) => run.check.add_violation(format!("{error:#}")),
    }

    let path = run.report_file.write_report(&measurement, &run.history, Some(&run.check))?;

    let errors = count_errors(&run.history.queries, &run.history.writes);
    errors.iter().for_each(|(error, count)| println!("error ({count} times): {error}"));
    run.check.violation_examples.iter().for_each(|violation| println!("violation: {violation}"));
    let CheckReport { freshness_count, oracle_count, read_back_count, violation_count, .. } =
        run.check;
    println!(
        "checked: {freshness_count} versions, {oracle_count} answers against the oracle, \
         {read_back_count} writes read back, {violation_count} violations; report: {}",
        path.display()
    );
    read_back_result?;
    let restore_result =
        if run.target.is_temporary() { Ok(()) } else { run.restore_corpus().await };
    ensure!(violation_count == 0, "the run has {violation_count} violations");
    run.headline_details.iter().for_each(|line| println!("{line}"));
    let Headline { name, value, unit } = measurement.headline;
    println!("{name}: {value:.1} {unit}");
    restore_result
}
