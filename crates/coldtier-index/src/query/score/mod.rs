//! Score expressions.
//!
//! Sums and products of BM25 scores and filters are flattened to one [`WeightedSum`], whose best
//! rows [`max_score`] finds without scoring the others. Other expressions score every row.
//!
//! A row that lacks an attribute scores NaN. That propagates through `Product`, `Dist`, `Saturate`
//! and `Decay`, and through a `Sum` or `Max` of only such operands. It counts as 0 elsewhere.

mod bm25;
mod columns;
mod inputs;
mod max_score;
mod missed_words;
mod precision;
mod score_bounds;
mod selection;
mod shared_threshold;
mod weighted_sum;

use std::sync::Arc;

use self::columns::Dependencies;
pub(super) use self::columns::SharedColumns;
use self::inputs::Operand;
pub(super) use self::inputs::ScoreInputs;
use self::precision::{ExtendedScore, ScoreValue};
use self::score_bounds::ScoreUnit;
pub(super) use self::shared_threshold::derive_min_score;
use self::weighted_sum::{Clause, WeightedSum};
use super::context::Context;
use super::hits::{Hit, SegmentBatches, retain_best_hits};
use super::row_set::RowSet;
use super::statistics::OperandStatistics;
use super::value_column::{LARGE_INTEGER_MIN, Number, ValueColumn};
use crate::model::{Curve, Result, Score};
use crate::plan::Reader;
use crate::simd::Simd;

/// The number of rows that exhaustive scoring evaluates at once.
const BATCH_ROW_COUNT: usize = 8192;

/// A [`Score`] with everything that it needs from every segment.
pub(super) enum Scorer<'a> {
    Weighted(WeightedSum, &'a Reader),
    /// The column of each segment.
    Attribute(Arc<[ValueColumn<f64>]>, &'a Reader),
    /// The operand, or NaN for a row that has none of its attributes.
    Nullable(Box<Self>, Dependencies),
    Sum(Vec<Self>),
    Max(Vec<Self>),
    Function(Box<Self>, Function),
}

#[derive(Clone, Copy)]
pub(super) enum Function {
    Product { weight: f64 },
    Distance { origin: ExtendedScore },
    Saturate(Curve),
    Decay(Curve),
}

impl<'a> Scorer<'a> {
    /// Takes the innermost operands of `score` from `inputs`, with the statistics of all units.
    fn new(
        context: Context<'a>,
        score: &Score,
        inputs: &mut impl Iterator<Item = (Operand<'a>, OperandStatistics)>,
    ) -> Self {
        let reader = context.reader;
        let mut create_all = |scores: &[Score]| {
            Vec::from_iter(scores.iter().map(|score| Self::new(context, score, inputs)))
        };
        let (operand, function) = match score {
            Score::Bm25(..) | Score::Filter(_) | Score::Attribute(_) => {
                return match inputs.next().expect("the inputs are those of the score") {
                    (Operand::Terms(terms), statistics) => {
                        Self::Weighted(terms.create_sum(context, &statistics), reader)
                    }
                    (Operand::Matches(matches), statistics) => {
                        let clause = Clause::from_matches(matches, statistics.match_counts[0]);
                        Self::Weighted(WeightedSum::new(vec![clause]), reader)
                    }
                    (Operand::Attribute(columns), _) => Self::Attribute(columns, reader),
                };
            }
            Score::Sum(scores) => return Self::create_sum(create_all(scores), reader),
            Score::Max(scores) => return Self::Max(create_all(scores)),
            Score::Product(weight, score) => (score, Function::Product { weight: *weight }),
            Score::Distance(score, origin) => {
                (score, Function::Distance { origin: ExtendedScore::from_value(origin) })
            }
            Score::Saturate(score, curve) => (score, Function::Saturate(*curve)),
            Score::Decay(score, curve) => (score, Function::Decay(*curve)),
        };
        match (Self::new(context, operand, inputs), function) {
            (Self::Weighted(sum, _), Function::Product { weight }) => {
                Self::Weighted(sum.multiply_weights(weight), reader)
            }
            // Only these functions give 0 another score than NaN.
            (
                scorer @ (Self::Weighted(..) | Self::Sum(_) | Self::Max(_) | Self::Function(..)),
                Function::Distance { .. } | Function::Decay(_),
            ) if let Some(dependencies) = Dependencies::find(&context.memory.columns, operand) => {
                Self::Function(Box::new(Self::Nullable(Box::new(scorer), dependencies)), function)
            }
            (operand, function) => Self::Function(Box::new(operand), function),
        }
    }

    fn create_sum(operands: Vec<Self>, reader: &'a Reader) -> Self {
        if !operands.iter().all(|operand| matches!(operand, Self::Weighted(..))) {
            return Self::Sum(operands);
        }
        let clauses = operands.into_iter().flat_map(|operand| match operand {
            Self::Weighted(sum, _) => sum.clauses,
            _ => Vec::new(),
        });
        Self::Weighted(WeightedSum::new(clauses.collect()), reader)
    }

    /// Returns the `count` rows of `matches` with the largest positive scores, and those tied with
    /// the last, by descending score.
    pub(super) fn find_best_hits(&self, matches: &[RowSet], count: usize) -> Result<Vec<Hit>> {
        let mut hits = Vec::new();
        match self {
            Self::Weighted(sum, _) if sum.clauses.is_empty() => {}
            Self::Weighted(sum, reader) if let Some(unit) = ScoreUnit::find(sum) => {
                hits = max_score::find_best_hits(sum, unit, reader, matches, count)?
            }
            // A row that is among the best of a maximum is among the best of its largest operand.
            Self::Max(operands) => {
                let get_row = |hit: &Hit| (hit.segment_index, hit.ordinal);
                for operand in operands {
                    hits.extend(operand.find_best_hits(matches, count)?);
                    hits.sort_by(|a, b| {
                        get_row(a).cmp(&get_row(b)).then(b.score.total_cmp(&a.score))
                    });
                    hits.dedup_by_key(|hit| get_row(hit));
                    retain_best_hits(&mut hits, count);
                }
            }
            _ => {
                let mut collector = max_score::Collector::new(count);
                for (segment_index, matches) in matches.iter().enumerate() {
                    for ordinals in matches.list_rows().chunks(BATCH_ROW_COUNT) {
                        let scores = self.score_rows(segment_index, ordinals)?;
                        collector.add_rows(segment_index, ordinals.iter().copied().zip(scores));
                    }
                }
                hits = collector.into_hits();
            }
        }
        retain_best_hits(&mut hits, count);
        Ok(hits)
    }

    /// Returns the score of each of `hits`.
    pub(super) fn score_hits(&self, hits: &[Hit]) -> Result<Vec<f64>> {
        let segments = SegmentBatches::new(hits);
        let scores = segments.batches.iter().map(|(index, rows)| self.score_rows(*index, rows));
        Ok(segments.restore_order(scores.collect::<Result<_>>()?))
    }

    /// Returns the finite, non-negative score of each of `ordinals`, which ascend.
    fn score_rows(&self, segment_index: usize, ordinals: &[u32]) -> Result<Vec<f64>> {
        if !self.has_large_integers() {
            return self.evaluate_final_scores(segment_index, ordinals);
        }
        let scores = self.evaluate_final_scores(segment_index, ordinals)?;
        Ok(scores.into_iter().map(ExtendedScore::round_score).collect())
    }

    /// Reports whether `f64` may round an operand, so that the scores need an [`ExtendedScore`].
    pub(super) fn has_large_integers(&self) -> bool {
        match self {
            Self::Weighted(..) => false,
            Self::Attribute(columns, _) => columns.iter().any(ValueColumn::has_large_integers),
            Self::Sum(operands) | Self::Max(operands) => {
                operands.iter().any(Self::has_large_integers)
            }
            Self::Function(_, Function::Distance { origin })
                if origin.round_score().abs() >= LARGE_INTEGER_MIN =>
            {
                true
            }
            Self::Nullable(operand, _) | Self::Function(operand, _) => operand.has_large_integers(),
        }
    }

    /// Sorts `hits` by their descending [`ExtendedScore`], and replaces each score by its dense rank.
    pub(super) async fn rank_by_extended_scores(
        &self,
        context: Context<'_>,
        hits: &mut [Hit],
    ) -> Result<()> {
        context.reserve_hit_memory(hits.len() * 2 * size_of::<(ExtendedScore, Hit)>()).await?;
        let scores = self.compute_extended_scores(hits)?;
        let mut entries = Vec::from_iter(scores.into_iter().zip(hits.iter().copied()));
        entries.sort_by(|a, b| b.0.partial_cmp(&a.0).expect("a final score is not NaN"));
        let groups = entries.chunk_by(|a, b| a.0 == b.0).enumerate();
        let ranked = groups.flat_map(|(rank, group)| {
            group.iter().map(move |entry| Hit { score: rank as f64, ..entry.1 })
        });
        hits.iter_mut().zip(ranked).for_each(|(hit, ranked)| *hit = ranked);
        Ok(())
    }

    pub(super) fn compute_extended_scores(&self, hits: &[Hit]) -> Result<Vec<ExtendedScore>> {
        let segments = SegmentBatches::new(hits);
        let scores = segments.batches.iter().map(|(i, rows)| self.evaluate_final_scores(*i, rows));
        Ok(segments.restore_order(scores.collect::<Result<_>>()?))
    }

    fn evaluate_final_scores<T: ScoreValue>(
        &self,
        segment_index: usize,
        ordinals: &[u32],
    ) -> Result<Vec<T>> {
        let clamp_score = |score: T| match score.round_score() {
            f64::INFINITY => f64::MAX.into(),
            rounded if rounded > 0.0 => score,
            _ => 0.0.into(),
        };
        Ok(self.evaluate_rows(segment_index, ordinals)?.into_iter().map(clamp_score).collect())
    }

    fn evaluate_rows<T: ScoreValue>(
        &self,
        segment_index: usize,
        ordinals: &[u32],
    ) -> Result<Vec<T>> {
        let fold_operands = |operands: &[Self]| {
            let zero = T::from(0.0);
            let mut totals = vec![zero; ordinals.len()];
            for operand in operands {
                let scores = operand.evaluate_rows::<T>(segment_index, ordinals)?;
                let pairs = totals.iter_mut().zip(scores);
                match self {
                    Self::Max(_) => {
                        pairs.for_each(|(total, s)| *total = if s > *total { s } else { *total })
                    }
                    _ => pairs.for_each(|(total, s)| {
                        *total = total.add_score(if s.round_score().is_nan() { zero } else { s })
                    }),
                }
            }
            Ok(totals)
        };
        match self {
            Self::Weighted(sum, reader) => {
                reader.check_cancellation()?;
                Ok(sum.score_rows(segment_index, ordinals)?.into_iter().map(T::from).collect())
            }
            Self::Attribute(columns, reader) => {
                reader.check_cancellation()?;
                let values = columns[segment_index].get_values(ordinals)?.into_iter();
                if T::HAS_REMAINDER
                    && let Some(remainders) = columns[segment_index].get_remainders(ordinals)?
                {
                    let pairs = values.zip(remainders);
                    return Ok(pairs.map(|(value, r)| T::from_parts(value, r.0.into())).collect());
                }
                Ok(values.map(T::from).collect())
            }
            Self::Nullable(operand, dependencies) => {
                let mut scores = operand.evaluate_rows::<T>(segment_index, ordinals)?;
                for (score, &ordinal) in scores.iter_mut().zip(ordinals) {
                    if score.round_score() == 0.0
                        && !dependencies.has_any_value(segment_index, ordinal)
                    {
                        *score = f64::NAN.into();
                    }
                }
                Ok(scores)
            }
            Self::Sum(operands) | Self::Max(operands) => fold_operands(operands),
            Self::Function(operand, function) => {
                let mut scores = operand.evaluate_rows(segment_index, ordinals)?;
                function.apply_to(&mut scores);
                Ok(scores)
            }
        }
    }
}

impl Function {
    fn apply_to<T: ScoreValue>(self, scores: &mut [T]) {
        // The curves treat a negative operand as 0. `clamp` preserves NaN.
        let clamp = |score: T| score.round_score().clamp(0.0, f64::INFINITY).abs();
        let exponent = match self {
            Self::Product { weight } => return map_scores(scores, |s| s.multiply_score(weight)),
            Self::Distance { origin } => return map_scores(scores, |s| s.compute_distance(origin)),
            Self::Saturate(Curve { midpoint, exponent }) => {
                map_scores(scores, |score| (midpoint / clamp(score)).into());
                exponent
            }
            Self::Decay(Curve { midpoint, exponent }) => {
                map_scores(scores, |score| (clamp(score) / midpoint).into());
                exponent
            }
        };
        // The default exponent is 1, for which `powf` is exact but slow.
        if exponent != 1.0 {
            map_scores(scores, |ratio| ratio.round_score().powf(exponent).into());
        }
        map_scores(scores, |power| (1.0 / (1.0 + power.round_score())).into());
    }
}

fn map_scores<T: Copy>(scores: &mut [T], function: impl Fn(T) -> T) {
    Simd::detect().vectorize(
        #[inline(always)]
        || scores.iter_mut().for_each(|score| *score = function(*score)),
    );
}
