//! Reciprocal rank fusion.

mod prefetch;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::OnceLock;

use futures::FutureExt;
use futures::future::try_join;
use rustc_hash::FxHashMap;

use self::prefetch::RowPrefetch;
use super::context::Context;
use super::hits::{Hit, IdSource, retain_best_hits};
use super::memory::RequestMemory;
use super::projection::{Projector, read_result_rows, select_id_source};
use super::ranking::{order_ties_with_prefetch, rank_rows};
use crate::model::bind::ExpressionSize;
use crate::model::{RankFusion, Result, RowQuery};
use crate::plan::try_join_all;
use crate::query::ResultRow;

/// Ranks `queries` and fuses their pages. A row has the attributes that any subquery selects.
pub(super) async fn execute_fusion(
    context: Context<'_>,
    queries: &[&RowQuery],
    sizes: &[ExpressionSize],
    fusion: &RankFusion,
) -> Result<Vec<ResultRow>> {
    let limit = fusion.limit.or_else(|| queries.iter().map(|query| query.limit).max());
    let count = fusion.offset + limit.unwrap_or(1);
    let needs_rows = queries.iter().any(|query| select_id_source(context, query) == IdSource::Rows);
    let id_source = if needs_rows { IdSource::Rows } else { IdSource::Index };

    let prefetch = &RowPrefetch { context, queries, fusion, count };
    let pages = &vec![OnceLock::new(); queries.len()];
    let rankings = context.join_subqueries(sizes, |index| async move {
        let query = queries[index];
        let hits =
            rank_rows(context, query, id_source, prefetch.count_eligible_hits(query)).await?;
        pages[index].get_or_init(|| hits);
        Ok(())
    });
    // The projectors outlive the rankings, so their memory is counted separately.
    let projection_memory = RequestMemory::default();
    let projection_context = Context { memory: &projection_memory, ..context };
    let projectors =
        (0..queries.len()).map(|index| Projector::read(projection_context, queries[index]));
    let mut rankings = pin!(try_join(rankings, try_join_all(projectors)));
    let poll_rankings = poll_fn(|task_context| {
        let progress = rankings.poll_unpin(task_context);
        if progress.is_pending() && needs_rows {
            for (query_index, page) in pages.iter().enumerate() {
                page.get().into_iter().for_each(|hits| prefetch.request_rows(query_index, hits));
            }
        }
        progress
    });
    let (_, projectors) = poll_rankings.await?;

    let mut hits = fuse_pages(pages.iter().filter_map(OnceLock::get), fusion);
    retain_best_hits(&mut hits, count);
    let prefetch_range = if needs_rows { fusion.offset..count } else { 0..0 };
    let is_tied = |group: &[Hit]| group.len() > 1;
    let mut hits =
        order_ties_with_prefetch(context, hits, id_source, is_tied, prefetch_range).await?;
    hits.truncate(count);
    let page = hits.get(fusion.offset..).unwrap_or_default();
    read_result_rows(projection_context, page, id_source, true, &projectors).await
}

/// Returns what hit `hit_index` of a page with `weight` adds to the score of its row.
fn compute_score(fusion: &RankFusion, weight: f64, hit_index: usize) -> f64 {
    weight / (fusion.rank_constant + (hit_index + 1) as f64)
}

fn fuse_pages<'a>(pages: impl Iterator<Item = &'a Vec<Hit>>, fusion: &RankFusion) -> Vec<Hit> {
    let mut terms = Vec::new();
    for (page, weight) in pages.zip(&fusion.weights) {
        for (hit_index, hit) in page.iter().enumerate() {
            terms.push(Hit { score: compute_score(fusion, *weight, hit_index), ..*hit });
        }
    }
    // The rounding of a sum depends on its order, and rows with the same terms must tie.
    terms.sort_by(|left, right| right.score.total_cmp(&left.score));
    let mut scores = FxHashMap::default();
    for term in terms {
        *scores.entry((term.segment_index, term.ordinal)).or_insert(0.0) += term.score;
    }
    let create_hit = |((segment_index, ordinal), score)| Hit { segment_index, ordinal, score };
    scores.into_iter().map(create_hit).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_with_the_same_ranks_have_equal_scores() {
        for page_count in 2..=16 {
            let create_hit = |ordinal| Hit { segment_index: 0, ordinal, score: 0.0 };
            let pages = Vec::from_iter((0..page_count).map(|first_ordinal| {
                Vec::from_iter((first_ordinal..page_count).chain(0..first_ordinal).map(create_hit))
            }));
            let weights = vec![1.0; pages.len()];
            let fusion = RankFusion { rank_constant: 60.0, weights, limit: None, offset: 0 };
            let hits = fuse_pages(pages.iter(), &fusion);
            assert_eq!(hits.len(), pages.len());
            assert!(hits.iter().all(|hit| hit.score == hits[0].score), "page_count {page_count}");
        }
    }
}
