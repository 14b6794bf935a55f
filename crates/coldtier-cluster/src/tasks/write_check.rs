//! Tests whether this node can write to the store. Its lease shows only that it can read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use coldtier_storage::OperationMetrics;
use futures::future::select_all;

use super::bucket_check::BucketFault;
use crate::context::Context;
use crate::timing::{LEASE_DURATION, POLL_INTERVAL};

/// The attempts of a test write start at [`POLL_INTERVAL`] from each other.
const TEST_ATTEMPT_COUNT: u32 = 4;

/// The latest results of this node's test writes.
#[derive(Default)]
pub(crate) struct WriteCheck {
    /// Whether the latest test succeeded, and since when consecutive tests have had that result.
    result: Option<(bool, Instant)>,
    requested_until: Instant,
    /// By bucket index. The other fields concern the bucket of the map.
    pub(crate) bucket_faults: BTreeMap<usize, BucketFault>,
}

impl WriteCheck {
    /// Makes this node run tests for a while, for comparison with a peer whose tests fail.
    pub(crate) fn request_tests(&mut self, now: Instant) {
        self.requested_until = now + LEASE_DURATION;
    }

    /// Reports whether the latest test of the map's bucket has failed.
    pub(crate) fn is_failing(&self) -> bool {
        matches!(self.result, Some((false, _)))
    }

    pub(crate) fn get_success_duration(&self, now: Instant) -> Duration {
        self.get_duration(true, now)
    }

    pub(crate) fn get_failure_duration(&self, now: Instant) -> Duration {
        let durations = self.bucket_faults.values().map(|fault| now - fault.since);
        durations.fold(self.get_duration(false, now), Duration::max)
    }

    fn get_duration(&self, expected: bool, now: Instant) -> Duration {
        let result = self.result.filter(|&(is_success, _)| is_success == expected);
        result.map_or(Duration::ZERO, |(_, since)| now - since)
    }
}

impl Context {
    /// Returns the first result of several attempts of `write`, so that a lost request fails no test.
    pub(super) async fn hedge_test_write<F: Future>(&self, write: impl Fn() -> F) -> F::Output {
        let write = &write;
        let send_attempt = |index| async move {
            if index > 0 {
                self.runtime.sleep(POLL_INTERVAL * index).await;
            }
            write().await
        };
        select_all((0..TEST_ATTEMPT_COUNT).map(send_attempt).map(Box::pin)).await.0
    }
}

/// Throttling is usual under load, so it counts only if it affects most attempts.
pub(super) fn has_new_failure(old: &OperationMetrics, new: &OperationMetrics) -> bool {
    let throttle_count = new.throttle_count - old.throttle_count;
    new.failure_count > old.failure_count
        || throttle_count * 2 > new.request_count - old.request_count
}

/// Runs tests after any write of this node has failed, until one succeeds, and on request.
pub(super) async fn check_writes(context: Arc<Context>) {
    let mut totals = OperationMetrics::default();
    loop {
        context.runtime.sleep(POLL_INTERVAL).await;
        let started_at = context.runtime.now();
        let old_totals = std::mem::replace(&mut totals, context.storage.get_metrics().put);
        let has_failed = has_new_failure(&old_totals, &totals);
        let identity = {
            let mut state = context.state.write();
            let is_failing = state.write_check.is_failing();
            let is_due = has_failed || is_failing || started_at < state.write_check.requested_until;
            // The rules for leases cover a pause, and a fault that affects reads too.
            if !(is_due && state.is_member() && started_at >= state.suspicion_resumes_at) {
                state.write_check.result = None;
                continue;
            }
            if has_failed && !is_failing {
                state.write_check.result = None;
            }
            state.identity.clone()
        };
        let result = context.hedge_test_write(|| context.store_proof(&identity)).await;
        let is_success = result.is_ok();
        context.update_state(|state, now| {
            let previous = state.write_check.result.filter(|&(result, _)| result == is_success);
            state.write_check.result = previous.or(Some((is_success, now)));
            state.proof_error = result.err().map(|error| error.to_string());
        });
        if is_success {
            context.delete_proof(identity.incarnation).await;
        }
    }
}
