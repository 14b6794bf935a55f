//! A large compaction when the disk for its scratch files fails.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::harness::TestCluster;

#[tokio::test(start_paused = true)]
async fn compaction_completes_without_its_scratch_directory() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path().join("absent");
    let cluster = TestCluster::start_configured(1, move |config| {
        config.engine.scratch_directory = Some(path.clone());
    })
    .await;
    let client = cluster.create_client(0, "large");
    // Two segments of 36 MiB, whose merge is too large for memory by default.
    let payload = BASE64_STANDARD.encode(vec![7; 1 << 20]);
    for ids in [0..36, 36..72] {
        let rows = Vec::from_iter(ids.map(|id| json!({"id": id, "payload": payload})));
        let write = json!({"schema": {"payload": "bytes"}, "upsert_rows": rows});
        client.send_write(write).await.unwrap();
    }
    sleep(Duration::from_secs(200)).await;
    let keys = cluster.list_data_keys();
    assert_eq!(keys.len(), 3, "expected a head, a segment and a marker: {keys:?}");
    let get_length = |key: &String| cluster.environment.store.get_object(key).unwrap().len();
    assert!(keys.iter().map(get_length).sum::<usize>() > 64 << 20, "the merge needed no file");
    assert_eq!(client.list_ids().await, Vec::from_iter(0..72));
}
