//! The caller's class, tenant and deadline.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use coldtier_runtime::{BlockingClass, Instant};

/// Selects the connections, limits and budgets of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    /// The routing map. It is never queued.
    Lease,
    /// A request that a client waits for: a query or a commit.
    Foreground,
    /// Cache loads, compaction and garbage collection.
    Bulk,
}

impl RequestClass {
    /// All classes, in the order of their discriminants.
    pub const ALL: [Self; 3] = [Self::Lease, Self::Foreground, Self::Bulk];

    /// Returns the pool that reads and writes cached blocks for this class.
    pub(crate) fn select_disk_pool(self) -> BlockingClass {
        if self == Self::Bulk { BlockingClass::BulkDisk } else { BlockingClass::Disk }
    }
}

/// Describes on whose behalf storage requests are sent.
#[derive(Clone, Debug)]
pub struct RequestContext {
    /// The scheduling class.
    pub class: RequestClass,
    /// A tenant's queued requests delay its own further ones, and not those of others.
    pub tenant: u64,
    /// Every call returns by this instant.
    pub deadline: Instant,
    /// Whether a read that stalls may be sent again before it times out.
    pub is_hedged: bool,
    /// Whether the first read is refused while a congested link or bucket has a backlog.
    pub is_sheddable: bool,
    /// Accumulates the cost of all calls with this context.
    pub counters: Arc<RequestCounters>,
}

impl RequestContext {
    /// Creates a context with new counters.
    pub fn new(class: RequestClass, tenant: u64, deadline: Instant) -> Self {
        Self {
            class,
            tenant,
            deadline,
            is_hedged: true,
            is_sheddable: true,
            counters: Arc::default(),
        }
    }
}

/// What a query spends its time on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Reading or confirming the head.
    HeadWait,
    /// A round that reads object storage.
    StorageWait,
    /// A round that reads only the caches.
    DiskWait,
    /// Waiting for memory or a thread.
    QueueWait,
    /// Running the plan.
    Compute,
}

/// The storage cost of one caller.
#[derive(Debug, Default)]
pub struct RequestCounters {
    request_count: AtomicU64,
    shared_read_count: AtomicU64,
    storage_bytes: AtomicU64,
    disk_bytes: AtomicU64,
    /// Indexed by [`Activity`].
    activity_nanos: [AtomicU64; Activity::Compute as usize + 1],
    is_exempt: AtomicBool,
    is_admitted: AtomicBool,
    /// The bytes of the reads that have come to the windows.
    pub(crate) requested_bytes: AtomicU64,
    /// Whether each lane of the windows has admitted the caller, from its first read there on.
    pub(crate) has_passed_windows: [OnceLock<bool>; 4],
    /// Whether the windows admit the caller behind a longer queue than others.
    pub(crate) is_preferred: AtomicBool,
    pub(crate) first_request_at: OnceLock<Instant>,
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

    /// Returns the sum of the recorded durations of `activity`.
    pub fn get_duration(&self, activity: Activity) -> Duration {
        Duration::from_nanos(self.activity_nanos[activity as usize].load(Ordering::Relaxed))
    }

    /// Adds to the time that the caller has spent on `activity`.
    pub fn record_duration(&self, activity: Activity, duration: Duration) {
        let nanos = duration.as_nanos() as u64;
        self.activity_nanos[activity as usize].fetch_add(nanos, Ordering::Relaxed);
    }

    /// Returns whether a refusal would waste a response of the store, or save no request.
    pub(crate) fn is_exempt_from_refusal(&self) -> bool {
        self.is_exempt.load(Ordering::Relaxed)
    }

    pub(crate) fn exempt_from_refusal(&self) {
        self.is_exempt.store(true, Ordering::Relaxed);
    }

    /// Returns whether an earlier request of the caller found no backlog.
    pub(crate) fn is_admitted(&self) -> bool {
        self.is_admitted.load(Ordering::Relaxed)
    }

    pub(crate) fn record_admission(&self) {
        self.is_admitted.store(true, Ordering::Relaxed);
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
