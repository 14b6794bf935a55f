//! Turns a backup into the store of a new cluster, in a time that does not depend on its size.
//!
//! The promotion marks the state, which ends the former primary's leases on the backup. No head is
//! rewritten. Instead, a cluster that reads a head which is marked as a copy advances its counters
//! beyond any that the former primary can have used, and no node of a backup replaces a head without
//! that mark. So a paused node can at most complete one swap to a later complete snapshot, of a head
//! that the new cluster has not yet fenced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_runtime::Runtime;
use coldtier_storage::{Backend, Storage, SwapOutcome, keys};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::records::{
    BackupState, BranchLink, LINK_PREFIX, NodeProgress, PROGRESS_PREFIX, PROMOTION_KEY, Phase,
    STATE_KEY, read_intact_record, read_record, read_records, update_state,
};
use super::rounds::LEASE_DURATION;
use super::store::{create_store_context, open_storage, read_head};
use crate::head::{Checkpoint, Holder};
use crate::{BackupStatus, EngineConfig, EngineError, NamespaceName, Result};

/// Exceeds the versions that a cluster adds to its own floor, or to its clock's microseconds.
const VERSION_FLOOR_STEP: u64 = 1 << 39;
/// Covers a clock that is 10% slow, and a request in flight.
const LEASE_MARGIN: Duration = Duration::from_secs(4);
const HEAD_CONCURRENCY: usize = 64;

/// Returns the [`EngineConfig::version_floor`] of a cluster on `store`. Fails if that is a backup.
pub async fn read_version_floor(store: Arc<dyn Backend>, runtime: &Runtime) -> Result<u64> {
    let storage = Storage::new(store, runtime.clone(), Default::default());
    let state =
        read_record::<BackupState>(&storage, STATE_KEY, &create_store_context(runtime)).await?;
    match state.map(|(state, _)| state.phase) {
        None => Ok(0),
        Some(Phase::Promoted { version_floor }) => Ok(version_floor),
        Some(_) => Err(EngineError::InvalidRequest(
            "the store is a backup; to run a cluster on it, run `coldtier restore --promote`"
                .into(),
        )),
    }
}

/// Describes the backup in `buckets`, unless they hold none or it has been promoted.
pub async fn read_backup_status(
    buckets: Vec<Arc<dyn Backend>>,
    runtime: &Runtime,
) -> Result<Option<BackupStatus>> {
    let (storage, context) = (open_storage(buckets, runtime), create_store_context(runtime));
    let state = read_intact_record::<BackupState>(&storage, STATE_KEY, &context).await?;
    let state = state.filter(|state| !matches!(state.phase, Phase::Promoted { .. }));
    Ok(state.map(|state| state.describe_state()))
}

/// Promotes the backup in `buckets`, and describes it. A repeat completes an interrupted promotion.
/// Unless `allows_incomplete`, it refuses a backup whose first copy has not ended.
pub async fn promote_backup(
    buckets: Vec<Arc<dyn Backend>>,
    allows_incomplete: bool,
    runtime: &Runtime,
) -> Result<BackupStatus> {
    let storage = &open_storage(buckets, runtime);
    let fence = |state: &mut BackupState| {
        if state.phase != Phase::Active {
            return Ok(());
        }
        let status = state.describe_state();
        if status.complete_until_ms.is_none() && !allows_incomplete {
            return Err(EngineError::InvalidRequest(format!(
                "the backup has only {} of {} slots; --allow-incomplete promotes it anyway",
                status.copied_slot_count,
                keys::SLOT_COUNT
            )));
        }
        state.phase = Phase::Fenced;
        Ok(())
    };
    let state = update_state(storage, &create_store_context(runtime), fence).await?;
    if state.phase != Phase::Fenced {
        return Ok(state.describe_state());
    }
    storage.put_object(PROMOTION_KEY, Default::default(), &create_store_context(runtime)).await?;
    runtime.sleep(LEASE_DURATION + LEASE_MARGIN).await;

    let context = &create_store_context(runtime);
    let nodes = read_records::<NodeProgress>(storage, PROGRESS_PREFIX, context).await?;
    let links = read_records::<BranchLink>(storage, LINK_PREFIX, context).await?;
    let mut branches = BTreeMap::<_, BTreeSet<_>>::new();
    for (key, link) in links {
        let reason = "the link of a branch is damaged".into();
        let BranchLink { branch, origins } =
            link.ok_or(EngineError::CorruptHead { key, reason })?;
        for origin in origins {
            branches.entry(origin).or_default().insert(branch.clone());
        }
    }
    let add_checkpoints = |(origin, branches)| add_checkpoints(storage, origin, branches, runtime);
    stream::iter(branches)
        .map(Ok)
        .try_for_each_concurrent(HEAD_CONCURRENCY, add_checkpoints)
        .await?;

    let clock_floor = runtime.get_unix_time_ms().max(state.created_at_ms).max(0) as u64 * 1000;
    let version_floor = clock_floor.max(state.source_version_floor) + VERSION_FLOOR_STEP;
    let finish = |state: &mut BackupState| {
        if state.phase == Phase::Fenced {
            let nodes = nodes.iter().flat_map(|(_, node)| node).filter(|n| n.state_id == state.id);
            state.progress = state.progress.merge_nodes(nodes.map(|node| &node.progress));
            state.phase = Phase::Promoted { version_floor };
        }
        Ok(())
    };
    Ok(update_state(storage, &create_store_context(runtime), finish).await?.describe_state())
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
