//! A parsed regular expression. Each way to match it is compiled when a segment first needs it.

use std::sync::OnceLock;

use parking_lot::Mutex;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{NFA, WhichCaptures};
use regex_automata::util::prefilter::Prefilter;
use regex_automata::{MatchKind, Span};
use regex_syntax::hir::{Hir, HirKind};

use super::automaton::CodeAutomaton;
use super::text_matcher::TextMatcher;
use super::trigrams::TrigramQuery;
use crate::model::{AttributeId, Result};
use crate::plan::Reader;
use crate::query::row_set::RowSet;
use crate::segment::{Field, Row};

/// The rows that are matched together, while they are in the CPU cache.
const CHUNK_ROW_COUNT: usize = 512;
const PREFETCH_DISTANCE: usize = 8;

/// A retained cache has at most this many bytes besides twice those of the NFA, which a budget has bounded.
const RETAINED_CACHE_BYTES_EXTRA: usize = 8 << 10;

pub(in crate::query) struct Expression {
    syntax: Hir,
    /// Finds a literal that every match contains.
    prefilter: OnceLock<Option<Prefilter>>,
    nfa: OnceLock<NFA>,
    /// Matches a superset, without assertions.
    relaxed: OnceLock<Box<Self>>,
    dfa: OnceLock<Option<DFA>>,
    trigram_query: OnceLock<TrigramQuery>,
    /// The states of `dfa` that the earlier rows of a write condition have computed.
    retained_cache: Mutex<Option<Box<Cache>>>,
}

impl Expression {
    /// The binder has limited the compiled size of `syntax`.
    pub(super) fn new(syntax: Hir) -> Self {
        let (prefilter, nfa, relaxed, dfa, trigram_query, retained_cache) = Default::default();
        Self { syntax, prefilter, nfa, relaxed, dfa, trigram_query, retained_cache }
    }

    /// Matches with `nfa`. Every text that it matches must also match `superset`, which selects candidates.
    pub(super) fn with_nfa(superset: Hir, nfa: NFA) -> Self {
        Self { nfa: nfa.into(), ..Self::new(superset) }
    }

    /// Returns false if `text` lacks the longest literal that the expression requires.
    pub(super) fn may_match(&self, text: &[u8]) -> bool {
        let prefilter = self.prefilter.get_or_init(|| {
            Prefilter::new(MatchKind::LeftmostFirst, &[find_required_literal(&self.syntax)?])
        });
        prefilter.as_ref().is_none_or(|p| p.find(text, Span::from(0..text.len())).is_some())
    }

    pub(super) fn get_nfa(&self) -> &NFA {
        self.nfa.get_or_init(|| {
            let config = NFA::config().utf8(false).which_captures(WhichCaptures::None);
            let nfa = NFA::compiler().configure(config).build_from_hir(&self.syntax);
            nfa.expect("a parsed pattern compiles without a size limit")
        })
    }

    pub(super) fn get_dfa(&self) -> Option<&DFA> {
        self.dfa.get_or_init(|| self.compile_dfa()).as_ref()
    }

    pub(super) fn take_cache(&self) -> Option<Box<Cache>> {
        self.retained_cache.lock().take()
    }

    /// Keeps `cache` for [`Self::take_cache`], unless it is large.
    pub(super) fn retain_cache(&self, cache: Box<Cache>) {
        if cache.memory_usage() <= RETAINED_CACHE_BYTES_EXTRA + 2 * self.get_nfa().memory_usage() {
            *self.retained_cache.lock() = Some(cache);
        }
    }

    /// Returns an expression for a superset of the matches, if this one has a Unicode word boundary.
    pub(super) fn get_relaxed(&self) -> Option<&Self> {
        let create_relaxed = || Box::new(Self::new(remove_assertions(&self.syntax)));
        let has_word_boundary = self.syntax.properties().look_set().contains_word_unicode();
        has_word_boundary.then(|| &**self.relaxed.get_or_init(create_relaxed))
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
        let mut automaton = self.get_dfa().map(|dfa| CodeAutomaton::new(dfa, symbols, reader));
        let mut matcher = TextMatcher::new(self, reader);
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
                    || matcher.matches_text(&string.decompress_string(symbols)?);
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
        let nfa = self.get_nfa().clone();
        let config = DFA::config().unicode_word_boundary(true).minimum_cache_clear_count(Some(0));
        let capacity =
            config.get_cache_capacity() + config.get_minimum_cache_capacity(&nfa).ok()?;
        DFA::builder().configure(config.cache_capacity(capacity)).build_from_nfa(nfa).ok()
    }
}

fn find_required_literal(syntax: &Hir) -> Option<&[u8]> {
    match syntax.kind() {
        HirKind::Literal(literal) => Some(&literal.0),
        HirKind::Capture(capture) => find_required_literal(&capture.sub),
        HirKind::Concat(parts) => {
            parts.iter().filter_map(find_required_literal).max_by_key(|l| l.len())
        }
        _ => None,
    }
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
