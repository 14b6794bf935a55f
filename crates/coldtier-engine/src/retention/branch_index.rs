//! Finds the branch references of a namespace without trusting a listing.
//!
//! A listing has no checksum, and MinIO omits the keys that it cannot open. So each source also has
//! an index of its references, under compare-and-swap. An entry leaves that only once its reference
//! is known to be unused, so it also replaces a reference that the store has lost. The listing adds
//! the references of release 0.2. The index is never deleted, since a DELETE has no condition and
//! may apply late.
//!
//! The index starts as one *root* object. Once that is large or contended, it gets a permanent flag,
//! and new entries go to random *shards*. Shard 0 is stored first, and reveals the others if the
//! store loses the root.
//!
//! The id of an object starts at random, and only rises: to an odd number with a new entry,
//! and to an even one at the next sweep. So an id below the recorded one reveals a rollback, and no
//! branch operation can raise it to that of a later sweep.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldtier_storage::{ETag, GetOutcome, RequestContext, SwapOutcome, keys};
use futures::future::{join_all, try_join, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Retention;
use super::branch_references::{BranchReference, REFERENCE_PREFIX};
use super::shared_segments::CollectionLimits;
use crate::catalog::objects::create_listing_error;
use crate::context::create_sweep_context;
use crate::head::IndexRecord;
use crate::namespace::Namespace;
use crate::{EngineError, NamespaceName, Result};

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// The first line of a root with shards.
const SHARDED_LINE: &str = "sharded\n";
/// Starts the last line of an object.
const ID_PREFIX: &str = "id ";
/// Exceeds twice the number of sweeps in the life of an object.
const ID_INCREASE_MAX: u64 = 1 << 24;
const SHARD_COUNT: u64 = 64;
/// An operation that exceeds either limit gives the root its flag.
const ROOT_REFERENCE_COUNT_MAX: usize = 256;
const ROOT_LOST_SWAP_COUNT_MAX: u32 = 1;
/// An update that loses this many swaps is left to the next collection or sweep.
const UPDATE_ATTEMPTS_MAX: u32 = 8;
const REFERENCE_READ_CONCURRENCY: usize = 16;
const REFERENCE_WRITE_CONCURRENCY: usize = 16;

/// Lets the concurrent branch operations of one source on this node share a swap of its index.
#[derive(Default)]
pub(crate) struct BranchIndexQueue {
    /// The stored references of running operations that the index may lack.
    pending_references: Mutex<BTreeSet<BranchReference>>,
    swap_lock: tokio::sync::Mutex<()>,
    /// Whether this node has read a root with shards, and its first shard.
    is_sharded: AtomicBool,
}

/// One object with stored keys of a source's references.
#[derive(Default)]
pub(crate) struct BranchIndex {
    references: BTreeSet<BranchReference>,
    /// `None` for the root.
    shard: Option<u64>,
    /// Tells the object from a lost one with its key, and from earlier versions. `None` if it is absent or corrupt.
    pub(crate) id: Option<u64>,
    has_shards: bool,
    /// `None` if there is no index object.
    etag: Option<ETag>,
}

impl BranchIndex {
    fn mark_new_entries(&mut self) {
        self.id = self.id.map(|id| id | 1);
    }
}

/// Reports whether `id` equals `earlier_id`, or belongs to a later version of the same object.
pub(crate) fn is_same_or_later_id(id: u64, earlier_id: u64) -> bool {
    id.wrapping_sub(earlier_id) <= ID_INCREASE_MAX
}

fn get_index_key(source: &NamespaceName, shard: Option<u64>) -> String {
    let suffix = shard.map(|shard| format!("-{shard}")).unwrap_or_default();
    keys::get_branch_index_key(source.as_str()) + &suffix
}

/// Returns the references in `bytes`, whether they follow [`SHARDED_LINE`], and the id of the object
/// `key`.
fn decode_references(
    key: &str,
    bytes: &[u8],
) -> Option<(BTreeSet<BranchReference>, bool, Option<u64>)> {
    let (lines, checksum) = bytes.split_last_chunk()?;
    let text = str::from_utf8(lines).ok().filter(|_| xxh3_64(lines).to_le_bytes() == *checksum)?;
    let (text, id) = match text.split_once(ID_PREFIX) {
        Some((text, id)) => (text, u64::from_str_radix(id.trim_end(), 16).ok()?),
        None => (text, xxh3_64(key.as_bytes())),
    };
    let keys = text.trim_start_matches(SHARDED_LINE).lines();
    Some((
        keys.map(BranchReference::parse_key).collect::<Option<_>>()?,
        text.starts_with(SHARDED_LINE),
        Some(id),
    ))
}

pub(crate) fn collect_references(objects: &[BranchIndex]) -> BTreeSet<BranchReference> {
    objects.iter().flat_map(|index| index.references.iter().cloned()).collect()
}

pub(crate) fn collect_object_ids(objects: &[BranchIndex]) -> BTreeSet<u64> {
    objects.iter().filter_map(|index| index.id).collect()
}

impl Retention {
    /// Reads one object of the index of `source`. One that is stored corrupt counts as empty, and is
    /// rebuilt.
    async fn read_branch_index(
        &self,
        source: &NamespaceName,
        shard: Option<u64>,
        context: &RequestContext,
    ) -> Result<BranchIndex> {
        let (key, mut corrupt_bytes) = (get_index_key(source, shard), None);
        while let GetOutcome::Found { bytes, etag } = self.storage.get(&key, None, context).await? {
            let decoded = decode_references(&key, &bytes);
            if decoded.is_some()
                || (corrupt_bytes.replace(bytes.clone()).as_ref() == Some(&bytes)
                    && self.catalog.is_stored_corrupt(&key, &bytes, &etag, context).await?)
            {
                let (references, has_shards, id) = decoded.unwrap_or_default();
                return Ok(BranchIndex { references, shard, id, has_shards, etag: Some(etag) });
            }
        }
        Ok(BranchIndex { shard, ..BranchIndex::default() })
    }

    /// Reads all objects of the index of `source`.
    pub(crate) async fn read_index_objects(
        &self,
        source: &NamespaceName,
        context: &RequestContext,
    ) -> Result<Vec<BranchIndex>> {
        let read_object = |shard| self.read_branch_index(source, shard, context);
        let (root, first_shard) = try_join(read_object(None), read_object(Some(0))).await?;
        let has_shards = root.has_shards || first_shard.etag.is_some();
        let reads = (1..SHARD_COUNT).filter(|_| has_shards).map(|shard| read_object(Some(shard)));
        let mut objects = try_join_all(reads).await?;
        objects.extend([first_shard, root]);
        Ok(objects)
    }

    /// Reads an object of the index of `source` that takes new entries.
    async fn read_open_index_object(
        &self,
        source: &Namespace,
        context: &RequestContext,
    ) -> Result<BranchIndex> {
        let is_sharded = &source.branch_index_queue.get_or_default::<BranchIndexQueue>().is_sharded;
        let was_sharded = is_sharded.load(Ordering::Relaxed);
        if !was_sharded {
            let root = self.read_branch_index(&source.name, None, context).await?;
            if !root.has_shards {
                return Ok(root);
            }
            let first_shard = self.read_branch_index(&source.name, Some(0), context).await?;
            if first_shard.etag.is_none() {
                return Ok(first_shard);
            }
            is_sharded.store(true, Ordering::Relaxed);
        }
        let shard = self.runtime.generate_u64() % SHARD_COUNT;
        let index = self.read_branch_index(&source.name, Some(shard), context).await?;
        if index.etag.is_some() || !was_sharded {
            return Ok(index);
        }
        // After the loss of the whole index, readers find a new shard only through shard 0.
        let first_shard = self.read_branch_index(&source.name, Some(0), context).await?;
        Ok(if first_shard.etag.is_some() { index } else { first_shard })
    }

    async fn swap_branch_index(
        &self,
        source: &NamespaceName,
        index: &mut BranchIndex,
        context: &RequestContext,
    ) -> SwapOutcome {
        let mut text = String::from(if index.has_shards { SHARDED_LINE } else { "" });
        text.extend(index.references.iter().map(|reference| reference.get_key() + "\n"));
        let id = index.id.get_or_insert_with(|| self.runtime.generate_u64() | 1);
        text += &format!("{ID_PREFIX}{id:016x}\n");
        let mut bytes = text.into_bytes();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let key = get_index_key(source, index.shard);
        self.storage.swap(&key, bytes.into(), index.etag.as_ref(), context).await
    }

    /// Reads the index of `source`, unless a running operation of this node will replace it.
    pub(crate) async fn prefetch_branch_index(
        &self,
        source: &Namespace,
        context: &RequestContext,
    ) -> Result<Option<BranchIndex>> {
        if !source
            .branch_index_queue
            .get_or_default::<BranchIndexQueue>()
            .pending_references
            .lock()
            .is_empty()
        {
            return Ok(None);
        }
        self.read_open_index_object(source, context).await.map(Some)
    }

    /// Adds the stored `reference` to the index of `source`, which may still equal `prefetched_index`.
    /// Returns the object with the entry, unless a concurrent call has stored it.
    pub(crate) async fn add_to_branch_index(
        &self,
        source: &Namespace,
        reference: &BranchReference,
        mut prefetched_index: Option<BranchIndex>,
        context: &RequestContext,
    ) -> Result<Option<BranchIndex>> {
        let BranchIndexQueue { pending_references, swap_lock, .. } =
            source.branch_index_queue.get_or_default();
        prefetched_index.take_if(|_| !pending_references.lock().is_empty());
        pending_references.lock().insert(reference.clone());
        scopeguard::defer!({
            pending_references.lock().remove(reference);
        });
        let guard = self.runtime.run_until(context.deadline, swap_lock.lock()).await;
        let _guard = guard.map_err(|_| EngineError::DeadlineExceeded)?;
        let mut lost_swap_count = 0;
        while pending_references.lock().contains(reference) {
            let mut index = match prefetched_index.take() {
                Some(index) => index,
                None => self.read_open_index_object(source, context).await?,
            };
            let was_indexed = index.references.contains(reference);
            if !was_indexed {
                index.mark_new_entries();
                index.references.extend(pending_references.lock().iter().cloned());
                index.has_shards = index.shard.is_none()
                    && (index.references.len() > ROOT_REFERENCE_COUNT_MAX
                        || lost_swap_count > ROOT_LOST_SWAP_COUNT_MAX);
            }
            if was_indexed || self.try_swap_branch_index(&source.name, &mut index, context).await? {
                pending_references.lock().retain(|pending| !index.references.contains(pending));
                return Ok(Some(index));
            }
            lost_swap_count += 1;
            self.runtime.sleep(self.runtime.add_jitter(RETRY_DELAY)).await;
        }
        Ok(None)
    }

    /// Returns false if another attempt may succeed.
    async fn try_swap_branch_index(
        &self,
        source: &NamespaceName,
        index: &mut BranchIndex,
        context: &RequestContext,
    ) -> Result<bool> {
        match self.swap_branch_index(source, index, context).await {
            SwapOutcome::Committed(_) => Ok(true),
            SwapOutcome::Unknown(error) if error.is_refusal() => Err(error.into()),
            SwapOutcome::Rejected | SwapOutcome::Unknown(_) => Ok(false),
            SwapOutcome::NotApplied(error) => Err(error.into()),
        }
    }

    /// Removes `deleted` from the `objects` of the index of `source`, and adds `missing`.
    pub(crate) async fn update_branch_index(
        &self,
        source: &NamespaceName,
        objects: Vec<BranchIndex>,
        deleted: &BTreeSet<BranchReference>,
        missing: &BTreeSet<BranchReference>,
        context: &RequestContext,
    ) -> Result<()> {
        let update_object = |mut index: BranchIndex| async move {
            for _ in 0..UPDATE_ATTEMPTS_MAX {
                let mut updated = &index.references - deleted;
                if index.shard.is_none() {
                    updated.extend(missing.iter().cloned());
                }
                if !updated.is_subset(&index.references) {
                    index.mark_new_entries();
                }
                if std::mem::replace(&mut index.references, updated) == index.references
                    || self.try_swap_branch_index(source, &mut index, context).await?
                {
                    break;
                }
                index = self.read_branch_index(source, index.shard, context).await?;
            }
            Ok(())
        };
        try_join_all(objects.into_iter().map(update_object)).await.map(drop)
    }

    /// Raises each odd id among the `objects` of the index of `source`, and returns the ids that are
    /// known to be stored. A swap that fails is left to the next sweep.
    pub(crate) async fn advance_object_ids(
        &self,
        source: &NamespaceName,
        objects: Vec<BranchIndex>,
    ) -> BTreeSet<u64> {
        let context = &create_sweep_context(&self.runtime);
        let advance_id = |mut index: BranchIndex| async move {
            let id = index.id?;
            index.id = Some(id.wrapping_add(1));
            let is_advanced = id % 2 == 1
                && self.try_swap_branch_index(source, &mut index, context).await.unwrap_or(false);
            if is_advanced { index.id } else { Some(id) }
        };
        join_all(objects.into_iter().map(advance_id)).await.into_iter().flatten().collect()
    }

    /// Returns the listed and the indexed references of `source`, and the index. If there are more
    /// than `count_max`, both may be incomplete.
    pub(crate) async fn find_references(
        &self,
        source: &NamespaceName,
        count_max: usize,
    ) -> Result<(BTreeSet<BranchReference>, Vec<BranchIndex>)> {
        let context = &create_sweep_context(&self.runtime);
        let listing = self.list_references(source, count_max);
        let read_index = self.read_index_objects(source, context);
        let (listed, index) = if count_max == usize::MAX {
            try_join(listing, read_index).await?
        } else {
            // Thousands of branches may collect at once, so none of them reads a large index.
            let listed = listing.await?;
            let index = if listed.len() > count_max { Vec::new() } else { read_index.await? };
            (listed, index)
        };
        let indexed = collect_references(&index);
        let references = &listed | &indexed;
        if references.len() > count_max {
            return Ok((references, index));
        }
        let absent = self.select_absent_references(&listed - &indexed).await?;
        if absent.is_empty() {
            return Ok((references, index));
        }
        // Either the reference was just deleted, or its key was damaged and hides another one.
        let listed = self.list_references(source, usize::MAX).await?;
        if let Some(reference) = listed.intersection(&absent).next() {
            let cause = "the listed branch reference does not exist";
            return Err(create_listing_error(reference.get_key(), cause));
        }
        let later_absent = self.select_absent_references(&listed - &references).await?;
        Ok((&(&references - &absent) | &(&listed - &later_absent), index))
    }

    /// Adds the stored references of `source` to its index, without reading any head.
    pub(crate) async fn index_stored_references(&self, source: &NamespaceName) -> Result<()> {
        let (references, index) = self.find_references(source, usize::MAX).await?;
        let missing = &references - &collect_references(&index);
        let context = create_sweep_context(&self.runtime);
        self.update_branch_index(source, index, &BTreeSet::new(), &missing, &context).await
    }

    /// Stores the used references that the index of `source` has and the store lacks. Those in
    /// `listed_keys` are skipped.
    pub(crate) async fn restore_references(
        &self,
        source: &NamespaceName,
        listed_keys: &[String],
    ) -> Result<()> {
        let index = self.read_index_objects(source, &create_sweep_context(&self.runtime)).await?;
        let listed = listed_keys.iter().filter_map(|key| BranchReference::parse_key(key)).collect();
        let absent = self.select_absent_references(&collect_references(&index) - &listed).await?;
        if absent.is_empty() {
            return Ok(());
        }
        // A collection removes the entries of deleted references. If it fails, any may be used.
        let grace_period = self.config.garbage_grace_period;
        let limits = CollectionLimits { grace_period, branch_count_max: usize::MAX };
        let collection_result = self
            .delete_unshared_segments(source, &IndexRecord::default(), Vec::new(), limits)
            .await;
        let index = self.read_index_objects(source, &create_sweep_context(&self.runtime)).await?;
        let store_reference = |reference: BranchReference| async move {
            let key = reference.get_key();
            tracing::warn!(key, "an indexed branch reference is missing, and is stored again");
            self.storage
                .put(&key, Bytes::new(), &create_sweep_context(&self.runtime))
                .await
                .map(drop)
        };
        let puts = stream::iter(&absent & &collect_references(&index)).map(store_reference);
        puts.buffered(REFERENCE_WRITE_CONCURRENCY).try_collect::<()>().await?;
        collection_result.map(drop)
    }

    async fn select_absent_references(
        &self,
        references: BTreeSet<BranchReference>,
    ) -> Result<BTreeSet<BranchReference>> {
        let read_reference = |reference: BranchReference| async move {
            let outcome = self
                .storage
                .get(&reference.get_key(), None, &create_sweep_context(&self.runtime))
                .await;
            outcome.map(|outcome| (outcome == GetOutcome::NotFound).then_some(reference))
        };
        let reads = stream::iter(references).map(read_reference);
        let absent: Vec<_> = reads.buffered(REFERENCE_READ_CONCURRENCY).try_collect().await?;
        Ok(absent.into_iter().flatten().collect())
    }

    /// If there are more than `count_max` references, the result may be incomplete.
    async fn list_references(
        &self,
        source: &NamespaceName,
        count_max: usize,
    ) -> Result<BTreeSet<BranchReference>> {
        let context = &create_sweep_context(&self.runtime);
        let prefix = keys::get_object_key(source.as_str(), REFERENCE_PREFIX);
        // The head follows the references.
        let limit = count_max.saturating_add(2);
        let listed_keys =
            self.catalog.list_keys_with_head(source, Some(&prefix), limit, context).await?;
        let is_truncated = listed_keys.len() >= limit;
        let head_key = keys::get_head_key(source.as_str());
        let mut references = BTreeSet::new();
        for key in listed_keys.into_iter().filter(|key| *key != head_key) {
            if let Some(reference) = BranchReference::parse_key(&key) {
                references.insert(reference);
            } else if key.starts_with(&prefix)
                || !self.storage.contains_object(&key, context).await?
            {
                return Err(create_listing_error(key, "the listed key is no branch reference"));
            }
        }
        if is_truncated && references.len() <= count_max {
            return Box::pin(self.list_references(source, usize::MAX)).await;
        }
        Ok(references)
    }
}
