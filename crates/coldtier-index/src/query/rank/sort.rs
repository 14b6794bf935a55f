//! Ordering by attributes.

use std::iter;

use crate::model::{Filter, Result, SortKey};
use crate::plan::try_join_all;
use crate::query::context::{AttributeRef, Context};
use crate::query::filter::Candidates;
use crate::query::hits::Hit;
use crate::query::row_set::{RowSet, WORD_ROW_COUNT};
use crate::query::values::{compare_tuples, read_sort_tuples, request_small_fields, sort_by_keys};
use crate::segment::ColumnValues;
use crate::simd::{Simd, compute_mask, iterate_set_bits};

/// Returns at least the first `count` matching rows among `allowed_rows`, in order. The `score` of a hit only
/// identifies its group of ties.
pub(super) async fn sort_rows(
    context: Context<'_>,
    keys: &[SortKey],
    filter: Option<&Filter>,
    allowed_rows: Option<&[RowSet]>,
    count: usize,
) -> Result<Vec<Hit>> {
    let attributes = context.find_attributes(keys.iter().map(|key| &key.attribute))?;
    // Ranks order the rows of one segment; merging segments needs the dictionary keys.
    let needs_merge = context.snapshot.segments.len() > 1;
    if needs_merge {
        request_small_fields(context, &attributes)?;
    }
    let (candidates, columns) = futures::try_join!(
        Candidates::read(context, filter),
        read_rank_columns(context, &attributes)
    )?;
    let rank_rows = |rows: &[RowSet], count| {
        let mut hits = Vec::new();
        for (segment_index, (rows, columns)) in rows.iter().zip(&columns).enumerate() {
            for ordinal in select_first_rows(rows, columns, keys, count) {
                hits.push(Hit { segment_index, ordinal, score: hits.len() as f64 });
            }
        }
        Ok(hits)
    };
    let hits = candidates.restrict_rows(allowed_rows).find_first_hits(count, rank_rows).await?;
    if needs_merge { merge_segments(context, &attributes, keys, hits).await } else { Ok(hits) }
}

/// Returns, for each segment, the column of each attribute and then that of the id.
async fn read_rank_columns(
    context: Context<'_>,
    attributes: &[AttributeRef<'_>],
) -> Result<Vec<Vec<ColumnValues>>> {
    let reader = context.reader;
    context
        .join_segments(|live| async move {
            let mut columns = Vec::new();
            for attribute in attributes {
                columns.push(attribute.open_value_field(&live.segment, reader)?.get_column());
            }
            columns.push(live.segment.open_id_field(reader).get_column());
            try_join_all(columns.iter().map(|column| column.read_all())).await
        })
        .await
}

fn select_first_rows(
    matches: &RowSet,
    columns: &[ColumnValues],
    keys: &[SortKey],
    count: usize,
) -> Vec<u32> {
    let compare = |&left: &u32, &right: &u32| {
        let components = columns.iter().map(|column| (column.get(left), column.get(right)));
        compare_tuples(components, keys.iter().map(|key| key.descending).chain(iter::once(false)))
    };
    let is_descending = keys.first().is_some_and(|key| key.descending);
    let (mut selected, mut last) = (Vec::new(), None);
    for (&word, start) in matches.get_words().iter().zip((0..).step_by(WORD_ROW_COUNT)) {
        let mut word = word as u64;
        if let Some(last) = last.filter(|_| word != 0) {
            word &= find_rows_up_to(&columns[0], start, last, is_descending);
        }
        for ordinal in iterate_set_bits(word).map(|bit| start + bit) {
            if last.is_none_or(|last| compare(&ordinal, &last).is_lt()) {
                selected.push(ordinal);
                if selected.len() == 2 * count {
                    last = Some(*selected.select_nth_unstable_by(count - 1, compare).1);
                    selected.truncate(count);
                }
            }
        }
    }
    selected.sort_unstable_by(compare);
    selected.truncate(count);
    selected
}

/// Returns a bit for each row of the word at `start` that `column` does not order after row `last`.
fn find_rows_up_to(column: &ColumnValues, start: u32, last: u32, is_descending: bool) -> u64 {
    let mut elements = [0; WORD_ROW_COUNT];
    column.unpack_elements(start, &mut elements);
    let inversion = if is_descending { u32::MAX } else { 0 };
    let bound = column.get(last).map_or(0, |rank| rank + 1) ^ inversion;
    Simd::detect().vectorize(
        #[inline(always)]
        || compute_mask(&elements, |element| element ^ inversion <= bound),
    )
}

async fn merge_segments(
    context: Context<'_>,
    attributes: &[AttributeRef<'_>],
    keys: &[SortKey],
    hits: Vec<Hit>,
) -> Result<Vec<Hit>> {
    let tuples = read_sort_tuples(context, attributes, &hits).await?;
    Ok(sort_by_keys(&tuples, keys)
        .map(|(index, rank)| Hit { score: rank as f64, ..hits[index] })
        .collect())
}
