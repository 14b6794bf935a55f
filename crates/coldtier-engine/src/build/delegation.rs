//! Moves a merge or the upserts of a bulk write to a node with spare capacity. See `journal/remote-builds.md`.
//!
//! A new output name selects a random first worker, so drawing names until that worker has capacity
//! also puts the output in the cache of its future reader. Only the owner commits. If it stops
//! waiting, it cancels the job and deletes the output, and a purge waits for that.

use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_index::model::Schema;
use coldtier_runtime::Instant;
use coldtier_storage::RequestClass;
use futures::future::join_all;
use scopeguard::ScopeGuard;

use super::SegmentWriter;
use super::job::{BuildOccasion, BuildOptions, BuildOutput, OutputName};
use super::local::output::MEMORY_OUTPUT_BYTES_MAX;
use super::merge::Merge;
use super::policy::count_live_bytes;
use super::segment_writer::NewSegment;
use crate::context::create_context;
use crate::head::{HeadSegment, ObjectName};
use crate::namespace::Namespace;
use crate::{BuildClient, Builder, MergeJob, MergeOutput, UpsertJob};

/// The nodes that one search for a builder asks.
const CANDIDATE_COUNT: usize = 3;

/// A job may take this long, and a second for each MB.
const JOB_TIMEOUT_MIN: Duration = Duration::from_secs(60);

/// A node that has agreed to build the object `output_name`.
#[derive(Clone)]
pub(crate) struct Delegation {
    pub(crate) builder: Arc<dyn Builder>,
    pub(crate) output_name: OutputName,
    pub(crate) is_encrypted: bool,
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
        let is_encrypted = namespace.get_cached_head().stored.head.is_encrypted();
        let ask_candidate = async |_| {
            let output_name = self.create_output_name(namespace);
            let builder = client
                .find_builder(
                    &self.get_output_key(&output_name, live_bytes, is_encrypted),
                    live_bytes,
                )
                .await?;
            Some(Delegation { builder, output_name, is_encrypted })
        };
        join_all((0..CANDIDATE_COUNT).map(ask_candidate)).await.into_iter().flatten().next()
    }

    /// Returns the merge of `inputs`, or the cause of the builder's failure.
    pub(crate) async fn delegate_merge(
        &self,
        namespace: &Namespace,
        delegation: Delegation,
        schema: &Arc<Schema>,
        inputs: Vec<HeadSegment>,
        occasion: BuildOccasion,
    ) -> Result<Merge, String> {
        let (name, live_bytes) = (&namespace.name, count_live_bytes(&inputs));
        let options = self.create_build_options(namespace, live_bytes > MEMORY_OUTPUT_BYTES_MAX);
        let options = BuildOptions { occasion, ..options };
        let job = MergeJob {
            target: delegation.output_name.create_target(schema, options),
            inputs: inputs.iter().map(|input| input.create_descriptor(name)).collect(),
            live_bytes,
        };
        let cleanup = self.create_job_cleanup(delegation);
        let deadline = self.runtime.now() + JOB_TIMEOUT_MIN + Duration::from_micros(live_bytes);
        let reply = self.runtime.run_until(deadline, cleanup.builder.run_merge(job)).await;
        let output = reply.map_err(|_| "the job has timed out".to_owned())??;
        let outputs = vec![self.open_job_output(namespace, output, deadline).await?];
        ScopeGuard::into_inner(cleanup);
        Ok(Merge { inputs, outputs, is_partial: false })
    }

    /// Reports whether another node may build the upserts of a write whose body has `body_size` bytes.
    pub(crate) fn may_delegate_upserts(&self, body_size: usize) -> bool {
        self.build_client.is_some()
            && body_size >= self.config.delegated_body_bytes_min
            && self.format.get_write_version() >= FormatVersion::V4
    }

    /// Returns a node that waits for such a body. An offer reserves memory, so only one is open at a time.
    pub(crate) async fn find_upsert_builder(
        &self,
        namespace: &Namespace,
        schema: &Arc<Schema>,
        body_size: usize,
    ) -> Option<Delegation> {
        let (client, options) =
            (self.build_client.as_ref()?, self.create_build_options(namespace, true));
        let is_encrypted = schema.encryption.is_some();
        for _ in 0..CANDIDATE_COUNT {
            let output_name = self.create_output_name(namespace);
            let job = UpsertJob { target: output_name.create_target(schema, options), body_size };
            if let Some(builder) =
                client.offer_upserts(&self.get_output_key(&output_name, 0, is_encrypted), job).await
            {
                return Some(Delegation { builder, output_name, is_encrypted });
            }
        }
        None
    }

    /// Returns a guard whose drop cancels the job of `delegation`, and deletes its output.
    pub(crate) fn create_job_cleanup(
        &self,
        delegation: Delegation,
    ) -> ScopeGuard<Delegation, impl FnOnce(Delegation)> {
        scopeguard::guard(delegation, |Delegation { builder, output_name, is_encrypted }| {
            // The builder chooses the layout by the output's length.
            let mut keys = Vec::from(
                [0, u64::MAX].map(|length| self.get_output_key(&output_name, length, is_encrypted)),
            );
            keys.dedup();
            let OutputName { namespace, segment } = output_name.clone();
            let cancellation = async move { builder.cancel_job(&namespace, segment).await };
            self.cleaner.start_remote_cleanup(&output_name.namespace, keys, cancellation);
        })
    }

    /// Opens the `output` of another node. If `namespace` is taking writes, this caches the ids, which
    /// their serial commits would otherwise read from storage.
    pub(crate) async fn open_job_output(
        &self,
        namespace: &Namespace,
        MergeOutput { descriptor, ordinals }: MergeOutput,
        deadline: Instant,
    ) -> Result<NewSegment, String> {
        let output = NewSegment::open(namespace, BuildOutput { descriptor, ordinals });
        let output = output.map_err(|error| error.to_string())?;
        if !namespace.write_activity.lock().is_idle() {
            let context = create_context(&namespace.name, RequestClass::Foreground, deadline);
            let load = self.segment_reader.load_ids(&namespace.name, &output.segment, &context);
            // After a failure, the lookups read them.
            load.await.ok();
        }
        Ok(output)
    }

    fn get_output_key(&self, name: &OutputName, data_length: u64, is_encrypted: bool) -> String {
        let name = self.local_runner.select_layout(name.clone(), data_length, is_encrypted);
        ObjectName::Segment(name.segment).get_key(&name.namespace)
    }
}
