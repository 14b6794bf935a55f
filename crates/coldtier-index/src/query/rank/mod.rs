//! The second phase: the first rows or groups of a subquery in one unit, in their final order.

mod accumulator;
mod aggregate;
mod aggregate_input;
mod fusion_prefetch;
mod grouping;
mod limit_per_key;
mod neighbors;
mod row_expression;
mod sort;
mod total;

use std::ops::Range;
use std::pin::pin;
use std::task::Poll;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

pub(super) use self::accumulator::{
    Accumulator, AggregateKind, MergedAccumulator, check_distinct_count,
};
pub use self::aggregate::PartialGroups;
pub(super) use self::aggregate::find_groups;
pub(super) use self::fusion_prefetch::RowPrefetch;
use self::limit_per_key::{CANDIDATE_GROWTH_FACTOR, find_capped_hits};
use self::neighbors::{find_neighbors, find_staged_neighbors};
pub(super) use self::neighbors::{find_shared_neighbors, join_stages, list_stage_ends};
use self::sort::sort_rows;
use super::context::Context;
use super::filter::Candidates;
use super::hits::{self, Hit, IdSource};
use super::row_set::RowSet;
use super::score::{ScoreInputs, Scorer};
use super::statistics::Statistics;
use super::task::RowAddress;
use super::values::request_small_fields;
use crate::model::limits::RESULT_ROW_COUNT_MAX;
use crate::model::{Ranking, Result, RowQuery};

/// This many requests for each result cost less than a further round.
const TIE_REQUESTS_PER_RESULT_MAX: usize = 6;

/// This many consecutive rows share a request. Duplicates are in one cluster, so they are close.
const ROWS_PER_REQUEST: u32 = 64;

/// A unit with more hits orders their ties itself, which shortens its ranking.
const DEFERRED_HIT_COUNT_MAX: usize = 1024;

/// Reports whether `ranking` reads the rows of all its hits, to compute exact distances.
pub(super) fn is_vector_ranking(ranking: &Ranking) -> bool {
    matches!(ranking, Ranking::ApproximateNearest(_) | Ranking::ExactNearest(_))
}

/// The first `offset + limit` rows of one unit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartialRanking {
    /// The rows, with ties in ascending order of id.
    pub rows: Vec<RankedRow>,
    /// The ties are in any order instead, and `rows` includes all those of the last row.
    pub has_unordered_ties: bool,
    /// The vector codes that the search has scored.
    pub scanned_code_count: u64,
}

/// A row of a [`PartialRanking`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RankedRow {
    /// The row.
    pub address: RowAddress,
    /// The score or the distance. It has no meaning in an ordering by attributes.
    pub score: f64,
    /// The rounding error of a `score` that derives from an integer above 2^53, and otherwise 0.
    pub score_remainder: f64,
}

/// What a ranking reads before it has the statistics of all units.
pub(super) struct RankingInputs<'a> {
    query: &'a RowQuery,
    /// Only in a ranking by score.
    score: Option<ScoreInputs<'a>>,
    candidates: Option<Candidates<'a>>,
}

impl<'a> RankingInputs<'a> {
    /// If the score needs a round, that also reads the filter and the keys, so that the statistics
    /// add no round to the ranking.
    pub(super) async fn read(
        context: Context<'a>,
        query: &'a RowQuery,
        id_source: IdSource,
    ) -> Result<Self> {
        let Ranking::Score(score) = &query.ranking else {
            return Ok(Self { query, score: None, candidates: None });
        };
        let mut score = pin!(ScoreInputs::read(context, vec![score]));
        if let Poll::Ready(score) = futures::poll!(&mut score) {
            return Ok(Self { query, score: Some(score?), candidates: None });
        }
        request_keys(context, query, id_source)?;
        let (score, candidates) =
            futures::try_join!(score, Candidates::read(context, query.filter.as_ref()))?;
        Ok(Self { query, score: Some(score), candidates: Some(candidates) })
    }

    /// Adds to the statistics some rows from which all units derive a threshold.
    pub(super) fn sample_rows(&mut self, context: Context<'_>) -> Result<()> {
        let RowQuery { filter: None, limit_per_key: None, offset, limit, .. } = self.query else {
            return Ok(());
        };
        self.score.as_mut().map_or(Ok(()), |score| score.sample_rows(context, offset + limit))
    }

    pub(super) fn get_statistics(&self) -> Statistics {
        self.score.as_ref().map(ScoreInputs::get_statistics).unwrap_or_default()
    }

    pub(super) fn create_ranker(
        self,
        context: Context<'a>,
        statistics: Statistics,
    ) -> Result<Ranker<'a>> {
        let scorers =
            self.score.map(|score| score.create_scorers(context, statistics)).transpose()?;
        let scorer = scorers.and_then(|mut scorers| scorers.pop());
        Ok(Ranker {
            context,
            query: self.query,
            scorer,
            candidates: self.candidates,
            may_defer_ties: false,
            has_unordered_ties: false,
        })
    }
}

/// Adds to the next round what locates the ids of hits, and their keys of `limit.per`.
pub(super) fn request_keys(
    context: Context<'_>,
    query: &RowQuery,
    id_source: IdSource,
) -> Result<()> {
    let caps_by_index = query.limit_per_key.is_some() && !is_vector_ranking(&query.ranking);
    for segment in context.iter_segments() {
        if id_source == IdSource::Rows {
            segment.request_row_index(context.reader);
        }
        if id_source == IdSource::Index || caps_by_index {
            segment.request_ids(context.reader);
        }
    }
    let Some(limit_per_key) = &query.limit_per_key else { return Ok(()) };
    request_small_fields(context, &context.find_attributes(&limit_per_key.attributes)?)
}

/// Ranks the rows of one subquery in one unit.
pub(super) struct Ranker<'a> {
    context: Context<'a>,
    query: &'a RowQuery,
    scorer: Option<Scorer<'a>>,
    /// The candidates of the filter, if they were read and no ranking has consumed them.
    candidates: Option<Candidates<'a>>,
    may_defer_ties: bool,
    /// See [`PartialRanking::has_unordered_ties`].
    pub(super) has_unordered_ties: bool,
}

impl Ranker<'_> {
    /// Declares that the hits are merged with those of other units. The coordinator then reads the rows of
    /// only those ties that reach its page, and the next round reads the keys that order the hits.
    pub(super) fn prepare_merge(&mut self) -> Result<()> {
        self.may_defer_ties = self.query.limit_per_key.is_none();
        let Ranking::Attributes(keys) = &self.query.ranking else { return Ok(()) };
        let attributes = self.context.find_attributes(keys.iter().map(|key| &key.attribute))?;
        request_small_fields(self.context, &attributes)
    }

    /// Returns the first `offset + limit` hits.
    ///
    /// A round that reads rows for the ids that order ties also reads those of the hits in
    /// `prefetch_range`, so that fetching them needs no further round.
    pub(super) async fn rank_rows(
        &mut self,
        id_source: IdSource,
        prefetch_range: Range<usize>,
    ) -> Result<Vec<Hit>> {
        let Self { context, query, .. } = *self;
        request_keys(context, query, id_source)?;
        let count = query.offset + query.limit;
        let prefetch_range = if id_source == IdSource::Rows { prefetch_range } else { 0..0 };
        let Some(limit_per_key) = &query.limit_per_key else {
            return self.find_first_hits(None, count, id_source, prefetch_range).await;
        };
        let hits = Box::pin(find_capped_hits(self, limit_per_key, count)).await?;
        hits::prefetch_rows(context, slice_hits(&hits, prefetch_range)).await?;
        Ok(hits)
    }

    /// Returns the [`RankedRow::score_remainder`] of each of `hits`, or no element if all are 0.
    pub(super) fn compute_score_remainders(&self, hits: &[Hit]) -> Result<Vec<f64>> {
        let Some(scorer) = self.scorer.as_ref().filter(|scorer| scorer.has_large_integers()) else {
            return Ok(Vec::new());
        };
        Ok(scorer.compute_extended_scores(hits)?.into_iter().map(|s| s.get_remainder()).collect())
    }

    /// Returns the first `count` hits, with ties in ascending order of id. A vector ranking takes no
    /// `allowed_rows`.
    async fn find_first_hits(
        &mut self,
        allowed_rows: Option<&[RowSet]>,
        count: usize,
        id_source: IdSource,
        prefetch_range: Range<usize>,
    ) -> Result<Vec<Hit>> {
        let Self { context, query, .. } = *self;
        let filter = query.filter.as_ref();
        let mut hits = match &query.ranking {
            Ranking::ApproximateNearest(vector) => {
                let factor =
                    if query.limit_per_key.is_some() { CANDIDATE_GROWTH_FACTOR } else { 1 };
                let stage_length = RESULT_ROW_COUNT_MAX.min(factor * query.limit);
                find_staged_neighbors(context, vector, filter, stage_length, count).await?
            }
            Ranking::ExactNearest(vector) => {
                find_neighbors(context, vector, filter, count, true).await?
            }
            Ranking::Attributes(keys) => {
                let hits = sort_rows(context, keys, filter, allowed_rows, count).await?;
                order_ties(context, &hits, count, id_source, prefetch_range).await?
            }
            Ranking::Score(_) => {
                let candidates = match self.candidates.take() {
                    Some(candidates) => candidates,
                    None => Candidates::read(context, filter).await?,
                };
                let scorer = self.scorer.as_ref().expect("a ranking by score has a scorer");
                let rank_rows = |rows: &[_], count| scorer.find_best_hits(rows, count);
                let mut hits = candidates
                    .restrict_rows(allowed_rows)
                    .find_first_hits(count, rank_rows)
                    .await?;
                let has_large_integers = scorer.has_large_integers();
                if has_large_integers {
                    scorer.rank_by_extended_scores(context, &mut hits).await?;
                } else if self.may_defer_ties
                    && needs_rows_for_ties(context, &hits, &prefetch_range)
                {
                    self.has_unordered_ties = true;
                    return Ok(hits);
                }
                let mut hits = order_ties(context, &hits, count, id_source, prefetch_range).await?;
                if has_large_integers {
                    let scores = scorer.score_hits(&hits)?;
                    hits.iter_mut().zip(scores).for_each(|(hit, score)| hit.score = score);
                }
                hits
            }
        };
        hits.truncate(count);
        Ok(hits)
    }
}

fn slice_hits(hits: &[Hit], range: Range<usize>) -> &[Hit] {
    &hits[range.start.min(hits.len())..range.end.min(hits.len())]
}

/// Reports whether the rows of `hits` cost less than a round for the ranks of their ids.
fn prefers_rows_to_ranks(
    context: Context<'_>,
    hits: &[Hit],
    prefetch_range: &Range<usize>,
) -> bool {
    let requests = hits.iter().map(|hit| (hit.segment_index, hit.ordinal / ROWS_PER_REQUEST));
    !hits::has_cached_id_ranks(context)
        && FxHashSet::from_iter(requests).len()
            <= TIE_REQUESTS_PER_RESULT_MAX * prefetch_range.len()
}

/// Reports whether [`order_ties`] would read rows, and `hits` are few enough to be sent instead.
fn needs_rows_for_ties(context: Context<'_>, hits: &[Hit], prefetch_range: &Range<usize>) -> bool {
    let mut ties = hits.windows(2).filter(|pair| pair[0].score == pair[1].score).peekable();
    hits.len() <= DEFERRED_HIT_COUNT_MAX
        && ties.peek().is_some()
        && (ties.any(|pair| pair[0].segment_index != pair[1].segment_index)
            || prefers_rows_to_ranks(context, hits, prefetch_range))
}

/// Reads ids only for the ties that span segments, or where that saves the round for their ranks.
/// A round for the ids also reads the rows of the hits in `prefetch_range`.
async fn order_ties(
    context: Context<'_>,
    hits: &[Hit],
    count: usize,
    id_source: IdSource,
    prefetch_range: Range<usize>,
) -> Result<Vec<Hit>> {
    if hits.windows(2).all(|pair| pair[0].score != pair[1].score) {
        return Ok(hits.to_vec());
    }
    let skips_ranks = prefers_rows_to_ranks(context, hits, &prefetch_range);
    let hits = match skips_ranks {
        true => hits.to_vec(),
        false => hits::order_ties_by_id_rank(context, hits, count).await?,
    };
    let needs_ids = |group: &[Hit]| {
        group[1..].iter().any(|hit| skips_ranks || hit.segment_index != group[0].segment_index)
    };
    let mut ordering = pin!(hits::order_ties_by_id(context, &hits, id_source, needs_ids));
    if let Poll::Ready(result) = futures::poll!(&mut ordering) {
        return result;
    }
    Ok(futures::try_join!(
        ordering,
        hits::prefetch_rows(context, slice_hits(&hits, prefetch_range))
    )?
    .0)
}
