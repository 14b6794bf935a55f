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
fn split_grapheme_runs(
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

/// Emits each identifier (a run of alphanumeric characters and underscores), followed by its
/// parts if it has an underscore or a case boundary. Each ideograph is a token by itself.
pub(super) fn split_code(text: &str, mut emit: impl FnMut(&str)) {
    let bytes = text.as_bytes();
    let mut offset = 0;
    while offset < bytes.len() {
        if get_class(bytes[offset]) == SEPARATOR {
            offset += 1;
            continue;
        }
        let start = offset;
        let mut tail_classes = 0;
        offset += 1;
        while offset < bytes.len() && get_class(bytes[offset]) != SEPARATOR {
            tail_classes |= get_class(bytes[offset]);
            offset += 1;
        }
        let run = &text[start..offset];
        let classes = tail_classes | get_class(bytes[start]);
        if classes & NON_ASCII != 0 {
            let is_member = |c: char| c.is_alphanumeric() || c == '_';
            split_grapheme_runs(run, is_member, is_ideograph, |identifier| {
                split_identifier(identifier, &mut emit)
            });
        } else if classes & UNDERSCORE != 0 || tail_classes & UPPERCASE != 0 {
            split_identifier(run, &mut emit);
        } else {
            emit(run);
        }
    }
}

/// A part ends at an underscore, and before an uppercase letter that follows a non-uppercase
/// character (`get|User`, `base64|Encode`) or precedes a lowercase letter (`HTTP|Response`).
fn split_identifier(identifier: &str, emit: &mut impl FnMut(&str)) {
    if identifier.bytes().all(|byte| byte == b'_') {
        return;
    }
    emit(identifier);
    let mut part_start = 0;
    let mut follows_uppercase = false;
    let mut characters = identifier.char_indices().peekable();
    while let Some((offset, character)) = characters.next() {
        let is_uppercase = character.is_uppercase();
        if character == '_' {
            emit(&identifier[part_start..offset]);
            part_start = offset + 1;
        } else if is_uppercase
            && (!follows_uppercase || characters.peek().is_some_and(|next| next.1.is_lowercase()))
        {
            emit(&identifier[part_start..offset]);
            part_start = offset;
        }
        follows_uppercase = is_uppercase;
    }
    if part_start > 0 {
        emit(&identifier[part_start..]);
    }
}

const SEPARATOR: u8 = 0;
const LOWERCASE_OR_DIGIT: u8 = 1;
const UPPERCASE: u8 = 2;
const UNDERSCORE: u8 = 4;
const NON_ASCII: u8 = 8;

fn get_class(byte: u8) -> u8 {
    const CLASSES: [u8; 256] = {
        let mut classes = [SEPARATOR; 256];
        let mut byte = 0;
        while byte < 256 {
            classes[byte] = match byte as u8 {
                b'a'..=b'z' | b'0'..=b'9' => LOWERCASE_OR_DIGIT,
                b'A'..=b'Z' => UPPERCASE,
                b'_' => UNDERSCORE,
                0x80.. => NON_ASCII,
                _ => SEPARATOR,
            };
            byte += 1;
        }
        classes
    };
    CLASSES[usize::from(byte)]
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
