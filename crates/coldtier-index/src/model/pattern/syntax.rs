//! The syntax of glob patterns and regular expressions.

#![expect(clippy::disallowed_types, reason = "only the budget calls these functions")]

use std::fmt::Display;

use globset::GlobBuilder;
use regex_syntax::ParserBuilder;
use regex_syntax::hir::{Hir, HirKind, Look};

use crate::model::{IndexError, Result, quote_text};

/// Bounds the bytes of all expansions of one glob, whose number can grow exponentially.
const EXPANDED_LENGTH_MAX: usize = 256 << 10;

/// Parses the operand of `Regex`.
pub(super) fn parse_regex(pattern: &str) -> Result<Hir> {
    let syntax = ParserBuilder::new().utf8(false).build().parse(pattern);
    Ok(extend_line_anchors(syntax.map_err(|error| create_pattern_error(pattern, error))?))
}

/// Parses the `source` that [`translate_glob`] has returned for `glob`.
pub(super) fn parse_translated_glob(glob: &str, source: &str) -> Result<Hir> {
    let syntax = ParserBuilder::new().utf8(false).dot_matches_new_line(true).build().parse(source);
    syntax.map_err(|error| create_pattern_error(glob, error))
}

/// Lets the anchors of `(?m)` also match at a line end of CRLF or CR. Unlike the flag `R`, this removes
/// no match: `.` still matches CR, and `$` still matches between CR and LF.
fn extend_line_anchors(syntax: Hir) -> Hir {
    if !syntax.properties().look_set().contains_anchor_lf() {
        return syntax;
    }
    let extend_all = |parts: Vec<Hir>| parts.into_iter().map(extend_line_anchors).collect();
    match syntax.into_kind() {
        HirKind::Look(Look::StartLF) => Hir::look(Look::StartCRLF),
        HirKind::Look(end) => Hir::alternation(vec![Hir::look(end), Hir::look(Look::EndCRLF)]),
        HirKind::Capture(capture) => extend_line_anchors(*capture.sub),
        HirKind::Repetition(mut repetition) => {
            *repetition.sub = extend_line_anchors(*repetition.sub);
            Hir::repetition(repetition)
        }
        HirKind::Concat(parts) => Hir::concat(extend_all(parts)),
        HirKind::Alternation(parts) => Hir::alternation(extend_all(parts)),
        HirKind::Empty | HirKind::Literal(_) | HirKind::Class(_) => {
            unreachable!("it has no anchor")
        }
    }
}

/// Returns the regular expression for `glob`, in which `.` must also match a line end, and the
/// total length of `glob` and its expansions.
pub(super) fn translate_glob(glob: &str, case_insensitive: bool) -> Result<(String, usize)> {
    // A pattern of bytes compiles faster, and differs only for these globs.
    let needs_unicode = !glob.is_ascii() || glob.contains(['?', '[']);
    let (mut pending, mut sources, mut length) = (vec![glob.to_owned()], Vec::new(), glob.len());
    while let Some(text) = pending.pop() {
        match normalize_wildcards(&text) {
            Ok(normalized) => {
                let parsed = GlobBuilder::new(&normalized)
                    .case_insensitive(case_insensitive)
                    .empty_alternates(true)
                    .build()
                    .map_err(|error| create_pattern_error(glob, error.kind()))?;
                let regex = parsed.regex();
                sources.push(if needs_unicode { convert_to_unicode(regex) } else { regex.into() });
            }
            Err(offsets) => {
                let (prefix, suffix) =
                    (&text[..offsets[0]], &text[offsets[offsets.len() - 1] + 1..]);
                for &[start, end] in offsets.array_windows() {
                    let expansion = [prefix, &text[start + 1..end], suffix].concat();
                    length += expansion.len();
                    if length > EXPANDED_LENGTH_MAX {
                        let cause =
                            format!("its braces expand to over {EXPANDED_LENGTH_MAX} bytes");
                        return Err(create_pattern_error(glob, cause));
                    }
                    pending.push(expansion);
                }
            }
        }
    }
    Ok((sources.join("|"), length))
}

/// Whether an offset of a glob starts a path component.
#[derive(Clone, Copy, PartialEq)]
enum ComponentStart {
    Known(bool),
    /// It differs between the alternatives of the brace group with this index.
    Ambiguous(usize),
}

/// Keeps `**` only as a whole path component before a `/`. Elsewhere it equals `*`, but `globset`
/// mistranslates it at the end of an alternative, and does not look past a preceding brace.
///
/// Fails with the offsets of a group's braces and commas if that group must be expanded first.
fn normalize_wildcards(glob: &str) -> std::result::Result<String, Vec<usize>> {
    use ComponentStart::{Ambiguous, Known};
    let (mut normalized, mut state, mut offset) = (String::new(), Known(true), 0);
    let mut delimiter_offsets: Vec<Vec<usize>> = Vec::new();
    // The index of each, the state before it, and the state after its alternatives so far.
    let mut open_groups: Vec<(usize, ComponentStart, Option<ComponentStart>)> = Vec::new();
    while offset < glob.len() {
        let token = read_token(&glob[offset..]);
        normalized.push_str(match (token, state) {
            ("**/", Ambiguous(index)) => return Err(delimiter_offsets.swap_remove(index)),
            ("**/", Known(true)) if normalized.ends_with('}') => "{**/}",
            ("**/", Known(true)) => "**/",
            ("**/", Known(false)) => "*/",
            _ if token.starts_with('*') => "*",
            _ => token,
        });
        match (token, open_groups.pop_if(|_| matches!(token, "," | "}"))) {
            ("{", _) => {
                open_groups.push((delimiter_offsets.len(), state, None));
                delimiter_offsets.push(vec![offset]);
            }
            (_, Some((index, before, after))) => {
                delimiter_offsets[index].push(offset);
                if after.is_some_and(|after| after != state) {
                    state = Ambiguous(index);
                }
                if token == "," {
                    open_groups.push((index, before, Some(state)));
                    state = before;
                }
            }
            _ => state = Known(token.ends_with('/')),
        }
        offset += token.len();
    }
    // `globset` takes a glob of only `**/` for `**`, unless an empty alternative follows.
    if normalized.ends_with("**/") {
        normalized.push_str("{}");
    }
    Ok(normalized)
}

/// Returns the leading `**/`, run of stars, class, escape sequence or character of `glob`.
fn read_token(glob: &str) -> &str {
    let length = match glob.as_bytes() {
        [b'*', b'*', b'/', ..] => 3,
        [b'*', ..] => glob.len() - glob.trim_start_matches('*').len(),
        [b'[', b'!' | b'^', ..] => 2 + find_class_end(&glob[2..]),
        [b'[', ..] => 1 + find_class_end(&glob[1..]),
        [b'\\', ..] => 2,
        _ => 1,
    };
    &glob[..glob.ceil_char_boundary(length)]
}

/// Returns the offset after the first `]` that is neither the first of `members` nor in `[:name:]`.
fn find_class_end(members: &str) -> usize {
    let is_end = |&(offset, _): &(usize, &str)| {
        let preceding = members[..offset].strip_suffix(':').unwrap_or_default();
        offset > 0 && !preceding.trim_end_matches(|c: char| c.is_ascii_lowercase()).ends_with("[:")
    };
    members.match_indices(']').find(is_end).map_or(members.len(), |(offset, _)| offset + 1)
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

pub(super) fn create_pattern_error(pattern: &str, cause: impl Display) -> IndexError {
    IndexError::InvalidRequest(format!("invalid pattern {}: {cause}", quote_text(pattern)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_matches(globs: &[&str]) -> Vec<&'static str> {
        let sources = globs.iter().map(|glob| translate_glob(glob, false).unwrap().0);
        let expressions = regex::bytes::RegexSet::new(sources).unwrap();
        let paths = ["x", "ax", "a/", "a/x", "b/x", "ab/x", "a/b/x", "}x", "}/x"];
        paths.into_iter().filter(|path| expressions.is_match(path.as_bytes())).collect()
    }

    #[test]
    fn a_directory_wildcard_beside_a_brace_matches_like_its_expansions() {
        for (glob, expansions) in [
            ("{a/,b/}**/x", &["a/**/x", "b/**/x"][..]),
            ("{a/,}**/x", &["a/**/x", "**/x"]),
            ("{a/{b/,},b/}**/**/x", &["a/**/x", "b/**/x"]),
            ("{a/,b/}{**/x,y}", &["a/**/x", "b/**/x"]),
            ("{a/,b/}**/", &["a/**/", "b/**/"]),
            ("a{**/x,y}", &["a**/x"]),
            ("{a,b}**/x", &["a**/x", "b**/x"]),
            (r"\}**/x", &[r"\}*/x"]),
            ("{a/,b}**/x", &["a/**/x", "b**/x"]),
            ("{b/,a,é}{**/x,y}", &["b/**/x", "a**/x"]),
            ("{a[}],**/x}", &["**/x"]),
            ("{c[!]{],**/x}", &["**/x"]),
            ("{a[[:digit:]{],**/x}", &["**/x"]),
        ] {
            assert_eq!(list_matches(&[glob]), list_matches(expansions), "{glob}");
        }
    }

    #[test]
    fn an_exponential_expansion_is_refused() {
        assert!(translate_glob(&"{a/,b/}**/".repeat(100), false).is_ok());
        let error = translate_glob(&"{a/,b}**/".repeat(100), false).unwrap_err();
        assert!(error.to_string().contains("braces expand"), "{error}");
    }
}
