//! Proves that the sender of a request is still connected, although its close may have been lost.
//!
//! The probe is the start of the response, sent early. A waiting client's kernel acknowledges it,
//! and a closed socket answers with a reset. See `journal/bugs/loss-8-abandoned-write.md`.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::tcp_state::{TcpState, read_tcp_state};

/// Every response starts with these bytes.
const RESPONSE_PREFIX: &[u8] = b"HTTP/1";

/// The one-byte segments of a probe. Linux acknowledges a second small segment without delay.
const PROBE_LENGTH: usize = 2;

/// A request is pipelined if it arrived this long before the previous response. The kernel's clock
/// ticks at least that often.
const PIPELINING_LEAD_MIN: Duration = Duration::from_millis(10);

static CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);

/// No event reports an acknowledgement, so its wait polls at intervals that grow between these.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(1);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(100);

/// A stream that omits from the next response what a [`ClientProbe`] has sent of it.
pub(crate) struct ProbedStream<S> {
    socket: Weak<Mutex<TcpStream>>,
    state: Arc<Mutex<StreamState<S>>>,
}

struct StreamState<S: ?Sized> {
    /// The bytes of the next response that were sent early.
    prefix_length: usize,
    /// Whether a response is being written.
    is_unflushed: bool,
    has_responded: bool,
    stream: S,
}

/// Sends a probe on the connection of a request.
#[derive(Clone)]
pub(crate) struct ClientProbe {
    connection_number: u64,
    socket: Weak<Mutex<TcpStream>>,
    state: Weak<Mutex<StreamState<dyn AsyncWrite + Unpin + Send>>>,
}

impl<S: AsyncWrite + Unpin + Send + 'static> ProbedStream<S> {
    /// Wraps `stream`, which is `socket` or its TLS session.
    pub(crate) fn new(stream: S, socket: Weak<Mutex<TcpStream>>) -> Self {
        let state = Arc::new(Mutex::new(StreamState {
            prefix_length: 0,
            is_unflushed: false,
            has_responded: false,
            stream,
        }));
        Self { socket, state }
    }

    /// Call it once for each connection.
    pub(crate) fn create_probe(&self) -> ClientProbe {
        ClientProbe {
            connection_number: CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed),
            socket: self.socket.clone(),
            state: Arc::downgrade(&self.state) as _,
        }
    }
}

impl ClientProbe {
    /// Returns a number that no other connection of this process has.
    pub(crate) fn get_connection_number(&self) -> u64 {
        self.connection_number
    }

    /// Reports whether the request that was just read arrived before the previous response. Call it
    /// before a probe.
    pub(crate) fn is_pipelined(&self) -> bool {
        let tcp = self.read_state().unwrap_or_default();
        tcp.time_since_receive > tcp.time_since_send + PIPELINING_LEAD_MIN && self.has_responded()
    }

    fn has_responded(&self) -> bool {
        self.state.upgrade().is_some_and(|state| state.lock().has_responded)
    }

    /// Returns the time for which the request that was just read had been in the kernel.
    pub(crate) fn measure_buffered_time(&self) -> Duration {
        self.read_state().unwrap_or_default().time_since_receive
    }

    /// Completes once the client has acknowledged further bytes of the response, which must not start
    /// meanwhile. Fails if [`RESPONSE_PREFIX`] has too few left.
    pub(crate) async fn send_probe(&self) -> io::Result<()> {
        let state = self.state.upgrade().ok_or(ErrorKind::NotConnected)?;
        self.wait_until(|_| !state.lock().is_unflushed).await?;
        for _ in 0..PROBE_LENGTH {
            // Another probe of the request may advance `prefix_length` between two polls.
            let write_byte = poll_fn(|context| {
                let state = &mut *state.lock();
                let byte = RESPONSE_PREFIX.get(state.prefix_length..=state.prefix_length);
                let byte = byte.ok_or(ErrorKind::QuotaExceeded)?;
                let result = Pin::new(&mut state.stream).poll_write(context, byte);
                result.map_ok(|length| state.prefix_length += length)
            });
            write_byte.await?;
            poll_fn(|context| Pin::new(&mut state.lock().stream).poll_flush(context)).await?;
        }
        self.wait_until(|tcp| !tcp.has_unacknowledged_bytes).await
    }

    fn read_state(&self) -> io::Result<TcpState> {
        read_tcp_state(&self.socket.upgrade().ok_or(ErrorKind::NotConnected)?.lock())
    }

    async fn wait_until(&self, condition: impl Fn(TcpState) -> bool) -> io::Result<()> {
        let mut interval = POLL_INTERVAL_MIN;
        while !condition(self.read_state()?) {
            tokio::time::sleep(interval).await;
            interval = (interval * 5 / 4).min(POLL_INTERVAL_MAX);
        }
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ProbedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state.lock().stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ProbedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state.lock();
        (state.is_unflushed, state.has_responded) = (true, true);
        if state.prefix_length == 0 {
            return Pin::new(&mut state.stream).poll_write_vectored(context, buffers);
        }
        let length = state.prefix_length.min(buffers.iter().map(|buffer| buffer.len()).sum());
        state.prefix_length -= length;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        self.state.lock().stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.state.lock();
        ready!(Pin::new(&mut state.stream).poll_flush(context))?;
        state.is_unflushed = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state.lock().stream).poll_shutdown(context)
    }
}
