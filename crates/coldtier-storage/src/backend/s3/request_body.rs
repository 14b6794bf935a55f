//! Request bodies that report their progress.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use object_store::client::{HttpError, HttpRequestBody};

use crate::backend::BodySink;

/// A connection sends every frame that it has taken, even after its request is abandoned.
const FRAME_LENGTH_MAX: usize = 64 << 10;

tokio::task_local! {
    /// The sink of the current request. `object_store` passes no extension with a part.
    pub(super) static REQUEST_SINK: Option<Arc<dyn BodySink>>;
}

/// Yields a body in short frames, as fast as the connection takes them.
pub(super) struct ProgressBody {
    inner: HttpRequestBody,
    /// The rest of the latest frame of `inner`.
    buffered: Bytes,
    remaining_length: u64,
    sink: Option<Arc<dyn BodySink>>,
}

impl ProgressBody {
    pub(super) fn new(inner: HttpRequestBody) -> Self {
        let (remaining_length, sink) = (inner.content_length() as u64, REQUEST_SINK.get());
        Self { inner, buffered: Bytes::new(), remaining_length, sink }
    }
}

impl Body for ProgressBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        while self.buffered.is_empty() {
            match ready!(Pin::new(&mut self.inner).poll_frame(context)) {
                Some(Ok(frame)) => self.buffered = frame.into_data().unwrap_or_default(),
                end => return Poll::Ready(end),
            }
        }
        self.sink.iter().for_each(|sink| sink.record_sent_part());
        let length = self.buffered.len().min(FRAME_LENGTH_MAX);
        self.remaining_length -= length as u64;
        Poll::Ready(Some(Ok(Frame::data(self.buffered.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining_length == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining_length)
    }
}
