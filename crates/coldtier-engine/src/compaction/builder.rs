//! Runs the merges of namespaces that other nodes own.

use std::sync::Arc;

use coldtier_index::format::FormatVersion;
use coldtier_index::model::Schema;
use coldtier_index::plan::SegmentName;
use coldtier_storage::RequestClass;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Compactor, MERGE_TIMEOUT};
use crate::build::job::{
    BuildInputs, BuildJob, BuildOptions, BuildOutput, BuildRunner, OutputName,
};
use crate::build::local::output::MEMORY_OUTPUT_BYTES_MAX;
use crate::context::create_context;
use crate::{MergeJob, MergeOutput, NamespaceName};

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
        let MergeJob {
            name,
            output_name,
            inputs,
            live_bytes,
            schema,
            inference,
            format_version,
            root_bytes_max,
        } = job;
        let ((cancellation, cancelled), (_end_sender, end)) =
            (oneshot::channel(), oneshot::channel());
        {
            let mut jobs = self.running_jobs.0.lock();
            jobs.retain(|job| !job.cancellation.is_closed());
            jobs.push(RunningJob { name: name.clone(), output_name, cancellation, end });
        }
        let context = create_context(&name, RequestClass::Bulk, self.runtime.now() + MERGE_TIMEOUT);
        let job = BuildJob {
            inputs: BuildInputs::Segments(inputs),
            schema: Arc::new(Schema { inference, ..Arc::unwrap_or_clone(schema) }),
            options: BuildOptions {
                format_version: FormatVersion::from_number(format_version)
                    .ok_or_else(|| format!("format_version {format_version} is unknown"))?,
                uncompressed_bytes_max: 0,
                root_bytes_max,
                may_spill: live_bytes > MEMORY_OUTPUT_BYTES_MAX,
            },
            output_name: OutputName { namespace: name, segment: output_name },
        };
        let build = async {
            let (_permit, pool) =
                self.admission.admit_merge(live_bytes, std::future::pending()).await;
            self.segment_writer.local_runner.run_job(job, pool, &context).await
        };
        tokio::select! {
            biased;
            _ = cancelled => Err("the merge was cancelled".into()),
            output = build => {
                let BuildOutput { descriptor, ordinals } = output.map_err(|error| error.to_string())?;
                Ok(MergeOutput { descriptor, ordinals })
            }
        }
    }

    /// Waits until the failed and cancelled builds of namespace `name` have deleted their uploads.
    pub(crate) async fn wait_for_cleanups(&self, name: &NamespaceName) {
        self.segment_writer.cleaner.wait_for_cleanups(name).await;
    }

    /// Cancels the job that builds `output_name`, or else all jobs of namespace `name`, and waits until
    /// they have ended.
    pub(crate) async fn cancel_merge_jobs(
        &self,
        name: &NamespaceName,
        output_name: Option<SegmentName>,
    ) {
        let is_selected = |job: &mut RunningJob| {
            job.name == *name && output_name.is_none_or(|output| output == job.output_name)
        };
        let jobs = Vec::from_iter(self.running_jobs.0.lock().extract_if(.., is_selected));
        join_all(Vec::from_iter(jobs.into_iter().map(|job| job.end))).await;
    }
}
