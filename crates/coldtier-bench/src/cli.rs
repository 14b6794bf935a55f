//! The `coldtier bench` command.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

use crate::consistency::check::check_record;
use crate::consistency::record::read_record;
use crate::corpus::{Corpus, CorpusArgs, export_source};
use crate::loader::{LoaderArgs, load_corpus};
use crate::progress::create_progress_bar;
use crate::target::{Target, TargetArgs};
use crate::workloads::{Workload, run_workload};

/// Arguments of `coldtier bench`.
#[derive(Debug, clap::Args)]
pub struct BenchArgs {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Prints a corpus's size, and writes its namespaces to files.
    Generate(GenerateArgs),
    /// Replaces a corpus's namespaces in a cluster, waits until they have settled, and drops all caches.
    Load(Box<LoadArgs>),
    /// Runs a workload and checks its answers.
    Run {
        #[command(subcommand)]
        workload: Box<Workload>,
    },
    /// Verifies a record of `run node-loss` against each promise.
    Check {
        /// The record's file.
        record: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
struct GenerateArgs {
    /// Writes each namespace as a corpus directory below this one.
    #[arg(long)]
    output: Option<PathBuf>,
    #[command(flatten)]
    corpus: CorpusArgs,
}

#[derive(Debug, clap::Args)]
struct LoadArgs {
    #[command(flatten)]
    target: TargetArgs,
    #[command(flatten)]
    corpus: CorpusArgs,
    #[command(flatten)]
    loader: LoaderArgs,
}

/// Runs `coldtier bench` on a multi-threaded Tokio runtime. SIGINT and SIGTERM cancel it, which
/// stops a local cluster.
pub async fn run(arguments: BenchArgs) -> Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        result = run_command(arguments.command) => result,
        _ = interrupt.recv() => bail!("cancelled by SIGINT"),
        _ = terminate.recv() => bail!("cancelled by SIGTERM"),
    }
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Generate(arguments) => generate_corpus(&arguments).await,
        Command::Load(arguments) => load_cluster(&arguments).await,
        Command::Run { workload } => run_workload(&workload).await,
        Command::Check { record } => crate::run_blocking(move || check_file(&record)).await,
    }
}

fn check_file(path: &Path) -> Result<()> {
    let report = check_record(&read_record(path)?);
    println!("{report}");
    let violation_count = report.count_violations();
    ensure!(violation_count == 0, "{} has {violation_count} violations", path.display());
    ensure!(report.checked_count > 0, "{} has no operations", path.display());
    Ok(())
}

async fn generate_corpus(arguments: &GenerateArgs) -> Result<()> {
    let corpus = Corpus::open(&arguments.corpus, 1)?;
    if let Some(output_directory) = &arguments.output {
        let progress = create_progress_bar("generating rows", corpus.count_shard_rows());
        for index in corpus.get_shard_namespaces() {
            let (source, progress) = (corpus.get_source(index), progress.clone());
            let directory = output_directory.join(corpus.get_name(index));
            let export = move || {
                export_source(&*source, &directory, &progress)
                    .with_context(|| format!("writing {}", directory.display()))
            };
            crate::run_blocking(export).await?;
        }
    }
    println!("{}", describe_corpus(&corpus));
    Ok(())
}

async fn load_cluster(arguments: &LoadArgs) -> Result<()> {
    let TargetArgs { url, data_dir, .. } = &arguments.target;
    ensure!(!url.is_empty() || data_dir.is_some(), "load needs --url or --data-dir");
    let corpus = Corpus::open(&arguments.corpus, arguments.target.count_nodes())?;
    let target = Target::open(&arguments.target).await?;
    target.apply_profile().await?;
    let start = Instant::now();
    load_corpus(&target, &corpus, &arguments.loader).await?;
    target.client.drop_caches().await.context("dropping caches")?;
    println!("loaded {} in {:.1} s", describe_corpus(&corpus), start.elapsed().as_secs_f64());
    Ok(())
}

fn describe_corpus(corpus: &Corpus) -> String {
    let (row_count, prefix) = (corpus.count_shard_rows(), corpus.get_name_prefix());
    format!("{row_count} rows in {} namespaces {prefix}-*", corpus.get_shard_namespaces().count())
}
