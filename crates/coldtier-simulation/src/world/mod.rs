//! The shared state of one run.

pub(crate) mod backup;
pub(crate) mod host;
pub(crate) mod key_service;
pub(crate) mod network;
pub(crate) mod store;
pub(crate) mod store_reader;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::RoutingMap;
use coldtier_engine::{HeadSummary, NamespaceName};
use coldtier_runtime::TaskClass;
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::keys::{
    MAP_KEY, get_head_key, get_head_record_key, is_permanent_key, parse_marker_bucket,
    parse_marker_key, parse_member_key,
};
use coldtier_storage::{BackendError, MemoryBackend};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::backup::Backup;
use self::store_reader::StoreReader;
use crate::checker::Checker;
use crate::environment::executor::{Executor, Process};
use crate::random::Random;
use crate::scenario::{Scenario, Variant};
use crate::violation::{Check, Violation, ViolationKind};
use crate::world::host::{Host, parse_address};
use crate::world::network::Network;
use crate::world::store::{FaultRule, is_mirror_key};

/// The name of an attribute, which the head of a namespace without encryption contains.
const PLAINTEXT_MARKER: &[u8] = b"padding";

pub(crate) struct World {
    pub(crate) random: Random,
    pub(crate) scenario: Scenario,
    /// The format version of the earlier release that some processes imitate.
    old_format_version: u8,
    pub(crate) executor: Executor,
    /// Runs the clients, the faults and the requests in transit. It is never paused.
    pub(crate) environment: Arc<Process>,
    pub(crate) hosts: Vec<Host>,
    pub(crate) network: Network,
    pub(crate) store: Arc<MemoryBackend>,
    pub(crate) backup: Option<Backup>,
    /// The storage faults in force. Later rules take precedence.
    pub(crate) storage_rules: Mutex<Vec<FaultRule>>,
    pub(crate) map_changed: Notify,
    pub(crate) checker: Mutex<Checker>,
    /// False once faults and background traffic have stopped.
    pub(crate) is_fault_phase: AtomicBool,
    /// While it is true, only probes send writes.
    pub(crate) are_writers_paused: AtomicBool,
    /// The background queries that have no response yet.
    pub(crate) pending_read_count: AtomicUsize,
    /// True while the key service has faults.
    pub(crate) has_key_faults: AtomicBool,
    /// True once no new process imitates the earlier release.
    pub(crate) is_upgrading: AtomicBool,
    pub(crate) violation: Mutex<Option<Violation>>,
    pub(crate) event_counts: Mutex<BTreeMap<&'static str, u64>>,
    store_reader: StoreReader,
}

impl World {
    pub(crate) fn new(seed: u64, variant: Variant) -> Arc<Self> {
        let random = Random::new(seed);
        let scenario = Scenario::generate(&random, variant);
        let store = Arc::new(MemoryBackend::new());
        let create_host = |index| Host::new(index, scenario.has_disks);
        let mut checker =
            Checker::new(scenario.namespaces.len(), scenario.engine.receipt_count_max);
        if variant.has_pages {
            checker.retain_restore_points();
        }
        Arc::new(Self {
            // Encryption exists since format version 4.
            old_format_version: if variant.is_encrypted { 4 } else { 3 + (seed % 2) as u8 },
            executor: Executor::new(random.clone()),
            environment: Process::new("environment".into()),
            hosts: (0..scenario.node_count).map(create_host).collect(),
            network: Network::default(),
            store_reader: StoreReader::start(store.clone()),
            store,
            backup: scenario.has_backup.then(|| Backup::new(scenario.namespaces.len())),
            storage_rules: Mutex::default(),
            map_changed: Notify::new(),
            checker: Mutex::new(checker),
            is_fault_phase: AtomicBool::new(true),
            are_writers_paused: AtomicBool::new(false),
            pending_read_count: AtomicUsize::new(0),
            has_key_faults: AtomicBool::new(false),
            is_upgrading: AtomicBool::new(false),
            violation: Mutex::default(),
            event_counts: Mutex::default(),
            scenario,
            random,
        })
    }

    /// Drops every task and node, which breaks their reference cycles with the world.
    pub(crate) fn shut_down(&self) {
        self.environment.kill_tasks();
        self.hosts.iter().for_each(Host::kill_node);
    }

    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.executor.spawn_task(&self.environment, TaskClass::Normal, task.boxed());
    }

    /// Ends the run if `check` failed.
    pub(crate) fn enforce_check(&self, check: Check) {
        if let Err(violation) = check {
            tracing::error!(%violation);
            self.violation.lock().get_or_insert(violation);
        }
    }

    pub(crate) fn count_event(&self, name: &'static str) {
        *self.event_counts.lock().entry(name).or_default() += 1;
    }

    pub(crate) fn is_fault_phase(&self) -> bool {
        self.is_fault_phase.load(Ordering::Relaxed)
    }

    pub(crate) fn sample_message_fault(&self) -> bool {
        self.is_fault_phase() && self.random.sample_bool(self.scenario.message_fault_probability)
    }

    pub(crate) fn sample_storage_latency(&self) -> Duration {
        self.scenario.storage_latency.mul_f64(self.random.sample_range(0.2..1.8))
    }

    pub(crate) fn sample_node_index(&self) -> usize {
        self.random.sample_range(0..self.hosts.len())
    }

    /// Returns the indexes of the hosts that have a process.
    pub(crate) fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|&index| self.hosts[index].get_node().is_some()).collect()
    }

    pub(crate) fn sample_namespace_index(&self) -> usize {
        self.random.sample_range(0..self.scenario.namespaces.len())
    }

    pub(crate) fn read_map(&self) -> Option<RoutingMap> {
        RoutingMap::decode(&self.store.get_object(MAP_KEY)?).ok()
    }

    pub(crate) fn read_format_version(&self) -> u8 {
        self.read_map().map_or(3, |map| map.get_format_version())
    }

    /// Returns the index of the node that owns the namespace in the stored map.
    pub(crate) fn find_owner(&self, namespace_index: usize) -> Option<usize> {
        let map = self.read_map()?;
        let slot = map.get_slot(self.scenario.namespaces[namespace_index].compute_slot());
        Some(parse_address(&map.find_member(slot.owner?)?.address))
    }

    /// Executes `request` in the store, and checks the state that a write leaves.
    pub(crate) fn apply_storage_request(&self, request: Request) -> Result<Response, BackendError> {
        let key = request.key.clone();
        let mut response = self.apply_checked_request(request)?;
        if let Some(backup) = &self.backup {
            backup.add_write_times(&key, &mut response, self.executor.get_time());
        }
        Ok(response)
    }

    fn apply_checked_request(&self, request: Request) -> Result<Response, BackendError> {
        if matches!(request.operation, Operation::Get { .. } | Operation::List { .. }) {
            return self.store.apply_request(request);
        }
        let (key, old_object) = (request.key.clone(), self.store.get_object(&request.key));
        let response = self.store.apply_request(request)?;
        self.enforce_check(self.check_encryption(&self.store, &key));
        self.enforce_check(self.check_object_change(&key, old_object));
        Ok(response)
    }

    fn check_encryption(&self, store: &MemoryBackend, key: &str) -> Check {
        let object = store.get_object(key).filter(|_| self.scenario.variant.is_encrypted);
        let object = object.unwrap_or_default();
        match object.windows(PLAINTEXT_MARKER.len()).any(|bytes| bytes == PLAINTEXT_MARKER) {
            true => ViolationKind::StoredPlaintext.fail(format!("{key} names an attribute")),
            false => Ok(()),
        }
    }

    fn check_head_exists(&self, key: &str, name: &str) -> Check {
        match self.store.get_object(&get_head_key(name)) {
            Some(_) => Ok(()),
            None => ViolationKind::InvalidHead.fail(format!("{key} confirms no head")),
        }
    }

    fn check_object_change(&self, key: &str, old_object: Option<Bytes>) -> Check {
        let (object, now) = (self.store.get_object(key), self.executor.get_time());
        if key == MAP_KEY {
            self.count_event("map swaps");
            self.map_changed.notify_waiters();
            let map = self.read_map().expect("a node stores only valid maps");
            self.checker.lock().record_map(&map, now);
            if map.get_members().iter().any(|member| member.is_slow) {
                self.count_event("maps with slow members");
            }
            if !map.get_busy_slots().is_empty() {
                self.count_event("maps with busy slots");
            }
            let old_map = old_object.and_then(|bytes| RoutingMap::decode(&bytes).ok());
            return self.check_format_version(&map, old_map);
        }
        if is_mirror_key(key) {
            self.count_event("mirror swaps");
            let read_epoch =
                |bytes: Option<Bytes>| Some(u64::from_le_bytes(*bytes?.first_chunk()?));
            return match read_epoch(object) < read_epoch(old_object) {
                true => ViolationKind::IncompatibleFormat.fail(format!("the epoch of {key} fell")),
                false => Ok(()),
            };
        }
        let namespaces = &self.scenario.namespaces;
        match (namespaces.iter().position(|name| get_head_key(name.as_str()) == key), object) {
            (Some(namespace_index), Some(head)) => self.check_head(namespace_index, &head),
            (Some(_), None) => ViolationKind::InvalidHead.fail(format!("{key} was deleted")),
            (None, Some(_)) if key.contains("/!branches-") || key.contains("/!holders-") => Ok(()),
            (None, Some(_)) if is_permanent_key(key) => {
                let is_recorded = |name: &&NamespaceName| get_head_record_key(name.as_str()) == key;
                self.check_head_exists(
                    key,
                    namespaces.iter().find(is_recorded).map_or("", |n| n.as_str()),
                )
            }
            // A confirmed marker, which no write may undo, or a provisional first marker, which
            // replaces only a pending or a provisional one.
            (None, Some(object))
                if key.starts_with('x')
                    && (object == "1"
                        || (object.len() == 16
                            && matches!(parse_marker_key(key), Some((_, "0")))
                            && old_object
                                .as_ref()
                                .is_some_and(|old| matches!(old.len(), 8 | 16)))) =>
            {
                self.check_head_exists(key, parse_marker_key(key).unwrap_or_default().0)
            }
            // A deletion makes the marker of a past incarnation pending while a foreign bucket is down.
            (None, Some(object)) if object.len() == 8 && self.is_past_marker(key) => Ok(()),
            (None, Some(object)) if old_object.is_some_and(|old_object| old_object != object) => {
                ViolationKind::InvalidHead.fail(format!("immutable object {key} was overwritten"))
            }
            (None, Some(_)) => {
                self.checker.lock().record_object(key, now);
                Ok(())
            }
            (None, None) => {
                self.count_event("object deletions");
                self.checker.lock().check_deletion(key)
            }
        }
    }

    fn is_past_marker(&self, key: &str) -> bool {
        let Some((name, suffix)) = parse_marker_key(key) else { return false };
        let index = self.scenario.namespaces.iter().position(|other| other.as_str() == name);
        let is_past = |(index, incarnation): (usize, u64)| {
            incarnation < self.checker.lock().get_head(index).incarnation
        };
        // Only a marker in the bucket of its head hides a foreign one.
        parse_marker_bucket(key).is_some() && index.zip(suffix.parse().ok()).is_some_and(is_past)
    }

    fn check_format_version(&self, map: &RoutingMap, old_map: Option<RoutingMap>) -> Check {
        let version = map.get_format_version();
        let old_version = old_map.map_or(version, |map| map.get_format_version());
        let has_older_member = self.hosts.iter().filter_map(Host::get_node).any(|node| {
            let cluster = node.node.get_cluster();
            map.has_member(cluster.get_incarnation()) && cluster.get_format_version_max() < version
        });
        if has_older_member || version < old_version {
            return ViolationKind::IncompatibleFormat
                .fail(format!("{map:?} follows version {old_version}"));
        }
        if version > old_version {
            self.count_event("format upgrades");
        }
        Ok(())
    }

    fn check_head(&self, namespace_index: usize, bytes: &[u8]) -> Check {
        self.count_event("head swaps");
        let name = &self.scenario.namespaces[namespace_index];
        let mut head = HeadSummary::decode(name, bytes)
            .or_else(|error| ViolationKind::InvalidHead.fail(error.to_string()))?;
        head.live_keys = head.live_keys.into_iter().map(|key| self.locate_marker(key)).collect();
        tracing::debug!(%name, ?head, "head swap");
        if head.shares_segments {
            self.count_event("head swaps with shared segments");
        }
        if head.live_keys.iter().filter_map(|key| parse_member_key(key)).any(|(_, index)| index > 0)
        {
            self.count_event("head swaps with several stripes");
        }
        if head.live_keys.iter().any(|key| key.contains("/checkpoints-")) {
            self.count_event("head swaps with a deletion object");
        }
        if !head.checkpoint_page_keys.is_empty() {
            self.count_event("head swaps with checkpoint pages");
        }
        let records = head.restore_points.iter().map(|(_, key)| key);
        if let Some(key) = head
            .live_keys
            .iter()
            .chain(&head.checkpoint_page_keys)
            .chain(&head.restore_point_keys)
            .chain(records.filter(|key| !head.optional_record_keys.contains(key)))
            .find(|key| self.store.get_object(key).is_none())
        {
            return ViolationKind::MissingObject.fail(format!("a new head references {key}"));
        }
        if head.format_version > self.read_format_version() {
            return ViolationKind::IncompatibleFormat
                .fail(format!("{head:?} precedes the upgrade"));
        }
        let contents = self.store_reader.read_contents(name)?;
        self.checker.lock().check_head(namespace_index, head, contents, self.executor.get_time())
    }
}
