//! Removes the rows that an overlay hides from the snapshot of a task.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::model::bind::bind_filter;
use coldtier_index::model::{Filter, Schema};
use coldtier_index::query::{HiddenRows, find_matches};
use coldtier_index::segment::{LiveSegment, SegmentId, Snapshot};
use coldtier_runtime::{ExpiringMap, Runtime};
use roaring::RoaringBitmap;
use twox_hash::XxHash3_128;

use crate::Result;
use crate::snapshot::executor::Executor;

const MATCH_LIFETIME: Duration = Duration::from_secs(300);
const MATCH_CAPACITY_BYTES: u64 = 16 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 2 << 10;

/// The rows of each segment that match one filter. They include deleted rows, so no write changes them.
type SegmentMatches = BTreeMap<SegmentId, Arc<RoaringBitmap>>;

/// Binds the `filter` of the rows that a query of a namespace with `schema` must not see.
pub(super) fn bind_hidden_rows(schema: &Schema, filter: &Filter) -> Result<HiddenRows> {
    let filter = bind_filter(schema, filter)?;
    let encoded = postcard::to_stdvec(&(schema, &filter)).expect("a Vec accepts any filter");
    Ok(HiddenRows { digest: XxHash3_128::oneshot(&encoded), filter })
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
            let (searched, filter) =
                (Snapshot { schema: snapshot.schema.clone(), segments }, hidden.filter.clone());
            let plan = |reader| async move { find_matches(&searched, &reader, &filter).await };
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
