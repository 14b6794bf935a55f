//! The parameters and results of [`crate::Engine`] operations.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::model::{Filter, Id, Schema, VectorQuery};
use coldtier_index::query::QueryResponse;
use coldtier_runtime::Instant;
use coldtier_storage::{Activity, RequestCounters};
use serde::{Deserialize, Serialize};

use crate::{NamespaceName, RestorePointReason, SnapshotSelector};

/// The longest time by which an eventual query lags.
pub const STALENESS_MAX: Duration = Duration::from_secs(60);

/// The snapshots that a read accepts. The default is a strong read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Consistency {
    /// Makes the read eventual, with a lag of at most this time and [`STALENESS_MAX`].
    pub max_staleness: Option<Duration>,
    /// The oldest acceptable snapshot.
    pub min_snapshot_version: u64,
    /// A head with this sequence includes every write acknowledged before the read arrived.
    pub confirmed_sequence: Option<u64>,
    /// Makes a query read exactly this snapshot. See [`crate::Engine::pin_snapshot`].
    pub pinned_version: Option<u64>,
}

/// When a write is bound to the schema and its segment is built.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Preparation {
    /// Before its commit, in parallel with other writes. Any of them may invalidate the result.
    Concurrent,
    /// Inside its commit, where no other write can intervene.
    Serial,
}

/// How a new namespace gets the segments of its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloneMode {
    /// It stores copies of them.
    Copy,
    /// It shares them until compaction replaces them.
    Branch,
    /// It shares those of a restore point.
    BranchAsOf(SnapshotSelector),
}

/// A change of a namespace's settings. `None` keeps one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MetadataChange {
    /// Gives an encrypted namespace a new key under this one. No segment is rewritten.
    pub encryption: Option<Arc<coldtier_crypto::TenantKey>>,
    /// Whether writes are refused.
    pub read_only: Option<bool>,
    /// The replicas that the namespace has without any load.
    pub pinned_replica_count: Option<u8>,
}

/// Identifies a write across a client's retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Idempotency {
    pub(crate) key_hash: u128,
    pub(crate) request_hash: u64,
    /// From format version 5, a receipt has the XOR of both hashes.
    pub(crate) route_hash: u64,
}

impl Idempotency {
    /// The `request_hash` of the commit of an asynchronous copy.
    pub(crate) const COPY_HASH: u64 = 1;
    /// The `request_hash` of a purge.
    pub(crate) const PURGE_HASH: u64 = 2;

    /// Identifies the write with `key` and the decompressed `request_body`.
    pub fn new(key: &[u8], request_body: &[u8]) -> Self {
        use twox_hash::{XxHash3_64, XxHash3_128};
        Self {
            key_hash: XxHash3_128::oneshot(key),
            request_hash: XxHash3_64::oneshot(request_body),
            route_hash: 0,
        }
    }

    /// Distinguishes the write from those with the same key and body, but another `route_name`.
    pub fn with_route(self, route_name: &str) -> Self {
        Self { route_hash: twox_hash::XxHash3_64::oneshot(route_name.as_bytes()), ..self }
    }
}

/// What an applied write without an `Idempotency-Key` leaves in the request history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fingerprints {
    /// Any write with the same body may be another attempt of its call.
    Body,
    /// Every confirmed attempt of its call has the same commit id.
    CommitId,
    /// The same holds for its earlier attempts, but the client may send the body again.
    CommitIdAndBody,
}

/// One attempt of a client's call. Other calls may have the same body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestAttempt {
    pub(crate) request_hash: u64,
    /// `None` if the client does not count its retries.
    pub(crate) retry_count: Option<u32>,
    pub(crate) body_size: usize,
    /// `None` unless the attempt applies only after its client has confirmed it.
    pub(crate) operation_started_at: Option<Instant>,
    /// The time for which a poll may repeat the attempt under its commit id.
    pub(crate) poll_window: Duration,
    pub(crate) fingerprints: Fingerprints,
}

impl RequestAttempt {
    /// Describes the attempt with the decompressed `request_body` that follows `retry_count` others.
    pub fn new(request_body: &[u8], retry_count: Option<u32>) -> Self {
        let request_hash = twox_hash::XxHash3_64::oneshot(request_body);
        Self {
            request_hash,
            retry_count,
            body_size: request_body.len(),
            operation_started_at: None,
            poll_window: Duration::ZERO,
            fingerprints: Fingerprints::Body,
        }
    }

    /// With a time, states that the client confirms the attempt, and confirmed none before then.
    pub fn with_confirmation(self, operation_started_at: Option<Instant>) -> Self {
        Self { operation_started_at, ..self }
    }

    /// Selects the `fingerprints` of a confirmed attempt. All attempts of its operation need the same.
    pub fn with_fingerprints(self, fingerprints: Fingerprints) -> Self {
        Self { fingerprints, ..self }
    }

    /// Asks that the receipt of a confirmed attempt lasts for `poll_window`.
    pub fn with_poll_window(self, poll_window: Duration) -> Self {
        Self { poll_window, ..self }
    }
}

/// The rows that a write changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowCounts {
    /// Inserted or replaced rows.
    pub upserted: u64,
    /// Rows patched by id or by filter.
    pub patched: u64,
    /// Rows deleted by id or by filter.
    pub deleted: u64,
    /// Whether a partial operation by filter left matching rows.
    pub has_remaining: bool,
}

/// The ids that a write changed, if it asked for them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AffectedIds {
    /// Inserted or replaced ids.
    pub upserted: Vec<Id>,
    /// Patched ids.
    pub patched: Vec<Id>,
    /// Deleted ids.
    pub deleted: Vec<Id>,
}

/// An acknowledged write.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WriteOutcome {
    /// The first snapshot that includes the write.
    pub snapshot_version: u64,
    /// The changed rows.
    pub row_counts: RowCounts,
    /// The changed ids; empty for a repeat.
    pub affected_ids: AffectedIds,
    /// What the write has destroyed, if that calls for a restore point; `None` for a repeat.
    pub destruction: Option<RestorePointReason>,
    /// The schema after the write.
    pub schema: Arc<Schema>,
}

/// What a purge could not delete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PurgeOutcome {
    /// The objects that the namespace has replaced, and that branches still use.
    pub retained_object_count: usize,
    /// Those branches.
    pub retaining_branches: BTreeSet<NamespaceName>,
    /// The version of the namespace, or of its tombstone, after the purge's rewrites.
    pub snapshot_version: u64,
}

/// The resources that a read may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
pub enum ReadMode {
    /// A client waits for it.
    Foreground,
    /// It computes at low priority, counts as no use of the cache, and fails with
    /// [`EngineError::NotCached`](crate::EngineError::NotCached) instead of reading storage.
    CachedBackground,
}

/// What a read cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, serde::Deserialize)]
pub struct ReadStatistics {
    /// Sequential waits for object storage.
    pub storage_round_trips: u64,
    /// Requests to object storage.
    pub storage_requests: u64,
    /// Bytes from object storage.
    pub storage_bytes: u64,
    /// Bytes from the disk cache.
    pub disk_bytes: u64,
    /// Where the time went on this node.
    pub times: QueryTimes,
}

/// The microseconds of each [`Activity`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "`Activity` describes the fields")]
pub struct QueryTimes {
    pub head_wait_us: u64,
    pub storage_wait_us: u64,
    pub disk_wait_us: u64,
    pub queue_wait_us: u64,
    pub compute_us: u64,
}

impl QueryTimes {
    fn new(counters: &RequestCounters) -> Self {
        let get_micros = |activity| counters.get_duration(activity).as_micros() as u64;
        Self {
            head_wait_us: get_micros(Activity::HeadWait),
            storage_wait_us: get_micros(Activity::StorageWait),
            disk_wait_us: get_micros(Activity::DiskWait),
            queue_wait_us: get_micros(Activity::QueueWait),
            compute_us: get_micros(Activity::Compute),
        }
    }

    fn add_times(&mut self, other: Self) {
        self.head_wait_us += other.head_wait_us;
        self.storage_wait_us += other.storage_wait_us;
        self.disk_wait_us += other.disk_wait_us;
        self.queue_wait_us += other.queue_wait_us;
        self.compute_us += other.compute_us;
    }
}

impl ReadStatistics {
    pub(crate) fn new(storage_round_trips: u64, counters: &RequestCounters) -> Self {
        Self {
            storage_round_trips,
            storage_requests: counters.get_request_count(),
            storage_bytes: counters.get_storage_bytes(),
            disk_bytes: counters.get_disk_bytes(),
            times: QueryTimes::new(counters),
        }
    }

    /// Adds the cost of a later read.
    pub fn add_statistics(&mut self, other: Self) {
        self.storage_round_trips += other.storage_round_trips;
        self.storage_requests += other.storage_requests;
        self.storage_bytes += other.storage_bytes;
        self.disk_bytes += other.disk_bytes;
        self.times.add_times(other.times);
    }

    /// Adds the cost of a read that ran at the same time, and whose times therefore overlap.
    pub fn add_concurrent_statistics(&mut self, other: Self) {
        let storage_round_trips = self.storage_round_trips.max(other.storage_round_trips);
        self.add_statistics(Self { times: QueryTimes::default(), ..other });
        self.storage_round_trips = storage_round_trips;
    }
}

/// An answered query.
#[derive(Clone, Debug, PartialEq)]
pub struct QueryOutcome {
    /// The results.
    pub response: QueryResponse,
    /// The snapshot that was read.
    pub snapshot_version: u64,
    /// The schema of the snapshot.
    pub schema: Arc<Schema>,
    /// The live rows of the snapshot.
    pub row_count: u64,
    /// The approximate stored size of those rows.
    pub live_bytes: u64,
    /// The time of the snapshot's last write, in milliseconds since the Unix epoch.
    pub updated_at_ms: i64,
    /// The replicas that the namespace has without any load.
    pub pinned_replica_count: u8,
    /// The cost.
    pub statistics: ReadStatistics,
}

/// A description of a namespace. Times are milliseconds since the Unix epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct NamespaceMetadata {
    /// The schema.
    #[serde(skip)]
    pub schema: Arc<Schema>,
    /// The current snapshot.
    pub snapshot_version: u64,
    /// The number of swaps of the head.
    pub head_sequence: u64,
    /// The size of the head object.
    pub head_bytes: u64,
    /// Live rows.
    pub row_count: u64,
    /// The approximate stored size of the live rows.
    pub live_bytes: u64,
    /// The time of creation.
    pub created_at_ms: i64,
    /// The time of the last change of the rows, the schema or the metadata.
    pub updated_at_ms: i64,
    /// The time of the last write that changed rows.
    pub last_write_at_ms: i64,
    /// The replicas that the namespace has without any load.
    pub pinned_replica_count: u8,
    /// Whether writes are refused.
    pub read_only: bool,
    /// The live rows that compaction has yet to rewrite; 0 after idle compaction.
    pub unsettled_row_count: u64,
    /// The approximate stored size of those rows.
    pub unsettled_bytes: u64,
    /// The segments, including those of the tail.
    pub segments: Vec<SegmentMetadata>,
    /// Replaced objects that await deletion.
    pub garbage_count: usize,
    /// The estimated bytes that a last compaction will free once writes have stopped.
    pub trimmable_bytes: u64,
}

/// A description of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SegmentMetadata {
    /// The object's name; `None` for a segment of the tail.
    pub name: Option<String>,
    /// Whether a check has found that the store lacks its object.
    pub is_missing: bool,
    /// Stored rows, including deleted ones.
    pub row_count: u64,
    /// Deleted rows.
    pub deleted_row_count: u64,
    /// The version of the format in which it is stored.
    pub format_version: u8,
    /// The size of the root, which is in the head.
    pub root_bytes: u64,
    /// The size of the data.
    pub data_bytes: u64,
}

/// One page of namespace names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamespacePage {
    /// The names, in ascending order.
    pub names: Vec<String>,
    /// The cursor of the next page, if there is one.
    pub next_cursor: Option<String>,
}

/// A comparison of indexed with exhaustive vector search.
#[derive(Clone, Debug, PartialEq)]
pub struct RecallRequest {
    /// The number of stored vectors to use as queries.
    pub sample_count: usize,
    /// The query to use instead of samples.
    pub query: Option<VectorQuery>,
    /// The number of neighbors.
    pub top_k: usize,
    /// Restricts the neighbors.
    pub filter: Option<Filter>,
    /// The memory that one search takes for the operands of `filter`.
    pub operand_bytes: usize,
}

/// The two results of one query of a [`RecallRequest`].
#[derive(Clone, Debug, PartialEq)]
pub struct RecallSample {
    /// The query.
    pub query_vector: Vec<f32>,
    /// The number of rows from the index.
    pub approximate_count: usize,
    /// The number of `exact_rows` that the index did not find.
    pub miss_count: usize,
    /// The ids and distances of the true nearest rows.
    pub exact_rows: Vec<(Id, Option<f64>)>,
}

/// A distribution of recalls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct RecallHistogram {
    /// For each of [`Self::UPPER_BOUNDS`], the recalls up to it and above the previous one.
    pub counts: [u64; Self::UPPER_BOUNDS.len()],
    /// The sum of all recalls.
    pub sum: f64,
}

impl RecallHistogram {
    /// The inclusive bounds of the buckets.
    pub const UPPER_BOUNDS: [f64; 7] = [0.25, 0.5, 0.7, 0.8, 0.9, 0.95, 1.0];

    pub(crate) fn add_recall(&mut self, recall: f64) {
        self.counts[Self::UPPER_BOUNDS.partition_point(|&bound| bound < recall)] += 1;
        self.sum += recall;
    }
}

/// A node's gauges and counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct EngineMetrics {
    /// Cached heads.
    pub cached_head_count: u64,
    /// The memory of cached heads.
    pub cached_head_bytes: u64,
    /// Compactions that run or wait to run.
    pub compaction_backlog: u64,
    /// Bytes of segments that compaction has written.
    pub compacted_bytes: u64,
    /// The recall of the audited vector queries.
    pub audited_recalls: RecallHistogram,
    /// Restore points that commits have created.
    pub restore_point_count: u64,
    /// Owned slots whose heads and markers this process has not all swept. They may hold further
    /// outdated namespaces.
    pub unchecked_slot_count: u64,
    /// Owned namespaces that are known to have a head or a segment of format version 1 or 2.
    pub outdated_namespace_count: u64,
    /// Live bytes of their outdated segments.
    pub outdated_bytes: u64,
}

/// Identifies a head. A sequence alone does not, since it repeats after a rollback of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct HeadId {
    /// The `confirmed_sequence` of a read that this head may answer.
    pub sequence: u64,
    pub(crate) swap_id: Option<u64>,
}
