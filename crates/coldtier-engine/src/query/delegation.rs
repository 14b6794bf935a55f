//! Lets another node answer a whole query whose vector search would wait for this node's link.

use std::sync::Arc;

use coldtier_index::format::FormatVersion;
use coldtier_index::model::QueryRequest;
use coldtier_index::query::HiddenRows;
use coldtier_runtime::Instant;

use super::QueryService;
use crate::head::{Contents, StoredHead};
use crate::unit::UnitRule;
use crate::{ColdSearch, Delegation, NamespaceName, ReadStatistics, Result};

impl QueryService {
    /// Returns the search of `request` in the largest segment, if most of its codes are not cached.
    pub(super) fn find_cold_search(
        &self,
        name: &NamespaceName,
        contents: &Contents,
        request: &QueryRequest,
    ) -> Option<ColdSearch> {
        let segment = contents.segments.iter().max_by_key(|segment| segment.count_rows())?;
        let (codes, subquery_count) =
            UnitRule::new(&self.config).find_searched_codes(&contents.schema, segment, request)?;
        let (code_bytes, key) = (codes.end - codes.start, segment.get_object()?.get_key(name));
        let (_, object) = self.segment_reader.open_object(name, segment)?;
        (2 * object.count_missing_bytes(&[codes]) > code_bytes).then_some(ColdSearch {
            key,
            code_bytes,
            subquery_count,
        })
    }

    /// Returns `None` unless all members answer whole queries.
    pub(super) async fn delegate_query(
        &self,
        (name, stored): (&NamespaceName, &Arc<StoredHead>),
        (request, hidden_rows): (&Arc<QueryRequest>, &Option<HiddenRows>),
        search: ColdSearch,
        deadline: Instant,
        statistics: &mut ReadStatistics,
    ) -> Result<Option<Delegation>> {
        let client = self.segment_reader.get_unit_client();
        let Some(client) = client.filter(|_| self.format.get_write_version() >= FormatVersion::V5)
        else {
            return Ok(None);
        };
        let (head, mut request) = self.prepare_units(name, stored, request).await?;
        request.hidden_rows.clone_from(hidden_rows);
        Ok(Some(client.delegate_query(head, request, search, deadline, statistics).await))
    }
}
