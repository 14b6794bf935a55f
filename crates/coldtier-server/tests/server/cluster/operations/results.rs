//! The result of a poll is true after a failover, and after a lost response.

use super::*;

/// Returns the result of `write`, whose owner is killed during its swap.
async fn write_during_failover(write: Value) -> Result<Value, String> {
    let mut fixture = Fixture::start().await;
    let rows = json!([{"id": 2, "value": 0}, {"id": 3, "value": 1}]);
    fixture.create_client(0).send_write(json!({"upsert_rows": rows})).await.unwrap();
    let path = fixture.start_write(1, write).await;
    fixture.lose_poll_response(1, &path).await;
    fixture.cluster.kill_node(0);
    fixture.poll_result(2, &path).await
}

impl Fixture {
    /// Closes a poll of `path` on node `index` while the swap of its write awaits its response.
    async fn lose_poll_response(&self, index: usize, path: &str) {
        let fault = StorageFault::DelayHeadResponse(Duration::from_secs(1));
        self.cluster.set_storage_fault(0..1, Some(fault));
        timeout(Duration::from_millis(200), self.send_poll(index, path)).await.unwrap_err();
        self.cluster.set_storage_fault(0..1, None);
    }
}

fn build_claim(ids: &[u64]) -> Value {
    json!({
        "patch_rows": Value::from_iter(ids.iter().map(|id| json!({"id": id, "value": 5}))),
        "patch_condition": ["value", "Eq", 0],
        "upsert_rows": [{"id": 9}],
        "return_affected_ids": true,
    })
}

#[tokio::test(start_paused = true)]
async fn success_after_a_failover_has_its_affected_ids() {
    for (ids, expected) in [(&[2, 1][..], json!([2, 1])), (&[3], Value::Null)] {
        let result = write_during_failover(build_claim(ids)).await.unwrap();
        assert_eq!((&result["patched_ids"], &result["upserted_ids"]), (&expected, &json!([9])));
    }
}

#[tokio::test(start_paused = true)]
async fn write_whose_affected_ids_are_lost_is_no_success() {
    // The filter deletes row 3, and row 4 is absent.
    let deletion = json!({
        "delete_by_filter": ["value", "Eq", 1],
        "deletes": [4],
        "return_affected_ids": true,
    });
    for write in [build_claim(&[2, 3]), deletion] {
        assert_eq!(write_during_failover(write).await, Err("unknown_outcome".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_repeat_states_that_it_omits_affected_ids() {
    let client = Fixture::start().await.create_client(1);
    let first = client.send_keyed_write("key", build_claim(&[1, 2])).await.unwrap();
    assert_eq!((&first["patched_ids"], first.get("affected_ids_omitted")), (&json!([1]), None));
    let repeat = client.send_keyed_write("key", build_claim(&[1, 2])).await.unwrap();
    assert_eq!((repeat.get("patched_ids"), &repeat["affected_ids_omitted"]), (None, &json!(true)));
}

#[tokio::test(start_paused = true)]
async fn write_that_its_backup_node_has_applied_is_not_reported_as_unavailable() {
    let fixture = Fixture::start().await;
    let isolate_owner = async || {
        fixture.cluster.break_links(1..3, 0..1);
        sleep(Duration::from_millis(700)).await;
        fixture.cluster.repair_links();
    };
    let path = fixture.start_write(0, build_increment()).await;
    let fault = StorageFault::DelayHeadResponse(Duration::from_secs(12));
    fixture.cluster.set_storage_fault(0..1, Some(fault));
    let ((), response) = tokio::join!(isolate_owner(), fixture.send_poll(1, &path));
    let second_path = resolve_location(&path, &response.unwrap());
    // The client loses the response of the backup node, and starts over with its first `Location`.
    timeout(Duration::from_secs(3), fixture.send_poll(1, &second_path)).await.unwrap_err();
    let (mut path, mut response) = (path.clone(), fixture.send_poll(0, &path).await.unwrap());
    while response.status() == StatusCode::ACCEPTED {
        path = resolve_location(&path, &response);
        response = fixture.send_poll(0, &path).await.unwrap();
    }
    fixture.cluster.set_storage_fault(0..1, None);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(fixture.create_client(2).read_value().await, Ok(1));
    let body: Value = serde_json::from_slice(response.body()).unwrap();
    assert_eq!(body["code"], "unknown_outcome", "{body}");
}

#[tokio::test(start_paused = true)]
async fn late_repeat_of_a_poll_gets_the_first_result() {
    for (method, body) in [("POST", json!({"deletes": [1]})), ("DELETE", json!({}))] {
        let mut fixture = Fixture::start().await;
        let path = fixture.start_operation(0, method, "/v2/namespaces/{}", body).await;
        fixture.lose_poll_response(0, &path).await;
        fixture.cluster.kill_node(0);
        sleep(Duration::from_secs(45)).await;
        let result = fixture.poll_result(2, &path).await.expect(method);
        assert_eq!(result["snapshot_version"], 2, "{method}");
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_polls_only_its_first_location_gets_a_result() {
    for (entry_index, has_newer_write) in [(0, false), (1, false), (0, true), (1, true)] {
        let fixture = Fixture::start().await;
        sleep(Duration::from_secs(30)).await;
        let path = fixture.start_write(entry_index, build_upsert(1)).await;
        if has_newer_write {
            fixture.create_client(2).write_value(2).await.unwrap();
        }
        let mut statuses = Vec::new();
        for _ in 0..3 {
            sleep(Duration::from_secs(15)).await;
            statuses.push(fixture.send_poll(2, &path).await.unwrap().status().as_u16());
        }
        // An earlier attempt has timed out, so the refusal is an unknown outcome.
        let (status, value) = if has_newer_write { (503, 2) } else { (200, 1) };
        assert_eq!(statuses, [202, 202, status]);
        assert_eq!(fixture.create_client(2).read_value().await, Ok(value));
    }
}

#[tokio::test(start_paused = true)]
async fn late_repeat_of_a_poll_to_a_busy_namespace_gets_the_first_result() {
    let mut fixture = Fixture::start().await;
    let (client, deletion) = (fixture.create_client(0), json!({"deletes": [1]}));
    for index in 0..256 {
        client.send_keyed_write(&index.to_string(), build_upsert(0)).await.unwrap();
    }
    let path = fixture.start_write(0, deletion).await;
    fixture.lose_poll_response(0, &path).await;
    fixture.cluster.kill_node(0);
    sleep(Duration::from_secs(45)).await;
    let result = fixture.poll_result(2, &path).await.unwrap();
    assert_eq!(result["rows_deleted"], 1, "the result is that of a second attempt");
}

#[tokio::test(start_paused = true)]
async fn backup_node_that_has_missed_the_result_of_a_busy_namespace_gets_it_from_the_owner() {
    let fixture = Fixture::start().await;
    let (client, deletion) = (fixture.create_client(0), json!({"deletes": [1]}));
    for index in 0..256 {
        client.send_keyed_write(&index.to_string(), build_upsert(0)).await.unwrap();
    }
    let break_links = async |sources, targets| {
        fixture.cluster.break_links(sources, targets);
        sleep(Duration::from_millis(700)).await;
        fixture.cluster.repair_links();
    };
    let path = fixture.start_write(0, deletion).await;
    tokio::join!(break_links(0..1, 1..3), fixture.send_poll(0, &path));
    sleep(Duration::from_secs(15)).await;
    let ((), result) = tokio::join!(break_links(1..3, 0..1), fixture.poll_result(1, &path));
    assert_eq!(result.unwrap()["rows_deleted"], 1, "the result is that of a second attempt");
}

/// Returns the first status of the polls of `path` that is no 202.
async fn poll_first_location(fixture: &Fixture, path: &str) -> Option<Response<Bytes>> {
    for _ in 0..6 {
        sleep(Duration::from_secs(15)).await;
        let response = fixture.send_poll(2, path).await.unwrap();
        if response.status() != StatusCode::ACCEPTED {
            return Some(response);
        }
    }
    None
}

#[tokio::test(start_paused = true)]
async fn client_that_polls_only_its_first_location_finishes_a_deletion() {
    let fixture = Fixture::start().await;
    let path = fixture.start_operation(1, "DELETE", "/v2/namespaces/{}", json!({})).await;
    let mut statuses = Vec::new();
    for _ in 0..6 {
        sleep(Duration::from_secs(15)).await;
        statuses.push(fixture.send_poll(2, &path).await.unwrap().status());
    }
    assert!(statuses.contains(&StatusCode::OK), "the deletion never finishes");
}

#[tokio::test(start_paused = true)]
async fn client_that_polls_only_its_first_location_undoes_no_newer_write() {
    for (method, path, body) in [
        ("DELETE", "/v2/namespaces/{}", json!({})),
        ("POST", "/v1/namespaces/{}/schema", json!({"value": {"drop": true}})),
        ("PATCH", "/v1/namespaces/{}/metadata", json!({"read_only": true})),
        ("POST", "/v2/namespaces/{}/restore", json!({"as_of": 1})),
    ] {
        for has_newer_write in [false, true] {
            let fixture = Fixture::start().await;
            let client = fixture.create_client(2);
            client.delete_namespace().await.unwrap();
            client.write_value(1).await.unwrap();
            sleep(Duration::from_secs(30)).await;
            let poll_path = fixture.start_operation(1, method, path, body.clone()).await;
            if has_newer_write {
                client.write_value(2).await.unwrap();
            }
            let response = poll_first_location(&fixture, &poll_path).await.expect(path);
            assert_eq!(response.status(), if has_newer_write { 503 } else { 200 }, "{path}");
            assert_eq!(client.read_value().await == Ok(2), has_newer_write, "{path}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_polls_only_the_first_location_of_a_purge_gets_an_error() {
    let fixture = Fixture::start().await;
    let path = fixture.start_operation(1, "POST", "/v2/namespaces/{}/purge", json!({})).await;
    fixture.create_client(2).delete_namespace().await.unwrap();
    let response = poll_first_location(&fixture, &path).await.unwrap();
    assert_eq!(response.headers()["x-should-retry"], "false");
    assert!(String::from_utf8_lossy(response.body()).contains("Location"), "{response:?}");
}

/// A known issue: such a poll cannot prove that it was sent after the newer restore point.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the purge has failed")]
async fn client_that_polls_only_its_first_location_finishes_a_late_purge() {
    let fixture = Fixture::start().await;
    let path = fixture.start_operation(1, "POST", "/v2/namespaces/{}/purge", json!({})).await;
    fixture.create_client(2).delete_namespace().await.unwrap();
    let response = poll_first_location(&fixture, &path).await.unwrap();
    assert_eq!(response.status(), StatusCode::OK, "the purge has failed");
}

#[tokio::test(start_paused = true)]
async fn repeated_poll_of_a_schema_update_states_its_version() {
    for entry_index in [0, 1] {
        let fixture = Fixture::start().await;
        let (path, body) = ("/v1/namespaces/{}/schema", json!({"added": "int"}));
        let path = fixture.start_operation(entry_index, "POST", path, body).await;
        for index in [2, 0, 1, 2] {
            let response = fixture.send_poll(index, &path).await.unwrap();
            assert_eq!(response.headers()["x-snapshot-version"], "2");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backup_node_states_the_version_of_a_schema_update() {
    let mut fixture = Fixture::start().await;
    let (path, body) = ("/v1/namespaces/{}/schema", json!({"added": "int"}));
    let path = fixture.start_operation(0, "POST", path, body).await;
    fixture.poll_result(0, &path).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    fixture.cluster.kill_node(0);
    assert_eq!(fixture.send_poll(2, &path).await.unwrap().headers()["x-snapshot-version"], "2");
}
