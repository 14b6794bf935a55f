//! Compaction. A commit keeps the tail small and bounds the number of segment objects; background
//! tasks flush the tail and merge objects by size tier.

pub(crate) mod admission;
mod builder;
mod task;
pub(crate) mod trim;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_index::model::Schema;
use coldtier_runtime::{Runtime, catch_panic};
use coldtier_storage::BlockCache;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::admission::MergeAdmission;
use self::builder::RunningJobs;
use self::task::Compaction;
use self::upgrade::UpgradeBacklog;
use crate::build::job::BuildOccasion;
use crate::build::size_bound::SizeBound;
use crate::build::{SegmentWriter, policy};
use crate::commit::Committer;
use crate::environment::Environment;
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, HeadSegment};
use crate::namespace::Namespace;
use crate::namespace::observer::{MaintenanceEvent, MaintenanceNotifier};
use crate::namespace::registry::Registry;
use crate::snapshot::HeadCache;
use crate::{ClusterFormat, EngineConfig, Ownership};

/// Exceeds any computation. Each storage request of a merge fails by itself if it makes no progress.
const MERGE_TIMEOUT: Duration = Duration::from_hours(30 * 24);

/// Runs the background merges of a node.
pub(crate) struct Compactor {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    block_cache: BlockCache,
    ownership: Arc<dyn Ownership>,
    format: Arc<dyn ClusterFormat>,
    maintenance: MaintenanceNotifier,
    head_cache: Arc<HeadCache>,
    segment_writer: Arc<SegmentWriter>,
    committer: Arc<Committer>,
    registry: Arc<Registry>,
    admission: MergeAdmission,
    running_jobs: RunningJobs,
    upgrade_backlog: Mutex<UpgradeBacklog>,
}

impl Compactor {
    pub(crate) fn new(
        environment: &Environment,
        head_cache: &Arc<HeadCache>,
        segment_writer: &Arc<SegmentWriter>,
        committer: &Arc<Committer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            block_cache: environment.block_cache.clone(),
            ownership: environment.ownership.clone(),
            format: environment.format.clone(),
            maintenance: environment.maintenance.clone(),
            head_cache: head_cache.clone(),
            segment_writer: segment_writer.clone(),
            committer: committer.clone(),
            registry: environment.registry.clone(),
            upgrade_backlog: Mutex::default(),
            running_jobs: RunningJobs::default(),
            admission: MergeAdmission::new(environment),
        })
    }

    /// Fails if adding `new_segments` would exceed the limit on segment objects.
    pub(crate) fn check_capacity(
        &self,
        namespace: &Namespace,
        head: &Head,
        new_segments: &[HeadSegment],
    ) -> CommitResult<()> {
        let Some(contents) = &head.contents else { return Ok(()) };
        let needs_object = |segment: &HeadSegment| {
            let tail_bytes = contents.count_tail_bytes() + segment.get_stored_bytes();
            !segment.is_inline() || tail_bytes > 2 * self.config.tail_bytes
        };
        if self.is_at_object_limit(namespace, head) && new_segments.iter().any(needs_object) {
            namespace.write_blocked.notify_waiters();
            return Err(CommitError::Backpressure);
        }
        Ok(())
    }

    fn is_at_object_limit(&self, namespace: &Namespace, head: &Head) -> bool {
        let (write_kind, merge_bytes_max) = {
            let activity = namespace.write_activity.lock();
            (activity.latest_kind, activity.merge_bytes_max)
        };
        head.contents.as_ref().is_some_and(|contents| {
            policy::count_limited_objects(contents, merge_bytes_max, &self.config)
                >= policy::compute_object_limit(contents, write_kind, &self.config)
        })
    }

    /// Starts a background compaction of as much of `inputs` as fits one segment. The caller holds the
    /// namespace's commit lock.
    pub(crate) fn start_compaction(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        schema: &Arc<Schema>,
        inputs: Vec<&HeadSegment>,
    ) {
        drop(self.spawn_compaction(namespace, schema, inputs));
    }

    /// Like [`Self::start_compaction`], on another `occasion` than the ordinary one.
    pub(crate) fn start_active_compaction(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        schema: &Arc<Schema>,
        inputs: Vec<&HeadSegment>,
        occasion: BuildOccasion,
    ) {
        drop(self.spawn_merge(namespace, schema, inputs, occasion));
    }

    /// Like [`Self::start_compaction`], and returns the receiver of its result.
    pub(crate) fn spawn_compaction(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        schema: &Arc<Schema>,
        inputs: Vec<&HeadSegment>,
    ) -> oneshot::Receiver<CommitResult<()>> {
        self.spawn_merge(namespace, schema, inputs, BuildOccasion::Ordinary)
    }

    fn spawn_merge(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        schema: &Arc<Schema>,
        inputs: Vec<&HeadSegment>,
        occasion: BuildOccasion,
    ) -> oneshot::Receiver<CommitResult<()>> {
        let (reply, receiver) = oneshot::channel();
        let bound = SizeBound::new(&self.config);
        let inputs = bound.limit_inputs(inputs);
        let first_part = bound.select_first_part(inputs[0]);
        namespace.compacting_ids.lock().extend(inputs.iter().map(|input| input.id));
        if inputs.len() > 1 && bound.has_full_output(&inputs) {
            namespace.full_merge_ids.lock().extend(inputs.iter().map(|input| input.id));
        }
        self.admission.backlog.fetch_add(1, Ordering::Relaxed);
        let mut compaction = Compaction {
            compactor: self.clone(),
            namespace: namespace.clone(),
            schema: schema.clone(),
            occasion,
            is_fenced: false,
            is_partial: first_part.is_some(),
            inputs: first_part
                .map_or_else(|| inputs.into_iter().cloned().collect(), |part| vec![part]),
        };
        self.runtime.spawn(async move {
            let result =
                catch_panic(compaction.run_merge()).await.unwrap_or_else(|error| Err(error.into()));
            let (compactor, name) =
                (compaction.compactor.clone(), compaction.namespace.name.clone());
            drop(compaction);
            let _ = reply.send(result.clone());
            compactor.maintenance.send_event(MaintenanceEvent::CompactionEnded(&name, result));
        });
        receiver
    }

    /// Returns the number of unfinished compactions, and the bytes that finished ones wrote.
    pub(crate) fn get_counters(&self) -> (u64, u64) {
        self.admission.get_counters()
    }
}
