//! Signs requests and responses between nodes with the secret of the routing map.
//!
//! The header is the hex encoding of an HMAC-SHA256 tag and a postcard [`Record`]. The tag covers
//! the body through its checksum, so a receiver authenticates a request before it reads the body.

use aws_lc_rs::hmac;
use http::{HeaderMap, HeaderName, HeaderValue, header};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::wire::encode_message;

/// The header that authenticates a request or a response of a peer.
pub const SIGNATURE_HEADER: HeaderName = HeaderName::from_static("x-coldtier-peer-signature");

/// The headers that an HTTP server or a proxy may rewrite.
const UNSIGNED_HEADERS: [HeaderName; 5] = [
    header::CONNECTION,
    header::CONTENT_LENGTH,
    header::DATE,
    header::TRANSFER_ENCODING,
    SIGNATURE_HEADER,
];

/// A checksum lets other tasks run after this many bytes, which take about 0.1 ms.
const CHECKSUM_CHUNK_BYTES: usize = 1 << 20;

pub(crate) type Tag = [u8; 32];

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Record<T> {
    pub(crate) body_checksum: u64,
    pub(crate) header_names: Vec<String>,
    pub(crate) claims: T,
}

/// Returns the XXH3-64 of the last chunk of `body`. Each chunk's seed is the hash of the one before.
pub(crate) async fn compute_checksum(body: &[u8]) -> u64 {
    let mut checksum = 0;
    for (index, chunk) in body.chunks(CHECKSUM_CHUNK_BYTES).enumerate() {
        if index > 0 {
            tokio::task::yield_now().await;
        }
        checksum = XxHash3_64::oneshot_with_seed(checksum, chunk);
    }
    checksum
}

fn create_key(secret: u128) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, &secret.to_le_bytes())
}

pub(crate) fn compute_tag(secret: u128, input: &[u8]) -> Tag {
    hmac::sign(&create_key(secret), input).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// Uses a derived key, since clients choose the `claims` and see the tag.
pub(crate) fn compute_token_tag(secret: u128, claims: &[u8]) -> Tag {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &compute_tag(secret, b"client token"));
    hmac::sign(&key, claims).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn encode_input(subject: &[u8], record: &[u8], names: &[String], headers: &HeaderMap) -> Vec<u8> {
    let mut input = Vec::with_capacity(1024);
    for field in [subject, record] {
        input.extend((field.len() as u64).to_le_bytes());
        input.extend_from_slice(field);
    }
    // A header value contains neither separator.
    for name in names {
        for value in headers.get_all(name) {
            input.extend_from_slice(value.as_bytes());
            input.push(b'\r');
        }
        input.push(b'\n');
    }
    input
}

/// Adds [`SIGNATURE_HEADER`] to `headers`. It also covers `subject`, which is not transmitted in it.
pub(crate) async fn sign_message(
    secret: u128,
    subject: &[u8],
    claims: impl Serialize,
    headers: &mut HeaderMap,
    body: &[u8],
) -> Tag {
    let body_checksum = compute_checksum(body).await;
    let names = headers.keys().filter(|name| !UNSIGNED_HEADERS.contains(name));
    let mut header_names = Vec::from_iter(names.map(|name| name.as_str().to_owned()));
    header_names.sort();
    let record = Record { body_checksum, header_names, claims };
    let encoded = encode_message(&record);
    let tag = compute_tag(secret, &encode_input(subject, &encoded, &record.header_names, headers));
    let value = HeaderValue::try_from(hex::encode([&tag[..], &encoded].concat()));
    headers.insert(SIGNATURE_HEADER, value.expect("hex digits are a valid header value"));
    tag
}

/// Returns `None` unless `headers` were signed for `subject`. The caller verifies the body.
pub(crate) fn verify_headers<T: DeserializeOwned>(
    secret: u128,
    subject: &[u8],
    headers: &HeaderMap,
) -> Option<(Tag, Record<T>)> {
    let bytes = hex::decode(headers.get(SIGNATURE_HEADER)?).ok()?;
    let (tag, encoded): (&Tag, _) = bytes.split_first_chunk()?;
    let record: Record<T> = postcard::from_bytes(encoded).ok()?;
    // Repeated names would let an unauthenticated sender multiply the input.
    if !record.header_names.is_sorted_by(|left, right| left < right) {
        return None;
    }
    let input = encode_input(subject, encoded, &record.header_names, headers);
    hmac::verify(&create_key(secret), &input, tag).ok()?;
    Some((*tag, record))
}
