//! Opens the objects of segments, and creates the executors that read them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_index::model::AttributeId;
use coldtier_index::plan::SegmentName;
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::{BlockCache, CachedObject, LoadPolicy, RequestContext};
use futures::future::join_all;

use super::executor::Executor;
use crate::cluster::units::Workers;
use crate::head::{HeadSegment, SegmentObjects, StoredHead};
use crate::namespace::Namespace;
use crate::unit::{Unit, UnitRule};
use crate::{NamespaceName, Result, ScatteredHead, UnitClient, UnitObject};

/// Below this many queries a second, a commit does not wait for workers.
const STAGED_QUERY_RATE_MIN: f64 = 0.1;

/// Exceeds the time from the first task of a cold scattered query to its last round.
const COLD_QUERY_DURATION: Duration = Duration::from_secs(1);

/// Opens the objects of segments through the block cache.
pub(crate) struct SegmentReader {
    runtime: Runtime,
    block_cache: BlockCache,
    workers: Option<Workers>,
}

impl SegmentReader {
    pub(crate) fn new(
        runtime: &Runtime,
        block_cache: &BlockCache,
        workers: Option<Workers>,
    ) -> Arc<Self> {
        Arc::new(Self { runtime: runtime.clone(), block_cache: block_cache.clone(), workers })
    }

    /// Returns `None` unless the queries of a namespace with `segments` are scattered.
    pub(crate) fn select_workers(
        &self,
        segments: &[HeadSegment],
    ) -> Option<(UnitRule, &dyn UnitClient)> {
        let rule = UnitRule::select(&self.workers.as_ref()?.config, segments)?;
        Some((rule, self.get_unit_client()?))
    }

    /// Returns `None` until every member runs tasks.
    pub(crate) fn get_unit_client(&self) -> Option<&dyn UnitClient> {
        let Workers { format, client, .. } = self.workers.as_ref()?;
        (format.get_write_version() >= FormatVersion::V4).then_some(&**client)
    }

    /// Returns those of a head's `segments` that its owner and its replicas search themselves.
    pub(crate) fn list_local_segments<'a>(
        &self,
        segments: &'a [HeadSegment],
    ) -> impl Iterator<Item = &'a HeadSegment> + use<'a> {
        let rule = self.select_workers(segments).map(|(rule, _)| rule);
        segments.iter().filter(move |segment| !rule.is_some_and(|rule| rule.is_unit(segment)))
    }

    /// Returns those of the new `segments` of `namespace` that will be local, and a future that waits
    /// until the workers of the others have loaded them, if the namespace has queries.
    pub(crate) fn stage_units<'a>(
        &'a self,
        namespace: &Namespace,
        segments: &[HeadSegment],
    ) -> (Vec<HeadSegment>, impl Future<Output = ()> + use<'a>) {
        let (name, stored) = (namespace.name.clone(), namespace.get_cached_head().stored);
        let workers = self.select_workers(stored.head.get_segments());
        let is_unit = |segment: &HeadSegment| workers.is_some_and(|w| w.0.is_unit(segment));
        let (units, local_segments): (Vec<_>, _) = segments.iter().cloned().partition(is_unit);
        let objects = Vec::from_iter(units.iter().flat_map(|s| UnitObject::from_segment(&name, s)));
        let is_queried =
            namespace.query_rate.lock().get_rate(self.runtime.now()) >= STAGED_QUERY_RATE_MIN;
        let staging = async move {
            if let Some((rule, client)) = workers.filter(|_| is_queried && !objects.is_empty()) {
                client.stage_units(ScatteredHead::new(&name, &stored, rule), objects).await;
            }
        };
        (local_segments, staging)
    }

    /// Like [`Self::create_executor`] for the segments of `unit`, which are opened only once.
    pub(crate) fn create_unit_executor(
        &self,
        unit: &Unit,
        context: &RequestContext,
        pool: Option<BlockingClass>,
    ) -> Executor {
        let objects = unit.objects.get_or_init(|| self.open_objects(&unit.name, &unit.segments));
        Executor::new(&self.runtime, objects.clone(), context, pool)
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
        Executor::new(&self.runtime, objects.clone(), context, pool).with_directory_prefetch()
    }

    fn open_objects(&self, name: &NamespaceName, segments: &[HeadSegment]) -> Arc<SegmentObjects> {
        let objects = segments.iter().filter_map(|segment| self.open_object(name, segment));
        let stubs = segments.iter().filter(|segment| !segment.live.segment.is_root_loaded());
        let stubs = stubs.filter_map(|stub| Some((stub.get_name()?, stub.live.segment.clone())));
        Arc::new(SegmentObjects(objects.collect(), stubs.collect()))
    }

    pub(crate) fn open_object(
        &self,
        namespace: &NamespaceName,
        segment: &HeadSegment,
    ) -> Option<(SegmentName, CachedObject)> {
        let name = segment.get_name().filter(|_| !segment.is_placeholder())?;
        let (key, segment) = (segment.get_object()?.get_key(namespace), &segment.live.segment);
        let object = self.block_cache.open_object(&key, segment.get_data_length());
        Some((name, object.with_data_key(segment.get_data_key())))
    }

    /// Starts loading the local ones of a head's `segments` into the cache.
    pub(crate) fn prefetch_segments(&self, name: &NamespaceName, segments: &[HeadSegment]) {
        for segment in self.list_local_segments(segments) {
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
        let current = Vec::from_iter(
            self.list_local_segments(stored.head.get_segments()).filter_map(open_object),
        );
        let load_segment = async |segment: &HeadSegment| {
            if let Some((_, object)) = self.open_object(&namespace.name, segment) {
                object.inherit_demand(&segment.live.segment.get_prefetch_ranges(), &current).await;
            }
        };
        join_all(segments.iter().map(load_segment)).await;
    }

    /// Reads the root and the id field of `segment` into the cache.
    pub(crate) async fn load_ids(
        &self,
        name: &NamespaceName,
        segment: &HeadSegment,
        context: &RequestContext,
    ) -> Result<()> {
        let mut executor = self.create_executor(name, std::slice::from_ref(segment), context, None);
        executor.run_plan(|_| std::future::ready(Ok(()))).await?;
        for object in executor.objects.0.values() {
            let ranges = segment.live.segment.list_lookup_ranges(&BTreeSet::new());
            object.fetch_ranges(&ranges, context).await?;
        }
        Ok(())
    }

    /// Tells the cache's loader that `executor` is about to use the local ones of a head's `segments`.
    /// A node that only stands in for the owner expects no further use.
    pub(crate) fn record_segment_use(
        &self,
        segments: &[HeadSegment],
        executor: &Executor,
        is_owner: bool,
    ) {
        let policy = if is_owner { LoadPolicy::Speculative } else { LoadPolicy::OnReuse };
        self.list_local_segments(segments)
            .for_each(|segment| record_use(segment, executor, policy));
    }

    /// Likewise for the other `segments`, of which a write needs only the indexes of the ids and of
    /// `attribute_ids`.
    pub(crate) fn record_lookup_use(
        &self,
        segments: &[HeadSegment],
        executor: &Executor,
        attribute_ids: &BTreeSet<AttributeId>,
    ) {
        let Some((rule, _)) = self.select_workers(segments) else { return };
        for segment in segments.iter().filter(|segment| rule.is_unit(segment)) {
            let ranges = segment.live.segment.list_lookup_ranges(attribute_ids);
            if let Some(name) = segment.get_name() {
                executor.objects.0[&name].record_partial_use(&ranges, LoadPolicy::Speculative);
            }
        }
    }

    /// Like [`Self::record_segment_use`], for all segments of `unit`. The unit waits for the others
    /// between its rounds, and a load that began then would take the link from the next one.
    pub(crate) fn record_unit_use(&self, unit: &Unit, executor: &Executor) {
        if unit.get_object().is_some() {
            executor.objects.0.values().for_each(|object| object.defer_load(COLD_QUERY_DURATION));
        }
        unit.segments.iter().for_each(|s| record_use(s, executor, LoadPolicy::Speculative));
    }
}

fn record_use(segment: &HeadSegment, executor: &Executor, policy: LoadPolicy) {
    if let Some(name) = segment.get_name() {
        let ranges = segment.live.segment.get_prefetch_ranges();
        executor.objects.0[&name].record_use(&ranges, policy);
    }
}
