//! Encrypted namespaces, with a key service in memory. Durations are virtual.

mod restores;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_engine::BackupStore;
use coldtier_server::NodeConfig;
use coldtier_storage::MemoryBackend;
use coldtier_storage::keys::is_encrypted_object;
use futures::future::join_all;
use http::{Method, Request, StatusCode};
use parking_lot::Mutex;
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::backup::{post_json, wait_for_backup};
use super::harness::{Client, TestCluster};
use super::remote_merges::count_rows;
use super::replicas::write_large_rows;
use super::scatter::{
    configure_units, create_hybrid_query, create_row, extract_answer, generate_query,
};

const NODE_COUNT: usize = 4;
const KEY_LIFETIME: Duration = Duration::from_secs(60);
const CALL_DURATION: Duration = Duration::from_millis(10);
/// An attribute name, a value and a vector, none of which compression hides in a plaintext namespace.
const SECRET_NAME: &str = "confidential";
const SECRET_VALUE: &str = "zzyzx";
const SECRET_VECTOR: [f32; 4] = [1.234_567, 2.345_678, 3.456_789, 4.567_891];

#[derive(Clone, Copy, Debug)]
enum KeyFault {
    Revoked,
    Hanging,
}

#[derive(Debug, Default)]
struct MockKeyService {
    faults: Mutex<BTreeMap<String, KeyFault>>,
    call_count: AtomicU64,
}

impl MockKeyService {
    async fn get_key(&self, key: &TenantKey) -> Result<DataKey, KeyError> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        let fault = self.faults.lock().get(&key.name).copied();
        sleep(CALL_DURATION).await;
        match fault {
            None => Ok(DataKey([*key.name.as_bytes().last().unwrap(); 32])),
            Some(KeyFault::Revoked) => Err(KeyError::Refused("it is disabled".into())),
            Some(KeyFault::Hanging) => std::future::pending().await,
        }
    }
}

#[async_trait]
impl KeyService for MockKeyService {
    async fn wrap_key(&self, key: &TenantKey, data_key: &DataKey) -> Result<Vec<u8>, KeyError> {
        Ok(self.get_key(key).await?.seal_message(data_key.0.into(), &[]))
    }

    async fn unwrap_key(&self, key: &TenantKey, ciphertext: &[u8]) -> Result<DataKey, KeyError> {
        let bytes = self.get_key(key).await?.open_message(ciphertext, &[]).unwrap();
        Ok(DataKey(bytes.try_into().unwrap()))
    }
}

/// A cluster with a backup, whose node 0 owns the namespace `name`.
struct Fixture {
    cluster: TestCluster,
    backup: Arc<MemoryBackend>,
    key_service: Arc<MockKeyService>,
    name: String,
    /// Sends its requests to node 1.
    client: Client,
}

fn format_encryption(key_name: &str) -> Value {
    json!({"mode": "customer-managed", "key_name": format!("file:{key_name}")})
}

/// Returns a write with the key `a`.
fn create_upserts(ids: Range<u64>) -> Value {
    let create_secret_row = |id| {
        let mut row = create_row(id, 0);
        row[SECRET_NAME] = SECRET_VALUE.into();
        if id % 50 == 0 {
            row["vector"] = json!(SECRET_VECTOR);
        }
        row
    };
    json!({
        "upsert_rows": Vec::from_iter(ids.map(create_secret_row)),
        "schema": {"text": {"type": "string", "full_text_search": true, "regex": true}},
        "distance_metric": "euclidean_squared",
        "encryption": format_encryption("a"),
    })
}

fn remove_encryption(mut write: Value) -> Value {
    write.as_object_mut().unwrap().remove("encryption");
    write
}

/// Returns how many of the three secrets occur in the objects of `store`.
fn count_secrets(store: &MemoryBackend) -> usize {
    let vector = SECRET_VECTOR.map(f32::to_le_bytes);
    let objects = Vec::from_iter(store.list_keys().iter().flat_map(|key| store.get_object(key)));
    let is_stored =
        |secret: &&[u8]| objects.iter().any(|bytes| memchr::memmem::find(bytes, secret).is_some());
    [SECRET_NAME.as_bytes(), SECRET_VALUE.as_bytes(), vector.as_flattened()]
        .into_iter()
        .filter(is_stored)
        .count()
}

impl Fixture {
    async fn start() -> Self {
        Self::start_configured(|_| ()).await
    }

    async fn start_configured(configure_node: impl Fn(&mut NodeConfig) + 'static) -> Self {
        let (backup, key_service) =
            (Arc::new(MemoryBackend::new()), Arc::<MockKeyService>::default());
        let (store, service) = (BackupStore(vec![backup.clone()]), key_service.clone());
        let cluster = TestCluster::start_configured(NODE_COUNT, move |config| {
            config.engine.tail_bytes = 8 << 10;
            config.engine.garbage_grace_period = Duration::from_secs(1);
            config.engine.backup_store = Some(store.clone());
            config.engine.key_service = Some(service.clone());
            config.engine.key_lifetime = KEY_LIFETIME;
            configure_node(config);
        })
        .await;
        let name = cluster.find_namespace(0);
        Self { client: cluster.create_client(1, &name), cluster, backup, key_service, name }
    }

    /// Writes 402 rows, to an object and to the tail.
    async fn write_rows(&self) {
        self.client.send_write(create_upserts(0..400)).await.unwrap();
        self.client.send_write(remove_encryption(create_upserts(400..402))).await.unwrap();
    }

    fn set_key_fault(&self, key_name: &str, fault: Option<KeyFault>) {
        let (name, mut faults) = (format!("file:{key_name}"), self.key_service.faults.lock());
        faults.remove(&name);
        faults.extend(fault.map(|fault| (name, fault)));
    }

    async fn send_request(&self, method: Method, path: &str, body: Value) -> (StatusCode, Value) {
        let request = Request::builder().method(method).uri(path.replace("{}", &self.name));
        self.client.send_request(request.body(body.to_string().into()).unwrap()).await
    }

    async fn update_metadata(&self, body: Value) -> (StatusCode, Value) {
        self.send_request(Method::PATCH, "/v1/namespaces/{}/metadata", body).await
    }

    async fn get_encryption(&self, name: &str) -> Value {
        let path = format!("/v1/namespaces/{name}/metadata");
        self.send_request(Method::GET, &path, json!({})).await.1["encryption"].take()
    }

    fn list_segment_keys(&self) -> BTreeSet<String> {
        self.cluster.list_data_keys().into_iter().filter(|key| key.contains("-5eed")).collect()
    }

    /// The backup of a node that has just started refuses requests until its next round.
    async fn wait_for_backup(&self) {
        sleep(Duration::from_secs(20)).await;
        wait_for_backup(&self.client).await;
    }

    async fn assert_no_plaintext(&self) {
        self.wait_for_backup().await;
        assert!(self.list_segment_keys().iter().all(|key| is_encrypted_object(key)));
        assert_eq!([&self.cluster.environment.store, &*self.backup].map(count_secrets), [0, 0]);
    }

    async fn sum_counter(&self, name: &str) -> u64 {
        join_all((0..NODE_COUNT).map(|index| self.cluster.get_counter(index, name)))
            .await
            .iter()
            .sum()
    }
}

async fn send_count_query(client: &Client) -> Result<Value, String> {
    let query =
        json!({"aggregate_by": {"count": ["Count"]}, "filters": [SECRET_NAME, "Eq", SECRET_VALUE]});
    Ok(client.send_query(query).await?["aggregations"]["count"].take())
}

#[tokio::test(start_paused = true)]
async fn remote_builds_and_scattered_queries_equal_plaintext_through_a_node_failure() {
    let mut fixture = Fixture::start_configured(|config| {
        configure_units(config);
        config.engine.delegated_merge_bytes_min = 0;
        config.engine.delegated_body_bytes_min = 1000;
        config.engine.delegating_write_count_min = 0;
        config.engine.inline_root_bytes_max = 0;
        config.engine.stripe_bytes = Some(4096);
        config.engine.striped_segment_bytes_min = 32 << 10;
    })
    .await;
    let reference_cluster = TestCluster::start(1).await;
    let reference = reference_cluster.create_client(0, "reference");
    let upserts = (0..1200).step_by(100).map(|start| create_upserts(start..start + 100));
    let patch = json!({"patch_by_filter": {"filters": ["size", "Eq", 3], "patch": {"path": "a"}}});
    for write in upserts.chain([patch, json!({"deletes": [7, 700]}), create_upserts(0..2)]) {
        reference.send_write(remove_encryption(write.clone())).await.unwrap();
        fixture.client.send_write(write).await.unwrap();
    }
    assert_eq!(count_secrets(&reference_cluster.environment.store), 3);
    fixture.assert_no_plaintext().await;
    sleep(Duration::from_secs(30)).await;

    let (client, mut random) = (fixture.client.clone(), StdRng::seed_from_u64(0));
    let mut compare_answers = async || {
        for query in (0..20).map(|_| generate_query(&mut random)) {
            let expected = extract_answer(reference.send_query(query.clone()).await.unwrap());
            assert_eq!(
                client.send_query(query.clone()).await.map(extract_answer),
                Ok(expected),
                "{query}"
            );
        }
    };
    compare_answers().await;
    for counter in ["remote_merges", "remote_upserts", "unit_tasks"] {
        assert!(fixture.sum_counter(counter).await > 0, "{counter}");
    }
    fixture.cluster.kill_node(0);
    compare_answers().await;
    fixture.cluster.start_nodes(0..1);
    fixture.cluster.restart_all_nodes().await;
    compare_answers().await;
    fixture.assert_no_plaintext().await;
}

#[tokio::test(start_paused = true)]
async fn cold_query_has_the_rounds_of_plaintext_and_one_call_of_the_key_service() {
    let mut fixture = Fixture::start().await;
    let plaintext = fixture.cluster.create_client(1, "plaintext");
    plaintext.send_write(remove_encryption(create_upserts(0..400))).await.unwrap();
    fixture.client.send_write(create_upserts(0..400)).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    fixture.cluster.restart_all_nodes().await;
    let count_rounds = async |client: &Client| {
        let mut response = client.send_query(create_hybrid_query()).await.unwrap();
        response["performance"]["storage_round_trips"].take().as_u64().unwrap()
    };
    fixture.key_service.call_count.store(0, Ordering::Relaxed);
    assert_eq!([count_rounds(&plaintext).await, count_rounds(&fixture.client).await], [2, 2]);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(count_rounds(&fixture.client).await, count_rounds(&plaintext).await);
    assert_eq!(fixture.key_service.call_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn replicas_read_new_objects_without_storage_and_obey_a_revocation() {
    let fixture = Fixture::start().await;
    let clients = Vec::from_iter(
        (0..NODE_COUNT).map(|index| fixture.cluster.create_client(index, &fixture.name)),
    );
    let write = json!({"create_namespace": true, "schema": {"id": "uint"}, "encryption": format_encryption("a")});
    fixture.client.send_write(write).await.unwrap();
    assert_eq!(
        fixture.update_metadata(json!({"pinning": {"replicas": 3}})).await.0,
        StatusCode::OK
    );
    for _ in 0..10 {
        join_all(clients.iter().map(count_rows)).await;
        sleep(Duration::from_secs(1)).await;
    }
    write_large_rows(&clients[0], 0..400).await;
    fixture.update_metadata(json!({"encryption": format_encryption("b")})).await;
    let read_count = fixture.sum_counter("replica_reads").await;
    let query = json!({"rank_by": ["id", "desc"], "top_k": 1, "include_attributes": ["text"]});
    for client in &clients {
        let response = client.send_query(query.clone()).await.unwrap();
        assert_eq!(
            (&response["rows"][0]["id"], &response["performance"]["storage_round_trips"]),
            (&json!(399), &json!(0))
        );
    }
    assert!(fixture.sum_counter("replica_reads").await >= read_count + 3);

    fixture.set_key_fault("b", Some(KeyFault::Revoked));
    sleep(KEY_LIFETIME).await;
    for client in &clients {
        assert_eq!(client.send_query(query.clone()).await, Err("forbidden".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn copies_branches_and_restores_keep_the_encryption() {
    let mut fixture = Fixture::start().await;
    fixture.write_rows().await;
    let (client, name) = (fixture.client.clone(), fixture.name.clone());
    let as_of =
        client.send_write(json!({"deletes": [9999]})).await.unwrap()["snapshot_version"].take();
    let mut writes = vec![json!({"copy_from_namespace": name})];
    writes.extend(vec![json!({"branch_from_namespace": name}); NODE_COUNT]);
    writes.push(json!({"branch_from_namespace": {"source_namespace": name, "as_of": as_of}}));
    let mut names = Vec::from_iter((0..writes.len()).map(|index| format!("clone-{index}")));
    for (name, write) in names.iter().zip(writes) {
        if write["branch_from_namespace"].is_object() {
            client.send_write(json!({"delete_by_filter": ["id", "Gte", 10]})).await.unwrap();
        }
        fixture.cluster.create_client(1, name).send_write(write).await.unwrap();
    }
    let query = json!({"aggregate_by": {"count": ["Count"]}});
    let path = format!("/v2/namespaces/{name}/query?as_of={as_of}");
    assert_eq!(post_json(&client, &path, query).await["aggregations"]["count"], 402);
    client.delete_namespace().await.unwrap();
    post_json(&client, &format!("/v2/namespaces/{name}/restore"), json!({"as_of": as_of})).await;
    fixture.wait_for_backup().await;
    post_json(
        &client,
        "/v2/namespaces/restored/restore_from_backup",
        json!({"source_namespace": name}),
    )
    .await;
    names.extend([name, "restored".into()]);

    fixture.cluster.restart_all_nodes().await;
    for name in &names {
        let client = fixture.cluster.create_client(2, name);
        client.send_write(remove_encryption(create_upserts(402..800))).await.unwrap();
        assert_eq!(send_count_query(&client).await, Ok(800.into()), "{name}");
        assert_eq!(fixture.get_encryption(name).await, format_encryption("a"));
    }
    let union = json!({"namespaces": names[..2], "aggregate_by": {"count": ["Count"]}});
    assert_eq!(client.send_union_query(union).await.unwrap()["aggregations"]["count"], 1600);
    sleep(Duration::from_secs(30)).await;
    fixture.assert_no_plaintext().await;
}

#[tokio::test(start_paused = true)]
async fn rotation_rewrites_no_segment_and_outlasts_a_restore() {
    let mut fixture = Fixture::start().await;
    fixture.write_rows().await;
    let response = fixture.client.send_write(json!({"deletes": Vec::from_iter(0..100)})).await;
    let as_of = response.unwrap()["snapshot_version"].as_u64().unwrap() - 1;
    sleep(Duration::from_secs(200)).await;
    let segment_keys = fixture.list_segment_keys();
    let (_, metadata) =
        fixture.update_metadata(json!({"encryption": format_encryption("b")})).await;
    assert_eq!(metadata["encryption"], format_encryption("b"));
    sleep(Duration::from_secs(200)).await;
    assert_eq!(fixture.list_segment_keys(), segment_keys);
    assert_eq!(
        fixture.client.send_write(create_upserts(0..1)).await,
        Err("invalid_request".into())
    );

    fixture.set_key_fault("a", Some(KeyFault::Revoked));
    fixture.cluster.restart_all_nodes().await;
    assert_eq!(send_count_query(&fixture.client).await, Ok(302.into()));
    // A restore point keeps the key of its time.
    let restore =
        || fixture.send_request(Method::POST, "/v2/namespaces/{}/restore", json!({"as_of": as_of}));
    assert_eq!(restore().await.0, StatusCode::FORBIDDEN);
    fixture.set_key_fault("a", None);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(restore().await.0, StatusCode::OK);
    assert_eq!(send_count_query(&fixture.client).await, Ok(402.into()));
    assert_eq!(fixture.get_encryption(&fixture.name).await, format_encryption("b"));
}

#[tokio::test(start_paused = true)]
async fn revocation_refuses_every_route_and_loses_no_row() {
    let mut fixture = Fixture::start().await;
    fixture.write_rows().await;
    fixture.client.send_write(json!({"deletes": [0, 401]})).await.unwrap();
    fixture.set_key_fault("a", Some(KeyFault::Revoked));
    // First with an idle head in memory, and then with a sealed one.
    sleep(KEY_LIFETIME).await;
    for _ in 0..2 {
        let (name, query) = (&fixture.name, json!({"rank_by": ["id", "asc"], "top_k": 1}));
        let source = json!({"source_namespace": name});
        for (method, path, body) in [
            (Method::POST, "/v2/namespaces/{}/query", query.clone()),
            (Method::POST, "/v2/namespaces/{}/query?as_of=2100-01-01", query.clone()),
            (Method::POST, "/v2/namespaces/{}/explain_query", query),
            (
                Method::POST,
                "/v2/query",
                json!({"namespaces": [name], "rank_by": ["id", "asc"], "top_k": 1}),
            ),
            (Method::POST, "/v1/namespaces/{}/_debug/recall", json!({})),
            (Method::GET, "/v1/namespaces/{}/schema", json!({})),
            (Method::GET, "/v1/namespaces/{}/metadata", json!({})),
            (
                Method::PATCH,
                "/v1/namespaces/{}/metadata",
                json!({"encryption": format_encryption("b")}),
            ),
            (Method::POST, "/v2/namespaces/{}", create_upserts(0..400)),
            (Method::POST, "/v2/namespaces/{}", remove_encryption(create_upserts(0..400))),
            (Method::POST, "/v2/namespaces/{}", json!({"delete_by_filter": ["id", "Gte", 1]})),
            (Method::POST, "/v2/namespaces/{}/purge", json!({})),
            (Method::POST, "/v2/namespaces/other", json!({"copy_from_namespace": name})),
            (Method::POST, "/v2/namespaces/other", json!({"branch_from_namespace": name})),
            (Method::POST, "/v2/namespaces/other/restore_from_backup", source),
        ] {
            let (status, response) = fixture.send_request(method, path, body).await;
            assert_eq!(status, StatusCode::FORBIDDEN, "{path}: {response}");
        }
        fixture.cluster.restart_all_nodes().await;
    }
    // A swap of the sealed head keeps its ciphertext.
    fixture.update_metadata(json!({"read_only": true})).await;
    fixture.assert_no_plaintext().await;
    fixture.set_key_fault("a", None);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(send_count_query(&fixture.client).await, Ok(400.into()));
    assert_eq!(fixture.update_metadata(json!({"pinning": null})).await.1["read_only"], true);
}

/// The load of a deletion object put the known, decrypted segments into the sealed head.
#[tokio::test(start_paused = true)]
async fn sealed_head_shares_no_segment_with_the_open_head_that_it_replaces() {
    let mut fixture = Fixture::start_configured(|config| {
        configure_units(config);
        config.engine.inline_deletion_count_max = 0;
        config.engine.garbage_grace_period = Duration::from_secs(120);
        config.engine.key_lifetime = Duration::from_secs(1);
    })
    .await;
    for start in [0, 200, 400] {
        fixture.client.send_write(create_upserts(start..start + 200)).await.unwrap();
    }
    for ids in [[0, 200], [1, 400]] {
        fixture.client.send_write(json!({"deletes": ids})).await.unwrap();
    }
    let name = coldtier_engine::NamespaceName::parse(&fixture.name).unwrap();
    for index in 1..NODE_COUNT {
        fixture.cluster.get_node(index).get_engine().get_verified_metadata(&name).await.unwrap();
    }
    fixture.update_metadata(json!({"read_only": true})).await;
    fixture.set_key_fault("a", Some(KeyFault::Revoked));
    fixture.cluster.kill_node(0);
    fixture.cluster.wait_until_converged().await;
    fixture.update_metadata(json!({"read_only": false})).await;

    fixture.set_key_fault("a", None);
    sleep(Duration::from_secs(2)).await;
    fixture.client.send_write(json!({"deletes": [2]})).await.unwrap();
    assert_eq!(send_count_query(&fixture.client).await, Ok(595.into()));
}

#[tokio::test(start_paused = true)]
async fn backup_deletion_and_collection_need_no_key() {
    let mut fixture = Fixture::start_configured(|config| {
        config.engine.backup_interval = Duration::from_hours(1);
        config.engine.sweep_interval = Duration::from_secs(100);
    })
    .await;
    fixture.write_rows().await;
    let branch = fixture.cluster.create_client(1, "branch");
    branch.send_write(json!({"branch_from_namespace": fixture.name})).await.unwrap();
    // It leaves a merge to the next owner.
    fixture.client.send_write(create_upserts(400..800)).await.unwrap();
    fixture.set_key_fault("a", Some(KeyFault::Revoked));
    fixture.cluster.restart_all_nodes().await;
    assert_eq!(send_count_query(&fixture.client).await, Err("forbidden".into()));
    sleep(Duration::from_secs(150)).await;
    fixture.assert_no_plaintext().await;
    let backup_keys = BTreeSet::from_iter(fixture.backup.list_keys());
    assert!(
        fixture.list_segment_keys().len() >= 2
            && fixture.list_segment_keys().is_subset(&backup_keys)
    );

    let (client, path) = (fixture.client.clone(), format!("/v2/namespaces/{}/purge", fixture.name));
    client.delete_namespace().await.unwrap();
    assert_eq!(post_json(&client, &path, json!({})).await["retaining_branches"], json!(["branch"]));
    fixture.set_key_fault("a", None);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(send_count_query(&branch).await, Ok(402.into()));

    fixture.set_key_fault("a", Some(KeyFault::Revoked));
    fixture.cluster.restart_all_nodes().await;
    branch.delete_namespace().await.unwrap();
    post_json(&client, "/v2/namespaces/branch/purge", json!({})).await;
    post_json(&client, &path, json!({})).await;
    assert_eq!(fixture.list_segment_keys(), BTreeSet::new());
}

#[tokio::test(start_paused = true)]
async fn key_in_use_is_renewed_in_the_background_and_outlasts_a_short_outage() {
    let fixture = Fixture::start().await;
    fixture.write_rows().await;
    let query_for = async |duration: Duration| {
        for _ in 0..duration.as_secs() {
            let started_at = Instant::now();
            assert_eq!(send_count_query(&fixture.client).await, Ok(402.into()));
            assert!(started_at.elapsed() < CALL_DURATION);
            sleep(Duration::from_secs(1)).await;
        }
    };
    sleep(Duration::from_secs(20)).await;
    query_for(2 * KEY_LIFETIME).await;
    fixture.set_key_fault("a", Some(KeyFault::Hanging));
    query_for(KEY_LIFETIME / 2 - Duration::from_secs(2)).await;
    sleep(KEY_LIFETIME / 2 + Duration::from_secs(2)).await;
    assert_eq!(send_count_query(&fixture.client).await, Err("unavailable".into()));
    assert_eq!(fixture.client.send_write(json!({"deletes": [1]})).await, Err("unavailable".into()));
    fixture.set_key_fault("a", None);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(send_count_query(&fixture.client).await, Ok(402.into()));
}

#[tokio::test(start_paused = true)]
async fn concurrent_first_writes_agree_on_one_key() {
    let mut fixture = Fixture::start().await;
    let send_write = async |index: u64| {
        let mut write = create_upserts(300 * index..300 * (index + 1));
        write["encryption"] = format_encryption(["a", "b"][index as usize % 2]);
        fixture.client.send_write(write).await.map(drop)
    };
    let results = join_all((0..6).map(send_write)).await;
    assert_eq!(results.iter().flatten().count(), 3, "{results:?}");
    fixture.cluster.restart_all_nodes().await;
    assert_eq!(send_count_query(&fixture.client).await, Ok(900.into()));
    fixture.assert_no_plaintext().await;
}

#[tokio::test(start_paused = true)]
async fn no_request_removes_the_encryption_or_claims_it_for_plaintext() {
    let fixture = Fixture::start().await;
    fixture.write_rows().await;
    let plaintext = fixture.cluster.create_client(1, "plaintext");
    plaintext.send_write(json!({"upsert_rows": [{"id": 1}]})).await.unwrap();
    let (source, key) =
        (json!({"source_namespace": "plaintext", "replace": true}), format_encryption("a"));
    let copy = json!({"source_namespace": "plaintext", "dest_encryption": key});
    fixture.wait_for_backup().await;
    for (method, path, body) in [
        (Method::POST, "/v2/namespaces/plaintext", create_upserts(0..400)),
        (Method::PATCH, "/v1/namespaces/plaintext/metadata", json!({"encryption": key})),
        (Method::PATCH, "/v1/namespaces/{}/metadata", json!({"encryption": {"mode": "default"}})),
        (Method::POST, "/v2/namespaces/{}", json!({"copy_from_namespace": source})),
        (Method::POST, "/v2/namespaces/{}", json!({"branch_from_namespace": source})),
        (Method::POST, "/v2/namespaces/{}/restore_from_backup", source.clone()),
        (Method::POST, "/v2/namespaces/other", json!({"copy_from_namespace": copy})),
        (
            Method::POST,
            "/v2/namespaces/other",
            json!({"copy_from_namespace": "plaintext", "encryption": key}),
        ),
    ] {
        let (status, response) = fixture.send_request(method, path, body).await;
        assert_eq!(status, StatusCode::BAD_REQUEST, "{path}: {response}");
        assert!(response["error"].as_str().unwrap().contains("encryption"), "{response}");
    }
    assert_eq!(send_count_query(&fixture.client).await, Ok(402.into()));
    fixture.assert_no_plaintext().await;
}

#[tokio::test(start_paused = true)]
async fn cluster_that_writes_format_version_3_refuses_encryption() {
    let fixture = Fixture::start_configured(|config| config.cluster.format_version_max = 3).await;
    let (status, response) =
        fixture.send_request(Method::POST, "/v2/namespaces/{}", create_upserts(0..1)).await;
    assert_eq!(status, StatusCode::BAD_REQUEST);
    assert!(response["error"].as_str().unwrap().contains("format version 4"), "{response}");
}
