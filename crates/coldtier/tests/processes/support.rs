use std::sync::LazyLock;
use std::time::{Duration, Instant};

use coldtier_bench::client::Client;
use coldtier_bench::{LocalCluster, LocalClusterConfig};
use coldtier_cluster::RoutingMap;
use coldtier_storage::keys::{MAP_KEY, compute_slot};
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) const EXECUTABLE: &str = env!("CARGO_BIN_EXE_coldtier");
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Enough for the busy threads of three nodes, a store and a client.
const CLUSTER_CORE_COUNT: usize = 8;

static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().unwrap().get());
static FREE_CORES: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*CORE_COUNT));

/// Every test holds this reservation or that of [`reserve_cluster_cores`] while it runs.
pub(crate) async fn reserve_core() -> SemaphorePermit<'static> {
    FREE_CORES.acquire().await.unwrap()
}

/// Keeps other tests from delaying a cluster whose timeouts must not fire. A delayed node rightly
/// hedges reads, bypasses its disk and refuses requests.
pub(crate) async fn reserve_cluster_cores() -> SemaphorePermit<'static> {
    FREE_CORES.acquire_many(CLUSTER_CORE_COUNT.min(*CORE_COUNT) as u32).await.unwrap()
}

pub(crate) async fn start_cluster(node_count: usize, profile: &str) -> LocalCluster {
    let config = LocalClusterConfig {
        store_arguments: vec![format!("--profile={profile}")],
        ..create_config(node_count, &[])
    };
    LocalCluster::start(config).await.unwrap()
}

pub(crate) fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().timeout(WAIT_TIMEOUT).build().unwrap()
}

pub(crate) async fn wait_until(description: &str, condition: impl AsyncFnMut() -> bool) {
    wait_until_delayed(description, Duration::ZERO, condition).await;
}

/// Like [`wait_until`], for a `condition` that a timer of the product postpones by up to `delay`.
pub(crate) async fn wait_until_delayed(
    description: &str,
    delay: Duration,
    mut condition: impl AsyncFnMut() -> bool,
) {
    let deadline = Instant::now() + delay + WAIT_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns the options of a cluster whose store adds no latency.
pub(crate) fn create_config(node_count: usize, node_arguments: &[&str]) -> LocalClusterConfig {
    let node_arguments = ["--threads=2"].iter().chain(node_arguments);
    LocalClusterConfig {
        store_arguments: vec!["--profile=instant".to_owned()],
        node_arguments: node_arguments.map(|&argument| argument.to_owned()).collect(),
        ..LocalClusterConfig::new(EXECUTABLE, node_count)
    }
}

pub(crate) fn create_client(cluster: &LocalCluster) -> Client {
    Client::new(&cluster.get_node_urls(), None).unwrap()
}

pub(crate) async fn wait_until_balanced(cluster: &LocalCluster) {
    let client = create_client(cluster);
    wait_until("all nodes own their share", async || client.is_balanced().await.unwrap()).await;
}

pub(crate) fn format_object_url(cluster: &LocalCluster, key: &str) -> String {
    format!("{}/coldtier/{key}", cluster.get_store_url())
}

pub(crate) async fn read_map(cluster: &LocalCluster) -> RoutingMap {
    let response = create_http_client().get(format_object_url(cluster, MAP_KEY)).send().await;
    RoutingMap::decode(&response.unwrap().bytes().await.unwrap()).unwrap()
}

/// Returns the index of the node that owns `namespace`.
pub(crate) async fn find_owner(cluster: &LocalCluster, namespace: &str) -> Option<usize> {
    let map = read_map(cluster).await;
    let owner = map.find_member(map.get_slot(compute_slot(namespace)).owner?)?;
    cluster.get_node_urls().iter().position(|url| url.ends_with(&owner.address))
}

/// Returns the key and length of each of the at most 1,000 objects in `bucket`.
pub(crate) async fn list_objects(cluster: &LocalCluster, bucket: &str) -> Vec<(String, u64)> {
    let url = format!("{}/{bucket}?list-type=2", cluster.get_store_url());
    let listing = create_http_client().get(url).send().await.unwrap().text().await.unwrap();
    let parse_entry = |entry: &str| {
        let get_field = |tag| entry.split_once(tag).unwrap().1.split('<').next().unwrap();
        (get_field("<Key>").to_owned(), get_field("<Size>").parse().unwrap())
    };
    listing.split("<Contents>").skip(1).map(parse_entry).collect()
}

/// Returns the key and length of the head, the segments and the listing markers of `namespace`.
pub(crate) async fn list_namespace_objects(
    cluster: &LocalCluster,
    namespace: &str,
) -> Vec<(String, u64)> {
    let mut objects = list_objects(cluster, "coldtier").await;
    objects.retain(|(key, _)| key.split(['/', '!']).nth(1) == Some(namespace));
    objects
}

/// Returns the integer part of the number on the line that starts with `prefix`.
pub(crate) fn parse_field(text: &str, prefix: &str) -> u64 {
    let value = text.lines().find_map(|line| line.strip_prefix(prefix)).unwrap();
    value.trim().split([' ', '.']).next().unwrap().parse().unwrap()
}

/// Returns the metric `name` of the first node.
pub(crate) async fn read_metric(cluster: &LocalCluster, name: &str) -> u64 {
    read_node_metric(cluster, 0, name).await
}

pub(crate) async fn read_node_metric(cluster: &LocalCluster, node_index: usize, name: &str) -> u64 {
    let url = format!("{}/metrics", cluster.get_node_urls()[node_index]);
    let metrics = create_http_client().get(url).send().await.unwrap().text().await.unwrap();
    parse_field(&metrics, &format!("coldtier_{name} "))
}
