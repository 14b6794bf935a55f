//! Finishes a segment, and stores it inline or uploads it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use coldtier_crypto::DataKey;
use coldtier_index::build::{BuiltSegment, SegmentBuilder};
use coldtier_index::model::IndexError;
use coldtier_index::plan::DataLocation;
use coldtier_index::segment::attach_data_key;
use coldtier_runtime::BlockingClass;
use coldtier_storage::{RequestContext, StorageError, UploadSource, create_upload_pipe};

use super::LocalBuildRunner;
use super::cancellation::{Caller, CancellableWriter, run_cancellable};
use crate::Result;
use crate::build::job::{BuildOccasion, BuildOutput, OutputName};
use crate::head::{ObjectName, SegmentDescriptor};

/// A larger merge or patch stages its rows in scratch files, and uploads its output while it builds.
pub(crate) const MEMORY_OUTPUT_BYTES_MAX: u64 = 8 << 20;

/// The indexes of very short values can exceed the estimated length of a segment several times.
const LENGTH_MARGIN_FACTOR: u64 = 3;

/// The time in which the store may still apply the last request of a failed or cancelled upload.
const LATE_UPLOAD_DELAY: Duration = Duration::from_secs(1);

/// A built segment that has no location yet.
pub(crate) struct FinishedSegment {
    built: BuiltSegment,
    data: Bytes,
    is_encrypted: bool,
}

impl FinishedSegment {
    /// Finishes `builder` in memory. `caller` is from [`run_cancellable`].
    pub(crate) fn finish(
        builder: SegmentBuilder,
        caller: Weak<Caller>,
    ) -> Result<Self, IndexError> {
        let is_encrypted = builder.requires_encryption();
        let inner = Vec::with_capacity(builder.estimate_data_length());
        let (built, writer) =
            builder.finish_with_timeout(CancellableWriter { inner, caller }, false)?;
        Ok(Self { built, data: writer.inner.into(), is_encrypted })
    }
}

impl BuildOutput {
    fn from_object(name: OutputName, mut built: BuiltSegment, data_key: Option<DataKey>) -> Self {
        if let Some(data_key) = data_key {
            built.root = attach_data_key(built.root, data_key);
        }
        Self::new(name, built, None)
    }

    /// The data is the object `name`, unless there is `inline_data`.
    fn new(name: OutputName, built: BuiltSegment, inline_data: Option<Bytes>) -> Self {
        let location = inline_data.map_or(DataLocation::Object(name.segment), DataLocation::Inline);
        let descriptor =
            SegmentDescriptor::new(name.namespace, name.segment.nonce, built.root, location);
        Self { descriptor, ordinals: built.ordinals }
    }
}

impl LocalBuildRunner {
    /// Finishes `builder` on `pool`, and then stores it like [`Self::store_segment`].
    pub(super) async fn build_segment_in_memory(
        &self,
        name: OutputName,
        builder: SegmentBuilder,
        occasion: BuildOccasion,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<BuildOutput> {
        let output =
            run_cancellable(&self.runtime, pool, |caller| FinishedSegment::finish(builder, caller))
                .await?;
        self.store_segment(name, output, occasion, context).await
    }

    /// Gives `output` a location.
    pub(super) async fn store_segment(
        &self,
        name: OutputName,
        FinishedSegment { built, data, is_encrypted }: FinishedSegment,
        occasion: BuildOccasion,
        context: &RequestContext,
    ) -> Result<BuildOutput> {
        if built.root.len() as u64 + built.data_length <= occasion.get_tail_bytes(&self.config) {
            // The copy has no spare capacity, which the head cache would not count.
            return Ok(BuildOutput::new(name, built, Some(Bytes::copy_from_slice(&data))));
        }
        let name = self.select_layout(name, built.data_length, is_encrypted);
        let data_key =
            self.upload_segment(&name, UploadSource::Bytes(data), Arc::new(()), context).await?;
        Ok(BuildOutput::from_object(name, built, data_key))
    }

    /// Finishes `builder` on `pool`, and uploads its data meanwhile.
    /// A write that can repeat its build in memory sets `requires_fast_disk`.
    pub(super) async fn stream_segment(
        &self,
        name: OutputName,
        builder: SegmentBuilder,
        pool: BlockingClass,
        requires_fast_disk: bool,
        context: &RequestContext,
    ) -> Result<BuildOutput> {
        let estimated_length = builder.estimate_data_length() as u64;
        let name = self.select_layout(name, estimated_length, builder.requires_encryption());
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
        let upload = self.upload_segment(&name, UploadSource::Pipe(reader), cleanup_token, context);
        // A failure of either side makes the other fail too.
        match futures::join!(run_cancellable(&self.runtime, pool, build), upload) {
            (Ok(built), Ok(data_key)) => Ok(BuildOutput::from_object(name, built, data_key)),
            (Err(error), Ok(_) | Err(StorageError::IncompleteSource { .. })) => Err(error.into()),
            (_, Err(error)) => Err(error.into()),
        }
    }

    /// Returns the new `name` with the page seed and stripe length of an object of `data_length` bytes.
    pub(crate) fn select_layout(
        &self,
        name: OutputName,
        data_length: u64,
        is_encrypted: bool,
    ) -> OutputName {
        let is_striped = data_length >= self.config.striped_segment_bytes_min;
        let segment = name
            .segment
            .with_page_seed(Some((name.segment.nonce >> 96) as u32))
            .with_encryption(is_encrypted)
            .with_stripe_length(self.config.stripe_bytes.filter(|_| is_striped));
        OutputName { segment, ..name }
    }

    /// Reports whether an output of `data_length` bytes is uploaded while it is built.
    pub(super) fn should_stream(&self, data_length: u64) -> bool {
        self.config.scratch_directory.is_some() && data_length > MEMORY_OUTPUT_BYTES_MAX
    }

    /// Uploads the object `name`. If that fails or is cancelled, a cleanup with `token` deletes it.
    /// Returns the key of an encrypted object, which no other upload shares.
    async fn upload_segment(
        &self,
        name: &OutputName,
        source: UploadSource,
        token: Arc<()>,
        context: &RequestContext,
    ) -> Result<Option<DataKey>, StorageError> {
        let key = ObjectName::Segment(name.segment).get_key(&name.namespace);
        let cleanup = scopeguard::guard(token, |token| {
            self.cleaner.start_cleanup(&name.namespace, vec![key.clone()], LATE_UPLOAD_DELAY, token)
        });
        let data_key = name.segment.is_encrypted().then(DataKey::generate);
        // The upload finds the data key in the cache's state of the object, which this handle retains.
        let _object =
            data_key.map(|_| self.block_cache.open_object(&key, 0).with_data_key(data_key));
        self.block_cache.upload_object(&key, source, context).await?;
        scopeguard::ScopeGuard::into_inner(cleanup);
        Ok(data_key)
    }
}
