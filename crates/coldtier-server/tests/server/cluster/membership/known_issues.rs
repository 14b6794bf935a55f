//! Expected failures for faults from which the cluster recovers late, or not at all. The journal has
//! the reasons, in `bugs/known-limits-of-failover.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::partial_faults::refuse_connections;
use crate::cluster::environment::ProcessState;
use crate::cluster::environment::machine::{Machine, Threads};
use crate::cluster::harness::{Client, TestCluster, format_address};
use crate::cluster::replicas::write_large_rows;

const SECOND: Duration = Duration::from_secs(1);

async fn assert_writes_resume(client: &Client, duration_max: Duration) {
    let started_at = Instant::now();
    while client.write_value(1).await.is_err() {
        assert!(started_at.elapsed() < 60 * SECOND, "writes stay blocked");
        sleep(SECOND / 10).await;
    }
    let elapsed = started_at.elapsed();
    assert!(elapsed <= duration_max, "writes resumed after {elapsed:?}");
}

fn delay_links(
    cluster: &TestCluster,
    sources: Range<usize>,
    targets: Range<usize>,
    delay: Duration,
) {
    let links = sources.flat_map(|source| targets.clone().map(move |target| (source, target)));
    let links = links.map(|(source, target)| (format_address(source), format_address(target)));
    cluster.environment.link_delays.lock().extend(links.map(|link| (link, delay)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "writes resumed after")]
async fn writes_resume_within_5_s_after_the_loss_of_one_of_two_nodes() {
    let mut cluster = TestCluster::start(2).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    cluster.kill_node(0);
    assert_writes_resume(&client, 5 * SECOND).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "writes resumed after")]
async fn writes_resume_within_5_s_if_new_connections_to_the_owner_get_no_response() {
    let cluster = TestCluster::start(3).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    *cluster.environment.is_refusal_silent.lock() = true;
    refuse_connections(&cluster, 0..3, 0..1);
    assert_writes_resume(&client, 5 * SECOND).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "writes resumed after")]
async fn writes_resume_within_5_s_after_several_nodes_pause_under_congestion() {
    let cluster = TestCluster::start(12).await;
    delay_links(&cluster, 0..12, 0..12, Duration::from_millis(300));
    sleep(3 * SECOND).await;
    let clients =
        Vec::from_iter((0..4).map(|i| cluster.create_client(11, &cluster.find_namespace(i))));
    (0..4).for_each(|index| cluster.set_state(index, ProcessState::Paused));
    join_all(clients.iter().map(|client| assert_writes_resume(client, 5 * SECOND))).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a warm query took")]
async fn warm_queries_avoid_a_slow_link_to_one_peer() {
    let cluster = TestCluster::start(6).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    client.write_value(1).await.unwrap();
    delay_links(&cluster, 1..2, 0..1, Duration::from_millis(150));
    let mut latency = Duration::ZERO;
    for _ in 0..100 {
        let started_at = Instant::now();
        assert_eq!(client.read_value().await, Ok(1));
        latency = started_at.elapsed();
        sleep(SECOND / 10).await;
    }
    assert!(latency < Duration::from_millis(50), "a warm query took {latency:?}");
}

/// Sends 100 queries a second to a namespace of 6 MB whose owner has just been killed.
async fn query_cold_successor(link_bytes_per_second: Option<f64>) {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    write_large_rows(&client, 0..400).await;
    for index in 1..3 {
        let machine = Arc::<Machine>::default();
        *machine.bytes_per_second.lock() = link_bytes_per_second;
        cluster.get_process(index).threads.get_or_init(|| Threads::new(machine));
    }
    cluster.kill_node(0);
    let time_query = async |index: u32| {
        sleep(SECOND / 100 * index).await;
        let (started_at, filter) = (Instant::now(), json!(["id", "Gte", index * 4]));
        let query = json!({"rank_by": ["id", "asc"], "filters": filter, "top_k": 4, "include_attributes": true});
        client.send_query(query).await.map_or(Duration::MAX, |_| started_at.elapsed())
    };
    let latency = join_all((0..100).map(time_query)).await.into_iter().max().unwrap();
    assert!(latency <= Duration::from_millis(750), "a query took {latency:?}");
}

#[tokio::test(start_paused = true)]
async fn cold_successor_with_spare_bandwidth_answers_within_750_ms() {
    query_cold_successor(None).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a query took")]
async fn cold_successor_with_a_full_link_answers_within_750_ms() {
    query_cold_successor(Some(4e6)).await;
}
