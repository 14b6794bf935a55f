//! Builds on behalf of other nodes.

use coldtier_index::model::WriteRequest;
use coldtier_index::plan::SegmentName;

use crate::{Engine, JobTarget, MergeJob, MergeOutput, NamespaceName, UpsertOutput};

impl Engine {
    /// Reports whether a merge of `live_bytes` could start at once.
    pub fn has_merge_capacity(&self, live_bytes: u64) -> bool {
        self.compactor.has_capacity(live_bytes)
    }

    /// Builds and uploads the output of `job`, and commits nothing. Dropping the future cancels it.
    pub async fn run_merge_job(&self, job: MergeJob) -> Result<MergeOutput, String> {
        self.compactor.run_merge_job(job).await
    }

    /// Like [`Self::run_merge_job`], for the upserts of the request that `parse` returns with the
    /// reservation of its memory. [`Self::cancel_job`] applies from this call on.
    pub fn start_upsert_job<
        R: Send + 'static,
        F: Future<Output = Result<(WriteRequest, R), String>>,
    >(
        &self,
        target: &JobTarget,
        parse: F,
    ) -> impl Future<Output = Result<UpsertOutput, String>> + use<R, F> {
        let (writer, owned_target) = (self.writer.clone(), target.clone());
        self.compactor.register_job(target, async move {
            let (request, reservation) = parse.await?;
            writer.build_foreign_upserts(owned_target, request, Box::new(reservation)).await
        })
    }

    /// Cancels the job that builds `output_name`, and waits until it uploads nothing more.
    pub async fn cancel_job(&self, name: &NamespaceName, output_name: SegmentName) {
        self.compactor.cancel_jobs(name, Some(output_name)).await;
        self.compactor.wait_for_cleanups(name).await;
    }
}
