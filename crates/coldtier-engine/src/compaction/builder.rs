//! Runs the build jobs of namespaces that other nodes own.

use coldtier_index::plan::SegmentName;
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestClass;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Compactor, MERGE_TIMEOUT};
use crate::build::job::{BuildInputs, BuildJob, BuildOutput, BuildRunner};
use crate::context::create_context;
use crate::{JobTarget, MergeJob, MergeOutput, NamespaceName};

/// The jobs that this node runs for other nodes.
#[derive(Default)]
pub(super) struct RunningJobs(Mutex<Vec<RunningJob>>);

struct RunningJob {
    name: NamespaceName,
    output_name: SegmentName,
    /// Dropping it cancels the job.
    cancellation: oneshot::Sender<()>,
    /// Completes once the build has been dropped, and so has started the cleanup of its upload.
    end: oneshot::Receiver<()>,
}

impl Compactor {
    /// Implements [`crate::Engine::has_merge_capacity`].
    pub(crate) fn has_capacity(&self, live_bytes: u64) -> bool {
        self.admission.has_free_permit(live_bytes)
    }

    /// Implements [`crate::Engine::run_merge_job`].
    pub(crate) async fn run_merge_job(&self, job: MergeJob) -> Result<MergeOutput, String> {
        let MergeJob { target, inputs, live_bytes } = job;
        let build = async {
            let job = BuildJob::from_target(&target, BuildInputs::Segments(inputs))?;
            let (_permit, pool) =
                self.admission.admit_merge(live_bytes, std::future::pending()).await;
            self.build_job_output(job, pool, RequestClass::Bulk).await
        };
        self.register_job(&target, build).await
    }

    /// Builds and uploads the segment of another node's `job`.
    pub(crate) async fn build_job_output(
        &self,
        job: BuildJob,
        pool: BlockingClass,
        class: RequestClass,
    ) -> Result<MergeOutput, String> {
        let context =
            create_context(&job.output_name.namespace, class, self.runtime.now() + MERGE_TIMEOUT);
        let output = self.segment_writer.local_runner.run_job(job, pool, &context).await;
        let BuildOutput { descriptor, ordinals } = output.map_err(|error| error.to_string())?;
        Ok(MergeOutput { descriptor, ordinals })
    }

    /// Returns `build`, which [`Self::cancel_jobs`] can cancel from this call on.
    pub(crate) fn register_job<T, F: Future<Output = Result<T, String>>>(
        &self,
        target: &JobTarget,
        build: F,
    ) -> impl Future<Output = Result<T, String>> + use<T, F> {
        let ((cancellation, cancelled), (end_sender, end)) =
            (oneshot::channel(), oneshot::channel());
        let mut jobs = self.running_jobs.0.lock();
        jobs.retain(|job| !job.cancellation.is_closed());
        let (name, output_name) = (target.name.clone(), target.output_name);
        jobs.push(RunningJob { name, output_name, cancellation, end });
        async move {
            let _end_sender = end_sender;
            tokio::select! {
                biased;
                _ = cancelled => Err("the job was cancelled".into()),
                output = build => output,
            }
        }
    }

    /// Waits until the failed and cancelled builds of namespace `name` have deleted their uploads.
    pub(crate) async fn wait_for_cleanups(&self, name: &NamespaceName) {
        self.segment_writer.cleaner.wait_for_cleanups(name).await;
    }

    /// Cancels the job that builds `output_name`, or else all jobs of namespace `name`, and waits until
    /// they have ended.
    pub(crate) async fn cancel_jobs(&self, name: &NamespaceName, output_name: Option<SegmentName>) {
        let is_selected = |job: &mut RunningJob| {
            job.name == *name && output_name.is_none_or(|output| output == job.output_name)
        };
        let jobs = Vec::from_iter(self.running_jobs.0.lock().extract_if(.., is_selected));
        join_all(Vec::from_iter(jobs.into_iter().map(|job| job.end))).await;
    }
}
