//! Creates so many restore points that the older ones move to pages, and checks that none is lost.
//!
//! The checks read no page. Such a run has no purge before its end and no point expires, so every point
//! that a head has ever listed must stay readable.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldtier_engine::EngineError;
use coldtier_storage::MemoryBackend;
use futures::future::join_all;

use crate::clients::{Target, send_probe_write, send_write};
use crate::faults::start_sweep;
use crate::model::{RowWrite, Write};
use crate::promotion::wait_for_watermark;
use crate::violation::{Check, ViolationKind};
use crate::world::World;
use crate::world::store_reader::StoreReader;

/// The namespace that gets the pages.
const NAMESPACE_INDEX: usize = 0;
/// A head stores its first page at this many points, and another one after each further 128.
const FIRST_PAGE_POINT_COUNT: usize = 144;
const PAGE_POINT_COUNT: usize = 128;

const FILL_TIMEOUT: Duration = Duration::from_secs(600);
const PURGE_TIMEOUT: Duration = Duration::from_secs(90);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns a write that has a restore point unless its row is the only one.
fn generate_replacement(world: &World, sequence_number: u64) -> Write {
    let (value, id_count) = (world.executor.get_time().as_micros() as u64, world.scenario.id_count);
    let id = sequence_number % id_count;
    Write::Rows(RowWrite::generate_replacement(&world.random, id, id_count, value))
}

/// Creates restore points until a page is nearly due, and starts a client that adds more under faults.
pub(crate) async fn create_restore_points(world: &Arc<World>) -> Check {
    let World { random, executor, .. } = &**world;
    let point_count = FIRST_PAGE_POINT_COUNT + random.choose_item(&[0, 0, 0, PAGE_POINT_COUNT])
        - random.sample_range(0..16);
    let deadline = executor.get_time() + FILL_TIMEOUT;
    let mut write_count = 0;
    while world.checker.lock().list_restore_points(NAMESPACE_INDEX).len() < point_count {
        if executor.get_time() >= deadline {
            let message = format!("{write_count} writes have not created {point_count} points");
            return ViolationKind::NoRecovery.fail(message);
        }
        let target = Target::new(NAMESPACE_INDEX, world.sample_node_index());
        send_probe_write(world, target, &generate_replacement(world, write_count), None).await;
        write_count += 1;
    }
    let client_world = world.clone();
    world.spawn_task(async move {
        let world = &client_world;
        while world.is_fault_phase() {
            let target = Target::new(NAMESPACE_INDEX, world.sample_node_index());
            let write = generate_replacement(world, write_count);
            let write = send_write(world, target, &write, None);
            world.executor.run_with_timeout(Duration::from_secs(60), write).await;
            write_count += 1;
            world.executor.sleep_for(world.random.sample_duration(50.0..=2000.0)).await;
        }
    });
    Ok(())
}

/// Reads every restore point from the store and from the backup, and then purges the namespaces.
pub(crate) async fn check_restore_points(world: &Arc<World>) -> Check {
    let namespace_indexes = 0..world.scenario.namespaces.len();
    // The first sweep fences an orphan, and the second one deletes it at the latest.
    for _ in 0..2 {
        join_all(namespace_indexes.clone().map(|index| start_sweep(world, index))).await;
    }
    for index in namespace_indexes.clone() {
        check_stored_points(world, &world.store, index, u64::MAX)?;
    }
    if let Some(backup) = &world.backup {
        wait_for_watermark(world, backup).await?;
        for index in namespace_indexes.clone() {
            let copied_version = backup.heads.lock()[index].snapshot_version;
            check_stored_points(world, &backup.store, index, copied_version)?;
        }
    }
    world.checker.lock().release_restore_points();
    for index in namespace_indexes {
        wait_for_purge(world, index).await?;
    }
    Ok(())
}

/// Checks the rows of each point below `head_version`, except for a periodic one without a record.
fn check_stored_points(
    world: &World,
    store: &Arc<MemoryBackend>,
    namespace_index: usize,
    head_version: u64,
) -> Check {
    // A new reader has no cached object.
    let (reader, checker) = (StoreReader::start(store.clone()), world.checker.lock());
    let name = &world.scenario.namespaces[namespace_index];
    for (version, key) in checker.list_restore_points(namespace_index) {
        let is_unstored = checker.is_optional_record(&key) && store.get_object(&key).is_none();
        if version >= head_version || is_unstored {
            continue;
        }
        if checker.is_paged_point(namespace_index, version) {
            world.count_event("final reads of paged restore points");
        }
        let contents = reader.read_snapshot(name, Some(version))?;
        if contents.as_ref() != checker.get_rows(namespace_index, version) {
            let message = format!("restore point {version} of {name} has {contents:?}");
            return ViolationKind::WrongResult.fail(message);
        }
    }
    Ok(())
}

async fn wait_for_purge(world: &World, namespace_index: usize) -> Check {
    let name = &world.scenario.namespaces[namespace_index];
    let deadline = world.executor.get_time() + PURGE_TIMEOUT;
    let is_purged = Arc::new(AtomicBool::new(false));
    while world.executor.get_time() < deadline {
        // Only the owner succeeds.
        join_all(world.hosts.iter().filter_map(|host| host.get_node()).map(|node| {
            let (engine, name) = (node.node.get_engine().clone(), name.clone());
            let is_purged = is_purged.clone();
            node.run_task(async move {
                let result = engine.purge_namespace(&name).await;
                tracing::debug!(%name, ?result, "purge ended");
                if matches!(result, Ok(_) | Err(EngineError::NamespaceNotFound(_))) {
                    is_purged.store(true, Ordering::Relaxed);
                }
            })
        }))
        .await;
        if is_purged.load(Ordering::Relaxed) {
            return Ok(());
        }
        world.executor.sleep_for(RETRY_DELAY).await;
    }
    ViolationKind::NoRecovery.fail(format!("no purge of {name} has succeeded"))
}
