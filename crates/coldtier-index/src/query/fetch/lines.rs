//! Finds the lines of a text attribute that have a match of a regular expression or a glob.
//!
//! Each line is searched by itself, as by `grep`. The text between those matches is then searched for
//! matches that need a line feed.

use std::ops::Range;
use std::sync::OnceLock;

use regex_automata::Input;
use regex_automata::meta::{Config, Regex};
use regex_automata::nfa::thompson::{NFA, WhichCaptures};
use regex_syntax::hir::{Hir, HirKind};

use super::glob_core::remove_outer_wildcards;
use super::highlight::create_fragment;
use crate::model::pattern::{PatternBudget, PatternPermit};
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
    /// For each pattern, whether it has a literal line feed.
    has_line_feed: Vec<bool>,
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
    pub(super) fn new(highlight: &'a Highlight, permit: &PatternPermit) -> Result<Self> {
        let budget = PatternBudget::new(permit);
        let patterns = highlight.patterns.iter().map(|predicate| match predicate {
            Predicate::Regex(pattern) => budget.parse_regex(pattern),
            Predicate::Glob { pattern, case_insensitive } => {
                budget.parse_glob(pattern, *case_insensitive).map(remove_outer_wildcards)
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
        let has_line_feed = patterns.iter().map(has_literal_line_feed).collect();
        Ok(Self { highlight, patterns, has_line_feed, regex, state_count: OnceLock::new() })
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
        self.visit_matches(reader, text, |found| {
            // A pattern of bytes can match a part of a character.
            let (start, end) =
                (text.floor_char_boundary(found.start), text.ceil_char_boundary(found.end));
            if runs.last().is_none_or(|run| run.end_offset < start) {
                if runs.len() == run_count_max {
                    return Ok(false);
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
            Ok(true)
        })?;
        for LineRun { range, match_ranges, .. } in &mut runs {
            match_ranges.iter_mut().for_each(|m| *m = m.start.min(range.end)..m.end.min(range.end));
        }
        Ok(runs)
    }

    /// Passes the matches to `visit` in ascending order, until that returns false.
    fn visit_matches(
        &self,
        reader: &Reader,
        text: &str,
        mut visit: impl FnMut(Range<usize>) -> Result<bool>,
    ) -> Result<()> {
        // Assertions still see the text outside a range.
        let find_matches =
            |range: Range<usize>| self.regex.find_iter(Input::new(text).range(range));
        let lines = text.strip_suffix('\n').unwrap_or(text).split('\n').scan(0, |start, line| {
            let start = std::mem::replace(start, *start + line.len() + 1);
            Some(start..start + line.len())
        });
        let lines = lines.take_while(|_| reader.check_cancellation().is_ok());
        let line_matches = lines.flat_map(find_matches).map(|found| Some(found.range()));
        let (mut gap_start, mut has_line_match) = (0, false);
        for line_match in line_matches.chain([None]) {
            reader.check_cancellation()?;
            has_line_match |= line_match.is_some();
            let gap = gap_start..line_match.as_ref().map_or(text.len(), |found| found.start);
            let has_line_feed = |bytes| memchr::memchr(b'\n', bytes).is_some();
            let gaps = has_line_feed(&text.as_bytes()[gap.clone()]).then_some(gap);
            for found in gaps.into_iter().flat_map(find_matches) {
                reader.check_cancellation()?;
                // A class at an end of the pattern, such as `\s`, does not mean a further line.
                let bytes = &text.as_bytes()[found.range()];
                let includes_ends = !has_line_match || self.has_line_feed[found.pattern()];
                let bytes = if includes_ends { bytes } else { bytes.trim_ascii() };
                if has_line_feed(bytes) && !visit(found.range())? {
                    return Ok(());
                }
            }
            match line_match {
                Some(found) if visit(found.clone())? => gap_start = found.end,
                _ => break,
            }
        }
        Ok(())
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

fn has_literal_line_feed(syntax: &Hir) -> bool {
    match syntax.kind() {
        HirKind::Literal(literal) => literal.0.contains(&b'\n'),
        kind => kind.subs().iter().any(has_literal_line_feed),
    }
}
