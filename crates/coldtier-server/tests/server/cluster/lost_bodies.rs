//! A partition delivers the headers of a forwarded request, and loses its body and its close.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use bytes::Bytes;
use futures::stream;
use serde_json::json;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::cluster::harness::{Client, TestCluster, format_address};

/// Loses the body of the next request that is forwarded to node 0. The result is notified of its response.
fn lose_next_body(cluster: &TestCluster) -> Arc<Notify> {
    let (is_armed, answered) = (Arc::new(AtomicBool::new(true)), Arc::new(Notify::new()));
    let state = (is_armed, answered.clone());
    let lose_body = move |request: Request, next: Next| {
        let (is_armed, answered) = state.clone();
        async move {
            let is_forwarded = request.headers().contains_key("x-coldtier-forward");
            if !(is_forwarded && is_armed.swap(false, Ordering::Relaxed)) {
                return next.run(request).await;
            }
            let body = Body::from_stream(stream::pending::<io::Result<Bytes>>());
            let response = next.run(request.map(|_| body)).await;
            answered.notify_one();
            response
        }
    };
    let mut listeners = cluster.environment.listeners.lock();
    let (router, _) = listeners.get_mut(&format_address(0)).unwrap();
    *router = router.clone().layer(from_fn(lose_body));
    answered
}

/// Returns the clients of the owner and of two forwarders. The owner has refused an overtaken write
/// of row 1, so the writes of that row wait for every body that may be its retry.
async fn start_cluster_after_refusal() -> (TestCluster, [Client; 3]) {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let clients = [0, 1, 2].map(|index| cluster.create_client(index, &namespace));
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(2);
    let overtake = async {
        sleep(Duration::from_secs(1)).await;
        *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
        clients[0].write_value(2).await
    };
    let results = tokio::join!(clients[1].write_value(1), overtake);
    assert_eq!(results, (Err("overloaded".into()), Ok(())));
    (cluster, clients)
}

#[tokio::test(start_paused = true)]
async fn restore_does_not_wait_for_a_body_that_its_forwarder_has_abandoned() {
    for is_forwarder_killed in [false, true] {
        let (mut cluster, clients) = start_cluster_after_refusal().await;
        cluster.create_client(0, "backup").write_value(7).await.unwrap();
        lose_next_body(&cluster);
        let client = clients[1].clone();
        let abandoned = tokio::spawn(async move { client.write_value(3).await });
        sleep(Duration::from_secs(1)).await;
        abandoned.abort();
        if is_forwarder_killed {
            cluster.kill_node(1);
        }
        let restore = async {
            clients[2].write_value(4).await?;
            clients[2].delete_namespace().await?;
            clients[2].send_write(json!({"copy_from_namespace": "backup"})).await
        };
        timeout(Duration::from_secs(2), restore).await.expect("the writes waited").unwrap();
        assert_eq!(clients[0].read_value().await, Ok(7));
    }
}

/// A draining node waits for its requests, and has 35 s for them.
#[tokio::test(start_paused = true)]
async fn owner_stops_waiting_for_a_lost_body_within_its_shutdown_time() {
    let cluster = TestCluster::start(2).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    for is_write in [true, false] {
        let answered = lose_next_body(&cluster);
        let send_request = async {
            if is_write { client.write_value(1).await } else { client.read_value().await.map(drop) }
        };
        timeout(Duration::from_millis(100), send_request).await.unwrap_err();
        timeout(Duration::from_secs(30), answered.notified()).await.expect("the owner still waits");
    }
}
