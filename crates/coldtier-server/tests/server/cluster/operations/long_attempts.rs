//! Attempts that outlast the timeout of a poll.

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use tower::ServiceExt;

use super::*;

impl Fixture {
    /// Starts a purge that ends after 58 s, and returns the path of its poll.
    async fn start_slow_purge(&self, entry_index: usize, is_sdk: bool) -> String {
        let (client, mut random) = (self.create_client(0), StdRng::seed_from_u64(0));
        let create_row =
            |id| json!({"id": id, "text": Alphanumeric.sample_string(&mut random, 2000)});
        let rows = Vec::from_iter((2..500).map(create_row));
        client.send_write(json!({"upsert_rows": rows})).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        client.send_write(json!({"deletes": [2]})).await.unwrap();
        let fault = StorageFault::DelayUploadsUntil(Instant::now() + Duration::from_secs(58));
        self.cluster.set_storage_fault(0..3, Some(fault));
        let path = format!("/v2/namespaces/{}/purge", self.namespace);
        let request = Request::post(&path).header("prefer", "respond-async");
        let request = if is_sdk { add_python_headers(request, 0) } else { request };
        let response = self.send_request(entry_index, request.body(Bytes::new()).unwrap()).await;
        resolve_location(&path, &response.unwrap())
    }

    /// Drops the handler of a poll after `timeout_seconds`, as a node does when its connection closes.
    async fn close_poll(&self, index: usize, path: &str, timeout_seconds: u64) {
        let router =
            axum::Router::new().fallback_service(self.cluster.get_node(index).get_router());
        let poll = router.oneshot(Request::get(path).body(axum::body::Body::empty()).unwrap());
        timeout(Duration::from_secs(timeout_seconds), poll).await.unwrap_err();
    }
}

#[tokio::test(start_paused = true)]
async fn poll_of_an_sdk_is_answered_within_its_timeout() {
    for (entry_index, poll_index) in [(0, 0), (1, 2)] {
        let fixture = Fixture::start().await;
        let path = fixture.start_slow_purge(entry_index, true).await;
        for expected in ["running", "finished"] {
            let response = timeout(Duration::from_secs(50), fixture.send_poll(poll_index, &path));
            let response = response.await.expect("the poll timed out").unwrap();
            let body: Value = serde_json::from_slice(response.body()).unwrap();
            assert_eq!((response.status(), &body["status"]), (StatusCode::OK, &json!(expected)));
            sleep(Duration::from_secs(1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn long_attempt_outlasts_a_closed_poll_until_its_repeat_is_due() {
    for entry_index in [0, 1] {
        for (delay_seconds, expected) in
            [(8, StatusCode::OK), (12, StatusCode::SERVICE_UNAVAILABLE)]
        {
            let fixture = Fixture::start().await;
            let path = fixture.start_slow_purge(entry_index, false).await;
            fixture.close_poll(entry_index, &path, 45).await;
            sleep(Duration::from_millis(delay_seconds * 1000 + 500)).await;
            let response = fixture.send_poll(2, &path).await.unwrap();
            assert_eq!(response.status(), expected, "{entry_index}: {response:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn call_whose_timeout_restarts_each_attempt_fails() {
    let fixture = Fixture::start().await;
    let mut path = fixture.start_slow_purge(0, true).await;
    let repeat_poll = async |path: &str| {
        fixture.close_poll(0, path, 5).await;
        sleep(Duration::from_secs(1)).await;
        fixture.send_poll(2, path).await.unwrap()
    };
    for _ in 0..5 {
        path = resolve_location(&path, &repeat_poll(&path).await);
    }
    let response = repeat_poll(&path).await;
    assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(response.headers()["x-should-retry"], "false");
}

/// A purge waits for a draining member whose port is closed, and that one for its last request.
#[tokio::test(start_paused = true)]
async fn node_closes_its_port_only_after_the_polls_of_purges_that_it_relays() {
    for is_poll_late in [false, true] {
        let fixture = Fixture::start().await;
        let path = fixture.start_operation(1, "POST", "/v2/namespaces/{}/purge", json!({})).await;
        let node = fixture.cluster.get_node(2);
        node.drain().await;
        let close_port = async {
            sleep(Duration::from_millis(10)).await;
            node.close_operations().await;
            sleep(Duration::from_millis(20)).await;
            fixture.cluster.environment.listeners.lock().remove(&format_address(2));
        };
        let send_poll = async {
            sleep(Duration::from_millis(if is_poll_late { 20 } else { 0 })).await;
            timeout(Duration::from_secs(5), fixture.send_poll(2, &path)).await
        };
        let response = tokio::join!(send_poll, close_port).0.expect("the poll hangs").unwrap();
        node.leave().await;
        match is_poll_late {
            true => {
                drop(fixture.poll_result(0, &resolve_location(&path, &response)).await.unwrap())
            }
            false => assert_eq!(response.status(), StatusCode::OK),
        }
    }
}
