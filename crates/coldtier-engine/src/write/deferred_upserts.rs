//! Builds the upserts of a write whose decoded rows would not fit in memory.
//!
//! Each row is staged in a scratch file when it is bound. If the scratch disk fails, the rows are
//! decoded again and become several segments, which are built in memory one after another.

use std::iter::Peekable;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_index::build::SegmentBuilder;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::bind::RowBinder;
use coldtier_index::model::{DeferredRows, Document, IndexError, RowIterator, RowKind, Schema};
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestContext;
use scopeguard::ScopeGuard;

use super::Writer;
use crate::build::job::BuildOptions;
use crate::build::local::cancellation::{Caller, check_caller, run_cancellable};
use crate::build::local::documents::StagedDocuments;
use crate::build::segment_writer::NewSegment;
use crate::namespace::Namespace;
use crate::snapshot::rows::ROW_BYTES_MIN;
use crate::{EngineError, Result};

/// The rows of one build in memory, which takes up to five times as much.
const PART_BYTES: u64 = 48 << 20;

/// The share of its remaining time for which a write waits for the scratch disk, and the longest wait.
const SCRATCH_TIME_SHARE: f64 = 0.2;
const SCRATCH_WAIT_MAX: Duration = Duration::from_secs(6);

/// The rows between two checks for a cancellation.
const CHECK_INTERVAL: u32 = 1024;

type Rows = Peekable<RowIterator<'static>>;

/// Stages upserts in scratch files, until that fails.
pub(super) struct UpsertSpill {
    directory: Option<PathBuf>,
    wait: Duration,
    version: FormatVersion,
    /// `None` before the first row, and after a failure.
    builder: Option<SegmentBuilder>,
}

impl UpsertSpill {
    pub(super) fn add_document(&mut self, schema: &Arc<Schema>, document: &Document) {
        if let Some(directory) = self.directory.take() {
            let builder = SegmentBuilder::new(schema.clone(), self.version, Some(directory));
            self.builder.insert(builder).limit_scratch_wait(self.wait);
        }
        if let Some(Err(error)) =
            self.builder.as_mut().map(|builder| builder.add_document(document))
        {
            tracing::warn!(%error, "staging of upserts failed, repeating it in memory");
            self.builder = None;
        }
    }
}

/// The upserts of a valid write.
#[derive(Clone)]
pub(super) struct DeferredUpserts {
    pub(super) rows: DeferredRows,
    pub(super) schema: Arc<Schema>,
    pub(super) options: BuildOptions,
}

impl DeferredUpserts {
    /// Builds the next part of `rows` in memory.
    fn stage_part(
        &self,
        rows: &mut Rows,
        caller: Weak<Caller>,
    ) -> Result<StagedDocuments, IndexError> {
        let binder = RowBinder::new(&self.schema, true).expect("upserts determine the id type");
        let mut builder =
            SegmentBuilder::new(self.schema.clone(), self.options.format_version, None);
        for row in rows {
            let document = binder.bind_row(RowKind::Upsert, &*row?)?;
            builder.add_document(&document)?;
            let row_count = builder.get_row_count();
            if row_count.is_multiple_of(CHECK_INTERVAL) {
                check_caller(&caller)?;
            }
            let byte_count = builder.get_staged_size() + u64::from(row_count) * ROW_BYTES_MIN;
            if byte_count >= PART_BYTES {
                break;
            }
        }
        StagedDocuments::from_builder(builder, false, Box::new(()), self.options, caller)
    }
}

impl Writer {
    pub(super) fn start_spill(
        &self,
        version: FormatVersion,
        context: &RequestContext,
    ) -> UpsertSpill {
        let wait = (context.deadline - self.runtime.now()).mul_f64(SCRATCH_TIME_SHARE);
        let directory = self.config.scratch_directory.clone();
        UpsertSpill { directory, wait: wait.min(SCRATCH_WAIT_MAX), version, builder: None }
    }

    /// Returns the segments of `upserts`, each with the next of their rows. All were added to `spill`.
    pub(super) async fn store_deferred_upserts(
        &self,
        namespace: &Namespace,
        upserts: &DeferredUpserts,
        spill: UpsertSpill,
        context: &RequestContext,
    ) -> Result<Vec<NewSegment>> {
        if let Some(builder) = spill.builder {
            match self.store_spilled_rows(namespace, builder, upserts.options, context).await {
                Err(EngineError::Index(error @ (IndexError::Io(_) | IndexError::Corrupt(_)))) => {
                    tracing::warn!(namespace = %namespace.name, %error, "build of upserts failed, repeating it in memory");
                }
                result => return Ok(vec![result?]),
            }
        }
        let lock = self.segment_writer.memory_build_lock.lock();
        let _guard = self.runtime.run_until(context.deadline, lock).await?;
        self.store_parts(namespace, upserts, context).await
    }

    async fn store_spilled_rows(
        &self,
        namespace: &Namespace,
        builder: SegmentBuilder,
        options: BuildOptions,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        let stage = run_cancellable(&self.runtime, BlockingClass::Bulk, move |caller| {
            StagedDocuments::from_builder(builder, true, Box::new(()), options, caller)
        });
        let staged = self.runtime.run_until(context.deadline, stage).await??;
        self.segment_writer.store_documents(namespace, staged, context).await
    }

    async fn store_parts(
        &self,
        namespace: &Namespace,
        upserts: &DeferredUpserts,
        context: &RequestContext,
    ) -> Result<Vec<NewSegment>> {
        let mut parts = scopeguard::guard(Vec::new(), |parts| {
            self.segment_writer.discard_new_segments(&namespace.name, parts);
        });
        let mut remaining_rows = Some(upserts.rows.0.iter_rows(RowKind::Upsert).peekable());
        while let Some(mut rows) = remaining_rows {
            let upserts = upserts.clone();
            let stage = run_cancellable(&self.runtime, BlockingClass::Bulk, move |caller| {
                let staged = upserts.stage_part(&mut rows, caller)?;
                Ok((staged, rows.peek().is_some().then_some(rows)))
            });
            let staged;
            (staged, remaining_rows) = self.runtime.run_until(context.deadline, stage).await??;
            parts.push(self.segment_writer.store_documents(namespace, staged, context).await?);
        }
        Ok(ScopeGuard::into_inner(parts))
    }
}
