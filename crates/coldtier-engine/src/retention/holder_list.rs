//! A second record of a namespace's branches, so that no single lost or rolled-back object hides one.
//!
//! The *holder list* has the id and the holder of each checkpoint. An entry that the table lacks counts as
//! a checkpoint of its own, so collection needs only one of the two. The owner adds an entry while the
//! branch commits, and removes it after its checkpoint. The sweep completes each from the other.
//! In a store of several buckets the two are in different ones, so a rollback of one takes only one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{ETag, GetOutcome, RequestContext, Storage, SwapOutcome, keys};
use futures::future::{join, join_all, try_join};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Retention;
use crate::context::create_sweep_context;
use crate::error::CommitResult;
use crate::head::is_stored_corrupt;
use crate::head::{Checkpoint, CheckpointPage, Holder, Log, has_valid_checksum};
use crate::{NamespaceName, Result};

/// A list is encoded like a page with this name.
const PAGE_NAME: SegmentName = SegmentName { generation: 0, nonce: 0 };

/// Limits the updates of one list to about 1 MB/s.
const UPDATE_DELAY_PER_ENTRY: Duration = Duration::from_micros(40);

/// For each namespace whose list this node is updating, the entries of its next update.
#[derive(Default)]
pub(super) struct HolderQueue(Mutex<BTreeMap<NamespaceName, Vec<oneshot::Receiver<Checkpoint>>>>);

/// The list of one namespace, as it was read. One that is stored corrupt is empty.
pub(crate) struct HolderList<'a> {
    storage: &'a Storage,
    name: &'a NamespaceName,
    pub(crate) entries: BTreeSet<Checkpoint>,
    /// `None` if the object is absent.
    etag: Option<ETag>,
}

impl<'a> HolderList<'a> {
    pub(crate) async fn read(
        storage: &'a Storage,
        name: &'a NamespaceName,
        context: &RequestContext,
    ) -> Result<Self> {
        let key = select_key(storage, keys::get_holder_list_key(name.as_str()));
        let (bytes, etag) = read_checked_object(storage, &key, context).await?.unzip();
        let entries = bytes.and_then(|bytes| Some(CheckpointPage::decode(&bytes)?.1));
        Ok(Self { storage, name, entries: entries.unwrap_or_default(), etag })
    }

    /// Stores the list with `entries` too. Returns its new length.
    pub(crate) async fn add_entries(
        self,
        entries: &BTreeSet<Checkpoint>,
        context: &RequestContext,
    ) -> Result<usize> {
        self.change_entries(|listed| listed | entries, context).await
    }

    /// Applies the idempotent `change` to the stored list. Returns its new length.
    async fn change_entries(
        mut self,
        change: impl Fn(&BTreeSet<Checkpoint>) -> BTreeSet<Checkpoint>,
        context: &RequestContext,
    ) -> Result<usize> {
        let key = select_key(self.storage, keys::get_holder_list_key(self.name.as_str()));
        loop {
            let entries = change(&self.entries);
            if entries == self.entries {
                return Ok(entries.len());
            }
            let body = CheckpointPage::encode(PAGE_NAME, &entries);
            match self.storage.swap_object(&key, body, self.etag.as_ref(), context).await {
                SwapOutcome::Committed(_) => return Ok(entries.len()),
                SwapOutcome::NotApplied(error) => return Err(error.into()),
                SwapOutcome::Unknown(error) if error.is_refusal() => return Err(error.into()),
                _ => self = Self::read(self.storage, self.name, context).await?,
            }
        }
    }
}

/// Moves `key`, of a slot's holder list or their prefix, to the next bucket if `storage` has several.
fn select_key(storage: &Storage, key: String) -> String {
    let moved_key = keys::get_member_key(&key, 1);
    if storage.select_bucket(&moved_key) == storage.select_bucket(&key) { key } else { moved_key }
}

/// Returns the [`keys::get_holder_list_key`] of each list of `slot` that is in another bucket.
pub(crate) async fn list_moved_keys(
    storage: &Storage,
    slot: u16,
    context: &RequestContext,
) -> Result<BTreeSet<String>> {
    let prefix = select_key(storage, keys::get_holder_list_prefix(slot));
    if keys::parse_member_key(&prefix).is_none() {
        return Ok(BTreeSet::new());
    }
    let entries = storage.list_objects(&prefix, None, usize::MAX, context).await?;
    Ok(entries
        .iter()
        .filter_map(|entry| Some(keys::parse_member_key(&entry.key)?.0.into()))
        .collect())
}

/// Returns the object `key`, which ends with its checksum unless it is stored corrupt.
pub(super) async fn read_checked_object(
    storage: &Storage,
    key: &str,
    context: &RequestContext,
) -> Result<Option<(Bytes, ETag)>> {
    while let GetOutcome::Found { bytes, etag } = storage.get_object(key, None, context).await? {
        if has_valid_checksum(&bytes)
            || is_stored_corrupt(storage, key, &bytes, &etag, context).await?
        {
            return Ok(Some((bytes, etag)));
        }
    }
    Ok(None)
}

/// Returns the entry of the checkpoint `id`, whose holder is `branch`.
pub(crate) fn create_entry(id: u128, branch: &NamespaceName) -> Checkpoint {
    Checkpoint { id, holder: Holder::RecoveredBranch(branch.clone()), segments: None }
}

fn get_identity(checkpoint: &Checkpoint) -> (u128, &NamespaceName) {
    (checkpoint.id, checkpoint.get_branch_name())
}

/// Returns those `checkpoints` for which `others` has none with the same id and holder.
fn subtract_checkpoints(
    checkpoints: &BTreeSet<Checkpoint>,
    others: &BTreeSet<Checkpoint>,
) -> BTreeSet<Checkpoint> {
    let others = BTreeSet::from_iter(others.iter().map(get_identity));
    checkpoints.iter().filter(|c| !others.contains(&get_identity(c))).cloned().collect()
}

impl Retention {
    /// Returns the entries in the list of namespace `name` that its `checkpoints` lack.
    pub(super) async fn read_unrecorded_holders(
        &self,
        name: &NamespaceName,
        checkpoints: &BTreeSet<Checkpoint>,
    ) -> Result<BTreeSet<Checkpoint>> {
        if self.format.get_write_version() < FormatVersion::V4 {
            return Ok(BTreeSet::new());
        }
        let stored =
            HolderList::read(&self.storage, name, &create_sweep_context(&self.runtime)).await?;
        Ok(subtract_checkpoints(&stored.entries, checkpoints))
    }

    /// Lists the holders in the table of `copy`, the head of namespace `name` in the `backup`, which
    /// the head in this store may lack. Their own copies then keep the segments that they use.
    pub(crate) async fn add_holders_of_copy(
        &self,
        name: &NamespaceName,
        backup: &Storage,
        copy: &Log,
    ) -> Result<()> {
        let (table, context) = (&copy.extension.checkpoints, &self.create_page_context(name));
        let mut checkpoints = table.inline.clone();
        for key in table.list_pages().map(|page| page.get_key(name)) {
            if let Some((bytes, _)) = read_checked_object(backup, &key, context).await? {
                checkpoints
                    .extend(CheckpointPage::decode(&bytes).into_iter().flat_map(|page| page.1));
            }
        }
        if checkpoints.is_empty() {
            return Ok(());
        }
        let entries = checkpoints.iter().map(|c| create_entry(c.id, c.get_branch_name())).collect();
        HolderList::read(&self.storage, name, context)
            .await?
            .add_entries(&entries, context)
            .await
            .map(drop)
    }

    /// Reads the list of the owned namespace `name` in the background, and adds the entry that is sent.
    /// After a failure, the sweep does.
    pub(super) fn start_holder_addition(
        self: &Arc<Self>,
        name: &NamespaceName,
    ) -> oneshot::Sender<Checkpoint> {
        let ((sender, receiver), mut queues) = (oneshot::channel(), self.holder_queue.0.lock());
        if !queues.contains_key(name) {
            self.runtime.spawn(self.clone().run_holder_additions(name.clone()));
        }
        queues.entry(name.clone()).or_default().push(receiver);
        sender
    }

    async fn run_holder_additions(self: Arc<Self>, name: NamespaceName) {
        let take_receivers = || {
            let mut queues = self.holder_queue.0.lock();
            let receivers = queues.remove(&name).filter(|receivers| !receivers.is_empty())?;
            queues.insert(name.clone(), Vec::new());
            Some(receivers)
        };
        while let Some(receivers) = take_receivers() {
            let context = self.create_page_context(&name);
            let (stored, entries) =
                join(HolderList::read(&self.storage, &name, &context), join_all(receivers)).await;
            let entries = &BTreeSet::from_iter(entries.into_iter().flatten());
            let addition = async { stored?.add_entries(entries, &context).await };
            match addition.await {
                Ok(count) => self.runtime.sleep(UPDATE_DELAY_PER_ENTRY * count as u32).await,
                Err(error) => tracing::warn!(namespace = %name, %error, "cannot list a branch"),
            }
        }
    }

    /// Removes the entries of the `unused` checkpoints from the list of the owned namespace `name`,
    /// whose current head has `log`. An entry may have been ahead of the table when it seemed unused.
    pub(super) async fn remove_holders(
        &self,
        name: &NamespaceName,
        log: &Log,
        unused: &BTreeSet<Checkpoint>,
    ) -> Result<()> {
        let context = create_sweep_context(&self.runtime);
        let (table, stored) =
            try_join(self.read_table(name, log), HolderList::read(&self.storage, name, &context))
                .await?;
        let removed = &subtract_checkpoints(unused, &table.checkpoints);
        let remove = |listed: &BTreeSet<_>| subtract_checkpoints(listed, removed);
        stored.change_entries(remove, &context).await.map(drop)
    }

    /// Gives the table and the list of the owned namespace `name`, whose head had `log`, what only the
    /// other one has.
    pub(crate) async fn reconcile_holders(
        &self,
        name: &NamespaceName,
        log: &Log,
    ) -> CommitResult<()> {
        if self.format.get_write_version() < FormatVersion::V4 {
            return Ok(());
        }
        let context = create_sweep_context(&self.runtime);
        let (table, stored) =
            try_join(self.read_table(name, log), HolderList::read(&self.storage, name, &context))
                .await?;
        let unrecorded = subtract_checkpoints(&stored.entries, &table.checkpoints);
        let unlisted = subtract_checkpoints(&table.checkpoints, &stored.entries);
        let entries = &unlisted.iter().map(|c| create_entry(c.id, c.get_branch_name())).collect();
        stored.add_entries(entries, &context).await?;
        if !unrecorded.is_empty() {
            let import = move |log: &mut Log, _| {
                let inline = &mut log.extension.checkpoints.inline;
                inline.extend(subtract_checkpoints(&unrecorded, inline));
                Ok(())
            };
            self.commit_table_change(name, import).await?;
        }
        Ok(())
    }
}
