//! The storage requests of first queries after every node was killed and every cache deleted.

use coldtier_bench::client::{Client, decode_rows, encode_write};
use coldtier_bench::corpus::{QueryKind, Source, SyntheticSource};
use coldtier_bench::model::{Filter, Query, Ranking, Write};
use coldtier_bench::oracle::Oracle;
use coldtier_bench::{Disk, LocalCluster};
use coldtier_simstore::{
    AdminClient, Fault, FaultKind, LogEntry, LogQuery, Operation, count_round_trips,
};

use crate::support::{read_node_metric, reserve_cluster_cores, start_cluster, wait_until};

const RECALL_QUERY_COUNT: u64 = 30;

struct Budget {
    row_count: usize,
    round_trip_count: usize,
    request_count: usize,
    hybrid_request_count: usize,
    megabytes: f64,
}

/// One namespace of each layout: only a head, a segment read whole, and a segment read in ranges.
const BUDGETS: [Budget; 3] = [
    Budget {
        row_count: 100,
        round_trip_count: 1,
        request_count: 1,
        hybrid_request_count: 1,
        megabytes: 0.3,
    },
    Budget {
        row_count: 1000,
        round_trip_count: 2,
        request_count: 4,
        hybrid_request_count: 4,
        megabytes: 2.1,
    },
    Budget {
        row_count: 20_000,
        round_trip_count: 3,
        request_count: 16,
        hybrid_request_count: 24,
        megabytes: 2.0,
    },
];

/// What a vector query on the largest namespace takes instead, since it scans all codes.
const VERIFIED_SEARCH_BUDGET: Budget = Budget { megabytes: 3.2, ..BUDGETS[2] };

/// With a filter, that query also takes more requests.
const FILTERED_SEARCH_BUDGET: Budget = Budget { request_count: 20, ..VERIFIED_SEARCH_BUDGET };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Search {
    Vector,
    Keyword,
    Filtered,
    Hybrid,
}

#[tokio::test(flavor = "multi_thread")]
async fn first_queries_are_correct_and_within_their_storage_budget() {
    let _reservation = reserve_cluster_cores().await;
    let mut cluster = start_cluster(3, "instant").await;
    let client = Client::new(&cluster.get_node_urls(), None).unwrap();
    let store = cluster.create_store_client().unwrap();
    let namespaces = BUDGETS.iter().map(|budget| Namespace::load_rows(&client, budget));
    let namespaces = futures::future::join_all(namespaces).await;

    delay_data_requests(&store).await;
    for search in [Search::Vector, Search::Keyword, Search::Filtered, Search::Hybrid] {
        cluster.restart_all_nodes(Disk::Empty).await.unwrap();
        for (node_index, namespace) in namespaces.iter().enumerate() {
            let is_largest = namespace.budget.row_count == VERIFIED_SEARCH_BUDGET.row_count;
            let budget = match search {
                Search::Vector | Search::Hybrid if is_largest => &VERIFIED_SEARCH_BUDGET,
                Search::Filtered if is_largest => &FILTERED_SEARCH_BUDGET,
                _ => namespace.budget,
            };
            let first_recall = namespace
                .check_cold_query(&cluster, &client, node_index, &store, search, budget)
                .await;
            let recalls = namespace.measure_recalls(&client, search).await;
            let mean = (first_recall + recalls.iter().sum::<f64>()) / RECALL_QUERY_COUNT as f64;
            let context = format!("{search:?} queries on {}", namespace.name);
            assert!(first_recall >= 0.9, "the first of the {context} has recall {first_recall}");
            assert!(mean >= 0.9, "{context} have a mean recall of {mean}");
        }
    }

    for namespace in &namespaces {
        let query = namespace.build_query(Search::Hybrid, 0);
        wait_until("a repeated query sends no storage request", async || {
            let log_query = namespace.start_log_query(&store).await;
            client.send_query(0, &namespace.name, &query).await.unwrap();
            store.get_log(&log_query).await.unwrap().entries.is_empty()
        })
        .await;
    }
}

/// A known issue: see [`VERIFIED_SEARCH_BUDGET`].
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the bytes exceed the budget")]
async fn first_vector_query_is_within_the_budget_of_other_queries() {
    check_first_query_of_largest_namespace(Search::Vector, &BUDGETS[2]).await;
}

/// A known issue: see [`FILTERED_SEARCH_BUDGET`].
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the requests exceed the budget")]
async fn first_filtered_vector_query_is_within_the_request_budget_of_other_queries() {
    check_first_query_of_largest_namespace(Search::Filtered, &VERIFIED_SEARCH_BUDGET).await;
}

async fn check_first_query_of_largest_namespace(search: Search, budget: &Budget) {
    let _reservation = reserve_cluster_cores().await;
    let mut cluster = start_cluster(1, "instant").await;
    let client = Client::new(&cluster.get_node_urls(), None).unwrap();
    let store = cluster.create_store_client().unwrap();
    let namespace = Namespace::load_rows(&client, &BUDGETS[2]).await;
    delay_data_requests(&store).await;
    cluster.restart_all_nodes(Disk::Empty).await.unwrap();
    namespace.check_cold_query(&cluster, &client, 0, &store, search, budget).await;
}

/// The delay is long enough that the requests of one round overlap even on a busy machine.
async fn delay_data_requests(store: &AdminClient) {
    let delay = Fault::new(FaultKind::Delay { delay_ms: 300 });
    store.set_faults(&[Fault { key_contains: Some("/rows-".into()), ..delay }]).await.unwrap();
}

fn is_query_read(entry: &&LogEntry) -> bool {
    entry.priority.as_deref() == Some("query")
}

async fn count_hedges(cluster: &LocalCluster) -> u64 {
    let indexes = 0..cluster.get_node_urls().len();
    let counts = indexes.map(|index| read_node_metric(cluster, index, "storage_hedges_total"));
    futures::future::join_all(counts).await.into_iter().sum()
}

/// Leaves out prefetch, and the hedges that the injected delay provokes: a hedge repeats a read
/// that is still in flight, and is cancelled, without a status or range, when that one ends. One that
/// was sent during the transit of that response arrives after its end in the store's log.
fn select_planned_reads(log: &[LogEntry]) -> Vec<LogEntry> {
    let reads = log.iter().filter(is_query_read);
    let is_hedge = |read: &LogEntry| {
        reads.clone().any(|original| {
            let is_same_read = read.key == original.key && read.range == original.range;
            let overlaps =
                (original.start_micros + 1..original.end_micros).contains(&read.start_micros);
            let follows_response = read.key == original.key
                && original.status.is_some()
                && original.end_micros <= read.start_micros;
            match read.status {
                Some(_) => is_same_read && overlaps,
                None => overlaps || follows_response,
            }
        })
    };
    reads.clone().filter(|read| !is_hedge(read)).cloned().collect()
}

#[test]
fn late_read_counts_as_a_round_trip_only_if_it_was_answered() {
    let create_read = |start_micros: u64, end_micros: u64, status: Option<u16>| LogEntry {
        sequence: 0,
        start_micros,
        end_micros,
        operation: Operation::Get,
        bucket: "bucket".into(),
        key: "head".into(),
        range: None,
        status,
        request_bytes: 0,
        response_bytes: 0,
        priority: Some("query".into()),
        access_key_id: None,
        fault: None,
    };
    for (status, expected_count) in [(None, 1), (Some(200), 2)] {
        let log = [
            create_read(0, 302_659, Some(200)),
            create_read(101_873, 303_772, None),
            create_read(303_800, 304_000, status),
        ];
        assert_eq!(count_round_trips(&select_planned_reads(&log)), expected_count, "{status:?}");
    }
}

struct Namespace {
    name: String,
    budget: &'static Budget,
    source: SyntheticSource,
    oracle: Oracle,
}

impl Namespace {
    async fn load_rows(client: &Client, budget: &'static Budget) -> Self {
        let name = format!("rows-{}", budget.row_count);
        let source = SyntheticSource::new(1, budget.row_count);
        let write =
            Write { upserts: source.generate_documents(0..budget.row_count), ..Write::default() };
        client.write_with_retries(&name, encode_write(&write).unwrap()).await.unwrap();
        wait_until("compaction is done", async || client.is_settled(&name).await.unwrap()).await;
        Self { name, budget, source, oracle: Oracle::new(write.upserts) }
    }

    fn build_query(&self, search: Search, query_index: u64) -> Query {
        let input = self.source.generate_query(QueryKind::Prose, 4 * query_index + search as u64);
        let ranking = match search {
            Search::Vector | Search::Filtered => Ranking::Vector(input.vector),
            Search::Keyword => Ranking::Keyword(input.text),
            Search::Hybrid => Ranking::Hybrid { vector: input.vector, text: input.text },
        };
        let language = self.source.generate_document(0, 0).language;
        let filter = (search == Search::Filtered).then_some(Filter::LanguageEquals(language));
        Query { ranking, filter, top_k: 10, ids_only: false }
    }

    /// Returns a query for this namespace's requests from now on.
    async fn start_log_query(&self, store: &AdminClient) -> LogQuery {
        let from_sequence = store.get_counters().await.unwrap().next_log_sequence;
        LogQuery { from_sequence, key_contains: Some(format!("/{}/", self.name)), limit: None }
    }

    /// Returns the recall.
    async fn check_cold_query(
        &self,
        cluster: &LocalCluster,
        client: &Client,
        node_index: usize,
        store: &AdminClient,
        search: Search,
        budget: &Budget,
    ) -> f64 {
        let query = self.build_query(search, 0);
        let previous_hedge_count = count_hedges(cluster).await;
        let log_query = self.start_log_query(store).await;
        let response = client.send_query(node_index, &self.name, &query).await.unwrap();
        let log = store.get_log(&log_query).await.unwrap().entries;
        let requests = select_planned_reads(&log);

        let context = format!("{search:?} query on {}: {requests:#?}", self.name);
        // A duplicate or abandoned read looks like a hedge, so the node must have counted each one.
        let omitted_count = log.iter().filter(is_query_read).count() - requests.len();
        let hedge_count = count_hedges(cluster).await - previous_hedge_count;
        assert!(omitted_count as u64 <= hedge_count, "{hedge_count} hedges in {log:#?}");
        let round_trip_count = count_round_trips(&requests);
        assert!((1..=budget.round_trip_count).contains(&round_trip_count), "{context}");
        let Budget { request_count, hybrid_request_count, megabytes, .. } = *budget;
        let request_limit =
            if search == Search::Hybrid { hybrid_request_count } else { request_count };
        let byte_count: u64 = requests.iter().map(|request| request.response_bytes).sum();
        assert!(byte_count as f64 <= megabytes * 1e6, "the bytes exceed the budget: {context}");
        assert!(requests.len() <= request_limit, "the requests exceed the budget: {context}");
        assert_eq!(response.performance.storage_round_trips, round_trip_count as u64, "{context}");
        self.oracle.verify_response(&query, &decode_rows(&response.body).unwrap()).unwrap()
    }

    /// Returns the recalls of further queries, sent together while the caches are still filling.
    async fn measure_recalls(&self, client: &Client, search: Search) -> Vec<f64> {
        let recalls = (1..RECALL_QUERY_COUNT).map(async |query_index| {
            let query = self.build_query(search, query_index);
            let response = client.send_query(0, &self.name, &query).await.unwrap();
            self.oracle.verify_response(&query, &decode_rows(&response.body).unwrap()).unwrap()
        });
        futures::future::join_all(recalls).await
    }
}
