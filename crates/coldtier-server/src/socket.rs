//! Counts connections, and divides the file descriptors between their kinds.

use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use hyper_util::client::legacy::connect::{Connected, Connection};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::ClientConnection;

/// The descriptors for storage connections and cache files, besides an eighth of all for the
/// probes of peers.
const RESERVED_DESCRIPTOR_COUNT: usize = 2048;

/// The numbers of connections that a node may have open.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimits {
    /// Accepted connections.
    pub(crate) inbound_count: usize,
    /// Connections to peers, other than for membership messages.
    pub(crate) outbound_count: usize,
}

impl ConnectionLimits {
    pub(crate) fn new(descriptor_limit: usize) -> Self {
        let count = (descriptor_limit / 8 * 7).saturating_sub(RESERVED_DESCRIPTOR_COUNT);
        let count = count.max(descriptor_limit / 4);
        Self { inbound_count: count / 3 * 2, outbound_count: count / 3 }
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
    _counter: ConnectionCounter,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream, counter: ConnectionCounter) -> Self {
        Self { stream: Arc::new(Mutex::new(stream)), _counter: counter }
    }

    /// Returns a handle that asks the kernel whether the other side has closed the connection. An
    /// unread TLS record may be the closure alert, so it counts as a close.
    pub(crate) fn observe_connection(&self, is_tls: bool) -> ClientConnection {
        let stream = Arc::downgrade(&self.stream);
        ClientConnection::new(move || {
            stream.upgrade().is_some_and(|stream| {
                match SockRef::from(&*stream.lock()).peek(&mut [MaybeUninit::uninit()]) {
                    Ok(byte_count) => byte_count > 0 && !is_tls,
                    Err(error) => {
                        matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
                    }
                }
            })
        })
    }
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write_vectored(context, buffers)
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
