//! The record of what a load generator sent and received.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::client::Performance;
use crate::model::Query;
use crate::queries::QueryClass;

/// The times of one request, since the driver was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// When the request was due. Latency counts from here.
    pub scheduled: Duration,
    /// A time just before the first byte of its last attempt was sent.
    pub sent: Duration,
    /// A time just after its response or failure.
    pub finished: Duration,
}

/// One query.
#[derive(Clone, Debug)]
pub struct QueryRecord {
    /// The namespace's index in the corpus.
    pub namespace_index: usize,
    /// The node that was asked.
    pub node_index: usize,
    /// The class under which it is reported.
    pub class: QueryClass,
    /// Its times.
    pub timing: Timing,
    /// The answer, or the error's text.
    pub outcome: Result<Answer, String>,
}

/// A successful query's response.
#[derive(Clone, Debug)]
pub struct Answer {
    /// The snapshot that the query read.
    pub snapshot_version: u64,
    /// The node's own counts.
    pub performance: Performance,
    /// The query and the response body, if they were kept for the oracle.
    pub sample: Option<Box<(Query, Bytes)>>,
    /// Set by the check if the sample is correct.
    pub recall: Option<f64>,
}

/// One edit: `Source::generate_edit(rows, revision)`.
#[derive(Clone, Debug)]
pub struct WriteRecord {
    /// The namespace's index in the corpus.
    pub namespace_index: usize,
    /// The node that was asked.
    pub node_index: usize,
    /// The rows of the files that it replaces.
    pub rows: Range<usize>,
    /// Unique among the writes of a history, unless it is `DELETED_REVISION`.
    pub revision: u32,
    /// Its times.
    pub timing: Timing,
    /// Whether it was applied.
    pub outcome: WriteOutcome,
}

/// What a client knows about a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    /// Applied at this `snapshot_version`.
    Acknowledged(u64),
    /// Not applied, with the error's text.
    Refused(String),
    /// Possibly applied, with the error's text.
    Unknown(String),
}

/// An attempt of a query or write that got no successful response.
#[derive(Clone, Copy, Debug)]
pub struct FailedAttempt {
    /// Its times.
    pub timing: Timing,
    /// The HTTP status, if there was a response.
    pub status: Option<u16>,
}

/// All finished requests, in order of completion.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// The queries.
    pub queries: Vec<QueryRecord>,
    /// The writes.
    pub writes: Vec<WriteRecord>,
    /// Recorded only if the driver retries as the SDKs do.
    pub failed_attempts: Vec<FailedAttempt>,
}

impl Timing {
    /// Returns the latency of the last attempt alone.
    pub fn get_attempt_latency(self) -> Duration {
        self.finished - self.sent
    }

    /// Returns the latency in milliseconds; a failed request is infinitely slow.
    fn get_latency_ms(self, is_success: bool) -> f64 {
        let latency = self.finished.saturating_sub(self.scheduled);
        if is_success { latency.as_secs_f64() * 1e3 } else { f64::INFINITY }
    }
}

impl QueryRecord {
    /// Returns the latency in milliseconds, or infinity if the query failed.
    pub fn get_latency_ms(&self) -> f64 {
        self.timing.get_latency_ms(self.outcome.is_ok())
    }

    /// Reports whether the query was answered without a storage request.
    pub fn is_cache_hit(&self) -> bool {
        self.outcome.as_ref().is_ok_and(|answer| answer.performance.storage_requests == 0)
    }
}

impl WriteRecord {
    /// Returns the latency in milliseconds, or infinity if the write failed.
    pub fn get_latency_ms(&self) -> f64 {
        self.timing.get_latency_ms(self.get_version().is_some())
    }

    /// Returns the `snapshot_version`, if the write was acknowledged.
    pub fn get_version(&self) -> Option<u64> {
        match self.outcome {
            WriteOutcome::Acknowledged(version) => Some(version),
            _ => None,
        }
    }
}

impl History {
    /// Appends the records of requests that finished later.
    pub fn append_history(&mut self, later: Self) {
        self.queries.extend(later.queries);
        self.writes.extend(later.writes);
        self.failed_attempts.extend(later.failed_attempts);
    }

    /// Returns the queries scheduled in `window`.
    pub fn get_queries(&self, window: &Range<Duration>) -> Vec<&QueryRecord> {
        self.queries.iter().filter(|query| window.contains(&query.timing.scheduled)).collect()
    }

    /// Returns the writes scheduled in `window`.
    pub fn get_writes(&self, window: &Range<Duration>) -> Vec<&WriteRecord> {
        self.writes.iter().filter(|write| window.contains(&write.timing.scheduled)).collect()
    }
}

/// Returns each namespace's earliest query, unless one of `writes` came before it.
pub fn select_first_queries<'a>(
    queries: impl IntoIterator<Item = &'a QueryRecord>,
    writes: &[&WriteRecord],
) -> Vec<&'a QueryRecord> {
    let mut first_queries = FxHashMap::<usize, &QueryRecord>::default();
    for query in queries {
        let first = first_queries.entry(query.namespace_index).or_insert(query);
        if query.timing.sent < first.timing.sent {
            *first = query;
        }
    }
    for write in writes {
        let first = first_queries.get(&write.namespace_index);
        if first.is_some_and(|first| write.timing.sent < first.timing.sent) {
            first_queries.remove(&write.namespace_index);
        }
    }
    first_queries.into_values().collect()
}
