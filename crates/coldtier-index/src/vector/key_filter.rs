//! What a filter says about ranges of keys, before any of its bytes are read.

use crate::format::KeyRange;
use crate::model::AttributeId;

/// What a search knows about a filter in its first round.
pub(crate) struct FilterSummary {
    pub(crate) keys: KeyFilter,
    /// An estimate for the largest segment, if the filter lists its values.
    pub(crate) match_count: Option<f32>,
}

/// The parts of a filter that depend only on the order of an attribute's keys.
#[derive(Debug)]
pub(crate) enum KeyFilter {
    And(Vec<Self>),
    Or(Vec<Self>),
    Not(Box<Self>),
    Keys(AttributeId, KeyCondition),
    /// Any row may match.
    Unknown,
}

/// A condition on a scalar attribute.
#[derive(Debug)]
pub(crate) struct KeyCondition {
    /// No other key matches.
    pub(crate) ranges: Vec<KeyRange>,
    /// Whether every key in `ranges` matches.
    pub(crate) is_exact: bool,
    pub(crate) matches_missing: bool,
}

/// Which rows of a set match. `And` is the minimum, and `Or` the maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Coverage {
    None,
    Unknown,
    All,
}

impl Coverage {
    pub(crate) fn negate_coverage(self) -> Self {
        [Self::All, Self::Unknown, Self::None][self as usize]
    }
}

/// Returns the bucket of `key`. Bucket 0 is that of a missing value, and the ascending
/// `separators` are the least keys of the buckets from 2 on.
pub(crate) fn find_bucket(separators: &[Vec<u8>], key: Option<&[u8]>) -> usize {
    key.map_or(0, |key| 1 + separators.partition_point(|separator| **separator <= *key))
}

impl KeyCondition {
    /// Returns the coverage of each bucket; see [`find_bucket`].
    pub(crate) fn cover_buckets(&self, separators: &[Vec<u8>]) -> Vec<Coverage> {
        let mut buckets = vec![Coverage::None; separators.len() + 2];
        if self.matches_missing {
            buckets[0] = Coverage::All;
        }
        // Returns the bucket of `key`, and the first bucket without a smaller key.
        let locate_key = |key: &[u8]| {
            let bucket = find_bucket(separators, Some(key));
            let start = bucket.checked_sub(2).map_or(&[][..], |index| &separators[index]);
            (bucket, bucket + usize::from(start != key))
        };
        let inner_coverage = if self.is_exact { Coverage::All } else { Coverage::Unknown };
        let bucket_count = buckets.len();
        for range in &self.ranges {
            let (outer_start, inner_start) = locate_key(&range.start);
            let (inner_end, outer_end) =
                range.end.as_deref().map_or((bucket_count, bucket_count), locate_key);
            for (index, bucket) in buckets.iter_mut().enumerate().take(outer_end).skip(outer_start)
            {
                let is_inner = (inner_start..inner_end).contains(&index);
                *bucket = if is_inner { inner_coverage } else { Coverage::Unknown.max(*bucket) };
            }
        }
        buckets
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::option;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn coverage_agrees_with_every_key(
            separators in btree_set(vec(0..3u8, 1..4), 0..8),
            ranges in vec((vec(0..3u8, 0..4), option::of(vec(0..3u8, 0..4))), 0..3),
            keys in vec(vec(0..3u8, 0..5), 32),
        ) {
            let separators = Vec::from_iter(separators);
            let ranges = ranges.into_iter().map(|(start, end)| KeyRange { start, end }).collect();
            let condition = KeyCondition { ranges, is_exact: true, matches_missing: false };
            let buckets = condition.cover_buckets(&separators);
            for key in keys {
                let is_match = condition.ranges.iter().any(|range| range.contains(&key));
                let refuted = if is_match { Coverage::None } else { Coverage::All };
                prop_assert_ne!(buckets[find_bucket(&separators, Some(&key))], refuted);
            }
        }
    }
}
