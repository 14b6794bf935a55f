//! Request and response bodies of the admin API.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};

/// The node count at which the `throttled` profile has its unscaled limits.
pub(crate) const REFERENCE_NODE_COUNT: NonZeroU32 = NonZeroU32::new(300).unwrap();

/// A model of latency, bandwidth and request limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Profile {
    /// 80 ms to the first byte and 90 MB/s per connection.
    #[default]
    Brief,
    /// Like `brief`, with log-normal latency: median 80 ms, p99 200 ms.
    Tail,
    /// Like `brief`, with 16 partitions whose limits scale with the node count.
    Throttled,
    /// Like `tail`, with 25 to 95 MB/s, short-lived connections, slow start and timed copies.
    S3,
    /// No added latency and no bandwidth limit.
    Instant,
}

/// The settings that can change while the store runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Model of latency, bandwidth and request limits.
    #[arg(long, value_enum, default_value_t)]
    pub profile: Profile,
    /// Key prefix below which the first characters select the throttle partition.
    #[arg(long, default_value = "")]
    pub partition_root: String,
    /// Spreads the hashed keys over this many partitions; others go to the first [default: by --profile].
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition_count: Option<NonZeroU32>,
    /// Nodes in the cluster under test; the `throttled` limits are multiplied by this / 300.
    #[arg(long, default_value_t = REFERENCE_NODE_COUNT)]
    pub node_count: NonZeroU32,
    /// Store processes that share the limits of `throttled` or --partition-count equally.
    #[arg(long, default_value_t = NonZeroU32::MIN)]
    pub shard_count: NonZeroU32,
    /// Megabytes per second that the responses of one bucket share [default: unlimited].
    #[arg(long, value_name = "MB/S")]
    pub bucket_bandwidth: Option<NonZeroU32>,
    /// Megabytes per second that the responses to one access key id share [default: unlimited].
    #[arg(long, value_name = "MB/S")]
    pub client_bandwidth: Option<NonZeroU32>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            profile: Profile::default(),
            partition_root: String::new(),
            partition_count: None,
            node_count: REFERENCE_NODE_COUNT,
            shard_count: NonZeroU32::MIN,
            bucket_bandwidth: None,
            client_bandwidth: None,
        }
    }
}

/// The class of an S3 request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// GetObject.
    Get,
    /// HeadObject or HeadBucket.
    Head,
    /// ListObjectsV2.
    List,
    /// PutObject or CreateBucket.
    Put,
    /// CopyObject.
    Copy,
    /// DeleteObject.
    Delete,
    /// DeleteObjects.
    DeleteBatch,
    /// CreateMultipartUpload.
    CreateMultipart,
    /// UploadPart or UploadPartCopy.
    UploadPart,
    /// CompleteMultipartUpload.
    CompleteMultipart,
    /// AbortMultipartUpload.
    AbortMultipart,
}

impl Operation {
    /// Whether the operation counts against the read limit rather than the write limit.
    pub fn is_read(self) -> bool {
        matches!(self, Self::Get | Self::Head | Self::List)
    }

    /// The S3 Standard price of one request, in US dollars.
    pub fn get_price(self) -> f64 {
        match self {
            Self::Get | Self::Head => 0.000_000_4,
            Self::Delete | Self::DeleteBatch | Self::AbortMultipart => 0.0,
            _ => 0.000_005,
        }
    }
}

/// Totals over a set of finished requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// All requests, whatever their status.
    pub request_count: u64,
    /// Requests refused with 503 SlowDown by a partition limit.
    pub throttled_count: u64,
    /// Requests affected by an injected fault.
    pub fault_count: u64,
    /// Body bytes received from clients.
    pub request_bytes: u64,
    /// Body bytes sent to clients.
    pub response_bytes: u64,
    /// The price of the requests, in US dollars.
    pub cost_dollars: f64,
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.throttled_count += other.throttled_count;
        self.fault_count += other.fault_count;
        self.request_bytes += other.request_bytes;
        self.response_bytes += other.response_bytes;
        self.cost_dollars += other.cost_dollars;
    }
}

/// Request totals since the start or the last reset, and the current size of the store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// All requests.
    pub total: Usage,
    /// Requests by operation.
    pub operations: BTreeMap<Operation, Usage>,
    /// Requests by throttle partition, then by operation.
    pub partitions: BTreeMap<String, BTreeMap<Operation, Usage>>,
    /// Requests that have started and not finished.
    pub in_flight_count: u64,
    /// The maximum of `in_flight_count`.
    pub peak_in_flight_count: u64,
    /// Stored objects, including unfinished multipart uploads and their parts.
    pub object_count: u64,
    /// The total length of those objects.
    pub stored_bytes: u64,
    /// The sequence number that the next log entry will have; see [`LogQuery::from_sequence`].
    pub next_log_sequence: u64,
}

impl Counters {
    /// Returns the totals of one operation.
    pub fn get_usage(&self, operation: Operation) -> Usage {
        self.operations.get(&operation).copied().unwrap_or_default()
    }
}

/// One finished request. It is logged before the client receives the last byte of the response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogEntry {
    /// Position in the log, in order of completion.
    pub sequence: u64,
    /// Arrival of the request headers, in microseconds since the Unix epoch.
    pub start_micros: u64,
    /// End of the response, on the same monotonic clock.
    pub end_micros: u64,
    /// The class of the request.
    pub operation: Operation,
    /// The bucket name.
    pub bucket: String,
    /// The object key, or the prefix of a list request.
    pub key: String,
    /// The byte range that a ranged GET returned.
    pub range: Option<Range<u64>>,
    /// The HTTP status; absent if the connection closed before a response.
    pub status: Option<u16>,
    /// Body bytes received.
    pub request_bytes: u64,
    /// Body bytes sent.
    pub response_bytes: u64,
    /// The `x-coldtier-priority` request header, which tells query reads from prefetch.
    pub priority: Option<String>,
    /// The access key id of the signature, which tells the nodes of a local cluster apart.
    pub access_key_id: Option<String>,
    /// The injected fault, if any.
    pub fault: Option<FaultKind>,
}

/// An append to a named list in the store's memory, by which load generators coordinate.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListAppend {
    pub name: String,
    pub values: Vec<u64>,
}

/// Selects log entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogQuery {
    /// The lowest sequence number to return.
    pub from_sequence: u64,
    /// A substring that the key must contain.
    pub key_contains: Option<String>,
    /// The maximum number of entries to return.
    pub limit: Option<usize>,
}

/// The result of a [`LogQuery`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogPage {
    /// The matching entries, by sequence number.
    pub entries: Vec<LogEntry>,
    /// The `from_sequence` that continues after this page.
    pub next_sequence: u64,
    /// Entries at or after `from_sequence` that the bounded log has already evicted.
    pub evicted_count: u64,
}

/// Returns the length of the longest chain of requests in which each starts after the previous
/// one ended: an upper bound on the sequential round trips of the client that sent them.
pub fn count_round_trips<'a>(entries: impl IntoIterator<Item = &'a LogEntry>) -> usize {
    let mut intervals: Vec<_> =
        entries.into_iter().map(|entry| (entry.end_micros, entry.start_micros)).collect();
    intervals.sort_unstable();
    let mut chain_end = 0;
    let mut round_trip_count = 0;
    for (end, start) in intervals {
        if start >= chain_end {
            chain_end = end;
            round_trip_count += 1;
        }
    }
    round_trip_count
}

/// The effect of an injected fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum FaultKind {
    /// The request is not applied, and the connection closes without a response.
    Outage,
    /// The request is not applied, and the response is an S3 error.
    Error {
        /// The HTTP status, from 400 to 599.
        status: u16,
    },
    /// The request is applied, and the connection closes without a response.
    DropResponse,
    /// The connection closes without a response, and the write is applied later, if its
    /// precondition holds at that time. Matches only writes.
    LateWrite {
        /// Time from receiving the request to applying it.
        delay_ms: u64,
    },
    /// The request is applied, and the response is delayed.
    Delay {
        /// Time added to the first-byte latency.
        delay_ms: u64,
    },
    /// The connection closes after half of the object's bytes. Matches only GetObject.
    TruncateBody,
    /// One random bit of the object's bytes is inverted. Matches only GetObject.
    CorruptBody,
}

/// A fault and the requests that it affects. The first matching fault of the list applies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The effect.
    pub kind: FaultKind,
    /// The probability that a matching request is affected; 1 if absent.
    pub probability: Option<f64>,
    /// The operations that match; all if empty.
    #[serde(default)]
    pub operations: Vec<Operation>,
    /// The bucket that matches; all if absent.
    pub bucket: Option<String>,
    /// A substring that the key must contain.
    pub key_contains: Option<String>,
    /// The access key id that must have signed the request; isolates one client from the store.
    pub access_key_id: Option<String>,
    /// How many more requests are affected; unlimited if absent.
    pub remaining_count: Option<u64>,
}

impl Fault {
    /// Creates a fault that affects every request to which `kind` can apply.
    pub fn new(kind: FaultKind) -> Self {
        Self {
            kind,
            probability: None,
            operations: Vec::new(),
            bucket: None,
            key_contains: None,
            access_key_id: None,
            remaining_count: None,
        }
    }

    /// Returns a message that names the first value that is out of range.
    pub(crate) fn validate_values(&self) -> Result<(), String> {
        const DELAY_MS_MAX: u64 = 86_400_000;
        match (self.kind, self.probability) {
            (_, Some(probability)) if !(0.0..=1.0).contains(&probability) => {
                Err(format!("probability is {probability}, expected 0 to 1"))
            }
            (FaultKind::Error { status }, _) if !(400..600).contains(&status) => {
                Err(format!("status is {status}, expected 400 to 599"))
            }
            (FaultKind::Delay { delay_ms } | FaultKind::LateWrite { delay_ms }, _)
                if delay_ms > DELAY_MS_MAX =>
            {
                Err(format!("delay_ms is {delay_ms}, expected at most {DELAY_MS_MAX}"))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn matches_request(
        &self,
        operation: Operation,
        bucket: &str,
        key: &str,
        access_key_id: Option<&str>,
    ) -> bool {
        let is_applicable = match self.kind {
            FaultKind::LateWrite { .. } => !operation.is_read(),
            FaultKind::TruncateBody | FaultKind::CorruptBody => operation == Operation::Get,
            _ => true,
        };
        is_applicable
            && (self.operations.is_empty() || self.operations.contains(&operation))
            && self.bucket.as_deref().is_none_or(|name| name == bucket)
            && self.key_contains.as_deref().is_none_or(|substring| key.contains(substring))
            && self.access_key_id.as_deref().is_none_or(|id| access_key_id == Some(id))
    }

    pub(crate) fn try_trigger(&mut self) -> Option<FaultKind> {
        if !self.probability.is_none_or(rand::random_bool) {
            return None;
        }
        if let Some(count) = &mut self.remaining_count {
            *count = count.checked_sub(1)?;
        }
        Some(self.kind)
    }
}
