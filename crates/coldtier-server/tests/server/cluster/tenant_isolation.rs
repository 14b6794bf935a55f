//! What an API key learns from its writes, which encryption keys it may name, and the known limits of
//! encryption.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_cluster::sign_request;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::api::ApiKeyArgs;
use coldtier_storage::keys::{is_encrypted_object, parse_page_seed};
use http::{Request, StatusCode};
use rand::prelude::*;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;
use tokio::time::sleep;
use twox_hash::XxHash3_64;

use crate::cluster::harness::TestCluster;

const KEY_LIFETIME: Duration = Duration::from_secs(60);
const ARN_PREFIX: &str = "arn:aws:kms:us-east-1:111122223333:key/";
const METADATA_ROUTE: &str = "PATCH /v1/namespaces/acme-1/metadata";
const QUERY_ROUTE: &str = "POST /v2/namespaces/acme-1/query";

/// Has every key, unless all are revoked.
#[derive(Debug, Default)]
struct RevocableKeys(AtomicBool);

#[async_trait]
impl KeyService for RevocableKeys {
    async fn wrap_key(&self, _: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError> {
        Ok(data_key.0.into())
    }

    async fn unwrap_key(&self, _: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError> {
        match self.0.load(Ordering::Relaxed) {
            true => Err(KeyError::Refused("it is disabled".into())),
            false => Ok(DataKey(ciphertext.try_into().unwrap())),
        }
    }
}

struct Fixture {
    cluster: TestCluster,
    key_service: Arc<RevocableKeys>,
    _key_file: NamedTempFile,
}

fn format_encryption(key_name: &str) -> Value {
    json!({"mode": "customer-managed", "key_name": key_name})
}

impl Fixture {
    /// The encrypted namespace `acme-1` has a segment object. Each API key is its own name.
    async fn start() -> Self {
        let keys = [
            ("root", "", json!(["read", "write"]), Value::Null),
            ("acme", "acme-", json!(["read", "write"]), Value::Null),
            ("acme-writer", "acme-", json!(["write"]), Value::Null),
            ("indexer", "acme-web-", json!(["write"]), Value::Null),
            ("other", "other-", json!(["write"]), Value::Null),
            ("listed", "listed-", json!(["write"]), json!([format!("{ARN_PREFIX}listed*")])),
        ];
        let keys = keys.map(|(name, prefix, permissions, encryption_keys)| {
            let mut key = json!({"name": name, "sha256": hex::encode(Sha256::digest(name)),
                "namespace_prefixes": [prefix], "permissions": permissions});
            if !encryption_keys.is_null() {
                key["encryption_keys"] = encryption_keys;
            }
            key
        });
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, json!({"keys": keys}).to_string()).unwrap();
        let args = ApiKeyArgs { api_keys_file: Some(file.path().to_owned()) };
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let api_keys = args.load_keys(Ipv4Addr::LOCALHOST.into(), &runtime).unwrap();
        let key_service = Arc::<RevocableKeys>::default();
        let service = key_service.clone();
        let cluster = TestCluster::start_configured(1, move |config| {
            config.api_keys = api_keys.clone();
            config.engine.key_service = Some(service.clone());
            config.engine.key_lifetime = KEY_LIFETIME;
            config.engine.tail_bytes = 8 << 10;
        });
        let fixture = Self { cluster: cluster.await, key_service, _key_file: file };
        let random = &mut StdRng::seed_from_u64(0);
        let blob =
            String::from_iter((0..8000).map(|_| format!("{:032x}", random.random::<u128>())));
        let write = json!({"upsert_rows": [{"id": 1, "blob": blob}], "schema": {"blob": "bytes"},
            "encryption": format_encryption("file:acme")});
        let response = fixture.send_request("acme", "POST /v2/namespaces/acme-1", write).await;
        assert_eq!(response.0, StatusCode::OK, "{response:?}");
        fixture
    }

    async fn send_request(&self, key: &str, route: &str, body: Value) -> (StatusCode, Value) {
        let (method, path) = route.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(path);
        let request = request.header("authorization", format!("Bearer {key}"));
        let client = self.cluster.create_client(0, "");
        client.send_request(request.body(body.to_string().into()).unwrap()).await
    }

    async fn read_rows(&self) -> (StatusCode, Value) {
        let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": true});
        self.send_request("acme", QUERY_ROUTE, query).await
    }

    async fn set_revoked(&self, is_revoked: bool) {
        self.key_service.0.store(is_revoked, Ordering::Relaxed);
        sleep(2 * KEY_LIFETIME).await;
    }
}

#[tokio::test(start_paused = true)]
async fn key_without_read_permission_gets_only_what_it_has_written() {
    let fixture = Fixture::start().await;
    let schema_route = "POST /v1/namespaces/acme-1/schema";
    for (route, body, expected, hidden_field) in [
        (METADATA_ROUTE, json!({}), &["snapshot_version"][..], "schema"),
        (METADATA_ROUTE, json!({"read_only": false}), &["snapshot_version"], "approx_row_count"),
        (schema_route, json!({"size": "int"}), &["size"], "blob"),
        (schema_route, json!({}), &[], "blob"),
    ] {
        let (status, response) = fixture.send_request("acme-writer", route, body.clone()).await;
        assert_eq!(status, StatusCode::OK, "{body}: {response}");
        assert_eq!(Vec::from_iter(response.as_object().unwrap().keys()), expected, "{body}");
        assert!(fixture.send_request("acme", route, body).await.1.get(hidden_field).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn tenant_cannot_name_the_encryption_key_of_another() {
    let fixture = Fixture::start().await;
    let [listed_arn, shared_arn] = ["listed-1", "shared"].map(|id| format!("{ARN_PREFIX}{id}"));
    for (key, prefix, key_name, expected) in [
        ("acme", "acme", "file:acme-2027", 200),
        ("acme", "acme", "file:other", 403),
        ("acme", "acme", "file:other-2027", 403),
        ("acme", "acme", "file:otherwise", 200),
        ("acme", "acme", &listed_arn, 403),
        ("acme", "acme", &shared_arn, 200),
        ("indexer", "acme-web", "file:acme", 200),
        ("indexer", "acme-web", "file:other", 403),
        ("listed", "listed", &listed_arn, 200),
        ("listed", "listed", &shared_arn, 403),
        ("root", "acme", "file:other", 200),
        ("root", "acme", &listed_arn, 200),
    ] {
        let write = |key_name| json!({"upsert_rows": [{"id": 1}], "encryption": format_encryption(key_name)});
        let route = format!("POST /v2/namespaces/{prefix}-new");
        let (status, response) = fixture.send_request(key, &route, write(key_name)).await;
        assert_eq!(status, expected, "{key} creates with {key_name}: {response}");

        let deletion = format!("DELETE /v2/namespaces/{prefix}-new");
        fixture.send_request("root", &deletion, json!({})).await;
        fixture.send_request("root", &route, write("file:first")).await;
        let route = format!("PATCH /v1/namespaces/{prefix}-new/metadata");
        let rotation = json!({"encryption": format_encryption(key_name)});
        let (status, response) = fixture.send_request(key, &route, rotation).await;
        assert_eq!(status, expected, "{key} rotates to {key_name}: {response}");
        fixture.send_request("root", &deletion, json!({})).await;
    }
}

#[tokio::test(start_paused = true)]
async fn read_only_is_acknowledged_while_the_key_is_revoked() {
    let fixture = Fixture::start().await;
    fixture.set_revoked(true).await;
    let (status, response) =
        fixture.send_request("acme", METADATA_ROUTE, json!({"read_only": true})).await;
    assert_eq!(status, StatusCode::OK, "{response}");
    fixture.set_revoked(false).await;
    assert_eq!(fixture.send_request("acme", METADATA_ROUTE, json!({})).await.1["read_only"], true);
}

#[tokio::test(start_paused = true)]
async fn response_to_a_key_without_read_does_not_depend_on_its_filters() {
    const ROUTE: &str = "POST /v2/namespaces/acme-2";
    let fixture = Fixture::start().await;
    let build_writes = |filter: Value| {
        let rows = json!([{"id": 1, "salary": 1}]);
        [
            json!({"patch_by_filter": {"filters": filter, "patch": {"salary": 1}}}),
            json!({"delete_by_filter": filter, "patch_rows": rows}),
            json!({"upsert_rows": rows, "upsert_condition": filter}),
            json!({"patch_rows": rows, "patch_condition": filter}),
            json!({"deletes": [1], "delete_condition": filter}),
        ]
    };
    let send_write = async |key: &str, write: &Value| {
        fixture.send_request("acme", ROUTE, json!({"upsert_rows": [{"id": 1, "salary": 5}]})).await;
        let (status, mut body) = fixture.send_request(key, ROUTE, write.clone()).await;
        (body["snapshot_version"], body["performance"]) = (Value::Null, Value::Null);
        let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": true});
        let mut rows = fixture.send_request("acme", &format!("{ROUTE}/query"), query).await.1;
        (status, body, rows["rows"].take())
    };
    let [matching, other] = [5, 6].map(|salary| build_writes(json!(["salary", "Eq", salary])));
    for (mut matching, other) in matching.into_iter().zip(other) {
        let (status, body, rows) = send_write("acme-writer", &matching).await;
        assert_eq!((status, &body), (StatusCode::OK, &send_write("acme-writer", &other).await.1));
        assert_eq!(body["row_counts_omitted"], true);
        let (_, full_body, expected_rows) = send_write("acme", &matching).await;
        assert_eq!((&full_body["rows_affected"], rows), (&json!(1), expected_rows));
        matching["return_affected_ids"] = true.into();
        let (status, _, rows) = send_write("acme-writer", &matching).await;
        assert_eq!((status, rows), (StatusCode::FORBIDDEN, json!([{"id": 1, "salary": 5}])));
    }
    let deletion = json!({"deletes": [1], "return_affected_ids": true});
    assert_eq!(send_write("acme-writer", &deletion).await.1["deleted_ids"], json!([1]));
}

/// A known issue: a write by id shows whether its row exists.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the count shows the value")]
async fn key_without_read_learns_nothing_from_the_rows_that_its_filter_deletes() {
    const ROUTE: &str = "POST /v2/namespaces/acme-2";
    let fixture = Fixture::start().await;
    fixture.send_request("acme", ROUTE, json!({"upsert_rows": [{"id": 1, "salary": 5}]})).await;
    let mut counts = Vec::new();
    for salary in [6, 5] {
        let deletion = json!({"delete_by_filter": ["salary", "Eq", salary]});
        fixture.send_request("acme-writer", ROUTE, deletion).await;
        let patch = json!({"patch_rows": [{"id": 1, "is_seen": true}]});
        counts.push(
            fixture.send_request("acme-writer", ROUTE, patch).await.1["rows_affected"].take(),
        );
    }
    assert_eq!(counts[0], counts[1], "the count shows the value");
}

#[tokio::test(start_paused = true)]
async fn revocation_removes_plaintext_from_memory() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.read_rows().await.0, StatusCode::OK);
    fixture.set_revoked(true).await;
    assert_eq!(fixture.read_rows().await.0, StatusCode::FORBIDDEN);
    fixture.set_revoked(false).await;
    let byte_count = fixture.read_rows().await.1["performance"]["storage_bytes"].as_u64().unwrap();
    assert!(byte_count > 100_000, "the rows were still in memory");
}

/// A known issue: the checksum of a page has no key.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the changed page was accepted")]
async fn writer_of_the_bucket_cannot_change_an_encrypted_row() {
    const PAGE_BYTES: usize = 4096;
    const PAGE_INDEX: usize = 20;
    let mut fixture = Fixture::start().await;
    let (expected, store) = (fixture.read_rows().await.1, &fixture.cluster.environment.store);
    for key in store.list_keys().into_iter().filter(|key| is_encrypted_object(key)) {
        let mut object = store.get_object(&key).unwrap().to_vec();
        let (page, checksum) = object[PAGE_INDEX * (PAGE_BYTES + 8)..].split_at_mut(PAGE_BYTES);
        page[0] ^= 1;
        let seed = XxHash3_64::oneshot(&[&[1], parse_page_seed(&key).unwrap().as_bytes()].concat());
        let hash = XxHash3_64::oneshot_with_seed(seed ^ (PAGE_INDEX * PAGE_BYTES) as u64, page);
        checksum[..8].copy_from_slice(&hash.to_le_bytes());
        store.put_object(&key, object.into());
    }
    fixture.cluster.restart_all_nodes().await;
    let (status, actual) = fixture.read_rows().await;
    let is_intact = !status.is_success() || actual["rows"] == expected["rows"];
    assert!(is_intact, "the changed page was accepted");
}

/// A known issue: the routing map has the secret with which peers sign their requests.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the signature was accepted")]
async fn reader_of_the_bucket_cannot_sign_as_a_peer() {
    let cluster = TestCluster::start(1).await;
    let map = cluster.read_map();
    let request = Request::get("/v1/namespaces/a/schema")
        .header("x-coldtier-forward", r#"{"tenure_epoch": 1, "is_relayed": false}"#);
    let (mut parts, body) = request.body(Bytes::new()).unwrap().into_parts();
    let client = cluster.create_client(0, "a");
    client.write_value(1).await.unwrap();
    let unsigned = client.send_request(Request::from_parts(parts.clone(), body.clone())).await;
    assert_eq!(unsigned.0, StatusCode::FORBIDDEN);
    let incarnation = map.get_members()[0].incarnation;
    sign_request(&map, (incarnation, 0), incarnation, None, &mut parts, &body).await;
    let signed = client.send_request(Request::from_parts(parts, body)).await;
    assert!(!signed.0.is_success(), "the signature was accepted");
}
