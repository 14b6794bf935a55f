//! The scheduler and block caches of a cluster after a cache loss, in seeded virtual time.
//!
//! Request limits, latency and bandwidth are modeled; CPU time is not. The arguments select the
//! scenarios whose names contain one of them. The results are in `journal/cache-loss.md`.

mod store;
mod workload;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::{
    BlockCache, CacheConfig, MemoryBackend, Priority, RequestContext, Storage, StorageConfig,
    UploadSource,
};
use futures::future::try_join_all;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use store::{Link, PARTITION_COUNT, Store};
use tokio::time::{Instant, sleep_until};
use workload::{Namespace, Node, SEGMENT_LENGTH};

const NODE_QUERIES_PER_SECOND: f64 = 67.0;
const BURST_PROBABILITY: f64 = 0.03;
const BURST_QUERY_COUNT: usize = 6;
const THROTTLED_NODE_READS_PER_SECOND: usize = 294;

#[derive(Clone, Copy)]
struct Scenario {
    node_count: usize,
    /// Each is a run with other owners, partitions and arrivals.
    seed_count: u64,
    /// Namespaces per node that have a segment, and their share of the queries.
    large_namespaces: (f64, f64),
    /// Sends only the queries of the hottest segment's partition, which saves time and memory.
    is_one_partition: bool,
    is_throttled: bool,
    has_latency_tail: bool,
    bytes_per_second: u64,
    cache_capacity: u64,
    duration: Duration,
}

const SCALED: Scenario = Scenario {
    node_count: 3,
    seed_count: 16,
    large_namespaces: (2.7, 0.3),
    is_one_partition: false,
    is_throttled: false,
    has_latency_tail: false,
    bytes_per_second: 1_250_000_000,
    cache_capacity: 4 << 30,
    duration: Duration::from_secs(60),
};
const SCALED_30: Scenario = Scenario { node_count: 30, seed_count: 1, ..SCALED };
const THROTTLED_300: Scenario =
    Scenario { node_count: 300, is_one_partition: true, is_throttled: true, ..SCALED_30 };
const PRODUCTION: Scenario = Scenario {
    seed_count: 1,
    large_namespaces: (33.0, 1.0),
    duration: Duration::from_secs(20),
    ..SCALED
};
const SLOW_LINK: u64 = 60_000_000;
const SCENARIOS: [(&str, Scenario); 12] = [
    ("scaled-3", SCALED),
    ("scaled-3-tail", Scenario { has_latency_tail: true, ..SCALED }),
    ("scaled-3-throttled", Scenario { is_throttled: true, ..SCALED }),
    ("scaled-3-slow", Scenario { bytes_per_second: SLOW_LINK, ..SCALED }),
    ("cluster-30-throttled", Scenario { is_throttled: true, ..SCALED_30 }),
    (
        "cluster-30-slow-throttled",
        Scenario { is_throttled: true, bytes_per_second: SLOW_LINK, ..SCALED_30 },
    ),
    ("cluster-300-throttled", THROTTLED_300),
    ("cluster-300-slow-throttled", Scenario { bytes_per_second: SLOW_LINK, ..THROTTLED_300 }),
    ("production", PRODUCTION),
    ("production-tail", Scenario { has_latency_tail: true, ..PRODUCTION }),
    ("production-throttled", Scenario { is_throttled: true, ..PRODUCTION }),
    ("small-cache", Scenario { cache_capacity: 1 << 30, ..PRODUCTION }),
];

/// The latency of a failed query is infinite.
struct Sample {
    latency_ms: f64,
    is_first: bool,
    has_segment: bool,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let filters: Vec<_> = std::env::args().skip(1).filter(|name| !name.starts_with('-')).collect();
    let contents = encode_segment().await;
    println!("p50/p99 in ms: first queries | first to 50,000 rows | all to 50,000 rows; per run");
    for (name, scenario) in SCENARIOS {
        if filters.is_empty() || filters.iter().any(|filter| name.contains(filter)) {
            print!("{name:27}");
            measure_scenario(scenario, &contents).await;
        }
    }
}

/// Returns the stored form of a segment.
async fn encode_segment() -> Bytes {
    let (backend, runtime) =
        (Arc::new(MemoryBackend::new()), Runtime::new(VirtualPlatform::new(1)));
    let context = RequestContext::new(Priority::Commit, 0, runtime.now() + Duration::from_secs(60));
    let storage = Storage::new(backend.clone(), runtime, StorageConfig::default());
    let cache = BlockCache::new(storage, CacheConfig { memory_capacity: 0, disk: None });
    let source = UploadSource::Bytes(vec![0; SEGMENT_LENGTH as usize].into());
    cache.upload("0/segment", source, &context).await.unwrap();
    backend.get_object("0/segment").unwrap()
}

async fn measure_scenario(scenario: Scenario, contents: &Bytes) {
    let (mut samples, mut totals) = (Vec::new(), [0; 3]);
    for seed in 0..scenario.seed_count {
        let nodes = create_nodes(scenario, contents.clone());
        samples.extend(send_queries(scenario, &nodes, SmallRng::seed_from_u64(seed)).await);
        for node in nodes {
            let reads = node.storage.get_metrics().get;
            let counts = [reads.request_count, reads.throttle_count, reads.byte_count];
            totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
            node.cache.clear().await;
        }
    }
    let format_quantiles = |is_selected: fn(&&Sample) -> bool| {
        let mut latencies: Vec<_> =
            samples.iter().filter(is_selected).map(|sample| sample.latency_ms).collect();
        latencies.sort_by(f64::total_cmp);
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        format!("{p50:4.0}/{p99:<5.0}")
    };
    let [request_count, throttle_count, byte_count] = totals.map(|sum| sum / scenario.seed_count);
    println!(
        "{} | {} | {}; {} errors in all; {request_count} GETs, {throttle_count} throttled, {} MB",
        format_quantiles(|sample| sample.is_first),
        format_quantiles(|sample| sample.is_first && sample.has_segment),
        format_quantiles(|sample| sample.has_segment),
        samples.iter().filter(|sample| sample.latency_ms.is_infinite()).count(),
        byte_count / 1_000_000,
    );
}

fn create_nodes(scenario: Scenario, contents: Bytes) -> Vec<Arc<Node>> {
    let reads_per_second = match scenario.is_throttled {
        true => THROTTLED_NODE_READS_PER_SECOND * scenario.node_count / PARTITION_COUNT,
        false => usize::MAX,
    };
    let store = Store::new(contents, reads_per_second, scenario.has_latency_tail);
    let runtime = Runtime::new(VirtualPlatform::new(1));
    let create_node = |_| {
        let link = Link::new(store.clone(), scenario.bytes_per_second);
        let config =
            StorageConfig { bytes_per_second: scenario.bytes_per_second, ..Default::default() };
        let storage = Storage::new(link, runtime.clone(), config);
        let config = CacheConfig { memory_capacity: scenario.cache_capacity, disk: None };
        let cache = BlockCache::new(storage.clone(), config);
        Arc::new(Node { runtime: runtime.clone(), storage, cache })
    };
    (0..scenario.node_count).map(create_node).collect()
}

/// Returns the Zipf weight of each namespace, and whether it has a segment.
fn list_weights(scenario: Scenario) -> Vec<(f64, bool)> {
    let list_group = |per_node: f64, share: f64, has_segment| {
        let ranks = 1..=(per_node * scenario.node_count as f64) as usize;
        let sum: f64 = ranks.clone().map(|rank| 1.0 / rank as f64).sum();
        ranks.map(move |rank| (share / rank as f64 / sum, has_segment))
    };
    let (large_count, large_share) = scenario.large_namespaces;
    let small = list_group(170.0, 1.0 - large_share, false);
    list_group(large_count, large_share, true).chain(small).collect()
}

async fn send_queries(
    scenario: Scenario,
    nodes: &[Arc<Node>],
    mut random: SmallRng,
) -> Vec<Sample> {
    let weights = list_weights(scenario);
    let create_namespace = |&(_, has_segment): &(f64, bool)| {
        let (id, owner) = (random.random(), nodes[random.random_range(0..nodes.len())].clone());
        let (is_queried, head) = Default::default();
        Arc::new(Namespace { id, owner, has_segment, is_queried, head })
    };
    let namespaces: Vec<_> = weights.iter().map(create_namespace).collect();
    let popularity = WeightedIndex::new(weights.iter().map(|(weight, _)| weight)).unwrap();
    let (start, mut offset, mut queries) = (Instant::now(), Duration::ZERO, Vec::new());
    while offset < scenario.duration {
        sleep_until(start + offset).await;
        let namespace = &namespaces[popularity.sample(&mut random)];
        let query_count = if random.random_bool(BURST_PROBABILITY) { BURST_QUERY_COUNT } else { 1 };
        // The first hexadecimal digit of the id selects the partition.
        let is_sent = !scenario.is_one_partition || namespace.id >> 60 == namespaces[0].id >> 60;
        for _ in (0..query_count).filter(|_| is_sent) {
            let query = time_query(namespace.clone(), SmallRng::from_rng(&mut random));
            queries.push(tokio::spawn(query));
        }
        let mean_gap = query_count as f64 / (NODE_QUERIES_PER_SECOND * nodes.len() as f64);
        offset += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() * mean_gap);
    }
    try_join_all(queries).await.unwrap()
}

async fn time_query(namespace: Arc<Namespace>, random: SmallRng) -> Sample {
    let (start, is_first) = (Instant::now(), !namespace.is_queried.swap(true, Ordering::Relaxed));
    let result = namespace.execute_query(random).await;
    let latency_ms = result.map_or(f64::INFINITY, |()| start.elapsed().as_secs_f64() * 1e3);
    Sample { latency_ms, is_first, has_segment: namespace.has_segment }
}
