//! Glob patterns, regular expressions and `Fuzzy`.

mod automaton;
mod expression;
mod fuzzy;
mod text_matcher;
mod trigrams;

use std::sync::Arc;

use regex_syntax::hir::{Dot, Hir, Look, Repetition};

pub(super) use self::expression::Expression;
use self::text_matcher::TextMatcher;
use super::bounds::{Check, IndexResult};
use super::values::ValueCondition;
use crate::format::KeyRange;
use crate::model::pattern::PatternBudget;
use crate::model::{FuzzyQuery, Result};
use crate::plan::Reader;
use crate::query::context::AttributeRef;
use crate::segment::Segment;

/// A set of strings, in a form for dictionaries and in one for pattern indexes.
pub(in crate::query) struct Pattern {
    pub(super) condition: ValueCondition,
    expression: Arc<Expression>,
}

pub(super) enum Matcher {
    /// The string ends with `suffix`, which does not overlap its first `prefix_length` bytes.
    Suffix {
        prefix_length: usize,
        suffix: String,
    },
    Regex(Arc<Expression>),
}

/// An optional [`Matcher`] with the state of one scan.
pub(super) struct KeyMatcher<'a> {
    matcher: Option<&'a Matcher>,
    reader: &'a Reader,
    text_matcher: Option<TextMatcher<'a>>,
}

impl<'a> KeyMatcher<'a> {
    /// Without `matcher`, every key matches.
    pub(super) fn new(matcher: Option<&'a Matcher>, reader: &'a Reader) -> Self {
        Self { matcher, reader, text_matcher: None }
    }

    /// Lets the next matcher of the same pattern continue with the states of this one.
    pub(super) fn retain_states(self) {
        self.text_matcher.into_iter().for_each(TextMatcher::retain_states);
    }

    #[inline]
    pub(super) fn matches_key(&mut self, key: &[u8]) -> Result<bool> {
        match self.matcher {
            None => Ok(true),
            Some(Matcher::Suffix { prefix_length, suffix }) => {
                Ok(key.len() >= prefix_length + suffix.len() && key.ends_with(suffix.as_bytes()))
            }
            Some(Matcher::Regex(expression)) => (self.text_matcher)
                .get_or_insert_with(|| TextMatcher::new(expression, self.reader))
                .matches_text(key),
        }
    }
}

impl Pattern {
    /// The literal prefix of the glob restricts the dictionary scan. A glob with one wildcard, such
    /// as `src/**` or `**/*.rs`, compiles no automaton.
    pub(super) fn from_glob(
        glob: &str,
        case_insensitive: bool,
        budget: &PatternBudget<'_>,
    ) -> Result<Self> {
        let is_special = |c: char| "*?[]{}\\".contains(c) || case_insensitive && c.is_alphabetic();
        let (prefix, remainder) = glob.split_at(glob.find(is_special).unwrap_or(glob.len()));
        let range = KeyRange::from_prefix(prefix.as_bytes());
        if let Some(suffix) = strip_wildcard(prefix, remainder)
            && !suffix.contains(is_special)
        {
            let matcher = Matcher::Suffix { prefix_length: prefix.len(), suffix: suffix.into() };
            let condition =
                ValueCondition::from_range(range, (!suffix.is_empty()).then_some(matcher));
            let expression = Arc::new(Expression::new(build_wildcard_syntax(prefix, suffix)));
            return Ok(Self { condition, expression });
        }
        Ok(Self::from_expression(
            range,
            Expression::new(budget.parse_glob(glob, case_insensitive)?),
        ))
    }

    pub(super) fn from_fuzzy(query: &FuzzyQuery, distance: u8) -> Self {
        Self::from_expression(KeyRange::default(), fuzzy::compile_fuzzy(query, distance))
    }

    pub(super) fn from_regex(pattern: &str, budget: &PatternBudget<'_>) -> Result<Self> {
        Ok(Self::from_expression(
            KeyRange::default(),
            Expression::new(budget.parse_regex(pattern)?),
        ))
    }

    /// Every match of `expression` must be in `range`.
    fn from_expression(range: KeyRange, expression: Expression) -> Self {
        let expression = Arc::new(expression);
        let matcher = Matcher::Regex(expression.clone());
        Self { condition: ValueCondition::from_range(range, Some(matcher)), expression }
    }

    /// Reports whether a pattern index can exclude rows.
    pub(super) fn has_trigrams(&self) -> bool {
        self.expression.has_trigrams()
    }

    /// Reads the trigrams, or the dictionary of a segment without them, in at most one round.
    pub(super) async fn read_index(
        &self,
        attribute: AttributeRef<'_>,
        reader: &Reader,
        segment: &Segment,
    ) -> Result<IndexResult> {
        let row_count = segment.get_row_count();
        if let Some(attribute_id) = attribute.get_id()
            && let Some(trigrams) = segment.open_trigram_field(reader, attribute_id)
        {
            segment.request_row_index(reader);
            let rows = self.expression.read_candidates(trigrams, row_count).await?;
            let check = Check::Pattern(attribute_id, self.expression.clone());
            return Ok(IndexResult::from_candidates(rows, check));
        }
        let field = attribute.open_value_field(segment, reader)?;
        self.condition
            .read_rows(field, attribute.value_type, row_count)
            .await
            .map(IndexResult::Exact)
    }
}

/// Returns the expression for `prefix`, any bytes and `suffix`, faster than parsing it.
fn build_wildcard_syntax(prefix: &str, suffix: &str) -> Hir {
    let sub = Box::new(Hir::dot(Dot::AnyByte));
    Hir::concat(vec![
        Hir::look(Look::Start),
        Hir::literal(prefix.as_bytes()),
        Hir::repetition(Repetition { min: 0, max: None, greedy: true, sub }),
        Hir::literal(suffix.as_bytes()),
        Hir::look(Look::End),
    ])
}

/// Removes from `remainder` a leading wildcard that matches every string. `*` also matches `/`.
fn strip_wildcard<'a>(prefix: &str, remainder: &'a str) -> Option<&'a str> {
    let starts_component = prefix.is_empty() || prefix.ends_with('/');
    (remainder.strip_prefix("**/*").filter(|_| starts_component))
        .or_else(|| remainder.strip_prefix("**").filter(|suffix| !suffix.starts_with('/')))
        .or_else(|| remainder.strip_prefix('*'))
}
