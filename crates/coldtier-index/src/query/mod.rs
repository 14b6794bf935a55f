//! Query evaluation, as read plans over a [`Snapshot`].

use roaring::RoaringBitmap;

use crate::model::{Document, Filter, QueryRequest, QueryResponse, Result, Schema};
use crate::plan::Reader;
use crate::segment::Snapshot;

/// Binds `request` to the snapshot's schema and evaluates its subqueries in shared rounds.
pub async fn execute_query(
    _snapshot: &Snapshot,
    _reader: &Reader,
    _request: &QueryRequest,
) -> Result<QueryResponse> {
    todo!()
}

/// Returns, for each segment, the live ordinals that match the bound `filter`.
pub async fn find_matches(
    _snapshot: &Snapshot,
    _reader: &Reader,
    _filter: &Filter,
) -> Result<Vec<RoaringBitmap>> {
    todo!()
}

/// Reports whether `current` satisfies the bound write `condition`. `new` supplies the values of
/// `$ref_new`, which are null without it.
pub fn evaluate_condition(
    _schema: &Schema,
    _condition: &Filter,
    _current: &Document,
    _new: Option<&Document>,
) -> Result<bool> {
    todo!()
}
