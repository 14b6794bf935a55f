//! Glob patterns and regular expressions.

use std::fmt::Display;

use globset::GlobBuilder;
use regex::bytes::{Regex, RegexBuilder};

use crate::model::{IndexError, Result};
use crate::segment::KeyRange;

/// The strings in `range` that `matcher` accepts.
pub(super) struct Pattern {
    pub(super) range: KeyRange,
    /// `None` if every string in `range` matches.
    pub(super) matcher: Option<Matcher>,
}

pub(super) enum Matcher {
    /// The string ends with `suffix`, which does not overlap its first `prefix_length` bytes.
    Suffix {
        prefix_length: usize,
        suffix: String,
    },
    Regex(Regex),
}

impl Matcher {
    pub(super) fn matches_key(&self, key: &[u8]) -> bool {
        match self {
            Self::Suffix { prefix_length, suffix } => {
                key.len() >= prefix_length + suffix.len() && key.ends_with(suffix.as_bytes())
            }
            Self::Regex(regex) => regex.is_match(key),
        }
    }
}

impl Pattern {
    /// The literal prefix of the glob restricts the dictionary scan. A glob with one wildcard, such
    /// as `src/**` or `**/*.rs`, compiles no automaton.
    pub(super) fn from_glob(attribute: &str, glob: &str, case_insensitive: bool) -> Result<Self> {
        let is_special = |c: char| "*?[]{}\\".contains(c) || case_insensitive && c.is_alphabetic();
        let (prefix, remainder) = glob.split_at(glob.find(is_special).unwrap_or(glob.len()));
        let range = KeyRange::from_prefix(prefix.as_bytes());
        if let Some(suffix) = strip_wildcard(prefix, remainder)
            && !suffix.contains(is_special)
        {
            let matcher = Matcher::Suffix { prefix_length: prefix.len(), suffix: suffix.into() };
            return Ok(Self { range, matcher: (!suffix.is_empty()).then_some(matcher) });
        }
        let parsed = GlobBuilder::new(glob)
            .case_insensitive(case_insensitive)
            .empty_alternates(true)
            .build()
            .map_err(|error| create_pattern_error(attribute, glob, error.kind()))?;
        // A pattern of bytes compiles faster, and differs only for these globs.
        let needs_unicode = !glob.is_ascii() || glob.contains(['?', '[']);
        let source = parsed.regex();
        let source = if needs_unicode { &convert_to_unicode(source) } else { source };
        let regex = RegexBuilder::new(source)
            .dot_matches_new_line(true)
            .build()
            .map_err(|error| create_pattern_error(attribute, glob, error))?;
        Ok(Self { range, matcher: Some(Matcher::Regex(regex)) })
    }

    pub(super) fn from_regex(attribute: &str, pattern: &str) -> Result<Self> {
        let regex =
            Regex::new(pattern).map_err(|error| create_pattern_error(attribute, pattern, error))?;
        Ok(Self { range: KeyRange::default(), matcher: Some(Matcher::Regex(regex)) })
    }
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

/// Removes from `remainder` a leading wildcard that matches every string. `*` also matches `/`.
fn strip_wildcard<'a>(prefix: &str, remainder: &'a str) -> Option<&'a str> {
    let starts_component = prefix.is_empty() || prefix.ends_with('/');
    (remainder.strip_prefix("**/*").filter(|_| starts_component))
        .or_else(|| remainder.strip_prefix("**").filter(|suffix| !suffix.starts_with('/')))
        .or_else(|| remainder.strip_prefix('*'))
}

fn create_pattern_error(attribute: &str, pattern: &str, cause: impl Display) -> IndexError {
    IndexError::InvalidRequest(format!(
        "filter on {attribute:?}: invalid pattern {pattern:?}: {cause}"
    ))
}
