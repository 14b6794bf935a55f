//! One query runs on many nodes, and gives the answer of one node. All durations are virtual.

mod cold_searches;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use coldtier_engine::{Consistency, NamespaceName};
use coldtier_index::model::{Aggregate, AggregateQuery, Query, QueryRequest};
use coldtier_server::NodeConfig;
use coldtier_storage::RequestClass;
use coldtier_storage::backend::{self, Operation};
use coldtier_storage::keys::get_head_key;
use futures::future::join_all;
use http::{Request, StatusCode};
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster};

const NODE_COUNT: usize = 5;
const SEGMENT_COUNT: u64 = 6;
const SEGMENT_ROW_COUNT: u64 = 200;
const ROW_COUNT: u64 = SEGMENT_COUNT * SEGMENT_ROW_COUNT;

pub(super) fn configure_units(config: &mut NodeConfig) {
    config.engine.scan_part_bytes = 512;
    config.engine.tail_bytes = 8 << 10;
    config.engine.segment_row_count_max = SEGMENT_ROW_COUNT * 3 / 2;
    config.engine.scattered_row_count_min = 2 * SEGMENT_ROW_COUNT;
}

/// A scattered namespace of node 0, and an equal one that a single node searches as one unit.
struct Fixture {
    cluster: TestCluster,
    name: String,
    owner: Client,
    _reference_cluster: TestCluster,
    reference: Client,
}

/// The first segment has most rows with the word `skew`, and the long texts. Many rows tie.
pub(super) fn create_row(id: u64, version: u64) -> Value {
    let mut random = StdRng::seed_from_u64(id << 20 | version);
    let is_skewed = id.is_multiple_of(SEGMENT_COUNT);
    let word_count = random.random_range(1..if is_skewed { 40 } else { 5 });
    let mut words = Vec::from_iter((0..word_count).map(|_| generate_word(&mut random)));
    words.extend(random.random_bool(if is_skewed { 0.5 } else { 0.02 }).then(|| "skew".into()));
    json!({
        "id": id,
        "vector": generate_vector(&mut random),
        "text": words.join(" "),
        "path": format!("src/{}/{}.rs", random.random_range(0..4), random.random_range(0..10)),
        "size": random.random_range(0..20),
    })
}

fn generate_word(random: &mut StdRng) -> String {
    let bound = random.random_range(1..30);
    format!("w{}", random.random_range(0..bound))
}

fn generate_vector(random: &mut StdRng) -> [f32; 4] {
    [(); 4].map(|()| random.random_range(0..5) as f32)
}

fn generate_row_query(random: &mut StdRng) -> Value {
    let text = format!("skew {} {}", generate_word(random), generate_word(random));
    let direction = *["asc", "desc"].choose(random).unwrap();
    let (ranking_index, limit) = (random.random_range(0..5), random.random_range(1..30));
    let rank_by = match ranking_index {
        0 | 1 => json!(["text", "BM25", text]),
        2 => json!(["vector", "kNN", generate_vector(random)]),
        3 => json!(["size", direction]),
        _ => json!(["id", direction]),
    };
    let limit = match random.random_bool(0.2) {
        true => json!({"total": limit, "per": {"attributes": ["path"], "limit": 1}}),
        false => json!(limit),
    };
    let mut query = json!({"rank_by": rank_by, "limit": limit, "filters": generate_filter(random)});
    if random.random_bool(0.7) {
        query["include_attributes"] = json!(["text", "path"]);
    }
    if random.random_bool(0.3) {
        query["offset"] = random.random_range(0..20).into();
    }
    if random.random_bool(0.2) {
        query["compute_attributes"] = json!({"score": ["text", "BM25", "w1 skew"]});
    }
    if ranking_index == 0 {
        query["compute_attributes"]["marks"] = json!(["Highlight", "text"]);
    }
    query
}

fn generate_filter(random: &mut StdRng) -> Value {
    match random.random_range(0..6) {
        0 => json!(["path", "Glob", "src/1/*"]),
        1 => json!(["text", "Regex", "w1[0-9] w[0-3]"]),
        2 => json!(["text", "ContainsTokenSequence", "w0 w1"]),
        3 => json!(["size", "In", [1, 2, 3, 19]]),
        _ => json!(["id", "Gte", 0]),
    }
}

pub(super) fn generate_query(random: &mut StdRng) -> Value {
    let aggregates = json!({"count": ["Count"], "total": ["Sum", "size"]});
    let filter = generate_filter(random);
    match random.random_range(0..8) {
        0 => json!({"aggregate_by": aggregates, "filters": filter}),
        1 => {
            json!({"aggregate_by": aggregates, "filters": filter, "group_by": ["path"], "top_k": 9})
        }
        2 | 3 => {
            let queries = [(); 2].map(|()| generate_row_query(random));
            match queries.iter().any(|query| query.get("compute_attributes").is_some()) {
                true => json!({"queries": queries}),
                false => json!({"queries": queries, "rerank_by": ["RRF"]}),
            }
        }
        _ => generate_row_query(random),
    }
}

pub(super) fn create_hybrid_query() -> Value {
    let create_query =
        |rank_by| json!({"rank_by": rank_by, "top_k": 10, "include_attributes": ["text"]});
    let rankings = [json!(["vector", "ANN", [1, 2, 3, 4]]), json!(["text", "BM25", "skew w7"])];
    json!({"queries": rankings.map(create_query), "rerank_by": ["RRF"]})
}

/// Removes the fields that describe the execution.
pub(super) fn extract_answer(mut response: Value) -> Value {
    let fields = response.as_object_mut().unwrap();
    fields.retain(|name, _| !["performance", "billing", "snapshot_version"].contains(&&**name));
    response
}

impl Fixture {
    async fn start() -> Self {
        Self::start_configured(|_| ()).await
    }

    async fn start_configured(configure_node: impl Fn(&mut NodeConfig) + 'static) -> Self {
        let cluster = TestCluster::start_configured(NODE_COUNT, move |config| {
            configure_units(config);
            configure_node(config);
        })
        .await;
        let (name, reference_cluster) = (cluster.find_namespace(0), TestCluster::start(1).await);
        let (owner, reference) =
            (cluster.create_client(0, &name), reference_cluster.create_client(0, &name));
        let fixture =
            Self { cluster, name, owner, _reference_cluster: reference_cluster, reference };
        for index in 0..SEGMENT_COUNT {
            fixture.upsert_rows((index..ROW_COUNT).step_by(SEGMENT_COUNT as usize), 0).await;
        }
        fixture.upsert_rows(0..3, 1).await;
        fixture
    }

    async fn send_write(&self, body: Value) {
        self.reference.send_write(body.clone()).await.unwrap();
        self.owner.send_write(body).await.unwrap();
    }

    async fn upsert_rows(&self, ids: impl Iterator<Item = u64>, version: u64) {
        let rows = Vec::from_iter(ids.map(|id| create_row(id, version)));
        let schema = json!({"text": {"type": "string", "full_text_search": true, "regex": true}});
        let metric = "euclidean_squared";
        self.send_write(json!({"upsert_rows": rows, "schema": schema, "distance_metric": metric}))
            .await;
    }

    /// Returns the duration of the scattered query.
    async fn assert_equal_answer(&self, client: &Client, query: Value) -> Duration {
        let expected = self.reference.send_query(query.clone()).await.map(extract_answer);
        assert!(expected.is_ok(), "{query}: {expected:?}");
        let started_at = Instant::now();
        assert_eq!(client.send_query(query.clone()).await.map(extract_answer), expected, "{query}");
        started_at.elapsed()
    }

    /// Sends 20 queries a second to the owner, and returns the duration of the slowest.
    async fn run_queries(&self, seconds: u64) -> Duration {
        let mut random = StdRng::seed_from_u64(seconds);
        let queries = (0..20 * seconds).map(|index| {
            let query = generate_query(&mut random);
            async move {
                sleep(Duration::from_millis(50 * index)).await;
                self.assert_equal_answer(&self.owner, query).await
            }
        });
        join_all(queries).await.into_iter().max().unwrap()
    }

    async fn list_counters(&self, nodes: Range<usize>, name: &str) -> Vec<u64> {
        join_all(nodes.map(|index| self.cluster.get_counter(index, name))).await
    }

    /// Returns the node other than the owner that runs the most tasks of some queries.
    async fn find_busiest_worker(&self) -> usize {
        let earlier_counts = self.list_counters(0..NODE_COUNT, "unit_tasks").await;
        for _ in 0..3 {
            self.owner.send_query(create_hybrid_query()).await.unwrap();
        }
        let counts = self.list_counters(0..NODE_COUNT, "unit_tasks").await;
        let index = (1..NODE_COUNT).max_by_key(|&i| counts[i] - earlier_counts[i]).unwrap();
        assert!(counts[index] > earlier_counts[index]);
        index
    }

    async fn drop_caches(&self) {
        let get_engine = |index| self.cluster.get_node(index).get_engine();
        join_all((0..NODE_COUNT).map(|index| get_engine(index).drop_caches())).await;
        self.cluster.take_requested_keys();
    }

    /// Returns the keys of segments that were requested since the last call.
    fn take_segment_keys(&self) -> Vec<String> {
        let head_key = get_head_key(&self.name);
        let directory = head_key.strip_suffix("head").unwrap();
        let mut keys = self.cluster.take_requested_keys();
        keys.retain(|key| key.starts_with(directory) && *key != head_key);
        keys
    }

    async fn send_empty_request(&self, request: http::request::Builder) -> StatusCode {
        self.owner.send_request(request.body(Bytes::new()).unwrap()).await.0
    }
}

#[tokio::test(start_paused = true)]
async fn random_queries_have_the_answers_of_one_unit_between_writes() {
    let (fixture, mut random) = (Fixture::start().await, StdRng::seed_from_u64(0));
    for version in 2..22 {
        let client =
            fixture.cluster.create_client(random.random_range(0..NODE_COUNT), &fixture.name);
        for _ in 0..20 {
            fixture.assert_equal_answer(&client, generate_query(&mut random)).await;
        }
        let ids = BTreeSet::from_iter((0..4).map(|_| random.random_range(0..ROW_COUNT)));
        match version % 5 {
            0 => fixture.send_write(json!({"delete_by_filter": ["size", "Eq", version / 5]})).await,
            1 => fixture.drop_caches().await,
            _ => fixture.upsert_rows(ids.into_iter(), version).await,
        }
    }
    assert_eq!(fixture.cluster.get_counter(0, "scattered_queries").await, 400);
    let task_counts = fixture.list_counters(1..NODE_COUNT, "unit_tasks").await;
    assert!(task_counts.iter().filter(|&&count| count > 0).count() >= 2, "{task_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn pages_of_rows_that_tie_in_all_units_list_each_id_once() {
    let fixture = Fixture::start().await;
    let filter = json!(["size", "Eq", 7]);
    let query = json!({"rank_by": ["id", "asc"], "filters": filter, "top_k": 1000});
    let expected = fixture.reference.query_ids(query).await;
    let mut ids = Vec::new();
    while ids.len() < expected.len() {
        let offset = ids.len();
        let query =
            json!({"rank_by": ["size", "desc"], "filters": filter, "limit": 7, "offset": offset});
        ids.extend(fixture.owner.query_ids(query).await);
    }
    assert_eq!(ids, expected);
}

#[tokio::test(start_paused = true)]
async fn small_namespace_and_cluster_of_format_version_3_scatter_nothing() {
    let configurations: [fn(&mut NodeConfig); 2] = [
        |config| config.engine.scattered_row_count_min = 100 * ROW_COUNT,
        |config| config.cluster.format_version_max = 3,
    ];
    for configure_node in configurations {
        let fixture = Fixture::start_configured(configure_node).await;
        fixture.run_queries(1).await;
        assert_eq!(fixture.list_counters(0..NODE_COUNT, "unit_tasks").await, [0; NODE_COUNT]);
    }
}

#[tokio::test(start_paused = true)]
async fn saves_make_the_coordinator_resend_no_segment() {
    let fixture = Fixture::start().await;
    fixture.run_queries(5).await;
    fixture.run_queries(5).await;
    let earlier_count = fixture.cluster.get_counter(0, "unit_descriptions").await;
    for version in 2..12 {
        fixture.upsert_rows(10 * version..10 * version + 3, version).await;
        fixture.owner.send_query(create_hybrid_query()).await.unwrap();
    }
    assert_eq!(fixture.cluster.get_counter(0, "unit_descriptions").await, earlier_count);
}

#[tokio::test(start_paused = true)]
async fn hint_warms_the_workers_and_each_object_is_loaded_once() {
    let fixture = Fixture::start().await;
    fixture.drop_caches().await;
    let hint = Request::get(format!("/v1/namespaces/{}/hint_cache_warm", fixture.name));
    assert_eq!(fixture.send_empty_request(hint).await, StatusCode::OK);
    sleep(Duration::from_secs(2)).await;
    let (keys, cluster) = (BTreeSet::from_iter(fixture.take_segment_keys()), &fixture.cluster);
    let get_length = |key: &String| cluster.environment.store.get_object(key).unwrap().len() as u64;
    let stored_bytes: u64 = keys.iter().map(get_length).sum();
    let loaded_bytes = fixture.list_counters(0..NODE_COUNT, "prefetch_bytes").await;
    assert!(loaded_bytes.iter().sum::<u64>() <= stored_bytes, "{loaded_bytes:?}, {stored_bytes}");
    assert!(loaded_bytes[0] < stored_bytes, "{loaded_bytes:?}, {stored_bytes}");
    fixture.owner.send_query(create_hybrid_query()).await.unwrap();
    assert_eq!(fixture.take_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn branch_finds_the_objects_of_its_source_cached() {
    let fixture = Fixture::start().await;
    fixture.drop_caches().await;
    fixture.owner.send_query(create_hybrid_query()).await.unwrap();
    let branch = fixture.cluster.create_client(1, &fixture.cluster.find_namespace(1));
    branch.send_write(json!({"branch_from_namespace": fixture.name})).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    fixture.take_segment_keys();
    fixture
        .assert_equal_answer(&branch, json!({"rank_by": ["text", "BM25", "w1"], "top_k": 9}))
        .await;
    assert_eq!(fixture.take_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn busy_namespace_stays_warm_and_quick_when_a_worker_is_killed_or_paused() {
    for state in [ProcessState::Killed, ProcessState::Paused] {
        let mut fixture = Fixture::start().await;
        fixture.drop_caches().await;
        fixture.run_queries(5).await;
        let healthy_duration = fixture.run_queries(2).await;
        match (state, fixture.find_busiest_worker().await) {
            (ProcessState::Killed, index) => fixture.cluster.kill_node(index),
            (_, index) => fixture.cluster.set_state(index, state),
        }
        let duration = fixture.run_queries(10).await;
        assert!(duration < 4 * healthy_duration, "{state:?}: {duration:?}, {healthy_duration:?}");
        assert!(duration < Duration::from_millis(60), "{state:?}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_copy_of_a_unit_is_replaced_within_the_limit_of_a_query() {
    for state in [ProcessState::Killed, ProcessState::Paused] {
        let mut fixture = Fixture::start().await;
        fixture.drop_caches().await;
        match (state, fixture.find_busiest_worker().await) {
            (ProcessState::Killed, index) => fixture.cluster.kill_node(index),
            (_, index) => fixture.cluster.set_state(index, state),
        }
        let duration = fixture.run_queries(2).await;
        assert!(duration < Duration::from_millis(750), "{state:?}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn coordinator_answers_alone_if_no_worker_reaches_storage() {
    let fixture = Fixture::start().await;
    fixture.drop_caches().await;
    fixture.cluster.set_storage_fault(1..NODE_COUNT, Some(StorageFault::Refuse));
    fixture.run_queries(1).await;
}

#[tokio::test(start_paused = true)]
async fn missing_object_fails_the_query_instead_of_leaving_out_its_rows() {
    let fixture = Fixture::start().await;
    fixture.drop_caches().await;
    fixture.owner.send_query(create_hybrid_query()).await.unwrap();
    for key in BTreeSet::from_iter(fixture.take_segment_keys()) {
        let store = &fixture.cluster.environment.store;
        let contents = store.get_object(&key).unwrap();
        let (operation, class) = (Operation::Delete, RequestClass::Foreground);
        store
            .apply_request(backend::Request { key: key.clone(), operation, class, sink: None })
            .unwrap();
        fixture.drop_caches().await;
        let count = json!({"aggregate_by": {"count": ["Count"]}, "filters": ["size", "Gt", 3]});
        for query in [create_hybrid_query(), count] {
            assert_eq!(fixture.owner.send_query(query).await, Err("internal".into()));
        }
        store.put_object(&key, contents);
    }
}

#[tokio::test(start_paused = true)]
async fn scan_of_a_small_namespace_uses_other_nodes_without_waiting_for_their_caches() {
    let fixture =
        Fixture::start_configured(|config| config.engine.scattered_row_count_min = 2 * ROW_COUNT)
            .await;
    fixture.run_queries(1).await;
    fixture.drop_caches().await;
    fixture.owner.send_query(create_hybrid_query()).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    let count = json!({"aggregate_by": {"n": ["Count"]}, "filters": ["text", "ContainsTokenSequence", "w0 w1"]});
    let mut owner_task_counts = Vec::new();
    for _ in 0..2 {
        let earlier_count = fixture.cluster.get_counter(0, "unit_tasks").await;
        let duration = fixture.assert_equal_answer(&fixture.owner, count.clone()).await;
        assert!(duration < Duration::from_millis(20), "{duration:?}");
        owner_task_counts.push(fixture.cluster.get_counter(0, "unit_tasks").await - earlier_count);
        sleep(Duration::from_secs(1)).await;
    }
    assert!(2 * owner_task_counts[1] < owner_task_counts[0], "{owner_task_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn worker_that_drains_leaves_its_objects_cached() {
    let mut fixture = Fixture::start().await;
    fixture.drop_caches().await;
    let index = fixture.find_busiest_worker().await;
    sleep(Duration::from_secs(2)).await;
    let node = fixture.cluster.get_node(index);
    node.preload_successors().await;
    node.drain().await;
    node.leave().await;
    fixture.cluster.kill_node(index);
    sleep(Duration::from_secs(30)).await;
    fixture.take_segment_keys();
    fixture.owner.send_query(create_hybrid_query()).await.unwrap();
    assert_eq!(fixture.take_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn new_segment_of_a_busy_namespace_is_cached_before_its_first_query() {
    let fixture = Fixture::start().await;
    fixture.run_queries(5).await;
    fixture.upsert_rows(ROW_COUNT..ROW_COUNT + 100, 0).await;
    let response = fixture.owner.send_query(create_hybrid_query()).await.unwrap();
    assert_eq!(response["performance"]["storage_round_trips"], 0);
    let index = fixture.find_busiest_worker().await;
    fixture.cluster.set_state(index, ProcessState::Paused);
    assert!(fixture.run_queries(1).await < Duration::from_millis(60));
}

#[tokio::test(start_paused = true)]
async fn recall_is_measured_on_the_workers() {
    let fixture = Fixture::start().await;
    let request = Request::post(format!("/v1/namespaces/{}/_debug/recall", fixture.name));
    let request = request.body(json!({"num": 3}).to_string().into()).unwrap();
    assert_eq!(fixture.owner.send_request(request).await.1["avg_recall"], 1.0);
    assert_eq!(fixture.cluster.get_counter(0, "scattered_queries").await, 6);
}

#[tokio::test(start_paused = true)]
async fn burst_of_cold_queries_describes_each_unit_once_and_adds_no_storage_round() {
    let fixture = Fixture::start().await;
    fixture.drop_caches().await;
    let queries = (0..8).map(|_| fixture.owner.send_query(create_hybrid_query()));
    for response in join_all(queries).await {
        assert_eq!(response.unwrap()["performance"]["storage_round_trips"], 2);
    }
    let unit_count = BTreeSet::from_iter(fixture.take_segment_keys()).len() as u64;
    let description_count = fixture.cluster.get_counter(0, "unit_descriptions").await;
    assert!(description_count <= unit_count, "{description_count} for {unit_count} units");
}

#[tokio::test(start_paused = true)]
async fn large_rows_arrive_after_a_reservation() {
    let fixture = Fixture::start().await;
    let text = "x".repeat(100_000);
    let rows = (ROW_COUNT..ROW_COUNT + 30)
        .map(|id| json!({"id": id, "vector": [0, 0, 0, 0], "body": format!("{id}{text}")}));
    let schema = json!({"body": {"type": "string", "filterable": false}});
    fixture.send_write(json!({"upsert_rows": Vec::from_iter(rows), "schema": schema})).await;
    let query = json!({"rank_by": ["id", "desc"], "top_k": 40, "include_attributes": true});
    fixture.assert_equal_answer(&fixture.owner, query).await;
}

#[tokio::test(start_paused = true)]
async fn commit_does_not_wait_for_a_worker_that_cannot_cache_its_segment() {
    let fixture = Fixture::start_configured(|config| config.cache.memory_capacity = 0).await;
    fixture.run_queries(3).await;
    let rows = Vec::from_iter((ROW_COUNT..ROW_COUNT + 150).map(|id| create_row(id, 0)));
    let started_at = Instant::now();
    fixture.owner.send_write(json!({"upsert_rows": rows})).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_millis(500), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn query_restarts_on_a_newer_head_if_a_worker_finds_its_object_collected() {
    let fixture = Fixture::start_configured(|config| {
        config.engine.garbage_grace_period = Duration::from_millis(100);
        config.engine.restore_point_retention = Duration::ZERO;
    })
    .await;
    let (engine, name) = (fixture.cluster.get_node(1).get_engine(), &fixture.name);
    let name = NamespaceName::parse(name).unwrap();
    let query = AggregateQuery {
        aggregates: vec![("total".into(), Aggregate::Sum("size".into()))],
        filter: None,
        group_by: Vec::new(),
        limit: 1,
    };
    let request = QueryRequest { queries: vec![Query::Aggregate(query)], fusion: None };
    engine.drop_caches().await;
    let stale_version = engine.get_metadata(&name).await.unwrap().snapshot_version;
    fixture.send_write(json!({"delete_by_filter": ["size", "Lt", 12]})).await;
    sleep(Duration::from_secs(20)).await;
    let max_staleness = Some(Duration::from_secs(60));
    let consistency = Consistency { max_staleness, ..Consistency::default() };
    let outcome = engine.execute_query(&name, request.clone(), consistency).await.unwrap();
    let expected = engine.execute_query(&name, request, Consistency::default()).await.unwrap();
    assert!(outcome.snapshot_version > stale_version);
    assert_eq!(outcome.response, expected.response);
    assert_eq!(fixture.cluster.get_counter(1, "scattered_queries").await, 3);
}
