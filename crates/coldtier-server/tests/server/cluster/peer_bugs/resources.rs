//! Reports of latency, storage and requests that grow without bound. All durations are virtual.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{Layout, NAMESPACE, NODE_COUNT, build_upsert};
use crate::cluster::environment::StorageFault;
use crate::cluster::harness::{Client, TestCluster};

const TEXT_LENGTH: usize = 2000;

/// Returns a write of one row with a text that differs from all others.
fn build_row_upsert(id: u64) -> Value {
    let mut state = id;
    let generate_character = |_| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        char::from(b'0' + (state >> 58) as u8)
    };
    json!({
        "schema": {"text": {"type": "string", "filterable": false}},
        "upsert_rows": [{"id": id, "text": String::from_iter((0..TEXT_LENGTH).map(generate_character))}],
    })
}

/// <https://github.com/slatedb/slatedb/issues/2003>,
/// <https://github.com/slatedb/slatedb/issues/684>
#[tokio::test(start_paused = true)]
async fn cold_latency_does_not_grow_with_the_number_of_writes() {
    let mut cluster = TestCluster::start(NODE_COUNT).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    for id in 0..500 {
        client.send_write(build_row_upsert(id)).await.unwrap();
    }
    cluster.kill_node(0);
    let started_at = Instant::now();
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1000, "include_attributes": true});
    let response = client.send_query(query).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_millis(600), "{:?}", started_at.elapsed());
    assert_eq!(response["rows"].as_array().unwrap().len(), 500);
    let round_trip_count = response["performance"]["storage_round_trips"].as_u64().unwrap();
    assert!((1..=3).contains(&round_trip_count), "{round_trip_count}");
}

/// <https://github.com/lancedb/lancedb/issues/3086>
#[tokio::test(start_paused = true)]
async fn small_concurrent_writes_neither_conflict_nor_accumulate() {
    let mut cluster = TestCluster::start(NODE_COUNT).await;
    let run_writer = async |writer_index: u64| {
        let client = cluster.create_client(writer_index as usize % NODE_COUNT, NAMESPACE);
        let mut live_ids = BTreeSet::new();
        for id in writer_index * 1000..(writer_index + 1) * 1000 {
            let write = if id % 5 < 3 {
                live_ids.insert(id);
                build_row_upsert(id)
            } else {
                json!({"deletes": [live_ids.pop_first()]})
            };
            client.send_write(write).await.unwrap();
        }
        live_ids
    };
    let live_ids = Vec::from_iter(join_all((0..5).map(run_writer)).await.into_iter().flatten());
    let client = cluster.create_client(0, NAMESPACE);
    assert_eq!(client.list_ids().await, live_ids);

    sleep(Duration::from_secs(400)).await;
    let get_length = |key: &String| cluster.environment.store.get_object(key).unwrap().len();
    let stored_bytes: usize = cluster.list_data_keys().iter().map(get_length).sum();
    assert!(stored_bytes * 100 <= live_ids.len() * TEXT_LENGTH * 115, "{stored_bytes} bytes");
    assert_eq!(client.list_ids().await, live_ids);
    cluster.restart_all_nodes().await;
    assert_eq!(client.list_ids().await, live_ids);
}

/// <https://github.com/slatedb/slatedb/issues/1892>,
/// <https://github.com/lancedb/lancedb/pull/3034>
#[tokio::test(start_paused = true)]
async fn warm_queries_and_idle_namespaces_send_no_storage_request() {
    for layout in Layout::ALL {
        let mut cluster = TestCluster::start_configured(NODE_COUNT, move |config| {
            layout.configure_node(config);
            // The first listing of the sweep follows the end of this test.
            config.engine.sweep_interval *= 2;
        })
        .await;
        let client = cluster.create_client(0, NAMESPACE);
        client.send_write(build_upsert([1])).await.unwrap();
        layout.prepare_queries(&mut cluster).await;
        // The second query of an ownership term fences the head.
        for _ in 0..2 {
            assert_eq!(client.list_ids().await, [1]);
        }
        // The standby of a busy namespace loads it once.
        let initial_epoch = cluster.read_map().get_epoch();
        cluster.take_requested_keys();
        for _ in 0..100 {
            assert_eq!(client.list_ids().await, [1]);
        }
        sleep(Duration::from_secs(20)).await;
        let map_epoch = cluster.read_map().get_epoch();
        let mut keys = cluster.take_requested_keys();
        keys.sort();
        assert!(keys.windows(2).all(|pair| pair[0] != pair[1]), "{keys:?}");
        assert!(map_epoch <= initial_epoch + 1);
        for index in 0..1000 {
            assert_eq!(cluster.create_client(index % NODE_COUNT, NAMESPACE).list_ids().await, [1]);
        }
        sleep(Duration::from_secs(300)).await;
        assert_eq!(cluster.take_requested_keys(), [""; 0]);
        assert_eq!(cluster.read_map().get_epoch(), map_epoch);
    }
}

/// A known issue: strong queries read the head until a swap of the current ownership term has fenced it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a warm query sent storage requests")]
async fn second_query_after_a_restart_sends_no_storage_request() {
    let mut cluster = TestCluster::start(NODE_COUNT).await;
    cluster.create_client(0, NAMESPACE).send_write(build_upsert([1])).await.unwrap();
    cluster.restart_all_nodes().await;
    let client = cluster.create_client(0, NAMESPACE);
    assert_eq!(client.list_ids().await, [1]);
    cluster.take_requested_keys();
    assert_eq!(client.list_ids().await, [1]);
    assert_eq!(cluster.take_requested_keys(), [""; 0], "a warm query sent storage requests");
}

/// Returns the key of each storage request of a first write, including those after its response.
async fn list_requested_keys_of_a_creation() -> Vec<String> {
    let cluster = TestCluster::start(NODE_COUNT).await;
    cluster.take_requested_keys();
    cluster.create_client(0, NAMESPACE).write_value(1).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    cluster.take_requested_keys()
}

fn count_marker_keys(keys: &[String]) -> usize {
    keys.iter().filter(|key| key.starts_with('x')).count()
}

#[tokio::test(start_paused = true)]
async fn creation_sends_six_requests_and_three_of_them_for_markers() {
    let keys = list_requested_keys_of_a_creation().await;
    assert_eq!((keys.len(), count_marker_keys(&keys)), (6, 3), "{keys:?}");
}

/// A known issue: a creation checks that no head was lost, and confirms its marker.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a creation sent over three requests")]
async fn creation_sends_three_requests() {
    let keys = list_requested_keys_of_a_creation().await;
    assert!(keys.len() <= 3, "a creation sent over three requests: {keys:?}");
}

/// A known issue: the 16 prefixes of the markers limit the rate of creations.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a creation sent several marker requests")]
async fn creation_sends_one_marker_request() {
    let keys = list_requested_keys_of_a_creation().await;
    assert!(count_marker_keys(&keys) <= 1, "a creation sent several marker requests: {keys:?}");
}

/// <https://github.com/quickwit-oss/quickwit/issues/5448>,
/// <https://github.com/quickwit-oss/quickwit/issues/4824>
#[tokio::test(start_paused = true)]
async fn throttling_loses_no_write_and_sequential_names_spread_evenly() {
    assert_throttled_writes_succeed(0).await;
}

/// If a window has no margin above its usage, a fifth of all seeds get a 429.
#[tokio::test(start_paused = true)]
async fn throttling_refuses_no_write_with_other_seeds() {
    for seed in [6, 9, 17, 19] {
        assert_throttled_writes_succeed(seed).await;
    }
}

async fn assert_throttled_writes_succeed(seed: u64) {
    const NAMESPACE_COUNT: usize = 10_000;
    let mut cluster = TestCluster::new(seed);
    cluster.start_nodes(0..NODE_COUNT);
    cluster.wait_until_converged().await;
    let clients: Vec<_> = (1..=NAMESPACE_COUNT)
        .map(|number| cluster.create_client(number % NODE_COUNT, &format!("repo-{number:06}")))
        .collect();
    cluster.set_storage_fault(0..NODE_COUNT, Some(StorageFault::Throttle { percent: 20 }));
    let write = async |client: &Client| client.write_value(1).await.unwrap();
    stream::iter(&clients).for_each_concurrent(200, write).await;

    // A creation is six requests, and 1.25 attempts of each are expected.
    let keys = cluster.take_requested_keys();
    assert!(keys.len() < 6 * NAMESPACE_COUNT * 4 / 3, "{} requests", keys.len());
    for (is_marker, expected_partition_count) in [(false, 256), (true, 16)] {
        let mut counts = BTreeMap::<&str, usize>::new();
        for key in keys.iter().filter(|key| key.starts_with('x') == is_marker) {
            *counts.entry(&key[..2]).or_default() += 1;
        }
        let mean = counts.values().sum::<usize>() / expected_partition_count;
        assert_eq!(counts.len(), expected_partition_count);
        assert!(counts.values().all(|&count| count < 2 * mean), "{counts:?}");
    }

    cluster.restart_all_nodes().await;
    let verify = async |client: &Client| assert_eq!(client.read_value().await, Ok(1));
    stream::iter(&clients).for_each_concurrent(200, verify).await;
}
