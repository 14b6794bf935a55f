//! Matches a regular expression on compressed strings, without decompressing them.
//!
//! A transition of this automaton consumes one FSST code, and so stands for up to 8 transitions of
//! the byte DFA. Both automata are built as the input needs them. Several strings advance in
//! lockstep, because each step of one string waits for the load of the previous one.

use fsst::ESCAPE_CODE;
use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::util::start;
use rustc_hash::FxHashMap;

use crate::plan::Reader;
use crate::segment::{StoredString, SymbolTable};

/// The index of the state's first transition.
type State = u32;

const CODE_COUNT: State = 256;

// Every transition of these states leads to the same state.
/// The target of a transition that has not been computed.
const UNKNOWN: State = 0;
const MATCH: State = CODE_COUNT;
const MISMATCH: State = 2 * CODE_COUNT;
/// An automaton is full, the DFA met a Unicode word boundary, the string is corrupt, or the plan
/// is cancelled.
const UNDECIDED: State = 3 * CODE_COUNT;

/// Limits the transition table to 4 MiB.
const STATE_COUNT_MAX: usize = 4096;

const LANE_COUNT: usize = 8;

/// The most steps before the lanes are tested for a final or unknown state.
const STEP_COUNT_MAX: usize = 128;

pub(super) struct CodeAutomaton<'a> {
    dfa: &'a DFA,
    reader: &'a Reader,
    cache: Cache,
    symbols: &'a SymbolTable,
    start: State,
    transitions: Vec<State>,
    /// For each state after [`UNDECIDED`], its DFA state and whether it follows an escape code.
    sources: Vec<(LazyStateID, bool)>,
    states_by_source: FxHashMap<(LazyStateID, bool), State>,
}

impl<'a> CodeAutomaton<'a> {
    /// `dfa` must fail instead of clearing its cache, which would invalidate its states.
    pub(super) fn new(dfa: &'a DFA, symbols: &'a SymbolTable, reader: &'a Reader) -> Self {
        let mut automaton = Self {
            dfa,
            reader,
            cache: dfa.create_cache(),
            symbols,
            start: UNKNOWN,
            transitions: [UNKNOWN, MATCH, MISMATCH, UNDECIDED]
                .map(|state| [state; CODE_COUNT as usize])
                .concat(),
            sources: Vec::new(),
            states_by_source: FxHashMap::default(),
        };
        let start = dfa.start_state(&mut automaton.cache, &start::Config::new());
        automaton.start = start.map_or(UNDECIDED, |id| automaton.insert_state(id, false));
        automaton
    }

    /// Reports for each string whether it matches, or `None` if the automaton cannot decide.
    pub(super) fn match_strings(&mut self, strings: &[StoredString<'_>]) -> Vec<Option<bool>> {
        let mut results = vec![None; strings.len()];
        let mut order = Vec::with_capacity(strings.len());
        for (index, string) in strings.iter().enumerate() {
            if string.decompressed_length.is_some() {
                order.push((string.bytes.len() as u64) << u32::BITS | index as u64);
            } else {
                let codes = string.bytes.iter().flat_map(|&byte| [ESCAPE_CODE, byte]);
                let state = self.consume_codes(self.start, codes);
                results[index] = self.finish_string(state);
            }
        }
        // The strings of a group have similar lengths, so few of their codes remain after the shortest.
        order.sort_unstable();
        for group in order.rchunks(LANE_COUNT) {
            let indexes: [_; LANE_COUNT] =
                std::array::from_fn(|lane| group[lane.min(group.len() - 1)] as u32 as usize);
            let states = self.advance_lanes(indexes.map(|index| strings[index].bytes));
            for (index, state) in indexes.into_iter().zip(states) {
                results[index] = self.finish_string(state);
            }
        }
        results
    }

    /// Returns the state after each of `inputs`.
    fn advance_lanes(&mut self, inputs: [&[u8]; LANE_COUNT]) -> [State; LANE_COUNT] {
        let common_length = inputs.iter().fold(usize::MAX, |length, codes| length.min(codes.len()));
        let (mut states, mut start) = ([self.start; LANE_COUNT], 0);
        while start < common_length && states.iter().any(|&state| state > UNDECIDED) {
            let end = common_length.min(start + STEP_COUNT_MAX);
            let inputs = inputs.map(|codes| &codes[start..end]);
            let targets = self.follow_transitions(states, inputs);
            for ((state, target), codes) in states.iter_mut().zip(targets).zip(inputs) {
                *state = match target {
                    UNKNOWN => self.consume_codes(*state, codes.iter().copied()),
                    target => target,
                };
            }
            start = end;
        }
        for (state, codes) in states.iter_mut().zip(inputs) {
            if *state > UNDECIDED && start < codes.len() {
                *state = self.consume_codes(*state, codes[start..].iter().copied());
            }
        }
        states
    }

    /// Follows the known transitions for `inputs`, which have equal lengths.
    #[inline(never)]
    fn follow_transitions(
        &self,
        mut states: [State; LANE_COUNT],
        inputs: [&[u8]; LANE_COUNT],
    ) -> [State; LANE_COUNT] {
        let step_count = inputs[0].len();
        assert!(inputs.iter().all(|codes| codes.len() == step_count));
        for step in 0..step_count {
            for (state, codes) in states.iter_mut().zip(inputs) {
                // SAFETY: `step` is below the length of `codes`. Each state comes from
                // `insert_state` or is a constant, so the table has 256 transitions from it on.
                *state = unsafe {
                    let index = *state as usize + usize::from(*codes.get_unchecked(step));
                    *self.transitions.get_unchecked(index)
                };
            }
        }
        states
    }

    /// Returns the state after `codes`, and computes the transitions that are missing.
    #[inline(never)]
    fn consume_codes(&mut self, state: State, codes: impl Iterator<Item = u8>) -> State {
        codes.fold(state, |state, code| {
            let index = state as usize + usize::from(code);
            if self.transitions[index] == UNKNOWN {
                self.transitions[index] = self.compute_target(state, code).unwrap_or(UNDECIDED);
            }
            self.transitions[index]
        })
    }

    fn compute_target(&mut self, state: State, code: u8) -> Option<State> {
        self.reader.check_cancellation().ok()?;
        let (mut id, is_escaped) = self.get_source(state);
        let bytes = match code {
            _ if is_escaped => &[code][..],
            ESCAPE_CODE => return Some(self.insert_state(id, true)),
            _ => self.symbols.get_symbol(code)?,
        };
        for &byte in bytes {
            id = self.dfa.next_state(&mut self.cache, id, byte).ok()?;
            if id.is_tagged() {
                break;
            }
        }
        Some(self.insert_state(id, false))
    }

    fn insert_state(&mut self, id: LazyStateID, is_escaped: bool) -> State {
        match self.states_by_source.get(&(id, is_escaped)) {
            Some(&state) => state,
            None if id.is_match() => MATCH,
            None if id.is_dead() => MISMATCH,
            None if id.is_quit() || self.sources.len() == STATE_COUNT_MAX => UNDECIDED,
            None => {
                let state = self.transitions.len() as State;
                self.transitions.extend([UNKNOWN; CODE_COUNT as usize]);
                self.sources.push((id, is_escaped));
                self.states_by_source.insert((id, is_escaped), state);
                state
            }
        }
    }

    /// Returns the result for a string that ends in `state`.
    fn finish_string(&mut self, state: State) -> Option<bool> {
        if state <= UNDECIDED {
            return (state != UNDECIDED).then_some(state == MATCH);
        }
        let (id, false) = self.get_source(state) else { return None };
        self.dfa.next_eoi_state(&mut self.cache, id).ok().map(|id| id.is_match())
    }

    fn get_source(&self, state: State) -> (LazyStateID, bool) {
        self.sources[((state - UNDECIDED) / CODE_COUNT - 1) as usize]
    }
}
