//! A reference implementation of the `code` tokenizer, written for clarity.

use unicode_segmentation::UnicodeSegmentation;

const TOKEN_BYTES_MAX: usize = 128;

/// Returns the lowercased tokens of `text`: each identifier, followed by its parts if it has an
/// underscore or a case boundary.
pub fn tokenize_code(text: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    for identifier in split_identifiers(text) {
        let parts: Vec<&str> = identifier.split('_').flat_map(split_at_case_boundaries).collect();
        if !parts.is_empty() && parts != [identifier] {
            tokens.push(identifier.to_lowercase());
        }
        tokens.extend(parts.into_iter().map(str::to_lowercase));
    }
    tokens.retain(|token| token.len() <= TOKEN_BYTES_MAX);
    tokens
}

/// Returns the runs of letters, digits and underscores, and each ideograph by itself.
fn split_identifiers(text: &str) -> Vec<&str> {
    let mut identifiers = Vec::new();
    let is_separator = |character: char| character.is_ascii() && !is_identifier_part(character);
    for run in text.split(is_separator).filter(|run| !run.is_empty()) {
        let mut start = 0;
        if !run.is_ascii() {
            // A combining mark belongs to the character before it.
            for (offset, grapheme) in run.grapheme_indices(true) {
                if grapheme.starts_with(is_ideograph) || !grapheme.starts_with(is_identifier_part) {
                    identifiers.push(&run[start..offset]);
                    identifiers.extend(grapheme.starts_with(is_ideograph).then_some(grapheme));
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
        after.starts_with(char::is_uppercase)
            && (!before.ends_with(char::is_uppercase) || precedes_lowercase())
    };
    let offsets = word.char_indices().skip(1).map(|(offset, _)| offset);
    let ends = offsets.filter(move |&offset| is_boundary(offset)).chain([word.len()]);
    ends.scan(0, |start, end| Some(&word[std::mem::replace(start, end)..end]))
        .filter(|part| !part.is_empty())
}

fn is_identifier_part(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

fn is_ideograph(character: char) -> bool {
    let blocks =
        [0x3006..=0x3007, 0x3400..=0x4dbf, 0x4e00..=0x9fff, 0xf900..=0xfaff, 0x20000..=0x3ffff];
    blocks.iter().any(|block| block.contains(&u32::from(character)))
}
