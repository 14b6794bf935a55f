//! Fills the cache with namespaces that another node has served so far.

use std::time::Duration;

use coldtier_storage::{CachedObject, Priority};

use crate::engine::create_context;
use crate::head::HeadSegment;
use crate::{Engine, NamespaceName, Result};

const PREFETCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Engine {
    /// Returns the cached namespaces that were used within `max_age`, the most recent first.
    pub fn list_recent_namespaces(&self, max_age: Duration) -> Vec<NamespaceName> {
        let now = self.runtime.now();
        let mut entries: Vec<_> = (self.registry.list_namespaces().iter())
            .filter_map(|namespace| {
                // Every use under a lease renews the confirmation.
                let cached = namespace.get_cached_head();
                let age = now - cached.confirmed_at?;
                let is_listed = age < max_age && cached.stored.head.contents.is_some();
                is_listed.then(|| (age, namespace.name.clone()))
            })
            .collect();
        entries.sort_unstable();
        entries.into_iter().map(|(_, name)| name).collect()
    }

    /// Loads the head and the segments of namespace `name` at prefetch priority, and waits for them.
    pub async fn preload_namespace(&self, name: &NamespaceName) -> Result<()> {
        let deadline = self.runtime.now() + self.config.query_timeout;
        let context = create_context(name, Priority::Prefetch, deadline);
        let stored = self.read_head(&self.registry.open_namespace(name), &context).await?;
        self.preload_segments(name, stored.head.get_segments()).await;
        Ok(())
    }

    async fn preload_segments(&self, name: &NamespaceName, segments: &[HeadSegment]) {
        let objects: Vec<_> = segments
            .iter()
            .filter_map(|segment| Some(self.open_object(name, segment)?.1))
            .collect();
        self.prefetch_segments(name, segments);
        while objects.iter().any(CachedObject::is_prefetching) {
            self.runtime.sleep(PREFETCH_POLL_INTERVAL).await;
        }
    }
}
