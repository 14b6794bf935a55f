//! A node trusts only intact messages of the intended process of its own store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use bytes::Bytes;
use coldtier_cluster::CONTROL_PATH;
use coldtier_storage::keys::MAP_KEY;
use http::{HeaderMap, StatusCode};
use parking_lot::Mutex;

use crate::cluster::harness::{TestCluster, format_address};

/// Releases 0.1 and 0.2 authenticate with the secret in this header.
const SECRET_HEADER: &str = "x-coldtier-peer-secret";

/// Passes all requests to node `index` through `proxy`.
pub(crate) fn add_proxy<F: Future<Output = Response> + Send + 'static>(
    cluster: &TestCluster,
    index: usize,
    proxy: impl Fn(Request, Next) -> F + Clone + Send + Sync + 'static,
) {
    let mut listeners = cluster.environment.listeners.lock();
    let (router, _) = listeners.get_mut(&format_address(index)).unwrap();
    *router = router.clone().layer(from_fn(proxy));
}

/// Returns a cluster without nodes on a copy of the store. Its nodes reach those of `original`.
fn copy_store(original: &TestCluster) -> TestCluster {
    let (copy, store) = (TestCluster::new(1), &original.environment.store);
    for key in store.list_keys() {
        copy.environment.store.put_object(&key, store.get_object(&key).unwrap());
    }
    share_listeners(original, &copy);
    copy
}

fn share_listeners(source: &TestCluster, target: &TestCluster) {
    target.environment.listeners.lock().extend(source.environment.listeners.lock().clone());
}

/// Returns three nodes that permit only `format_version`. Further ones permit the latest.
async fn start_in_format_version(format_version: u8) -> TestCluster {
    let mut cluster = TestCluster::start_configured(3, move |config| {
        config.cluster.format_version_max = format_version;
    })
    .await;
    cluster.configure_node = Box::new(|_| ());
    cluster
}

/// Changes the first 1000 in `body` to 1001, if `is_armed`.
async fn flip_bit(body: Body, is_armed: &AtomicBool) -> Body {
    let mut bytes = to_bytes(body, usize::MAX).await.unwrap().to_vec();
    if let Some(offset) = bytes.windows(4).position(|window| window == b"1000")
        && is_armed.swap(false, Ordering::Relaxed)
    {
        bytes[offset + 3] ^= 1;
    }
    bytes.into()
}

#[tokio::test(start_paused = true)]
async fn node_on_a_copy_of_the_store_forms_a_cluster_of_its_own() {
    for (name_index, version) in [(0, 4), (3, 4), (0, 3), (3, 3)] {
        let original = start_in_format_version(version).await;
        let namespace = original.find_namespace(1);
        let client = original.create_client(2, &namespace);
        client.write_value(1).await.unwrap();
        let (mut copy, map) = (copy_store(&original), original.read_map());
        client.write_value(2).await.unwrap();

        copy.start_named_node(3, &format_address(name_index));
        share_listeners(&copy, &original);
        let copy_client = copy.create_client(3, &namespace);
        for _ in 0..10 {
            assert_eq!(copy_client.read_value().await, Ok(1));
            copy.run_for(Duration::from_millis(300)).await;
        }
        copy.wait_until_converged().await;
        copy_client.write_value(3).await.unwrap();
        assert_eq!(original.read_map(), map);
        assert_eq!(client.read_value().await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_of_the_original_does_not_admit_a_node_on_a_copy() {
    for delay_ms in [0, 500, 1000, 3000] {
        let mut original = start_in_format_version(3).await;
        let mut copy = copy_store(&original);
        copy.start_nodes(4..5);
        share_listeners(&copy, &original);
        copy.run_for(Duration::from_millis(delay_ms)).await;
        original.start_nodes(3..4);
        for _ in 0..300 {
            original.run_for(Duration::from_millis(50)).await;
            let is_admitted = original.read_map().has_member(copy.get_cluster(4).get_incarnation());
            assert!(
                !is_admitted,
                "the original admitted the node on the copy; delay {delay_ms} ms"
            );
        }
        original.wait_until_converged().await;
        copy.wait_until_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_preloads_and_joins_through_members_of_an_older_format_version() {
    let mut cluster = start_in_format_version(3).await;
    let names = Vec::from_iter((0..24).map(|index| format!("repository-{index}")));
    for name in &names {
        cluster.create_client(0, name).write_value(1).await.unwrap();
        cluster.create_client(0, name).read_value().await.unwrap();
    }
    cluster.take_requested_keys();
    cluster.start_nodes(3..4);
    let elapsed = cluster.wait_until(|| cluster.list_members().len() == 4).await;
    assert!(elapsed < Duration::from_secs(2), "{elapsed:?}");
    assert!(cluster.take_requested_keys().iter().any(|key| key.ends_with("/head")));
    cluster.wait_until_converged().await;
    assert_eq!(cluster.create_client(3, &cluster.find_namespace(0)).write_value(2).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn server_that_echoes_headers_acknowledges_no_write() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    client.write_value(1).await.unwrap();
    let map = cluster.read_map();
    let owner = map.find_member(cluster.get_cluster(0).get_incarnation()).unwrap();
    cluster.run_for(Duration::from_secs(1)).await;
    assert!(cluster.get_cluster(1).is_available(owner).await);
    cluster.kill_node(0);
    let echo_headers = async |headers: HeaderMap| (headers, "{}");
    let listener = (Router::new().fallback(echo_headers), Default::default());
    cluster.environment.listeners.lock().insert(format_address(0), listener);
    assert_eq!(client.write_value(2).await, Err("unknown_outcome".into()));
}

#[tokio::test(start_paused = true)]
async fn unsigned_response_acknowledges_no_write_under_an_older_format_version() {
    let cluster =
        TestCluster::start_configured(3, |config| config.cluster.format_version_max = 3).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    add_proxy(&cluster, 0, async |request: Request, next: Next| {
        match request.headers().get("x-request-id") {
            Some(id) => Response::builder().header("x-request-id", id).body("{}".into()).unwrap(),
            None => next.run(request).await,
        }
    });
    assert_eq!(client.write_value(1).await, Err("unknown_outcome".into()));
}

#[tokio::test(start_paused = true)]
async fn peers_do_not_send_the_secret() {
    let cluster = TestCluster::start(2).await;
    add_proxy(&cluster, 0, async |request: Request, next: Next| {
        assert!(!request.headers().contains_key(SECRET_HEADER));
        next.run(request).await
    });
    cluster.create_client(1, &cluster.find_namespace(0)).write_value(1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn damaged_request_or_response_is_sent_again() {
    for is_request_damaged in [true, false] {
        let cluster = TestCluster::start(2).await;
        let is_armed = Arc::new(AtomicBool::new(true));
        let proxy_flag = is_armed.clone();
        add_proxy(&cluster, 0, move |request: Request, next: Next| {
            let is_armed = proxy_flag.clone();
            async move {
                if is_request_damaged {
                    let (parts, body) = request.into_parts();
                    let body = flip_bit(body, &is_armed).await;
                    return next.run(Request::from_parts(parts, body)).await;
                }
                let (parts, body) = next.run(request).await.into_parts();
                Response::from_parts(parts, flip_bit(body, &is_armed).await)
            }
        });
        let client = cluster.create_client(1, &cluster.find_namespace(0));
        client.write_value(1000).await.unwrap();
        assert_eq!(client.read_value().await, Ok(1000));
        assert!(!is_armed.load(Ordering::Relaxed));
    }
}

#[tokio::test(start_paused = true)]
async fn read_with_a_damaged_path_does_not_return_another_namespace() {
    let cluster = TestCluster::start(2).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    client.write_value(1).await.unwrap();
    cluster.create_client(1, "other").write_value(2).await.unwrap();
    add_proxy(&cluster, 0, async |mut request: Request, next: Next| {
        if request.uri().path().ends_with("/query") {
            *request.uri_mut() = "/v2/namespaces/other/query".parse().unwrap();
        }
        next.run(request).await
    });
    assert_eq!(client.read_value().await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn response_to_an_earlier_request_is_not_relayed() {
    let cluster = TestCluster::start(2).await;
    let cache = Arc::new(Mutex::new(None::<http::Response<Bytes>>));
    add_proxy(&cluster, 0, move |request: Request, next: Next| {
        let (cache, is_query) = (cache.clone(), request.uri().path().ends_with("/query"));
        async move {
            let (parts, body) = next.run(request).await.into_parts();
            let body = to_bytes(body, usize::MAX).await.unwrap();
            let mut response = http::Response::from_parts(parts, body);
            if is_query {
                response = cache.lock().get_or_insert(response).clone();
            }
            response.map(Body::from)
        }
    });
    let namespace = cluster.find_namespace(0);
    let client = cluster.create_client(1, &namespace);
    for value in [1, 2] {
        client.write_value(value).await.unwrap();
        let query = r#"{"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": true}"#;
        let request = Request::post(format!("/v2/namespaces/{namespace}/query"))
            .header("x-request-id", "repeated")
            .body(query.into());
        assert_eq!(client.send_request(request.unwrap()).await.1["rows"][0]["value"], value);
    }
}

#[tokio::test(start_paused = true)]
async fn secret_without_a_signature_authenticates_no_request() {
    let cluster = start_in_format_version(3).await;
    // The version, the log's header and the edits precede the epoch and the secret.
    type MapPrefix<'a> = (u8, (u64, u64), Vec<&'a [u8]>, u64, u128);
    let bytes = cluster.environment.store.get_object(MAP_KEY).unwrap();
    let (.., epoch, secret) = postcard::from_bytes::<MapPrefix>(&bytes).unwrap();
    assert_eq!(epoch, cluster.read_map().get_epoch());
    let heartbeat = Bytes::from_static(&[0]);
    for path in [CONTROL_PATH, "/internal/namespaces", "/v2/namespaces/a/query"] {
        let request = Request::post(path)
            .header(SECRET_HEADER, format!("{secret:032x}"))
            .header("x-coldtier-forward", r#"{"tenure_epoch": 1, "is_relayed": false}"#)
            .body(heartbeat.clone());
        let response = cluster.environment.send_request(&format_address(2), request.unwrap()).await;
        assert_eq!(response.unwrap().status(), StatusCode::FORBIDDEN, "{path}");
    }
}
