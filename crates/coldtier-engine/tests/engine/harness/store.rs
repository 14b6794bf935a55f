//! An in-memory store with latency, a request log and scripted faults.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{Backend, BackendError, BucketRouter, MemoryBackend, keys};
use parking_lot::Mutex;
use tokio::time::sleep;

const ONE_WAY_LATENCY: Duration = Duration::from_millis(40);

/// A fault of one PUT of a head.
#[derive(Clone, Copy)]
pub(crate) enum SwapFault {
    /// The PUT applies, and its connection breaks after this time.
    DroppedResponse(Duration),
    /// The connection breaks at once, and the PUT applies after this time.
    LateArrival(Duration),
    /// The PUT applies and is answered after this time.
    Delay(Duration),
}

type Outcome = Result<Response, BackendError>;
type RequestHandler = Box<dyn FnMut(&MemoryBackend, Request) -> Outcome + Send>;

#[derive(Default)]
pub(crate) struct TestStore {
    pub(crate) objects: Arc<MemoryBackend>,
    pub(crate) swap_faults: Mutex<VecDeque<SwapFault>>,
    /// Added to the response time of the next request, after it has been evaluated.
    pub(crate) next_response_delay: Mutex<Duration>,
    /// Added to the response time of each DELETE.
    pub(crate) deletion_delay: Mutex<Duration>,
    /// The time that the store needs to copy an object.
    pub(crate) copy_duration: Mutex<Duration>,
    /// Concurrent copies share the store's bandwidth.
    copy_lock: tokio::sync::Mutex<()>,
    pub(crate) is_unreachable: Mutex<bool>,
    pub(crate) are_listings_hanging: Mutex<bool>,
    /// The keys with this first character are in a second bucket, which answers no request.
    pub(crate) hanging_partition: Mutex<Option<char>>,
    /// Selects the bucket of a key, in the place of `hanging_partition`.
    pub(crate) router: Option<BucketRouter>,
    /// Whether the second bucket of `router` answers no request.
    pub(crate) is_second_bucket_hanging: Mutex<bool>,
    /// Requests for this key wait before their evaluation, until it is reset.
    pub(crate) paused_key: Mutex<Option<String>>,
    requests: Mutex<Vec<Request>>,
    handler: Mutex<Option<RequestHandler>>,
}

impl TestStore {
    /// Makes `handler` evaluate every later request in the place of [`MemoryBackend::apply_request`].
    pub(crate) fn set_handler(
        &self,
        handler: impl FnMut(&MemoryBackend, Request) -> Outcome + Send + 'static,
    ) {
        *self.handler.lock() = Some(Box::new(handler));
    }

    /// Returns another connection to the same objects, without faults.
    pub(crate) fn share_objects(&self) -> Arc<Self> {
        Arc::new(Self { objects: self.objects.clone(), ..Self::default() })
    }

    /// Returns and forgets the requests so far.
    pub(crate) fn take_requests(&self) -> Vec<Request> {
        std::mem::take(&mut self.requests.lock())
    }

    /// Returns the number of PUTs so far, and forgets all requests.
    pub(crate) fn take_put_count(&self) -> usize {
        let is_put = |request: &&Request| matches!(request.operation, Operation::Put { .. });
        self.take_requests().iter().filter(is_put).count()
    }

    pub(crate) fn list_segment_keys(&self) -> Vec<String> {
        let is_segment = |key: &String| {
            !key.starts_with('x') && !key.ends_with("/head") && !keys::is_permanent_key(key)
        };
        self.objects.list_keys().into_iter().filter(is_segment).collect()
    }
}

#[async_trait]
impl Backend for TestStore {
    fn count_buckets(&self) -> usize {
        self.router.as_ref().map_or(2, BucketRouter::count_buckets)
    }

    fn select_bucket(&self, key: &str) -> usize {
        if let Some(router) = &self.router {
            return router.select_bucket(key);
        }
        self.hanging_partition.lock().is_some_and(|first| key.starts_with(first)).into()
    }

    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        self.requests.lock().push(request.clone());
        if self.select_bucket(&request.key) == 1
            && (self.router.is_none() || *self.is_second_bucket_hanging.lock())
        {
            return std::future::pending().await;
        }
        if *self.are_listings_hanging.lock() && matches!(request.operation, Operation::List { .. })
        {
            return std::future::pending().await;
        }
        if *self.is_unreachable.lock() {
            return Err(BackendError::NotSent("connection refused".into()));
        }
        while self.paused_key.lock().as_ref() == Some(&request.key) {
            sleep(ONE_WAY_LATENCY).await;
        }
        let is_swap =
            request.key.ends_with("/head") && matches!(request.operation, Operation::Put { .. });
        let fault = is_swap.then(|| self.swap_faults.lock().pop_front()).flatten();
        let mut response_delay = std::mem::take(&mut *self.next_response_delay.lock());
        if let Operation::Delete = request.operation {
            response_delay += *self.deletion_delay.lock();
        }
        let broken_connection = Err(BackendError::Unknown("connection reset".into()));
        sleep(ONE_WAY_LATENCY).await;
        if let Operation::Copy { .. } = request.operation {
            let _guard = self.copy_lock.lock().await;
            let duration = *self.copy_duration.lock();
            sleep(duration).await;
        }
        match fault {
            Some(SwapFault::DroppedResponse(delay)) => {
                let _ = self.objects.apply_request(request);
                sleep(delay).await;
                return broken_connection;
            }
            Some(SwapFault::LateArrival(delay)) => {
                let objects = self.objects.clone();
                tokio::spawn(async move {
                    sleep(delay).await;
                    objects.apply_request(request)
                });
                return broken_connection;
            }
            Some(SwapFault::Delay(delay)) => sleep(delay).await,
            None => {}
        }
        let response = match &mut *self.handler.lock() {
            Some(handler) => handler(&self.objects, request),
            None => self.objects.apply_request(request),
        };
        sleep(ONE_WAY_LATENCY + response_delay).await;
        response
    }
}
