//! The filters of the measured queries.

use std::collections::BTreeSet;

use coldtier_index::model::{Comparison, Filter, Predicate, Value};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::corpus::{Corpus, get_language};

/// The rows that a query may return.
pub(crate) enum Class {
    Unfiltered,
    /// The rows in a random ancestor directory of a random row.
    Directory,
    /// The rows with the language of a random row.
    Language,
    /// Both of those.
    DirectoryAndLanguage,
    /// A fraction of the rows, in a random range of paths.
    PathRange(f64),
    /// All but the directory of the nearest row, which is cut to this many levels.
    OutsideNearestDirectory(usize),
    /// A fraction of the rows, by an attribute that is independent of all others.
    Random(f64),
    /// A fraction of the rows, from the files whose mean distance to the query is greatest.
    FarthestFiles(f64),
    /// The fraction of the rows that is farthest from the query, and this many of the nearest rows.
    /// Thousands of rows may be within the error of a code from the last neighbor.
    FarthestRows(f64, usize),
}

pub(crate) fn list_classes() -> Vec<(String, Class)> {
    let mut classes = vec![
        ("unfiltered".to_owned(), Class::Unfiltered),
        ("directory".to_owned(), Class::Directory),
        ("language".to_owned(), Class::Language),
        ("directory+language".to_owned(), Class::DirectoryAndLanguage),
    ];
    let mut add_classes = |name: &str, percents: &[f64], create_class: fn(f64) -> Class| {
        let create = |percent| (format!("{name}-{percent}%"), create_class(percent / 100.0));
        classes.extend(percents.iter().copied().map(create));
    };
    add_classes("paths", &[0.01, 0.1, 1.0, 10.0, 25.0, 50.0, 99.0], Class::PathRange);
    add_classes("random", &[0.01, 0.1, 1.0, 10.0, 50.0, 99.0], Class::Random);
    add_classes("far-files", &[1.0, 10.0, 50.0, 90.0, 99.0], Class::FarthestFiles);
    add_classes("far-rows", &[1.0, 50.0, 99.0, 99.9], |share| Class::FarthestRows(share, 0));
    add_classes("3+far", &[1.0, 90.0, 99.0, 99.9], |share| Class::FarthestRows(share, 3));
    let create = |count| (format!("outside-{count}"), Class::OutsideNearestDirectory(count));
    classes.extend([1, 2, 8].map(create));
    classes
}

fn create_comparison(attribute: &str, comparison: Comparison, operand: Value) -> Filter {
    Filter::Attribute(attribute.into(), Predicate::Compare(comparison, operand))
}

fn create_prefix_filter(prefix: &str) -> Filter {
    let pattern = format!("{}**", globset::escape(prefix));
    Filter::Attribute("path".into(), Predicate::Glob { pattern, case_insensitive: false })
}

/// Returns the directory of `path` with at most `level_count` levels, or `path` if it has none.
fn get_directory(path: &str, level_count: usize) -> &str {
    path.match_indices('/').take(level_count).last().map_or(path, |(end, _)| &path[..=end])
}

impl Class {
    pub(crate) fn create_filter(&self, corpus: &Corpus, query_index: usize) -> Option<Filter> {
        let mut random = StdRng::seed_from_u64(query_index as u64);
        let distances = &corpus.distances[query_index];
        let row_count = distances.len();
        let path = &corpus.paths[random.random_range(0..row_count)];
        let level_count = random.random_range(1..=path.matches('/').count().max(1));
        let directory = create_prefix_filter(get_directory(path, level_count));
        let language = Value::String(get_language(path).into());
        let language = create_comparison("language", Comparison::Eq, language);
        let compare_rows = |&a: &usize, &b: &usize| distances[a].total_cmp(&distances[b]);
        Some(match *self {
            Self::Unfiltered => return None,
            Self::Directory => directory,
            Self::Language => language,
            Self::DirectoryAndLanguage => Filter::And(vec![directory, language]),
            Self::PathRange(fraction) => {
                let length = (row_count as f64 * fraction) as usize;
                let start = random.random_range(0..row_count - length);
                let compare_path = |(comparison, rank): (_, usize)| {
                    let path = Value::String(corpus.sorted_paths[rank].clone());
                    create_comparison("path", comparison, path)
                };
                let bounds = [(Comparison::Gte, start), (Comparison::Lte, start + length)];
                Filter::And(bounds.map(compare_path).into())
            }
            Self::OutsideNearestDirectory(level_count) => {
                let path = &corpus.paths[(0..row_count).min_by(compare_rows)?];
                Filter::Not(Box::new(create_prefix_filter(get_directory(path, level_count))))
            }
            Self::Random(fraction) => {
                create_comparison("random", Comparison::Lt, Value::Float(fraction))
            }
            Self::FarthestFiles(fraction) => {
                let mut file_distances = Vec::new();
                for file in corpus.paths.chunk_by(PartialEq::eq) {
                    let sum: f32 = distances[file_distances.len()..][..file.len()].iter().sum();
                    file_distances.extend(vec![sum / file.len() as f32; file.len()]);
                }
                let is_match = select_farthest(&file_distances, fraction);
                create_list_filter(
                    "path",
                    &is_match,
                    |row| corpus.paths[row].clone(),
                    Value::String,
                )
            }
            Self::FarthestRows(fraction, nearest_count) => {
                let mut is_match = select_farthest(distances, fraction);
                let mut rows: Vec<_> = (0..row_count).collect();
                let nearest = rows.select_nth_unstable_by(nearest_count, compare_rows).0;
                nearest.iter().for_each(|&row| is_match[row] = true);
                create_list_filter("id", &is_match, |row| row as u64, Value::Uint)
            }
        })
    }
}

fn select_farthest(distances: &[f32], fraction: f64) -> Vec<bool> {
    let rank = (distances.len() as f64 * (1.0 - fraction)) as usize;
    let bound = *distances.to_vec().select_nth_unstable_by(rank, f32::total_cmp).1;
    distances.iter().map(|&distance| distance >= bound).collect()
}

/// Lists the keys of the matching rows, or excludes those of the others if they are fewer.
fn create_list_filter<K: Ord>(
    attribute: &str,
    is_match: &[bool],
    get_key: impl Fn(usize) -> K,
    create_value: fn(K) -> Value,
) -> Filter {
    let is_negated = 2 * is_match.iter().filter(|&&is_match| is_match).count() > is_match.len();
    let rows = (0..is_match.len()).filter(|&row| is_match[row] != is_negated);
    let values = BTreeSet::from_iter(rows.map(get_key)).into_iter().map(create_value).collect();
    let filter = Filter::Attribute(attribute.into(), Predicate::In(values));
    if is_negated { Filter::Not(Box::new(filter)) } else { filter }
}
