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

type State = u16;

// Every transition of these states leads to the same state.
/// The target of a transition that has not been computed.
const UNKNOWN: State = 0;
const MATCH: State = 1;
const MISMATCH: State = 2;
/// An automaton is full, the DFA met a Unicode word boundary, the string is corrupt, or the plan
/// is cancelled.
const UNDECIDED: State = 3;

/// Limits the transition table to 2 MiB.
const STATE_COUNT_MAX: usize = 4096;

const LANE_COUNT: usize = 8;

/// The most steps before the lanes are tested for a final or unknown state.
const STEP_COUNT_MAX: usize = 64;

pub(super) struct CodeAutomaton<'a> {
    dfa: &'a DFA,
    reader: &'a Reader,
    cache: Cache,
    symbols: &'a SymbolTable,
    start: State,
    transitions: Vec<[State; 256]>,
    /// For each state after [`UNDECIDED`], its DFA state and whether it follows an escape code.
    sources: Vec<(LazyStateID, bool)>,
    states_by_source: FxHashMap<(LazyStateID, bool), State>,
}

/// A string that is being matched.
#[derive(Clone, Copy)]
struct Lane<'a> {
    string_index: usize,
    state: State,
    remaining_codes: &'a [u8],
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
            transitions: (UNKNOWN..=UNDECIDED).map(|state| [state; 256]).collect(),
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
        let mut lanes = Vec::with_capacity(LANE_COUNT);
        for (string_index, string) in strings.iter().enumerate() {
            if string.decompressed_length.is_none() {
                let codes = string.bytes.iter().flat_map(|&byte| [ESCAPE_CODE, byte]);
                let state = self.consume_codes(self.start, codes);
                results[string_index] = self.finish_string(state);
                continue;
            }
            lanes.push(Lane { string_index, state: self.start, remaining_codes: string.bytes });
            while let Some(all_lanes) = lanes.first_chunk_mut() {
                self.advance_lanes(all_lanes);
                let is_finished = |l: &Lane| l.remaining_codes.is_empty() || l.state <= UNDECIDED;
                if let Some(lane) = lanes.iter().position(is_finished).map(|i| lanes.swap_remove(i))
                {
                    results[lane.string_index] = self.finish_string(lane.state);
                }
            }
        }
        for lane in lanes {
            let state = self.consume_codes(lane.state, lane.remaining_codes.iter().copied());
            results[lane.string_index] = self.finish_string(state);
        }
        results
    }

    fn advance_lanes(&mut self, lanes: &mut [Lane<'_>; LANE_COUNT]) {
        let step_count = lanes.iter().fold(STEP_COUNT_MAX, |n, l| n.min(l.remaining_codes.len()));
        let inputs: [_; LANE_COUNT] =
            std::array::from_fn(|i| &lanes[i].remaining_codes[..step_count]);
        let mut states: [_; LANE_COUNT] = std::array::from_fn(|index| lanes[index].state);
        for step in 0..step_count {
            for (state, codes) in states.iter_mut().zip(&inputs) {
                *state = self.transitions[usize::from(*state)][usize::from(codes[step])];
            }
        }
        for ((lane, &state), codes) in lanes.iter_mut().zip(&states).zip(&inputs) {
            lane.state = match state {
                UNKNOWN => self.consume_codes(lane.state, codes.iter().copied()),
                state => state,
            };
            lane.remaining_codes = &lane.remaining_codes[step_count..];
        }
    }

    /// Returns the state after `codes`, and computes the transitions that are missing.
    #[inline(never)]
    fn consume_codes(&mut self, state: State, codes: impl Iterator<Item = u8>) -> State {
        codes.fold(state, |state, code| {
            let (row, column) = (usize::from(state), usize::from(code));
            if self.transitions[row][column] == UNKNOWN {
                self.transitions[row][column] =
                    self.compute_target(state, code).unwrap_or(UNDECIDED);
            }
            self.transitions[row][column]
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
            None if id.is_quit() || self.transitions.len() == STATE_COUNT_MAX => UNDECIDED,
            None => {
                let state = self.transitions.len() as State;
                self.transitions.push([UNKNOWN; 256]);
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
        self.sources[usize::from(state - UNDECIDED - 1)]
    }
}
