//! Keeps a backup usable for release 0.4.0, to which a cluster in format version 4 can return.
//!
//! The copy of a source may lack the checkpoint of a new branch, and that release has no audit. So a
//! *link* precedes the branch's copy, and a promotion turns it into a checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_index::format::FormatVersion;
use coldtier_runtime::Runtime;
use coldtier_storage::{RequestContext, Storage, SwapOutcome, keys};
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use super::Backup;
use super::records::{BackupState, LINK_PREFIX, encode_record, read_intact_record};
use super::store::{create_store_context, read_head};
use crate::head::{Checkpoint, Head, Holder, ObjectName};
use crate::{EngineConfig, EngineError, NamespaceName, Result};

/// A branch has committed at most two leases after the time in the key of its link.
const LINK_DELAY_MAX_MS: i64 = 30_000;
/// The most links that one round deletes, or one step of a promotion reads.
const LINK_COUNT_MAX: usize = 1000;
const REQUEST_CONCURRENCY: usize = 64;

/// Precedes a head that shares further objects of `origins`.
#[derive(Serialize, Deserialize)]
struct BranchLink {
    branch: NamespaceName,
    origins: BTreeSet<NamespaceName>,
}

/// Returns the start of the keys of the links from `time_ms`. They sort by time.
fn format_link_prefix(time_ms: i64) -> String {
    format!("{LINK_PREFIX}{:016}-", time_ms.max(0))
}

impl Backup {
    /// Call it before `head` of namespace `name` replaces its `copy`.
    pub(super) async fn store_link(
        &self,
        name: &NamespaceName,
        head: &Head,
        copy: &Head,
    ) -> Result<()> {
        if self.format.get_write_version() >= FormatVersion::V5 {
            return Ok(());
        }
        let copied = copy.list_required_objects();
        let get_origin = |object: ObjectName| match &object {
            ObjectName::Shared(origin, _) if !copied.contains_key(&object) => Some(origin.clone()),
            _ => None,
        };
        let origins =
            BTreeSet::from_iter(head.list_required_objects().into_keys().filter_map(get_origin));
        if origins.is_empty() {
            return Ok(());
        }
        let context = self.create_write_context()?;
        let clock_ms = self.view.lock().clock.map_or(0, |(clock_ms, _)| clock_ms);
        let key = format!("{}{:016x}", format_link_prefix(clock_ms), self.runtime.generate_u64());
        let body = encode_record(&BranchLink { branch: name.clone(), origins });
        Ok(self.storage.put_object(&key, body, &context).await?)
    }

    /// Returns some links that the watermarks of `state` have passed, or any since format version 5.
    pub(super) async fn list_expired_links(
        &self,
        state: &BackupState,
        context: &RequestContext,
    ) -> Result<Vec<String>> {
        if self.view.lock().are_links_deleted {
            return Ok(Vec::new());
        }
        let links = self.storage.list_objects(LINK_PREFIX, None, LINK_COUNT_MAX, context).await?;
        let mut keys = Vec::from_iter(links.into_iter().map(|entry| entry.key));
        if self.format.get_write_version() >= FormatVersion::V5 {
            self.view.lock().are_links_deleted = keys.is_empty();
        } else {
            let watermark_ms = state.progress.watermarks.get_complete_time().unwrap_or(0);
            let first_key = format_link_prefix(watermark_ms - LINK_DELAY_MAX_MS);
            keys.retain(|key| *key < first_key);
        }
        Ok(keys)
    }
}

/// Turns the first links after `start_ms`, if any, into checkpoints. The audit covers the others.
pub(super) async fn convert_links(
    storage: &Storage,
    start_ms: Option<i64>,
    runtime: &Runtime,
) -> Result<()> {
    let start_after = start_ms.map(|ms| format_link_prefix(ms - LINK_DELAY_MAX_MS));
    let context = create_store_context(runtime);
    let entries =
        storage.list_objects(LINK_PREFIX, start_after.as_deref(), LINK_COUNT_MAX, &context).await?;
    let read_link = |key: String| async move {
        read_intact_record::<BranchLink>(storage, &key, &create_store_context(runtime)).await
    };
    let mut links =
        stream::iter(entries).map(|entry| read_link(entry.key)).buffered(REQUEST_CONCURRENCY);
    let mut branches = BTreeMap::<_, BTreeSet<_>>::new();
    while let Some(link) = links.try_next().await? {
        let Some(BranchLink { branch, origins }) = link else { continue };
        for origin in origins {
            branches.entry(origin).or_default().insert(branch.clone());
        }
    }
    let add_checkpoints = |(origin, branches)| add_checkpoints(storage, origin, branches, runtime);
    stream::iter(branches)
        .map(Ok)
        .try_for_each_concurrent(REQUEST_CONCURRENCY, add_checkpoints)
        .await
}

/// Makes the head of `origin` retain the objects that `branches` use.
async fn add_checkpoints(
    storage: &Storage,
    origin: NamespaceName,
    branches: BTreeSet<NamespaceName>,
    runtime: &Runtime,
) -> Result<()> {
    let (key, context) = (keys::get_head_key(origin.as_str()), &create_store_context(runtime));
    let create_checkpoint =
        |name| Checkpoint { id: 0, holder: Holder::RecoveredBranch(name), segments: None };
    let checkpoints = BTreeSet::from_iter(branches.into_iter().map(create_checkpoint));
    loop {
        let stored = match read_head(storage, &origin, &[], context).await {
            // Collection deletes no object of a namespace with a damaged head.
            Err(EngineError::CorruptHead { .. }) => return Ok(()),
            result => result?,
        };
        let mut head = stored.head.clone();
        if head.log.extension.checkpoints.inline.is_superset(&checkpoints) {
            return Ok(());
        }
        head.log.extension.checkpoints.inline.extend(checkpoints.iter().cloned());
        head.log.extension.is_backup_copy |= stored.etag.is_none();
        head.log.record_swap(runtime.generate_u64(), EngineConfig::default().swap_id_count_max);
        let body = head.encode(&origin, FormatVersion::V4);
        match storage.swap_object(&key, body, stored.etag.as_ref(), context).await {
            SwapOutcome::Committed(_) => return Ok(()),
            SwapOutcome::Rejected => {}
            SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                return Err(error.into());
            }
        }
    }
}
