//! Turns a backup into the store of a new cluster, in a time that does not depend on its size.
//!
//! The promotion marks the state, which ends the former primary's leases on the backup. No head is
//! rewritten. Instead, a cluster that reads a head which is marked as a copy advances its counters
//! beyond any that the former primary can have used, and no node of a backup replaces a head without
//! that mark. So a paused node can at most complete one swap to a later complete snapshot, of a head
//! that the new cluster has not yet fenced. The copy of a source may lack the checkpoint of a branch,
//! which the new cluster's audit adds before it deletes any segment.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Runtime;
use coldtier_storage::{Backend, Storage, keys};
use futures::future::try_join;

use super::links::convert_links;
use super::records::{
    BackupState, LOCATION_KEY, NodeProgress, PROGRESS_PREFIX, PROMOTION_KEY, Phase, STATE_KEY,
    create_record, encode_record, read_intact_record, read_records, update_state,
};
use super::rounds::LEASE_DURATION;
use super::source::Source;
use super::store::{create_store_context, open_storage};
use crate::{BackupStatus, EngineError, Result};

/// Exceeds the versions that a cluster adds to its own floor, or to its clock's microseconds.
const VERSION_FLOOR_STEP: u64 = 1 << 39;
/// Covers a clock that is 10% slow, and a request in flight.
const LEASE_MARGIN: Duration = Duration::from_secs(4);

/// Returns the [`EngineConfig::version_floor`] of a cluster on `store`. Fails if that is a backup.
pub async fn read_version_floor(store: Arc<dyn Backend>, runtime: &Runtime) -> Result<u64> {
    let storage = Storage::new(store, runtime.clone(), Default::default());
    let context = &create_store_context(runtime);
    let phase = match read_intact_record::<BackupState>(&storage, STATE_KEY, context).await? {
        Some(state) => Some(state.phase),
        None => {
            let has_state = async { Ok(storage.contains_object(STATE_KEY, context).await?) };
            let (phase, has_state) =
                try_join(read_intact_record(&storage, PROMOTION_KEY, context), has_state).await?;
            phase.or(has_state.then_some(Phase::Active))
        }
    };
    match phase {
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
    replace_damaged_state(storage, runtime).await?;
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
    record_phase(storage, &state, runtime).await?;
    if state.phase != Phase::Fenced {
        return Ok(state.describe_state());
    }
    runtime.sleep(LEASE_DURATION + LEASE_MARGIN).await;
    // A failing namespace keeps old links, and the latest ones are those of most branches in need.
    let latest_ms = state.progress.watermarks.get_latest_time();
    convert_links(storage, None, runtime).await?;
    convert_links(storage, latest_ms, runtime).await?;

    let context = &create_store_context(runtime);
    let nodes = read_records::<NodeProgress>(storage, PROGRESS_PREFIX, context).await?;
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
    let state = update_state(storage, &create_store_context(runtime), finish).await?;
    record_phase(storage, &state, runtime).await?;
    Ok(state.describe_state())
}

async fn record_phase(storage: &Storage, state: &BackupState, runtime: &Runtime) -> Result<()> {
    let (body, context) = (encode_record(&state.phase), create_store_context(runtime));
    Ok(storage.put_object(PROMOTION_KEY, body, &context).await?)
}

/// Recreates a damaged or lost state from the other records.
async fn replace_damaged_state(storage: &Storage, runtime: &Runtime) -> Result<()> {
    let context = &create_store_context(runtime);
    if read_intact_record::<BackupState>(storage, STATE_KEY, context).await?.is_some() {
        return Ok(());
    }
    let source = read_intact_record::<Source>(storage, LOCATION_KEY, context).await?;
    if source.is_none() && !storage.contains_object(STATE_KEY, context).await? {
        return Ok(());
    }
    let now_ms = runtime.get_unix_time_ms();
    // The source may have been promoted just before.
    let unknown_floor = now_ms.max(0) as u64 * 1000 + 16 * VERSION_FLOOR_STEP;
    let (source_id, floor) = source.map_or((0, unknown_floor), |s| (s.id, s.version_floor));
    let mut state = BackupState::new(runtime.generate_u128(), source_id, floor, now_ms);
    let nodes = read_records::<NodeProgress>(storage, PROGRESS_PREFIX, context).await?;
    let nodes = Vec::from_iter(nodes.into_iter().flat_map(|(_, node)| node));
    // The progress from before an adoption or a correction of the clock is wrong.
    if nodes.iter().all(|node| node.state_id == nodes[0].state_id) {
        state.progress = state.progress.merge_nodes(nodes.iter().map(|node| &node.progress));
    }
    state.phase = read_intact_record(storage, PROMOTION_KEY, context).await?.unwrap_or(state.phase);
    create_record(storage, STATE_KEY, &state, context).await
}
