//! A store with latency and scripted failures, on Tokio's clock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_simstore::SharedLink;
use coldtier_storage::backend::{BodySink, Request, Response};
use coldtier_storage::{Backend, BackendError, MemoryBackend};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) const LATENCY: Duration = Duration::from_millis(80);
const BYTES_PER_SECOND: f64 = 90e6;
const PART_LENGTH: usize = 64 << 10;

/// What happens to one request.
pub(crate) enum Behavior {
    /// Applies the request and answers after this latency plus the transfer time.
    Answer(Duration),
    /// Fails after [`LATENCY`] without applying the request.
    Fail(BackendError),
    /// Applies the request and reports an unknown outcome.
    LoseResponse,
    /// Changes the first byte of the response body.
    CorruptBody,
    /// Sends this many bytes of the response body, and then nothing.
    StallBody(usize),
}

impl Behavior {
    pub(crate) const NORMAL: Self = Self::Answer(LATENCY);
    pub(crate) const HANG: Self = Self::Answer(Duration::from_secs(86_400));
}

type Script = Box<dyn FnMut(&mut Request) -> Behavior + Send>;

pub(crate) struct ModelStore {
    pub(crate) memory: MemoryBackend,
    script: Mutex<Script>,
    requests: Mutex<Vec<Request>>,
    link: Mutex<Option<Arc<SharedLink>>>,
    connection_rate: Mutex<f64>,
    has_deep_queue: Mutex<bool>,
}

impl ModelStore {
    pub(crate) fn new() -> Arc<Self> {
        let script = Mutex::new(Box::new(|_: &mut Request| Behavior::NORMAL) as Script);
        Arc::new(Self {
            memory: MemoryBackend::new(),
            script,
            requests: Mutex::default(),
            link: Mutex::default(),
            has_deep_queue: false.into(),
            connection_rate: BYTES_PER_SECOND.into(),
        })
    }

    pub(crate) fn set_script(&self, script: impl FnMut(&mut Request) -> Behavior + Send + 'static) {
        *self.script.lock() = Box::new(script);
    }

    /// Applies `behaviors` to the next requests, and answers later ones normally.
    pub(crate) fn set_behaviors(&self, behaviors: impl Into<Vec<Behavior>>) {
        let mut behaviors = behaviors.into().into_iter();
        self.set_script(move |_| behaviors.next().unwrap_or(Behavior::NORMAL));
    }

    /// Answers 503 beyond `request_count` requests in any second, whatever their keys.
    pub(crate) fn limit_request_rate(&self, request_count: usize) {
        let mut times = VecDeque::<Instant>::new();
        self.set_script(move |_| {
            times.retain(|time| time.elapsed() < Duration::from_secs(1));
            if times.len() == request_count {
                return Behavior::Fail(BackendError::Throttled);
            }
            times.push_back(Instant::now());
            Behavior::NORMAL
        });
    }

    /// Makes the responses share `megabytes_per_second`.
    pub(crate) fn limit_bandwidth(&self, megabytes_per_second: u32) {
        *self.link.lock() = Some(SharedLink::new(megabytes_per_second));
    }

    /// Limits each response to `megabytes_per_second`.
    pub(crate) fn limit_connections(&self, megabytes_per_second: f64) {
        *self.connection_rate.lock() = megabytes_per_second * 1e6;
    }

    /// Makes the link send whole responses in order, so that they wait before their first byte.
    pub(crate) fn set_deep_queue(&self, has_deep_queue: bool) {
        *self.has_deep_queue.lock() = has_deep_queue;
    }

    async fn transfer_body(&self, body: &[u8], object_length: u64, sink: &dyn BodySink) {
        let link = self.link.lock().clone().filter(|_| *self.has_deep_queue.lock());
        if let Some(link) = link {
            tokio::time::sleep_until(link.reserve_transfer(body.len() as u64, Instant::now()))
                .await;
            sink.start_body(body.len() as u64, object_length);
            return sink.write_part(body);
        }
        sink.start_body(body.len() as u64, object_length);
        let mut time = Instant::now();
        for part in body.chunks(PART_LENGTH) {
            let (link, length) = (self.link.lock().clone(), part.len() as u64);
            let link_time = link.map_or(time, |link| link.reserve_transfer(length, time));
            let seconds = length as f64 / *self.connection_rate.lock();
            time = link_time.max(time + Duration::from_secs_f64(seconds));
            tokio::time::sleep_until(time).await;
            sink.write_part(part);
        }
    }

    /// Returns the requests since the previous call, in order of arrival.
    pub(crate) fn take_requests(&self) -> Vec<Request> {
        std::mem::take(&mut self.requests.lock())
    }
}

#[async_trait]
impl Backend for ModelStore {
    async fn execute(&self, mut request: Request) -> Result<Response, BackendError> {
        self.requests.lock().push(Request { sink: None, ..request.clone() });
        let behavior = self.script.lock()(&mut request);
        let latency = if let Behavior::Answer(latency) = behavior { latency } else { LATENCY };
        tokio::time::sleep(latency).await;
        if let Behavior::Fail(error) = behavior {
            return Err(error);
        }
        let sink = request.sink.clone();
        let mut response = self.memory.apply_request(request)?;
        if let (Response::Object { bytes, object_length, .. }, Some(sink)) = (&mut response, sink) {
            let body = std::mem::take(bytes);
            let body = match behavior {
                Behavior::CorruptBody => [&[!body[0]], &body[1..]].concat().into(),
                Behavior::StallBody(length) => body.slice(..length),
                _ => body,
            };
            self.transfer_body(&body, *object_length, &*sink).await;
        }
        match behavior {
            Behavior::LoseResponse => Err(BackendError::Unknown("connection reset".into())),
            Behavior::StallBody(_) => std::future::pending().await,
            _ => Ok(response),
        }
    }
}
