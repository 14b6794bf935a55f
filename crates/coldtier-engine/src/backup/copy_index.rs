//! Records which heads the backup has, by their ETags. See `journal/backup-clock.md`.
//!
//! A listing skips a head only if the index of its slot names it. An entry states a past fact, so an
//! index that is stale, lost or overwritten by a former owner only costs further comparisons.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_runtime::Instant;
use coldtier_storage::{ETag, ObjectEntry};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::Backup;
use super::records::{INDEX_PREFIX, encode_record, read_intact_record};
use super::store::create_store_context;
use crate::{NamespaceName, Result};

/// A new entry waits this long, and further for each stored one. That bounds the bytes of rewrites.
const WRITE_DELAY: Duration = Duration::from_secs(30);
const WRITE_DELAY_PER_ENTRY: Duration = Duration::from_secs(1);
/// The most indexes that a node writes in the time of a round.
const WRITE_COUNT_MAX: usize = 256;
const WRITE_CONCURRENCY: usize = 32;

/// By the hash of its name, the hashes of the ETags of a head and of a copy with all its commits.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct CopyIndex(BTreeMap<u64, [u64; 2]>);

fn hash_name(name: &NamespaceName) -> u64 {
    XxHash3_64::oneshot(name.as_str().as_bytes())
}

fn hash_etag(etag: &ETag) -> u64 {
    XxHash3_64::oneshot(etag.to_string().trim_matches('"').as_bytes())
}

impl CopyIndex {
    /// Reports whether the backup has received the listed `head` of namespace `name`. With a `copy`,
    /// also whether that is still the result.
    pub(super) fn contains_head(
        &self,
        name: &NamespaceName,
        head: &ObjectEntry,
        copy: Option<&ObjectEntry>,
    ) -> bool {
        let is_match = |entry: &ObjectEntry, hash| entry.etag.as_ref().map(hash_etag) == Some(hash);
        self.0.get(&hash_name(name)).is_some_and(|&[head_hash, copy_hash]| {
            is_match(head, head_hash) && copy.is_none_or(|copy| is_match(copy, copy_hash))
        })
    }
}

/// The entries that the stored indexes lack.
#[derive(Default)]
pub(super) struct IndexUpdates {
    backup_id: u64,
    /// By slot, with the time of the first one.
    slots: BTreeMap<u16, (Instant, CopyIndex)>,
    /// The entries in each index, when it was last read or written.
    entry_counts: BTreeMap<u16, u32>,
}

impl IndexUpdates {
    pub(super) fn new(backup_id: u64) -> Self {
        Self { backup_id, ..Self::default() }
    }

    /// Returns the slots whose index is due at `now`, the one with the most new entries first.
    fn list_due_slots(&self, now: Instant) -> Vec<u16> {
        let get_delay =
            |slot| WRITE_DELAY + WRITE_DELAY_PER_ENTRY * *self.entry_counts.get(slot).unwrap_or(&0);
        let due = self.slots.iter().filter(|(slot, (since, _))| *since + get_delay(slot) <= now);
        let mut slots = Vec::from_iter(due.map(|(&slot, (_, index))| (index.0.len(), slot)));
        slots.sort_unstable();
        slots.into_iter().rev().take(WRITE_COUNT_MAX).map(|(_, slot)| slot).collect()
    }
}

impl Backup {
    /// Records that, in the backup with `backup_id`, `copy` has every commit of `head`.
    pub(super) fn record_copy(
        &self,
        backup_id: u64,
        name: &NamespaceName,
        head: &ETag,
        copy: &ETag,
    ) {
        let mut updates = self.index_updates.lock();
        if updates.backup_id == backup_id {
            let create_index = || (self.runtime.now(), CopyIndex::default());
            let (_, index) = updates.slots.entry(name.compute_slot()).or_insert_with(create_index);
            index.0.insert(hash_name(name), [head, copy].map(hash_etag));
        }
    }

    /// Returns the [`crate::BackupStatus::backup_id`] of the latest successful round.
    pub(super) fn get_backup_id(&self) -> u64 {
        self.index_updates.lock().backup_id
    }

    async fn read_stored_index(&self, backup_id: u64, slot: u16) -> Result<CopyIndex> {
        let (key, context) =
            (format!("{INDEX_PREFIX}{slot:04x}"), create_store_context(&self.runtime));
        let record = read_intact_record::<(u64, CopyIndex)>(&self.storage, &key, &context).await?;
        let (_, index) = record.filter(|(id, _)| *id == backup_id).unwrap_or_default();
        self.index_updates.lock().entry_counts.insert(slot, index.0.len() as u32);
        Ok(index)
    }

    pub(super) async fn read_index(&self, slot: u16) -> Result<CopyIndex> {
        let mut index = self.read_stored_index(self.get_backup_id(), slot).await?;
        if let Some((_, updates)) = self.index_updates.lock().slots.get(&slot) {
            index.0.extend(&updates.0);
        }
        Ok(index)
    }

    pub(super) async fn write_indexes(&self) {
        loop {
            self.runtime.sleep(super::rounds::ROUND_INTERVAL_MAX).await;
            let slots = self.index_updates.lock().list_due_slots(self.runtime.now());
            for slots in slots.chunks(WRITE_CONCURRENCY) {
                let results = join_all(slots.iter().map(|&slot| self.write_index(slot))).await;
                if let Some(error) = results.into_iter().find_map(Result::err) {
                    tracing::debug!(%error, "cannot store an index of the backup");
                    break;
                }
            }
        }
    }

    async fn write_index(&self, slot: u16) -> Result<()> {
        let (backup_id, _) = (self.get_backup_id(), self.create_write_context()?);
        let mut index = self.read_stored_index(backup_id, slot).await?;
        {
            let mut updates = self.index_updates.lock();
            let Some((_, added)) = updates.slots.remove(&slot) else { return Ok(()) };
            index.0.extend(added.0);
            updates.entry_counts.insert(slot, index.0.len() as u32);
        }
        let (key, body) = (format!("{INDEX_PREFIX}{slot:04x}"), encode_record(&(backup_id, index)));
        Ok(self.storage.put_object(&key, body, &self.create_write_context()?).await?)
    }
}
