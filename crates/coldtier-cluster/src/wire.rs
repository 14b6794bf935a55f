//! The encoding of messages between nodes: postcard records in HTTP bodies.
//!
//! The encoding is positional and ignores trailing bytes. So a release may add variants and final
//! fields, and an older receiver reports a variant that it lacks as an [`UnknownMessage`].

use bytes::Bytes;
use http::{HeaderName, Method, Request, Response, StatusCode, Uri};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Rises with each release that adds a message or a field.
pub const PROTOCOL_VERSION: u16 = 5;

const VERSION_HEADER: HeaderName = HeaderName::from_static("x-coldtier-peer-version");

/// Exceeds a jumbo frame. A link with a wrong MTU loses only packets of the full size.
pub(crate) const PADDED_BYTES: usize = 10 << 10;

/// The failure of [`decode_message`]. Its response has status 501.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("unknown message of protocol version {0}; this node has version {PROTOCOL_VERSION}")]
pub struct UnknownMessage(u16);

/// Returns the body of a request or a reply.
pub fn encode_message(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("serializing into a vector does not fail").into()
}

/// Appends zeros to `message` up to [`PADDED_BYTES`], for a test of a link.
pub(crate) fn pad_message(message: &[u8]) -> Bytes {
    let mut bytes = message.to_vec();
    bytes.resize(message.len().max(PADDED_BYTES), 0);
    bytes.into()
}

/// Returns the request that carries `message` to the route `path` of a peer.
pub fn create_peer_request(path: &'static str, message: &impl Serialize) -> Request<Bytes> {
    let mut request = Request::new(encode_message(message));
    (*request.method_mut(), *request.uri_mut()) = (Method::POST, Uri::from_static(path));
    request.headers_mut().insert(VERSION_HEADER, PROTOCOL_VERSION.into());
    request
}

/// Parses the output of [`create_peer_request`].
pub fn decode_message<T: DeserializeOwned>(request: &Request<Bytes>) -> Result<T, UnknownMessage> {
    postcard::from_bytes(request.body()).map_err(|_| {
        let version = request.headers().get(VERSION_HEADER);
        UnknownMessage(version.and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0))
    })
}

/// Returns the body of a successful `response` of the peer at `address`.
pub fn extract_reply(address: &str, response: Response<Bytes>) -> Option<Bytes> {
    if response.status() == StatusCode::NOT_IMPLEMENTED {
        tracing::warn!(address, reply = ?response.body(), "a peer does not know a message");
    }
    response.status().is_success().then(|| response.into_body())
}
