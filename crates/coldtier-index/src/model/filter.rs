use serde::{Deserialize, Serialize};

use super::{TextQuery, Value};

const TEXT_BYTES_PER_OPERATOR: usize = 128;

/// A two-valued condition on a document. `NotEq`, `NotIn` and the like are [`Filter::Not`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    /// Every filter matches; true when empty.
    And(Vec<Filter>),
    /// Some filter matches; false when empty.
    Or(Vec<Filter>),
    /// The filter does not match.
    Not(Box<Filter>),
    /// The value of an attribute, or of `id`, satisfies the predicate.
    Attribute(String, Predicate),
}

impl Filter {
    /// Counts this operator and the nested ones, for batches. A long text counts as several.
    pub(crate) fn count_operators(&self) -> usize {
        1 + match self {
            Self::And(filters) | Self::Or(filters) => {
                filters.iter().map(Self::count_operators).sum()
            }
            Self::Not(filter) => filter.count_operators(),
            Self::Attribute(_, predicate) => {
                let texts =
                    predicate.get_text_query().into_iter().flat_map(|q| q.input.get_texts());
                texts.map(String::len).sum::<usize>() / TEXT_BYTES_PER_OPERATOR
            }
        }
    }
}

/// A condition on one attribute. After binding, operands have the attribute's element type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Predicate {
    /// Compares a scalar. A missing value equals null and sorts lowest.
    Compare(Comparison, Value),
    /// Compares with the named attribute of the incoming document; only in write conditions.
    CompareWithNew(Comparison, String),
    /// The value, or some array element, is in the list. A null in it matches a missing value.
    /// `ContainsAny` is this predicate.
    In(Vec<Value>),
    /// Some array element satisfies the comparison. With `Eq`, this is `Contains`.
    AnyCompare(Comparison, Value),
    /// The string, or some array element, matches the pattern.
    Glob {
        /// The pattern, in `globset` syntax.
        pattern: String,
        /// Ignores letter case.
        case_insensitive: bool,
    },
    /// The string, or some array element, contains a match of the regular expression.
    Regex(String),
    /// The attribute has every token. An identifier also matches its parts, adjacent and in order.
    ContainsAllTokens(TextQuery),
    /// The attribute has some token.
    ContainsAnyToken(TextQuery),
    /// The words are adjacent and in order within one array element. The query has no prefix.
    ContainsTokenSequence(TextQuery),
    /// The string, or some array element, has a substring that is near the query's text.
    Fuzzy(FuzzyQuery),
}

/// The operand of [`Predicate::Fuzzy`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FuzzyQuery {
    /// The text to find.
    pub text: String,
    /// The greatest Levenshtein distance, in characters. `None` matches nothing.
    pub distance: Option<u8>,
    /// If false, letters are compared by their simple case folding.
    pub case_sensitive: bool,
}

impl Predicate {
    /// Returns the operand of a token filter.
    pub(crate) fn get_text_query(&self) -> Option<&TextQuery> {
        match self {
            Self::ContainsAllTokens(query)
            | Self::ContainsAnyToken(query)
            | Self::ContainsTokenSequence(query) => Some(query),
            _ => None,
        }
    }
}

/// A comparison operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are the usual operators")]
pub enum Comparison {
    Eq,
    Lt,
    Lte,
    Gt,
    Gte,
}
