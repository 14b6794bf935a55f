//! The Go and Java SDKs follow one 202, and redirects. They repeat only their first poll.

use http::request::Builder;

use super::*;

fn add_sdk_headers(request: Builder, language: &str) -> Builder {
    request.header("x-stainless-lang", language).header("x-stainless-package-version", "2.12.0")
}

impl Fixture {
    async fn send_sdk_write(&self, index: usize, language: &str, body: Value) -> Response<Bytes> {
        let request = Request::post(format!("/v2/namespaces/{}", self.namespace));
        let request = add_sdk_headers(request, language).header("prefer", "respond-async");
        self.send_request(index, request.body(body.to_string().into()).unwrap()).await.unwrap()
    }

    async fn start_sdk_write(&self, index: usize, language: &str, body: Value) -> String {
        let response = self.send_sdk_write(index, language, body).await;
        resolve_location(&format!("/v2/namespaces/{}", self.namespace), &response)
    }

    /// Polls through node 2, and returns the last status and body.
    async fn poll_with_redirects(&self, language: &str, first_path: &str) -> (StatusCode, Value) {
        let (mut path, mut retry_count) = (first_path.to_owned(), 0);
        loop {
            let request = add_sdk_headers(Request::get(&path), language);
            let request = request.header("x-stainless-retry-count", retry_count);
            let response = self.send_request(2, request.body(Bytes::new()).unwrap()).await.unwrap();
            let status = response.status();
            if status == StatusCode::TEMPORARY_REDIRECT {
                let location = response.headers()[header::LOCATION].to_str().unwrap();
                path = format!("{}/{}", path.rsplit_once('/').unwrap().0, &location[2..]);
            } else if (status.is_server_error() || status == 429) && retry_count < RETRY_COUNT_MAX {
                (path, retry_count) = (first_path.to_owned(), retry_count + 1);
                sleep(Duration::from_secs(1)).await;
            } else {
                return (status, serde_json::from_slice(response.body()).unwrap());
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn late_write_or_poll_does_not_undo_a_newer_write() {
    for language in ["go", "java"] {
        let fixture = Fixture::start().await;
        let client = fixture.create_client(2);
        client.write_value(2).await.unwrap();
        let response = fixture.send_sdk_write(1, language, build_upsert(1)).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(client.read_value().await, Ok(2));
        client.write_value(3).await.unwrap();
        let path = resolve_location(&format!("/v2/namespaces/{}", fixture.namespace), &response);
        let status = fixture.send_poll(2, &path).await.unwrap().status();
        assert_eq!((status, client.read_value().await), (StatusCode::TEMPORARY_REDIRECT, Ok(3)));
        let (_, body) = fixture.poll_with_redirects(language, &path).await;
        assert_eq!(body["result"]["success"]["rows_upserted"], 1, "{body}");
    }
}

#[tokio::test(start_paused = true)]
async fn failure_of_one_node_after_the_challenge_fails_no_call() {
    for (entry_index, failed_index) in [(0, 0), (1, 0), (1, 1)] {
        for delay_ms in [0, 2, 10, 30, 200] {
            let mut fixture = Fixture::start().await;
            let fault = StorageFault::DelayData(Duration::from_millis(20));
            fixture.cluster.set_storage_fault(0..3, Some(fault));
            let path = fixture.start_sdk_write(entry_index, "java", build_increment()).await;
            let _ = timeout(Duration::from_millis(delay_ms), fixture.send_poll(2, &path)).await;
            fixture.cluster.kill_node(failed_index);
            let (_, body) = fixture.poll_with_redirects("java", &path).await;
            assert_eq!(body["result"]["success"]["rows_patched"], 1, "{body}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn java_sdk_gets_its_last_error_in_an_envelope() {
    let fixture = Fixture::start().await;
    let path = fixture.start_sdk_write(1, "java", build_increment()).await;
    fixture.create_client(2).delete_namespace().await.unwrap();
    let (status, body) = fixture.poll_with_redirects("java", &path).await;
    assert_eq!((status, &body["result"]["error"]["status_code"]), (StatusCode::OK, &json!(404)));
    let foreign_path = path.replace(&fixture.namespace, "other");
    let (_, body) = fixture.poll_with_redirects("java", &foreign_path).await;
    assert_eq!(body["result"]["error"]["detail"]["code"], "unknown_outcome");
}

#[tokio::test(start_paused = true)]
async fn cluster_of_format_version_4_answers_synchronously() {
    let cluster = TestCluster::start_configured(2, |config| config.cluster.format_version_max = 4);
    let fixture = Fixture { cluster: cluster.await, namespace: "a".into() };
    assert_eq!(fixture.send_sdk_write(1, "go", build_upsert(1)).await.status(), StatusCode::OK);
}
