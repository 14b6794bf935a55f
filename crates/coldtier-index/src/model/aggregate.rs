//! Aggregates, group keys and their expressions.

use serde::{Deserialize, Serialize};

use super::{Filter, ScalarType, Value};

/// A query that aggregates rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregateQuery {
    /// The aggregates, with their labels.
    pub aggregates: Vec<(String, Aggregate)>,
    /// Restricts the rows.
    pub filter: Option<Filter>,
    /// The group key; empty for one aggregate over all rows.
    pub group_by: Vec<GroupKey>,
    /// The most groups to return, in key order.
    pub limit: usize,
}

/// An aggregate function. It ignores the rows in which its expression is null.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Aggregate {
    /// The number of rows.
    Count,
    /// The sum of numbers.
    Sum(RowExpression),
    /// The mean of numbers, as a float.
    Average(RowExpression),
    /// The smallest value.
    Min(RowExpression),
    /// The largest value.
    Max(RowExpression),
    /// A quantile of numbers, from 0 to 1, with a relative error of at most 1%.
    Percentile(RowExpression, f64),
    /// The distinct values, in ascending order.
    Distinct(RowExpression),
    /// The number of distinct values.
    CountDistinct(RowExpression),
}

impl Aggregate {
    /// Returns `None` for `Count`.
    pub fn get_expression(&self) -> Option<&RowExpression> {
        match self {
            Self::Count => None,
            Self::Sum(expression)
            | Self::Average(expression)
            | Self::Min(expression)
            | Self::Max(expression)
            | Self::Percentile(expression, _)
            | Self::Distinct(expression)
            | Self::CountDistinct(expression) => Some(expression),
        }
    }

    /// Reports whether the function computes with the values, and does not only compare them.
    pub(crate) fn is_numeric(&self) -> bool {
        matches!(self, Self::Sum(_) | Self::Average(_) | Self::Percentile(..))
    }
}

/// One part of a group key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupKey {
    /// The name in the response.
    pub label: String,
    /// The value of a row.
    pub expression: RowExpression,
    /// Puts a row in one group for each distinct element of an array attribute.
    pub for_each_unique: bool,
}

/// A value of one row. It is null if an operand is null.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RowExpression {
    /// The value of an attribute, or the id.
    Attribute(String),
    /// A number. After binding, it has the type of the other operand.
    Literal(Value),
    /// The start of the UTC unit that contains a datetime.
    DateTrunc(DateUnit, Box<Self>),
    /// The number of the UTC unit within the next larger one. Days count from 1.
    DatePart(DateUnit, Box<Self>),
    /// An operation on two numbers or datetimes of one type.
    Binary(BinaryOperator, Box<[Self; 2]>),
    /// A conversion to `Int`, `Uint` or `Float`, which rounds halves away from zero.
    Cast(ScalarType, Box<Self>),
}

impl RowExpression {
    /// Returns the expressions that are direct operands.
    pub(crate) fn get_operands(&self) -> &[Self] {
        match self {
            Self::Attribute(_) | Self::Literal(_) => &[],
            Self::DateTrunc(_, operand) | Self::DatePart(_, operand) | Self::Cast(_, operand) => {
                std::slice::from_ref(operand)
            }
            Self::Binary(_, operands) => &operands[..],
        }
    }

    /// Counts this expression and the nested ones.
    pub fn count_operators(&self) -> usize {
        1 + self.get_operands().iter().map(Self::count_operators).sum::<usize>()
    }

    /// Returns the names of the attributes, with repetitions.
    pub fn list_attributes(&self) -> Vec<&str> {
        match self {
            Self::Attribute(name) => vec![name],
            _ => self.get_operands().iter().flat_map(Self::list_attributes).collect(),
        }
    }
}

impl From<&str> for RowExpression {
    fn from(attribute: &str) -> Self {
        Self::Attribute(attribute.into())
    }
}

/// A unit of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants are the usual units")]
pub enum DateUnit {
    Second,
    Minute,
    Hour,
    Day,
}

/// An operator of [`RowExpression::Binary`]. Integer division truncates toward zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are the usual operators")]
pub enum BinaryOperator {
    Add,
    Sub,
    Mul,
    Div,
    Least,
    Greatest,
}
