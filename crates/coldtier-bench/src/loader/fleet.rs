//! Loads the fleet corpus, whose namespaces are server-side copies.
//!
//! The simulated store keeps the bytes of a copy once only if its source is in the same bucket. So
//! every bucket gets each source, as a namespace that takes no traffic.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use coldtier_storage::keys::{compute_slot, get_slot_prefix};
use futures::future::try_join_all;
use twox_hash::XxHash3_64;

use super::{
    LoaderArgs, for_each_namespace, run_concurrently, wait_for_compaction, write_namespaces,
};
use crate::client::{Client, encode_write, retry_request};
use crate::corpus::{Corpus, Source, find_name};
use crate::random::Random;
use crate::target::Target;

/// A deletion and a copy take about 7 round trips, so each node makes about 100 copies a second.
const COPY_CONCURRENCY_PER_NODE: usize = 64;
/// Fits the connections of a process with 20,000 file descriptors.
const COPY_CONCURRENCY_MAX: usize = 4800;
/// Between one pair of buckets.
const SOURCE_COPY_CONCURRENCY: usize = 3;
/// Every source whose index is 1 modulo this has an edit history.
const EDITED_SOURCE_INTERVAL: usize = 3;
/// A history rewrites about 4% of the rows. A settled namespace keeps that many deleted rows.
const ROWS_PER_EDIT: usize = 300;
const EDIT_COUNT_MAX: usize = 200;
const EDIT_CONCURRENCY: usize = 4;

/// Replaces the sources in every bucket, unless `--reuse-sources` is given, and then all copies.
pub(super) async fn load_fleet(
    target: &Target,
    corpus: &Corpus,
    arguments: &LoaderArgs,
) -> Result<()> {
    ensure!(
        corpus.get_arguments().shard.count == 1,
        "the fleet corpus is loaded without --shard; run `coldtier bench load` once, then use --skip-load"
    );
    let (bucket_count, start) = (target.count_buckets()?, Instant::now());
    if !arguments.reuse_sources {
        let loader = SourceLoader { client: &target.client, corpus, arguments, bucket_count };
        loader.write_sources(&loader.list_sources(), 0).await?;
        eprintln!("the sources are in the first bucket after {:.1?}", start.elapsed());
        // Each step doubles the buckets that have the sources, and reads each of them once.
        for loaded_count in (0..).map(|step| 1 << step).take_while(|&count| count < bucket_count) {
            let buckets = loaded_count..bucket_count.min(2 * loaded_count);
            try_join_all(buckets.map(|index| loader.copy_sources(index - loaded_count, index)))
                .await?;
        }
        eprintln!("the sources are in all buckets after {:.1?}", start.elapsed());
        if !corpus.is_copy(0) {
            let name = corpus.get_name(0);
            target.client.delete_namespace(&name).await?;
            write_namespaces(&target.client, &[(name.clone(), corpus.get_source(0))], arguments)
                .await?;
            wait_for_compaction(&target.client, &name).await?;
        }
    }
    let copies = corpus.get_shard_namespaces().filter(|&index| corpus.is_copy(index));
    copy_namespaces(target, corpus, copies.collect()).await
}

/// Replaces namespaces of the fleet corpus with new copies of their sources.
pub(crate) async fn copy_namespaces(
    target: &Target,
    corpus: &Corpus,
    namespace_indexes: Vec<usize>,
) -> Result<()> {
    let (client, bucket_count) = (&target.client, target.count_buckets()?);
    let copy_namespace = async |index| {
        let name = corpus.get_name(index);
        let bucket_index = select_bucket(compute_slot(&name), bucket_count);
        let source_name =
            get_source_name(corpus, corpus.get_source_index(index), bucket_index, bucket_count);
        Ok(retry_request(|| client.replace_with_copy(&name, &source_name)).await?)
    };
    let concurrency = COPY_CONCURRENCY_MAX.min(COPY_CONCURRENCY_PER_NODE * client.get_node_count());
    run_concurrently("copying namespaces", namespace_indexes, concurrency, copy_namespace).await
}

struct SourceLoader<'a> {
    client: &'a Client,
    corpus: &'a Corpus,
    arguments: &'a LoaderArgs,
    bucket_count: usize,
}

impl SourceLoader<'_> {
    fn list_sources(&self) -> Vec<usize> {
        (0..self.corpus.get_source_count()).filter(|&index| self.corpus.is_copy(index)).collect()
    }

    fn get_name(&self, source_index: usize, bucket_index: usize) -> String {
        get_source_name(self.corpus, source_index, bucket_index, self.bucket_count)
    }

    /// Upserts the rows of sources. They settle first, or each copy would be compacted separately.
    async fn write_sources(&self, source_indexes: &[usize], bucket_index: usize) -> Result<()> {
        let Self { client, corpus, arguments, .. } = *self;
        let get_namespace = |index| (self.get_name(index, bucket_index), corpus.get_source(index));
        let namespaces: Vec<_> = source_indexes.iter().copied().map(get_namespace).collect();
        try_join_all(namespaces.iter().map(|(name, _)| client.delete_namespace(name))).await?;
        write_namespaces(client, &namespaces, arguments).await?;
        let settle_source = async |index| {
            let (name, source) = get_namespace(index);
            wait_for_compaction(client, &name).await?;
            if index % EDITED_SOURCE_INTERVAL == 1 {
                write_edit_history(client, &name, &*source).await?;
                wait_for_compaction(client, &name).await?;
            }
            Ok(())
        };
        for_each_namespace("settling sources", source_indexes.to_vec(), settle_source).await
    }

    /// A copy between buckets passes through a node, and a large one can exceed the request's
    /// deadline. That source is written row by row instead.
    async fn copy_sources(&self, from_bucket: usize, to_bucket: usize) -> Result<()> {
        let copy_source = async |index| {
            let (source_name, name) =
                (self.get_name(index, from_bucket), self.get_name(index, to_bucket));
            let Err(error) = self.client.replace_with_copy(&name, &source_name).await else {
                return Ok(());
            };
            eprintln!("writing the rows of {name}, because its copy failed: {error}");
            self.write_sources(&[index], to_bucket).await
        };
        let indexes = self.list_sources();
        run_concurrently("copying sources", indexes, SOURCE_COPY_CONCURRENCY, copy_source).await
    }
}

/// Saves random files unchanged, which leaves deleted rows and small segments but the same contents.
async fn write_edit_history(client: &Client, name: &str, source: &dyn Source) -> Result<()> {
    let row_count = source.get_row_count();
    let save_file = async |edit_index| {
        let row_index = Random::new(row_count as u64, edit_index as u64).sample_index(row_count);
        let body = encode_write(&source.generate_edit(source.get_file_rows(row_index), 0))?;
        client.write_with_retries(name, body).await.with_context(|| format!("editing {name}"))
    };
    let edit_indexes = (0..row_count.div_ceil(ROWS_PER_EDIT).min(EDIT_COUNT_MAX)).collect();
    run_concurrently("editing a source", edit_indexes, EDIT_CONCURRENCY, save_file).await
}

/// Returns the name with the lowest suffix that hashes to `bucket_index`.
fn get_source_name(
    corpus: &Corpus,
    source_index: usize,
    bucket_index: usize,
    bucket_count: usize,
) -> String {
    let prefix = format!("{}-source{source_index}", corpus.get_name_prefix());
    find_name(&prefix, |slot| select_bucket(slot, bucket_count) == bucket_index)
}

/// The bucket of a slot is part of the stored format.
fn select_bucket(slot: u16, bucket_count: usize) -> usize {
    let prefix = get_slot_prefix(slot);
    (XxHash3_64::oneshot(prefix.trim_end_matches('/').as_bytes()) % bucket_count as u64) as usize
}
