//! Bursts and overloads of cold queries. All durations are virtual.

mod shared_machines;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::cluster::environment::StorageFault;
use crate::cluster::harness::TestCluster;

/// Sends a query every `interval` to `count` absent namespaces, each of which needs a head read.
/// Returns the error code and the latency of each.
async fn send_cold_queries(
    cluster: &TestCluster,
    count: u32,
    interval: Duration,
) -> Vec<(String, Duration)> {
    let queries = (0..count).map(async |index| {
        sleep(index * interval).await;
        let (client, sent_at) =
            (cluster.create_client(0, &format!("{count}-{index}")), Instant::now());
        (client.read_value().await.unwrap_err(), sent_at.elapsed())
    });
    join_all(queries).await
}

#[tokio::test(start_paused = true)]
async fn burst_of_cold_queries_beyond_the_memory_is_served() {
    let cluster = TestCluster::start(1).await;
    cluster.set_storage_fault(0..1, Some(StorageFault::DelayData(Duration::from_millis(400))));
    let results = send_cold_queries(&cluster, 1000, Duration::ZERO).await;
    assert!(results.iter().all(|(code, _)| code == "not_found"));
    assert!(results.iter().any(|&(_, latency)| latency > Duration::from_millis(1500)));
}

#[tokio::test(start_paused = true)]
async fn lasting_overload_is_refused_before_it_reads_storage_and_ends_with_its_cause() {
    let cluster = TestCluster::start(1).await;
    // The memory admits 256 head reads at once, so the capacity is about 530 queries a second.
    cluster.set_storage_fault(0..1, Some(StorageFault::DelayData(Duration::from_millis(400))));
    cluster.take_requested_keys();
    let results = send_cold_queries(&cluster, 16_000, Duration::from_micros(500)).await;
    let answer_count = results.iter().filter(|(code, _)| code == "not_found").count();
    assert!((4000..8000).contains(&answer_count), "{answer_count}");
    let keys = BTreeSet::from_iter(cluster.take_requested_keys());
    assert_eq!(keys.iter().filter(|key| key.ends_with("/head")).count(), answer_count);
    let mut refusals = results[10_000..].iter().filter(|(code, _)| code != "not_found");
    assert!(refusals.all(|(code, latency)| code == "overloaded" && latency.as_secs() == 0));

    sleep(Duration::from_secs(2)).await;
    let results = send_cold_queries(&cluster, 200, Duration::from_millis(5)).await;
    assert!(results.iter().all(|(code, latency)| code == "not_found" && latency.as_millis() < 600));
}

#[tokio::test(start_paused = true)]
async fn confirmations_of_forwarded_writes_are_bounded_for_each_forwarder() {
    let cluster = TestCluster::start(2).await;
    let (forwarder, started_at) = (cluster.get_cluster(1).get_incarnation(), Instant::now());
    join_all((0..3200).map(|id| cluster.get_cluster(0).confirm_write(forwarder, id))).await;
    // 32 at a time take 100 round trips.
    assert!((200..400).contains(&started_at.elapsed().as_millis()), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn only_large_results_wait_for_memory() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.create_client(0, "documents");
    client.write_value(0).await.unwrap();
    cluster.set_storage_fault(0..1, Some(StorageFault::DelayData(Duration::from_secs(3))));
    // A namespace's share of the memory holds two results of the largest size.
    for (top_k, expected_count) in [(1000, 8), (10_000, 2)] {
        cluster.get_node(0).get_engine().drop_caches().await;
        let query = json!({"rank_by": ["id", "asc"], "top_k": top_k, "include_attributes": true});
        let results = join_all((0..8).map(|_| client.send_query(query.clone()))).await;
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        assert_eq!(errors, vec!["overloaded"; 8 - expected_count], "top_k {top_k}");
    }
}
