//! The object store, and each node's unreliable path to it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_storage::backend::{Operation, PutCondition, Request, Response};
use coldtier_storage::keys::{
    compute_slot, get_head_key, get_home_marker_key, parse_marker_bucket, parse_marker_key,
    parse_member_key,
};
use coldtier_storage::{Backend, BackendError, RequestClass};
use futures::future::pending;
use tokio::sync::oneshot;

use crate::environment::disk::flip_bit;
use crate::world::World;

type Outcome = Result<Response, BackendError>;

/// What happens to one storage request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StorageFault {
    RefuseConnection,
    /// The request never arrives, and its sender times out.
    LoseRequest,
    /// Status 500, before the request applies.
    FailRequest,
    /// Status 503. A swap may apply nevertheless.
    Throttle,
    /// Status 409 for a conditional PUT.
    Conflict,
    /// A conditional PUT applies, and gets the 403, 409 or 412 of a proxy's repeat.
    RepeatSwap,
    /// The request applies, and its sender times out.
    LoseResponse,
    /// The request applies, and its connection breaks.
    ResetConnection,
    DelayRequest,
    /// The connection breaks at once, and the request applies up to 30 s later.
    ApplyLate,
    DelayResponse,
    /// Every response takes 700 ms longer.
    SlowLink,
    /// A GET returns a flipped bit or a truncated body.
    CorruptBody,
}

/// The requests that a [`FaultRule`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestScope {
    All,
    Map,
    Data,
    DataWrites,
    Bucket(usize),
    /// The writes of the map's mirror in a bucket.
    MirrorWrites(usize),
    /// The reads of that mirror.
    MirrorReads(usize),
}

/// Injects `fault` into a share of the requests of one node, or of all nodes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct FaultRule {
    pub(crate) node_index: Option<usize>,
    pub(crate) class: RequestScope,
    pub(crate) fault: StorageFault,
    pub(crate) probability: f64,
}

impl FaultRule {
    fn covers_request(&self, world: &World, node_index: usize, request: &Request) -> bool {
        let is_data = request.class != RequestClass::Lease;
        let is_mirror =
            |index| is_mirror_key(&request.key) && world.select_bucket(&request.key) == index;
        self.node_index.is_none_or(|index| index == node_index)
            && match self.class {
                RequestScope::All => true,
                RequestScope::Map => !is_data,
                RequestScope::Data => is_data,
                RequestScope::DataWrites => is_data && is_write(request),
                RequestScope::Bucket(index) => {
                    world.select_bucket(request.operation.get_routing_key(&request.key)) == index
                }
                RequestScope::MirrorWrites(index) => is_mirror(index) && is_write(request),
                RequestScope::MirrorReads(index) => is_mirror(index) && !is_write(request),
            }
    }
}

pub(crate) fn is_mirror_key(key: &str) -> bool {
    key.starts_with("map-mirror-")
}

impl World {
    /// The map is in bucket 0. A slot of the map spans no buckets if their count divides the slots'.
    pub(crate) fn select_bucket(&self, key: &str) -> usize {
        let (key, member_index) = parse_member_key(key).unwrap_or((key, 0));
        let component = key.split('/').next().unwrap_or_default();
        let number = match u16::from_str_radix(component, 16) {
            _ if component == "map" => 0,
            Ok(prefix) => usize::from(prefix.swap_bytes()),
            Err(_) => parse_marker_bucket(key).unwrap_or(compute_slot(component).into()),
        };
        (number + member_index) % self.scenario.bucket_count
    }

    /// Replaces the `key` of a marker in a single bucket by that in the bucket of its head.
    pub(crate) fn locate_marker(&self, key: String) -> String {
        let Some((name, suffix)) = parse_marker_key(&key) else { return key };
        match self.select_bucket(&get_head_key(name)) {
            index if index == self.select_bucket(&key) => key,
            index => get_home_marker_key(name, index, self.scenario.bucket_count, suffix),
        }
    }
}

fn is_write(request: &Request) -> bool {
    !matches!(request.operation, Operation::Get { .. } | Operation::List { .. })
}

/// The [`Backend`] of one node.
pub(crate) struct StoreClient {
    pub(crate) world: Arc<World>,
    pub(crate) node_index: usize,
    /// Whether it reaches the backup, which has the same faults.
    pub(crate) is_backup: bool,
}

#[async_trait]
impl Backend for StoreClient {
    fn count_buckets(&self) -> usize {
        self.world.scenario.bucket_count
    }

    fn select_bucket(&self, key: &str) -> usize {
        self.world.select_bucket(key)
    }

    async fn execute(&self, request: Request) -> Outcome {
        let (world, node_index, is_backup) = (self.world.clone(), self.node_index, self.is_backup);
        if request.class != RequestClass::Lease {
            world.hosts[node_index].storage_activity.notify_waiters();
        }
        // The process can be paused between its last check and the send.
        world.executor.sleep_for(Duration::from_nanos(1)).await;
        let fault = select_fault(&world, node_index, &request);
        // A task of the environment, so that the request applies even if its sender dies.
        let (sender, receiver) = oneshot::channel();
        self.world.spawn_task(async move {
            let is_data = request.class != RequestClass::Lease;
            if let Some(outcome) = serve_request(&world, request, is_backup, fault).await {
                drop(sender.send(outcome));
                if is_data {
                    world.hosts[node_index].storage_activity.notify_waiters();
                }
            }
        });
        if fault == Some(StorageFault::ApplyLate) {
            self.world.executor.sleep_for(self.world.sample_storage_latency()).await;
            return Err(create_reset_error());
        }
        match receiver.await {
            Ok(outcome) => outcome,
            Err(_) => pending().await,
        }
    }
}

fn select_fault(world: &World, node_index: usize, request: &Request) -> Option<StorageFault> {
    let rules = world.storage_rules.lock();
    let rule = (rules.iter().rev().filter(|rule| rule.covers_request(world, node_index, request)))
        .find(|rule| world.random.sample_bool(rule.probability))?;
    world.count_event("storage request faults");
    Some(rule.fault)
}

/// Returns `None` if no response arrives.
async fn serve_request(
    world: &World,
    request: Request,
    is_backup: bool,
    fault: Option<StorageFault>,
) -> Option<Outcome> {
    use StorageFault::*;
    let request_delay = match fault {
        Some(DelayRequest) => sample_delay(world),
        Some(ApplyLate) => world.random.sample_duration(50.0..=30_000.0),
        _ => world.sample_storage_latency(),
    };
    world.executor.sleep_for(request_delay).await;
    let is_swap = matches!(&request.operation,
        Operation::Put { condition, .. } if *condition != PutCondition::Always);
    let (key, is_write) = (request.key.clone(), is_write(&request));
    let outcome = match fault {
        Some(LoseRequest) => return None,
        Some(RefuseConnection) => Err(BackendError::NotSent("connection refused".into())),
        Some(FailRequest) => Err(BackendError::Unknown("status 500".into())),
        Some(Throttle) if !is_swap || world.random.sample_bool(0.75) => {
            Err(BackendError::Throttled)
        }
        Some(Conflict) if is_swap => Err(BackendError::Conflict),
        _ if world.checker.lock().is_storage_down() => return None,
        _ if is_backup => world.apply_backup_request(request),
        _ => world.apply_storage_request(request),
    };
    let error = outcome.as_ref().err();
    tracing::trace!(key, is_write, ?fault, ?error, "storage request");

    let response_delay = match fault {
        Some(DelayResponse) => sample_delay(world),
        Some(SlowLink) => world.sample_storage_latency() + Duration::from_millis(700),
        _ => world.sample_storage_latency(),
    };
    world.executor.sleep_for(response_delay).await;
    match (fault, outcome) {
        (Some(LoseResponse), _) => None,
        (Some(Throttle), _) => Some(Err(BackendError::Throttled)),
        (Some(RepeatSwap), _) if is_swap => Some(Err(match world.random.sample_range(0..=2) {
            0 => BackendError::Refused("status 403".into()),
            1 => BackendError::Conflict,
            _ => BackendError::PreconditionFailed,
        })),
        (Some(ResetConnection), _) => Some(Err(create_reset_error())),
        (Some(CorruptBody), Ok(Response::Object { bytes, etag, object_length })) => {
            let mut bytes = bytes.to_vec();
            if world.random.sample_bool(0.5) {
                flip_bit(&mut bytes, &world.random);
            } else {
                bytes.truncate(world.random.sample_range(0..=bytes.len()));
            }
            world.checker.lock().allow_internal_errors();
            if let Some(backup) = world.backup.as_ref().filter(|_| !is_backup) {
                backup.record_corrupt_read(&key);
            }
            Some(Ok(Response::Object { bytes: bytes.into(), etag, object_length }))
        }
        (_, outcome) => Some(outcome),
    }
}

/// Favors delays just under the timeouts of a read (1 s) and a write (3 s), which do most harm.
fn sample_delay(world: &World) -> Duration {
    let range = world.random.choose_item(&[50.0..=4000.0, 600.0..=990.0, 2000.0..=2990.0]);
    world.random.sample_duration(range)
}

fn create_reset_error() -> BackendError {
    BackendError::Unknown("connection reset".into())
}
