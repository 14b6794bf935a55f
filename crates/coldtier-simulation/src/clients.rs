//! The traffic: writers that retry as the SDKs do, and readers at every consistency level.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_cluster::TransportError;
use futures::future::{FutureExt, join_all};
use http::HeaderValue;

use crate::model::{Query, Read, Reply, RowWrite, Write};
use crate::polling::{is_polling_active, send_polled_write};
use crate::violation::ViolationKind;
use crate::world::World;
use crate::world::network::{ATTEMPT_HEADER, send_request};

const SDK_TIMEOUT: Duration = Duration::from_secs(60);
const ATTEMPT_COUNT_MAX: usize = 3;
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const NEWER_WRITE_COUNT: usize = 8;

/// Where and how a client sends one request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Target {
    pub(crate) namespace_index: usize,
    pub(crate) node_index: usize,
    timeout: Duration,
    /// False for a client behind a proxy that keeps the connection after the client's timeout.
    closes_connection: bool,
    /// The client confirms a write by polls, once the cluster supports that.
    is_polling: bool,
}

impl Target {
    pub(crate) fn new(namespace_index: usize, node_index: usize) -> Self {
        Self {
            namespace_index,
            node_index,
            timeout: SDK_TIMEOUT,
            closes_connection: true,
            is_polling: false,
        }
    }
}

/// Starts clients that run until the fault phase ends.
pub(crate) fn start_clients(world: &Arc<World>) {
    (0..world.scenario.writer_count).for_each(|_| world.spawn_task(run_writer(world.clone())));
    (0..world.scenario.reader_count).for_each(|_| world.spawn_task(run_reader(world.clone())));
    if !world.scenario.engine.restore_point_retention.is_zero() {
        world.spawn_task(run_restore_client(world.clone()));
    }
    if world.backup.is_some() {
        world.spawn_task(run_backup_restore_client(world.clone()));
    }
    if world.scenario.has_branch_client {
        world.spawn_task(run_branch_client(world.clone()));
    }
}

/// Waits between two operations. Returns whether the client goes on.
async fn wait_think_time(world: &World) -> bool {
    let think_time = world.random.sample_duration(20.0..=world.scenario.think_time_ms_max);
    world.executor.sleep_for(think_time).await;
    world.is_fault_phase()
}

async fn run_writer(world: Arc<World>) {
    while wait_think_time(&world).await {
        let write = retry_write(world.clone(), world.sample_namespace_index()).shared();
        // A stuck write does not stop the traffic, but slows it.
        world.spawn_task(write.clone());
        world.executor.run_with_timeout(Duration::from_secs(2), write).await;
    }
}

/// Replaces one namespace after another by a branch of the previous one, which makes chains and
/// cycles of shared segments.
async fn run_branch_client(world: Arc<World>) {
    let (mut source_index, namespace_count) = (0, world.scenario.namespaces.len());
    let send = async |namespace_index, write| {
        let target = Target::new(namespace_index, world.sample_node_index());
        let timeout = world.random.sample_duration(200.0..=8000.0);
        let is_polling = world.random.sample_bool(0.5);
        let reply =
            send_write(&world, Target { timeout, is_polling, ..target }, &write, None).await;
        world.executor.sleep_for(world.random.sample_duration(10.0..=500.0)).await;
        matches!(reply, Some(Reply::Success(_)))
    };
    while namespace_count > 1 && world.is_fault_phase() {
        let (id, value) = (source_index as u64, world.executor.get_time().as_micros() as u64);
        send(source_index, Write::Rows(RowWrite::generate_upsert(&world.random, id, value))).await;
        let index =
            (source_index + world.random.sample_range(1..namespace_count)) % namespace_count;
        let (field, replaces_rows) = ("branch_from_namespace", value.is_multiple_of(3));
        if !replaces_rows {
            send(index, Write::DeleteNamespace).await;
        }
        if send(index, Write::CopyNamespace { source_index, field, replaces_rows }).await {
            source_index = index;
        }
    }
}

/// Queries, branches and restores the restore points of the stored heads.
async fn run_restore_client(world: Arc<World>) {
    while wait_think_time(&world).await {
        let source_index = world.sample_namespace_index();
        let points = world.checker.lock().list_restore_points(source_index);
        if points.is_empty() {
            continue;
        }
        let version = points[world.random.sample_range(0..points.len())].0;
        world.spawn_task(query_restore_point(world.clone(), source_index, version));
        let index = world.random.choose_item(&[source_index, world.sample_namespace_index()]);
        let target = Target {
            timeout: world.random.sample_duration(200.0..=8000.0),
            is_polling: world.random.sample_bool(0.5),
            ..Target::new(index, world.sample_node_index())
        };
        if index != source_index {
            send_write(&world, target, &Write::DeleteNamespace, None).await;
        }
        let write = Write::Restore { source_index, version };
        if let Some(Reply::Success(_)) = send_write(&world, target, &write, None).await {
            world.count_event(if index == source_index { "restores" } else { "restored branches" });
            if world.checker.lock().is_paged_point(source_index, version) {
                world.count_event("restores of paged points");
            }
        }
    }
}

/// Restores the snapshots of the backup, in place or under another name.
async fn run_backup_restore_client(world: Arc<World>) {
    while wait_think_time(&world).await {
        let source_index = world.sample_namespace_index();
        let versions = world.checker.lock().get_copied_versions(source_index).to_vec();
        if versions.is_empty() {
            continue;
        }
        let version = world.random.choose_item(&versions);
        let index = world.random.choose_item(&[source_index, world.sample_namespace_index()]);
        let target = Target {
            timeout: world.random.sample_duration(200.0..=8000.0),
            is_polling: world.random.sample_bool(0.5),
            ..Target::new(index, world.sample_node_index())
        };
        let write = Write::RestoreFromBackup { source_index, version };
        if let Some(Reply::Success(_)) = send_write(&world, target, &write, None).await {
            world.count_event("restores from the backup");
        }
    }
}

async fn query_restore_point(world: Arc<World>, namespace_index: usize, version: u64) {
    let request = Read::encode_scan(&world.scenario.namespaces[namespace_index], Some(version));
    let sent_at = world.executor.get_time();
    let Ok(response) = send_request(&world, None, world.sample_node_index(), request).await else {
        return;
    };
    let checker = world.checker.lock();
    world.enforce_check(Reply::decode(&response).and_then(|reply| match reply {
        Reply::Error(error) if matches!(&*error.code, "snapshot_expired" | "not_found") => {
            if checker.may_miss_restore_point(namespace_index, version, sent_at)
                && (error.code != "not_found" || checker.was_absent_since(namespace_index, sent_at))
            {
                return Ok(());
            }
            ViolationKind::StaleRead.fail(format!("restore point {version} got {error:?}"))
        }
        Reply::Error(error) => checker.check_transient_error(&error),
        Reply::Success(body) => {
            world.count_event("reads of restore points");
            if checker.is_paged_point(namespace_index, version) {
                world.count_event("reads of paged restore points");
            }
            let rows = checker.get_rows(namespace_index, version);
            if rows.is_some_and(|rows| Query::Scan.is_answered_by(rows, &body.rows)) {
                return Ok(());
            }
            ViolationKind::WrongResult.fail(format!("version {version} has {rows:?}, not {body:?}"))
        }
    }));
}

async fn run_reader(world: Arc<World>) {
    while wait_think_time(&world).await {
        let target = Target::new(world.sample_namespace_index(), world.sample_node_index());
        start_read(&world, target, 0);
    }
}

/// Sends a random write, and repeats it through other nodes while it fails.
async fn retry_write(world: Arc<World>, namespace_index: usize) {
    let random = &world.random;
    let value = world.executor.get_time().as_micros() as u64;
    let write = Write::generate(random, &world.scenario, value);
    let idempotency_key = random.sample_bool(0.4).then(|| format!("key-{value}"));
    for _ in 0..ATTEMPT_COUNT_MAX {
        let timeout = random.choose_item(&[random.sample_duration(20.0..=8000.0), SDK_TIMEOUT]);
        let target = Target {
            timeout,
            closes_connection: random.sample_bool(0.7),
            is_polling: random.sample_bool(0.5),
            ..Target::new(namespace_index, world.sample_node_index())
        };
        match send_write(&world, target, &write, idempotency_key.as_deref()).await {
            Some(Reply::Success(body)) => {
                // A stale node is most likely to be noticed just after a write.
                for node_index in (0..world.hosts.len()).filter(|_| random.sample_bool(0.4)) {
                    let target = Target::new(namespace_index, node_index);
                    start_read(&world, target, body.snapshot_version);
                }
                return;
            }
            Some(Reply::Error(error))
                if matches!(&*error.code, "not_found" | "invalid_request") =>
            {
                return;
            }
            _ => world.executor.sleep_for(random.sample_duration(1.0..=2000.0)).await,
        }
    }
}

/// Sends a write through node `entry_index` and times out early. Then it sends newer values for the
/// same row through all nodes, which the first write must not overwrite.
pub(crate) async fn send_stuck_write(
    world: Arc<World>,
    namespace_index: usize,
    entry_index: usize,
) {
    let World { random, executor, .. } = &*world;
    let mut target = Target {
        timeout: random.sample_duration(20.0..=1000.0),
        closes_connection: random.sample_bool(0.3),
        is_polling: random.sample_bool(0.5),
        ..Target::new(namespace_index, entry_index)
    };
    for _ in 0..NEWER_WRITE_COUNT {
        let value = executor.get_time().as_micros() as u64;
        let write = Write::Rows(RowWrite::generate_upsert(random, 0, value));
        send_write(&world, target, &write, None).await;
        executor.sleep_for(Duration::from_millis(random.sample_range(0..1500))).await;
        (target.node_index, target.timeout) = (world.sample_node_index(), Duration::from_secs(1));
    }
}

/// For `duration`, writes through node `entry_index` without pause, and reads strongly through all
/// nodes after each acknowledgement and at random times.
pub(crate) async fn send_probes(
    world: &Arc<World>,
    namespace_index: usize,
    entry_index: usize,
    duration: Duration,
) {
    let World { random, executor, .. } = &**world;
    let deadline = executor.get_time() + duration;
    let create_target = |node_index| Target::new(namespace_index, node_index);
    let read_through =
        |node_index| send_read(world, create_target(node_index), Read::new(Query::Scan));
    let write_loop = async {
        while executor.get_time() < deadline {
            let value = executor.get_time().as_micros() as u64;
            let write = Write::Rows(RowWrite::generate_upsert(random, 1, value));
            let target = Target { timeout: duration * 2, ..create_target(entry_index) };
            if let Some(Reply::Success(_)) = send_write(world, target, &write, None).await {
                let reads = join_all((0..world.hosts.len()).map(read_through));
                executor.run_with_timeout(PROBE_INTERVAL, reads).await;
            }
            executor.sleep_for(PROBE_INTERVAL).await;
        }
    };
    let read_loop = async {
        while executor.get_time() < deadline {
            start_read(world, create_target(world.sample_node_index()), 0);
            executor.sleep_for(PROBE_INTERVAL).await;
        }
    };
    futures::join!(write_loop, read_loop);
}

/// Sends a random query in the background. `known_version` has been committed.
fn start_read(world: &Arc<World>, target: Target, known_version: u64) {
    let random = &world.random;
    let sample_staleness = || Duration::from_secs(random.choose_item(&[1, 3, 60, 3600]));
    let read = Read {
        query: Query::generate(random),
        max_staleness: random.sample_bool(0.3).then(sample_staleness),
        min_snapshot_version: random.choose_item(&[0, 0, known_version]),
    };
    let client_world = world.clone();
    world.pending_read_count.fetch_add(1, Ordering::Relaxed);
    world.spawn_task(async move {
        send_read(&client_world, target, read).await;
        client_world.pending_read_count.fetch_sub(1, Ordering::Relaxed);
    });
}

/// Sends `read` once and checks the reply. Returns `None` if there is none.
pub(crate) async fn send_read(world: &Arc<World>, target: Target, read: Read) -> Option<Reply> {
    let request = read.encode(&world.scenario.namespaces[target.namespace_index]);
    let sent_at = world.executor.get_time();
    let response = send_request(world, None, target.node_index, request);
    let response = world.executor.run_with_timeout(target.timeout, response).await?.ok()?;
    let reply = Reply::decode(&response).map_err(|error| world.enforce_check(Err(error))).ok()?;
    tracing::debug!(?target, ?sent_at, ?read, ?reply, "read ended");
    world.count_event(match &reply {
        Reply::Success(_) => "answered reads",
        Reply::Error(error) if error.code == "index_not_ready" => "reads during rebuilds",
        Reply::Error(_) => "failed reads",
    });
    world.enforce_check(world.checker.lock().check_read(
        target.namespace_index,
        &read,
        sent_at..world.executor.get_time(),
        &reply,
    ));
    Some(reply)
}

/// Like [`send_probe_write`], unless the writers are paused.
pub(crate) async fn send_write(
    world: &Arc<World>,
    target: Target,
    write: &Write,
    idempotency_key: Option<&str>,
) -> Option<Reply> {
    if world.are_writers_paused.load(Ordering::Relaxed) {
        return None;
    }
    send_probe_write(world, target, write, idempotency_key).await
}

/// Sends `write` once and checks the reply. Returns `None` if there is none.
pub(crate) async fn send_probe_write(
    world: &Arc<World>,
    target: Target,
    write: &Write,
    idempotency_key: Option<&str>,
) -> Option<Reply> {
    let World { checker, executor, .. } = &**world;
    let Target { namespace_index, node_index, .. } = target;
    let id =
        checker.lock().record_attempt(namespace_index, write, idempotency_key, executor.get_time());
    let mut request = write.encode(&world.scenario, namespace_index);
    let attempt_name = id.to_string();
    for (name, value) in
        [(ATTEMPT_HEADER, Some(&*attempt_name)), ("idempotency-key", idempotency_key)]
    {
        let value = value.and_then(|value| HeaderValue::from_str(value).ok());
        request
            .headers_mut()
            .extend(value.map(|value| (http::HeaderName::from_static(name), value)));
    }
    tracing::debug!(%id, ?target, ?idempotency_key, ?write, "write sent");

    let client_world = world.clone();
    let is_polling = target.is_polling && is_polling_active(world);
    let mut response = if is_polling {
        checker.lock().record_polling(id);
        async move { send_polled_write(&client_world, id, node_index, request).await }.boxed()
    } else {
        async move { send_request(&client_world, None, node_index, request).await }.boxed()
    };
    let result = executor.run_with_timeout(target.timeout, &mut response).await;
    tracing::debug!(%id, result = ?result.as_ref().map(|r| r.as_ref().map(|r| r.body())), "write ended");
    if result.is_none() && !target.closes_connection && !is_polling {
        world.spawn_task(response.map(drop));
    }
    match result {
        Some(Ok(response)) => {
            let reply =
                Reply::decode(&response).map_err(|error| world.enforce_check(Err(error))).ok()?;
            world.count_event(match &reply {
                Reply::Success(_) => "acknowledged writes",
                Reply::Error(error) if error.code == "unknown_outcome" => "unknown outcomes",
                Reply::Error(_) => "refused writes",
            });
            world.enforce_check(checker.lock().check_write_reply(id, &reply, executor.get_time()));
            return Some(reply);
        }
        Some(Err(TransportError::NotSent(_) | TransportError::ConnectionLimit)) if !is_polling => {
            world.enforce_check(checker.lock().check_refusal(id))
        }
        Some(Err(_)) | None => {
            world.count_event("abandoned writes");
            checker.lock().record_abandonment(id, executor.get_time());
        }
    }
    None
}
