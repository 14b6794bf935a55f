//! Bounds the memory and the compilation time of glob patterns and regular expressions.
//!
//! A short pattern such as `\w{200}` compiles to megabytes, so a length limit is not enough.

use std::cell::Cell;

use regex_automata::nfa::thompson::{Compiler, Config};
use regex_syntax::ast::parse::Parser;
use regex_syntax::hir::{Hir, HirKind};

use super::cost::estimate_parsing_cost;
use super::language::{STEP_COUNT_MAX, matches_every_line};
use super::permit::{PatternPermit, is_simple_glob};
use super::syntax::{create_pattern_error, parse_regex, parse_translated_glob, translate_glob};
use crate::model::limits::{
    COMPILED_PATTERN_BYTES_MAX, FUZZY_DISTANCE_MAX, FUZZY_LENGTH_MAX, PATTERN_BYTES_MAX,
    check_limit,
};
use crate::model::{FuzzyQuery, IndexError, Predicate, Result};

/// The charge for any pattern, besides its automaton.
const BASE_BYTES: usize = 2 << 10;
/// A glob has no counted repetition, so its automaton is proportional to its length.
const AUTOMATON_BYTES_PER_GLOB_BYTE: usize = 64;
/// `Fuzzy` has a state for each character and number of edits.
const AUTOMATON_BYTES_PER_FUZZY_STATE: usize = 384;
/// The estimated nanoseconds of parsing, during which a request cannot be cancelled.
const PARSING_COST_MAX: usize = 1_000_000_000;

/// The compiled size and the parsing time of the patterns of one subquery or write filter.
pub(crate) struct PatternBudget<'a> {
    permit: &'a PatternPermit,
    used_bytes: Cell<usize>,
    parsing_cost: Cell<usize>,
    remaining_steps: Cell<usize>,
}

impl<'a> PatternBudget<'a> {
    pub(crate) fn new(permit: &'a PatternPermit) -> Self {
        let (used_bytes, parsing_cost) = Default::default();
        Self { permit, used_bytes, parsing_cost, remaining_steps: STEP_COUNT_MAX.into() }
    }

    /// Checks the pattern of `predicate`, if it has one, and charges its parsing and its automaton.
    pub(crate) fn charge_predicate(&self, predicate: &Predicate) -> Result<()> {
        match predicate {
            Predicate::Glob { pattern, case_insensitive } => {
                self.translate_glob(pattern, *case_insensitive).map(drop)
            }
            Predicate::Regex(pattern) => self.charge_regex(pattern),
            Predicate::Fuzzy(query) => self.charge_fuzzy(query),
            _ => Ok(()),
        }
    }

    /// Parses the operand of `Regex`. Only [`Self::charge_predicate`] bounds its automaton.
    pub(crate) fn parse_regex(&self, pattern: &str) -> Result<Hir> {
        check_length(pattern)?;
        self.permit.require_pool_thread()?;
        self.charge_parsing(pattern)?;
        parse_regex(pattern)
    }

    /// Returns the expression that matches a whole string if `glob` does.
    pub(crate) fn parse_glob(&self, glob: &str, case_insensitive: bool) -> Result<Hir> {
        parse_translated_glob(glob, &self.translate_glob(glob, case_insensitive)?)
    }

    /// Reports whether `syntax` provably matches in every string without a line end. Its predicate
    /// must have been charged to a budget.
    pub(crate) fn matches_every_line(&self, syntax: &Hir) -> bool {
        let mut remaining_steps = self.remaining_steps.get();
        let is_universal = matches_every_line(syntax, &mut remaining_steps);
        self.remaining_steps.set(remaining_steps);
        is_universal
    }

    fn translate_glob(&self, pattern: &str, case_insensitive: bool) -> Result<String> {
        check_length(pattern)?;
        if case_insensitive || !is_simple_glob(pattern) {
            self.permit.require_pool_thread()?;
        }
        let (source, expanded_length) = translate_glob(pattern, case_insensitive)?;
        // Only a class is slow to parse.
        if pattern.contains('[') {
            self.charge_parsing(&source)?;
        }
        self.charge_bytes(expanded_length * AUTOMATON_BYTES_PER_GLOB_BYTE).map(|()| source)
    }

    fn charge_regex(&self, pattern: &str) -> Result<()> {
        let syntax = self.parse_regex(pattern)?;
        // The compiler merges equal alternatives, but visits each of them in every repetition.
        let expanded_bytes = count_expanded_bytes(&syntax).min(COMPILED_PATTERN_BYTES_MAX);
        if self.used_bytes.get() + expanded_bytes >= COMPILED_PATTERN_BYTES_MAX {
            return self.charge_bytes(expanded_bytes);
        }
        let config = Config::new().utf8(false).nfa_size_limit(Some(COMPILED_PATTERN_BYTES_MAX));
        self.charge_bytes(match Compiler::new().configure(config).build_from_hir(&syntax) {
            Ok(automaton) => automaton.memory_usage().max(expanded_bytes),
            Err(error) => error.size_limit().ok_or_else(|| create_pattern_error(pattern, error))?,
        })
    }

    fn charge_fuzzy(&self, query: &FuzzyQuery) -> Result<()> {
        let (length, distance) = (query.text.chars().count(), query.distance.unwrap_or(0));
        check_limit("the length of the operand of Fuzzy", length, FUZZY_LENGTH_MAX)?;
        check_limit("distance", distance.into(), FUZZY_DISTANCE_MAX.into())?;
        self.charge_bytes(length * usize::from(distance + 1) * AUTOMATON_BYTES_PER_FUZZY_STATE)
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.used_bytes.get()
    }

    fn charge_parsing(&self, pattern: &str) -> Result<()> {
        let tree = Parser::new().parse(pattern).map_err(|e| create_pattern_error(pattern, e))?;
        self.parsing_cost.set(self.parsing_cost.get() + estimate_parsing_cost(&tree));
        if self.parsing_cost.get() > PARSING_COST_MAX {
            return Err(IndexError::InvalidRequest(
                "the compiled patterns exceed the limit on the size of character classes; use \
                 fewer or narrower ones, above all without case: (?s:.) equals (?i)[\\s\\S]"
                    .into(),
            ));
        }
        Ok(())
    }

    fn charge_bytes(&self, automaton_bytes: usize) -> Result<()> {
        self.used_bytes.set(self.used_bytes.get() + BASE_BYTES + automaton_bytes);
        if self.used_bytes.get() > COMPILED_PATTERN_BYTES_MAX {
            return Err(IndexError::InvalidRequest(format!(
                "the compiled patterns exceed {COMPILED_PATTERN_BYTES_MAX} bytes; use fewer \
                 patterns, fewer repetitions, or ASCII classes such as (?-u:\\w)"
            )));
        }
        Ok(())
    }
}

/// Returns the length of the literals of `expression`, with each counted repetition written out.
fn count_expanded_bytes(expression: &Hir) -> usize {
    match expression.kind() {
        HirKind::Literal(literal) => literal.0.len(),
        HirKind::Repetition(repetition) => {
            let copy_count = repetition.max.unwrap_or(repetition.min).max(1);
            count_expanded_bytes(&repetition.sub).saturating_mul(copy_count as usize)
        }
        kind => kind.subs().iter().map(count_expanded_bytes).fold(0, usize::saturating_add),
    }
}

fn check_length(pattern: &str) -> Result<()> {
    check_limit("the pattern's size in bytes", pattern.len(), PATTERN_BYTES_MAX)
}
