//! The `Highlight` expression and its result.

use serde::{Deserialize, Serialize};

use super::{Filter, Predicate, Ranking, RowQuery, Score, TextQuery};

/// Stands for the highlighted attribute in `rank_fragments_by`.
const FRAGMENT_ATTRIBUTE: &str = "$fragment";

/// Selects the fragments of an attribute that contain tokens of `queries`, or matches of `patterns`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Highlight {
    /// The attribute's name.
    pub attribute: String,
    /// The text to find. If it is empty, the query's ranking supplies it.
    pub queries: Vec<TextQuery>,
    /// The `Regex` and `Glob` predicates to find in lines, instead of any text.
    pub patterns: Vec<Predicate>,
    /// Where a fragment ends.
    pub boundary: FragmentBoundary,
    /// The most fragments for each row.
    pub fragment_limit: usize,
    /// The unit of the returned ranges; `None` omits them.
    pub offset_unit: Option<OffsetUnit>,
}

impl Highlight {
    /// Returns the text to find in a query with `ranking`.
    pub(crate) fn list_queries<'a>(&'a self, ranking: &'a Ranking) -> Vec<&'a TextQuery> {
        match ranking {
            _ if !self.patterns.is_empty() => Vec::new(),
            Ranking::Score(score) if self.queries.is_empty() => {
                list_text_queries(score, &self.attribute)
            }
            _ => self.queries.iter().collect(),
        }
    }

    /// Returns the patterns to find. Those of `query` apply to lines, unless this names its own operands.
    pub(crate) fn list_patterns(&self, query: &RowQuery) -> Vec<Predicate> {
        let mut patterns = self.patterns.clone();
        if self.boundary == FragmentBoundary::Line && patterns.is_empty() && self.queries.is_empty()
        {
            query
                .filter
                .iter()
                .for_each(|f| collect_patterns(f, &self.attribute, false, &mut patterns));
            if let Ranking::Score(score) = &query.ranking {
                patterns.extend(list_score_patterns(score, &self.attribute));
            }
        }
        patterns
    }
}

/// Returns the patterns of `score` that apply to a highlight of `attribute`.
pub fn list_score_patterns(score: &Score, attribute: &str) -> Vec<Predicate> {
    let mut patterns =
        Vec::from_iter(score.get_operands().iter().flat_map(|s| list_score_patterns(s, attribute)));
    if let Score::Filter(filter) = score {
        collect_patterns(filter, attribute, false, &mut patterns);
    }
    patterns
}

fn collect_patterns(
    filter: &Filter,
    attribute: &str,
    is_negated: bool,
    patterns: &mut Vec<Predicate>,
) {
    match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            filters.iter().for_each(|f| collect_patterns(f, attribute, is_negated, patterns));
        }
        Filter::Not(filter) => collect_patterns(filter, attribute, !is_negated, patterns),
        Filter::Attribute(name, pattern @ (Predicate::Regex(_) | Predicate::Glob { .. }))
            if !is_negated && (name == attribute || name == FRAGMENT_ATTRIBUTE) =>
        {
            patterns.push(pattern.clone());
        }
        Filter::Attribute(..) => {}
    }
}

/// Returns the BM25 operands of `score` that apply to a highlight of `attribute`.
pub fn list_text_queries<'a>(score: &'a Score, attribute: &str) -> Vec<&'a TextQuery> {
    match score {
        Score::Bm25(name, query) if name == attribute || name == FRAGMENT_ATTRIBUTE => vec![query],
        _ => score.get_operands().iter().flat_map(|s| list_text_queries(s, attribute)).collect(),
    }
}

/// A way of splitting text into fragments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FragmentBoundary {
    /// The whole string is one fragment.
    None,
    /// Unicode word boundaries.
    Word,
    /// Unicode sentence boundaries, which include line ends.
    Sentence,
    /// Empty lines.
    Paragraph,
    /// LF and CRLF.
    Line,
}

/// The unit of an offset in a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OffsetUnit {
    /// Bytes.
    #[serde(rename = "utf-8")]
    Utf8,
    /// UTF-16 code units.
    #[serde(rename = "utf-16")]
    Utf16,
    /// Unicode scalar values.
    #[serde(rename = "codepoints")]
    Codepoints,
}

/// A part of an attribute's text. Ranges are half-open, and count from the start of the string.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Fragment {
    /// The text.
    pub text: String,
    /// The position of `text`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fragment_range: Option<[usize; 2]>,
    /// The positions of the matching tokens.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub match_ranges: Option<Vec<[usize; 2]>>,
    /// The string's index, in an array attribute.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub array_index: Option<usize>,
    /// The number of the first line in its string, from 1, if the fragments are lines.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line_number: Option<usize>,
}

impl Fragment {
    /// Returns the bytes that count against the size limit of a response.
    pub fn get_logical_size(&self) -> usize {
        let range_count = self.match_ranges.as_ref().map_or(0, Vec::len);
        size_of::<Self>() + self.text.len() + range_count * size_of::<[usize; 2]>()
    }
}
