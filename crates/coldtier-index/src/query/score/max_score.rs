//! Exact top-k search of a [`WeightedSum`] with term-at-a-time MAXSCORE (Turtle and Flood, "Query
//! evaluation: strategies and optimizations", 1995).
//!
//! Clauses are added by descending weight per row, so rare terms come first and raise the *threshold*, a
//! lower bound of the k-th best score. Once the remaining weights cannot lift an unseen row to the
//! threshold, the remaining clauses are looked up only for the rows that can still reach it.

use std::cmp::Reverse;
use std::ops::Range;

use super::partial_scores::{PartialScores, WINDOW_ROW_COUNT};
use super::weighted_sum::{BlockScorer, ClauseCursor, ScoreBounds, WeightedSum};
use crate::model::Result;
use crate::plan::Reader;
use crate::query::hits::{Hit, retain_best_hits};
use crate::query::row_set::{RowSet, WORD_ROW_COUNT};
use crate::simd::{Simd, compute_mask, iterate_set_bits};

/// Inflates the remaining weight by more than the rounding error of any sum.
const ROUNDING_MARGIN: f64 = 1.0 + 1e-9;

/// Unlike `f64::MIN_POSITIVE`, it admits subnormal scores, such as those of a steep `Decay`.
const POSITIVE_SCORE_MIN: f64 = 0.0_f64.next_up();

/// Scanning continues until the remaining weight is below this fraction of the threshold. At 1,
/// nearly every scored row is a candidate, and a lookup costs more than a scanned posting.
const SCAN_END_FRACTION: f64 = 0.6;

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
    reader: &Reader,
    matches: &[RowSet],
    count: usize,
) -> Result<Vec<Hit>> {
    let mut collector = Collector::new(count);
    // The largest segment yields the highest threshold for the others.
    let mut segments: Vec<_> = matches.iter().enumerate().collect();
    segments.sort_by_key(|(_, matches)| Reverse(matches.get_capacity()));
    for (segment_index, matches) in segments {
        let mut cursors = sum.open_cursors(segment_index);
        let remaining_weights = compute_remaining_weights(&cursors);
        let mut window = Window::new(matches, &remaining_weights, count);
        for start in (0..matches.get_capacity()).step_by(WINDOW_ROW_COUNT as usize) {
            reader.check_cancellation()?;
            let ordinals =
                start..matches.get_capacity().min(start.saturating_add(WINDOW_ROW_COUNT));
            let rows = window.search_rows(ordinals, &mut cursors, collector.threshold)?;
            collector.add_rows(segment_index, rows.into_iter());
        }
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

/// The state of a search in one window of a segment.
struct Window<'a> {
    matches: &'a RowSet,
    remaining_weights: &'a [f64],
    count: usize,
    threshold: f64,
    /// The matching rows whose partial score exceeds `threshold`.
    leaders: Vec<u32>,
    selection_buffer: Vec<f64>,
    block_scorer: BlockScorer<'a>,
}

impl<'a> Window<'a> {
    fn new(matches: &'a RowSet, remaining_weights: &'a [f64], count: usize) -> Self {
        Self {
            matches,
            remaining_weights,
            count,
            threshold: 0.0,
            block_scorer: BlockScorer::new(Some(matches)),
            leaders: Vec::new(),
            selection_buffer: Vec::new(),
        }
    }

    /// Returns the ordinal and the score of at least each row that reaches `threshold` and is among
    /// the best `count` of `ordinals`.
    fn search_rows(
        &mut self,
        ordinals: Range<u32>,
        cursors: &mut [ClauseCursor<'_>],
        threshold: f64,
    ) -> Result<Vec<(u32, f64)>> {
        self.threshold = threshold;
        let mut index = 0;
        let mut candidates = PartialScores::with_zeros(ordinals.clone(), |mut scores| {
            while index < cursors.len()
                && self.remaining_weights[index] >= self.threshold * SCAN_END_FRACTION
            {
                self.scan_clause(&mut cursors[index], index, ordinals.clone(), &mut scores)?;
                index += 1;
            }
            Result::<_>::Ok(self.take_candidates(ordinals.start, index, &scores))
        })?;
        while index < cursors.len() && !candidates.is_empty() {
            cursors[index].add_to_rows(&mut candidates)?;
            index += 1;
            self.prune_candidates(&mut candidates, index);
        }
        Ok(candidates)
    }

    fn scan_clause(
        &mut self,
        cursor: &mut ClauseCursor<'_>,
        index: usize,
        ordinals: Range<u32>,
        scores: &mut PartialScores<'_>,
    ) -> Result<()> {
        let bounds =
            ScoreBounds { min_score: self.get_min_partial_score(index), threshold: self.threshold };
        cursor.scan_rows(ordinals, &mut self.block_scorer, scores, bounds, |ordinal| {
            if self.matches.contains(ordinal) {
                self.leaders.push(ordinal);
            }
        })?;
        self.selection_buffer.clear();
        self.selection_buffer.extend(self.leaders.iter().map(|&row| scores.get_score(row)));
        self.raise_threshold();
        self.leaders.retain(|&row| scores.get_score(row) > self.threshold);
        Ok(())
    }

    /// Raises the threshold to the `count`-th largest score in `selection_buffer`.
    fn raise_threshold(&mut self) {
        if self.selection_buffer.len() >= self.count {
            let scores = &mut self.selection_buffer;
            self.threshold =
                *scores.select_nth_unstable_by(self.count - 1, |a, b| b.total_cmp(a)).1;
        }
    }

    /// Returns the lowest partial score from which the clauses from `index` reach the threshold.
    fn get_min_partial_score(&self, index: usize) -> f64 {
        self.threshold / ROUNDING_MARGIN - self.remaining_weights[index]
    }

    /// Returns the rows whose partial scores can reach the threshold.
    fn take_candidates(
        &mut self,
        start: u32,
        index: usize,
        scores: &PartialScores<'_>,
    ) -> Vec<(u32, f64)> {
        let min_score = self.get_min_partial_score(index).max(POSITIVE_SCORE_MIN);
        let mut candidates = Vec::with_capacity(512);
        // `words` masks the stale scores beyond the end of the segment.
        let groups = scores.as_slice().as_chunks::<WORD_ROW_COUNT>().0.iter();
        let words = &self.matches.get_words()[start as usize / WORD_ROW_COUNT..];
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (group_index, (group, &word)) in groups.zip(words).enumerate() {
                    let group_start = start + (group_index * WORD_ROW_COUNT) as u32;
                    let mask = compute_mask(group, |score| score >= min_score) & word as u64;
                    for bit in iterate_set_bits(mask) {
                        candidates.push((group_start + bit, group[bit as usize]));
                    }
                }
            },
        );
        self.leaders.clear();
        candidates
    }

    fn prune_candidates(&mut self, candidates: &mut Vec<(u32, f64)>, index: usize) {
        let scores = candidates.iter().map(|&(_, score)| score);
        self.selection_buffer.clear();
        self.selection_buffer.extend(scores.filter(|&score| score > self.threshold));
        self.raise_threshold();
        let min_score = self.get_min_partial_score(index);
        // `retain` would branch on an unpredictable condition.
        let mut retained_count = 0;
        for index in 0..candidates.len() {
            let candidate = candidates[index];
            candidates[retained_count] = candidate;
            retained_count += usize::from(candidate.1 >= min_score);
        }
        candidates.truncate(retained_count);
    }
}
