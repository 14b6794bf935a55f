//! Attempts that outlast the timeout of a poll.

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;

use super::*;

impl Fixture {
    /// Starts a purge that ends after 100 s, and returns the path of its poll.
    async fn start_slow_purge(&self, entry_index: usize, is_sdk: bool) -> String {
        let (client, mut random) = (self.create_client(0), StdRng::seed_from_u64(0));
        let create_row =
            |id| json!({"id": id, "text": Alphanumeric.sample_string(&mut random, 2000)});
        let rows = Vec::from_iter((2..500).map(create_row));
        client.send_write(json!({"upsert_rows": rows})).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        client.send_write(json!({"deletes": [2]})).await.unwrap();
        let fault = StorageFault::DelayUploadsUntil(Instant::now() + Duration::from_secs(100));
        self.cluster.set_storage_fault(0..3, Some(fault));
        let path = format!("/v2/namespaces/{}/purge", self.namespace);
        let request = Request::post(&path).header("prefer", "respond-async");
        let request = if is_sdk { add_python_headers(request, 0) } else { request };
        let response = self.send_request(entry_index, request.body(Bytes::new()).unwrap()).await;
        resolve_location(&path, &response.unwrap())
    }
}

#[tokio::test(start_paused = true)]
async fn poll_of_an_sdk_is_answered_within_its_timeout() {
    for (entry_index, poll_index) in [(0, 0), (1, 2)] {
        let fixture = Fixture::start().await;
        let path = fixture.start_slow_purge(entry_index, true).await;
        for expected in ["running", "running", "finished"] {
            let response = timeout(Duration::from_secs(60), fixture.send_poll(poll_index, &path));
            let response = response.await.expect("the poll timed out").unwrap();
            let body: Value = serde_json::from_slice(response.body()).unwrap();
            assert_eq!((response.status(), &body["status"]), (StatusCode::OK, &json!(expected)));
            sleep(Duration::from_secs(1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_closed_poll_continues_a_long_attempt() {
    for (entry_index, poll_index) in [(0, 0), (1, 2)] {
        let fixture = Fixture::start().await;
        let path = fixture.start_slow_purge(entry_index, false).await;
        timeout(Duration::from_secs(60), fixture.send_poll(poll_index, &path)).await.unwrap_err();
        sleep(Duration::from_secs(8)).await;
        let response = fixture.send_poll(poll_index, &path).await.unwrap();
        assert_eq!(response.status(), StatusCode::OK, "{response:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_attempt_ends_without_a_repeat_of_its_closed_poll() {
    let fixture = Fixture::start().await;
    let path = fixture.start_slow_purge(0, false).await;
    timeout(Duration::from_secs(60), fixture.send_poll(0, &path)).await.unwrap_err();
    sleep(Duration::from_secs(13)).await;
    assert_eq!(fixture.poll_result(0, &path).await, Err("unknown_outcome".into()));
}

#[tokio::test(start_paused = true)]
async fn call_whose_timeout_restarts_each_attempt_fails() {
    let fixture = Fixture::start().await;
    let mut path = fixture.start_slow_purge(1, true).await;
    for _ in 0..5 {
        timeout(Duration::from_secs(5), fixture.send_poll(2, &path)).await.unwrap_err();
        sleep(Duration::from_secs(1)).await;
        path = resolve_location(&path, &fixture.send_poll(2, &path).await.unwrap());
    }
    timeout(Duration::from_secs(5), fixture.send_poll(2, &path)).await.unwrap_err();
    sleep(Duration::from_secs(1)).await;
    let response = fixture.send_poll(2, &path).await.unwrap();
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
