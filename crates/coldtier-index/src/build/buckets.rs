//! Chooses the attributes that order the copies of a vector column's codes, from a sample of their
//! values, and divides their keys into buckets.

use std::cmp::Reverse;

use rayon::prelude::*;

use super::staging::StagedRows;
use crate::model::{Attribute, AttributeId, Result, ScalarType, Schema, ValueType};
use crate::segment::key::encode_key;
use crate::segment::root::needs_value_field;
use crate::segment::row::Row;
use crate::vector::{BucketedAttribute, OrderingAttributes, find_bucket};

const SAMPLES_PER_BUCKET: usize = 8;

/// An attribute with more values has this many buckets, or the square root of the row count.
const BUCKET_COUNT_MAX: usize = 1024;

/// An attribute with at most this many values in the sample is a category.
const CATEGORY_COUNT_MAX: usize = 64;
const CATEGORY_BUCKET_COUNT: usize = 32;

/// Only this prefix of a key determines its bucket.
const KEY_LENGTH_MAX: usize = 256;

/// The number of rows of one parallel task.
const TASK_ROW_COUNT: usize = 2048;

/// The keys of one attribute in the sample.
struct KeySample<'a> {
    attribute: &'a Attribute,
    /// In ascending order, so missing values come first.
    keys: Vec<Option<Vec<u8>>>,
}

/// Returns the attributes that order the staged `row_indexes`.
pub(super) fn bucket_attributes(
    schema: &Schema,
    rows: &StagedRows,
    row_indexes: &[u32],
) -> Result<OrderingAttributes> {
    let bucket_count = row_indexes.len().isqrt().min(BUCKET_COUNT_MAX);
    let sample =
        row_indexes.iter().step_by(row_indexes.len().div_ceil(bucket_count * SAMPLES_PER_BUCKET));
    let sample: Vec<_> = sample.copied().collect();
    let (mut category, mut other) = (None, None);
    for attribute in schema.attributes.values() {
        if !needs_value_field(attribute) || !matches!(attribute.value_type, ValueType::Scalar(_)) {
            continue;
        }
        let mut keys = Vec::with_capacity(sample.len());
        rows.visit_rows(&sample, |row| read_key(row, attribute.id).map(|key| keys.push(key)))?;
        keys.sort_unstable();
        let keys = KeySample { attribute, keys };
        match keys.count_values() {
            ..=CATEGORY_COUNT_MAX => {
                category = category.into_iter().chain([keys]).max_by_key(KeySample::rank_category);
            }
            _ => other = other.into_iter().chain([keys]).max_by_key(KeySample::rank_order),
        }
    }

    let mut attributes = OrderingAttributes {
        category: category.map(|keys| keys.create_buckets(CATEGORY_BUCKET_COUNT)),
        key: other.map(|keys| keys.create_buckets(bucket_count)),
    };
    let mut selected = Vec::from_iter(attributes.category.iter_mut().chain(&mut attributes.key));
    if selected.is_empty() {
        return Ok(attributes);
    }
    let find_buckets = |row_indexes: &[u32]| {
        let mut columns = vec![Vec::new(); selected.len()];
        rows.visit_rows(row_indexes, |row| {
            for (attribute, buckets) in selected.iter().zip(&mut columns) {
                let key = read_key(row, attribute.attribute_id)?;
                buckets.push(find_bucket(&attribute.separators, key.as_deref()) as u16);
            }
            Ok(())
        })?;
        Ok(columns)
    };
    let tasks = row_indexes.par_chunks(TASK_ROW_COUNT).map(find_buckets);
    for columns in tasks.collect::<Result<Vec<_>>>()? {
        for (attribute, buckets) in selected.iter_mut().zip(columns) {
            attribute.buckets.extend(buckets);
        }
    }
    Ok(attributes)
}

/// No separator is longer than the result, so the truncation does not change its bucket.
fn read_key(row: &Row, attribute_id: AttributeId) -> Result<Option<Vec<u8>>> {
    let key = row.get_value(attribute_id)?.as_ref().and_then(encode_key);
    Ok(key.map(|key| key.get(..=KEY_LENGTH_MAX).map(<[u8]>::to_vec).unwrap_or(key)))
}

fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(a, b)| a == b).count()
}

impl KeySample<'_> {
    fn count_values(&self) -> usize {
        self.keys.chunk_by(PartialEq::eq).count()
    }

    /// Iterates over the distinct keys, each with its number of rows.
    fn iterate_keys(&self) -> impl Iterator<Item = (&[u8], usize)> {
        let runs = self.keys.chunk_by(PartialEq::eq);
        runs.filter_map(|run| Some((run[0].as_deref()?, run.len())))
    }

    fn has_type(&self, scalar_type: ScalarType) -> bool {
        self.attribute.value_type == ValueType::Scalar(scalar_type)
    }

    /// Prefers several values, strings, and then the attribute whose typical value selects the fewest
    /// rows. Even a single value lets the root bound a filter on it.
    fn rank_category(&self) -> ([bool; 2], Reverse<usize>) {
        let squares = self.keys.chunk_by(PartialEq::eq).map(|run| run.len().pow(2));
        ([self.count_values() > 1, self.has_type(ScalarType::String)], Reverse(squares.sum()))
    }

    /// Prefers what filters select by prefix or range: strings that are declared for globs, strings
    /// that several rows share, times, and then keys with long common prefixes, as in a hierarchy.
    fn rank_order(&self) -> ([bool; 4], usize) {
        let pairs = self.iterate_keys().zip(self.iterate_keys().skip(1));
        let shared_length: usize = pairs.map(|(a, b)| count_shared_bytes(a.0, b.0)).sum();
        let is_repeated = self.iterate_keys().filter(|(_, count)| *count > 1).nth(8).is_some();
        let preferences = [
            self.attribute.full_text.is_none(),
            self.attribute.glob,
            is_repeated && self.has_type(ScalarType::String),
            self.has_type(ScalarType::Datetime),
        ];
        (preferences, shared_length / self.count_values())
    }

    /// Returns about `bucket_count` buckets of equal size, without rows. A key with that many rows
    /// has a bucket that can hold no other.
    fn create_buckets(&self, bucket_count: usize) -> BucketedAttribute {
        let bucket_size = self.keys.len().div_ceil(bucket_count);
        let (mut separators, mut previous_key, mut size) = (Vec::new(), &[][..], 0);
        for (key, count) in self.iterate_keys() {
            if count >= bucket_size && key.len() <= KEY_LENGTH_MAX {
                separators.extend([key.to_vec(), [key, &[0]].concat()]);
                size = 0;
            } else if size >= bucket_size {
                separators.push(key[..=count_shared_bytes(previous_key, key)].to_vec());
                size = count;
            } else {
                size += count;
            }
            previous_key = key;
        }
        separators.dedup();
        BucketedAttribute { attribute_id: self.attribute.id, separators, buckets: Vec::new() }
    }
}
