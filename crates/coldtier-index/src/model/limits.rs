//! Limits on schemas, documents and queries. A request that exceeds one is invalid.

/// Attributes in a schema, not counting the id.
pub const MAX_ATTRIBUTE_COUNT: usize = 1024;
/// Bytes in an attribute name or a label.
pub const MAX_NAME_BYTES: usize = 128;
/// Bytes in a string id.
pub const MAX_ID_BYTES: usize = 64;
/// Logical bytes in a document.
pub const MAX_DOCUMENT_BYTES: usize = 64 << 20;
/// Logical bytes in an attribute value.
pub const MAX_VALUE_BYTES: usize = 8 << 20;
/// Bytes in a string or array element of a filterable attribute, which becomes an index term.
pub const MAX_FILTERABLE_VALUE_BYTES: usize = 4 << 10;

/// Vector columns in a schema.
pub const MAX_VECTOR_COLUMN_COUNT: usize = 8;
/// Elements in a vector.
pub const MAX_DIMENSION_COUNT: usize = 10_752;
/// Magnitude of a vector element. The largest squared distance is then
/// `10,752 * (2e15)^2 = 4.3e34`, which is finite in single precision.
pub const MAX_VECTOR_ELEMENT_MAGNITUDE: f32 = 1e15;

/// Subqueries in a request.
pub const MAX_SUBQUERY_COUNT: usize = 16;
/// The sum of `limit` and `offset`, and the number of groups.
pub const MAX_RESULT_ROW_COUNT: usize = 10_000;
/// Logical bytes of the stored attributes in a response. The largest document fits.
pub const MAX_RESULT_BYTES: usize = MAX_DOCUMENT_BYTES;
/// Aggregates in a subquery.
pub const MAX_AGGREGATE_COUNT: usize = 8;
/// Attributes in a sort key, a group key or the key of `limit.per`.
pub const MAX_KEY_ATTRIBUTE_COUNT: usize = 8;
/// Computed attributes in a subquery.
pub const MAX_COMPUTED_ATTRIBUTE_COUNT: usize = 32;
/// Characters in a full-text operand.
pub const MAX_TEXT_QUERY_LENGTH: usize = 8192;
/// Bytes in a glob pattern or a regular expression.
pub const MAX_PATTERN_BYTES: usize = 4 << 10;
/// Bytes of the compiled glob patterns and regular expressions of a subquery or a write filter.
pub const MAX_COMPILED_PATTERN_BYTES: usize = 2 << 20;
/// Fragments of one highlight of a row.
pub const MAX_FRAGMENT_COUNT: usize = 1024;
/// Full-text operands of one highlight.
pub const MAX_HIGHLIGHT_QUERY_COUNT: usize = 64;
/// Levels of nested filters and scores.
pub const MAX_EXPRESSION_DEPTH: usize = 32;
/// Filter and score operators in a subquery, or in a filter of a write.
pub const MAX_OPERATOR_COUNT: usize = 10_000;
/// Values in the list of `In` or `ContainsAny`.
pub const MAX_LIST_LENGTH: usize = 100_000;
/// Magnitude of a weight, a BM25 parameter or a curve exponent.
pub const MAX_SCORE_PARAMETER: f64 = 1e9;
