//! Builds, uploads and discards segments.

pub(crate) mod cleanup;
pub(crate) mod delegation;
pub(crate) mod job;
pub(crate) mod local;
pub(crate) mod merge;
pub(crate) mod policy;
pub(crate) mod segment_writer;
pub(crate) mod size_bound;

use std::sync::Arc;

use coldtier_runtime::Runtime;

use self::cleanup::{Cleanups, ObjectCleaner};
use self::job::BuildRunner;
use self::local::LocalBuildRunner;
use crate::environment::Environment;
use crate::snapshot::segment_reader::SegmentReader;
use crate::{BuildClient, ClusterFormat, EngineConfig, Ownership, ReplicaClient};

/// The owner's side of builds: it names their outputs, and discards those that no commit will add.
pub(crate) struct SegmentWriter {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    ownership: Arc<dyn Ownership>,
    format: Arc<dyn ClusterFormat>,
    replica_client: Arc<dyn ReplicaClient>,
    build_client: Option<Arc<dyn BuildClient>>,
    segment_reader: Arc<SegmentReader>,
    /// Runs merges and bulk upserts.
    runner: Arc<dyn BuildRunner>,
    /// Builds small upserts and patched rows, which are already encoded on this node.
    pub(crate) local_runner: Arc<LocalBuildRunner>,
    pub(crate) cleaner: Arc<ObjectCleaner>,
    /// The writes that build patched rows outside their commit.
    pub(crate) prebuilds: Cleanups,
    /// Held by a build whose scratch files have failed, since its reservation does not cover its rows.
    pub(crate) memory_build_lock: tokio::sync::Mutex<()>,
}

impl SegmentWriter {
    pub(crate) fn new(environment: &Environment, segment_reader: &Arc<SegmentReader>) -> Arc<Self> {
        let cleaner = ObjectCleaner::new(
            &environment.runtime,
            &environment.storage,
            &environment.block_cache,
        );
        let local_runner = Arc::new(LocalBuildRunner::new(environment, segment_reader, &cleaner));
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            ownership: environment.ownership.clone(),
            format: environment.format.clone(),
            replica_client: environment.replica_client.clone(),
            build_client: environment.build_client.clone(),
            segment_reader: segment_reader.clone(),
            runner: local_runner.clone(),
            local_runner,
            cleaner,
            prebuilds: Cleanups::default(),
            memory_build_lock: tokio::sync::Mutex::default(),
        })
    }
}
