//! The rows that may match a filter, and the verification of those that the index cannot decide.

use super::{Approximation, CompiledFilter};
use crate::model::{Filter, Result};
use crate::plan::{Reader, try_join_all};
use crate::query::context::Context;
use crate::query::hits::{Hit, retain_best_hits};
use crate::query::row_set::RowSet;
use crate::query::score::Scorer;
use crate::segment::{LiveSegment, Row, Segment};

/// The number of rows by which prefetching precedes their verification.
const PREFETCH_DISTANCE: usize = 4;

/// A ranking first verifies this many of its best candidates per result, which suffices if about
/// 2% of them match.
const VERIFIED_HITS_PER_RESULT: usize = 64;

/// That attempt may waste a round, so it needs this many times more undecided rows.
const UNDECIDED_ROWS_PER_HIT_MIN: usize = 8;

/// The live rows of each segment that a filter's indexes do not exclude.
pub(in crate::query) struct Candidates<'a> {
    context: Context<'a>,
    rows: Vec<RowSet>,
    /// A filter with a token sequence, and those of `rows` that it may still reject.
    undecided: Option<(CompiledFilter<'a>, Vec<RowSet>)>,
}

impl<'a> Candidates<'a> {
    /// Evaluates `filter` on the indexes, in at most one round.
    pub(in crate::query) async fn read(
        context: Context<'a>,
        filter: Option<&'a Filter>,
    ) -> Result<Self> {
        let Some(filter) = filter else {
            let rows = context.snapshot.segments.iter().map(RowSet::from_live_rows).collect();
            return Ok(Self { context, rows, undecided: None });
        };
        Self::read_compiled(context, CompiledFilter::compile(&context.snapshot.schema, filter)?)
            .await
    }

    pub(in crate::query) async fn read_compiled(
        context: Context<'a>,
        filter: CompiledFilter<'a>,
    ) -> Result<Self> {
        let segments = context.join_segments(|live| read_segment(&filter, context.reader, live));
        let (rows, undecided): (_, Vec<_>) = segments.await?.into_iter().unzip();
        let undecided = Option::from_iter(undecided).map(|rows| (filter, rows));
        Ok(Self { context, rows, undecided })
    }

    /// Returns the matching rows of each segment.
    pub(in crate::query) async fn into_matches(mut self) -> Result<Vec<RowSet>> {
        self.verify_rows(|_, undecided| undecided.list_rows()).await?;
        Ok(self.rows)
    }

    /// Returns [`Scorer::find_best_hits`] of the matching rows.
    pub(in crate::query) async fn find_best_hits(
        mut self,
        scorer: &Scorer,
        count: usize,
    ) -> Result<Vec<Hit>> {
        let (reader, hit_count) =
            (self.context.reader, count.saturating_mul(VERIFIED_HITS_PER_RESULT));
        let undecided = self.undecided.iter().flat_map(|(_, rows)| rows);
        if undecided.map(RowSet::count_rows).sum::<usize>() / UNDECIDED_ROWS_PER_HIT_MIN > hit_count
        {
            let mut hits = scorer.find_best_hits(&self.rows, hit_count)?;
            let is_exhaustive = hits.len() < hit_count;
            self.verify_rows(|segment_index, undecided| {
                let own_hits = hits.iter().filter(|hit| hit.segment_index == segment_index);
                own_hits.map(|hit| hit.ordinal).filter(|&row| undecided.contains(row)).collect()
            })
            .await?;
            hits.retain(|hit| self.rows[hit.segment_index].contains(hit.ordinal));
            if is_exhaustive || hits.len() >= count {
                retain_best_hits(&mut hits, count);
                return Ok(hits);
            }
        }
        let matches = self.into_matches().await?;
        reader.defer_computation().await;
        scorer.find_best_hits(&matches, count)
    }

    /// Decides the rows that `select_rows` returns for a segment's index and undecided rows.
    async fn verify_rows(
        &mut self,
        select_rows: impl Fn(usize, &RowSet) -> Vec<u32>,
    ) -> Result<()> {
        let Some((filter, undecided)) = &mut self.undecided else { return Ok(()) };
        let mut scans = Vec::new();
        for (index, (rows, undecided)) in self.rows.iter_mut().zip(undecided).enumerate() {
            let mut ordinals = select_rows(index, undecided);
            ordinals.sort_unstable();
            ordinals.iter().for_each(|&ordinal| undecided.remove(ordinal));
            let segment = self.context.get_segment(index);
            scans.push(remove_mismatches(filter, self.context.reader, segment, ordinals, rows));
        }
        try_join_all(scans).await.map(drop)
    }
}

/// Returns the candidates of a segment and, with a token sequence, the undecided ones among them.
async fn read_segment(
    filter: &CompiledFilter<'_>,
    reader: &Reader,
    live: &LiveSegment,
) -> Result<(RowSet, Option<RowSet>)> {
    let superset = filter.read_index(reader, &live.segment, Approximation::Superset);
    if !filter.has_token_sequence() {
        return Ok((superset.await?.without_deleted_rows(live), None));
    }
    live.segment.request_row_index(reader);
    let subset = filter.read_index(reader, &live.segment, Approximation::Subset);
    let (superset, subset) = futures::try_join!(superset, subset)?;
    let rows = superset.without_deleted_rows(live);
    let undecided = subset.into_complement().into_intersection(&rows);
    Ok((rows, Some(undecided)))
}

/// Removes from `rows` those of the ascending `ordinals` whose stored row does not match `filter`.
async fn remove_mismatches(
    filter: &CompiledFilter<'_>,
    reader: &Reader,
    segment: &Segment,
    ordinals: Vec<u32>,
    rows: &mut RowSet,
) -> Result<()> {
    for batch in segment.split_scan(&ordinals) {
        let stored_rows = segment.read_rows(reader, batch).await?;
        let mut upcoming_rows = stored_rows.iter().skip(PREFETCH_DISTANCE);
        for (&ordinal, row) in batch.iter().zip(&stored_rows) {
            upcoming_rows.next().into_iter().for_each(Row::prefetch_attributes);
            if !filter.matches_document(&row.decode_document(|id| filter.uses_attribute(id))?, None)
            {
                rows.remove(ordinal);
            }
        }
    }
    Ok(())
}
