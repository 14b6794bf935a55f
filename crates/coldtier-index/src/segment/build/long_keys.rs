//! Keeps long keys out of the merge of [runs](super::run), which holds many keys of each run at once.
//!
//! A run has a *surrogate* in place of a long key: its prefix, then the locator of its suffix. Equal
//! prefixes are adjacent after the merge, and only their suffixes remain to be sorted.

use std::collections::BTreeMap;
use std::ops::Range;

use super::spill::SpillBuffer;
use crate::model::Result;
use crate::segment::postings::Posting;

/// A longer key is replaced by a surrogate. No id or token is.
pub(super) const PREFIX_LENGTH: usize = 512;

/// One pass of the sort compares this many bytes of all suffixes, but at least the minimum of each.
const COMPARED_SIZE_MAX: usize = 8 << 20;
const COMPARED_LENGTH_MIN: usize = 64;

/// Appends the suffix of the long `key` to the `suffixes` of its run. Within a prefix, surrogates
/// ascend with `run_id`, and then with each call.
pub(super) fn create_surrogate(key: &[u8], run_id: u64, suffixes: &mut Vec<u8>) -> Vec<u8> {
    let (prefix, suffix) = key.split_at(PREFIX_LENGTH);
    let locator = [run_id, suffixes.len() as u64, suffix.len() as u64].map(u64::to_be_bytes);
    suffixes.extend_from_slice(suffix);
    [prefix, locator.as_flattened()].concat()
}

/// A long key of one run.
struct LongTerm {
    /// A range of the spill buffer.
    suffix: Range<u64>,
    /// A range of [`LongKeySorter::postings`].
    postings: Range<usize>,
    /// Empty between the passes of the sort.
    compared_bytes: Vec<u8>,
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
        let (start, postings_start) = (self.suffix_offsets[&run_id] + offset, self.postings.len());
        prefix.clone_into(&mut self.prefix);
        self.postings.extend(postings);
        let postings = postings_start..self.postings.len();
        self.terms.push(LongTerm {
            suffix: start..start + length,
            postings,
            compared_bytes: Vec::new(),
        });
    }

    /// Calls `visit` with each distinct key of the added terms and its postings, in key order.
    pub(super) fn flush_terms(
        &mut self,
        mut visit: impl FnMut(&[u8], &[Posting]) -> Result<()>,
    ) -> Result<()> {
        // A radix sort. The suffixes of a group are equal up to its offset, and the least is on top.
        let mut all_terms = std::mem::take(&mut self.terms);
        let mut groups = vec![(0..all_terms.len(), 0)];
        while let Some((mut indexes, offset)) = groups.pop() {
            let terms = &mut all_terms[indexes.clone()];
            let Some(first) = terms.first() else { continue };
            if terms.len() == 1 || terms.iter().all(|t| t.suffix.start + offset >= t.suffix.end) {
                let key = [&self.prefix[..], &self.read_bytes(first.suffix.clone())?].concat();
                let postings = terms.iter().flat_map(|term| &self.postings[term.postings.clone()]);
                visit(&key, &Vec::from_iter(postings.copied()))?;
                continue;
            }
            let offset = self.find_first_difference(terms, offset)?;
            let end = offset + (COMPARED_SIZE_MAX / terms.len()).max(COMPARED_LENGTH_MIN) as u64;
            for term in &mut *terms {
                let [start, end] =
                    [offset, end].map(|x| term.suffix.end.min(term.suffix.start + x));
                term.compared_bytes = self.read_bytes(start..end)?;
            }
            // The sort is stable, so the postings of equal keys still ascend.
            terms.sort_by(|a, b| a.compared_bytes.cmp(&b.compared_bytes));
            for subgroup in terms.chunk_by(|a, b| a.compared_bytes == b.compared_bytes).rev() {
                groups.push((indexes.end - subgroup.len()..indexes.end, end));
                indexes.end -= subgroup.len();
            }
            terms.iter_mut().for_each(|term| term.compared_bytes = Vec::new());
        }
        self.postings.clear();
        Ok(())
    }

    /// Returns the length of the common prefix of the suffixes of `terms`, which is at least `offset`.
    fn find_first_difference(&self, terms: &[LongTerm], offset: u64) -> Result<u64> {
        let mut common = self.read_bytes(terms[0].suffix.start + offset..terms[0].suffix.end)?;
        for LongTerm { suffix, .. } in &terms[1..] {
            if common.is_empty() {
                break;
            }
            let start = suffix.start + offset;
            let bytes = self.read_bytes(start..suffix.end.min(start + common.len() as u64))?;
            common.truncate(bytes.iter().zip(&common).take_while(|(a, b)| a == b).count());
        }
        Ok(offset + common.len() as u64)
    }

    fn read_bytes(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.spill.read_at(range.start, &mut bytes)?;
        Ok(bytes)
    }
}
