//! The injected network between nodes.

use async_trait::async_trait;
use bytes::Bytes;
use http::{Request, Response};

/// The failure of [`PeerTransport::send`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// The peer has not received the request and never will.
    #[error("request was not sent: {0}")]
    NotSent(String),
    /// Likewise, because the peer has too many unanswered requests from this node.
    #[error("a peer holds its whole share of this node's connections")]
    ConnectionLimit,
    /// The peer may have received the request, or may receive it later.
    #[error("no response was received: {0}")]
    OutcomeUnknown(String),
    /// The peer has answered a read, and this node has discarded the body.
    #[error("the node has no memory for a response of {0} bytes")]
    ResponseMemory(u64),
}

/// An extension of a membership message, which selects its connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct ControlOptions {
    /// Its sender repeats the message while it is unanswered, so it may wait for a connection.
    pub is_repeatable: bool,
    /// The receiver answers only after a third node has.
    pub is_relayed: bool,
    /// The message tests whether a connection can be opened, and is its only request.
    pub requires_new_connection: bool,
}

/// An extension of a test on a new connection, which then has small packets.
#[derive(Clone, Copy, Debug)]
pub struct SmallPackets;

/// Sends HTTP requests to other nodes.
#[async_trait]
pub trait PeerTransport: Send + Sync + 'static {
    /// Sends `request`, whose URI is a path and query, at most once to `address` (`host:port`).
    /// There is no timeout. Dropping the future closes the request's connection, for a membership
    /// message possibly later.
    async fn send(
        &self,
        address: &str,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError>;

    /// Makes the later membership messages to `address` use new connections.
    fn close_control_connections(&self, _address: &str) {}

    /// Returns whether [`Self::reduce_packet_size`] would change anything.
    fn can_reduce_packet_size(&self) -> bool {
        false
    }

    /// Makes all new connections use small packets, and replaces the established ones to `addresses`.
    fn reduce_packet_size(&self, _addresses: &[&str]) {}
}
