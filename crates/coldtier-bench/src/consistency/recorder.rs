//! Sends conflicting writes and queries of every consistency level, and records them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::Method;
use serde::Deserialize;
use tokio_util::task::TaskTracker;

use super::operations::{
    encode_query, encode_write, generate_query, generate_vector, parse_log_row,
};
use super::record::{
    Answer, Consistency, Entry, Exchange, Failure, Micros, QueryEntry, QuerySource, WriteEntry,
    WriteLogEntry,
};
use crate::client::{RequestError, decode_rows};
use crate::driver::Driver;
use crate::loader::for_each_namespace;
use crate::model::{Filter, Query, Ranking, ResultRow};
use crate::random::Random;

const NAMESPACE_COUNT: usize = 64;
/// The share of events that are 1 to `WRITER_COUNT_MAX` concurrent writes instead of a query.
const WRITE_EVENT_PROBABILITY: f64 = 0.02;
const WRITER_COUNT_MAX: usize = 3;
const ATTEMPT_COUNT_MAX: usize = 10;
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// The first abandons writes that wait for a failover. The last outlasts the server's deadline.
pub(super) const WRITE_TIMEOUTS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(5), Duration::from_secs(30)];
/// The time in which the set-up and each step of the read-back must succeed.
pub(super) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const PAGE_ROWS: usize = 1000;

/// The clients of one record. They share the clock and connections of a `Driver`.
pub struct Recorder {
    pub(super) driver: Arc<Driver>,
    /// Starts the name of each namespace, and differs from that of any earlier record.
    pub(super) name_prefix: String,
    namespaces: Vec<Namespace>,
    /// The node that answered last. Retries go there, as they would behind a load balancer.
    responsive_node: AtomicUsize,
    entries: Mutex<Vec<Entry>>,
}

struct Namespace {
    name: String,
    write_count: AtomicU64,
    /// The highest `snapshot_version` in any response.
    observed_version: AtomicU64,
}

#[derive(Deserialize)]
struct VersionedResponse {
    snapshot_version: u64,
}

#[derive(Deserialize)]
struct ErrorResponse {
    code: String,
}

impl Recorder {
    /// Creates and fills namespaces with new names.
    pub async fn start(driver: Arc<Driver>) -> Result<Arc<Self>> {
        let name_prefix = format!("bench-record{}-", SystemTime::UNIX_EPOCH.elapsed()?.as_millis());
        let create_namespace = |index| Namespace {
            name: format!("{name_prefix}{index}"),
            write_count: AtomicU64::new(0),
            observed_version: AtomicU64::new(0),
        };
        let recorder = Self {
            driver,
            namespaces: (0..NAMESPACE_COUNT).map(create_namespace).collect(),
            name_prefix,
            responsive_node: AtomicUsize::new(0),
            entries: Mutex::default(),
        };
        recorder.write_to_all_namespaces().await?;
        Ok(Arc::new(recorder))
    }

    /// Returns the time on the clock of all entries.
    pub fn get_time(&self) -> Micros {
        self.driver.get_time().as_micros() as Micros
    }

    /// Appends an entry.
    pub fn add_entry(&self, entry: Entry) {
        self.entries.lock().push(entry);
    }

    /// Removes and returns the entries so far.
    pub fn take_entries(&self) -> Vec<Entry> {
        std::mem::take(&mut self.entries.lock())
    }

    /// Starts `event_rate` events a second at Poisson times until `end`, and waits for them.
    pub async fn run_traffic(self: &Arc<Self>, event_rate: f64, seed: u64, end: Duration) {
        let (tasks, mut random) = (TaskTracker::new(), Random::new(seed, 0));
        let mut scheduled = self.driver.get_time();
        while scheduled < end {
            self.driver.sleep_until(scheduled).await;
            let (recorder, event_seed) = (Arc::clone(self), random.sample_u64());
            tasks.spawn(async move { recorder.execute_event(Random::new(event_seed, 0)).await });
            scheduled +=
                Duration::from_secs_f64((random.sample_exponential() / event_rate).min(1.0));
        }
        tasks.close();
        tasks.wait().await;
    }

    /// Requires every namespace to accept a write, then reads all rows from empty caches.
    pub async fn read_back(&self) -> Result<()> {
        self.write_to_all_namespaces().await?;
        self.driver.client.drop_caches().await.context("dropping caches")?;
        let read_namespace = async |index| self.read_namespace(index).await;
        for_each_namespace("reading back", (0..NAMESPACE_COUNT).collect(), read_namespace).await
    }

    /// Deletes the namespaces.
    pub async fn delete_namespaces(&self) -> Result<()> {
        let client = &self.driver.client;
        let delete =
            async |index: usize| Ok(client.delete_namespace(&self.namespaces[index].name).await?);
        for_each_namespace("deleting namespaces", (0..NAMESPACE_COUNT).collect(), delete).await
    }

    async fn execute_event(&self, mut random: Random) {
        let namespace_index = random.sample_zipf(NAMESPACE_COUNT, 8.0);
        if !random.sample_bool(WRITE_EVENT_PROBABILITY) {
            return self.execute_random_query(namespace_index, &mut random).await;
        }
        let node_count = self.driver.client.get_node_count();
        let first_node = random.sample_index(node_count);
        let writers = (0..=random.sample_index(WRITER_COUNT_MAX)).map(|writer_index| {
            let mut random = Random::new(random.sample_u64(), 0);
            async move {
                let node_index = (first_node + writer_index) % node_count;
                self.execute_write(namespace_index, node_index, &mut random).await;
                self.execute_random_query(namespace_index, &mut random).await;
            }
        });
        join_all(writers).await;
    }

    /// Retries a write, with or without a key. Some acknowledged writes are repeated with theirs.
    async fn execute_write(&self, namespace_index: usize, first_node: usize, random: &mut Random) {
        let (has_key, timeout) = (random.sample_bool(0.5), *random.choose_item(&WRITE_TIMEOUTS));
        let mut write = self.create_write(namespace_index, random.sample_u64());
        let mut node_index = first_node;
        for attempt_index in 1..=ATTEMPT_COUNT_MAX {
            self.attempt_write(&mut write, node_index, has_key, timeout).await;
            let is_done = write.get_version().is_some() && !(has_key && random.sample_bool(0.1));
            if is_done || attempt_index == ATTEMPT_COUNT_MAX {
                break;
            }
            if !has_key {
                let retry = self.create_write(namespace_index, write.seed);
                self.add_entry(Entry::Write(std::mem::replace(&mut write, retry)));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
            node_index = self.responsive_node.load(Relaxed);
        }
        self.add_entry(Entry::Write(write));
    }

    async fn write_to_all_namespaces(&self) -> Result<()> {
        let deadline = self.driver.get_time() + RECOVERY_TIMEOUT;
        let write_namespace = async |index: usize| {
            let mut write = self.create_write(index, index as u64);
            while write.get_version().is_none() && self.driver.get_time() < deadline {
                let node_index = self.driver.client.choose_node();
                self.attempt_write(&mut write, node_index, true, RECOVERY_TIMEOUT).await;
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            let (name, last_attempt) = (&self.namespaces[index].name, write.attempts.last());
            let version = write.get_version().with_context(|| {
                format!("{name} accepted no write within {RECOVERY_TIMEOUT:?}: {last_attempt:?}")
            });
            self.add_entry(Entry::Write(write));
            version.map(drop)
        };
        for_each_namespace("writing", (0..NAMESPACE_COUNT).collect(), write_namespace).await
    }

    fn create_write(&self, namespace_index: usize, seed: u64) -> WriteEntry {
        let write_id = self.namespaces[namespace_index].write_count.fetch_add(1, Relaxed);
        WriteEntry { namespace_index, write_id, seed, attempts: Vec::new() }
    }

    async fn attempt_write(
        &self,
        write: &mut WriteEntry,
        node_index: usize,
        has_key: bool,
        timeout: Duration,
    ) {
        let &mut WriteEntry { namespace_index, write_id, seed, .. } = write;
        let namespace = &self.namespaces[namespace_index];
        let body = crate::run_blocking(move || encode_write(namespace_index, write_id, seed)).await;
        let key = has_key.then(|| write_id.to_string());
        let route = format!("/v2/namespaces/{}", namespace.name);
        let request = async {
            let client = &self.driver.client;
            let body = client
                .send_once(node_index, Method::POST, &route, body?, key.as_deref(), timeout)
                .await?;
            namespace.observe_version(&body)
        };
        write.attempts.push(self.record_exchange(node_index, request).await);
    }

    async fn execute_random_query(&self, namespace_index: usize, random: &mut Random) {
        let observed_version = self.namespaces[namespace_index].observed_version.load(Relaxed);
        let consistency = Consistency {
            max_staleness_seconds: random
                .sample_bool(0.3)
                .then(|| *random.choose_item(&[1, 5, 60])),
            min_snapshot_version: if random.sample_bool(0.2) { observed_version } else { 0 },
        };
        let source = QuerySource::Seed(random.sample_u64());
        self.execute_query(namespace_index, source, consistency).await;
    }

    /// Returns the rows, or `None` if the query failed.
    async fn execute_query(
        &self,
        namespace_index: usize,
        source: QuerySource,
        consistency: Consistency,
    ) -> Option<Vec<ResultRow>> {
        let (client, namespace) = (&self.driver.client, &self.namespaces[namespace_index]);
        let body = encode_query(&generate_query(namespace_index, &source), consistency);
        let (node_index, mut rows) = (client.choose_node(), None);
        let route = format!("/v2/namespaces/{}/query", namespace.name);
        let request = async {
            let body = client
                .send_once(node_index, Method::POST, &route, body?, None, QUERY_TIMEOUT)
                .await?;
            Ok(Answer::new(namespace.observe_version(&body)?, rows.insert(decode_rows(&body)?)))
        };
        let exchange = self.record_exchange(node_index, request).await;
        self.add_entry(Entry::Query(QueryEntry { namespace_index, source, consistency, exchange }));
        rows
    }

    pub(super) async fn record_exchange<T>(
        &self,
        node_index: usize,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Exchange<T> {
        let sent = self.get_time();
        let result = request.await.map_err(convert_error);
        if result.is_ok() {
            self.responsive_node.store(node_index, Relaxed);
        }
        Exchange { node_index, sent, finished: self.get_time(), result }
    }

    /// Reads each page by id for its attributes, and by distance for its vectors.
    async fn read_namespace(&self, namespace_index: usize) -> Result<()> {
        let (mut links, mut first_id) = (Vec::new(), 0);
        loop {
            let lower_bound = Filter::IdAtLeast(first_id);
            let rows = self.read_page(namespace_index, Ranking::Id, lower_bound.clone()).await?;
            let Some(last_id) = rows.last().map(|row| row.id) else { break };
            if last_id < first_id {
                bail!("a page from id={first_id} ends at id={last_id}");
            }
            links.extend(rows.iter().filter_map(parse_log_row));
            first_id = last_id + 1;
            let upper_bound = Filter::Not(Box::new(Filter::IdAtLeast(first_id)));
            let ranking = Ranking::Vector(generate_vector(&mut Random::new(first_id, 0)));
            let filter = Filter::And(vec![lower_bound, upper_bound]);
            self.read_page(namespace_index, ranking, filter).await?;
        }
        self.add_entry(Entry::WriteLog(WriteLogEntry { namespace_index, links }));
        Ok(())
    }

    async fn read_page(
        &self,
        namespace_index: usize,
        ranking: Ranking,
        filter: Filter,
    ) -> Result<Vec<ResultRow>> {
        let query = Query { ranking, filter: Some(filter), top_k: PAGE_ROWS, ids_only: false };
        let deadline = self.driver.get_time() + RECOVERY_TIMEOUT;
        while self.driver.get_time() < deadline {
            let source = QuerySource::ReadBack(Box::new(query.clone()));
            match self.execute_query(namespace_index, source, Consistency::default()).await {
                Some(rows) => return Ok(rows),
                None => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
        let name = &self.namespaces[namespace_index].name;
        bail!("{name} did not answer {query} within {RECOVERY_TIMEOUT:?}")
    }
}

impl Namespace {
    fn observe_version(&self, body: &Bytes) -> Result<u64, RequestError> {
        let VersionedResponse { snapshot_version } = serde_json::from_slice(body)?;
        self.observed_version.fetch_max(snapshot_version, Relaxed);
        Ok(snapshot_version)
    }
}

/// Besides a 4xx and a refused connection, the code `unavailable` rules out that a write applies.
fn convert_error(error: RequestError) -> Failure {
    let (status, code) = match &error {
        RequestError::Status { status, message, .. } => {
            (Some(*status), serde_json::from_str(message).ok().map(|ErrorResponse { code }| code))
        }
        RequestError::Json(_) => (Some(200), None),
        RequestError::Transport(_)
        | RequestError::ConnectionLimit
        | RequestError::Confirmation(_) => (None, None),
    };
    let is_refusal = !error.is_outcome_unknown() || code.as_deref() == Some("unavailable");
    let message = match error {
        // The URL would make the messages of equal failures differ.
        RequestError::Transport(error) => format!("{:#}", anyhow::Error::new(error.without_url())),
        error => format!("{:#}", anyhow::Error::new(error)),
    };
    Failure { status, is_refusal, message }
}
