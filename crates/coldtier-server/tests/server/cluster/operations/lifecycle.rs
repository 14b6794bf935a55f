//! The start of an asynchronous copy and a purge are ordered and confirmed like other writes.

use super::*;

const SDK_HEADERS: [(&str, &str); 3] = [
    ("prefer", "respond-async"),
    ("x-stainless-lang", "python"),
    ("x-stainless-package-version", "3.5.1"),
];

impl Fixture {
    /// Like [`Self::start`], but the namespace is empty, and `source` has value 7.
    async fn start_with_source() -> Self {
        let fixture = Self::start().await;
        fixture.cluster.create_client(0, "source").write_value(7).await.unwrap();
        fixture.create_client(0).send_write(json!({"deletes": [1]})).await.unwrap();
        fixture
    }

    fn format_copy_path(&self) -> String {
        format!("/v2/namespaces/{}/async", self.namespace)
    }

    async fn send_copy(&self, index: usize, headers: &[(&str, &str)]) -> Response<Bytes> {
        let request = Request::post(self.format_copy_path());
        let request = headers.iter().fold(request, |request, &(k, v)| request.header(k, v));
        let body = json!({"copy_from_namespace": "source"}).to_string();
        self.send_request(index, request.body(body.into()).unwrap()).await.unwrap()
    }

    /// Returns the result of the copy whose start has returned `started`.
    async fn wait_for_copy(&self, started: &Value) -> Value {
        let token = started["token"].as_str().unwrap_or_else(|| panic!("{started}"));
        let path = format!("/v1/namespaces/{}/operations/{token}", self.namespace);
        loop {
            let mut state = parse_body(&self.send_poll(2, &path).await.unwrap());
            if state["status"] != "running" {
                return state["result"].take();
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn run_copy(&self, headers: &[(&str, &str)]) -> Value {
        self.wait_for_copy(&parse_body(&self.send_copy(1, headers).await)).await
    }
}

fn parse_body(response: &Response<Bytes>) -> Value {
    serde_json::from_slice(response.body()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn copy_of_an_sdk_starts_only_after_its_poll() {
    for entry_index in [0, 1] {
        let fixture = Fixture::start_with_source().await;
        let response = fixture.send_copy(entry_index, &SDK_HEADERS).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(fixture.create_client(2).list_ids().await, [0; 0]);
        let path = resolve_location(&fixture.format_copy_path(), &response);
        let started = fixture.poll_result(2, &path).await.unwrap();
        assert_eq!(fixture.wait_for_copy(&started).await["success"]["rows_affected"], 1);
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_only_prefers_an_asynchronous_answer_gets_the_token_of_its_copy() {
    let fixture = Fixture::start_with_source().await;
    let result = fixture.run_copy(&[("prefer", "respond-async")]).await;
    assert_eq!(result["success"]["rows_affected"], 1);
}

#[tokio::test(start_paused = true)]
async fn abandoned_deletion_does_not_erase_a_newer_copy() {
    let fixture = Fixture::start_with_source().await;
    // The deletion waits for this unpolled write.
    fixture.start_write(1, json!({"deletes": [1]})).await;
    let path = fixture.start_operation(1, "DELETE", "/v2/namespaces/{}", json!({})).await;
    let copy = async {
        sleep(Duration::from_millis(500)).await;
        fixture.run_copy(&[]).await
    };
    let (_, result) = tokio::join!(fixture.send_poll(1, &path), copy);
    assert_eq!(result["success"]["rows_affected"], 1);
    assert_eq!(fixture.create_client(2).read_value().await, Ok(7));
}

#[tokio::test(start_paused = true)]
async fn abandoned_copy_does_not_undo_a_deletion_that_waits_for_the_same_swap() {
    let fixture = Fixture::start_with_source().await;
    let fault = StorageFault::DelayData(Duration::from_millis(300));
    fixture.cluster.set_storage_fault(0..1, Some(fault));
    let client = fixture.create_client(0);
    let copy = async {
        sleep(Duration::from_millis(50)).await;
        fixture.send_copy(0, &[]).await
    };
    let deletion = async {
        sleep(Duration::from_millis(100)).await;
        client.send_write(json!({"deletes": [1]})).await.unwrap()
    };
    tokio::join!(client.send_write(json!({"deletes": [2]})), copy, deletion).0.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(client.list_ids().await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn keyed_copy_applies_once() {
    let (mut fixture, headers) = (Fixture::start_with_source().await, [("idempotency-key", "1")]);
    let get_version = |mut result: Value| result["success"]["snapshot_version"].take().as_u64();
    let (first, concurrent) = tokio::join!(fixture.run_copy(&headers), fixture.run_copy(&headers));
    let version = get_version(first).unwrap();
    assert_eq!(get_version(concurrent), Some(version));
    assert_eq!(get_version(fixture.run_copy(&headers).await), Some(version));
    fixture.create_client(2).delete_namespace().await.unwrap();
    sleep(Duration::from_secs(300)).await;
    fixture.cluster.restart_all_nodes().await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(get_version(fixture.run_copy(&headers).await), Some(version));
    assert_eq!(fixture.create_client(2).read_value().await, Err("not_found".into()));
}

#[tokio::test(start_paused = true)]
async fn abandoned_purge_keeps_the_restore_point_of_a_newer_deletion() {
    for entry_index in [0, 1] {
        let fixture = Fixture::start().await;
        let (client, path) = (fixture.create_client(2), "/v2/namespaces/{}/purge");
        let poll_path = fixture.start_operation(entry_index, "POST", path, json!({})).await;
        timeout(Duration::from_secs(1), client.delete_namespace()).await.unwrap().unwrap();
        fixture.send_poll(2, &poll_path).await;
        assert_eq!(fixture.count_restore_points().await, 1);
        fixture.poll_result(2, &poll_path).await.unwrap();
        assert_eq!(fixture.count_restore_points().await, 0);
    }
}

impl Fixture {
    /// Deletes the namespace, runs `send_purge`, and asserts that the deletion can be undone.
    async fn assert_deletion_outlasts_purge(&self, send_purge: impl Future) {
        self.create_client(2).delete_namespace().await.unwrap();
        send_purge.await;
        let path = format!("/v2/namespaces/{}/restore_points", self.namespace);
        let body = parse_body(&self.send_poll(2, &path).await.unwrap());
        assert!(body["restore_points"][0].is_object(), "the restore point is lost: {body}");
    }
}

#[tokio::test(start_paused = true)]
async fn late_repeats_of_a_poll_do_not_confirm_a_purge() {
    let fixture = Fixture::start().await;
    let path = fixture.start_operation(1, "POST", "/v2/namespaces/{}/purge", json!({})).await;
    let send_polls = async {
        for _ in 0..5 {
            fixture.send_poll(2, &path).await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    fixture.assert_deletion_outlasts_purge(send_polls).await;
}

#[tokio::test(start_paused = true)]
async fn late_repeats_of_a_poll_do_not_confirm_the_write_of_an_sdk() {
    let fixture = Fixture::start().await;
    sleep(Duration::from_secs(30)).await;
    let path = format!("/v2/namespaces/{}", fixture.namespace);
    let request = Request::post(&path).header("x-stainless-retry-count", 0);
    let request = SDK_HEADERS.iter().fold(request, |request, &(k, v)| request.header(k, v));
    let request = request.body(build_upsert(1).to_string().into()).unwrap();
    let path = resolve_location(&path, &fixture.send_request(1, request).await.unwrap());
    sleep(Duration::from_secs(15)).await;
    for _ in 0..5 {
        assert_eq!(fixture.send_poll(2, &path).await.unwrap().status(), StatusCode::ACCEPTED);
    }
}

impl Fixture {
    async fn send_keyed_request(&self, method: &str, suffix: &str, key: &str) {
        let path = format!("/v2/namespaces/{}{suffix}", self.namespace);
        let request = Request::builder().method(method).uri(path).header("idempotency-key", key);
        let response = self.send_request(1, request.body(Bytes::new()).unwrap()).await.unwrap();
        assert_eq!(response.status(), StatusCode::OK, "{response:?}");
    }

    async fn count_restore_points(&self) -> usize {
        let path = format!("/v2/namespaces/{}/restore_points", self.namespace);
        let body = parse_body(&self.send_poll(2, &path).await.unwrap());
        body["restore_points"].as_array().map_or(0, Vec::len)
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_purge_applies_once() {
    let fixture = Fixture::start().await;
    let send_purge = || fixture.send_keyed_request("POST", "/purge", "1");
    send_purge().await;
    fixture.assert_deletion_outlasts_purge(send_purge()).await;
}

#[tokio::test(start_paused = true)]
async fn key_of_a_purge_outlasts_a_restart_and_differs_from_that_of_a_write() {
    let mut fixture = Fixture::start().await;
    fixture.send_keyed_request("DELETE", "", "1").await;
    fixture.send_keyed_request("POST", "/purge", "1").await;
    assert_eq!(fixture.count_restore_points().await, 0);
    fixture.create_client(2).write_value(1).await.unwrap();
    fixture.cluster.restart_all_nodes().await;
    sleep(Duration::from_secs(300)).await;
    fixture.assert_deletion_outlasts_purge(fixture.send_keyed_request("POST", "/purge", "1")).await;
    fixture.send_keyed_request("POST", "/purge", "2").await;
    assert_eq!(fixture.count_restore_points().await, 0);
}

#[tokio::test(start_paused = true)]
async fn result_of_a_copy_outlasts_the_deletion_of_its_destination() {
    let fixture = Fixture::start_with_source().await;
    let started = parse_body(&fixture.send_copy(1, &[]).await);
    assert!(fixture.wait_for_copy(&started).await["success"].is_object());
    fixture.create_client(2).delete_namespace().await.unwrap();
    for minute_count in [0, 50] {
        sleep(Duration::from_mins(minute_count)).await;
        let client = fixture.create_client(2);
        client.write_value(1).await.unwrap();
        client.delete_namespace().await.unwrap();
        let result = fixture.wait_for_copy(&started).await;
        assert!(result["success"].is_object(), "the success has become an error: {result}");
    }
}
