//! TLS, tenant isolation and logs of real nodes. Each request goes to both nodes, so that one of
//! them forwards it.

use std::fs;
use std::process::Command;

use coldtier_bench::LocalCluster;
use coldtier_cluster::{CONTROL_PATH, RoutingMap, SIGNATURE_HEADER, sign_request};
use coldtier_simstore::{Fault, FaultKind};
use coldtier_storage::keys::{MAP_KEY, parse_object_key};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::secure_cluster::{ADMIN_KEY, NODE_COUNT, STORAGE_KEY, SecureCluster, TENANT_KEY};
use crate::support::{
    EXECUTABLE, create_config, create_http_client, format_object_url, list_objects, parse_field,
    reserve_core, wait_until,
};

const OWN_QUERY_ROUTE: &str = "POST /v2/namespaces/acme-code/query";
const FORWARD_HEADER: (&str, &str) =
    ("x-coldtier-forward", r#"{"tenure_epoch":1,"is_relayed":false}"#);

fn build_scan() -> Value {
    json!({"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": true})
}

async fn start_with_tenants() -> SecureCluster {
    let cluster = SecureCluster::start().await;
    cluster.write_row("acme-code", "own text").await;
    cluster.write_row("other-code", "confidential text").await;
    cluster
}

async fn read_peer_secret(cluster: &SecureCluster) -> String {
    let response = create_http_client().get(format_object_url(&cluster.store, MAP_KEY)).send();
    let map = response.await.unwrap().bytes().await.unwrap();
    type Prefix = (u64, u64, Vec<Vec<u8>>);
    let (_prefix, _epoch, secret): (Prefix, u64, u128) = postcard::from_bytes(&map[1..]).unwrap();
    format!("{secret:032x}")
}

/// Returns the signature with which a member forwards [`build_scan`] to node `node_index`.
async fn sign_forwarded_scan(cluster: &SecureCluster, node_index: usize, route: &str) -> String {
    let response = create_http_client().get(format_object_url(&cluster.store, MAP_KEY)).send();
    let map = RoutingMap::decode(&response.await.unwrap().bytes().await.unwrap()).unwrap();
    let mut members = map.get_members().iter();
    let member = members.find(|member| cluster.urls[node_index].ends_with(&member.address));
    let incarnation = member.unwrap().incarnation;
    let request = cluster.build_request(node_index, route).build().unwrap();
    let (mut parts, _) =
        axum::http::Request::<reqwest::Body>::try_from(request).unwrap().into_parts();
    let body = build_scan().to_string();
    sign_request(&map, (incarnation, 0), incarnation, None, &mut parts, body.as_bytes()).await;
    parts.headers[SIGNATURE_HEADER].to_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_and_commands_use_tls_and_verify_the_certificate() {
    let _reservation = reserve_core().await;
    let cluster = start_with_tenants().await;
    let mut forward_count = 0;
    for node_index in 0..NODE_COUNT {
        let (status, body) =
            cluster.send_as(node_index, TENANT_KEY, OWN_QUERY_ROUTE, build_scan()).await;
        assert!(status == 200 && body.contains("own text"), "{body}");
    }
    for node_index in 0..NODE_COUNT {
        let (_, metrics) = cluster.send_as(node_index, ADMIN_KEY, "GET /metrics", json!({})).await;
        forward_count +=
            metrics.matches(r#"_count{route="query",source="peer",status="200"}"#).count();
        assert_eq!(parse_field(&metrics, "coldtier_members "), NODE_COUNT as u64);
        for line in metrics.lines().filter(|line| line.contains("-code") || line.contains("tenant"))
        {
            let prefixes = ["coldtier_namespace_requests_per_second", "coldtier_api_key_"];
            assert!(prefixes.iter().any(|prefix| line.starts_with(prefix)), "{line}");
        }
        assert!(!metrics.contains(TENANT_KEY), "{metrics}");
    }
    assert_eq!(forward_count, 1);

    let url = &cluster.urls[0];
    let plain_url = format!("{}/healthz", url.replace("https:", "http:"));
    assert!(create_http_client().get(plain_url).send().await.is_err());
    let inspect_with = |ca_file| {
        let mut command = Command::new(EXECUTABLE);
        command.env_clear().args(["inspect", "acme-code", "--url", url, "--api-key", ADMIN_KEY]);
        command.arg("--tls-ca-file").arg(cluster.get_path(ca_file)).output().unwrap()
    };
    let output = inspect_with("certificate.pem");
    assert!(output.status.success(), "{output:?}");
    let unrelated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(cluster.get_path("unrelated.pem"), unrelated.cert.pem()).unwrap();
    let output = inspect_with("unrelated.pem");
    assert!(String::from_utf8_lossy(&output.stderr).contains("certificate"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn running_nodes_reload_a_valid_certificate_and_authority() {
    let _reservation = reserve_core().await;
    let mut cluster = SecureCluster::start().await;
    let unrelated_key = rcgen::KeyPair::generate().unwrap();
    fs::write(cluster.get_path("key.pem"), unrelated_key.serialize_pem()).unwrap();
    let is_refused = async || cluster.read_log(0).contains("KeyMismatch");
    wait_until("the node refuses the key", is_refused).await;
    assert!(!cluster.read_log(0).contains("reloaded the TLS certificates"));

    cluster.replace_certificate().await;
    // The new node knows only the new certificate, and joining needs a connection in each direction.
    cluster.start_node(NODE_COUNT).await;
    cluster.wait_until_balanced().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_reveals_another_tenant() {
    let _reservation = reserve_core().await;
    let cluster = start_with_tenants().await;
    let (_, document) = cluster.send_as(0, "", "GET /openapi.json", json!({})).await;
    let document: Value = serde_json::from_str(&document).unwrap();
    let mut requests = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        let methods = operations.as_object().unwrap().keys();
        // These routes name their namespaces elsewhere than in the path.
        let (path, body) = match path.as_str() {
            "/v1/usage" => ("/v1/usage?prefix={namespace}", json!({})),
            "/v1/tokens" => ("/v1/tokens", json!({"namespaces": ["{namespace}"]})),
            "/v2/query" => {
                let body =
                    json!({"namespaces": ["{namespace}"], "rank_by": ["id", "asc"], "limit": 1});
                ("/v2/query", body)
            }
            path => (path, json!({})),
        };
        requests.extend(methods.map(|m| (format!("{} {path}", m.to_uppercase()), body.clone())));
    }
    for field in ["copy_from_namespace", "branch_from_namespace"] {
        requests.push(("POST /v2/namespaces/acme-copy".into(), json!({field: "{namespace}"})));
    }
    for (node_index, (route, body)) in
        (0..NODE_COUNT).flat_map(|i| requests.iter().map(move |r| (i, r)))
    {
        let send_for = async |name| {
            let body =
                serde_json::from_str(&body.to_string().replace("{namespace}", name)).unwrap();
            cluster.send_as(node_index, TENANT_KEY, &route.replace("{namespace}", name), body).await
        };
        let ((status, existing), (_, absent)) =
            (send_for("other-code").await, send_for("other-none").await);
        assert_eq!(existing, absent.replace("other-none", "other-code"), "{route}");
        let is_permitted =
            ["/healthz", "/readyz", "/readyz/reads", "/openapi.json", "/v1/namespaces"];
        // Like a listing, the usage covers only the key's namespaces.
        let is_permitted =
            is_permitted.iter().any(|path| route.ends_with(path)) || route.contains("/v1/usage?");
        assert_eq!(status, if is_permitted { 200 } else { 403 }, "{route}: {existing}");
        assert!(!is_permitted || !existing.contains("other-"), "{route}: {existing}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn internal_routes_need_the_peer_secret_and_forwarded_requests_still_need_a_key() {
    let _reservation = reserve_core().await;
    let cluster = start_with_tenants().await;
    let secret = read_peer_secret(&cluster).await;
    for node_index in 0..NODE_COUNT {
        let get_status = async |route: &str, key, headers: &[(&str, &str)]| {
            let request =
                cluster.build_request(node_index, route).bearer_auth(key).json(&build_scan());
            let request = headers.iter().fold(request, |r, &(name, value)| r.header(name, value));
            request.send().await.unwrap().status().as_u16()
        };
        let signature_header = SIGNATURE_HEADER;
        let wrong_signature = (signature_header.as_str(), "1");
        for route in [&format!("POST {CONTROL_PATH}"), "POST /internal/namespaces"] {
            assert_eq!(get_status(route, ADMIN_KEY, &[]).await, 403, "{route}");
            assert_eq!(get_status(route, ADMIN_KEY, &[wrong_signature]).await, 403, "{route}");
        }
        for headers in
            [&[FORWARD_HEADER][..], &[wrong_signature], &[FORWARD_HEADER, wrong_signature]]
        {
            assert_eq!(get_status(OWN_QUERY_ROUTE, ADMIN_KEY, headers).await, 403, "{headers:?}");
        }
        let unsigned_headers = [FORWARD_HEADER, ("x-coldtier-peer-secret", &secret)];
        assert_eq!(get_status(OWN_QUERY_ROUTE, TENANT_KEY, &unsigned_headers).await, 403);
        let get_signed_status = async |route, key| {
            let signature = sign_forwarded_scan(&cluster, node_index, route).await;
            get_status(route, key, &[FORWARD_HEADER, (SIGNATURE_HEADER.as_str(), &signature)]).await
        };
        assert_eq!(get_signed_status(OWN_QUERY_ROUTE, TENANT_KEY).await, 200);
        assert_eq!(get_signed_status(OWN_QUERY_ROUTE, "unknown").await, 401);
        for route in ["POST /v2/namespaces/other-code/query", "DELETE /v2/namespaces/other-code"] {
            assert_eq!(get_signed_status(route, TENANT_KEY).await, 403, "{route}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn logs_report_slow_queries_and_hold_no_secret() {
    let _reservation = reserve_core().await;
    let cluster = start_with_tenants().await;
    let delay = Fault::new(FaultKind::Delay { delay_ms: 700 });
    let fault = Fault { key_contains: Some("/acme-code/".into()), ..delay };
    cluster.store.create_store_client().unwrap().set_faults(&[fault]).await.unwrap();
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "filters": ["text", "Eq", "secret-of-the-query"]});
    for node_index in 0..NODE_COUNT {
        cluster.send_as(node_index, ADMIN_KEY, "POST /admin/drop-caches", json!({})).await;
        cluster.send_as(node_index, "secret-of-nobody", OWN_QUERY_ROUTE, build_scan()).await;
        let invalid_query = json!({"top_k": "secret-of-the-query"});
        cluster.send_as(node_index, TENANT_KEY, OWN_QUERY_ROUTE, invalid_query).await;
    }
    let request = cluster.build_request(0, OWN_QUERY_ROUTE).header("x-request-id", "slow-1");
    request.bearer_auth(TENANT_KEY).json(&query).send().await.unwrap().error_for_status().unwrap();

    // A thread of its own writes the log, so an entry can follow the response.
    let read_logs = || String::from_iter((0..NODE_COUNT).map(|index| cluster.read_log(index)));
    wait_until("the slow query is logged", async || read_logs().contains("slow_query")).await;
    let logs = read_logs();
    let entry = logs.lines().find(|line| line.contains("slow_query")).unwrap();
    for field in [
        "slow-1",
        "namespace=acme-code",
        "key_name=\"tenant\"",
        "kind=\"order\" is_filtered=true",
        "storage_round_trips=1",
    ] {
        assert!(entry.contains(field), "{field} is not in {entry}");
    }
    assert!(logs.contains("DEBUG"));
    let private_key = fs::read_to_string(cluster.get_path("key.pem")).unwrap();
    let peer_secret = read_peer_secret(&cluster).await;
    let keys =
        [ADMIN_KEY, TENANT_KEY, STORAGE_KEY, &peer_secret, private_key.lines().nth(2).unwrap()];
    for secret in keys.into_iter().chain(["secret-of-", "confidential text"]) {
        assert_eq!(logs.lines().find(|line| line.contains(secret)), None);
    }
}

/// HTTP clients remove dot segments, so this writes the request itself.
async fn post_verbatim(url: &str, path: &str, body: Value) -> String {
    let (address, body) = (url.trim_start_matches("http://"), body.to_string());
    let headers = format!("host: {address}\r\nconnection: close\r\ncontent-length: {}", body.len());
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let request = format!("POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn client_that_sends_its_whole_body_first_receives_the_refusal() {
    let _reservation = reserve_core().await;
    let cluster = LocalCluster::start(create_config(1, &[])).await.unwrap();
    let (url, body) = (&cluster.get_node_urls()[0], json!("x".repeat(32 << 20)));
    let response = post_verbatim(url, "/v2/namespaces/code/query", body).await;
    assert!(response.starts_with("HTTP/1.1 413"), "{response}");
}

#[tokio::test(flavor = "multi_thread")]
async fn dot_names_stay_inside_their_prefix_and_the_cache_directory() {
    let _reservation = reserve_core().await;
    let cluster = LocalCluster::start(create_config(NODE_COUNT, &[])).await.unwrap();
    let urls = cluster.get_node_urls();
    let names = [".", "..", "..."];
    for name in names {
        // Incompressible enough to need a segment object.
        let create_row = |id: u64| json!({"id": id, "name": name, "text": format!("{:x}", id.wrapping_mul(0x9e37_79b9_7f4a_7c15))});
        let write = json!({"upsert_rows": Vec::from_iter((0..40_000).map(create_row))});
        let path = format!("/v2/namespaces/{name}");
        let is_written =
            async || post_verbatim(&urls[0], &path, write.clone()).await.contains("200 OK");
        wait_until("the rows are written", is_written).await;
    }
    for (url, name) in urls.iter().flat_map(|url| names.map(|name| (url, name))) {
        create_http_client().post(format!("{url}/admin/drop-caches")).send().await.unwrap();
        let response =
            post_verbatim(url, &format!("/v2/namespaces/{name}/query"), build_scan()).await;
        assert_eq!(response.matches(&format!("\"name\":\"{name}\"")).count(), 10, "{response}");
    }
    for name in ["..%2Fa", "%2E%2E", "a!b"] {
        let response = post_verbatim(&urls[0], &format!("/v2/namespaces/{name}"), json!({})).await;
        assert!(response.starts_with("HTTP/1.1 400"), "{response}");
    }

    let keys = list_objects(&cluster, "coldtier").await;
    let objects: Vec<_> = keys.iter().filter_map(|(key, _)| parse_object_key(key)).collect();
    for name in names {
        assert!(objects.contains(&(name, "head")), "{keys:?}");
        assert!(
            objects.iter().any(|&(owner, object)| owner == name && object != "head"),
            "{keys:?}"
        );
    }
    for entry in fs::read_dir(cluster.get_data_directory()).unwrap() {
        let path = entry.unwrap().path();
        let stem = path.file_stem().unwrap().to_str().unwrap();
        assert!(["node-0", "node-1", "store"].contains(&stem), "{path:?}");
    }
}
