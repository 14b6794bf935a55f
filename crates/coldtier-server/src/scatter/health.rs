//! What this coordinator has observed of each worker, in all namespaces.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_cluster::Incarnation;
use coldtier_runtime::Instant;
use parking_lot::Mutex;

/// A worker that has lost against a hedge gets tasks only as a last warm choice for this long.
const LATE_PERIOD: Duration = Duration::from_millis(250);

/// A worker that has failed gets no task for this long, unless it answers a request for reports.
const FAILURE_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct WorkerHealth(Mutex<BTreeMap<Incarnation, WorkerState>>);

#[derive(Clone, Copy, Default)]
struct WorkerState {
    /// The units of running queries that prefer this worker.
    assigned_count: usize,
    replied_at: Instant,
    late_until: Instant,
    failed_until: Instant,
}

/// Counts as one unit on a worker, until it is dropped.
pub(super) struct AssignedUnit<'a> {
    health: &'a WorkerHealth,
    worker: Incarnation,
    /// The position of the worker among those that were offered.
    pub(super) index: usize,
}

impl WorkerHealth {
    /// Chooses the first of the least busy healthy `workers`, of which there is at least one.
    pub(super) fn assign_unit(
        &self,
        workers: impl Iterator<Item = (Incarnation, bool)>,
        now: Instant,
    ) -> AssignedUnit<'_> {
        let mut states = self.0.lock();
        let get_cost = |&(_, (worker, is_preferred)): &(usize, (Incarnation, bool))| {
            let state = states.get(&worker).copied().unwrap_or_default();
            let busy_count = if is_preferred { state.assigned_count } else { usize::MAX };
            (now < state.failed_until, !is_preferred, now < state.late_until, busy_count)
        };
        let (index, (worker, _)) =
            workers.enumerate().min_by_key(get_cost).expect("this node is always a candidate");
        states.entry(worker).or_default().assigned_count += 1;
        AssignedUnit { health: self, worker, index }
    }

    pub(super) fn has_failed(&self, worker: Incarnation, now: Instant) -> bool {
        self.0.lock().get(&worker).is_some_and(|state| now < state.failed_until)
    }

    /// Returns when `worker` last answered a task, if a query still prefers it.
    pub(super) fn get_reply_time(&self, worker: Incarnation) -> Instant {
        self.0.lock().get(&worker).map_or_else(Instant::default, |state| state.replied_at)
    }

    pub(super) fn record_reply(&self, worker: Incarnation, now: Instant) {
        if let Some(state) = self.0.lock().get_mut(&worker) {
            state.replied_at = now;
        }
    }

    pub(super) fn record_lateness(&self, worker: Incarnation, now: Instant) {
        self.0.lock().entry(worker).or_default().late_until = now + LATE_PERIOD;
    }

    pub(super) fn record_failure(&self, worker: Incarnation, now: Instant) {
        self.0.lock().entry(worker).or_default().failed_until = now + FAILURE_PERIOD;
    }

    pub(super) fn record_report(&self, worker: Incarnation) {
        if let Some(state) = self.0.lock().get_mut(&worker) {
            state.failed_until = Instant::default();
        }
    }

    /// Forgets the workers about which nothing is known any more.
    pub(super) fn prune_workers(&self, now: Instant) {
        self.0.lock().retain(|_, state| {
            state.assigned_count > 0 || now < state.late_until.max(state.failed_until)
        });
    }
}

impl Drop for AssignedUnit<'_> {
    fn drop(&mut self) {
        if let Some(state) = self.health.0.lock().get_mut(&self.worker) {
            state.assigned_count -= 1;
        }
    }
}
