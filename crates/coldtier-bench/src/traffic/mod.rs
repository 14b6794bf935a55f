//! The production mix of queries and edits, sent open loop or closed loop.

mod monorepo;
mod popularity;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use self::monorepo::{MONOREPO_INDEX, MonorepoTraffic, MonorepoTrafficArgs};
pub use self::popularity::Popularity;
use crate::arguments::{parse_bounded, parse_future_time, parse_positive, parse_write_ratio};
use crate::client::Performance;
use crate::corpus::{QueryKind, Shape};
use crate::driver::{Driver, PlannedQuery};
use crate::loader::for_each_namespace;
use crate::progress::create_progress_bar;
use crate::queries::{PathCatalog, QueryArgs, QueryClass, Search};
use crate::random::Random;

/// 20,000 queries a second on 300 nodes.
const QUERY_RATE_PER_NODE: f64 = 67.0;
/// This share of the writes starts a working period: a burst of parallel queries follows it.
const BURST_PROBABILITY: f64 = 0.5;
const BURST_QUERY_COUNT: usize = 6;
/// In the skewed fleet, this share of the first requests are bursts of parallel queries.
const FIRST_BURST_PROBABILITY: f64 = 0.5;
const FIRST_BURST_QUERY_COUNT: usize = 8;

/// The searches of a workload, each half prose and half code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Mix {
    /// 40% vector, 20% keyword, 20% filtered vector and 20% hybrid.
    Mixed,
    /// Only vector search.
    Vector,
    /// Only keyword search.
    Keyword,
    /// Only filtered vector search.
    Filtered,
    /// Only hybrid search.
    Hybrid,
}

impl Mix {
    fn sample_search(self, random: &mut Random) -> Search {
        match self {
            Self::Mixed => *random.choose_item(&Search::MIX),
            Self::Vector => Search::Vector,
            Self::Keyword => Search::Keyword,
            Self::Filtered => Search::Filtered,
            Self::Hybrid => Search::Hybrid,
        }
    }
}

/// Options of the traffic.
#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Traffic")]
pub struct TrafficArgs {
    /// Queries per second, summed over all shards [default: 67 per node].
    #[arg(long, value_parser = parse_positive)]
    pub rate: Option<f64>,
    /// Length of the measurement.
    #[arg(long, default_value = "60s")]
    #[arg(value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Length of the traffic before the measurement.
    #[arg(long, default_value = "10s")]
    #[arg(value_parser = humantime::parse_duration)]
    pub warmup: Duration,
    /// Starts the warmup at this UTC time, such as 2030-01-01T12:00:00Z, to align shards.
    #[arg(long, value_parser = parse_future_time)]
    pub start_at: Option<SystemTime>,
    /// A new name that all shards of a run share. They start together when all are ready.
    #[arg(long, conflicts_with = "start_at")]
    pub run_id: Option<String>,
    /// The searches to send.
    #[arg(long, value_enum, default_value_t = Mix::Mixed)]
    pub mix: Mix,
    /// Exponent of the namespaces' Zipf popularity, from 0 (uniform) to 4.
    #[arg(long, default_value_t = 1.0)]
    #[arg(value_parser = |text: &str| parse_bounded(text, 4.0))]
    pub zipf_exponent: f64,
    /// Writes per query, from 0 to 0.25.
    #[arg(long, default_value_t = 0.05)]
    #[arg(value_parser = parse_write_ratio)]
    pub write_ratio: f64,
    /// Responses to compare with the oracle: about this many, plus as many that read storage.
    #[arg(long, default_value_t = 4000)]
    pub check_count: u64,
    /// Options of every query.
    #[command(flatten)]
    #[serde(flatten)]
    pub queries: QueryArgs,
}

/// Parallel queries, or a write that a burst of queries may follow.
struct Event {
    namespace_index: usize,
    is_write: bool,
    query_count: usize,
    random: Random,
}

/// The generator of one shard's traffic.
pub struct Traffic {
    /// Sends and records the requests.
    pub driver: Arc<Driver>,
    arguments: TrafficArgs,
    /// Events come from one stream, so that a seed fixes their sequence.
    event_stream: Mutex<(Popularity, Random)>,
    active_namespaces: Vec<usize>,
    /// In the skewed fleet, the namespaces that have had an event since the last cache loss.
    used_namespaces: Option<Mutex<FxHashSet<usize>>>,
    shard_query_rate: f64,
    /// The future changes of the open loop's rate, in order: a window and its share of the rate.
    phases: Mutex<VecDeque<(Range<Duration>, f64)>>,
    /// Every response whose index is a multiple of this is a sample.
    sample_interval: AtomicU64,
    response_count: AtomicU64,
    cache_miss_count: AtomicU64,
    stop_signal: CancellationToken,
}

impl Traffic {
    /// Creates the generator for the driver's corpus.
    pub fn new(driver: Arc<Driver>, arguments: &TrafficArgs) -> Arc<Self> {
        Self::with_popularity(
            Popularity::new(&driver.corpus, arguments.zipf_exponent),
            driver,
            arguments,
        )
    }

    /// Creates a generator that sends all of `--rate` to the active namespaces that `select` accepts.
    pub fn for_namespaces(
        driver: Arc<Driver>,
        arguments: &TrafficArgs,
        select: impl Fn(usize) -> bool,
    ) -> Arc<Self> {
        let popularity =
            Popularity::new(&driver.corpus, arguments.zipf_exponent).select_namespaces(select);
        Self::with_popularity(popularity, driver, arguments)
    }

    fn with_popularity(
        popularity: Popularity,
        driver: Arc<Driver>,
        arguments: &TrafficArgs,
    ) -> Arc<Self> {
        let default_rate = QUERY_RATE_PER_NODE * driver.client.get_node_count() as f64;
        let shard_index = driver.corpus.get_arguments().shard.index;
        let random = Random::new(arguments.queries.traffic_seed, shard_index as u64);
        let traffic = Self {
            arguments: arguments.clone(),
            active_namespaces: popularity.get_active_namespaces().to_vec(),
            used_namespaces: (driver.corpus.get_arguments().corpus == Shape::SkewedFleet)
                .then(Mutex::default),
            shard_query_rate: arguments.rate.unwrap_or(default_rate) * popularity.get_shard_share(),
            event_stream: Mutex::new((popularity, random)),
            driver,
            phases: Mutex::default(),
            sample_interval: AtomicU64::new(1),
            response_count: AtomicU64::new(0),
            cache_miss_count: AtomicU64::new(0),
            stop_signal: CancellationToken::new(),
        };
        traffic.plan_samples(traffic.shard_query_rate, arguments.warmup + arguments.duration);
        Arc::new(traffic)
    }

    /// Reports whether a namespace has regular traffic, as opposed to a single event.
    pub fn is_active(&self, namespace_index: usize) -> bool {
        self.active_namespaces.binary_search(&namespace_index).is_ok()
    }

    /// Reports whether a namespace is cached before the traffic starts.
    pub fn is_prefetched(&self, namespace_index: usize) -> bool {
        !self.driver.corpus.is_fleet() && self.is_active(namespace_index)
    }

    /// Asks the cluster to cache every active namespace.
    pub async fn prefetch_active_namespaces(&self) -> Result<()> {
        let Driver { client, corpus, .. } = &*self.driver;
        let prefetch = async |index| Ok(client.request_prefetch(&corpus.get_name(index)).await?);
        for_each_namespace("warming namespaces", self.active_namespaces.clone(), prefetch).await
    }

    /// Sends events at Poisson times in `window`, whatever the latency, and waits for them.
    pub async fn run_open_loop(self: &Arc<Self>, window: Range<Duration>) {
        let (traffic, cancellation) = (Arc::clone(self), self.stop_signal.child_token());
        let _cancel_on_drop = cancellation.clone().drop_guard();
        // Tokio's timer would add up to a millisecond to every latency.
        let tasks =
            crate::run_blocking(move || traffic.schedule_events(window, &cancellation)).await;
        tasks.wait().await;
    }

    /// Multiplies the open loop's rate by `factor` from the start of `window`, and takes
    /// `--check-count` new samples in it. Phases must be added in order.
    pub fn add_phase(&self, window: Range<Duration>, factor: f64) {
        self.phases.lock().push_back((window, factor));
    }

    /// Makes the next event of each namespace a first request.
    pub fn record_cache_loss(&self) {
        self.used_namespaces.iter().for_each(|namespaces| namespaces.lock().clear());
    }

    /// Makes [`Self::run_open_loop`] send no further events.
    pub fn stop(&self) {
        self.stop_signal.cancel();
    }

    /// Keeps `connection_count` queries in flight until `end`. Writes do not occupy a connection.
    /// Samples are spaced for `expected_query_rate`.
    pub async fn run_closed_loop(
        self: &Arc<Self>,
        connection_count: usize,
        expected_query_rate: f64,
        end: Duration,
    ) {
        self.plan_samples(expected_query_rate, self.arguments.warmup + self.arguments.duration);
        let tasks = TaskTracker::new();
        for _ in 0..connection_count {
            let (traffic, write_tasks) = (Arc::clone(self), tasks.clone());
            tasks.spawn(async move {
                while traffic.driver.get_time() < end {
                    let Some(event) = traffic.sample_event() else { continue };
                    let is_write = event.is_write;
                    let request =
                        Arc::clone(&traffic).execute_event(event, traffic.driver.get_time(), end);
                    if is_write { drop(write_tasks.spawn(request)) } else { request.await }
                }
            });
        }
        let start = self.driver.get_time();
        let progress = create_progress_bar("traffic, seconds", end.saturating_sub(start).as_secs());
        tasks.close();
        while tokio::time::timeout(Duration::from_secs(1), tasks.wait()).await.is_err() {
            progress.inc(1);
        }
    }

    fn plan_samples(&self, query_rate: f64, duration: Duration) {
        let interval = query_rate * duration.as_secs_f64() / self.arguments.check_count as f64;
        self.sample_interval.store((interval as u64).max(1), Ordering::Relaxed);
    }

    fn take_started_phase(&self, time: Duration) -> Option<(Range<Duration>, f64)> {
        self.phases.lock().pop_front_if(|(window, _)| window.start <= time)
    }

    /// Returns the events per query: one for each write and each query outside a burst.
    fn get_event_ratio(&self) -> f64 {
        1.0 + self.arguments.write_ratio * (1.0 - BURST_PROBABILITY * BURST_QUERY_COUNT as f64)
    }

    fn schedule_events(
        self: Arc<Self>,
        window: Range<Duration>,
        cancellation: &CancellationToken,
    ) -> TaskTracker {
        let progress =
            create_progress_bar("traffic, seconds", (window.end - window.start).as_secs());
        let (tasks, runtime) = (TaskTracker::new(), Handle::current());
        let (mut scheduled, mut query_rate) = (window.start, self.shard_query_rate);
        // A burst of first queries takes the time of as many events, which keeps the mean rate.
        let mut gap_count = 1;
        loop {
            while let Some((phase, factor)) = self.take_started_phase(scheduled) {
                query_rate = self.shard_query_rate * factor;
                self.cache_miss_count.store(0, Ordering::Relaxed);
                self.plan_samples(query_rate, phase.end - phase.start);
            }
            let event_rate = query_rate * self.get_event_ratio();
            let sample_gap = |_| self.event_stream.lock().1.sample_exponential() / event_rate;
            let gap_seconds: f64 = (0..gap_count).map(sample_gap).sum();
            let gap = Duration::try_from_secs_f64(gap_seconds).unwrap_or(Duration::MAX);
            scheduled = scheduled.saturating_add(gap);
            if scheduled >= window.end || cancellation.is_cancelled() {
                tasks.close();
                return tasks;
            }
            let Some(event) = self.sample_event() else { continue };
            gap_count = event.query_count;
            std::thread::sleep(scheduled.saturating_sub(self.driver.get_time()));
            tasks.spawn_on(Arc::clone(&self).execute_event(event, scheduled, window.end), &runtime);
            progress.set_position((scheduled - window.start).as_secs());
        }
    }

    fn sample_event(&self) -> Option<Event> {
        let (popularity, random) = &mut *self.event_stream.lock();
        let namespace_index = popularity.sample_namespace(random)?;
        let used_namespaces = self.used_namespaces.as_ref();
        let is_first = used_namespaces.is_some_and(|used| used.lock().insert(namespace_index));
        let is_burst = is_first && random.sample_bool(FIRST_BURST_PROBABILITY);
        let query_count = if is_burst { FIRST_BURST_QUERY_COUNT } else { 1 };
        let write_probability = self.arguments.write_ratio / self.get_event_ratio();
        Some(Event {
            namespace_index,
            is_write: random.sample_bool(write_probability) && !is_burst,
            query_count,
            random: Random::new(random.sample_u64(), 0),
        })
    }

    /// No query is scheduled from `end` on.
    async fn execute_event(self: Arc<Self>, event: Event, scheduled: Duration, end: Duration) {
        let Event { namespace_index, is_write, query_count, mut random } = event;
        if query_count > 1 {
            return self
                .execute_burst(namespace_index, query_count, scheduled, random.sample_u64())
                .await;
        }
        if !is_write {
            return self.execute_query(namespace_index, scheduled, random).await;
        }
        let burst_count = if random.sample_bool(BURST_PROBABILITY) { BURST_QUERY_COUNT } else { 0 };
        let burst_seed = random.sample_u64();
        self.driver.execute_edit(namespace_index, scheduled, &mut random).await;
        let saved_at = self.driver.get_time();
        if saved_at < end {
            self.execute_burst(namespace_index, burst_count, saved_at, burst_seed).await;
        }
    }

    async fn execute_burst(
        &self,
        namespace_index: usize,
        query_count: usize,
        scheduled: Duration,
        seed: u64,
    ) {
        let generators = (0..query_count).map(|index| Random::new(seed, index as u64));
        join_all(generators.map(|random| self.execute_query(namespace_index, scheduled, random)))
            .await;
    }

    async fn execute_query(&self, namespace_index: usize, scheduled: Duration, mut random: Random) {
        let search = self.arguments.mix.sample_search(&mut random);
        let class = QueryClass { search, kind: *random.choose_item(&QueryKind::ALL) };
        let catalog = PathCatalog::new(self.driver.corpus.get_source(namespace_index));
        let query = self.arguments.queries.generate_query(class, &catalog, &mut random);
        let planned = PlannedQuery { namespace_index, class, query };
        self.driver.execute_query(planned, scheduled, |counts| self.is_sample(counts)).await;
    }

    fn is_sample(&self, performance: &Performance) -> bool {
        let response_index = self.response_count.fetch_add(1, Ordering::Relaxed) + 1;
        response_index.is_multiple_of(self.sample_interval.load(Ordering::Relaxed))
            || (performance.storage_requests > 0
                && self.cache_miss_count.fetch_add(1, Ordering::Relaxed)
                    < self.arguments.check_count)
    }
}
