use serde::{Deserialize, Serialize};

use super::{AggregateQuery, Filter, TextQuery, Value};

/// One or more queries on one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryRequest {
    /// The subqueries; a plain query has one.
    pub queries: Vec<Query>,
    /// Merges the subqueries' rows into one result.
    pub fusion: Option<RankFusion>,
}

/// Reciprocal rank fusion: a row scores the sum of `weight / (rank_constant + rank)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankFusion {
    /// Flattens the advantage of the first ranks.
    pub rank_constant: f64,
    /// One weight for each subquery.
    pub weights: Vec<f64>,
    /// The most rows to return; `None` is the largest limit of a subquery.
    pub limit: Option<usize>,
    /// The number of leading rows to skip.
    pub offset: usize,
}

impl RankFusion {
    /// Returns the offset plus the limit, for the subqueries `queries`.
    pub(crate) fn get_page_end(&self, queries: &[&RowQuery]) -> usize {
        let limit = self.limit.or_else(|| queries.iter().map(|query| query.limit).max());
        self.offset + limit.unwrap_or(1)
    }

    /// Returns what row `row_index` of a page with `weight` adds to its score.
    pub(crate) fn compute_score(&self, weight: f64, row_index: usize) -> f64 {
        weight / (self.rank_constant + (row_index + 1) as f64)
    }
}

/// A subquery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// Returns the best rows.
    Rows(RowQuery),
    /// Returns aggregates.
    Aggregate(AggregateQuery),
}

impl Query {
    /// Returns `None` for an aggregate.
    pub(crate) fn as_rows(&self) -> Option<&RowQuery> {
        match self {
            Self::Rows(query) => Some(query),
            Self::Aggregate(_) => None,
        }
    }
}

/// A query that ranks rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowQuery {
    /// The order of rows. Ties are ordered by ascending id.
    pub ranking: Ranking,
    /// Restricts the rows.
    pub filter: Option<Filter>,
    /// The most rows to return.
    pub limit: usize,
    /// The number of leading rows to skip.
    pub offset: usize,
    /// Caps the rows that share a key.
    pub limit_per_key: Option<LimitPerKey>,
    /// The stored attributes to return.
    pub projection: Projection,
    /// Labelled values to compute for each returned row.
    pub computed_attributes: Vec<(String, ComputedAttribute)>,
}

impl RowQuery {
    pub(crate) fn iter_computed_scores(&self) -> impl Iterator<Item = &Score> {
        self.computed_attributes.iter().filter_map(|(_, computed)| match computed {
            ComputedAttribute::Score(score) => Some(score),
            _ => None,
        })
    }
}

/// A cap on the rows with equal values of `attributes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LimitPerKey {
    /// The attributes that form the key.
    pub attributes: Vec<String>,
    /// The most rows for each key.
    pub limit: usize,
}

/// The stored attributes of a returned row. The id is always returned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Projection {
    /// Only these.
    Include(Vec<String>),
    /// All but these.
    Exclude(Vec<String>),
}

/// A value computed for a returned row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ComputedAttribute {
    /// The distance to a vector.
    VectorDistance(VectorQuery),
    /// A score.
    Score(Score),
    /// The matching fragments of a text.
    Highlight(super::Highlight),
}

/// A query vector for a vector column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorQuery {
    /// The column's name.
    pub attribute: String,
    /// The finite elements.
    pub vector: Vec<f32>,
    /// The depth of an approximate search.
    pub depth: SearchDepth,
}

impl VectorQuery {
    /// Creates a query of the default depth.
    pub fn new(attribute: String, vector: Vec<f32>) -> Self {
        Self { attribute, vector, depth: SearchDepth::DEFAULT }
    }
}

/// The factor, at least 1, by which an approximate search divides its tolerated number of missed
/// neighbors, and multiplies the bytes that it reads to find one.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct SearchDepth(pub f32);

impl SearchDepth {
    /// The depth for which the read budgets hold.
    pub const DEFAULT: Self = Self(1.0);
    /// Scans the code of every match, and scores every row whose estimate may be a neighbor's.
    pub const WHOLE_SCAN: Self = Self(f32::INFINITY);
}

/// The order of a query's rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ranking {
    /// Ascending distance, among candidates from the index.
    ApproximateNearest(VectorQuery),
    /// Ascending distance, among all matching rows.
    ExactNearest(VectorQuery),
    /// Attribute values. Null sorts lowest.
    Attributes(Vec<SortKey>),
    /// Descending score, without the rows that score 0.
    Score(Score),
}

/// One key of an ordering by attributes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    /// An attribute's name, or `id`.
    pub attribute: String,
    /// Reverses the order.
    pub descending: bool,
}

/// A score expression.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Score {
    /// The BM25 score of a full-text attribute.
    Bm25(String, TextQuery),
    /// The sum of the scores.
    Sum(Vec<Score>),
    /// The largest of the scores.
    Max(Vec<Score>),
    /// A score times a non-negative weight.
    Product(f64, Box<Score>),
    /// 1 if the filter matches, else 0.
    Filter(Filter),
    /// The value of a numeric or datetime attribute.
    Attribute(String),
    /// The absolute difference between a score and an origin.
    Distance(Box<Score>, Value),
    /// `x^e / (x^e + m^e)`.
    Saturate(Box<Score>, Curve),
    /// `m^e / (x^e + m^e)`.
    Decay(Box<Score>, Curve),
}

impl Score {
    /// Returns the scores that are direct operands.
    pub(crate) fn get_operands(&self) -> &[Self] {
        match self {
            Self::Sum(scores) | Self::Max(scores) => scores,
            Self::Product(_, score)
            | Self::Distance(score, _)
            | Self::Saturate(score, _)
            | Self::Decay(score, _) => std::slice::from_ref(score),
            Self::Bm25(..) | Self::Filter(_) | Self::Attribute(_) => &[],
        }
    }

    /// Counts this operator and the nested ones.
    pub(crate) fn count_operators(&self) -> usize {
        match self {
            Self::Filter(filter) => filter.count_operators(),
            _ => 1 + self.get_operands().iter().map(Self::count_operators).sum::<usize>(),
        }
    }
}

/// The parameters of [`Score::Saturate`] and [`Score::Decay`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Curve {
    /// `m`; a duration is in milliseconds.
    pub midpoint: f64,
    /// `e`.
    pub exponent: f64,
}

/// Values with their names or labels.
pub type NamedValues = Vec<(String, Value)>;

/// Returns the logical size of `values` and their names, plus a byte for each array element.
pub fn measure_named_values(values: &NamedValues) -> usize {
    let sizes = values.iter().map(|(name, value)| match value {
        Value::Array(elements) => name.len() + value.get_logical_size() + elements.len(),
        _ => name.len() + value.get_logical_size(),
    });
    sizes.sum()
}
