//! Merges on behalf of other nodes.

use coldtier_index::plan::SegmentName;

use crate::{Engine, MergeJob, MergeOutput, NamespaceName};

impl Engine {
    /// Reports whether a merge of `live_bytes` could start at once.
    pub fn has_merge_capacity(&self, live_bytes: u64) -> bool {
        self.compactor.has_capacity(live_bytes)
    }

    /// Builds and uploads the output of `job`, and commits nothing. Dropping the future cancels it.
    pub async fn run_merge_job(&self, job: MergeJob) -> Result<MergeOutput, String> {
        self.compactor.run_merge_job(job).await
    }

    /// Cancels the job that builds `output_name`, and waits until it uploads nothing more.
    pub async fn cancel_merge_job(&self, name: &NamespaceName, output_name: SegmentName) {
        self.compactor.cancel_merge_jobs(name, Some(output_name)).await;
        self.compactor.wait_for_cleanups(name).await;
    }
}
