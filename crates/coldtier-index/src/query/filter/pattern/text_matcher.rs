//! Matches a regular expression in steps between which the plan can be cancelled.
//!
//! A search of the library cannot be interrupted, and takes up to the length of the text times the
//! size of the automaton: hours for one value.

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::NFA;
use regex_automata::util::start;

use super::Expression;
use crate::model::Result;
use crate::model::pattern::StateSimulator;
use crate::plan::Reader;

/// The bytes between two checks for cancellation.
const CHUNK_LENGTH: usize = 128;

/// The state of the searches of one scan. It can take megabytes, so an [`Expression`] keeps only a small one.
pub(in crate::query) struct TextMatcher<'a> {
    expression: &'a Expression,
    reader: &'a Reader,
    cache: Option<Box<Cache>>,
    relaxed: Option<Box<Self>>,
}

impl<'a> TextMatcher<'a> {
    pub(super) fn new(expression: &'a Expression, reader: &'a Reader) -> Self {
        Self { expression, reader, cache: expression.take_cache(), relaxed: None }
    }

    /// Leaves the computed states to the next matcher of the expression.
    pub(super) fn retain_states(self) {
        self.cache.into_iter().for_each(|cache| self.expression.retain_cache(cache));
        self.relaxed.into_iter().for_each(|relaxed| relaxed.retain_states());
    }

    pub(super) fn matches_text(&mut self, text: &[u8]) -> Result<bool> {
        let Self { expression, reader, .. } = *self;
        if !expression.may_match(text) {
            return Ok(false);
        }
        if let Some(dfa) = expression.get_dfa()
            && let Some(is_match) = self.run_dfa(dfa, text)?
        {
            return Ok(is_match);
        }
        // No DFA evaluates a Unicode word boundary in non-ASCII text, and the NFA is 50 times slower.
        if let Some(relaxed) = expression.get_relaxed() {
            let relaxed = self.relaxed.get_or_insert_with(|| Box::new(Self::new(relaxed, reader)));
            if !relaxed.matches_text(text)? {
                return Ok(false);
            }
        }
        simulate_nfa(expression.get_nfa(), reader, text)
    }

    /// Returns `None` if the cache is full, or if `dfa` cannot evaluate a word boundary.
    fn run_dfa(&mut self, dfa: &DFA, text: &[u8]) -> Result<Option<bool>> {
        let cache = self.cache.get_or_insert_with(|| Box::new(dfa.create_cache()));
        let Ok(mut state) = dfa.start_state(cache, &start::Config::new()) else { return Ok(None) };
        for chunk in text.chunks(CHUNK_LENGTH) {
            self.reader.check_cancellation()?;
            for &byte in chunk {
                let Ok(next_state) = dfa.next_state(cache, state, byte) else {
                    self.cache = None;
                    return Ok(None);
                };
                state = next_state;
                if state.is_tagged() {
                    return Ok((!state.is_quit()).then_some(state.is_match()));
                }
            }
        }
        Ok(dfa.next_eoi_state(cache, state).ok().map(|state| state.is_match()))
    }
}

/// Advances the set of all active states by one byte at a time.
fn simulate_nfa(nfa: &NFA, reader: &Reader, text: &[u8]) -> Result<bool> {
    let mut simulator = StateSimulator::new(nfa);
    let (mut active, mut next) = (vec![nfa.start_unanchored()], Vec::new());
    for offset in 0..=text.len() {
        reader.check_cancellation()?;
        if simulator.advance_states((&mut active, &mut next), text, offset) {
            return Ok(true);
        }
        if next.is_empty() {
            break;
        }
        std::mem::swap(&mut active, &mut next);
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::Pattern;
    use crate::model::Value;
    use crate::model::pattern::{PatternBudget, PatternPermit};
    use crate::plan::{EmptyCache, Plan};

    #[test]
    fn rows_of_a_condition_share_the_states_of_its_automaton() {
        let permit = PatternPermit::assume_pool_thread();
        let pattern = Pattern::from_regex(r"(\w?){20}\d", &PatternBudget::new(&permit)).unwrap();
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            ["abc1", "a1", "abcdefghijkl1", "abc1"].map(|text| {
                assert_eq!(
                    pattern.condition.matches_value(&reader, &Value::String(text.into())),
                    Ok(true)
                );
                let cache = pattern.expression.take_cache().expect("the cache is retained");
                let byte_count = cache.memory_usage();
                pattern.expression.retain_cache(cache);
                byte_count
            })
        });
        let ([first, prefix, longer, repeated], _) = plan.run_synchronously(|_, _| unreachable!());
        assert!(
            first <= prefix && prefix < longer && longer == repeated,
            "{first} {prefix} {longer} {repeated}"
        );
    }
}
