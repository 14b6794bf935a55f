//! The wire format of a channel.
//!
//! A frame is the length of its payload (u32), its [`FrameKind`] (u8), the number of its request
//! (u64) and the payload. The payload of a message is a list of fields, each after its length (u32):
//! the method and the path or else the status, the body, and each header's name and value. Integers
//! are little-endian.

use std::io::{self, ErrorKind};

use bytes::{Buf, BufMut, Bytes};
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode};

pub(super) const FRAME_HEADER_BYTES: usize = 13;
pub(super) const REQUEST_BYTES_MAX: usize = 64 << 10;
/// A larger response reserves its memory before it is received.
pub(super) const RESPONSE_BYTES_MAX: usize = 128 << 10;

const FIELD_HEADER_BYTES: usize = 4;

/// Avoids a second allocation for the headers of a forwarded query.
const HEADER_COUNT_ESTIMATE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FrameKind {
    Request,
    /// The sender no longer waits for the response.
    Cancellation,
    Ping,
    Response,
    /// The payload is the token of a deferred response.
    Deferral,
    /// The handler has ended without a response.
    Failure,
    Pong,
    /// The receiver of the requests asks for no further ones.
    Closure,
}

pub(super) struct Frame {
    pub(super) kind: FrameKind,
    pub(super) request_number: u64,
    pub(super) payload: Bytes,
}

pub(super) fn create_protocol_error(description: impl std::fmt::Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("invalid frame: {description}"))
}

/// Appends a frame whose payload `encode_payload` appends.
pub(super) fn encode_frame(
    buffer: &mut Vec<u8>,
    kind: FrameKind,
    request_number: u64,
    encode_payload: impl FnOnce(&mut Vec<u8>),
) {
    let start = buffer.len();
    buffer.put_u32_le(0);
    buffer.put_u8(kind as u8);
    buffer.put_u64_le(request_number);
    encode_payload(buffer);
    let length = (buffer.len() - start - FRAME_HEADER_BYTES) as u32;
    buffer[start..][..4].copy_from_slice(&length.to_le_bytes());
}

/// Returns the first frame of `bytes`, or `None` if it is incomplete. The payload is a copy, so that
/// a long request does not keep the connection's buffer allocated.
pub(super) fn decode_frame(mut bytes: &[u8], length_max: usize) -> io::Result<Option<Frame>> {
    use FrameKind::*;
    if bytes.len() < FRAME_HEADER_BYTES {
        return Ok(None);
    }
    let (length, index, request_number) =
        (bytes.get_u32_le() as usize, bytes.get_u8(), bytes.get_u64_le());
    if length > length_max {
        return Err(create_protocol_error(format_args!("length {length} exceeds {length_max}")));
    }
    let kinds = [Request, Cancellation, Ping, Response, Deferral, Failure, Pong, Closure];
    let kind = *(kinds.get(usize::from(index)))
        .ok_or_else(|| create_protocol_error(format_args!("unknown kind {index}")))?;
    let payload = bytes.get(..length).map(Bytes::copy_from_slice);
    Ok(payload.map(|payload| Frame { kind, request_number, payload }))
}

/// The fields of a request or of a response.
pub(super) struct Message<'a, const N: usize> {
    leading_fields: [&'a [u8]; N],
    headers: &'a HeaderMap,
}

impl<'a> Message<'a, 3> {
    pub(super) fn from_request(request: &'a Request<Bytes>) -> Self {
        let path = request.uri().path_and_query().map_or("/", PathAndQuery::as_str);
        let method = request.method().as_str();
        let leading_fields = [method.as_bytes(), path.as_bytes(), request.body()];
        Self { leading_fields, headers: request.headers() }
    }
}

impl<'a> Message<'a, 2> {
    pub(super) fn from_response(parts: &'a http::response::Parts, body: &'a [u8]) -> Self {
        Self { leading_fields: [parts.status.as_str().as_bytes(), body], headers: &parts.headers }
    }
}

impl<const N: usize> Message<'_, N> {
    pub(super) fn compute_length(&self) -> usize {
        self.iter_fields().map(|field| FIELD_HEADER_BYTES + field.len()).sum()
    }

    pub(super) fn encode_fields(&self, buffer: &mut Vec<u8>) {
        for field in self.iter_fields() {
            buffer.put_u32_le(field.len() as u32);
            buffer.extend_from_slice(field);
        }
    }

    fn iter_fields(&self) -> impl Iterator<Item = &[u8]> {
        let header_fields =
            self.headers.iter().flat_map(|(name, value)| [name.as_ref(), value.as_bytes()]);
        self.leading_fields.into_iter().chain(header_fields)
    }
}

pub(super) fn decode_request(mut payload: Bytes) -> io::Result<Request<Bytes>> {
    let method = Method::from_bytes(&take_field(&mut payload)?).map_err(create_protocol_error)?;
    let path = PathAndQuery::from_maybe_shared(take_field(&mut payload)?);
    let mut request = Request::new(take_field(&mut payload)?);
    *request.method_mut() = method;
    *request.uri_mut() = path.map_err(create_protocol_error)?.into();
    *request.headers_mut() = decode_headers(payload)?;
    Ok(request)
}

pub(super) fn decode_response(mut payload: Bytes) -> io::Result<Response<Bytes>> {
    let status = StatusCode::from_bytes(&take_field(&mut payload)?);
    let mut response = Response::new(take_field(&mut payload)?);
    *response.status_mut() = status.map_err(create_protocol_error)?;
    *response.headers_mut() = decode_headers(payload)?;
    Ok(response)
}

fn decode_headers(mut payload: Bytes) -> io::Result<HeaderMap> {
    let mut headers = HeaderMap::with_capacity(HEADER_COUNT_ESTIMATE);
    while !payload.is_empty() {
        let name = HeaderName::from_bytes(&take_field(&mut payload)?);
        let value = HeaderValue::from_maybe_shared(take_field(&mut payload)?);
        let (name, value) =
            (name.map_err(create_protocol_error)?, value.map_err(create_protocol_error)?);
        headers.try_append(name, value).map_err(create_protocol_error)?;
    }
    Ok(headers)
}

fn take_field(payload: &mut Bytes) -> io::Result<Bytes> {
    match payload.try_get_u32_le() {
        Ok(length) if length as usize <= payload.len() => Ok(payload.split_to(length as usize)),
        _ => Err(create_protocol_error("a field exceeds its payload")),
    }
}
