//! What stays in the store when an owner dies at any point and nobody touches its namespace again.

use std::time::Duration;

use coldtier_storage::RequestClass;
use coldtier_storage::backend::{self, Operation};
use coldtier_storage::keys::get_head_key;
use http::Request;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::cluster::environment::StorageFault;
use crate::cluster::harness::{Client, TestCluster};
use crate::cluster::replicas::write_large_rows;

const SWEEP_INTERVAL: Duration = Duration::from_secs(600);
const NAMESPACE_COUNT: u32 = 40;

async fn start_cluster() -> TestCluster {
    TestCluster::start_configured(3, |config| {
        config.engine.tail_bytes = 1;
        config.engine.sweep_interval = SWEEP_INTERVAL;
        config.engine.restore_point_retention = Duration::ZERO;
    })
    .await
}

/// Runs `scenario` on each namespace with a staggered start, so that one crash of all nodes
/// interrupts each at another point. Then waits for a whole sweep and for the grace period.
async fn crash_during<F: Future + Send + 'static>(
    cluster: &mut TestCluster,
    scenario: impl Fn(Client) -> F,
) {
    let step = Duration::from_millis(25);
    let mut tasks = Vec::new();
    for index in 0..NAMESPACE_COUNT {
        let scenario = scenario(cluster.create_client(0, &format!("namespace-{index}")));
        tasks.push(tokio::spawn(async move { drop(scenario.await) }));
        sleep(step).await;
    }
    tasks.iter().for_each(tokio::task::JoinHandle::abort);
    cluster.restart_all_nodes().await;
    sleep(SWEEP_INTERVAL * 3 / 2).await;
}

async fn get_json(cluster: &TestCluster, path: &str) -> Value {
    let request = Request::get(path).body(Default::default()).unwrap();
    cluster.create_client(0, "").send_request(request).await.1
}

#[tokio::test(start_paused = true)]
async fn only_live_objects_and_tombstones_remain() {
    let mut cluster = start_cluster().await;
    crash_during(&mut cluster, async |client| {
        client.write_value(1).await?;
        client.write_value(2).await?;
        client.delete_namespace().await?;
        client.write_value(3).await
    })
    .await;

    let keys = cluster.list_data_keys();
    let listing = get_json(&cluster, "/v1/namespaces").await;
    let mut live_count = 0;
    for name in &Vec::from_iter((0..NAMESPACE_COUNT).map(|index| format!("namespace-{index}"))) {
        let is_own = |key: &&String| {
            key.contains(&format!("/{name}/")) || key.contains(&format!("/{name}!"))
        };
        let own_keys: Vec<_> = keys.iter().filter(is_own).collect();
        let is_live = cluster.create_client(0, name).read_value().await.is_ok();
        live_count += u32::from(is_live);
        if is_live {
            assert_eq!(own_keys.len(), 3, "expected a head, a segment and a marker: {own_keys:?}");
        } else {
            assert!(own_keys.iter().all(|&key| *key == get_head_key(name)), "{own_keys:?}");
        }
        let is_listed = listing["namespaces"].as_array().unwrap().contains(&json!({"id": name}));
        assert_eq!(is_listed, is_live, "{name}");
    }
    assert!((1..NAMESPACE_COUNT).contains(&live_count), "{live_count} namespaces are live");
}

#[tokio::test(start_paused = true)]
async fn leaving_node_aborts_the_upload_of_its_merge() {
    let cluster = TestCluster::start(1).await;
    cluster.set_storage_fault(0..1, Some(StorageFault::HangUploadParts));
    let client = cluster.create_client(0, "large");
    // Only their merge is large enough for a multipart upload.
    for ids in [0..800, 800..1600] {
        write_large_rows(&client, ids).await;
    }
    // The store numbers its uploads, and takes a part only for an open one.
    let is_upload_open = || {
        let operation =
            Operation::UploadPart { upload_id: "1".into(), part_index: 0, body: "part".into() };
        let request = backend::Request {
            key: "key".into(),
            operation,
            class: RequestClass::Bulk,
            sink: None,
        };
        cluster.environment.store.apply_request(request).is_ok()
    };
    cluster.wait_until(is_upload_open).await;
    cluster.get_node(0).leave().await;
    assert!(!is_upload_open());
}
