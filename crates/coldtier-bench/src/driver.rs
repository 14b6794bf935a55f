//! Sends timed queries and edits to random nodes, and records them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::client::{Client, Performance, RequestError, encode_write};
use crate::corpus::{Corpus, Source};
use crate::history::{
    Answer, FailedAttempt, History, QueryRecord, Timing, WriteOutcome, WriteRecord,
};
use crate::loader::for_each_namespace;
use crate::model::Query;
use crate::queries::QueryClass;
use crate::random::Random;

/// A larger edit is reported as a branch switch.
pub(crate) const FILE_SAVE_ROWS_MAX: usize = 20;
const BRANCH_SWITCH_ROWS: usize = 2000;
const BRANCH_SWITCH_PROBABILITY: f64 = 0.01;
/// Attempts to find files that no write in flight has.
const EDIT_ATTEMPT_COUNT: usize = 32;
const RESTORE_CONCURRENCY: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A query to send.
#[derive(Clone, Debug)]
pub struct PlannedQuery {
    /// The namespace's index in the corpus.
    pub namespace_index: usize,
    /// The class under which it is reported.
    pub class: QueryClass,
    /// The query.
    pub query: Query,
}

/// One transmission of a request.
struct Attempt<T> {
    node_index: usize,
    timing: Timing,
    result: Result<T, RequestError>,
}

/// The sender and recorder of one workload's requests.
pub struct Driver {
    /// The nodes.
    pub client: Client,
    /// The namespaces.
    pub corpus: Arc<Corpus>,
    epoch: Instant,
    has_sdk_retries: AtomicBool,
    history: Mutex<History>,
    /// By namespace. Writes that share a `snapshot_version` have no visible order, so the oracle
    /// can replay them only if they have no file in common.
    rows_in_flight: Mutex<FxHashMap<usize, Vec<Range<usize>>>>,
    write_count: AtomicU32,
    /// The number of requests that are not yet in `history`, by scheduled time.
    pending_counts: Mutex<BTreeMap<Duration, usize>>,
}

impl Driver {
    /// Creates a driver whose clock starts now.
    pub fn new(client: Client, corpus: Arc<Corpus>) -> Self {
        Self {
            client,
            corpus,
            epoch: Instant::now(),
            has_sdk_retries: AtomicBool::new(false),
            history: Mutex::default(),
            rows_in_flight: Mutex::default(),
            write_count: AtomicU32::new(0),
            pending_counts: Mutex::default(),
        }
    }

    /// Makes later queries and writes retry as the SDKs do. Otherwise each is sent once.
    pub fn enable_sdk_retries(&self) {
        self.has_sdk_retries.store(true, Ordering::Relaxed);
    }

    /// Returns the time on the clock of all records.
    pub fn get_time(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// Sleeps until `time`, and up to a millisecond longer.
    pub async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until((self.epoch + time).into()).await;
    }

    /// Removes and returns the records so far.
    pub fn take_history(&self) -> History {
        std::mem::take(&mut self.history.lock())
    }

    /// Waits until every started request that was scheduled before `time` has its record.
    pub async fn wait_for_records(&self, time: Duration) {
        while self.pending_counts.lock().range(..time).next().is_some() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends a query that was due at `scheduled`, and returns its index in the history.
    /// `is_sample` decides whether to keep the response for the oracle.
    pub async fn execute_query(
        &self,
        planned: PlannedQuery,
        scheduled: Duration,
        is_sample: impl FnOnce(&Performance) -> bool,
    ) -> usize {
        let PlannedQuery { namespace_index, class, query } = planned;
        let _pending = PendingRequest::new(self, scheduled);
        let (name, sent_query) = (&self.corpus.get_name(namespace_index), &query);
        let send_query = |client: Client, node_index| async move {
            client.send_query(node_index, name, sent_query).await
        };
        let Attempt { node_index, timing, result } =
            self.send_attempts(scheduled, send_query, drop).await;
        let outcome = result.map_err(describe_error).map(|response| Answer {
            snapshot_version: response.snapshot_version,
            performance: response.performance,
            // The copy releases the connection's read buffer.
            sample: is_sample(&response.performance)
                .then(|| Box::new((query, Bytes::copy_from_slice(&response.body)))),
            recall: None,
        });
        let queries = &mut self.history.lock().queries;
        queries.push(QueryRecord { namespace_index, node_index, class, timing, outcome });
        queries.len() - 1
    }

    /// Sends a file save or, rarely, a branch switch. Sends nothing if the namespace's files all
    /// have a write in flight.
    pub async fn execute_edit(
        &self,
        namespace_index: usize,
        scheduled: Duration,
        random: &mut Random,
    ) {
        let is_branch_switch = random.sample_bool(BRANCH_SWITCH_PROBABILITY);
        let row_count = if is_branch_switch { BRANCH_SWITCH_ROWS } else { 1 };
        self.execute_edit_of_size(namespace_index, row_count, scheduled, random).await;
    }

    /// Replaces the files of `row_count` adjacent rows. With one row, this is a file save. Returns
    /// false, and sends nothing, if each sampled range overlaps a write in flight.
    pub async fn execute_edit_of_size(
        &self,
        namespace_index: usize,
        row_count: usize,
        scheduled: Duration,
        random: &mut Random,
    ) -> bool {
        let Some(rows) = self.reserve_rows(namespace_index, row_count, random) else {
            return false;
        };
        let revision = self.write_count.fetch_add(1, Ordering::Relaxed) + 1;
        self.execute_write(namespace_index, rows.clone(), revision, scheduled).await;
        let mut rows_in_flight = self.rows_in_flight.lock();
        rows_in_flight.entry(namespace_index).or_default().retain(|other| *other != rows);
        true
    }

    /// Sends `Source::generate_edit(rows, revision)`. No write in flight may have one of its files.
    pub async fn execute_write(
        &self,
        namespace_index: usize,
        rows: Range<usize>,
        revision: u32,
        scheduled: Duration,
    ) {
        let _pending = PendingRequest::new(self, scheduled);
        let record_attempt = |Attempt { node_index, timing, result }| {
            let outcome = match result {
                Ok(version) => WriteOutcome::Acknowledged(version),
                Err(error) if error.is_outcome_unknown() => {
                    WriteOutcome::Unknown(describe_error(error))
                }
                Err(error) => WriteOutcome::Refused(describe_error(error)),
            };
            let rows = rows.clone();
            let record =
                WriteRecord { namespace_index, node_index, rows, revision, timing, outcome };
            self.history.lock().writes.push(record);
        };
        let body = match encode_edit(
            self.corpus.get_source(namespace_index),
            rows.clone(),
            revision,
        )
        .await
        {
            Ok(body) => body,
            Err(error) => {
                let timing = Timing { scheduled, sent: scheduled, finished: scheduled };
                return record_attempt(Attempt { node_index: 0, timing, result: Err(error) });
            }
        };
        let (name, body) = (&self.corpus.get_name(namespace_index), &body);
        let send_write = |client: Client, node_index| async move {
            client.send_write(node_index, name, body.clone()).await
        };
        // The checker must know of every attempt that may have been applied.
        let record_retried = |attempt: Attempt<u64>| {
            if attempt.result.as_ref().is_err_and(RequestError::is_outcome_unknown) {
                record_attempt(attempt);
            }
        };
        record_attempt(self.send_attempts(scheduled, send_write, record_retried).await);
    }

    /// Sends a request to random nodes and returns its last attempt. `on_retry` gets the others.
    async fn send_attempts<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        scheduled: Duration,
        send_request: impl Fn(Client, usize) -> F,
        on_retry: impl Fn(Attempt<T>),
    ) -> Attempt<T> {
        let mut retry_count = self.has_sdk_retries.load(Ordering::Relaxed).then_some(0);
        loop {
            let (node_index, sent) = (self.client.choose_node(), self.get_time());
            let result = send_request(self.client.with_retry_count(retry_count), node_index).await;
            let timing = Timing { scheduled, sent, finished: self.get_time() };
            let attempt = Attempt { node_index, timing, result };
            let (Some(count), Err(error)) = (retry_count, &attempt.result) else { return attempt };
            let status = error.get_status();
            self.history.lock().failed_attempts.push(FailedAttempt { timing, status });
            let jitter = Random::new(sent.as_nanos() as u64, 0).sample_fraction();
            let Some(delay) = error.get_sdk_retry_delay(count, jitter) else { return attempt };
            on_retry(attempt);
            tokio::time::sleep(delay).await;
            retry_count = Some(count + 1);
        }
    }

    /// Writes revision 0 of every edited file, so that a later run finds the corpus as loaded.
    pub async fn restore_corpus(&self, writes: &[WriteRecord]) -> Result<()> {
        let mut edited_rows = BTreeMap::<usize, Vec<Range<usize>>>::new();
        for write in writes {
            edited_rows.entry(write.namespace_index).or_default().push(write.rows.clone());
        }
        let restore_namespace = async |index| {
            let (source, name) = (self.corpus.get_source(index), self.corpus.get_name(index));
            let restore_rows = async |rows| {
                let body = encode_edit(Arc::clone(&source), rows, 0).await?;
                self.client.write_with_retries(&name, body).await
            };
            let ranges = stream::iter(merge_ranges(edited_rows[&index].clone())).map(Ok);
            Ok(ranges.try_for_each_concurrent(RESTORE_CONCURRENCY, &restore_rows).await?)
        };
        let namespaces = edited_rows.keys().copied().collect();
        for_each_namespace("restoring namespaces", namespaces, restore_namespace).await
    }

    fn reserve_rows(
        &self,
        namespace_index: usize,
        edited_row_count: usize,
        random: &mut Random,
    ) -> Option<Range<usize>> {
        let source = self.corpus.get_source(namespace_index);
        let (row_count, is_branch_switch) = (source.get_row_count(), edited_row_count > 1);
        let span = edited_row_count.min(row_count);
        let mut rows_in_flight = self.rows_in_flight.lock();
        let reserved = rows_in_flight.entry(namespace_index).or_default();
        let sample_rows = |_| {
            let start = random.sample_index(row_count - span + 1);
            source.get_file_rows(start).start..source.get_file_rows(start + span - 1).end
        };
        let rows = (0..EDIT_ATTEMPT_COUNT).map(sample_rows).find(|rows| {
            (is_branch_switch || rows.len() <= FILE_SAVE_ROWS_MAX)
                && reserved.iter().all(|other| other.end <= rows.start || rows.end <= other.start)
        })?;
        reserved.push(rows.clone());
        Some(rows)
    }
}

/// Counts a request in `Driver::pending_counts` until it is dropped.
struct PendingRequest<'a> {
    driver: &'a Driver,
    scheduled: Duration,
}

impl<'a> PendingRequest<'a> {
    fn new(driver: &'a Driver, scheduled: Duration) -> Self {
        *driver.pending_counts.lock().entry(scheduled).or_default() += 1;
        Self { driver, scheduled }
    }
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        let mut counts = self.driver.pending_counts.lock();
        if let Some(count @ 2..) = counts.remove(&self.scheduled) {
            counts.insert(self.scheduled, count - 1);
        }
    }
}

/// Encodes a large edit off the threads that time other requests.
async fn encode_edit(
    source: Arc<dyn Source>,
    rows: Range<usize>,
    revision: u32,
) -> Result<Bytes, RequestError> {
    let is_small = rows.len() <= FILE_SAVE_ROWS_MAX;
    let encode = move || encode_write(&source.generate_edit(rows, revision));
    if is_small { encode() } else { crate::run_blocking(encode).await }
}

/// Returns disjoint ranges that cover `ranges`, joining neighbors up to the size of a branch switch.
pub(crate) fn merge_ranges(mut ranges: Vec<Range<usize>>) -> Vec<Range<usize>> {
    ranges.sort_by_key(|range| range.start);
    let mut merged: Vec<Range<usize>> = Vec::new();
    for Range { start, end } in ranges {
        match merged.last_mut() {
            Some(last) if end <= last.end => {}
            Some(last) if start <= last.end && last.len() < BRANCH_SWITCH_ROWS => last.end = end,
            last => {
                let start = last.map_or(start, |last| start.max(last.end));
                merged.push(start..end);
            }
        }
    }
    merged
}

fn describe_error(error: RequestError) -> String {
    format!("{:#}", anyhow::Error::new(error))
}
