//! The rows of one subquery, in their final order.

use std::ops::Range;
use std::pin::pin;
use std::task::Poll;

use rustc_hash::{FxHashMap, FxHashSet};

use super::context::{AttributeRef, Context};
use super::filter::Candidates;
use super::hits::{self, Hit, IdSource};
use super::neighbors::{
    find_neighbors, find_neighbors_among, find_staged_neighbors, sort_neighbors,
};
use super::row_set::RowSet;
use super::score::Scorer;
use super::sort::sort_rows;
use super::values::{
    KeyTuple, LongKeyForm, read_key_tuples, remove_rows_by_key, remove_rows_like,
    request_small_fields,
};
use crate::model::limits::RESULT_ROW_COUNT_MAX;
use crate::model::{Filter, LimitPerKey, Ranking, Result, RowQuery, VectorQuery};
use crate::plan::try_join_all;

/// The factor by which `limit.per` raises the candidate count in each iteration.
const CANDIDATE_GROWTH_FACTOR: usize = 8;

/// Above this many candidates, `limit.per` reads fields instead of their rows.
const CANDIDATE_ROW_COUNT_MAX: usize = 256;

/// If this many candidates do not fill the page, `limit.per` excludes the rows of full keys.
const EXCLUSION_CANDIDATE_COUNT_MIN: usize = 2048;

/// This many requests for each result cost less than a further round.
const TIE_REQUESTS_PER_RESULT_MAX: usize = 6;

/// This many consecutive rows share a request. Duplicates are in one cluster, so they are close.
const ROWS_PER_REQUEST: u32 = 64;

/// Reports whether `ranking` reads the rows of all its hits, to compute exact distances.
pub(super) fn is_vector_ranking(ranking: &Ranking) -> bool {
    matches!(ranking, Ranking::ApproximateNearest(_) | Ranking::ExactNearest(_))
}

/// Returns the page of hits that `query` asks for.
///
/// A round that reads rows for the ids that order ties also reads those of the first
/// `prefetch_count` hits of the page, so that projecting them needs no further round.
pub(super) async fn rank_rows(
    context: Context<'_>,
    query: &RowQuery,
    id_source: IdSource,
    prefetch_count: usize,
) -> Result<Vec<Hit>> {
    for segment in context.iter_segments() {
        match id_source {
            IdSource::Index => segment.request_ids(context.reader),
            IdSource::Rows => segment.request_row_index(context.reader),
        }
    }
    let count = query.offset + query.limit;
    let prefetch_range = match id_source {
        IdSource::Index => 0..0,
        IdSource::Rows => query.offset..count.min(query.offset + prefetch_count),
    };
    let mut hits = match &query.limit_per_key {
        None => find_first_hits(context, query, None, count, id_source, prefetch_range).await?,
        Some(limit_per_key) => {
            let hits = find_capped_hits(context, query, limit_per_key, count).await?;
            hits::prefetch_rows(context, slice_hits(&hits, prefetch_range)).await?;
            hits
        }
    };
    hits.drain(..query.offset.min(hits.len()));
    let may_span_stages = query.offset > 0 || query.limit_per_key.is_some();
    if may_span_stages && matches!(query.ranking, Ranking::ApproximateNearest(_)) {
        return sort_neighbors(context, hits).await;
    }
    Ok(hits)
}

fn slice_hits(hits: &[Hit], range: Range<usize>) -> &[Hit] {
    &hits[range.start.min(hits.len())..range.end.min(hits.len())]
}

/// Returns the first `count` hits, with ties in ascending order of id. A vector ranking takes no
/// `allowed_rows`.
async fn find_first_hits(
    context: Context<'_>,
    query: &RowQuery,
    allowed_rows: Option<&[RowSet]>,
    count: usize,
    id_source: IdSource,
    prefetch_range: Range<usize>,
) -> Result<Vec<Hit>> {
    let filter = query.filter.as_ref();
    let mut hits = match &query.ranking {
        Ranking::ApproximateNearest(vector) => {
            let factor = if query.limit_per_key.is_some() { CANDIDATE_GROWTH_FACTOR } else { 1 };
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
        Ranking::Score(score) => {
            let (scorer, candidates) = futures::try_join!(
                Scorer::read(context, score),
                Candidates::read(context, filter)
            )?;
            let rank_rows = |rows: &[_], count| scorer.find_best_hits(rows, count);
            let mut hits =
                candidates.restrict_rows(allowed_rows).find_first_hits(count, rank_rows).await?;
            let has_large_integers = scorer.has_large_integers();
            if has_large_integers {
                scorer.rank_by_extended_scores(context, &mut hits).await?;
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

/// Reads ids only for the ties that span segments, or where that saves the round for their ranks.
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
    let requests = hits.iter().map(|hit| (hit.segment_index, hit.ordinal / ROWS_PER_REQUEST));
    let skips_ranks = !hits::has_cached_id_ranks(context)
        && FxHashSet::from_iter(requests).len()
            <= TIE_REQUESTS_PER_RESULT_MAX * prefetch_range.len();
    let hits = match skips_ranks {
        true => hits.to_vec(),
        false => hits::order_ties_by_id_rank(context, hits, count).await?,
    };
    let needs_ids = |group: &[Hit]| {
        group[1..].iter().any(|hit| skips_ranks || hit.segment_index != group[0].segment_index)
    };
    order_ties_with_prefetch(context, hits, id_source, needs_ids, prefetch_range).await
}

/// Like [`hits::order_ties_by_id`]. If that takes a round, it also reads the rows of the hits in
/// `prefetch_range`.
pub(super) async fn order_ties_with_prefetch(
    context: Context<'_>,
    hits: Vec<Hit>,
    id_source: IdSource,
    is_selected: impl Fn(&[Hit]) -> bool + Copy,
    prefetch_range: Range<usize>,
) -> Result<Vec<Hit>> {
    let mut ordering = pin!(hits::order_ties_by_id(context, &hits, id_source, is_selected));
    if let Poll::Ready(result) = futures::poll!(&mut ordering) {
        return result;
    }
    Ok(futures::try_join!(
        ordering,
        hits::prefetch_rows(context, slice_hits(&hits, prefetch_range))
    )?
    .0)
}

/// Returns the first `count` hits that satisfy `limit_per_key`, by ranking more candidates until
/// enough remain. Only a vector ranking, or a large field, needs a round for each iteration.
async fn find_capped_hits(
    context: Context<'_>,
    query: &RowQuery,
    limit_per_key: &LimitPerKey,
    count: usize,
) -> Result<Vec<Hit>> {
    let attributes = limit_per_key.attributes.iter().map(|name| context.find_attribute(name));
    let attributes = attributes.collect::<Result<Vec<_>>>()?;
    request_small_fields(context, &attributes)?;
    if !is_vector_ranking(&query.ranking) {
        context.iter_segments().for_each(|segment| segment.request_ids(context.reader));
    }
    let max_candidate_count = match query.ranking {
        Ranking::ApproximateNearest(_) => RESULT_ROW_COUNT_MAX,
        _ => usize::MAX,
    };
    let mut candidate_count = count;
    loop {
        candidate_count = max_candidate_count.min(candidate_count * CANDIDATE_GROWTH_FACTOR);
        // One round for rows replaces those for the ranks and keys of large fields.
        let reads_rows =
            hits::has_large_id_column(context) && candidate_count <= CANDIDATE_ROW_COUNT_MAX;
        let (id_source, prefetch_count) =
            if reads_rows { (IdSource::Rows, candidate_count) } else { (IdSource::Index, 0) };
        let candidates =
            find_first_hits(context, query, None, candidate_count, id_source, 0..prefetch_count)
                .await?;
        let is_last = candidates.len() < candidate_count;
        let mut capped = CappedHits {
            attributes: &attributes,
            limit_per_key: limit_per_key.limit,
            count,
            counts_by_key: FxHashMap::default(),
            hits: Vec::new(),
        };
        let rejected = capped.add_candidates(context, candidates).await?;
        if capped.hits.len() == count || is_last {
            return Ok(capped.hits);
        }
        if !is_vector_ranking(&query.ranking) && candidate_count >= EXCLUSION_CANDIDATE_COUNT_MIN {
            return Box::pin(capped.add_further_hits(context, query, rejected, candidate_count))
                .await;
        }
        if let Ranking::ApproximateNearest(vector) = &query.ranking
            && candidate_count == max_candidate_count
        {
            return Box::pin(capped.add_further_neighbors(context, vector, query.filter.as_ref()))
                .await;
        }
    }
}

/// The first `count` candidates that leave at most `limit_per_key` hits for each key of `attributes`.
struct CappedHits<'a> {
    attributes: &'a [AttributeRef<'a>],
    limit_per_key: usize,
    count: usize,
    counts_by_key: FxHashMap<KeyTuple, usize>,
    hits: Vec<Hit>,
}

impl<'a> CappedHits<'a> {
    /// Returns the `candidates` whose key was full.
    async fn add_candidates(
        &mut self,
        context: Context<'a>,
        candidates: Vec<Hit>,
    ) -> Result<Vec<Hit>> {
        let mut rejected = Vec::new();
        let keys =
            read_key_tuples(context, self.attributes, &candidates, LongKeyForm::Digest).await?;
        let capped = candidates.into_iter().zip(keys).filter_map(|(hit, key)| {
            let key_count = self.counts_by_key.entry(key).or_insert(0);
            *key_count += 1;
            rejected.extend((*key_count > self.limit_per_key).then_some(hit));
            (*key_count <= self.limit_per_key).then_some(hit)
        });
        self.hits.extend(capped.take(self.count - self.hits.len()));
        Ok(rejected)
    }

    /// Completes the hits of a ranking by score or attributes, among the rows that neither are hits
    /// nor have the key of a `rejected` one.
    async fn add_further_hits(
        mut self,
        context: Context<'a>,
        query: &RowQuery,
        mut rejected: Vec<Hit>,
        mut candidate_count: usize,
    ) -> Result<Vec<Hit>> {
        let mut rows = Vec::from_iter(context.snapshot.segments.iter().map(RowSet::from_live_rows));
        loop {
            self.hits.iter().for_each(|hit| rows[hit.segment_index].remove(hit.ordinal));
            let mut removals = Vec::new();
            for (segment_index, rows) in rows.iter_mut().enumerate() {
                removals.push(remove_rows_like(
                    context,
                    self.attributes,
                    segment_index,
                    rows,
                    &rejected,
                ));
            }
            try_join_all(removals).await?;
            candidate_count *= 2;
            let candidates = find_first_hits(
                context,
                query,
                Some(&rows),
                candidate_count,
                IdSource::Index,
                0..0,
            )
            .await?;
            let is_last = candidates.len() < candidate_count;
            rejected = self.add_candidates(context, candidates).await?;
            if self.hits.len() == self.count || is_last {
                return Ok(self.hits);
            }
        }
    }

    /// Completes the hits by searches among the other matches whose key is below its limit. Those do
    /// not depend on `count`, so all pages share one sequence.
    async fn add_further_neighbors(
        mut self,
        context: Context<'a>,
        vector: &VectorQuery,
        filter: Option<&Filter>,
    ) -> Result<Vec<Hit>> {
        let mut rows = Candidates::read(context, filter).await?.into_matches().await?;
        loop {
            self.hits.iter().for_each(|hit| rows[hit.segment_index].remove(hit.ordinal));
            let is_full = |key: &KeyTuple| self.counts_by_key.get(key) >= Some(&self.limit_per_key);
            let mut removals = Vec::new();
            for (segment_index, rows) in rows.iter_mut().enumerate() {
                removals.push(remove_rows_by_key(
                    context,
                    self.attributes,
                    segment_index,
                    rows,
                    is_full,
                ));
            }
            try_join_all(removals).await?;
            let candidates =
                find_neighbors_among(context, vector, &rows, RESULT_ROW_COUNT_MAX).await?;
            let is_last = candidates.len() < RESULT_ROW_COUNT_MAX;
            self.add_candidates(context, candidates).await?;
            if self.hits.len() == self.count || is_last {
                return Ok(self.hits);
            }
        }
    }
}
