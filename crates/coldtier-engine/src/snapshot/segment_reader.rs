//! Opens the objects of segments, and creates the executors that read them.

use std::sync::Arc;

use coldtier_index::plan::SegmentName;
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::{BlockCache, CachedObject, LoadPolicy, RequestContext};

use super::executor::Executor;
use crate::NamespaceName;
use crate::head::{HeadSegment, SegmentObjects, StoredHead};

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
