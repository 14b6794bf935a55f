//! Keeps long keys out of the merge of [runs](super::run), which holds many keys of each run at once.
//!
//! A run has a *surrogate* in place of a long key: its prefix, then the locator of its suffix. Equal
//! prefixes are adjacent after the merge, and only their suffixes remain to be sorted.

use std::collections::BTreeMap;

use super::spill::SpillBuffer;
use crate::model::Result;
use crate::segment::postings::Posting;

/// A longer key is replaced by a surrogate. No id or token is.
pub(super) const PREFIX_LENGTH: usize = 512;

/// One pass of the sort compares this many bytes of all suffixes, but at least the minimum of each.
const COMPARED_SIZE_MAX: usize = 8 << 20;
const COMPARED_LENGTH_MIN: usize = 8;

/// Appends the suffix of the long `key` to the `suffixes` of its run. Within a prefix, surrogates
/// ascend with `run_id`, and then with each call.
pub(super) fn create_surrogate(key: &[u8], run_id: u64, suffixes: &mut Vec<u8>) -> Vec<u8> {
    let (prefix, suffix) = key.split_at(PREFIX_LENGTH);
    let locator = [run_id, suffixes.len() as u64, suffix.len() as u64].map(u64::to_be_bytes);
    suffixes.extend_from_slice(suffix);
    [prefix, locator.as_flattened()].concat()
}

/// A long key of one run. There can be one for each row, so it is compact.
struct LongTerm {
    /// An offset in the spill buffer.
    suffix_start: u64,
    suffix_length: u32,
    /// An index in [`LongKeySorter::postings`]. They end where those of the next term start.
    postings_start: u32,
}

impl LongTerm {
    /// Returns how many of the `length` bytes from `offset` on the suffix has.
    fn count_bytes(&self, offset: u32, length: usize) -> usize {
        length.min(self.suffix_length.saturating_sub(offset) as usize)
    }
}

/// Converts ascending surrogates to ascending, distinct keys.
pub(super) struct LongKeySorter<'a> {
    spill: &'a SpillBuffer,
    /// The offset of each run's suffixes in `spill`, by run id.
    suffix_offsets: BTreeMap<u64, u64>,
    /// The prefix of all `terms`.
    prefix: Vec<u8>,
    terms: Vec<LongTerm>,
    postings: Vec<Posting>,
}

impl<'a> LongKeySorter<'a> {
    pub(super) fn new(spill: &'a SpillBuffer, suffix_offsets: BTreeMap<u64, u64>) -> Self {
        let (prefix, terms, postings) = Default::default();
        Self { spill, suffix_offsets, prefix, terms, postings }
    }

    /// Reports whether [`Self::flush_terms`] must precede the next merged `key`.
    pub(super) fn needs_flush(&self, key: &[u8]) -> bool {
        !self.terms.is_empty() && !key.starts_with(&self.prefix)
    }

    pub(super) fn add_term(&mut self, surrogate: &[u8], postings: impl Iterator<Item = Posting>) {
        let (prefix, locator) = surrogate.split_at(PREFIX_LENGTH);
        let [run_id, offset, length] =
            std::array::from_fn(|index| u64::from_be_bytes(locator.as_chunks().0[index]));
        prefix.clone_into(&mut self.prefix);
        self.terms.push(LongTerm {
            suffix_start: self.suffix_offsets[&run_id] + offset,
            suffix_length: u32::try_from(length).expect("a value has at most 8 MiB"),
            postings_start: u32::try_from(self.postings.len()).expect("they are in memory"),
        });
        self.postings.extend(postings);
    }

    /// Calls `visit` with each distinct key of the added terms and its postings, in key order.
    pub(super) fn flush_terms(
        &mut self,
        mut visit: impl FnMut(&[u8], &[Posting]) -> Result<()>,
    ) -> Result<()> {
        // A radix sort. The suffixes of a group are equal up to its offset, and the least is on top.
        let mut order = Vec::from_iter(0..self.terms.len() as u32);
        let mut groups = vec![(0..order.len() as u32, 0)];
        while let Some((mut range, offset)) = groups.pop() {
            let indexes = &mut order[range.start as usize..range.end as usize];
            let Some(&first) = indexes.first() else { continue };
            if indexes.len() == 1
                || indexes.iter().all(|&i| self.get_term(i).suffix_length <= offset)
            {
                let key = [&self.prefix[..], &self.read_suffix(first, 0, usize::MAX)?].concat();
                let postings = indexes.iter().flat_map(|&index| self.get_postings(index));
                visit(&key, &Vec::from_iter(postings.copied()))?;
                continue;
            }
            let offset = self.find_first_difference(indexes, offset)?;
            let lengths = indexes.iter().map(|&i| self.get_term(i).count_bytes(offset, usize::MAX));
            let length = (COMPARED_SIZE_MAX / indexes.len()).max(COMPARED_LENGTH_MIN);
            let length = length.min(lengths.max().unwrap_or(0));
            let mut compared_bytes = vec![0; indexes.len() * length];
            for (position, &index) in indexes.iter().enumerate() {
                let bytes = self.read_suffix(index, offset, length)?;
                compared_bytes[position * length..][..bytes.len()].copy_from_slice(&bytes);
            }
            let get_bytes = |&position: &u32| {
                let term = self.get_term(indexes[position as usize]);
                &compared_bytes[position as usize * length..][..term.count_bytes(offset, length)]
            };
            // The sort is stable, so the postings of equal keys still ascend.
            let mut positions = Vec::from_iter(0..indexes.len() as u32);
            positions.sort_by_key(get_bytes);
            for subgroup in positions.chunk_by(|a, b| get_bytes(a) == get_bytes(b)).rev() {
                let start = range.end - subgroup.len() as u32;
                groups.push((start..range.end, offset + length as u32));
                range.end = start;
            }
            positions.iter_mut().for_each(|position| *position = indexes[*position as usize]);
            indexes.copy_from_slice(&positions);
        }
        self.terms.clear();
        self.postings.clear();
        Ok(())
    }

    fn get_term(&self, index: u32) -> &LongTerm {
        &self.terms[index as usize]
    }

    fn get_postings(&self, index: u32) -> &[Posting] {
        let next_term = self.terms.get(index as usize + 1);
        let end = next_term.map_or(self.postings.len(), |term| term.postings_start as usize);
        &self.postings[self.get_term(index).postings_start as usize..end]
    }

    /// Returns the length of the common prefix of the suffixes at `indexes`, which is at least `offset`.
    fn find_first_difference(&self, indexes: &[u32], offset: u32) -> Result<u32> {
        let mut common = self.read_suffix(indexes[0], offset, usize::MAX)?;
        for &index in &indexes[1..] {
            if common.is_empty() {
                break;
            }
            let bytes = self.read_suffix(index, offset, common.len())?;
            common.truncate(bytes.iter().zip(&common).take_while(|(a, b)| a == b).count());
        }
        Ok(offset + common.len() as u32)
    }

    /// Reads at most `length` bytes from `offset` of the suffix of term `index`.
    fn read_suffix(&self, index: u32, offset: u32, length: usize) -> Result<Vec<u8>> {
        let term = self.get_term(index);
        let mut bytes = vec![0; term.count_bytes(offset, length)];
        self.spill
            .read_at(term.suffix_start + u64::from(offset.min(term.suffix_length)), &mut bytes)?;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These are enough terms for passes of the minimum length. The suffixes are prefixes of each other.
    #[test]
    fn sorts_a_million_keys_with_one_prefix_in_compact_form() {
        const TERM_COUNT: u32 = 1 << 20;
        let create_suffix =
            |ordinal: u32| format!("{:b}", ordinal.wrapping_mul(7919) % 5000).replace('0', "\0");
        let (mut spill, mut suffixes) = (SpillBuffer::new(None), Vec::new());
        spill
            .append_record(String::from_iter((0..TERM_COUNT).map(create_suffix)).as_bytes())
            .unwrap();
        let mut sorter = LongKeySorter::new(&spill, [(0, 0)].into());
        let mut expected = BTreeMap::<_, Vec<_>>::new();
        for ordinal in 0..TERM_COUNT {
            let suffix = create_suffix(ordinal).into_bytes();
            let surrogate =
                create_surrogate(&[&[7; PREFIX_LENGTH], &suffix[..]].concat(), 0, &mut suffixes);
            sorter.add_term(&surrogate, [Posting { ordinal, frequency: 1 }].into_iter());
            expected.entry(suffix).or_default().push(ordinal);
        }
        assert!(size_of_val(&sorter.terms[..]) <= 16 << 20);
        let mut sorted = Vec::new();
        let visit = |key: &[u8], postings: &[Posting]| {
            let ordinals = Vec::from_iter(postings.iter().map(|posting| posting.ordinal));
            sorted.push((key[PREFIX_LENGTH..].to_vec(), ordinals));
            Ok(())
        };
        sorter.flush_terms(visit).unwrap();
        assert!(sorted == Vec::from_iter(expected));
    }
}
