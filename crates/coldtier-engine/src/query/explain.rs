//! Shows the reads that a query needs on a node with an empty cache.

use std::sync::Arc;

use coldtier_index::model::{Query, QueryRequest, Ranking, RowQuery};
use coldtier_index::plan::{DataLocation, EmptyCache, Plan, Round};
use coldtier_index::query;
use coldtier_index::segment::{LiveSegment, RootLocation, Snapshot};
use coldtier_runtime::BlockingClass;

use super::QueryService;
use crate::head::StoredHead;
use crate::snapshot::executor::count_distinct_bytes;
use crate::{NamespaceName, Result};

impl QueryService {
    /// Implements [`crate::Engine::explain_query`].
    pub(crate) async fn explain_query(
        &self,
        name: &NamespaceName,
        request: QueryRequest,
    ) -> Result<(String, u64)> {
        self.run_on_current_head(name, |stored| self.explain_on_head(name, stored, request.clone()))
            .await
    }

    /// Runs `read` on the current head, and again on a newer one if it meets a collected object.
    /// Also returns the snapshot version of the head that it succeeded on.
    pub(super) async fn run_on_current_head<T, F: Future<Output = Result<T>>>(
        &self,
        name: &NamespaceName,
        read: impl Fn(Arc<StoredHead>) -> F,
    ) -> Result<(T, u64)> {
        let namespace = self.registry.open_namespace(name);
        let context = self.head_cache.create_query_context(name);
        loop {
            let stored = self.head_cache.get_current_head(name).await?;
            match read(stored.clone()).await {
                Err(error)
                    if self
                        .head_cache
                        .reload_if_collected(&namespace, &stored, &error, &context)
                        .await? => {}
                result => return Ok((result?, stored.head.log.snapshot_version)),
            }
        }
    }

    async fn explain_on_head(
        &self,
        name: &NamespaceName,
        stored: Arc<StoredHead>,
        request: QueryRequest,
    ) -> Result<String> {
        let contents = stored.head.get_contents(name)?;
        let mut lines = vec![
            format!(
                "snapshot_version {}: {} rows, {} segment objects, {} bytes in the tail",
                stored.head.log.snapshot_version,
                contents.count_rows(),
                contents.count_objects(),
                contents.count_tail_bytes(),
            ),
            format!("round 1: head, {} bytes", stored.encoded_length),
        ];
        let mut round_number = 1;
        if stored.head.log.get_deletion_object().is_some() {
            round_number += 1;
            lines.push(format!("round {round_number}: older deletions"));
        }
        let snapshot = contents.create_snapshot();
        let roots = list_root_reads(&snapshot, &request);
        if !roots.is_empty() {
            round_number += 1;
            lines.extend(describe_round(round_number, &roots));
        }
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            query::execute_query(&snapshot, &reader, &request).await
        });
        let context = self.head_cache.create_query_context(name);
        self.segment_reader
            .create_executor(name, &contents.segments, &context, Some(BlockingClass::Foreground))
            .drive_plan(plan, |round| {
                let round = subtract_round(round.clone(), &roots);
                round_number += usize::from(!round.is_empty());
                lines.extend(describe_round(round_number, &round));
            })
            .await?;
        Ok(lines.join("\n"))
    }
}

/// Returns the roots that are not in the head, and the vector directories that `request` reads with them.
fn list_root_reads(snapshot: &Snapshot, request: &QueryRequest) -> Round {
    let has_search = request.queries.iter().any(|query| {
        matches!(query, Query::Rows(RowQuery { ranking: Ranking::ApproximateNearest(_), .. }))
    });
    let list_reads = |LiveSegment { segment, .. }: &LiveSegment| {
        let DataLocation::Object(name) = *segment.get_location() else { return None };
        let RootLocation { root, directories } = segment.get_root_location()?;
        let directories = directories.iter().filter(|_| has_search);
        Some((name, directories.chain([root]).cloned().collect()))
    };
    snapshot.segments.iter().filter_map(list_reads).collect()
}

/// Returns the ranges of `round` that `earlier` has not read.
fn subtract_round(mut round: Round, earlier: &Round) -> Round {
    round.retain(|name, ranges| {
        ranges.retain(|range| earlier.get(name).is_none_or(|earlier| !earlier.contains(range)));
        !ranges.is_empty()
    });
    round
}

fn describe_round(round_number: usize, round: &Round) -> impl Iterator<Item = String> {
    round.iter().map(move |(name, ranges)| {
        let (range_count, byte_count) = (ranges.len(), count_distinct_bytes(ranges));
        format!("round {round_number}: segment {name}, {range_count} ranges, {byte_count} bytes")
    })
}
