//! The index of a source's [references](super::references), which a listing may omit.
//!
//! It has a *root* object and 64 optional *shards*, each under compare-and-swap. Readers find the
//! shards through a flag in the root, or through shard 0. No object is ever deleted.

use std::collections::BTreeSet;

use coldtier_storage::{ETag, GetOutcome, RequestContext, SwapOutcome, keys};
use futures::future::{try_join, try_join_all};
use twox_hash::XxHash3_64;

use super::Retention;
use crate::context::create_sweep_context;
use crate::{NamespaceName, Result};

/// The first line of a root with shards.
const SHARDED_LINE: &str = "sharded\n";
/// Starts the last line of an object.
const ID_PREFIX: &str = "id ";
const SHARD_COUNT: u64 = 64;
const ROOT_KEY_COUNT_MAX: usize = 256;

/// One object of an index.
#[derive(Default)]
pub(super) struct IndexObject {
    /// The keys of references.
    pub(super) keys: BTreeSet<String>,
    /// Odd after a new entry. `None` if the object is absent or corrupt.
    pub(super) id: Option<u64>,
    has_shards: bool,
    object_key: String,
    /// `None` if the object is absent.
    etag: Option<ETag>,
}

impl IndexObject {
    fn decode(object_key: &str, bytes: &[u8]) -> Option<Self> {
        let (lines, checksum) = bytes.split_last_chunk()?;
        let text = str::from_utf8(lines)
            .ok()
            .filter(|_| XxHash3_64::oneshot(lines).to_le_bytes() == *checksum)?;
        let (text, id) = match text.split_once(ID_PREFIX) {
            Some((text, id)) => (text, u64::from_str_radix(id.trim_end(), 16).ok()?),
            None => (text, XxHash3_64::oneshot(object_key.as_bytes())),
        };
        let keys = text.trim_start_matches(SHARDED_LINE).lines().map(String::from).collect();
        Some(Self {
            keys,
            id: Some(id),
            has_shards: text.starts_with(SHARDED_LINE),
            ..Self::default()
        })
    }

    fn encode(&self, id: u64) -> Vec<u8> {
        let mut text = String::from(if self.has_shards { SHARDED_LINE } else { "" });
        text.extend(self.keys.iter().map(|key| format!("{key}\n")));
        let mut bytes = format!("{text}{ID_PREFIX}{id:016x}\n").into_bytes();
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes
    }
}

impl Retention {
    /// Reads the root, or a `shard`. One that is stored corrupt counts as empty.
    async fn read_index_object(
        &self,
        source: &NamespaceName,
        shard: Option<u64>,
        context: &RequestContext,
    ) -> Result<IndexObject> {
        let suffix = shard.map(|shard| format!("-{shard}")).unwrap_or_default();
        let object_key = keys::get_branch_index_key(source.as_str()) + &suffix;
        while let GetOutcome::Found { bytes, etag } =
            self.storage.get_object(&object_key, None, context).await?
        {
            let decoded = IndexObject::decode(&object_key, &bytes);
            if decoded.is_some()
                || self.catalog.is_stored_corrupt(&object_key, &bytes, &etag, context).await?
            {
                return Ok(IndexObject {
                    object_key,
                    etag: Some(etag),
                    ..decoded.unwrap_or_default()
                });
            }
        }
        Ok(IndexObject { object_key, ..IndexObject::default() })
    }

    /// Reads all objects of the index of `source`.
    pub(super) async fn read_index(&self, source: &NamespaceName) -> Result<Vec<IndexObject>> {
        let context = &create_sweep_context(&self.runtime);
        let read_object = |shard| self.read_index_object(source, shard, context);
        let (root, first_shard) = try_join(read_object(None), read_object(Some(0))).await?;
        let has_shards = root.has_shards || first_shard.etag.is_some();
        let reads = (1..SHARD_COUNT).filter(|_| has_shards).map(|shard| read_object(Some(shard)));
        let mut objects = try_join_all(reads).await?;
        objects.extend([first_shard, root]);
        Ok(objects)
    }

    async fn swap_index_object(
        &self,
        object: &IndexObject,
        id: u64,
        context: &RequestContext,
    ) -> SwapOutcome {
        let body = object.encode(id).into();
        self.storage.swap_object(&object.object_key, body, object.etag.as_ref(), context).await
    }

    /// Adds `key` to the root of the index of `source`, or to a shard if that is large or contended.
    pub(super) async fn add_index_entry(
        &self,
        source: &NamespaceName,
        key: &str,
        context: &RequestContext,
    ) -> Result<()> {
        let mut shard = None;
        loop {
            let mut object = self.read_index_object(source, shard, context).await?;
            let (exists, is_full) =
                (object.etag.is_some(), object.keys.len() >= ROOT_KEY_COUNT_MAX);
            let takes_entry = match shard {
                None => !object.has_shards && !is_full,
                Some(0) => !exists,
                Some(_) => true,
            };
            if takes_entry {
                object.keys.insert(key.into());
                let id = object.id.unwrap_or_else(|| self.runtime.generate_u64()) | 1;
                match self.swap_index_object(&object, id, context).await {
                    SwapOutcome::Committed(_) => return Ok(()),
                    SwapOutcome::NotApplied(error) => return Err(error.into()),
                    SwapOutcome::Unknown(error) if error.is_refusal() => return Err(error.into()),
                    _ => {}
                }
            }
            let is_revealed = shard.is_some_and(|shard| shard > 0 || exists);
            shard = Some(if is_revealed {
                1 + self.runtime.generate_u64() % (SHARD_COUNT - 1)
            } else {
                0
            });
        }
    }

    /// Makes one attempt to remove `keys` from each object. What it misses is left to the next sweep.
    pub(super) async fn remove_index_entries(
        &self,
        source: &NamespaceName,
        keys: &BTreeSet<String>,
    ) -> Result<()> {
        let (objects, context) =
            (self.read_index(source).await?, &create_sweep_context(&self.runtime));
        let updates = objects.into_iter().filter(|object| !object.keys.is_disjoint(keys));
        let updates = updates.map(|object| async move {
            let object = IndexObject { keys: &object.keys - keys, ..object };
            Some(self.swap_index_object(&object, object.id?, context).await)
        });
        futures::future::join_all(updates).await;
        Ok(())
    }
}
