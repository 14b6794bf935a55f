//! Moves a merge to a node with spare capacity. See `journal/remote-builds.md`.
//!
//! A new output name selects a random first worker, so drawing names until that worker has capacity
//! also puts the output in the cache of its future reader. Only the owner commits. If it stops
//! waiting, it cancels the job and deletes the output, and a purge waits for that.

use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_index::model::Schema;
use futures::future::join_all;

use super::SegmentWriter;
use super::job::{BuildOutput, OutputName};
use super::merge::Merge;
use super::policy::count_live_bytes;
use super::segment_writer::NewSegment;
use crate::head::{HeadSegment, ObjectName};
use crate::namespace::Namespace;
use crate::{BuildClient, Builder, MergeJob, MergeOutput};

/// The nodes that one search for a builder asks.
const CANDIDATE_COUNT: usize = 3;

/// A job may take this long, and a second for each MB.
const JOB_TIMEOUT_MIN: Duration = Duration::from_secs(60);

/// A node that has agreed to build the object `output_name`.
pub(crate) struct Delegation {
    builder: Arc<dyn Builder>,
    output_name: OutputName,
}

impl SegmentWriter {
    fn get_build_client(&self, inputs: &[HeadSegment]) -> Option<&dyn BuildClient> {
        self.build_client.as_deref().filter(|_| {
            count_live_bytes(inputs) >= self.config.delegated_merge_bytes_min
                && self.format.get_write_version() >= FormatVersion::V4
        })
    }

    /// Reports whether another node may merge `inputs`.
    pub(crate) fn may_delegate(&self, inputs: &[HeadSegment]) -> bool {
        self.get_build_client(inputs).is_some()
    }

    /// Reports whether this node should leave the merge of `inputs` to others even if it could start
    /// it: because it is busy, or because workers will read the output.
    pub(crate) fn should_delegate(&self, namespace: &Namespace, inputs: &[HeadSegment]) -> bool {
        self.get_build_client(inputs).is_some_and(|client| {
            let stored = namespace.get_cached_head().stored;
            let row_count: u64 =
                stored.head.get_segments().iter().map(HeadSegment::count_rows).sum();
            client.is_busy() || row_count >= self.config.scattered_row_count_min
        })
    }

    pub(crate) async fn find_builder(
        &self,
        namespace: &Namespace,
        inputs: &[HeadSegment],
    ) -> Option<Delegation> {
        let (client, live_bytes) = (self.get_build_client(inputs)?, count_live_bytes(inputs));
        let ask_candidate = async |_| {
            let output_name = self.create_output_name(namespace);
            let builder = client
                .find_builder(&self.get_output_key(&output_name, live_bytes), live_bytes)
                .await?;
            Some(Delegation { builder, output_name })
        };
        join_all((0..CANDIDATE_COUNT).map(ask_candidate)).await.into_iter().flatten().next()
    }

    /// Returns the merge of `inputs`, or the cause of the builder's failure.
    pub(crate) async fn delegate_merge(
        &self,
        namespace: &Namespace,
        Delegation { builder, output_name }: Delegation,
        schema: &Arc<Schema>,
        inputs: Vec<HeadSegment>,
    ) -> Result<Merge, String> {
        let (name, live_bytes) = (&namespace.name, count_live_bytes(&inputs));
        let job = MergeJob {
            name: name.clone(),
            output_name: output_name.segment,
            inputs: inputs.iter().map(|input| input.create_descriptor(name)).collect(),
            live_bytes,
            schema: schema.clone(),
            inference: schema.inference.clone(),
            format_version: self.format.get_write_version().get_number(),
            root_bytes_max: self.get_root_bytes_max(namespace),
        };
        let cleanup =
            scopeguard::guard((builder.clone(), output_name), |(builder, output_name)| {
                // The builder chooses the layout by the output's length.
                let mut keys = Vec::from(
                    [0, u64::MAX].map(|length| self.get_output_key(&output_name, length)),
                );
                keys.dedup();
                let OutputName { namespace, segment } = output_name;
                let cancellation = async move { builder.cancel_merge(&namespace, segment).await };
                self.cleaner.start_cleanup_after(
                    name,
                    keys,
                    cancellation,
                    Duration::ZERO,
                    Arc::new(()),
                );
            });
        let deadline = self.runtime.now() + JOB_TIMEOUT_MIN + Duration::from_micros(live_bytes);
        let reply = self.runtime.run_until(deadline, builder.run_merge(job)).await;
        let MergeOutput { descriptor, ordinals } =
            reply.map_err(|_| "the job has timed out".to_owned())??;
        let output = NewSegment::open(namespace, BuildOutput { descriptor, ordinals });
        let outputs = vec![output.map_err(|error| error.to_string())?];
        scopeguard::ScopeGuard::into_inner(cleanup);
        Ok(Merge { inputs, outputs, is_partial: false })
    }

    fn get_output_key(&self, name: &OutputName, data_length: u64) -> String {
        let name = self.local_runner.select_layout(name.clone(), data_length);
        ObjectName::Segment(name.segment).get_key(&name.namespace)
    }
}
