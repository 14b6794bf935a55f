//! The scheduler and block caches of a cluster after a cache loss, in seeded virtual time.
//!
//! Request limits, latency and bandwidth are modeled; CPU time is not. The arguments select the
//! scenarios whose names contain one of them; `$` matches the end. The results are in `journal/cache-loss.md`.

mod store;
mod workload;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_simstore::SharedLink;
use coldtier_storage::keys::list_stored_keys;
use coldtier_storage::{
    Backend, BlockCache, BucketRouter, CacheConfig, MemoryBackend, RequestClass, RequestContext,
    Storage, StorageConfig, StorageError, StorageMetrics, UploadSource,
};
use futures::future::{join_all, try_join_all};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use store::{Contents, PARTITION_COUNT, Path, Store};
use tokio::time::{Instant, sleep, sleep_until};
use workload::{Namespace, Node, Size};

const NODE_QUERIES_PER_SECOND: f64 = 67.0;
const BURST_PROBABILITY: f64 = 0.03;
const BURST_QUERY_COUNT: usize = 6;
const SWAP_DURATION: Duration = Duration::from_millis(90);
const THROTTLED_NODE_READS_PER_SECOND: usize = 294;
/// The time between the first load of the caches and their loss.
const IDLE_DURATION: Duration = Duration::from_secs(30);
/// The nodes that answer the queries of the namespace of 1M rows.
const LARGE_REPLICA_COUNT: usize = 2;

/// The queries that are sent. A subset, around the hottest segment, saves time and memory.
#[derive(Clone, Copy)]
enum Scope {
    All,
    Partition,
    Bucket,
    /// A bucket whose hottest segment is an average one. Short reads of others keep the nodes busy.
    AverageBucket,
}

#[derive(Clone, Copy)]
struct Scenario {
    node_count: usize,
    bucket_count: usize,
    /// Each is a run with other owners, partitions and arrivals.
    seed_count: u64,
    seed: u64,
    /// Namespaces per node that have a segment, and their share of the queries.
    segment_namespaces: (f64, f64),
    /// Whether their sizes are those of the fleet, and each burst of queries follows a write.
    is_fleet: bool,
    /// Whether the hottest of them has 1M rows.
    has_large_namespace: bool,
    /// If set, two namespaces of one bucket have 1M rows, and each gets this many queries a second.
    large_pair_rate: Option<f64>,
    scope: Scope,
    /// `--floor` sends only first queries and prefetches nothing, which gives the floor of their latency.
    is_floor: bool,
    /// With `--restart`, the nodes have measured no transfer before the loss.
    is_restart: bool,
    /// With `--repeat`, they have survived an earlier loss.
    is_repeated: bool,
    /// With `--striped`, segments from 64 MiB have stripes of 16 MiB. It needs [`Scope::All`].
    is_striped: bool,
    is_throttled: bool,
    has_latency_tail: bool,
    /// In MB/s.
    node_bandwidth: u32,
    bucket_bandwidth: u32,
    stall_probability: f64,
    cache_capacity: u64,
    duration: Duration,
}

const SCALED: Scenario = Scenario {
    node_count: 3,
    bucket_count: 1,
    seed_count: 8,
    seed: 0,
    segment_namespaces: (2.7, 0.3),
    is_fleet: false,
    has_large_namespace: false,
    large_pair_rate: None,
    scope: Scope::All,
    is_floor: false,
    is_restart: false,
    is_repeated: false,
    is_striped: false,
    is_throttled: false,
    has_latency_tail: false,
    node_bandwidth: 1250,
    bucket_bandwidth: 1_000_000,
    stall_probability: 0.0,
    cache_capacity: 4 << 30,
    duration: Duration::from_secs(60),
};
const SCALED_30: Scenario = Scenario { node_count: 30, seed_count: 1, ..SCALED };
const THROTTLED_300: Scenario =
    Scenario { node_count: 300, scope: Scope::Partition, is_throttled: true, ..SCALED_30 };
const PRODUCTION: Scenario = Scenario {
    seed_count: 1,
    segment_namespaces: (16.7, 1.0),
    duration: Duration::from_secs(20),
    ..SCALED
};
/// Each node's share of a day's namespaces. The loader may fill as much as of a disk of 4 GiB.
const FLEET: Scenario = Scenario {
    seed_count: 2,
    segment_namespaces: (2667.0, 1.0),
    is_fleet: true,
    node_bandwidth: 200,
    cache_capacity: 4779 << 20,
    ..SCALED
};
/// Production density: 10M rows in 200 namespaces.
const DENSITY: Scenario = Scenario {
    segment_namespaces: (66.7, 1.0),
    is_fleet: true,
    is_throttled: true,
    cache_capacity: 12 << 30,
    ..PRODUCTION
};
/// One namespace of 1M rows with 100 queries a second.
const HOT: Scenario = Scenario {
    segment_namespaces: (0.34, 0.5),
    has_large_namespace: true,
    is_throttled: true,
    ..PRODUCTION
};
/// Small machines: nodes of three cores, and one server for each bucket.
const SHARDED_12: Scenario = Scenario {
    node_count: 12,
    seed_count: 3,
    bucket_count: 3,
    node_bandwidth: 180,
    bucket_bandwidth: 300,
    duration: Duration::from_secs(10),
    ..PRODUCTION
};
const LOSSY_12: Scenario = Scenario { stall_probability: 0.003, ..SHARDED_12 };
const SHARDED_300: Scenario = Scenario {
    node_count: 300,
    bucket_count: 48,
    seed_count: 4,
    segment_namespaces: SCALED.segment_namespaces,
    scope: Scope::Bucket,
    duration: Duration::from_secs(30),
    ..SHARDED_12
};
/// The bucket needs about a minute to send its active namespaces.
const OVERLOADED_300: Scenario = Scenario {
    has_large_namespace: true,
    large_pair_rate: Some(20.0),
    bucket_bandwidth: 186,
    stall_probability: LOSSY_12.stall_probability,
    seed_count: 1,
    duration: Duration::from_secs(100),
    ..SHARDED_300
};
/// The bucket carries half of the initial demand.
const CONGESTED_100: Scenario = Scenario {
    node_count: 100,
    bucket_count: 64,
    seed_count: 1,
    scope: Scope::AverageBucket,
    bucket_bandwidth: 100,
    duration: Duration::from_secs(40),
    ..FLEET
};
const SCENARIOS: [(&str, Scenario); 31] = [
    ("congested-100", CONGESTED_100),
    ("contended-100", Scenario { bucket_bandwidth: 190, ..CONGESTED_100 }),
    ("sufficient-100", Scenario { bucket_bandwidth: 300, ..CONGESTED_100 }),
    ("fleet", FLEET),
    ("fleet-tail", Scenario { has_latency_tail: true, ..FLEET }),
    ("fleet-throttled", Scenario { is_throttled: true, seed_count: 1, ..FLEET }),
    ("density-throttled", DENSITY),
    ("hot-throttled", HOT),
    ("hot-slow-throttled", Scenario { node_bandwidth: 200, ..HOT }),
    ("scaled-3", SCALED),
    ("scaled-3-tail", Scenario { has_latency_tail: true, ..SCALED }),
    (
        "scaled-3-throttled",
        Scenario { is_throttled: true, duration: PRODUCTION.duration, ..SCALED },
    ),
    ("scaled-3-slow", Scenario { node_bandwidth: 60, ..SCALED }),
    ("cluster-30-throttled", Scenario { is_throttled: true, ..SCALED_30 }),
    ("cluster-30-slow-throttled", Scenario { is_throttled: true, node_bandwidth: 60, ..SCALED_30 }),
    ("cluster-300-throttled", THROTTLED_300),
    ("cluster-300-slow-throttled", Scenario { node_bandwidth: 60, ..THROTTLED_300 }),
    (
        "machines-16-throttled",
        Scenario {
            node_count: 16,
            bucket_count: 4,
            node_bandwidth: SHARDED_12.node_bandwidth,
            bucket_bandwidth: SHARDED_12.bucket_bandwidth,
            is_throttled: true,
            ..SCALED_30
        },
    ),
    ("production", PRODUCTION),
    ("production-tail", Scenario { has_latency_tail: true, ..PRODUCTION }),
    ("production-throttled", Scenario { is_throttled: true, ..PRODUCTION }),
    (
        "production-20-throttled",
        Scenario { is_throttled: true, segment_namespaces: (6.7, 1.0), ..PRODUCTION },
    ),
    ("small-cache", Scenario { cache_capacity: 512 << 20, ..PRODUCTION }),
    ("sharded-12-dense", SHARDED_12),
    ("lossy-12-dense", LOSSY_12),
    // One node's share of the namespaces and queries, as after its failure.
    ("lossy-12-failover", Scenario { segment_namespaces: (1.4, 0.083), ..LOSSY_12 }),
    ("sharded-300-scaled", SHARDED_300),
    ("sharded-300-throttled", Scenario { is_throttled: true, ..SHARDED_300 }),
    ("sharded-300-large", Scenario { has_large_namespace: true, seed_count: 1, ..SHARDED_300 }),
    ("overloaded-300", OVERLOADED_300),
    (
        "sharded-300-dense",
        Scenario {
            node_count: 300,
            bucket_count: 48,
            seed_count: 1,
            scope: Scope::Bucket,
            ..SHARDED_12
        },
    ),
];

/// The latency of a failed query is infinite.
struct Sample {
    latency_ms: f64,
    /// The time from the cache loss to the query.
    offset: Duration,
    is_first: bool,
    is_refused: bool,
    size: Size,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let filters: Vec<_> = std::env::args().skip(1).filter(|name| !name.starts_with('-')).collect();
    let [is_floor, is_restart, is_repeated, is_striped] =
        ["--floor", "--restart", "--repeat", "--striped"]
            .map(|flag| std::env::args().any(|argument| argument == flag));
    println!("p50, p90, p99 in ms: first queries | first to segments | later to segments; per run");
    for (name, scenario) in SCENARIOS {
        if filters.is_empty() || filters.iter().any(|filter| format!("{name}$").contains(filter)) {
            let sizes = list_weights(scenario).into_iter().map(|(_, size)| size);
            let contents = encode_segment(sizes.max().unwrap(), is_striped).await;
            let scenario = Scenario {
                is_floor,
                is_restart,
                is_repeated,
                is_striped,
                seed_count: parse_option("--seeds=").unwrap_or(scenario.seed_count),
                duration: parse_option("--seconds=").map_or(scenario.duration, Duration::from_secs),
                ..scenario
            };
            println!("{name:27}{}", measure_scenario(scenario, &contents).await);
        }
    }
}

/// Returns the number in the argument that starts with `prefix`.
fn parse_option(prefix: &str) -> Option<u64> {
    std::env::args().find_map(|argument| Some(argument.strip_prefix(prefix)?.parse().unwrap()))
}

/// Returns the stored form of a segment.
async fn encode_segment(size: Size, is_striped: bool) -> Contents {
    let (backend, runtime) =
        (Arc::new(MemoryBackend::new()), Runtime::new(VirtualPlatform::new(1)));
    let context =
        RequestContext::new(RequestClass::Foreground, 0, runtime.now() + Duration::from_secs(60));
    let storage = Storage::new(backend.clone(), runtime, StorageConfig::default());
    let cache = BlockCache::new(storage, CacheConfig { memory_capacity: 0, disk: None });
    let source = UploadSource::Bytes(vec![0; size.get_segment_length() as usize].into());
    let key = size.get_key(0, is_striped);
    cache.upload_object(&key, source, &context).await.unwrap();
    let keys = list_stored_keys(&key, size.get_segment_length());
    keys.iter().map(|key| backend.get_object(key).unwrap()).collect()
}

async fn measure_scenario(scenario: Scenario, contents: &Contents) -> String {
    let (mut samples, mut totals) = (Vec::new(), [0; 4]);
    for seed in 0..scenario.seed_count {
        let scenario = Scenario { seed, ..scenario };
        let (nodes, router) = create_nodes(scenario, contents.clone());
        let mut random = SmallRng::seed_from_u64(seed);
        let namespaces = create_namespaces(scenario, &nodes, &router, &mut random);
        if scenario.is_repeated {
            let earlier = create_namespaces(scenario, &nodes, &router, &mut random);
            send_queries(scenario, &earlier, SmallRng::from_rng(&mut random)).await;
            join_all(nodes.iter().map(|node| node.cache.evict_all_objects())).await;
            sleep(IDLE_DURATION).await;
        } else if !scenario.is_restart {
            join_all(namespaces.iter().flatten().map(|namespace| namespace.load_segment())).await;
            join_all(nodes.iter().map(|node| node.cache.evict_all_objects())).await;
            sleep(IDLE_DURATION).await;
        }
        let earlier_counts = sum_counts(&nodes);
        tokio::select! {
            new_samples = send_queries(scenario, &namespaces, random) => samples.extend(new_samples),
            () = send_short_reads(scenario, &nodes, &router, &namespaces) => {}
        }
        for (index, count) in sum_counts(&nodes).into_iter().enumerate() {
            totals[index] += count - earlier_counts[index];
        }
        for node in nodes {
            node.cache.evict_all_objects().await;
        }
    }
    let format_quantiles = |is_selected: fn(&&Sample) -> bool| {
        let mut latencies: Vec<_> =
            samples.iter().filter(is_selected).map(|sample| sample.latency_ms).collect();
        latencies.sort_by(f64::total_cmp);
        let [p50, p90, p99] =
            [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        format!("{p50:4.0} {p90:5.0} {p99:5.0}")
    };
    let [request_count, throttle_count, resend_count, byte_count] =
        totals.map(|sum| sum / scenario.seed_count);
    let query_count = samples.len() as f64 / scenario.seed_count as f64;
    let count_later = |ms_max: f64| {
        samples.iter().filter(|sample| !sample.is_first && sample.latency_ms <= ms_max).count()
            as f64
    };
    let slow_samples =
        samples.iter().filter(|sample| sample.size != Size::SMALL && sample.latency_ms > 1000.0);
    let is_answered_first: fn(&&Sample) -> bool = |s| s.is_first && s.latency_ms.is_finite();
    format!(
        "{} | {} | {}; answered first: {}; {} errors in {} queries, {} of them refusals; {request_count} GETs, {throttle_count} throttled, \
         {resend_count} hedged or timed out, {} MB; a query: {:.2} GETs, {:.2} MB; {:.1}% of later ones warm; \
         last query over 1 s at {:.0?}",
        format_quantiles(|sample| sample.is_first),
        format_quantiles(|sample| sample.is_first && sample.size != Size::SMALL),
        format_quantiles(|sample| !sample.is_first && sample.size != Size::SMALL),
        format_quantiles(is_answered_first),
        samples.iter().filter(|sample| sample.latency_ms.is_infinite()).count(),
        samples.len(),
        samples.iter().filter(|sample| sample.is_refused).count(),
        byte_count / 1_000_000,
        request_count as f64 / query_count,
        byte_count as f64 / 1e6 / query_count,
        100.0 * count_later(15.0) / count_later(f64::INFINITY),
        slow_samples.map(|sample| sample.offset).max().unwrap_or_default(),
    )
}

/// Keeps the nodes of [`Scope::AverageBucket`] busy, and never ends. The reads count among the GETs.
async fn send_short_reads(
    scenario: Scenario,
    nodes: &[Arc<Node>],
    router: &BucketRouter,
    namespaces: &[Option<Arc<Namespace>>],
) {
    let Scope::AverageBucket = scenario.scope else { return std::future::pending().await };
    let bucket_index = router.select_bucket(&namespaces.iter().flatten().next().unwrap().get_key());
    let mut keys = (0..).map(|index| format!("{index:016x}/1.head"));
    let key = &keys.find(|key| router.select_bucket(key) != bucket_index).unwrap();
    for tenant in (0..8).cycle() {
        let send_read = async |node: &Arc<Node>| {
            let deadline = node.runtime.now() + IDLE_DURATION;
            let context = RequestContext::new(RequestClass::Foreground, tenant, deadline);
            node.storage.contains_object(key, &context).await.unwrap()
        };
        join_all(nodes.iter().map(send_read)).await;
    }
}

/// Returns the numbers of GETs, of 503s, of hedges and timeouts, and of bytes.
fn sum_counts(nodes: &[Arc<Node>]) -> [u64; 4] {
    let list_counts = |node: &Arc<Node>| {
        let metrics @ StorageMetrics { get, .. } = node.storage.get_metrics();
        [
            get.request_count,
            get.throttle_count,
            metrics.count_hedges() + get.failure_count,
            get.byte_count,
        ]
    };
    std::array::from_fn(|index| nodes.iter().map(|node| list_counts(node)[index]).sum())
}

/// Returns the nodes, and a router that maps keys to buckets as theirs do.
fn create_nodes(scenario: Scenario, contents: Contents) -> (Vec<Arc<Node>>, BucketRouter) {
    let partition_count = PARTITION_COUNT.div_ceil(scenario.bucket_count);
    let reads_per_second = match scenario.is_throttled {
        true => {
            THROTTLED_NODE_READS_PER_SECOND * scenario.node_count
                / partition_count
                / scenario.bucket_count
        }
        false => usize::MAX,
    };
    let create_bucket = |_| {
        let store = Store::new(
            contents.clone(),
            partition_count,
            reads_per_second,
            scenario.has_latency_tail,
        );
        (store, SharedLink::new(scenario.bucket_bandwidth))
    };
    let buckets: Vec<_> = (0..scenario.bucket_count).map(create_bucket).collect();
    let create_router = || {
        let node_link = SharedLink::new(scenario.node_bandwidth);
        let paths = buckets.iter().map(|(store, bucket_link)| -> Arc<dyn Backend> {
            Arc::new(Path {
                stall_probability: scenario.stall_probability,
                store: store.clone(),
                links: [bucket_link.clone(), node_link.clone()],
            })
        });
        BucketRouter::new(paths.collect())
    };
    let runtime = Runtime::new(VirtualPlatform::new(1));
    let create_node = |_| {
        let storage =
            Storage::new(Arc::new(create_router()), runtime.clone(), StorageConfig::default());
        let config = CacheConfig { memory_capacity: scenario.cache_capacity, disk: None };
        let cache = BlockCache::new(storage.clone(), config);
        Arc::new(Node { runtime: runtime.clone(), storage, cache })
    };
    ((0..scenario.node_count).map(create_node).collect(), create_router())
}

/// Returns the Zipf weight and the size of each namespace.
fn list_weights(scenario: Scenario) -> Vec<(f64, Size)> {
    let list_group = |per_node: f64, share: f64, size| {
        let ranks = 1..=(per_node * scenario.node_count as f64) as usize;
        let sum: f64 = ranks.clone().map(|rank| 1.0 / rank as f64).sum();
        ranks.map(move |rank| (share / rank as f64 / sum, size))
    };
    let (segment_count, segment_share) = scenario.segment_namespaces;
    let small = list_group(170.0, 1.0 - segment_share, Size::SMALL);
    let mut weights: Vec<_> =
        list_group(segment_count, segment_share, Size::MEDIUM).chain(small).collect();
    if scenario.is_fleet {
        let mut random = SmallRng::seed_from_u64(!scenario.seed);
        for (_, size) in &mut weights {
            *size = Size(1000 * Size::FLEET.choose(&mut random).unwrap());
        }
    }
    if scenario.has_large_namespace {
        weights[0].1 = Size::LARGE;
    }
    if let Some(rate) = scenario.large_pair_rate {
        let share = rate / (NODE_QUERIES_PER_SECOND * scenario.node_count as f64);
        weights[..2].fill((share, Size::LARGE));
    }
    weights
}

/// Returns the namespaces in the order of [`list_weights`], or `None` for one outside the scope.
fn create_namespaces(
    scenario: Scenario,
    nodes: &[Arc<Node>],
    router: &BucketRouter,
    random: &mut SmallRng,
) -> Vec<Option<Arc<Namespace>>> {
    let weights = list_weights(scenario);
    let mut create_namespace = |&(_, size): &(f64, Size)| {
        let replica_count = if size == Size::LARGE { LARGE_REPLICA_COUNT } else { 1 };
        let replicas = nodes.choose_multiple(random, replica_count);
        let replicas = replicas.map(|node| (node.clone(), Default::default())).collect();
        let is_prefetched = !scenario.is_floor;
        Arc::new(Namespace {
            id: random.random(),
            size,
            replicas,
            is_prefetched,
            is_striped: scenario.is_striped,
            is_queried: false.into(),
        })
    };
    let mut namespaces: Vec<_> = weights.iter().map(&mut create_namespace).collect();
    let select_subset = |namespace: &Namespace| match scenario.scope {
        Scope::All => 0,
        // The first hexadecimal digit of the id selects the partition.
        Scope::Partition => (namespace.id >> 60) as usize,
        Scope::Bucket | Scope::AverageBucket => router.select_bucket(&namespace.get_key()),
    };
    let is_average = matches!(scenario.scope, Scope::AverageBucket);
    let sent_subset =
        select_subset(&namespaces[usize::from(is_average) * scenario.bucket_count / 2]);
    while scenario.large_pair_rate.is_some() && select_subset(&namespaces[1]) != sent_subset {
        namespaces[1] = create_namespace(&weights[1]);
    }
    let filter_scope =
        |namespace: Arc<_>| (select_subset(&namespace) == sent_subset).then_some(namespace);
    namespaces.into_iter().map(filter_scope).collect()
}

async fn send_queries(
    scenario: Scenario,
    namespaces: &[Option<Arc<Namespace>>],
    mut random: SmallRng,
) -> Vec<Sample> {
    let weights = list_weights(scenario);
    let popularity = WeightedIndex::new(weights.iter().map(|(weight, _)| weight)).unwrap();
    let (start, mut offset, mut queries) = (Instant::now(), Duration::ZERO, Vec::new());
    while offset < scenario.duration {
        let namespace = &namespaces[popularity.sample(&mut random)];
        let query_count = if random.random_bool(BURST_PROBABILITY) { BURST_QUERY_COUNT } else { 1 };
        sleep_until(start + offset).await;
        let has_write = scenario.is_fleet && query_count > 1;
        for namespace in std::iter::repeat_n(namespace, query_count).flatten() {
            let is_first = !namespace.is_queried.swap(true, Ordering::Relaxed) && !has_write;
            let (namespace, random) = (namespace.clone(), SmallRng::from_rng(&mut random));
            if is_first || !scenario.is_floor {
                let query = time_query(namespace, offset, is_first, has_write, random);
                queries.push(tokio::spawn(query));
            }
        }
        let mean_gap = query_count as f64 / (NODE_QUERIES_PER_SECOND * scenario.node_count as f64);
        offset += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() * mean_gap);
    }
    try_join_all(queries).await.unwrap()
}

async fn time_query(
    namespace: Arc<Namespace>,
    offset: Duration,
    is_first: bool,
    has_write: bool,
    random: SmallRng,
) -> Sample {
    if has_write {
        // The queries of a burst share the reads of their write.
        namespace.execute_request(true, random.clone()).await.ok();
        sleep(SWAP_DURATION).await;
    }
    let start = Instant::now();
    let result = namespace.execute_request(false, random).await;
    let is_refused = matches!(result, Err(StorageError::Overloaded { .. }));
    let latency_ms =
        if result.is_ok() { start.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY };
    Sample { latency_ms, offset, is_first, is_refused, size: namespace.size }
}
