//! What clients sent and received, and its file format: one JSON object per line.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::lifecycle::RoundEntry;
use crate::model::{Query, ResultRow};

/// Microseconds on the recorder's monotonic clock.
pub type Micros = u64;

/// One second.
pub const SECOND: Micros = 1_000_000;

/// One line of a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants' types describe them")]
pub enum Entry {
    Write(WriteEntry),
    Query(QueryEntry),
    WriteLog(WriteLogEntry),
    Round(RoundEntry),
    Fault(FaultEntry),
}

/// One HTTP request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange<T> {
    /// The node that was asked.
    pub node_index: usize,
    /// A time before the first byte was sent.
    pub sent: Micros,
    /// A time after the response arrived or the client closed the connection.
    pub finished: Micros,
    /// The response.
    pub result: Result<T, Failure>,
}

/// A request without a 2xx response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// The HTTP status, if a response arrived.
    pub status: Option<u16>,
    /// Whether the API guarantees that a write which failed this way is never applied.
    pub is_refusal: bool,
    /// The response body or the transport's error.
    pub message: String,
}

/// A write that may apply at most once. A retry without `Idempotency-Key` is a new entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteEntry {
    /// The namespace.
    pub namespace_index: usize,
    /// Unique in the namespace. Write 0 creates it.
    pub write_id: u64,
    /// Selects the rows; see [`super::operations::generate_write`].
    pub seed: u64,
    /// Sequential requests with one `Idempotency-Key`, and their `snapshot_version`.
    pub attempts: Vec<Exchange<u64>>,
}

impl WriteEntry {
    /// Returns the time of the first attempt.
    pub fn get_start(&self) -> Micros {
        self.attempts.first().map_or(0, |attempt| attempt.sent)
    }

    /// Returns the time of the first acknowledgement, or else the end of the last attempt.
    pub fn get_end(&self) -> Micros {
        let attempt = self.attempts.iter().find(|attempt| attempt.result.is_ok());
        attempt.or(self.attempts.last()).map_or(0, |attempt| attempt.finished)
    }

    /// Returns the `snapshot_version` of the first acknowledgement.
    pub fn get_version(&self) -> Option<u64> {
        self.attempts.iter().find_map(|attempt| attempt.result.as_ref().ok().copied())
    }

    /// Reports whether every attempt was refused.
    pub fn is_refused(&self) -> bool {
        let mut results = self.attempts.iter().map(|attempt| &attempt.result);
        results.all(|result| result.as_ref().is_err_and(|failure| failure.is_refusal))
    }
}

/// One query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryEntry {
    /// The namespace.
    pub namespace_index: usize,
    /// The search.
    pub source: QuerySource,
    /// The requested snapshot.
    pub consistency: Consistency,
    /// The request.
    pub exchange: Exchange<Answer>,
}

/// A query, or the seed that generates it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuerySource {
    /// See [`super::operations::generate_query`].
    Seed(u64),
    /// A page of the final read-back.
    ReadBack(Box<Query>),
}

/// The `consistency` field of a query. The default is strong.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Consistency {
    /// Present in an eventual query.
    pub max_staleness_seconds: Option<u64>,
    /// A version that an earlier response stated, or 0.
    pub min_snapshot_version: u64,
}

/// A query's response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The snapshot that the response states.
    pub snapshot_version: u64,
    /// The id, `$dist` and [`hash_attributes`] of each row.
    pub rows: Vec<(u64, f64, u64)>,
}

impl Answer {
    /// Replaces the attributes of `rows` by their hash.
    pub fn new(snapshot_version: u64, rows: &[ResultRow]) -> Self {
        let convert_row = |row: &ResultRow| {
            let (path, text) = (row.path.as_deref(), row.text.as_deref());
            (row.id, row.score, hash_attributes(path.unwrap_or(""), text.unwrap_or("")))
        };
        Self { snapshot_version, rows: rows.iter().map(convert_row).collect() }
    }
}

/// Returns a 64-bit hash of a row's attributes.
pub fn hash_attributes(path: &str, text: &str) -> u64 {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(path.as_bytes()), text.as_bytes())
}

/// The write log of one namespace in the final read-back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteLogEntry {
    /// The namespace.
    pub namespace_index: usize,
    /// The id of each applied write and of its successor.
    pub links: Vec<(u64, Option<u64>)>,
}

/// A fault that was injected or observed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultEntry {
    /// The effect.
    pub kind: FaultKind,
    /// Contains a node's fault, and is contained in a store's.
    pub interval: Range<Micros>,
}

/// The effect of a fault. A number is a node's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The node's process does not run.
    Kill(usize),
    /// The node's process does not respond.
    Pause(usize),
    /// The store fails every request of the node.
    StoreIsolation(usize),
    /// The store fails every request.
    StoreOutage,
    /// The store's process does not run.
    StoreKill,
    /// The store fails, delays or corrupts some requests, and applies some writes late.
    StoreErrors,
}

/// Writes `entries` to the file at `path`.
pub fn write_record(path: &Path, entries: &[Entry]) -> Result<()> {
    let write_lines = || {
        let mut writer = BufWriter::new(File::create(path)?);
        for entry in entries {
            serde_json::to_writer(&mut writer, entry)?;
            writer.write_all(b"\n")?;
        }
        writer.flush()
    };
    write_lines().with_context(|| format!("writing {}", path.display()))
}

/// Reads the entries of the file at `path`.
pub fn read_record(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    let parse_line = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?)
            .with_context(|| format!("parsing line {} of {}", index + 1, path.display()))
    };
    BufReader::new(file).lines().enumerate().map(parse_line).collect()
}
