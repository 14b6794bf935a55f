//! Times keyword, filter and pattern queries on one thread with the segments in memory, and counts
//! the reads of the same queries when nothing is cached.
//!
//! `cargo run --release -p coldtier-index --example keyword_timing -- CORPUS_DIRECTORY`

mod classes;
mod corpus;
mod reads;
mod units;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use coldtier_index::model::{QueryRequest, Schema};
use coldtier_index::plan::{DataLocation, EmptyCache, Plan, Round, SegmentName};
use coldtier_index::query::{QueryResponse, execute_query};
use coldtier_index::segment::{LiveSegment, Segment, SegmentId, Snapshot};
use rand::prelude::*;
use twox_hash::XxHash3_64;

use self::corpus::{Record, build_segments, create_schema, read_query_vectors, read_records};

#[derive(Parser)]
struct Arguments {
    /// Has `chunks.jsonl`, `queries.jsonl` and optionally `vectors.npy`.
    corpus_directory: PathBuf,
    /// Keeps the built segments for the next run.
    #[arg(long)]
    segment_directory: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    segments: usize,
    /// Makes each segment a unit, as if it were on a node of its own.
    #[arg(long)]
    units: bool,
    /// Indexes the text for regular expressions.
    #[arg(long)]
    regex: bool,
    /// The share of the rows that is deleted.
    #[arg(long, default_value_t = 0.0)]
    deleted: f64,
    /// Deletes 10 more rows of each segment before each query.
    #[arg(long)]
    writes: bool,
    /// Runs only the classes whose names match this regular expression.
    #[arg(long, default_value = "")]
    classes: regex::Regex,
    /// A query's time is the least of this many.
    #[arg(long, default_value_t = 5)]
    passes: usize,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let chunks = read_records(&arguments.corpus_directory.join("chunks.jsonl"))?;
    let queries = read_records(&arguments.corpus_directory.join("queries.jsonl"))?;
    let segments = load_segments(&arguments, &chunks)?;
    let vectors = read_query_vectors(&arguments.corpus_directory, &queries)?;
    let schema = Arc::new(create_schema(vectors[0].len(), arguments.regex));
    let classes = classes::list_classes(&chunks, &queries, &vectors, arguments.regex);
    let open_snapshot = |is_cached| open_snapshot(&arguments, &schema, &segments, is_cached);
    let root_size: usize = segments.iter().map(|(root, _)| root.len()).sum();
    let data_size: usize = segments.iter().map(|(_, data)| data.len()).sum();
    println!("{root_size} bytes of roots, {data_size} of data");
    println!(
        "{:<42} {:>7} {:>7} {:>6} {:>22} {:>22} answers",
        "class", "mean us", "p99 us", "rounds", "first: needed/MB/GETs", "later: needed/MB/GETs"
    );
    for (name, requests) in classes.iter().filter(|(name, _)| arguments.classes.is_match(name)) {
        let mut durations = vec![f64::MAX; requests.len()];
        for _ in 0..arguments.passes {
            let (mut snapshot, mut random) = (open_snapshot(true)?, StdRng::seed_from_u64(1));
            for (request, duration) in requests.iter().zip(&mut durations) {
                for live in snapshot.segments.iter_mut().filter(|_| arguments.writes) {
                    let rows =
                        (0..10).map(|_| random.random_range(0..live.segment.get_row_count()));
                    *live = live.without_rows(&rows.collect());
                }
                let start = Instant::now();
                run_request(&snapshot, &segments, request, arguments.units)?;
                *duration = duration.min(start.elapsed().as_secs_f64() * 1e6);
            }
        }
        durations.sort_by(f64::total_cmp);
        let (snapshot, count) = (open_snapshot(false)?, requests.len() as f64);
        let (mut totals, mut round_count, mut digest) = ([[0; 3]; 2], 0, 0);
        for request in requests {
            let (response, rounds) = run_request(&snapshot, &segments, request, arguments.units)?;
            digest = XxHash3_64::oneshot_with_seed(digest, format!("{response:?}").as_bytes());
            round_count += rounds.len();
            for (index, round) in rounds.iter().enumerate() {
                let [needed, bytes, gets] = &mut totals[index.min(1)];
                let (get_count, byte_count) = reads::count_reads(round);
                *needed += round.values().flatten().map(|r| r.end - r.start).sum::<u64>();
                (*bytes, *gets) = (*bytes + byte_count, *gets + get_count);
            }
        }
        let [first, later] = totals.map(|totals| {
            let [needed, bytes, gets] = totals.map(|total| total as f64 / count);
            format!("{:.2} / {:.2} / {gets:.1}", needed / 1e6, bytes / 1e6)
        });
        println!(
            "{name:<42} {:>7.0} {:>7.0} {:>6.3} {first:>22} {later:>22} {:08x}",
            durations.iter().sum::<f64>() / count,
            durations[durations.len() * 99 / 100],
            round_count as f64 / count,
            digest as u32,
        );
    }
    Ok(())
}

/// Returns the root and the data of each segment.
fn load_segments(arguments: &Arguments, chunks: &[Record]) -> Result<Vec<(Bytes, Bytes)>> {
    let Arguments { corpus_directory, segments, regex, .. } = arguments;
    let build = || build_segments(corpus_directory, chunks, *segments, *regex);
    let Some(directory) = &arguments.segment_directory else { return build() };
    let get_path = |index: usize, extension: &str| directory.join(format!("{index}.{extension}"));
    if !directory.exists() {
        let built = build()?;
        fs::create_dir_all(directory)?;
        for (index, (root, data)) in built.iter().enumerate() {
            fs::write(get_path(index, "root"), root)?;
            fs::write(get_path(index, "data"), data)?;
        }
    }
    let read_file = |index, extension| fs::read(get_path(index, extension)).map(Bytes::from);
    (0..*segments).map(|index| Ok((read_file(index, "root")?, read_file(index, "data")?))).collect()
}

/// A segment's index is the generation of its name.
fn open_snapshot(
    arguments: &Arguments,
    schema: &Arc<Schema>,
    segments: &[(Bytes, Bytes)],
    is_cached: bool,
) -> Result<Snapshot> {
    let mut random = StdRng::seed_from_u64(0);
    let open_segment = |((root, data), generation): (&(Bytes, Bytes), u64)| {
        let location = match is_cached {
            true => DataLocation::Inline(data.clone()),
            false => DataLocation::Object(SegmentName { generation, nonce: 0 }),
        };
        let segment = Segment::open(root.clone(), location)?;
        let deleted =
            (0..segment.get_row_count()).filter(|_| random.random_bool(arguments.deleted));
        let deleted = Arc::new(deleted.collect());
        Ok(LiveSegment::new(SegmentId(generation.into()), Arc::new(segment), deleted))
    };
    let segments = segments.iter().zip(0..).map(open_segment).collect::<Result<_>>()?;
    Ok(Snapshot { schema: schema.clone(), segments })
}

fn run_request(
    snapshot: &Snapshot,
    segments: &[(Bytes, Bytes)],
    request: &QueryRequest,
    has_units: bool,
) -> Result<(QueryResponse, Vec<Round>)> {
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        match has_units {
            true => units::execute_in_units(snapshot, &reader, request).await,
            false => execute_query(snapshot, &reader, request).await,
        }
    });
    let (response, rounds) = plan.run_synchronously(|name, range| {
        segments[name.generation as usize].1.slice(range.start as usize..range.end as usize)
    });
    Ok((response?, rounds))
}
