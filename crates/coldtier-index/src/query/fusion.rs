//! Reciprocal rank fusion.

use rustc_hash::FxHashMap;

use super::context::Context;
use super::hits::{Hit, IdSource, order_ties_by_id, retain_best_hits};
use super::projection::{Projector, read_result_rows, select_id_source};
use super::ranking::{is_vector_ranking, rank_rows};
use crate::model::{RankFusion, Result, ResultRow, RowQuery};
use crate::plan::try_join_all;

/// Ranks `queries` and fuses their pages. A row has the attributes that any subquery selects.
pub(super) async fn execute_fusion(
    context: Context<'_>,
    queries: &[&RowQuery],
    fusion: &RankFusion,
) -> Result<Vec<ResultRow>> {
    let limit = fusion.limit.or_else(|| queries.iter().map(|query| query.limit).max());
    let count = fusion.offset + limit.unwrap_or(1);
    let schema = &context.snapshot.schema;
    let needs_rows = queries.iter().any(|query| select_id_source(schema, query) == IdSource::Rows);
    let id_source = if needs_rows { IdSource::Rows } else { IdSource::Index };

    // A vector subquery ends only after it has read its rows, so the other subqueries read, in that
    // round, the rows that may be in the result. A row that just one page has cannot be in it
    // unless it is among the first `count` of that page.
    let non_vector_count = queries.iter().filter(|q| !is_vector_ranking(&q.ranking)).count();
    let rankings = queries.iter().map(|&query| async move {
        let prefetch_count = if non_vector_count == 1 { count } else { query.limit };
        futures::try_join!(
            rank_rows(context, query, id_source, prefetch_count),
            Projector::read(context, query),
        )
    });
    let (pages, projectors): (Vec<_>, Vec<_>) = try_join_all(rankings).await?.into_iter().unzip();

    let mut hits = fuse_pages(&pages, fusion);
    retain_best_hits(&mut hits, count);
    let mut hits = order_ties_by_id(context, &hits, id_source, |group| group.len() > 1).await?;
    hits.truncate(count);
    let page = hits.get(fusion.offset..).unwrap_or_default();
    read_result_rows(context, page, id_source, true, &projectors).await
}

fn fuse_pages(pages: &[Vec<Hit>], fusion: &RankFusion) -> Vec<Hit> {
    let mut scores = FxHashMap::default();
    for (page, weight) in pages.iter().zip(&fusion.weights) {
        for (hit, rank) in page.iter().zip(1_u32..) {
            *scores.entry((hit.segment_index, hit.ordinal)).or_insert(0.0) +=
                weight / (fusion.rank_constant + f64::from(rank));
        }
    }
    let create_hit = |((segment_index, ordinal), score)| Hit { segment_index, ordinal, score };
    scores.into_iter().map(create_hit).collect()
}
