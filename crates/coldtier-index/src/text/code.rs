//! Splits source code into raw tokens. See `journal/code-tokenizer.md`.

use unicode_segmentation::UnicodeSegmentation;

use super::TokenizerKind;
use super::split::{is_ideograph, split_grapheme_runs};
use super::{TokenRole, locate_slice};
use crate::simd::{Simd, iterate_set_bits};

/// After this many uppercase letters, `As` and `Is` are words: `URLAsText`, but `APIsByName`.
const ACRONYM_LENGTH_MIN: usize = 3;

/// The leading and the trailing symbol of an identifier. Either may be empty.
pub(crate) type Symbols = [&'static str; 2];

/// Emits each identifier (a run of alphanumeric characters and underscores), followed by its
/// parts if it has an underscore or a case boundary. Each ideograph is a word by itself.
/// The second revision adds plural acronyms, symbols and the other scripts without spaces.
pub(super) fn split_code(text: &str, kind: TokenizerKind, emit: impl FnMut(&str, TokenRole)) {
    let (is_revision_2, is_revision_3) =
        (kind != TokenizerKind::CodeV1, kind == TokenizerKind::CodeV3);
    let mut splitter = CodeSplitter { text, is_revision_2, is_revision_3, emit };
    let (mut run_start, mut last_member, mut carry) = (0, 0, false);
    // The last block ends with a separator.
    for block_start in (0..=text.len()).step_by(64) {
        let [members, uppercase, irregular] = classify_block(&text.as_bytes()[block_start..]);
        let after_members = members << 1 | last_member;
        // The addition carries each of these bits to the end of its run.
        let identifier_ends;
        (identifier_ends, carry) =
            members.carrying_add(irregular | uppercase & after_members, carry);
        for bit in iterate_set_bits(members ^ after_members) {
            let offset = block_start + bit as usize;
            if members >> bit & 1 == 1 {
                run_start = offset;
                continue;
            }
            let run = &text[run_start..offset];
            if identifier_ends >> bit & 1 == 0 {
                splitter.emit_with_symbol(run);
                (splitter.emit)(run, TokenRole::Word);
            } else if run.is_ascii() {
                splitter.split_identifier(run);
            } else {
                splitter.split_non_ascii_run(run);
            }
        }
        last_member = members >> 63;
    }
}

/// Returns three masks of the first 64 `bytes`: all members of runs, the uppercase ASCII letters,
/// and the underscores and non-ASCII bytes.
fn classify_block(bytes: &[u8]) -> [u64; 3] {
    let block = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 64];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    });
    let simd = Simd::detect();
    simd.vectorize(
        #[inline(always)]
        || {
            let [mut alphanumeric, mut uppercase, mut irregular] = [[0; 64]; 3];
            for (lane, byte) in block.into_iter().enumerate() {
                alphanumeric[lane] = -i8::from(byte.is_ascii_alphanumeric());
                uppercase[lane] = -i8::from(byte.is_ascii_uppercase());
                irregular[lane] = -i8::from(byte == b'_') | byte.cast_signed();
            }
            let irregular = simd.pack_sign_bits(irregular);
            [
                simd.pack_sign_bits(alphanumeric) | irregular,
                simd.pack_sign_bits(uppercase),
                irregular,
            ]
        },
    )
}

/// Its methods take slices of `text`.
struct CodeSplitter<'a, F> {
    text: &'a str,
    /// Also true for a later revision.
    is_revision_2: bool,
    is_revision_3: bool,
    emit: F,
}

impl<F: FnMut(&str, TokenRole)> CodeSplitter<'_, F> {
    fn split_non_ascii_run(&mut self, run: &str) {
        let is_member = |character: char| character.is_alphanumeric() || character == '_';
        let is_standalone = if self.is_revision_2 { is_unspaced_letter } else { is_ideograph };
        split_grapheme_runs(run, is_member, is_standalone, |word| {
            if !(self.is_revision_2 && word.starts_with(is_unspaced_letter)) {
                return self.split_identifier(word);
            }
            let range = locate_slice(run, word);
            let next = run[range.end..].graphemes(true).next();
            if let Some(next) = next.filter(|next| next.starts_with(is_unspaced_letter)) {
                (self.emit)(&run[range.start..range.end + next.len()], TokenRole::Refinement);
            }
            (self.emit)(word, TokenRole::Word);
        });
    }

    /// Emits `identifier` with each of its symbols. The second revision emits only the first.
    #[inline]
    fn emit_with_symbol(&mut self, identifier: &str) {
        let range = locate_slice(self.text, identifier);
        let [leading, trailing] = find_symbols(self.text, identifier).map(str::len);
        if leading > 0 && self.is_revision_2 {
            (self.emit)(&self.text[range.start - leading..range.end], TokenRole::Refinement);
        }
        if trailing > 0 && (self.is_revision_3 || self.is_revision_2 && leading == 0) {
            (self.emit)(&self.text[range.start..range.end + trailing], TokenRole::Refinement);
        }
    }

    fn split_identifier(&mut self, identifier: &str) {
        if identifier.bytes().all(|byte| byte == b'_') {
            return;
        }
        self.emit_with_symbol(identifier);
        let mut remaining = identifier;
        while !remaining.is_empty() {
            let (part, after) = remaining.split_at(self.find_part_end(remaining));
            if remaining.len() == identifier.len() && !after.is_empty() {
                (self.emit)(identifier, TokenRole::Compound);
            }
            (self.emit)(part, TokenRole::Word);
            remaining = after.strip_prefix('_').unwrap_or(after);
        }
    }

    /// A part ends at an underscore, and before an uppercase letter that follows a non-uppercase
    /// character (`get|User`, `base64|Encode`) or precedes a lowercase letter (`HTTP|Response`).
    fn find_part_end(&self, identifier: &str) -> usize {
        let mut uppercase_count = 0;
        for (offset, character) in identifier.char_indices() {
            let is_uppercase = character.is_uppercase();
            let starts_word = || {
                let after = &identifier[offset + character.len_utf8()..];
                after.starts_with(char::is_lowercase)
                    && !(self.is_revision_2
                        && ends_plural_acronym(uppercase_count, character, after))
            };
            if character == '_'
                || is_uppercase && offset > 0 && (uppercase_count == 0 || starts_word())
            {
                return offset;
            }
            uppercase_count = if is_uppercase { uppercase_count + 1 } else { 0 };
        }
        identifier.len()
    }
}

/// The leading results of [`find_symbols`].
pub(super) const LEADING_SYMBOLS: [&str; 3] = ["$", "@", "#"];

/// Finds the symbols of `$user`, `@Override`, `#include`, `C++` and `C#`, but none in `a@b` or `a#b`.
/// `identifier` is a slice of `text`.
#[inline]
pub(super) fn find_symbols(text: &str, identifier: &str) -> Symbols {
    let (bytes, range) = (text.as_bytes(), locate_slice(text, identifier));
    let is_boundary = |byte: Option<&u8>| !byte.is_some_and(u8::is_ascii_alphanumeric);
    let leading = match &bytes[..range.start] {
        [before @ .., b'$'] if is_boundary(before.last()) => "$",
        [before @ .., b'@'] if is_boundary(before.last()) => "@",
        [before @ .., b'#'] if is_boundary(before.last()) => "#",
        _ => "",
    };
    let trailing = match &bytes[range.end..] {
        [b'+', b'+', ..] => "++",
        [b'#', after @ ..] if is_boundary(after.first()) => "#",
        _ => "",
    };
    [leading, trailing]
}

/// Whether `letter`, which follows `uppercase_count` uppercase letters, is like the `L` of `URLs`.
fn ends_plural_acronym(uppercase_count: usize, letter: char, after: &str) -> bool {
    after.strip_prefix('s').is_some_and(|remaining| {
        let is_word = matches!(letter, 'A' | 'I')
            && uppercase_count >= ACRONYM_LENGTH_MIN
            && remaining.starts_with(char::is_uppercase);
        !is_word && !remaining.starts_with(char::is_lowercase)
    })
}

/// Whether `character` belongs to a script that joins words, or words and particles, without spaces.
pub(super) fn is_unspaced_letter(character: char) -> bool {
    let is_in_script = matches!(
        character,
        '\u{0E00}'..='\u{0EFF}' // Thai and Lao
            | '\u{1000}'..='\u{109F}' // Myanmar
            | '\u{1100}'..='\u{11FF}' // Hangul Jamo
            | '\u{1780}'..='\u{17FF}' // Khmer
            | '\u{3005}' // The ideographic iteration mark
            | '\u{3040}'..='\u{30FF}' // Hiragana and Katakana
            | '\u{AC00}'..='\u{D7AF}' // Hangul syllables
            | '\u{FF66}'..='\u{FF9F}' // Halfwidth Katakana
    );
    is_ideograph(character) || is_in_script && character.is_alphanumeric()
}
