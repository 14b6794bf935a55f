//! The trigrams that every match of a regular expression contains (Cox, "Regular Expression
//! Matching with a Trigram Index", 2012). See `journal/pattern-search.md`.

use std::collections::BTreeSet;

use regex_syntax::hir::{Class, Hir, HirKind, Literal};

use crate::model::Result;
use crate::query::row_set::RowSet;
use crate::segment::{Field, Term, encode_trigram, normalize_character};

/// Each lookup costs a cold query a request, and further ones exclude few rows.
const CONJUNCTION_LENGTH_MAX: usize = 6;

/// Decoding more posting lists than this takes longer than a scan.
const KEY_COUNT_MAX: usize = 1024;

/// A larger character class ends a run of known bytes.
const CLASS_SIZE_MAX: usize = 4;

/// A trigram with more spellings than this, apart from case, is not looked up.
const SPELLING_COUNT_MAX: usize = 4;

/// Nested repetitions multiply the nodes and literal bytes of a pattern. Those beyond this many
/// count as unknown content.
const STEP_COUNT_MAX: usize = 1 << 16;

/// A necessary condition for a match.
pub(super) enum TrigramQuery {
    Key([u8; 4]),
    /// Without operands, it selects every row.
    And(Vec<Self>),
    Or(Vec<Self>),
}

impl TrigramQuery {
    pub(super) fn new(expression: &Hir) -> Self {
        Self::analyze_expression(expression, &mut 0)
    }

    fn analyze_expression(expression: &Hir, step_count: &mut usize) -> Self {
        let mut conjunction = Conjunction::default();
        conjunction.add_expression(expression, step_count);
        conjunction.into_query()
    }

    /// Reports whether the query selects every row.
    pub(super) fn is_trivial(&self) -> bool {
        matches!(self, Self::And(operands) if operands.is_empty())
    }

    /// Returns the selected rows in at most one round.
    pub(super) async fn read_rows(&self, trigrams: Field<'_>, row_count: u32) -> Result<RowSet> {
        let terms = trigrams.find_terms(&self.list_keys()).await?;
        let mut rows = RowSet::create_empty(row_count);
        self.insert_rows(&mut terms.into_iter(), &mut rows)?;
        Ok(rows)
    }

    fn list_keys(&self) -> Vec<[u8; 4]> {
        match self {
            Self::Key(key) => vec![*key],
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().flat_map(Self::list_keys).collect()
            }
        }
    }

    /// `terms` has an element for each key of [`Self::list_keys`].
    fn insert_rows(
        &self,
        terms: &mut impl Iterator<Item = Option<Term>>,
        rows: &mut RowSet,
    ) -> Result<()> {
        match self {
            Self::Key(_) => {
                terms.next().flatten().map_or(Ok(()), |term| rows.insert_postings(&term.postings))
            }
            Self::Or(operands) => operands.iter().try_for_each(|o| o.insert_rows(terms, rows)),
            Self::And(operands) => {
                let mut intersection = RowSet::create_full(rows.get_capacity());
                for operand in operands {
                    let mut operand_rows = RowSet::create_empty(rows.get_capacity());
                    operand.insert_rows(terms, &mut operand_rows)?;
                    intersection = intersection.into_intersection(&operand_rows);
                }
                *rows = intersection.into_union(rows);
                Ok(())
            }
        }
    }
}

/// Collects the conditions of a concatenation.
#[derive(Default)]
struct Conjunction {
    /// The possible bytes at each position since the last part of unknown content.
    run: Vec<BTreeSet<u8>>,
    /// The possible keys of each trigram, in the order of the pattern.
    trigrams: Vec<BTreeSet<[u8; 4]>>,
    alternations: Vec<TrigramQuery>,
}

impl Conjunction {
    fn add_expression(&mut self, expression: &Hir, step_count: &mut usize) {
        *step_count += match expression.kind() {
            HirKind::Literal(Literal(bytes)) => bytes.len(),
            _ => 1,
        };
        if *step_count > STEP_COUNT_MAX {
            return self.run.clear();
        }
        match expression.kind() {
            HirKind::Empty | HirKind::Look(_) => {}
            HirKind::Literal(Literal(bytes)) => match str::from_utf8(bytes) {
                Ok(text) => text.chars().for_each(|character| self.add_class([character])),
                Err(_) => self.run.clear(),
            },
            HirKind::Class(class) => {
                let class = match class {
                    Class::Unicode(class) => Some(class.clone()),
                    Class::Bytes(class) => class.to_unicode_class(),
                };
                let ranges = class.iter().flat_map(|class| class.iter());
                self.add_class(ranges.flat_map(|range| range.start()..=range.end()));
            }
            HirKind::Capture(capture) => self.add_expression(&capture.sub, step_count),
            HirKind::Concat(parts) => {
                parts.iter().for_each(|part| self.add_expression(part, step_count))
            }
            HirKind::Repetition(repetition) => {
                let added_count = repetition.min.min(3);
                (0..added_count).for_each(|_| self.add_expression(&repetition.sub, step_count));
                if repetition.max != Some(added_count) {
                    self.run.clear();
                }
            }
            HirKind::Alternation(branches) => {
                self.run.clear();
                let analyze = |branch| TrigramQuery::analyze_expression(branch, step_count);
                let operands = Vec::from_iter(branches.iter().map(analyze));
                if !operands.iter().any(TrigramQuery::is_trivial) {
                    self.alternations.push(TrigramQuery::Or(operands));
                }
            }
        }
    }

    /// Extends the run if `characters` are few and have one length, and otherwise ends it.
    fn add_class(&mut self, characters: impl IntoIterator<Item = char>) {
        let characters = characters.into_iter().take(CLASS_SIZE_MAX + 1).map(normalize_character);
        let encodings = Vec::from_iter(characters.map(String::from));
        if !(1..=CLASS_SIZE_MAX).contains(&encodings.len())
            || encodings.iter().any(|encoding| encoding.len() != encodings[0].len())
        {
            return self.run.clear();
        }
        for index in 0..encodings[0].len() {
            self.run.push(encodings.iter().map(|encoding| encoding.as_bytes()[index]).collect());
            if let [.., first, second, third] = &self.run[..] {
                let pairs = first.iter().flat_map(|&a| second.iter().map(move |&b| (a, b)));
                let trigrams = pairs.flat_map(|(a, b)| third.iter().map(move |&c| [a, b, c]));
                self.trigrams.push(trigrams.map(encode_trigram).collect());
            }
        }
    }

    /// Keeps evenly spaced trigrams, since the root has no frequencies by which to choose.
    fn into_query(self) -> TrigramQuery {
        let mut trigrams = self.trigrams;
        trigrams.retain(|keys| {
            let spellings = BTreeSet::from_iter(keys.iter().map(|key| &key[..3]));
            // Indentation puts these in most rows.
            let is_indentation = |spelling: &&[u8]| spelling.starts_with(b"  ");
            spellings.len() <= SPELLING_COUNT_MAX && !spellings.iter().any(is_indentation)
        });
        let length = trigrams.len().min(CONJUNCTION_LENGTH_MAX);
        let selected = (0..length).map(|step| {
            let keys = &trigrams[step * (trigrams.len() - 1) / (length - 1).max(1)];
            TrigramQuery::Or(keys.iter().copied().map(TrigramQuery::Key).collect())
        });
        let mut key_count = 0;
        let fits_limit = |operand: &TrigramQuery| {
            key_count += operand.list_keys().len();
            key_count <= KEY_COUNT_MAX
        };
        TrigramQuery::And(selected.chain(self.alternations).take_while(fits_limit).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_repetitions_collect_a_bounded_number_of_conditions() {
        for group in ["(?:abc|def)", "(?:abc)"] {
            let expression = regex_syntax::parse(&(group.to_owned() + &"{3}".repeat(11))).unwrap();
            let mut conjunction = Conjunction::default();
            conjunction.add_expression(&expression, &mut 0);
            let condition_count = conjunction.alternations.len() + conjunction.trigrams.len();
            assert!(
                (1..=STEP_COUNT_MAX).contains(&condition_count),
                "{condition_count} conditions"
            );
        }
    }
}
