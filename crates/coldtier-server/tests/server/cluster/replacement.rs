//! A branch or a copy replaces a namespace in one commit. All durations are virtual.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use http::Request;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::cluster::harness::{Client, TestCluster};

const FIELDS: [&str; 2] = ["branch_from_namespace", "copy_from_namespace"];
const SWEEP_INTERVAL: Duration = Duration::from_secs(300);

async fn start_cluster(node_count: usize, restore_point_retention: Duration) -> TestCluster {
    TestCluster::start_configured(node_count, move |config| {
        config.engine.tail_bytes = 1;
        config.engine.sweep_interval = SWEEP_INTERVAL;
        config.engine.restore_point_retention = restore_point_retention;
    })
    .await
}

fn create_replacement(field: &str, source: &str) -> Value {
    json!({field: {"source_namespace": source, "replace": true}})
}

async fn write_row(client: &Client, row: Value) -> Value {
    client.send_write(json!({"upsert_rows": [row]})).await.unwrap()
}

async fn read_rows(client: &Client) -> Value {
    let query = json!({"rank_by": ["id", "asc"], "top_k": 100, "include_attributes": true});
    client.send_query(query).await.unwrap()["rows"].take()
}

#[tokio::test(start_paused = true)]
async fn readers_see_the_old_rows_and_then_the_new_ones() {
    for field in FIELDS {
        let cluster = start_cluster(3, Duration::from_secs(3600)).await;
        let (live, rebuilt) =
            (cluster.create_client(0, "live"), cluster.create_client(1, "rebuilt"));
        let (old_row, new_row) = (json!({"id": 1, "old": 1}), json!({"id": "a", "new": "b"}));
        let old_version = write_row(&live, old_row.clone()).await["snapshot_version"].take();
        write_row(&rebuilt, new_row.clone()).await;
        let reads = join_all((0..100).map(|index| {
            let client = cluster.create_client(index % 3, "live");
            async move {
                sleep(Duration::from_millis(10 * index as u64)).await;
                read_rows(&client).await
            }
        }));
        let (mut answers, result) =
            futures::join!(reads, live.send_write(create_replacement(field, "rebuilt")));
        assert_eq!(result.unwrap()["rows_affected"], 1);
        answers.dedup();
        assert_eq!(answers, [json!([old_row]), json!([new_row])], "{field}");

        let body = json!({"as_of": old_version}).to_string();
        let restore = Request::post("/v2/namespaces/live/restore").body(Bytes::from(body)).unwrap();
        assert_eq!(live.send_request(restore).await.0, 200);
        assert_eq!(read_rows(&live).await, json!([old_row]));
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_write_applies_exactly_if_it_follows_the_replacement() {
    for field in FIELDS {
        let cluster = start_cluster(3, Duration::ZERO).await;
        let live = &cluster.create_client(0, "live");
        write_row(live, json!({"id": 1000, "a": 1, "b": "b"})).await;
        // The attributes have each other's ids in the source.
        let source = cluster.create_client(0, "source");
        write_row(&source, json!({"id": 2000, "b": "b"})).await;
        write_row(&source, json!({"id": 2000, "a": 1, "b": "b"})).await;
        let writes = join_all((0..40).map(async |id: u64| {
            sleep(Duration::from_millis(30 * id)).await;
            let row = json!({"id": id, "a": id, "b": "b"});
            (write_row(live, row.clone()).await["snapshot_version"].as_u64().unwrap(), row)
        }));
        let replace = async {
            sleep(Duration::from_millis(200)).await;
            live.send_write(create_replacement(field, "source")).await.unwrap()
        };
        let (writes, response) = futures::join!(writes, replace);
        let version = response["snapshot_version"].as_u64().unwrap();
        let rows = read_rows(live).await;
        let rows = rows.as_array().unwrap();
        assert_eq!(rows.last().unwrap()["id"], 2000);
        assert!(rows.iter().all(|row| row["id"] != 1000));
        assert!(writes[0].0 < version && version < writes[39].0);
        for (write_version, row) in writes.iter().filter(|write| write.0 != version) {
            assert_eq!(rows.contains(row), *write_version > version, "{field}: {row}");
        }
    }
}

/// Each namespace in turn is replaced by a branch of the other, which shares its own segments.
#[tokio::test(start_paused = true)]
async fn collection_keeps_the_shared_segments_and_at_last_deletes_them() {
    for retention in [Duration::ZERO, Duration::from_secs(300)] {
        let mut cluster = start_cluster(1, retention).await;
        let names = ["main", "staging"];
        let clients = names.map(|name| cluster.create_client(0, name));
        for id in 0..6 {
            write_row(&clients[id % 2], json!({"id": id})).await;
            for _ in 0..2 {
                let body = create_replacement(FIELDS[0], names[id % 2]);
                clients[1 - id % 2].send_write(body).await.unwrap();
            }
            sleep(Duration::from_secs(60)).await;
        }
        clients[1].delete_namespace().await.unwrap();
        sleep(2 * SWEEP_INTERVAL).await;
        cluster.restart_all_nodes().await;
        assert_eq!(clients[0].list_ids().await, [0, 1, 2, 3, 4, 5]);
        clients[0].delete_namespace().await.unwrap();
        sleep(3 * SWEEP_INTERVAL).await;
        let mut keys = cluster.list_data_keys();
        keys.retain(|key| names.iter().any(|name| key.contains(&format!("/{name}/"))));
        assert!(keys.iter().all(|key| key.ends_with("/head")), "{keys:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_or_repeated_replacement_changes_nothing() {
    for field in FIELDS {
        let cluster = start_cluster(3, Duration::ZERO).await;
        let (live, source) = (cluster.create_client(0, "live"), cluster.create_client(0, "source"));
        write_row(&source, json!({"id": 2})).await;
        let body = create_replacement(field, "source");
        live.send_keyed_write("key", body.clone()).await.unwrap();
        write_row(&live, json!({"id": 3})).await;
        live.send_keyed_retry("key", body.clone()).await.unwrap();
        live.send_write(body.clone()).await.unwrap();
        write_row(&live, json!({"id": 4})).await;
        assert_eq!(live.send_unkeyed_retry(body.clone()).await, Err("unknown_outcome".into()));
        for (body, code) in [
            (create_replacement(field, "absent"), "not_found"),
            (create_replacement(field, "live"), "invalid_request"),
            (json!({field: {"source_namespace": "source", "replace": false}}), "invalid_request"),
        ] {
            assert_eq!(live.send_write(body).await, Err(code.into()));
        }
        let update = Request::patch("/v1/namespaces/live/metadata");
        let update = update.body(Bytes::from(r#"{"read_only": true}"#)).unwrap();
        assert_eq!(live.send_request(update).await.0, 200);
        assert_eq!(live.send_write(body).await, Err("forbidden".into()));
        assert_eq!(live.list_ids().await, [2, 4]);
    }
}
