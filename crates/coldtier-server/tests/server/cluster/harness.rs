//! Starts nodes, injects faults, and acts as a client.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::{Cluster, RoutingMap};
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::{Node, NodeConfig};
use coldtier_storage::keys::{MAP_KEY, compute_slot};
use http::request::Builder;
use http::{Request, StatusCode};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::cluster::environment::{
    Endpoint, Environment, Process, ProcessPlatform, ProcessState, StorageFault,
};

const SLOT_COUNT: u16 = 256;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn format_address(index: usize) -> String {
    format!("member-{index}.test:80")
}

/// A cluster whose nodes are identified by an index, which determines their name and address.
pub(crate) struct TestCluster {
    pub(crate) environment: Arc<Environment>,
    pub(crate) slot_count: u16,
    /// Changes the configuration of each node that starts.
    pub(crate) configure_node: Box<dyn Fn(&mut NodeConfig)>,
    nodes: BTreeMap<usize, (Node, Arc<Process>)>,
    next_seed: u64,
    started_clocks: BTreeMap<usize, VirtualPlatform>,
}

impl TestCluster {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            environment: Arc::default(),
            configure_node: Box::new(|_| ()),
            slot_count: SLOT_COUNT,
            started_clocks: BTreeMap::new(),
            nodes: BTreeMap::new(),
            next_seed: seed << 32,
        }
    }

    /// Returns a converged cluster of `node_count` nodes.
    pub(crate) async fn start(node_count: usize) -> Self {
        Self::start_configured(node_count, |_| ()).await
    }

    /// Like [`Self::start`]. Node 0 has most of the capacity, and so keeps its slots if it is slow.
    pub(crate) async fn start_with_large_first_node(node_count: usize) -> Self {
        Self::start_configured(node_count, move |config| {
            if config.cluster.name == format_address(0) {
                config.cluster.profile.millicores *= node_count as u32;
            }
        })
        .await
    }

    pub(crate) async fn start_configured(
        node_count: usize,
        configure_node: impl Fn(&mut NodeConfig) + 'static,
    ) -> Self {
        let mut cluster = Self { configure_node: Box::new(configure_node), ..Self::new(0) };
        cluster.start_nodes(0..node_count);
        cluster.wait_until_converged().await;
        cluster
    }

    pub(crate) fn start_nodes(&mut self, indexes: Range<usize>) {
        indexes.for_each(|index| self.start_named_node(index, &format_address(index)));
    }

    /// Makes the clocks of these nodes count from now, instead of from their start.
    pub(crate) fn start_clocks(&mut self, indexes: Range<usize>) {
        for index in indexes {
            self.next_seed += 1;
            self.started_clocks.insert(index, VirtualPlatform::new(self.next_seed));
        }
    }

    pub(crate) fn start_named_node(&mut self, index: usize, name: &str) {
        self.next_seed += 1;
        let (address, process) = (format_address(index), Arc::<Process>::default());
        let mut config = NodeConfig::new(&address);
        config.cluster.name = name.to_owned();
        config.cluster.slot_count = NonZeroU16::new(self.slot_count).unwrap();
        (self.configure_node)(&mut config);
        let platform = (self.started_clocks.remove(&index))
            .unwrap_or_else(|| VirtualPlatform::new(self.next_seed));
        let platform = ProcessPlatform(platform, process.clone());
        let runtime = Runtime::new(platform);
        let endpoint = Arc::new(Endpoint {
            runtime: runtime.clone(),
            environment: self.environment.clone(),
            process: process.clone(),
            address: address.clone(),
        });
        let node = Node::start(config, runtime, endpoint.clone(), endpoint);
        let router = axum::Router::new().fallback_service(node.get_router());
        self.environment.listeners.lock().insert(address, (router, process.clone()));
        self.nodes.insert(index, (node, process));
    }

    pub(crate) fn get_node(&self, index: usize) -> &Node {
        &self.nodes[&index].0
    }

    pub(crate) fn get_process(&self, index: usize) -> &Process {
        &self.nodes[&index].1
    }

    pub(crate) fn kill_node(&mut self, index: usize) {
        self.set_state(index, ProcessState::Killed);
        self.environment.listeners.lock().remove(&format_address(index));
        self.nodes.remove(&index);
    }

    pub(crate) fn set_state(&self, index: usize, state: ProcessState) {
        self.nodes[&index].1.set_state(state);
    }

    /// Sets the wall clock of a node ahead by `offset`, without changing its monotonic clock.
    pub(crate) fn set_wall_clock_offset(&self, index: usize, offset: Duration) {
        *self.nodes[&index].1.wall_clock_offset.lock() = offset;
    }

    /// Makes each operation of a node's disk cache take `delay`.
    pub(crate) fn set_disk_delay(&self, index: usize, delay: Duration) {
        *self.nodes[&index].1.disk_delay.lock() = delay;
    }

    /// Makes each function of a query take `delay`, while the node uses `busy_core_count` cores.
    pub(crate) fn set_query_delay(&self, index: usize, delay: Duration, busy_core_count: f64) {
        let process = &self.nodes[&index].1;
        (*process.query_delay.lock(), *process.busy_core_count.lock()) = (delay, busy_core_count);
    }

    /// Kills all nodes and starts them again with empty memory.
    pub(crate) async fn restart_all_nodes(&mut self) {
        let indexes = Vec::from_iter(self.nodes.keys().copied());
        indexes.iter().for_each(|&index| self.kill_node(index));
        indexes.iter().for_each(|&index| self.start_nodes(index..index + 1));
        self.wait_until_converged().await;
    }

    pub(crate) fn set_storage_fault(&self, indexes: Range<usize>, fault: Option<StorageFault>) {
        for (_, (_, process)) in self.nodes.range(indexes) {
            *process.storage_fault.lock() = fault;
        }
    }

    /// Returns the keys of the storage requests since the last call, except for the routing map.
    pub(crate) fn take_requested_keys(&self) -> Vec<String> {
        std::mem::take(&mut self.environment.requested_keys.lock())
    }

    /// Returns the number of storage requests for proofs since the last call.
    pub(crate) fn take_proof_request_count(&self) -> usize {
        std::mem::take(&mut self.environment.proof_request_count.lock())
    }

    /// Returns the stored keys of namespaces, including their listing markers.
    pub(crate) fn list_data_keys(&self) -> Vec<String> {
        self.environment
            .store
            .list_keys()
            .into_iter()
            .filter(|key| !key.starts_with("map"))
            .collect()
    }

    /// Loses all requests from `sources` to `targets`.
    pub(crate) fn break_links(&self, sources: Range<usize>, targets: Range<usize>) {
        let mut broken_links = self.environment.broken_links.lock();
        for source in sources {
            let links =
                targets.clone().map(|target| (format_address(source), format_address(target)));
            broken_links.extend(links);
        }
    }

    pub(crate) fn partition_nodes(&self, left: Range<usize>, right: Range<usize>) {
        self.break_links(left.clone(), right.clone());
        self.break_links(right, left);
    }

    pub(crate) fn repair_links(&self) {
        self.environment.broken_links.lock().clear();
    }

    pub(crate) fn read_map(&self) -> RoutingMap {
        RoutingMap::decode(&self.environment.store.get_object(MAP_KEY).unwrap()).unwrap()
    }

    /// Returns the indexes of the nodes that are in the stored map, in ascending order.
    pub(crate) fn list_members(&self) -> Vec<usize> {
        let map = self.read_map();
        let is_member = |&index: &usize| map.has_member(self.get_cluster(index).get_incarnation());
        self.nodes.keys().copied().filter(is_member).collect()
    }

    /// Returns a namespace that node `index` owns.
    pub(crate) fn find_namespace(&self, index: usize) -> String {
        let (map, owner) = (self.read_map(), Some(self.get_cluster(index).get_incarnation()));
        let mut names = (0..100_000).map(|number| format!("repository-{number}"));
        names.find(|name| map.get_slot(compute_slot(name)).owner == owner).unwrap()
    }

    pub(crate) fn get_cluster(&self, index: usize) -> &Cluster {
        self.get_node(index).get_cluster()
    }

    /// Advances time until `condition` holds and returns how long that took. Meanwhile it checks
    /// that no two nodes hold a lease on one slot.
    pub(crate) async fn wait_until(&self, condition: impl Fn() -> bool) -> Duration {
        let started_at = Instant::now();
        while !condition() {
            assert!(started_at.elapsed() <= CONVERGENCE_TIMEOUT, "{:#?}", self.read_map());
            sleep(CHECK_INTERVAL).await;
            for slot in 0..self.slot_count.min(32) {
                assert!(self.count_lease_holders(slot) <= 1, "two leases on slot {slot}");
            }
        }
        started_at.elapsed()
    }

    fn count_lease_holders(&self, slot: u16) -> usize {
        let clusters = self.nodes.values().map(|(node, _)| node.get_cluster());
        clusters.filter(|cluster| cluster.get_activation_time(slot).is_some()).count()
    }

    pub(crate) async fn run_for(&self, duration: Duration) {
        let deadline = Instant::now() + duration;
        self.wait_until(|| Instant::now() >= deadline).await;
    }

    /// Waits until the members are exactly the running nodes.
    pub(crate) async fn wait_until_converged(&self) -> Duration {
        let running =
            self.nodes.iter().filter(|(_, node)| node.1.get_state() == ProcessState::Running);
        self.wait_for_members(running.map(|(&index, _)| index).collect()).await
    }

    /// Waits until the members are exactly `indexes`, all are ready and have the same balanced map,
    /// and every slot is leased.
    pub(crate) async fn wait_for_members(&self, indexes: Vec<usize>) -> Duration {
        self.wait_until(|| {
            let clusters: Vec<_> = indexes.iter().map(|&index| self.get_cluster(index)).collect();
            let map = clusters[0].get_map();
            let owners: BTreeMap<_, _> =
                clusters.iter().map(|cluster| (Some(cluster.get_incarnation()), cluster)).collect();
            let is_leased = |slot| {
                let owner = owners.get(&map.get_slot(slot).owner);
                owner.is_some_and(|owner| owner.get_activation_time(slot).is_some())
            };
            map.get_members().len() == indexes.len()
                && clusters.iter().all(|cluster| cluster.is_ready())
                && clusters.iter().all(|cluster| cluster.get_map().get_epoch() == map.get_epoch())
                && map.is_balanced()
                && (0..self.slot_count).all(is_leased)
        })
        .await
    }

    /// Asserts that no member and no slot changes for `duration`.
    pub(crate) async fn assert_stable(&self, duration: Duration) {
        let old_map = self.read_map();
        self.run_for(duration).await;
        let map = self.read_map();
        assert_eq!(map.get_members(), old_map.get_members());
        assert!(map.get_slots() == old_map.get_slots(), "slots moved");
    }

    /// Returns the counter `coldtier_<name>_total` of node `index`.
    pub(crate) async fn get_counter(&self, index: usize, name: &str) -> u64 {
        self.get_sample(index, &format!("{name}_total")).await
    }

    /// Returns the value of `series`, which is a metric's name without its prefix, and its labels.
    pub(crate) async fn get_sample(&self, index: usize, series: &str) -> u64 {
        let request = Request::get("/metrics").body(Bytes::new()).unwrap();
        let response =
            self.environment.send_request(&format_address(index), request).await.unwrap();
        let (text, prefix) =
            (str::from_utf8(response.body()).unwrap(), format!("coldtier_{series} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse::<f64>().unwrap()
            as u64
    }

    /// Returns a client of node `index` for `namespace`.
    pub(crate) fn create_client(&self, index: usize, namespace: &str) -> Client {
        Client {
            environment: self.environment.clone(),
            address: format_address(index),
            path: format!("/v2/namespaces/{namespace}"),
        }
    }
}

/// A client of one namespace through one node. An error is the `code` of the response.
#[derive(Clone)]
pub(crate) struct Client {
    environment: Arc<Environment>,
    address: String,
    path: String,
}

impl Client {
    pub(crate) async fn send_request(&self, request: Request<Bytes>) -> (StatusCode, Value) {
        let response = self.environment.send_request(&self.address, request).await.unwrap();
        (response.status(), serde_json::from_slice(response.body()).unwrap_or_default())
    }

    async fn send_json(&self, request: Builder, body: Value) -> Result<Value, String> {
        match self.send_request(request.body(body.to_string().into()).unwrap()).await {
            (StatusCode::OK, body) => Ok(body),
            (_, body) => Err(body["code"].as_str().unwrap().to_owned()),
        }
    }

    pub(crate) async fn send_write(&self, body: Value) -> Result<Value, String> {
        self.send_json(Request::post(&self.path), body).await
    }

    pub(crate) async fn send_keyed_write(&self, key: &str, body: Value) -> Result<Value, String> {
        self.send_json(Request::post(&self.path).header("Idempotency-Key", key), body).await
    }

    pub(crate) async fn send_keyed_retry(&self, key: &str, body: Value) -> Result<Value, String> {
        let request = Request::post(&self.path).header("Idempotency-Key", key);
        self.send_json(request.header("x-stainless-retry-count", 1), body).await
    }

    /// Sends a write as the SDKs do after a failed attempt.
    pub(crate) async fn send_unkeyed_retry(&self, body: Value) -> Result<Value, String> {
        self.send_json(Request::post(&self.path).header("x-stainless-retry-count", 1), body).await
    }

    pub(crate) async fn send_query(&self, body: Value) -> Result<Value, String> {
        self.send_json(Request::post(format!("{}/query", self.path)), body).await
    }

    pub(crate) async fn send_union_query(&self, body: Value) -> Result<Value, String> {
        self.send_json(Request::post("/v2/query"), body).await
    }

    pub(crate) async fn delete_namespace(&self) -> Result<Value, String> {
        self.send_json(Request::delete(&self.path), json!({})).await
    }

    /// Returns the ids of the rows that `query` returns.
    pub(crate) async fn query_ids(&self, query: Value) -> Vec<u64> {
        let response = self.send_query(query).await.unwrap();
        response["rows"].as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect()
    }

    pub(crate) async fn list_ids(&self) -> Vec<u64> {
        self.query_ids(json!({"rank_by": ["id", "asc"], "top_k": 10_000})).await
    }

    /// Sets the attribute `value` of row 1.
    pub(crate) async fn write_value(&self, value: u64) -> Result<(), String> {
        self.send_write(json!({"upsert_rows": [{"id": 1, "value": value}]})).await.map(drop)
    }

    pub(crate) async fn read_value(&self) -> Result<u64, String> {
        self.read_value_at_level("strong").await
    }

    pub(crate) async fn read_value_at_level(&self, level: &str) -> Result<u64, String> {
        self.read_value_with(json!({"level": level})).await
    }

    pub(crate) async fn read_value_with(&self, consistency: Value) -> Result<u64, String> {
        let query = json!({
            "rank_by": ["id", "asc"],
            "top_k": 1,
            "include_attributes": ["value"],
            "consistency": consistency,
        });
        Ok(self.send_query(query).await?["rows"][0]["value"].as_u64().unwrap())
    }
}
