//! Runs build jobs on this node.

pub(crate) mod cancellation;
pub(crate) mod documents;
pub(crate) mod memory;
pub(crate) mod output;
mod segments;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::{BlockCache, RequestContext};

use self::cancellation::run_cancellable;
use self::documents::StagedDocuments;
use super::cleanup::ObjectCleaner;
use super::job::{BuildInputs, BuildJob, BuildOptions, BuildOutput, BuildRunner};
use crate::environment::Environment;
use crate::snapshot::segment_reader::SegmentReader;
use crate::{EngineConfig, Result};

/// Builds segments with this node's threads, scratch disk and block cache. It uses no head.
#[derive(Clone)]
pub(crate) struct LocalBuildRunner {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    block_cache: BlockCache,
    segment_reader: Arc<SegmentReader>,
    cleaner: Arc<ObjectCleaner>,
}

impl LocalBuildRunner {
    pub(super) fn new(
        environment: &Environment,
        segment_reader: &Arc<SegmentReader>,
        cleaner: &Arc<ObjectCleaner>,
    ) -> Self {
        Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            block_cache: environment.block_cache.clone(),
            segment_reader: segment_reader.clone(),
            cleaner: cleaner.clone(),
        }
    }

    fn get_scratch_directory(&self, options: BuildOptions) -> Option<PathBuf> {
        self.config.scratch_directory.clone().filter(|_| options.may_spill)
    }
}

#[async_trait]
impl BuildRunner for LocalBuildRunner {
    async fn run_job(
        &self,
        job: BuildJob,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<BuildOutput> {
        let BuildJob { inputs, schema, options, output_name } = job;
        match inputs {
            BuildInputs::Segments(segments) => {
                self.build_merged_segment(output_name, &schema, segments, options, pool, context)
                    .await
            }
            BuildInputs::Documents(documents, reservation) => {
                let stage = run_cancellable(&self.runtime, pool, move |caller| {
                    StagedDocuments::from_documents(
                        &schema,
                        documents,
                        reservation,
                        options,
                        caller,
                    )
                });
                let staged = self.runtime.run_until(context.deadline, stage).await??;
                self.store_documents(output_name, staged, context).await
            }
        }
    }
}
