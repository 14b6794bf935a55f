//! Distinguishes a peer's membership connections and channels from a client's connections, by their first bytes.

use std::io;
use std::sync::Arc;

use axum::Router;
use coldtier_cluster::{CONTROL_PATH, ControlToken};
use http::Request;
use http::request::Parts;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::AsyncBufReadExt;
use tokio::net::TcpStream;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::{Accepted, Acceptor};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use super::{RequestService, create_server};
use crate::net::channel::{CHANNEL_PROTOCOL, UPGRADE_REQUEST};
use crate::net::socket::Socket;
use crate::net::tls::{CONTROL_PROTOCOL, decode_token_protocol};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ConnectionKind {
    Control,
    Channel,
    Http,
}

/// A TLS handshake of which only the client's hello has been read.
pub(super) struct PendingHandshake {
    hello: Accepted,
    config: Arc<ServerConfig>,
}

impl PendingHandshake {
    pub(super) async fn read_hello(
        stream: &mut TcpStream,
        config: Arc<ServerConfig>,
    ) -> io::Result<Self> {
        let acceptor = LazyConfigAcceptor::new(Acceptor::default(), stream);
        Ok(Self { hello: acceptor.await?.accepted, config })
    }

    pub(super) fn classify_connection(&self, router: &impl RequestService) -> ConnectionKind {
        let has_token =
            || self.find_token().is_some_and(|token| router.accepts_control_token(token));
        match self.hello.client_hello().alpn().into_iter().flatten().next() {
            Some(CONTROL_PROTOCOL) if has_token() => ConnectionKind::Control,
            Some(CHANNEL_PROTOCOL) => ConnectionKind::Channel,
            _ => ConnectionKind::Http,
        }
    }

    fn find_token(&self) -> Option<ControlToken> {
        decode_token_protocol(self.hello.client_hello().alpn()?.nth(1)?)
    }

    /// Returns the stream if it starts with a peer's membership message, and otherwise answers one
    /// request.
    pub(super) async fn authenticate_peer(
        self,
        stream: Socket,
        router: impl RequestService,
        control_router: Router,
    ) -> io::Result<Option<TlsStream<Socket>>> {
        let mut stream = self.finish_handshake(stream).await?;
        if is_control_request(stream.fill_buf().await?, &router) {
            return Ok(Some(stream));
        }
        let service = TowerToHyperService::new(control_router);
        let connection =
            create_server().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        connection.await.map(|()| None).map_err(io::Error::other)
    }

    pub(super) async fn finish_handshake(self, stream: Socket) -> io::Result<TlsStream<Socket>> {
        StartHandshake::from_parts(self.hello, stream).into_stream(self.config).await
    }
}

pub(super) async fn classify_plain_connection(
    stream: &TcpStream,
    router: &impl RequestService,
) -> io::Result<ConnectionKind> {
    let mut prefix = [0; 2048];
    let length = stream.peek(&mut prefix).await?;
    Ok(match &prefix[..length] {
        UPGRADE_REQUEST => ConnectionKind::Channel,
        bytes if is_control_request(bytes, router) => ConnectionKind::Control,
        _ => ConnectionKind::Http,
    })
}

fn is_control_request(bytes: &[u8], router: &impl RequestService) -> bool {
    parse_control_request(bytes).is_some_and(|parts| router.is_peer_request(&parts))
}

/// Returns `None` unless `bytes` hold all headers of a membership message.
fn parse_control_request(bytes: &[u8]) -> Option<Parts> {
    bytes.strip_prefix(b"POST ")?.strip_prefix(CONTROL_PATH.as_bytes())?.strip_prefix(b" ")?;
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut parsed = httparse::Request::new(&mut headers);
    parsed.parse(bytes).ok().filter(httparse::Status::is_complete)?;
    let request = (parsed.headers.iter()).fold(Request::post(CONTROL_PATH), |request, field| {
        request.header(field.name, field.value)
    });
    Some(request.body(()).ok()?.into_parts().0)
}
