//! Decides whether a query runs on several nodes, and prepares it for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_index::model::QueryRequest;
use coldtier_index::query::{BoundRequest, QueryResponse};
use coldtier_runtime::{BlockingClass, Instant};

use super::QueryService;
use super::cost::is_expensive;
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
        request: &Arc<QueryRequest>,
        (mode, deadline): (ReadMode, Instant),
        statistics: &mut ReadStatistics,
    ) -> Result<Option<QueryResponse>> {
        let Some(client) = self.segment_reader.get_unit_client() else { return Ok(None) };
        let segments = stored.head.get_segments();
        let has_workers = self.segment_reader.select_workers(segments).is_some();
        let mut head = ScatteredHead::new(name, stored, UnitRule::new(&self.config));
        head.has_workers = has_workers;
        let (request, part_bytes) = (request.clone(), self.config.scan_part_bytes);
        // Such a request compiles patterns, or converts long lists.
        let is_expensive = is_expensive(&request, 0);
        let prepare = move || -> Result<_> {
            let contents = head.stored.head.get_contents(&head.name)?;
            let bound = BoundRequest::bind(&contents.schema, &request, || Ok(()))?;
            head.part_counts = match is_divisible(&request) {
                true => count_scan_parts(contents, head.rule, bound.get_request(), part_bytes),
                false => BTreeMap::new(),
            };
            Ok((head, Arc::new(bound)))
        };
        let (head, request) = match is_expensive {
            true => self.runtime.run_blocking(BlockingClass::Foreground, prepare).await?,
            false => prepare()?,
        };
        if !has_workers && head.part_counts.is_empty() {
            return Ok(None);
        }
        client.scatter_query(head, request, mode, deadline, statistics).await.map(Some)
    }
}
