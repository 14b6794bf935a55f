//! The write path. Upserts are bound, built and uploaded concurrently with other writes; only the
//! lookup of the rows that they replace runs inside the commit.

mod ambiguous_retry;
mod resolve;
mod rows;
mod serial;
mod widen;

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::model::bind::bind_write;
use coldtier_index::model::{IndexError, Schema, WriteRequest};
use coldtier_index::segment::FormatVersion;
use coldtier_index::segment::Snapshot;
use coldtier_runtime::BlockingClass;
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{ready, try_join};

use self::resolve::{Resolution, RowOperations, resolve_write};
use self::serial::SerialWrite;
use crate::commit::{
    CommitError, CommitResult, CommitScope, Footprint, Mutation, PreparedMutation, check_generation,
};
use crate::compaction::activity::ActiveWrite;
use crate::compaction::policy::WriteKind;
use crate::engine::create_context;
use crate::head::{Contents, Head, HeadSegment, StoredHead};
use crate::lifecycle::check_writable;
use crate::namespace::Namespace;
use crate::segment_writer::{NewSegment, SegmentOutput, select_build_pool};
use crate::{
    Engine, EngineError, NamespaceName, Preparation, Result, WriteOptions, WriteOutcome,
    WritePosition,
};

/// A write that is bound to a schema and whose upserts are stored.
struct PreparedWrite {
    /// The schema that the write was bound against, and the one that results.
    base_schema: Option<Arc<Schema>>,
    schema: Arc<Schema>,
    operations: Arc<RowOperations>,
    /// Holds every upsert. Those that fail their condition are committed as deleted rows.
    upserts: Option<NewSegment>,
    may_create: bool,
    has_condition: bool,
    /// The incarnation whose listing marker is stored.
    incarnation: u64,
}

impl Engine {
    /// Applies `request` atomically, and returns once it is durable and visible.
    pub async fn write_rows(
        self: &Arc<Self>,
        name: &NamespaceName,
        request: WriteRequest,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let mut preparation = Preparation::Concurrent;
        loop {
            match self.attempt_write(name, request.clone(), &options, preparation, ()).await? {
                Some(outcome) => return Ok(outcome),
                None => preparation = Preparation::Serial,
            }
        }
    }

    /// Like [`Self::write_rows`], but frees `request` and drops `reservation` as soon as possible.
    /// Returns `None` if the write was not applied and must be attempted with
    /// [`Preparation::Serial`]: after a concurrent schema change, deletion or sweep, or to confirm
    /// that it is invalid.
    pub async fn attempt_write(
        self: &Arc<Self>,
        name: &NamespaceName,
        request: WriteRequest,
        options: &WriteOptions,
        preparation: Preparation,
        reservation: impl Send + 'static,
    ) -> Result<Option<WriteOutcome>> {
        let namespace = self.registry.open_namespace(name);
        let _active_write =
            ActiveWrite::start(&namespace.write_activity, &self.runtime, self.config.settle_delay);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let (namespace, context, request) = (&namespace, &context, Arc::new(request));
        let position = options.position.clone();
        if preparation == Preparation::Serial {
            let prepare = |_| ready(Ok(SerialWrite::new(request, position)));
            return self.attempt_mutation(namespace, options, context, prepare).await;
        }
        let prepare = |stored: Arc<StoredHead>| async move {
            // The preparation would store a listing marker for a namespace that stays absent.
            if stored.head.contents.is_none() && self.is_ambiguous_retry(&stored.head.log, options)
            {
                return Err(EngineError::AmbiguousRetry);
            }
            self.prepare_write(namespace, &stored.head, request, position, reservation, context)
                .await
        };
        match self.attempt_mutation(namespace, options, context, prepare).await {
            // Only a commit verifies the head that a refusal depends on.
            Err(error) if error.is_refusal() => Ok(None),
            result => result,
        }
    }

    async fn prepare_write(
        &self,
        namespace: &Namespace,
        head: &Head,
        request: Arc<WriteRequest>,
        position: Option<WritePosition>,
        reservation: impl Send + 'static,
        context: &RequestContext,
    ) -> Result<PreparedWrite> {
        let may_create = request.create_namespace.unwrap_or(!request.upserts.is_empty());
        check_target(&namespace.name, head, may_create)?;
        let has_condition = ambiguous_retry::has_condition(&request);

        let base_schema = head.contents.as_ref().map(|contents| contents.schema.clone());
        let pool = select_build_pool(request.upserts.len());
        let build = {
            let base_schema = base_schema.clone();
            let uncompressed_bytes_max = self.get_uncompressed_bytes_max(namespace);
            let version = self.ownership.get_write_version();
            move || {
                let _reservation = reservation;
                build_write(
                    base_schema.as_deref(),
                    request,
                    position,
                    version,
                    uncompressed_bytes_max,
                )
            }
        };
        let (schema, operations, output) = self.runtime.run_blocking(pool, build).await?;
        let store_upserts = async {
            let Some(output) = output else { return Ok(None) };
            self.store_segment(namespace, output, context).await.map(Some)
        };
        let (upserts, ()) =
            try_join(store_upserts, self.store_marker(&namespace.name, head, context)).await?;
        let (operations, incarnation) = (Arc::new(operations), head.log.incarnation);
        Ok(PreparedWrite {
            base_schema,
            schema,
            operations,
            upserts,
            may_create,
            has_condition,
            incarnation,
        })
    }
}

/// Returns the schema after `request`, its operations, and the segment of its upserts, if any.
fn build_write(
    base_schema: Option<&Schema>,
    request: Arc<WriteRequest>,
    position: Option<WritePosition>,
    version: FormatVersion,
    uncompressed_bytes_max: u64,
) -> Result<(Arc<Schema>, RowOperations, Option<SegmentOutput>)> {
    let (schema, mut bound) = bind_write(base_schema, &request, version)?;
    if let Some(position) = position {
        position.set_footprint(Footprint::new(&request, &bound, base_schema, &schema));
    }
    let (schema, documents) = (Arc::new(schema), std::mem::take(&mut bound.upserts));
    let operations = RowOperations::new(bound, &documents, &request);
    drop(request);
    let output = (!documents.is_empty())
        .then(|| SegmentOutput::build(schema.clone(), version, documents, uncompressed_bytes_max));
    Ok((schema, operations, output.transpose()?))
}

fn create_snapshot(schema: &Arc<Schema>, segments: &[HeadSegment]) -> Snapshot {
    let segments = segments.iter().map(|segment| segment.live.clone()).collect();
    Snapshot { schema: schema.clone(), segments }
}

fn check_target(name: &NamespaceName, head: &Head, may_create: bool) -> Result<()> {
    if !may_create {
        head.get_contents(name)?;
    }
    check_writable(name, head)
}

impl PreparedMutation for PreparedWrite {
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        self.upserts.iter().map(|upserts| upserts.segment.clone()).collect()
    }
}

#[async_trait]
impl Mutation for PreparedWrite {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let CommitScope { engine, namespace, .. } = *scope;
        check_target(&namespace.name, head, self.may_create)?;
        let current_schema = head.contents.as_ref().map(|contents| &contents.schema);
        let is_schema_valid =
            current_schema == self.base_schema.as_ref() || current_schema == Some(&self.schema);
        if !is_schema_valid || head.log.incarnation != self.incarnation {
            return Err(CommitError::Stale);
        }
        check_generation(head, &self.get_new_segments())?;
        namespace.write_activity.lock().latest_kind = self.get_kind();
        engine.check_capacity(namespace, head, &self.get_new_segments())?;

        self.check_widened_types(scope, head).await?;
        self.apply_operations(scope, head).await
    }
}

impl PreparedWrite {
    async fn check_widened_types(&self, scope: &CommitScope<'_>, head: &Head) -> Result<()> {
        let CommitScope { engine, namespace, context, .. } = *scope;
        let Some(Contents { schema, segments, .. }) = &head.contents else { return Ok(()) };
        for (name, scalar_type) in widen::list_widened_types(schema, &self.schema) {
            let snapshot = create_snapshot(schema, segments);
            let check = |reader| async move {
                widen::check_stored_values(&snapshot, &reader, &name, scalar_type).await
            };
            let pool = Some(BlockingClass::BulkDisk);
            engine
                .create_executor(&namespace.name, segments, context, pool)
                .run_plan(check)
                .await?;
        }
        Ok(())
    }

    async fn apply_operations(
        &self,
        scope: &CommitScope<'_>,
        head: &mut Head,
    ) -> CommitResult<WriteOutcome> {
        let CommitScope { engine, namespace, context, now_ms, .. } = *scope;
        let resolution = self.resolve(scope, head.get_segments()).await?;
        if scope.is_ambiguous_retry {
            self.check_unchanged_rows(scope, head, &resolution).await?;
        }
        let Resolution { deleted_rows, skipped_upserts, patched_documents, outcome, .. } =
            resolution;
        let patched = engine
            .write_documents(namespace, self.schema.clone(), patched_documents, context)
            .await?
            .map(|patched| patched.segment);
        check_generation(head, &patched)
            .and_then(|()| engine.check_capacity(namespace, head, patched.as_slice()))
            .inspect_err(|_| engine.discard_segments(&namespace.name, patched.as_slice()))?;

        let contents = head.contents.get_or_insert_with(|| Contents::new(Arc::default(), now_ms));
        contents.schema = self.schema.clone();
        for (segment, ordinals) in contents.segments.iter_mut().zip(&deleted_rows) {
            segment.delete_rows(ordinals);
        }
        contents.segments.extend(patched);
        if let Some(NewSegment { mut segment, ordinals }) = self.upserts.clone() {
            segment.delete_rows(&skipped_upserts.iter().map(|&index| ordinals[index]).collect());
            contents.segments.push(segment);
        }
        Ok(outcome)
    }

    fn get_kind(&self) -> WriteKind {
        match &self.upserts {
            _ if self.operations.disable_backpressure => WriteKind::Unthrottled,
            Some(upserts) if !upserts.segment.is_inline() => WriteKind::Bulk,
            _ => WriteKind::Edit,
        }
    }

    /// The build of an index starts after its commit, so no retry helps the write that enables it.
    fn convert_index_error(&self, error: EngineError) -> EngineError {
        match (&error, &self.base_schema) {
            (EngineError::Index(IndexError::IndexNotReady { attribute }), Some(base))
                if base.attributes.get(attribute) != self.schema.attributes.get(attribute) =>
            {
                EngineError::InvalidRequest(format!(
                    "a filter needs the index of attribute {attribute:?} that the same write \
                     changes; send the schema change first"
                ))
            }
            _ => error,
        }
    }

    async fn resolve(
        &self,
        scope: &CommitScope<'_>,
        segments: &[HeadSegment],
    ) -> Result<Resolution> {
        let CommitScope { engine, namespace, context, .. } = *scope;
        let snapshot = create_snapshot(&self.schema, segments);
        let operations = self.operations.clone();
        // On a busy node, each handoff to a pool would delay the group by several queries.
        let pool = match self.get_kind() {
            WriteKind::Edit => operations
                .is_expensive(segments.iter().map(HeadSegment::count_rows).sum())
                .then_some(BlockingClass::Foreground),
            _ => Some(BlockingClass::BulkDisk),
        };
        let mut executor = engine.create_executor(&namespace.name, segments, context, pool);
        engine.record_segment_use(namespace, segments, &executor);
        let resolution = executor
            .run_plan(|reader| async move { resolve_write(&snapshot, &reader, &operations).await })
            .await
            .map_err(|error| self.convert_index_error(error))?;
        Ok(resolution)
    }
}
