//! The `cold` workload: first queries to uncached namespaces.
//!
//! Each round drops all caches and sends one query to each namespace, at `--rate`. More
//! `--namespaces` give more samples per round. When prefetch has ended, the round repeats its
//! queries, which gives warm latency and recall for the same classes. The headline is the p99 over
//! all cold queries. With the default of 20 `--samples`, a single class's p99 is its maximum.
//!
//! | `--classes`, each with prose and with pasted code | Query |
//! |---|---|
//! | `vector`, `keyword`, `hybrid` | No filter. |
//! | `filtered`, `hybrid-filtered` | A random row's ancestor directory, its language, or both. |
//! | `filtered-0.01`, `-0.1`, `-1`, `-10`, `-50`, `-99` | Vector search in directories and files with that percentage of the rows, within a factor of 1.25, but at least one file. |
//! | `opposing-1`, `opposing-10` | The same, in the directory farthest from the query among 16 candidates. |
//! | `excluding` | Vector search outside the directory nearest to the query among 16 candidates, which has 10% of the rows. |
//! | `suffix-glob` | Vector search in the paths that end with a random row's extension and up to two characters before it. |
//! | `line-range` | Vector search in the rows whose `start_line` is at least a random row's. |
//! | `word`, `rare-topic`, `unrelated` | Hard queries, which `queries/hard.rs` describes. They run only if they are named. |
//!
//! Round trips, GETs and MB come from the store's log, with prefetch reported separately. Round
//! trips are the longest chain of requests that do not overlap, which overcounts if a starved node
//! sends a round late. The log also divides the latency of all queries, and of the slowest 2%, into
//! time to first bytes, transfer, and time between and outside the rounds. Without a log (no
//! `--store-url`, or the `instant` profile), they come from the response's `performance`. The JSON
//! has both. `mix_cost` weights the classes as the traffic of `steady` does.
//!
//! `--edits N` first sends N edits to each namespace and kills the nodes before compaction settles.
//! `--directory-deletes` of them, evenly spaced, delete a directory with up to 4% of the rows (at
//! most 5,000); they are reported with the branch switches. `--write-first` sends a file save
//! before each cold query, and `--burst N` sends N parallel queries after it; both count reads from
//! the responses. `--cold-only` neither waits for prefetch nor repeats the queries. It is implied
//! above 2.5M rows, whose prefetch would exceed its timeout.

mod attribution;
pub(super) mod breakdown;
mod report;

use std::time::Duration;

use anyhow::{Context, Result};
use clap::{ValueEnum, value_parser};
use coldtier_simstore::{LogEntry, Profile};
use futures::future::join_all;
use serde::Serialize;

use super::{CommonArgs, Measurement, Run};
use crate::arguments::parse_positive;
use crate::corpus::DELETED_REVISION;
use crate::driver::{Driver, PlannedQuery};
use crate::progress::create_progress_bar;
use crate::queries::{PathCatalog, QueryArgs, QueryClass, Search};
use crate::random::Random;
use crate::statistics::compute_mean;

/// The default rate makes the nodes prefetch this many rows a second, about 500 MB.
const PREFETCHED_ROW_RATE: f64 = 250_000.0;
/// The longest wait for prefetch in each round.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// A deleted directory has at most this share of the rows, and few enough to restore in one write.
const DELETED_SHARE_MAX: f64 = 0.04;
const DELETED_ROWS_MAX: f64 = 5000.0;

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct ColdArgs {
    /// Searches to measure, comma-separated, each with prose and with code [default: all but the hard ones].
    #[arg(long, value_enum, value_delimiter = ',')]
    classes: Vec<Search>,
    /// Cold queries of each class.
    #[arg(long, default_value_t = 20)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    samples: u32,
    /// Cold queries per second [default: 250,000 / rows, from 0.5 to 50].
    #[arg(long, value_parser = parse_positive)]
    rate: Option<f64>,
    /// First edit each namespace this many times, then kill the nodes and empty their disks.
    #[arg(long, default_value_t = 0)]
    edits: u32,
    /// How many of --edits delete a directory with up to 4% of the rows.
    #[arg(long, default_value_t = 0, requires = "edits")]
    directory_deletes: u32,
    /// Send a file save as each namespace's first request, and the query once it is acknowledged.
    #[arg(long)]
    write_first: bool,
    /// Send this many further queries, in parallel, when a cold query has been answered.
    #[arg(long, default_value_t = 0)]
    burst: usize,
    /// Start the next round without waiting for prefetch or repeating the queries warm.
    #[arg(long)]
    cold_only: bool,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    queries: QueryArgs,
}

/// The requests that one namespace gets in a round.
struct Session {
    edit_seed: Option<u64>,
    query: PlannedQuery,
    burst: Vec<PlannedQuery>,
}

/// One query, sent cold and then warm.
struct Sample {
    /// Indexes into the history's queries.
    cold_index: usize,
    burst_indexes: Vec<usize>,
    warm_index: Option<usize>,
    /// The store's requests for the namespace, from the cold query until prefetch ended.
    log_entries: Vec<LogEntry>,
}

pub(super) async fn measure_cold(run: &mut Run, arguments: &ColdArgs) -> Result<Measurement> {
    run.prepare_corpus(&arguments.common).await?;
    let mut random = Random::new(arguments.queries.traffic_seed, 0);
    let searches = match &arguments.classes[..] {
        [] => Search::value_variants()
            .iter()
            .filter(|search| !Search::HARD.contains(search))
            .copied()
            .collect(),
        searches => searches.to_vec(),
    };
    // Shuffled, so that no class is tied to a namespace or a position in the round.
    let mut classes = QueryClass::list_classes(&searches).repeat(arguments.samples as usize);
    classes.sort_by_cached_key(|_| random.sample_u64());
    let namespaces: Vec<_> = run.corpus.get_shard_namespaces().take(classes.len()).collect();
    let catalogs: Vec<_> = namespaces
        .iter()
        .map(|&index| (index, PathCatalog::new(run.corpus.get_source(index))))
        .collect();
    if arguments.edits > 0 {
        send_edits(run, &catalogs, arguments, &mut random).await;
        run.target.restart_with_empty_disks().await?;
    }

    let row_counts = namespaces.iter().map(|&index| f64::from(run.corpus.get_row_counts()[index]));
    let prefetched_rows_max = PREFETCHED_ROW_RATE * PREFETCH_TIMEOUT.as_secs_f64();
    let is_cold_only =
        arguments.cold_only || row_counts.clone().any(|rows| rows > prefetched_rows_max);
    let default_rate = (PREFETCHED_ROW_RATE / compute_mean(row_counts)).clamp(0.5, 50.0);
    let interval = Duration::try_from_secs_f64(1.0 / arguments.rate.unwrap_or(default_rate))?;
    let progress = create_progress_bar("cold queries", classes.len() as u64);
    let start_usage = run.target.stores.get_usage().await?;
    let mut samples = Vec::new();
    for round in classes.chunks(catalogs.len()) {
        let plan_session = |(&class, (namespace_index, catalog)): (_, &(usize, _))| {
            let edit_seed = arguments.write_first.then(|| random.sample_u64());
            let mut plan_query = |class: Option<QueryClass>| {
                let class = class.unwrap_or_else(|| *random.choose_item(&classes));
                let query = arguments.queries.generate_query(class, catalog, &mut random);
                PlannedQuery { namespace_index: *namespace_index, class, query }
            };
            let query = plan_query(Some(class));
            let burst = (0..arguments.burst).map(|_| plan_query(None)).collect();
            Session { edit_seed, query, burst }
        };
        let sessions: Vec<_> = round.iter().zip(&catalogs).map(plan_session).collect();
        samples.extend(run_round(run, &sessions, interval, is_cold_only).await?);
        progress.inc(round.len() as u64);
    }
    drop(progress);
    let usage = run.target.stores.get_usage_since(start_usage).await?;
    run.check_answers().await;
    // The log has no latency to tell rounds apart by, or does not say which request made a read.
    let profile = run.target.stores.get_profile().await?;
    let has_log = profile.is_some_and(|profile| profile != Profile::Instant)
        && !arguments.write_first
        && arguments.burst == 0;
    Ok(report::report_cold(run, &samples, has_log, usage))
}

/// The namespaces advance in step, so that none has time to settle before the nodes are killed.
async fn send_edits(
    run: &Run,
    catalogs: &[(usize, PathCatalog)],
    arguments: &ColdArgs,
    random: &mut Random,
) {
    let (driver, edit_count) = (&run.driver, u64::from(arguments.edits));
    let progress = create_progress_bar("edits per namespace", edit_count);
    let count_deletes = |position| position * u64::from(arguments.directory_deletes) / edit_count;
    for position in 0..edit_count {
        let seed = random.sample_u64();
        let send_edit = async |(index, catalog): &(usize, PathCatalog)| {
            let mut random = Random::new(seed, *index as u64);
            let row_count = f64::from(run.corpus.get_row_counts()[*index]);
            let rows_max = (row_count * DELETED_SHARE_MAX).min(DELETED_ROWS_MAX) as usize;
            if count_deletes(position + 1) > count_deletes(position)
                && let Some(rows) = catalog.sample_directory(rows_max, &mut random)
            {
                driver.execute_write(*index, rows, DELETED_REVISION, driver.get_time()).await;
            } else {
                driver.execute_edit(*index, driver.get_time(), &mut random).await;
            }
        };
        join_all(catalogs.iter().map(&send_edit)).await;
        progress.inc(1);
    }
}

async fn run_round(
    run: &Run,
    sessions: &[Session],
    interval: Duration,
    is_cold_only: bool,
) -> Result<Vec<Sample>> {
    let driver = &run.driver;
    run.target.client.drop_caches().await.context("dropping caches")?;
    let mut log = run.target.stores.open_log(run.corpus.get_name_prefix()).await?;
    let start = driver.get_time();
    let send_cold = |(session, position)| run_session(driver, session, start + interval * position);
    let mut samples = join_all(sessions.iter().zip(0..).map(send_cold)).await;
    let mut entries = if is_cold_only {
        log.read_entries().await?
    } else {
        log.read_until_idle(PREFETCH_TIMEOUT).await?
    };

    for (Session { query, .. }, sample) in sessions.iter().zip(&mut samples) {
        let key_part = format!("/{}/", run.corpus.get_name(query.namespace_index));
        sample.log_entries = entries.extract_if(.., |e| e.key.contains(&key_part)).collect();
        if !is_cold_only {
            let repetition = driver.execute_query(query.clone(), driver.get_time(), |_| true);
            sample.warm_index = Some(repetition.await);
        }
    }
    Ok(samples)
}

async fn run_session(driver: &Driver, session: &Session, mut scheduled: Duration) -> Sample {
    driver.sleep_until(scheduled).await;
    if let Some(seed) = session.edit_seed {
        let mut random = Random::new(seed, 0);
        driver.execute_edit(session.query.namespace_index, scheduled, &mut random).await;
        scheduled = driver.get_time();
    }
    let cold_index = driver.execute_query(session.query.clone(), scheduled, |_| true).await;
    let answered = driver.get_time();
    let send_query = |query: &PlannedQuery| driver.execute_query(query.clone(), answered, |_| true);
    let burst_indexes = join_all(session.burst.iter().map(send_query)).await;
    Sample { cold_index, burst_indexes, warm_index: None, log_entries: Vec::new() }
}
