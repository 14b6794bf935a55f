//! Checks the backup's watermark, and promotes duplicates of the backup while the run goes on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_cluster::{PeerTransport, TransportError};
use coldtier_engine::{promote_backup, read_version_floor};
use coldtier_runtime::Runtime;
use coldtier_server::{Node, NodeConfig};
use coldtier_storage::MemoryBackend;
use coldtier_storage::keys::{parse_member_key, parse_object_key};
use futures::future::join_all;

use crate::environment::executor::Executor;
use crate::environment::platform::{SimulatedPlatform, Timing};
use crate::faults::start_sweep;
use crate::random::Random;
use crate::violation::{Check, ViolationKind};
use crate::world::World;
use crate::world::backup::{Backup, list_required_keys};
use crate::world::key_service::SimulatedKeyService;
use crate::world::store_reader::StoreReader;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const PROMOTION_PROBABILITY: f64 = 0.1;
/// Covers a request that the backup applies late, and the rounds that a shared object awaits.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) async fn run_backup_checks(world: Arc<World>) {
    while let Some(backup) = world.backup.as_ref().filter(|_| world.is_fault_phase()) {
        world.enforce_check(world.check_watermark(backup).map(drop));
        if world.random.sample_bool(PROMOTION_PROBABILITY) {
            world.enforce_check(check_promotion(&world, backup));
        }
        world.executor.sleep_for(CHECK_INTERVAL).await;
    }
}

/// Waits until the backup has every write that has been acknowledged.
pub(crate) async fn wait_for_watermark(world: &World, backup: &Backup) -> Check {
    let started_at = world.executor.get_time();
    while world.check_watermark(backup)? < started_at {
        if world.executor.get_time() >= started_at + CATCH_UP_TIMEOUT {
            return ViolationKind::NoRecovery.fail("the backup's watermark has stopped".into());
        }
        world.executor.sleep_for(CHECK_INTERVAL).await;
    }
    Ok(())
}

/// Sweeps until the backup has every write, and no segment that its heads do not need.
pub(crate) async fn wait_for_backup(world: &World) -> Check {
    let Some(backup) = world.backup.as_ref().filter(|_| world.read_format_version() >= 4) else {
        return Ok(());
    };
    let started_at = world.executor.get_time();
    loop {
        let (watermark, unused_keys) =
            (world.check_watermark(backup)?, list_unused_keys(world, backup));
        if watermark >= started_at && unused_keys.is_empty() {
            return check_promotion(world, backup);
        }
        if world.executor.get_time() >= started_at + CATCH_UP_TIMEOUT {
            let message =
                format!("the backup is complete until {watermark:?}, and has {unused_keys:?}");
            return ViolationKind::NoRecovery.fail(message);
        }
        join_all((0..world.scenario.namespaces.len()).map(|index| start_sweep(world, index))).await;
        world.executor.sleep_for(CHECK_INTERVAL * 4).await;
    }
}

/// Returns the objects of namespaces that only the backup has, and that none of its heads needs.
fn list_unused_keys(world: &World, backup: &Backup) -> BTreeSet<String> {
    let mut keys = BTreeSet::from_iter(backup.store.list_keys());
    keys.retain(|key| {
        parse_object_key(parse_member_key(key).map_or(key, |(key, _)| key)).is_some()
            && world.store.get_object(key).is_none()
    });
    for key in backup.heads.lock().iter().flat_map(list_required_keys) {
        keys.remove(key);
    }
    keys
}

/// Promotes a duplicate of the backup, and runs a node on it that purges every namespace in turn. That
/// collects at once what no checkpoint retains. Every namespace must keep the rows of its copied head.
fn check_promotion(world: &World, backup: &Backup) -> Check {
    let store = Arc::new(MemoryBackend::new());
    for key in backup.store.list_keys() {
        store.put_object(&key, backup.store.get_object(&key).unwrap_or_default());
    }
    if store.get_object("store/backup-state").is_none() {
        return Ok(());
    }
    world.count_event("promotions");
    let random = Random::new(world.random.sample_range(0..u64::MAX));
    let executor = Executor::new(random.clone());
    let timing = Timing { clock_rate: 1.0, wall_clock_skew: Duration::ZERO, blocking_ms_max: 0.01 };
    let platform = SimulatedPlatform::new("promoted".into(), executor.clone(), random, timing);
    let (runtime, names) = (Runtime::new(platform.clone()), world.scenario.namespaces.clone());
    let promoted_store = store.clone();
    let promote = async move {
        promote_backup(vec![promoted_store.clone()], true, &runtime).await?;
        let mut config = NodeConfig::new("promoted");
        config.engine.version_floor = read_version_floor(promoted_store.clone(), &runtime).await?;
        config.engine.key_service = Some(Arc::new(SimulatedKeyService(None)));
        let node = Node::start(config, runtime.clone(), promoted_store, Arc::new(NoPeers));
        while !node.get_cluster().is_ready() {
            runtime.sleep(CHECK_INTERVAL).await;
        }
        for name in &names {
            // A name without a copy is absent.
            drop(node.get_engine().purge_namespace(name).await);
        }
        Ok::<_, coldtier_engine::EngineError>(())
    };
    let result = executor.run_to_completion(&platform.process, promote, || false);
    platform.process.kill_tasks();
    if let Some(Err(error)) = result {
        return ViolationKind::NoRecovery.fail(format!("cannot promote the backup: {error}"));
    }
    let reader = StoreReader::start(store);
    for (index, name) in world.scenario.namespaces.iter().enumerate() {
        let (contents, version) =
            (reader.read_contents(name)?, backup.heads.lock()[index].snapshot_version);
        if contents.as_ref() != world.checker.lock().get_rows(index, version) {
            let message =
                format!("the promoted {name} has {contents:?} instead of version {version}");
            return ViolationKind::WrongResult.fail(message);
        }
    }
    Ok(())
}

struct NoPeers;

#[async_trait]
impl PeerTransport for NoPeers {
    async fn send(
        &self,
        _: &str,
        _: http::Request<Bytes>,
    ) -> Result<http::Response<Bytes>, TransportError> {
        Err(TransportError::NotSent("the promoted cluster has one node".into()))
    }
}
