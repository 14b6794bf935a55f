//! Simulates the automaton of a pattern, on one text or on all of them.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use regex_automata::nfa::thompson::{NFA, State, WhichCaptures};
use regex_automata::util::primitives::StateID;
use regex_syntax::hir::{Class, Hir, HirKind};

/// Bounds [`matches_every_line`] to about 0.2 s for all patterns of a filter.
pub(super) const STEP_COUNT_MAX: usize = 20_000_000;

/// A character for each combination of the ASCII and the Unicode meaning of a word character.
const BOUNDARY_CHARACTERS: [char; 3] = ['a', 'é', ' '];

/// Advances sets of states by one byte at a time.
pub(crate) struct StateSimulator<'a> {
    nfa: &'a NFA,
    /// For each state, the last call that has visited it.
    visit_numbers: Vec<usize>,
    call_count: usize,
    step_count: usize,
}

impl<'a> StateSimulator<'a> {
    pub(crate) fn new(nfa: &'a NFA) -> Self {
        Self { nfa, visit_numbers: vec![0; nfa.states().len()], call_count: 0, step_count: 0 }
    }

    /// Reports whether one of the `active` states has a match that ends at `offset`. Otherwise it
    /// empties them, and adds to `next` their successors for the byte of `text` at that offset.
    #[inline]
    pub(crate) fn advance_states(
        &mut self,
        (active, next): (&mut Vec<StateID>, &mut Vec<StateID>),
        text: &[u8],
        offset: usize,
    ) -> bool {
        self.call_count += 1;
        while let Some(id) = active.pop() {
            self.step_count += 1;
            if std::mem::replace(&mut self.visit_numbers[id], self.call_count) == self.call_count {
                continue;
            }
            match self.nfa.state(id) {
                State::Match { .. } => return true,
                State::ByteRange { trans } => {
                    next.extend(trans.matches(text, offset).then_some(trans.next));
                }
                State::Sparse(transitions) => next.extend(transitions.matches(text, offset)),
                State::Dense(transitions) => next.extend(transitions.matches(text, offset)),
                State::Look { look, next } => {
                    let is_match = self.nfa.look_matcher().matches(*look, text, offset);
                    active.extend(is_match.then_some(next));
                }
                State::Union { alternates } => active.extend(alternates),
                State::BinaryUnion { alt1, alt2 } => active.extend([alt1, alt2]),
                State::Capture { next, .. } => active.push(*next),
                State::Fail => {}
            }
        }
        false
    }

    /// Returns the states after `character`, or the end of the text, follows the `previous` one. It is
    /// `None` if the text then has a match.
    fn read_character(
        &mut self,
        states: &[StateID],
        previous: Option<char>,
        character: Option<char>,
    ) -> Option<Vec<StateID>> {
        let text = String::from_iter(previous.into_iter().chain(character));
        let (start, mut active) = (previous.map_or(0, char::len_utf8), states.to_vec());
        for offset in start..text.len().max(start + 1) {
            let mut next = Vec::new();
            if self.advance_states((&mut active, &mut next), text.as_bytes(), offset) {
                return None;
            }
            active = next;
        }
        active.sort_unstable();
        active.dedup();
        Some(active)
    }
}

/// Reports whether `syntax` matches in every string without a line end. It is false if the search for
/// another string uses up `remaining_steps`.
///
/// This is the subset construction with antichains (De Wulf et al., 2006): a set of states accepts
/// whatever a subset does, so only minimal sets can lead to a string without a match.
pub(super) fn matches_every_line(syntax: &Hir, remaining_steps: &mut usize) -> bool {
    if syntax.properties().minimum_len().is_some_and(|length| length > 0) {
        return false;
    }
    let config = NFA::config().utf8(false).which_captures(WhichCaptures::None);
    let Ok(nfa) = NFA::compiler().configure(config).build_from_hir(syntax) else { return false };
    let mut simulator = StateSimulator::new(&nfa);
    let is_universal = explore_states(&mut simulator, &list_alphabet(syntax), *remaining_steps);
    *remaining_steps = remaining_steps.saturating_sub(simulator.step_count);
    is_universal
}

fn explore_states(
    simulator: &mut StateSimulator<'_>,
    alphabet: &BTreeSet<char>,
    step_count_max: usize,
) -> bool {
    let start = vec![simulator.nfa.start_unanchored()];
    let mut pending = BinaryHeap::from([Reverse((start.len(), None, start))]);
    let mut explored: Vec<(Option<char>, Vec<StateID>)> = Vec::new();
    while let Some(Reverse((_, previous, states))) = pending.pop() {
        let is_covered = explored.iter().any(|(other_previous, subset)| {
            simulator.step_count += 1 + subset.len();
            *other_previous == previous && subset.iter().all(|id| states.binary_search(id).is_ok())
        });
        if simulator.step_count > step_count_max {
            return false;
        }
        if is_covered {
            continue;
        }
        if simulator.read_character(&states, previous, None).is_some() {
            return false;
        }
        let mut successors = BTreeSet::new();
        for &character in alphabet {
            if simulator.step_count > step_count_max {
                return false;
            }
            let next = simulator.read_character(&states, previous, Some(character));
            let previous = Some(classify_character(character));
            successors.extend(next.map(|next| (next.len(), previous, next)));
        }
        pending.extend(successors.into_iter().map(Reverse));
        explored.push((previous, states));
    }
    true
}

/// Returns the one of [`BOUNDARY_CHARACTERS`] that no assertion distinguishes from `character`.
fn classify_character(character: char) -> char {
    let [ascii_word, other_word, separator] = BOUNDARY_CHARACTERS;
    match regex_syntax::is_word_character(character) {
        true if character.is_ascii() => ascii_word,
        true => other_word,
        false => separator,
    }
}

/// Returns a character from each interval in which the classes and literals of `syntax` are constant.
fn list_alphabet(syntax: &Hir) -> BTreeSet<char> {
    // These start the intervals after the line ends and the surrogates, and each length in UTF-8.
    let starts = ['\0', '\x0b', '\x0e', '\u{80}', '\u{800}', '\u{e000}', '\u{10000}'];
    let mut alphabet = BTreeSet::from_iter(starts.into_iter().chain(BOUNDARY_CHARACTERS));
    let mut add_range = |first: u32, last: u32| {
        alphabet.extend([first, last + 1].into_iter().filter_map(char::from_u32));
    };
    let mut pending = vec![syntax];
    while let Some(syntax) = pending.pop() {
        match syntax.kind() {
            HirKind::Literal(literal) => String::from_utf8_lossy(&literal.0)
                .chars()
                .for_each(|character| add_range(character.into(), character.into())),
            HirKind::Class(Class::Unicode(class)) => {
                class.iter().for_each(|range| add_range(range.start().into(), range.end().into()));
            }
            HirKind::Class(Class::Bytes(class)) => {
                class.iter().for_each(|range| add_range(range.start().into(), range.end().into()));
            }
            kind => pending.extend(kind.subs()),
        }
    }
    alphabet.retain(|character| !matches!(character, '\n' | '\r'));
    alphabet
}
