//! A sum of weighted clauses, each of which is a BM25 term or a set of rows.

use std::ops::Range;
use std::sync::Arc;

use crate::model::Result;
use crate::query::row_set::{RowSet, WORD_ROW_COUNT};
use crate::segment::{
    BLOCK_LENGTH, BlockValues, ColumnValues, DensePostings, Posting, Postings, SATURATED_FREQUENCY,
    SuspendedCursor,
};
use crate::simd::Simd;

/// The dense scoring of rows has a score for each of this many, in 512 KiB.
const DENSE_WINDOW_ROW_COUNT: u32 = 1 << 16;

/// Rows that are on average closer than this are scored by a scan of the postings, not by seeks.
const DENSE_SPACING_MAX: usize = 4;

/// The clauses are in descending order of weight per row, so the last ones are those that save the
/// most work when skipped. The order depends only on the live rows, and every scoring path adds
/// clauses in it, so a row's score has the same bits in every segment layout.
pub(in crate::query) struct WeightedSum {
    pub(super) clauses: Vec<Clause>,
    /// A ranking by this sum may omit the rows with a lower score, since other units have better ones.
    pub(super) min_score: f64,
}

/// Adds between 0 and `weight` to the score of a row.
pub(super) struct Clause {
    pub(super) weight: f64,
    /// The number of live rows that the clause applies to, in all units.
    pub(super) row_count: u64,
    /// For each segment, the rows that the clause applies to, if there are any.
    pub(super) sources: Vec<Option<Source>>,
    /// Those of each segment, if the clause is a term.
    pub(super) norms: Option<Arc<[LengthNorms]>>,
}

pub(super) enum Source {
    /// A row gains `weight` times its saturated term frequency.
    Term(Postings),
    /// A row gains `weight`.
    Rows(RowSet),
}

/// BM25's length normalization in one segment: `k1 * (1 - b + b * length / mean_length)`.
pub(super) struct LengthNorms {
    pub(super) lengths: ColumnValues,
    pub(super) intercept: f64,
    pub(super) slope: f64,
    /// The norm of a row of the mean length.
    pub(super) mean_norm: f64,
}

impl LengthNorms {
    #[inline]
    fn score_posting(&self, weight: f64, ordinal: u32, frequency: u32) -> f64 {
        weight * self.saturate_frequency(frequency, self.lengths.get(ordinal).unwrap_or(0))
    }

    /// Returns the norm at which a scan bounds the saturated frequencies.
    #[inline(always)]
    pub(super) fn get_reference_norm(&self) -> f32 {
        self.mean_norm as f32
    }

    /// Returns the ratio of the saturated frequencies at `length` and at the reference norm, for a
    /// frequency of 1. If it exceeds 1, that of a larger frequency is smaller.
    #[inline(always)]
    pub(super) fn compute_gain(&self, length: u32) -> f32 {
        let norm = self.intercept as f32 + self.slope as f32 * length.cast_signed() as f32;
        (1.0 + self.get_reference_norm()) / (1.0 + norm)
    }

    /// Returns `frequency / (frequency + norm)`, which is at most 1.
    #[inline(always)]
    fn saturate_frequency(&self, frequency: u32, length: u32) -> f64 {
        // Both are below 2^31, and SSE2 converts only signed integers.
        let (frequency, length) =
            (f64::from(frequency.cast_signed()), f64::from(length.cast_signed()));
        frequency / (frequency + (self.intercept + self.slope * length))
    }

    /// Scores a block of postings in two passes, which lets the divisions vectorize.
    fn score_postings(
        &self,
        weight: f64,
        ordinals: &[u32],
        frequencies: &[u32],
        scores: &mut [f64],
    ) {
        let mut elements = [0; BLOCK_LENGTH];
        self.lengths.gather_elements(ordinals, &mut elements);
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (score, (&frequency, element)) in
                    scores.iter_mut().zip(frequencies.iter().zip(&elements))
                {
                    *score = weight * self.saturate_frequency(frequency, element.saturating_sub(1));
                }
            },
        );
    }
}

impl WeightedSum {
    pub(super) fn new(mut clauses: Vec<Clause>) -> Self {
        clauses.retain(|clause| clause.weight > 0.0 && clause.row_count > 0);
        let compute_priority = |clause: &Clause| clause.weight / clause.row_count as f64;
        clauses.sort_by(|a, b| compute_priority(b).total_cmp(&compute_priority(a)));
        Self { clauses, min_score: 0.0 }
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
                row_count: match source {
                    Source::Term(postings) => postings.get_document_count() as usize,
                    Source::Rows(rows) => {
                        (rows.get_capacity() as usize).min(clause.row_count as usize)
                    }
                },
                source,
                norms: clause.norms.as_ref().map(|norms| &norms[segment_index]),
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
        let (mut totals, mut window) = (Vec::with_capacity(ordinals.len()), Vec::new());
        let (mut cursors, mut scores) = (self.open_cursors(segment_index), [0.0; BLOCK_LENGTH]);
        let get_window = |ordinal: &u32| ordinal / DENSE_WINDOW_ROW_COUNT;
        for rows in ordinals.chunk_by(|a, b| get_window(a) == get_window(b)) {
            let range = rows[0] - rows[0] % WORD_ROW_COUNT as u32..rows[rows.len() - 1] + 1;
            window.clear();
            window.resize(range.len(), 0.0);
            for cursor in &mut cursors {
                let (weight, norms) = (cursor.weight, cursor.get_norms());
                cursor.scan_blocks(range.clone(), |ordinals, frequencies, postings| {
                    let (ordinals, frequencies) =
                        (&ordinals[postings.clone()], &frequencies[postings]);
                    match norms {
                        Some(norms) => {
                            norms.score_postings(weight, ordinals, frequencies, &mut scores)
                        }
                        None => scores.fill(weight),
                    }
                    for (&ordinal, score) in ordinals.iter().zip(&scores) {
                        window[(ordinal - range.start) as usize] += score;
                    }
                })?;
            }
            totals.extend(rows.iter().map(|&ordinal| window[(ordinal - range.start) as usize]));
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
            norms: None,
        }
    }
}

/// A forward cursor over the rows of a clause in one segment.
pub(super) struct ClauseCursor<'a> {
    pub(super) weight: f64,
    /// About the number of the segment's rows that the clause applies to.
    pub(super) row_count: usize,
    source: &'a Source,
    norms: Option<&'a LengthNorms>,
    postings: SuspendedCursor,
}

impl<'a> ClauseCursor<'a> {
    /// Returns `None` unless the clause is a term.
    pub(super) fn get_norms(&self) -> Option<&'a LengthNorms> {
        self.norms
    }

    /// Returns `None` unless the clause is a term.
    pub(super) fn get_postings(&self) -> Option<&'a Postings> {
        match self.source {
            Source::Term(postings) => Some(postings),
            Source::Rows(_) => None,
        }
    }

    pub(super) fn get_dense(&self) -> Option<&'a DensePostings> {
        self.get_postings()?.get_dense()
    }

    /// Calls `visit` with blocks of ordinals and frequencies, and the range of each that has the
    /// clause's rows among `ordinals`. These must start at a multiple of [`WORD_ROW_COUNT`].
    #[inline]
    pub(super) fn scan_blocks(
        &mut self,
        ordinals: Range<u32>,
        mut visit: impl FnMut(&BlockValues, &BlockValues, Range<usize>),
    ) -> Result<()> {
        let postings = match self.source {
            Source::Term(..) if self.postings.get_min_ordinal() >= ordinals.end => return Ok(()),
            Source::Term(postings) => postings,
            Source::Rows(rows) => {
                let (mut selected, mut block) = (rows.iter_range(ordinals).peekable(), [0; _]);
                while selected.peek().is_some() {
                    let slots = block.iter_mut().zip(&mut selected);
                    let length = slots.map(|(slot, ordinal)| *slot = ordinal).count();
                    visit(&block, &[1; _], 0..length);
                }
                return Ok(());
            }
        };
        self.postings.resume_at(postings, ordinals.start, |cursor| {
            while cursor.get_ordinal() < ordinals.end {
                let length = cursor.count_postings_before(ordinals.end);
                let (block, frequencies, position) = cursor.get_buffers();
                visit(block, frequencies, position..position + length);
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
            Source::Term(postings) => (postings, self.norms.expect("a term has norms")),
            Source::Rows(members) => {
                let selected = rows.iter_mut().filter(|(ordinal, _)| members.contains(*ordinal));
                selected.for_each(|(_, score)| *score += weight);
                return Ok(());
            }
        };
        if postings.is_short() {
            return postings.for_each_short_posting(|Posting { ordinal, frequency }| {
                if let Ok(index) = rows.binary_search_by_key(&ordinal, |row| row.0) {
                    rows[index].1 += norms.score_posting(weight, ordinal, frequency);
                }
            });
        }
        let Some(dense) = postings.get_dense() else {
            return self.seek_rows(postings, norms, rows);
        };
        let mut saturated = Vec::new();
        for rows in rows.chunks_mut(BLOCK_LENGTH) {
            // Whether a row has the term is unpredictable, so this loop does not branch on it.
            let (mut hits, mut hit_count) = ([[0_u8; 2]; BLOCK_LENGTH], 0);
            for (index, &(ordinal, _)) in rows.iter().enumerate() {
                let frequency = dense.get_frequency(ordinal);
                hits[hit_count % BLOCK_LENGTH] = [index as u8, frequency];
                hit_count += usize::from(frequency > 0);
            }
            for &[index, frequency] in &hits[..hit_count] {
                let (ordinal, score) = &mut rows[usize::from(index)];
                match frequency {
                    SATURATED_FREQUENCY => saturated.push((*ordinal, *score)),
                    _ => *score += norms.score_posting(weight, *ordinal, frequency.into()),
                }
            }
        }
        self.seek_rows(postings, norms, &mut saturated)?;
        for row in saturated {
            rows[rows.partition_point(|other| other.0 < row.0)] = row;
        }
        Ok(())
    }

    fn seek_rows(
        &mut self,
        postings: &Postings,
        norms: &LengthNorms,
        rows: &mut [(u32, f64)],
    ) -> Result<()> {
        let start = rows.partition_point(|row| row.0 < self.postings.get_min_ordinal());
        let (rows, weight) = (&mut rows[start..], self.weight);
        let Some(&(first_ordinal, _)) = rows.first() else { return Ok(()) };
        self.postings.resume_at(postings, first_ordinal, |cursor| {
            for (ordinal, score) in rows {
                if cursor.seek_ordinal(*ordinal)? == *ordinal {
                    *score += norms.score_posting(weight, *ordinal, cursor.get_frequency());
                }
            }
            Ok(())
        })
    }
}
