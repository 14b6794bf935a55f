//! The syntax of glob patterns and regular expressions.

use std::fmt::Display;

use globset::GlobBuilder;

use super::{IndexError, Result, quote_text};

/// Returns the regular expression for `glob`, in which `.` must also match a line end.
pub(crate) fn translate_glob(glob: &str, case_insensitive: bool) -> Result<String> {
    let parsed = GlobBuilder::new(&normalize_wildcards(glob))
        .case_insensitive(case_insensitive)
        .empty_alternates(true)
        .build()
        .map_err(|error| create_pattern_error(glob, error.kind()))?;
    // A pattern of bytes compiles faster, and differs only for these globs.
    let needs_unicode = !glob.is_ascii() || glob.contains(['?', '[']);
    Ok(if needs_unicode { convert_to_unicode(parsed.regex()) } else { parsed.regex().into() })
}

/// Keeps `**` only as a whole path component before a `/`. Elsewhere it equals `*`, but `globset`
/// mistranslates it at the end of an alternative.
fn normalize_wildcards(glob: &str) -> String {
    let (mut normalized, mut starts_component) = (String::new(), true);
    let mut characters = glob.chars().peekable();
    while let Some(character) = characters.next() {
        normalized.push(character);
        if character == '\\' {
            normalized.extend(characters.next());
        } else if character == '*' {
            let star_count = 1 + std::iter::from_fn(|| characters.next_if_eq(&'*')).count();
            if star_count == 2 && starts_component && characters.peek() == Some(&'/') {
                normalized.push('*');
            }
        }
        starts_component = matches!(character, '{' | ',') || normalized.ends_with('/');
    }
    // `globset` takes a glob of only `**/` for `**`, unless an empty alternative follows.
    if normalized.ends_with("**/") {
        normalized.push_str("{}");
    }
    normalized
}

/// Converts a regular expression of `globset`, which matches bytes and has `\xNN` for each byte of a
/// non-ASCII character, to one that matches characters.
fn convert_to_unicode(source: &str) -> String {
    let mut characters = source.trim_start_matches("(?-u)").bytes();
    let mut bytes = Vec::with_capacity(source.len());
    while let Some(character) = characters.next() {
        match (character == b'\\').then(|| characters.next()).flatten() {
            Some(b'x') => {
                let digits = characters.by_ref().take(2).filter_map(|d| char::from(d).to_digit(16));
                bytes.push(digits.fold(0, |byte, digit| byte * 16 + digit as u8));
            }
            escaped => bytes.extend([character].into_iter().chain(escaped)),
        }
    }
    String::from_utf8_lossy(&bytes).into_owned()
}

pub(crate) fn create_pattern_error(pattern: &str, cause: impl Display) -> IndexError {
    IndexError::InvalidRequest(format!("invalid pattern {}: {cause}", quote_text(pattern)))
}
