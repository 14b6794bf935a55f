//! Finds the lines of a text attribute that have a match of a regular expression or a glob.

use std::ops::Range;
use std::sync::OnceLock;

use regex_automata::meta::{Config, Regex};
use regex_automata::nfa::thompson::{NFA, WhichCaptures};
use regex_syntax::hir::{Hir, HirKind, Look, Repetition};

use super::highlight::create_fragment;
use crate::model::pattern::{parse_glob, parse_regex};
use crate::model::{Fragment, Highlight, IndexError, Predicate, Result, Value};
use crate::plan::Reader;

/// Bounds the bytes of a string times the states of the automaton: a search cannot be cancelled.
const SEARCH_STEP_COUNT_MAX: usize = 1 << 30;

/// The matches in the returned lines of one row.
const MATCH_COUNT_MAX: usize = 1 << 16;

/// A [`Highlight`] with compiled patterns.
pub(super) struct LineFinder<'a> {
    highlight: &'a Highlight,
    patterns: Vec<Hir>,
    regex: Regex,
    state_count: OnceLock<usize>,
}

/// Consecutive lines, without the last line end, and the matches that connect them.
struct LineRun {
    range: Range<usize>,
    /// The offset of the last line feed, or the length of the text.
    end_offset: usize,
    match_ranges: Vec<Range<usize>>,
}

impl<'a> LineFinder<'a> {
    /// The binder has limited the compiled size of the patterns.
    pub(super) fn new(highlight: &'a Highlight) -> Result<Self> {
        let patterns = highlight.patterns.iter().map(|predicate| match predicate {
            Predicate::Regex(pattern) => parse_regex(pattern),
            Predicate::Glob { pattern, case_insensitive } => {
                parse_glob(pattern, *case_insensitive).map(remove_outer_wildcards)
            }
            _ => Ok(Hir::fail()),
        });
        let patterns: Vec<_> = patterns.collect::<Result<_>>()?;
        let config = (Config::new().utf8_empty(false).nfa_size_limit(None))
            .which_captures(WhichCaptures::Implicit)
            .onepass(false)
            .dfa(false);
        let regex = Regex::builder().configure(config).build_many_from_hir(&patterns);
        let regex = regex.map_err(|e| IndexError::InvalidRequest(format!("Highlight: {e}")))?;
        Ok(Self { highlight, patterns, regex, state_count: OnceLock::new() })
    }

    /// Includes the caches of the two lazy automata.
    pub(super) fn estimate_memory(&self) -> usize {
        2 * (self.regex.memory_usage() + self.regex.get_config().get_hybrid_cache_capacity())
    }

    /// Returns the first matching lines of a string or an array of strings.
    pub(super) fn find_fragments(&self, reader: &Reader, value: &Value) -> Result<Vec<Fragment>> {
        let (mut fragments, mut match_count) = (Vec::new(), 0);
        for (index, text) in value.iter_strings().enumerate() {
            let array_index = matches!(value, Value::Array(_)).then_some(index);
            let run_count_max = self.highlight.fragment_limit - fragments.len();
            for run in self.find_runs(reader, text, run_count_max, &mut match_count)? {
                reader.check_cancellation()?;
                fragments.push(create_fragment(
                    self.highlight,
                    text,
                    array_index,
                    run.range,
                    &run.match_ranges,
                ));
            }
        }
        Ok(fragments)
    }

    fn find_runs(
        &self,
        reader: &Reader,
        text: &str,
        run_count_max: usize,
        match_count: &mut usize,
    ) -> Result<Vec<LineRun>> {
        self.check_search_cost(text)?;
        let mut runs: Vec<LineRun> = Vec::new();
        for found in self.regex.find_iter(text) {
            reader.check_cancellation()?;
            // A pattern of bytes can match a part of a character.
            let (start, end) =
                (text.floor_char_boundary(found.start()), text.ceil_char_boundary(found.end()));
            if start == text.len() && text.ends_with('\n') {
                break;
            }
            if runs.last().is_none_or(|run| run.end_offset < start) {
                if runs.len() == run_count_max {
                    break;
                }
                let line_start = text[..start].rfind('\n').map_or(0, |offset| offset + 1);
                runs.push(LineRun::new(text, line_start, start));
            }
            let run = runs.last_mut().expect("the match has a run");
            if end > run.end_offset + 1 {
                let match_ranges = std::mem::take(&mut run.match_ranges);
                *run = LineRun { match_ranges, ..LineRun::new(text, run.range.start, end - 1) };
            }
            let previous_end = run.match_ranges.last().map_or(0, |range| range.end);
            if previous_end <= start || previous_end < end {
                run.match_ranges.push(start.max(previous_end)..end);
            }
            *match_count += 1;
            if *match_count > MATCH_COUNT_MAX {
                return Err(IndexError::InvalidRequest(format!(
                    "Highlight has over {MATCH_COUNT_MAX} matches in one row; lower fragment_limit"
                )));
            }
        }
        for LineRun { range, match_ranges, .. } in &mut runs {
            match_ranges.iter_mut().for_each(|m| *m = m.start.min(range.end)..m.end.min(range.end));
        }
        Ok(runs)
    }

    fn check_search_cost(&self, text: &str) -> Result<()> {
        let count_states = || {
            let config = NFA::config().utf8(false).which_captures(WhichCaptures::None);
            let nfa = NFA::compiler().configure(config).build_many_from_hir(&self.patterns);
            nfa.map_or(usize::MAX, |nfa| nfa.states().len())
        };
        let is_cheap =
            |state_count: usize| state_count.saturating_mul(text.len()) <= SEARCH_STEP_COUNT_MAX;
        if is_cheap(self.regex.memory_usage())
            || is_cheap(*self.state_count.get_or_init(count_states))
        {
            return Ok(());
        }
        Err(IndexError::InvalidRequest(format!(
            "the pattern of Highlight is too large for a string of {} bytes; use fewer repetitions, \
             or ASCII classes such as (?-u:\\w)",
            text.len()
        )))
    }
}

impl LineRun {
    /// Returns the lines from `line_start` to the one with the byte at `last_offset`.
    fn new(text: &str, line_start: usize, last_offset: usize) -> Self {
        let line_feed = memchr::memchr(b'\n', &text.as_bytes()[last_offset..]);
        let end_offset = line_feed.map_or(text.len(), |offset| last_offset + offset);
        let has_return = line_feed.is_some() && text[line_start..end_offset].ends_with('\r');
        Self {
            range: line_start..end_offset - usize::from(has_return),
            end_offset,
            match_ranges: Vec::new(),
        }
    }
}

/// Converts the expression of a glob such as `*a*b*` to one for the shortest text from `a` to `b`.
fn remove_outer_wildcards(syntax: Hir) -> Hir {
    let is_wildcard =
        |part: &Hir| matches!(part.kind(), HirKind::Repetition(r) if r.min == 0 && r.max.is_none());
    let is_look = |part: &Hir, look| *part.kind() == HirKind::Look(look);
    let mut parts = match syntax.kind() {
        HirKind::Concat(parts) => parts.as_slice(),
        _ => return syntax,
    };
    if let [anchor, wildcard, rest @ ..] = parts
        && is_look(anchor, Look::Start)
        && is_wildcard(wildcard)
    {
        parts = rest;
    }
    if let [rest @ .., wildcard, anchor] = parts
        && is_look(anchor, Look::End)
        && is_wildcard(wildcard)
    {
        parts = rest;
    }
    let make_lazy = |part: &Hir| match part.kind() {
        HirKind::Repetition(inner) => {
            Hir::repetition(Repetition { greedy: false, ..inner.clone() })
        }
        _ => part.clone(),
    };
    Hir::concat(parts.iter().map(make_lazy).collect())
}
