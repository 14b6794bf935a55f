//! Ranges of dictionary keys.

use std::ops::Bound;

/// A half-open range of keys. The default is every key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeyRange {
    /// The smallest key in the range.
    pub start: Vec<u8>,
    /// The smallest key after the range, if there is one.
    pub end: Option<Vec<u8>>,
}

impl KeyRange {
    /// Returns the keys between `lower` and `upper`.
    pub(crate) fn from_bounds(lower: Bound<&[u8]>, upper: Bound<&[u8]>) -> Self {
        let get_successor = |key: &[u8]| [key, &[0]].concat();
        let start = match lower {
            Bound::Included(key) => key.to_vec(),
            Bound::Excluded(key) => get_successor(key),
            Bound::Unbounded => Vec::new(),
        };
        let end = match upper {
            Bound::Included(key) => Some(get_successor(key)),
            Bound::Excluded(key) => Some(key.to_vec()),
            Bound::Unbounded => None,
        };
        Self { start, end }
    }

    /// Returns the keys that start with `prefix`.
    pub(crate) fn from_prefix(prefix: &[u8]) -> Self {
        let last_incrementable = prefix.iter().rposition(|&byte| byte < u8::MAX);
        let end = last_incrementable.map(|index| [&prefix[..index], &[prefix[index] + 1]].concat());
        Self { start: prefix.to_vec(), end }
    }

    /// Reports whether `key` is in the range.
    pub(crate) fn contains(&self, key: &[u8]) -> bool {
        // `memcmp` takes 100 ns or more on the dangling pointer of an empty vector.
        (self.start.is_empty() || *self.start <= *key)
            && self.end.as_deref().is_none_or(|end| key < end)
    }
}
