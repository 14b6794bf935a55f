//! Measures the vector index in process: build time, and for each query class the recall, the
//! reads with an empty cache, and the time on one core with a full cache.

mod corpus;
mod namespace;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use coldtier_index::plan::EmptyCache;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::corpus::Corpus;
use crate::namespace::Namespace;

/// A result counts as a true neighbor if it is this close to the last one: corpora hold duplicates.
const TIE_TOLERANCE: f32 = 1e-6;

#[derive(Parser)]
struct Arguments {
    /// A directory with vectors.npy, queries.npy and chunks.jsonl.
    corpus_directory: PathBuf,
    /// Uses only this many rows.
    #[arg(long, default_value_t = usize::MAX)]
    row_count: usize,
    /// The row counts of further segments, taken from the end of the corpus.
    #[arg(long, value_delimiter = ',')]
    small_segments: Vec<usize>,
    /// The number of neighbors.
    #[arg(long, default_value_t = 10)]
    top_k: usize,
    /// Measures only the classes whose name contains this.
    #[arg(long, default_value = "")]
    class: String,
    /// The number of timed passes over the queries.
    #[arg(long, default_value_t = 5)]
    pass_count: usize,
}

/// The rows that a query may return.
enum Class {
    Unfiltered,
    /// A random fraction of the rows.
    Random(f64),
    /// The rows in the directory, of this many levels, of a random row.
    Directory(usize),
    /// A fraction of the rows, from the files whose mean distance to the query is greatest.
    FarthestFiles(f64),
    /// The fraction of the rows that is farthest from the query. Thousands of rows may be within
    /// the error of a code from the nearest of them.
    FarthestRows(f64),
    /// The same, and this many of the nearest rows.
    FarthestAndNearestRows(f64, usize),
}

impl Class {
    fn select_rows(&self, corpus: &Corpus, query_index: usize) -> Vec<bool> {
        let mut random = StdRng::seed_from_u64(query_index as u64);
        let distances = &corpus.distances[query_index];
        match *self {
            Self::Unfiltered => vec![true; distances.len()],
            Self::Random(fraction) => {
                distances.iter().map(|_| random.random_bool(fraction)).collect()
            }
            Self::Directory(level_count) => {
                let path = &corpus.paths[random.random_range(0..distances.len())];
                let prefix: String = path.split_inclusive('/').take(level_count).collect();
                corpus.paths.iter().map(|path| path.starts_with(&prefix)).collect()
            }
            Self::FarthestFiles(fraction) => {
                let mut file_distances = Vec::new();
                for file in corpus.paths.chunk_by(PartialEq::eq) {
                    let sum: f32 = distances[file_distances.len()..][..file.len()].iter().sum();
                    file_distances.extend(vec![sum / file.len() as f32; file.len()]);
                }
                select_farthest(&file_distances, fraction)
            }
            Self::FarthestRows(fraction) => select_farthest(distances, fraction),
            Self::FarthestAndNearestRows(fraction, nearest_count) => {
                let mut is_match = select_farthest(distances, fraction);
                let mut rows: Vec<_> = (0..distances.len()).collect();
                rows.sort_unstable_by(|&a, &b| distances[a].total_cmp(&distances[b]));
                rows.iter().take(nearest_count).for_each(|&row| is_match[row] = true);
                is_match
            }
        }
    }
}

fn select_farthest(distances: &[f32], fraction: f64) -> Vec<bool> {
    let rank = (distances.len() as f64 * (1.0 - fraction)) as usize;
    let bound = *distances.to_vec().select_nth_unstable_by(rank, f32::total_cmp).1;
    distances.iter().map(|&distance| distance >= bound).collect()
}

fn list_classes() -> Vec<(String, Class)> {
    let mut classes = vec![("unfiltered".to_owned(), Class::Unfiltered)];
    for percent in [0.01, 0.1, 1.0, 10.0, 50.0, 99.0] {
        classes.push((format!("random-{percent}%"), Class::Random(percent / 100.0)));
    }
    classes.extend([1, 2].map(|count| (format!("directory-{count}"), Class::Directory(count))));
    for percent in [1.0, 10.0, 50.0, 90.0, 99.0] {
        classes.push((format!("far-files-{percent}%"), Class::FarthestFiles(percent / 100.0)));
    }
    for percent in [1.0, 50.0, 99.0, 99.9] {
        classes.push((format!("far-rows-{percent}%"), Class::FarthestRows(percent / 100.0)));
    }
    for percent in [1.0, 90.0, 99.0, 99.9] {
        let class = Class::FarthestAndNearestRows(percent / 100.0, 3);
        classes.push((format!("3+far-{percent}%"), class));
    }
    classes
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let corpus = Corpus::load(&arguments.corpus_directory, arguments.row_count)?;
    let row_count = corpus.vectors.len();
    let base_count = row_count - arguments.small_segments.iter().sum::<usize>();
    let sizes = [base_count].into_iter().chain(arguments.small_segments.iter().copied());
    let ranges = sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size)..*end));

    let start = Instant::now();
    let namespace = Namespace::build(&corpus, &ranges.collect::<Vec<_>>())?;
    let row_microseconds = start.elapsed().as_secs_f64() * 1e6 / row_count as f64;
    let root_length = namespace.snapshot.segments[0].segment.get_root().len();
    println!("{row_count} rows, built in {row_microseconds:.1} us a row, root {root_length} bytes");
    println!("class            prose   code  rounds  index_mb  row_reads  query_us");
    for (name, class) in list_classes().iter().filter(|(name, _)| name.contains(&arguments.class)) {
        print!("{name:<15}");
        measure_class(&corpus, &namespace, class, &arguments)?;
    }
    Ok(())
}

fn measure_class(
    corpus: &Corpus,
    namespace: &Namespace,
    class: &Class,
    arguments: &Arguments,
) -> Result<()> {
    let (top_k, query_count) = (arguments.top_k, corpus.queries.len() as f64);
    let mut recalls = [0.0; 2];
    let (mut round_count, mut index_length, mut row_read_count) = (0, 0, 0);
    let mut all_matches = Vec::new();
    for (query_index, query) in corpus.queries.iter().enumerate() {
        let is_match = class.select_rows(corpus, query_index);
        let matches = is_match.contains(&false).then(|| namespace.select_rows(&is_match));
        let (neighbors, rounds) =
            namespace.search(Arc::new(EmptyCache), query, top_k, matches.clone())?;
        let rows = neighbors.iter().map(|n| namespace.rows[n.segment_index][n.ordinal as usize]);
        let recall = compute_recall(&corpus.distances[query_index], &is_match, rows, top_k);
        recalls[query_index % 2] += 2.0 * recall / query_count;
        if let Some((row_round, index_rounds)) = rounds.split_last() {
            let index_ranges = index_rounds.iter().flat_map(|round| round.values().flatten());
            index_length += index_ranges.map(|range| range.end - range.start).sum::<u64>();
            row_read_count += row_round.values().flatten().count();
        }
        round_count += rounds.len();
        all_matches.push(matches);
    }

    let mut pass_seconds = Vec::new();
    for all_matches in vec![all_matches; arguments.pass_count] {
        let start = Instant::now();
        for (query, matches) in corpus.queries.iter().zip(all_matches) {
            namespace.search(namespace.data.clone(), query, top_k, matches)?;
        }
        pass_seconds.push(start.elapsed().as_secs_f64());
    }
    pass_seconds.sort_by(f64::total_cmp);
    println!(
        " {:6.3} {:6.3} {:7.2} {:9.2} {:10.1} {:9.1}",
        recalls[0],
        recalls[1],
        round_count as f64 / query_count,
        index_length as f64 / 1e6 / query_count,
        row_read_count as f64 / query_count,
        pass_seconds[pass_seconds.len() / 2] * 1e6 / query_count,
    );
    Ok(())
}

fn compute_recall(
    distances: &[f32],
    is_match: &[bool],
    rows: impl Iterator<Item = usize>,
    top_k: usize,
) -> f64 {
    let mut matching: Vec<f32> =
        distances.iter().zip(is_match).filter_map(|(&x, is_match)| is_match.then_some(x)).collect();
    let expected_count = top_k.min(matching.len());
    if expected_count == 0 {
        return 1.0;
    }
    let bound = *matching.select_nth_unstable_by(expected_count - 1, f32::total_cmp).1;
    let is_neighbor = |&row: &usize| is_match[row] && distances[row] <= bound + TIE_TOLERANCE;
    rows.take(top_k).filter(is_neighbor).count() as f64 / expected_count as f64
}
