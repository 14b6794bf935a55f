//! What clients observe while an owner fails or drains. All durations are virtual.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_storage::keys::compute_slot;
use futures::future::join_all;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster, format_address};

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);

struct LoadReport {
    failed_write_count: usize,
    /// The longest time between two acknowledgements.
    max_write_gap: Duration,
    max_read_latency: Duration,
}

/// Writes rising values one at a time and reads in an open loop. Panics if a read fails or misses
/// an acknowledged write.
async fn start_load(client: Client, duration: Duration) -> JoinHandle<LoadReport> {
    client.write_value(0).await.unwrap();
    let acknowledged_value = Arc::new(AtomicU64::new(0));
    let deadline = Instant::now() + duration;
    let reads = tokio::spawn(run_reads(client.clone(), acknowledged_value.clone(), deadline));
    tokio::spawn(async move {
        let (mut failed_write_count, mut max_write_gap) = (0, Duration::ZERO);
        let mut acknowledged_at = Instant::now();
        for value in (1..).take_while(|_| Instant::now() < deadline) {
            let result = client.write_value(value).await;
            max_write_gap = max_write_gap.max(acknowledged_at.elapsed());
            if result.is_ok() {
                acknowledged_value.store(value, Ordering::Relaxed);
                acknowledged_at = Instant::now();
            } else {
                failed_write_count += 1;
            }
        }
        LoadReport { failed_write_count, max_write_gap, max_read_latency: reads.await.unwrap() }
    })
}

async fn run_reads(
    client: Client,
    acknowledged_value: Arc<AtomicU64>,
    deadline: Instant,
) -> Duration {
    let mut reads = Vec::new();
    while Instant::now() < deadline {
        let (client, expected_value) = (client.clone(), acknowledged_value.load(Ordering::Relaxed));
        reads.push(tokio::spawn(async move {
            let started_at = Instant::now();
            assert!(client.read_value().await.unwrap() >= expected_value);
            started_at.elapsed()
        }));
        sleep(REQUEST_INTERVAL).await;
    }
    join_all(reads).await.into_iter().map(Result::unwrap).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn reads_continue_and_writes_resume_when_the_owner_is_killed_or_paused() {
    for state in [ProcessState::Killed, ProcessState::Paused] {
        // Each node has another position on the ring, and each delay another phase of the timers.
        for (owner_index, delay_ms) in [(0, 500), (1, 583), (2, 666), (3, 749), (4, 832)] {
            let mut cluster = TestCluster::start(5).await;
            let client =
                cluster.create_client((owner_index + 1) % 5, &cluster.find_namespace(owner_index));
            let load = start_load(client, Duration::from_secs(7)).await;
            sleep(Duration::from_millis(delay_ms)).await;
            match state {
                ProcessState::Killed => cluster.kill_node(owner_index),
                _ => cluster.set_state(owner_index, state),
            }
            let report = load.await.unwrap();
            println!(
                "{state:?}: gap {:?}, read {:?}",
                report.max_write_gap, report.max_read_latency
            );
            assert!(report.max_read_latency < Duration::from_millis(550));
            assert!(report.max_write_gap < Duration::from_secs(5));
            assert!(report.failed_write_count <= 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rolling_restart_fails_no_request_and_waits_for_no_lease() {
    let mut cluster = TestCluster::start(4).await;
    let mut loads = Vec::new();
    for owner_index in 0..4 {
        let client = cluster.create_client(0, &cluster.find_namespace(owner_index));
        loads.push(start_load(client, Duration::from_secs(10)).await);
    }
    for index in 1..4 {
        cluster.get_node(index).drain().await;
        cluster.get_node(index).leave().await;
        cluster.kill_node(index);
        cluster.start_nodes(index..index + 1);
        cluster.wait_until_converged().await;
    }
    for load in loads {
        let report = load.await.unwrap();
        assert_eq!(report.failed_write_count, 0);
        assert!(report.max_write_gap < Duration::from_secs(1), "{:?}", report.max_write_gap);
    }
}

#[tokio::test(start_paused = true)]
async fn draining_node_serves_its_own_clients() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.create_client(0, &cluster.find_namespace(0));
    let load = start_load(client, Duration::from_secs(3)).await;
    cluster.get_node(0).drain().await;
    assert!(!cluster.get_cluster(0).is_ready());
    assert_eq!(load.await.unwrap().failed_write_count, 0);
}

#[tokio::test(start_paused = true)]
async fn partitioned_owner_never_answers_from_a_stale_head() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let [old_owner, other] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    old_owner.write_value(1).await.unwrap();
    cluster.partition_nodes(0..1, 1..3);
    other.write_value(2).await.unwrap();
    assert_eq!(old_owner.read_value().await, Ok(2));

    other.write_value(3).await.unwrap();
    cluster.repair_links();
    cluster.wait_until_converged().await;
    assert_eq!(cluster.find_namespace(0), namespace);
    assert_eq!(old_owner.read_value().await, Ok(3));
}

/// Returns those of `indexes` whose nodes have executed a query.
fn list_executing_nodes(cluster: &TestCluster, indexes: std::ops::Range<usize>) -> Vec<usize> {
    let list_namespaces = |index| cluster.get_node(index).get_engine().list_active_namespaces();
    indexes.filter(|&index| !list_namespaces(index).is_empty()).collect()
}

#[tokio::test(start_paused = true)]
async fn only_the_next_owner_executes_the_queries_of_a_failed_one() {
    const NODE_COUNT: usize = 12;
    for state in [ProcessState::Killed, ProcessState::Paused] {
        let cluster = TestCluster::start(NODE_COUNT).await;
        let namespace = cluster.find_namespace(0);
        let clients =
            Vec::from_iter((1..NODE_COUNT).map(|index| cluster.create_client(index, &namespace)));
        clients[0].write_value(1).await.unwrap();
        cluster.set_state(0, state);
        assert_eq!(
            join_all(clients.iter().map(Client::read_value)).await,
            vec![Ok(1); NODE_COUNT - 1]
        );
        let executing_nodes = list_executing_nodes(&cluster, 1..NODE_COUNT);
        assert_eq!(executing_nodes.len(), 1, "{state:?}");

        cluster.wait_until_converged().await;
        let owner = cluster.read_map().get_slot(compute_slot(&namespace)).owner;
        assert_eq!(owner, Some(cluster.get_cluster(executing_nodes[0]).get_incarnation()));
    }
}

#[tokio::test(start_paused = true)]
async fn resumed_node_skips_abandoned_queries_and_paces_the_others() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.create_client(0, &cluster.find_namespace(1));
    client.write_value(1).await.unwrap();
    let earlier_count = cluster.get_counter(0, "forwarded_requests").await;
    let count_forwards =
        async || cluster.get_counter(0, "forwarded_requests").await - earlier_count;
    let send_queries = || join_all((0..200).map(|_| client.read_value()));
    cluster.set_state(0, ProcessState::Paused);
    timeout(Duration::from_secs(5), send_queries()).await.unwrap_err();

    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(1);
    let resume = async {
        sleep(Duration::from_secs(1)).await;
        cluster.set_state(0, ProcessState::Running);
        sleep(Duration::from_millis(900)).await;
        assert_eq!(count_forwards().await, 64);
    };
    assert_eq!(tokio::join!(send_queries(), resume).0, vec![Ok(1); 200]);
    assert_eq!(count_forwards().await, 200);
}

#[tokio::test(start_paused = true)]
async fn resumed_node_rejoins_only_after_its_backlog_of_queries() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.create_client(0, &cluster.find_namespace(1));
    client.write_value(1).await.unwrap();
    cluster.set_state(0, ProcessState::Paused);
    cluster.wait_until_converged().await;

    // At 64 queries a second, the backlog lasts for 5 s.
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(1);
    let resume = async {
        sleep(Duration::from_secs(1)).await;
        cluster.set_state(0, ProcessState::Running);
    };
    let values = tokio::join!(join_all((0..320).map(|_| client.read_value())), resume).0;
    assert_eq!(values, vec![Ok(1); 320]);
    assert_eq!(cluster.list_members(), [1, 2]);
    cluster.wait_for_members(vec![0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn lost_probes_do_not_move_a_query_from_a_live_owner() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    client.write_value(1).await.unwrap();
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(1);
    // Each query meets another phase of the heartbeats, which share the link.
    for _ in 0..5 {
        sleep(Duration::from_millis(50)).await;
        let link = (format_address(1), format_address(0));
        cluster.environment.lost_message_counts.lock().insert(link, 2);
        assert_eq!(client.read_value().await, Ok(1));
    }
    assert_eq!(cluster.get_counter(1, "read_fallbacks").await, 0);
}

#[tokio::test(start_paused = true)]
async fn owner_that_resumes_answers_before_a_slow_successor() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    client.write_value(1).await.unwrap();
    cluster.set_storage_fault(1..3, Some(StorageFault::DelayData(Duration::from_secs(5))));
    cluster.set_state(0, ProcessState::Paused);
    let resume = async {
        sleep(Duration::from_millis(500)).await;
        assert_eq!(cluster.get_counter(1, "read_fallbacks").await, 1);
        cluster.set_state(0, ProcessState::Running);
    };
    let read = timeout(Duration::from_millis(600), client.read_value());
    assert_eq!(tokio::join!(read, resume).0, Ok(Ok(1)));
}
