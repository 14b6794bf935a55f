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
use coldtier_cluster::{
    CONTROL_PATH, Incarnation, JOIN_EPOCH_COUNT, SECRET_HEADER, SIGNATURE_HEADER,
};
use http::{HeaderMap, HeaderValue};
use parking_lot::Mutex;

use crate::cluster::harness::{TestCluster, format_address};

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

/// Makes `target` accept the requests of the nodes of `source`, as it does those of an older release.
fn copy_proofs(source: &TestCluster, target: &TestCluster) {
    let store = &source.environment.store;
    for key in store.list_keys().iter().filter(|key| key.starts_with("map/proof-")) {
        target.environment.store.put_object(key, store.get_object(key).unwrap());
    }
}

fn decode_sender(request: &Request) -> Option<Incarnation> {
    // A tag precedes the checksum, the names of the headers and the sender.
    let record = &hex::decode(request.headers().get(SIGNATURE_HEADER)?).unwrap()[32..];
    Some(postcard::from_bytes::<(u64, Vec<String>, _)>(record).unwrap().2)
}

/// Returns a cluster whose nodes ignore the signatures of the nodes that start later, as 0.2.0 does.
pub(crate) async fn start_older_release(node_count: usize) -> TestCluster {
    start_release_of_format(2, node_count).await
}

async fn start_release_of_format(format_version: u8, node_count: usize) -> TestCluster {
    let mut cluster = TestCluster::start_configured(node_count, move |config| {
        config.cluster.format_version_max = format_version;
    })
    .await;
    cluster.configure_node = Box::new(|_| ());
    // Each node learns that the others sign, and then sends them no secret.
    cluster.run_for(Duration::from_secs(1)).await;
    let senders =
        Vec::from_iter((0..node_count).map(|index| cluster.get_cluster(index).get_incarnation()));
    for index in 0..node_count {
        let senders = senders.clone();
        add_proxy(&cluster, index, move |mut request: Request, next: Next| {
            if decode_sender(&request).is_some_and(|sender| !senders.contains(&sender)) {
                request.headers_mut().remove(SIGNATURE_HEADER);
            }
            next.run(request)
        });
    }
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
    for (name_index, is_older_release) in [(0, false), (3, false), (0, true), (3, true)] {
        let original = match is_older_release {
            true => start_older_release(3).await,
            false => TestCluster::start(3).await,
        };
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
async fn edits_of_an_older_original_do_not_admit_a_node_on_a_copy() {
    let original = start_older_release(4).await;
    let mut copy = copy_store(&original);
    copy.start_nodes(4..5);
    share_listeners(&copy, &original);
    copy.run_for(Duration::from_secs(1)).await;
    original.get_node(3).drain().await;
    original.get_node(3).leave().await;
    copy.wait_until_converged().await;
    assert_eq!(original.read_map().get_members().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn upgrade_of_an_older_original_does_not_admit_a_node_on_a_copy() {
    start_nodes_on_copy_and_original(2).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the original admitted the node on the copy")]
async fn upgrade_from_format_version_1_does_not_admit_a_node_on_a_copy() {
    start_nodes_on_copy_and_original(1).await;
}

/// Asserts that two nodes which challenge the same older members stay in separate clusters.
async fn start_nodes_on_copy_and_original(format_version: u8) {
    for delay_ms in [0, 500, 1000, 3000] {
        let mut original = start_release_of_format(format_version, 3).await;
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
async fn joins_through_older_members_do_not_expire_each_other() {
    let mut cluster = start_older_release(3).await;
    let mut incarnations = Vec::new();
    for index in 3..9 {
        cluster.start_nodes(index..index + 1);
        incarnations.push(cluster.get_cluster(index).get_incarnation());
        cluster.run_for(Duration::from_millis(400)).await;
    }
    cluster.wait_until_converged().await;
    let map = cluster.read_map();
    assert!(incarnations.iter().all(|&incarnation| map.has_member(incarnation)), "{map:?}");
    assert!(map.get_members().iter().all(|member| member.format_version >= Some(2)), "{map:?}");
}

#[tokio::test(start_paused = true)]
async fn older_member_that_stalls_in_a_challenge_does_not_delay_a_join() {
    for stalled_index in 0..3 {
        let mut cluster = start_older_release(3).await;
        // The member rejects the first probes at once, and answers no request with the secret.
        for index in 0..3 {
            add_proxy(&cluster, index, move |request: Request, next: Next| async move {
                let has_secret = request.headers().contains_key(SECRET_HEADER);
                match (index == stalled_index, has_secret) {
                    (true, true) => std::future::pending().await,
                    (true, false) => {}
                    (false, _) => tokio::time::sleep(Duration::from_millis(5)).await,
                }
                next.run(request).await
            });
        }
        cluster.start_nodes(3..4);
        let elapsed = cluster.wait_until(|| cluster.list_members().contains(&3)).await;
        assert!(elapsed < Duration::from_secs(4), "{stalled_index}: {elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_preloads_and_joins_through_members_of_an_older_release() {
    let mut cluster = start_older_release(3).await;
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
        TestCluster::start_configured(3, |config| config.cluster.format_version_max = 2).await;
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

/// Returns three nodes, of which the first two permit only format version 2, and their secret.
async fn start_and_record_secret() -> (TestCluster, HeaderValue) {
    let mut cluster =
        TestCluster::start_configured(2, |config| config.cluster.format_version_max = 2).await;
    let secret = Arc::new(Mutex::new(None));
    cluster.configure_node = Box::new(|_| ());
    cluster.start_nodes(2..3);
    for index in 0..3 {
        let secret = secret.clone();
        add_proxy(&cluster, index, move |request: Request, next: Next| {
            if let Some(value) = request.headers().get(SECRET_HEADER) {
                *secret.lock() = Some(value.clone());
            }
            next.run(request)
        });
    }
    cluster.wait_until_converged().await;
    let secret = secret.lock().clone().unwrap();
    (cluster, secret)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the original answered a node without a proof")]
async fn older_node_on_a_copy_cannot_query_the_original() {
    let (cluster, secret) = start_and_record_secret().await;
    let client = cluster.create_client(0, &cluster.find_namespace(2));
    client.write_value(1).await.unwrap();
    let is_answered = Arc::new(AtomicBool::new(false));
    let proxy_flag = is_answered.clone();
    // The query of a 0.2.0 node has only the secret, which a copy of the store also holds.
    add_proxy(&cluster, 2, move |mut request: Request, next: Next| {
        let (is_query, is_answered) =
            (request.uri().path().ends_with("/query"), proxy_flag.clone());
        if is_query {
            request.headers_mut().remove(SIGNATURE_HEADER);
            request.headers_mut().insert(SECRET_HEADER, secret.clone());
        }
        async move {
            let response = next.run(request).await;
            is_answered.fetch_or(is_query && response.status().is_success(), Ordering::Relaxed);
            response
        }
    });
    client.read_value().await.unwrap();
    assert!(!is_answered.load(Ordering::Relaxed), "the original answered a node without a proof");
}

#[tokio::test(start_paused = true)]
async fn secret_alone_authenticates_only_a_heartbeat_under_format_version_3() {
    let (mut cluster, secret) = start_and_record_secret().await;
    cluster.kill_node(0);
    cluster.kill_node(1);
    cluster.wait_until(|| cluster.get_cluster(2).get_map().get_format_version() >= 3).await;

    let (heartbeat, refresh) = (&[0][..], &[1, 1][..]);
    for (path, body, expected_status) in [
        (CONTROL_PATH, heartbeat, 200),
        (CONTROL_PATH, refresh, 403),
        ("/internal/namespaces", heartbeat, 403),
    ] {
        let request = Request::post(path).header(SECRET_HEADER, &secret).body(Bytes::from(body));
        let response = cluster.environment.send_request(&format_address(2), request.unwrap()).await;
        assert_eq!(response.unwrap().status(), expected_status, "{path} {body:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn joiner_of_an_older_release_is_admitted_only_if_it_uses_the_store() {
    for is_on_copy in [false, true] {
        let mut original =
            TestCluster::start_configured(3, |config| config.cluster.format_version_max = 2).await;
        let mut copy = copy_store(&original);
        let cluster = if is_on_copy { &mut copy } else { &mut original };
        cluster.configure_node = Box::new(|config| config.cluster.format_version_max = 2);
        cluster.start_nodes(3..4);
        add_proxy(cluster, 3, |mut request: Request, next: Next| {
            if request.headers().contains_key(SECRET_HEADER) {
                request.headers_mut().remove(SIGNATURE_HEADER);
            }
            next.run(request)
        });
        if is_on_copy {
            share_listeners(&copy, &original);
        }
        for _ in 0..200 {
            copy_proofs(&copy, &original);
            original.run_for(Duration::from_millis(50)).await;
        }
        assert_eq!(original.read_map().get_members().len(), if is_on_copy { 3 } else { 4 });
    }
}

#[tokio::test(start_paused = true)]
async fn joiners_of_an_older_release_are_admitted_although_challenges_expire_their_joins() {
    let mut cluster =
        TestCluster::start_configured(3, |config| config.cluster.format_version_max = 2).await;
    let mut has_expired_join = false;
    for index in 3..9 {
        cluster.start_nodes(index..index + 1);
        let first_incarnation = cluster.get_cluster(index).get_incarnation();
        let first_epoch = cluster.read_map().get_epoch();
        add_proxy(&cluster, index, |mut request: Request, next: Next| {
            if request.headers().contains_key(SECRET_HEADER) {
                request.headers_mut().remove(SIGNATURE_HEADER);
            }
            next.run(request)
        });
        let elapsed = cluster.wait_until(|| cluster.list_members().contains(&index)).await;
        assert!(elapsed < Duration::from_secs(4), "{index}: {elapsed:?}");
        has_expired_join |=
            first_epoch < JOIN_EPOCH_COUNT && !cluster.read_map().has_member(first_incarnation);
        cluster.wait_until_converged().await;
    }
    assert!(has_expired_join);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an older member admitted a node on a copy")]
async fn older_node_on_a_copy_cannot_join_through_an_older_member() {
    let (original, _) = start_and_record_secret().await;
    let mut copy = copy_store(&original);
    copy.configure_node = Box::new(|config| config.cluster.format_version_max = 2);
    copy.break_links(3..4, 2..3);
    copy.start_nodes(3..4);
    // Node 2 is current, and sees an older node. The others see signed responses, which makes them
    // skip the challenge, and a proof. A member of 0.2.0 requires neither.
    let current_node = original.get_cluster(2).get_incarnation();
    add_proxy(&copy, 3, move |mut request: Request, next: Next| {
        if decode_sender(&request) == Some(current_node) {
            request.headers_mut().remove(SIGNATURE_HEADER);
        }
        next.run(request)
    });
    share_listeners(&copy, &original);
    for _ in 0..200 {
        copy_proofs(&copy, &original);
        original.run_for(Duration::from_millis(50)).await;
        let member_count = original.read_map().get_members().len();
        assert_eq!(member_count, 3, "an older member admitted a node on a copy");
    }
}
