//! Splits text into raw tokens, which are subslices of the input and may be empty.

use unicode_properties::{EmojiStatus, UnicodeEmoji};
use unicode_segmentation::UnicodeSegmentation;

/// Emits the UAX #29 word segments that contain an alphanumeric character or an emoji.
pub(super) fn split_unicode_words(text: &str, mut emit: impl FnMut(&str)) {
    if text.is_ascii() {
        return text.unicode_words().for_each(emit);
    }
    // Whitespace is always a word boundary, so one non-ASCII character disables the ASCII fast
    // path only for the piece that contains it.
    for piece in text.split_ascii_whitespace() {
        if piece.is_ascii() {
            piece.unicode_words().for_each(&mut emit);
        } else {
            piece
                .split_word_bounds()
                .filter(|segment| segment.chars().any(|c| c.is_alphanumeric() || is_emoji(c)))
                .for_each(&mut emit);
        }
    }
}

/// Splits `word` at its apostrophes, as in `dell'applicazione`. English contractions and possessives
/// stay whole, since stop words and stems depend on them: they continue with a consonant other than `h`.
#[inline]
pub(super) fn split_elisions(word: &str, is_english: bool, mut emit: impl FnMut(&str)) {
    let mut start = 0;
    for (offset, byte) in word.bytes().enumerate() {
        let is_vowel = |next: char| !next.is_ascii() || "aehiouyAEHIOUY".contains(next);
        if byte == b'\'' && (!is_english || word[offset + 1..].starts_with(is_vowel)) {
            emit(&word[start..offset]);
            start = offset + 1;
        }
    }
    emit(&word[start..]);
}

/// Emits runs of alphanumeric characters, and each grapheme cluster whose first character
/// satisfies `is_standalone`.
pub(super) fn split_alphanumeric_runs(
    text: &str,
    is_standalone: impl Fn(char) -> bool,
    emit: impl FnMut(&str),
) {
    if text.is_ascii() {
        text.split(|c: char| !c.is_ascii_alphanumeric()).for_each(emit);
    } else {
        split_grapheme_runs(text, char::is_alphanumeric, is_standalone, emit);
    }
}

/// Classifies each grapheme cluster by its first character, so combining marks stay in their run.
pub(super) fn split_grapheme_runs(
    text: &str,
    is_run_member: impl Fn(char) -> bool,
    is_standalone: impl Fn(char) -> bool,
    mut emit: impl FnMut(&str),
) {
    let mut run_start = 0;
    for (offset, grapheme) in text.grapheme_indices(true) {
        let standalone = grapheme.starts_with(&is_standalone);
        if standalone || !grapheme.starts_with(&is_run_member) {
            emit(&text[run_start..offset]);
            run_start = offset + grapheme.len();
        }
        if standalone {
            emit(grapheme);
        }
    }
    emit(&text[run_start..]);
}

/// ASCII digits, `#` and `*` have the Unicode `Emoji` property but are not treated as emoji.
pub(super) fn is_emoji(character: char) -> bool {
    !character.is_ascii()
        && !matches!(
            character.emoji_status(),
            EmojiStatus::NonEmoji | EmojiStatus::NonEmojiButEmojiComponent
        )
}

/// Whether `character` is a CJK ideograph.
pub(super) fn is_ideograph(character: char) -> bool {
    matches!(
        character,
        '\u{3006}'..='\u{3007}'
            | '\u{3400}'..='\u{4DBF}'
            | '\u{4E00}'..='\u{9FFF}'
            | '\u{F900}'..='\u{FAFF}'
            | '\u{20000}'..='\u{3FFFF}'
    )
}
