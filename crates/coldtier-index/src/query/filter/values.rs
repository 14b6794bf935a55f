//! Conditions on attribute values. Each is a set of dictionary keys and a rule for missing values.

use std::ops::Bound::{Excluded, Included, Unbounded};

use super::pattern::{KeyMatcher, Matcher};
use super::try_any;
use crate::format::KeyRange;
use crate::model::{Comparison, Result, Value, ValueType};
use crate::plan::Reader;
use crate::query::row_set::RowSet;
use crate::segment::{Field, KeyConversion, encode_key};
use crate::vector::KeyCondition;

/// A range is evaluated on the column unless its term blocks are this many times smaller, since
/// decoding terms costs more per byte than scanning ranks.
const TERM_SCAN_COST_FACTOR: u64 = 4;

/// Matches a row if its value, or some array element, has one of `keys`.
pub(in crate::query) struct ValueCondition {
    keys: KeySet,
    matches_missing: bool,
}

enum KeySet {
    /// In ascending order.
    List(Vec<Vec<u8>>),
    Range(KeyRange, Option<Matcher>),
}

impl ValueCondition {
    /// Matches the keys in `range` that `matcher`, if there is one, accepts.
    pub(super) fn from_range(range: KeyRange, matcher: Option<Matcher>) -> Self {
        Self { keys: KeySet::Range(range, matcher), matches_missing: false }
    }

    /// A missing value equals null, and null is less than every other value.
    pub(super) fn from_comparison(comparison: Comparison, operand: &Value) -> Self {
        use Comparison::{Eq, Gt, Gte, Lt, Lte};
        let create_range = |lower, upper| KeySet::Range(KeyRange::from_bounds(lower, upper), None);
        let key = encode_key(operand);
        let (keys, matches_missing) = match (comparison, key.as_deref()) {
            (Eq, Some(key)) => (KeySet::List(vec![key.to_vec()]), false),
            (Lt, Some(key)) => (create_range(Unbounded, Excluded(key)), true),
            (Lte, Some(key)) => (create_range(Unbounded, Included(key)), true),
            (Gt, Some(key)) => (create_range(Excluded(key), Unbounded), false),
            (Gte, Some(key)) => (create_range(Included(key), Unbounded), false),
            (Eq | Lt | Lte, None) => (KeySet::List(Vec::new()), comparison != Lt),
            (Gt | Gte, None) => (create_range(Unbounded, Unbounded), comparison == Gte),
        };
        Self { keys, matches_missing }
    }

    pub(super) fn from_list(operands: &[Value]) -> Self {
        let mut keys: Vec<_> = operands.iter().filter_map(encode_key).collect();
        keys.sort_unstable();
        keys.dedup();
        keys.shrink_to_fit();
        Self { keys: KeySet::List(keys), matches_missing: operands.contains(&Value::Null) }
    }

    pub(super) fn without_missing_values(self) -> Self {
        Self { matches_missing: false, ..self }
    }

    /// Returns the equivalent condition on the stored keys of a widened attribute.
    pub(super) fn narrow_keys(&self, conversion: KeyConversion) -> Result<Self> {
        let keys = match &self.keys {
            KeySet::List(keys) => {
                KeySet::List(keys.iter().filter_map(|key| conversion.narrow_key(key)).collect())
            }
            KeySet::Range(range, _) => KeySet::Range(conversion.narrow_range(range)?, None),
        };
        Ok(Self { keys, matches_missing: self.matches_missing })
    }

    pub(super) fn list_key_ranges(&self) -> KeyCondition {
        let create_range = |key: &Vec<u8>| KeyRange::from_bounds(Included(key), Included(key));
        let (ranges, is_exact) = match &self.keys {
            KeySet::List(keys) => (keys.iter().map(create_range).collect(), true),
            KeySet::Range(range, matcher) => (vec![range.clone()], matcher.is_none()),
        };
        KeyCondition { ranges, is_exact, matches_missing: self.matches_missing }
    }

    /// Returns the rows that a list of keys of the mean frequency matches in `field`.
    pub(super) fn estimate_match_count(&self, field: Field<'_>) -> Option<f32> {
        let KeySet::List(keys) = &self.keys else { return None };
        let frequency =
            field.get_totals().document_count as f32 / field.get_term_count().max(1) as f32;
        (!self.matches_missing).then_some(keys.len() as f32 * frequency)
    }

    pub(super) fn matches_value(&self, reader: &Reader, value: &Value) -> Result<bool> {
        if *value == Value::Null {
            return Ok(self.matches_missing);
        }
        let mut keys = value.get_elements().iter().filter_map(encode_key);
        match &self.keys {
            KeySet::List(list) => Ok(keys.any(|key| list.binary_search(&key).is_ok())),
            KeySet::Range(range, matcher) => {
                let mut matcher = KeyMatcher::new(matcher.as_ref(), reader);
                let result =
                    try_any(keys, |key| Ok(range.contains(&key) && matcher.matches_key(&key)?));
                matcher.retain_states();
                result
            }
        }
    }

    /// Returns the matching rows in at most one round.
    pub(super) async fn read_rows(
        &self,
        field: Field<'_>,
        value_type: ValueType,
        row_count: u32,
    ) -> Result<RowSet> {
        let present = self.read_present_matches(field, value_type, row_count);
        if !self.matches_missing {
            return present.await;
        }
        let (present, missing) = futures::try_join!(present, read_missing_rows(field, row_count))?;
        Ok(present.into_union(&missing))
    }

    async fn read_present_matches(
        &self,
        field: Field<'_>,
        value_type: ValueType,
        row_count: u32,
    ) -> Result<RowSet> {
        let (range, matcher) = match &self.keys {
            KeySet::List(keys) => return read_key_rows(field, keys, row_count).await,
            KeySet::Range(range, matcher) => (range, matcher.as_ref()),
        };
        let column = field.get_column();
        if matches!(value_type, ValueType::Array(_))
            || field.get_scan_size(range)? * TERM_SCAN_COST_FACTOR <= column.get_size()
        {
            return scan_key_rows(field, range, matcher, row_count).await;
        }
        let Some(matcher) = matcher else {
            let (ranks, column) = futures::try_join!(field.find_ranks(range), column.read_all())?;
            let (first_element, element_count) = (ranks.start + 1, ranks.end - ranks.start);
            let is_match = move |element: u32| element.wrapping_sub(first_element) < element_count;
            return Ok(RowSet::from_column(&column, row_count, is_match));
        };
        let (matches, column) =
            futures::try_join!(match_elements(field, range, matcher), column.read_all())?;
        let is_match = |element| matches.get(element as usize).is_some_and(|&is_match| is_match);
        Ok(RowSet::from_column(&column, row_count, is_match))
    }
}

/// Reports for each element of the column whether its key is in `range` and matches.
async fn match_elements(
    field: Field<'_>,
    range: &KeyRange,
    matcher: &Matcher,
) -> Result<Vec<bool>> {
    let mut matches = Vec::new();
    let mut matcher = KeyMatcher::new(Some(matcher), field.get_reader());
    let scan = field.scan_keys(range, |key, rank| {
        // A scan that waits for its round holds no memory.
        matches.resize(field.get_term_count() as usize + 1, false);
        matches[rank as usize + 1] = matcher.matches_key(key)?;
        Ok(())
    });
    scan.await?;
    Ok(matches)
}

/// Returns the rows that lack the attribute of `field`.
pub(super) async fn read_missing_rows(field: Field<'_>, row_count: u32) -> Result<RowSet> {
    if field.get_totals().document_count == row_count {
        return Ok(RowSet::create_empty(row_count));
    }
    let column = field.get_column().read_all().await?;
    Ok(RowSet::from_column(&column, row_count, |element| element == 0))
}

/// Returns the rows that have one of `keys`, in one round for each batch of term blocks.
pub(super) async fn read_key_rows<K: AsRef<[u8]> + Sync>(
    field: Field<'_>,
    mut keys: &[K],
    row_count: u32,
) -> Result<RowSet> {
    let mut rows = RowSet::create_empty(row_count);
    while !keys.is_empty() {
        let batch;
        (batch, keys) = keys.split_at(field.count_batch_keys(keys)?);
        let terms = field.find_terms(batch).await?;
        terms.iter().flatten().try_for_each(|term| rows.insert_postings(&term.postings))?;
    }
    Ok(rows)
}

/// Returns the rows that have a key in `range` that `matcher`, if there is one, accepts.
pub(super) async fn scan_key_rows(
    field: Field<'_>,
    range: &KeyRange,
    matcher: Option<&Matcher>,
    row_count: u32,
) -> Result<RowSet> {
    let mut rows = RowSet::create_empty(row_count);
    let mut matcher = KeyMatcher::new(matcher, field.get_reader());
    let scan = field.scan_terms(range, |key, term| {
        if matcher.matches_key(key)? {
            rows.insert_postings(&term.postings)?;
        }
        Ok(())
    });
    scan.await?;
    Ok(rows)
}
