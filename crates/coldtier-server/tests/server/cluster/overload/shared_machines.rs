//! An overload of the links or the cores that 30 nodes share costs only the excess, and ends with its
//! cause. All durations are virtual. Each `overload-*` patch of `tests/mutations` fails these tests.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use coldtier_bench::random::Random;
use futures::future::join_all;
use http::{Request, StatusCode};
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::environment::machine::{Machine, Threads};
use crate::cluster::environment::{Environment, ProcessState};
use crate::cluster::harness::{TestCluster, format_address};

const NODE_COUNT: usize = 30;
const NODES_PER_MACHINE: usize = 5;
const MACHINE_COUNT: usize = NODE_COUNT / NODES_PER_MACHINE;
const BUCKET_COUNT: usize = 40;
/// It gets no requests from clients, and is killed during each overload.
const KILLED_INDEX: usize = NODE_COUNT - 1;
const SECOND: Duration = Duration::from_secs(1);

/// As in the SDKs.
const RETRY_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(300);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(20);
const GOOD_LATENCY: Duration = Duration::from_secs(2);
const QUERIES_PER_WRITE: u32 = 40;

/// A client's call, from the start of the traffic.
struct Call {
    sent_at: Duration,
    is_write: bool,
    /// The latency of its successful attempt, if it has one.
    latency: Option<Duration>,
}

/// The totals of the nodes other than [`KILLED_INDEX`].
#[derive(Clone, Copy, Debug)]
struct Totals {
    control_message_count: f64,
    bucket_check_count: f64,
    fallback_count: f64,
    load_bytes: f64,
    query_bytes: f64,
    get_count: f64,
    hedge_count: f64,
}

struct Fleet {
    cluster: TestCluster,
    machines: Vec<Arc<Machine>>,
    names: Vec<String>,
    row_count: u64,
    started_at: Instant,
    /// The nodes that have lost their slots while they ran.
    evicted_nodes: BTreeSet<usize>,
    demoted_nodes: BTreeSet<usize>,
}

impl Fleet {
    /// Starts the nodes, with warm copies of one namespace of `row_count` rows of 8 KB.
    async fn start(namespace_count: usize, row_count: u64) -> Self {
        let mut cluster = TestCluster::new(0);
        *cluster.environment.bucket_count.lock() = BUCKET_COUNT;
        cluster.start_nodes(0..NODE_COUNT);
        cluster.wait_until_converged().await;
        let mut random = Random::new(0, 0);
        let create_row = |id| {
            let text =
                String::from_iter((0..1000).map(|_| format!("{:016x}", random.sample_u64())));
            json!({"id": id, "value": id, "text": text})
        };
        let schema = json!({"text": {"type": "string", "filterable": false}});
        let rows = Vec::from_iter((0..row_count).map(create_row));
        let source = cluster.create_client(0, "source");
        source.send_write(json!({"upsert_rows": rows, "schema": schema})).await.unwrap();
        let names = Vec::from_iter((0..namespace_count).map(|index| format!("tenant-{index}")));
        for batch in names.chunks(8) {
            let copy_source = async |name: &String| {
                let client = cluster.create_client(0, name);
                client.send_write(json!({"copy_from_namespace": "source"})).await.unwrap();
                let request = Request::get(format!("/v1/namespaces/{name}/hint_cache_warm"));
                assert!(client.send_request(request.body("".into()).unwrap()).await.0.is_success());
            };
            join_all(batch.iter().map(copy_source)).await;
        }
        cluster.run_for(3 * SECOND).await;
        let machines = Vec::from_iter((0..MACHINE_COUNT).map(|_| Arc::default()));
        for index in 0..NODE_COUNT {
            let machine = Arc::clone(&machines[index / NODES_PER_MACHINE]);
            cluster.get_process(index).threads.get_or_init(|| Threads::new(machine));
        }
        Self {
            cluster,
            machines,
            names,
            row_count,
            started_at: Instant::now(),
            evicted_nodes: BTreeSet::new(),
            demoted_nodes: BTreeSet::new(),
        }
    }

    /// Starts open-loop clients. The popularity of the namespaces follows Zipf's law with exponent 0.5.
    fn start_traffic(&self, calls_per_second: f64, end_seconds: u32) -> JoinHandle<Vec<Call>> {
        let (environment, names) = (self.cluster.environment.clone(), self.names.clone());
        let (started_at, row_count, mut random) =
            (self.started_at, self.row_count, Random::new(1, 0));
        tokio::spawn(async move {
            let mut tasks = Vec::new();
            for number in 0..(calls_per_second * f64::from(end_seconds)) as u32 {
                let sent_at = Duration::from_secs_f64(f64::from(number) / calls_per_second);
                sleep_until(started_at + sent_at).await;
                let position = random.sample_fraction().powi(2);
                let name = &names[(position * names.len() as f64) as usize];
                let (first_id, is_write) =
                    (random.sample_u64() % row_count, number % QUERIES_PER_WRITE == 0);
                let (path, body) = match is_write {
                    true => ("", json!({"upsert_rows": [{"id": 1_000_000 + number}]})),
                    false => (
                        "/query",
                        json!({
                            "rank_by": ["id", "asc"],
                            "filters": ["id", "Gte", first_id],
                            "top_k": 60,
                            "include_attributes": ["value"],
                        }),
                    ),
                };
                let path = format!("/v2/namespaces/{name}{path}");
                let call = send_call(environment.clone(), random.sample_u64(), path, body);
                tasks.push(tokio::spawn(
                    async move { Call { sent_at, is_write, latency: call.await } },
                ));
            }
            let calls = Vec::from_iter(join_all(tasks).await.into_iter().map(Result::unwrap));
            print_shares(&calls, end_seconds);
            calls
        })
    }

    /// Advances the time since the start of the traffic to `seconds`, and records the displaced nodes.
    async fn run_until(&mut self, seconds: u32) {
        while self.started_at.elapsed() < seconds * SECOND {
            sleep(SECOND / 4).await;
            let map = self.cluster.read_map();
            for index in 0..KILLED_INDEX {
                match map.get_members().iter().find(|member| member.name == format_address(index)) {
                    Some(member) => self.demoted_nodes.extend(member.is_slow.then_some(index)),
                    None => self.evicted_nodes.extend([index]),
                }
            }
        }
    }

    fn set_core_counts(&self, machine_indexes: Range<usize>, core_count: f64) {
        for machine in &self.machines[machine_indexes] {
            *machine.core_count.lock() = Some(core_count);
        }
    }

    async fn pause_nodes(&self, duration: Duration) {
        (0..NODE_COUNT).for_each(|index| self.cluster.set_state(index, ProcessState::Paused));
        sleep(duration).await;
        (0..NODE_COUNT).for_each(|index| self.cluster.set_state(index, ProcessState::Running));
    }

    fn is_killed_node_evicted(&self) -> bool {
        let name = format_address(KILLED_INDEX);
        self.cluster.read_map().get_members().iter().all(|member| member.name != name)
    }

    /// Reads the counters past the limits of the machines.
    async fn read_totals(&self) -> Totals {
        let mut texts = Vec::new();
        for index in 0..KILLED_INDEX {
            let request = Request::get("/metrics").body(axum::body::Body::empty()).unwrap();
            let response =
                tower::ServiceExt::oneshot(self.cluster.get_node(index).get_router(), request);
            let body = axum::body::to_bytes(response.await.unwrap().into_body(), usize::MAX).await;
            texts.push(String::from_utf8(body.unwrap().into()).unwrap());
        }
        let sum_series = |prefix: &str| -> f64 {
            let lines = texts.iter().flat_map(|text| text.lines());
            let lines = lines.filter(|line| {
                line.strip_prefix("coldtier_").is_some_and(|name| name.starts_with(prefix))
            });
            lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
        };
        let traffic = self.cluster.environment.control_traffic.lock();
        let message_counts = traffic.message_counts.values().flat_map(|counts| counts.values());
        Totals {
            control_message_count: message_counts.sum::<u64>() as f64,
            bucket_check_count: traffic.bucket_check_count as f64,
            fallback_count: sum_series("read_fallbacks_total"),
            load_bytes: sum_series("prefetch_bytes_total"),
            query_bytes: sum_series("storage_class_bytes_total{class=\"foreground\"}"),
            get_count: sum_series("storage_requests_total{operation=\"get\"}"),
            hedge_count: sum_series("storage_hedges_total"),
        }
    }

    /// Runs until `seconds`, and returns the rates of the totals for one node.
    async fn measure_rates(&mut self, seconds: u32) -> Totals {
        let (old, started_at) = (self.read_totals().await, Instant::now());
        self.run_until(seconds).await;
        let (new, divisor) =
            (self.read_totals().await, started_at.elapsed().as_secs_f64() * KILLED_INDEX as f64);
        let compute_rate = |get: fn(&Totals) -> f64| (get(&new) - get(&old)) / divisor;
        let rates = Totals {
            control_message_count: compute_rate(|totals| totals.control_message_count),
            bucket_check_count: compute_rate(|totals| totals.bucket_check_count),
            fallback_count: compute_rate(|totals| totals.fallback_count),
            load_bytes: compute_rate(|totals| totals.load_bytes),
            query_bytes: compute_rate(|totals| totals.query_bytes),
            get_count: compute_rate(|totals| totals.get_count),
            hedge_count: compute_rate(|totals| totals.hedge_count),
        };
        println!(
            "until {seconds} s: {rates:.3?}, evicted {:?}, demoted {:?}, killed node evicted {}, epoch {}",
            self.evicted_nodes,
            self.demoted_nodes,
            self.is_killed_node_evicted(),
            self.cluster.read_map().get_epoch()
        );
        rates
    }
}

/// Returns the latency of the attempt that succeeds. `choice` selects the node of each attempt.
async fn send_call(
    environment: Arc<Environment>,
    choice: u64,
    path: String,
    body: Value,
) -> Option<Duration> {
    for retry_count in 0..=RETRY_COUNT {
        let address = format_address((choice >> (8 * retry_count)) as usize % KILLED_INDEX);
        let request = Request::post(&path).header("x-stainless-retry-count", retry_count);
        let (request, sent_at) = (request.body(body.to_string().into()).unwrap(), Instant::now());
        if let Ok(response) =
            timeout(CLIENT_TIMEOUT, environment.send_request(&address, request)).await
        {
            let response = response.unwrap();
            if response.status() == StatusCode::OK {
                return Some(sent_at.elapsed());
            }
            if response.headers().get("x-should-retry").is_some_and(|value| value == "false") {
                break;
            }
        }
        sleep(RETRY_DELAY * (1 << retry_count)).await;
    }
    None
}

/// Returns the share of the queries, or else the writes, of `seconds` whose answer took at most `latency_max`.
fn compute_share(
    calls: &[Call],
    is_write: bool,
    seconds: Range<u32>,
    latency_max: Duration,
) -> f64 {
    let period = seconds.start * SECOND..seconds.end * SECOND;
    let calls =
        calls.iter().filter(|call| call.is_write == is_write && period.contains(&call.sent_at));
    let is_good = |call: &&Call| call.latency.is_some_and(|latency| latency <= latency_max);
    calls.clone().filter(is_good).count() as f64 / calls.count() as f64
}

/// Prints the shares of each 5 s, which a failed test shows.
fn print_shares(calls: &[Call], end_seconds: u32) {
    for start in (0..end_seconds).step_by(5) {
        let [queries, writes] = [(false, GOOD_LATENCY), (true, CLIENT_TIMEOUT)]
            .map(|(is_write, latency)| compute_share(calls, is_write, start..start + 5, latency));
        println!("from {start} s: {queries:.2} of the queries in time, {writes:.2} of the writes");
    }
}

#[tokio::test(start_paused = true)]
async fn cache_loss_on_shared_links_costs_only_the_excess() {
    // The cold queries need 150 MB/s, and the links carry 90.
    const LINK_BYTES_PER_SECOND: f64 = 15e6;
    let mut fleet = Fleet::start(72, 1200).await;
    for machine in &fleet.machines {
        *machine.bytes_per_second.lock() = Some(LINK_BYTES_PER_SECOND);
    }
    let traffic = fleet.start_traffic(300.0, 25);
    for index in 0..NODE_COUNT {
        fleet.cluster.get_node(index).get_engine().drop_caches().await;
    }
    fleet.measure_rates(5).await;
    fleet.cluster.kill_node(KILLED_INDEX);
    let (rates, later_rates) = (fleet.measure_rates(10).await, fleet.measure_rates(20).await);
    assert!(fleet.is_killed_node_evicted());
    fleet.run_until(25).await;
    let calls = traffic.await.unwrap();

    let node_bytes_per_second = LINK_BYTES_PER_SECOND / NODES_PER_MACHINE as f64;
    assert!(rates.query_bytes + rates.load_bytes >= 0.7 * node_bytes_per_second);
    assert!(rates.load_bytes >= 0.25 * node_bytes_per_second);
    assert!(rates.hedge_count <= 0.1 * rates.get_count);
    assert!(rates.control_message_count <= 50.0);
    assert!(rates.bucket_check_count.max(later_rates.bucket_check_count) <= 12.0);
    assert!(fleet.evicted_nodes.is_empty() && fleet.demoted_nodes.len() <= 1);
    assert!(compute_share(&calls, true, 0..25, CLIENT_TIMEOUT) >= 0.99);
    assert!(compute_share(&calls, false, 20..25, GOOD_LATENCY) >= 0.99);
}

#[tokio::test(start_paused = true)]
async fn lack_of_cores_costs_only_the_excess() {
    // The nodes need a third of their cores, and get a quarter for 10 s.
    let mut fleet = Fleet::start(60, 3).await;
    fleet.set_core_counts(0..MACHINE_COUNT, 0.5);
    let traffic = fleet.start_traffic(600.0, 30);
    fleet.measure_rates(5).await;
    fleet.set_core_counts(0..MACHINE_COUNT, 0.125);
    fleet.cluster.kill_node(KILLED_INDEX);
    let rates = fleet.measure_rates(15).await;
    fleet.set_core_counts(0..MACHINE_COUNT, 0.5);
    let later_rates = fleet.measure_rates(25).await;
    assert!(fleet.is_killed_node_evicted());
    fleet.run_until(30).await;
    let calls = traffic.await.unwrap();

    assert!(rates.fallback_count <= 3.0);
    assert!(rates.control_message_count.max(later_rates.control_message_count) <= 40.0);
    assert!(fleet.evicted_nodes.is_empty() && fleet.demoted_nodes.is_empty());
    assert!(compute_share(&calls, false, 10..15, GOOD_LATENCY) >= 0.25);
    assert!(compute_share(&calls, false, 25..30, GOOD_LATENCY) >= 0.99);
}

#[tokio::test(start_paused = true)]
async fn starved_machines_lose_at_most_a_tenth_of_the_members() {
    // For 20 s all machines are saturated, and two have less than half of what their heartbeats need.
    let mut fleet = Fleet::start(60, 3).await;
    fleet.set_core_counts(0..MACHINE_COUNT, 0.3);
    let traffic = fleet.start_traffic(150.0, 40);
    fleet.measure_rates(5).await;
    fleet.set_core_counts(0..MACHINE_COUNT, 0.3 * 0.2);
    fleet.set_core_counts(0..2, 0.3 * 0.08);
    fleet.run_until(10).await;
    fleet.cluster.kill_node(KILLED_INDEX);
    fleet.measure_rates(25).await;
    fleet.set_core_counts(0..MACHINE_COUNT, 0.3);
    fleet.measure_rates(40).await;
    assert!(fleet.is_killed_node_evicted());
    let calls = traffic.await.unwrap();

    assert!(fleet.evicted_nodes.len() <= NODE_COUNT / 10);
    assert!(compute_share(&calls, false, 35..40, GOOD_LATENCY) >= 0.99);
}

#[tokio::test(start_paused = true)]
async fn pause_of_all_nodes_demotes_none() {
    // The nodes need two thirds of their cores, so the backlog lasts.
    let mut fleet = Fleet::start(60, 3).await;
    fleet.set_core_counts(0..MACHINE_COUNT, 0.15);
    let traffic = fleet.start_traffic(300.0, 25);
    fleet.measure_rates(5).await;
    fleet.pause_nodes(3 * SECOND).await;
    fleet.measure_rates(25).await;
    let calls = traffic.await.unwrap();

    assert!(fleet.evicted_nodes.is_empty() && fleet.demoted_nodes.is_empty());
    assert!(compute_share(&calls, true, 20..25, CLIENT_TIMEOUT) >= 0.9);
}
