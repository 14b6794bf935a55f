//! Tokens, usage, quotas and rate limits on several nodes. All durations are virtual.

mod restore_quota;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::BackupStore;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::api::ApiKeyArgs;
use coldtier_storage::MemoryBackend;
use coldtier_storage::keys::compute_slot;
use futures::future::join_all;
use http::{Request, StatusCode};
use rand::prelude::*;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;
use tokio::time::{Instant, sleep};

use crate::cluster::environment::ProcessState;
use crate::cluster::harness::{TestCluster, format_address};

const NODE_COUNT: usize = 4;
const RATE: usize = 100;
const QUOTA_BYTES: u64 = 100_000;

/// A cluster with the keys `root`, `acme` and `acme-admin` with a quota, and `limited` with a rate limit.
struct Tenants {
    cluster: TestCluster,
    _key_file: NamedTempFile,
}

impl Tenants {
    async fn start() -> Self {
        Self::start_configured(None).await
    }

    async fn start_with_backup() -> Self {
        Self::start_configured(Some(BackupStore(vec![Arc::new(MemoryBackend::new())]))).await
    }

    async fn start_configured(backup_store: Option<BackupStore>) -> Self {
        let create_key = |name: &str, prefix: &str, field: &str, limit: Value| {
            json!({"name": name, "sha256": hex::encode(Sha256::digest(name)), field: limit,
                "namespace_prefixes": [prefix], "permissions": ["read", "write"]})
        };
        let mut admin_key =
            create_key("acme-admin", "acme-", "max_stored_bytes", QUOTA_BYTES.into());
        admin_key["permissions"] = json!(["read", "write", "admin"]);
        let keys = [
            admin_key,
            create_key("root", "", "max_stored_bytes", Value::Null),
            create_key("acme", "acme-", "max_stored_bytes", QUOTA_BYTES.into()),
            create_key("limited", "", "requests_per_second", RATE.into()),
        ];
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, json!({"keys": keys}).to_string()).unwrap();
        let args = ApiKeyArgs { api_keys_file: Some(file.path().to_owned()) };
        let keys = args
            .load_keys(Ipv4Addr::LOCALHOST.into(), &Runtime::new(VirtualPlatform::new(0)))
            .unwrap();
        let cluster = TestCluster::start_configured(NODE_COUNT, move |config| {
            config.api_keys = keys.clone();
            config.usage.usage_namespace = "usage".to_owned().try_into().ok();
            config.engine.segment_row_count_max = 100;
            config.engine.tail_bytes = 4096;
            config.engine.backup_store = backup_store.clone();
        });
        Self { cluster: cluster.await, _key_file: file }
    }

    fn find_owner(&self, name: &str) -> usize {
        let map = self.cluster.read_map();
        let address = &map.find_owner(compute_slot(name)).unwrap().address;
        (0..NODE_COUNT).find(|&index| format_address(index) == *address).unwrap()
    }

    async fn send_request(
        &self,
        index: usize,
        key: &str,
        route: &str,
        body: &Value,
    ) -> (StatusCode, Value) {
        let (method, path) = route.split_once(' ').unwrap();
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header("authorization", format!("Bearer {key}"));
        let request = match body.get("upsert_rows").and_then(|rows| rows[0]["key"].as_str()) {
            Some(key) => request.header("idempotency-key", key),
            None => request,
        };
        self.cluster
            .create_client(index, "")
            .send_request(request.body(body.to_string().into()).unwrap())
            .await
    }

    async fn request_json(&self, index: usize, key: &str, route: &str, body: Value) -> Value {
        let (status, response) = self.send_request(index, key, route, &body).await;
        assert_eq!(status, StatusCode::OK, "{route} {body}: {response}");
        response
    }

    /// Returns the usage of `key` once every node has reported.
    async fn read_usage(&self, index: usize, key: &str) -> Value {
        self.cluster.run_for(Duration::from_secs(15)).await;
        self.request_json(index, key, "GET /v1/usage", json!({})).await
    }

    /// Sends 1,000 requests a second through `indexes`, and returns the admitted ones per second.
    async fn measure_admitted_rate(&self, indexes: &[usize]) -> usize {
        let start = Instant::now();
        let requests = (0..6000).zip(indexes.iter().cycle()).map(async |(time_ms, &index)| {
            tokio::time::sleep_until(start + Duration::from_millis(time_ms)).await;
            let body = json!({"namespaces": ["a"]});
            let (status, _) = self.send_request(index, "limited", "POST /v1/tokens", &body).await;
            assert!([StatusCode::OK, StatusCode::TOO_MANY_REQUESTS].contains(&status));
            time_ms >= 1000 && status == StatusCode::OK
        });
        join_all(requests).await.into_iter().filter(|&is_admitted| is_admitted).count() / 5
    }
}

fn generate_rows(random: &mut StdRng, ids: std::ops::Range<u64>) -> Vec<Value> {
    let generate_row = |id| {
        let team = *["red", "blue", "green"].choose(random).unwrap();
        let words =
            (0..random.random_range(1..9)).map(|_| format!("w{}", random.random_range(0..12)));
        let text = format!("{} only{team}", Vec::from_iter(words).join(" "));
        json!({"id": id, "team": team, "text": text, "path": format!("p{}", random.random_range(0..150)),
            "size": u64::from(team == "red") * id, "vector": [id, random.random_range(0..9)]})
    };
    ids.map(generate_row).collect()
}

#[tokio::test(start_paused = true)]
async fn token_gets_the_answers_of_namespaces_that_have_only_its_rows() {
    let (mut tenants, random) = (Tenants::start().await, &mut StdRng::seed_from_u64(0));
    for (name, ids) in [("base", 1..400), ("other", 400..450), ("edits", 450..480)] {
        let rows = generate_rows(random, ids);
        let visible = Vec::from_iter(rows.iter().filter(|row| row["team"] == "red").cloned());
        for (prefix, rows) in [("all", rows), ("red", visible)] {
            let schema =
                json!({"text": {"type": "string", "full_text_search": true, "regex": true}});
            let write = json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"});
            tenants
                .request_json(0, "root", &format!("POST /v2/namespaces/{prefix}-{name}"), write)
                .await;
        }
    }
    tenants.cluster.run_for(Duration::from_secs(20)).await;
    let request = json!({"namespaces": ["all-*"], "filters": ["team", "Eq", "red"]});
    let token = tenants.request_json(0, "root", "POST /v1/tokens", request).await["token"].take();
    let bm25 = json!(["text", "BM25", "w1 w2 onlyblue"]);
    let queries = [
        json!({"rank_by": bm25, "top_k": 20, "include_attributes": true}),
        json!({"rank_by": ["id", "asc"], "top_k": 20, "compute_attributes": {"score": bm25}}),
        json!({"rank_by": ["vector", "ANN", [430, 3]], "top_k": 9, "filters": ["Not", ["team", "Eq", "x"]]}),
        json!({"filters": ["Or", [["team", "Eq", "blue"], ["text", "Regex", "onlygreen"]]], "top_k": 9}),
        json!({"aggregate_by": {"n": ["Count"], "d": ["Distinct", "team"], "s": ["Sum", ["Div", 900, "size"]]}}),
        json!({"aggregate_by": {"n": ["Count"]}, "group_by": ["path"]}),
        json!({"rerank_by": ["RRF"], "queries": [{"rank_by": bm25, "top_k": 9}, {"rank_by": ["size", "asc"], "top_k": 9}]}),
    ];
    let overlay = json!({"namespace": "PREFIX-edits", "shadow_by": "path"});
    let targets = [
        ("POST /v2/namespaces/PREFIX-base/query", "overlay", Value::Null),
        ("POST /v2/namespaces/PREFIX-base/query", "overlay", overlay.clone()),
        (
            "POST /v2/query",
            "namespaces",
            json!(["PREFIX-other", {"namespace": "PREFIX-base", "overlay": overlay}]),
        ),
    ];
    let failed_index = tenants.find_owner("all-base");
    for has_failure in [false, true] {
        if has_failure {
            tenants.cluster.kill_node(failed_index);
        }
        for ((route, field, value), query) in
            targets.iter().flat_map(|t| queries.iter().map(move |q| (t, q)))
        {
            let mut query = query.clone();
            query[field] = value.clone();
            let run_query = async |key: &str, prefix: &str| {
                let body =
                    serde_json::from_str(&query.to_string().replace("PREFIX", prefix)).unwrap();
                let (index, route) =
                    ((failed_index + 1) % NODE_COUNT, route.replace("PREFIX", prefix));
                tenants.request_json(index, key, &route, body).await
            };
            // An unrestricted query must not leave cached state that the token then uses.
            if query.get("rank_by").is_some() {
                run_query("root", "all").await;
            }
            let (actual, expected) =
                (run_query(token.as_str().unwrap(), "all").await, run_query("root", "red").await);
            for field in ["rows", "results", "aggregations", "aggregation_groups"] {
                let actual = actual[field].to_string().replace("all-", "red-");
                assert_eq!(actual, expected[field].to_string(), "{route} {query}");
            }
            for field in ["approx_namespace_size", "storage_bytes", "scanned_code_count"] {
                assert_eq!(actual["performance"][field], 0);
            }
            assert_eq!(actual["billing"]["billable_logical_bytes_queried"], 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn usage_sums_the_billing_of_a_prefix_and_survives_failures() {
    let mut tenants = Tenants::start().await;
    let mut expected = [0; 4];
    for (index, name) in ["acme-1", "acme-2", "acme-3", "other"].into_iter().enumerate() {
        let route = format!("POST /v2/namespaces/{name}");
        let mut written_bytes = 0;
        for (write, expected_bytes) in [
            (json!({"upsert_rows": [{"id": 1, "a": "abcd"}, {"id": 2, "a": "ab"}, {"id": 3}]}), 30),
            (json!({"patch_by_filter": {"filters": ["id", "Lt", 3], "patch": {"a": "x"}}}), 18),
            (json!({"deletes": [3]}), 8),
        ] {
            let response = tenants.request_json(index, "root", &route, write).await;
            assert_eq!(response["billing"]["billable_logical_bytes_written"], expected_bytes);
            written_bytes += expected_bytes;
        }
        let query = json!({"rank_by": ["id", "asc"], "top_k": 5});
        let billing = tenants
            .request_json(
                index,
                "root",
                &format!("{route}/query"),
                json!({"queries": [query, query]}),
            )
            .await["billing"]
            .take();
        let [queried, returned] = ["queried", "returned"]
            .map(|kind| billing[format!("billable_logical_bytes_{kind}")].as_u64().unwrap());
        assert!(queried > 0);
        // The first read caches the total, which later batches must update.
        tenants.read_usage(index, "acme").await;
        let route = format!("GET /v2/namespaces/{name}/metadata");
        let stored =
            tenants.request_json(index, "root", &route, json!({})).await["approx_logical_bytes"]
                .as_u64()
                .unwrap();
        if name != "other" {
            expected
                .iter_mut()
                .zip([stored, queried, returned, written_bytes])
                .for_each(|(sum, n)| *sum += n);
        }
    }
    let mut expected = json!({"namespace_count": 3, "row_count": 6, "stored_bytes": expected[0], "query_count": 3,
        "queried_bytes": expected[1], "returned_bytes": expected[2], "write_count": 9, "written_bytes": expected[3]});
    assert_eq!(tenants.read_usage(0, "acme").await, expected);
    tenants.cluster.restart_all_nodes().await;
    assert_eq!(tenants.read_usage(1, "acme").await, expected);
    assert_eq!(tenants.read_usage(1, "root").await["namespace_count"], 4);

    // The batches wait for the next owner of the ledger.
    let failed_index = tenants.find_owner("usage");
    tenants.cluster.kill_node(failed_index);
    let index = (failed_index + 1) % NODE_COUNT;
    for name in ["acme-1", "acme-2", "acme-3"] {
        tenants
            .request_json(index, "acme", &format!("DELETE /v2/namespaces/{name}"), json!({}))
            .await;
    }
    ["namespace_count", "row_count", "stored_bytes"]
        .into_iter()
        .for_each(|field| expected[field] = 0.into());
    assert_eq!(tenants.read_usage(index, "acme").await, expected);
}

/// A known issue: a write is metered with its response, and not with its commit.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "failed: write_count")]
async fn usage_omits_the_repeats_of_a_key() {
    let tenants = Tenants::start().await;
    let copy = json!({"copy_from_namespace": "acme-0"});
    let writes = [
        ("acme-0", json!({"upsert_rows": [{"id": 1, "text": "text"}]})),
        ("acme-1", copy.clone()),
        ("acme-2/async", copy),
    ];
    let send_writes = async || {
        for (path, body) in &writes {
            let request = Request::post(format!("/v2/namespaces/{path}"));
            let request =
                request.header("authorization", "Bearer acme").header("idempotency-key", "1");
            let request = request.body(body.to_string().into()).unwrap();
            let (status, body) = tenants.cluster.create_client(0, "").send_request(request).await;
            assert!(status.is_success(), "{path}: {body}");
        }
        tenants.read_usage(0, "acme").await
    };
    let (first, second) = (send_writes().await, send_writes().await);
    assert_eq!(first["write_count"], 3);
    for field in ["write_count", "written_bytes"] {
        assert_eq!(second[field], first[field], "{field}");
    }
}

#[tokio::test(start_paused = true)]
async fn usage_follows_a_namespace_whose_row_has_the_sequence_of_another_store() {
    let tenants = Tenants::start().await;
    let write_row = async |id: u64| {
        let write = json!({"upsert_rows": [{"id": id}]});
        tenants.request_json(0, "acme", "POST /v2/namespaces/acme-0", write).await;
        tenants.read_usage(0, "acme").await["row_count"].clone()
    };
    assert_eq!(write_row(1).await, 1);
    let filters = json!(["namespace", "Eq", "acme-0"]);
    let patch = json!({"patch_by_filter": {"filters": filters, "patch": {"head_sequence": 500}}});
    let response = tenants.request_json(0, "root", "POST /v2/namespaces/usage", patch).await;
    assert_eq!(response["rows_patched"], 1);
    assert_eq!(write_row(2).await, 2);
}

#[tokio::test(start_paused = true)]
async fn quota_holds_on_every_node_and_permits_deletions_and_repeats() {
    let tenants = Tenants::start().await;
    let random = &mut StdRng::seed_from_u64(0);
    let mut create_write = |key: &str| {
        let blob =
            String::from_iter((0..1500).map(|_| format!("{:032x}", random.random::<u128>())));
        json!({"schema": {"blob": "bytes"}, "upsert_rows": [{"id": 1, "key": key, "blob": blob}]})
    };
    let writes = ["a", "b"].map(&mut create_write);
    for (index, write) in writes.iter().enumerate() {
        tenants
            .request_json(
                index,
                "acme",
                &format!("POST /v2/namespaces/acme-{index}"),
                write.clone(),
            )
            .await;
    }
    assert!(
        tenants.read_usage(0, "acme").await["stored_bytes"].as_u64() > Some(QUOTA_BYTES * 7 / 10)
    );
    for index in 0..NODE_COUNT {
        for (suffix, write) in [
            ("", create_write("c")),
            ("", json!({"copy_from_namespace": "acme-0"})),
            ("", json!({"branch_from_namespace": "acme-0"})),
            ("/async", json!({"copy_from_namespace": "acme-0"})),
        ] {
            let route = format!("POST /v2/namespaces/acme-new{index}{suffix}");
            let (status, body) = tenants.send_request(index, "acme", &route, &write).await;
            assert_eq!(
                (status, &body["code"]),
                (StatusCode::FORBIDDEN, &json!("quota_exceeded")),
                "{body}"
            );
        }
    }
    let repeat =
        tenants.request_json(2, "acme", "POST /v2/namespaces/acme-0", writes[0].clone()).await;
    assert_eq!(repeat["rows_affected"], 1);
    tenants.request_json(2, "acme", "POST /v2/namespaces/acme-0", json!({"deletes": [1]})).await;
    tenants.read_usage(0, "acme").await;
    tenants.request_json(3, "acme", "POST /v2/namespaces/acme-new0", create_write("d")).await;
}

#[tokio::test(start_paused = true)]
async fn rate_limit_holds_for_any_division_between_nodes_and_during_a_failure() {
    let tenants = Tenants::start().await;
    let owner = tenants.find_owner("limited");
    let others = Vec::from_iter((0..NODE_COUNT).filter(|&index| index != owner));
    for indexes in [&[0, 1, 2, 3][..], &[owner], &others[..1], &others] {
        let rate = tenants.measure_admitted_rate(indexes).await;
        assert!((RATE * 95 / 100..=RATE * 105 / 100).contains(&rate), "{rate} through {indexes:?}");
        sleep(Duration::from_secs(2)).await;
    }
    tenants.cluster.set_state(owner, ProcessState::Paused);
    let rate = tenants.measure_admitted_rate(&others).await;
    // The next owner starts with a full bucket.
    assert!((RATE / 2..=RATE * 130 / 100).contains(&rate), "{rate} during the failure");
}
