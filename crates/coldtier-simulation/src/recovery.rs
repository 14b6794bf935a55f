//! Checks that the cluster recovers by itself once all faults have been repaired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_runtime::{Platform, TaskClass};
use coldtier_storage::keys::{
    MAP_KEY, get_branch_index_key, get_head_key, get_head_record_key, get_holder_list_key,
    get_member_key, get_striped_flag_key,
};
use futures::future::{join_all, try_join_all};

use crate::clients::{Target, send_probe_write, send_read};
use crate::faults::start_sweep;
use crate::model::{Query, Read, Reply, RowWrite, Write};
use crate::violation::{Check, ViolationKind};
use crate::world::World;
use crate::world::store::is_mirror_key;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// As `docs/format.md` states it.
const BRANCH_INDEX_SHARD_COUNT: usize = 64;

/// Covers a takeover request that was cleared, its backoff, and the next takeover.
pub(crate) const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(40);

/// Covers a request that the store applies late, and the wall-clock skew.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(90);

/// Covers the backoff of a merge that a fault has failed.
const REBUILD_TIMEOUT: Duration = Duration::from_secs(30);

/// A node refuses a query that would wait this long behind others.
const QUEUE_DELAY_MAX: Duration = Duration::from_secs(5);

pub(crate) async fn check_recovery(world: &Arc<World>) -> Check {
    let drain_deadline = world.executor.get_time() + QUEUE_DELAY_MAX;
    let deadline = world.executor.get_time() + CONVERGENCE_TIMEOUT;
    wait_for_convergence(world, deadline).await?;
    let namespace_indexes = 0..world.scenario.namespaces.len();
    // An untouched namespace must be collected too.
    let written = namespace_indexes.clone().filter(|_| world.random.sample_bool(0.7));
    try_join_all(written.map(|index| wait_for_write(world, index, deadline))).await?;
    if world.scenario.variant.has_pages {
        crate::paging::check_restore_points(world).await?;
    }
    wait_for_collection(world).await?;
    crate::promotion::wait_for_backup(world).await?;

    wait_for_convergence(world, world.executor.get_time() + CONVERGENCE_TIMEOUT).await?;
    // If nothing above has waited, the readers' last queries may still fill a queue.
    while world.pending_read_count.load(Ordering::Relaxed) > 0
        && world.executor.get_time() < drain_deadline
    {
        world.executor.sleep_for(CHECK_INTERVAL).await;
    }
    let targets = namespace_indexes.flat_map(|index| {
        world.list_running_nodes().into_iter().map(move |node| Target::new(index, node))
    });
    try_join_all(targets.map(|target| check_read(world, target))).await.map(drop)
}

/// Waits until every node is ready and has the stored map, which is balanced.
pub(crate) async fn wait_for_convergence(world: &Arc<World>, deadline: Duration) -> Check {
    let is_converged = || {
        let map = world.read_map()?;
        let mut nodes = world.hosts.iter().filter_map(|host| host.get_node());
        let all_agree = nodes.all(|node| {
            let cluster = node.node.get_cluster();
            cluster.is_ready() && cluster.get_map().get_epoch() == map.get_epoch()
        });
        Some(
            all_agree
                && map.is_balanced()
                && map.get_members().len() == world.list_running_nodes().len(),
        )
    };
    while is_converged() != Some(true) {
        if world.executor.get_time() >= deadline {
            return ViolationKind::NoRecovery
                .fail(format!("membership has not converged: {:?}", world.read_map()));
        }
        world.hosts.iter().for_each(|host| host.upgrade_excluded_node(world));
        world.executor.sleep_for(CHECK_INTERVAL).await;
    }
    Ok(())
}

pub(crate) async fn wait_for_write(
    world: &Arc<World>,
    namespace_index: usize,
    deadline: Duration,
) -> Check {
    let write = Write::Rows(RowWrite::generate_upsert(&world.random, 0, 0));
    loop {
        let target =
            Target::new(namespace_index, world.random.choose_item(&world.list_running_nodes()));
        match send_probe_write(world, target, &write, None).await {
            Some(Reply::Success(_)) => return Ok(()),
            reply if world.executor.get_time() >= deadline => {
                return ViolationKind::NoRecovery.fail(format!("a write still gets {reply:?}"));
            }
            _ => world.executor.sleep_for(CHECK_INTERVAL).await,
        }
    }
}

/// Sweeps until the store holds only the map, the heads and what the heads need.
async fn wait_for_collection(world: &World) -> Check {
    let deadline = world.executor.get_time() + COLLECTION_TIMEOUT;
    loop {
        let unused_keys = list_unused_keys(world);
        if unused_keys.is_empty() {
            return Ok(());
        }
        if world.executor.get_time() >= deadline {
            return ViolationKind::NoRecovery.fail(format!("garbage remains: {unused_keys:?}"));
        }
        if let Some(node) = world.hosts.iter().find_map(|host| host.get_node()) {
            let cluster = node.node.get_cluster().clone();
            let sweep = async move { drop(cluster.sweep_proofs().await) };
            node.platform.spawn(TaskClass::Control, Box::pin(sweep));
        }
        join_all((0..world.scenario.namespaces.len()).map(|index| start_sweep(world, index))).await;
        world.executor.sleep_for(CHECK_INTERVAL * 2).await;
    }
}

/// Returns the stored objects that no head needs, and those that a head lists as garbage.
fn list_unused_keys(world: &World) -> BTreeSet<String> {
    let mut keys: BTreeSet<_> = world.store.list_keys().into_iter().collect();
    keys.retain(|key| !key.starts_with("store/backup-"));
    keys.retain(|key| key != MAP_KEY && !is_mirror_key(key));
    // The record of a takeover is in use while at most half of its members remain.
    let member_count = world.read_map().map_or(0, |map| map.get_members().len());
    for former_count in member_count * 2..=world.hosts.len() {
        keys.remove(&format!("map/takeover-{former_count}"));
    }
    let checker = world.checker.lock();
    for (index, name) in world.scenario.namespaces.iter().enumerate() {
        let (head, head_key) = (checker.get_head(index), get_head_key(name.as_str()));
        keys.remove(&get_striped_flag_key(&head_key));
        keys.remove(&get_head_record_key(name.as_str()));
        let list_key = get_holder_list_key(name.as_str());
        keys.remove(&match world.scenario.bucket_count {
            1 => list_key,
            _ => get_member_key(&list_key, 1),
        });
        remove_branch_index_keys(world, &mut keys, &get_branch_index_key(name.as_str()));
        keys.retain(|key| *key != head_key && !head.live_keys.contains(key));
        let records = head.restore_points.iter().map(|(_, key)| key);
        for key in head.restore_point_keys.iter().chain(records) {
            keys.remove(key);
        }
        keys.extend(head.garbage_keys.iter().cloned());
    }
    let get_object = |key: &str| world.store.get_object(key);
    checker.record_unused_checkpoints(&mut keys, &world.scenario.namespaces, get_object);
    keys
}

/// Removes `root_key` from `keys`, and its shards if shard 0 reveals them to readers.
fn remove_branch_index_keys(world: &World, keys: &mut BTreeSet<String>, root_key: &str) {
    keys.remove(root_key);
    if world.store.get_object(&format!("{root_key}-0")).is_some() {
        for shard in 0..BRANCH_INDEX_SHARD_COUNT {
            keys.remove(&format!("{root_key}-{shard}"));
        }
    }
}

async fn check_read(world: &Arc<World>, target: Target) -> Check {
    match send_read(world, target, Read::new(Query::Scan)).await {
        Some(Reply::Success(_)) => wait_for_index(world, target).await,
        Some(Reply::Error(error)) if error.code == "not_found" => Ok(()),
        reply => ViolationKind::NoRecovery.fail(format!("a read of {target:?} gets {reply:?}")),
    }
}

/// Waits until an interrupted rebuild of the keyword index has ended.
async fn wait_for_index(world: &Arc<World>, target: Target) -> Check {
    let deadline = world.executor.get_time() + REBUILD_TIMEOUT;
    loop {
        match send_read(world, target, Read::new(Query::Keyword { word: "head" })).await {
            Some(Reply::Success(_)) => return Ok(()),
            Some(Reply::Error(error)) if error.code == "not_found" => return Ok(()),
            Some(Reply::Error(error))
                if error.code == "index_not_ready" && world.executor.get_time() < deadline =>
            {
                world.executor.sleep_for(CHECK_INTERVAL).await
            }
            reply => {
                let message = format!("a keyword query of {target:?} gets {reply:?}");
                return ViolationKind::NoRecovery.fail(message);
            }
        }
    }
}
