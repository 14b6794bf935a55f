//! Copies and restores are charged to their requests. All durations are virtual.

use std::net::Ipv4Addr;
use std::time::Duration;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::api::ApiKeyArgs;
use futures::future::join_all;
use http::{Request, StatusCode};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;
use tokio::time::{Instant, sleep};

use crate::cluster::environment::StorageFault;
use crate::cluster::harness::TestCluster;

async fn send_post(cluster: &TestCluster, key: &str, path: &str, body: Value) -> StatusCode {
    let request = Request::post(format!("/v2/namespaces/{path}"));
    let request = request.header("authorization", format!("Bearer {key}"));
    let request = request.body(body.to_string().into()).unwrap();
    cluster.create_client(0, "").send_request(request).await.0
}

#[tokio::test(start_paused = true)]
async fn copies_of_one_key_do_not_delay_the_copy_of_another() {
    let keys = ["busy", "other"].map(|name| {
        json!({"name": name, "sha256": hex::encode(Sha256::digest(name)),
            "namespace_prefixes": [""], "permissions": ["read", "write"]})
    });
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, json!({"keys": keys}).to_string()).unwrap();
    let args = ApiKeyArgs { api_keys_file: Some(file.path().to_owned()) };
    let runtime = Runtime::new(VirtualPlatform::new(0));
    for suffix in ["", "/async"] {
        let api_keys = args.load_keys(Ipv4Addr::LOCALHOST.into(), &runtime).unwrap();
        let cluster = &TestCluster::start_configured(1, move |config| {
            config.api_keys = api_keys.clone();
            config.engine.tail_bytes = 1;
        })
        .await;
        let write = json!({"upsert_rows": [{"id": 1}]});
        assert_eq!(send_post(cluster, "busy", "source", write).await, 200);
        cluster.set_storage_fault(0..1, Some(StorageFault::DelayCopy(Duration::from_secs(1))));
        let send_copy = async |key, path: String| {
            send_post(cluster, key, &path, json!({"copy_from_namespace": "source"})).await
        };
        let busy_copies = (0..320).map(|index| send_copy("busy", format!("busy-{index}{suffix}")));
        let other_copy = async {
            sleep(Duration::from_secs(2)).await;
            let started_at = Instant::now();
            assert_eq!(send_copy("other", "other".into()).await, 200);
            started_at.elapsed()
        };
        let (statuses, duration) = futures::join!(join_all(busy_copies), other_copy);
        assert!(statuses.iter().all(StatusCode::is_success), "{statuses:?}");
        assert!(duration < Duration::from_secs(3), "suffix {suffix:?}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_restores_read_a_bounded_number_of_records() {
    let cluster = &TestCluster::start(1).await;
    let client = cluster.create_client(0, "a");
    let version = client.send_write(json!({"upsert_rows": [{"id": 1}]})).await.unwrap();
    let body = json!({"as_of": version["snapshot_version"]});
    client.delete_namespace().await.unwrap();
    assert_eq!(send_post(cluster, "", "a/restore", body.clone()).await, 200);
    cluster.set_storage_fault(0..1, Some(StorageFault::DelayData(Duration::from_millis(100))));
    cluster.take_requested_keys();
    let restores = (0..200).map(|_| send_post(cluster, "", "a/restore", body.clone()));
    let count_requests = async {
        sleep(Duration::from_millis(50)).await;
        cluster.take_requested_keys().len()
    };
    let (statuses, request_count) = futures::join!(join_all(restores), count_requests);
    assert!((1..100).contains(&request_count), "{request_count} requests");
    // Restores commit one at a time, so the queues refuse most of the later ones.
    assert!(statuses[..16].iter().all(|&status| status == 200), "{statuses:?}");
    assert!(statuses.iter().all(|&status| status == 200 || status == 429), "{statuses:?}");
}
