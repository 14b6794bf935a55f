//! A sum of weighted clauses, each of which is a BM25 term or a set of rows.

use std::ops::Range;
use std::sync::Arc;

use super::partial_scores::{PartialScores, WINDOW_ROW_COUNT};
use crate::model::Result;
use crate::query::row_set::{RowSet, WORD_ROW_COUNT};
use crate::segment::{BLOCK_LENGTH, ColumnValues, Postings, SuspendedCursor};
use crate::simd::Simd;

/// Rows that are on average closer than this are scored by a scan of the postings, not by seeks.
const DENSE_SPACING_MAX: usize = 4;

/// The clauses are in descending order of weight per row, so the last ones are those that save the
/// most work when skipped. The order depends only on the live rows, and every scoring path adds
/// clauses in it, so a row's score has the same bits in every segment layout.
pub(in crate::query) struct WeightedSum {
    pub(super) clauses: Vec<Clause>,
}

/// Adds between 0 and `weight` to the score of a row.
pub(super) struct Clause {
    pub(super) weight: f64,
    /// The number of live rows that the clause applies to, in all units.
    pub(super) row_count: u64,
    /// For each segment, the rows that the clause applies to, if there are any.
    pub(super) sources: Vec<Option<Source>>,
}

pub(super) enum Source {
    /// A row gains `weight` times its saturated term frequency.
    Term(Postings, Arc<LengthNorms>),
    /// A row gains `weight`.
    Rows(RowSet),
}

/// BM25's length normalization in one segment: `k1 * (1 - b + b * length / mean_length)`.
pub(super) struct LengthNorms {
    pub(super) lengths: ColumnValues,
    pub(super) intercept: f64,
    pub(super) slope: f64,
}

impl LengthNorms {
    #[inline]
    fn get_length(&self, ordinal: u32) -> u32 {
        self.lengths.get(ordinal).unwrap_or(0)
    }

    /// Returns `frequency / (frequency + norm)`, which is at most 1.
    #[inline(always)]
    fn saturate_frequency(&self, frequency: u32, length: u32) -> f64 {
        // Both are below 2^31, and SSE2 converts only signed integers.
        let (frequency, length) =
            (f64::from(frequency.cast_signed()), f64::from(length.cast_signed()));
        frequency / (frequency + (self.intercept + self.slope * length))
    }
}

/// Scores a block of postings in separate passes, which keeps each loop free of branches and lets
/// the divisions vectorize.
pub(super) struct BlockScorer<'a> {
    /// The rows to score, if so few match that removing the others first is faster.
    filter: Option<&'a RowSet>,
    selected: [[u32; BLOCK_LENGTH]; 2],
    length_elements: [u32; BLOCK_LENGTH],
    scores: [f64; BLOCK_LENGTH],
}

impl<'a> BlockScorer<'a> {
    pub(super) fn new(matches: Option<&'a RowSet>) -> Self {
        Self {
            filter: matches.filter(|rows| rows.count_rows() < rows.get_capacity() as usize / 2),
            selected: [[0; _]; _],
            length_elements: [0; _],
            scores: [0.0; _],
        }
    }

    /// Returns the ordinals and the scores of at least the matching postings that `is_competitive`,
    /// if given, accepts.
    fn score_postings<'b>(
        &'b mut self,
        mut postings: (&'b [u32], &'b [u32]),
        weight: f64,
        norms: &LengthNorms,
        is_competitive: Option<impl Fn(u32) -> bool>,
    ) -> (&'b [u32], &'b [f64]) {
        if let Some(is_competitive) = is_competitive {
            postings = select_postings(postings, &mut self.selected, is_competitive);
        } else if let Some(filter) = self.filter {
            postings = select_postings(postings, &mut self.selected, |row| filter.contains(row));
        }
        let (ordinals, frequencies) = postings;
        norms.lengths.gather_elements(ordinals, &mut self.length_elements);
        let scores = &mut self.scores[..ordinals.len()];
        let inputs = frequencies.iter().zip(&self.length_elements);
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (score, (&frequency, &element)) in scores.iter_mut().zip(inputs) {
                    *score =
                        weight * norms.saturate_frequency(frequency, element.saturating_sub(1));
                }
            },
        );
        (ordinals, scores)
    }
}

/// Copies to `buffers` the ordinals and the frequencies of the postings that `is_selected` accepts.
#[inline(always)]
fn select_postings<'a>(
    (ordinals, frequencies): (&[u32], &[u32]),
    buffers: &'a mut [[u32; BLOCK_LENGTH]; 2],
    is_selected: impl Fn(u32) -> bool,
) -> (&'a [u32], &'a [u32]) {
    let mut count = 0;
    for (&ordinal, &frequency) in ordinals.iter().zip(frequencies) {
        buffers[0][count % BLOCK_LENGTH] = ordinal;
        buffers[1][count % BLOCK_LENGTH] = frequency;
        count += usize::from(is_selected(ordinal));
    }
    (&buffers[0][..count], &buffers[1][..count])
}

impl WeightedSum {
    pub(super) fn new(mut clauses: Vec<Clause>) -> Self {
        clauses.retain(|clause| clause.weight > 0.0 && clause.row_count > 0);
        let compute_priority = |clause: &Clause| clause.weight / clause.row_count as f64;
        clauses.sort_by(|a, b| compute_priority(b).total_cmp(&compute_priority(a)));
        Self { clauses }
    }

    pub(super) fn multiply_weights(mut self, factor: f64) -> Self {
        self.clauses.iter_mut().for_each(|clause| clause.weight *= factor);
        Self::new(self.clauses)
    }

    /// Returns a cursor for each clause that applies to the segment, in clause order.
    pub(super) fn open_cursors(&self, segment_index: usize) -> Vec<ClauseCursor<'_>> {
        let cursors = self.clauses.iter().filter_map(|clause| {
            let source = clause.sources[segment_index].as_ref()?;
            Some(ClauseCursor {
                weight: clause.weight,
                source,
                postings: SuspendedCursor::default(),
            })
        });
        let mut collected = Vec::with_capacity(self.clauses.len());
        collected.extend(cursors);
        collected
    }

    /// Returns the score of each of `ordinals`, which ascend.
    pub(super) fn score_rows(&self, segment_index: usize, ordinals: &[u32]) -> Result<Vec<f64>> {
        if let [first, .., last] = *ordinals
            && ordinals.len() * DENSE_SPACING_MAX > (last - first) as usize
        {
            return self.score_dense_rows(segment_index, ordinals);
        }
        let mut rows: Vec<_> = ordinals.iter().map(|&ordinal| (ordinal, 0.0)).collect();
        for mut cursor in self.open_cursors(segment_index) {
            cursor.add_to_rows(&mut rows)?;
        }
        Ok(rows.into_iter().map(|(_, score)| score).collect())
    }

    fn score_dense_rows(&self, segment_index: usize, ordinals: &[u32]) -> Result<Vec<f64>> {
        let (mut totals, mut scorer) = (Vec::with_capacity(ordinals.len()), BlockScorer::new(None));
        let mut cursors = self.open_cursors(segment_index);
        let bounds = ScoreBounds { min_score: 0.0, threshold: f64::INFINITY };
        for rows in ordinals.chunk_by(|a, b| a / WINDOW_ROW_COUNT == b / WINDOW_ROW_COUNT) {
            let range = rows[0] - rows[0] % WORD_ROW_COUNT as u32..rows[rows.len() - 1] + 1;
            PartialScores::with_zeros(range.clone(), |mut scores| {
                for cursor in &mut cursors {
                    cursor.scan_rows(range.clone(), &mut scorer, &mut scores, bounds, |_| ())?;
                }
                totals.extend(rows.iter().map(|&ordinal| scores.get_score(ordinal)));
                Result::<_>::Ok(())
            })?;
        }
        Ok(totals)
    }
}

impl Clause {
    pub(super) fn from_matches(matches: Vec<RowSet>, row_count: u64) -> Self {
        Self {
            weight: 1.0,
            row_count,
            sources: matches.into_iter().map(Source::Rows).map(Some).collect(),
        }
    }
}

/// The partial scores that decide what a scan does with a row.
#[derive(Clone, Copy)]
pub(super) struct ScoreBounds {
    /// A row below this score cannot be in the result, so the scan may skip it.
    pub(super) min_score: f64,
    /// The scan reports the rows that it lifts above this score.
    pub(super) threshold: f64,
}

/// A forward cursor over the rows of a clause in one segment.
pub(super) struct ClauseCursor<'a> {
    pub(super) weight: f64,
    source: &'a Source,
    postings: SuspendedCursor,
}

impl ClauseCursor<'_> {
    /// Adds the clause to the `partial_scores` of at least the matching rows of `ordinals` that have
    /// `min_score`, and calls `visit_leader` with each ordinal that thereby exceeds `threshold`.
    pub(super) fn scan_rows(
        &mut self,
        ordinals: Range<u32>,
        scorer: &mut BlockScorer<'_>,
        partial_scores: &mut PartialScores<'_>,
        ScoreBounds { min_score, threshold }: ScoreBounds,
        mut visit_leader: impl FnMut(u32),
    ) -> Result<()> {
        let weight = self.weight;
        let (postings, norms) = match self.source {
            Source::Term(postings, norms) => (postings, norms),
            Source::Rows(rows) => {
                let mut selected = rows.iter_range(ordinals).peekable();
                let mut block = Vec::with_capacity(BLOCK_LENGTH);
                while selected.peek().is_some() {
                    block.clear();
                    block.extend(selected.by_ref().take(BLOCK_LENGTH));
                    let scores = &[weight; BLOCK_LENGTH][..block.len()];
                    partial_scores.add_scores((&block, scores), threshold, &mut visit_leader);
                }
                return Ok(());
            }
        };
        self.postings.resume_at(postings, ordinals.start, |cursor| {
            while cursor.get_ordinal() < ordinals.end {
                let (block, frequencies) = cursor.get_block();
                let length = match block.last() {
                    Some(&last) if last < ordinals.end => block.len(),
                    _ => block.partition_point(|&ordinal| ordinal < ordinals.end),
                };
                let postings = (&block[..length], frequencies);
                let is_competitive = |ordinal: u32| partial_scores.get_score(ordinal) >= min_score;
                let is_competitive = (min_score > 0.0).then_some(is_competitive);
                let scored = scorer.score_postings(postings, weight, norms, is_competitive);
                partial_scores.add_scores(scored, threshold, &mut visit_leader);
                cursor.advance_by(length)?;
            }
            Ok(())
        })
    }

    /// Adds the clause to the score of each of `rows`, whose ordinals ascend. It decodes only the
    /// posting blocks that can hold one of them.
    pub(super) fn add_to_rows(&mut self, rows: &mut [(u32, f64)]) -> Result<()> {
        let weight = self.weight;
        let (postings, norms) = match self.source {
            Source::Term(postings, norms) => (postings, norms),
            Source::Rows(members) => {
                let selected = rows.iter_mut().filter(|(ordinal, _)| members.contains(*ordinal));
                selected.for_each(|(_, score)| *score += weight);
                return Ok(());
            }
        };
        let Some(&(first_ordinal, _)) = rows.first() else { return Ok(()) };
        self.postings.resume_at(postings, first_ordinal, |cursor| {
            for (ordinal, score) in rows {
                if cursor.seek_ordinal(*ordinal)? == *ordinal {
                    let length = norms.get_length(*ordinal);
                    *score += weight * norms.saturate_frequency(cursor.get_frequency(), length);
                }
            }
            Ok(())
        })
    }
}
