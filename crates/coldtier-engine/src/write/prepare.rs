//! Binds a write to the schema and stores its upserts, which can precede its commit.

use std::sync::{Arc, OnceLock};

use coldtier_index::format::FormatVersion;
use coldtier_index::model::bind::{bind_write, bind_write_and_free_upserts};
use coldtier_index::model::{Document, IndexError, PatternPermit, Schema, WriteRequest};
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestContext;
use futures::future::try_join;
use parking_lot::Mutex;

use super::resolve::operations::RowOperations;
use super::{PreparedWrite, Writer, ambiguous_retry, check_target};
use crate::build::job::BuildInputs;
use crate::build::local::cancellation::run_cancellable;
use crate::build::local::documents::StagedDocuments;
use crate::config::SMALL_BODY_BYTES;
use crate::head::Head;
use crate::namespace::Namespace;
use crate::ordering::WriteSet;
use crate::{Result, WriteOptions, WritePosition};

/// The most upserts of a small write whose body size is unknown.
const FOREGROUND_ROW_COUNT_MAX: usize = 128;

/// A write before its preparation.
#[derive(Clone)]
pub(super) struct WriteInput {
    pub(super) request: Arc<WriteRequest>,
    pub(super) position: Option<WritePosition>,
    /// The pool that binds the request and builds its upserts.
    pub(super) pool: BlockingClass,
    pub(super) may_spill: bool,
}

impl WriteInput {
    pub(super) fn new(request: WriteRequest, options: &WriteOptions) -> Self {
        let is_small = match &options.attempt {
            Some(attempt) => attempt.body_size <= SMALL_BODY_BYTES,
            None => request.upserts.len() <= FOREGROUND_ROW_COUNT_MAX,
        };
        let pool = if is_small { BlockingClass::Foreground } else { BlockingClass::Bulk };
        Self {
            request: Arc::new(request),
            position: options.position.clone(),
            pool,
            may_spill: false,
        }
    }

    /// Returns the schema after the write, its operations and its upserts.
    fn bind_request(
        self,
        base_schema: Option<&Schema>,
        version: FormatVersion,
        permit: &PatternPermit,
    ) -> Result<(Arc<Schema>, RowOperations, Vec<Document>), IndexError> {
        let Self { mut request, position, .. } = self;
        let (schema, mut bound) = match Arc::get_mut(&mut request) {
            Some(request) => bind_write_and_free_upserts(base_schema, request, version, permit)?,
            // A serial write may be bound again.
            None => bind_write(base_schema, &request, version, permit)?,
        };
        if let Some(position) = position {
            position.set_write_set(WriteSet::new(&request, &bound, base_schema, &schema));
        }
        let (schema, documents) = (Arc::new(schema), std::mem::take(&mut bound.upserts));
        let operations = RowOperations::new(bound, &documents, &request, &schema);
        Ok((schema, operations, documents))
    }
}

/// The upserts of a bound write.
enum Upserts {
    Empty,
    /// A small write stages them while it binds, so that it waits for a thread only once.
    Staged(StagedDocuments),
    Bulk(BuildInputs),
}

impl Writer {
    pub(super) async fn prepare_write(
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
        let new_key = match request.encryption.as_ref().filter(|_| head.contents.is_none()) {
            Some(tenant_key) => Some(Box::pin(self.key_ring.create_key(tenant_key)).await?),
            None => None,
        };

        let base_schema = head.contents.as_ref().map(|contents| contents.schema.clone());
        let (pool, options) =
            (*pool, self.segment_writer.create_build_options(namespace, input.may_spill));
        let bind = {
            let (base_schema, runner) =
                (base_schema.clone(), self.segment_writer.local_runner.clone());
            move |caller| {
                let permit = &PatternPermit::assume_pool_thread();
                let (schema, operations, documents) =
                    input.bind_request(base_schema.as_deref(), options.format_version, permit)?;
                let reservation = Box::new(reservation);
                let upserts = if documents.is_empty() {
                    Upserts::Empty
                } else if pool == BlockingClass::Foreground {
                    Upserts::Staged(runner.stage_documents(
                        &schema,
                        documents,
                        reservation,
                        options,
                        caller,
                    )?)
                } else {
                    Upserts::Bulk(BuildInputs::Documents(documents, reservation))
                };
                Ok((schema, operations, upserts))
            }
        };
        let bind = run_cancellable(&self.runtime, pool, bind);
        let (schema, operations, upserts) =
            self.runtime.run_until(context.deadline, bind).await??;
        let store_upserts = async {
            let writer = &self.segment_writer;
            Ok(Some(match upserts {
                Upserts::Empty => return Ok(None),
                Upserts::Staged(staged) => {
                    writer.store_documents(namespace, staged, context).await?
                }
                Upserts::Bulk(inputs) => {
                    writer
                        .build_segment(namespace, inputs, schema.clone(), options, pool, context)
                        .await?
                }
            }))
        };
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
            new_key,
            has_condition,
            incarnation,
            prebuild: Mutex::default(),
            lookups: OnceLock::new(),
        })
    }
}
