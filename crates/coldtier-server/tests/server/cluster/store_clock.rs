//! An `Idempotency-Key` identifies one request for 10 minutes, also while the store's clock is wrong.

use std::time::Duration;

use http::{Request, StatusCode};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::harness::TestCluster;

/// One node at a time, with a right wall clock.
struct Fixture {
    cluster: TestCluster,
    node_index: usize,
}

impl Fixture {
    async fn start(store_offset_seconds: i64) -> Self {
        let mut cluster = TestCluster::new(0);
        cluster.start_clocks(0..3);
        cluster.environment.store_clock_origin.get_or_init(Instant::now);
        sleep(Duration::from_hours(1)).await;
        let mut fixture = Self { cluster, node_index: 0 };
        fixture.set_store_offset(store_offset_seconds);
        fixture.start_node().await;
        fixture
    }

    async fn start_node(&mut self) {
        self.cluster.start_nodes(self.node_index..self.node_index + 1);
        self.cluster.wait_until_converged().await;
    }

    async fn replace_node(&mut self, downtime_seconds: u64) {
        self.cluster.get_node(self.node_index).drain().await;
        self.cluster.kill_node(self.node_index);
        sleep_seconds(downtime_seconds).await;
        self.node_index += 1;
        self.start_node().await;
    }

    fn set_store_offset(&self, offset_seconds: i64) {
        *self.cluster.environment.store_clock_offset_ms.lock() = offset_seconds * 1000;
    }

    /// Sends a keyed upsert to `namespace` and deletes its row. Returns whether the upsert applied.
    async fn is_key_applied(&self, namespace: &str) -> bool {
        let client = self.cluster.create_client(self.node_index, namespace);
        client.send_keyed_write("key", json!({"upsert_rows": [{"id": 1}]})).await.unwrap();
        let is_applied = !client.list_ids().await.is_empty();
        client.send_write(json!({"deletes": [1]})).await.unwrap();
        is_applied
    }
}

async fn sleep_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

#[tokio::test(start_paused = true)]
async fn brief_step_of_the_store_prolongs_no_key_after_a_restart() {
    for (step_seconds, is_corrected) in [(-300, true), (-840, true), (-300, false), (840, true)] {
        let mut fixture = Fixture::start(0).await;
        assert!(fixture.is_key_applied("a").await);
        fixture.replace_node(660).await;
        fixture.set_store_offset(step_seconds);
        sleep_seconds(3).await;
        assert!(fixture.is_key_applied("other").await);
        fixture.set_store_offset(if is_corrected { 0 } else { step_seconds });
        sleep_seconds(3).await;
        assert!(fixture.is_key_applied("a").await, "{step_seconds} s, {is_corrected}");
    }
}

#[tokio::test(start_paused = true)]
async fn lead_of_the_store_prolongs_no_key_of_one_owner() {
    for (lead_seconds, delay_seconds) in [(120, 620), (540, 660), (840, 660), (840, 1000)] {
        let fixture = Fixture::start(lead_seconds).await;
        assert!(fixture.is_key_applied("a").await);
        fixture.set_store_offset(0);
        sleep_seconds(590).await;
        assert!(!fixture.is_key_applied("a").await, "{lead_seconds} s");
        sleep_seconds(delay_seconds - 590).await;
        assert!(fixture.is_key_applied("a").await, "{lead_seconds} s");
        assert!(!fixture.is_key_applied("a").await, "{lead_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn stopped_clock_of_the_store_prolongs_no_key() {
    let fixture = Fixture::start(0).await;
    assert!(fixture.is_key_applied("a").await);
    for elapsed_seconds in 1..=620 {
        sleep_seconds(1).await;
        fixture.set_store_offset(-elapsed_seconds);
        if elapsed_seconds % 145 == 0 {
            assert!(!fixture.is_key_applied("a").await, "{elapsed_seconds} s");
        }
    }
    assert!(fixture.is_key_applied("a").await);
}

#[tokio::test(start_paused = true)]
async fn date_in_the_future_prolongs_no_key_after_a_restart() {
    for (downtime_seconds, expected) in [(10, false), (570, false), (660, true)] {
        let mut fixture = Fixture::start(840).await;
        assert!(fixture.is_key_applied("a").await);
        fixture.set_store_offset(0);
        fixture.replace_node(downtime_seconds).await;
        assert_eq!(fixture.is_key_applied("a").await, expected, "{downtime_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn step_of_the_store_ends_no_key_early() {
    for step_seconds in [-840, -300, -20, 20, 300, 840] {
        // The node's clock is right, or leads.
        for node_offset in [Duration::ZERO, Duration::from_secs(1500)] {
            let fixture = Fixture::start(0).await;
            fixture.cluster.set_wall_clock_offset(0, node_offset);
            for (namespace, offset_seconds) in [("a", 0), ("b", step_seconds), ("c", 0)] {
                fixture.set_store_offset(offset_seconds);
                sleep_seconds(3).await;
                assert!(fixture.is_key_applied(namespace).await);
            }
            for delay_seconds in [0, 290, 290] {
                sleep_seconds(delay_seconds).await;
                for namespace in ["a", "b", "c"] {
                    let is_applied = fixture.is_key_applied(namespace).await;
                    assert!(!is_applied, "{namespace}, {step_seconds} s, {node_offset:?}");
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn key_with_the_same_body_on_another_route_is_refused() {
    let fixture = Fixture::start(0).await;
    let client = fixture.cluster.create_client(0, "a");
    client.write_value(1).await.unwrap();
    let send_request = |method: &str, path: &str| {
        let request = Request::builder().method(method).uri(path).header("Idempotency-Key", "key");
        client.send_request(request.body("{}".into()).unwrap())
    };
    for _ in 0..2 {
        let (status, body) = send_request("POST", "/v1/namespaces/a/schema").await;
        assert_eq!(status, StatusCode::OK, "{body}");
    }
    let (status, body) = send_request("DELETE", "/v2/namespaces/a").await;
    assert_eq!(status, StatusCode::BAD_REQUEST, "{body}");
    assert_eq!(client.read_value().await, Ok(1));
}
