//! A query of several namespaces, or of a base and its overlay, has the answer of one namespace with
//! the visible rows. All durations are virtual.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use http::Request;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster};
use crate::cluster::scatter::{
    configure_units, create_hybrid_query, create_row, extract_answer, generate_query,
};

const NODE_COUNT: usize = 4;

/// Ids ascend with the names of the bases, so that the merged namespace orders ties alike.
const ID_RANGE: u64 = 100_000;

/// The first is scattered, and the last is empty.
const ROW_COUNTS: [u64; 5] = [900, 150, 20, 1, 0];

/// Bases `base-N` with even ids, overlays `edits-N` with odd ids, and a model of their rows.
struct Fixture {
    cluster: TestCluster,
    reference_cluster: TestCluster,
    rows: BTreeMap<String, BTreeMap<u64, Value>>,
    versions: BTreeMap<String, u64>,
}

fn create_schema() -> Value {
    json!({
        "id": "uint",
        "vector": {"type": "[4]f32", "ann": true},
        "text": {"type": "string", "full_text_search": true, "regex": true},
        "path": "string",
        "size": "int",
        "is_deleted": "bool",
    })
}

async fn write_rows(client: &Client, rows: Vec<Value>, deletes: Vec<u64>) -> u64 {
    let body = json!({
        "upsert_rows": rows,
        "deletes": deletes,
        "schema": create_schema(),
        "distance_metric": "euclidean_squared",
        "create_namespace": true,
        "allow_missing_vectors": true,
    });
    client.send_write(body).await.unwrap()["snapshot_version"].as_u64().unwrap()
}

fn describe_overlay(index: usize) -> Value {
    let name = format!("edits-{index}");
    json!({"namespace": name, "shadow_by": "path", "tombstone_attribute": "is_deleted"})
}

/// Removes `$namespace` from each row, after checking it against the row's id.
fn extract_merged_answer(mut response: Value) -> Value {
    response.as_object_mut().unwrap().remove("snapshot_versions");
    let results = match response.get("results") {
        Some(_) => &mut response["results"].as_array_mut().unwrap()[..],
        None => std::slice::from_mut(&mut response),
    };
    let lists = results.iter_mut().filter_map(|result| result.get_mut("rows")?.as_array_mut());
    for row in lists.flatten() {
        let id = row["id"].as_u64().unwrap();
        let expected = format!("{}-{}", ["base", "edits"][id as usize % 2], id / ID_RANGE);
        assert_eq!(row.as_object_mut().unwrap().remove("$namespace"), Some(expected.into()));
    }
    extract_answer(response)
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start_configured(NODE_COUNT, configure_units).await;
        let reference_cluster = TestCluster::start(1).await;
        let (rows, versions) = Default::default();
        let mut fixture = Self { cluster, reference_cluster, rows, versions };
        for (index, row_count) in ROW_COUNTS.into_iter().enumerate() {
            for start in (0..row_count.max(1)).step_by(200) {
                let ids =
                    (start..row_count.min(start + 200)).map(|n| index as u64 * ID_RANGE + 2 * n);
                let rows = ids.map(|id| create_row(id, 0)).collect();
                fixture.write(&format!("base-{index}"), rows, Vec::new()).await;
            }
            fixture.write(&format!("edits-{index}"), Vec::new(), Vec::new()).await;
        }
        fixture
    }

    async fn write(&mut self, name: &str, rows: Vec<Value>, deletes: Vec<u64>) {
        let model = self.rows.entry(name.into()).or_default();
        model.retain(|id, _| !deletes.contains(id));
        model.extend(rows.iter().map(|row| (row["id"].as_u64().unwrap(), row.clone())));
        let version = write_rows(&self.cluster.create_client(0, name), rows, deletes).await;
        self.versions.insert(name.into(), version);
    }

    /// Upserts and deletes rows of base `index`, or of its overlay, some of whose rows are tombstones.
    async fn edit_rows(&mut self, random: &mut StdRng, index: usize, is_overlay: bool) {
        let id_count = if is_overlay { 12 } else { ROW_COUNTS[index] + 4 };
        let numbers = rand::seq::index::sample(random, id_count as usize, 4).into_iter();
        let mut ids = Vec::from_iter(
            numbers.map(|n| index as u64 * ID_RANGE + 2 * n as u64 + u64::from(is_overlay)),
        );
        let deletes = ids.split_off(3);
        let rows = ids.into_iter().map(|id| {
            let mut row = create_row(id, random.random_range(1..1000));
            match random.random_range(0..8) {
                0 if is_overlay => row = json!({"id": id, "path": row["path"], "is_deleted": true}),
                1 if is_overlay => row["is_deleted"] = true.into(),
                2 => drop(row.as_object_mut().unwrap().remove("path")),
                _ => {}
            }
            row
        });
        let name = format!("{}-{index}", if is_overlay { "edits" } else { "base" });
        self.write(&name, rows.collect(), deletes).await;
    }

    /// Returns a namespace with the visible rows of `targets`: the index of a base, and whether it has
    /// its overlay.
    async fn create_reference(&self, targets: &[(usize, bool)]) -> Client {
        let mut visible_rows = Vec::new();
        for &(index, has_overlay) in targets {
            let edits = self.rows[&format!("edits-{index}")].values().filter(|_| has_overlay);
            let is_shadowed = |row: &Value| {
                !row["path"].is_null() && edits.clone().any(|edit| edit["path"] == row["path"])
            };
            let base = self.rows[&format!("base-{index}")].values();
            visible_rows.extend(base.filter(|row| !is_shadowed(row)).cloned());
            visible_rows.extend(edits.filter(|row| row["is_deleted"] != true).cloned());
        }
        let reference = self.reference_cluster.create_client(0, "merged");
        let _ = reference.delete_namespace().await;
        write_rows(&reference, visible_rows, Vec::new()).await;
        reference
    }

    /// A single base with an overlay uses the route of its namespace.
    async fn send_query(&self, node: usize, targets: &[(usize, bool)], mut query: Value) -> Value {
        let client = self.cluster.create_client(node, &format!("base-{}", targets[0].0));
        let describe_target = |&(index, has_overlay): &(usize, bool)| match has_overlay {
            true => {
                json!({"namespace": format!("base-{index}"), "overlay": describe_overlay(index)})
            }
            false => json!(format!("base-{index}")),
        };
        let result = if let &[(index, true)] = targets {
            query["overlay"] = describe_overlay(index);
            client.send_query(query.clone()).await
        } else {
            query["namespaces"] = targets.iter().map(describe_target).collect();
            client.send_union_query(query.clone()).await
        };
        let response = result.unwrap_or_else(|code| panic!("{query}: {code}"));
        let versions = response["snapshot_versions"].as_object().unwrap();
        assert_eq!(versions.len(), targets.len() + targets.iter().filter(|t| t.1).count());
        for (name, version) in versions {
            assert!(version.as_u64().unwrap() >= self.versions[name], "{name}: {version}");
        }
        response
    }

    /// Returns the duration of the query.
    async fn assert_equal_answer(
        &self,
        (node, reference): (usize, &Client),
        targets: &[(usize, bool)],
        query: Value,
    ) -> Duration {
        let expected = extract_answer(reference.send_query(query.clone()).await.unwrap());
        let started_at = Instant::now();
        let response = self.send_query(node, targets, query.clone()).await;
        assert_eq!(extract_merged_answer(response), expected, "{targets:?}: {query}");
        started_at.elapsed()
    }

    async fn drop_caches(&self) {
        let get_engine = |index| self.cluster.get_node(index).get_engine();
        join_all((0..NODE_COUNT).map(|index| get_engine(index).drop_caches())).await;
        self.cluster.take_requested_keys();
    }
}

const ALL_TARGETS: [(usize, bool); 5] = [(0, true), (1, true), (2, false), (3, true), (4, false)];

#[tokio::test(start_paused = true)]
async fn random_queries_have_the_answers_of_one_merged_namespace() {
    let (mut fixture, random) = (Fixture::start().await, &mut StdRng::seed_from_u64(0));
    for round in 0..40 {
        let mut targets = Vec::from_iter((0..5).map(|index| (index, random.random_bool(0.5))));
        targets.shuffle(random);
        targets.truncate(if round % 3 == 0 { 1 } else { random.random_range(2..=5) });
        for &(index, _) in &targets {
            let is_overlay = random.random_bool(0.7);
            fixture.edit_rows(random, index, is_overlay).await;
        }
        if round % 5 == 4 {
            fixture.drop_caches().await;
        }
        let reference = fixture.create_reference(&targets).await;
        for _ in 0..15 {
            let clients = (random.random_range(0..NODE_COUNT), &reference);
            fixture.assert_equal_answer(clients, &targets, generate_query(random)).await;
        }
        // In four dimensions, an approximate search finds every neighbor.
        let vector = [(); 4].map(|()| random.random_range(0.0..4.0));
        let [approximate, exact] = ["ANN", "kNN"].map(|operator| {
            json!({"rank_by": ["vector", operator, vector], "filters": ["id", "Gte", 0], "top_k": 10})
        });
        let list_distances = |response: Value| {
            Vec::from_iter(
                response["rows"].as_array().unwrap().iter().map(|row| row["$dist"].clone()),
            )
        };
        let response = extract_merged_answer(fixture.send_query(0, &targets, approximate).await);
        let expected = reference.send_query(exact).await.unwrap();
        assert_eq!(list_distances(response), list_distances(expected), "{targets:?}");
    }
    sleep(Duration::from_millis(100)).await;
    assert!((0..NODE_COUNT).all(|index| fixture.cluster.get_node(index).count_sessions() == 0));
}

#[tokio::test(start_paused = true)]
async fn overlay_follows_the_commits_of_its_base() {
    let (mut fixture, random) = (Fixture::start().await, &mut StdRng::seed_from_u64(1));
    for index in [0, 1] {
        let targets = [(index, true)];
        for round in 0..15 {
            fixture.edit_rows(random, index, round % 4 == 0).await;
            let reference = fixture.create_reference(&targets).await;
            for node in (0..NODE_COUNT).cycle().take(10) {
                let query = generate_query(random);
                fixture.assert_equal_answer((node, &reference), &targets, query).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_query_fails_when_a_node_is_killed_or_paused() {
    for (victim, state) in (1..NODE_COUNT)
        .flat_map(|index| [ProcessState::Killed, ProcessState::Paused].map(|state| (index, state)))
    {
        let (mut fixture, random) = (Fixture::start().await, &mut StdRng::seed_from_u64(2));
        for index in [0, 1, 3] {
            fixture.edit_rows(random, index, true).await;
        }
        let (reference, fixture) = (&fixture.create_reference(&ALL_TARGETS).await, &fixture);
        // The fault meets queries in each of their phases.
        let queries = (0..30).map(|index| {
            let query = generate_query(random);
            async move {
                sleep(Duration::from_millis(if index < 20 { index } else { 40 * index })).await;
                fixture.assert_equal_answer((0, reference), &ALL_TARGETS, query).await
            }
        });
        let queries = join_all(Vec::from_iter(queries));
        let fail_node = async {
            sleep(Duration::from_millis(15)).await;
            fixture.cluster.set_state(victim, state);
        };
        let duration = futures::join!(queries, fail_node).0.into_iter().max().unwrap();
        assert!(duration < Duration::from_millis(750), "node {victim} {state:?}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn storage_outage_fails_a_strong_query_and_no_eventual_one() {
    let fixture = Fixture::start().await;
    let mut query = json!({"rank_by": ["text", "BM25", "w1"], "top_k": 5});
    let targets = [(1, true), (2, false)];
    let mut expected = Value::Null;
    for _ in 0..3 {
        expected = extract_merged_answer(fixture.send_query(0, &targets, query.clone()).await);
        sleep(Duration::from_secs(1)).await;
    }
    fixture.cluster.set_storage_fault(0..NODE_COUNT, Some(StorageFault::Refuse));
    sleep(Duration::from_secs(5)).await;
    let mut strong_query = query.clone();
    strong_query["namespaces"] = json!(["base-1", "base-2"]);
    let result = fixture.cluster.create_client(0, "").send_union_query(strong_query).await;
    assert_eq!(result, Err("unavailable".into()));
    query["consistency"] = json!({"level": "eventual"});
    assert_eq!(extract_merged_answer(fixture.send_query(0, &targets, query).await), expected);
}

#[tokio::test(start_paused = true)]
async fn cold_query_takes_the_rounds_of_one_namespace_and_an_overlay_one_more() {
    let (mut fixture, random) = (Fixture::start().await, &mut StdRng::seed_from_u64(3));
    // This overlay has an object, so its values take a round.
    let rows = (0..60).map(|number| create_row(ID_RANGE + 2 * number + 1, 0));
    fixture.write("edits-1", rows.collect(), Vec::new()).await;
    fixture.edit_rows(random, 2, true).await;
    let count_rounds = |response: Value| response["performance"]["storage_round_trips"].as_u64();
    fixture.drop_caches().await;
    let single = fixture.cluster.create_client(0, "base-1").send_query(create_hybrid_query()).await;
    let round_count = count_rounds(single.unwrap()).unwrap();
    for (targets, added_count) in
        [(&[(1, false), (2, false), (3, false)][..], 0), (&[(1, true)], 1)]
    {
        fixture.drop_caches().await;
        let response = fixture.send_query(0, targets, create_hybrid_query()).await;
        let count = count_rounds(response).unwrap();
        assert!((round_count..=round_count + added_count).contains(&count), "{targets:?}: {count}");
    }
}

#[tokio::test(start_paused = true)]
async fn cold_queries_succeed_while_a_purge_deletes_their_segments() {
    let (mut fixture, random) = (Fixture::start().await, &mut StdRng::seed_from_u64(6));
    let targets = [(1, true), (2, false)];
    fixture.edit_rows(random, 1, true).await;
    fixture.edit_rows(random, 1, false).await;
    let reference = fixture.create_reference(&targets).await;
    let client = fixture.cluster.create_client(0, "base-1");
    let purge = || Request::post("/v2/namespaces/base-1/purge").body(Bytes::new()).unwrap();
    fixture.drop_caches().await;
    let queries = (0..40).map(async |index| {
        sleep(Duration::from_millis(25 * index)).await;
        fixture.drop_caches().await;
        fixture
            .assert_equal_answer(
                (1, &reference),
                &targets,
                json!({"rank_by": ["text", "BM25", "w1"], "top_k": 9}),
            )
            .await
    });
    assert_eq!(futures::join!(join_all(queries), client.send_request(purge())).1.0, 200);
}

#[tokio::test(start_paused = true)]
async fn cluster_of_format_version_3_refuses_the_query() {
    let cluster =
        TestCluster::start_configured(1, |config| config.cluster.format_version_max = 3).await;
    let client = cluster.create_client(0, "a");
    client.write_value(1).await.unwrap();
    let query = json!({"namespaces": ["a"], "rank_by": ["id", "asc"], "top_k": 1});
    assert_eq!(client.send_union_query(query).await, Err("invalid_request".into()));
}

#[tokio::test(start_paused = true)]
async fn warm_query_reads_no_storage() {
    let (mut fixture, random) = (Fixture::start().await, &mut StdRng::seed_from_u64(4));
    fixture.edit_rows(random, 0, true).await;
    for _ in 0..5 {
        fixture.send_query(1, &ALL_TARGETS, create_hybrid_query()).await;
        sleep(Duration::from_secs(2)).await;
    }
    let response = fixture.send_query(2, &ALL_TARGETS, create_hybrid_query()).await;
    assert_eq!(response["performance"]["storage_requests"], 0);
}

#[tokio::test(start_paused = true)]
async fn largest_query_has_every_namespace_and_a_large_result() {
    let cluster = TestCluster::start(NODE_COUNT).await;
    let names = Vec::from_iter((0..256).map(|index| format!("repository-{index:03}")));
    for chunk in names.chunks(32) {
        let write = async |name: &String| {
            let rows =
                (0..2).map(|id| json!({"id": id, "key": format!("{name}{id}").repeat(1000)}));
            let body = json!({"upsert_rows": Vec::from_iter(rows)});
            cluster.create_client(0, name).send_write(body).await.unwrap();
        };
        join_all(chunk.iter().map(write)).await;
    }
    let client = cluster.create_client(1, "");
    let query = json!({"namespaces": names, "rank_by": ["id", "desc"], "top_k": 300});
    let response = client.send_union_query(query).await.unwrap();
    let expected = [1, 0]
        .into_iter()
        .flat_map(|id| names.iter().map(move |name| json!({"id": id, "$namespace": name})));
    assert_eq!(response["rows"], Value::from_iter(expected.take(300)));
    // Each namespace's groups exceed its share of the unreserved memory.
    let query = json!({"namespaces": names, "aggregate_by": {"n": ["Count"]}, "group_by": ["key"]});
    let response = client.send_union_query(query).await.unwrap();
    assert_eq!(response["aggregation_groups"].as_array().unwrap().len(), 512);
}

/// The namespaces have three times the bytes of the block cache, and of the head cache.
#[tokio::test(start_paused = true)]
async fn query_of_cold_namespaces_loads_none_and_displaces_no_busy_one() {
    let cluster = TestCluster::start_configured(1, |config| {
        config.cache.memory_capacity = 8 << 20;
        config.engine.head_cache_bytes = 2 << 20;
        config.engine.tail_bytes = 200 << 10;
    })
    .await;
    let names = Vec::from_iter((0..64).map(|index| format!("repository-{index}")));
    let mut random = StdRng::seed_from_u64(5);
    for name in names.iter().map(String::as_str).chain(["busy"]) {
        for (id, length) in [(0, 500_000), (1, 120_000)] {
            let padding = Alphanumeric.sample_string(&mut random, length);
            let schema = json!({"padding": {"type": "string", "filterable": false}});
            let body = json!({"upsert_rows": [{"id": id, "padding": padding}], "schema": schema});
            cluster.create_client(0, name).send_write(body).await.unwrap();
        }
    }
    cluster.get_node(0).get_engine().drop_caches().await;
    let client = cluster.create_client(0, "busy");
    let query = json!({"rank_by": ["id", "asc"], "top_k": 2, "include_attributes": true});
    let count_read_bytes = async |query_count| {
        let mut byte_count = 0;
        for _ in 0..query_count {
            let response = client.send_query(query.clone()).await.unwrap();
            byte_count += response["performance"]["storage_bytes"].as_u64().unwrap();
            sleep(Duration::from_millis(20)).await;
        }
        byte_count
    };
    count_read_bytes(50).await;
    cluster.take_requested_keys();
    let loaded_bytes = cluster.get_counter(0, "prefetch_bytes").await;
    let mut union_query = query.clone();
    union_query["namespaces"] = json!(names);
    let (byte_count, response) =
        futures::join!(count_read_bytes(100), client.send_union_query(union_query));
    assert_eq!(byte_count, 0);
    let mut keys = cluster.take_requested_keys();
    keys.retain(|key| key.contains("repository-"));
    assert_eq!(cluster.get_counter(0, "prefetch_bytes").await, loaded_bytes);
    assert_eq!(response.unwrap()["performance"]["storage_requests"], keys.len());
}
