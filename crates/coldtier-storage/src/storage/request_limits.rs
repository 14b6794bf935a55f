//! Keeps the buckets' remembered request limits in the store, for nodes that start later.
//!
//! A deploy or a restart of all nodes is a cache loss, whose first 503 comes too late. The record is a
//! hint: the last writer wins, and a node works without it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{GetOutcome, Storage};
use crate::scheduler::LimitRecord;
use crate::{RequestClass, RequestContext};

const RECORD_KEY: &str = "store/request-limits";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Under lasting throttling, 1,000 nodes write 17 times a second.
const WRITE_INTERVAL_MIN: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Record {
    written_at_ms: i64,
    /// The limit of one node in each bucket.
    limits: Vec<Option<LimitRecord>>,
}

impl Storage {
    /// Adopts the stored limits, and then stores each change of this node's. It never completes.
    pub async fn share_request_limits(self) {
        self.adopt_stored_limits().await;
        let runtime = self.get_runtime();
        loop {
            runtime.sleep(POLL_INTERVAL).await;
            let Some(limits) = self.scheduler.take_changed_limits() else { continue };
            let record = Record { written_at_ms: runtime.get_unix_time_ms(), limits };
            let body = serde_json::to_vec(&record).expect("a record has no map").into();
            if let Err(error) = self.put_object(RECORD_KEY, body, &self.create_context()).await {
                tracing::debug!(%error, "cannot store the request limits");
            }
            runtime.sleep(WRITE_INTERVAL_MIN).await;
        }
    }

    async fn adopt_stored_limits(&self) {
        let outcome = self.get_object(RECORD_KEY, None, &self.create_context()).await;
        if let Ok(GetOutcome::Found { bytes, .. }) = outcome
            && let Ok(Record { written_at_ms, limits }) = serde_json::from_slice(&bytes)
        {
            let age_ms = self.get_runtime().get_unix_time_ms().abs_diff(written_at_ms);
            self.scheduler.adopt_limits(limits, Duration::from_millis(age_ms));
        }
    }

    fn create_context(&self) -> RequestContext {
        RequestContext::new(RequestClass::Bulk, 0, self.get_runtime().now() + REQUEST_TIMEOUT)
    }
}
