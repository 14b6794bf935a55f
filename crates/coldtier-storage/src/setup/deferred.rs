//! Lets a node start while some buckets are unreachable. Each of those refuses all requests until it has
//! passed the start-up check.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_runtime::Runtime;
use futures::future::join_all;
use parking_lot::Mutex;

use super::verify::{IDENTITY_KEY, VERIFY_TIMEOUT, verify_bucket, verify_store};
use crate::SetupError;
use crate::backend::{Backend, BackendError, BucketRouter, Request, Response};
use crate::keys::MAP_KEY;

/// After this long without a result for the whole store, each bucket gets as long for its own check.
const DEFERRAL_DELAY: Duration = Duration::from_secs(3);

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The interval after any other error than an unreachable bucket.
const ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the backend of `buckets` once [`verify_store`] has succeeded, or once the only ones that
/// have not passed it are unreachable, and hold neither the routing map nor the store's own records.
pub async fn connect_store(
    buckets: Vec<Arc<dyn Backend>>,
    runtime: &Runtime,
) -> Result<Arc<dyn Backend>, SetupError> {
    let checked_buckets = tokio::select! {
        biased;
        result = verify_store(&buckets, runtime) => result.map(|()| buckets.clone())?,
        Some(buckets) = defer_unreachable_buckets(&buckets, runtime), if buckets.len() > 1 => buckets,
    };
    Ok(Arc::new(BucketRouter::new(checked_buckets)))
}

async fn defer_unreachable_buckets(
    buckets: &[Arc<dyn Backend>],
    runtime: &Runtime,
) -> Option<Vec<Arc<dyn Backend>>> {
    runtime.sleep(DEFERRAL_DELAY).await;
    let deadline = runtime.now() + DEFERRAL_DELAY;
    let checks =
        (0..buckets.len()).map(|index| verify_bucket(buckets, index, None, runtime, deadline));
    let (results, router) = (join_all(checks).await, BucketRouter::new(buckets.to_vec()));
    results[router.select_bucket(IDENTITY_KEY)].as_ref().ok()?;
    let store_id = results[router.select_bucket(MAP_KEY)].as_ref().ok()?;
    let is_usable = |result: &Result<String, SetupError>| match result {
        Ok(id) => id == store_id,
        Err(error) => matches!(error, SetupError::Unreachable { .. }),
    };
    results.iter().all(is_usable).then_some(())?;
    let select_backend = |(index, result): (usize, &Result<_, SetupError>)| match result {
        Ok(_) => buckets[index].clone(),
        Err(error) => {
            tracing::warn!(%error, "starting without a bucket");
            let error = Mutex::new(Some(error.to_string()));
            let bucket = Arc::new(DeferredBucket { backend: buckets[index].clone(), error });
            let check = bucket.clone().repeat_check(
                buckets.to_vec(),
                index,
                store_id.clone(),
                runtime.clone(),
            );
            runtime.spawn(check);
            bucket as Arc<dyn Backend>
        }
    };
    Some(results.iter().enumerate().map(select_backend).collect())
}

struct DeferredBucket {
    backend: Arc<dyn Backend>,
    /// The failure of the latest check, until one succeeds.
    error: Mutex<Option<String>>,
}

impl DeferredBucket {
    async fn repeat_check(
        self: Arc<Self>,
        buckets: Vec<Arc<dyn Backend>>,
        index: usize,
        store_id: String,
        runtime: Runtime,
    ) {
        loop {
            let (store_id, deadline) = (Some(store_id.clone()), runtime.now() + VERIFY_TIMEOUT);
            let error = verify_bucket(&buckets, index, store_id, &runtime, deadline).await.err();
            *self.error.lock() = error.as_ref().map(SetupError::to_string);
            let delay = match error {
                None => return,
                Some(SetupError::Unreachable { .. }) => RETRY_INTERVAL,
                Some(error) => {
                    tracing::error!(%error, "cannot use a bucket");
                    ERROR_RETRY_INTERVAL
                }
            };
            runtime.sleep(runtime.add_jitter(delay)).await;
        }
    }
}

#[async_trait]
impl Backend for DeferredBucket {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        let error = self.error.lock().clone();
        match error {
            Some(error) => Err(BackendError::NotSent(error)),
            None => self.backend.execute(request).await,
        }
    }

    fn is_bucket_verified(&self, _: usize) -> bool {
        self.error.lock().is_none()
    }

    fn get_time_bounds(&self) -> Option<(i64, i64)> {
        self.backend.get_time_bounds()
    }
}
