//! Fills the cache with namespaces that another node has served so far.

use std::time::Duration;

use coldtier_storage::{CachedObject, RequestClass};
use serde::{Deserialize, Serialize};

use super::Replicator;
use crate::build::policy;
use crate::context::create_context;
use crate::head::HeadSegment;
use crate::{NamespaceName, Result};

const PREFETCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The query rate of a namespace 15 minutes after its only query.
const ACTIVE_QUERY_RATE_MIN: f64 = 1.0 / 6000.0;

/// A namespace that is queried and cached, or awaits a merge. Earlier writes do not count, since a
/// bulk load touches many namespaces that nobody reads. Nor do cold queries: a node can answer
/// those of many more namespaces than its successors can cache.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActiveNamespace {
    /// The name of the namespace.
    pub name: NamespaceName,
    /// Queries per second over about the last five minutes.
    pub query_rate: f64,
}

impl Replicator {
    /// Implements [`crate::Engine::list_active_namespaces`].
    pub(crate) fn list_active_namespaces(&self) -> Vec<ActiveNamespace> {
        let now = self.runtime.now();
        (self.registry.list_namespaces().iter())
            .filter_map(|namespace| {
                let query_rate = namespace.query_rate.lock().get_rate(now);
                let head = &namespace.get_cached_head().stored.head;
                let is_cached = || {
                    let objects = self.open_local_objects(&namespace.name, head.get_segments());
                    head.contents.is_some() && CachedObject::is_mostly_resident(&objects)
                };
                let is_listed = query_rate >= ACTIVE_QUERY_RATE_MIN && is_cached()
                    || policy::needs_idle_compaction(head, &self.config);
                is_listed.then(|| ActiveNamespace { name: namespace.name.clone(), query_rate })
            })
            .collect()
    }

    /// Implements [`crate::Engine::adopt_query_rate`].
    pub(crate) fn adopt_query_rate(&self, active: &ActiveNamespace) {
        let namespace = self.registry.open_namespace(&active.name);
        namespace.query_rate.lock().raise_rate(active.query_rate, self.runtime.now());
    }

    /// Implements [`crate::Engine::preload_namespace`].
    pub(crate) async fn preload_namespace(&self, name: &NamespaceName) -> Result<()> {
        let deadline = self.runtime.now() + self.config.query_timeout;
        let context = create_context(name, RequestClass::Bulk, deadline);
        let stored =
            self.head_cache.read_head(&self.registry.open_namespace(name), &context).await?;
        self.preload_segments(name, stored.head.get_segments()).await;
        Ok(())
    }

    /// Implements [`crate::Engine::promote_namespaces`].
    pub(crate) async fn promote_namespaces(&self, names: &[NamespaceName]) {
        for name in names {
            let stored = self.registry.open_namespace(name).get_cached_head().stored;
            for segment in self.segment_reader.list_local_segments(stored.head.get_segments()) {
                if let Some((_, object)) = self.segment_reader.open_object(name, segment) {
                    object.promote_ranges(&segment.live.segment.get_prefetch_ranges()).await;
                }
            }
        }
    }

    fn open_local_objects(
        &self,
        name: &NamespaceName,
        segments: &[HeadSegment],
    ) -> Vec<CachedObject> {
        (self.segment_reader.list_local_segments(segments))
            .filter_map(|segment| Some(self.segment_reader.open_object(name, segment)?.1))
            .collect()
    }

    async fn preload_segments(&self, name: &NamespaceName, segments: &[HeadSegment]) {
        let objects = self.open_local_objects(name, segments);
        self.segment_reader.prefetch_segments(name, segments);
        while objects.iter().any(CachedObject::is_prefetching) {
            self.runtime.sleep(PREFETCH_POLL_INTERVAL).await;
        }
    }
}
