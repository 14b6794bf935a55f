//! Bounds the requests and bytes in flight, by priority.
//!
//! Queries and commits share the configured limits and ignore background traffic, so they never
//! wait for it. Prefetch and compaction each get what queries and commits leave of a smaller limit.

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::StorageConfig;
use super::fair_queue::{FairQueue, Ticket};
use crate::Priority;

/// The priorities that need a permit, in the order in which they are served.
const PRIORITIES: [Priority; 4] =
    [Priority::Query, Priority::Commit, Priority::Prefetch, Priority::Compaction];
/// Eight reads of 8 MiB with their checksums: 390 MB/s.
const BACKGROUND_BYTES: u64 = 65 << 20;
const BACKGROUND_REQUESTS: u64 = 32;
/// Commits may always use this fraction of the limits, so that queries cannot starve them.
const COMMIT_RESERVE_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Default)]
struct Usage {
    requests: u64,
    bytes: u64,
}

struct Waiter {
    bytes: u64,
    grant: oneshot::Sender<()>,
}

struct Class {
    usage: Usage,
    queue: FairQueue<Waiter>,
}

pub(super) struct Admission {
    config: StorageConfig,
    classes: Mutex<[Class; 4]>,
}

/// A position in the queue, and then the right to have one request in flight.
pub(super) struct Permit<'a> {
    admission: &'a Admission,
    priority: Priority,
    bytes: u64,
    ticket: Option<Ticket>,
}

impl Admission {
    pub(super) fn new(config: StorageConfig) -> Self {
        let classes =
            PRIORITIES.map(|_| Class { usage: Usage::default(), queue: FairQueue::new() });
        Self { config, classes: Mutex::new(classes) }
    }

    /// Returns a permit if one is available without waiting.
    pub(super) fn try_acquire(&self, priority: Priority, bytes: u64) -> Option<Permit<'_>> {
        let mut classes = self.classes.lock();
        let usages = get_usages(&classes);
        let class = &mut classes[get_index(priority)];
        (class.queue.len() == 0 && self.can_start(&usages, priority, bytes)).then(|| {
            class.usage.add_request(bytes);
            Permit { admission: self, priority, bytes, ticket: None }
        })
    }

    /// Waits for a permit. Returns `None` at once if the queue is full.
    pub(super) async fn acquire(
        &self,
        priority: Priority,
        tenant: u64,
        bytes: u64,
    ) -> Option<Permit<'_>> {
        if let Some(permit) = self.try_acquire(priority, bytes) {
            return Some(permit);
        }
        let (grant, granted) = oneshot::channel();
        let permit = {
            let mut classes = self.classes.lock();
            let queue = &mut classes[get_index(priority)].queue;
            if !queue.has_capacity(tenant, self.config.max_queued_requests) {
                return None;
            }
            let ticket = Some(queue.push(tenant, Waiter { bytes, grant }));
            self.dispatch_waiters(&mut classes);
            Permit { admission: self, priority, bytes, ticket }
        };
        granted.await.ok().map(|()| permit)
    }

    /// Returns whether queries use a larger share of the request limit than of the byte limit, and
    /// more than half of it.
    pub(super) fn is_request_limited(&self) -> bool {
        let usage = self.classes.lock()[get_index(Priority::Query)].usage;
        let request_share = usage.requests as f64 / self.config.max_in_flight_requests as f64;
        request_share > (usage.bytes as f64 / self.config.max_in_flight_bytes as f64).max(0.5)
    }

    /// Returns the numbers of requests in flight and in the queues.
    pub(super) fn count_requests(&self) -> (u64, u64) {
        let classes = self.classes.lock();
        let in_flight_count = classes.iter().map(|class| class.usage.requests).sum();
        (in_flight_count, classes.iter().map(|class| class.queue.len() as u64).sum())
    }

    fn dispatch_waiters(&self, classes: &mut [Class; 4]) {
        for priority in PRIORITIES {
            loop {
                let usages = get_usages(classes);
                let class = &mut classes[get_index(priority)];
                let is_ready = |waiter: &Waiter| self.can_start(&usages, priority, waiter.bytes);
                let Some(waiter) = class.queue.pop_if(is_ready) else { break };
                class.usage.add_request(waiter.bytes);
                // If the receiver is gone, its `Permit` is being dropped and releases the usage.
                let _ = waiter.grant.send(());
            }
        }
    }

    fn can_start(&self, usages: &[Usage; 4], priority: Priority, bytes: u64) -> bool {
        let [query, commit, ..] = *usages;
        let own = usages[get_index(priority)];
        let foreground_bytes = query.bytes + commit.bytes;
        // One request of any size always starts, so no priority starves.
        if own.requests == 0 {
            return true;
        }
        if priority.is_background() {
            return own.requests < BACKGROUND_REQUESTS
                && own.bytes + foreground_bytes + bytes <= BACKGROUND_BYTES;
        }
        let StorageConfig { max_in_flight_requests, max_in_flight_bytes, .. } = self.config;
        let is_in_reserve = priority == Priority::Commit
            && own.requests < max_in_flight_requests / COMMIT_RESERVE_DIVISOR
            && own.bytes + bytes <= max_in_flight_bytes / COMMIT_RESERVE_DIVISOR;
        is_in_reserve
            || (query.requests + commit.requests < max_in_flight_requests
                && foreground_bytes + bytes <= max_in_flight_bytes)
    }
}

impl Usage {
    fn add_request(&mut self, bytes: u64) {
        self.requests += 1;
        self.bytes += bytes;
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut classes = self.admission.classes.lock();
        let class = &mut classes[get_index(self.priority)];
        let was_granted = self.ticket.and_then(|ticket| class.queue.remove(ticket)).is_none();
        if was_granted {
            class.usage.requests -= 1;
            class.usage.bytes -= self.bytes;
        }
        self.admission.dispatch_waiters(&mut classes);
    }
}

fn get_index(priority: Priority) -> usize {
    priority as usize - Priority::Query as usize
}

fn get_usages(classes: &[Class; 4]) -> [Usage; 4] {
    classes.each_ref().map(|class| class.usage)
}
