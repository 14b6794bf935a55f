//! A parsed regular expression. Each way to match it is compiled when a segment first needs it.

use std::sync::OnceLock;

use regex_automata::hybrid::dfa::DFA;
use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::{NFA, WhichCaptures};
use regex_syntax::hir::{Hir, HirKind};

use super::automaton::CodeAutomaton;
use super::trigrams::TrigramQuery;
use crate::model::{AttributeId, Result};
use crate::plan::Reader;
use crate::query::row_set::RowSet;
use crate::segment::{Field, Row};

/// The rows that are matched together, while they are in the CPU cache.
const CHUNK_ROW_COUNT: usize = 512;
const PREFETCH_DISTANCE: usize = 8;

pub(in crate::query) struct Expression {
    syntax: Hir,
    regex: OnceLock<Regex>,
    /// Matches a superset, without assertions.
    relaxed_regex: OnceLock<Regex>,
    dfa: OnceLock<Option<DFA>>,
    trigram_query: OnceLock<TrigramQuery>,
}

impl Expression {
    /// The binder has limited the compiled size of `syntax`.
    pub(super) fn new(syntax: Hir) -> Self {
        let (regex, relaxed_regex, dfa, trigram_query) = Default::default();
        Self { syntax, regex, relaxed_regex, dfa, trigram_query }
    }

    pub(super) fn matches_text(&self, text: &[u8]) -> bool {
        // No DFA evaluates a Unicode word boundary in such text, and the alternative is 50 times slower.
        if self.syntax.properties().look_set().contains_word_unicode() && !text.is_ascii() {
            let compile_relaxed = || compile_regex(&remove_assertions(&self.syntax));
            if !self.relaxed_regex.get_or_init(compile_relaxed).is_match(text) {
                return false;
            }
        }
        self.regex.get_or_init(|| compile_regex(&self.syntax)).is_match(text)
    }

    /// Reports whether [`Self::read_candidates`] can exclude rows.
    pub(in crate::query) fn has_trigrams(&self) -> bool {
        !self.get_trigram_query().is_trivial()
    }

    /// Returns a superset of the matching rows, in at most one round.
    pub(in crate::query) async fn read_candidates(
        &self,
        trigrams: Field<'_>,
        row_count: u32,
    ) -> Result<RowSet> {
        self.get_trigram_query().read_rows(trigrams, row_count).await
    }

    /// Returns the ordinals of those `rows` in which a string of the attribute matches. All rows
    /// must be from one section.
    pub(in crate::query) fn find_matches(
        &self,
        reader: &Reader,
        attribute_id: AttributeId,
        rows: &[(u32, &Row<'_>)],
    ) -> Result<Vec<u32>> {
        let Some(symbols) = rows.first().map(|(_, row)| row.get_symbols()) else {
            return Ok(Vec::new());
        };
        let dfa = self.dfa.get_or_init(|| self.compile_dfa());
        let mut automaton = dfa.as_ref().map(|dfa| CodeAutomaton::new(dfa, symbols));
        let (mut matches, mut strings, mut ordinals) = (Vec::new(), Vec::new(), Vec::new());
        let mut upcoming_rows = rows.iter().skip(PREFETCH_DISTANCE);
        for chunk in rows.chunks(CHUNK_ROW_COUNT) {
            for &(ordinal, row) in chunk {
                upcoming_rows.next().into_iter().for_each(|(_, row)| row.prefetch_attributes());
                row.collect_strings(attribute_id, &mut strings)?;
                ordinals.resize(strings.len(), ordinal);
            }
            let results = match &mut automaton {
                Some(automaton) => automaton.match_strings(&strings),
                None => vec![None; strings.len()],
            };
            for ((string, ordinal), result) in
                strings.drain(..).zip(ordinals.drain(..)).zip(results)
            {
                reader.check_cancellation()?;
                let match_decompressed =
                    || string.decompress(symbols).map(|text| self.matches_text(&text));
                if result.map_or_else(match_decompressed, Ok)? {
                    matches.push(ordinal);
                }
            }
        }
        Ok(matches)
    }

    fn get_trigram_query(&self) -> &TrigramQuery {
        self.trigram_query.get_or_init(|| TrigramQuery::new(&self.syntax))
    }

    fn compile_dfa(&self) -> Option<DFA> {
        let config = NFA::config().utf8(false).which_captures(WhichCaptures::None);
        let nfa = NFA::compiler().configure(config).build_from_hir(&self.syntax).ok()?;
        let config = DFA::config().unicode_word_boundary(true).minimum_cache_clear_count(Some(0));
        let capacity =
            config.get_cache_capacity() + config.get_minimum_cache_capacity(&nfa).ok()?;
        DFA::builder().configure(config.cache_capacity(capacity)).build_from_nfa(nfa).ok()
    }
}

fn compile_regex(syntax: &Hir) -> Regex {
    let config = Regex::config().which_captures(WhichCaptures::Implicit).utf8_empty(false);
    let regex = Regex::builder().configure(config.nfa_size_limit(None)).build_from_hir(syntax);
    regex.expect("a parsed pattern compiles without a size limit")
}

fn remove_assertions(syntax: &Hir) -> Hir {
    match syntax.kind() {
        HirKind::Look(_) => Hir::empty(),
        HirKind::Capture(capture) => remove_assertions(&capture.sub),
        HirKind::Repetition(outer) => Hir::repetition(outer.with(remove_assertions(&outer.sub))),
        HirKind::Concat(parts) => Hir::concat(parts.iter().map(remove_assertions).collect()),
        HirKind::Alternation(parts) => {
            Hir::alternation(parts.iter().map(remove_assertions).collect())
        }
        HirKind::Empty | HirKind::Literal(_) | HirKind::Class(_) => syntax.clone(),
    }
}
