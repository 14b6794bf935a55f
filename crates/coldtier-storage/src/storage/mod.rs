//! The typed interface to the scheduler.

mod clock_history;
mod multipart;
mod request_limits;

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::Runtime;
use futures::future::try_join_all;
use parking_lot::Mutex;

use self::clock_history::ClockHistory;
use self::multipart::OpenUploads;
pub(crate) use self::multipart::{MultipartUpload, execute_write};
use crate::backend::{BodySink, Operation, PutCondition, Response};
use crate::scheduler::Scheduler;
use crate::{
    Backend, BackendError, ETag, ObjectEntry, RequestClass, RequestContext, StorageConfig,
    StorageError, StorageMetrics, keys,
};

/// The scheduler repeats no conditional write whose outcome is unknown.
const CREATE_ATTEMPTS_MAX: u32 = 6;
const CREATE_INITIAL_BACKOFF: Duration = Duration::from_millis(10);

/// The result of [`Storage::get_object`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GetOutcome {
    /// The object's contents.
    Found {
        /// The body.
        bytes: Bytes,
        /// The version.
        etag: ETag,
    },
    /// The object still has the version in `if_none_match`.
    NotModified,
    /// The key does not exist.
    NotFound,
}

/// The result of [`Storage::swap_object`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum SwapOutcome {
    /// The write is durable and has this version.
    Committed(ETag),
    /// The precondition failed, so the write cannot apply later. It may have applied already: a
    /// request that a proxy has repeated fails against its own result.
    Rejected,
    /// No request was sent, so the write never applies.
    NotApplied(StorageError),
    /// The write may have applied, or may apply later. No error response proves otherwise, since it
    /// may answer a repeat of the request.
    Unknown(StorageError),
}

/// An object-store client with scheduling, retries, hedging and metrics. Clones share all state.
#[derive(Clone)]
pub struct Storage {
    scheduler: Arc<Scheduler>,
    open_uploads: Arc<Mutex<OpenUploads>>,
    clock_history: Arc<Mutex<ClockHistory>>,
}

impl Storage {
    /// Creates a client. It starts no task.
    pub fn new(backend: Arc<dyn Backend>, runtime: Runtime, config: StorageConfig) -> Self {
        Self {
            clock_history: Arc::new(Mutex::new(ClockHistory::new(runtime.now()))),
            scheduler: Arc::new(Scheduler::new(backend, runtime, config)),
            open_uploads: Arc::default(),
        }
    }

    /// Reads a whole object. Every attempt is sent after the call begins.
    pub async fn get_object(
        &self,
        key: &str,
        if_none_match: Option<&ETag>,
        context: &RequestContext,
    ) -> Result<GetOutcome, StorageError> {
        self.get_object_part(key, None, if_none_match, context).await
    }

    /// Like [`Self::get_object`], but reads only `range` if there is one. Its end may exceed the object's.
    pub async fn get_object_part(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        if_none_match: Option<&ETag>,
        context: &RequestContext,
    ) -> Result<GetOutcome, StorageError> {
        let operation = Operation::Get { range, if_none_match: if_none_match.cloned() };
        match self.execute_operation(key, operation, context).await {
            Ok(Response::Object { bytes, etag, .. }) => Ok(GetOutcome::Found { bytes, etag }),
            Ok(Response::NotModified) if if_none_match.is_some() => Ok(GetOutcome::NotModified),
            Ok(_) => Err(StorageError::from_unexpected_response(key)),
            Err(StorageError::NotFound { .. }) => Ok(GetOutcome::NotFound),
            Err(error) => Err(error),
        }
    }

    /// Returns whether `key` exists, by reading one byte.
    pub async fn contains_object(
        &self,
        key: &str,
        context: &RequestContext,
    ) -> Result<bool, StorageError> {
        let operation = Operation::Get { range: Some(0..1), if_none_match: None };
        match self.execute_operation(key, operation, context).await {
            Err(StorageError::NotFound { .. }) => Ok(false),
            Err(StorageError::Unavailable {
                source: BackendError::RangeNotSatisfiable, ..
            }) => Ok(true),
            result => result.map(|_| true),
        }
    }

    /// Writes `body` if the object's version is `expected`, or if `expected` is `None` and the
    /// object is absent. At most one attempt can apply.
    pub async fn swap_object(
        &self,
        key: &str,
        body: Bytes,
        expected: Option<&ETag>,
        context: &RequestContext,
    ) -> SwapOutcome {
        let condition = expected.cloned().map_or(PutCondition::IfAbsent, PutCondition::IfMatch);
        match self.scheduler.execute(key, Operation::Put { body, condition }, context, None).await {
            Ok(Response::Stored(etag)) => SwapOutcome::Committed(etag),
            Ok(_) => SwapOutcome::Unknown(StorageError::from_unexpected_response(key)),
            Err(BackendError::NotFound | BackendError::PreconditionFailed) => SwapOutcome::Rejected,
            // The scheduler returns these errors only if no attempt has left this node.
            Err(error @ (BackendError::NotSent(_) | BackendError::Throttled)) => {
                SwapOutcome::NotApplied(StorageError::from_backend(key, error))
            }
            Err(error) => SwapOutcome::Unknown(StorageError::from_backend(key, error)),
        }
    }

    /// Writes an object unconditionally. An attempt that timed out may apply after the call.
    pub async fn put_object(
        &self,
        key: &str,
        body: Bytes,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let operation = Operation::Put { body, condition: PutCondition::Always };
        self.execute_operation(key, operation, context).await.map(drop)
    }

    /// Writes an object and returns its version, unless it exists. Each attempt has its own result
    /// of `create_body`, and one that timed out may apply after the call.
    pub async fn put_if_absent(
        &self,
        key: &str,
        create_body: impl Fn() -> Bytes,
        context: &RequestContext,
    ) -> Result<Option<ETag>, StorageError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let operation =
                Operation::Put { body: create_body(), condition: PutCondition::IfAbsent };
            match self.scheduler.execute(key, operation, context, None).await {
                Ok(Response::Stored(etag)) => return Ok(Some(etag)),
                Ok(_) | Err(BackendError::PreconditionFailed) => return Ok(None),
                Err(BackendError::Unknown(_) | BackendError::Conflict)
                    if attempt_count < CREATE_ATTEMPTS_MAX =>
                {
                    let runtime = self.get_runtime();
                    let delay =
                        runtime.add_jitter(CREATE_INITIAL_BACKOFF * (1 << (attempt_count - 1)));
                    runtime.sleep_until(context.deadline.min(runtime.now() + delay)).await;
                }
                Err(error) => return Err(StorageError::from_backend(key, error)),
            }
        }
    }

    /// Deletes an object, or each member of a striped one, if it exists.
    pub async fn delete_object(
        &self,
        key: &str,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let delete_key = |key: String| async move {
            match self.execute_operation(&key, Operation::Delete, context).await {
                Ok(_) | Err(StorageError::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        };
        try_join_all(keys::list_stored_keys(key, u64::MAX).into_iter().map(delete_key)).await?;
        Ok(())
    }

    /// Copies an object of up to 5 GiB inside one bucket.
    /// [`ObjectCopier`](crate::ObjectCopier) has neither limit.
    pub async fn copy_object(
        &self,
        source_key: &str,
        destination_key: &str,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let operation = Operation::Copy { source_key: source_key.to_owned() };
        let result = self.scheduler.execute(destination_key, operation, context, None).await;
        result.map(drop).map_err(|error| StorageError::from_backend(source_key, error))
    }

    /// Lists the keys that start with `prefix` and sort after the whole key `start_after`. Fewer
    /// than `limit` entries mean that the listing is complete. `prefix` includes the first slash.
    pub async fn list_objects(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
        context: &RequestContext,
    ) -> Result<Vec<ObjectEntry>, StorageError> {
        let mut listed: Vec<ObjectEntry> = Vec::new();
        let mut page_token = None;
        while listed.len() < limit {
            let operation = Operation::List {
                start_after: start_after.map(str::to_owned),
                page_token,
                limit: limit - listed.len(),
            };
            let response = self.execute_operation(prefix, operation, context).await?;
            let Response::Listing { entries, next_page_token } = response else {
                return Err(StorageError::from_unexpected_response(prefix));
            };
            listed.extend(entries);
            page_token = next_page_token;
            if page_token.is_none() {
                break;
            }
        }
        Ok(listed)
    }

    /// Lists the striped objects whose key starts with `prefix`, and of which any member exists.
    /// [`Self::list_objects`] omits them.
    pub async fn list_striped_keys(
        &self,
        prefix: &str,
        context: &RequestContext,
    ) -> Result<BTreeSet<String>, StorageError> {
        let list_members = |index| async move {
            self.list_objects(&keys::get_member_key(prefix, index), None, usize::MAX, context).await
        };
        let listings = try_join_all((0..keys::MEMBER_COUNT).map(list_members)).await?;
        let members = listings.iter().flatten().filter_map(|e| keys::parse_member_key(&e.key));
        Ok(members.map(|(key, _)| key.to_owned()).collect())
    }

    /// Returns the number of buckets.
    pub fn count_buckets(&self) -> usize {
        self.scheduler.backend.count_buckets()
    }

    /// Returns [`Backend::is_bucket_verified`].
    pub fn is_bucket_verified(&self, bucket_index: usize) -> bool {
        self.scheduler.backend.is_bucket_verified(bucket_index)
    }

    /// Returns the index of the bucket that holds `key`. Buckets fail independently.
    pub fn select_bucket(&self, key: &str) -> usize {
        self.scheduler.backend.select_bucket(key)
    }

    /// Returns the Unix time nearest to `wall_ms` that the store's clock may have, or `wall_ms` if the
    /// store has told no time.
    pub fn correct_time(&self, wall_ms: i64) -> i64 {
        let bounds = self.scheduler.backend.get_time_bounds();
        bounds.map_or(wall_ms, |(lower_ms, upper_ms)| wall_ms.max(lower_ms).min(upper_ms))
    }

    /// Returns ranges that cover the Unix times which the store's clock has shown in the last 10 minutes,
    /// with the present time at the end of the last one. There are none if the store has told no time.
    pub fn list_shown_times(&self) -> Vec<RangeInclusive<i64>> {
        self.read_store_clock();
        self.clock_history.lock().list_shown_times()
    }

    fn read_store_clock(&self) {
        let mut history = self.clock_history.lock();
        if let Some(bounds) = self.scheduler.backend.get_time_bounds() {
            history.record_reading(self.get_runtime().now(), bounds);
        }
    }

    /// Completes when the bucket at `bucket_index` has answered no request of this node for about a
    /// second. While the bucket is idle, all callers together probe it twice a second.
    pub async fn wait_for_bucket_outage(&self, bucket_index: usize) {
        let bucket_index = bucket_index % self.count_buckets();
        let key = (0..)
            .map(|number: u32| format!("probe-{number}/"))
            .find(|prefix| self.select_bucket(prefix) == bucket_index)
            .expect("the range is endless");
        self.scheduler.probe_until_outage(&key).await;
    }

    /// Returns one bucket's part of [`StorageMetrics::put`].
    pub fn get_put_metrics(&self, bucket_index: usize) -> crate::OperationMetrics {
        self.scheduler.get_put_metrics(bucket_index)
    }

    /// Returns a snapshot of the counters.
    pub fn get_metrics(&self) -> StorageMetrics {
        self.scheduler.get_metrics()
    }

    /// Passes the stored bytes in `range` of an immutable object to `sink`, and returns its version.
    pub(crate) async fn stream_range(
        &self,
        key: &str,
        range: Range<u64>,
        context: &RequestContext,
        sink: Arc<dyn BodySink>,
    ) -> Result<ETag, StorageError> {
        let operation = Operation::Get { range: Some(range), if_none_match: None };
        match self.scheduler.execute(key, operation, context, Some(sink)).await {
            Ok(Response::Object { etag, .. }) => Ok(etag),
            Ok(_) => Err(StorageError::from_unexpected_response(key)),
            Err(error) => Err(StorageError::from_backend(key, error)),
        }
    }

    pub(crate) async fn execute_operation(
        &self,
        key: &str,
        operation: Operation,
        context: &RequestContext,
    ) -> Result<Response, StorageError> {
        let result = self.scheduler.execute(key, operation, context, None).await;
        if context.class == RequestClass::Lease {
            self.read_store_clock();
        }
        result.map_err(|error| StorageError::from_backend(key, error))
    }

    pub(crate) fn get_scheduler(&self) -> &Scheduler {
        &self.scheduler
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.scheduler.runtime
    }
}
