//! Measures the vector index in process: build time, and for each query class the recall, the
//! reads with an empty cache, and the time on one core with a full cache.

mod classes;
mod corpus;
mod namespace;
mod reads;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use coldtier_index::model::*;
use coldtier_index::plan::EmptyCache;
use rayon::prelude::*;
use regex::Regex;
use twox_hash::XxHash3_64;

use crate::classes::{Class, list_classes};
use crate::corpus::Corpus;
use crate::namespace::Namespace;
use crate::reads::count_reads;

/// A result counts as a true neighbor if it is this close to the last one: corpora hold duplicates.
const TIE_TOLERANCE: f32 = 1e-6;

/// The name and the precision of each figure of a query.
const FIGURES: [(&str, usize); 8] = [
    ("recall", 3),
    ("rounds", 2),
    ("slow", 1),
    ("gets", 1),
    ("mb", 2),
    ("row_gets", 1),
    ("row_mb", 2),
    ("codes", 0),
];

#[derive(Parser)]
struct Arguments {
    /// A directory with vectors.npy, chunks.jsonl and the queries.
    corpus_directory: PathBuf,
    /// The name of the .npy and .jsonl files of the queries. Each line has the `kind` of a query.
    #[arg(long, default_value = "queries")]
    queries: String,
    /// Uses only the queries whose kind matches this.
    #[arg(long, default_value = "")]
    kind: Regex,
    /// The factor of the search depth; `inf` is the whole scan.
    #[arg(long, default_value_t = 1.0)]
    depth: f32,
    /// Uses only this many rows.
    #[arg(long, default_value_t = usize::MAX)]
    row_count: usize,
    /// Uses only this many queries of each kind.
    #[arg(long, default_value_t = 1000)]
    query_count: usize,
    /// The row counts of further segments, taken from the end of the corpus.
    #[arg(long, value_delimiter = ',')]
    small_segments: Vec<usize>,
    /// Deletes this percentage of the directories.
    #[arg(long, default_value_t = 0)]
    deleted_percent: u64,
    /// The number of neighbors.
    #[arg(long, default_value_t = 10)]
    top_k: usize,
    /// Measures only the classes whose name matches this.
    #[arg(long, default_value = "")]
    class: Regex,
    /// The number of timed passes over the queries.
    #[arg(long, default_value_t = 5)]
    pass_count: usize,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let Arguments { corpus_directory, queries, kind, query_count, .. } = &arguments;
    let corpus = Corpus::load(corpus_directory, arguments.row_count, queries, kind, *query_count)?;
    let row_count = corpus.vectors.len();
    let base_count = row_count - arguments.small_segments.iter().sum::<usize>();
    let sizes = [base_count].into_iter().chain(arguments.small_segments.iter().copied());
    let ranges = sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size)..*end));

    let start = Instant::now();
    let mut namespace = Namespace::build(&corpus, &ranges.collect::<Vec<_>>())?;
    let row_microseconds = start.elapsed().as_secs_f64() * 1e6 / row_count as f64;
    let base = &namespace.snapshot.segments[0].segment;
    println!(
        "{row_count} rows, built in {row_microseconds:.1} us a row, root {} bytes, data {} bytes",
        base.get_root_length(),
        base.get_data_length()
    );
    namespace.delete_rows(|row| {
        let directory = corpus.paths[row].rsplit_once('/').unwrap_or_default().0;
        XxHash3_64::oneshot(directory.as_bytes()) % 100 < arguments.deleted_percent
    });
    let run_search = |query: &Vec<f32>| namespace.run_search(query, arguments.top_k);
    let search_microseconds = time_calls(&corpus.queries, arguments.pass_count, run_search)?;
    println!("an unfiltered search alone takes {search_microseconds:.1} us");
    println!("Reads omit the head. \"slow\" is the percentage of queries with a further round.");
    print!("{:<19}{:<11}", "class", "kind");
    FIGURES.iter().for_each(|(name, _)| print!("{name:>9}"));
    println!("{:>9}{:>9}", "p99_mb", "query_us");
    for (name, class) in list_classes().iter().filter(|(name, _)| arguments.class.is_match(name)) {
        for kind in BTreeSet::from_iter(&corpus.kinds) {
            print!("{name:<19}{kind:<11}");
            measure_class(&corpus, &namespace, class, kind, &arguments)?;
        }
    }
    Ok(())
}

/// Returns the microseconds of one call in the median pass over `inputs`.
fn time_calls<T>(inputs: &[T], pass_count: usize, call: impl Fn(&T) -> Result<()>) -> Result<f64> {
    let mut pass_seconds = Vec::new();
    for _ in 0..pass_count {
        let start = Instant::now();
        inputs.iter().try_for_each(&call)?;
        pass_seconds.push(start.elapsed().as_secs_f64());
    }
    pass_seconds.sort_by(f64::total_cmp);
    Ok(pass_seconds.get(pass_count / 2).unwrap_or(&f64::NAN) * 1e6 / inputs.len() as f64)
}

fn measure_class(
    corpus: &Corpus,
    namespace: &Namespace,
    class: &Class,
    kind: &str,
    arguments: &Arguments,
) -> Result<()> {
    // The directory of a large segment is not in its root.
    let round_count_min = if corpus.vectors.len() > 400_000 { 3 } else { 2 };
    let measure_query = |query_index: usize| {
        let filter = class.create_filter(corpus, query_index);
        let matches =
            namespace.list_matches(filter.as_ref().unwrap_or(&Filter::And(Vec::new())))?;
        let request = create_request(&corpus.queries[query_index], filter, arguments);
        let (rows, code_count, rounds) = namespace.run_request(Arc::new(EmptyCache), &request)?;
        ensure!(rows.iter().all(|row| matches.contains(row)), "a row does not match the filter");
        let reads: Vec<_> = rounds.iter().map(count_reads).collect();
        let row_reads = reads.last().unwrap_or(&(0, 0));
        let figures = [
            compute_recall(&corpus.distances[query_index], &matches, &rows, arguments.top_k),
            rounds.len() as f64,
            if rounds.len() > round_count_min { 100.0 } else { 0.0 },
            reads.iter().map(|(request_count, _)| *request_count as f64).sum(),
            reads.iter().map(|(_, byte_count)| *byte_count as f64 / 1e6).sum(),
            row_reads.0 as f64,
            row_reads.1 as f64 / 1e6,
            code_count as f64,
        ];
        Ok((request, figures))
    };
    let results = (0..corpus.queries.len()).into_par_iter().filter(|&i| corpus.kinds[i] == kind);
    let results = results.map(measure_query);
    let (requests, figures): (Vec<_>, Vec<_>) = results.collect::<Result<_>>()?;
    for (index, (_, precision)) in FIGURES.into_iter().enumerate() {
        let mean = figures.iter().map(|query| query[index]).sum::<f64>() / figures.len() as f64;
        print!("{mean:9.precision$}");
    }
    let mut megabytes: Vec<_> = figures.iter().map(|query| query[4]).collect();
    megabytes.sort_by(f64::total_cmp);
    print!("{:9.1}", megabytes[(megabytes.len() - 1) * 99 / 100]);
    let run_request =
        |request: &_| namespace.run_request(namespace.data.clone(), request).map(drop);
    println!("{:9.1}", time_calls(&requests, arguments.pass_count, run_request)?);
    Ok(())
}

fn create_request(vector: &[f32], filter: Option<Filter>, arguments: &Arguments) -> QueryRequest {
    let vector = VectorQuery {
        attribute: "vector".into(),
        vector: vector.to_vec(),
        depth: SearchDepth(arguments.depth),
    };
    let query = RowQuery {
        ranking: Ranking::ApproximateNearest(vector),
        filter,
        limit: arguments.top_k,
        offset: 0,
        limit_per_key: None,
        projection: Projection::Include(vec!["path".into(), "text".into()]),
        computed_attributes: Vec::new(),
    };
    QueryRequest { queries: vec![Query::Rows(query)], fusion: None }
}

fn compute_recall(distances: &[f32], matches: &[usize], rows: &[usize], top_k: usize) -> f64 {
    let mut matching: Vec<f32> = matches.iter().map(|&row| distances[row]).collect();
    let expected_count = top_k.min(matching.len());
    if expected_count == 0 {
        return 1.0;
    }
    let bound = *matching.select_nth_unstable_by(expected_count - 1, f32::total_cmp).1;
    let neighbors = rows.iter().filter(|&&row| distances[row] <= bound + TIE_TOLERANCE);
    neighbors.count() as f64 / expected_count as f64
}
