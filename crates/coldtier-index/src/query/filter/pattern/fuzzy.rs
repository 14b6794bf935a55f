//! `Fuzzy` as an automaton, so that it shares the indexes and the matchers of a regular expression.
//! See `journal/grep-lines-and-fuzzy.md`.

use regex_automata::nfa::thompson::{BuildError, Builder, NFA, Transition};
use regex_automata::util::primitives::StateID;
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir};

use super::Expression;
use crate::model::FuzzyQuery;

/// Returns the expression that finds a substring within `distance` edits of the query's text.
pub(super) fn compile_fuzzy(query: &FuzzyQuery, distance: u8) -> Expression {
    let create_class = |character| {
        let mut class = ClassUnicode::new([ClassUnicodeRange::new(character, character)]);
        if !query.case_sensitive {
            class.case_fold_simple();
        }
        class
    };
    let classes = Vec::from_iter(query.text.chars().map(create_class));
    let nfa = build_levenshtein_nfa(&classes, distance.into());
    Expression::with_nfa(
        split_pieces(&classes, distance.into()),
        nfa.expect("it has no size limit"),
    )
}

/// Returns the alternation of `distance + 1` parts of the text. An edit changes at most one of them.
fn split_pieces(classes: &[ClassUnicode], distance: usize) -> Hir {
    let get_start = |index: usize| index * classes.len() / (distance + 1);
    let create_piece = |index| {
        let piece = classes[get_start(index)..get_start(index + 1)].iter().cloned();
        // A group keeps the parser from factoring out a common prefix, which would lose trigrams.
        let sub = Box::new(Hir::concat(piece.map(Class::Unicode).map(Hir::class).collect()));
        Hir::capture(regex_syntax::hir::Capture { index: 1, name: None, sub })
    };
    Hir::alternation((0..=distance).map(create_piece).collect())
}

/// Builds a state for each number of consumed characters and of remaining edits, from the end backwards.
fn build_levenshtein_nfa(
    classes: &[ClassUnicode],
    distance: usize,
) -> Result<NFA, Box<BuildError>> {
    let builder = &mut Builder::new();
    builder.start_pattern()?;
    // Element `n` is the state after the current character, with `n` remaining edits.
    let mut following = vec![builder.add_match()?; distance + 1];
    for class in classes.iter().rev() {
        let mut current: Vec<StateID> = Vec::new();
        for (edit_count, &next) in following.iter().enumerate() {
            let mut alternatives = Vec::new();
            for character in class.iter().flat_map(|range| range.start()..=range.end()) {
                let add_byte = |next, byte| add_byte_range(builder, byte, byte, next);
                alternatives.push(character.to_string().bytes().try_rfold(next, add_byte)?);
            }
            if let Some(fewer) = edit_count.checked_sub(1) {
                // A substitution or an insertion takes any character, and a deletion takes none.
                let after_character = builder.add_union(vec![following[fewer], current[fewer]])?;
                alternatives
                    .extend([add_any_character(builder, after_character)?, following[fewer]]);
            }
            current.push(builder.add_union(alternatives)?);
        }
        following = current;
    }
    let (start, unanchored) = (following[distance], builder.add_union(vec![following[distance]])?);
    builder.finish_pattern(start)?;
    let skipped_byte = add_byte_range(builder, 0, u8::MAX, unanchored)?;
    builder.patch(unanchored, skipped_byte)?;
    Ok(builder.build(start, unanchored)?)
}

fn add_byte_range(
    builder: &mut Builder,
    start: u8,
    end: u8,
    next: StateID,
) -> Result<StateID, Box<BuildError>> {
    Ok(builder.add_range(Transition { start, end, next })?)
}

/// Accepts the bytes of one character of valid UTF-8.
fn add_any_character(builder: &mut Builder, next: StateID) -> Result<StateID, Box<BuildError>> {
    let (mut transitions, mut next) = (vec![Transition { start: 0, end: 0x7f, next }], next);
    for (start, end) in [(0xc0, 0xdf), (0xe0, 0xef), (0xf0, 0xf7)] {
        next = add_byte_range(builder, 0x80, 0xbf, next)?;
        transitions.push(Transition { start, end, next });
    }
    Ok(builder.add_sparse(transitions)?)
}
