//! The faults of nodes and of the store, each with its documented remedy.

use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::{
    EngineError, VerificationOptions, Verifier, promote_backup, read_version_floor,
};
use coldtier_runtime::Runtime;
use coldtier_storage::Backend;
use coldtier_storage::keys::get_head_key;
use serde_json::json;

use super::client::{
    apply_write, check_current_rows, check_rows, delete_namespace, edit_rows, format_path,
    get_contents, purge_namespace, release_segments, reset_namespace, run_operation,
};
use super::cluster::{Cluster, POLL_INTERVAL};
use super::store::{Store, StoreClient, list_named_keys};
use crate::violation::{Check, ViolationKind};

/// Covers the first copy, and a failover.
const BACKUP_TIMEOUT: Duration = Duration::from_secs(120);
/// Covers the requests that a node has in flight.
const SETTLING_DELAY: Duration = Duration::from_secs(4);

/// Outlasts the scan for lost checkpoints, as the default does in a small store.
const LONG_GRACE_PERIOD: Duration = Duration::from_secs(45);

/// Runs one random incident.
pub(super) async fn run_incident(cluster: &Arc<Cluster>) -> Check {
    let (index, node_index) =
        (cluster.sample_index(), cluster.random.sample_range(0..cluster.node_count));
    match cluster.random.sample_range(0..10) {
        0 => {
            cluster.count_event("crashes");
            cluster.restart_nodes([node_index]).await
        }
        1 => {
            cluster.count_event("deploys");
            cluster.drain_node(node_index).await;
            cluster.restart_nodes([node_index]).await
        }
        2..5 => roll_back_head(cluster, index).await,
        5..7 => corrupt_head(cluster, index).await,
        7 => repair_lost_segment(cluster, index).await,
        _ => promote_current_backup(cluster).await,
    }
}

fn connect_store(store: Arc<Store>) -> Vec<Arc<dyn Backend>> {
    vec![Arc::new(StoreClient(store))]
}

fn convert_error<T>(result: Result<T, EngineError>) -> Check<T> {
    result.or_else(|error| ViolationKind::UnexpectedError.fail(error.to_string()))
}

/// Waits until the backup, if there is one, has every write.
async fn wait_for_backup(cluster: &Cluster) -> Check {
    let (primary, Some(backup)) = (cluster.get_primary(), cluster.get_backup()) else {
        return Ok(());
    };
    let deadline = cluster.executor.get_time() + BACKUP_TIMEOUT;
    for name in &cluster.names {
        let get_version = |store: &Store| store.read_head(name).map_or(0, |h| h.snapshot_version);
        // The copy of a promoted head has a higher version.
        while get_version(&primary) > get_version(&backup) {
            if cluster.executor.get_time() >= deadline {
                return ViolationKind::NoRecovery.fail(format!("the copy of {name} is behind"));
            }
            cluster.executor.sleep_for(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Lets the store lose the latest edits and branch operations of a namespace.
async fn roll_back_head(cluster: &Arc<Cluster>, index: usize) -> Check {
    let (store, name) = (cluster.get_primary(), &cluster.names[index]);
    let (key, earlier_contents) = (get_head_key(name.as_str()), get_contents(cluster, index));
    let (Some(earlier_head), Some(bytes), Some(_)) =
        (store.read_head(name), store.objects.get_object(&key), &earlier_contents)
    else {
        return Ok(());
    };
    for _ in 0..cluster.random.sample_range(1..=2) {
        edit_rows(cluster, index).await?;
    }
    reset_namespace(cluster, cluster.sample_index(), index).await?;
    cluster.executor.sleep_for(SETTLING_DELAY).await;
    wait_for_backup(cluster).await?;
    // A rollback does not bring back what a later head has released.
    let head = store.read_head(name).unwrap_or_default();
    if !list_named_keys(&earlier_head).is_subset(&list_named_keys(&head)) {
        return Ok(());
    }
    tracing::info!(%name, "rolling back the head");
    cluster.count_event("rollbacks");
    store.objects.put_object(&key, bytes);
    cluster.models.lock()[index].forget_versions_after(earlier_head.snapshot_version);
    if cluster.get_backup().is_none() {
        cluster.restart_nodes(0..cluster.node_count).await?;
        return check_rows(cluster, index, &[earlier_contents]).await;
    }
    // The other nodes keep the later head in their caches.
    cluster.restart_nodes(cluster.find_owner(index)).await?;
    let (route, results) = match cluster.random.sample_bool(0.5) {
        true => ("/overwrite_backup", vec![earlier_contents]),
        false => ("/restore_from_backup", vec![get_contents(cluster, index), earlier_contents]),
    };
    let request = ("POST", format_path(cluster, index, route), json!({}));
    apply_write(cluster, index, request, (&results, &[]), "remedies of rollbacks").await?;
    reset_namespace(cluster, cluster.sample_index(), index).await
}

/// Corrupts a head, and gets its rows back from the backup or from a branch.
async fn corrupt_head(cluster: &Arc<Cluster>, index: usize) -> Check {
    let (other, contents) = (cluster.sample_index(), get_contents(cluster, index));
    if other == index || contents.is_none() {
        return Ok(());
    }
    reset_namespace(cluster, other, index).await?;
    wait_for_backup(cluster).await?;
    let name = &cluster.names[index];
    tracing::info!(%name, "corrupting the head");
    cluster.count_event("corrupt heads");
    cluster.get_primary().objects.put_object(&get_head_key(name.as_str()), "corrupt".into());
    let grace_period =
        std::mem::replace(&mut cluster.engine.lock().garbage_grace_period, LONG_GRACE_PERIOD);
    cluster.restart_nodes(0..cluster.node_count).await?;
    cluster.engine.lock().garbage_grace_period = grace_period;
    if cluster.get_backup().is_some() {
        let request = ("POST", format_path(cluster, index, "/restore_from_backup"), json!({}));
        return apply_write(cluster, index, request, (&[contents], &[]), "restored heads").await;
    }
    delete_namespace(cluster, index).await?;
    reset_namespace(cluster, index, other).await?;
    if cluster.random.sample_bool(0.5) {
        delete_namespace(cluster, other).await?;
        purge_namespace(cluster, other).await?;
        cluster.executor.sleep_for(LONG_GRACE_PERIOD.mul_f64(1.5)).await;
    }
    Ok(())
}

/// Lets the store lose a segment that the backup has, and runs `verify --repair`.
async fn repair_lost_segment(cluster: &Arc<Cluster>, index: usize) -> Check {
    let (store, Some(backup)) = (cluster.get_primary(), cluster.get_backup()) else {
        return Ok(());
    };
    let head = store.read_head(&cluster.names[index]).unwrap_or_default();
    let mut keys = Vec::from_iter(list_named_keys(&head));
    keys.retain(|key| backup.objects.get_object(key).is_some() && !key.contains("/checkpoints-"));
    if keys.is_empty() {
        return Ok(());
    }
    let key = cluster.random.choose_item(&keys);
    tracing::info!(key, "losing a segment");
    cluster.count_event("repairs");
    store.lose_object(key);
    let options =
        VerificationOptions { repairs_objects: true, is_other_backup: true, ..Default::default() };
    let platform = cluster.create_platform("verify".into());
    let runtime = Runtime::new(platform.clone());
    let verifier =
        Verifier::new(connect_store(store), Some(connect_store(backup)), options, runtime);
    let result = verifier.verify_namespaces(&|_| {}).await;
    platform.process.kill_tasks();
    convert_error(result)?.ok();
    check_current_rows(cluster, index).await
}

/// Loses the store during some operations, and continues on its backup.
async fn promote_current_backup(cluster: &Arc<Cluster>) -> Check {
    let Some(backup) = cluster.get_backup() else { return Ok(()) };
    let (index, source) = (cluster.sample_index(), cluster.sample_index());
    reset_namespace(cluster, index, source).await?;
    wait_for_backup(cluster).await?;
    if cluster.random.sample_bool(0.5) {
        // The copy of a source is older than that of its branch.
        cluster.executor.sleep_for(cluster.random.sample_duration(10_000.0..=90_000.0)).await;
        *backup.refused_key.lock() = Some(get_head_key(cluster.names[source].as_str()));
        reset_namespace(cluster, index, source).await?;
    }
    for _ in 0..cluster.random.sample_range(0..4) {
        run_operation(cluster).await?;
    }
    let backup_interval = cluster.engine.lock().backup_interval;
    cluster
        .executor
        .sleep_for(backup_interval.mul_f64(cluster.random.sample_range(0.0..1.1)))
        .await;
    *backup.refused_key.lock() = None;
    if backup.objects.get_object("store/backup-state").is_none() {
        return Ok(());
    }
    tracing::info!("promoting the backup");
    cluster.count_event("promotions");
    (0..cluster.node_count).for_each(|node_index| cluster.kill_node(node_index));
    let (platform, buckets) =
        (cluster.create_platform("promote".into()), connect_store(backup.clone()));
    let runtime = Runtime::new(platform.clone());
    convert_error(promote_backup(buckets.clone(), true, &runtime).await)?;
    let version_floor = convert_error(read_version_floor(buckets[0].clone(), &runtime).await)?;
    platform.process.kill_tasks();
    let heads = Vec::from_iter(cluster.names.iter().map(|name| backup.read_head(name)));
    cluster.engine.lock().version_floor = version_floor;
    *cluster.stores.lock() = (backup, Some(Store::new(Arc::downgrade(cluster))));
    cluster.restart_nodes(0..cluster.node_count).await?;
    for (index, head) in heads.into_iter().enumerate() {
        let version = head.map_or(0, |head| head.snapshot_version);
        let results = cluster.models.lock()[index].list_candidates(version);
        check_rows(cluster, index, &results).await?;
    }
    release_segments(cluster, source).await
}
