//! Copies immutable objects, and verifies the copies. See `journal/copy-verification.md`.
//!
//! Each stored object, so each member of a striped one, is copied by itself. The store copies it, and
//! this node reads back the first copy of each source. For a later one, it reads one byte and
//! compares the length and a [`Proof`]. If the store refuses to copy, or its copy is invalid, the
//! pages pass through this node, which repairs the copy or names the damaged source.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use coldtier_runtime::{Budget, FairQueue, MemoryBudgets, Runtime, TaskClass};
use futures::future::{join_all, try_join, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::copy_window::CopyWindow;
use super::pages::{PageCodec, align_range, compute_encoded_length};
use super::ranges::{get_length, split_at_multiples};
use super::read::read_extents;
use super::stripes::{Extent, list_object_ranges, locate_range};
use super::upload::{
    CONCURRENT_PARTS_MAX, EncodedPart, PartResult, Upload, select_encoding_pool, store_striped_flag,
};
use super::verified_sources::{Proof, SourceRecord, VerifiedSources};
use crate::backend::{Operation, Response};
use crate::keys::{list_stored_keys, parse_stripe_length};
use crate::{BackendError, ETag, GetOutcome, RequestContext, Storage, StorageError};

/// The length of each GET that reads a copy back. It fits the smallest bulk window.
const VERIFICATION_READ_LENGTH: u64 = 4 << 20;

/// Makes the copies of one node.
pub struct ObjectCopier {
    storage: Storage,
    part_memory: Arc<FairQueue>,
    verified_sources: Mutex<VerifiedSources>,
    /// By whether the bucket is one of another store, and by its index.
    windows: Mutex<BTreeMap<(bool, usize), Arc<CopyWindow>>>,
}

/// What the store has under one key: an object without stripes, or a member of a striped one.
struct Member<'a> {
    object_key: &'a str,
    object_length: u64,
    index: usize,
    stored_key: String,
    /// Excludes the checksums.
    stored_length: u64,
}

/// The copy of one [`Member`].
struct MemberCopy<'a> {
    copier: &'a ObjectCopier,
    storage: &'a Storage,
    /// The store of the source, if it is not `storage`.
    other_storage: Option<&'a Storage>,
    runtime: &'a Runtime,
    source: Member<'a>,
    destination: Member<'a>,
    context: &'a RequestContext,
}

impl ObjectCopier {
    /// Creates a copier that has verified no source.
    pub fn new(storage: Storage, memory: &MemoryBudgets) -> Self {
        let part_memory = memory[Budget::CopiedParts].clone();
        Self { storage, part_memory, verified_sources: Mutex::default(), windows: Mutex::default() }
    }

    /// Returns the window of the reads of `member`, which is in `other_storage` if there is one.
    fn open_window(&self, other_storage: Option<&Storage>, member: &Member<'_>) -> Arc<CopyWindow> {
        let bucket_index = other_storage.unwrap_or(&self.storage).select_bucket(&member.stored_key);
        let create_window = || CopyWindow::new(self.storage.get_runtime().clone());
        let mut windows = self.windows.lock();
        windows.entry((other_storage.is_some(), bucket_index)).or_insert_with(create_window).clone()
    }

    /// Copies an uploaded object of `logical_length` bytes to a new key. It succeeds only if every
    /// page of the copy is valid.
    ///
    /// # Panics
    /// If the keys differ in their stripe length.
    pub async fn copy_object(
        &self,
        source_key: &str,
        destination_key: &str,
        logical_length: u64,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        self.copy_members(None, source_key, destination_key, logical_length, context).await
    }

    /// Like [`Self::copy_object`], for a source in `other_storage`. Its pages pass through this node,
    /// which verifies them.
    pub async fn transfer_object(
        &self,
        other_storage: &Storage,
        source_key: &str,
        destination_key: &str,
        logical_length: u64,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        self.copy_members(Some(other_storage), source_key, destination_key, logical_length, context)
            .await
    }

    /// Reads every page of the object `key`, and fails if one is invalid.
    pub async fn verify_object(
        &self,
        key: &str,
        logical_length: u64,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let members = Member::list_members(key, logical_length);
        let checks = members.iter().map(|member| member.verify_pages(self, context));
        try_join_all(checks).await.map(drop)
    }

    /// Reads one byte of each member of the object `key`, and fails if one has the wrong length.
    pub async fn verify_length(
        &self,
        key: &str,
        logical_length: u64,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let members = Member::list_members(key, logical_length);
        let checks = members.iter().map(|member| member.read_etag(&self.storage, context));
        try_join_all(checks).await.map(drop)
    }

    async fn copy_members(
        &self,
        other_storage: Option<&Storage>,
        source_key: &str,
        destination_key: &str,
        logical_length: u64,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        assert_eq!(parse_stripe_length(source_key), parse_stripe_length(destination_key));
        let (storage, runtime) = (&self.storage, self.storage.get_runtime());
        store_striped_flag(storage, destination_key, context).await?;
        let [sources, destinations] =
            [source_key, destination_key].map(|key| Member::list_members(key, logical_length));
        let copies = sources.into_iter().zip(destinations).map(|(source, destination)| {
            MemberCopy {
                copier: self,
                storage,
                other_storage,
                runtime,
                source,
                destination,
                context,
            }
            .run_copy()
        });
        join_all(copies).await.into_iter().collect()
    }

    /// Returns whether this node would receive the pages of a copy of the object `source_key` to a
    /// key in the bucket at `bucket_index`. It also does if the store's copy turns out invalid.
    pub fn requires_transfer(
        &self,
        source_key: &str,
        logical_length: u64,
        bucket_index: usize,
    ) -> bool {
        let (sources, now) = (self.verified_sources.lock(), self.storage.get_runtime().now());
        let stored_keys = list_stored_keys(source_key, logical_length);
        self.storage.select_bucket(source_key) != bucket_index
            || !stored_keys.iter().all(|key| sources.has_proof(key, now))
    }
}

/// Reports whether `storage` has the wrong length for the object `key`, or an invalid page at the
/// `offset` of a [`StorageError::Corrupt`]. Other ranges must agree, since a faulty link may damage
/// equal responses equally.
pub async fn confirm_corruption(
    storage: &Storage,
    key: &str,
    logical_length: u64,
    offset: u64,
    context: &RequestContext,
) -> Result<bool, StorageError> {
    for member in Member::list_members(key, logical_length) {
        match member.read_etag(storage, context).await {
            Err(StorageError::Corrupt { .. }) => return Ok(true),
            result => result?,
        };
    }
    if offset >= logical_length {
        return Ok(false);
    }
    let page = align_range(&(offset..offset + 1), logical_length);
    let extent = &locate_range(key, logical_length, page.clone())[0];
    let [start, end] =
        [0, get_length(&page)].map(|length| compute_encoded_length(extent.stored_offset + length));
    let middle = start + (end - start) / 3;
    let mut parts = Vec::new();
    for range in [start..end, start..middle, middle..end] {
        match storage.get_object_part(&extent.stored_key, Some(range), None, context).await? {
            GetOutcome::Found { bytes, .. } => parts.push(bytes),
            _ => return Ok(false),
        }
    }
    Ok(parts[0] == parts[1..].concat()
        && PageCodec::for_store(key).decode(page, &parts[0]).is_err())
}

impl<'a> Member<'a> {
    fn list_members(object_key: &'a str, object_length: u64) -> Vec<Self> {
        let stripe_length = parse_stripe_length(object_key).unwrap_or_default();
        let create_member = |(index, stored_key)| {
            let start = index as u64 * stripe_length;
            let stored_length =
                locate_range(object_key, object_length, start..start + 1)[0].stored_length;
            Self { object_key, object_length, index, stored_key, stored_length }
        };
        let stored_keys = list_stored_keys(object_key, object_length);
        stored_keys.into_iter().enumerate().map(create_member).collect()
    }

    /// Returns the extents of the logical `stored_range` under `stored_key`.
    fn list_extents(&self, stored_range: Range<u64>) -> Vec<Extent> {
        let ranges = list_object_ranges(self.object_key, self.index, stored_range).into_iter();
        ranges.flat_map(|range| locate_range(self.object_key, self.object_length, range)).collect()
    }

    /// Reads all pages within the windows, and returns the ETags of the responses.
    async fn verify_pages(
        &self,
        copier: &ObjectCopier,
        context: &RequestContext,
    ) -> Result<BTreeSet<ETag>, StorageError> {
        let codec = PageCodec::for_store(self.object_key);
        let (storage, window) = (&copier.storage, &copier.open_window(None, self));
        let verify_range = |range: Range<u64>| async move {
            let (scheduler, key) = (storage.get_scheduler(), &self.stored_key);
            let permit = window.acquire_permit(key, get_length(&range), context).await?;
            let reservation = scheduler.reserve_bulk_read(key, get_length(&range), context).await;
            let extents = &self.list_extents(range);
            let read = read_extents(storage, codec, extents, context);
            Ok(permit.run_reserved_read(reservation, read).await?.1)
        };
        let ranges = split_at_multiples(0..self.stored_length, VERIFICATION_READ_LENGTH);
        let reads = stream::iter(ranges).map(verify_range).buffer_unordered(CONCURRENT_PARTS_MAX);
        reads.boxed().try_collect().await
    }

    /// Reads one byte, and fails if the member has the wrong length.
    async fn read_etag(
        &self,
        storage: &Storage,
        context: &RequestContext,
    ) -> Result<ETag, StorageError> {
        let operation = Operation::Get { range: Some(0..1), if_none_match: None };
        match storage.execute_operation(&self.stored_key, operation, context).await {
            Ok(Response::Object { etag, object_length, .. })
                if object_length == compute_encoded_length(self.stored_length) =>
            {
                Ok(etag)
            }
            Ok(_)
            | Err(StorageError::Unavailable {
                source: BackendError::RangeNotSatisfiable, ..
            }) => Err(StorageError::Corrupt { key: self.stored_key.clone(), offset: 0 }),
            Err(error) => Err(error),
        }
    }
}

impl MemberCopy<'_> {
    async fn run_copy(self) -> Result<(), StorageError> {
        let [source_bucket, destination_bucket] = [&self.source, &self.destination]
            .map(|member| self.storage.select_bucket(&member.stored_key));
        if self.other_storage.is_none() && source_bucket == destination_bucket {
            let record = self.copier.verified_sources.lock().open_record(&self.source.stored_key);
            match self.copy_in_store(&record).await {
                Err(
                    StorageError::Unavailable {
                        source: BackendError::Refused(_) | BackendError::RangeNotSatisfiable,
                        ..
                    }
                    | StorageError::Corrupt { .. }
                    | StorageError::NotFound { .. },
                ) => record.set_proof(None, self.runtime.now()),
                result => return result,
            }
        }
        let Self { storage, context, .. } = self;
        let upload =
            Upload { storage, key: &self.destination.stored_key, stripe_length: None, context };
        upload.write_ranges(self.source.stored_length, |range| self.read_part(range)).await
    }

    async fn copy_in_store(&self, record: &SourceRecord) -> Result<(), StorageError> {
        let mut failed_proof = None;
        loop {
            let guard = self.wait_until_deadline(record.verification_lock.lock()).await?;
            let proof = record.get_proof(self.runtime.now());
            let Some(proof) = proof.filter(|proof| Some(proof) != failed_proof.as_ref()) else {
                let proof = self.copy_and_read_back(failed_proof).await?;
                record.set_proof(proof, self.runtime.now());
                return Ok(());
            };
            drop(guard);
            self.send_copy_request().await?;
            if self.check_proof(&proof).await? {
                return Ok(());
            }
            failed_proof = Some(proof);
        }
    }

    async fn send_copy_request(&self) -> Result<(), StorageError> {
        self.storage
            .copy_object(&self.source.stored_key, &self.destination.stored_key, self.context)
            .await
    }

    /// Returns whether `proof` holds after a copy. The destination has the right length in any case.
    async fn check_proof(&self, proof: &Proof) -> Result<bool, StorageError> {
        let read_destination = self.destination.read_etag(self.storage, self.context);
        Ok(match proof {
            Proof::DestinationETag(etag) => read_destination.await? == *etag,
            Proof::SourceETag(etag) => {
                try_join(read_destination, self.source.read_etag(self.storage, self.context))
                    .await?
                    .1
                    == *etag
            }
        })
    }

    /// Returns the proof for later copies, unless the destination has changed while it was read.
    async fn copy_and_read_back(
        &self,
        failed_proof: Option<Proof>,
    ) -> Result<Option<Proof>, StorageError> {
        let source_etag = match failed_proof {
            Some(_) => Some(self.source.read_etag(self.storage, self.context).await?),
            None => None,
        };
        self.send_copy_request().await?;
        let mut etags = self.destination.verify_pages(self.copier, self.context).await?;
        let proof = etags.pop_first().filter(|_| etags.is_empty()).map(Proof::DestinationETag);
        // Two valid copies with different ETags show that the store does not hash their contents.
        Ok(match source_etag {
            Some(etag) if proof != failed_proof => Some(Proof::SourceETag(etag)),
            _ => proof,
        })
    }

    /// Returns the pages of the source in `stored_range`, verified and encoded for the destination.
    async fn read_part(&self, stored_range: Range<u64>) -> PartResult {
        let Self { copier, runtime, context, .. } = *self;
        if stored_range.is_empty() {
            return Ok(EncodedPart { pages: Default::default(), _memory: None });
        }
        let (length, pool) = (get_length(&stored_range), select_encoding_pool(stored_range.end));
        let window = copier.open_window(self.other_storage, &self.source);
        let permit = window.acquire_permit(&self.source.stored_key, length, context).await?;
        let memory = copier.part_memory.acquire_permit(runtime, context.tenant, length);
        let memory = self.wait_until_deadline(memory).await?;
        let [source_codec, codec] =
            [&self.source, &self.destination].map(|member| PageCodec::for_store(member.object_key));
        let (storage, context) =
            (self.other_storage.unwrap_or(self.storage).clone(), context.clone());
        let extents = self.source.list_extents(stored_range);
        // A task of its own receives the body while the upload is behind.
        let read = async move { read_extents(&storage, source_codec, &extents, &context).await };
        let (blocks, _) = runtime.spawn_scoped(TaskClass::Normal, permit.run_read(read)).await?;
        let pages = runtime.run_blocking(pool, move || codec.encode(&blocks)).await;
        Ok(EncodedPart { pages: pages.into(), _memory: Some(memory) })
    }

    async fn wait_until_deadline<F: Future>(&self, future: F) -> Result<F::Output, StorageError> {
        let result = self.runtime.run_until(self.context.deadline, future).await;
        result.map_err(|_| StorageError::Overloaded { key: self.destination.stored_key.clone() })
    }
}
