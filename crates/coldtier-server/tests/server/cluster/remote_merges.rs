//! Other nodes run the merges of a large namespace, and only its owner commits. Durations are virtual.

use std::ops::Range;
use std::time::Duration;

use axum::body::Body;
use axum::middleware::{Next, from_fn};
use bytes::Bytes;
use futures::future::join_all;
use http::{Request, StatusCode};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster};

const NODE_COUNT: usize = 5;
const PEERS: Range<usize> = 1..NODE_COUNT;

async fn start_cluster() -> (TestCluster, String, Client) {
    let cluster = TestCluster::start_configured(NODE_COUNT, |config| {
        config.engine.tail_bytes = 1 << 10;
        config.engine.scattered_row_count_min = 100;
        config.engine.segment_row_count_max = 1000;
        config.engine.delegated_merge_bytes_min = 0;
        config.engine.garbage_grace_period = Duration::from_secs(1);
        config.engine.restore_point_retention = Duration::ZERO;
    })
    .await;
    let name = cluster.find_namespace(0);
    let client = cluster.create_client(0, &name);
    (cluster, name, client)
}

async fn upsert_batches(client: &Client, ids: Range<u64>) {
    for start in ids.step_by(100) {
        let rows = Vec::from_iter(
            (start..start + 100).map(|id| json!({"id": id, "path": format!("src/{id}.rs")})),
        );
        client.send_write(json!({"upsert_rows": rows})).await.unwrap();
    }
}

pub(super) async fn count_rows(client: &Client) -> Value {
    let response = client.send_query(json!({"aggregate_by": {"count": ["Count"]}})).await;
    response.unwrap()["aggregations"]["count"].take()
}

async fn list_job_counts(cluster: &TestCluster, indexes: Range<usize>) -> Vec<u64> {
    let mut counts = Vec::new();
    for index in indexes {
        counts.push(cluster.get_counter(index, "remote_merges").await);
    }
    counts
}

/// Starts the idle merge of two batches, whose upload no peer completes for 20 s. Returns its builder.
async fn start_stalled_merge(cluster: &TestCluster, client: &Client) -> usize {
    upsert_batches(client, 0..200).await;
    let fault = StorageFault::DelayUploadsUntil(Instant::now() + Duration::from_secs(20));
    cluster.set_storage_fault(PEERS, Some(fault));
    sleep(Duration::from_secs(7)).await;
    list_job_counts(cluster, 0..NODE_COUNT).await.iter().position(|&count| count == 1).unwrap()
}

pub(super) fn count_segment_objects(cluster: &TestCluster, name: &str) -> usize {
    let is_segment =
        |key: &&String| key.contains(name) && key.rsplit('/').next().unwrap().len() > 32;
    cluster.list_data_keys().iter().filter(is_segment).count()
}

#[tokio::test(start_paused = true)]
async fn merges_of_a_load_run_on_several_nodes() {
    // A serial load merges later, so it needs more rows for as many jobs.
    for (row_count, writer_count) in [(6000, 4), (12_000, 1)] {
        let (cluster, _, client) = start_cluster().await;
        let get_first_id = |writer: u64| -> u64 { writer * row_count / writer_count };
        let loads = (0..writer_count)
            .map(|writer| upsert_batches(&client, get_first_id(writer)..get_first_id(writer + 1)));
        join_all(loads).await;
        sleep(Duration::from_secs(30)).await;
        let job_counts = list_job_counts(&cluster, PEERS).await;
        assert!(job_counts.iter().filter(|&&count| count > 0).count() >= 3, "{job_counts:?}");
        assert_eq!(count_rows(&client).await, row_count);
    }
}

#[tokio::test(start_paused = true)]
async fn owner_merges_itself_when_the_builder_is_killed_or_paused() {
    for state in [ProcessState::Killed, ProcessState::Paused] {
        let (mut cluster, name, client) = start_cluster().await;
        let builder = start_stalled_merge(&cluster, &client).await;
        match state {
            ProcessState::Killed => cluster.kill_node(builder),
            _ => cluster.set_state(builder, state),
        }
        client.send_write(json!({"deletes": [7]})).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        if state == ProcessState::Paused {
            cluster.set_state(builder, ProcessState::Running);
        }
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_rows(&client).await, 199);
        assert_eq!(count_segment_objects(&cluster, &name), 1, "{state:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_output_of_a_running_job_survives_a_purge() {
    let (cluster, name, client) = start_cluster().await;
    start_stalled_merge(&cluster, &client).await;
    client.delete_namespace().await.unwrap();
    let request = Request::post(format!("/v2/namespaces/{name}/purge")).body(Bytes::new());
    assert_eq!(client.send_request(request.unwrap()).await.0, StatusCode::OK);
    assert_eq!(count_segment_objects(&cluster, &name), 0);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(count_segment_objects(&cluster, &name), 0);
}

#[tokio::test(start_paused = true)]
async fn merge_is_repeated_soon_after_its_reply_is_lost() {
    let (cluster, name, client) = start_cluster().await;
    // Only the replies to merges take as long.
    let lose_slow_response = async |request: Request<Body>, next: Next| {
        let (received_at, response) = (Instant::now(), next.run(request).await);
        if received_at.elapsed() > Duration::from_secs(5) {
            std::future::pending::<()>().await;
        }
        response
    };
    for (router, _) in cluster.environment.listeners.lock().values_mut() {
        *router = router.clone().layer(from_fn(lose_slow_response));
    }
    start_stalled_merge(&cluster, &client).await;
    sleep(Duration::from_secs(40)).await;
    assert_eq!(count_segment_objects(&cluster, &name), 1);
    assert_eq!(count_rows(&client).await, 200);
}

#[tokio::test(start_paused = true)]
async fn slow_merge_is_not_repeated() {
    let (cluster, name, client) = start_cluster().await;
    start_stalled_merge(&cluster, &client).await;
    sleep(Duration::from_secs(12)).await;
    assert_eq!(count_segment_objects(&cluster, &name), 2);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(count_segment_objects(&cluster, &name), 1);
    assert_eq!(list_job_counts(&cluster, 0..NODE_COUNT).await.iter().sum::<u64>(), 1);
}
