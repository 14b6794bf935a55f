//! Score expressions.
//!
//! Sums and products of BM25 scores and filters are flattened to one [`WeightedSum`], whose best
//! rows [`max_score`] finds without scoring the others. Other expressions score every row.
//!
//! A row that lacks an attribute scores NaN. That propagates through `Product`, `Dist`, `Saturate`
//! and `Decay`, and through a `Sum` or `Max` of only such operands. It counts as 0 elsewhere.

mod bm25;
mod columns;
mod max_score;
mod missed_words;
mod partial_scores;
mod weighted_sum;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;

use self::columns::Dependencies;
pub(super) use self::columns::SharedColumns;
use self::weighted_sum::WeightedSum;
use super::context::Context;
use super::filter::read_matches;
use super::hits::{Hit, SegmentBatches, request_id_ranks, retain_best_hits};
use super::memory::split_operands;
use super::row_set::RowSet;
use super::value_column::{Number, ValueColumn};
use crate::model::{Curve, Result, Score};
use crate::plan::{Reader, try_join_all};
use crate::vector::Simd;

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
    Distance { origin: f64 },
    Saturate(Curve),
    Decay(Curve),
}

impl<'a> Scorer<'a> {
    /// Reads the inputs of each batch of operands in one round.
    pub(super) fn read(context: Context<'a>, score: &'a Score) -> BoxFuture<'a, Result<Self>> {
        let read_all = move |scores: &'a [Score]| async move {
            let mut operands = Vec::new();
            for batch in split_operands(scores, Score::count_operators) {
                let reads = Vec::from_iter(batch.iter().map(|score| Self::read(context, score)));
                operands.extend(try_join_all(reads).await?);
            }
            Result::<_>::Ok(operands)
        };
        let reader = context.reader;
        async move {
            let (operand, function) = match score {
                Score::Bm25(name, query) => {
                    let attribute = context.find_attribute(name)?;
                    return Ok(Self::Weighted(
                        bm25::read_terms(context, attribute, query).await?,
                        reader,
                    ));
                }
                Score::Filter(filter) => {
                    request_id_ranks(context);
                    context.reserve_memory(context.count_stored_rows() / 8).await?;
                    let matches = read_matches(context, Some(filter)).await?;
                    return Ok(Self::Weighted(WeightedSum::from_matches(matches), reader));
                }
                Score::Attribute(name) => return Self::read_attribute(context, name).await,
                Score::Sum(scores) => return Ok(Self::create_sum(read_all(scores).await?, reader)),
                Score::Max(scores) => return Ok(Self::Max(read_all(scores).await?)),
                Score::Product(weight, score) => (score, Function::Product { weight: *weight }),
                Score::Distance(score, origin) => {
                    (score, Function::Distance { origin: f64::from_value(origin) })
                }
                Score::Saturate(score, curve) => (score, Function::Saturate(*curve)),
                Score::Decay(score, curve) => (score, Function::Decay(*curve)),
            };
            Ok(match (Self::read(context, operand).await?, function) {
                (Self::Weighted(sum, _), Function::Product { weight }) => {
                    Self::Weighted(sum.multiply_weights(weight), reader)
                }
                // Only these functions give 0 another score than NaN.
                (
                    scorer
                    @ (Self::Weighted(..) | Self::Sum(_) | Self::Max(_) | Self::Function(..)),
                    Function::Distance { .. } | Function::Decay(_),
                ) if let Some(dependencies) =
                    Dependencies::find(&context.memory.columns, operand) =>
                {
                    Self::Function(
                        Box::new(Self::Nullable(Box::new(scorer), dependencies)),
                        function,
                    )
                }
                (operand, function) => Self::Function(Box::new(operand), function),
            })
        }
        .boxed()
    }

    async fn read_attribute(context: Context<'a>, name: &str) -> Result<Self> {
        let cache = &context.memory.columns.values;
        if let Some(columns) = cache.get(name) {
            return Ok(Self::Attribute(columns, context.reader));
        }
        request_id_ranks(context);
        let attribute = context.find_attribute(name)?;
        let columns = context.join_segments(|live| async move {
            let field = attribute.open_value_field(&live.segment, context.reader)?;
            ValueColumn::read(field, attribute.get_key_type(&live.segment)?).await
        });
        let columns = columns.await?;
        // Another operand may have read the attribute in the same round.
        let size =
            cache.get(name).map_or(columns.iter().map(ValueColumn::get_decoded_size).sum(), |_| 0);
        let columns = cache.get_or_insert(name, columns);
        context.reserve_memory(size).await?;
        Ok(Self::Attribute(columns, context.reader))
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
            Self::Weighted(sum, reader) => {
                hits = max_score::find_best_hits(sum, reader, matches, count)?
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
        let scores = self.evaluate_rows(segment_index, ordinals)?;
        Ok(scores
            .into_iter()
            .map(|score| if score > 0.0 { score.min(f64::MAX) } else { 0.0 })
            .collect())
    }

    fn evaluate_rows(&self, segment_index: usize, ordinals: &[u32]) -> Result<Vec<f64>> {
        let fold_operands = |operands: &[Self]| {
            let mut totals = vec![0.0; ordinals.len()];
            for operand in operands {
                let scores = operand.evaluate_rows(segment_index, ordinals)?;
                let pairs = totals.iter_mut().zip(scores);
                match self {
                    Self::Max(_) => pairs.for_each(|(total, score)| *total = score.max(*total)),
                    _ => pairs.for_each(|(total, s)| *total += if s.is_nan() { 0.0 } else { s }),
                }
            }
            Ok(totals)
        };
        match self {
            Self::Weighted(sum, reader) => {
                reader.check_cancellation()?;
                sum.score_rows(segment_index, ordinals)
            }
            Self::Attribute(columns, reader) => {
                reader.check_cancellation()?;
                columns[segment_index].get_values(ordinals)
            }
            Self::Nullable(operand, dependencies) => {
                let mut scores = operand.evaluate_rows(segment_index, ordinals)?;
                for (score, &ordinal) in scores.iter_mut().zip(ordinals) {
                    if *score == 0.0 && !dependencies.has_any_value(segment_index, ordinal) {
                        *score = f64::NAN;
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
    fn apply_to(self, scores: &mut [f64]) {
        // The curves treat a negative operand as 0. `clamp` preserves NaN.
        let clamp = |score: f64| score.clamp(0.0, f64::INFINITY).abs();
        let exponent = match self {
            Self::Product { weight } => return map_scores(scores, |score| weight * score),
            Self::Distance { origin } => return map_scores(scores, |score| (score - origin).abs()),
            Self::Saturate(Curve { midpoint, exponent }) => {
                map_scores(scores, |score| midpoint / clamp(score));
                exponent
            }
            Self::Decay(Curve { midpoint, exponent }) => {
                map_scores(scores, |score| clamp(score) / midpoint);
                exponent
            }
        };
        // The default exponent is 1, for which `powf` is exact but slow.
        if exponent != 1.0 {
            map_scores(scores, |ratio| ratio.powf(exponent));
        }
        map_scores(scores, |power| 1.0 / (1.0 + power));
    }
}

fn map_scores(scores: &mut [f64], function: impl Fn(f64) -> f64) {
    Simd::detect().vectorize(
        #[inline(always)]
        || scores.iter_mut().for_each(|score| *score = function(*score)),
    );
}
