//! A store that checks after each change that its heads have their objects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use coldtier_engine::{HeadSummary, NamespaceName};
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::keys::{get_head_key, parse_member_key, parse_object_key};
use coldtier_storage::{Backend, BackendError, MemoryBackend, RequestClass};
use futures::future::pending;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::cluster::Cluster;
use crate::violation::{Check, ViolationKind};

const EPOCH_MS: i64 = 1_800_000_000_000;

pub(super) struct Store {
    pub(super) objects: MemoryBackend,
    /// The keys that the store has lost, so a head may name them.
    pub(super) lost_keys: Mutex<BTreeSet<String>>,
    /// The key whose writes get a 403.
    pub(super) refused_key: Mutex<Option<String>>,
    write_times_ms: Mutex<BTreeMap<String, i64>>,
    cluster: Weak<Cluster>,
}

/// Returns the keys that a query of `head` or of its restore points, or a collection, reads.
pub(super) fn list_named_keys(head: &HeadSummary) -> BTreeSet<&String> {
    let records = head.restore_points.iter().map(|(_, key)| key);
    let keys = [&head.live_keys, &head.restore_point_keys, &head.checkpoint_page_keys];
    // The main workload checks the markers.
    keys.into_iter().flatten().chain(records).filter(|key| !key.starts_with('x')).collect()
}

impl Store {
    pub(super) fn new(cluster: Weak<Cluster>) -> Arc<Self> {
        let (objects, lost_keys, refused_key, write_times_ms) = Default::default();
        Arc::new(Self { objects, lost_keys, refused_key, write_times_ms, cluster })
    }

    /// Returns `None` if the head is absent or corrupt.
    pub(super) fn read_head(&self, name: &NamespaceName) -> Option<HeadSummary> {
        HeadSummary::decode(name, &self.objects.get_object(&get_head_key(name.as_str()))?).ok()
    }

    pub(super) fn list_segments(&self) -> Vec<String> {
        let is_segment = |key: &String| {
            parse_object_key(parse_member_key(key).map_or(key, |(key, _)| key))
                .is_some_and(|(_, name)| name != "head" && !name.starts_with("checkpoints-"))
        };
        self.objects.list_keys().into_iter().filter(is_segment).collect()
    }

    pub(super) fn lose_object(&self, key: &str) {
        self.lost_keys.lock().insert(key.into());
        let (operation, class) = (Operation::Delete, RequestClass::Bulk);
        drop(self.objects.apply_request(Request { key: key.into(), operation, class, sink: None }));
    }

    fn apply_request(&self, cluster: &Cluster, request: Request) -> Result<Response, BackendError> {
        let (key, is_deletion) =
            (request.key.clone(), matches!(request.operation, Operation::Delete));
        if matches!(request.operation, Operation::Put { .. })
            && self.refused_key.lock().as_ref() == Some(&key)
        {
            return Err(BackendError::Refused("status 403".into()));
        }
        let mut response = self.objects.apply_request(request)?;
        match &mut response {
            Response::Listing { entries, .. } => {
                let times_ms = self.write_times_ms.lock();
                entries.iter_mut().for_each(|e| e.modified_at_ms = times_ms.get(&e.key).copied());
            }
            Response::Stored(_) => {
                let now_ms = EPOCH_MS + cluster.executor.get_time().as_secs() as i64 * 1000;
                self.write_times_ms.lock().insert(key.clone(), now_ms);
                let name = cluster.names.iter().find(|name| get_head_key(name.as_str()) == key);
                cluster.enforce_check(name.map_or(Ok(()), |name| self.check_new_head(name)));
            }
            _ if is_deletion => {
                cluster.count_event("object deletions");
                cluster.enforce_check(self.check_deletion(&cluster.names, &key));
            }
            _ => {}
        }
        Ok(response)
    }

    fn check_new_head(&self, name: &NamespaceName) -> Check {
        let head = self.read_head(name).expect("a node stores only valid heads");
        tracing::debug!(%name, ?head, "head swap");
        let is_missing = |key: &&String| {
            self.objects.get_object(key).is_none()
                && !head.optional_record_keys.contains(key)
                && !self.lost_keys.lock().contains(*key)
        };
        match list_named_keys(&head).into_iter().find(is_missing) {
            Some(key) => ViolationKind::MissingObject.fail(format!("a head of {name} names {key}")),
            None => Ok(()),
        }
    }

    fn check_deletion(&self, names: &[NamespaceName], key: &String) -> Check {
        tracing::debug!(key, "deletion");
        let is_user = |name: &&NamespaceName| {
            self.read_head(name).is_some_and(|head| list_named_keys(&head).contains(key))
        };
        match names.iter().find(is_user) {
            Some(name) => ViolationKind::MissingObject.fail(format!("{key} of {name} was deleted")),
            None => Ok(()),
        }
    }
}

/// The [`Backend`] of a [`Store`].
pub(super) struct StoreClient(pub(super) Arc<Store>);

#[async_trait]
impl Backend for StoreClient {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        let (store, (sender, receiver)) = (self.0.clone(), oneshot::channel());
        let Some(cluster) = store.cluster.upgrade() else { return pending().await };
        // A task of the environment, so that the request applies even if its sender dies.
        cluster.clone().spawn_task(async move {
            let class = request.class;
            cluster.executor.sleep_for(cluster.sample_storage_latency(class)).await;
            let outcome = store.apply_request(&cluster, request);
            cluster.executor.sleep_for(cluster.sample_storage_latency(class)).await;
            drop(sender.send(outcome));
        });
        match receiver.await {
            Ok(outcome) => outcome,
            Err(_) => pending().await,
        }
    }
}
