//! Limits on schemas, documents and queries. A request that exceeds one is invalid.

use super::{IndexError, Result};

/// Attributes in a schema, not counting the id.
pub const ATTRIBUTE_COUNT_MAX: usize = 1024;
/// Bytes in an attribute name or a label.
pub const NAME_BYTES_MAX: usize = 128;
/// Bytes in a string id.
pub const ID_BYTES_MAX: usize = 64;
/// Logical bytes in a document.
pub const DOCUMENT_BYTES_MAX: usize = 64 << 20;
/// Logical bytes in an attribute value.
pub const VALUE_BYTES_MAX: usize = 8 << 20;

/// Vector columns in a schema.
pub const VECTOR_COLUMN_COUNT_MAX: usize = 8;
/// Elements in a vector.
pub const DIMENSION_COUNT_MAX: usize = 10_752;
/// Magnitude of a vector element. The largest squared distance is then
/// `10,752 * (2e15)^2 = 4.3e34`, which is finite in single precision.
pub const VECTOR_ELEMENT_MAGNITUDE_MAX: f32 = 1e15;

/// Subqueries in a request.
pub const SUBQUERY_COUNT_MAX: usize = 16;
/// The sum of `limit` and `offset`, and the number of groups.
pub const RESULT_ROW_COUNT_MAX: usize = 10_000;
/// Logical bytes of the stored attributes in a response. The largest document fits.
pub const RESULT_BYTES_MAX: usize = DOCUMENT_BYTES_MAX;
/// Bytes of the names and the structure of those attributes. The longest array of a write fits.
pub const RESULT_OVERHEAD_BYTES_MAX: usize = 260 << 20;
/// Bytes that a subquery holds for its operands, in a small namespace.
pub const WORKING_BYTES_MAX: usize = 128 << 20;
/// Aggregates in a subquery.
pub const AGGREGATE_COUNT_MAX: usize = 8;
/// Operators and operands in the expression of an aggregate or a group key.
pub const ROW_EXPRESSION_OPERATOR_COUNT_MAX: usize = 32;
/// Distinct attributes in the aggregates and the group key of a subquery.
pub const AGGREGATED_ATTRIBUTE_COUNT_MAX: usize = 16;
/// Values of `Distinct` and `CountDistinct` in all groups of a subquery.
pub const DISTINCT_VALUE_COUNT_MAX: usize = 2_000_000;
/// Attributes in a sort key, a group key or the key of `limit.per`.
pub const KEY_ATTRIBUTE_COUNT_MAX: usize = 8;
/// Computed attributes in a subquery.
pub const COMPUTED_ATTRIBUTE_COUNT_MAX: usize = 32;
/// Characters in a full-text operand.
pub const TEXT_QUERY_LENGTH_MAX: usize = 8192;
/// Bytes in a glob pattern or a regular expression.
pub const PATTERN_BYTES_MAX: usize = 32 << 10;
/// Characters in the operand of `Fuzzy`.
pub const FUZZY_LENGTH_MAX: usize = 256;
/// Edits of `Fuzzy`.
pub const FUZZY_DISTANCE_MAX: u8 = 2;
/// Bytes of the compiled glob patterns and regular expressions of a subquery or a write filter.
pub const COMPILED_PATTERN_BYTES_MAX: usize = 10 << 20;
/// Fragments of one highlight of a row.
pub const FRAGMENT_COUNT_MAX: usize = 1024;
/// Full-text operands or patterns of one highlight.
pub const HIGHLIGHT_QUERY_COUNT_MAX: usize = 64;
/// Levels of nested filters and scores.
pub const EXPRESSION_DEPTH_MAX: usize = 32;
/// Filter and score operators in a subquery, or in a filter of a write.
pub const OPERATOR_COUNT_MAX: usize = 10_000;
/// Values in the list of `In` or `ContainsAny`.
pub const LIST_LENGTH_MAX: usize = 100_000;
/// Magnitude of a weight, a BM25 parameter or a curve exponent.
pub const SCORE_PARAMETER_MAX: f64 = 1e9;

/// The namespaces of one query, overlays included.
pub const QUERIED_NAMESPACE_COUNT_MAX: usize = 256;

/// The distinct values by which an overlay shadows its base.
pub const SHADOWED_VALUE_COUNT_MAX: usize = RESULT_ROW_COUNT_MAX;

/// The logical size of those values.
pub const SHADOWED_BYTES_MAX: usize = 1 << 20;

pub(super) fn check_limit(quantity: &str, actual: usize, maximum: usize) -> Result<()> {
    if actual > maximum {
        let message = format!("{quantity} is {actual}, expected at most {maximum}");
        return Err(IndexError::InvalidRequest(message));
    }
    Ok(())
}
