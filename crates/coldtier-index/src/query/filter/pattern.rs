//! Glob patterns and regular expressions.

use std::fmt::Display;

use globset::GlobBuilder;
use regex::bytes::{Regex, RegexBuilder};

use crate::model::{IndexError, Result};
use crate::segment::KeyRange;

/// The strings in `range` that match `regex`.
pub(super) struct Pattern {
    pub(super) range: KeyRange,
    /// `None` if every string in `range` matches.
    pub(super) regex: Option<Regex>,
}

impl Pattern {
    /// The literal prefix of the glob restricts the dictionary scan. `*` also matches `/`, so a
    /// pattern such as `src/**` is only a key range and compiles no automaton.
    pub(super) fn from_glob(attribute: &str, glob: &str, case_insensitive: bool) -> Result<Self> {
        let is_special = |c: char| "*?[]{}\\".contains(c) || case_insensitive && c.is_alphabetic();
        let (prefix, suffix) = glob.split_at(glob.find(is_special).unwrap_or(glob.len()));
        let range = KeyRange::from_prefix(prefix.as_bytes());
        if matches!(suffix, "*" | "**") {
            return Ok(Self { range, regex: None });
        }
        let parsed = GlobBuilder::new(glob)
            .case_insensitive(case_insensitive)
            .build()
            .map_err(|error| create_pattern_error(attribute, glob, error.kind()))?;
        let regex = RegexBuilder::new(parsed.regex())
            .dot_matches_new_line(true)
            .build()
            .map_err(|error| create_pattern_error(attribute, glob, error))?;
        Ok(Self { range, regex: Some(regex) })
    }

    pub(super) fn from_regex(attribute: &str, pattern: &str) -> Result<Self> {
        let regex =
            Regex::new(pattern).map_err(|error| create_pattern_error(attribute, pattern, error))?;
        Ok(Self { range: KeyRange::default(), regex: Some(regex) })
    }
}

fn create_pattern_error(attribute: &str, pattern: &str, cause: impl Display) -> IndexError {
    IndexError::InvalidRequest(format!(
        "filter on {attribute:?}: invalid pattern {pattern:?}: {cause}"
    ))
}
