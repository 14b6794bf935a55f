//! What scores read from a unit's segments, before the statistics of all units are known.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;

use super::Scorer;
use super::bm25::TermInputs;
use crate::model::{Result, Score};
use crate::plan::try_join_all;
use crate::query::context::Context;
use crate::query::filter::read_matches;
use crate::query::hits::request_id_ranks;
use crate::query::memory::split_operands;
use crate::query::row_set::RowSet;
use crate::query::statistics::{OperandStatistics, Statistics};
use crate::query::value_column::ValueColumn;

/// The innermost operands of `scores` in depth-first order, each with its counts in this unit.
pub(in crate::query) struct ScoreInputs<'a> {
    scores: Vec<&'a Score>,
    operands: Vec<(Operand<'a>, OperandStatistics)>,
}

/// An operand has a value for each segment.
pub(super) enum Operand<'a> {
    Terms(TermInputs<'a>),
    Matches(Vec<RowSet>),
    Attribute(Arc<[ValueColumn<f64>]>),
}

impl<'a> ScoreInputs<'a> {
    /// Reads each batch of a score's operands in one round.
    pub(in crate::query) async fn read(
        context: Context<'a>,
        scores: Vec<&'a Score>,
    ) -> Result<Self> {
        let reads = Vec::from_iter(scores.iter().map(|score| read_operands(context, score)));
        let operands = try_join_all(reads).await?.into_iter().flatten().collect();
        Ok(Self { scores, operands })
    }

    pub(in crate::query) fn get_statistics(&self) -> Statistics {
        Statistics(self.operands.iter().map(|(_, statistics)| statistics.clone()).collect())
    }

    /// Adds samples to the statistics of a ranking of `count` of all live rows, if it is one BM25 operand.
    pub(in crate::query) fn sample_rows(
        &mut self,
        context: Context<'_>,
        count: usize,
    ) -> Result<()> {
        if let ([Score::Bm25(..)], [(Operand::Terms(terms), statistics)]) =
            (&self.scores[..], &mut self.operands[..])
        {
            statistics.samples = terms.sample_rows(context, statistics, count)?;
        }
        Ok(())
    }

    /// Returns a scorer for each score. `statistics` are those of all units.
    pub(in crate::query) fn create_scorers(
        self,
        context: Context<'a>,
        mut statistics: Statistics,
    ) -> Result<Vec<Scorer<'a>>> {
        statistics.check_operands(self.operands.iter().map(|(_, statistics)| statistics))?;
        let mut operands =
            self.operands.into_iter().map(|(operand, _)| operand).zip(statistics.take_operands());
        Ok(self.scores.iter().map(|score| Scorer::new(context, score, &mut operands)).collect())
    }
}

fn read_operands<'a>(
    context: Context<'a>,
    score: &'a Score,
) -> BoxFuture<'a, Result<Vec<(Operand<'a>, OperandStatistics)>>> {
    async move {
        let operand = match score {
            Score::Bm25(name, query) => {
                let (terms, statistics) =
                    TermInputs::read(context, context.find_attribute(name)?, query).await?;
                (Operand::Terms(terms), statistics)
            }
            Score::Filter(filter) => {
                request_id_ranks(context);
                context.reserve_layout_memory(context.count_stored_rows() / 8).await?;
                let matches = read_matches(context, Some(filter)).await?;
                let match_counts = vec![count_matches(&matches)];
                (
                    Operand::Matches(matches),
                    OperandStatistics { match_counts, ..Default::default() },
                )
            }
            Score::Attribute(name) => {
                (Operand::Attribute(read_columns(context, name).await?), Default::default())
            }
            _ => {
                let mut operands = Vec::new();
                for batch in split_operands(score.get_operands(), Score::count_operators) {
                    let reads = Vec::from_iter(batch.iter().map(|s| read_operands(context, s)));
                    operands.extend(try_join_all(reads).await?.into_iter().flatten());
                }
                return Ok(operands);
            }
        };
        Ok(vec![operand])
    }
    .boxed()
}

pub(super) fn count_matches(matches: &[RowSet]) -> u64 {
    matches.iter().map(|rows| rows.count_rows() as u64).sum()
}

async fn read_columns(context: Context<'_>, name: &str) -> Result<Arc<[ValueColumn<f64>]>> {
    let cache = &context.memory.columns.values;
    if let Some(columns) = cache.get(name) {
        return Ok(columns);
    }
    request_id_ranks(context);
    let attribute = context.find_attribute(name)?;
    let columns = context.join_segments(|live| async move {
        let field = attribute.open_value_field(&live.segment, context.reader)?;
        let column = ValueColumn::read(field, attribute.get_key_type(&live.segment)?).await?;
        column.ignore_deleted_integers(live)
    });
    let columns = columns.await?;
    // Another operand may have read the attribute in the same round.
    let size =
        cache.get(name).map_or(columns.iter().map(ValueColumn::get_decoded_size).sum(), |_| 0);
    let columns = cache.get_or_insert(name, columns);
    context.reserve_layout_memory(size).await?;
    Ok(columns)
}
