//! Checks untyped requests against a schema and coerces their values.

use super::{BoundWrite, Filter, QueryRequest, Result, Schema, WriteRequest};

/// Returns the schema after `request`, and the request's operations bound to it. `current` is
/// `None` when the namespace does not exist. Binding again to the returned schema gives the same
/// result.
pub fn bind_write(
    _current: Option<&Schema>,
    _request: &WriteRequest,
) -> Result<(Schema, BoundWrite)> {
    todo!()
}

/// Coerces the operands of `filter` to the types of their attributes.
pub fn bind_filter(_schema: &Schema, _filter: &Filter) -> Result<Filter> {
    todo!()
}

/// Checks `request` and coerces the operands of its filters and scores.
pub fn bind_query(_schema: &Schema, _request: &QueryRequest) -> Result<QueryRequest> {
    todo!()
}
