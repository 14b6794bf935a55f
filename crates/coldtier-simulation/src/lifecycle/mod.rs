//! The life cycle workload: one client branches, restores and deletes namespaces, and an operator
//! follows `docs/recovery.md` after the store has lost something.
//!
//! The main workload relies on a store that loses nothing. Here the operations are sequential instead,
//! so a model of the rows stays exact across a rollback or a promotion. Collection, sweeps, purges and
//! the backup run concurrently with them, and some of their requests take seconds.
//!
//! | Who | Does |
//! |---|---|
//! | Client | Writes; resets by a branch of a snapshot or restore point; restores; deletions among writes, and their undo; key rotations |
//! | Operator | Crashes and deploys; `backup --overwrite` or a restore after a rollback; a branch or a restore after a corrupt head; `verify --repair` after a lost segment; promotions |
//!
//! | When | Check | Violation |
//! |---|---|---|
//! | The store or the backup deletes an object or stores a head | Each object that its heads or their restore points name exists | `MissingObject` |
//! | An operation has ended | A strong query through any node shows one of its permitted results | `WrongResult` |
//! | All namespaces are deleted and purged | Sweeps leave no segment in either store | `NoRecovery` |

mod client;
mod cluster;
mod model;
mod operator;
mod store;

use std::sync::Arc;
use std::time::Duration;

use self::cluster::Cluster;
use crate::violation::{Check, ViolationKind};
use crate::{Report, run_until_violation};

const OPERATION_COUNT: usize = 40;
/// Covers the scans for lost checkpoints, and the rounds that the backup's deletions await.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(600);

/// Runs the life cycle workload of `seed` on the calling thread.
pub fn run_lifecycle_seed(seed: u64) -> Report {
    let cluster = Cluster::new(seed);
    let (executor, environment) = (&cluster.executor, &cluster.environment);
    run_until_violation(executor, environment, &cluster.violation, run_phases(cluster.clone()));
    cluster.shut_down();
    let event_counts = std::mem::take(&mut *cluster.event_counts.lock());
    Report::new(seed, executor, cluster.violation.lock().take(), event_counts)
}

async fn run_phases(cluster: Arc<Cluster>) -> Check {
    cluster.restart_nodes(0..cluster.node_count).await?;
    cluster.spawn_task(run_sweeps(cluster.clone()));
    let incident_probability = cluster.random.choose_item(&[0.0, 0.1, 0.2]);
    for _ in 0..OPERATION_COUNT {
        match cluster.random.sample_bool(incident_probability) {
            true => operator::run_incident(&cluster).await?,
            false => client::run_operation(&cluster).await?,
        }
        cluster.executor.sleep_for(cluster.random.sample_duration(10.0..=4000.0)).await;
    }
    for index in 0..cluster.names.len() {
        client::check_current_rows(&cluster, index).await?;
    }
    collect_everything(&cluster).await
}

/// Sweeps the namespaces at random times, far more often than a node does by itself.
async fn run_sweeps(cluster: Arc<Cluster>) {
    let interval_ms_max = cluster.random.choose_item(&[500.0, 3000.0, 20_000.0]);
    loop {
        cluster.executor.sleep_for(cluster.random.sample_duration(200.0..=interval_ms_max)).await;
        cluster.start_sweep(cluster.sample_index());
    }
}

async fn collect_everything(cluster: &Arc<Cluster>) -> Check {
    let deadline = cluster.executor.get_time() + COLLECTION_TIMEOUT;
    loop {
        for index in 0..cluster.names.len() {
            client::delete_namespace(cluster, index).await?;
            client::purge_namespace(cluster, index).await?;
            cluster.start_sweep(index);
        }
        let stores = [Some(cluster.get_primary()), cluster.get_backup()];
        let keys = Vec::from_iter(stores.iter().flatten().flat_map(|store| store.list_segments()));
        if keys.is_empty() {
            return Ok(());
        }
        if cluster.executor.get_time() >= deadline {
            return ViolationKind::NoRecovery.fail(format!("garbage remains: {keys:?}"));
        }
        cluster.executor.sleep_for(Duration::from_secs(5)).await;
    }
}
