//! Decides whether a query runs on several nodes, and prepares it for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_index::model::QueryRequest;
use coldtier_index::query::{BoundRequest, HiddenRows, QueryResponse};
use coldtier_runtime::Instant;

use super::QueryService;
use super::cost::is_binding_expensive;
use super::parsing::{create_cancellation_check, run_parser};
use crate::head::{Contents, StoredHead};
use crate::unit::UnitRule;
use crate::unit::scan::{count_scan_parts, is_divisible};
use crate::{NamespaceName, ReadMode, ReadStatistics, Result, ScatteredHead};

impl QueryService {
    /// Reports whether [`Self::scatter_query`] may return a response.
    pub(super) fn may_scatter(&self, contents: &Contents, request: &QueryRequest) -> bool {
        let rule = UnitRule::new(&self.config);
        contents.segments.iter().any(|segment| rule.is_unit(segment))
            && (is_divisible(request)
                || self.segment_reader.select_workers(&contents.segments).is_some())
    }

    /// Runs `request` on workers. Returns `None` if it is a scan that one node does as well.
    pub(super) async fn scatter_query(
        &self,
        (name, stored): (&NamespaceName, &Arc<StoredHead>),
        (request, hidden_rows): (&Arc<QueryRequest>, &Option<HiddenRows>),
        (mode, deadline): (ReadMode, Instant),
        statistics: &mut ReadStatistics,
    ) -> Result<Option<QueryResponse>> {
        let Some(client) = self.segment_reader.get_unit_client() else { return Ok(None) };
        let (head, mut request) = self.prepare_units(name, stored, request).await?;
        if head.is_single_unit() {
            return Ok(None);
        }
        request.hidden_rows.clone_from(hidden_rows);
        client.scatter_query(head, Arc::new(request), mode, deadline, statistics).await.map(Some)
    }

    /// Binds `request` to `stored`, and decides how it divides the segments.
    pub(super) async fn prepare_units(
        &self,
        name: &NamespaceName,
        stored: &Arc<StoredHead>,
        request: &Arc<QueryRequest>,
    ) -> Result<(ScatteredHead, BoundRequest)> {
        let mut head = ScatteredHead::new(name, stored, UnitRule::new(&self.config));
        head.has_workers = self.segment_reader.select_workers(stored.head.get_segments()).is_some();
        let (request, part_bytes) = (request.clone(), self.config.scan_part_bytes);
        let is_expensive = is_binding_expensive(&request);
        let (name, stored, rule) = (name.clone(), stored.clone(), head.rule);
        let (_caller, check_cancellation) = create_cancellation_check();
        let prepare = move |permit: &_| -> Result<_> {
            let contents = stored.head.get_contents(&name)?;
            let bound =
                BoundRequest::bind(&contents.schema, &request, permit, &check_cancellation)?;
            let part_counts = match is_divisible(&request) {
                true => count_scan_parts(contents, rule, bound.get_request(), part_bytes, permit),
                false => BTreeMap::new(),
            };
            Ok((part_counts, bound))
        };
        let (part_counts, bound) = run_parser(&self.runtime, is_expensive, prepare).await?;
        head.part_counts = part_counts;
        Ok((head, bound))
    }
}
