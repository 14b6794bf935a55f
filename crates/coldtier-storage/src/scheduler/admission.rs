//! The three resources that an attempt needs: its partition, bandwidth and a connection.

use std::array;

use coldtier_runtime::Runtime;

use super::StorageConfig;
use super::bandwidth::BandwidthLimiter;
use super::gate::{Claim, Gate, Limits, Permit};

/// Eight reads of 16 MiB with their checksums: 500 MB/s.
const BACKGROUND_BYTES: u64 = 129 << 20;

/// One group for each hexadecimal digit, and one for all other keys.
const PARTITION_GROUP_COUNT: usize = 17;
/// About 50 requests a second.
const PARTITION_WINDOW_MIN: u64 = 4;
/// A partition's queue holds about 5 s of requests.
const QUEUED_ROUND_TRIPS: usize = 64;

/// The unit of throttling: the reads or the writes of a bucket's keys with one first character.
/// A store may split it further, which costs only some unneeded pacing while it throttles.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Partition {
    pub(super) bucket_index: usize,
    group: usize,
    is_read: bool,
}

impl Partition {
    pub(super) fn new(bucket_index: usize, key: &str, is_read: bool) -> Self {
        let digit = key.chars().next().and_then(|character| character.to_digit(16));
        Self {
            bucket_index,
            group: digit.map_or(PARTITION_GROUP_COUNT - 1, |digit| digit as usize),
            is_read,
        }
    }

    /// Returns all partitions of the same bucket and kind of request.
    pub(super) fn list_siblings(self) -> impl Iterator<Item = Self> {
        (0..PARTITION_GROUP_COUNT).map(move |group| Self { group, ..self })
    }
}

pub(super) struct Admission {
    pub(super) config: StorageConfig,
    /// By bucket index.
    partitions: Vec<[[Gate; 2]; PARTITION_GROUP_COUNT]>,
    pub(super) bandwidth: BandwidthLimiter,
    connections: Gate,
}

/// The right to send one attempt.
pub(super) struct Permits<'a> {
    partition: Permit<'a>,
    _bandwidth: Option<[Permit<'a>; 2]>,
    _connection: Permit<'a>,
}

impl<'a> Permits<'a> {
    /// Releases the bandwidth and the connection, and the partition too if its window is exceeded.
    pub(super) fn keep_partition_permit(self) -> Option<Permit<'a>> {
        Some(self.partition).filter(Permit::is_within_limit)
    }
}

impl Admission {
    pub(super) fn new(config: StorageConfig, bucket_count: usize, runtime: Runtime) -> Self {
        let connections = Limits {
            requests: config.max_in_flight_requests,
            bytes: config.max_in_flight_bytes,
            background_bytes: BACKGROUND_BYTES,
            waiting_query_count: 0,
            queue_length: config.max_queued_requests,
        };
        let partition = Limits { bytes: u64::MAX, background_bytes: u64::MAX, ..connections };
        let create_gates = |_| array::from_fn(|_| array::from_fn(|_| Gate::new(partition)));
        Self {
            partitions: (0..bucket_count).map(create_gates).collect(),
            bandwidth: BandwidthLimiter::new(runtime, bucket_count),
            config,
            connections: Gate::new(connections),
        }
    }

    /// Returns the permits of a hedge if they are available without waiting. It uses the share of
    /// the congestion window that its stalled read holds.
    pub(super) fn try_acquire(&self, partition: Partition, claim: Claim) -> Option<Permits<'_>> {
        Some(Permits {
            partition: self.get_gate(partition).try_acquire(claim)?,
            _bandwidth: None,
            _connection: self.connections.try_acquire(claim)?,
        })
    }

    /// Waits for permits, or returns `None` if a queue is full. The partition comes first, so a
    /// throttled one holds nothing that others need. A retry passes the permit that it has kept.
    pub(super) async fn acquire<'a>(
        &'a self,
        partition: Partition,
        claim: Claim,
        kept_permit: Option<Permit<'a>>,
    ) -> Option<Permits<'a>> {
        Some(Permits {
            partition: match kept_permit {
                Some(permit) => permit,
                None => self.get_gate(partition).acquire(claim).await?,
            },
            _bandwidth: match partition.is_read {
                true => Some(self.bandwidth.acquire(partition.bucket_index, claim).await?),
                false => None,
            },
            _connection: self.connections.acquire(claim).await?,
        })
    }

    /// Allows one more request in flight, which doubles a full window in each round trip.
    pub(super) fn widen_window(&self, partition: Partition) {
        self.resize_window(partition, |window, _| window + 1);
    }

    /// Removes one request from the window, and the part of the window that is unused.
    pub(super) fn narrow_window(&self, partition: Partition) {
        self.resize_window(partition, |window, in_flight_count| {
            window.min(in_flight_count).saturating_sub(1).max(PARTITION_WINDOW_MIN)
        });
    }

    /// Returns the numbers of requests in flight and in the queues.
    pub(super) fn count_requests(&self) -> (u64, u64) {
        let gates = self.partitions.iter().flatten().flatten().chain([&self.connections]);
        let queued_count: u64 = gates.map(Gate::count_queued).sum();
        (self.connections.count_in_flight(), queued_count + self.bandwidth.count_queued())
    }

    fn resize_window(&self, partition: Partition, resize: impl FnOnce(u64, u64) -> u64) {
        let StorageConfig { max_in_flight_requests, max_queued_requests, .. } = self.config;
        self.get_gate(partition).update_limits(|limits, in_flight_count| {
            limits.requests = resize(limits.requests, in_flight_count).min(max_in_flight_requests);
            limits.queue_length =
                (limits.requests as usize * QUEUED_ROUND_TRIPS).min(max_queued_requests);
        });
    }

    fn get_gate(&self, partition: Partition) -> &Gate {
        &self.partitions[partition.bucket_index][partition.group][usize::from(partition.is_read)]
    }
}
