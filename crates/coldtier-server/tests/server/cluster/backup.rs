//! A backup through any node has all of a scattered namespace.

use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::BackupStore;
use coldtier_storage::MemoryBackend;
use http::{Request, StatusCode};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::cluster::harness::{Client, TestCluster};

const NODE_COUNT: usize = 4;
const ROW_COUNT: u64 = 1200;

pub(super) async fn post_json(client: &Client, path: &str, body: Value) -> Value {
    let request = Request::post(path).body(body.to_string().into()).unwrap();
    let (status, body) = client.send_request(request).await;
    assert_eq!(status, StatusCode::OK, "{path}: {body}");
    body
}

pub(super) async fn wait_for_backup(client: &Client) {
    let requested = post_json(client, "/admin/backup", json!({})).await;
    for _ in 0..60 {
        let request = Request::get("/admin/backup").body(Default::default()).unwrap();
        let (_, status) = client.send_request(request).await;
        if status["complete_until"].as_str() >= requested["requested_until"].as_str() {
            return;
        }
        sleep(Duration::from_secs(1)).await;
    }
    panic!("the backup has not reached {requested}");
}

/// Returns the `round` of each row of the client's namespace that has one above 0.
async fn read_rounds(client: &Client) -> Vec<u64> {
    let count = client.send_query(json!({"aggregate_by": {"rows": ["Count"]}})).await.unwrap();
    assert_eq!(count["aggregations"]["rows"], ROW_COUNT);
    let query = json!({
        "rank_by": ["id", "asc"], "top_k": 100, "filters": ["round", "Gt", 0],
        "include_attributes": ["round"],
    });
    let rows = client.send_query(query).await.unwrap()["rows"].take();
    rows.as_array().unwrap().iter().map(|row| row["round"].as_u64().unwrap()).collect()
}

/// <https://github.com/qdrant/qdrant/issues/2972>: a snapshot through a node without the shards
/// succeeded, and was empty.
#[tokio::test(start_paused = true)]
async fn backup_through_each_node_has_whole_writes_and_outlives_a_purge_of_its_source() {
    let store = BackupStore(vec![Arc::new(MemoryBackend::new())]);
    let cluster = TestCluster::start_configured(NODE_COUNT, move |config| {
        config.engine.tail_bytes = 2 << 10;
        config.engine.segment_row_count_max = 300;
        config.engine.scattered_row_count_min = 400;
        config.engine.backup_store = Some(store.clone());
        // Only a request ends the wait of a change.
        config.engine.backup_interval = Duration::from_hours(1);
    })
    .await;
    let source = cluster.create_client(0, "source");
    let create_row =
        |id: u64, round: u64| json!({"id": id, "round": round, "text": format!("row {id}")});
    for first_id in (0..ROW_COUNT).step_by(200) {
        let rows = Vec::from_iter((first_id..first_id + 200).map(|id| create_row(id, 0)));
        source.send_write(json!({"upsert_rows": rows})).await.unwrap();
    }
    sleep(Duration::from_secs(30)).await;

    // Each write replaces 12 rows, which start in all segments.
    let acknowledged_round = std::cell::Cell::new(0);
    let write_round = async || {
        let round = acknowledged_round.get() + 1;
        let rows = Vec::from_iter((0..ROW_COUNT).step_by(100).map(|id| create_row(id, round)));
        source.send_write(json!({"upsert_rows": rows})).await.unwrap();
        acknowledged_round.set(round);
    };
    write_round().await;
    let write_rounds = async {
        loop {
            sleep(Duration::from_millis(500)).await;
            write_round().await;
        }
    };
    let restore_through_each_node = async {
        let mut rounds_min = Vec::new();
        for index in 0..NODE_COUNT {
            let client = cluster.create_client(index, "source");
            rounds_min.push(acknowledged_round.get());
            wait_for_backup(&client).await;
            let path = format!("/v2/namespaces/restored-{index}/restore_from_backup");
            post_json(&client, &path, json!({"source_namespace": "source"})).await;
        }
        rounds_min
    };
    let rounds_min = tokio::select! {
        rounds_min = restore_through_each_node => rounds_min,
        never = write_rounds => never,
    };
    source.delete_namespace().await.unwrap();
    post_json(&source, "/v2/namespaces/source/purge", json!({})).await;

    for (index, round_min) in rounds_min.into_iter().enumerate() {
        cluster.get_node(index).get_engine().drop_caches().await;
        let rounds = read_rounds(&cluster.create_client(index, &format!("restored-{index}"))).await;
        assert!(rounds == [rounds[0]; 12] && rounds[0] >= round_min, "{rounds:?}, {round_min}");
    }
    let request = Request::post("/v2/namespaces/late/restore_from_backup");
    let body = json!({"source_namespace": "source", "as_of": "2100-01-01"}).to_string();
    let (status, _) = source.send_request(request.body(body.into()).unwrap()).await;
    assert_eq!(status, StatusCode::NOT_FOUND, "the purge has reached the backup");
}
