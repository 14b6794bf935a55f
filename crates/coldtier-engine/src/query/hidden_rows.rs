//! Removes the rows that a token or an overlay hides from a snapshot, before a query's plan starts.
//!
//! The plan takes them for deleted, and never sees the filter that has selected them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::model::bind::bind_filter;
use coldtier_index::model::{Filter, Schema};
use coldtier_index::plan::Reader;
use coldtier_index::query::{HiddenRows, find_matches};
use coldtier_index::segment::{LiveSegment, SegmentId, Snapshot};
use coldtier_runtime::{ExpiringMap, Runtime};
use roaring::RoaringBitmap;
use twox_hash::XxHash3_128;

use super::cost::is_filter_expensive;
use super::parsing::run_parser;
use crate::Result;
use crate::snapshot::executor::Executor;

const MATCH_LIFETIME: Duration = Duration::from_secs(300);
const MATCH_CAPACITY_BYTES: u64 = 16 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 2 << 10;

/// The rows of each segment that match one filter. They include deleted rows, so no write changes them.
type SegmentMatches = BTreeMap<SegmentId, Arc<RoaringBitmap>>;

/// Binds the `filter` of the rows that a query of a namespace with `schema` must not see.
pub(super) async fn bind_hidden_rows(
    runtime: &Runtime,
    schema: &Arc<Schema>,
    filter: Filter,
) -> Result<HiddenRows> {
    let (schema, is_expensive) = (schema.clone(), is_filter_expensive(&filter, 0));
    let bind = move |permit: &_| {
        let filter = bind_filter(&schema, &filter, permit)?;
        let encoded = postcard::to_stdvec(&(&schema, &filter)).expect("a Vec accepts any filter");
        Ok(HiddenRows { digest: XxHash3_128::oneshot(&encoded), filter })
    };
    run_parser(runtime, is_expensive, bind).await
}

/// The matches of recent filters, by their digest and the first segment of a unit.
pub(super) struct HiddenRowCache(ExpiringMap<(u128, SegmentId), Arc<SegmentMatches>>);

impl HiddenRowCache {
    pub(super) fn new(runtime: &Runtime) -> Self {
        Self(ExpiringMap::new(runtime, MATCH_LIFETIME, MATCH_CAPACITY_BYTES))
    }

    /// Returns `snapshot` without the `hidden` rows. Only a new segment or filter needs `executor`.
    pub(super) async fn hide_rows(
        &self,
        snapshot: &Snapshot,
        hidden: &HiddenRows,
        executor: &mut Executor,
    ) -> Result<Snapshot> {
        let Some(first) = snapshot.segments.first() else { return Ok(snapshot.clone()) };
        let key = (hidden.digest, first.id);
        let mut matches = self.0.visit_value(&key, |matches| matches.clone()).unwrap_or_default();
        let new_segments = snapshot.segments.iter().filter(|live| !matches.contains_key(&live.id));
        let segments = Vec::from_iter(
            new_segments
                .map(|live| LiveSegment::new(live.id, live.segment.clone(), Arc::default())),
        );
        if !segments.is_empty() {
            let ids = Vec::from_iter(segments.iter().map(|live| live.id));
            let row_count =
                segments.iter().map(|live| u64::from(live.segment.get_row_count())).sum();
            let is_expensive = is_filter_expensive(&hidden.filter, row_count);
            let (searched, filter) =
                (Snapshot { schema: snapshot.schema.clone(), segments }, hidden.filter.clone());
            let plan = |reader: Reader| async move {
                if is_expensive {
                    reader.move_to_pool().await;
                }
                find_matches(&searched, &reader, &filter).await
            };
            let found = executor.run_plan(plan).await?.into_iter().map(Arc::new);
            let updated = Arc::make_mut(&mut matches);
            updated.retain(|id, _| snapshot.segments.iter().any(|live| live.id == *id));
            updated.extend(ids.into_iter().zip(found));
            let size: usize = updated.values().map(|rows| rows.serialized_size()).sum();
            self.0.insert_value(key, matches.clone(), ENTRY_OVERHEAD_BYTES + size as u64);
        }
        let segments = snapshot.segments.iter().map(|live| live.hide_rows(&matches[&live.id]));
        Ok(Snapshot { schema: snapshot.schema.clone(), segments: segments.collect() })
    }
}
