//! Writes a corpus through the HTTP API.

mod fleet;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

pub(crate) use self::fleet::copy_namespaces;
use crate::client::{Client, encode_bulk_write};
use crate::corpus::{Corpus, Source};
use crate::model::Write;
use crate::progress::create_progress_bar;
use crate::target::Target;

/// Requests in flight when each carries little data.
const SMALL_REQUEST_CONCURRENCY: usize = 256;
/// A small batch counts as at least `1 / SMALL_BATCH_DIVISOR` of a full one.
const SMALL_BATCH_DIVISOR: u32 = 64;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(3600);
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Options of bulk loading.
#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Loading")]
pub(crate) struct LoaderArgs {
    /// Rows in each write.
    #[arg(long, default_value_t = 5000)]
    #[arg(value_parser = value_parser!(u32).range(1..=100_000))]
    pub batch_rows: u32,
    /// Full batches in flight; smaller ones count in proportion.
    #[arg(long, default_value_t = 8)]
    #[arg(value_parser = value_parser!(u32).range(1..=10_000))]
    pub concurrency: u32,
    /// Send `disable_backpressure`, which saves rewrites at a cost to cold queries during the load.
    #[arg(long)]
    pub disable_backpressure: bool,
    /// Copy the fleet corpus from the sources of an earlier load, as after an interrupted run.
    #[arg(long)]
    pub reuse_sources: bool,
    /// Do not delete the namespaces first, because the store is new.
    #[arg(long)]
    pub skip_delete: bool,
}

/// The name and contents of a namespace to write.
type NamedSource = (String, Arc<dyn Source>);

/// Replaces the shard's namespaces with the corpus, and waits until they have settled.
pub(crate) async fn load_corpus(
    target: &Target,
    corpus: &Corpus,
    arguments: &LoaderArgs,
) -> Result<()> {
    if corpus.is_fleet() {
        return fleet::load_fleet(target, corpus, arguments).await;
    }
    ensure!(!arguments.reuse_sources, "--reuse-sources needs --corpus fleet");
    let client = &target.client;
    if !arguments.skip_delete {
        delete_corpus(client, corpus).await?;
    }
    write_corpus(client, corpus, arguments).await?;
    wait_until_settled(client, corpus).await
}

/// Deletes the shard's namespaces.
pub(crate) async fn delete_corpus(client: &Client, corpus: &Corpus) -> Result<()> {
    let delete = async |index| Ok(client.delete_namespace(&corpus.get_name(index)).await?);
    for_each_namespace("deleting namespaces", corpus.get_shard_namespaces().collect(), delete).await
}

/// Upserts every row of the shard.
pub(crate) async fn write_corpus(
    client: &Client,
    corpus: &Corpus,
    arguments: &LoaderArgs,
) -> Result<()> {
    let namespaces = corpus
        .get_shard_namespaces()
        .map(|index| (corpus.get_name(index), corpus.get_source(index)));
    write_namespaces(client, &Vec::from_iter(namespaces), arguments).await
}

async fn write_namespaces(
    client: &Client,
    namespaces: &[NamedSource],
    arguments: &LoaderArgs,
) -> Result<()> {
    let row_counts = namespaces.iter().map(|(_, source)| source.get_row_count() as u64);
    let progress = create_progress_bar("writing rows", row_counts.sum());
    let LoaderArgs { batch_rows, concurrency, disable_backpressure, .. } = *arguments;
    let row_permits = Arc::new(Semaphore::new((batch_rows * concurrency) as usize));
    let groups = namespaces.chunks(concurrency as usize);
    let mut tasks = JoinSet::new();
    for (namespace, rows) in groups.flat_map(|group| interleave_batches(group, batch_rows)) {
        let weight = (rows.len() as u32).max(batch_rows / SMALL_BATCH_DIVISOR);
        let permit = Arc::clone(&row_permits).acquire_many_owned(weight).await?;
        while let Some(result) = tasks.try_join_next() {
            progress.inc(result??);
        }
        let (client, (name, source)) = (client.clone(), namespace.clone());
        tasks.spawn(async move {
            let (_permit, row_count) = (permit, rows.len() as u64);
            let body = tokio::task::spawn_blocking(move || {
                let upserts =
                    rows.map(|row_index| source.generate_document(row_index, 0)).collect();
                encode_bulk_write(&Write { upserts, ..Write::default() }, disable_backpressure)
            });
            let result = client.write_with_retries(&name, body.await??).await;
            result.map(|()| row_count).with_context(|| format!("writing to namespace {name}"))
        });
    }
    while let Some(result) = tasks.join_next().await {
        progress.inc(result??);
    }
    Ok(())
}

/// Returns the first batch of each namespace, then the second of each, and so on.
fn interleave_batches(
    namespaces: &[NamedSource],
    batch_rows: u32,
) -> Vec<(&NamedSource, Range<usize>)> {
    let batch_rows = batch_rows as usize;
    let mut batches = Vec::new();
    for namespace in namespaces {
        let row_count = namespace.1.get_row_count();
        let starts = (0..row_count).step_by(batch_rows);
        batches.extend(starts.map(|start| (namespace, start..row_count.min(start + batch_rows))));
    }
    batches.sort_by_key(|(_, rows)| rows.start);
    batches
}

/// Waits until no namespace of the shard has compaction pending.
pub(crate) async fn wait_until_settled(client: &Client, corpus: &Corpus) -> Result<()> {
    let wait = async |index| wait_for_compaction(client, &corpus.get_name(index)).await;
    for_each_namespace("settling namespaces", corpus.get_shard_namespaces().collect(), wait).await
}

async fn wait_for_compaction(client: &Client, name: &str) -> Result<()> {
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    while !client.is_settled(name).await? {
        ensure!(Instant::now() < deadline, "{name} did not settle within {SETTLE_TIMEOUT:?}");
        tokio::time::sleep(SETTLE_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Runs `action` on many namespaces concurrently, under a progress bar.
pub(crate) async fn for_each_namespace(
    label: &'static str,
    namespace_indexes: Vec<usize>,
    action: impl AsyncFn(usize) -> Result<()>,
) -> Result<()> {
    run_concurrently(label, namespace_indexes, SMALL_REQUEST_CONCURRENCY, action).await
}

async fn run_concurrently(
    label: &'static str,
    namespace_indexes: Vec<usize>,
    concurrency: usize,
    action: impl AsyncFn(usize) -> Result<()>,
) -> Result<()> {
    let progress = create_progress_bar(label, namespace_indexes.len() as u64);
    let run_action = async |index| {
        action(index).await.with_context(|| format!("{label}: namespace index {index}"))?;
        progress.inc(1);
        Ok(())
    };
    let indexes = stream::iter(namespace_indexes).map(Ok);
    indexes.try_for_each_concurrent(concurrency, &run_action).await
}
