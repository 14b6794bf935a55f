//! Turns documents into a segment that a commit can add: inline if it fits the tail, else uploaded.

use std::io::{self, Write};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use coldtier_index::model::IndexError;
use coldtier_index::plan::{DataLocation, SegmentName};
use coldtier_index::segment::{BuiltSegment, Segment, SegmentBuilder};
use coldtier_runtime::BlockingClass;
use coldtier_storage::{RequestContext, StorageError, UploadSource, create_upload_pipe};
use futures::future::join_all;

use super::SegmentWriter;
use crate::head::{HeadSegment, ObjectName};
use crate::namespace::Namespace;
use crate::{NamespaceName, Result, SegmentObject};

/// A larger merge or patch stages its rows in scratch files, and uploads its output while it builds.
pub(crate) const MEMORY_OUTPUT_BYTES_MAX: u64 = 8 << 20;

const UNCOMPRESSED_SHARE_DIVISOR: u64 = 32;

/// The indexes of very short values can exceed the estimated length of a segment several times.
const LENGTH_MARGIN_FACTOR: u64 = 3;

/// The time in which the store may still apply the last request of a failed or cancelled upload.
const LATE_UPLOAD_DELAY: Duration = Duration::from_secs(1);

/// Ends a build at its next output once `caller` has been dropped.
struct CancellableWriter<W> {
    inner: W,
    caller: Weak<()>,
}

impl<W: Write> Write for CancellableWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        check_caller(&self.caller).map_err(io::Error::other)?;
        self.inner.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

/// Fails if nobody waits for the result of [`SegmentWriter::run_build`].
fn check_caller(caller: &Weak<()>) -> Result<(), IndexError> {
    if caller.strong_count() == 0 { Err(IndexError::Cancelled) } else { Ok(()) }
}

/// A built segment that has no location yet.
pub(crate) struct SegmentOutput {
    built: BuiltSegment,
    data: Bytes,
}

/// A segment that is ready to be committed.
#[derive(Clone)]
pub(crate) struct NewSegment {
    pub(crate) segment: HeadSegment,
    /// The ordinal of each document, in the order in which they were added.
    pub(crate) ordinals: Arc<[u32]>,
}

impl SegmentOutput {
    /// Finishes `builder` in memory. `caller` is from [`SegmentWriter::run_build`].
    pub(crate) fn finish(builder: SegmentBuilder, caller: Weak<()>) -> Result<Self, IndexError> {
        let inner = Vec::with_capacity(builder.estimate_data_length());
        let (built, writer) =
            builder.finish_with_timeout(CancellableWriter { inner, caller }, false)?;
        Ok(Self { built, data: writer.inner.into() })
    }
}

impl NewSegment {
    fn open(name: SegmentName, built: BuiltSegment, location: DataLocation) -> Result<Self> {
        let segment = HeadSegment::new(name.nonce, Segment::open(built.root, location)?);
        Ok(Self { segment, ordinals: built.ordinals.into() })
    }
}

impl SegmentWriter {
    /// Runs `build` on `pool`, with a reference that expires when this future is dropped.
    pub(crate) async fn run_build<T: Send + 'static>(
        &self,
        pool: BlockingClass,
        build: impl FnOnce(Weak<()>) -> Result<T, IndexError> + Send + 'static,
    ) -> Result<T, IndexError> {
        let guard = Arc::new(());
        let caller = Arc::downgrade(&guard);
        self.runtime.run_blocking(pool, || check_caller(&caller).and_then(|()| build(caller))).await
    }

    /// Finishes `builder` on `pool`, and then stores it like [`Self::store_segment`].
    pub(crate) async fn build_segment_in_memory(
        &self,
        namespace: &Namespace,
        builder: SegmentBuilder,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        let output = self.run_build(pool, |caller| SegmentOutput::finish(builder, caller)).await?;
        self.store_segment(namespace, output, context).await
    }

    /// Returns the size up to which a new segment stays uncompressed: a small part of
    /// the namespace that the next flush rewrites.
    pub(crate) fn get_uncompressed_bytes_max(&self, namespace: &Namespace) -> u64 {
        let stored = namespace.get_cached_head().stored;
        let stored_bytes: u64 =
            stored.head.get_segments().iter().map(HeadSegment::get_stored_bytes).sum();
        self.config.tail_bytes.min(stored_bytes / UNCOMPRESSED_SHARE_DIVISOR)
    }

    /// Gives `output` a location. The commit must check the generation of an uploaded segment.
    pub(crate) async fn store_segment(
        &self,
        namespace: &Namespace,
        SegmentOutput { built, data }: SegmentOutput,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        let name = self.create_segment_name(namespace);
        if built.root.len() as u64 + built.data_length <= self.config.tail_bytes {
            // The copy has no spare capacity, which the head cache would not count.
            return NewSegment::open(
                name,
                built,
                DataLocation::Inline(Bytes::copy_from_slice(&data)),
            );
        }
        let name = self.select_layout(name, built.data_length);
        self.upload_segment(namespace, name, UploadSource::Bytes(data), Arc::new(()), context)
            .await?;
        NewSegment::open(name, built, DataLocation::Object(name))
    }

    /// Finishes `builder` on `pool`, and uploads its data meanwhile. The commit must check the
    /// generation of the segment. A write that can repeat its build in memory sets `requires_fast_disk`.
    pub(crate) async fn stream_segment(
        &self,
        namespace: &Namespace,
        builder: SegmentBuilder,
        pool: BlockingClass,
        requires_fast_disk: bool,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        let estimated_length = builder.estimate_data_length() as u64;
        let name = self.select_layout(self.create_segment_name(namespace), estimated_length);
        let cleanup_token = Arc::new(());
        let build_token = cleanup_token.clone();
        let (inner, reader) = create_upload_pipe(estimated_length * LENGTH_MARGIN_FACTOR);
        let build = move |caller| {
            // A cancelled build keeps its scratch files until it returns.
            let _token = build_token;
            let (built, writer) = builder
                .finish_with_timeout(CancellableWriter { inner, caller }, requires_fast_disk)?;
            writer.inner.finish()?;
            Ok::<_, IndexError>(built)
        };
        let upload = self.upload_segment(
            namespace,
            name,
            UploadSource::Pipe(reader),
            cleanup_token,
            context,
        );
        // A failure of either side makes the other fail too.
        match futures::join!(self.run_build(pool, build), upload) {
            (Ok(built), Ok(())) => NewSegment::open(name, built, DataLocation::Object(name)),
            (Err(error), Ok(()) | Err(StorageError::IncompleteSource { .. })) => Err(error.into()),
            (_, Err(error)) => Err(error.into()),
        }
    }

    /// Uploads the object `name`. If that fails or is cancelled, a cleanup with `token` deletes it.
    async fn upload_segment(
        &self,
        namespace: &Namespace,
        name: SegmentName,
        source: UploadSource,
        token: Arc<()>,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let key = ObjectName::Segment(name).get_key(&namespace.name);
        let cleanup = scopeguard::guard(token, |token| {
            self.start_cleanup(&namespace.name, vec![key.clone()], LATE_UPLOAD_DELAY, token)
        });
        self.block_cache.upload(&key, source, context).await?;
        scopeguard::ScopeGuard::into_inner(cleanup);
        Ok(())
    }

    /// Returns the new `name` with the page seed and stripe length of an object of `data_length` bytes.
    fn select_layout(&self, name: SegmentName, data_length: u64) -> SegmentName {
        name.with_page_seed(Some((name.nonce >> 96) as u32))
            .with_stripe_length(self.select_stripe_length(data_length))
    }

    fn select_stripe_length(&self, data_length: u64) -> Option<u64> {
        self.config.stripe_bytes.filter(|_| data_length >= self.config.striped_segment_bytes_min)
    }

    /// Names a new object in the newest known upload generation.
    pub(crate) fn create_segment_name(&self, namespace: &Namespace) -> SegmentName {
        let generation = namespace.get_cached_head().stored.head.log.upload_generation;
        SegmentName { generation, nonce: self.runtime.generate_u128() }
    }

    /// Reports whether an output of `data_length` bytes is uploaded while it is built.
    pub(crate) fn should_stream(&self, data_length: u64) -> bool {
        self.config.scratch_directory.is_some() && data_length > MEMORY_OUTPUT_BYTES_MAX
    }

    /// Lets the replicas of namespace `name` load the uploaded `segments`, before their commit.
    pub(crate) async fn stage_segments(&self, name: &NamespaceName, segments: &[HeadSegment]) {
        let objects = segments.iter().filter_map(SegmentObject::from_segment);
        join_all(objects.map(|object| self.ownership.stage_object(name, object))).await;
    }
}
