//! Receives response bodies, and detects when they stall.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

use super::BucketClient;
use super::congestion::Part;
use crate::backend::{BodySink, Operation, Response};

/// The state that all attempts of one request share.
pub(super) struct Progress {
    runtime: Runtime,
    bucket: Arc<BucketClient>,
    /// The start of the latest attempt.
    sent_at: Mutex<Instant>,
    received_at: Mutex<Instant>,
    received_bytes: AtomicU64,
    /// Without one, each attempt collects a body of its own.
    shared_body: Option<SharedBody>,
}

/// A range of an immutable object, which a retry or a hedge resumes.
struct SharedBody {
    sink: Arc<dyn BodySink>,
    remaining: Mutex<Range<u64>>,
}

/// The response of one attempt.
pub(super) struct Transfer {
    progress: Arc<Progress>,
    sent_at: Instant,
    received_at: Mutex<Instant>,
    /// The offset in the object of the first byte of a shared body.
    start_offset: u64,
    body: Mutex<Body>,
}

#[derive(Default)]
struct Body {
    started_at: Option<Instant>,
    /// The bytes that the node had received at `started_at`.
    earlier_bytes: u64,
    length: u64,
    /// Empty if the body is shared.
    bytes: Vec<u8>,
}

impl Progress {
    pub(super) fn new(
        runtime: &Runtime,
        bucket: &Arc<BucketClient>,
        operation: &Operation,
        sink: Option<Arc<dyn BodySink>>,
    ) -> Arc<Self> {
        let shared_body = match (operation, sink) {
            (Operation::Get { range: Some(range), .. }, Some(sink)) => {
                Some(SharedBody { sink, remaining: range.clone().into() })
            }
            _ => None,
        };
        Arc::new(Self {
            runtime: runtime.clone(),
            bucket: bucket.clone(),
            sent_at: Mutex::default(),
            received_at: Mutex::default(),
            received_bytes: AtomicU64::new(0),
            shared_body,
        })
    }

    /// Returns the bytes that all attempts have received.
    pub(super) fn count_received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }

    /// Completes when no attempt has received anything for `get_duration()`, from the first poll on.
    /// Returns how much later than that it was polled.
    pub(super) async fn wait_for_stall(&self, get_duration: impl Fn() -> Duration) -> Duration {
        let start = self.runtime.now();
        let compute_expiry = || start.max(*self.received_at.lock()) + get_duration();
        wait_for_expiry(&self.runtime, &compute_expiry).await;
        self.runtime.now() - compute_expiry()
    }
}

impl Transfer {
    /// Returns the sink of a new attempt, and `operation` without the bytes that have arrived.
    pub(super) fn start(progress: &Arc<Progress>, operation: &Operation) -> (Arc<Self>, Operation) {
        let range = progress.shared_body.as_ref().map(|body| {
            let Range { start, end } = *body.remaining.lock();
            // An attempt can fail after its last byte, and an empty range is invalid.
            start.min(end - 1)..end
        });
        let sent_at = progress.runtime.now();
        *progress.sent_at.lock() = sent_at;
        let transfer = Arc::new(Self {
            progress: progress.clone(),
            sent_at,
            received_at: sent_at.into(),
            start_offset: range.as_ref().map_or(0, |range| range.start),
            body: Mutex::default(),
        });
        match range {
            Some(_) => (transfer, Operation::Get { range, if_none_match: None }),
            None => (transfer, operation.clone()),
        }
    }

    /// Completes when this attempt has sent and received nothing for `duration`. It lasts as long as
    /// its hedges, since a slow store answers it before them.
    pub(super) async fn wait_for_stall(&self, duration: Duration) {
        let Progress { runtime, sent_at, .. } = &*self.progress;
        wait_for_expiry(runtime, || (*self.received_at.lock()).max(*sent_at.lock()) + duration)
            .await;
    }

    /// Returns `response` with its whole body, or with none if the body is shared.
    pub(super) fn finish_body(&self, mut response: Response) -> Response {
        if let Response::Object { bytes, object_length, .. } = &mut response {
            if !bytes.is_empty() {
                self.start_body(bytes.len() as u64, *object_length);
                self.write_part(bytes);
            }
            let (mut body, now) = (self.body.lock(), self.progress.runtime.now());
            let (bandwidth, start) =
                (&self.progress.bucket.bandwidth, body.started_at.unwrap_or(now));
            bandwidth.record_body(body.length, body.earlier_bytes, start, now);
            *bytes = std::mem::take(&mut body.bytes).into();
        }
        response
    }

    /// Returns the time to the first byte of a finished attempt.
    pub(super) fn get_latency(&self) -> Duration {
        self.body.lock().started_at.unwrap_or_else(|| self.progress.runtime.now()) - self.sent_at
    }

    pub(super) fn count_received_bytes(&self) -> u64 {
        self.body.lock().length
    }

    fn record_arrival(&self) -> Instant {
        let now = self.progress.runtime.now();
        *self.received_at.lock() = now;
        *self.progress.received_at.lock() = now;
        self.progress.bucket.outage_detector.record_response();
        now
    }
}

impl Drop for Transfer {
    /// A body that times out or is cancelled also shows the bucket's rate.
    fn drop(&mut self) {
        let (Progress { runtime, bucket, .. }, body) = (&*self.progress, self.body.get_mut());
        if let Some(start) = body.started_at {
            bucket.contention.lock().record_body(body.length, start, runtime.now());
        }
    }
}

impl BodySink for Transfer {
    fn record_sent_part(&self) {
        *self.received_at.lock() = self.progress.runtime.now();
    }

    fn start_body(&self, body_length: u64, object_length: u64) {
        let mut body = self.body.lock();
        body.started_at = Some(self.record_arrival());
        body.earlier_bytes = self.progress.bucket.bandwidth.count_received_bytes();
        match &self.progress.shared_body {
            Some(shared) => shared.sink.start_body(body_length, object_length),
            None => body.bytes.reserve_exact(body_length as usize),
        }
    }

    fn write_part(&self, part: &[u8]) {
        let previous_arrival = *self.received_at.lock();
        let now = self.record_arrival();
        self.progress.bucket.latency.lock().record_part_interval(now - previous_arrival);
        self.progress.received_bytes.fetch_add(part.len() as u64, Ordering::Relaxed);
        self.progress.bucket.bandwidth.record_received_bytes(part.len() as u64, now);
        let mut body = self.body.lock();
        let offset = self.start_offset + body.length;
        body.length += part.len() as u64;
        let (bucket, start) = (&self.progress.bucket, body.started_at.unwrap_or(now));
        let part_record = Part {
            byte_count: part.len() as u64,
            end_offset: body.length,
            latency: start - self.sent_at,
            age: now - start,
            interval: now - previous_arrival,
        };
        bucket.congestion.record_part(bucket.index, part_record, now);
        let Some(shared) = &self.progress.shared_body else {
            return body.bytes.extend_from_slice(part);
        };
        let mut remaining = shared.remaining.lock();
        // Another attempt may be ahead of this one.
        if let Some(new_bytes) = part.get((remaining.start - offset) as usize..) {
            shared.sink.write_part(new_bytes);
            remaining.start += new_bytes.len() as u64;
        }
    }
}

/// Completes at the result of `compute_expiry`, which may move forward meanwhile.
pub(super) async fn wait_for_expiry(runtime: &Runtime, compute_expiry: impl Fn() -> Instant) {
    while runtime.now() < compute_expiry() {
        runtime.sleep_until(compute_expiry()).await;
    }
}
