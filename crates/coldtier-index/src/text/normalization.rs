//! Gives one spelling to texts that look the same. See `journal/text-normalization.md`.
//!
//! Each character is replaced by its compatibility decomposition, without the default-ignorable
//! characters and with an ASCII apostrophe and hyphen. The result is composed, so it is in NFC.
//! ASCII text never changes, and neither does a normalized text or a slice of it.

use std::borrow::Cow;
use std::iter::once;
use std::ops::Range;
use std::sync::LazyLock;

use fixedbitset::FixedBitSet;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup};
use icu_properties::{CodePointMapData, CodePointSetData};

use super::TokenizerKind;
use super::code::is_unspaced_letter;

const NFC: ComposingNormalizerBorrowed = ComposingNormalizerBorrowed::new_nfc();
const NFKC: ComposingNormalizerBorrowed = ComposingNormalizerBorrowed::new_nfkc();
const NFD: DecomposingNormalizerBorrowed = DecomposingNormalizerBorrowed::new_nfd();
const NFKD: DecomposingNormalizerBorrowed = DecomposingNormalizerBorrowed::new_nfkd();

const ZERO_WIDTH_SPACE: char = '\u{200B}';
/// Only lengthens the joint between two Arabic letters.
const TATWEEL: char = '\u{0640}';

/// The characters below U+10000 that are normalized, and never combine with the previous one. There,
/// only marks and Hangul jamo do that. A lookup is much faster than those of the normalizer.
static STABLE_CHARACTERS: LazyLock<FixedBitSet> = LazyLock::new(|| {
    let is_stable = |&character: &char| {
        !is_mark(character)
            && !('\u{1100}'..='\u{11FF}').contains(&character)
            && is_normalized(character.encode_utf8(&mut [0; 4]))
    };
    let mut characters = FixedBitSet::with_capacity(1 << 16);
    characters.extend(('\0'..='\u{FFFF}').filter(is_stable).map(|character| character as usize));
    characters
});

/// The normalization for one tokenizer.
#[derive(Clone, Copy)]
pub(super) struct Normalizer(pub(super) TokenizerKind);

impl Normalizer {
    /// Borrows `text` if it is normalized.
    pub(super) fn normalize_text(self, text: &str) -> Cow<'_, str> {
        let (mut normalized, mut parts, mut copied_end) = (String::new(), Vec::new(), 0);
        for range in iterate_unstable_runs(text) {
            let run = &text[range.clone()];
            if is_normalized(run) {
                continue;
            }
            parts.clear();
            for (offset, character) in run.char_indices() {
                self.decompose_character(&run[..offset], character, |part| parts.push(part));
            }
            normalized.push_str(&text[copied_end..range.start]);
            normalized.extend(NFC.normalize_iter(parts.iter().copied()));
            copied_end = range.end;
        }
        if copied_end == 0 {
            return Cow::Borrowed(text);
        }
        normalized.push_str(&text[copied_end..]);
        if normalized == text { Cow::Borrowed(text) } else { Cow::Owned(normalized) }
    }

    /// Calls `emit` with the replacement of `character`, which follows `preceding`, in NFD.
    fn decompose_character(self, preceding: &str, character: char, mut emit: impl FnMut(char)) {
        use TokenizerKind::{Whitespace, WordV0, WordV1, WordV2};
        if character.is_ascii() {
            return emit(character);
        }
        // These tokenizers find no other word boundary in a script without spaces.
        if character == ZERO_WIDTH_SPACE
            && matches!(self.0, WordV0 | WordV1 | WordV2)
            && preceding.trim_end_matches(is_mark).ends_with(is_unspaced_letter)
        {
            return emit(' ');
        }
        let Some(character) = map_character(character) else { return };
        let parts = || NFKD.normalize_iter(once(character));
        // A spacing accent is no combining one, and a ligature of a whole phrase stays one word.
        if !character.is_whitespace() && parts().any(|part| part == ' ') {
            return NFD.normalize_iter(once(character)).for_each(emit);
        }
        // The letters of `™` and the digit of a footnote do not continue the word before them.
        let is_separate = self.0 != Whitespace
            && is_symbol(character)
            && parts().any(|part| part.is_ascii_alphanumeric());
        let separator = is_separate.then_some(' ');
        let parts = parts().filter_map(map_character);
        separator.into_iter().chain(parts).chain(separator).for_each(emit);
    }
}

fn is_normalized(text: &str) -> bool {
    NFKC.is_normalized(text) && text.chars().all(|c| map_character(c) == Some(c))
}

/// Returns `word` in NFC, which the lowercase of a composed word may not be.
pub(super) fn compose_word(word: String) -> String {
    if NFC.is_normalized(&word) { word } else { NFC.normalize(&word).into_owned() }
}

/// Yields the runs of characters that are not [stable](STABLE_CHARACTERS), each with the preceding
/// character, which a mark may modify.
fn iterate_unstable_runs(text: &str) -> impl Iterator<Item = Range<usize>> {
    const BLOCK_LENGTH: usize = 32;
    let is_stable = |c: char| c.is_ascii() || STABLE_CHARACTERS.contains(c as usize);
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = loop {
            let blocks = text.as_bytes()[end..].as_chunks::<BLOCK_LENGTH>().0.iter();
            end += BLOCK_LENGTH * blocks.take_while(|block| block.is_ascii()).count();
            let block = &text[end..text.ceil_char_boundary(text.len().min(end + BLOCK_LENGTH))];
            match block.find(|c| !is_stable(c)) {
                Some(offset) => break end + offset,
                None if block.is_empty() => return None,
                None => end += block.len(),
            }
        };
        end = text[start..].find(is_stable).map_or(text.len(), |length| start + length);
        Some(text.floor_char_boundary(start.saturating_sub(1))..end)
    })
}

/// Returns `None` for an invisible character.
fn map_character(character: char) -> Option<char> {
    match character {
        '\u{00B4}' | '\u{02BB}' | '\u{02BC}' | '\u{2018}' | '\u{2019}' | '\u{201B}' => Some('\''),
        // Canonically equal to U+00B4.
        '\u{1FFD}' => Some('\''),
        '\u{2010}' => Some('-'),
        TATWEEL => None,
        _ if CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character) => None,
        _ => Some(character),
    }
}

fn get_category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}

fn is_mark(character: char) -> bool {
    GeneralCategoryGroup::Mark.contains(get_category(character))
}

/// Includes superscript, circled and fractional numbers. A subscript belongs to its word: `CO₂`.
fn is_symbol(character: char) -> bool {
    let categories = GeneralCategoryGroup::Symbol.union(GeneralCategoryGroup::OtherNumber);
    categories.contains(get_category(character)) && !('₀'..='₉').contains(&character)
}

/// Converts ranges of a normalized text to those of the original. Composition only merges and
/// reorders characters, so both texts have equally many decomposed ones before the start of a word.
#[derive(Clone)]
pub(super) struct OffsetCursor<'a> {
    normalizer: Normalizer,
    original: &'a str,
    normalized: &'a str,
    original_offset: usize,
    normalized_offset: usize,
    /// The decomposed characters before `normalized_offset`, minus those before `original_offset`.
    surplus_count: usize,
}

impl<'a> OffsetCursor<'a> {
    pub(super) fn new(normalizer: Normalizer, original: &'a str, normalized: &'a str) -> Self {
        let (original_offset, normalized_offset, surplus_count) = (0, 0, 0);
        Self { normalizer, original, normalized, original_offset, normalized_offset, surplus_count }
    }

    /// Returns the characters that gave the non-empty `range`. The starts of all calls must ascend.
    pub(super) fn find_original_range(&mut self, range: Range<usize>) -> Range<usize> {
        self.advance_to(range.start);
        let mut last = self.clone();
        last.surplus_count += count_decomposed(&self.normalized[range]);
        // A variation selector is a mark without a replacement.
        while let Some((character, part_count)) = last.peek_original()
            && (last.surplus_count > 0 || part_count == 0 && is_mark(character))
        {
            last.surplus_count = last.surplus_count.saturating_sub(part_count);
            last.original_offset += character.len_utf8();
        }
        self.original_offset..last.original_offset
    }

    /// Moves to the original character that gave the one at `offset`.
    fn advance_to(&mut self, offset: usize) {
        self.surplus_count += count_decomposed(&self.normalized[self.normalized_offset..offset]);
        self.normalized_offset = offset;
        while let Some((character, part_count)) = self.peek_original()
            && part_count <= self.surplus_count
        {
            self.surplus_count -= part_count;
            self.original_offset += character.len_utf8();
        }
    }

    /// Returns the next original character, and the length of its replacement in characters.
    fn peek_original(&self) -> Option<(char, usize)> {
        let (preceding, remaining) = self.original.split_at(self.original_offset);
        let (character, mut part_count) = (remaining.chars().next()?, 0);
        self.normalizer.decompose_character(preceding, character, |_| part_count += 1);
        Some((character, part_count))
    }
}

fn count_decomposed(text: &str) -> usize {
    if text.is_ascii() { text.len() } else { NFD.normalize_iter(text.chars()).count() }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const TEXT: &str = "[aeJ '\u{AD}\u{200B}\u{200D}\u{FE0F}\u{301}\u{323}\u{30C}\u{3099}\u{FF9E}\
        éậﬃＡ™½²₂´¨ŉ’ｶカㄱㅏ가\u{11A8}ผำ\u{A0}ﷺ❤]{0,12}";
    const KINDS: [TokenizerKind; 3] =
        [TokenizerKind::WordV2, TokenizerKind::WordV4, TokenizerKind::Whitespace];

    /// Normalizes `text` without the paths that skip normalized characters.
    fn normalize_each_character(normalizer: Normalizer, text: &str) -> String {
        let mut parts = Vec::new();
        for (offset, character) in text.char_indices() {
            normalizer.decompose_character(&text[..offset], character, |part| parts.push(part));
        }
        NFC.normalize_iter(parts.into_iter()).collect()
    }

    fn check_text(normalizer: Normalizer, text: &str) {
        let normalized = normalizer.normalize_text(text);
        assert_eq!(normalized, normalize_each_character(normalizer, text), "{text:?}");
        assert!(matches!(normalizer.normalize_text(&normalized), Cow::Borrowed(_)), "{text:?}");
        assert_eq!(normalizer.normalize_text(&NFD.normalize(text)), normalized, "{text:?}");
    }

    #[test]
    fn every_character_has_one_stable_replacement() {
        for character in '\0'..=char::MAX {
            check_text(Normalizer(TokenizerKind::WordV4), &format!("e{character}"));
        }
    }

    #[test]
    fn no_stable_character_combines_with_the_previous_one() {
        for character in '\0'..=char::MAX {
            let mut later_parts = NFD.normalize_iter(once(character)).skip(1);
            let is_composed = NFC.is_normalized(character.encode_utf8(&mut [0; 4]));
            assert!(
                !is_composed || !later_parts.any(|part| STABLE_CHARACTERS.contains(part as usize))
            );
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]
        #[test]
        fn a_text_has_one_stable_replacement(text in TEXT, kind in select(&KINDS)) {
            check_text(Normalizer(kind), &text);
        }

        #[test]
        fn a_word_is_located_after_any_text(before in TEXT, after in TEXT, kind in select(&KINDS)) {
            let word = "ﬁ\u{AD}ａ\u{302}\u{323}z";
            let text = format!("{before} {word} {after}");
            let normalized = Normalizer(kind).normalize_text(&text);
            let start = normalized.find("fiậz").unwrap();
            let mut cursor = OffsetCursor::new(Normalizer(kind), &text, &normalized);
            prop_assert_eq!(&text[cursor.find_original_range(start..start + "fiậz".len())], word);
        }
    }
}
