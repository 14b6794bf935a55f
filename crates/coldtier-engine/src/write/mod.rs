//! The write path. Upserts are bound, built and uploaded concurrently with other writes; only the
//! lookup of the rows that they replace, in the segments that are new by then, runs inside the commit.

mod ambiguous_retry;
mod apply;
mod binding;
mod deferred_upserts;
pub(crate) mod delegation;
mod dropped_vectors;
mod early_lookup;
mod prebuild;
mod prepare;
mod resolve;
mod rewrite;
mod serial;
mod staging;
mod widen;

use std::sync::{Arc, OnceLock};

use coldtier_index::model::{Schema, WriteRequest};
use coldtier_index::segment::{SegmentId, Snapshot};
use coldtier_runtime::Runtime;
use coldtier_storage::RequestClass;
use futures::future::ready;
use parking_lot::Mutex;

use self::prebuild::PrebuildState;
use self::prepare::WriteInput;
use self::resolve::lookups::Lookups;
use self::resolve::operations::RowOperations;
use self::resolve::unchanged_rows::UnchangedRowCache;
use self::serial::SerialWrite;
use crate::build::SegmentWriter;
use crate::build::segment_writer::NewSegment;
use crate::catalog::Catalog;
use crate::commit::Committer;
use crate::compaction::Compactor;
use crate::context::create_context;
use crate::environment::Environment;
use crate::head::{Head, HeadSegment, StoredHead};
use crate::key_ring::{KeyRing, NamespaceKey};
use crate::namespace::activity::ActiveWrite;
use crate::namespace::registry::Registry;
use crate::ordering::WriteOrder;
use crate::snapshot::segment_reader::SegmentReader;
use crate::{
    ClusterFormat, EngineConfig, EngineError, NamespaceName, Preparation, Result, WriteOptions,
    WriteOutcome,
};

/// A write that is bound to a schema and whose upserts are stored.
struct PreparedWrite {
    writer: Arc<Writer>,
    /// The schema that the write was bound against, and the one that results.
    base_schema: Option<Arc<Schema>>,
    schema: Arc<Schema>,
    operations: Arc<RowOperations>,
    /// Each holds the next upserts. Those that fail their condition are committed as deleted rows.
    upserts: Vec<NewSegment>,
    may_create: bool,
    /// The key of the encrypted namespace that the write creates.
    new_key: Option<NamespaceKey>,
    has_condition: bool,
    /// The incarnation whose listing marker is stored.
    incarnation: u64,
    prebuild: Mutex<PrebuildState>,
    /// The lookups from before the commit.
    lookups: OnceLock<Arc<Lookups>>,
}

/// Prepares and commits writes of rows.
pub(crate) struct Writer {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    format: Arc<dyn ClusterFormat>,
    registry: Arc<Registry>,
    key_ring: Arc<KeyRing>,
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
            format: environment.format.clone(),
            registry: environment.registry.clone(),
            key_ring: environment.key_ring.clone(),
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
            self.wait_for_serial_attempt(name, options.clone()).await?;
        }
        Ok(outcome)
    }

    /// A serial attempt must not wait, since an earlier write may need its reservation.
    async fn wait_for_serial_attempt(
        &self,
        name: &NamespaceName,
        mut options: WriteOptions,
    ) -> Result<()> {
        options.refresh_deadline();
        self.committer
            .run_until_moved(name, &options, self.write_order.wait_for_turn(&options))
            .await?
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
        let _active_write = ActiveWrite::start(
            &namespace.write_activity,
            &self.runtime,
            self.config.idle_compaction_delay,
        );
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let (namespace, context, input) = (&namespace, &context, WriteInput::new(request, options));
        if preparation == Preparation::Serial {
            let prepare =
                |_| ready(Ok(SerialWrite::new(self.clone(), input, Box::new(reservation))));
            return self.committer.attempt_mutation(namespace, options, context, prepare).await;
        }
        let prepare = |stored: Arc<StoredHead>| async move {
            // The preparation would store a listing marker for a namespace that stays absent.
            if stored.head.contents.is_none()
                && self.committer.predict_ambiguity(namespace.slot, &stored.head, options)
            {
                return Err(EngineError::AmbiguousRetry);
            }
            let prepare = self.prepare_write(namespace, &stored.head, input, reservation, context);
            self.committer.run_until_moved(name, options, prepare).await?
        };
        match self.committer.attempt_mutation(namespace, options, context, prepare).await {
            // Only a commit verifies the head that a refusal depends on.
            Err(error) if error.is_refusal() => Ok(None),
            result => result,
        }
    }
}

fn create_snapshot(schema: &Arc<Schema>, segments: &[HeadSegment]) -> Snapshot {
    let segments = segments
        .iter()
        .map(|segment| segment.live.clone().with_id(SegmentId(segment.id)))
        .collect();
    Snapshot { schema: schema.clone(), segments }
}

fn check_target(name: &NamespaceName, head: &Head, may_create: bool) -> Result<()> {
    head.check_key()?;
    if !may_create {
        head.get_contents(name)?;
    }
    head.check_writable(name)
}
