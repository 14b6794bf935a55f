//! A call that an SDK retries without an `Idempotency-Key` takes effect at most once.

use std::time::Duration;

use coldtier_index::format::FormatVersion;
use http::{Request, StatusCode};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::cluster::harness::{Client, TestCluster};

const NAMESPACE: &str = "retried";
const RECEIPT_COUNT_MAX: usize = 4;

async fn start_cluster(version: FormatVersion) -> TestCluster {
    TestCluster::start_configured(2, move |config| {
        config.cluster.format_version_max = version.get_number();
        config.engine.receipt_count_max = RECEIPT_COUNT_MAX;
    })
    .await
}

fn build_upsert(value: u64) -> Value {
    json!({"upsert_rows": [{"id": 1, "value": value}]})
}

async fn send_attempt(client: &Client, route: &str, body: &Value, retry_count: u32) -> StatusCode {
    let (method, path) = route.split_once(' ').unwrap();
    let request = Request::builder().method(method).uri(path);
    let request = request.header("x-stainless-retry-count", retry_count);
    client.send_request(request.body(body.to_string().into()).unwrap()).await.0
}

async fn read_rows(client: &Client) -> Value {
    let query = json!({"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": true});
    client.send_query(query).await.unwrap_or_default()["rows"].take()
}

#[tokio::test(start_paused = true)]
async fn retry_does_not_undo_a_newer_write() {
    let write_route = "POST /v2/namespaces/retried";
    let calls = [
        (write_route, build_upsert(1)),
        (write_route, json!({"patch_rows": [{"id": 1, "value": 1}]})),
        (write_route, json!({"deletes": [1]})),
        (write_route, json!({"delete_by_filter": ["id", "Gte", 0]})),
        ("DELETE /v2/namespaces/retried", json!({})),
    ];
    for version in [FormatVersion::V3, FormatVersion::V4] {
        for (route, body) in &calls {
            let mut cluster = start_cluster(version).await;
            let client = cluster.create_client(0, NAMESPACE);
            client.write_value(0).await.unwrap();
            assert_eq!(send_attempt(&client, route, body, 0).await, 200);
            sleep(Duration::from_secs(5 * 60)).await;
            client.write_value(2).await.unwrap();
            cluster.restart_all_nodes().await;
            assert_eq!(send_attempt(&client, route, body, 4).await, 503, "{version} {body}");
            assert_eq!(client.read_value().await, Ok(2), "{version} {body}");
            // An equal request without a retry count is a new call.
            assert_eq!(send_attempt(&client, route, body, 0).await, 200);
            assert_ne!(read_rows(&client).await, json!([{"id": 1, "value": 2}]));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn retry_does_not_recreate_a_deleted_namespace() {
    let cluster = start_cluster(FormatVersion::LATEST).await;
    cluster.create_client(0, "source").write_value(1).await.unwrap();
    let client = cluster.create_client(0, NAMESPACE);
    for body in [
        build_upsert(1),
        json!({"copy_from_namespace": "source"}),
        json!({"branch_from_namespace": "source"}),
    ] {
        client.send_write(body.clone()).await.unwrap();
        client.delete_namespace().await.unwrap();
        assert_eq!(client.send_unkeyed_retry(body).await, Err("unknown_outcome".into()));
        let listing = Request::get("/v1/namespaces").body(Default::default()).unwrap();
        assert_eq!(client.send_request(listing).await.1["namespaces"], json!([{"id": "source"}]));
    }
}

#[tokio::test(start_paused = true)]
async fn retry_does_not_undo_a_newer_setting() {
    let cluster = start_cluster(FormatVersion::LATEST).await;
    let client = cluster.create_client(0, NAMESPACE);
    client.write_value(0).await.unwrap();
    let schemas = [false, true].map(|filterable| json!({"value": {"filterable": filterable}}));
    let flags = [true, false].map(|read_only| json!({"read_only": read_only}));
    for (route, [older, newer]) in [
        ("POST /v1/namespaces/retried/schema", schemas),
        ("PATCH /v1/namespaces/retried/metadata", flags),
    ] {
        assert_eq!(send_attempt(&client, route, &older, 0).await, 200);
        assert_eq!(send_attempt(&client, route, &older, 1).await, 200);
        assert_eq!(send_attempt(&client, route, &newer, 0).await, 200);
        assert_eq!(send_attempt(&client, route, &older, 2).await, 503, "{route}");
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_an_applied_conditional_write_changes_nothing_and_reports_no_count() {
    let claim = json!({"filters": ["path", "Eq", "old"], "patch": {"path": "new"}});
    let writes = [
        json!({"delete_by_filter": ["path", "Eq", "new"], "patch_by_filter": claim}),
        json!({"patch_by_filter": claim, "patch_rows": [{"id": 2, "value": 1}]}),
        json!({
            "patch_rows": [{"id": 1, "path": "new"}],
            "patch_condition": ["path", "Eq", "old"],
            "patch_by_filter": {"filters": ["id", "Eq", 2], "patch": {"value": 1}},
        }),
        json!({
            "deletes": [1],
            "delete_condition": ["path", "Eq", "old"],
            "delete_by_filter": ["path", "Eq", "saved"],
            "upsert_rows": [{"id": 3, "path": "saved"}],
        }),
    ];
    let cluster = start_cluster(FormatVersion::LATEST).await;
    let client = cluster.create_client(0, NAMESPACE);
    for write in writes {
        let rows = json!([{"id": 1, "path": "old"}, {"id": 2, "value": 0}]);
        client.send_write(json!({"upsert_rows": rows})).await.unwrap();
        client.send_write(write.clone()).await.unwrap();
        let expected = read_rows(&client).await;
        let retry = client.send_unkeyed_retry(write.clone()).await;
        assert_eq!(retry, Err("unknown_outcome".into()), "{write}");
        assert_eq!(read_rows(&client).await, expected, "{write}");
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_an_applied_file_save_succeeds_until_the_file_changes() {
    let mut cluster = start_cluster(FormatVersion::LATEST).await;
    let client = cluster.create_client(0, NAMESPACE);
    let create_row = |id| json!({"id": id, "path": "a", "vector": [0.3, id], "tags": ["x"]});
    let save = json!({
        "delete_by_filter": ["path", "Eq", "a"],
        "upsert_rows": [create_row(2), create_row(1)],
        "distance_metric": "cosine_distance",
    });
    client.send_write(save.clone()).await.unwrap();
    cluster.restart_all_nodes().await;
    assert_eq!(client.send_unkeyed_retry(save.clone()).await.unwrap()["rows_upserted"], 2);
    client.send_write(json!({"upsert_rows": [create_row(3)]})).await.unwrap();
    assert_eq!(client.send_unkeyed_retry(save).await, Err("unknown_outcome".into()));
    assert_eq!(client.list_ids().await, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn retry_is_classified_after_its_receipt_was_displaced() {
    for version in [FormatVersion::V3, FormatVersion::V4] {
        let mut cluster = start_cluster(version).await;
        let client = cluster.create_client(0, NAMESPACE);
        for value in 0..3 * RECEIPT_COUNT_MAX as u64 {
            client.write_value(value).await.unwrap();
        }
        let retry_write = async |value| client.send_unkeyed_retry(build_upsert(value)).await;
        assert_eq!(retry_write(0).await, Err("unknown_outcome".into()));
        retry_write(100).await.unwrap();

        cluster.restart_all_nodes().await;
        assert_eq!(retry_write(0).await, Err("unknown_outcome".into()));
        retry_write(101).await.unwrap();
        sleep(Duration::from_secs(120)).await;
        retry_write(102).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn retry_after_a_long_timeout_does_not_repeat_a_write_whose_receipt_was_displaced() {
    let mut cluster = start_cluster(FormatVersion::LATEST).await;
    let last_value = 3 * RECEIPT_COUNT_MAX as u64;
    for value in 0..=last_value {
        cluster.create_client(0, NAMESPACE).write_value(value).await.unwrap();
    }
    cluster.restart_all_nodes().await;
    sleep(Duration::from_secs(500)).await;
    for client in [0, 1].map(|index| cluster.create_client(index, NAMESPACE)) {
        assert_eq!(client.send_unkeyed_retry(build_upsert(0)).await, Err("unknown_outcome".into()));
        assert_eq!(client.read_value().await, Ok(last_value));
    }
}

#[tokio::test(start_paused = true)]
async fn late_first_attempt_does_not_undo_a_newer_write() {
    let mut cluster = start_cluster(FormatVersion::LATEST).await;
    let (client, route) = (cluster.create_client(0, NAMESPACE), "POST /v2/namespaces/retried");
    assert_eq!(send_attempt(&client, route, &build_upsert(1), 1).await, 200);
    client.write_value(2).await.unwrap();
    cluster.restart_all_nodes().await;
    assert_eq!(send_attempt(&client, route, &build_upsert(1), 0).await, 503);
    assert_eq!(client.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_refused_conditional_write_returns_its_true_result() {
    let cluster = start_cluster(FormatVersion::LATEST).await;
    let client = cluster.create_client(0, NAMESPACE);
    client.write_value(1).await.unwrap();
    let write = json!({"deletes": [1], "delete_condition": ["value", "Eq", 0]});
    assert_eq!(client.send_unkeyed_retry(write).await.unwrap()["rows_affected"], 0);
}

#[tokio::test(start_paused = true)]
async fn retry_with_a_new_key_applies_although_its_body_is_known() {
    let cluster = start_cluster(FormatVersion::LATEST).await;
    let client = cluster.create_client(0, NAMESPACE);
    client.write_value(1).await.unwrap();
    client.write_value(2).await.unwrap();
    let request = Request::post("/v2/namespaces/retried").header("Idempotency-Key", "key");
    let request = request.header("x-stainless-retry-count", 1);
    client.send_request(request.body(build_upsert(1).to_string().into()).unwrap()).await;
    assert_eq!(client.read_value().await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn retry_of_an_applied_write_is_not_refused_for_a_newer_state() {
    let deletion = ("POST /v2/namespaces/retried", json!({"delete_by_filter": ["value", "Eq", 1]}));
    let set_flag = |flag| ("PATCH /v1/namespaces/retried/metadata", json!({"read_only": flag}));
    let drop_value = ("POST /v1/namespaces/retried/schema", json!({"value": {"drop": true}}));
    for ((route, body), (newer_route, newer_body), refusal_status) in [
        (deletion.clone(), set_flag(true), 403),
        (deletion, drop_value, 400),
        (set_flag(false), ("DELETE /v2/namespaces/retried", json!({})), 404),
    ] {
        let cluster = start_cluster(FormatVersion::LATEST).await;
        let client = cluster.create_client(0, NAMESPACE);
        client.write_value(1).await.unwrap();
        assert_eq!(send_attempt(&client, route, &body, 0).await, 200);
        assert_eq!(send_attempt(&client, newer_route, &newer_body, 0).await, 200);
        assert_eq!(send_attempt(&client, route, &body, 1).await, 503, "{newer_body}");
        assert_eq!(send_attempt(&client, route, &body, 0).await, refusal_status);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_an_unapplied_write_gets_its_refusal() {
    let cluster = start_cluster(FormatVersion::LATEST).await;
    let client = cluster.create_client(0, NAMESPACE);
    client.write_value(1).await.unwrap();
    let body = json!({"delete_by_filter": ["misspelled", "Eq", 1]});
    assert_eq!(send_attempt(&client, "POST /v2/namespaces/retried", &body, 1).await, 400);
}

#[tokio::test(start_paused = true)]
async fn retry_is_recognized_after_a_move_from_or_to_a_node_with_a_wrong_clock() {
    // The wall clock of node 3 is ahead of the others, and then behind them.
    for is_ahead in [true, false] {
        let mut cluster = TestCluster::new(0);
        let (ahead, behind) = if is_ahead { (3..4, 0..3) } else { (0..3, 3..4) };
        cluster.start_clocks(ahead);
        sleep(Duration::from_secs(660)).await;
        cluster.start_clocks(behind);
        cluster.start_nodes(0..if is_ahead { 3 } else { 4 });
        cluster.wait_until_converged().await;
        let clients = Vec::from_iter((0..20).map(|i| cluster.create_client(0, &format!("n{i}"))));
        for client in &clients {
            client.send_write(build_upsert(1)).await.unwrap();
            client.write_value(2).await.unwrap();
        }
        if is_ahead {
            cluster.start_nodes(3..4);
            cluster.wait_until_converged().await;
        } else {
            cluster.get_node(3).drain().await;
        }
        for client in &clients {
            let retry = client.send_unkeyed_retry(build_upsert(1)).await;
            assert_eq!(retry, Err("unknown_outcome".into()), "is_ahead: {is_ahead}");
            assert_eq!(client.read_value().await, Ok(2));
        }
    }
}
