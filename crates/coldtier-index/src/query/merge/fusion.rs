//! Reciprocal rank fusion of the merged pages of all subqueries.

use rustc_hash::FxHashMap;

use super::{Coordinator, UnitRow};
use crate::model::{Query, RankFusion, Result, RowQuery};
use crate::plan::try_join_all;
use crate::query::rank::{RankedRow, is_vector_ranking};
use crate::query::response::ResultRow;
use crate::query::task::ScoreScope;

impl Coordinator<'_> {
    /// A row of the result has the attributes that any subquery selects.
    pub(super) async fn execute_fusion(&self, fusion: &RankFusion) -> Result<Vec<ResultRow>> {
        let queries = Vec::from_iter(self.request.queries.iter().filter_map(Query::as_rows));
        let read_statistics = |index: usize| {
            self.read_statistics(index, queries[index], ScoreScope::ComputedAttributes)
        };
        let (pages, statistics) = futures::try_join!(
            self.join_subqueries(|index| self.rank_fused_page(fusion, &queries, index)),
            try_join_all((0..queries.len()).map(read_statistics)),
        )?;
        let (mut rows, page_end) = (fuse_pages(&pages, fusion), fusion.get_page_end(&queries));
        if let Some(last) = rows.get(page_end - 1).map(|last| last.row.score) {
            rows.truncate(rows.partition_point(|row| row.row.score >= last));
        }
        self.order_ties(0, &mut rows, fusion.offset..page_end).await?;
        let page = rows.get(fusion.offset..page_end.min(rows.len())).unwrap_or_default();
        self.fetch_rows(statistics.into_iter().enumerate().collect(), page, true).await
    }

    /// A vector subquery ends only after a round for its rows. If the units wait for storage, the
    /// first rows of the other pages are read during that round, so that the result needs no other.
    async fn rank_fused_page(
        &self,
        fusion: &RankFusion,
        queries: &[&RowQuery],
        query_index: usize,
    ) -> Result<Vec<UnitRow>> {
        let page = self.rank_page(query_index, queries[query_index]).await?;
        let reads_rows = |query: &&RowQuery| is_vector_ranking(&query.ranking);
        if !reads_rows(&queries[query_index])
            && queries.iter().any(reads_rows)
            && self.units.iter().any(|unit| unit.has_missed_cache())
        {
            let eligible_rows = &page[..page.len().min(fusion.get_page_end(queries))];
            self.read_tie_keys(query_index, &[], eligible_rows).await?;
        }
        Ok(page)
    }
}

/// Returns each row of `pages` once, by descending fused score.
fn fuse_pages(pages: &[Vec<UnitRow>], fusion: &RankFusion) -> Vec<UnitRow> {
    let mut terms = Vec::new();
    for (page, &weight) in pages.iter().zip(&fusion.weights) {
        terms
            .extend(page.iter().enumerate().map(|(i, row)| (fusion.compute_score(weight, i), row)));
    }
    // The rounding of a sum depends on its order, and rows with the same terms must tie.
    terms.sort_by(|left, right| right.0.total_cmp(&left.0));
    let mut scores = FxHashMap::with_capacity_and_hasher(terms.len(), Default::default());
    for (score, UnitRow { unit_index, row }) in terms {
        *scores.entry((*unit_index, row.address)).or_insert(0.0) += score;
    }
    let mut rows = Vec::from_iter(scores.into_iter().map(|((unit_index, address), score)| {
        UnitRow { unit_index, row: RankedRow { address, score, score_remainder: 0.0 } }
    }));
    rows.sort_unstable_by(|left, right| right.row.score.total_cmp(&left.row.score));
    rows
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::task::RowAddress;
    use crate::segment::SegmentId;

    #[test]
    fn rows_with_the_same_ranks_have_equal_scores() {
        for page_count in 2..=16 {
            let create_row = |ordinal| {
                let address = RowAddress { segment_id: SegmentId(0), ordinal };
                UnitRow {
                    unit_index: 0,
                    row: RankedRow { address, score: 0.0, score_remainder: 0.0 },
                }
            };
            let pages = Vec::from_iter((0..page_count).map(|first_ordinal| {
                Vec::from_iter((first_ordinal..page_count).chain(0..first_ordinal).map(create_row))
            }));
            let weights = vec![1.0; pages.len()];
            let fusion = RankFusion { rank_constant: 60.0, weights, limit: None, offset: 0 };
            let rows = fuse_pages(&pages, &fusion);
            assert_eq!(rows.len(), pages.len());
            assert!(
                rows.iter().all(|r| r.row.score == rows[0].row.score),
                "page_count {page_count}"
            );
        }
    }
}
