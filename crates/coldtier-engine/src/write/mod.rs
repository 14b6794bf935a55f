//! The write path. Upserts are bound, built and uploaded concurrently with other writes; only the
//! lookup of the rows that they replace runs inside the commit.

mod ambiguous_retry;
mod build;
mod dropped_vectors;
mod prebuild;
mod resolve;
mod rewrite;
mod serial;
mod staging;
mod widen;

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::model::bind::{bind_write, bind_write_and_free_upserts};
use coldtier_index::model::{Document, IndexError, Schema, WriteRequest};
use coldtier_index::segment::{FormatVersion, SegmentBuilder, Snapshot};
use coldtier_runtime::{BlockingClass, Runtime};
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{ready, try_join};
use parking_lot::Mutex;

use self::build::{check_build_size, estimate_staged_size};
use self::dropped_vectors::VectorDrop;
use self::prebuild::PrebuildState;
use self::resolve::unchanged_rows::UnchangedRowCache;
use self::resolve::{Resolution, RowOperations};
use self::serial::SerialWrite;
use crate::build::SegmentWriter;
use crate::build::segment_writer::{NewSegment, SegmentOutput};
use crate::catalog::Catalog;
use crate::commit::{CommitScope, Committer, Mutation, PreparedMutation, check_generation};
use crate::compaction::Compactor;
use crate::config::SMALL_BODY_BYTES;
use crate::context::create_context;
use crate::environment::Environment;
use crate::error::{CommitError, CommitResult};
use crate::head::{Contents, Head, HeadSegment, StoredHead};
use crate::namespace::Namespace;
use crate::namespace::activity::{ActiveWrite, WriteKind};
use crate::namespace::registry::Registry;
use crate::ordering::{Footprint, WriteOrder};
use crate::snapshot::executor::SegmentReader;
use crate::{
    EngineConfig, EngineError, NamespaceName, Ownership, Preparation, Result, WriteOptions,
    WriteOutcome, WritePosition,
};

/// The most upserts of a small write whose body size is unknown.
const FOREGROUND_ROW_COUNT_MAX: usize = 128;

/// Larger upserts are staged in scratch files, since a build in memory takes up to five times as much.
const MEMORY_UPSERT_BYTES_MAX: usize = 96 << 20;

/// On a slower scratch disk, the build would miss the deadline of its write, and later bodies would
/// time out while they wait for its memory.
const STAGING_TIMEOUT: Duration = Duration::from_secs(6);

/// Ends the message of a refusal that smaller writes of the same rows avoid.
pub const SPLIT_UPSERTS_HINT: &str = "send fewer rows in each write";

/// A write before its preparation.
#[derive(Clone)]
struct WriteInput {
    request: Arc<WriteRequest>,
    position: Option<WritePosition>,
    /// The pool that binds the request and builds its upserts.
    pool: BlockingClass,
    scratch_directory: Option<PathBuf>,
}

impl WriteInput {
    fn new(request: WriteRequest, options: &WriteOptions) -> Self {
        let is_small = match &options.attempt {
            Some(attempt) => attempt.body_size <= SMALL_BODY_BYTES,
            None => request.upserts.len() <= FOREGROUND_ROW_COUNT_MAX,
        };
        let pool = if is_small { BlockingClass::Foreground } else { BlockingClass::Bulk };
        Self {
            request: Arc::new(request),
            position: options.position.clone(),
            pool,
            scratch_directory: None,
        }
    }
}

/// The upserts of a write before they are stored.
enum StagedUpserts {
    Empty,
    Built(SegmentOutput),
    /// Their columns are larger than their rows, so the build needs more memory than the request.
    Sparse(Box<SegmentBuilder>),
    /// They are in scratch files, and their segment is uploaded while it is built.
    Spilled(Box<SegmentBuilder>),
}

/// A write that is bound to a schema and whose upserts are stored.
struct PreparedWrite {
    writer: Arc<Writer>,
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
    prebuild: Mutex<PrebuildState>,
}

/// Prepares and commits writes of rows.
pub(crate) struct Writer {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    catalog: Arc<Catalog>,
    write_order: Arc<WriteOrder>,
    segment_writer: Arc<SegmentWriter>,
    committer: Arc<Committer>,
    segment_reader: Arc<SegmentReader>,
    compactor: Arc<Compactor>,
    unchanged_rows: Arc<UnchangedRowCache>,
}

impl Writer {
    pub(crate) fn new(
        environment: &Environment,
        catalog: &Arc<Catalog>,
        write_order: &Arc<WriteOrder>,
        segment_writer: &Arc<SegmentWriter>,
        committer: &Arc<Committer>,
        segment_reader: &Arc<SegmentReader>,
        compactor: &Arc<Compactor>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            catalog: catalog.clone(),
            write_order: write_order.clone(),
            segment_writer: segment_writer.clone(),
            committer: committer.clone(),
            segment_reader: segment_reader.clone(),
            compactor: compactor.clone(),
            unchanged_rows: Arc::default(),
        })
    }

    /// Implements [`crate::Engine::write_rows`].
    pub(crate) async fn write_rows(
        self: &Arc<Self>,
        name: &NamespaceName,
        request: WriteRequest,
        mut options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let mut preparation = Preparation::Concurrent;
        loop {
            options.refresh_deadline();
            match self.attempt_write(name, request.clone(), &options, preparation, ()).await? {
                Some(outcome) => return Ok(outcome),
                None => preparation = Preparation::Serial,
            }
        }
    }

    /// Implements [`crate::Engine::attempt_write`].
    pub(crate) async fn attempt_write(
        self: &Arc<Self>,
        name: &NamespaceName,
        request: WriteRequest,
        options: &WriteOptions,
        preparation: Preparation,
        reservation: impl Send + 'static,
    ) -> Result<Option<WriteOutcome>> {
        let outcome = self.submit_write(name, request, options, preparation, reservation).await?;
        if outcome.is_none() {
            // The serial attempt must not wait, since an earlier write may need its reservation.
            let mut options = options.clone();
            options.refresh_deadline();
            self.committer
                .run_until_moved(name, &options, self.write_order.wait_for_turn(&options))
                .await??;
        }
        Ok(outcome)
    }

    async fn submit_write(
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
        let (namespace, context, input) = (&namespace, &context, WriteInput::new(request, options));
        if preparation == Preparation::Serial {
            let prepare = |_| ready(Ok(SerialWrite::new(self.clone(), input)));
            return self.committer.attempt_mutation(namespace, options, context, prepare).await;
        }
        let input =
            WriteInput { scratch_directory: self.config.scratch_directory.clone(), ..input };
        let mut has_scratch_failed = false;
        let scratch_failure = &mut has_scratch_failed;
        let prepare = |stored: Arc<StoredHead>| async move {
            // The preparation would store a listing marker for a namespace that stays absent.
            if stored.head.contents.is_none()
                && self.committer.predict_ambiguity(namespace.slot, &stored.head, options)
            {
                return Err(EngineError::AmbiguousRetry);
            }
            let prepare = self.prepare_write(namespace, &stored.head, input, reservation, context);
            let result = self.committer.run_until_moved(name, options, prepare).await?;
            *scratch_failure = matches!(
                result,
                Err(EngineError::Index(IndexError::Io(_) | IndexError::Corrupt(_)))
            );
            result
        };
        match self.committer.attempt_mutation(namespace, options, context, prepare).await {
            // Only a commit verifies the head that a refusal depends on.
            Err(error) if error.is_refusal() => Ok(None),
            Err(error) if has_scratch_failed => {
                tracing::warn!(namespace = %name, %error, "build of upserts failed, repeating it in memory");
                Ok(None)
            }
            result => result,
        }
    }

    async fn prepare_write(
        self: &Arc<Self>,
        namespace: &Namespace,
        head: &Head,
        input: WriteInput,
        reservation: impl Send + 'static,
        context: &RequestContext,
    ) -> Result<PreparedWrite> {
        let WriteInput { request, pool, .. } = &input;
        let may_create = request.create_namespace.unwrap_or(!request.upserts.is_empty());
        check_target(&namespace.name, head, may_create)?;
        let has_condition = ambiguous_retry::has_condition(request);

        let base_schema = head.contents.as_ref().map(|contents| contents.schema.clone());
        let pool = *pool;
        let build = {
            let base_schema = base_schema.clone();
            let uncompressed_bytes_max = self.segment_writer.get_uncompressed_bytes_max(namespace);
            let version = self.ownership.get_write_version();
            let runtime = self.runtime.clone();
            move |caller| {
                let base_schema = base_schema.as_deref();
                let (schema, operations, upserts) = build_write(
                    &runtime,
                    base_schema,
                    input,
                    version,
                    uncompressed_bytes_max,
                    caller,
                )?;
                // The rows of a build that waits for memory still count against the reservation.
                let reservation =
                    matches!(upserts, StagedUpserts::Sparse(_)).then_some(reservation);
                Ok((schema, operations, upserts, reservation))
            }
        };
        let build =
            self.runtime.run_until(context.deadline, self.segment_writer.run_build(pool, build));
        let (schema, operations, upserts, _reservation) = build.await??;
        let store_upserts = self.store_upserts(namespace, upserts, context);
        let (upserts, ()) =
            try_join(store_upserts, self.catalog.store_marker(&namespace.name, head, context))
                .await?;
        let (operations, incarnation) = (Arc::new(operations), head.log.incarnation);
        Ok(PreparedWrite {
            writer: self.clone(),
            base_schema,
            schema,
            operations,
            upserts,
            may_create,
            has_condition,
            incarnation,
            prebuild: Mutex::default(),
        })
    }

    async fn store_upserts(
        &self,
        namespace: &Namespace,
        upserts: StagedUpserts,
        context: &RequestContext,
    ) -> Result<Option<NewSegment>> {
        let segment = match upserts {
            StagedUpserts::Empty => return Ok(None),
            StagedUpserts::Built(output) => {
                self.segment_writer.store_segment(namespace, output, context).await
            }
            StagedUpserts::Spilled(builder) => {
                let build = self.segment_writer.stream_segment(
                    namespace,
                    *builder,
                    BlockingClass::Bulk,
                    true,
                    context,
                );
                self.runtime.run_until(context.deadline, build).await?
            }
            StagedUpserts::Sparse(builder) => {
                check_build_size(
                    builder.estimate_column_length(),
                    self.config.scratch_directory.is_some(),
                    "the columns of the upserts, with an element for each row and indexed attribute,",
                    SPLIT_UPSERTS_HINT,
                )?;
                let build = self.finish_write_segment(namespace, *builder, context);
                self.runtime.run_until(context.deadline, build).await?
            }
        };
        segment.map(Some)
    }
}

/// Returns the schema after the write, its operations and its upserts.
fn build_write(
    runtime: &Runtime,
    base_schema: Option<&Schema>,
    WriteInput { mut request, position, scratch_directory, .. }: WriteInput,
    version: FormatVersion,
    uncompressed_bytes_max: u64,
    caller: Weak<()>,
) -> Result<(Arc<Schema>, RowOperations, StagedUpserts), IndexError> {
    let (schema, mut bound) = match Arc::get_mut(&mut request) {
        Some(request) => bind_write_and_free_upserts(base_schema, request, version)?,
        // A serial write may be bound again.
        None => bind_write(base_schema, &request, version)?,
    };
    if let Some(position) = position {
        position.set_footprint(Footprint::new(&request, &bound, base_schema, &schema));
    }
    let (schema, documents) = (Arc::new(schema), std::mem::take(&mut bound.upserts));
    let operations = RowOperations::new(bound, &documents, &request, &schema);
    drop(request);
    if documents.is_empty() {
        return Ok((schema, operations, StagedUpserts::Empty));
    }
    let (mut builder, is_spilled) =
        stage_upserts(runtime, &schema, version, documents, scratch_directory)?;
    builder.skip_compression_up_to(uncompressed_bytes_max);
    let upserts = if builder.estimate_column_length() > builder.estimate_data_length() as u64 {
        StagedUpserts::Sparse(Box::new(builder))
    } else if is_spilled {
        StagedUpserts::Spilled(Box::new(builder))
    } else {
        StagedUpserts::Built(SegmentOutput::finish(builder, caller)?)
    };
    Ok((schema, operations, upserts))
}

/// Returns a builder with `documents`, and whether it keeps them in `scratch_directory`.
fn stage_upserts(
    runtime: &Runtime,
    schema: &Arc<Schema>,
    version: FormatVersion,
    documents: Vec<Document>,
    scratch_directory: Option<PathBuf>,
) -> Result<(SegmentBuilder, bool), IndexError> {
    let byte_count = documents.iter().map(estimate_staged_size).sum();
    if byte_count > MEMORY_UPSERT_BYTES_MAX && scratch_directory.is_some() {
        let mut builder = SegmentBuilder::new(schema.clone(), version, scratch_directory);
        let deadline = runtime.now() + STAGING_TIMEOUT;
        let add_document = |document| match runtime.now() < deadline {
            true => builder.add(document),
            false => Err(io::Error::from(io::ErrorKind::TimedOut).into()),
        };
        match documents.iter().try_for_each(add_document) {
            Err(error @ IndexError::Io(_)) => {
                tracing::warn!(%error, "staging of upserts failed, repeating it in memory");
            }
            result => return result.map(|()| (builder, true)),
        }
    }
    let mut builder = SegmentBuilder::with_capacity(schema.clone(), version, byte_count);
    documents.into_iter().try_for_each(|document| builder.add(&document))?;
    Ok((builder, false))
}

fn create_snapshot(schema: &Arc<Schema>, segments: &[HeadSegment]) -> Snapshot {
    let segments = segments.iter().map(|segment| segment.live.clone()).collect();
    Snapshot { schema: schema.clone(), segments }
}

fn check_target(name: &NamespaceName, head: &Head, may_create: bool) -> Result<()> {
    if !may_create {
        head.get_contents(name)?;
    }
    head.check_writable(name)
}

#[async_trait]
impl PreparedMutation for PreparedWrite {
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        let upserts = self.upserts.iter().map(|upserts| upserts.segment.clone());
        upserts.chain(self.prebuild.lock().rows.segments.iter().cloned()).collect()
    }

    async fn continue_preparation(
        &self,
        namespace: &Arc<Namespace>,
        options: &mut WriteOptions,
    ) -> Result<()> {
        self.prebuild_rows(namespace, options).await
    }
}

#[async_trait]
impl Mutation for PreparedWrite {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let CommitScope { namespace, .. } = *scope;
        check_target(&namespace.name, head, self.may_create)?;
        self.check_preparation(head)?;
        namespace.write_activity.lock().latest_kind = self.get_kind();
        self.writer.compactor.check_capacity(namespace, head, &self.get_new_segments())?;

        self.check_widened_types(scope, head).await?;
        self.check_dropped_vectors(scope, head).await?;
        self.apply_operations(scope, head).await
    }

    fn check_preparation(&self, head: &Head) -> CommitResult<()> {
        let current_schema = head.contents.as_ref().map(|contents| &contents.schema);
        let is_schema_valid =
            current_schema == self.base_schema.as_ref() || current_schema == Some(&self.schema);
        if !is_schema_valid || head.log.incarnation != self.incarnation {
            return Err(CommitError::Stale);
        }
        check_generation(head, &self.get_new_segments())
    }
}

impl PreparedWrite {
    async fn check_widened_types(&self, scope: &CommitScope<'_>, head: &Head) -> Result<()> {
        let CommitScope { namespace, context, .. } = *scope;
        let Some(Contents { schema, segments, .. }) = &head.contents else { return Ok(()) };
        for (name, scalar_type) in widen::list_widened_types(schema, &self.schema) {
            let snapshot = create_snapshot(schema, segments);
            let operations = self.operations.clone();
            let check = |reader| async move {
                widen::check_stored_values(&snapshot, &reader, &operations, &name, scalar_type)
                    .await
            };
            let pool = Some(BlockingClass::Throttled);
            self.writer
                .segment_reader
                .create_executor(&namespace.name, segments, context, pool)
                .run_plan(check)
                .await?;
        }
        Ok(())
    }

    async fn check_dropped_vectors(&self, scope: &CommitScope<'_>, head: &Head) -> Result<()> {
        let CommitScope { namespace, context, .. } = *scope;
        let Some(Contents { schema, segments, .. }) = &head.contents else { return Ok(()) };
        let change = VectorDrop::detect_change(schema, &self.schema);
        let Some(change) = change.filter(|_| !self.operations.allow_missing_vectors) else {
            return Ok(());
        };
        let (snapshot, operations) = (create_snapshot(schema, segments), self.operations.clone());
        let check =
            |reader| async move { change.check_rows(&snapshot, &reader, &operations).await };
        let (reader, pool) = (&self.writer.segment_reader, Some(BlockingClass::Throttled));
        reader.create_executor(&namespace.name, segments, context, pool).run_plan(check).await
    }

    async fn apply_operations(
        &self,
        scope: &CommitScope<'_>,
        head: &mut Head,
    ) -> CommitResult<WriteOutcome> {
        let CommitScope { namespace, now_ms, .. } = *scope;
        let targets = match self.locate_targets(scope, head.get_segments()).await {
            Err(CommitError::Failed(error)) if self.should_wait_for_memory(&error) => {
                return Err(CommitError::Unprepared);
            }
            result => result?,
        };
        let (resolution, patched) =
            match self.rewrite_rows(scope, head.get_segments(), &targets).await {
                Err(error) if self.should_wait_for_memory(&error) => {
                    return Err(self.defer_targets(scope, head.get_segments(), &targets));
                }
                result => result?,
            };
        let mut rewritten = targets.prebuilt.select_segments(&targets.reused_rows);
        rewritten.extend(patched.clone());
        let check_result = async {
            if scope.is_ambiguous_retry {
                self.check_unchanged_rows(scope, head, &resolution, &rewritten).await?;
            }
            check_generation(head, &patched)?;
            self.writer.compactor.check_capacity(namespace, head, patched.as_slice())
        };
        (check_result.await).inspect_err(|_| {
            self.writer.segment_writer.discard_segments(&namespace.name, patched.as_slice())
        })?;

        let Resolution { deleted_rows, skipped_upserts, outcome, .. } = resolution;
        let contents = head.contents.get_or_insert_with(|| Contents::new(Arc::default(), now_ms));
        contents.schema = self.schema.clone();
        for (segment, ordinals) in contents.segments.iter_mut().zip(&deleted_rows) {
            segment.delete_rows(ordinals);
        }
        contents.segments.extend(rewritten);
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
}
