//! Bounds the memory, and so the compilation time, of glob patterns and regular expressions.
//!
//! A short pattern such as `\w{200}` compiles to megabytes, so a length limit is not enough.

use std::cell::Cell;

use regex_automata::nfa::thompson::{Compiler, Config};
use regex_automata::util::syntax;

use super::check_limit;
use crate::model::Result;
use crate::model::limits::{COMPILED_PATTERN_BYTES_MAX, PATTERN_BYTES_MAX};

/// The charge for any pattern, besides its automaton.
const BASE_BYTES: usize = 2 << 10;
/// A glob has no counted repetition, so its automaton is proportional to its length.
const AUTOMATON_BYTES_PER_GLOB_BYTE: usize = 64;

/// The compiled size of the patterns of one subquery or write filter.
#[derive(Default)]
pub(super) struct PatternBudget {
    used_bytes: Cell<usize>,
}

impl PatternBudget {
    pub(super) fn charge_glob(&self, pattern: &str) -> Result<()> {
        check_length(pattern)?;
        self.charge_bytes(pattern.len() * AUTOMATON_BYTES_PER_GLOB_BYTE)
    }

    /// Leaves a syntax error to the compilation of the filter.
    pub(super) fn charge_regex(&self, pattern: &str) -> Result<()> {
        check_length(pattern)?;
        let config = Config::new().utf8(false).nfa_size_limit(Some(COMPILED_PATTERN_BYTES_MAX));
        let syntax = syntax::Config::new().utf8(false);
        self.charge_bytes(match Compiler::new().configure(config).syntax(syntax).build(pattern) {
            Ok(automaton) => automaton.memory_usage(),
            Err(error) => error.size_limit().unwrap_or(0),
        })
    }

    fn charge_bytes(&self, automaton_bytes: usize) -> Result<()> {
        self.used_bytes.set(self.used_bytes.get() + BASE_BYTES + automaton_bytes);
        if self.used_bytes.get() > COMPILED_PATTERN_BYTES_MAX {
            reject!(
                "the compiled patterns exceed {COMPILED_PATTERN_BYTES_MAX} bytes; use fewer \
                 patterns, fewer repetitions, or ASCII classes such as (?-u:\\w)"
            );
        }
        Ok(())
    }
}

fn check_length(pattern: &str) -> Result<()> {
    check_limit("the pattern's size in bytes", pattern.len(), PATTERN_BYTES_MAX)
}
