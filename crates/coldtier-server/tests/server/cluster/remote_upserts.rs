//! Other nodes build the upserts of concurrent bulk writes, and only the owner commits. Durations are virtual.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use http::{Request, StatusCode};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::remote_merges::{count_rows, count_segment_objects};
use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster};

const NODE_COUNT: usize = 5;
const PEERS: Range<usize> = 1..NODE_COUNT;

/// Returns a cluster whose node 0 owns a namespace with the rows 0 to 99.
async fn start_cluster(write_count_min: u64) -> (TestCluster, String, Client) {
    let cluster = TestCluster::start_configured(NODE_COUNT, move |config| {
        config.engine.tail_bytes = 1 << 10;
        config.engine.delegated_body_bytes_min = 1000;
        config.engine.delegating_write_count_min = write_count_min;
        config.engine.garbage_grace_period = Duration::from_secs(1);
        config.engine.restore_point_retention = Duration::ZERO;
    })
    .await;
    let name = cluster.find_namespace(0);
    let client = cluster.create_client(0, &name);
    client.send_write(create_upserts(0..100, "first")).await.unwrap();
    (cluster, name, client)
}

fn create_upserts(ids: Range<u64>, revision: &str) -> Value {
    let create_row = |id| json!({"id": id, "path": format!("src/{id}.rs"), "revision": revision});
    json!({"upsert_rows": Vec::from_iter(ids.map(create_row))})
}

async fn list_job_counts(cluster: &TestCluster) -> Vec<u64> {
    join_all((0..NODE_COUNT).map(|index| cluster.get_counter(index, "remote_upserts"))).await
}

async fn count_jobs(cluster: &TestCluster) -> u64 {
    list_job_counts(cluster).await.iter().sum()
}

async fn count_revision(client: &Client, revision: &str) -> Value {
    let query =
        json!({"aggregate_by": {"count": ["Count"]}, "filters": ["revision", "Eq", revision]});
    client.send_query(query).await.unwrap()["aggregations"]["count"].take()
}

/// Delays the uploads of the peers for 20 s.
fn stall_uploads(cluster: &TestCluster) {
    let fault = StorageFault::DelayUploadsUntil(Instant::now() + Duration::from_secs(20));
    cluster.set_storage_fault(PEERS, Some(fault));
}

#[tokio::test(start_paused = true)]
async fn only_concurrent_writes_are_built_on_other_nodes() {
    let (cluster, _, client) = start_cluster(3).await;
    client.send_write(create_upserts(100..200, "first")).await.unwrap();
    assert_eq!(count_jobs(&cluster).await, 0);

    let send_batches = async |first_index: u64| {
        for start in (100 * first_index..6400).step_by(800) {
            let response = client.send_write(create_upserts(start..start + 100, "second")).await;
            assert_eq!(response.unwrap()["rows_upserted"], 100);
        }
    };
    join_all((0..8).map(send_batches)).await;
    let job_counts = list_job_counts(&cluster).await;
    assert!(job_counts[PEERS].iter().all(|&count| count > 0), "{job_counts:?}");
    assert_eq!(count_rows(&client).await, 6400);
    assert_eq!(count_revision(&client, "second").await, 6400);
}

#[tokio::test(start_paused = true)]
async fn responses_equal_those_of_the_owner() {
    let add_field = |name: &str, value| {
        let mut write = create_upserts(50..150, "second");
        write[name] = value;
        write
    };
    let mut duplicates = create_upserts(0..100, "second");
    duplicates["upsert_rows"][1]["id"] = json!(0);
    let writes = [
        add_field("return_affected_ids", json!(true)),
        add_field("upsert_condition", json!(["revision", "Eq", "absent"])),
        add_field("deletes", json!([7])),
        add_field("patch_rows", json!([])),
        add_field("delete_by_filter", json!(["path", "Eq", "src/8.rs"])),
        add_field("schema", json!({"path": {"type": "string", "glob": true}})),
        add_field("unknown_field", json!(1)),
        duplicates,
    ];
    let mut histories = Vec::new();
    for write_count_min in [0, u64::MAX] {
        let (cluster, name, client) = start_cluster(write_count_min).await;
        let mut history = Vec::new();
        for write in &writes {
            let request = Request::post(format!("/v2/namespaces/{name}"));
            let (status, mut response) =
                client.send_request(request.body(write.to_string().into()).unwrap()).await;
            response.as_object_mut().unwrap().remove("performance");
            history.push((
                status,
                response,
                count_rows(&client).await,
                count_revision(&client, "second").await,
            ));
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(
            count_jobs(&cluster).await,
            if write_count_min == 0 { writes.len() as u64 } else { 0 }
        );
        histories.push(history);
    }
    assert_eq!(histories[0], histories[1]);
}

#[tokio::test(start_paused = true)]
async fn owner_builds_the_write_when_the_builder_is_killed_paused_or_slow() {
    for state in [ProcessState::Killed, ProcessState::Paused, ProcessState::Running] {
        let (mut cluster, name, client) = start_cluster(0).await;
        stall_uploads(&cluster);
        let stop_builder = async {
            sleep(Duration::from_millis(500)).await;
            let builder =
                list_job_counts(&cluster).await.iter().position(|&count| count == 1).unwrap();
            match state {
                ProcessState::Killed => cluster.kill_node(builder),
                _ => cluster.set_state(builder, state),
            }
            builder
        };
        let (response, builder) =
            join(client.send_write(create_upserts(50..150, "second")), stop_builder).await;
        assert_eq!(response.unwrap()["rows_upserted"], 100);
        if state == ProcessState::Paused {
            cluster.set_state(builder, ProcessState::Running);
        }
        sleep(Duration::from_secs(60)).await;
        assert_eq!(count_rows(&client).await, 150);
        assert_eq!(count_revision(&client, "second").await, 100);
        assert_eq!(count_segment_objects(&cluster, &name), 1, "{state:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn later_write_of_the_same_row_is_not_undone_by_a_slow_job() {
    let (cluster, _, client) = start_cluster(0).await;
    stall_uploads(&cluster);
    let write_later = async {
        sleep(Duration::from_millis(500)).await;
        client.send_write(create_upserts(7..8, "third")).await
    };
    let (earlier, later) =
        join(client.send_write(create_upserts(0..100, "second")), write_later).await;
    later.unwrap();
    assert_eq!(count_jobs(&cluster).await, 1);
    assert_eq!(count_revision(&client, "third").await, 1);
    assert_eq!(count_revision(&client, "second").await, if earlier.is_ok() { 99 } else { 0 });
}

#[tokio::test(start_paused = true)]
async fn no_output_of_an_abandoned_job_survives_a_purge() {
    let (cluster, name, client) = start_cluster(0).await;
    stall_uploads(&cluster);
    client.send_write(create_upserts(0..100, "second")).await.unwrap();
    assert_eq!(count_jobs(&cluster).await, 1);
    client.delete_namespace().await.unwrap();
    let request = Request::post(format!("/v2/namespaces/{name}/purge")).body(Bytes::new());
    assert_eq!(client.send_request(request.unwrap()).await.0, StatusCode::OK);
    assert_eq!(count_segment_objects(&cluster, &name), 0);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(count_segment_objects(&cluster, &name), 0);
}
