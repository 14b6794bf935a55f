//! Bounds the requests and bytes in flight on one resource, by class.
//!
//! Queries and commits share the limits and ignore the other classes, so they never wait for them.
//! Each of those gets what the more urgent traffic leaves of a smaller limit.

use coldtier_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::fair_queue::{FairQueue, Ticket};

const CLASSES: [Class; 6] = [
    Class::Query,
    Class::Commit,
    Class::Promoted,
    Class::LaterQuery,
    Class::Prefetch,
    Class::Compaction,
];
const BACKGROUND_REQUESTS: u64 = 32;
/// A resource is busy when more urgent classes use this fraction of its background bytes.
const BUSY_DIVISOR: u64 = 8;
/// Unless it is busy, later queries may have this many bytes in flight: the rows of a few.
const LATER_QUERY_RESERVE_BYTES: u64 = 1 << 20;
/// Promoted reads exceed the byte limit when many queries wait for them: this many allow a second
/// read, and four times as many a third.
const WAITING_QUERIES_PER_READ: u64 = 12;
const PROMOTED_RESERVE_MAX: u64 = 4;
/// Commits may always use this fraction of the limits, so that queries cannot starve them.
const COMMIT_RESERVE_DIVISOR: u64 = 8;
/// Callers that have already been served may fill this multiple of the queue length.
const ADMITTED_QUEUE_FACTOR: usize = 16;

/// The queue of a request, most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Query,
    Commit,
    /// A large read that the queries of a hot object wait for.
    Promoted,
    /// The ranges of a query that is not the first of its object.
    LaterQuery,
    Prefetch,
    Compaction,
}

impl Class {
    pub(super) fn has_waiting_client(self) -> bool {
        self < Self::Prefetch
    }
}

/// The capacity of a resource, and the demand that extends it.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) requests: u64,
    pub(super) bytes: u64,
    /// The bound on the bytes of a class after commits, plus those of the more urgent traffic.
    pub(super) background_bytes: u64,
    /// The queries that wait for promoted reads.
    pub(super) waiting_query_count: u64,
    /// The queue length of one class at which new callers are refused.
    pub(super) queue_length: usize,
}

/// What one attempt needs from a [`Gate`].
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub(super) class: Class,
    pub(super) tenant: u64,
    pub(super) deadline: Instant,
    pub(super) bytes: u64,
    /// Whether the caller has already cost a request, which a refusal would waste.
    pub(super) is_admitted: bool,
}

/// The requests in flight and their expected body bytes.
#[derive(Clone, Copy, Default)]
struct Usage {
    requests: u64,
    bytes: u64,
}

struct Waiter {
    bytes: u64,
    grant: oneshot::Sender<()>,
}

struct State {
    limits: Limits,
    usages: [Usage; CLASSES.len()],
    queues: [FairQueue<Waiter>; CLASSES.len()],
}

pub(super) struct Gate(Mutex<State>);

/// A position in the queue, and then the right to have one request in flight.
pub(super) struct Permit<'a> {
    gate: &'a Gate,
    class: Class,
    bytes: u64,
    ticket: Option<Ticket>,
}

impl Gate {
    pub(super) fn new(limits: Limits) -> Self {
        let queues = CLASSES.map(|_| FairQueue::new());
        Self(Mutex::new(State { limits, usages: Default::default(), queues }))
    }

    /// Returns a permit if one is available without waiting.
    pub(super) fn try_acquire(&self, claim: Claim) -> Option<Permit<'_>> {
        let Claim { class, bytes, .. } = claim;
        let (mut state, index) = (self.0.lock(), class as usize);
        let is_available =
            state.queues[index].len() == 0 && state.limits.allow_start(&state.usages, class, bytes);
        is_available.then(|| {
            state.usages[index].add_request(bytes);
            Permit { gate: self, class, bytes, ticket: None }
        })
    }

    /// Waits for a permit. Returns `None` at once if the queue is full.
    pub(super) async fn acquire(&self, claim: Claim) -> Option<Permit<'_>> {
        if let Some(permit) = self.try_acquire(claim) {
            return Some(permit);
        }
        let Claim { class, tenant, deadline, bytes, is_admitted } = claim;
        let (grant, granted) = oneshot::channel();
        let permit = {
            let mut state = self.0.lock();
            let factor = if is_admitted { ADMITTED_QUEUE_FACTOR } else { 1 };
            let capacity = state.limits.queue_length.saturating_mul(factor);
            let queue = &mut state.queues[class as usize];
            if !queue.has_capacity(tenant, capacity) {
                return None;
            }
            let ticket = Some(queue.push(tenant, deadline, Waiter { bytes, grant }));
            state.dispatch_waiters();
            Permit { gate: self, class, bytes, ticket }
        };
        granted.await.ok().map(|()| permit)
    }

    /// Calls `update` with the limits and the number of requests in flight.
    pub(super) fn update_limits(&self, update: impl FnOnce(&mut Limits, u64)) {
        let mut state = self.0.lock();
        let in_flight_count = state.count_in_flight();
        update(&mut state.limits, in_flight_count);
        state.dispatch_waiters();
    }

    pub(super) fn sum_in_flight_bytes(&self) -> u64 {
        sum_usages(&self.0.lock().usages).bytes
    }

    /// Returns the bytes of the requests of `class` that are queued or in flight.
    pub(super) fn sum_pending_bytes(&self, class: Class) -> u64 {
        let (state, index) = (self.0.lock(), class as usize);
        let queued_bytes: u64 = state.queues[index].iter().map(|waiter| waiter.bytes).sum();
        state.usages[index].bytes + queued_bytes
    }

    pub(super) fn count_in_flight(&self) -> u64 {
        self.0.lock().count_in_flight()
    }

    pub(super) fn count_queued(&self) -> u64 {
        self.0.lock().queues.iter().map(|queue| queue.len() as u64).sum()
    }
}

impl State {
    fn count_in_flight(&self) -> u64 {
        sum_usages(&self.usages).requests
    }

    fn dispatch_waiters(&mut self) {
        let Self { limits, usages, queues } = self;
        for (class, queue) in CLASSES.into_iter().zip(queues) {
            while let Some(waiter) =
                queue.pop_if(|waiter| limits.allow_start(usages, class, waiter.bytes))
            {
                usages[class as usize].add_request(waiter.bytes);
                // If the receiver is gone, its `Permit` is being dropped and releases the usage.
                let _ = waiter.grant.send(());
            }
        }
    }
}

impl Limits {
    fn allow_start(&self, usages: &[Usage; CLASSES.len()], class: Class, bytes: u64) -> bool {
        let own = usages[class as usize];
        let more_urgent = match class.has_waiting_client() {
            true => sum_usages(&usages[..=Class::Commit as usize]),
            false => sum_usages(&usages[..Class::Prefetch as usize]),
        };
        // One request of any size starts, so that every class makes progress.
        let is_idle = own.requests == 0;
        if class <= Class::Commit {
            let is_in_reserve = class == Class::Commit
                && own.requests < self.requests / COMMIT_RESERVE_DIVISOR
                && own.bytes + bytes <= self.bytes / COMMIT_RESERVE_DIVISOR;
            return is_idle
                || is_in_reserve
                || (more_urgent.requests < self.requests
                    && more_urgent.bytes + bytes <= self.bytes);
        }
        let used_bytes = own.bytes + more_urgent.bytes;
        let is_busy = more_urgent.bytes > self.background_bytes / BUSY_DIVISOR;
        let may_exceed_bytes = match class {
            // Rounding the limit up lets hot objects take bandwidth from other nodes' prefetch.
            Class::Promoted if used_bytes < self.background_bytes => true,
            _ if is_busy => false,
            Class::Promoted => {
                own.requests < PROMOTED_RESERVE_MAX
                    && own.requests.pow(2) * WAITING_QUERIES_PER_READ <= self.waiting_query_count
            }
            Class::LaterQuery => own.bytes < LATER_QUERY_RESERVE_BYTES,
            _ => false,
        };
        let is_within_limits = (may_exceed_bytes || used_bytes + bytes <= self.background_bytes)
            && own.requests + more_urgent.requests < self.requests
            && (class == Class::LaterQuery || own.requests < BACKGROUND_REQUESTS);
        // Only prefetch leaves a busy link entirely, since the queries that fill it load what they need.
        is_within_limits || (is_idle && !(class == Class::Prefetch && is_busy))
    }
}

fn sum_usages(usages: &[Usage]) -> Usage {
    usages.iter().fold(Usage::default(), |sum, usage| Usage {
        requests: sum.requests + usage.requests,
        bytes: sum.bytes + usage.bytes,
    })
}

impl Usage {
    fn add_request(&mut self, bytes: u64) {
        self.requests += 1;
        self.bytes += bytes;
    }
}

impl Permit<'_> {
    /// Returns whether the gate's limit, which may have fallen, still covers all its permits.
    pub(super) fn is_within_limit(&self) -> bool {
        let state = self.gate.0.lock();
        state.count_in_flight() <= state.limits.requests
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let (mut state, index) = (self.gate.0.lock(), self.class as usize);
        let was_granted =
            self.ticket.and_then(|ticket| state.queues[index].remove(ticket)).is_none();
        if was_granted {
            state.usages[index].requests -= 1;
            state.usages[index].bytes -= self.bytes;
        }
        state.dispatch_waiters();
    }
}
