//! Finds where a token may occur in a text, many times faster than tokenizing it.

use super::Tokenizer;
use super::{Language, TokenizerKind};
use crate::simd::{Simd, iterate_set_bits};

/// The number of offsets that are tested at once.
const CHUNK_LENGTH: usize = 64;
/// A chunk, the longest token and the byte after it.
const WINDOW_LENGTH: usize = CHUNK_LENGTH + u8::MAX as usize + 1;

/// The bit by which the two cases of an ASCII letter differ.
const CASE_BIT: u8 = 0x20;

/// The English stemmer removes a suffix, and writes at most this many bytes: `dying` gives `die`.
const STEM_ENDING_LENGTH_MAX: usize = 2;

impl Tokenizer {
    /// Reports whether [`Self::find_token_candidate`] finds each token of `text`, and whether the
    /// pieces between its whitespace can be tokenized separately.
    pub(crate) fn is_searchable(&self, text: &str) -> bool {
        (self.stemmer.is_none() || self.language == Language::English)
            && self.kind != TokenizerKind::PreTokenizedArray
            && self.language != Language::TurkishV2
            && text.is_ascii()
    }

    /// Returns the first offset from `start` on at which a searchable `text` may have the source of
    /// the non-empty `token`.
    pub(crate) fn find_token_candidate(
        &self,
        text: &[u8],
        token: &[u8],
        start: usize,
    ) -> Option<usize> {
        if self.stemmer.is_some() {
            let prefix = &token[..token.len().saturating_sub(STEM_ENDING_LENGTH_MAX).max(1)];
            return find_word(text, prefix, true, start);
        }
        // No tokenizer splits between an alphanumeric character and a lowercase letter or digit.
        find_word(text, token, !token[token.len() - 1].is_ascii_alphanumeric(), start)
    }
}

/// Finds `token` in any case. Unless it `may_continue`, no lowercase letter or digit follows it.
fn find_word(text: &[u8], token: &[u8], may_continue: bool, start: usize) -> Option<usize> {
    let last_index = token.len() - 1;
    let [first, last] = [token[0] | CASE_BIT, token[last_index] | CASE_BIT];
    Simd::detect().vectorize(
        #[inline(always)]
        || {
            for chunk_start in (start..text.len()).step_by(CHUNK_LENGTH) {
                let (mut window, mut padded) = (&text[chunk_start..], None);
                if window.len() < CHUNK_LENGTH + token.len() {
                    let padded = padded.insert([0; WINDOW_LENGTH]);
                    padded[..window.len()].copy_from_slice(window);
                    window = padded;
                }
                let firsts = &window[..CHUNK_LENGTH];
                let lasts = &window[last_index..][..CHUNK_LENGTH];
                let nexts = &window[token.len()..][..CHUNK_LENGTH];
                let mut flags = [0; CHUNK_LENGTH];
                for index in 0..CHUNK_LENGTH {
                    let next = nexts[index];
                    let continues = next.is_ascii_lowercase() | next.is_ascii_digit();
                    let is_candidate = (firsts[index] | CASE_BIT == first)
                        & (lasts[index] | CASE_BIT == last)
                        & (may_continue | !continues);
                    flags[index] = u8::from(is_candidate);
                }
                for index in iterate_set_bits(pack_flags(&flags)).map(|index| index as usize) {
                    let source = text.get(chunk_start + index..chunk_start + index + token.len());
                    if source.is_some_and(|source| source.eq_ignore_ascii_case(token)) {
                        return Some(chunk_start + index);
                    }
                }
            }
            None
        },
    )
}

/// Returns the word whose bit `i` is `flags[i]`, which is 0 or 1.
#[inline(always)]
fn pack_flags(flags: &[u8; CHUNK_LENGTH]) -> u64 {
    // The product has the low bit of each byte in its top byte.
    let pack_word = |word| u64::from_le_bytes(word).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags.as_chunks().0.iter().rfold(0, |mask, &word| mask << 8 | pack_word(word))
}
