//! Binds a write to the schema and stores its upserts, which can precede its commit.

use std::sync::{Arc, OnceLock};

use coldtier_index::model::{PatternPermit, RowKind, WriteRequest};
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestContext;
use futures::future::try_join;
use parking_lot::Mutex;

use super::binding::{BoundRequest, bind_request};
use super::deferred_upserts::{DeferredUpserts, UpsertSpill};
use super::{PreparedWrite, Writer, ambiguous_retry, check_target};
use crate::build::job::{BuildInputs, MemoryReservation};
use crate::build::local::cancellation::run_cancellable;
use crate::build::local::documents::StagedDocuments;
use crate::config::SMALL_BODY_BYTES;
use crate::head::Head;
use crate::namespace::Namespace;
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
}

impl WriteInput {
    pub(super) fn new(request: WriteRequest, options: &WriteOptions) -> Self {
        let is_small = match &options.attempt {
            Some(attempt) => attempt.body_size <= SMALL_BODY_BYTES,
            None => request.count_rows(RowKind::Upsert) <= FOREGROUND_ROW_COUNT_MAX,
        };
        let pool = if is_small { BlockingClass::Foreground } else { BlockingClass::Bulk };
        Self { request: Arc::new(request), position: options.position.clone(), pool }
    }
}

/// The upserts of a bound write.
enum Upserts {
    Empty,
    /// A small write stages them while it binds, so that it waits for a thread only once.
    Staged(StagedDocuments),
    Bulk(BuildInputs),
    Deferred(DeferredUpserts, Box<UpsertSpill>, MemoryReservation),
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
        let WriteInput { request, position, pool } = input;
        let has_upserts = request.count_rows(RowKind::Upsert) > 0;
        let may_create = request.create_namespace.unwrap_or(has_upserts);
        check_target(&namespace.name, head, may_create)?;
        let has_condition = ambiguous_retry::has_condition(&request);
        let new_key = match request.encryption.as_ref().filter(|_| head.contents.is_none()) {
            Some(tenant_key) => Some(Box::pin(self.key_ring.create_key(tenant_key)).await?),
            None => None,
        };

        let base_schema = head.contents.as_ref().map(|contents| contents.schema.clone());
        let options = self.segment_writer.create_build_options(namespace, false);
        let bind = {
            let base_schema = base_schema.clone();
            let mut spill = (request.deferred_rows.is_some())
                .then(|| Box::new(self.start_spill(options.format_version, context)));
            move |caller| {
                let permit = &PatternPermit::assume_pool_thread();
                let deferred_rows = request.deferred_rows.clone();
                let mut documents = Vec::with_capacity(request.upserts.len());
                let add_upsert = |schema: &_, document| match &mut spill {
                    Some(spill) => spill.add_document(schema, &document),
                    None => documents.push(document),
                };
                let (base_schema, version) = (base_schema.as_deref(), options.format_version);
                let BoundRequest { schema, operations, write_set } =
                    bind_request(request, base_schema, version, permit, add_upsert)?;
                if let Some(position) = position {
                    position.set_write_set(write_set);
                }
                let reservation = Box::new(reservation);
                let upserts = if !has_upserts {
                    Upserts::Empty
                } else if let Some((rows, spill)) = deferred_rows.zip(spill) {
                    let upserts = DeferredUpserts { rows, schema: schema.clone(), options };
                    Upserts::Deferred(upserts, spill, reservation)
                } else if pool == BlockingClass::Foreground {
                    Upserts::Staged(StagedDocuments::from_documents(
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
            Ok(vec![match upserts {
                Upserts::Empty => return Ok(Vec::new()),
                Upserts::Deferred(upserts, spill, _reservation) => {
                    let store = self.store_deferred_upserts(namespace, &upserts, *spill, context);
                    return Box::pin(store).await;
                }
                Upserts::Staged(staged) => {
                    writer.store_documents(namespace, staged, context).await?
                }
                Upserts::Bulk(inputs) => {
                    writer
                        .build_segment(namespace, inputs, schema.clone(), options, pool, context)
                        .await?
                }
            }])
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
