//! Upper bounds of the partial scores of a window of rows, as 16-bit integers.
//!
//! A scan adds each posting as if its row had the mean length, so it loads no length. A row that is
//! shorter gains at most the factor of [`LengthNorms::compute_gain`], which applies only to the few
//! rows whose sum is large.

use std::cell::RefCell;
use std::ops::Range;

use super::selection::{SumGroup, select_sums};
use super::weighted_sum::{ClauseCursor, LengthNorms, WeightedSum};
use crate::model::Result;
use crate::query::row_set::{RowSet, WORD_ROW_COUNT};
use crate::segment::{BLOCK_LENGTH, BlockValues, DensePostings, Posting, SATURATED_FREQUENCY};
use crate::simd::{Simd, round_to_i16};

/// The sums of a window stay in the processor's second cache.
pub(super) const WINDOW_ROW_COUNT: u32 = 1 << 15;

/// The units of all weights together. Rounding adds up to 2 for each clause, and 0.4%.
const TOTAL_UNITS: f64 = 30_000.0;
const CLAUSE_COUNT_MAX: usize = 16_000;

/// Totals in this range keep the conversion of units exact to rounding.
const TOTAL_WEIGHTS: Range<f64> = 1e-100..1e100;

/// Covers the rounding errors of a bound that is computed in `f32`.
const SINGLE_PRECISION_MARGIN: f32 = 1.0 + 1e-5;

/// An estimate counts one group of rows in this many.
const SAMPLING_INTERVAL: usize = 4;

type Sums = [u16; WINDOW_ROW_COUNT as usize];

/// The score for which one unit of a sum stands.
#[derive(Clone, Copy)]
pub(super) struct ScoreUnit(f64);

impl ScoreUnit {
    /// Returns `None` if 16 bits cannot bound the scores of `sum`.
    pub(super) fn find(sum: &WeightedSum) -> Option<Self> {
        let total_weight: f64 = sum.clauses.iter().map(|clause| clause.weight).sum();
        (sum.clauses.len() <= CLAUSE_COUNT_MAX && TOTAL_WEIGHTS.contains(&total_weight))
            .then_some(Self(total_weight / TOTAL_UNITS))
    }
}

/// The sums of one window, each at its row's ordinal modulo [`WINDOW_ROW_COUNT`].
pub(super) struct ScoreBounds<'a> {
    sums: &'a mut Sums,
    /// The result of [`Self::select_rows`], relative to the window's start.
    indexes: &'a mut [u16],
    unit: f64,
    matches: &'a RowSet,
    /// Those of each attribute that a clause has.
    norms: &'a [&'a LengthNorms],
    ordinals: Range<u32>,
    /// Until a clause adds to a row, `sums` holds stale values.
    has_sums: bool,
}

impl<'a> ScoreBounds<'a> {
    /// Calls `visit` with the bounds of a segment. The calling thread keeps the buffer, since a new
    /// one would often take page faults.
    pub(super) fn with_buffer<T>(
        ScoreUnit(unit): ScoreUnit,
        matches: &RowSet,
        norms: &[&LengthNorms],
        visit: impl FnOnce(ScoreBounds<'_>) -> T,
    ) -> T {
        #[repr(align(64))]
        struct Buffer([Sums; 2]);
        thread_local! {
            static BUFFER: RefCell<Box<Buffer>> = Box::new(Buffer([[0; _]; _])).into();
        }
        BUFFER.with_borrow_mut(|buffer| {
            let [sums, indexes] = &mut buffer.0;
            visit(ScoreBounds {
                sums,
                indexes,
                unit,
                matches,
                norms,
                ordinals: 0..0,
                has_sums: false,
            })
        })
    }

    /// Starts the window from `start`, a multiple of [`WINDOW_ROW_COUNT`], and counts its matching rows.
    pub(super) fn start_window(&mut self, start: u32) -> usize {
        let end = self.matches.get_capacity().min(start.saturating_add(WINDOW_ROW_COUNT));
        (self.ordinals, self.has_sums) = (start..end, false);
        let words = self.get_match_words();
        Simd::detect().vectorize(
            #[inline(always)]
            || words.iter().map(|word| word.count_ones() as usize).sum(),
        )
    }

    pub(super) fn get_row_count(&self) -> usize {
        self.ordinals.len()
    }

    pub(super) fn has_sums(&self) -> bool {
        self.has_sums
    }

    fn get_match_words(&self) -> &'a [usize] {
        let words = &self.matches.get_words()[self.ordinals.start as usize / WORD_ROW_COUNT..];
        &words[..self.ordinals.len().div_ceil(WORD_ROW_COUNT)]
    }

    pub(super) fn add_clause(&mut self, cursor: &mut ClauseCursor<'_>) -> Result<()> {
        let weight = (cursor.weight / self.unit) as f32;
        let norm = cursor.get_norms().map_or(0.0, LengthNorms::get_reference_norm);
        if let Some(dense) = cursor.get_dense() {
            self.add_dense_term(dense, weight, norm);
            return Ok(());
        }
        if let Some(postings) = cursor.get_postings().filter(|postings| postings.is_short()) {
            return postings.for_each_short_posting(|Posting { ordinal, frequency }| {
                if self.ordinals.contains(&ordinal) {
                    self.clear_stale_sums();
                    let sum = &mut self.sums[(ordinal % WINDOW_ROW_COUNT) as usize];
                    *sum = sum.wrapping_add(compute_impact(weight, norm, frequency));
                }
            });
        }
        let mut impacts = [0; BLOCK_LENGTH];
        cursor.scan_blocks(self.ordinals.clone(), |ordinals, frequencies, range| {
            self.clear_stale_sums();
            compute_impacts(weight, norm, frequencies, &mut impacts);
            add_impacts(self.sums, &ordinals[range.clone()], &impacts[range]);
        })
    }

    /// Adds a multiple of one step to each row, so that a table of bytes has all impacts.
    fn add_dense_term(&mut self, dense: &DensePostings, weight: f32, norm: f32) {
        let step = (weight / 254.0) as u16 + 1;
        let weight = weight * SINGLE_PRECISION_MARGIN / f32::from(step);
        let table = std::array::from_fn(|frequency| match frequency as u8 {
            0 => 0,
            SATURATED_FREQUENCY => weight as u8 + 1,
            frequency => (weight * f32::from(frequency) / (f32::from(frequency) + norm)) as u8 + 1,
        });
        self.clear_stale_sums();
        let group_count = self.ordinals.len().div_ceil(DensePostings::GROUP_ROW_COUNT);
        let sums = &mut self.sums.as_chunks_mut().0.as_chunks_mut().0[..group_count];
        let groups = dense.get_groups(self.ordinals.start);
        Simd::detect().add_nibble_entries((table, step), groups, sums);
    }

    /// Returns about the share of all rows that [`Self::collect_rows`] finds for a positive `min_score`.
    pub(super) fn estimate_row_share(&self, min_score: f64) -> f64 {
        if !self.has_sums {
            return 0.0;
        }
        let min_sum = ((min_score / self.unit) as u16).max(1);
        let groups = &self.sums.as_chunks().0[..self.get_match_words().len()];
        let sample = groups.iter().step_by(SAMPLING_INTERVAL);
        let sample_length = sample.len() * WORD_ROW_COUNT;
        let counts = Simd::detect().vectorize(
            #[inline(always)]
            || {
                let mut counts: SumGroup = [0; _];
                for group in sample {
                    let group: &SumGroup = group;
                    for (count, &sum) in counts.iter_mut().zip(group) {
                        *count += u16::from(sum >= min_sum);
                    }
                }
                counts.iter().sum::<u16>()
            },
        );
        f64::from(counts) / sample_length as f64
    }

    /// Writes to `self.indexes` the matching rows whose sum is at least `min_sum`, and counts them.
    fn select_rows(&mut self, min_sum: u16) -> usize {
        if !self.has_sums && min_sum > 0 {
            return 0;
        }
        self.clear_stale_sums();
        select_sums(self.sums.as_chunks().0, self.get_match_words(), min_sum, self.indexes)
    }

    #[inline]
    fn clear_stale_sums(&mut self) {
        if !std::mem::replace(&mut self.has_sums, true) {
            self.sums[..self.ordinals.len().next_multiple_of(WORD_ROW_COUNT)].fill(0);
        }
    }

    /// Appends each matching row whose sum is at least `min_sum`, with that sum.
    pub(super) fn collect_sums(&mut self, min_sum: u16, rows: &mut Vec<(u32, u16)>) {
        let count = self.select_rows(min_sum);
        let get_row = |&i: &u16| (self.ordinals.start + u32::from(i), self.sums[usize::from(i)]);
        rows.extend(self.indexes[..count].iter().map(get_row));
    }

    /// Replaces `rows` with the matching rows whose partial score may reach `min_score`, each with a
    /// bound of that score.
    pub(super) fn collect_rows(&mut self, min_score: f64, rows: &mut Vec<(u32, f64)>) {
        let unit = self.unit * f64::from(SINGLE_PRECISION_MARGIN);
        let gain_max = self.norms.iter().map(|norms| norms.compute_gain(0)).fold(1.0, f32::max);
        let min_sum = (min_score / unit / f64::from(gain_max)) as u16;
        let count = self.select_rows(min_sum.max(u16::from(min_score > 0.0)));
        rows.clear();
        let (mut ordinals, mut elements) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
        let mut selected = [(0, 0.0); BLOCK_LENGTH];
        for indexes in self.indexes[..count].chunks(BLOCK_LENGTH) {
            let (mut gains, mut selected_count) = ([1.0_f32; BLOCK_LENGTH], 0);
            for (ordinal, &index) in ordinals.iter_mut().zip(indexes) {
                *ordinal = self.ordinals.start + u32::from(index);
            }
            let ordinals = &ordinals[..indexes.len()];
            for norms in self.norms {
                norms.lengths.gather_elements(ordinals, &mut elements);
                for (gain, element) in gains.iter_mut().zip(&elements[..ordinals.len()]) {
                    let other = norms.compute_gain(element.saturating_sub(1));
                    *gain = if other > *gain { other } else { *gain };
                }
            }
            // A branch on the bound would be unpredictable.
            for (&ordinal, gain) in ordinals.iter().zip(&gains) {
                let sum = self.sums[(ordinal % WINDOW_ROW_COUNT) as usize];
                let bound = f64::from(f32::from(sum) * gain) * unit;
                selected[selected_count % BLOCK_LENGTH] = (ordinal, bound);
                selected_count += usize::from(bound >= min_score);
            }
            rows.extend_from_slice(&selected[..selected_count]);
        }
    }
}

#[inline]
fn compute_impacts(
    weight: f32,
    norm: f32,
    frequencies: &BlockValues,
    impacts: &mut [u16; BLOCK_LENGTH],
) {
    Simd::detect().vectorize(
        #[inline(always)]
        move || *impacts = frequencies.map(|frequency| compute_impact(weight, norm, frequency)),
    );
}

/// Returns at least `weight * frequency / (frequency + norm)`, and less than 2 more.
#[inline(always)]
fn compute_impact(weight: f32, norm: f32, frequency: u32) -> u16 {
    let frequency = frequency.cast_signed() as f32;
    round_to_i16(weight * (frequency / (frequency + norm))).cast_unsigned().wrapping_add(1)
}

/// Only corrupt frequencies make a sum wrap.
#[inline(never)]
fn add_impacts(sums: &mut Sums, ordinals: &[u32], impacts: &[u16]) {
    for (&ordinal, &impact) in ordinals.iter().zip(impacts) {
        let sum = &mut sums[(ordinal % WINDOW_ROW_COUNT) as usize];
        *sum = sum.wrapping_add(impact);
    }
}
