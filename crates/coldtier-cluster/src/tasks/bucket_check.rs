//! Tests whether this node alone cannot write to a bucket that does not hold the map.
//!
//! The outage of such a bucket must leave every node ready for the other buckets. So a failure counts
//! as a [write fault](super::write_check) only while a majority of the members succeeds, or the only
//! other one.

use std::sync::Arc;

use coldtier_runtime::Instant;
use coldtier_storage::keys::MAP_KEY;
use coldtier_storage::{StorageError, StorageMetrics};
use futures::future::join_all;
use http::StatusCode;

use super::write_check::has_new_failure;
use crate::context::Context;
use crate::map::{Member, RoutingMap};
use crate::peer::{CONTROL_PATH, Message};
use crate::timing::{BUCKET_CHECK_INTERVAL, LEASE_DURATION, POLL_INTERVAL, WRITE_FAULT_TIMEOUT};
use crate::wire::{create_peer_request, pad_message};

/// A verdict changes after this many consecutive comparisons, and after [`WRITE_FAULT_TIMEOUT`].
const COMPARISON_COUNT_MIN: usize = 3;

/// A bucket that refuses the writes of this node, but not those of a majority.
pub(crate) struct BucketFault {
    pub(crate) since: Instant,
    pub(crate) error: String,
}

/// Tests each bucket after a request of this node has failed.
pub(super) async fn check_buckets(context: Arc<Context>) {
    let context = &context;
    let check_bucket = |bucket_index| async move {
        let mut totals = StorageMetrics::default();
        loop {
            context.runtime.sleep(POLL_INTERVAL).await;
            let old_totals = std::mem::replace(&mut totals, context.storage.get_metrics());
            // A write does not get to its PUT if the read of its head fails.
            let has_failed = has_new_failure(&old_totals.put, &totals.put)
                || has_new_failure(&old_totals.get, &totals.get);
            if has_failed && bucket_index != context.storage.select_bucket(MAP_KEY) {
                context.observe_bucket(bucket_index).await;
                context.runtime.sleep(BUCKET_CHECK_INTERVAL).await;
            }
        }
    };
    join_all((0..context.storage.count_buckets()).map(check_bucket)).await;
    std::future::pending().await
}

impl Context {
    /// Returns the prefix of the test objects in a bucket. A key's first component selects its bucket.
    pub(crate) fn find_test_prefix(&self, bucket_index: usize) -> String {
        let bucket_index = bucket_index % self.storage.count_buckets();
        let mut prefixes = (0..).map(|number: u32| format!("write-test-{number}/"));
        prefixes
            .find(|prefix| self.storage.select_bucket(prefix) == bucket_index)
            .expect("the range is endless")
    }

    /// Handles [`Message::TestBucket`]. A node that cannot store the map must not make a peer leave.
    pub(crate) async fn confirm_bucket(&self, bucket_index: usize) -> bool {
        self.test_bucket(bucket_index).await.is_ok() && !self.state.read().write_check.is_failing()
    }

    async fn test_bucket(&self, bucket_index: usize) -> Result<(), StorageError> {
        // Concurrent tests must not wait for each other's lock on one key.
        let key =
            format!("{}{:016x}", self.find_test_prefix(bucket_index), self.runtime.generate_u64());
        let context = &self.create_proof_context();
        self.hedge_test_write(|| self.storage.put_object(&key, pad_message(&[]), context)).await?;
        let _ = self.storage.delete_object(&key, &self.create_proof_context()).await;
        Ok(())
    }

    /// Maintains the bucket's [`BucketFault`] until a test write succeeds or is throttled.
    async fn observe_bucket(&self, bucket_index: usize) {
        let (mut has_fault, mut contrary_count) = (false, 0);
        let mut confirmed_at = self.runtime.now();
        while let Err(error @ StorageError::Unavailable { .. }) =
            self.test_bucket(bucket_index).await
        {
            // The latest comparison now lies between two failures of this node.
            let now = self.runtime.now();
            if contrary_count >= COMPARISON_COUNT_MIN && now - confirmed_at >= WRITE_FAULT_TIMEOUT {
                let fault = BucketFault { since: confirmed_at, error: error.to_string() };
                (has_fault, contrary_count, confirmed_at) = (!has_fault, 0, now);
                self.set_bucket_fault(bucket_index, has_fault.then_some(fault));
            }
            if self.can_majority_write(bucket_index).await == has_fault {
                (contrary_count, confirmed_at) = (0, self.runtime.now());
                self.runtime.sleep(BUCKET_CHECK_INTERVAL).await;
            } else {
                contrary_count += 1;
                self.runtime.sleep(POLL_INTERVAL).await;
            }
        }
        self.set_bucket_fault(bucket_index, None);
    }

    fn set_bucket_fault(&self, bucket_index: usize, fault: Option<BucketFault>) {
        self.update_state(|state, _| {
            state.write_check.bucket_faults.remove(&bucket_index);
            state.write_check.bucket_faults.extend(fault.map(|fault| (bucket_index, fault)));
        });
    }

    /// Asks the successors first, so that an outage does not cost a test by every voter for each node.
    async fn can_majority_write(&self, bucket_index: usize) -> bool {
        let (map, incarnation) = (self.get_map(), self.get_incarnation());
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
        let deadline = self.runtime.now() + LEASE_DURATION * 2;
        let request_test = |member| async move {
            let request = create_peer_request(CONTROL_PATH, &Message::TestBucket { bucket_index });
            let exchange = self.peers.links.send_request(map, member, request);
            Some(self.runtime.run_until(deadline, exchange).await.ok()?.ok()?.status())
        };
        let statuses = join_all(members.iter().copied().map(request_test)).await;
        statuses.iter().filter(|&&status| status == Some(StatusCode::OK)).count()
    }
}
