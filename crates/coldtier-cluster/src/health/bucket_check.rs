//! Sends test writes to a bucket after a storage request has failed. A lease shows only that this node
//! can read the map.

use std::collections::BTreeSet;
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::keys::MAP_KEY;
use coldtier_storage::{OperationMetrics, Storage, StorageError, StorageMetrics};
use futures::future::{join_all, select_all};
use http::StatusCode;
use parking_lot::Mutex;

use super::bucket_state::BucketHealth;
use super::links::Links;
use crate::map::{Member, RoutingMap};
use crate::peer::{CONTROL_PATH, Message, StoreProofs, create_record_context};
use crate::timing::{BUCKET_CHECK_INTERVAL, LEASE_DURATION, POLL_INTERVAL};
use crate::view::View;
use crate::wire::{create_peer_request, pad_message};

/// The attempts of a test write start at [`POLL_INTERVAL`] from each other.
const TEST_ATTEMPT_COUNT: u32 = 4;

/// Throttling is usual under load, so it counts only if it affects most attempts.
fn has_new_failure(old: &OperationMetrics, new: &OperationMetrics) -> bool {
    let throttle_count = new.throttle_count - old.throttle_count;
    new.failure_count > old.failure_count
        || throttle_count * 2 > new.request_count - old.request_count
}

/// Returns the prefix of the test objects in a bucket. A key's first component selects its bucket.
pub(crate) fn find_test_prefix(storage: &Storage, bucket_index: usize) -> String {
    let bucket_index = bucket_index % storage.count_buckets();
    let mut prefixes = (0..).map(|number: u32| format!("write-test-{number}/"));
    prefixes
        .find(|prefix| storage.select_bucket(prefix) == bucket_index)
        .expect("the range is endless")
}

/// Maintains the [`BucketHealth`] of every bucket.
pub(crate) struct BucketMonitor {
    runtime: Runtime,
    storage: Storage,
    view: Arc<View>,
    proofs: Arc<StoreProofs>,
    links: Arc<Links>,
    /// By bucket index.
    buckets: Vec<Mutex<BucketHealth>>,
    map_bucket_index: usize,
    /// The buckets to which, by the latest comparison, no majority can write either.
    shared_outages: Mutex<BTreeSet<usize>>,
    /// The map's bucket is tested until this instant, even if no request fails.
    tests_requested_until: Mutex<Instant>,
}

impl BucketMonitor {
    pub(crate) fn new(
        runtime: Runtime,
        storage: Storage,
        view: Arc<View>,
        proofs: Arc<StoreProofs>,
        links: Arc<Links>,
    ) -> Self {
        Self {
            buckets: (0..storage.count_buckets()).map(|_| Mutex::default()).collect(),
            map_bucket_index: storage.select_bucket(MAP_KEY),
            shared_outages: Mutex::default(),
            tests_requested_until: Mutex::default(),
            runtime,
            storage,
            view,
            proofs,
            links,
        }
    }

    /// Tests the map's bucket for a lease duration, for comparison with a peer whose tests fail.
    pub(crate) fn request_tests(&self, now: Instant) {
        *self.tests_requested_until.lock() = now + LEASE_DURATION;
    }

    /// Returns for how long the tests of the map's bucket have succeeded.
    pub(crate) fn get_success_duration(&self, now: Instant) -> Duration {
        self.buckets[self.map_bucket_index].lock().get_success_duration(now)
    }

    /// Returns the duration of the oldest fault of any bucket.
    pub(super) fn get_fault_duration(&self, now: Instant) -> Duration {
        let durations =
            self.buckets.iter().filter_map(|bucket| Some(now - bucket.lock().get_fault()?.0));
        durations.max().unwrap_or_default()
    }

    pub(super) fn get_fault_error(&self) -> Option<String> {
        self.buckets.iter().find_map(|bucket| Some(bucket.lock().get_fault()?.1.to_owned()))
    }

    /// Returns whether a bucket without the map has a fault. The view signals each change of this.
    pub(crate) fn has_data_bucket_fault(&self) -> bool {
        (0..self.buckets.len()).any(|index| index != self.map_bucket_index && self.has_fault(index))
    }

    /// Returns whether this node has started without a bucket that the members may reach. Its own options
    /// may then be wrong, so it must not take slots.
    pub(crate) fn lacks_reachable_bucket(&self) -> bool {
        (0..self.buckets.len()).any(|index| {
            !self.storage.is_bucket_verified(index) && !self.shared_outages.lock().contains(&index)
        })
    }

    /// Returns whether this node can write to other buckets. It then stays ready: if the fault of the
    /// map's bucket is its own, the members evict it.
    pub(super) fn has_only_map_bucket_fault(&self) -> bool {
        let is_writable = |index: usize| *self.buckets[index].lock() == BucketHealth::Untested;
        !self.has_data_bucket_fault()
            && (0..self.buckets.len())
                .any(|index| index != self.map_bucket_index && is_writable(index))
    }

    fn has_fault(&self, bucket_index: usize) -> bool {
        self.buckets[bucket_index].lock().get_fault().is_some()
    }

    /// Handles [`Message::TestBucket`]. A node that cannot store the map must not make a peer leave.
    pub(crate) async fn confirm_bucket(&self, bucket_index: usize) -> bool {
        self.test_bucket(bucket_index).await.is_ok() && !self.has_fault(self.map_bucket_index)
    }

    pub(crate) async fn check_buckets(self: Arc<Self>) {
        join_all((0..self.buckets.len()).map(|index| self.monitor_bucket(index))).await;
    }

    /// Any failed request starts a check of each bucket, since a fault often affects several.
    async fn monitor_bucket(&self, bucket_index: usize) {
        let (mut totals, mut bucket_puts) =
            (StorageMetrics::default(), OperationMetrics::default());
        loop {
            self.runtime.sleep(POLL_INTERVAL).await;
            let old_totals = replace(&mut totals, self.storage.get_metrics());
            let has_put_failed = has_new_failure(&old_totals.put, &totals.put);
            if bucket_index == self.map_bucket_index {
                let old_puts =
                    replace(&mut bucket_puts, self.storage.get_put_metrics(bucket_index));
                self.check_map_bucket(has_put_failed, has_new_failure(&old_puts, &bucket_puts))
                    .await;
            } else if (has_put_failed
                || has_new_failure(&old_totals.get, &totals.get)
                || !self.storage.is_bucket_verified(bucket_index))
                && self.links.admit_attempts(TEST_ATTEMPT_COUNT as usize)
            {
                // A write does not get to its PUT if the read of its head fails.
                self.check_data_bucket(bucket_index).await;
            }
        }
    }

    /// Runs one test if a write `has_failed`, if the latest test has, or on request. The test stores
    /// this node's proof, so it fails exactly if rejoining would. Only a write that `has_failed_here`
    /// interrupts the bucket's successes, or the fault of another bucket would block evictions.
    async fn check_map_bucket(&self, has_failed: bool, has_failed_here: bool) {
        let (bucket, now) = (&self.buckets[self.map_bucket_index], self.runtime.now());
        let has_fault = self.has_fault(self.map_bucket_index);
        let is_due = has_failed || has_fault || now < *self.tests_requested_until.lock();
        let identity = {
            let state = self.view.read_state();
            // The rules for leases cover a pause, and a fault that affects reads too.
            (is_due && state.is_member() && now >= state.suspicion_resumes_at)
                .then(|| state.identity.clone())
        };
        if identity.is_none() || has_failed_here && !has_fault {
            *bucket.lock() = BucketHealth::Untested;
        }
        let Some(identity) = identity else { return };
        let result = self.hedge_test_write(|| self.proofs.store_proof(&identity)).await;
        self.view.update_state(|state, now| {
            state.proof_error = result.as_ref().err().map(StorageError::to_string);
            match state.proof_error.clone() {
                Some(error) => bucket.lock().record_fault(error, now),
                None => bucket.lock().record_success(now),
            }
        });
        if result.is_ok() {
            self.proofs.delete_proof(identity.incarnation).await;
        }
    }

    /// Alternates tests and comparisons until a test succeeds or is throttled.
    async fn check_data_bucket(&self, bucket_index: usize) {
        let (bucket, started_at) = (&self.buckets[bucket_index], self.runtime.now());
        while let Err(error @ StorageError::Unavailable { .. }) =
            self.test_bucket(bucket_index).await
        {
            let has_changed =
                bucket.lock().record_failure(error.to_string(), started_at, self.runtime.now());
            if has_changed {
                self.view.notify_change();
            }
            let can_ask_members = {
                let state = self.view.read_state();
                state.leases.is_valid(self.runtime.now()) && !self.proofs.is_proof_missing(&state)
            };
            let can_majority_write = self.can_majority_write(bucket_index).await;
            match can_ask_members && !can_majority_write {
                true => self.shared_outages.lock().insert(bucket_index),
                false => self.shared_outages.lock().remove(&bucket_index),
            };
            let is_confirmed =
                bucket.lock().record_comparison(can_majority_write, self.runtime.now());
            self.runtime
                .sleep(if is_confirmed { BUCKET_CHECK_INTERVAL } else { POLL_INTERVAL })
                .await;
        }
        *bucket.lock() = BucketHealth::Untested;
        self.view.notify_change();
        self.runtime.sleep(BUCKET_CHECK_INTERVAL).await;
    }

    async fn test_bucket(&self, bucket_index: usize) -> Result<(), StorageError> {
        // Concurrent tests must not wait for each other's lock on one key.
        let key = format!(
            "{}{:016x}",
            find_test_prefix(&self.storage, bucket_index),
            self.runtime.generate_u64()
        );
        let context = &create_record_context(&self.runtime);
        self.hedge_test_write(|| self.storage.put_object(&key, pad_message(&[]), context)).await?;
        let _ = self.storage.delete_object(&key, &create_record_context(&self.runtime)).await;
        Ok(())
    }

    /// Returns the first result of several attempts of `write`, so that a lost request fails no test.
    async fn hedge_test_write<F: Future>(&self, write: impl Fn() -> F) -> F::Output {
        let write = &write;
        let send_attempt = |index| async move {
            if index > 0 {
                self.runtime.sleep(POLL_INTERVAL * index).await;
            }
            write().await
        };
        select_all((0..TEST_ATTEMPT_COUNT).map(send_attempt).map(Box::pin)).await.0
    }

    /// Asks the successors first, so that an outage does not cost a test by every voter for each node.
    async fn can_majority_write(&self, bucket_index: usize) -> bool {
        let (map, incarnation) = (self.view.get_map(), self.view.get_incarnation());
        let mut others = Vec::from_iter(map.get_ring_successors(incarnation));
        let mut sample_size = others.len() + usize::from(map.has_member(incarnation));
        let mut success_count = self.count_successful_tests(&map, &others, bucket_index).await;
        if sample_size < map.members.len() {
            if success_count * 2 <= sample_size {
                return false;
            }
            let voters = map.get_voters();
            others = voters.iter().filter(|voter| voter.incarnation != incarnation).collect();
            success_count = self.count_successful_tests(&map, &others, bucket_index).await;
            sample_size = voters.len();
        }
        // One success is likely in a shared, intermittent fault, so the only other member tests twice.
        if (success_count, sample_size) == (1, 2) {
            return self.count_successful_tests(&map, &others, bucket_index).await > 0;
        }
        success_count * 2 > sample_size
    }

    async fn count_successful_tests(
        &self,
        map: &Arc<RoutingMap>,
        members: &[&Member],
        bucket_index: usize,
    ) -> usize {
        // Each request makes its receiver write and delete an object.
        if !self.links.admit_attempts(3 * members.len()) {
            return 0;
        }
        let deadline = self.runtime.now() + LEASE_DURATION * 2;
        let request_test = |member| async move {
            let request = create_peer_request(CONTROL_PATH, &Message::TestBucket { bucket_index });
            let exchange = self.links.send_request(map, member, request);
            Some(self.runtime.run_until(deadline, exchange).await.ok()?.ok()?.status())
        };
        let statuses = join_all(members.iter().copied().map(request_test)).await;
        statuses.iter().filter(|&&status| status == Some(StatusCode::OK)).count()
    }
}
