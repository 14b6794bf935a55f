//! Ranked rows, and the order of those with equal scores.

use rustc_hash::FxHashSet;

use super::context::Context;
use crate::model::{Id, Result};
use crate::plan::try_join_all;
use crate::segment::{Row, Segment};

/// An id column up to this size, about 400,000 rows, is read before it is known to be needed.
const SMALL_ID_COLUMN_SIZE: u64 = 1 << 20;

/// A row in a ranking. Adjacent hits with equal `score` are tied.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hit {
    pub(super) segment_index: usize,
    pub(super) ordinal: u32,
    pub(super) score: f64,
}

/// Where the ids of hits are read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum IdSource {
    /// The id field, for a query that needs no rows.
    Index,
    /// The rows, for a query that reads them anyway.
    Rows,
}

/// Sorts `hits` by descending score, and keeps the first `count` and those tied with the last.
/// Ties keep their order, so that sorting many of them by ordinal takes linear time.
pub(super) fn retain_best_hits(hits: &mut Vec<Hit>, count: usize) {
    if hits.len() > count {
        let mut scores: Vec<_> = hits.iter().map(|hit| hit.score).collect();
        let threshold = *scores.select_nth_unstable_by(count - 1, |a, b| b.total_cmp(a)).1;
        hits.retain(|hit| hit.score >= threshold);
    }
    hits.sort_by(|a, b| b.score.total_cmp(&a.score));
}

/// Splits hits into ascending ordinals per segment, and restores their order afterwards.
pub(super) struct SegmentBatches {
    /// The index of each segment that has hits, and their ordinals.
    pub(super) batches: Vec<(usize, Vec<u32>)>,
    /// For each ordinal of the concatenated batches, the index of its hit.
    hit_indexes: Vec<usize>,
}

impl SegmentBatches {
    pub(super) fn new(hits: &[Hit]) -> Self {
        let mut hit_indexes: Vec<_> = (0..hits.len()).collect();
        hit_indexes.sort_unstable_by_key(|&index| (hits[index].segment_index, hits[index].ordinal));
        let runs = hit_indexes.chunk_by(|&a, &b| hits[a].segment_index == hits[b].segment_index);
        let batches = runs.map(|run| {
            (hits[run[0]].segment_index, run.iter().map(|&index| hits[index].ordinal).collect())
        });
        Self { batches: batches.collect(), hit_indexes }
    }

    /// Converts a value per ordinal of each batch to a value per hit.
    pub(super) fn restore_order<T>(&self, values: Vec<Vec<T>>) -> Vec<T> {
        let mut restored: Vec<_> = self.hit_indexes.iter().map(|_| None).collect();
        for (&index, value) in self.hit_indexes.iter().zip(values.into_iter().flatten()) {
            restored[index] = Some(value);
        }
        restored.into_iter().flatten().collect()
    }
}

/// Calls `read` once per segment with its hits' ordinals in ascending order, in shared rounds.
/// Returns one result for each hit.
pub(super) async fn read_by_segment<'a, T, F: Future<Output = Result<Vec<T>>>>(
    context: Context<'a>,
    hits: &[Hit],
    read: impl Fn(&'a Segment, Vec<u32>) -> F,
) -> Result<Vec<T>> {
    let mut segments = SegmentBatches::new(hits);
    let mut reads = Vec::new();
    for (segment_index, ordinals) in std::mem::take(&mut segments.batches) {
        reads.push(read(context.get_segment(segment_index), ordinals));
    }
    Ok(segments.restore_order(try_join_all(reads).await?))
}

/// Splits `hits` into batches whose row blocks fit in memory together.
pub(super) fn split_hits<'a>(context: Context<'_>, hits: &'a [Hit]) -> Vec<&'a [Hit]> {
    let size_max = context.get_row_batch_size();
    let (mut batches, mut blocks, mut start, mut size) = (Vec::new(), FxHashSet::default(), 0, 0);
    for (index, hit) in hits.iter().enumerate() {
        let (block, block_size) =
            context.get_segment(hit.segment_index).open_rows().find_block(hit.ordinal);
        if blocks.contains(&(hit.segment_index, block)) {
            continue;
        }
        if size + block_size > size_max && index > start {
            batches.push(&hits[start..index]);
            blocks.clear();
            (start, size) = (index, 0);
        }
        blocks.insert((hit.segment_index, block));
        size += block_size;
    }
    batches.push(&hits[start..]);
    batches
}

/// Reads the rows of the first batch of `hits`, so that a later read of them needs no round.
pub(super) async fn prefetch_rows(context: Context<'_>, hits: &[Hit]) -> Result<()> {
    read_rows(context, split_hits(context, hits)[0]).await.map(drop)
}

/// `hits` must be a batch of [`split_hits`].
pub(super) async fn read_rows<'a>(context: Context<'a>, hits: &[Hit]) -> Result<Vec<Row<'a>>> {
    read_by_segment(context, hits, |segment, ordinals| async move {
        segment.read_rows(context.reader, &ordinals).await
    })
    .await
}

pub(super) async fn read_ids(
    context: Context<'_>,
    hits: &[Hit],
    source: IdSource,
) -> Result<Vec<Id>> {
    if source == IdSource::Rows {
        let mut ids = Vec::with_capacity(hits.len());
        for batch in split_hits(context, hits) {
            for row in read_rows(context, batch).await? {
                ids.push(row.get_id()?);
            }
        }
        return Ok(ids);
    }
    read_by_segment(context, hits, |segment, ordinals| async move {
        segment.read_ids(context.reader, &ordinals).await
    })
    .await
}

/// Adds the small id columns to the next round, so that [`order_ties_by_id_rank`] needs none.
pub(super) fn request_id_ranks(context: Context<'_>) {
    request_id_ranks_up_to(context, SMALL_ID_COLUMN_SIZE);
}

/// Adds the id columns of at most `size_max` bytes to the next round.
pub(super) fn request_id_ranks_up_to(context: Context<'_>, size_max: u64) {
    for segment in context.iter_segments() {
        let column = segment.open_id_field(context.reader).get_column();
        if column.get_size() <= size_max {
            column.request_all();
        }
    }
}

/// Reports whether [`request_id_ranks`] omits a column.
pub(super) fn has_large_id_column(context: Context<'_>) -> bool {
    let mut fields = context.iter_segments().map(|segment| segment.open_id_field(context.reader));
    fields.any(|field| field.get_column().get_size() > SMALL_ID_COLUMN_SIZE)
}

/// Reports whether [`order_ties_by_id_rank`] probably needs no round.
pub(super) fn has_cached_id_ranks(context: Context<'_>) -> bool {
    let mut fields = context.iter_segments().map(|segment| segment.open_id_field(context.reader));
    fields.all(|field| field.get_column().is_probably_cached())
}

/// Orders tied hits by segment and then by id, without reading an id, and drops those that cannot
/// be among the first `count`. Ties then remain unresolved only between segments.
pub(super) async fn order_ties_by_id_rank(
    context: Context<'_>,
    hits: &[Hit],
    count: usize,
) -> Result<Vec<Hit>> {
    let is_selected = |group: &[Hit]| group.len() > 1;
    let tied_hits = collect_tied_hits(hits, is_selected);
    context.reserve_hit_memory(3 * size_of_val(hits)).await?;
    let ranks = read_by_segment(context, &tied_hits, |segment, ordinals| async move {
        segment.open_id_field(context.reader).get_column().read_values(&ordinals).await
    })
    .await?;
    let mut entries = tied_hits.into_iter().zip(ranks);
    let (mut retained, mut remaining_count) = (Vec::new(), count);
    for group in hits.chunk_by(|a, b| a.score == b.score) {
        if !is_selected(group) {
            retained.extend(group.iter().take(remaining_count));
        } else {
            let mut group: Vec<_> = entries.by_ref().take(group.len()).collect();
            group.sort_unstable_by_key(|(hit, _)| hit.segment_index);
            for mut run in group.chunk_by_mut(|a, b| a.0.segment_index == b.0.segment_index) {
                if remaining_count < run.len() {
                    run = run.select_nth_unstable_by_key(remaining_count, |&(_, rank)| rank).0;
                }
                run.sort_unstable_by_key(|&(_, rank)| rank);
                retained.extend(run.iter().map(|&(hit, _)| hit));
            }
        }
        remaining_count = remaining_count.saturating_sub(group.len());
    }
    Ok(retained)
}

/// Sorts by id each group of tied hits for which `is_selected` is true.
pub(super) async fn order_ties_by_id(
    context: Context<'_>,
    hits: &[Hit],
    source: IdSource,
    is_selected: impl Fn(&[Hit]) -> bool + Copy,
) -> Result<Vec<Hit>> {
    let ids = read_ids(context, &collect_tied_hits(hits, is_selected), source).await?;
    let mut sorted = hits.to_vec();
    sort_tied_hits(&mut sorted, is_selected, ids.into_iter());
    Ok(sorted)
}

fn collect_tied_hits(hits: &[Hit], is_selected: impl Fn(&[Hit]) -> bool) -> Vec<Hit> {
    let groups = hits.chunk_by(|a, b| a.score == b.score);
    groups.filter(|group| is_selected(group)).flatten().copied().collect()
}

/// `keys` has an element for each result of [`collect_tied_hits`].
fn sort_tied_hits<K: Ord>(
    hits: &mut [Hit],
    is_selected: impl Fn(&[Hit]) -> bool,
    mut keys: impl Iterator<Item = K>,
) {
    for group in hits.chunk_by_mut(|a, b| a.score == b.score).filter(|group| is_selected(group)) {
        let mut entries: Vec<_> = group.iter().copied().zip(&mut keys).collect();
        entries.sort_unstable_by(|a, b| a.1.cmp(&b.1));
        group.iter_mut().zip(entries).for_each(|(hit, entry)| *hit = entry.0);
    }
}
