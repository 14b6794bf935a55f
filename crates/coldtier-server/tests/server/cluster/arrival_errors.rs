//! The order of writes with slow or asymmetric links between nodes.

use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use tokio::time::sleep;

use crate::cluster::harness::{TestCluster, format_address};

fn intercept_requests<F: Future<Output = Response> + Send + 'static>(
    cluster: &TestCluster,
    node_index: usize,
    handler: impl Fn(Request, Next) -> F + Clone + Send + Sync + 'static,
) {
    let mut listeners = cluster.environment.listeners.lock();
    let (router, _) = listeners.get_mut(&format_address(node_index)).unwrap();
    *router = router.clone().layer(from_fn(handler));
}

/// Delays the requests of peers to node 0, and its responses.
fn delay_owner_link(cluster: &TestCluster, request_delay_ms: u64, response_delay_ms: u64) {
    intercept_requests(cluster, 0, move |request, next| async move {
        let is_forwarded = request.headers().contains_key("x-coldtier-forward");
        if !is_forwarded && !request.uri().path().starts_with("/internal/") {
            return next.run(request).await;
        }
        sleep(Duration::from_millis(request_delay_ms)).await;
        let response = next.run(request).await;
        sleep(Duration::from_millis(response_delay_ms)).await;
        response
    });
}

/// Fails the messages with which an owner asks node 1 to probe a client.
fn fail_client_probes(cluster: &TestCluster) {
    intercept_requests(cluster, 1, |mut request, next| {
        if request.uri().path() == "/internal/namespaces" {
            *request.body_mut() = Body::empty();
        }
        next.run(request)
    });
}

/// Sends a write to node 1, and `interval_ms` later a newer one to its owner, node 0.
async fn assert_newer_write_survives(
    cluster: &TestCluster,
    interval_ms: u64,
    add_fault: impl FnOnce(),
) {
    let namespace = cluster.find_namespace(0);
    let [owner, entry] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    sleep(Duration::from_secs(5)).await;
    entry.write_value(0).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    add_fault();
    let newer = async {
        sleep(Duration::from_millis(interval_ms)).await;
        *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
        owner.write_value(2).await.unwrap();
    };
    let _ = tokio::join!(entry.write_value(1), newer);
    assert_eq!(owner.read_value().await.unwrap(), 2, "the older write was applied last");
}

#[tokio::test(start_paused = true)]
async fn clock_step_within_the_delay_of_a_link_does_not_reorder_an_abandoned_write() {
    for (delay_ms, step_ms, interval_ms) in [(300, 280, 150), (100, 80, 40), (20, 15, 5)] {
        let cluster = TestCluster::start_with_large_first_node(3).await;
        delay_owner_link(&cluster, delay_ms, delay_ms);
        sleep(Duration::from_secs(5)).await;
        cluster.set_wall_clock_offset(1, Duration::from_millis(step_ms));
        assert_newer_write_survives(&cluster, interval_ms, || fail_client_probes(&cluster)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn asymmetric_link_does_not_add_to_the_tolerance_on_an_open_connection() {
    let mut cluster = TestCluster::start(1).await;
    delay_owner_link(&cluster, 400, 0);
    cluster.start_nodes(1..3);
    cluster.wait_until_converged().await;
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(1);
    assert_newer_write_survives(&cluster, 500, || {}).await;
}
