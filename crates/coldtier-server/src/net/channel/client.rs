//! Opens a channel to each busy peer, and sends requests on it while it is responsive.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::{Buf, Bytes};
use coldtier_cluster::TransportError;
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;
use tower::{BoxError, ServiceExt};

use super::connection::{FrameReader, Outbox, read_expected_bytes};
use super::deferred::create_fetch_request;
use super::frame::{
    Frame, FrameKind, Message, REQUEST_BYTES_MAX, RESPONSE_BYTES_MAX, create_protocol_error,
    decode_response,
};
use super::{CHANNEL_PROTOCOL, UPGRADE_REQUEST, UPGRADE_RESPONSE};
use crate::net::connector::{
    ADDRESS_COUNT_MAX, Connector, LOSS_CHECK_INTERVAL, POOL_IDLE_TIMEOUT, is_connection_lost,
};
use crate::net::tls::{HTTP_PROTOCOL, parse_host};

/// A peer gets a channel at this many requests within the period.
const OPENING_REQUEST_COUNT: usize = 4;
const OPENING_PERIOD: Duration = Duration::from_secs(1);
const OPENING_TIMEOUT: Duration = Duration::from_secs(2);

/// The delay after a failed opening, as to a node of release 0.3.0.
const REOPENING_DELAY: Duration = Duration::from_secs(10);

/// A channel takes no request if nothing has arrived for this long since an earlier one. That is
/// below the delay of every hedge, so a hedge avoids the packet loss that has delayed its original.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(20);

/// The receiver holds a request before any budget counts it.
const UNANSWERED_BYTES_MAX: usize = 8 << 20;

pub(in crate::net) struct ChannelPool {
    connector: Connector,
    tls: Option<TlsConnector>,
    /// The request threads. A caller may run on an executor of another priority.
    executor: Handle,
    /// By address.
    peers: Mutex<HashMap<String, Peer>>,
}

struct Peer {
    channel: Weak<Channel>,
    /// The requests that have found no channel since `counted_from`, which is in the future after a
    /// failed opening.
    request_count: usize,
    counted_from: Instant,
}

struct Channel {
    outbox: Outbox,
    state: Mutex<ChannelState>,
}

struct ChannelState {
    /// The requests whose callers wait, by number. An answered one has no sender.
    requests: BTreeMap<u64, Option<oneshot::Sender<Frame>>>,
    next_request_number: u64,
    unanswered_bytes: usize,
    /// The time of the first request since the last received frame.
    silent_since: Option<Instant>,
    /// No frame has arrived since a ping.
    is_probing: bool,
    /// The channel takes no further request, and closes after its last one.
    is_retired: bool,
    used_at: Instant,
}

/// A request on a channel. Dropping it cancels the handler, and releases a deferred response.
pub(in crate::net) struct ChannelRequest {
    channel: Arc<Channel>,
    number: u64,
    length: usize,
    receiver: oneshot::Receiver<Frame>,
    is_complete: bool,
}

pub(in crate::net) enum ChannelReply {
    Response(Response<Bytes>),
    /// This request on an HTTP connection returns the response.
    Deferral(Request<Bytes>),
}

impl ChannelPool {
    /// Creates a pool whose connections run on the current Tokio runtime.
    pub(in crate::net) fn new(connector: Connector, tls: Option<&ClientConfig>) -> Arc<Self> {
        let tls = tls.cloned().map(|mut config| {
            config.alpn_protocols = vec![CHANNEL_PROTOCOL.to_vec(), HTTP_PROTOCOL.to_vec()];
            Arc::new(config).into()
        });
        Arc::new(Self { connector, tls, executor: Handle::current(), peers: Mutex::default() })
    }

    /// Queues `request`, or returns `None` if it needs an HTTP connection.
    pub(in crate::net) fn try_send_request(
        self: &Arc<Self>,
        address: &str,
        request: &Request<Bytes>,
    ) -> Option<ChannelRequest> {
        let (message, now) = (Message::from_request(request), Instant::now());
        let length =
            Some(message.compute_length()).filter(|&length| length <= REQUEST_BYTES_MAX)?;
        let channel = self.find_or_open_channel(address, now)?;
        let (number, receiver) = channel.register_request(length, now)?;
        channel.outbox.push_frame(FrameKind::Request, number, |bytes| message.encode_fields(bytes));
        Some(ChannelRequest { channel, number, length, receiver, is_complete: false })
    }

    /// Makes the later requests to `address` use new connections.
    pub(in crate::net) fn retire_channel(&self, address: &str) {
        let peer = self.peers.lock().remove(address);
        if let Some(channel) = peer.and_then(|peer| peer.channel.upgrade()) {
            channel.state.lock().is_retired = true;
        }
    }

    fn find_or_open_channel(self: &Arc<Self>, address: &str, now: Instant) -> Option<Arc<Channel>> {
        let mut peers = self.peers.lock();
        let Some(peer) = peers.get_mut(address) else {
            if peers.len() >= ADDRESS_COUNT_MAX {
                peers.retain(|_, peer| peer.channel.strong_count() > 0);
            }
            let peer = Peer { channel: Weak::new(), request_count: 1, counted_from: now };
            peers.insert(address.to_owned(), peer);
            return None;
        };
        if let Some(channel) = peer.channel.upgrade().filter(|open| !open.state.lock().is_retired) {
            return Some(channel);
        }
        if now > peer.counted_from + OPENING_PERIOD {
            (peer.request_count, peer.counted_from) = (0, now);
        }
        peer.request_count += usize::from(now >= peer.counted_from);
        if peer.request_count >= OPENING_REQUEST_COUNT {
            let channel = Arc::new(Channel::new(now));
            (peer.channel, peer.request_count) = (Arc::downgrade(&channel), 0);
            self.executor.spawn(self.clone().run_channel(address.to_owned(), channel));
        }
        None
    }

    async fn run_channel(self: Arc<Self>, address: String, channel: Arc<Channel>) {
        let result = match timeout(OPENING_TIMEOUT, self.open_stream(&address)).await {
            Ok(Ok((stream, socket))) => channel.exchange_frames(stream, socket).await,
            Ok(Err(error)) => Err(io::Error::other(error)),
            Err(error) => Err(error.into()),
        };
        tracing::debug!(address, ?result, "a channel has closed");
        let mut peers = self.peers.lock();
        let mut state = channel.state.lock();
        if let Some(peer) = peers.get_mut(&address).filter(|_| state.next_request_number == 0) {
            (peer.request_count, peer.counted_from) = (0, Instant::now() + REOPENING_DELAY);
        }
        state.is_retired = true;
        state.requests.clear();
    }

    async fn open_stream(
        &self,
        address: &str,
    ) -> Result<(Box<dyn Stream>, Weak<Mutex<TcpStream>>), BoxError> {
        let uri = format!("http://{address}").parse()?;
        let socket = self.connector.clone().oneshot(uri).await?.into_inner();
        let weak_socket = socket.get_weak_stream();
        let mut stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => {
                let host = parse_host(address).ok_or("the address has no valid host name")?;
                Box::new(tls.connect(host, socket).await?)
            }
            None => Box::new(socket),
        };
        stream.write_all(UPGRADE_REQUEST).await?;
        stream.flush().await?;
        read_expected_bytes(&mut stream, UPGRADE_RESPONSE).await?;
        Ok((stream, weak_socket))
    }
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

impl Channel {
    /// The first ping shows that frames pass every proxy on the way.
    fn new(now: Instant) -> Self {
        let state = ChannelState {
            requests: BTreeMap::new(),
            next_request_number: 0,
            unanswered_bytes: 0,
            silent_since: None,
            is_probing: true,
            is_retired: false,
            used_at: now,
        };
        let outbox = Outbox::default();
        outbox.push_empty_frame(FrameKind::Ping, 0);
        Self { outbox, state: state.into() }
    }

    fn register_request(
        &self,
        length: usize,
        now: Instant,
    ) -> Option<(u64, oneshot::Receiver<Frame>)> {
        let mut state = self.state.lock();
        if state.is_retired
            || state.is_probing
            || state.unanswered_bytes + length > UNANSWERED_BYTES_MAX
            || self.outbox.has_backlog()
        {
            return None;
        }
        // The pong distinguishes slow requests from a stalled connection.
        if now - *state.silent_since.get_or_insert(now) > SILENCE_TIMEOUT {
            state.is_probing = true;
            self.outbox.push_empty_frame(FrameKind::Ping, 0);
            return None;
        }
        let (number, (sender, receiver)) = (state.next_request_number, oneshot::channel());
        state.requests.insert(number, Some(sender));
        state.next_request_number += 1;
        state.unanswered_bytes += length;
        state.used_at = now;
        Some((number, receiver))
    }

    async fn exchange_frames(
        &self,
        stream: Box<dyn Stream>,
        socket: Weak<Mutex<TcpStream>>,
    ) -> io::Result<()> {
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            biased;
            Err(error) = self.read_replies(reader) => Err(error),
            Err(error) = self.outbox.write_frames(writer) => Err(error),
            result = self.wait_until_unused(socket) => result,
        }
    }

    async fn read_replies(&self, stream: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let mut reader = FrameReader::new(stream, RESPONSE_BYTES_MAX);
        loop {
            let frame = reader.read_frame().await?;
            let mut state = self.state.lock();
            (state.silent_since, state.is_probing) = (None, false);
            match frame.kind {
                FrameKind::Response | FrameKind::Deferral | FrameKind::Failure => {
                    let sender = state.requests.get_mut(&frame.request_number);
                    if let Some(sender) = sender.and_then(Option::take) {
                        drop(state);
                        // The caller may have left.
                        let _ = sender.send(frame);
                    }
                }
                FrameKind::Pong => {}
                FrameKind::Closure => state.is_retired = true,
                kind => return Err(create_protocol_error(format_args!("unexpected {kind:?}"))),
            }
        }
    }

    /// Fails if the connection is lost.
    async fn wait_until_unused(&self, socket: Weak<Mutex<TcpStream>>) -> io::Result<()> {
        loop {
            sleep(LOSS_CHECK_INTERVAL).await;
            let mut state = self.state.lock();
            if state.requests.is_empty()
                && (state.is_retired || state.used_at.elapsed() > POOL_IDLE_TIMEOUT)
            {
                state.is_retired = true;
                return Ok(());
            }
            if state.silent_since.is_some() && is_connection_lost(&socket) {
                return Err(io::Error::other("the connection is lost"));
            }
        }
    }
}

impl ChannelRequest {
    pub(in crate::net) async fn receive_reply(&mut self) -> Result<ChannelReply, TransportError> {
        let create_error = |cause: &str| TransportError::OutcomeUnknown(cause.to_owned());
        let frame = (&mut self.receiver).await;
        let mut frame = frame.map_err(|_| create_error("the channel was closed"))?;
        self.is_complete = frame.kind != FrameKind::Deferral;
        match frame.kind {
            FrameKind::Response => (decode_response(frame.payload).map(ChannelReply::Response))
                .map_err(|error| create_error(&error.to_string())),
            FrameKind::Deferral if let Ok(token) = frame.payload.try_get_u128_le() => {
                Ok(ChannelReply::Deferral(create_fetch_request(token)))
            }
            _ => Err(create_error("the peer's handler has failed")),
        }
    }
}

impl Drop for ChannelRequest {
    fn drop(&mut self) {
        let mut state = self.channel.state.lock();
        state.unanswered_bytes -= self.length;
        if state.requests.remove(&self.number).is_some() && !self.is_complete {
            self.channel.outbox.push_empty_frame(FrameKind::Cancellation, self.number);
        }
    }
}
