//! A parsed regular expression. Each way to match it is compiled when a segment first needs it.

use std::sync::OnceLock;

use regex_automata::hybrid::dfa::DFA;
use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::{NFA, WhichCaptures};
use regex_syntax::hir::Hir;

use super::automaton::CodeAutomaton;
use super::trigrams::TrigramQuery;
use crate::model::{AttributeId, Result};
use crate::query::row_set::RowSet;
use crate::segment::{Field, Row};

pub(in crate::query) struct Expression {
    syntax: Hir,
    regex: OnceLock<Regex>,
    dfa: OnceLock<Option<DFA>>,
    trigram_query: OnceLock<TrigramQuery>,
}

impl Expression {
    /// The binder has limited the compiled size of `syntax`.
    pub(super) fn new(syntax: Hir) -> Self {
        let (regex, dfa, trigram_query) = Default::default();
        Self { syntax, regex, dfa, trigram_query }
    }

    pub(super) fn matches_text(&self, text: &[u8]) -> bool {
        let compile_regex = || {
            let config = (Regex::config().which_captures(WhichCaptures::Implicit))
                .utf8_empty(false)
                .nfa_size_limit(None);
            let regex = Regex::builder().configure(config).build_from_hir(&self.syntax);
            regex.expect("a parsed pattern compiles without a size limit")
        };
        self.regex.get_or_init(compile_regex).is_match(text)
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
        attribute_id: AttributeId,
        rows: &[(u32, &Row<'_>)],
    ) -> Result<Vec<u32>> {
        let Some(symbols) = rows.first().map(|(_, row)| row.get_symbols()) else {
            return Ok(Vec::new());
        };
        let (mut strings, mut ordinals) = (Vec::with_capacity(rows.len()), Vec::new());
        for &(ordinal, row) in rows {
            row.collect_strings(attribute_id, &mut strings)?;
            ordinals.resize(strings.len(), ordinal);
        }
        let results = match self.dfa.get_or_init(|| self.compile_dfa()) {
            Some(dfa) => CodeAutomaton::new(dfa, symbols).match_strings(&strings),
            None => vec![None; strings.len()],
        };
        let mut matches = Vec::new();
        for ((result, string), ordinal) in results.into_iter().zip(strings).zip(ordinals) {
            let match_decompressed =
                || string.decompress(symbols).map(|text| self.matches_text(&text));
            if result.map_or_else(match_decompressed, Ok)? {
                matches.push(ordinal);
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
