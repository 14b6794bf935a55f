//! An operation is recognized by its id, so an earlier call with the same body does not affect it.

use super::*;

impl Fixture {
    /// Sends attempt `retry_count` of a call of the Python SDK, and returns the path of its poll.
    async fn start_call(&self, index: usize, value: u64, retry_count: usize) -> String {
        let path = format!("/v2/namespaces/{}", self.namespace);
        let request = add_python_headers(Request::post(&path), retry_count);
        let request = request.header("prefer", "respond-async");
        let request = request.body(build_upsert(value).to_string().into()).unwrap();
        resolve_location(&path, &self.send_request(index, request).await.unwrap())
    }

    /// Like [`Self::start`], and SDK calls have set the values 1 and 2.
    async fn start_with_earlier_calls() -> Self {
        let fixture = Self::start().await;
        for value in [1, 2] {
            fixture.poll_result(2, &fixture.start_call(1, value, 0).await).await.unwrap();
        }
        fixture
    }
}

#[tokio::test(start_paused = true)]
async fn retry_after_a_refusal_applies() {
    for (entry_index, has_unconfirmed_call) in [(0, false), (1, false), (1, true)] {
        let fixture = Fixture::start_with_earlier_calls().await;
        if has_unconfirmed_call {
            fixture.create_client(2).send_unkeyed_retry(build_upsert(3)).await.unwrap();
        }
        fixture.poll_result(2, &fixture.start_call(entry_index, 1, 1).await).await.unwrap();
        assert_eq!(fixture.create_client(2).read_value().await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn late_first_poll_applies() {
    for is_sdk in [true, false] {
        let fixture = Fixture::start_with_earlier_calls().await;
        let path = match is_sdk {
            true => fixture.start_call(1, 1, 0).await,
            false => fixture.start_write(1, build_upsert(0)).await,
        };
        sleep(Duration::from_secs(15)).await;
        fixture.poll_result(2, &path).await.unwrap();
        assert_eq!(fixture.create_client(2).read_value().await, Ok(is_sdk.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_applies() {
    for (entry_index, failed_index) in [(0, 0), (1, 0), (1, 1)] {
        let mut fixture = Fixture::start_with_earlier_calls().await;
        let path = fixture.start_call(entry_index, 1, 0).await;
        fixture.cluster.kill_node(failed_index);
        fixture.poll_result(2, &path).await.unwrap();
        assert_eq!(fixture.create_client(2).read_value().await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_does_not_repeat_an_operation_whose_receipt_was_displaced() {
    let cluster = TestCluster::start_configured(3, |config| config.engine.receipt_count_max = 2);
    let cluster = cluster.await;
    let mut fixture = Fixture { namespace: cluster.find_namespace(0), cluster };
    fixture.create_client(0).write_value(0).await.unwrap();
    let path = fixture.start_call(0, 1, 0).await;
    let fault = StorageFault::DelayHeadResponse(Duration::from_secs(1));
    fixture.cluster.set_storage_fault(0..1, Some(fault));
    timeout(Duration::from_millis(200), fixture.send_poll(0, &path)).await.unwrap_err();
    fixture.cluster.kill_node(0);
    sleep(Duration::from_secs(15)).await;
    assert_eq!(fixture.create_client(2).read_value().await, Ok(1));
    for value in 2..=8 {
        fixture.create_client(2).write_value(value).await.unwrap();
    }
    assert_eq!(fixture.poll_result(2, &path).await, Err("unknown_outcome".into()));
    assert_eq!(fixture.create_client(2).read_value().await, Ok(8));
}

/// Unlike an SDK, another client may send its write again after a poll.
#[tokio::test(start_paused = true)]
async fn counted_repeat_of_a_polled_write_does_not_undo_a_newer_write() {
    let fixture = Fixture::start().await;
    fixture.poll_result(2, &fixture.start_write(1, build_upsert(1)).await).await.unwrap();
    fixture.create_client(2).write_value(2).await.unwrap();
    let path = format!("/v2/namespaces/{}", fixture.namespace);
    let request = Request::post(&path).header("prefer", "respond-async");
    let request = request.header("x-stainless-retry-count", 1);
    let request = request.body(build_upsert(1).to_string().into()).unwrap();
    let path = resolve_location(&path, &fixture.send_request(1, request).await.unwrap());
    assert_eq!(fixture.poll_result(2, &path).await, Err("unknown_outcome".into()));
    assert_eq!(fixture.create_client(2).read_value().await, Ok(2));
}
