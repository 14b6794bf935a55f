//! Attribute values as keys, which order and group rows across segments.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::context::{AttributeRef, Context};
use super::hits::{Hit, read_by_segment};
use super::row_set::RowSet;
use crate::model::limits::KEY_ATTRIBUTE_COUNT_MAX;
use crate::model::{Result, SortKey, Value};
use crate::plan::try_join_all;
use crate::segment::{ColumnValues, Field, KeyConversion, Row, TERM_BATCH_SIZE, encode_key};

/// A field up to this size transfers in less time than a round trip takes.
const SMALL_FIELD_SIZE: u64 = 4 << 20;

/// The most distinct tuples that [`remove_rows_by_key`] holds in memory.
const BATCH_TUPLE_COUNT_MAX: usize = 1 << 16;

/// The order-preserving keys of a row's values. `None`, a missing value, sorts lowest.
pub type KeyTuple = Vec<Option<Arc<[u8]>>>;

/// A key up to this length is copied for each hit, since that is faster than sharing it.
const UNSHARED_KEY_LENGTH_MAX: usize = 128;

/// What a [`KeyTuple`] holds of a key above 128 bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LongKeyForm {
    /// All of it.
    Whole,
    /// Its start, of that length.
    Truncated,
    /// Its hash, which preserves only equality.
    Digest,
}

/// Holds each whole long key once, and counts it as working memory.
struct KeyInterner(FxHashSet<Arc<[u8]>>, LongKeyForm);

impl KeyInterner {
    fn new(form: LongKeyForm) -> Self {
        Self(FxHashSet::default(), form)
    }

    async fn intern_key(
        &mut self,
        context: Context<'_>,
        key: Option<Vec<u8>>,
    ) -> Result<Option<Arc<[u8]>>> {
        let Some(key) = key else { return Ok(None) };
        if key.len() <= UNSHARED_KEY_LENGTH_MAX {
            return Ok(Some(key.into()));
        }
        context.reader.charge_work(key.len()).await;
        context.reader.check_cancellation()?;
        match self.1 {
            LongKeyForm::Whole => {}
            LongKeyForm::Truncated => return Ok(Some(key[..UNSHARED_KEY_LENGTH_MAX].into())),
            LongKeyForm::Digest => return Ok(Some(Sha256::digest(key)[..].into())),
        }
        let is_new = !self.0.contains(&key[..]) && self.0.insert(key[..].into());
        context.reserve_memory(if is_new { key.len() } else { 0 }).await?;
        Ok(self.0.get(&key[..]).cloned())
    }
}

/// Adds the small fields of `attributes` to the next round, so that [`read_key_tuples`] needs none.
pub(super) fn request_small_fields(
    context: Context<'_>,
    attributes: &[AttributeRef<'_>],
) -> Result<()> {
    for segment in context.iter_segments() {
        for attribute in attributes {
            let field = attribute.open_value_field(segment, context.reader)?;
            if field.get_size() <= SMALL_FIELD_SIZE {
                field.request_all();
            }
        }
    }
    Ok(())
}

/// Returns tuples that order `hits` as their keys do. A long key whose start is unique is truncated.
pub(super) async fn read_sort_tuples<'a>(
    context: Context<'a>,
    attributes: &[AttributeRef<'a>],
    hits: &[Hit],
) -> Result<Vec<KeyTuple>> {
    let mut tuples = read_key_tuples(context, attributes, hits, LongKeyForm::Truncated).await?;
    let tied_indexes = find_truncated_ties(&tuples);
    if !tied_indexes.is_empty() {
        let tied_hits = Vec::from_iter(tied_indexes.iter().map(|&index| hits[index]));
        let whole = read_key_tuples(context, attributes, &tied_hits, LongKeyForm::Whole).await?;
        tied_indexes.into_iter().zip(whole).for_each(|(index, tuple)| tuples[index] = tuple);
    }
    Ok(tuples)
}

/// Returns the indexes of the `tuples` that share a possibly truncated key of one attribute.
pub(super) fn find_truncated_ties(tuples: &[KeyTuple]) -> BTreeSet<usize> {
    let (mut indexes_by_key, mut tied_indexes) = (FxHashMap::default(), BTreeSet::new());
    for (index, tuple) in tuples.iter().enumerate() {
        for (position, key) in tuple.iter().enumerate() {
            if key.as_ref().is_some_and(|key| key.len() == UNSHARED_KEY_LENGTH_MAX)
                && let Some(other_index) = indexes_by_key.insert((position, key), index)
            {
                tied_indexes.extend([other_index, index]);
            }
        }
    }
    tied_indexes
}

/// Returns the keys of scalar `attributes` for each hit.
pub(super) async fn read_key_tuples<'a>(
    context: Context<'a>,
    attributes: &[AttributeRef<'a>],
    hits: &[Hit],
    form: LongKeyForm,
) -> Result<Vec<KeyTuple>> {
    let read_column = |attribute: AttributeRef<'a>| {
        read_by_segment(context, hits, move |segment, ordinals| async move {
            let field = attribute.open_value_field(segment, context.reader)?;
            if segment.request_cheaper_field(field, ordinals.len()) {
                let conversion = attribute.get_key_conversion(segment);
                return read_keys(context, field, &ordinals, conversion, form).await;
            }
            let decode_key = |row: &Row| {
                let document = row.decode_document(|id| attribute.get_id() == Some(id))?;
                Result::<_>::Ok(encode_key(
                    &attribute.widen_value(attribute.visit_value(&document, Value::clone)),
                ))
            };
            let (mut keys, mut interner) = (KeyTuple::new(), KeyInterner::new(form));
            for batch in segment.split_scan(&ordinals) {
                for row in segment.read_rows(context.reader, batch).await? {
                    keys.push(interner.intern_key(context, decode_key(&row)?).await?);
                }
            }
            Ok(keys)
        })
    };
    let mut tuples = vec![KeyTuple::new(); hits.len()];
    for column in try_join_all(attributes.iter().copied().map(read_column)).await? {
        tuples.iter_mut().zip(column).for_each(|(tuple, key)| tuple.push(key));
    }
    Ok(tuples)
}

/// Removes the `rows` of a segment whose keys of scalar `attributes` satisfy `is_removed`. It reads the
/// keys of only one row for each tuple of ranks.
pub(super) async fn remove_rows_by_key<'a>(
    context: Context<'a>,
    attributes: &[AttributeRef<'a>],
    segment_index: usize,
    rows: &mut RowSet,
    is_removed: impl Fn(&KeyTuple) -> bool,
) -> Result<()> {
    let columns = read_segment_columns(context, attributes, segment_index).await?;
    let all_ordinals = rows.list_rows();
    let (mut ordinals, mut ranks) = (&all_ordinals[..], Vec::new());
    while !ordinals.is_empty() {
        let (mut indexes_by_ranks, mut hits, mut hit_indexes) =
            (FxHashMap::default(), Vec::new(), Vec::new());
        for &ordinal in ordinals {
            ranks.clear();
            ranks.extend(columns.iter().map(|column| column.get(ordinal)));
            hit_indexes.push(indexes_by_ranks.get(&ranks).copied().unwrap_or_else(|| {
                hits.push(Hit { segment_index, ordinal, score: 0.0 });
                *indexes_by_ranks.entry(ranks.clone()).or_insert(hits.len() as u32 - 1)
            }));
            if hits.len() == BATCH_TUPLE_COUNT_MAX {
                break;
            }
        }
        let keys = read_key_tuples(context, attributes, &hits, LongKeyForm::Digest).await?;
        let removals = Vec::from_iter(keys.iter().map(&is_removed));
        for (&ordinal, &hit_index) in ordinals.iter().zip(&hit_indexes) {
            if removals[hit_index as usize] {
                rows.remove(ordinal);
            }
        }
        ordinals = &ordinals[hit_indexes.len()..];
    }
    Ok(())
}

/// Removes the `rows` of a segment that have the keys of one of its `examples`. It reads no key.
pub(super) async fn remove_rows_like<'a>(
    context: Context<'a>,
    attributes: &[AttributeRef<'a>],
    segment_index: usize,
    rows: &mut RowSet,
    examples: &[Hit],
) -> Result<()> {
    let columns = read_segment_columns(context, attributes, segment_index).await?;
    let get_ranks = |ordinal| {
        let mut ranks = [None; KEY_ATTRIBUTE_COUNT_MAX];
        ranks.iter_mut().zip(&columns).for_each(|(rank, column)| *rank = column.get(ordinal));
        ranks.map(|rank| rank.map_or(0, |rank| rank + 1))
    };
    let examples = examples.iter().filter(|hit| hit.segment_index == segment_index);
    let removed_ranks = FxHashSet::from_iter(examples.map(|hit| get_ranks(hit.ordinal)));
    for ordinal in rows.list_rows() {
        if removed_ranks.contains(&get_ranks(ordinal)) {
            rows.remove(ordinal);
        }
    }
    Ok(())
}

async fn read_segment_columns<'a>(
    context: Context<'a>,
    attributes: &[AttributeRef<'a>],
    segment_index: usize,
) -> Result<Vec<ColumnValues>> {
    let (segment, mut reads) = (context.get_segment(segment_index), Vec::new());
    for attribute in attributes {
        let column = attribute.open_value_field(segment, context.reader)?.get_column();
        reads.push(async move { column.read_all().await });
    }
    try_join_all(reads).await
}

async fn read_keys(
    context: Context<'_>,
    field: Field<'_>,
    ordinals: &[u32],
    conversion: Option<KeyConversion>,
    form: LongKeyForm,
) -> Result<KeyTuple> {
    let ranks = field.get_column().read_values(ordinals).await?;
    let mut present =
        Vec::from_iter(ranks.iter().zip(0..).filter_map(|(&rank, index)| Some((rank?, index))));
    present.sort_unstable();
    let (present_ranks, indexes): (Vec<u32>, Vec<usize>) = present.into_iter().unzip();
    let (mut keys, mut interner) = (vec![None; ranks.len()], KeyInterner::new(form));
    let mut position = 0;
    while position < indexes.len() {
        let dictionary =
            field.read_leading_keys(&present_ranks[position..], TERM_BATCH_SIZE).await?;
        while let Some(&rank) =
            present_ranks.get(position).filter(|&&rank| dictionary.has_rank(rank))
        {
            let key = dictionary.get_key(rank)?;
            let key = conversion.map(|conversion| conversion.widen_key(&key)).unwrap_or(Ok(key))?;
            keys[indexes[position]] = interner.intern_key(context, Some(key)).await?;
            position += 1;
        }
    }
    Ok(keys)
}

/// Yields the index of each of `tuples` in the order of `keys`, with its dense rank. Ties keep their order.
pub(super) fn sort_by_keys(
    tuples: &[KeyTuple],
    keys: &[SortKey],
) -> impl Iterator<Item = (usize, usize)> {
    let mut indexes = Vec::from_iter(0..tuples.len());
    indexes.sort_by(|&left, &right| {
        compare_tuples(
            tuples[left].iter().zip(&tuples[right]),
            keys.iter().map(|key| key.descending),
        )
    });
    let (mut previous, mut rank) = (None, 0);
    indexes.into_iter().map(move |index| {
        rank += usize::from(previous.replace(&tuples[index]).is_some_and(|p| *p != tuples[index]));
        (index, rank)
    })
}

/// Compares tuples lexicographically, and reverses the components for which `descending` is true.
pub(super) fn compare_tuples<T: Ord>(
    components: impl Iterator<Item = (T, T)>,
    descending: impl Iterator<Item = bool>,
) -> Ordering {
    let mut orderings = components.zip(descending).map(|((left, right), descending)| {
        if descending { right.cmp(&left) } else { left.cmp(&right) }
    });
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}
