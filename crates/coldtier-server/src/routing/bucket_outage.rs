//! Lets a read fail after one timeout if a bucket hangs for all nodes.
//!
//! A peer's storage fault may be its own, so another node then tries the read. This node's lease rules
//! that out only for the bucket of the map. So it probes the buckets while a read is slow, and a peer
//! names the bucket that has failed.

use std::future::pending;
use std::time::Duration;

use axum::response::Response;
use coldtier_storage::keys::get_slot_prefix;
use futures::future::join_all;
use http::HeaderName;

use super::Routing;
use crate::api::ApiError;

/// In a peer's 503, the index of the bucket that did not answer.
pub(super) const FAILED_BUCKET_HEADER: HeaderName =
    HeaderName::from_static("x-coldtier-failed-bucket");

/// Most cold queries end before this delay. An outage is then confirmed within 1.9 s.
const PROBE_DELAY: Duration = Duration::from_millis(500);

impl Routing {
    pub(super) fn add_failed_bucket_header(&self, response: &mut Response) {
        let key = response.extensions().get().and_then(ApiError::get_unavailable_key);
        if let Some(bucket_index) = key.map(|key| self.storage.select_bucket(key)) {
            response.headers_mut().insert(FAILED_BUCKET_HEADER, bucket_index.into());
        }
    }

    /// After [`PROBE_DELAY`], probes the bucket of `key_slot` if it is idle, and likewise the others if the
    /// attempt budget pays for them. A congested node probes none. Never completes.
    pub(super) async fn probe_buckets<T>(&self, key_slot: u16) -> T {
        let bucket_count = self.storage.count_buckets();
        if bucket_count > 1 {
            self.runtime.sleep(PROBE_DELAY).await;
            if !self.cluster.is_congested() {
                let own_index = self.storage.select_bucket(&get_slot_prefix(key_slot));
                let is_paid =
                    self.runtime.get_attempt_budget().try_spend_attempts(bucket_count - 1);
                let buckets = if is_paid { 0..bucket_count } else { own_index..own_index + 1 };
                join_all(buckets.map(|index| self.storage.wait_for_bucket_outage(index))).await;
            }
        }
        pending().await
    }

    /// Returns a peer's `failure` once its bucket is unresponsive for this node too.
    pub(super) async fn confirm_bucket_outage(
        &self,
        failure: &mut Option<Response>,
    ) -> Option<Response> {
        let header = failure.as_ref()?.headers().get(FAILED_BUCKET_HEADER)?;
        let bucket_index = header.to_str().ok()?.parse().ok()?;
        self.storage.wait_for_bucket_outage(bucket_index).await;
        failure.take()
    }
}
