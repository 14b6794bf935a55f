//! Vector rankings, as one sequence of rows that all pages of the same size share.
//!
//! A deeper approximate search finds rows that a shallower one missed, which would shift rows of
//! one page into the next. So the sequence is built in *stages*: each searches twice as deep as the
//! previous one, and appends the nearest rows that the sequence lacks.

use std::hash::Hash;
use std::iter::{repeat_n, successors};

use fixedbitset::FixedBitSet;
use futures::future::{BoxFuture, FutureExt};
use rustc_hash::FxHashSet;

use crate::model::limits::RESULT_ROW_COUNT_MAX;
use crate::model::{Filter, Result, VectorQuery};
use crate::plan::try_join_all;
use crate::query::context::Context;
use crate::query::filter::{Candidates, CompiledFilter};
use crate::query::hits::{self, Hit, IdSource};
use crate::query::row_set::RowSet;
use crate::query::vector_search::{Neighbor, Peers, VectorSearch, search_filtered_vectors};
use crate::vector::{FilterSummary, KeyFilter};

/// Beyond this many surplus ties, their order comes from the id column instead of from their rows.
const DECODED_TIE_COUNT_MAX: usize = 1024;

/// Returns the first `count` hits of the sequence whose first stage has `stage_length` rows. Only
/// the hits of one stage are in order of distance.
pub(super) async fn find_staged_neighbors(
    context: Context<'_>,
    query: &VectorQuery,
    filter: Option<&Filter>,
    stage_length: usize,
    count: usize,
) -> Result<Vec<Hit>> {
    let stage_ends = list_stage_ends(stage_length, count);
    let stages = search_stages(context, query, filter, &stage_ends, false, None).await?;
    let mut hits = join_stages(stages, &stage_ends, |hit| (hit.segment_index, hit.ordinal));
    hits.truncate(count);
    Ok(hits)
}

/// Returns the length of the sequence after each stage, until it has `count` rows.
pub(in crate::query) fn list_stage_ends(stage_length: usize, count: usize) -> Vec<usize> {
    let get_next_end =
        |&end: &usize| (end < count).then(|| (2 * end).clamp(1, RESULT_ROW_COUNT_MAX.max(count)));
    successors(Some(stage_length), get_next_end).collect()
}

/// Appends the rows of each stage that the earlier ones lack, up to its end.
pub(in crate::query) fn join_stages<T, K: Eq + Hash>(
    mut stages: Vec<Vec<T>>,
    stage_ends: &[usize],
    get_key: impl Fn(&T) -> K,
) -> Vec<T> {
    let mut rows = stages.remove(0);
    for (stage, &end) in stages.into_iter().zip(&stage_ends[1..]) {
        let earlier_keys: FxHashSet<_> = rows.iter().map(&get_key).collect();
        rows.extend(stage.into_iter().filter(|row| !earlier_keys.contains(&get_key(row))));
        rows.truncate(end);
    }
    rows
}

/// Returns this unit's part of the `top_k` nearest rows of all units, with ties in ascending order of id.
pub(in crate::query) async fn find_shared_neighbors(
    context: Context<'_>,
    query: &VectorQuery,
    filter: Option<&Filter>,
    top_k: usize,
    peers: &Peers,
) -> Result<Vec<Hit>> {
    Ok(search_stages(context, query, filter, &[top_k], false, Some(peers)).await?.remove(0))
}

/// Sorts `hits` by distance and then by id.
async fn sort_neighbors(context: Context<'_>, mut hits: Vec<Hit>) -> Result<Vec<Hit>> {
    hits.sort_by(|a, b| a.score.total_cmp(&b.score));
    hits::order_ties_by_id(context, &hits, IdSource::Rows, |group| group.len() > 1).await
}

/// Returns the `count` nearest hits of one search, with ties in ascending order of id.
pub(super) async fn find_neighbors(
    context: Context<'_>,
    query: &VectorQuery,
    filter: Option<&Filter>,
    count: usize,
    is_exact: bool,
) -> Result<Vec<Hit>> {
    Ok(search_stages(context, query, filter, &[count], is_exact, None).await?.remove(0))
}

/// Runs a search for each of `counts` in shared rounds. All share one evaluation of `filter`.
async fn search_stages(
    context: Context<'_>,
    query: &VectorQuery,
    filter: Option<&Filter>,
    counts: &[usize],
    is_exact: bool,
    peers: Option<&Peers>,
) -> Result<Vec<Vec<Hit>>> {
    let search = VectorSearch { is_exact, ..create_search(context, query, 0)? };
    if is_zero_query(query) {
        hits::request_id_ranks(context);
    }
    let (mut summary, mut matches) = (None, None);
    if let Some(filter) = filter {
        let filter = CompiledFilter::compile_reserved(context, filter).await?;
        summary = Some(filter.create_summary(context, search.attribute_id));
        let read_matches: BoxFuture<Result<Vec<FixedBitSet>>> = Box::pin(async {
            let matches = Candidates::read_compiled(context, filter).await?.into_matches().await?;
            Ok(matches.into_iter().map(RowSet::into_bits).collect())
        });
        matches = Some(read_matches.shared());
    }
    let (Context { snapshot, reader, .. }, mut searches) = (context, Vec::new());
    for (&top_k, matches) in counts.iter().zip(repeat_n(matches, counts.len())) {
        let filter = summary.as_ref().zip(matches.map(FutureExt::boxed));
        searches.push(async move {
            let search = VectorSearch { top_k, ..search };
            let neighbors =
                search_filtered_vectors(snapshot, reader, &search, filter, peers).await?;
            convert_neighbors(context, query, neighbors, top_k).await
        });
    }
    try_join_all(searches).await
}

/// Like [`find_neighbors`], among the live `rows` of each segment.
pub(super) async fn find_neighbors_among(
    context: Context<'_>,
    query: &VectorQuery,
    rows: &[RowSet],
    count: usize,
) -> Result<Vec<Hit>> {
    let search = create_search(context, query, count)?;
    let summary = FilterSummary { keys: KeyFilter::Unknown, match_count: None };
    let matches = Box::pin(async { Ok(rows.iter().cloned().map(RowSet::into_bits).collect()) });
    let neighbors = search_filtered_vectors(
        context.snapshot,
        context.reader,
        &search,
        Some((&summary, matches)),
        None,
    )
    .await?;
    convert_neighbors(context, query, neighbors, count).await
}

fn create_search<'a>(
    context: Context<'_>,
    query: &'a VectorQuery,
    top_k: usize,
) -> Result<VectorSearch<'a>> {
    let attribute = context.find_attribute(&query.attribute)?;
    Ok(VectorSearch {
        attribute_id: attribute.get_definition()?.id,
        vector: &query.vector,
        metric: attribute.get_vector_type()?.metric,
        top_k,
        is_exact: false,
        depth: query.depth,
    })
}

/// Every row has the same cosine distance from the zero vector, so its search reads no row.
fn is_zero_query(query: &VectorQuery) -> bool {
    query.vector.iter().all(|&element| element == 0.0)
}

/// Returns the first `count` of `neighbors`, with ties in ascending order of id.
async fn convert_neighbors(
    context: Context<'_>,
    query: &VectorQuery,
    neighbors: Vec<Neighbor>,
    count: usize,
) -> Result<Vec<Hit>> {
    let hits = neighbors.into_iter().map(|neighbor| Hit {
        segment_index: neighbor.segment_index,
        ordinal: neighbor.ordinal,
        score: neighbor.distance,
    });
    let mut hits: Vec<_> = hits.collect();
    if is_zero_query(query) || hits.len().saturating_sub(count) > DECODED_TIE_COUNT_MAX {
        hits = hits::order_ties_by_id_rank(context, &hits, count).await?;
    }
    let mut hits = sort_neighbors(context, hits).await?;
    hits.truncate(count);
    Ok(hits)
}
