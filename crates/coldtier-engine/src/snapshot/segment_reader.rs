//! Opens the objects of segments, and creates the executors that read them.

use std::sync::Arc;

use coldtier_index::plan::SegmentName;
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::{BlockCache, CachedObject, LoadPolicy, RequestContext};
use futures::future::join_all;

use super::executor::Executor;
use crate::NamespaceName;
use crate::head::{HeadSegment, SegmentObjects, StoredHead};
use crate::namespace::Namespace;

/// Opens the objects of segments through the block cache.
pub(crate) struct SegmentReader {
    runtime: Runtime,
    block_cache: BlockCache,
}

impl SegmentReader {
    pub(crate) fn new(runtime: &Runtime, block_cache: &BlockCache) -> Arc<Self> {
        Arc::new(Self { runtime: runtime.clone(), block_cache: block_cache.clone() })
    }

    pub(crate) fn create_executor(
        &self,
        name: &NamespaceName,
        segments: &[HeadSegment],
        context: &RequestContext,
        pool: Option<BlockingClass>,
    ) -> Executor {
        Executor::new(&self.runtime, self.open_objects(name, segments), context, pool)
    }

    /// Like [`Self::create_executor`] for all segments of `stored`, which are opened only once.
    pub(crate) fn create_head_executor(
        &self,
        name: &NamespaceName,
        stored: &StoredHead,
        context: &RequestContext,
        pool: Option<BlockingClass>,
    ) -> Executor {
        let objects =
            stored.objects.get_or_init(|| self.open_objects(name, stored.head.get_segments()));
        Executor::new(&self.runtime, objects.clone(), context, pool)
    }

    fn open_objects(&self, name: &NamespaceName, segments: &[HeadSegment]) -> Arc<SegmentObjects> {
        let objects = segments.iter().filter_map(|segment| self.open_object(name, segment));
        Arc::new(SegmentObjects(objects.collect()))
    }

    pub(crate) fn open_object(
        &self,
        namespace: &NamespaceName,
        segment: &HeadSegment,
    ) -> Option<(SegmentName, CachedObject)> {
        let name = segment.get_name()?;
        let key = segment.get_object()?.get_key(namespace);
        Some((name, self.block_cache.open_object(&key, segment.live.segment.get_data_length())))
    }

    /// Starts loading `segments` into the cache.
    pub(crate) fn prefetch_segments(&self, name: &NamespaceName, segments: &[HeadSegment]) {
        for segment in segments {
            if let Some((_, object)) = self.open_object(name, segment) {
                object.prefetch(&segment.live.segment.get_prefetch_ranges());
            }
        }
    }

    /// Waits until the uncommitted `segments` are cached, if `namespace` is queried and cached.
    pub(crate) async fn load_new_segments(&self, namespace: &Namespace, segments: &[HeadSegment]) {
        if segments.iter().all(HeadSegment::is_inline) || !namespace.is_queried(self.runtime.now())
        {
            return;
        }
        let open_object = |segment| Some(self.open_object(&namespace.name, segment)?.1);
        let stored = namespace.get_cached_head().stored;
        let current = Vec::from_iter(stored.head.get_segments().iter().filter_map(open_object));
        let load_segment = async |segment: &HeadSegment| {
            if let Some((_, object)) = self.open_object(&namespace.name, segment) {
                object.inherit_demand(&segment.live.segment.get_prefetch_ranges(), &current).await;
            }
        };
        join_all(segments.iter().map(load_segment)).await;
    }

    /// Tells the cache's loader that `executor` is about to use its `segments`. A node that only
    /// stands in for the owner expects no further use.
    pub(crate) fn record_segment_use(
        &self,
        segments: &[HeadSegment],
        executor: &Executor,
        is_owner: bool,
    ) {
        let policy = if is_owner { LoadPolicy::Speculative } else { LoadPolicy::OnReuse };
        for segment in segments {
            if let Some(name) = segment.get_name() {
                let ranges = segment.live.segment.get_prefetch_ranges();
                executor.objects.0[&name].record_use(&ranges, policy);
            }
        }
    }
}
