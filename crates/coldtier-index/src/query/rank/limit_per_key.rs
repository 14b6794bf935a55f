//! Caps the hits of a unit that share a key.

use rustc_hash::FxHashMap;

use super::neighbors::find_neighbors_among;
use super::{Ranker, is_vector_ranking};
use crate::model::limits::RESULT_ROW_COUNT_MAX;
use crate::model::{Filter, LimitPerKey, Ranking, Result, VectorQuery};
use crate::plan::try_join_all;
use crate::query::context::{AttributeRef, Context};
use crate::query::filter::Candidates;
use crate::query::hits::{self, Hit, IdSource};
use crate::query::row_set::RowSet;
use crate::query::values::{
    KeyTuple, LongKeyForm, read_key_tuples, remove_rows_by_key, remove_rows_like,
};

/// The factor by which `limit.per` raises the candidate count in each iteration.
pub(super) const CANDIDATE_GROWTH_FACTOR: usize = 8;

/// Above this many candidates, `limit.per` reads fields instead of their rows.
const CANDIDATE_ROW_COUNT_MAX: usize = 256;

/// If this many candidates do not fill the page, `limit.per` excludes the rows of full keys.
const EXCLUSION_CANDIDATE_COUNT_MIN: usize = 2048;

/// Returns the first `count` hits that satisfy `limit_per_key`, by ranking more candidates until
/// enough remain. Only a vector ranking, or a large field, needs a round for each iteration.
pub(super) async fn find_capped_hits(
    ranker: &mut Ranker<'_>,
    limit_per_key: &LimitPerKey,
    count: usize,
) -> Result<Vec<Hit>> {
    let Ranker { context, query, .. } = *ranker;
    let attributes = context.find_attributes(&limit_per_key.attributes)?;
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
            ranker.find_first_hits(None, candidate_count, id_source, 0..prefetch_count).await?;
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
            return Box::pin(capped.add_further_hits(ranker, rejected, candidate_count)).await;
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

impl CappedHits<'_> {
    /// Returns the `candidates` whose key was full.
    async fn add_candidates(
        &mut self,
        context: Context<'_>,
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
        ranker: &mut Ranker<'_>,
        mut rejected: Vec<Hit>,
        mut candidate_count: usize,
    ) -> Result<Vec<Hit>> {
        let context = ranker.context;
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
            let candidates =
                ranker.find_first_hits(Some(&rows), candidate_count, IdSource::Index, 0..0).await?;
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
        context: Context<'_>,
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
