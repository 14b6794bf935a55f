//! Applies a prepared write to a head, inside its commit.

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::model::IndexError;
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestContext;

use super::dropped_vectors::VectorDrop;
use super::resolve::Resolution;
use super::{PreparedWrite, check_target, create_snapshot, widen};
use crate::build::segment_writer::NewSegment;
use crate::commit::{CommitScope, Mutation, PreparedMutation, check_generation};
use crate::error::{CommitError, CommitResult};
use crate::head::{Contents, Encryption, Head, HeadSegment};
use crate::namespace::Namespace;
use crate::namespace::activity::WriteKind;
use crate::{EngineError, Result, WriteOptions, WriteOutcome};

#[async_trait]
impl PreparedMutation for PreparedWrite {
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        let upserts = self.upserts.iter().map(|upserts| upserts.segment.clone());
        upserts.chain(self.prebuild.lock().rows.segments.iter().cloned()).collect()
    }

    async fn prepare_commit(&self, namespace: &Namespace, context: &RequestContext) {
        self.look_up_rows(namespace, context).await;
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
        if !self.is_schema_valid(head) || head.log.incarnation != self.incarnation {
            return Err(CommitError::Stale);
        }
        check_generation(head, &self.get_new_segments())
    }
}

impl PreparedWrite {
    pub(super) fn is_schema_valid(&self, head: &Head) -> bool {
        let current_schema = head.contents.as_ref().map(|contents| &contents.schema);
        current_schema == self.base_schema.as_ref() || current_schema == Some(&self.schema)
    }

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
            let pool = Some(BlockingClass::WriteScan);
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
        let (reader, pool) = (&self.writer.segment_reader, Some(BlockingClass::WriteScan));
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
        let contents = head.contents.get_or_insert_with(|| Contents {
            encryption: self.new_key.clone().map(Encryption::Open),
            ..Contents::new(Arc::default(), now_ms)
        });
        contents.schema = self.schema.clone();
        for (segment, ordinals) in contents.segments.iter_mut().zip(&deleted_rows) {
            segment.delete_rows(ordinals);
        }
        contents.segments.extend(rewritten);
        let mut start = 0;
        for NewSegment { mut segment, ordinals } in self.upserts.iter().cloned() {
            let indexes = skipped_upserts.range(start..start + ordinals.len() as u32);
            segment.delete_rows(&indexes.map(|index| ordinals[(index - start) as usize]).collect());
            start += ordinals.len() as u32;
            contents.segments.push(segment);
        }
        Ok(outcome)
    }

    pub(super) fn get_kind(&self) -> WriteKind {
        match self.upserts.first() {
            _ if self.operations.disable_backpressure => WriteKind::Unthrottled,
            Some(upserts) if !upserts.segment.is_inline() => WriteKind::Bulk,
            _ => WriteKind::Edit,
        }
    }

    /// The build of an index starts after its commit, so no retry helps the write that enables it.
    pub(super) fn convert_index_error(&self, error: EngineError) -> EngineError {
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
