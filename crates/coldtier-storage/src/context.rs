//! The caller's identity, priority and deadline.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use coldtier_runtime::{BlockingClass, Instant};

const DEFAULT_REQUEST_COST: u64 = 1 << 20;

/// The scheduling class of a request, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// The routing map. Never queued, and sent on connections of its own.
    Lease,
    /// A read that a client waits for.
    Query,
    /// A read or write that a commit waits for.
    Commit,
    /// A query's read of an object that an earlier query is still loading. The cache assigns it.
    LaterQuery,
    /// A read that fills the cache.
    Prefetch,
    /// Compaction and garbage collection. Reads do not fill the cache.
    Compaction,
}

impl Priority {
    /// Returns the pool that reads and verifies blocks at this priority.
    pub(crate) fn select_disk_pool(self) -> BlockingClass {
        if self == Self::Compaction { BlockingClass::BulkDisk } else { BlockingClass::Disk }
    }

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Lease => "lease",
            Self::Query | Self::LaterQuery => "query",
            Self::Commit => "commit",
            Self::Prefetch => "prefetch",
            Self::Compaction => "compaction",
        }
    }

    /// Returns whether no client waits for requests of this priority.
    pub(crate) fn is_background(self) -> bool {
        self >= Self::Prefetch
    }
}

/// Describes on whose behalf storage requests are sent.
#[derive(Clone, Debug)]
pub struct RequestContext {
    /// The scheduling class.
    pub priority: Priority,
    /// Queued requests of one priority are served in turn by tenant.
    pub tenant: u64,
    /// Every call returns by this instant.
    pub deadline: Instant,
    /// The unneeded bytes that a foreground round reads to save one request.
    pub request_cost: u64,
    /// An earlier query of the same tenant is known to be loading its objects.
    pub follows_other_query: bool,
    /// A lower bound on the length to which a round may extend its GETs.
    pub read_length_min: u64,
    /// Accumulates the cost of all calls with this context.
    pub counters: Arc<RequestCounters>,
}

impl RequestContext {
    /// Creates a context with new counters.
    pub fn new(priority: Priority, tenant: u64, deadline: Instant) -> Self {
        let request_cost = DEFAULT_REQUEST_COST;
        Self {
            priority,
            tenant,
            deadline,
            request_cost,
            follows_other_query: false,
            read_length_min: 0,
            counters: Arc::default(),
        }
    }
}

/// The storage cost of one caller.
#[derive(Debug, Default)]
pub struct RequestCounters {
    request_count: AtomicU64,
    shared_read_count: AtomicU64,
    storage_bytes: AtomicU64,
    disk_bytes: AtomicU64,
}

impl RequestCounters {
    /// Returns the number of attempts sent to the store, including retries and hedges.
    pub fn get_request_count(&self) -> u64 {
        self.request_count.load(Ordering::Relaxed)
    }

    /// Returns the number of other callers' GETs that this caller waited for.
    pub fn get_shared_read_count(&self) -> u64 {
        self.shared_read_count.load(Ordering::Relaxed)
    }

    /// Returns the number of requests that this caller sent or waited for.
    pub fn count_storage_waits(&self) -> u64 {
        self.get_request_count() + self.get_shared_read_count()
    }

    /// Returns the body bytes sent to and received from the store.
    pub fn get_storage_bytes(&self) -> u64 {
        self.storage_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes read from the disk cache.
    pub fn get_disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn record_request(&self) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn record_shared_reads(&self, read_count: u64) {
        self.shared_read_count.fetch_add(read_count, Ordering::Relaxed);
    }

    pub(crate) fn record_storage_bytes(&self, byte_count: u64) {
        self.storage_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub(crate) fn record_disk_bytes(&self, byte_count: u64) {
        self.disk_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }
}
