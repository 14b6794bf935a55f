//! Builds, uploads and discards segments.

pub(crate) mod cleanup;
pub(crate) mod merge;
pub(crate) mod policy;
pub(crate) mod segment_writer;

use std::sync::Arc;

use coldtier_runtime::Runtime;
use coldtier_storage::{BlockCache, Storage};

use self::cleanup::Cleanups;
use crate::environment::Environment;
use crate::snapshot::executor::SegmentReader;
use crate::{EngineConfig, Ownership};

/// Builds and uploads segments, and deletes those that no commit will add.
pub(crate) struct SegmentWriter {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    storage: Storage,
    block_cache: BlockCache,
    ownership: Arc<dyn Ownership>,
    segment_reader: Arc<SegmentReader>,
    cleanups: Cleanups,
    /// The writes that build patched rows outside their commit.
    pub(crate) prebuilds: Cleanups,
}

impl SegmentWriter {
    pub(crate) fn new(environment: &Environment, segment_reader: &Arc<SegmentReader>) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            storage: environment.storage.clone(),
            block_cache: environment.block_cache.clone(),
            ownership: environment.ownership.clone(),
            segment_reader: segment_reader.clone(),
            cleanups: Cleanups::default(),
            prebuilds: Cleanups::default(),
        })
    }
}
