//! A sum of weighted clauses, each of which is a BM25 term or a set of rows.

use std::sync::Arc;

use crate::model::Result;
use crate::query::row_set::RowSet;
use crate::segment::{ColumnValues, PostingCursor, Postings};

/// The clauses are in descending order of weight. Weights do not depend on the segment layout,
/// and every scoring path adds clauses in this order, so a row's score has the same bits in every
/// layout.
pub(in crate::query) struct WeightedSum {
    pub(super) clauses: Vec<Clause>,
}

/// Adds between 0 and `weight` to the score of a row.
pub(super) struct Clause {
    pub(super) weight: f64,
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
    /// Returns `frequency / (frequency + norm)`, which is at most 1.
    #[inline]
    pub(super) fn saturate_frequency(&self, ordinal: u32, frequency: u32) -> f64 {
        let length = f64::from(self.lengths.get(ordinal).unwrap_or(0));
        let frequency = f64::from(frequency);
        frequency / (frequency + (self.intercept + self.slope * length))
    }
}

impl WeightedSum {
    pub(super) fn new(mut clauses: Vec<Clause>) -> Self {
        clauses.retain(|clause| clause.weight > 0.0);
        clauses.sort_by(|a, b| b.weight.total_cmp(&a.weight));
        Self { clauses }
    }

    /// Returns the sum that scores 1 for the rows of `matches`, which has a set for each segment.
    pub(super) fn from_matches(matches: Vec<RowSet>) -> Self {
        Self::new(vec![Clause::from_matches(matches)])
    }

    pub(super) fn multiply_weights(mut self, factor: f64) -> Self {
        self.clauses.iter_mut().for_each(|clause| clause.weight *= factor);
        Self::new(self.clauses)
    }

    /// Returns a cursor for each clause that applies to the segment, in clause order.
    pub(super) fn open_cursors(&self, segment_index: usize) -> Vec<ClauseCursor<'_>> {
        let cursors = self.clauses.iter().filter_map(|clause| {
            let source = clause.sources[segment_index].as_ref()?;
            Some(ClauseCursor { weight: clause.weight, source, postings: None })
        });
        cursors.collect()
    }

    /// Returns the score of each of `ordinals`, which ascend.
    pub(super) fn score_rows(&self, segment_index: usize, ordinals: &[u32]) -> Result<Vec<f64>> {
        let mut rows: Vec<_> = ordinals.iter().map(|&ordinal| (ordinal, 0.0)).collect();
        for mut cursor in self.open_cursors(segment_index) {
            cursor.add_to_rows(&mut rows)?;
        }
        Ok(rows.into_iter().map(|(_, score)| score).collect())
    }
}

impl Clause {
    pub(super) fn from_matches(matches: Vec<RowSet>) -> Self {
        Self { weight: 1.0, sources: matches.into_iter().map(Source::Rows).map(Some).collect() }
    }
}

/// A forward cursor over the rows of a clause in one segment.
pub(super) struct ClauseCursor<'a> {
    pub(super) weight: f64,
    source: &'a Source,
    /// Opened on first use.
    postings: Option<Box<PostingCursor>>,
}

impl ClauseCursor<'_> {
    /// Calls `visit` with the ordinal and the score of each row of `matches` in `ordinals`.
    #[inline]
    pub(super) fn scan_rows(
        &mut self,
        ordinals: std::ops::Range<u32>,
        matches: &RowSet,
        mut visit: impl FnMut(u32, f64),
    ) -> Result<()> {
        let weight = self.weight;
        let (cursor, norms) = match self.source {
            Source::Term(postings, norms) => (open_lazily(&mut self.postings, postings)?, norms),
            Source::Rows(rows) => {
                let selected = ordinals.filter(|&row| rows.contains(row) && matches.contains(row));
                selected.for_each(|ordinal| visit(ordinal, weight));
                return Ok(());
            }
        };
        cursor.seek(ordinals.start)?;
        while cursor.ordinal() < ordinals.end {
            let (block, frequencies) = cursor.get_block();
            let length = block.partition_point(|&ordinal| ordinal < ordinals.end);
            for (&ordinal, &frequency) in block[..length].iter().zip(frequencies) {
                if matches.contains(ordinal) {
                    visit(ordinal, weight * norms.saturate_frequency(ordinal, frequency));
                }
            }
            cursor.advance_by(length)?;
        }
        Ok(())
    }

    /// Adds the clause to the score of each of `rows`, whose ordinals ascend. It decodes only the
    /// posting blocks that can hold one of them.
    pub(super) fn add_to_rows(&mut self, rows: &mut [(u32, f64)]) -> Result<()> {
        match self.source {
            Source::Term(postings, norms) => {
                let cursor = open_lazily(&mut self.postings, postings)?;
                for (ordinal, score) in rows {
                    if cursor.seek(*ordinal)? == *ordinal {
                        *score +=
                            self.weight * norms.saturate_frequency(*ordinal, cursor.frequency());
                    }
                }
            }
            Source::Rows(members) => {
                let selected = rows.iter_mut().filter(|(ordinal, _)| members.contains(*ordinal));
                selected.for_each(|(_, score)| *score += self.weight);
            }
        }
        Ok(())
    }
}

fn open_lazily<'a>(
    cursor: &'a mut Option<Box<PostingCursor>>,
    postings: &Postings,
) -> Result<&'a mut PostingCursor> {
    Ok(match cursor {
        Some(cursor) => cursor,
        None => cursor.insert(Box::new(postings.open_cursor()?)),
    })
}
