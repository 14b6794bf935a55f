//! Guards the cost of the standard mix. Time is virtual, so each count is the same in every run.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_bench::client::{decode_rows, encode_query, encode_write};
use coldtier_bench::corpus::{Source, SyntheticSource};
use coldtier_bench::model::{Query, Write};
use coldtier_bench::oracle::Oracle;
use coldtier_bench::queries::{PathCatalog, QueryArgs, QueryClass, Search};
use coldtier_bench::random::Random;
use coldtier_engine::NamespaceName;
use http::{Request, StatusCode};
use serde_json::Value;

use super::harness::{Client, TestCluster};

const NAMESPACE: &str = "repository";
const BATCH_ROW_COUNT: usize = 5000;
const SAMPLES_PER_CLASS: usize = 10;
const SAVE_COUNT: usize = 100;
const SAVE_ROW_COUNT_MAX: usize = 20;
const RECALL_MIN: f64 = 0.95;

/// Long enough for compaction to settle, and for a load to complete.
const IDLE_DURATION: Duration = Duration::from_secs(30);

/// A budget that exceeds the measured cost by this factor no longer guards it, and must be lowered.
const SLACK_FACTOR_MAX: f64 = 1.25;

/// Means for each query of the mix, or for each file save including its compaction.
#[derive(Debug, Default)]
struct Cost {
    cold_round_trips: f64,
    cold_gets: f64,
    cold_megabytes: f64,
    scanned_codes: f64,
    warm_storage_requests: f64,
    save_puts: f64,
    save_put_megabytes: f64,
}

#[tokio::test(start_paused = true)]
async fn mix_on_10_000_rows_is_within_its_budget() {
    let budget = Cost {
        cold_round_trips: 3.05,
        cold_gets: 9.7,
        cold_megabytes: 1.35,
        scanned_codes: 6900.0,
        warm_storage_requests: 0.0,
        save_puts: 1.2,
        save_put_megabytes: 0.58,
    };
    check_cost(&measure_cost(10_000).await, &budget);
}

#[tokio::test(start_paused = true)]
async fn mix_on_50_000_rows_is_within_its_budget() {
    let budget = Cost {
        cold_round_trips: 3.05,
        cold_gets: 15.5,
        cold_megabytes: 1.55,
        scanned_codes: 4800.0,
        warm_storage_requests: 0.0,
        save_puts: 1.2,
        save_put_megabytes: 0.69,
    };
    check_cost(&measure_cost(50_000).await, &budget);
}

/// A known issue: each head repeats the root of a routed segment, which is almost twice as large.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a save puts over 0.65 MB")]
async fn save_on_50_000_rows_puts_no_more_than_without_routing() {
    let megabytes = measure_cost(50_000).await.save_put_megabytes;
    assert!(megabytes <= 0.65, "a save puts over 0.65 MB: {megabytes}");
}

#[tokio::test(start_paused = true)]
async fn provisional_segment_answers_correctly_and_is_routed_after_its_load() {
    const ROW_COUNT: usize = 17_500;
    let source = Arc::new(SyntheticSource::new(1, ROW_COUNT));
    // The seventh write then starts a merge of all rows.
    let cluster =
        TestCluster::start_configured(1, |config| config.engine.segment_count_max = 2).await;
    let client = cluster.create_client(0, NAMESPACE);
    let documents = source.generate_documents(0..ROW_COUNT);
    for batch in documents.chunks(ROW_COUNT / 7) {
        let write = Write { upserts: batch.to_vec(), ..Write::default() };
        let body = encode_write(&write).unwrap();
        let body = [br#"{"disable_backpressure": true, "#, &body[1..]].concat();
        post_body(&client, "", body.into()).await;
    }
    let (oracle, queries) = (Oracle::new(documents), generate_queries(source, &[Search::Vector]));
    for (duration, is_routed) in [(Duration::from_secs(3), false), (IDLE_DURATION, true)] {
        cluster.run_for(duration).await;
        let name = NamespaceName::parse(NAMESPACE).unwrap();
        let metadata = cluster.get_node(0).get_engine().get_metadata(&name).await.unwrap();
        assert_eq!((metadata.segments.len(), metadata.unsettled_row_count == 0), (1, is_routed));
        let (mut recall, mut code_count) = (0.0, 0);
        for query in &queries {
            let response = send_query(&client, query).await;
            recall += oracle
                .verify_response(query, &decode_rows(response.to_string().as_bytes()).unwrap())
                .unwrap();
            code_count += response["performance"]["scanned_code_count"].as_u64().unwrap() as usize;
        }
        assert!(recall >= RECALL_MIN * queries.len() as f64, "recall sum is {recall}");
        assert_eq!(code_count < queries.len() * ROW_COUNT * 3 / 4, is_routed, "{code_count} codes");
    }
}

fn check_cost(cost: &Cost, budget: &Cost) {
    for ((name, value), (_, limit)) in cost.list_fields().into_iter().zip(budget.list_fields()) {
        assert!(value <= limit, "{name} exceeds its budget of {limit}: {cost:#?}");
        assert!(limit <= value * SLACK_FACTOR_MAX, "lower the budget of {name}: {cost:#?}");
    }
}

impl Cost {
    fn list_fields(&self) -> [(&'static str, f64); 7] {
        [
            ("cold_round_trips", self.cold_round_trips),
            ("cold_gets", self.cold_gets),
            ("cold_megabytes", self.cold_megabytes),
            ("scanned_codes", self.scanned_codes),
            ("warm_storage_requests", self.warm_storage_requests),
            ("save_puts", self.save_puts),
            ("save_put_megabytes", self.save_put_megabytes),
        ]
    }
}

async fn measure_cost(row_count: usize) -> Cost {
    let source = Arc::new(SyntheticSource::new(1, row_count));
    let cluster = TestCluster::start(1).await;
    let client = cluster.create_client(0, NAMESPACE);
    let documents = source.generate_documents(0..row_count);
    for batch in documents.chunks(BATCH_ROW_COUNT) {
        send_write(&client, &Write { upserts: batch.to_vec(), ..Write::default() }).await;
    }
    cluster.run_for(IDLE_DURATION).await;

    let (oracle, queries) =
        (Oracle::new(documents), generate_queries(source.clone(), &Search::MIX));
    let (mut cost, mut recall, weight) = (Cost::default(), 0.0, 1.0 / queries.len() as f64);
    for query in &queries {
        cluster.get_node(0).get_engine().drop_caches().await;
        let response = send_query(&client, query).await;
        let rows = decode_rows(response.to_string().as_bytes()).unwrap();
        recall += weight * oracle.verify_response(query, &rows).unwrap();
        let performance = &response["performance"];
        let times = performance["times"].as_object().unwrap().values();
        let total_us: u64 = times.map(|time| time.as_u64().unwrap()).sum();
        assert!(total_us > 0 && performance["server_total_ms"] == total_us / 1000, "{performance}");
        let get_share = |name: &str| weight * performance[name].as_f64().unwrap();
        cost.cold_round_trips += get_share("storage_round_trips");
        cost.cold_gets += get_share("storage_requests");
        cost.cold_megabytes += get_share("storage_bytes") / 1e6;
        cost.scanned_codes += get_share("scanned_code_count");
        cluster.run_for(IDLE_DURATION).await;
    }
    assert!(recall >= RECALL_MIN, "recall is {recall}");

    // The second query of an ownership term fences the head.
    send_query(&client, &queries[0]).await;
    cluster.run_for(IDLE_DURATION).await;
    cluster.take_requested_keys();
    for query in &queries {
        send_query(&client, query).await;
    }
    // The sweep's requests do not depend on the queries.
    let mut keys = cluster.take_requested_keys();
    keys.retain(|key| key.contains(NAMESPACE));
    cost.warm_storage_requests = weight * keys.len() as f64;

    let (initial_put_count, initial_put_bytes) = read_put_totals(&cluster).await;
    let mut random = Random::new(0, 2);
    let files = std::iter::repeat_with(|| source.get_file_rows(random.sample_index(row_count)));
    let files = files.filter(|rows| rows.len() <= SAVE_ROW_COUNT_MAX).take(SAVE_COUNT);
    for (revision, rows) in (1..).zip(files) {
        send_write(&client, &source.generate_edit(rows, revision)).await;
        cluster.run_for(Duration::from_secs(1)).await;
    }
    cluster.run_for(IDLE_DURATION).await;
    let (put_count, put_bytes) = read_put_totals(&cluster).await;
    cost.save_puts = (put_count - initial_put_count) as f64 / SAVE_COUNT as f64;
    cost.save_put_megabytes = (put_bytes - initial_put_bytes) as f64 / 1e6 / SAVE_COUNT as f64;
    cost
}

fn generate_queries(source: Arc<dyn Source>, searches: &[Search]) -> Vec<Query> {
    let (catalog, mut random) = (PathCatalog::new(source), Random::new(0, 1));
    let arguments = QueryArgs { top_k: 10, ids_only: false, traffic_seed: 0 };
    let classes = QueryClass::list_classes(searches).repeat(SAMPLES_PER_CLASS);
    classes
        .into_iter()
        .map(|class| arguments.generate_query(class, &catalog, &mut random))
        .collect()
}

async fn read_put_totals(cluster: &TestCluster) -> (u64, u64) {
    let put_count = cluster.get_sample(0, r#"storage_requests_total{operation="put"}"#).await;
    (put_count, cluster.get_sample(0, r#"storage_bytes_total{operation="put"}"#).await)
}

async fn send_write(client: &Client, write: &Write) {
    post_body(client, "", encode_write(write).unwrap()).await;
}

async fn send_query(client: &Client, query: &Query) -> Value {
    post_body(client, "/query", encode_query(query).unwrap()).await
}

async fn post_body(client: &Client, path_suffix: &str, body: Bytes) -> Value {
    let request = Request::post(format!("/v2/namespaces/{NAMESPACE}{path_suffix}"));
    let (status, response) = client.send_request(request.body(body).unwrap()).await;
    assert_eq!(status, StatusCode::OK, "{response}");
    response
}
