//! Exact top-k search of a [`WeightedSum`] with term-at-a-time MAXSCORE (Turtle and Flood, "Query
//! evaluation: strategies and optimizations", 1995). See `journal/keyword-pruning.md`.
//!
//! Clauses are in descending order of weight per row, so rare terms come first. The *threshold* is
//! the k-th best exact score so far. In each segment:
//!
//! 1. The rows with the most weight of the rarest clauses are scored first. These *seeds* give a
//!    threshold that is close to the final one, unless the units already share one.
//! 2. In each window, clauses are added to the [`ScoreBounds`] until few rows can reach the threshold.
//! 3. The remaining clauses are looked up for those *candidates*, while they can reach it.
//! 4. The surviving rows are scored exactly, those with the largest bounds first.
//!
//! Bounds only exclude rows, so a score has the same bits as in any other path.

use std::cmp::Reverse;

use super::score_bounds::{ScoreBounds, ScoreUnit, WINDOW_ROW_COUNT};
use super::weighted_sum::{ClauseCursor, LengthNorms, WeightedSum};
use crate::model::Result;
use crate::plan::Reader;
use crate::query::hits::{Hit, retain_best_hits};
use crate::query::row_set::RowSet;

/// Inflates the remaining weight by more than the rounding error of any sum.
pub(super) const ROUNDING_MARGIN: f64 = 1.0 + 1e-9;

/// Unlike `f64::MIN_POSITIVE`, it admits subnormal scores, such as those of a steep `Decay`.
const POSITIVE_SCORE_MIN: f64 = 0.0_f64.next_up();

/// Looking up a candidate in all remaining clauses costs about as much as scanning this many postings.
const LOOKUP_COST: f64 = 16.0;

/// The same in dense clauses, one of which costs as much to scan as a posting in one of this many rows.
const DENSE_LOOKUP_COST: f64 = 5.0;
const DENSE_SCAN_SPACING: f64 = 48.0;

/// A clause with a posting in under one of this many rows is scanned without counting the candidates.
const SPARSE_CLAUSE_SPACING: f64 = 128.0;

/// Seeds come from about one posting for this many rows, and from at least this many matching
/// postings for each row of the result.
const ROWS_PER_SEED_POSTING: usize = 32;
const SEED_POSTINGS_PER_RESULT: usize = 200;

/// Beside a larger segment, a smaller one than this does not repay its own seeds.
const SEEDED_ROW_COUNT_MIN: u32 = 50_000;

/// Without a threshold, scoring this many rows exactly is faster than finding one.
const EXHAUSTIVE_ROW_COUNT_MAX: u32 = 2048;

/// Survivors are scored once there are this many for each row of the result.
const SURVIVORS_PER_RESULT: usize = 4;

/// Keeps the best `count` rows with positive scores, and those tied with the last.
pub(super) struct Collector {
    count: usize,
    hits: Vec<Hit>,
    /// No row with a lower score is in the result.
    threshold: f64,
    /// The length of `hits` at which the next selection runs. Doubling it keeps many ties linear.
    selection_length: usize,
}

impl Collector {
    pub(super) fn new(count: usize) -> Self {
        Self { count, hits: Vec::new(), threshold: POSITIVE_SCORE_MIN, selection_length: count }
    }

    pub(super) fn add_rows(
        &mut self,
        segment_index: usize,
        rows: impl Iterator<Item = (u32, f64)>,
    ) {
        let competitive = rows.filter(|&(_, score)| score >= self.threshold);
        self.hits.extend(competitive.map(|(ordinal, score)| Hit {
            segment_index,
            ordinal,
            score: score.min(f64::MAX),
        }));
        if self.hits.len() >= self.selection_length {
            retain_best_hits(&mut self.hits, self.count);
            self.threshold = self.hits[self.count - 1].score;
            self.selection_length = 2 * self.hits.len() - self.count + 1;
        }
    }

    pub(super) fn into_hits(self) -> Vec<Hit> {
        self.hits
    }
}

/// Returns a superset of the `count` best rows of `matches`, which has a set for each segment.
pub(super) fn find_best_hits(
    sum: &WeightedSum,
    unit: ScoreUnit,
    reader: &Reader,
    matches: &[RowSet],
    count: usize,
) -> Result<Vec<Hit>> {
    let mut collector = Collector::new(count);
    collector.threshold = collector.threshold.max(sum.min_score);
    let create_search =
        |(segment_index, matches)| SegmentSearch { sum, unit, reader, segment_index, matches };
    let mut searches = Vec::from_iter(matches.iter().enumerate().map(create_search));
    // The largest segment yields the highest threshold for the others.
    searches.sort_by_key(|search| Reverse(search.matches.get_capacity()));
    let mut unfinished = Vec::with_capacity(searches.len());
    for search in &searches {
        let is_large = search.matches.get_capacity() >= SEEDED_ROW_COUNT_MIN;
        let needs_seeds = sum.min_score == 0.0 && (is_large || collector.hits.len() < count);
        if needs_seeds && search.matches.get_capacity() <= EXHAUSTIVE_ROW_COUNT_MAX {
            search.score_rows(&search.matches.list_rows(), &mut collector)?;
            continue;
        }
        let seeds = if needs_seeds { search.find_seeds(count)? } else { Vec::new() };
        search.score_rows(&seeds, &mut collector)?;
        unfinished.push((search, seeds));
    }
    for (search, seeds) in unfinished {
        search.search_windows(&seeds, &mut collector)?;
    }
    Ok(collector.into_hits())
}

/// Returns, for each clause and for the end, an upper bound of what the clauses from there add.
fn compute_remaining_weights(cursors: &[ClauseCursor<'_>]) -> Vec<f64> {
    let mut weights = vec![0.0; cursors.len() + 1];
    for (index, cursor) in cursors.iter().enumerate().rev() {
        weights[index] = weights[index + 1] + cursor.weight * ROUNDING_MARGIN;
    }
    weights
}

/// The search of one segment.
pub(super) struct SegmentSearch<'a> {
    pub(super) sum: &'a WeightedSum,
    pub(super) unit: ScoreUnit,
    pub(super) reader: &'a Reader,
    pub(super) segment_index: usize,
    pub(super) matches: &'a RowSet,
}

impl SegmentSearch<'_> {
    /// Calls `visit` with the bounds of each window that has a matching row, and the number of those.
    fn for_each_window(
        &self,
        norms: &[&LengthNorms],
        mut visit: impl FnMut(&mut ScoreBounds<'_>, usize) -> Result<()>,
    ) -> Result<()> {
        ScoreBounds::with_buffer(self.unit, self.matches, norms, |mut bounds| {
            for start in (0..self.matches.get_capacity()).step_by(WINDOW_ROW_COUNT as usize) {
                self.reader.check_cancellation()?;
                if let match_count @ 1.. = bounds.start_window(start) {
                    visit(&mut bounds, match_count)?;
                }
            }
            Ok(())
        })
    }

    /// Returns the ascending ordinals of the seeds for a result of `count` rows.
    pub(super) fn find_seeds(&self, count: usize) -> Result<Vec<u32>> {
        let row_count = self.matches.get_capacity() as usize;
        let posting_count_max = (SEED_POSTINGS_PER_RESULT * count).saturating_mul(row_count)
            / self.matches.count_rows().max(1);
        let posting_count_max = posting_count_max.max(row_count / ROWS_PER_SEED_POSTING);
        let (mut cursors, mut posting_count) = (self.sum.open_cursors(self.segment_index), 0);
        let exceeds_budget = |cursor: &ClauseCursor<'_>| {
            let has_enough = posting_count >= posting_count_max / 4;
            posting_count += cursor.row_count;
            has_enough && posting_count > posting_count_max
        };
        cursors.truncate(cursors.iter().position(exceeds_budget).unwrap_or(usize::MAX));
        let (seed_count, mut seeds, mut min_sum) = (count + count / 2, Vec::new(), 1);
        self.for_each_window(&[], |bounds, _| {
            cursors.iter_mut().try_for_each(|cursor| bounds.add_clause(cursor))?;
            bounds.collect_sums(min_sum, &mut seeds);
            if seeds.len() > seed_count {
                let (_, excluded, _) =
                    seeds.select_nth_unstable_by_key(seed_count, |row| Reverse(row.1));
                min_sum = excluded.1.saturating_add(1);
                seeds.truncate(seed_count);
            }
            Ok(())
        })?;
        let mut seeds = Vec::from_iter(seeds.into_iter().map(|(ordinal, _)| ordinal));
        seeds.sort_unstable();
        Ok(seeds)
    }

    /// Adds the rows other than `seeds` that reach the threshold to `collector`.
    fn search_windows(&self, seeds: &[u32], collector: &mut Collector) -> Result<()> {
        let mut cursors = self.sum.open_cursors(self.segment_index);
        let remaining_weights = compute_remaining_weights(&cursors);
        let mut norms = Vec::from_iter(cursors.iter().filter_map(ClauseCursor::get_norms));
        norms.sort_unstable_by_key(|&norms| std::ptr::from_ref(norms));
        norms.dedup_by_key(|&mut norms| std::ptr::from_ref(norms));
        let (mut candidates, mut survivors) = (Vec::new(), Vec::new());
        self.for_each_window(&norms, |bounds, match_count| {
            let threshold = collector.threshold / ROUNDING_MARGIN;
            let mut index = 0;
            while let Some(cursor) = cursors.get_mut(index)
                && self.prefers_scan(
                    cursor,
                    bounds,
                    match_count,
                    threshold - remaining_weights[index],
                )
            {
                bounds.add_clause(cursor)?;
                index += 1;
            }
            bounds.collect_rows(threshold - remaining_weights[index], &mut candidates);
            while index < cursors.len() && !candidates.is_empty() {
                self.reader.check_cancellation()?;
                cursors[index].add_to_rows(&mut candidates)?;
                index += 1;
                prune_rows(&mut candidates, threshold - remaining_weights[index]);
            }
            survivors.extend(candidates.iter().filter(|row| seeds.binary_search(&row.0).is_err()));
            if survivors.len() >= SURVIVORS_PER_RESULT * collector.count {
                self.score_survivors(&mut survivors, collector)?;
            }
            Ok(())
        })?;
        self.score_survivors(&mut survivors, collector)
    }

    /// Reports whether scanning `cursor` costs less than lookups for the rows that have `min_score`.
    fn prefers_scan(
        &self,
        cursor: &ClauseCursor<'_>,
        bounds: &ScoreBounds<'_>,
        match_count: usize,
        min_score: f64,
    ) -> bool {
        let (density, lookup_cost) = match cursor.get_dense() {
            Some(_) => (DENSE_SCAN_SPACING.recip(), DENSE_LOOKUP_COST),
            None => (cursor.row_count as f64 / f64::from(self.matches.get_capacity()), LOOKUP_COST),
        };
        let is_sparse = bounds.has_sums() && density * SPARSE_CLAUSE_SPACING < 1.0;
        let share =
            if min_score <= 0.0 || is_sparse { 1.0 } else { bounds.estimate_row_share(min_score) };
        share * match_count as f64 * lookup_cost > density * bounds.get_row_count() as f64
    }

    /// Empties `survivors`, which have ascending ordinals and bounds of their whole scores.
    fn score_survivors(
        &self,
        survivors: &mut Vec<(u32, f64)>,
        collector: &mut Collector,
    ) -> Result<()> {
        if survivors.len() > 2 * collector.count {
            let mut bounds = Vec::from_iter(survivors.iter().map(|&(_, bound)| bound));
            let min_bound =
                *bounds.select_nth_unstable_by(collector.count, |a, b| b.total_cmp(a)).1;
            let best = survivors.extract_if(.., |&mut (_, bound)| bound >= min_bound);
            self.score_rows(&Vec::from_iter(best.map(|(ordinal, _)| ordinal)), collector)?;
            prune_rows(survivors, collector.threshold / ROUNDING_MARGIN);
        }
        self.score_rows(&Vec::from_iter(survivors.drain(..).map(|(ordinal, _)| ordinal)), collector)
    }

    fn score_rows(&self, ordinals: &[u32], collector: &mut Collector) -> Result<()> {
        if !ordinals.is_empty() {
            let scores = self.sum.score_rows(self.segment_index, ordinals)?;
            collector.add_rows(self.segment_index, ordinals.iter().copied().zip(scores));
        }
        Ok(())
    }
}

/// Keeps the rows that have at least `min_score`. `retain` would branch on an unpredictable condition.
fn prune_rows(rows: &mut Vec<(u32, f64)>, min_score: f64) {
    let mut retained_count = 0;
    for index in 0..rows.len() {
        let row = rows[index];
        rows[retained_count] = row;
        retained_count += usize::from(row.1 >= min_score);
    }
    rows.truncate(retained_count);
}
