//! Numbers the distinct terms of a batch of rows.

use std::hint::select_unpredictable;

use rustc_hash::{FxBuildHasher, FxHashMap};

/// The longest key that is hashed and compared as two integers, which is nearly every token.
const SHORT_KEY_LENGTH_MAX: usize = 15;

/// Assigns consecutive numbers to keys.
#[derive(Default)]
pub(super) struct TermTable {
    short_keys: FxHashMap<(u64, u64), u32>,
    long_keys: FxHashMap<Box<[u8]>, u32>,
    /// All keys, in the order of their numbers.
    key_bytes: Vec<u8>,
    key_ends: Vec<usize>,
}

impl TermTable {
    pub(super) fn with_capacity(term_count: usize) -> Self {
        let short_keys = FxHashMap::with_capacity_and_hasher(term_count, FxBuildHasher);
        Self { short_keys, ..Self::default() }
    }

    /// Returns the number of `key`. That of a new key is the count of earlier keys.
    #[inline]
    pub(super) fn insert_key(&mut self, key: &[u8]) -> u32 {
        let next_number = self.key_ends.len() as u32;
        let number = if key.len() <= SHORT_KEY_LENGTH_MAX {
            *self.short_keys.entry(pack_short_key(key)).or_insert(next_number)
        } else if let Some(&number) = self.long_keys.get(key) {
            number
        } else {
            self.long_keys.insert(key.into(), next_number);
            next_number
        };
        if number == next_number {
            self.key_bytes.extend_from_slice(key);
            self.key_ends.push(self.key_bytes.len());
        }
        number
    }

    pub(super) fn count_key_bytes(&self) -> usize {
        self.key_bytes.len()
    }

    pub(super) fn get_key(&self, number: u32) -> &[u8] {
        let start = number.checked_sub(1).map_or(0, |previous| self.key_ends[previous as usize]);
        &self.key_bytes[start..self.key_ends[number as usize]]
    }

    /// Returns all numbers in ascending order of their keys.
    pub(super) fn list_sorted_terms(&self) -> impl Iterator<Item = u32> {
        let numbers = 0..self.key_ends.len() as u32;
        let mut terms: Vec<_> = numbers.map(|n| (read_key_prefix(self.get_key(n)), n)).collect();
        terms.sort_unstable_by_key(|&(prefix, _)| prefix);
        for ties in terms.chunk_by_mut(|a, b| a.0 == b.0) {
            ties.sort_unstable_by_key(|&(_, number)| self.get_key(number));
        }
        terms.into_iter().map(|(_, number)| number)
    }
}

/// Returns an integer that orders like the first 8 bytes of `key`, padded with zeros.
#[inline]
pub(super) fn read_key_prefix(key: &[u8]) -> u64 {
    key.first_chunk()
        .map_or_else(|| read_partial_word(key), |&word| u64::from_le_bytes(word))
        .swap_bytes()
}

/// Returns integers that identify a short `key`, without a branch on its unpredictable length.
#[inline]
fn pack_short_key(key: &[u8]) -> (u64, u64) {
    let Some(last_index) = key.len().checked_sub(1) else { return (0, 0) };
    // Three overlapping words cover the first 12 bytes of a key of at least 4.
    let padded = select_unpredictable(key.len() < 4, &[0; 4][..], key);
    let [first, second, third] = [0, 4, 8].map(|offset: usize| {
        let word = padded[offset.min(padded.len() - 4)..].as_chunks().0[0];
        u64::from(u32::from_le_bytes(word))
    });
    let read_last_byte = |offset| key[last_index.saturating_sub(offset)];
    let end = [read_last_byte(0), read_last_byte(1), read_last_byte(2), key.len() as u8];
    (first | second << 32, third | u64::from(u32::from_le_bytes(end)) << 32)
}

/// Reads fewer than 8 bytes as a little-endian integer. Overlapping loads avoid a call of `memcpy`.
#[inline]
fn read_partial_word(bytes: &[u8]) -> u64 {
    let length = bytes.len();
    if let (Some(&first), Some(&last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let [first, last] = [first, last].map(|half| u64::from(u32::from_le_bytes(half)));
        return first | last << (8 * (length - 4));
    }
    let read_byte =
        |index: usize| bytes.get(index).map_or(0, |&byte| u64::from(byte) << (8 * index));
    read_byte(0) | read_byte(1) | read_byte(2)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn numbers_and_sorts_like_an_ordered_map(
            keys in prop::collection::vec(
                prop::collection::vec(prop::sample::select(&[0u8, 0, 0, 0, 0, 0, 1, 255][..]), 0..20),
                0..200,
            )
        ) {
            let (mut table, mut expected) = (TermTable::default(), BTreeMap::new());
            for key in &keys {
                let next_number = expected.len() as u32;
                let number = *expected.entry(key).or_insert(next_number);
                prop_assert_eq!(table.insert_key(key), number);
                prop_assert_eq!(table.get_key(number), &key[..]);
            }
            prop_assert!(table.list_sorted_terms().eq(expected.into_values()));
        }
    }
}
