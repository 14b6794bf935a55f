//! Path filters that match a given share of a namespace.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crate::corpus::Source;
use crate::model::{Filter, get_ancestors};
use crate::oracle::compute_cosine_distance;
use crate::random::Random;

/// A filter may miss its share by this factor, either way.
const SHARE_TOLERANCE: f64 = 1.25;
/// An opposing directory is the farthest of this many, each judged by this many of its rows.
const OPPOSING_SAMPLE_COUNT: usize = 16;

/// The files and directories of a namespace, listed on first use.
pub struct PathCatalog {
    source: Arc<dyn Source>,
    entries: OnceLock<Vec<Entry>>,
}

struct Entry {
    filter: Filter,
    rows: Range<usize>,
}

impl PathCatalog {
    /// Creates the catalog of `source`.
    pub fn new(source: Arc<dyn Source>) -> Self {
        Self { source, entries: OnceLock::new() }
    }

    pub(super) fn get_source(&self) -> &dyn Source {
        &*self.source
    }

    /// Returns a union of few directories and files with about `share` of the rows, or the
    /// smallest file if that has more. They are far from `opposed_vector`, if there is one.
    pub(super) fn select_share(
        &self,
        share: f64,
        opposed_vector: Option<&[f32]>,
        random: &mut Random,
    ) -> Filter {
        let entries = self.entries.get_or_init(|| list_entries(&*self.source));
        let target_rows =
            (share * self.source.get_row_count() as f64).max(entries[0].rows.len() as f64);
        let mut selected: Vec<&Entry> = Vec::new();
        let mut selected_rows = 0.0;
        while selected_rows * SHARE_TOLERANCE < target_rows {
            let rows_max = (target_rows * SHARE_TOLERANCE - selected_rows) as usize;
            let candidates = find_candidates(entries, rows_max, &selected);
            if candidates.is_empty() {
                break;
            }
            let entry = match opposed_vector {
                Some(vector) => self.choose_farthest(&candidates, vector, random),
                None => random.choose_item(&candidates),
            };
            selected_rows += entry.rows.len() as f64;
            selected.push(entry);
        }
        match selected[..] {
            [entry] => entry.filter.clone(),
            _ => Filter::Or(selected.iter().map(|entry| entry.filter.clone()).collect()),
        }
    }

    /// Returns the rows of one of the largest directories with at most `rows_max` rows.
    pub fn sample_directory(&self, rows_max: usize, random: &mut Random) -> Option<Range<usize>> {
        let entries = self.entries.get_or_init(|| list_entries(&*self.source));
        let mut candidates = find_candidates(entries, rows_max, &[]);
        candidates.retain(|entry| matches!(entry.filter, Filter::InDirectory(_)));
        candidates.get(random.sample_index(candidates.len())).map(|entry| entry.rows.clone())
    }

    fn choose_farthest<'a>(
        &self,
        candidates: &[&'a Entry],
        vector: &[f32],
        random: &mut Random,
    ) -> &'a Entry {
        let mut farthest = (f64::MIN, candidates[0]);
        for _ in 0..OPPOSING_SAMPLE_COUNT {
            let entry = *random.choose_item(candidates);
            let sample_distance = |_| {
                let row_index = entry.rows.start + random.sample_index(entry.rows.len());
                compute_cosine_distance(vector, &self.source.generate_document(row_index, 0).vector)
            };
            let distance_sum: f64 = (0..OPPOSING_SAMPLE_COUNT).map(sample_distance).sum();
            if distance_sum > farthest.0 {
                farthest = (distance_sum, entry);
            }
        }
        farthest.1
    }
}

/// Returns the largest entries of at most `rows_max` rows that overlap none of `selected`.
fn find_candidates<'a>(
    entries: &'a [Entry],
    rows_max: usize,
    selected: &[&Entry],
) -> Vec<&'a Entry> {
    let is_disjoint = |entry: &&Entry| {
        let Range { start, end } = entry.rows;
        selected.iter().all(|other| end <= other.rows.start || other.rows.end <= start)
    };
    let small_entries = &entries[..entries.partition_point(|entry| entry.rows.len() <= rows_max)];
    let mut candidates = small_entries.iter().rev().filter(is_disjoint).peekable();
    let rows_min = candidates.peek().map_or(0, |largest| largest.rows.len() / 2);
    candidates.take_while(|entry| entry.rows.len() > rows_min).collect()
}

/// Returns every file and directory, by ascending row count.
fn list_entries(source: &dyn Source) -> Vec<Entry> {
    let mut entries = Vec::new();
    let mut directories = BTreeMap::<String, Range<usize>>::new();
    let mut row_index = 0;
    while row_index < source.get_row_count() {
        let (path, rows) = (source.get_path(row_index), source.get_file_rows(row_index));
        for directory in get_ancestors(&path) {
            directories.entry(directory.to_owned()).or_insert(rows.clone()).end = rows.end;
        }
        row_index = rows.end;
        entries.push(Entry { filter: Filter::PathIn(vec![path]), rows });
    }
    let build_entry = |(directory, rows)| Entry { filter: Filter::InDirectory(directory), rows };
    entries.extend(directories.into_iter().map(build_entry));
    entries.sort_by_key(|entry| entry.rows.len());
    entries
}
