//! A slow node gives up its slots, and takes them again. All durations are virtual.

use std::ops::Range;
use std::time::Duration;

use coldtier_storage::DiskCacheConfig;
use tokio::time::sleep;

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{TestCluster, format_address};
use crate::cluster::traffic::{TAIL_BYTES, Traffic, compute_query_p99};

const NODE_COUNT: usize = 6;
const SECOND: Duration = Duration::from_secs(1);
const WARM_LATENCY_MAX: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug)]
enum Slowness {
    /// The process runs for 10 of each 100 ms.
    Starvation,
    PeerLinks,
    InboundLinks,
    StoreLink,
    Disk,
}

const SLOWNESSES: [Slowness; 5] = {
    use Slowness::*;
    [Starvation, PeerLinks, InboundLinks, StoreLink, Disk]
};

/// Returns a warm cluster. For a slow disk, its nodes read every query's blocks from there.
async fn start_cluster(slowness: Slowness) -> (TestCluster, Traffic) {
    let directory = tempfile::tempdir().unwrap();
    let cluster = TestCluster::start_configured(NODE_COUNT, move |config| {
        config.engine.tail_bytes = TAIL_BYTES;
        if matches!(slowness, Slowness::Disk) {
            let directory = directory.path().join(&config.cluster.name);
            config.cache.disk = Some(DiskCacheConfig { directory, capacity: 64 << 20 });
            config.cache.memory_capacity = 0;
        }
    })
    .await;
    let traffic = Traffic::start(&cluster, 60, 0.5).await;
    traffic.run(&cluster, 8 * SECOND, true).await;
    (cluster, traffic)
}

/// Runs `future` while the nodes with `indexes` are slow.
async fn run_with_slow_nodes<T>(
    cluster: &TestCluster,
    slowness: Slowness,
    indexes: Range<usize>,
    future: impl Future<Output = T>,
) -> T {
    let set_delays = |delay: Duration| match slowness {
        Slowness::Starvation => {}
        Slowness::StoreLink => {
            cluster.set_storage_fault(indexes.clone(), Some(StorageFault::Delay(delay * 14)))
        }
        Slowness::Disk => indexes.clone().for_each(|index| cluster.set_disk_delay(index, delay)),
        Slowness::PeerLinks | Slowness::InboundLinks => {
            let mut delays = cluster.environment.link_delays.lock();
            for (index, other) in
                indexes.clone().flat_map(|index| (0..NODE_COUNT).map(move |other| (index, other)))
            {
                delays.insert((format_address(other), format_address(index)), delay);
                if matches!(slowness, Slowness::PeerLinks) {
                    delays.insert((format_address(index), format_address(other)), delay);
                }
            }
        }
    };
    let set_states = |state| indexes.clone().for_each(|index| cluster.set_state(index, state));
    let starve_nodes = async {
        loop {
            set_states(ProcessState::Paused);
            sleep(Duration::from_millis(90)).await;
            set_states(ProcessState::Running);
            sleep(Duration::from_millis(10)).await;
        }
    };
    set_delays(Duration::from_millis(50));
    let output = tokio::select! {
        biased;
        output = future => output,
        never = starve_nodes, if matches!(slowness, Slowness::Starvation) => never,
    };
    set_delays(Duration::ZERO);
    set_states(ProcessState::Running);
    output
}

fn list_slow_names(cluster: &TestCluster) -> Vec<String> {
    let map = cluster.read_map();
    map.get_members()
        .iter()
        .filter(|member| member.is_slow)
        .map(|member| member.name.clone())
        .collect()
}

#[tokio::test(start_paused = true)]
async fn queries_are_fast_again_five_seconds_after_a_node_has_become_slow() {
    for slowness in SLOWNESSES {
        let (cluster, mut traffic) = start_cluster(slowness).await;
        traffic.entry_nodes = Vec::from_iter(1..NODE_COUNT);
        let run = async {
            let samples = traffic.run(&cluster, 10 * SECOND, true).await;
            let is_forwarding_fast = matches!(slowness, Slowness::StoreLink | Slowness::Disk);
            assert_eq!(cluster.get_cluster(0).is_ready(), is_forwarding_fast, "{slowness:?}");
            samples
        };
        let samples = run_with_slow_nodes(&cluster, slowness, 0..1, run).await;
        assert_eq!(list_slow_names(&cluster), [format_address(0)], "{slowness:?}");
        assert!(samples.iter().all(|sample| sample.result.is_ok()), "{slowness:?}");
        let p99 = compute_query_p99(&samples, 5 * SECOND);
        assert!(p99 < WARM_LATENCY_MAX, "{slowness:?}: {p99:?}");

        // It loads its namespaces before it takes them back.
        let samples = traffic.run(&cluster, 25 * SECOND, false).await;
        assert!(list_slow_names(&cluster).is_empty() && cluster.read_map().is_balanced());
        assert!(samples.iter().all(|sample| sample.result.clone().unwrap() <= 1), "{slowness:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slots_of_a_node_that_stays_slow_move_once() {
    for slowness in [Slowness::Starvation, Slowness::PeerLinks, Slowness::StoreLink] {
        let cluster = TestCluster::start(NODE_COUNT).await;
        let check = async {
            cluster.run_for(5 * SECOND).await;
            assert_eq!(list_slow_names(&cluster), [format_address(2)], "{slowness:?}");
            for _ in 0..5 {
                cluster.assert_stable(25 * SECOND).await;
            }
        };
        run_with_slow_nodes(&cluster, slowness, 2..3, check).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slowness_that_most_nodes_share_moves_no_slot() {
    for slowness in SLOWNESSES {
        println!("{slowness:?}");
        let (cluster, traffic) = start_cluster(slowness).await;
        let check = async {
            futures::join!(
                traffic.run(&cluster, 8 * SECOND, false),
                cluster.assert_stable(8 * SECOND)
            )
        };
        run_with_slow_nodes(&cluster, slowness, 1..NODE_COUNT, check).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slowness_of_one_second_moves_no_slot() {
    for slowness in [Slowness::Starvation, Slowness::PeerLinks, Slowness::StoreLink] {
        let cluster = TestCluster::start(NODE_COUNT).await;
        cluster.run_for(3 * SECOND).await;
        run_with_slow_nodes(&cluster, slowness, 0..1, cluster.assert_stable(SECOND)).await;
        cluster.assert_stable(5 * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn queries_that_a_starved_owner_refuses_go_to_its_successor_but_an_overload_does_not() {
    for (busy_core_count, expected_refusal_count) in [(0.1, 0), (1.0, 5)] {
        let cluster = TestCluster::start(3).await;
        let client = cluster.create_client(1, &cluster.find_namespace(0));
        client.write_value(7).await.unwrap();
        cluster.set_query_delay(0, 5 * SECOND, busy_core_count);
        sleep(2 * SECOND).await;
        // So many rows need a query thread.
        let query = serde_json::json!({"rank_by": ["id", "asc"], "top_k": 1000});
        let results = (0..6).map(|_| client.send_query(query.clone()));
        let results = futures::future::join_all(results).await;
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        assert_eq!(errors, vec!["overloaded"; expected_refusal_count]);
    }
}
