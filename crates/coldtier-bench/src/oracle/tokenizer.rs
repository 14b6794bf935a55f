//! A reference implementation of the `code` tokenizer, written for clarity.

use std::borrow::Cow;

use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicode_segmentation::UnicodeSegmentation;

const TOKEN_BYTES_MAX: usize = 128;

/// Returns the lowercased tokens of `text`: each identifier with each symbol or its next character,
/// then by itself, and then its parts if it has an underscore or a case boundary.
pub fn tokenize_code(text: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    visit_tokens(text, |token| tokens.push(token.to_owned()));
    tokens
}

/// Calls `visit` with each token of [`tokenize_code`].
pub(super) fn visit_tokens(text: &str, mut visit: impl FnMut(&str)) {
    let (text, mut parts) = (&normalize_text(text), Vec::new());
    let mut visit_word = |word: &str| {
        let token = convert_case(word);
        if token.len() <= TOKEN_BYTES_MAX {
            visit(&token);
        }
    };
    for identifier in split_identifiers(text) {
        parts.clear();
        if identifier.bytes().all(|byte| byte.is_ascii_lowercase()) {
            parts.extend(Some(identifier).filter(|identifier| !identifier.is_empty()));
        } else {
            parts.extend(identifier.split('_').flat_map(split_at_case_boundaries));
        }
        if parts.is_empty() {
            continue;
        }
        extend_identifier(text, identifier).for_each(|token| visit_word(&token));
        if parts != [identifier] {
            visit_word(identifier);
        }
        parts.iter().for_each(|part| visit_word(part));
    }
}

/// Applies NFKC, removes the invisible characters, and unifies the apostrophes and hyphens.
fn normalize_text(text: &str) -> String {
    if text.is_ascii() {
        return text.into();
    }
    let symbols = GeneralCategoryGroup::Symbol.union(GeneralCategoryGroup::OtherNumber);
    let mut decomposed = String::new();
    for character in text.replace(['´', '\u{1FFD}'], "'").chars() {
        let parts = String::from_iter(
            DecomposingNormalizer::new_nfkd().normalize_iter([character].into_iter()),
        );
        let is_symbol = symbols.contains(CodePointMapData::<GeneralCategory>::new().get(character))
            && !('₀'..='₉').contains(&character);
        if parts.contains(' ') && !character.is_whitespace() {
            decomposed.push(character);
        } else if is_symbol && parts.contains(|part: char| part.is_ascii_alphanumeric()) {
            decomposed.extend([" ", &parts, " "]);
        } else {
            decomposed += &parts;
        }
    }
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    decomposed.retain(|character| character != '\u{0640}' && !ignorable.contains(character));
    ComposingNormalizer::new_nfc()
        .normalize(&decomposed.replace(['ʻ', 'ʼ', '‘', '’', '‛'], "'").replace('\u{2010}', "-"))
        .into()
}

fn convert_case(word: &str) -> Cow<'_, str> {
    match word.is_ascii() {
        true if !word.bytes().any(|byte| byte.is_ascii_uppercase()) => word.into(),
        true => word.to_ascii_lowercase().into(),
        false => ComposingNormalizer::new_nfc().normalize(&word.to_lowercase()).into_owned().into(),
    }
}

/// Yields `identifier`, a slice of `text`, with each of its symbols or as the start of a bigram.
fn extend_identifier(text: &str, identifier: &str) -> impl Iterator<Item = String> {
    let start = identifier.as_ptr().addr() - text.as_ptr().addr();
    let (before, after) = (&text[..start], &text[start + identifier.len()..]);
    let is_alphanumeric = |character: char| character.is_ascii_alphanumeric();
    let (prefix, suffix) = if identifier.starts_with(is_unspaced_letter) {
        (None, after.graphemes(true).next().filter(|next| next.starts_with(is_unspaced_letter)))
    } else {
        let rest = before.strip_suffix(['$', '@', '#']);
        let prefix =
            rest.filter(|rest| !rest.ends_with(is_alphanumeric)).map(|r| &before[r.len()..]);
        let has_hash =
            after.strip_prefix('#').is_some_and(|rest| !rest.starts_with(is_alphanumeric));
        (prefix, after.starts_with("++").then_some("++").or(has_hash.then_some("#")))
    };
    let with_prefix = prefix.map(|prefix| format!("{prefix}{identifier}"));
    with_prefix.into_iter().chain(suffix.map(|suffix| format!("{identifier}{suffix}")))
}

/// Returns the runs of letters, digits and underscores, and each letter of a script without spaces.
fn split_identifiers(text: &str) -> Vec<&str> {
    let mut identifiers = Vec::new();
    let is_separator = |character: char| character.is_ascii() && !is_identifier_part(character);
    for run in text.split(is_separator).filter(|run| !run.is_empty()) {
        let mut start = 0;
        if !run.is_ascii() {
            // A combining mark belongs to the character before it.
            for (offset, grapheme) in run.grapheme_indices(true) {
                if grapheme.starts_with(is_unspaced_letter)
                    || !grapheme.starts_with(is_identifier_part)
                {
                    identifiers.push(&run[start..offset]);
                    identifiers
                        .extend(grapheme.starts_with(is_unspaced_letter).then_some(grapheme));
                    start = offset + grapheme.len();
                }
            }
        }
        identifiers.push(&run[start..]);
    }
    identifiers
}

/// Splits `getHTTPResponse` into `get`, `HTTP` and `Response`. An empty word has no parts.
fn split_at_case_boundaries(word: &str) -> impl Iterator<Item = &str> {
    let is_boundary = |offset: usize| {
        let (before, after) = word.split_at(offset);
        let precedes_lowercase = || after.chars().nth(1).is_some_and(char::is_lowercase);
        let is_plural = || {
            let next = after.chars().nth(2);
            let is_word = (after.starts_with("As") || after.starts_with("Is"))
                && before.chars().rev().take_while(|letter| letter.is_uppercase()).count() >= 3
                && next.is_some_and(char::is_uppercase);
            after.chars().nth(1) == Some('s') && !next.is_some_and(char::is_lowercase) && !is_word
        };
        after.starts_with(char::is_uppercase)
            && (!before.ends_with(char::is_uppercase) || precedes_lowercase() && !is_plural())
    };
    let offsets = word.char_indices().skip(1).map(|(offset, _)| offset);
    let ends = offsets.filter(move |&offset| is_boundary(offset)).chain([word.len()]);
    ends.scan(0, |start, end| Some(&word[std::mem::replace(start, end)..end]))
        .filter(|part| !part.is_empty())
}

fn is_identifier_part(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

fn is_unspaced_letter(character: char) -> bool {
    let ideographs =
        [0x3005..=0x3007, 0x3400..=0x4dbf, 0x4e00..=0x9fff, 0xf900..=0xfaff, 0x20000..=0x3ffff];
    let scripts = [
        0xe00..=0xeff,
        0x1000..=0x109f,
        0x1100..=0x11ff,
        0x1780..=0x17ff,
        0x3040..=0x30ff,
        0xac00..=0xd7af,
        0xff66..=0xff9f,
    ];
    let code_point = u32::from(character);
    ideographs.iter().any(|block| block.contains(&code_point))
        || character.is_alphanumeric() && scripts.iter().any(|block| block.contains(&code_point))
}
