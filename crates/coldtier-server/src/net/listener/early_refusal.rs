//! Refuses the excess queries of an overloaded node before the HTTP library sees them, whose buffers
//! and futures cost more than the refusal itself. See `journal/early-refusals.md`.
//!
//! The stream follows the requests of its connection by their `Content-Length`. After any other
//! framing it only passes bytes on, so it never disagrees with the library about a request's start.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::net::socket::SHORT_READ_BYTES;

/// A request with more headers ends the early refusals of its connection.
const HEADER_COUNT_MAX: usize = 48;

/// A longer request is not refused early, since no budget counts what a connection has read ahead.
/// This holds a hybrid query with 768 dimensions as JSON.
const REQUEST_BYTES_MAX: usize = 24 << 10;

thread_local! {
    /// Unlike the buffer of one of thousands of connections, this one stays in the processor's cache.
    static REQUEST_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; REQUEST_BYTES_MAX].into());
}

/// Decides which requests a [`RefusingStream`] answers.
pub(crate) trait LoadShedder {
    /// Returns whether [`Self::refuse_request`] may refuse any request now.
    fn is_shedding(&self) -> bool;

    /// Returns the whole response to the request with `head`, if it is refused.
    fn refuse_request(&self, head: &httparse::Request, body_bytes: usize) -> Option<Vec<u8>>;
}

/// Counts the responses that the HTTP library has written to its buffer.
#[derive(Clone, Default)]
pub(super) struct ResponseCounter(Arc<AtomicU64>);

/// Counts a response when it is dropped together with its body.
pub(super) struct ResponseGuard(ResponseCounter);

impl ResponseCounter {
    pub(super) fn create_guard(&self) -> ResponseGuard {
        ResponseGuard(self.clone())
    }
}

impl Drop for ResponseGuard {
    fn drop(&mut self) {
        self.0.0.fetch_add(1, Ordering::Relaxed);
    }
}

/// A stream that omits the requests that it has refused. It refuses one only after all earlier ones
/// have been answered, of which there must be at least one.
pub(super) struct RefusingStream<S, L> {
    stream: S,
    shedder: L,
    /// The bytes of the current request that have not been passed on. `None` if that is unknown.
    remaining_bytes: Option<usize>,
    request_count: u64,
    buffered_responses: ResponseCounter,
    flushed_response_count: u64,
    /// What was received for a refusal, and must be passed on instead.
    unread_bytes: Bytes,
    /// The most of those that one read returns, so that the short reads of `stream` stay short.
    read_bytes_max: usize,
    /// The rest of a refusal, until it is flushed.
    unsent_refusal: Option<Bytes>,
}

/// The result of reading one request.
enum Inspection {
    Refused(Vec<u8>),
    /// The bytes are empty at the end of the stream.
    Admitted(Bytes),
}

impl<S: AsyncRead + AsyncWrite + Unpin, L: LoadShedder> RefusingStream<S, L> {
    /// Each response after which the connection stays open needs a guard of `buffered_responses`.
    pub(super) fn new(stream: S, shedder: L, buffered_responses: ResponseCounter) -> Self {
        Self {
            stream,
            shedder,
            remaining_bytes: Some(0),
            request_count: 0,
            buffered_responses,
            flushed_response_count: 0,
            unread_bytes: Bytes::new(),
            read_bytes_max: 0,
            unsent_refusal: None,
        }
    }

    fn is_idle(&self) -> bool {
        self.remaining_bytes == Some(0)
            && self.request_count > 0
            && self.request_count == self.flushed_response_count
    }

    fn poll_send_refusal(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(refusal) = &mut self.unsent_refusal else { return Poll::Ready(Ok(())) };
        while !refusal.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, refusal))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                length => refusal.advance(length),
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.unsent_refusal = None;
        Poll::Ready(Ok(()))
    }

    /// Reads what has arrived of the next request. Only a complete one can be refused.
    fn poll_inspect_request(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<Inspection>> {
        let mut received = ReadBuf::new(buffer);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut received))?;
        self.read_bytes_max = received.filled().len().max(SHORT_READ_BYTES);
        loop {
            let (bytes, capacity) = (received.filled(), received.capacity());
            let inspect = |head: &httparse::Request, framing: Framing| {
                let length = framing.count_request_bytes();
                let refusal = (framing.is_ordinary && length == bytes.len())
                    .then(|| self.shedder.refuse_request(head, framing.body_bytes));
                (refusal.flatten(), (bytes.len() + 1..=capacity).contains(&length))
            };
            let (refusal, is_incomplete) = parse_head(bytes, inspect).unwrap_or_default();
            if let Some(refusal) = refusal {
                return Poll::Ready(Ok(Inspection::Refused(refusal)));
            }
            let length = bytes.len();
            if !is_incomplete
                || Pin::new(&mut self.stream).poll_read(context, &mut received)?.is_pending()
                || received.filled().len() == length
            {
                let bytes = Bytes::copy_from_slice(received.filled());
                return Poll::Ready(Ok(Inspection::Admitted(bytes)));
            }
        }
    }

    /// Follows the framing through `bytes`, which are about to be passed on.
    fn record_passed_bytes(&mut self, bytes: &[u8]) {
        if self.remaining_bytes == Some(0) && !bytes.is_empty() {
            self.request_count += 1;
            self.remaining_bytes = parse_head(bytes, |_, framing| framing.count_request_bytes());
        }
        self.remaining_bytes =
            self.remaining_bytes.and_then(|count| count.checked_sub(bytes.len()));
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, L: LoadShedder + Unpin> AsyncRead for RefusingStream<S, L> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_send_refusal(context))?;
        while self.unread_bytes.is_empty() && self.is_idle() && self.shedder.is_shedding() {
            let inspect = |buffer: &mut Box<[u8]>| self.poll_inspect_request(context, buffer);
            match ready!(REQUEST_BUFFER.with_borrow_mut(inspect))? {
                Inspection::Refused(refusal) => self.unsent_refusal = Some(refusal.into()),
                Inspection::Admitted(bytes) if bytes.is_empty() => return Poll::Ready(Ok(())),
                Inspection::Admitted(bytes) => self.unread_bytes = bytes,
            }
            ready!(self.poll_send_refusal(context))?;
        }
        let earlier_length = buffer.filled().len();
        if self.unread_bytes.is_empty() {
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        } else {
            let length = self.unread_bytes.len().min(buffer.remaining()).min(self.read_bytes_max);
            // Unlike an empty slice, the replacement keeps no allocation.
            let mut bytes = std::mem::take(&mut self.unread_bytes);
            buffer.put_slice(&bytes[..length]);
            self.unread_bytes = bytes.split_off(length);
        }
        self.record_passed_bytes(&buffer.filled()[earlier_length..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, L: Unpin> AsyncWrite for RefusingStream<S, L> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// The HTTP library flushes its stream only when its own buffer is empty.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.flushed_response_count = self.buffered_responses.0.load(Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[derive(Clone, Copy)]
struct Framing {
    head_bytes: usize,
    body_bytes: usize,
    /// Whether the client expects one response, and then an open connection.
    is_ordinary: bool,
}

impl Framing {
    fn count_request_bytes(self) -> usize {
        self.head_bytes + self.body_bytes
    }
}

/// Passes the head at the start of `bytes` to `inspect`, if it is complete and its body has at most
/// one `Content-Length` and no other framing.
fn parse_head<T>(
    bytes: &[u8],
    inspect: impl FnOnce(&httparse::Request, Framing) -> T,
) -> Option<T> {
    let mut headers = [MaybeUninit::uninit(); HEADER_COUNT_MAX];
    let mut head = httparse::Request::new(&mut []);
    let Ok(httparse::Status::Complete(head_bytes)) =
        head.parse_with_uninit_headers(bytes, &mut headers)
    else {
        return None;
    };
    let (mut body_bytes, mut is_ordinary) = (None, head.version == Some(1));
    for httparse::Header { name, value } in head.headers.iter() {
        let has_name = |expected: &str| name.eq_ignore_ascii_case(expected);
        if has_name("content-length") {
            let digits = str::from_utf8(value).ok().filter(|text| !text.starts_with('+'))?;
            if body_bytes.replace(digits.parse::<u32>().ok()?).is_some() {
                return None;
            }
        } else if has_name("transfer-encoding") || has_name("upgrade") {
            return None;
        } else if has_name("expect") || has_name("connection") {
            is_ordinary &= value.eq_ignore_ascii_case(b"keep-alive");
        }
    }
    let body_bytes = body_bytes.unwrap_or(0) as usize;
    Some(inspect(&head, Framing { head_bytes, body_bytes, is_ordinary }))
}
