//! Counts connections, and divides the file descriptors between their kinds.

mod client_probe;
mod tcp_state;

use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use hyper_util::client::legacy::connect::{Connected, Connection};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) use client_probe::{ClientProbe, ProbedStream};
use tcp_state::read_tcp_state;

use crate::connection_memory::{CONNECTION_BYTES, CountedConnection};

/// The descriptors for storage connections and cache files, besides an eighth of all for the
/// probes of peers.
const RESERVED_DESCRIPTOR_COUNT: usize = 2048;

/// A connection lets other tasks run after copying this many bytes, which takes about 0.2 ms.
const YIELD_INTERVAL_BYTES: usize = 256 << 10;

/// Above this many connections, each reads at most [`SHORT_READ_BYTES`] at once. The HTTP library
/// enlarges its buffer of 8 KiB whenever a read fills it, and no budget counts those buffers.
const LONG_READ_CONNECTION_COUNT_MAX: usize = 2048;
pub(super) const SHORT_READ_BYTES: usize = 4 << 10;

/// A request extension that reports whether the sender still waits for the response.
///
/// The HTTP server cancels a request when it reads the end of the stream, but a resumed process
/// may commit before it performs that read.
#[derive(Clone)]
pub struct ClientConnection(Arc<dyn Fn() -> bool + Send + Sync>);

impl ClientConnection {
    /// Wraps `is_open`, which must return the state of the connection at the time of its call.
    pub fn new(is_open: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(is_open))
    }

    pub(crate) fn is_open(&self) -> bool {
        self.0()
    }
}

/// The numbers of connections that a node may have open.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimits {
    /// Accepted connections.
    pub(crate) inbound_count: usize,
    /// Connections to peers, other than for membership messages.
    pub(crate) outbound_count: usize,
}

impl ConnectionLimits {
    /// Divides `descriptor_limit`. The accepted connections also fit in `memory_bytes`.
    pub(crate) fn new(descriptor_limit: usize, memory_bytes: u64) -> Self {
        let count = (descriptor_limit / 8 * 7).saturating_sub(RESERVED_DESCRIPTOR_COUNT);
        let count = count.max(descriptor_limit / 4);
        let inbound_count = (count / 3 * 2).min((memory_bytes / CONNECTION_BYTES) as usize);
        Self { inbound_count, outbound_count: count / 3 }
    }
}

/// Counts its clones, of which each connection holds one.
#[derive(Clone, Default)]
pub(crate) struct ConnectionCounter(Arc<()>);

impl ConnectionCounter {
    pub(crate) fn count_connections(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// A counted TCP connection whose state its requests can inspect.
pub(crate) struct Socket {
    stream: Arc<Mutex<TcpStream>>,
    counter: ConnectionCounter,
    _memory: CountedConnection,
    bytes_since_yield: usize,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream, counter: ConnectionCounter) -> Self {
        Self {
            stream: Arc::new(Mutex::new(stream)),
            counter,
            _memory: CountedConnection::new(),
            bytes_since_yield: 0,
        }
    }

    /// Tokio counts operations and not bytes, so a large body would occupy a thread until its end.
    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.bytes_since_yield < YIELD_INTERVAL_BYTES {
            return Poll::Ready(());
        }
        self.bytes_since_yield = 0;
        pin!(tokio::task::yield_now()).poll(context)
    }

    pub(crate) fn get_weak_stream(&self) -> Weak<Mutex<TcpStream>> {
        Arc::downgrade(&self.stream)
    }

    /// Returns a handle that asks the kernel whether the other side has closed the connection. An
    /// unread TLS record may be the closure alert, so it counts as a close.
    pub(crate) fn observe_connection(&self, is_tls: bool) -> ClientConnection {
        let stream = Arc::downgrade(&self.stream);
        ClientConnection::new(move || {
            stream.upgrade().is_some_and(|stream| {
                let stream = stream.lock();
                match SockRef::from(&*stream).peek(&mut [MaybeUninit::uninit()]) {
                    Ok(byte_count) => byte_count > 0 && !is_tls && read_tcp_state(&stream).is_ok(),
                    Err(error) => {
                        matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
                    }
                }
            })
        })
    }
}

/// Returns how often the oldest unacknowledged packet of `stream` has been sent again.
pub(crate) fn count_retransmissions(stream: &TcpStream) -> u8 {
    read_tcp_state(stream).map_or(0, |state| state.retransmission_count)
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new().extra(self.get_weak_stream())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_turn(context));
        let earlier_length = buffer.filled().len();
        if buffer.remaining() > SHORT_READ_BYTES
            && self.counter.count_connections() > LONG_READ_CONNECTION_COUNT_MAX
        {
            let mut prefix = ReadBuf::new(buffer.initialize_unfilled_to(SHORT_READ_BYTES));
            ready!(Pin::new(&mut *self.stream.lock()).poll_read(context, &mut prefix))?;
            let length = prefix.filled().len();
            buffer.advance(length);
        } else {
            ready!(Pin::new(&mut *self.stream.lock()).poll_read(context, buffer))?;
        }
        self.bytes_since_yield += buffer.filled().len() - earlier_length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_turn(context));
        let buffers = match buffers.iter().position(|buffer| buffer.len() > YIELD_INTERVAL_BYTES) {
            Some(index) if buffers[..index].iter().all(|buffer| buffer.is_empty()) => {
                &[IoSlice::new(&buffers[index][..YIELD_INTERVAL_BYTES])]
            }
            Some(index) => &buffers[..index],
            None => buffers,
        };
        let length =
            ready!(Pin::new(&mut *self.stream.lock()).poll_write_vectored(context, buffers))?;
        self.bytes_since_yield += length;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn accepted_connections_fit_the_descriptors_and_the_memory() {
        let count_connections =
            |descriptor_limit| ConnectionLimits::new(descriptor_limit, 896 << 20).inbound_count;
        assert_eq!([4096, 1 << 20].map(count_connections), [1024, 28_672]);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn close_is_visible_behind_unread_bytes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        client.write_all(b"POST /").await.unwrap();
        stream.readable().await.unwrap();
        let socket = Socket::new(stream, ConnectionCounter::default());
        let connection = socket.observe_connection(false);
        assert!(connection.is_open());
        drop(client);
        let is_closed = (0..3000).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            !connection.is_open()
        });
        assert!(is_closed);
    }

    #[tokio::test]
    async fn reads_are_short_only_among_many_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, counter) = (listener.accept().await.unwrap().0, ConnectionCounter::default());
        let body = Vec::from_iter((0..3 * SHORT_READ_BYTES).map(|index| (index % 251) as u8));
        client.write_all(&body).await.unwrap();
        let mut received = vec![0; body.len()];
        while stream.peek(&mut received).await.unwrap() < body.len() {}
        let mut socket = Socket::new(stream, counter.clone());
        let other_connections = vec![counter.clone(); LONG_READ_CONNECTION_COUNT_MAX];
        assert_eq!(socket.read(&mut received).await.unwrap(), SHORT_READ_BYTES);
        drop(other_connections);
        let length = socket.read(&mut received[SHORT_READ_BYTES..]).await.unwrap();
        assert_eq!(length, 2 * SHORT_READ_BYTES);
        assert!(received == body);
    }

    #[tokio::test]
    async fn large_body_is_copied_in_bounded_steps() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let [mut sender, mut receiver] = [stream, listener.accept().await.unwrap().0]
            .map(|stream| Socket::new(stream, ConnectionCounter::default()));
        let body = Vec::from_iter((0..8 * YIELD_INTERVAL_BYTES).map(|index| (index % 251) as u8));
        let send = async {
            let mut offset = 0;
            while offset < YIELD_INTERVAL_BYTES {
                offset += sender.write(&body[offset..]).await.unwrap();
            }
            assert!(offset < 2 * YIELD_INTERVAL_BYTES);
            assert!(sender.write(&body[offset..]).now_or_never().is_none());
            sender.write_all(&body[offset..]).await.unwrap();
        };
        let mut received = vec![0; body.len()];
        tokio::join!(send, receiver.read_exact(&mut received)).1.unwrap();
        assert!(received == body);
    }
}
