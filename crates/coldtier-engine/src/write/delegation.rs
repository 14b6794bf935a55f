//! Both sides of a bulk write whose upserts another node builds. See `journal/remote-builds.md`.
//!
//! The owner keeps the write's position and body, and commits the builder's segment like one of its own.
//! After any failure of the job it prepares the write itself, so only the owner refuses a request.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use coldtier_index::model::{BoundWrite, Document, PatternPermit, RowKind, Schema, WriteRequest};
use coldtier_runtime::BlockingClass;
use coldtier_storage::{RequestClass, RequestContext};
use parking_lot::Mutex;
use scopeguard::ScopeGuard;

use super::binding::{BoundRequest, bind_request};
use super::resolve::operations::OperationPacker;
use super::{PreparedWrite, Writer};
use crate::build::delegation::Delegation;
use crate::build::job::{BuildInputs, BuildJob, MemoryReservation};
use crate::context::create_context;
use crate::namespace::Namespace;
use crate::namespace::activity::ActiveWrite;
use crate::{
    JobTarget, NamespaceName, Preparation, Result, UpsertOutput, WriteOptions, WriteOutcome,
};

/// A job may take the remaining time of its write divided by this.
const JOB_TIMEOUT_DIVISOR: u32 = 4;

/// The time after a failed job in which a namespace delegates no write. Most failures are those of a
/// client whose writes all have a condition or a filter.
const FAILURE_PAUSE: Duration = Duration::from_secs(5);

/// The result of [`crate::Engine::attempt_delegated_write`].
pub enum DelegatedWrite {
    /// The outcome, [`UpsertOutput::logical_bytes`], and whether the request asks for its ids.
    Committed(WriteOutcome, u64, bool),
    /// The write was not applied, and must be attempted with this preparation.
    NotApplied(Preparation),
}

impl Writer {
    /// Implements [`crate::Engine::attempt_delegated_write`].
    pub(crate) async fn attempt_delegated_write(
        self: &Arc<Self>,
        name: &NamespaceName,
        body: &Bytes,
        options: &WriteOptions,
        on_accepted: impl FnOnce(),
    ) -> Result<DelegatedWrite> {
        const NOT_DELEGATED: Result<DelegatedWrite> =
            Ok(DelegatedWrite::NotApplied(Preparation::Concurrent));
        if !self.segment_writer.may_delegate_upserts(body.len()) {
            return NOT_DELEGATED;
        }
        let namespace = &self.registry.open_namespace(name);
        // The commit verifies the schema and the incarnation, so any head serves.
        let (schema, incarnation) = match &namespace.get_cached_head().stored.head {
            head if !self.should_delegate(namespace)
                || super::check_target(name, head, true).is_err() =>
            {
                return NOT_DELEGATED;
            }
            head => match &head.contents {
                Some(contents) => (contents.schema.clone(), head.log.incarnation),
                None => return NOT_DELEGATED,
            },
        };
        let delay = self.config.idle_compaction_delay;
        let _active_write = ActiveWrite::start(&namespace.write_activity, &self.runtime, delay);
        let search = self.segment_writer.find_upsert_builder(namespace, &schema, body.len());
        let Some(delegation) = self.committer.run_until_moved(name, options, search).await? else {
            return NOT_DELEGATED;
        };
        let cleanup = self.segment_writer.create_job_cleanup(delegation);
        on_accepted();
        let context = &create_context(name, RequestClass::Foreground, options.deadline);
        let job = self.prepare_delegated_write(
            namespace,
            &cleanup,
            body,
            (schema, incarnation),
            options,
            context,
        );
        let (write, logical_bytes, returns_ids) = match self
            .committer
            .run_until_moved(name, options, job)
            .await?
        {
            Ok(prepared) => prepared,
            Err(cause) => {
                tracing::debug!(namespace = %name, cause, "a delegated write failed, building it here");
                namespace.write_activity.lock().delegation_paused_until =
                    self.runtime.now() + FAILURE_PAUSE;
                return NOT_DELEGATED;
            }
        };
        // From here on, a commit that fails definitely discards the segment.
        let prepare = |_| {
            ScopeGuard::into_inner(cleanup);
            std::future::ready(Ok(write))
        };
        match self.committer.attempt_mutation(namespace, options, context, prepare).await {
            Ok(Some(outcome)) => Ok(DelegatedWrite::Committed(outcome, logical_bytes, returns_ids)),
            Err(error) if !error.is_refusal() => Err(error),
            _ => {
                self.wait_for_serial_attempt(name, options.clone()).await?;
                Ok(DelegatedWrite::NotApplied(Preparation::Serial))
            }
        }
    }

    fn should_delegate(&self, namespace: &Namespace) -> bool {
        let activity = namespace.write_activity.lock();
        activity.in_flight_count >= self.config.delegating_write_count_min
            && self.runtime.now() >= activity.delegation_paused_until
    }

    /// Returns the write and the last fields of [`DelegatedWrite::Committed`], or the cause of the job's failure.
    async fn prepare_delegated_write(
        self: &Arc<Self>,
        namespace: &Namespace,
        Delegation { builder, output_name, .. }: &Delegation,
        body: &Bytes,
        (schema, incarnation): (Arc<Schema>, u64),
        WriteOptions { position, .. }: &WriteOptions,
        context: &RequestContext,
    ) -> Result<(PreparedWrite, u64, bool), String> {
        position.iter().for_each(|position| position.set_delegated(true));
        scopeguard::defer!(position.iter().for_each(|position| position.set_delegated(false)));
        let now = self.runtime.now();
        let deadline = now + (context.deadline - now) / JOB_TIMEOUT_DIVISOR;
        let reply = self
            .runtime
            .run_until(deadline, builder.run_upserts(output_name.segment, body.clone()));
        let UpsertOutput {
            segment,
            ids,
            hashes,
            return_affected_ids,
            disable_backpressure,
            logical_bytes,
        } = reply.await.map_err(|_| "the job has timed out".to_owned())??;
        if let Some(position) = position {
            position.set_write_set(hashes.into());
        }
        let upserts = self.segment_writer.open_job_output(namespace, segment, deadline).await?;
        let request =
            WriteRequest { return_affected_ids, disable_backpressure, ..WriteRequest::default() };
        let mut packer = OperationPacker::new(&request, &schema);
        let operations = (ids.into_iter().map(|id| Document { id, attributes: Vec::new() }))
            .try_for_each(|document| packer.add_operation(RowKind::Upsert, &document))
            .and_then(|()| packer.finish_operations(BoundWrite::default(), &request))
            .map_err(|error| error.to_string())?;
        let write = PreparedWrite {
            writer: self.clone(),
            operations: Arc::new(operations),
            base_schema: Some(schema.clone()),
            schema,
            upserts: vec![upserts],
            // Without the namespace, the write is stale.
            may_create: true,
            new_key: None,
            has_condition: false,
            incarnation,
            prebuild: Mutex::default(),
            lookups: OnceLock::new(),
        };
        Ok((write, logical_bytes, return_affected_ids))
    }

    /// Builds `request` for the owner of `target`. Fails unless it has only unconditional upserts, and
    /// keeps the schema.
    pub(crate) async fn build_foreign_upserts(
        &self,
        target: JobTarget,
        request: WriteRequest,
        reservation: MemoryReservation,
    ) -> Result<UpsertOutput, String> {
        let WriteRequest { return_affected_ids, disable_backpressure, .. } = request;
        let (base_schema, version) = (target.create_schema(), target.get_format_version()?);
        let bind = move || {
            let permit = &PatternPermit::assume_pool_thread();
            let (request, mut documents) = (Arc::new(request), Vec::new());
            let add_upsert = |_: &_, document| documents.push(document);
            let BoundRequest { operations, write_set, .. } =
                bind_request(request, Some(&base_schema), version, permit, add_upsert).ok()?;
            let hashes = write_set.into_upsert_hashes()?;
            let ids = Vec::from_iter(documents.iter().map(|document| document.id.clone()));
            (operations.count_ids() == ids.len() && !ids.is_empty()).then_some((
                BuildInputs::Documents(documents, reservation),
                ids,
                hashes,
            ))
        };
        // The message of a binding error may quote a tenant's data.
        let (inputs, ids, hashes) = (self.runtime.run_blocking(BlockingClass::Bulk, bind).await)
            .ok_or(
                "the write is invalid, changes the schema, or has operations other than upserts",
            )?;
        let job = BuildJob::from_target(&target, inputs)?;
        let segment = self
            .compactor
            .build_job_output(job, BlockingClass::Bulk, RequestClass::Foreground)
            .await?;
        Ok(UpsertOutput {
            segment,
            ids,
            hashes,
            return_affected_ids,
            disable_backpressure,
            logical_bytes: 0,
        })
    }
}
